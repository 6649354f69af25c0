//! A cluster whose workers are tasks, and which can be told to misbehave.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, join_all};
use futures::{FutureExt, StreamExt};
use object_store::ObjectStoreExt;
use object_store::memory::InMemory;
use object_store::prefix::PrefixStore;
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde_json::Value;
use spoor_catalog::{Catalog, Command, FileOutcome, Member, PublishedFile, RegisterChange, RegisterUpdate};
use spoor_lists::{Limits, Lists};
use spoor_model::*;
use spoor_net::memory::Network;
use spoor_net::{Frames, NodeAddress, Services, Transport};
use spoor_records::{Parser, ReadOptions, read_file};
use spoor_search::*;
use spoor_segment::{Builder, MergeInput, MergePlan, Router, RouterPlan, build_segment};
use spoor_store::testing::{Faults, FaultyStore};
use spoor_store::{Reader, Store, object_path};
use tokio::task::AbortHandle;
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

use crate::logs::{Entry, Key, SOURCES, at, key};

/// Opening this source's store crashes a worker.
pub const POISON: &str = "poison";
const BLOCK_BYTES: usize = 400;

pub struct Rig {
    pub nodes: Vec<Node>,
    pub network: Network,
    /// Holds the index and every source. Workers reach it through `faulty`.
    pub bucket: Store,
    pub faulty: FaultyStore,
    pub mishaps: Arc<Mutex<Mishaps>>,
    pub entries: Vec<Entry>,
    /// The nodes that write the next segments in turn. With none, no member has signed them.
    pub writers: Vec<usize>,
    environment: Environment,
}

pub struct Node {
    pub address: String,
    pub catalog: Catalog,
    pub searcher: Searcher,
    /// Any of over 50 keys is a large table.
    pub lists: Lists,
    /// Its catalog's way to the bucket.
    pub catalog_store: FaultyStore,
    /// Its slices' way to `Rig::faulty`.
    pub worker_store: FaultyStore,
    /// The service and the size of each call that it has made to another node.
    pub calls: Calls,
}

type Calls = Arc<Mutex<Vec<(String, usize)>>>;

struct Tap(Arc<dyn Transport>, Calls);

impl Transport for Tap {
    fn open(&self, node: &NodeAddress, service: &str, request: bytes::Bytes) -> Frames {
        self.1.lock().push((service.to_owned(), request.len()));
        self.0.open(node, service, request)
    }
}

/// The shares of new workers that die or stop, at a random moment of their first 60 ms.
pub struct Mishaps {
    pub killed: f64,
    pub paused: f64,
    /// A worker that stops looks busy to its node, so only a hedge can get round it.
    pub spins: bool,
    /// The cores are full, so that a scan's worker takes seconds to see each reply.
    pub starves_scans: bool,
    random: StdRng,
    pub started: Vec<AbortHandle>,
}

struct Tasks {
    store: FaultyStore,
    mishaps: Arc<Mutex<Mishaps>>,
}

fn opener(store: FaultyStore) -> Opener {
    Arc::new(move |url, _| {
        if url == POISON {
            std::panic::resume_unwind(Box::new("a poisoned record"));
        }
        Ok(Arc::new(PrefixStore::new(store.clone(), url)))
    })
}

struct Simulated {
    _task: AbortOnDropHandle<()>,
    spins: bool,
}

impl Process for Simulated {
    fn wants_processor(&self) -> bool {
        self.spins
    }
}

impl Launcher for Tasks {
    fn launch(&self, lane: Lane) -> BoxFuture<'static, std::io::Result<Launched>> {
        let (ours, theirs) = tokio::io::duplex(1 << 16);
        let Mishaps { killed, paused, spins, starves_scans, ref mut random, ref mut started } =
            *self.mishaps.lock();
        let starved = Faults { stall_rate: 1.0, stall: Duration::from_secs(2), ..Faults::default() };
        let opener = opener(match starves_scans && lane == Lane::Background {
            true => FaultyStore::new(Arc::new(self.store.clone()), 0, starved),
            false => self.store.clone(),
        });
        let (fate, after) = (random.random::<f64>(), Duration::from_millis(random.random_range(0..60)));
        let worker = tokio::spawn(async move {
            let mut serving = serve_worker(Box::new(theirs), opener).boxed();
            if fate >= killed + paused {
                return serving.await;
            }
            if tokio::time::timeout(after, &mut serving).await.is_err() && fate >= killed {
                std::future::pending::<()>().await;
            }
        });
        started.push(worker.abort_handle());
        let launched = Launched {
            stream: Box::new(ours),
            process: Box::new(Simulated { _task: AbortOnDropHandle::new(worker), spins }),
        };
        futures::future::ready(Ok(launched)).boxed()
    }
}

