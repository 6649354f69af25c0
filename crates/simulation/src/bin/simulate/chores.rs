//! An operator's chores and overwrites of logs, each while the store gives false answers. Once those have passed, every
//! answer must be exact and complete again. No gap is excused, since the index or the bucket has every line.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt};
use object_store::ObjectStoreExt;
use spoor_alerts::RuleFile;
use spoor_catalog::Command;
use spoor_model::{CopyPolicy, ObjectKind, SourceId, SourceSettings, TimeRange};
use spoor_search::{Event, SearchRequest};
use spoor_simulation::Lie;
use tokio::time::sleep;

use crate::excuses::{Objects, Outage};
use crate::logs::{AREAS, COMMON_WORD, START, source_name, source_url};
use crate::nemesis::LIE_MAX;
use crate::scenario::{in_the_end, started};
use crate::searching::Answer;
use crate::world::{Node, World};

const SOURCE: SourceId = SourceId(1);
const EPISODES: usize = 6;
const DAY: Duration = Duration::from_hours(24);
const SHORT_RETENTION_DAYS: u32 = 30;
/// Its lines are past the short retention. It only grows, since an expired line that has left its file cannot come back.
const OLD_LOG: &str = "old.json";

/// Each line is known by a number, and is later than all of its log's before it.
#[derive(Default)]
struct Logs {
    files: BTreeMap<String, Vec<String>>,
    written: BTreeSet<String>,
    /// Then the index holds nothing that the bucket lacks, and may lose segments.
    only_grow: bool,
}

