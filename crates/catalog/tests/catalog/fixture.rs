//! A cluster in one process, and things to commit to it.

use std::collections::BTreeSet;
use std::ops::Bound::Unbounded;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::TryStreamExt;
use object_store::memory::InMemory;
use parking_lot::Mutex;
use spoor_catalog::{
    Amend, Amendment, Catalog, CatalogError, Command, Config, FileEntry, FileFacts, FileOutcome, Mark,
    Member, PublishedFile, Stream,
};
use spoor_model::{
    AlertBatchMeta, Environment, FileId, FileRef, FileVersion, ObjectId, SegmentMeta, SourceId, SystemClock,
    TimeRange, Timestamp,
};
use spoor_net::memory::Network;
use spoor_net::{Frames, NodeAddress, Services, Transport};
use spoor_store::Store;
use spoor_store::testing::{Faults, FaultyStore};

pub const SOURCE: SourceId = SourceId(1);

pub struct Cluster {
    pub bucket: Store,
    pub network: Network,
    pub config: Config,
    /// Every call between nodes: from whom, and to whom.
    pub calls: Calls,
    pub services_called: Arc<Mutex<BTreeSet<String>>>,
    seeds: AtomicU64,
}

type Calls = Arc<Mutex<Vec<(NodeAddress, NodeAddress)>>>;

struct Tap {
    transport: Arc<dyn Transport>,
    me: NodeAddress,
    calls: Calls,
    services_called: Arc<Mutex<BTreeSet<String>>>,
}

impl Transport for Tap {
    fn open(&self, node: &NodeAddress, service: &str, request: Bytes) -> Frames {
        self.calls.lock().push((self.me.clone(), node.clone()));
        self.services_called.lock().insert(service.into());
        self.transport.open(node, service, request)
    }
}

#[derive(Clone)]
pub struct Node {
    pub catalog: Catalog,
    pub store: FaultyStore,
}

impl std::ops::Deref for Node {
    type Target = Catalog;

    fn deref(&self) -> &Catalog {
        &self.catalog
    }
}

impl Cluster {
    pub fn new() -> Self {
        let network = Network::default();
        network.set_delay(Duration::from_millis(1));
        let (config, calls, seeds) = Default::default();
        Self {
            bucket: Arc::new(InMemory::new()),
            network,
            config,
            calls,
            services_called: Arc::default(),
            seeds,
        }
    }

    /// Chunks, checkpoints, compactions and sweeps all happen within a few commits.
    pub fn tiny() -> Self {
        let config = Config {
            chunk_bytes: 300,
            chunks_per_checkpoint: 2,
            ledger_block_bytes: 100,
            ledger_cache_bytes: 20_000,
            sweep_interval: Duration::from_secs(1),
            ..Config::default()
        };
        Self { config, ..Self::new() }
    }

    /// Another index area, whose nodes are on the same network.
    pub fn beside(&self, bucket: Store) -> Self {
        let seeds = (self.seeds.load(Relaxed) + 1_000).into();
        Self { bucket, network: self.network.clone(), config: self.config.clone(), seeds, ..Self::new() }
    }

    /// An address such as `node@a` gives the node a zone.
    pub async fn try_start(&self, address: &str) -> Result<Node, CatalogError> {
        let seed = self.seeds.fetch_add(1, Relaxed);
        let store = FaultyStore::new(self.bucket.clone(), seed, Faults { error_rate: 0.01, ..Faults::s3() });
        let services = Services::default();
        let transport = self.network.join(address, services.clone());
        let transport = Arc::new(Tap {
            transport,
            me: address.into(),
            calls: self.calls.clone(),
            services_called: self.services_called.clone(),
        });
        let zone = address.split_once('@').map(|(_, zone)| zone.to_owned());
        let me = Member { zone, ..Member::new(address, 2) };
        let environment = Environment::seeded(seed, Arc::new(SystemClock));
        let starting = Catalog::start(
            Arc::new(store.clone()),
            transport,
            &services,
            me,
            environment,
            self.config.clone(),
        );
        Ok(Node { catalog: starting.await?, store })
    }