pub struct Stopped;

impl Clock for Stopped {
    fn now(&self) -> Timestamp {
        at(1_000_000)
    }
}

#[derive(Debug)]
pub struct Answer {
    pub lines: Vec<Key>,
    pub rows: Vec<Value>,
    pub events: Vec<Event>,
    pub summary: Summary,
}

impl Answer {
    pub async fn of(events: Events) -> Self {
        let mut events: Vec<_> = events.collect().await;
        let Some(Event::Summary(summary)) = events.pop() else { panic!("no summary after {events:?}") };
        let (mut lines, mut rows) = (Vec::new(), Vec::new());
        for event in &events {
            match event {
                Event::Line(line) => lines.push(key(line)),
                Event::Row { values } => rows.push(values.clone().into()),
                _ => {}
            }
        }
        Self { lines, rows, events, summary }
    }

    #[track_caller]
    pub fn assert_exact(&self, expected: &[Key]) {
        assert_eq!((self.summary.status, &self.summary.uncovered[..]), (Status::Complete, &[][..]));
        assert_eq!((self.lines.len(), self.summary.lines), (expected.len(), expected.len() as u64));
        assert!(self.lines == expected, "other lines, or another order");
    }

    /// Nothing is wrong or twice, and whatever is missing lies in a range that the answer names.
    #[track_caller]
    pub fn assert_honestly_partial(&self, expected: &[Key]) {
        assert_eq!(self.summary.status, Status::Partial);
        let mut given = self.lines.iter().peekable();
        for line @ (time, source, ..) in expected {
            let names = |gap: &Uncovered| gap.source == *source && (gap.from..gap.to).contains(time);
            assert!(
                given.next_if_eq(&line).is_some() || self.summary.uncovered.iter().any(names),
                "{line:?}"
            );
        }
        assert_eq!(given.next(), None);
    }
}

pub fn request(query: &str) -> SearchRequest {
    SearchRequest { query: query.into(), ..SearchRequest::default() }
}

pub fn own_reads(opener: Opener) -> Config {
    let threads = [(); 2].map(|()| vec![tokio::runtime::Handle::current(); 2]);
    Config { own_reads: Some(OwnReads { opener, threads }), ..Config::default() }
}

impl Rig {
    pub async fn new(nodes: usize) -> Self {
        Self::with(nodes, Config::default()).await
    }

    pub async fn with(nodes: usize, config: Config) -> Self {
        Self::configured(nodes, |_| config.clone()).await
    }

    /// Nodes do small slices themselves, and remember hunts.
    pub async fn with_own_reads(nodes: usize) -> Self {
        Self::configured(nodes, own_reads).await
    }

    async fn configured(nodes: usize, config: impl Fn(Opener) -> Config) -> Self {
        Self::over(Arc::new(InMemory::new()), nodes, config).await
    }

    pub async fn over(bucket: Store, nodes: usize, config: impl Fn(Opener) -> Config) -> Self {
        Self::under(Default::default(), bucket, nodes, config).await
    }