impl Logs {
    async fn change(&mut self, world: &World, key: &str) -> Result<()> {
        let lines = self.files.entry(key.into()).or_default();
        let may_drop = !self.only_grow && key != OLD_LOG && lines.len() > 4;
        match if may_drop { world.below(4) } else { 0 } {
            1 => drop(lines.drain(..2)),
            2 => drop(lines.remove(1)),
            3 => lines.clear(),
            _ => {}
        }
        for _ in 0..if lines.is_empty() { 5 } else { 1 + world.below(3) } {
            let number = self.written.len() as u64;
            let age = if key == OLD_LOG { 3 * SHORT_RETENTION_DAYS } else { 1 };
            let time = START.minus(DAY * age).plus(Duration::from_secs(number));
            let event = if number.is_multiple_of(2) { "alarm" } else { "login" };
            let line =
                format!(r#"{{"time":"{time}","site":"{COMMON_WORD}","event":"{event}","n":{number}}}"#);
            self.written.insert(line.clone());
            lines.push(line);
        }
        world.note("writes", format_args!("{key}: {} lines of {}", lines.len(), self.written.len()));
        let path = format!("{}/{key}", source_name(SOURCE));
        world.bucket.put(&path.into(), (lines.join("\n") + "\n").into()).await?;
        Ok(())
    }

    async fn check_exact(&self, node: &Node) -> Result<()> {
        let answer = every_line(node).await.context("the search got no answer")?;
        ensure!(answer.gaps.is_empty(), "the fault has passed, but an answer leaves out {:?}", answer.gaps);
        check_answer(&answer, &self.written)?;
        for line in &answer.lines {
            ensure!(line.gone != self.files[&*line.file].contains(&line.raw), "wrongly marked: {line:?}");
        }
        let alerts = node.alerts.list(Default::default()).await?;
        let mut alerted: Vec<_> = alerts.map_ok(|it| it.raw.to_string()).try_collect().await?;
        alerted.sort();
        let matches = self.written.iter().filter(|line| line.contains("alarm"));
        ensure!(
            alerted.iter().eq(matches.clone()),
            "{} alerts for {} matches",
            alerted.len(),
            matches.count()
        );
        Ok(())
    }
}

/// `None` if the search is refused, or ends with an error.
async fn every_line(node: &Node) -> Option<Answer> {
    let request = SearchRequest { query: COMMON_WORD.into(), ..Default::default() };
    let (mut events, mut lines) = (node.searcher.search(request).await.ok()?, Vec::new());
    loop {
        match events.next().await? {
            Event::Line(line) => lines.push(line),
            Event::Summary(summary) => return Some(Answer { lines, gaps: summary.uncovered }),
            _ => {}
        }
    }
}

fn check_answer(answer: &Answer, saved: &BTreeSet<String>) -> Result<()> {
    let mut shown = BTreeSet::new();
    for line in &answer.lines {
        ensure!(shown.insert(&line.raw), "an answer has a line twice: {line:?}");
    }
    let missing = saved.iter().find(|line| answer.gaps.is_empty() && !shown.contains(line));
    ensure!(missing.is_none(), "a complete answer lacks {missing:?}");
    Ok(())
}

pub async fn play(world: &Arc<World>) -> Result<()> {
    world.has_own_logs.store(true, Relaxed);
    let machines = Vec::from_iter((0..=world.below(3)).map(|number| world.boot(format!("host{number}"))));
    let node = &started(&machines[0]).await?;
    let mut settings = SourceSettings::default();
    settings.read.copy = CopyPolicy::Always;
    let (name, url) = (source_name(SOURCE), source_url(SOURCE));
    // As `source add` records that it found no file.
    let backfill = spoor_catalog::Backfill::NONE.set(&name, None);
    let add = Command::AddSource { name, url, added_at: START, settings };
    node.catalog.commit(Command::Together(vec![add, backfill])).await?;
    node.alerts
        .rules()
        .add(vec![RuleFile { name: "rules".into(), text: "id: alarm\nquery: event=alarm".into() }])
        .await?;

    let mut logs = Logs { only_grow: world.one_in(3), ..Logs::default() };
    let mut keys = Vec::from([OLD_LOG, "app.json", "web.json"].map(String::from));
    for key in &keys {
        logs.change(world, key).await?;
    }
    in_the_end(async || logs.check_exact(node).await).await?;
    for episode in 0..EPISODES {
        // The old log's lines may be past the retention meanwhile.
        let saved = &logs.written - &BTreeSet::from_iter(logs.files[OLD_LOG].clone());
        let may_lose_segments = logs.only_grow;
        keys.push(format!("day{episode}/new.json"));
        let write = async {
            // Once each, since a version that is overwritten unread is lost.
            for key in keys.iter().filter(|_| world.one_in(2)) {
                sleep(world.up_to(3.0)).await;
                logs.change(world, key).await?;
            }
            Ok(())
        };
        let work =
            async { tokio::try_join!(biased; lie(world), write, chore(world, node, may_lose_segments)) };
        tokio::select! {
            biased;
            done = work => done.map(drop)?,
            wrong = keep_searching(world, node, &saved) => wrong?,
        }
        tokio::select! {
            biased;
            exact = in_the_end(async || logs.check_exact(node).await) => exact?,
            wrong = keep_searching(world, node, &saved) => wrong?,
        }
    }
    Ok(())
}

async fn keep_searching(world: &World, node: &Node, saved: &BTreeSet<String>) -> Result<()> {
    loop {
        sleep(world.up_to(4.0)).await;
        if let Some(answer) = every_line(node).await {
            check_answer(&answer, saved)?;
        }
        check_summaries(world, node).await?;
    }
}

/// On one snapshot, a count from summaries is that of a scan.
async fn check_summaries(world: &World, node: &Node) -> Result<()> {
    let snapshot = node.catalog.latest();
    let _pin = node.catalog.pin(&snapshot);
    let count = async |filter| {
        let query = format!("{filter} | stats count, min(@time), max(@time) by event");
        let request = SearchRequest { query, snapshot: Some(snapshot.clone()), ..Default::default() };
        let (mut events, mut rows) = (node.searcher.search(request).await.ok()?, Vec::new());
        loop {
            match events.next().await? {
                Event::Row { values } => rows.push(values),
                Event::Summary(it) => return it.uncovered.is_empty().then_some((rows, it.stats.blocks)),
                _ => {}
            }
        }
    };
    // A search whose segment seems to be missing starts again, on the newest snapshot.
    let is_current = || node.catalog.latest().seq() == snapshot.seq();
    if let (Some((ours, read)), Some((scanned, all))) = (count("*").await, count(COMMON_WORD).await)
        && is_current()
    {
        ensure!(ours == scanned, "summaries give {ours:?}, and a scan {scanned:?}");
        if read < all {
            world.note("counts from summaries", format_args!("{read} of {all} blocks"));
        }
    }
    Ok(())
}

async fn lie(world: &World) -> Result<()> {
    sleep(world.up_to(4.0)).await;
    let lie =
        world.pick(&[Lie::Missing, Lie::Missing, Lie::Denied, Lie::Gateway]).context("there are lies")?;
    let area = world.pick(&[&AREAS[..], &["source", "segments/"]].concat()).context("there are areas")?;
    let mut liars = world.alive();
    liars.drain(..world.below(2) as usize * world.below(liars.len() as u64) as usize);
    world.note("lies", format_args!("{lie:?} of `{area}`, to {} nodes", liars.len()));
    world.outages.lock().begin(Outage::Store);
    Objects::within(area).for_each(|it| world.outages.lock().begin(Outage::Lies(it)));
    liars.iter().for_each(|machine| machine.link.lie(Some((area, lie))));
    sleep(world.up_to(LIE_MAX.as_secs_f64())).await;
    liars.iter().for_each(|machine| machine.link.lie(None));
    world.outages.lock().end_all();
    world.note("mends", "everything");
    Ok(())
}

/// The operator tries each command until it is taken.
async fn chore(world: &World, node: &Node, may_lose_segments: bool) -> Result<()> {
    sleep(world.up_to(8.0)).await;
    let snapshot = node.catalog.latest();
    let source = &snapshot.source(SOURCE).context("the source has gone")?.source;
    match world.below(if may_lose_segments { 6 } else { 3 }) {
        0 => {
            world.note("reindexes", "");
            in_the_end(async || Ok(node.indexer.reindex(SOURCE, TimeRange::ALL).await.map(drop)?)).await
        }
        1 => {
            world.note("dismissals", "");
            in_the_end(async || Ok(node.indexer.dismiss_lost_files(source).await.map(drop)?)).await
        }
        2 => {
            for retention_days in [Some(SHORT_RETENTION_DAYS), None] {
                world.note("retentions", format_args!("{retention_days:?}"));
                let settings = || SourceSettings { retention_days, ..source.settings.clone() };
                in_the_end(async || {
                    Ok(node.indexer.update_source(&source.name, settings()).await.map(drop)?)
                })
                .await?;
                sleep(world.up_to(20.0)).await;
            }
            Ok(())
        }
        _ => {
            let objects = Vec::from_iter(snapshot.segments().flat_map(|it| it.meta.objects.clone()));
            let key = world.pick(&objects).context("there are no segments")?.key(ObjectKind::Segment);
            world.note("lost segments", &key);
            Ok(world.bucket.delete(&key.into()).await?)
        }
    }
}
