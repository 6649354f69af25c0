//! Collection, with a real catalog.

use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::time::Duration;

use futures::StreamExt;
use object_store::memory::InMemory;
use object_store::throttle::{ThrottleConfig, ThrottledStore};
use object_store::{ObjectStore, ObjectStoreExt};
use spoor_catalog::{Catalog, Command, Member, RegisterChange, RegisterUpdate};
use spoor_model::{Clock, Environment, ObjectId, ObjectKind, Timestamp};
use spoor_net::Services;
use spoor_net::memory::Network;
use spoor_store::{Store, object_path};
use spoor_upkeep::{Config, Upkeep};
use tokio::time::{Instant, sleep};

struct SkewedClock {
    started: Instant,
    ahead_seconds: AtomicI64,
}

impl Clock for SkewedClock {
    fn now(&self) -> Timestamp {
        Timestamp::from_seconds(1_800_000_000 + self.ahead_seconds.load(Relaxed)).plus(self.started.elapsed())
    }
}

async fn start(config: Config) -> (Catalog, Store, Arc<SkewedClock>, Upkeep) {
    start_on(Arc::new(InMemory::new()), config).await
}

async fn start_on(store: Store, config: Config) -> (Catalog, Store, Arc<SkewedClock>, Upkeep) {
    let clock = Arc::new(SkewedClock { started: Instant::now(), ahead_seconds: 0.into() });
    let (services, environment) = (Services::default(), Environment::seeded(1, clock.clone()));
    let transport = Network::default().join("node", services.clone());
    let me = Member::new("node", 2);
    let catalog = Catalog::start(
        store.clone(),
        transport.clone(),
        &services,
        me,
        environment.clone(),
        Default::default(),
    );
    let catalog = catalog.await.unwrap();
    let upkeep = Upkeep::start(catalog.clone(), store.clone(), transport, &services, environment, config);
    (catalog, store, clock, upkeep)
}

#[tokio::test(start_paused = true)]
async fn what_was_retired_while_the_clock_was_a_year_out_gets_its_grace_and_is_then_deleted() {
    retire_with_clock_ahead(365 * 86_400).await;
    retire_with_clock_ahead(-365 * 86_400).await;
}

async fn retire_with_clock_ahead(seconds: i64) {
    let grace = Duration::from_secs(60);
    let (catalog, store, clock, _upkeep) = start(Config { retired_grace: grace, ..Config::default() }).await;
    let blob = ObjectId { born: 0, random: 1 };
    let path = object_path(&blob.key(ObjectKind::Blob));
    store.put(&path, "x".into()).await.unwrap();
    let transact = |update| catalog.commit(Command::Transact { registers: vec![update], alerts: Vec::new() });
    let change = RegisterChange::Set { value: "x".into(), blobs: vec![blob] };
    let set = transact(RegisterUpdate { name: "a".into(), expected: None, change }).await.unwrap();
    sleep(grace * 9 / 10).await;
    clock.ahead_seconds.store(seconds, Relaxed);
    transact(RegisterUpdate::delete("a", set.seq)).await.unwrap();
    clock.ahead_seconds.store(0, Relaxed);

    sleep(grace).await;
    assert!(store.head(&path).await.is_ok());
    sleep(grace * 2).await;
    assert!(store.head(&path).await.is_err());
}

#[tokio::test(start_paused = true)]
async fn half_written_files_go_from_the_index_folders_and_from_nowhere_else() {
    let (directory, orphan_age) = (tempfile::tempdir().unwrap(), Duration::from_secs(60));
    let files =
        ["segments/00/a#1", "catalog/head#07", "notes/issue#1"].map(|name| directory.path().join(name));
    for file in &files {
        std::fs::create_dir_all(file.parent().unwrap()).unwrap();
        std::fs::File::create(file).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
    }
    let _node =
        start(Config { orphan_age, directory: Some(directory.path().into()), ..Config::default() }).await;
    sleep(orphan_age * 3).await;
    assert_eq!(files.map(|file| file.exists()), [false, false, true]);
}

#[tokio::test(start_paused = true)]
async fn a_sweep_deletes_as_it_lists_and_so_never_holds_all_alert_objects() {
    const OBJECTS: u64 = 150_000;
    let bucket = Arc::new(InMemory::new());
    let slow = ThrottleConfig { wait_list_per_entry: Duration::from_millis(1), ..Default::default() };
    let config = Config { orphan_age: Duration::from_secs(60), ..Config::default() };
    let _node = start_on(Arc::new(ThrottledStore::new(bucket.clone(), slow)), config).await;
    for random in 0..OBJECTS {
        bucket.put(&ObjectId { born: 0, random }.key(ObjectKind::Alerts).into(), "".into()).await.unwrap();
    }
    let mut counts = Vec::new();
    for _ in 0..10 {
        sleep(Duration::from_secs(40)).await;
        counts.push(bucket.list(Some(&"alerts".into())).count().await as u64);
    }
    assert!(counts.iter().any(|left| (1..OBJECTS).contains(left)) && counts.ends_with(&[0]), "{counts:?}");
}
