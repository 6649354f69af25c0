//! Nodes with the product's own timings, and a record of how long each file took to reach the webhook.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use futures::{FutureExt, TryStreamExt};
use object_store::memory::InMemory;
use parking_lot::Mutex;
use spoor_alerts::{Alerts, NewDestination, Outcome, Request, RuleFile, Sender};
use spoor_catalog::{Catalog, Command, Member};
use spoor_indexer::{Config, Indexer};
use spoor_model::{Clock, Environment, SourceSettings, Timestamp};
use spoor_net::Services;
use spoor_net::memory::Network;
use spoor_search::{Opener, OwnReads, Searcher};
use spoor_simulation::{Link, Lockstep, Process, Samples, Status, WorkerTasks};
use spoor_store::Store;
use tokio::time::{Instant, sleep};

use crate::bucket::{Bucket, COMPRESSION, Client, Cores};

/// 2026-05-28, 20:26:40.
pub const START: Timestamp = Timestamp::from_seconds(1_780_000_000);
/// Nodes are dealt out to them in turn.
pub const ZONES: usize = 3;
const WORD: &str = "canary";
const INDEX: &str = "s3://index";

struct SimulatedClock(Instant);

impl Clock for SimulatedClock {
    fn now(&self) -> Timestamp {
        START.plus(self.0.elapsed())
    }
}

/// When each alert first came, by its ID.
#[derive(Default)]
struct Webhook(Mutex<BTreeMap<String, Instant>>);

impl Sender for Webhook {
    fn send(&self, request: Request) -> BoxFuture<'_, Outcome> {
        let message: serde_json::Value = serde_json::from_slice(&request.body).unwrap();
        for id in message["data"]["ids"].as_array().into_iter().flatten() {
            self.0.lock().entry(id.as_str().unwrap().into()).or_insert_with(Instant::now);
        }
        sleep(Duration::from_millis(20)).map(|()| Outcome::Accepted).boxed()
    }
}

pub struct Node {
    pub address: String,
    pub process: Arc<Process>,
    /// To the index, and then to each bucket.
    pub links: Vec<Link>,
    pub catalog: Catalog,
    pub indexer: Indexer,
    pub searcher: Searcher,
    alerts: Alerts,
}

pub struct Cluster {
    pub nodes: Vec<Node>,
    pub network: Network,
    pub buckets: Vec<Arc<Bucket>>,
    pub dice: Environment,
    index: Store,
    clock: Arc<SimulatedClock>,
    processes: Arc<Mutex<BTreeMap<String, Arc<Process>>>>,
    landed: Mutex<Vec<Instant>>,
    webhook: Arc<Webhook>,
    configure: fn(&mut Config),
}

impl Cluster {
    /// The first node leads. Each bucket is a source that keeps a day, so its old keys are listed but not read.
    pub async fn start(
        seed: u64,
        nodes: usize,
        buckets: Vec<Arc<Bucket>>,
        configure: fn(&mut Config),
    ) -> Self {
        let clock = Arc::new(SimulatedClock(Instant::now()));
        let mut cluster = Self {
            nodes: Vec::new(),
            network: Network::default(),
            buckets,
            dice: Environment::seeded(seed, clock.clone()),
            index: Arc::new(InMemory::new()),
            clock,
            processes: Arc::default(),
            landed: Mutex::default(),
            webhook: Arc::default(),
            configure,
        };
        cluster.network.set_delay(Duration::from_millis(1));
        for _ in 0..nodes {
            cluster.add_node().await;
        }
        let Node { catalog, alerts, .. } = &cluster.nodes[0];
        let text = format!("id: {WORD}\ntitle: {WORD}\nquery: {WORD}\n");
        alerts.rules().add(vec![RuleFile { name: "rule".into(), text }]).await.unwrap();
        // Nothing is sent there: the webhook takes every request.
        let url = Some("http://localhost/alerts".into());
        alerts
            .add_destination(NewDestination { name: "pager".into(), url, ..Default::default() })
            .await
            .unwrap();
        let add = |number| {
            let (name, url) = (format!("s{number}"), format!("s3://logs{number}"));
            let settings = SourceSettings { retention_days: Some(1), ..Default::default() };
            catalog.commit(Command::AddSource { name, url, added_at: START, settings })
        };
        futures::future::try_join_all((0..cluster.buckets.len()).map(add)).await.unwrap();
        cluster
    }

