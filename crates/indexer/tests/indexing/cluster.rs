//! Nodes on an in-memory network, over one bucket of logs.

use std::collections::BTreeMap;
use std::io::Write;
use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use object_store::ObjectStoreExt;
use object_store::memory::InMemory;
use object_store::prefix::PrefixStore;
use spoor_alerts::{Alerts, RuleFile};
use spoor_catalog::{Catalog, Command, FileOutcome, Member};
use spoor_indexer::{Config, Indexer};
use spoor_model::{Environment, ObjectKind, Seq, Source};
use spoor_net::Services;
use spoor_net::memory::Network;
use spoor_segment::SegmentReader;
use spoor_store::testing::{Faults, FaultyStore};
use spoor_store::{Location, Reader, Store, object_path};

pub const LOGS: &str = "s3://bucket/logs";
/// Only there so that a broken test ends.
const PATIENCE: Duration = Duration::from_secs(120);

pub struct Node {
    pub address: String,
    pub catalog: Catalog,
    pub alerts: Alerts,
    pub indexer: Indexer,
    pub services: Services,
    /// This node's way to the logs.
    pub logs: FaultyStore,
}

pub struct Cluster {
    pub network: Network,
    pub bucket: Store,
    pub index: Store,
    pub nodes: Vec<Node>,
    /// For the nodes that are added from now on.
    pub catalog_config: spoor_catalog::Config,
}

impl Cluster {
    pub fn empty(bucket: Store) -> Self {
        Self {
            network: Network::default(),
            bucket,
            index: Arc::new(InMemory::new()),
            nodes: Vec::new(),
            catalog_config: Default::default(),
        }
    }

    pub async fn of(nodes: usize) -> Self {
        let mut cluster = Self::empty(Arc::new(InMemory::new()));
        for _ in 0..nodes {
            cluster.add_node(|_| {}).await;
        }
        cluster
    }

    pub async fn add_node(&mut self, configure: impl FnOnce(&mut Config)) -> usize {
        let (number, services, environment) = (self.nodes.len(), Services::default(), Environment::system());
        let address = format!("node{number}");
        let transport = self.network.join(&address, services.clone());
        let me = Member::new(address.clone(), 2);
        let catalog = Catalog::start(
            self.index.clone(),
            transport.clone(),
            &services,
            me,
            environment.clone(),
            self.catalog_config.clone(),
        );
        let catalog = catalog.await.unwrap();
        let logs = FaultyStore::new(self.bucket.clone(), number as u64, Faults::default());
        let mut config = Config::new(address.clone(), self.index.clone(), "s3://bucket/logs/index".into());
        let bucket = logs.clone();
        config.threads = 2;
        config.writer_patience = Duration::from_secs(1);
        config.open = Arc::new(move |url, _| match Location::parse(url)? {
            Location::Bucket { prefix, .. } => {
                Ok(Arc::new(PrefixStore::new(bucket.clone(), object_path(&prefix))))
            }
            Location::Directory(_) => spoor_store::open(url),
        });
        configure(&mut config);
        let alerts =
            Alerts::start(catalog.clone(), self.index.clone(), environment.clone(), Default::default());
        let indexer = Indexer::start(
            catalog.clone(),
            alerts.rules().clone(),
            transport,
            &services,
            environment,
            config,
        );
        self.nodes.push(Node { address, catalog, alerts, indexer, services, logs });
        number
    }

    pub fn kill(&self, number: usize) {
        let node = &self.nodes[number];
        node.indexer.abort();
        node.alerts.abort();
        node.catalog.abort();
        self.network.leave(&node.address);
    }

    /// The newest node, which tests keep alive.
    pub fn node(&self) -> &Node {
        self.nodes.last().unwrap()
    }

    pub async fn put(&self, key: &str, bytes: impl Into<Vec<u8>>) {
        self.bucket.put(&object_path(&format!("logs/{key}")), bytes.into().into()).await.unwrap();
    }

    pub async fn add_source(&self) -> Source {
        self.node().indexer.add_source("logs", LOGS, Default::default()).await.unwrap()
    }

    pub async fn add_rule(&self, word: &str) {
        let yaml = format!("id: {word}\ntitle: {word}\nquery: {word}\n");
        self.node().alerts.rules().add(vec![RuleFile { name: "rule.yml".into(), text: yaml }]).await.unwrap();
    }

