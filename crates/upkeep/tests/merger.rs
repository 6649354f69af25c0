//! Merging on several nodes, with a real catalog. Times are simulated.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use futures::future::join_all;
use object_store::memory::InMemory;
use spoor_catalog::{Catalog, Command, FileOutcome, Member, PublishedFile};
use spoor_model::{
    Environment, FileId, FileRef, FileVersion, ObjectId, ObjectKind, SourceId, SystemClock, TimeRange,
    Timestamp,
};
use spoor_net::memory::Network;
use spoor_net::{Services, Transport};
use spoor_records::{Block, Parser, read_file};
use spoor_segment::{Builder, build_segment};
use spoor_store::testing::{Faults, FaultyStore};
use spoor_store::{Store, object_path, put_immutable};
use spoor_upkeep::{Config, Upkeep};
use tokio::time::sleep;

const SEGMENTS: u64 = 32;

thread_local! {
    /// The node on which merging panics.
    static BROKEN: Cell<&'static str> = const { Cell::new("") };
}

struct Cluster {
    bucket: Store,
    network: Network,
    environment: Environment,
}

struct Node {
    catalog: Catalog,
    services: Services,
    transport: Arc<dyn Transport>,
}

impl Cluster {
    /// Its first node has published enough segments for one merge, and does no upkeep.
    async fn with_merge_due() -> (Self, Node) {
        let environment = Environment::seeded(1, Arc::new(SystemClock));
        let cluster = Self { bucket: Arc::new(InMemory::new()), network: Network::default(), environment };
        let node = cluster.join("first").await;
        let (name, url, added_at) = ("logs".into(), "s3://logs".into(), Timestamp(0));
        let source = Command::AddSource { name, url, added_at, settings: Default::default() };
        node.catalog.commit(source).await.unwrap();
        for number in 0..SEGMENTS {
            node.catalog.commit(cluster.index(number).await).await.unwrap();
        }
        (cluster, node)
    }

    async fn join(&self, address: &str) -> Node {
        let (services, me) = (Services::default(), Member::new(address, 2));
        let transport = self.network.join(address, services.clone());
        let (bucket, environment) = (self.bucket.clone(), self.environment.clone());
        let before_step =
            |node: &str, name: &str| assert!(!(name.starts_with("merg") && BROKEN.get() == node));
        let config = spoor_catalog::Config { before_step, ..Default::default() };
        let catalog = Catalog::start(bucket, transport.clone(), &services, me, environment, config);
        Node { catalog: catalog.await.unwrap(), services, transport }
    }

    /// Reading is slow, so that a merge outlasts changes of membership.
    fn upkeep(&self, node: &Node, config: Config) -> Upkeep {
        let slow = Faults { read_latency: Duration::from_secs(5), ..Faults::default() };
        let store = Arc::new(FaultyStore::new(self.bucket.clone(), 1, slow));
        let Node { catalog, services, transport } = node;
        Upkeep::start(catalog.clone(), store, transport.clone(), services, self.environment.clone(), config)
    }