    pub async fn start(&self, address: &str) -> Node {
        self.try_start(address).await.unwrap()
    }

    /// The first is the leader. The catalog has one source, [`SOURCE`].
    pub async fn start_all(&self, count: usize) -> Vec<Node> {
        let first = self.start("node0000").await;
        first.commit(add_source("logs")).await.unwrap();
        let others = (1..count).map(|number| async move { self.start(&format!("node{number:04}")).await });
        let nodes = [vec![first], futures::future::join_all(others).await].concat();
        seconds(1.5).await;
        assert!(nodes[0].is_leader());
        nodes
    }

    pub fn kill(&self, node: &Node) {
        node.abort();
        self.network.leave(&node.me().address);
    }
}

pub async fn seconds(span: f64) {
    tokio::time::sleep(Duration::from_secs_f64(span)).await;
}

pub fn add_source(name: &str) -> Command {
    let (url, added_at) = (format!("s3://{name}"), Timestamp(1));
    Command::AddSource { name: name.into(), url, added_at, settings: Default::default() }
}

pub fn object(number: u64) -> ObjectId {
    ObjectId { born: 1, random: number }
}

pub fn segment(number: u64) -> SegmentMeta {
    SegmentMeta {
        id: object(number),
        objects: vec![object(number)],
        time: TimeRange::ALL,
        sources: vec![SOURCE],
        files: 1,
        blocks: 1,
        records: 10,
        log_bytes: 1_000,
        compressed_bytes: 100,
        index_bytes: 30,
        level: 0,
        layout: vec![1, 2, 3],
    }
}

pub fn alert_batch(number: u64) -> AlertBatchMeta {
    AlertBatchMeta { object: object(number), alerts: 2, summary: vec![7] }
}

pub fn amend(key: &str, id: u64, change: Amend) -> Command {
    Command::Amend { source: SOURCE, files: vec![Amendment { key: key.into(), id: FileId(id), change }] }
}

pub fn with_text(id: u64, bytes: u64) -> FileFacts {
    let stream = Stream {
        origin: None,
        links: Vec::new(),
        id,
        log: id,
        first_name: None,
        mark: Mark { bytes, hash: 0 },
        head: None,
        cut: None,
        asides: 0,
        stated: TimeRange::ALL,
        is_rest: false,
        given_start: None,
        matched: Vec::new(),
        alerted_as: Vec::new(),
        identity: None,
        needs_copy: false,
    };
    FileFacts { stream: Some(stream), ..FileFacts::default() }
}

/// One that replaces another is as long as that.
pub fn file(key: &str, id: u64, replaces: Option<u64>) -> PublishedFile {
    let version = FileVersion::new(format!("etag{id}"), 100, Timestamp(5));
    PublishedFile {
        file: FileRef { id: FileId(id), source: SOURCE, key: key.into(), version },
        replaces: replaces.map(FileId),
        facts: if replaces.is_some() { with_text(id, 1_000) } else { Default::default() },
        outcome: FileOutcome::Indexed { records: 10, log_bytes: 1_000, time: TimeRange::ALL, warning: None },
        alerts: Vec::new(),
        log: None,
    }
}

/// One file in a segment and with an alert batch of the same number as its ID.
pub fn publish(key: &str, id: u64, replaces: Option<u64>) -> Command {
    let files = vec![PublishedFile { alerts: vec![object(id)], ..file(key, id, replaces) }];
    Command::Publish { files, segments: vec![segment(id)], alerts: vec![alert_batch(id)] }
}

pub fn merge(inputs: &[u64], output: u64, dropped: &[u64]) -> Command {
    Command::Merge {
        inputs: inputs.iter().copied().map(object).collect(),
        output: Some(segment(output)),
        dropped: dropped.iter().copied().map(FileId).collect(),
    }
}

pub async fn all_files(catalog: &Catalog) -> Vec<FileEntry> {
    catalog
        .confirmed_ledger()
        .await
        .unwrap()
        .files(SOURCE, (Unbounded, Unbounded))
        .try_collect()
        .await
        .unwrap()
}
