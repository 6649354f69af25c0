//! What every node's clients do: search, audit the index, confirm, and contend for a lock.

use std::ops::Bound::Unbounded;

use anyhow::{Result, bail, ensure};
use futures::TryStreamExt;
use futures::future::try_join_all;
use spoor_alerts::AlertsError;
use spoor_catalog::{
    CatalogError, Command, CommitError, FileEntry, Ledger, RegisterUpdate, Segment, Snapshot,
};
use spoor_model::BlockInfo;
use spoor_segment::{Plan, Scope, SegmentError, SegmentReader};
use spoor_store::{ReadError, Reader};
use tokio::time::{Instant, sleep};

use crate::Plant;
use crate::excuses::{Objects, Outage};
use crate::logs::COMMON_WORD;
use crate::routed::check_routers;
use crate::searching::search;
use crate::world::{Node, PIN_LEASE, World};

const LOCK: &str = "simulation/lock";

pub async fn run(world: &World, node: &Node) {
    tokio::join!(
        repeat(world, 4.0, || search(world, node)),
        repeat(world, 2.0, || audit(world, node)),
        repeat(world, 3.0, || audit(world, node)),
        repeat(world, 1.0, || leave_mark(world, node)),
        repeat(world, 2.0, || confirm(world, node)),
        follow(world, node),
    );
}

async fn repeat<F: Future<Output = Result<()>>>(world: &World, pause_max: f64, step: impl Fn() -> F) {
    loop {
        sleep(world.up_to(pause_max)).await;
        let began = Instant::now();
        let outcome = step().await.or_else(tolerate);
        let was_at_work = |outage| world.outages.lock().was_at_work(outage, began);
        let is_excused = |error: &anyhow::Error| match error.downcast_ref() {
            Some(CatalogError::Displaced) => was_at_work(Outage::Displaced),
            _ => is_absence(error) && was_at_work(Outage::Lies(Objects::Catalog)),
        };
        world.judge(outcome.or_else(|error| if is_excused(&error) { Ok(()) } else { Err(error) }));
    }
}

/// Faults may keep a client from its answer. They never excuse damage or a missing object.
pub fn tolerate(error: impl Into<anyhow::Error>) -> Result<()> {
    let error = error.into();
    let passing = matches!(error.downcast_ref(), Some(CatalogError::Unavailable(_)))
        || matches!(error.downcast_ref(), Some(AlertsError::Unavailable(_)))
        || matches!(error.downcast_ref(), Some(SegmentError::Read(ReadError::Unavailable(_))))
        || matches!(error.downcast_ref(), Some(object_store::Error::Generic { .. }));
    if passing { Ok(()) } else { Err(error) }
}

fn is_absence(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(CatalogError::Missing(_)))
        || matches!(error.downcast_ref(), Some(CatalogError::Corrupt(cause)) if cause.ends_with("has been deleted"))
}

async fn follow(world: &World, node: &Node) {
    let (mut changes, mut leaders) = (node.catalog.changes(), node.catalog.leader_changes());
    leaders.mark_changed();
    loop {
        tokio::select! {
            biased;
            _ = changes.changed() => {
                let verdict = world.history.lock().check_agreement(&node.catalog.latest());
                world.judge(verdict);
            }
            _ = leaders.changed() => note_leader(world, node),
        }
    }
}

fn note_leader(world: &World, node: &Node) {
    let me = &node.catalog.me().address;
    if node.catalog.is_leader() {
        world.note("takeovers", me);
        let others = world.alive().into_iter().filter_map(|machine| machine.node.borrow().clone());
        let unaware = others.filter(|other| other.catalog.leader().as_ref() != Some(me));
        world.outages.lock().took_over(me, unaware.map(|other| other.catalog.me().address.clone()));
    }
    world.outages.lock().follows(me, node.catalog.leader());
}