    pub async fn add_node(&mut self) {
        let (address, process) = (format!("node{}", self.nodes.len()), Arc::<Process>::default());
        let (services, processes, seed) = (Services::default(), self.processes.clone(), self.dice.random());
        processes.lock().insert(address.clone(), process.clone());
        let environment = Environment::seeded(seed, self.clock.clone());
        let find = move |address: &String| processes.lock().get(address).cloned();
        let transport =
            process.transport(self.network.join(&address, services.clone()), find, environment.clone());
        let mut links = vec![Link::new(self.index.clone(), process.clone(), seed)];
        let index: Store = Arc::new(links[0].clone());
        let zone = Some(format!("zone{}", self.nodes.len() % ZONES));
        let (me, cores) = (Member { zone, ..Member::new(&address, Cores::COUNT as u32) }, Cores::new());
        let catalog = Catalog::start(
            index.clone(),
            transport.clone(),
            &services,
            me,
            environment.clone(),
            Default::default(),
        );
        let catalog = catalog.await.unwrap();
        let config = spoor_alerts::Config { sender: self.webhook.clone(), ..Default::default() };
        let alerts = Alerts::start(catalog.clone(), index.clone(), environment.clone(), config);
        let client = |(number, bucket): (usize, &Arc<Bucket>)| {
            let link = Link::new(bucket.contents.clone(), process.clone(), self.dice.random());
            links.push(link.clone());
            (format!("s3://logs{number}"), Arc::new(Client(bucket.clone(), link, cores.clone())) as Store)
        };
        let mut clients = BTreeMap::from_iter(self.buckets.iter().enumerate().map(client));
        clients.insert(INDEX.into(), index.clone());
        let stores = clients.clone();
        let opener: Opener = Arc::new(move |url, _| Ok(stores[url].clone()));
        let threads = [(); 2].map(|()| vec![tokio::runtime::Handle::current()]);
        let own_reads = Some(OwnReads { opener: opener.clone(), threads });
        let searcher = Searcher::start(
            catalog.clone(),
            transport.clone(),
            &services,
            INDEX,
            Arc::new(WorkerTasks(opener.clone())),
            spoor_search::Config { own_reads, ..Default::default() },
        );
        let mut config = Config {
            threads: Cores::COUNT,
            scheduler: Arc::new(Lockstep),
            open: Arc::new(move |url, _| Ok(clients[url].clone())),
            cloud: Arc::default(),
            ..Config::new(address.clone(), index, INDEX.into())
        };
        (self.configure)(&mut config);
        let indexer = Indexer::start(
            catalog.clone(),
            alerts.rules().clone(),
            transport,
            &services,
            environment,
            config,
        );
        self.nodes.push(Node { address, process, links, catalog, indexer, searcher, alerts });
    }

    pub fn kill(&self, number: usize) {
        let node = &self.nodes[number];
        node.process.set(Status::Crashed);
        node.indexer.abort();
        node.catalog.abort();
        node.alerts.abort();
        self.network.leave(&node.address);
    }

    /// The next file's number and its only line.
    fn next_file(&self) -> (usize, String) {
        let (mut landed, now) = (self.landed.lock(), self.clock.now());
        let number = landed.len();
        landed.push(Instant::now());
        (number, format!("{now} {WORD} {} {number}\n", address_in(number)))
    }

    /// Its key is `prefix` and a rising number.
    pub async fn land(&self, bucket: usize, prefix: &str) {
        let (number, text) = self.next_file();
        self.buckets[bucket]
            .land(&format!("{prefix}{number:06}.log"), text.into(), 0, self.clock.now())
            .await;
    }

    pub async fn land_large(&self, bucket: usize, log_bytes: u64) {
        let (number, text) = self.next_file();
        let mut gzip = flate2::write::GzEncoder::new(Vec::new(), Default::default());
        std::io::Write::write_all(&mut gzip, text.as_bytes()).unwrap();
        let (key, bytes) = (format!("file-b{number:06}.log.gz"), gzip.finish().unwrap());
        self.buckets[bucket].land(&key, bytes, log_bytes / COMPRESSION, self.clock.now()).await;
    }

    /// Ten a second, in buckets chosen at random.
    pub async fn land_for(&self, seconds: u64) {
        for _ in 0..seconds * 10 {
            self.land(self.dice.random() as usize % self.buckets.len(), "file-a").await;
            sleep(Duration::from_millis(self.dice.random() % 200)).await;
        }
    }

    /// Of the files that have landed since then, in that order, once all have alerted.
    pub async fn waits(&self, since: Instant) -> Samples {
        let (landed, deadline) = (self.landed.lock().clone(), Instant::now() + Duration::from_mins(1));
        while self.webhook.0.lock().len() < landed.len() {
            assert!(Instant::now() < deadline, "a file has not alerted in a minute");
            sleep(Duration::from_millis(100)).await;
        }
        let node = self.nodes.iter().find(|node| node.process.status() == Status::Running).unwrap();
        let alerts: Vec<_> = node.alerts.list(Default::default()).await.unwrap().try_collect().await.unwrap();
        assert_eq!(alerts.len(), landed.len());
        let delivered = self.webhook.0.lock();
        let waits = alerts.iter().filter_map(|alert| {
            let number: usize = alert.raw.rsplit(' ').next().unwrap().parse().unwrap();
            (landed[number] >= since).then(|| (number, delivered[&alert.id.to_string()] - landed[number]))
        });
        Samples(BTreeMap::from_iter(waits).into_values().collect())
    }
}

/// Only the file of this number has it.
pub fn address_in(file: usize) -> String {
    format!("10.7.{}.{}", file / 256, file % 256)
}

/// The runtime is never dropped, since threads in lockstep wait for it.
pub fn simulate<T>(run: impl Future<Output = T>) -> T {
    std::mem::ManuallyDrop::new(crate::determinism::runtime().unwrap()).block_on(run)
}
