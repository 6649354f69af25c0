//! One run: set up, land files through faults, destroy every node, and judge what a fresh one finds.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use futures::TryStreamExt;
use spoor_alerts::{NewDestination, RuleFile, SaveOutcome};
use spoor_catalog::Command;
use spoor_model::{Environment, ObjectId, ObjectKind, SourceId, SourceSettings};
use spoor_simulation::Status;
use tokio::time::{sleep, timeout};

use crate::backups::{Backups, check_restored};
use crate::displacing::Heads;
use crate::logs::{FileName, RULES, START, Version, overwrites, source_name, source_url};
use crate::workload::{every_file, every_line};
use crate::world::{Machine, Node, World};
use crate::{cold, crews, half_broken, lists, nemesis, searching, sightings};

const EPISODES: usize = 10;
/// The last is removed midway.
const SOURCES: u32 = 3;
const RECOVERY_LIMIT: Duration = Duration::from_secs(300);
/// Past every wrong clock's idea of the present.
const CLOCK_AT_THE_END: i64 = 3 * 86_400;
/// The span of `census`, and the grace after it.
const WINDOW_WAIT: Duration = Duration::from_secs(240);

pub async fn play(world: &Arc<World>, (doom, relapse): (Option<String>, bool), restore: bool) -> Result<()> {
    let size = (1 + world.below(5) as usize).max(if doom.is_some() { 2 } else { 1 });
    world.network.set_delay(world.up_to(0.02));
    let machines: Vec<_> = (0..size).map(|number| world.boot(format!("node{number}"))).collect();
    let first = started(&machines[0]).await?;
    let mut heads =
        Heads::collect(&world.bucket, Environment::seeded(world.below(u64::MAX), machines[0].clock.clone()))
            .await?;
    set_up(&first, world.has_first_seen).await?;
    if world.has_cold_storage {
        cold::turn_on(&first).await?;
    }
    drop(first);
    // So that no replica is still without the rules.
    sleep(Duration::from_secs(3)).await;

    let backups = Backups::default();
    let faults = async {
        for episode in 0..EPISODES {
            nemesis::episode(world, size, &mut heads).await;
            if episode == EPISODES / 2 {
                remove_last_source(world);
            }
        }
    };
    tokio::select! {
        biased;
        () = faults => {}
        () = land_files(world) => {}
        () = backups.keep_making(world), if restore => {}
        () = lists::keep_feeding(world), if world.has_list => {}
    }
    if restore {
        return check_restore(
            world,
            &backups,
            Environment::seeded(world.below(u64::MAX), machines[0].clock.clone()),
        )
        .await;
    }

    let victim = match &doom {
        Some(name) if relapse => Some(half_broken::last_resort(world, name).await?),
        Some(_) => nemesis::leader(world),
        None => nemesis::victim(world).filter(|_| size > 1 && world.one_in(2)),
    };
    if let Some(victim) = victim {
        let kept = Vec::from_iter((1..SOURCES).map(SourceId));
        half_broken::check_others_carry_on(world, &victim, doom, &kept).await?;
    }

    world.alive().iter().for_each(|machine| machine.process.set(Status::Crashed));
    world.outages.lock().end_all();
    let last = world.boot("last".into());
    last.clock.skew_seconds.store(CLOCK_AT_THE_END, Relaxed);
    let node = started(&last).await?;
    node.catalog.latest().registers("counting/").for_each(|(shard, _)| world.note("shards", shard));
    // Waiting takes as long as the rest of a run, so only some do.
    let waits = world.one_in(4);
    if waits {
        sleep(WINDOW_WAIT).await;
    }
    // Wrong answers end the run at once, through the node's own searches. The rest may take time.
    in_the_end(async || settled(world, &node, waits).await).await
}

pub async fn in_the_end(check: impl AsyncFn() -> Result<()>) -> Result<()> {
    let mut unmet = anyhow!("the checks did not finish");
    let checks = async {
        while let Err(error) = check().await {
            unmet = error;
            sleep(Duration::from_secs(5)).await;
        }
    };
    timeout(RECOVERY_LIMIT, checks).await.map_err(|_| unmet)
}

async fn check_restore(world: &Arc<World>, backups: &Backups, environment: Environment) -> Result<()> {
    tokio::select! {
        biased;
        made = in_the_end(async || backups.check_one_is_whole()) => made?,
        () = backups.keep_making(world) => {}
    }
    // The backup knows nothing of these.
    let _ = timeout(world.up_to(10.0), land_files(world)).await;
    let (known, delivered) = backups.destroy_and_restore(world, environment).await?;
    in_the_end(async || {
        let machine = world.pick(&world.alive()).unwrap_or_else(|| world.boot("restored".into()));
        check_restored(world, &started(&machine).await?, &known, &delivered).await
    })
    .await
}

pub async fn started(machine: &Machine) -> Result<Node> {
    let mut node = machine.node.subscribe();
    let node = timeout(RECOVERY_LIMIT, node.wait_for(Option::is_some)).await;
    node.ok().and_then(|node| node.ok()?.clone()).context("a node did not start")
}