    pub async fn under(
        of_catalog: spoor_catalog::Config,
        bucket: Store,
        nodes: usize,
        config: impl Fn(Opener) -> Config,
    ) -> Self {
        let network = Network::default();
        network.set_delay(Duration::from_millis(1));
        let faulty = FaultyStore::new(bucket.clone(), 1, Faults::s3());
        let mishaps = Arc::new(Mutex::new(Mishaps {
            killed: 0.0,
            paused: 0.0,
            spins: true,
            starves_scans: false,
            random: StdRng::seed_from_u64(2),
            started: Vec::new(),
        }));
        let environment = Environment::seeded(3, Arc::new(Stopped));
        let start = async |number: usize| {
            let (address, services) = (format!("node{number:04}"), Services::default());
            let transport = network.join(&address, services.clone());
            let (index, me) = (PrefixStore::new(bucket.clone(), "index"), Member::new(address.clone(), 2));
            let catalog_store = FaultyStore::new(Arc::new(index), number as u64, Faults::s3());
            let catalog = Catalog::start(
                Arc::new(catalog_store.clone()),
                transport.clone(),
                &services,
                me,
                environment.clone(),
                of_catalog.clone(),
            );
            let catalog = catalog.await.unwrap();
            let worker_store = FaultyStore::new(Arc::new(faulty.clone()), 0, Faults::default());
            let launcher = Arc::new(Tasks { store: worker_store.clone(), mishaps: mishaps.clone() });
            let calls = Arc::<Mutex<_>>::default();
            let transport = Arc::new(Tap(transport, calls.clone()));
            let limits = Limits { entries_in_a_query: 50, chunk_bytes: 200, ..Limits::default() };
            let lists = Lists::new(catalog.clone(), Arc::new(catalog_store.clone()), environment.clone());
            let lists = lists.with_limits(limits);
            let config = Config { lists: Some(lists.clone()), ..config(opener(worker_store.clone())) };
            let searcher = Searcher::start(catalog.clone(), transport, &services, "index", launcher, config);
            Node { address, catalog, searcher, lists, catalog_store, worker_store, calls }
        };
        let mut started = vec![start(0).await];
        started.extend(join_all((1..nodes).map(start)).await);
        while started.iter().any(|node| node.catalog.members().len() < nodes) {
            sleep(Duration::from_millis(100)).await;
        }
        let rig = Self {
            nodes: started,
            network,
            bucket,
            faulty,
            mishaps,
            entries: Vec::new(),
            writers: Vec::new(),
            environment,
        };
        for name in SOURCES.into_iter().chain([POISON]) {
            rig.add_source(name).await;
        }
        rig
    }

    pub async fn add_source(&self, name: &str) {
        let (name, url) = (name.into(), name.into());
        let settings = SourceSettings { overwrites: Overwrites::Replace, ..Default::default() };
        self.commit(Command::AddSource { added_at: at(0), name, url, settings }).await;
    }

    pub async fn merge(&self, inputs: &[SegmentMeta]) {
        let reader = Reader::from(Arc::new(PrefixStore::new(self.bucket.clone(), "index")) as Store);
        let whole = inputs.iter().map(|meta| MergeInput { meta: meta.clone(), hidden: Vec::new() }).collect();
        let born = self.nodes[0].catalog.latest().seq();
        let plan = MergePlan::new(&reader, whole, &[], u64::MAX, born).await.unwrap();
        let output = plan.finish(vec![plan.run(0, &reader, &self.environment).await.unwrap()]);
        let inputs = inputs.iter().map(|meta| meta.id).collect();
        self.commit(Command::Merge { inputs, output, dropped: Vec::new() }).await;
    }

    pub async fn route(&self, members: &[SegmentMeta]) -> Router {
        self.route_as(true, members).await
    }

    pub async fn route_as(&self, is_wide: bool, members: &[SegmentMeta]) -> Router {
        self.route_in_parts(is_wide.then_some(u64::MAX), members).await
    }

    /// It is wide if its parts have a size.
    pub async fn route_in_parts(&self, part_bytes: Option<u64>, members: &[SegmentMeta]) -> Router {
        let reader = Reader::from(Arc::new(PrefixStore::new(self.bucket.clone(), "index")) as Store);
        let born = self.nodes[0].catalog.latest().seq();
        let router = if let Some(part_bytes) = part_bytes {
            let name = spoor_model::ObjectId::new(&self.environment, born);
            let mut plan = spoor_segment::WidePlan::new(members, &[], 0, part_bytes, name).unwrap();
            let run = async |tasks: Vec<spoor_segment::WideTask>| {
                join_all(tasks.iter().map(async |task| task.upload(&reader).await.unwrap())).await
            };
            let prepared = run(plan.preparations()).await;
            plan.prepared(prepared);
            let parts = run((0..plan.tasks()).map(|at| plan.task(at)).collect()).await;
            plan.finish(&parts)
        } else {
            let plan = RouterPlan::new(members.to_vec(), u64::MAX, born).unwrap();
            plan.finish(vec![plan.run(0, &reader, &self.environment).await.unwrap()])
        };
        let ((value, blobs), name) = (router.encode(), Router::register_name(router.id()));
        let change = RegisterChange::Set { value: value.into(), blobs };
        let registers = vec![RegisterUpdate { name, expected: None, change }];
        self.commit(Command::Transact { registers, alerts: Vec::new() }).await;
        router
    }

