//! Merging and routing on several nodes, with a real catalog. Times are simulated.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::ops::ControlFlow;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures::TryStreamExt;
use futures::future::join_all;
use object_store::ObjectStoreExt;
use object_store::memory::InMemory;
use spoor_catalog::{
    Catalog, Command, FIFTH, FileOutcome, Member, PublishedFile, RegisterChange, RegisterUpdate, SEVENTH,
    SIXTH,
};
use spoor_model::{
    Environment, FileId, FileRef, FileVersion, ObjectId, ObjectKind, SourceId, SystemClock, TimeRange,
    Timestamp,
};
use spoor_net::memory::Network;
use spoor_net::{Services, Transport};
use spoor_records::{Block, Parser, read_file};
use spoor_segment::{Builder, Router, build_segment};
use spoor_store::testing::{Broken, Faults, FaultyStore, Verb};
use spoor_store::{Cloud, Path, StorageClass, StorageClasses, Store, object_path, put_immutable};
use spoor_upkeep::cold_storage::{Holding, Setting};
use spoor_upkeep::policy::Policy;
use spoor_upkeep::router_policy::routers_in;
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
    format: u16,
}

struct Node {
    catalog: Catalog,
    services: Services,
    transport: Arc<dyn Transport>,
}

impl Cluster {
    /// Its first node has published enough segments for one merge, and does no upkeep.
    async fn with_merge_due() -> (Self, Node) {
        Self::in_format(SIXTH).await
    }

