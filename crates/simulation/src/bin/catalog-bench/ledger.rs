//! A ledger of many millions of files.

use std::ops::Bound::Unbounded;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use spoor_catalog::{Catalog, Command};
use spoor_model::SourceId;
use spoor_simulation::Link;
use spoor_store::testing::Faults;
use tokio::time::{Instant, sleep};

use crate::latency::timed_commits;
use crate::rig::{Node, Rig, SOURCES, file, publish, scramble};

const LOAD_BATCH: u64 = 1_000;
const LOOKUPS_IN_FLIGHT: usize = 256;
const LOOKUP_SPAN: Duration = Duration::from_secs(10);
const COMMIT_SPAN: Duration = Duration::from_secs(40);

#[derive(clap::Args)]
pub struct Args {
    #[arg(long, default_value_t = 100_000_000)]
    files: u64,
    #[arg(long, default_value_t = 5_000)]
    segments: u64,
    /// Let each file stand for a thousand, and each source for ten: partitions and the cache shrink to match
    #[arg(long)]
    model: bool,
}

pub async fn run(Args { files, segments, model }: Args) -> Result<()> {
    let mut rig = Rig::new(1);
    if model {
        rig.config.ledger_block_bytes /= 100;
    }
    rig.config.sweep_interval = Duration::from_secs(3);
    let loader = rig.start_all(1).await?.remove(0);
    load(&rig, &loader, files, segments).await?;

    rig.kill(&loader);
    if model {
        // It holds a tenth as many partitions. Each has as long a directory, and so 0.3 of the bytes.
        rig.config.ledger_cache_bytes /= 33;
    }
    let started = Instant::now();
    let leader = rig.start("fresh".into()).await?;
    let ready = started.elapsed();
    leader.catalog.commit(publish(files..files + 10)).await?;
    println!("an empty node: ready in {ready:.2?}, first commit after {:.2?}", started.elapsed());

    let mut next = files + 10;
    let loads: &[_] = if model { &[(3.5, 10)] } else { &[(23.0, 10), (10.0, 500)] };
    for &(rate, batch) in loads {
        let waits = timed_commits(&leader.catalog, next, rate, batch, COMMIT_SPAN).await;
        println!("{rate} commits/s of {batch} files: {waits}");
        next += waits.0.len() as u64 * batch;
    }

    let reader = rig.start("reader".into()).await?;
    let absent_anywhere = move |turn| {
        let file = file(scramble(turn, 1) % files);
        (file.source, file.key + "x")
    };
    let numbered = |number| (file(number).source, file(number).key);
    lookups("new files", &reader, false, move |turn| numbered(next + turn)).await?;
    lookups("absent files of any date", &reader, false, absent_anywhere).await?;
    lookups("present files of any date", &reader, true, move |turn| numbered(scramble(turn, 2) % files))
        .await?;
    scans(&reader, next).await?;

    let started = Instant::now();
    rig.kill(&leader);
    reader.catalog.commit(publish(next..next + 10)).await?;
    println!("leader killed: next commit after {:.2?}, detection included", started.elapsed());
    Ok(())
}

/// By real commits and compactions, but with the store's latency off.
async fn load(rig: &Rig, node: &Node, files: u64, segments: u64) -> Result<()> {
    let size = LOAD_BATCH.min(files / segments).max(1);
    node.link.set_faults(Faults::default());
    let started = Instant::now();
    let commit = |batch| {
        let catalog = node.catalog.clone();
        tokio::spawn(async move {
            catalog.commit(publish(batch * size..files.min((batch + 1) * size))).await?;
            if batch % 100 == 0 { drop_surplus_segments(&catalog, segments).await } else { Ok(()) }
        })
    };
    let mut commits = stream::iter(0..files.div_ceil(size)).map(commit).buffered(16);
    while let Some(outcome) = commits.next().await {
        outcome??;
    }
    println!("loaded {files} files at {:.0}/s", files as f64 / started.elapsed().as_secs_f64());
    let mut written = 0;
    while let traffic @ spoor_simulation::Traffic { puts: 1.., .. } = node.link.take_traffic() {
        written += traffic.bytes_written;
        sleep(rig.config.sweep_interval * 4).await;
    }
    let objects: Vec<_> = rig.bucket.list(None).try_collect().await?;
    let stored: u64 = objects.iter().map(|object| object.size).sum();
    let (each, amplification) = (stored as f64 / files as f64, written as f64 / stored as f64);
    println!("{} objects, {each:.1} bytes a file; {amplification:.1} times that was written", objects.len());
    node.link.set_faults(Link::usual_faults());
    Ok(())
}

async fn drop_surplus_segments(catalog: &Catalog, kept: u64) -> Result<()> {
    let snapshot = catalog.latest();
    let inputs: Vec<_> = snapshot.segments().skip(kept as usize).map(|segment| segment.meta.id).collect();
    if !inputs.is_empty() {
        let merged = catalog.commit(Command::Merge { inputs, output: None, dropped: Vec::new() }).await?;
        catalog.commit(Command::Forget { through: merged.seq }).await?;
    }
    Ok(())
}

async fn lookups(
    what: &str,
    node: &Node,
    present: bool,
    key: impl Fn(u64) -> (SourceId, String),
) -> Result<()> {
    let (ledger, mut turns) = (&node.catalog.ledger(), 0..);
    for cache in ["cold", "warm"] {
        node.link.take_traffic();
        let keys = stream::iter(&mut turns).map(&key).take_until(sleep(LOOKUP_SPAN));
        let found = keys.map(|(source, key)| async move { ledger.file(source, &key).await });
        let check = |count: u64, entry: Option<_>| async move {
            ensure!(entry.is_some() == present, "a wrong answer");
            Ok(count + 1)
        };
        let count = found.buffer_unordered(LOOKUPS_IN_FLIGHT).err_into().try_fold(0, check).await? as f64;
        let (rate, gets) = (count / LOOKUP_SPAN.as_secs_f64(), node.link.take_traffic().gets as f64 / count);
        println!("{what}, {cache}: {rate:.0} lookups/s, {gets:.3} GETs each");
    }
    Ok(())
}

async fn scans(node: &Node, files: u64) -> Result<()> {
    for (sources, at_once) in [(1..5, 1), (5..SOURCES as u32 + 1, 8)] {
        let ledger = node.catalog.confirmed_ledger().await?;
        node.link.take_traffic();
        let (started, expected) = (Instant::now(), sources.len() as u64 * (files / SOURCES));
        let scan = |source| {
            let entries = ledger.files(SourceId(source), (Unbounded, Unbounded));
            tokio::spawn(entries.try_fold(0u64, |count, _| async move { Ok(count + 1) }))
        };
        let counts: Vec<_> = stream::iter(sources).map(scan).buffer_unordered(at_once).try_collect().await?;
        let count = counts.into_iter().sum::<Result<u64, _>>()?;
        ensure!((expected..expected + SOURCES).contains(&count), "scanned {count} files of {expected}");
        let rate = count as f64 / started.elapsed().as_secs_f64();
        let gets = node.link.take_traffic().gets as f64 / count as f64 * 1e6;
        println!("scanning {at_once} sources at once: {rate:.0} files/s, {gets:.0} GETs a million");
    }
    Ok(())
}