    pub async fn commit(&self, command: Command) {
        self.nodes[0].catalog.commit(command).await.unwrap();
    }

    pub fn source(&self, name: &str) -> SourceId {
        self.nodes[0].catalog.latest().source_named(name).unwrap().source.id
    }

    pub async fn search(&self, request: SearchRequest) -> Answer {
        Answer::of(self.nodes.last().unwrap().searcher.search(request).await.unwrap()).await
    }

    /// Publishes the segments, each a list of files, in one commit. A known key is replaced.
    pub async fn publish(&mut self, segments: Vec<Vec<Vec<Entry>>>) -> Vec<SegmentMeta> {
        let (mut files, mut metas) = (Vec::new(), Vec::new());
        let mut builder = Builder::default();
        let known: BTreeMap<_, _> =
            self.entries.iter().map(|entry| (entry.file.clone(), entry.source)).collect();
        for segment in segments {
            for entries in segment {
                let mut published = self.index_file(&mut builder, &entries).await;
                let FileRef { source, key, .. } = &published.file;
                if known.contains_key(key) {
                    let old = self.nodes[0].catalog.ledger().file(*source, key).await.unwrap();
                    published.replaces = old.map(|old| old.file.id);
                    self.entries.retain(|entry| entry.file != *key);
                }
                self.entries.extend(entries);
                files.push(published);
            }
            let born = self.nodes[0].catalog.latest().seq();
            let writer = self.writers.first().map(|&it| &self.nodes[it]);
            let environment = writer.iter().fold(self.environment.clone(), |it, writer| {
                it.signing(spoor_catalog::signature_of(&writer.address))
            });
            let built = build_segment(vec![builder.take()], &environment, born).unwrap();
            if let Some(writer) = writer {
                writer.searcher.note_written(&built);
                self.writers.rotate_left(1);
            }
            for (id, bytes) in built.objects {
                self.bucket.put(&index_path(id), bytes.into()).await.unwrap();
            }
            metas.push(built.meta);
        }
        self.commit(Command::Publish { files, segments: metas.clone(), alerts: Vec::new() }).await;
        metas
    }

    async fn index_file(&self, builder: &mut Builder, entries: &[Entry]) -> PublishedFile {
        let text: String = entries.iter().map(|entry| entry.text() + "\n").collect();
        let put = self.bucket.put(&log_path(&entries[0]), text.clone().into()).await.unwrap();
        let file = FileRef {
            id: FileId(self.environment.random()),
            source: self.source(entries[0].source),
            key: entries[0].file.clone(),
            version: FileVersion::new(put.e_tag.unwrap(), text.len() as u64, at(1_000_000)),
        };
        let (mut parser, mut whole) = (Parser::default(), TimeRange::EMPTY);
        let options = ReadOptions { block_bytes: BLOCK_BYTES, ..Default::default() };
        let summary =
            read_file(text.as_bytes(), Arc::new(file.clone()), &ReadSettings::default(), options, |block| {
                let mut time = TimeRange::EMPTY;
                builder.start_block(block);
                for raw in block.records() {
                    let record = parser.parse(block, raw);
                    time = time.hull(TimeRange::at(record.time()));
                    builder.add_record(&record);
                }
                builder.end_block(block.info(time), block.sidecar());
                whole = whole.hull(time);
                ControlFlow::Continue(())
            });
        let summary = summary.unwrap();
        let outcome = FileOutcome::Indexed {
            records: summary.records,
            log_bytes: summary.bytes,
            time: whole,
            warning: None,
        };
        PublishedFile {
            file,
            replaces: None,
            outcome,
            facts: Default::default(),
            alerts: Vec::new(),
            log: None,
        }
    }
}

pub fn index_path(object: ObjectId) -> spoor_store::Path {
    object_path(&format!("index/{}", object.key(ObjectKind::Segment)))
}

pub fn log_path(entry: &Entry) -> spoor_store::Path {
    object_path(&format!("{}/{}", entry.source, entry.file))
}
