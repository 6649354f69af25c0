//! A cluster in one process, a stand-in indexer and a stand-in receiver.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures::TryStreamExt;
use futures::future::BoxFuture;
use object_store::ObjectStoreExt;
use object_store::memory::InMemory;
use parking_lot::Mutex;
use serde_json::Value;
use spoor_alerts::{
    AlertFilter, Alerts, BatchWriter, Config, DestinationKind, DestinationStatus, LineSearch, Lineage,
    ListedAlert, MatchedLine, MatchedText, NewDestination, Outcome, Request, RuleFile, SavedRule, Searched,
    Sender,
};
use spoor_catalog::{Catalog, Command, FileOutcome, Member, PublishedFile};
use spoor_model::{
    Clock, Environment, FileId, FileRef, ObjectId, ObjectKind, SourceId, TimeRange, Timestamp,
};
use spoor_net::Services;
use spoor_net::memory::Network;
use spoor_query::{Matcher, exact_field};
use spoor_records::{Parser, loose_file, read_file};
use spoor_rules::{Detector, Rereading, RuleSet, SearchedRow};
use spoor_store::testing::{Faults, FaultyStore};
use spoor_store::{Store, object_path, put_immutable};
use tokio::time::Instant;

/// Its lines get the IDs of those that state their times.
pub const DATED_LOG: &str = "export";

/// Follows tokio's clock, which most tests pause.
pub struct TestClock {
    started: Instant,
    skipped: Mutex<Duration>,
}

impl Clock for TestClock {
    fn now(&self) -> Timestamp {
        Timestamp::from_seconds(1_780_000_000).plus(self.started.elapsed() + *self.skipped.lock())
    }
}

/// The text of each file that has landed.
type Landed = Arc<Mutex<BTreeMap<(SourceId, String), (Arc<FileRef>, String)>>>;

/// Does a search's part, by reading every file.
fn search_in(landed: Landed) -> LineSearch {
    Arc::new(move |search, time| {
        let (mut rows, mut parser) = (Vec::new(), Parser::default());
        let matcher = Matcher::new(&search.filter).unwrap();
        for (file, text) in landed.lock().values().filter(|(file, _)| file.source == search.source) {
            read_file(text.as_bytes(), file.clone(), &Default::default(), Default::default(), |block| {
                for raw in block.records() {
                    let record = parser.parse(block, raw);
                    if time.contains(record.time()) && matcher.matches(&record) {
                        let fields =
                            search.fields.iter().map(|it| (it.as_str().into(), exact_field(it, &record)));
                        rows.push(Searched::Row(SearchedRow {
                            time: record.time(),
                            file: file.key.clone(),
                            version: file.id,
                            record: raw.number,
                            raw: String::from_utf8_lossy(raw.bytes).into(),
                            fields: fields.collect(),
                        }));
                    }
                }
                ControlFlow::Continue(())
            })
            .unwrap();
        }
        Box::pin(futures::stream::iter(rows))
    })
}

#[derive(Clone, Copy, PartialEq)]
pub enum Landing {
    Live,
    Historical,
    Again,
    NewReading,
    /// Of matches in any earlier batch.
    InPlaceOfLost,
}

pub struct Cluster {
    pub network: Network,
    pub receiver: Arc<Receiver>,
    pub config: Config,
    pub faults: Faults,
    pub cores: u32,
    pub catalog_config: spoor_catalog::Config,
    pub bucket: Store,
    pub clock: Arc<TestClock>,
    seeds: AtomicU64,
    landed: Landed,
}

#[derive(Clone)]
pub struct Node {
    pub catalog: Catalog,
    pub alerts: Alerts,
    pub store: FaultyStore,
    pub environment: Environment,
    landed: Landed,
}

impl Cluster {
    pub fn new(seed: u64) -> Self {
        let (receiver, landed) = (Arc::new(Receiver::default()), Landed::default());
        Self {
            network: Network::default(),
            config: Config {
                sender: receiver.clone(),
                search: search_in(landed.clone()),
                ..Config::default()
            },
            landed,
            receiver,
            faults: Faults { error_rate: 0.01, ..Faults::s3() },
            cores: 2,
            catalog_config: Default::default(),
            bucket: Arc::new(InMemory::new()),
            clock: Arc::new(TestClock { started: Instant::now(), skipped: Mutex::default() }),
            seeds: (seed * 1_000).into(),
        }
    }