    async fn in_format(format: u16) -> (Self, Node) {
        let environment = Environment::seeded(1, Arc::new(SystemClock));
        let cluster =
            Self { bucket: Arc::new(InMemory::new()), network: Network::default(), environment, format };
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
        let config = spoor_catalog::Config { before_step, latest_format: self.format, ..Default::default() };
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

#[tokio::test(start_paused = true)]
#[ignore = "known issue: an input is set aside only once its merge has failed"]
async fn known_issue_a_hung_segment_holds_back_merges_for_under_two_minutes() {
    let (cluster, node) = Cluster::with_merge_due().await;
    node.catalog.commit(cluster.index(SEGMENTS).await).await.unwrap();
    let bad = node.catalog.latest().segments().next().unwrap().meta.clone();
    let keys = &*bad.objects[0].key(ObjectKind::Segment).leak();
    let broken = Some(Broken { verb: Verb::Get, keys, after: Duration::from_hours(1) });
    let store = Arc::new(FaultyStore::new(cluster.bucket.clone(), 1, Faults { broken, ..Faults::default() }));
    let (Node { catalog, services, transport }, environment) = (&node, cluster.environment.clone());
    let _upkeep =
        Upkeep::start(catalog.clone(), store, transport.clone(), services, environment, Config::default());
    sleep(Duration::from_secs(120)).await;
    assert_eq!(catalog.latest().segments().count(), 2);
}

#[tokio::test(start_paused = true)]
async fn a_segment_that_cannot_be_read_holds_back_no_merge_or_router_and_joins_them_once_it_can() {
    for (hangs_for, is_merged) in
        [None, Some(0), Some(30)].into_iter().flat_map(|it| [(it, true), (it, false)])
    {
        let (cluster, node) = Cluster::with_merge_due().await;
        node.catalog.commit(cluster.index(SEGMENTS).await).await.unwrap();
        let bad = node.catalog.latest().segments().next().unwrap().meta.clone();
        let keys = &*bad.objects[0].key(ObjectKind::Segment).leak();
        let broken = hangs_for.map(|it| Broken { verb: Verb::Get, keys, after: Duration::from_secs(it) });
        let faults = Faults { denied_keys: broken.is_none().then_some(keys), broken, ..Faults::default() };
        let store = FaultyStore::new(cluster.bucket.clone(), 1, faults);
        let config = if is_merged { Config::default() } else { only_routing() };
        let (Node { catalog, services, transport }, environment) = (&node, cluster.environment.clone());
        let _upkeep = Upkeep::start(
            catalog.clone(),
            Arc::new(store.clone()),
            transport.clone(),
            services,
            environment,
            config,
        );
        sleep(Duration::from_secs(30 + 14 * hangs_for.unwrap_or(0))).await;
        let lookups = || {
            let (snapshot, routers) = (catalog.latest(), routers_in(&catalog.latest()));
            let is_routed = |id| routers.iter().any(|it| it.members.contains(&id));
            routers.len() + snapshot.segments().filter(|it| !is_routed(it.meta.id)).count()
        };
        assert_eq!(lookups(), 2, "{hangs_for:?}, {is_merged}");
        store.set_faults(Faults::default());
        for number in SEGMENTS + 1..2 * SEGMENTS + 1 {
            catalog.commit(cluster.index(number).await).await.unwrap();
        }
        sleep(Duration::from_secs(30)).await;
        let is_routed = routers_in(&catalog.latest()).iter().any(|it| it.members.contains(&bad.id));
        assert!(
            is_routed || catalog.latest().segment(bad.id).is_none() || lookups() <= 3,
            "{hangs_for:?}, {is_merged}"
        );
    }
}

/// Every segment is final, so none is merged.
fn only_routing() -> Config {
    let mut config =
        Config { policy: Policy { tier_bytes: [1; 4], ..Policy::default() }, ..Config::default() };
    config.routers.settling = Duration::ZERO;
    config
}

/// Waits until there is just one router, of all the segments, and no draft.
async fn sole_router(catalog: &Catalog, is_wanted: impl Fn(&Router) -> bool) -> Router {
    for _ in 0..3600 {
        let snapshot = catalog.latest();
        if let [router] = &routers_in(&snapshot)[..]
            && router.members.len() == snapshot.segment_count()
            && snapshot.registers(Router::REGISTERS).count() == 1
            && is_wanted(router)
        {
            return router.clone();
        }
        sleep(Duration::from_secs(1)).await;
    }
    panic!("{:?}", routers_in(&catalog.latest()));
}

#[tokio::test(start_paused = true)]
async fn routers_are_narrow_until_format_6_and_are_then_replaced() {
    let (mut cluster, old) = Cluster::in_format(FIFTH).await;
    cluster.format = SIXTH;
    let new = cluster.join("new").await;
    let (upkeep, _upkeep) = (cluster.upkeep(&old, only_routing()), cluster.upkeep(&new, only_routing()));
    let narrow = sole_router(&new.catalog, |_| true).await;
    sleep(Duration::from_secs(100)).await;
    assert!(!narrow.is_wide() && routers_in(&new.catalog.latest()) == [narrow]);
    drop(upkeep);
    old.catalog.abort();
    cluster.network.leave("first");
    sole_router(&new.catalog, Router::is_wide).await;
}

#[tokio::test(start_paused = true)]
async fn a_router_grows_without_reading_its_members_and_is_built_again_if_it_is_found_damaged() {
    for is_damaged in [false, true] {
        let (cluster, node) = Cluster::with_merge_due().await;
        let _upkeep = cluster.upkeep(&node, only_routing());
        let first = sole_router(&node.catalog, Router::is_wide).await;
        let lost = match is_damaged {
            true => vec![first.id().key(ObjectKind::Blob)],
            false => first.members.iter().map(|id| id.key(ObjectKind::Segment)).collect(),
        };
        for key in lost {
            cluster.bucket.delete(&object_path(&key)).await.unwrap();
        }
        let mut more = Vec::new();
        for number in SEGMENTS..2 * SEGMENTS {
            more.push(cluster.index(number).await);
        }
        join_all(more.into_iter().map(|it| node.catalog.commit(it))).await;
        // An index with few lookups is left alone, so there must be more.
        let is_joined = || routers_in(&node.catalog.latest()).iter().all(|it| it.id() != first.id());
        for number in 2 * SEGMENTS.. {
            sleep(Duration::from_secs(60)).await;
            if is_joined() {
                break;
            }
            assert!(number < 3 * SEGMENTS);
            node.catalog.commit(cluster.index(number).await).await.unwrap();
        }
        sleep(Duration::from_secs(120)).await;
        let snapshot = node.catalog.latest();
        let routed = BTreeSet::from_iter(routers_in(&snapshot).into_iter().flat_map(|it| it.members));
        assert!(first.members.iter().all(|id| routed.contains(id)));
        assert!(snapshot.segments().all(|segment| segment.damaged.is_none()));
    }
}

#[tokio::test(start_paused = true)]
async fn a_merge_that_meets_a_lost_object_has_only_that_built_again() {
    let (cluster, node) = Cluster::with_merge_due().await;
    let _upkeep = cluster.upkeep(&node, Config { merge_task_bytes: 1000, ..only_routing() });
    let first = sole_router(&node.catalog, Router::is_wide).await;
    cluster.bucket.delete(&object_path(&first.objects()[1].key(ObjectKind::Blob))).await.unwrap();
    let mut more = Vec::new();
    for number in SEGMENTS..2 * SEGMENTS {
        more.push(cluster.index(number).await);
    }
    join_all(more.into_iter().map(|it| node.catalog.commit(it))).await;
    let (mut changes, mut last) = (node.catalog.changes(), first.clone());
    let follow = async {
        while let Some(router) =
            routers_in(&node.catalog.latest()).into_iter().find(|it| it.id() == first.id())
        {
            last = router;
            changes.changed().await.unwrap();
        }
    };
    // An index with few lookups is left alone, so there must be more.
    let land = async {
        for number in 2 * SEGMENTS..4 * SEGMENTS {
            sleep(Duration::from_secs(60)).await;
            node.catalog.commit(cluster.index(number).await).await.unwrap();
        }
    };
    tokio::select! { () = follow => {}, () = land => panic!("it was never merged") }
    assert_eq!(last.objects().iter().filter(|it| !first.objects().contains(it)).count(), 1);
    let routed =
        BTreeSet::from_iter(routers_in(&node.catalog.latest()).into_iter().flat_map(|it| it.members));
    assert!(first.members.iter().all(|id| routed.contains(id)));
}

#[tokio::test(start_paused = true)]
async fn a_router_that_takes_longer_than_uploads_may_wait_is_finished_and_a_dead_planners_draft_is_dropped() {
    let (cluster, first) = Cluster::with_merge_due().await;
    let orphan_age = Duration::from_secs(60);
    let config = Config { merge_task_bytes: 1000, router_draft_objects: 2, orphan_age, ..only_routing() };
    let upkeep = cluster.upkeep(&first, config.clone());
    while first.catalog.latest().registers(Router::REGISTERS).count() == 0 {
        sleep(Duration::from_secs(1)).await;
    }
    assert_eq!(routers_in(&first.catalog.latest()), []);
    let second = cluster.join("second").await;
    let (_upkeep, started) = (cluster.upkeep(&second, config), tokio::time::Instant::now());
    drop(upkeep);
    first.catalog.abort();
    cluster.network.leave("first");
    let router = sole_router(&second.catalog, Router::is_wide).await;
    assert!(started.elapsed() > 3 * orphan_age);
    for object in router.encode().1 {
        cluster.bucket.head(&object_path(&object.key(ObjectKind::Blob))).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_cold_router_is_not_built_again_for_the_last_days_of_its_members() {
    let (cluster, node) = Cluster::with_merge_due().await;
    let (catalog, upkeep) = (&node.catalog, cluster.upkeep(&node, only_routing()));
    let mut router = sole_router(catalog, Router::is_wide).await;
    drop(upkeep);
    let write =
        async |registers| catalog.commit(Command::Transact { registers, alerts: Vec::new() }).await.unwrap();
    let expire_in = async |days: i64| {
        let from = Timestamp::from_seconds(-days * 86_400);
        catalog.commit(Command::Retain { source: SourceId(1), from }).await.unwrap();
    };
    let is_due = || only_routing().debt(&catalog.latest(), SIXTH, Timestamp(0)).segments > 0;

    // As if nine tenths of its members were gone.
    router.log_bytes *= 10;
    let ((value, blobs), name) = (router.encode(), Router::register_name(router.id()));
    let expected = catalog.latest().register(&name).map(|it| it.version);
    write(vec![RegisterUpdate {
        name,
        expected,
        change: RegisterChange::Set { value: value.into(), blobs },
    }])
    .await;
    expire_in(30).await;
    let record = RegisterUpdate::set(format!("cold/{}", router.id()), None, "{}");
    write(vec![Setting::default().update(&catalog.latest()), record]).await;
    assert!(is_due());
    expire_in(10).await;
    assert!(!is_due());
}

#[tokio::test(start_paused = true)]
async fn prints_with_a_class_of_their_own_do_not_wait_for_their_segment() {
    let (cluster, Node { catalog, .. }) = &Cluster::with_merge_due().await;
    // It is asked only for the names of its classes.
    let cloud = Cloud::new([("AWS_ENDPOINT_URL", "http://127.0.0.1:9"), ("AWS_SKIP_SIGNATURE", "true")]);
    let config = Config { storage_classes: cloud.storage_classes("s3://index").unwrap(), ..only_routing() };
    for (prints_class, days, expected) in [
        (None, 0, &[][..]),
        (None, 15, &[(false, "STANDARD_IA"), (true, "STANDARD_IA")]),
        (Some("GLACIER_IR"), 0, &[(true, "GLACIER_IR")]),
        (Some("GLACIER_IR"), 15, &[(false, "STANDARD_IA"), (true, "GLACIER_IR")]),
    ] {
        let (class, prints_class) = (Some("STANDARD_IA".into()), prints_class.map(Into::into));
        let registers = vec![Setting { class, prints_class, ..Setting::default() }.update(&catalog.latest())];
        catalog.commit(Command::Transact { registers, alerts: Vec::new() }).await.unwrap();
        let due = config
            .due_to_move(&catalog.latest(), cluster.environment.now().plus(Duration::from_hours(24 * days)));
        let due =
            BTreeSet::from_iter(due.iter().map(|(it, class)| (matches!(it, Holding::Prints(_)), *class)));
        assert_eq!(Vec::from_iter(due), expected);
    }
}

/// The objects that are cold. A move of a segment's object has its effect, and is not answered while it `hangs`.
#[derive(Debug)]
struct Classes {
    cold: Arc<Mutex<BTreeSet<Path>>>,
    hangs: BTreeSet<Path>,
}

#[async_trait::async_trait]
impl StorageClasses for Classes {
    fn all(&self) -> &'static [StorageClass] {
        const { &[StorageClass::new("hot", 0), StorageClass::new("cold", 30)] }
    }

    async fn class_of(&self, path: &Path) -> object_store::Result<String> {
        Ok(if self.cold.lock().unwrap().contains(path) { "cold" } else { "hot" }.into())
    }

    async fn request_move(&self, path: &Path, class: &'static str) -> object_store::Result<()> {
        match class {
            "cold" => self.cold.lock().unwrap().insert(path.clone()),
            _ => self.cold.lock().unwrap().remove(path),
        };
        if self.hangs.contains(path) { std::future::pending().await } else { Ok(()) }
    }
}

#[tokio::test(start_paused = true)]
async fn a_move_that_is_cut_short_is_undone_if_another_class_is_wanted_by_then() {
    let (cluster, first) = Cluster::in_format(SEVENTH).await;
    let all = BTreeSet::from_iter(Holding::all_in(&first.catalog.latest()).flat_map(|it| it.paths()));
    let (cold, mut node) = (Arc::<Mutex<BTreeSet<Path>>>::default(), first);
    let cold_ones = || (&*cold.lock().unwrap() & &all).len();
    for (class, hangs, expected) in [("cold", all.clone(), 1), ("hot", BTreeSet::new(), 0)] {
        let setting = Setting { class: Some(class.into()), prints_class: None, after_seconds: 0 };
        let registers = vec![setting.update(&node.catalog.latest())];
        node.catalog.commit(Command::Transact { registers, alerts: Vec::new() }).await.unwrap();
        let storage_classes = Some(Arc::new(Classes { cold: cold.clone(), hangs }) as _);
        let _upkeep = cluster.upkeep(&node, Config { storage_classes, ..only_routing() });
        sleep(Duration::from_secs(120)).await;
        assert_eq!(cold_ones(), expected, "{class}");
        node.catalog.abort();
        node = cluster.join("first").await;
    }
    assert_eq!(node.catalog.latest().registers("cold/").count(), 0);
}
