//! Nodes on an in-process network, and files to publish.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures::future::try_join_all;
use object_store::memory::InMemory;
use parking_lot::Mutex;
use spoor_catalog::{Catalog, Command, Config, FileOutcome, Member, PublishedFile};
use spoor_model::{
    Environment, FileId, FileRef, FileVersion, ObjectId, SegmentMeta, SourceId, SystemClock, TimeRange,
    Timestamp,
};
use spoor_net::Services;
use spoor_net::memory::Network;
use spoor_simulation::{Link, Process, Status};
use spoor_store::Store;
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub const SOURCES: u64 = 200;

pub struct Rig {
    pub bucket: Store,
    pub network: Network,
    pub config: Config,
    processes: Arc<Mutex<BTreeMap<String, Arc<Process>>>>,
    seeds: Environment,
}

#[derive(Clone)]
pub struct Node {
    pub catalog: Catalog,
    pub link: Link,
    pub process: Arc<Process>,
}

impl Rig {
    pub fn new(seed: u64) -> Self {
        let network = Network::default();
        network.set_delay(Duration::from_millis(1));
        let seeds = Environment::seeded(seed, Arc::new(SystemClock));
        Self {
            bucket: Arc::new(InMemory::new()),
            network,
            config: Config::default(),
            processes: Arc::default(),
            seeds,
        }
    }

    pub async fn start(&self, address: String) -> Result<Node> {
        let (process, services, seed) = (Arc::<Process>::default(), Services::default(), self.seeds.random());
        let (link, processes) =
            (Link::new(self.bucket.clone(), process.clone(), seed), self.processes.clone());
        processes.lock().insert(address.clone(), process.clone());
        let environment = Environment::seeded(seed, Arc::new(SystemClock));
        let find = move |address: &String| processes.lock().get(address).cloned();
        let transport =
            process.transport(self.network.join(&address, services.clone()), find, environment.clone());
        let (store, me) = (Arc::new(link.clone()), Member::new(address, 1));
        let catalog =
            Catalog::start(store, transport, &services, me, environment, self.config.clone()).await?;
        Ok(Node { catalog, link, process })
    }

    /// The first leads. The catalog has [`SOURCES`] sources.
    pub async fn start_all(&self, count: usize) -> Result<Vec<Node>> {
        let first = self.start("node0000".into()).await?;
        add_sources(&first.catalog).await?;
        let others = try_join_all((1..count).map(|number| self.start(format!("node{number:04}")))).await?;
        tokio::time::sleep(Duration::from_secs(2)).await;
        Ok([vec![first], others].concat())
    }

    pub fn kill(&self, node: &Node) {
        node.process.set(Status::Crashed);
        node.catalog.abort();
        self.network.leave(&node.catalog.me().address);
    }
}

pub async fn add_sources(catalog: &Catalog) -> Result<()> {
    let add = |number| {
        let (name, url) = (format!("source{number}"), format!("s3://logs/{number}"));
        catalog.commit(Command::AddSource { name, url, added_at: Timestamp(0), settings: Default::default() })
    };
    try_join_all((0..SOURCES).map(add)).await?;
    Ok(())
}

pub fn scramble(number: u64, salt: u64) -> u64 {
    xxh3_64_with_seed(&number.to_le_bytes(), salt)
}

/// The sources take turns, at 2 million files a day. Keys are 98 bytes, dated, and end at random.
pub fn file(number: u64) -> FileRef {
    let landed = Timestamp::from_seconds(1_767_225_600 + (number * 86_400 / 2_000_000) as i64);
    let (source, time) = (number % SOURCES, landed.to_jiff());
    let key = format!(
        "AWSLogs/{:012}/eu-west-1/{}/vpcflowlogs_eu-west-1_{}_{:016x}.gz",
        scramble(source, 0) % 1_000_000_000_000,
        time.strftime("%Y/%m/%d"),
        time.strftime("%Y%m%dT%H%MZ"),
        scramble(number, 1),
    );
    let etag = format!("\"{:016x}{:016x}\"", scramble(number, 2), scramble(number, 3));
    let version = FileVersion::new(etag, scramble(number, 4) % 4_000_000, landed);
    FileRef { id: FileId(scramble(number, 5)), source: SourceId(source as u32 + 1), key, version }
}

/// These files, in one segment.
pub fn publish(numbers: Range<u64>) -> Command {
    let id = ObjectId { born: 0, random: scramble(numbers.start, 6) };
    let published = |number| {
        let file = file(number);
        let first = file.version.modified.minus(Duration::from_millis(scramble(number, 7) % 300_000));
        let time =
            TimeRange { from: first, to: first.plus(Duration::from_millis(scramble(number, 8) % 300_000)) };
        let log_bytes = file.version.size * 8 + scramble(number, 9) % 1_000_000;
        let outcome = FileOutcome::Indexed { records: log_bytes / 400, log_bytes, time, warning: None };
        PublishedFile {
            file,
            replaces: None,
            outcome,
            facts: Default::default(),
            alerts: Vec::new(),
            log: None,
        }
    };
    let files: Vec<_> = numbers.map(published).collect();
    let mut sources: Vec<_> = files.iter().map(|published| published.file.source).collect();
    sources.sort_unstable();
    sources.dedup();
    let segment = SegmentMeta {
        id,
        objects: vec![id],
        time: TimeRange::at(files[0].file.version.modified),
        sources,
        files: files.len() as u64,
        blocks: 150,
        records: id.random % 400_000,
        log_bytes: id.random % 160_000_000,
        compressed_bytes: id.random % 20_000_000,
        index_bytes: id.random % 5_000_000,
        level: 0,
        layout: (0..8).flat_map(|word| scramble(id.random, word).to_le_bytes()).collect(),
    };
    Command::Publish { files, segments: vec![segment], alerts: Vec::new() }
}

/// Publishes `files` at a time from `first` on, for ever.
pub fn keep_publishing(
    catalog: Catalog,
    first: u64,
    per_second: f64,
    files: u64,
) -> tokio::task::JoinHandle<()> {
    tokio::spawn(async move {
        let mut ticks = tokio::time::interval(Duration::from_secs_f64(1.0 / per_second));
        let mut commits = tokio::task::JoinSet::new();
        for start in (first..).step_by(files as usize) {
            ticks.tick().await;
            let catalog = catalog.clone();
            commits.spawn(async move { catalog.commit(publish(start..start + files)).await });
            while commits.try_join_next().is_some() {}
        }
    })
}
