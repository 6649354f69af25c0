//! The large estate's commits and confirmations, through one link to the store that all nodes share.
//! `journal/bounded-head.md` has the figures that these print.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use futures::future::join_all;
use futures::stream::BoxStream;
use object_store::memory::InMemory;
use object_store::{
    CopyOptions, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta, ObjectStore,
    PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
};
use parking_lot::Mutex;
use spoor_catalog::{Command, latest_format};
use spoor_model::{Environment, SegmentMeta, SystemClock};
use spoor_store::Path;
use tokio::time::{Instant, sleep, sleep_until};

use crate::fixture::*;

const HEAD: &str = "catalog/head";
/// 128 KiB of commits, and the names of the other objects.
const HEAD_BYTES_MAX: u64 = 140_000;
const HEADER_BYTES: u64 = 500;
const PACKET_BYTES: u64 = 8 << 10;

#[derive(Clone, Copy, Debug, Default)]
struct Tally {
    bytes: u64,
    largest_head: u64,
}

/// Requests that are under way share its bandwidth equally.
#[derive(Debug)]
struct NarrowLink {
    store: InMemory,
    bytes_per_second: f64,
    free_at: Mutex<Instant>,
    tally: Mutex<Tally>,
}

impl NarrowLink {
    async fn carry(&self, body: u64) {
        let mut left = body + HEADER_BYTES;
        self.tally.lock().bytes += left;
        while left > 0 {
            let packet = left.min(PACKET_BYTES);
            let time = Duration::from_secs_f64(packet as f64 / self.bytes_per_second);
            let arrives = {
                let mut free_at = self.free_at.lock();
                *free_at = Instant::now().max(*free_at) + time;
                *free_at
            };
            // Timers count whole milliseconds.
            if arrives > Instant::now() + Duration::from_millis(1) {
                sleep_until(arrives).await;
            }
            left -= packet;
        }
    }
}

impl fmt::Display for NarrowLink {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a narrow link")
    }
}

#[async_trait]
impl ObjectStore for NarrowLink {
    async fn put_opts(&self, location: &Path, payload: PutPayload, options: PutOptions) -> Result<PutResult> {
        let bytes = payload.content_length() as u64;
        if location.as_ref() == HEAD {
            let mut tally = self.tally.lock();
            tally.largest_head = tally.largest_head.max(bytes);
        }
        self.carry(bytes).await;
        self.store.put_opts(location, payload, options).await
    }

    async fn get_opts(&self, location: &Path, options: GetOptions) -> Result<GetResult> {
        let has_body = !options.head;
        let reply = self.store.get_opts(location, options).await;
        self.carry(reply.as_ref().ok().filter(|_| has_body).map_or(0, |it| it.range.end - it.range.start))
            .await;
        reply
    }

    async fn put_multipart_opts(
        &self,
        to: &Path,
        with: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        self.store.put_multipart_opts(to, with).await
    }

