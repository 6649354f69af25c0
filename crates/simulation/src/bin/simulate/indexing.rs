//! Starts the real indexer, and records and disturbs its commits.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use futures::FutureExt;
use spoor_catalog::{Catalog, Command, CommitError, Committed, FileOutcome, Refusal};
use spoor_indexer::Config;
use spoor_model::Overwrites;
use spoor_simulation::Lockstep;
use spoor_store::Store;
use tokio::time::sleep;

use crate::Plant;
use crate::logs::{INDEX_URL, open, overwrites};
use crate::world::{ORPHAN_AGE, World};

/// Two or three lines.
const BLOCK_BYTES: usize = 200;

pub fn config(world: &Arc<World>, address: &str, store: &Store) -> Config {
    let (world, logs) = (world.clone(), store.clone());
    Config {
        threads: 2,
        // To all nodes but one a source is large, so they cut it into ranges, save those and go on from each other's.
        bucket_page_files: if address == "node2" { 1_000 } else { 5 },
        block_bytes: BLOCK_BYTES,
        // These share out in stripes every new object that they are leased alone.
        file_work_per_thread: if matches!(address, "node0" | "node3") { 1 } else { 1 << 20 },
        scheduler: Arc::new(Lockstep),
        publish: Arc::new(move |catalog, command| publish(world.clone(), catalog, command).boxed()),
        open: Arc::new(move |url, _| Ok(open(&logs, url))),
        ..Config::new(address.into(), store.clone(), INDEX_URL.into())
    }
}

async fn publish(
    world: Arc<World>,
    catalog: Catalog,
    mut command: Command,
) -> Result<Committed, CommitError> {
    if world.has_own_logs.load(Relaxed) {
        return catalog.commit(command).await;
    }
    let Command::Publish { files, .. } = &mut command else { unreachable!("jobs only publish") };
    for published in files {
        if world.plant == Some(Plant::PassListFence) {
            published.facts.listed.version = spoor_lists::version_in(&catalog.latest());
        }
        assert!(
            matches!(published.outcome, FileOutcome::Indexed { .. }),
            "a sound file failed: {published:?}"
        );
        world.history.lock().attempt(&published.file);
        // Where the old version stays, its lines would double before their alerts did.
        if world.plant == Some(Plant::AlertAgain) && overwrites(published.file.source) == Overwrites::Replace
        {
            published.alerts.clear();
            published.facts.checksums.clear();
            // Its prints still tell its lines, but those of another reading are judged again.
            published.facts.reading.settings ^= 1;
            published.facts.stream.iter_mut().for_each(|stream| stream.mark.hash ^= 1);
        }
    }
    // Leases make races rare, and only races test the ledger. This commit meets that of the file's next lease.
    if world.one_in(5) {
        let delay = world.up_to(3.0);
        tokio::spawn(async move { sleep(delay).then(|()| commit(&world, &catalog, command)).await });
        return Err(CommitError::Unknown("it was held up".into()));
    }
    if world.one_in(10) {
        // Long enough, at times, for the collector to take the uploads.
        sleep(world.up_to(ORPHAN_AGE.as_secs_f64() * 3.0)).await;
    }
    commit(&world, &catalog, command).await
}

async fn commit(world: &World, catalog: &Catalog, command: Command) -> Result<Committed, CommitError> {
    let Command::Publish { files, .. } = &command else { unreachable!("jobs only publish") };
    let ids: Vec<_> = files.iter().map(|published| published.file.id).collect();
    let answer = catalog.commit(command).await;
    match &answer {
        Ok(committed) => {
            world.note("publishes", committed.seq);
            ids.into_iter().for_each(|id| world.history.lock().acknowledge(id));
        }
        Err(CommitError::Refused(Refusal::Invalid(cause))) => panic!("a sound commit was refused: {cause}"),
        Err(CommitError::Refused(refusal)) => {
            world.note(if matches!(refusal, Refusal::Fenced(_)) { "fenced" } else { "refused" }, refusal);
            world.history.lock().refused.extend(ids);
        }
        Err(CommitError::Unknown(cause)) => world.note("unknown", cause),
    }
    answer
}