    /// Its store has the nodes' clock, and not the machine's.
    pub fn with_one_clock(seed: u64) -> Self {
        let cluster = Self::new(seed);
        let bucket = FaultyStore::new(cluster.bucket.clone(), seed, Faults::default());
        Self { bucket: Arc::new(bucket.dated_by(cluster.clock.clone())), ..cluster }
    }

    /// The first node also adds the sources `logs` and `other`.
    pub async fn start(&self, address: &str) -> Node {
        let (seed, services) = (self.seeds.fetch_add(1, Relaxed), Services::default());
        let store = FaultyStore::new(self.bucket.clone(), seed, self.faults);
        let transport = self.network.join(address, services.clone());
        let (me, environment) =
            (Member::new(address, self.cores), Environment::seeded(seed, self.clock.clone()));
        let catalog = Catalog::start(
            Arc::new(store.clone()),
            transport,
            &services,
            me,
            environment.clone(),
            self.catalog_config.clone(),
        );
        let catalog = catalog.await.unwrap();
        for name in ["logs", "other"].into_iter().filter(|name| catalog.latest().source_named(name).is_none())
        {
            let (url, settings) = (format!("s3://{name}"), Default::default());
            catalog
                .commit(Command::AddSource { name: name.into(), url, added_at: Timestamp(0), settings })
                .await
                .unwrap();
        }
        let alerts =
            Alerts::start(catalog.clone(), Arc::new(store.clone()), environment.clone(), self.config.clone());
        Node { catalog, alerts, store, environment, landed: self.landed.clone() }
    }

    /// Replaces the only node with one of this release, and waits until its format is in force.
    pub async fn upgrade(&mut self, old: &Node) -> Node {
        self.kill(old);
        self.catalog_config.latest_format = spoor_catalog::latest_format();
        let node = self.start(&format!("{}2", old.catalog.me().address)).await;
        while node.catalog.format() < self.catalog_config.latest_format {
            seconds(1.0).await;
        }
        node
    }

    /// A second set of duties under the same name, as when two nodes each believe that they are the owner.
    pub fn double(&self, node: &Node) -> Alerts {
        Alerts::start(
            node.catalog.clone(),
            Arc::new(node.store.clone()),
            node.environment.clone(),
            self.config.clone(),
        )
    }

    /// Rewrites an object, or with None deletes it.
    pub async fn damage(&self, key: &str, change: fn(Vec<u8>) -> Option<Vec<u8>>) {
        let path = object_path(key);
        match change(self.bucket.get(&path).await.unwrap().bytes().await.unwrap().into()) {
            Some(bytes) => drop(self.bucket.put(&path, bytes.into()).await.unwrap()),
            None => self.bucket.delete(&path).await.unwrap(),
        }
    }

    /// For so many seconds an object is other bytes, or with None is missing.
    pub async fn lie_about(&self, key: &str, lie: Option<String>, span: f64) {
        let path = object_path(key);
        let truth = self.bucket.get(&path).await.unwrap().bytes().await.unwrap();
        match lie {
            Some(text) => drop(self.bucket.put(&path, text.into()).await.unwrap()),
            None => self.bucket.delete(&path).await.unwrap(),
        }
        seconds(span).await;
        self.bucket.put(&path, truth.into()).await.unwrap();
    }

    /// Sets the nodes' wall clock forward.
    pub fn skip_ahead(&self, seconds: f64) {
        *self.clock.skipped.lock() += Duration::from_secs_f64(seconds);
    }

    pub fn put_clock_right(&self) {
        *self.clock.skipped.lock() = Duration::ZERO;
    }

    pub fn kill(&self, node: &Node) {
        node.alerts.abort();
        node.catalog.abort();
        self.network.leave(&node.catalog.me().address);
    }
}

/// A rule that matches its own ID as a word.
pub fn word_rule(id: &str) -> String {
    format!("id: {id}\ntitle: Saw {id}\nlevel: high\nauthor: Ann\nquery: {id}\n")
}

pub fn lines(word: &str, count: usize) -> String {
    (0..count).map(|number| format!("{word} number {number}\n")).collect()
}