    /// As a restore leaves them.
    pub async fn lose_all_segments(&self) {
        let catalog = &self.node().catalog;
        let snapshot = catalog.confirmed().await.unwrap();
        for object in snapshot.live_objects(ObjectKind::Segment) {
            self.index.delete(&object_path(&object.key(ObjectKind::Segment))).await.unwrap();
        }
        for segment in snapshot.segments().map(|it| it.meta.id) {
            // A rebuild may be quicker than this.
            let _ = catalog.commit(Command::MarkDamaged { segment, cause: "a test".into() }).await;
            let _ = catalog.commit(Command::MarkLost { segment }).await;
        }
    }

    pub async fn settle(&self) {
        tokio::time::timeout(PATIENCE, self.node().indexer.settle()).await.unwrap().unwrap();
    }

    /// Once all is indexed. Files that were slow have been noted as waiting, and one more commit clears that note.
    pub async fn last_commit_of_the_work(&self) -> Seq {
        let catalog = &self.node().catalog;
        eventually(async || catalog.confirmed().await.unwrap().registers("waiting/").next().is_none()).await;
        catalog.latest().seq()
    }

    /// Each file's records, or the cause of its failure. Also checks that the segments show exactly
    /// the ledger's indexed files.
    pub async fn ledger(&self) -> BTreeMap<String, Result<u64, String>> {
        let ledger = self.node().catalog.confirmed_ledger().await.unwrap();
        let (mut files, mut expected, mut visible) = (BTreeMap::new(), Vec::new(), Vec::new());
        for source in ledger.snapshot().sources() {
            let all = (std::ops::Bound::Unbounded, std::ops::Bound::Unbounded);
            for entry in ledger.files(source.source.id, all).try_collect::<Vec<_>>().await.unwrap() {
                let outcome = match entry.outcome {
                    FileOutcome::Indexed { records, .. } => Ok(records),
                    FileOutcome::Failed(failure) => Err(failure.cause().to_owned()),
                    FileOutcome::Forgotten | FileOutcome::Expired => panic!("{} is listed", entry.file.key),
                };
                expected.extend(outcome.as_ref().is_ok_and(|&records| records > 0).then_some(entry.file.id));
                files.insert(entry.file.key, outcome);
            }
        }
        for segment in ledger.snapshot().segments() {
            let reader = SegmentReader::new(Reader::from(self.index.clone()), &segment.meta).unwrap();
            visible.extend(
                reader
                    .files()
                    .await
                    .unwrap()
                    .iter()
                    .map(|file| file.id)
                    .filter(|id| !segment.hidden.contains(id)),
            );
        }
        expected.sort();
        visible.sort();
        visible.dedup();
        assert_eq!(visible, expected);
        files
    }

    pub async fn files_indexed(&self) -> u64 {
        self.node()
            .catalog
            .confirmed()
            .await
            .unwrap()
            .sources()
            .map(|source| source.totals.files_indexed)
            .sum()
    }

    /// Hidden ones included.
    pub fn records_in_segments(&self) -> u64 {
        self.node().catalog.latest().segments().map(|segment| segment.meta.records).sum()
    }

    /// File, record and whether it is historical, sorted.
    pub async fn alerts(&self) -> Vec<(String, u64, bool)> {
        let listed = self.node().alerts.list(Default::default()).await.unwrap();
        let mut alerts: Vec<_> =
            listed.map_ok(|it| (it.file, it.record, it.historical)).try_collect().await.unwrap();
        alerts.sort();
        alerts
    }
}

#[track_caller]
pub fn eventually(mut holds: impl AsyncFnMut() -> bool) -> impl Future<Output = ()> {
    let caller = std::panic::Location::caller();
    let wait = async move {
        while !holds().await {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    async move { assert!(tokio::time::timeout(PATIENCE, wait).await.is_ok(), "{caller} never came true") }
}

pub fn lines(count: usize) -> String {
    (0..count)
        .map(|n| format!("2026-03-01T10:00:00Z request {:x} done\n", n.wrapping_mul(0x9e37_79b9_7f4a_7c15)))
        .collect()
}

pub fn gzip(text: &str) -> Vec<u8> {
    let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
    encoder.write_all(text.as_bytes()).unwrap();
    encoder.finish().unwrap()
}
