//! A watched list that grows while its lines land, change and are indexed again, and the judgement of its alerts.

use std::collections::{BTreeMap, BTreeSet};
use std::io::Cursor;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use spoor_alerts::{HuntLimits, ListedAlert};
use spoor_catalog::Command;
use spoor_lists::{Limits, List, Progress, Update};
use spoor_model::{SourceId, TimeRange};
use spoor_query::Target;
use tokio::time::{sleep, timeout};

use crate::history::{History, Versions};
use crate::logs::{FileName, Version};
use crate::world::{Node, World};

const NAME: &str = "feed";
const RULE: &str = "list/feed";
/// A client gives up on a node that has crashed or is paused.
const PATIENCE: Duration = Duration::from_secs(8);

/// Most users have fewer lines, and most crews more.
pub fn hunt_limits() -> HuntLimits {
    HuntLimits { flood_lines: 9, entries_at_once: 4, ..HuntLimits::default() }
}

pub fn is_ours(alert: &ListedAlert) -> bool {
    alert.rule == RULE
}

/// Lists users and crews, most of them about when their files land. No entry is ever taken out.
pub async fn keep_feeding(world: &World) {
    let mut entries = BTreeSet::new();
    loop {
        sleep(world.up_to(4.0)).await;
        let Some(node) = world.pick(&world.alive()).and_then(|machine| machine.node.borrow().clone()) else {
            continue;
        };
        let new = BTreeSet::from_iter((0..3).flat_map(|_| next_entry(world)));
        entries.extend(new.clone());
        let (append, retro) = (world.one_in(2), Some(Some(Duration::from_hours(24 * 3650))));
        let update = Update {
            name: NAME.into(),
            append,
            is_confirmed: true,
            watch: Some(true),
            retro,
            ..Update::default()
        };
        let listed = Vec::from_iter(if append { new } else { entries.clone() });
        let lists = node
            .alerts
            .rules()
            .lists()
            .clone()
            .with_limits(Limits { part_bytes: 2_000, ..Limits::default() });
        if let Ok(Ok(_)) = timeout(PATIENCE, lists.update(&update, Cursor::new(listed.join("\n")))).await {
            world.note("list updates", listed.join(" "));
            let history = &mut *world.history.lock();
            listed
                .into_iter()
                .for_each(|entry| _ = history.listed.entry(entry).or_insert_with(|| history.landed.clone()));
        }
        if world.one_in(8) {
            let reindex =
                Command::Reindex { source: SourceId(1 + world.below(2) as u32), time: TimeRange::ALL };
            world.note("reindexes", timeout(PATIENCE, node.catalog.commit(reindex)).await.is_ok());
        }
    }
}

fn next_entry(world: &World) -> Option<String> {
    let mut landed = Vec::from_iter(world.history.lock().present());
    landed.sort_by_key(|(name, _)| name.number);
    let (name, version) = if world.one_in(2) { world.pick(&landed)? } else { *landed.last()? };
    Some(match world.below(6) {
        0 => name.crew(),
        1 => name.user(version.generation + 1),
        2 => FileName { number: name.number + 1 + world.below(2) as u32, ..name }.user(0),
        _ => name.user(version.generation),
    })
}

fn lines_with(entry: &str, files: impl IntoIterator<Item = (FileName, Version)>) -> BTreeSet<String> {
    let holds = |(name, version): &(FileName, Version)| {
        name.crew() == entry || name.user(version.generation) == entry
    };
    let lines = |(name, version): (FileName, Version)| {
        (1..=version.lines).map(move |it| name.line(version.generation, it))
    };
    files.into_iter().filter(holds).flat_map(lines).collect()
}

/// The list's entries, once all have been hunted.
pub async fn hunted_entries(node: &Node) -> Result<BTreeSet<String>> {
    let snapshot = node.catalog.confirmed().await?;
    let Some(list) = List::find(&snapshot, NAME)? else { return Ok(BTreeSet::new()) };
    let progress = Progress::of(&snapshot, NAME)?;
    ensure!(
        !progress.is_behind(&list) && progress.unfinished.is_empty(),
        "the hunt does not end: {progress:?}"
    );
    let word = |target: &Target| if let Target::Word(word) = target { Some(word.clone()) } else { None };
    let members = node.alerts.rules().lists().members(&list).await?;
    members.indicators.iter().map(word).collect::<Option<_>>().context("an entry is no word")
}

/// Each visible line has one alert for each of its entries, or is in that entry's one count. No line has two.
pub fn check(
    history: &History,
    entries: &BTreeSet<String>,
    alerts: &[ListedAlert],
    visible: &Versions,
) -> Result<()> {
    let mut by_entry = BTreeMap::from_iter(entries.iter().map(|entry| (entry, (BTreeSet::new(), None))));
    let mut ids = BTreeSet::new();
    for ListedAlert { id, indicator, flood, raw, .. } in alerts {
        let entry = indicator.as_ref().context("an alert names no entry")?;
        let (lines, count) =
            by_entry.get_mut(entry).with_context(|| format!("{entry} alerted, and is not listed"))?;
        let is_first = if flood.is_some() {
            std::mem::replace(count, *flood).is_none()
        } else {
            lines.insert(raw.to_string())
        };
        ensure!(is_first && ids.insert(id), "{entry} alerted twice: {raw}");
    }
    let attempts =
        || history.attempts.iter().filter(|(id, _)| !history.refused.contains(id)).map(|(_, file)| *file);
    for (entry, (alerted, flood)) in by_entry {
        let (owed, possible) = (lines_with(entry, visible.clone()), lines_with(entry, attempts()));
        ensure!(alerted.is_subset(&possible), "{entry} alerted on a line that was not published");
        let Some(flood) = flood else {
            owed.difference(&alerted).try_for_each(|line| bail!("{entry} never alerted on {line}"))?;
            continue;
        };
        // The hunt has ended, so a flood that calls itself partial owes every line too.
        let (covered, least) = (alerted.len() + flood.count as usize, owed.len());
        ensure!(
            (least..=possible.len()).contains(&covered),
            "the alerts of {entry} stand for {covered} lines, and it has {least} to {}",
            possible.len()
        );
    }
    Ok(())
}

/// A line that landed after its entry had been listed alerted live, and was delivered.
pub fn check_live(
    listed: &BTreeMap<String, Versions>,
    entries: &BTreeSet<String>,
    saved: &[(FileName, Version)],
    alerts: &[ListedAlert],
    delivered: &BTreeSet<String>,
) -> Result<()> {
    for (entry, landed_before) in listed {
        ensure!(entries.contains(entry), "{entry} was listed, and is lost");
        let is_later =
            |(name, version): &(FileName, Version)| landed_before.get(name).is_none_or(|old| old < version);
        let later = &lines_with(entry, saved.iter().copied().filter(is_later))
            - &lines_with(entry, landed_before.clone());
        let is_live = |it: &&ListedAlert| {
            it.indicator.as_ref() == Some(entry) && !it.historical && delivered.contains(&it.id)
        };
        let live = BTreeSet::from_iter(alerts.iter().filter(is_live).map(|alert| alert.raw.to_string()));
        later.difference(&live).try_for_each(|line| bail!("{entry} did not alert live on {line}"))?;
    }
    Ok(())
}