impl Node {
    pub async fn add_rules(&self, texts: impl IntoIterator<Item = String>) -> Vec<SavedRule> {
        let files = texts
            .into_iter()
            .enumerate()
            .map(|(number, text)| RuleFile { name: format!("{number}.yml"), text });
        self.alerts.rules().add(files.collect()).await.unwrap()
    }

    pub async fn add_destination(&self, name: &str, kind: DestinationKind) {
        let secret = (kind == DestinationKind::Pagerduty).then(|| "routing-key".to_owned());
        let url = Some(format!("https://{name}.invalid/hook"));
        let new = NewDestination { name: name.into(), kind: Some(kind), url, secret, ..Default::default() };
        self.alerts.add_destination(new).await.unwrap();
    }

    pub async fn land(&self, key: &str, text: &str) {
        self.land_in("logs", key, text, false).await;
    }

    pub async fn land_in(&self, source: &str, key: &str, text: &str, historical: bool) {
        self.land_generation(source, (key, 0), text, historical).await;
    }

    pub async fn land_generation(&self, source: &str, file: (&str, u32), text: &str, historical: bool) {
        let landing = if historical { Landing::Historical } else { Landing::Live };
        self.land_under(None, source, file, text, landing).await;
    }

    /// Gives counting rules the matches that they have not had.
    pub async fn index_again(&self, key: &str, text: &str) {
        self.land_under(None, "logs", (key, 0), text, Landing::Again).await;
    }

    /// Does an indexer's part, under the saved rules unless it is given others.
    pub async fn land_under(
        &self,
        rules: Option<RuleSet>,
        source: &str,
        (key, generation): (&str, u32),
        text: &str,
        landing: Landing,
    ) {
        let historical = landing != Landing::Live;
        let ledger = self.catalog.confirmed_ledger().await.unwrap();
        let (snapshot, book) = (ledger.snapshot(), self.alerts.rules());
        let source = &snapshot.source_named(source).unwrap().source;
        let entry = ledger.file(source.id, key).await.unwrap();
        let batches = entry.iter().flat_map(|entry| &entry.alerts).copied().collect();
        let lineage = Lineage {
            source: source.name.clone(),
            names: [key.to_owned()].into(),
            batches,
            recounts: landing == Landing::Again,
            ..Lineage::default()
        };
        let earlier = book.recorded(&[lineage], |_| vec![]).await.unwrap().remove(0);
        let file = Arc::unwrap_or_clone(loose_file(key, self.environment.now()));
        let file = FileRef { id: FileId(self.environment.random()), source: source.id, ..file };
        let mut detector =
            Detector::new(&rules.unwrap_or(book.for_snapshot(snapshot).await.unwrap()), source);
        let (mut met, last_batch) = (std::collections::HashMap::new(), snapshot.alert_position());
        let (mut writer, mut parser) = (BatchWriter::in_format(self.catalog.format()), Parser::default());
        let mut time = TimeRange::EMPTY;
        read_file(
            text.as_bytes(),
            Arc::new(file.clone()),
            &source.settings.read,
            Default::default(),
            |block| {
                for raw in block.records() {
                    let record = parser.parse(block, raw);
                    time = time.hull(TimeRange::at(record.time()));
                    let line = MatchedLine {
                        origin: None,
                        // Other alerts of a dated line would have to be numbered here.
                        log: (key == DATED_LOG).then_some(key),
                        source,
                        file: &file,
                        generation,
                        record: raw.number,
                        time: record.time(),
                        historical,
                        raw: raw.bytes,
                    };
                    detector.detect(&record, |mut matched| {
                        let raw = String::from_utf8_lossy(raw.bytes);
                        let text = MatchedText::of(&matched.rule.id, &raw);
                        matched.tallies.iter_mut().for_each(|tally| match landing {
                            Landing::NewReading => tally.set_rereading(Rereading::NewReading),
                            Landing::InPlaceOfLost => {
                                tally.set_rereading(Rereading::InPlaceOf(0..=last_batch))
                            }
                            _ => {}
                        });
                        if *met.entry(text).and_modify(|count| *count += 1).or_insert(1) > earlier.count(text)
                        {
                            writer.push(matched, line);
                        } else if landing == Landing::Again {
                            matched
                                .tallies
                                .retain(|tally| earlier.as_counted(&matched.rule.id, &raw, tally).is_none());
                            matched.alerts = false;
                            writer.push(matched, line);
                        }
                    });
                }
                ControlFlow::Continue(())
            },
        )
        .unwrap();
        book.note_recognised(source.id, &detector.recognised()).await.unwrap();
        let mut alerts = Vec::new();
        if let Some(batch) = writer.finish(ObjectId::new(&self.environment, snapshot.seq())) {
            let batch = book.numbering().number(batch).await.unwrap();
            let (store, path): (Store, _) =
                (Arc::new(self.store.clone()), batch.meta.object.key(ObjectKind::Alerts));
            put_immutable(&store, &object_path(&path), batch.bytes).await.unwrap();
            alerts.push(batch.meta);
        }
        self.landed.lock().insert((source.id, key.into()), (Arc::new(file.clone()), text.into()));
        let published = PublishedFile {
            file,
            replaces: entry.map(|entry| entry.file.id),
            facts: Default::default(),
            outcome: FileOutcome::Indexed { records: 0, log_bytes: 0, time, warning: None },
            alerts: alerts.iter().map(|meta| meta.object).collect(),
            log: None,
        };
        self.catalog
            .commit(Command::Publish { files: vec![published], segments: Vec::new(), alerts })
            .await
            .unwrap();
    }