    async fn index(&self, number: u64) -> Command {
        let text: String = (0..200).map(|line| format!("word{number}x{line}\n")).collect();
        let version = FileVersion::new("tag", text.len() as u64, Timestamp(0));
        let file = FileRef { id: FileId(number), source: SourceId(1), key: number.to_string(), version };
        let (mut builder, mut parser, time) =
            (Builder::default(), Parser::default(), TimeRange::at(Timestamp(0)));
        let add = |block: &Block<'_>| {
            block.records().for_each(|raw| builder.add_record(&parser.parse(block, raw)));
            builder.end_block(block.info(time), block.sidecar());
            ControlFlow::Continue(())
        };
        read_file(text.as_bytes(), file.clone().into(), &Default::default(), Default::default(), add)
            .unwrap();
        let built = build_segment(vec![builder.take()], &self.environment, 0).unwrap();
        for (id, bytes) in built.objects {
            put_immutable(&self.bucket, &object_path(&id.key(ObjectKind::Segment)), bytes).await.unwrap();
        }
        let outcome =
            FileOutcome::Indexed { records: 200, log_bytes: text.len() as u64, time, warning: None };
        let files = vec![PublishedFile {
            file,
            replaces: None,
            outcome,
            facts: Default::default(),
            alerts: Vec::new(),
            log: None,
        }];
        Command::Publish { files, segments: vec![built.meta], alerts: Vec::new() }
    }

    /// The objects of the one segment that should be left, which must be all that merging wrote.
    async fn merged_once(&self, catalog: &Catalog) -> Vec<ObjectId> {
        sleep(Duration::from_secs(300)).await;
        let snapshot = catalog.confirmed().await.unwrap();
        assert_eq!(snapshot.segment_count(), 1);
        let objects = snapshot.segments().next().unwrap().meta.objects.clone();
        let listed = self.bucket.list(Some(&object_path(ObjectKind::Segment.folder())));
        let listed: Vec<_> = listed.try_collect().await.unwrap();
        let stored = listed.iter().filter_map(|object| ObjectId::from_key(object.location.as_ref()));
        let written: BTreeSet<_> = stored.filter(|object| object.born > 0).collect();
        assert_eq!(written, objects.iter().copied().collect());
        objects
    }
}

#[tokio::test(start_paused = true)]
async fn a_merge_is_done_once_although_nodes_join_while_it_runs() {
    let (cluster, first) = Cluster::with_merge_due().await;
    let (cluster, _upkeep) = (&cluster, cluster.upkeep(&first, Config::default()));
    let join = |number: u64| async move {
        sleep(Duration::from_millis(100 * number)).await;
        let node = cluster.join(&format!("newcomer{number}")).await;
        (cluster.upkeep(&node, Config::default()), node)
    };
    let _others = join_all((0..20).map(join)).await;
    assert!(!first.catalog.owns("merger"), "hashing must prefer a newcomer");
    assert!(first.catalog.latest().segment_count() > 1, "the merge must still be running");
    cluster.merged_once(&first.catalog).await;
}

#[tokio::test(start_paused = true)]
async fn a_merge_is_taken_over_when_its_planner_dies() {
    let (cluster, first) = Cluster::with_merge_due().await;
    let upkeep = cluster.upkeep(&first, Config::default());
    sleep(Duration::from_millis(100)).await;
    let second = cluster.join("second").await;
    let _upkeep = cluster.upkeep(&second, Config::default());
    drop(upkeep);
    first.catalog.abort();
    cluster.network.leave("first");
    cluster.merged_once(&second.catalog).await;
}

#[tokio::test(start_paused = true)]
async fn a_merge_is_taken_over_when_its_planner_keeps_panicking() {
    let (cluster, first) = Cluster::with_merge_due().await;
    let _upkeep = cluster.upkeep(&first, Config::default());
    sleep(Duration::from_millis(100)).await;
    assert_eq!(first.catalog.latest().register("merger").unwrap().value, "first");
    BROKEN.set("first");
    let second = cluster.join("second").await;
    let _upkeep = cluster.upkeep(&second, Config::default());
    cluster.merged_once(&second.catalog).await;
}

#[tokio::test(start_paused = true)]
async fn the_objects_of_a_merge_of_many_tasks_have_mostly_consecutive_names() {
    let (cluster, first) = Cluster::with_merge_due().await;
    let config = Config { merge_task_bytes: 400, ..Config::default() };
    let start = async |number| {
        let node = cluster.join(&format!("node{number}")).await;
        (cluster.upkeep(&node, config.clone()), node)
    };
    let _nodes = (cluster.upkeep(&first, config.clone()), join_all((0..20).map(start)).await);
    let objects = cluster.merged_once(&first.catalog).await;
    let breaks = objects.windows(2).filter(|pair| pair[1].random != pair[0].random.wrapping_add(1)).count();
    assert!(objects.len() > 48 && breaks < objects.len() / 5, "{breaks} of {}", objects.len());
}