    fn delete_stream(&self, locations: BoxStream<'static, Result<Path>>) -> BoxStream<'static, Result<Path>> {
        self.store.delete_stream(locations)
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        self.store.list(prefix)
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.store.list_with_delimiter(prefix).await
    }

    async fn copy_opts(&self, from: &Path, to: &Path, options: CopyOptions) -> Result<()> {
        self.store.copy_opts(from, to, options).await
    }
}

#[derive(Clone, Copy, Debug)]
struct Load {
    format: u16,
    megabytes_per_second: f64,
    commits_per_second: u32,
    bytes_per_commit: usize,
    /// So many nodes hear nothing from the others.
    unfed: usize,
    seconds: u32,
}

const NODES: usize = 36;
const CONFIRMATIONS_PER_SECOND: u32 = 300;

/// Its commits make a head of 125 kB in format 6, as the estate's did.
fn estate(megabytes_per_second: f64) -> Load {
    let format = latest_format();
    Load {
        format,
        megabytes_per_second,
        commits_per_second: 25,
        bytes_per_commit: 8_000,
        unfed: 0,
        seconds: 20,
    }
}

#[derive(Debug)]
struct Figures {
    /// The median and the 99th percentile.
    commit_millis: [u128; 2],
    confirm_millis: [u128; 2],
    kilobytes_per_second: u64,
    largest_head: u64,
}

/// Starts the requests at a steady rate, however long each takes.
async fn timed<F>(per_second: u32, seconds: u32, request: impl Fn(u32) -> F) -> [u128; 2]
where
    F: Future<Output = ()> + Send + 'static,
{
    let start = |number| {
        let request = request(number);
        tokio::spawn(async move {
            sleep(Duration::from_secs(number.into()) / per_second).await;
            let started = Instant::now();
            request.await;
            started.elapsed().as_millis()
        })
    };
    let waits = join_all((0..per_second * seconds).map(start)).await;
    let mut waits = Vec::from_iter(waits.into_iter().map(Result::unwrap));
    waits.sort_unstable();
    [50, 99].map(|percentile| waits[waits.len() * percentile / 100])
}

/// Each confirmed snapshot must hold every commit that was acknowledged before it was asked for.
async fn run(load: Load) -> Figures {
    let link = Arc::new(NarrowLink {
        store: InMemory::new(),
        bytes_per_second: load.megabytes_per_second * 1e6,
        free_at: Instant::now().into(),
        tally: Mutex::default(),
    });
    let mut cluster = Cluster::new();
    (cluster.bucket, cluster.config.latest_format) = (link.clone(), load.format);
    let nodes = cluster.start_all(NODES).await;
    let (fed, unfed) = nodes.split_at(NODES - load.unfed);
    unfed.iter().for_each(|node| cluster.network.isolate(&node.me().address));
    *link.tally.lock() = Tally::default();

    let (acknowledged, random) = (Arc::new(Mutex::new(0)), Environment::seeded(1, Arc::new(SystemClock)));
    let commits = timed(load.commits_per_second, load.seconds, |number| {
        let (node, acknowledged) = (fed[number as usize % fed.len()].clone(), acknowledged.clone());
        let layout = (0..load.bytes_per_commit / 8).flat_map(|_| random.random().to_le_bytes()).collect();
        let segments = vec![SegmentMeta { layout, ..segment(number.into()) }];
        let files = vec![file(&number.to_string(), number.into(), None)];
        async move {
            if let Ok(done) = node.commit(Command::Publish { files, segments, alerts: Vec::new() }).await {
                let mut acknowledged = acknowledged.lock();
                *acknowledged = done.seq.max(*acknowledged);
            }
        }
    });
    let confirmations = timed(CONFIRMATIONS_PER_SECOND, load.seconds, |number| {
        let (node, acknowledged) = (nodes[number as usize % NODES].clone(), acknowledged.clone());
        async move {
            let owed = *acknowledged.lock();
            assert!(node.confirmed().await.ok().is_none_or(|snapshot| snapshot.seq() >= owed));
        }
    });
    let (commit_millis, confirm_millis) = tokio::join!(commits, confirmations);
    let Tally { bytes, largest_head } = *link.tally.lock();
    let kilobytes_per_second = bytes / 1_000 / u64::from(load.seconds);
    let figures = Figures { commit_millis, confirm_millis, kilobytes_per_second, largest_head };
    println!("{load:?}\n    {figures:?}");
    let segments = nodes[NODES - 1].confirmed().await.map(|snapshot| snapshot.segment_count());
    assert!(
        load.format < latest_format() || segments.unwrap() as u32 == load.commits_per_second * load.seconds
    );
    figures
}

#[tokio::test(start_paused = true)]
async fn confirmations_leave_a_narrow_link_to_the_commits() {
    let figures = run(estate(10.0)).await;
    assert!(figures.commit_millis[1] < 600 && figures.confirm_millis[1] < 150, "{figures:?}");
    assert!(figures.kilobytes_per_second < 2_500, "{figures:?}");
}

#[tokio::test(start_paused = true)]
async fn nodes_that_no_feed_reaches_do_not_stall_the_commits() {
    let figures = run(Load { unfed: 12, ..estate(20.0) }).await;
    assert!(figures.commit_millis[1] < 1_000 && figures.confirm_millis[1] < 300, "{figures:?}");
    assert!(figures.largest_head <= HEAD_BYTES_MAX, "{figures:?}");
}

#[tokio::test(start_paused = true)]
async fn no_size_or_rate_of_commits_makes_the_head_large() {
    for (commits_per_second, bytes_per_commit) in [(2, 1 << 20), (250, 8_000)] {
        let figures = run(Load { commits_per_second, bytes_per_commit, seconds: 3, ..estate(20.0) }).await;
        assert!(figures.largest_head <= HEAD_BYTES_MAX, "{figures:?}");
    }
}

#[tokio::test(start_paused = true)]
#[ignore = "it prints the journal's table, in some minutes"]
async fn the_formats_side_by_side() {
    let calm = Load { commits_per_second: 5, bytes_per_commit: 2_000, ..estate(1_000.0) };
    let unfed = [1_000.0, 20.0, 5.0].map(|width| Load { unfed: 12, ..estate(width) });
    let fivefold = Load { commits_per_second: 125, seconds: 10, ..estate(1_000.0) };
    for load in [1_000.0, 40.0, 20.0, 10.0, 5.0, 2.0, 1.0]
        .map(estate)
        .into_iter()
        .chain(unfed)
        .chain([calm, fivefold])
    {
        for format in [spoor_catalog::SIXTH, latest_format()] {
            run(Load { format, seconds: load.seconds * 2, ..load }).await;
        }
    }
}