    pub async fn list(&self, filter: AlertFilter) -> Vec<ListedAlert> {
        self.alerts.list(filter).await.unwrap().try_collect().await.unwrap()
    }

    pub async fn all_ids(&self) -> BTreeSet<String> {
        self.list(AlertFilter::default()).await.into_iter().map(|alert| alert.id).collect()
    }

    pub async fn status_of(&self, name: &str) -> DestinationStatus {
        self.alerts.destinations().await.unwrap().into_iter().find(|status| status.name == name).unwrap()
    }

    /// Waits until the destination has no backlog.
    pub async fn drained(&self, name: &str) -> DestinationStatus {
        for _ in 0..3_000 {
            match self.status_of(name).await {
                status if status.backlog == 0 => return status,
                _ => seconds(0.2).await,
            }
        }
        panic!("{:?}", self.status_of(name).await);
    }
}

pub async fn seconds(span: f64) {
    tokio::time::sleep(Duration::from_secs_f64(span)).await;
}

#[derive(Clone)]
pub struct Received {
    pub url: String,
    pub message_id: Option<String>,
    pub body: Value,
    pub at: Instant,
    pub accepted: bool,
}

type Verdict = Box<dyn Fn(&Received) -> Outcome + Send>;

/// Answers after 100 ms.
#[derive(Default)]
pub struct Receiver {
    log: Mutex<Vec<Received>>,
    verdict: Mutex<Option<Verdict>>,
}

impl Receiver {
    pub fn answer(&self, verdict: impl Fn(&Received) -> Outcome + Send + 'static) {
        *self.verdict.lock() = Some(Box::new(verdict));
    }

    pub fn fail_if(&self, fails: impl Fn(&Received) -> bool + Send + 'static) {
        let failure = Outcome::Failed { reason: "it is down".into(), retry_after: None };
        self.answer(move |received| if fails(received) { failure.clone() } else { Outcome::Accepted });
    }

    pub fn requests(&self, name: &str) -> Vec<Received> {
        self.log.lock().iter().filter(|it| it.url.starts_with(&format!("https://{name}."))).cloned().collect()
    }

    /// Those in accepted webhook messages, with repeats.
    pub fn ids(&self, name: &str) -> Vec<String> {
        let accepted = self.requests(name).into_iter().filter(|it| it.accepted);
        accepted
            .flat_map(|it| serde_json::from_value::<Vec<String>>(it.body["data"]["ids"].clone()).unwrap())
            .collect()
    }
}

impl Sender for Receiver {
    fn send(&self, request: Request) -> BoxFuture<'_, Outcome> {
        let message_id =
            request.headers.into_iter().find(|(name, _)| *name == "webhook-id").map(|(_, id)| id);
        let body = serde_json::from_slice(&request.body).unwrap();
        let received = Received { url: request.url, message_id, body, at: Instant::now(), accepted: false };
        let outcome = self.verdict.lock().as_ref().map_or(Outcome::Accepted, |verdict| verdict(&received));
        self.log.lock().push(Received { accepted: outcome == Outcome::Accepted, ..received });
        Box::pin(async move {
            seconds(0.1).await;
            outcome
        })
    }
}