async fn set_up(node: &Node, has_first_seen: bool) -> Result<()> {
    for number in 1..=SOURCES {
        let (name, url) = (source_name(SourceId(number)), source_url(SourceId(number)));
        let settings = SourceSettings { overwrites: overwrites(SourceId(number)), ..Default::default() };
        // As `source add` records that it found no file.
        let backfill = spoor_catalog::Backfill::NONE.set(&name, None);
        let add = Command::AddSource { name, url, added_at: START, settings };
        node.catalog.commit(Command::Together(vec![add, backfill])).await?;
    }
    let texts =
        Vec::from_iter([RULES, crews::RULES].into_iter().chain(has_first_seen.then_some(sightings::RULES)));
    let saved =
        node.alerts.rules().add(vec![RuleFile { name: "rules".into(), text: texts.join("---") }]).await?;
    ensure!(!saved.iter().any(|rule| matches!(rule.outcome, SaveOutcome::Refused { .. })), "{saved:?}");
    // Nothing is sent there: the world's receiver takes every request.
    let url = Some("http://localhost/alerts".into());
    node.alerts.add_destination(NewDestination { name: "hook".into(), url, ..Default::default() }).await?;
    Ok(())
}

fn remove_last_source(world: &World) {
    if let Some(node) = world.alive().iter().find_map(|machine| machine.node.borrow().clone()) {
        tokio::spawn(
            async move { node.catalog.commit(Command::RemoveSource { id: SourceId(SOURCES) }).await },
        );
    }
}

async fn land_files(world: &World) {
    let next = world.history.lock().landed.keys().map(|name| name.number + 1).max();
    for number in next.unwrap_or(0).. {
        sleep(world.up_to(1.5)).await;
        let landed = world.history.lock().present();
        let known = world.pick(&Vec::from_iter(landed)).filter(|_| world.one_in(3));
        let (name, version) = match known {
            Some((name, old)) if world.one_in(3) => name.rewritten(old),
            Some((name, old)) => (name, Version { lines: old.lines + 1 + world.below(4) as u32, ..old }),
            None => {
                (FileName::first(SourceId(1 + world.below(SOURCES.into()) as u32), number), Version::FIRST)
            }
        };
        world.land(name, version).await;
    }
}

/// Everything that landed is indexed, alerted on and delivered, and nothing else is left in the bucket.
async fn settled(world: &World, node: &Node, windows_have_closed: bool) -> Result<()> {
    let listed = if world.has_list { lists::hunted_entries(node).await? } else { BTreeSet::new() };
    let mut landed = world.history.lock().owed_in_the_end();
    let ledger = node.catalog.confirmed_ledger().await?;
    let snapshot = ledger.snapshot();
    let _pin = node.catalog.pin(snapshot);
    landed.retain(|name, _| snapshot.source(name.source).is_some());
    let (blocks, entries) = (every_line(node, snapshot).await?, every_file(&ledger).await?);
    let alerts: Vec<_> = node.alerts.list(Default::default()).await?.try_collect().await?;
    let (of_list, alerts): (Vec<_>, Vec<_>) = alerts.into_iter().partition(lists::is_ours);
    let (first_seen, alerts): (Vec<_>, Vec<_>) = alerts.into_iter().partition(sightings::is_ours);
    let newest = node.catalog.confirmed().await?;
    let visible = {
        let history = world.history.lock();
        let visible = history.check_answer(&landed, snapshot, &blocks)?;
        history.check_ledger(&entries, &landed, &visible)?;
        history.check_alerts(&alerts, &visible)?;
        history.check_crews(&alerts, &visible, windows_have_closed)?;
        lists::check(&history, &listed, &of_list, &visible)?;
        let saved = Vec::from_iter(history.acknowledged.iter().map(|id| history.attempts[id]));
        lists::check_live(&history.listed, &listed, &saved, &of_list, &history.delivered)?;
        history.check_marks(&newest)?;
        visible
    };
    if world.has_first_seen {
        sightings::check(world, &first_seen, &visible, |id| world.history.lock().delivered.contains(id))?;
    }
    searching::check_finds_exactly(world, node, &landed).await?;
    for alert in &of_list {
        let kind = if alert.historical { "hunted lines" } else { "watched lines" };
        world.note(if alert.flood.is_some() { "floods" } else { kind }, &alert.id);
    }
    ensure!(snapshot.segments().all(|segment| segment.damaged.is_none()), "a segment is marked as damaged");

    let batches: Vec<_> = ledger.alert_batches(0).map_ok(|batch| batch.meta.object).try_collect().await?;
    let segments = snapshot.segments().flat_map(|segment| segment.meta.objects.clone()).collect();
    let blobs = snapshot.registers("").flat_map(|(_, register)| register.blobs.clone()).collect();
    for (kind, named) in
        [(ObjectKind::Alerts, batches), (ObjectKind::Segment, segments), (ObjectKind::Blob, blobs)]
    {
        let listing = world.bucket.list(Some(&kind.folder().into()));
        let stored: BTreeSet<_> =
            listing.map_ok(|object| ObjectId::from_key(object.location.as_ref())).try_collect().await?;
        let named: BTreeSet<_> = named.into_iter().map(Some).collect();
        ensure!(stored == named, "{} {kind:?} objects are stored and {} named", stored.len(), named.len());
    }
    if world.has_cold_storage {
        cold::check(world, snapshot).await?;
    }
    Ok(())
}