/// Reads the index as a slow search would, and sees what no answer shows: the commits behind the lines.
async fn audit(world: &World, node: &Node) -> Result<()> {
    // Until a leader has heard of the node, its pins cannot hold.
    if node.catalog.members().len() == 1 && !node.catalog.is_leader() {
        return Ok(());
    }
    let (saved, began) = (world.history.lock().saved.clone(), Instant::now());
    let snapshot = match world.plant {
        Some(Plant::StaleSnapshot) => node.catalog.latest(),
        _ => node.catalog.confirmed().await?,
    };
    let _pin = (world.plant != Some(Plant::NoPin)).then(|| node.catalog.pin(&snapshot));
    let collected = |read: &[Objects]| {
        world.note("partial", &node.catalog.me().address);
        let was_denied = |objects: &Objects| world.outages.lock().was_at_work(Outage::Lies(*objects), began);
        if world.may_have_lost_pins(began) || read.iter().any(was_denied) {
            Ok(())
        } else {
            bail!("a pinned snapshot was collected")
        }
    };
    if world.one_in(3) {
        sleep(world.up_to(PIN_LEASE.as_secs_f64() / 2.0)).await;
        // As the next page of a cursor would.
        let Some(again) = node.catalog.at(snapshot.seq()).await? else { return collected(&[]) };
        // A mark of damage is as of now, and only a lie of the store makes one.
        let may_be_marked = world.outages.lock().has_been(Outage::Lies(Objects::Segments));
        let unmarked = |segment: &Segment| {
            let mut segment = segment.clone();
            segment.damaged.take_if(|_| may_be_marked);
            segment
        };
        let is_same = again.segments().map(unmarked).eq(snapshot.segments().map(unmarked));
        ensure!(is_same, "commit {} looks different later", again.seq());
    }
    let blocks = match every_line(node, &snapshot).await {
        Err(SegmentError::Read(ReadError::Missing)) => return collected(&[Objects::Segments]),
        blocks => blocks?,
    };
    let found = world.history.lock().check_answer(&saved, &snapshot, &blocks)?;
    blocks.iter().for_each(|block| world.history.lock().acknowledge(block.file.id));
    world.note("audits", format_args!("{} files at {}", found.len(), snapshot.seq()));
    match check_routers(world, node, &snapshot).await {
        Err(error) if error.downcast_ref() == Some(&SegmentError::Read(ReadError::Missing)) => {
            collected(&[Objects::Segments, Objects::Blobs])
        }
        checked => checked,
    }
}

/// The blocks that the index offers for a word that every line has.
pub async fn every_line(node: &Node, snapshot: &Snapshot) -> Result<Vec<BlockInfo>, SegmentError> {
    let plan = &Plan::new(&spoor_query::parse(COMMON_WORD).expect("a word is a query").filter);
    let sources: &Vec<_> = &snapshot.sources().map(|state| state.source.id).collect();
    let reader = &Reader::from(node.store.clone());
    let searches = snapshot.segments().map(|segment| async move {
        let scope = Scope { sources: Some(sources.clone()), hidden: segment.hidden.clone(), ..Scope::ALL };
        let reader = SegmentReader::new(reader.clone(), &segment.meta)?;
        reader.blocks(&reader.probe(plan, &scope).await?, &scope).await
    });
    let found = try_join_all(searches.collect::<Vec<_>>()).await?;
    Ok(found.into_iter().flatten().map(|candidate| candidate.info).collect())
}

pub async fn every_file(ledger: &Ledger) -> Result<Vec<FileEntry>> {
    let mut entries = Vec::new();
    for source in Vec::from_iter(ledger.snapshot().sources().map(|state| state.source.id)) {
        entries.extend(ledger.files(source, (Unbounded, Unbounded)).try_collect::<Vec<_>>().await?);
    }
    Ok(entries)
}

/// A refusal here turns into a success once the lock is free, if a late copy of the request is let in.
async fn leave_mark(world: &World, node: &Node) -> Result<()> {
    let transact = |registers| node.catalog.commit(Command::Transact { registers, alerts: Vec::new() });
    if let Some(lock) = node.catalog.latest().register(LOCK).filter(|_| world.one_in(2)).cloned() {
        let _ = transact(vec![RegisterUpdate::delete(LOCK, lock.version)]).await;
        return Ok(());
    }
    let mark = format!("simulation/mark/{}", node.environment.random());
    match transact([LOCK, &mark].map(|name| RegisterUpdate::set(name, None, "")).into()).await {
        Err(CommitError::Unknown(_)) => {}
        answer => _ = world.history.lock().marks.insert(mark, answer.is_ok()),
    }
    Ok(())
}

/// Overlapping confirmations, each of which must hold all that any node had seen when it began.
async fn confirm(world: &World, node: &Node) -> Result<()> {
    let once = async || {
        sleep(world.up_to(0.05)).await;
        let seen = world.history.lock().newest_seen();
        let confirmed = node.catalog.confirmed().await?.seq();
        ensure!(confirmed >= seen, "commit {confirmed} was confirmed after commit {seen} had been seen");
        Ok(())
    };
    tokio::try_join!(once(), once(), once()).map(drop)
}
