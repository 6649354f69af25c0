//! Retention on simulated time, under clocks that lie.

use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};
use std::time::Duration;

use object_store::memory::InMemory;
use spoor_catalog::{Catalog, Command, Member};
use spoor_model::{Clock, Environment, SourceId, SourceSettings, Timestamp};
use spoor_net::Services;
use spoor_net::memory::Network;
use spoor_store::testing::FaultyStore;
use spoor_upkeep::Upkeep;
use tokio::time::{Instant, sleep};

const DAY: i64 = 86_400;
/// So long ago that the store's clock, which is the machine's, never holds the bound back.
const START: i64 = 10_000 * DAY;

#[derive(Debug)]
struct Stepping {
    started: Instant,
    seconds_ahead: AtomicI64,
}

impl Clock for Stepping {
    fn now(&self) -> Timestamp {
        Timestamp::from_seconds(START + self.seconds_ahead.load(Ordering::SeqCst))
            .plus(self.started.elapsed())
    }
}

#[tokio::test(start_paused = true)]
async fn a_clock_that_jumps_for_a_moment_gives_up_nothing_and_one_that_stays_is_followed() {
    let clock = Arc::new(Stepping { started: Instant::now(), seconds_ahead: 0.into() });
    let (environment, store) = (Environment::seeded(1, clock.clone()), Arc::new(InMemory::new()));
    let (services, me) = (Services::default(), Member::new("a", 1));
    let transport = Network::default().join("a", services.clone());
    let catalog = Catalog::start(
        store.clone(),
        transport.clone(),
        &services,
        me,
        environment.clone(),
        Default::default(),
    );
    let catalog = catalog.await.unwrap();
    let settings = SourceSettings { retention_days: Some(30), ..Default::default() };
    let add = Command::AddSource { name: "a".into(), url: "/a".into(), added_at: clock.now(), settings };
    catalog.commit(add).await.unwrap();
    let bound_after_run = async |days_ahead: i64, seconds| {
        clock.seconds_ahead.store(days_ahead * DAY, Ordering::SeqCst);
        let (catalog, store, transport) = (catalog.clone(), store.clone(), transport.clone());
        let _upkeep = Upkeep::start(
            catalog.clone(),
            store,
            transport,
            &services,
            environment.clone(),
            Default::default(),
        );
        sleep(Duration::from_secs(seconds)).await;
        (catalog.latest().source(SourceId(1)).unwrap().retained_from.seconds() - START).div_euclid(DAY)
    };
    assert_eq!(bound_after_run(0, 30).await, -30);
    assert_eq!(bound_after_run(365, 60).await, -30);
    assert_eq!(bound_after_run(0, 30).await, -30);
    // An hour's proof, gathered over two runs.
    assert_eq!(bound_after_run(1, 2_500).await, -30);
    assert_eq!(bound_after_run(1, 2_500).await, -29);
}

#[tokio::test(start_paused = true)]
async fn a_bound_that_an_earlier_release_left_ahead_of_its_setting_is_lengthened() {
    let clock = Arc::new(Stepping { started: Instant::now(), seconds_ahead: 0.into() });
    let (environment, store) = (Environment::seeded(1, clock.clone()), Arc::new(InMemory::new()));
    let (services, me) = (Services::default(), Member::new("a", 1));
    let transport = Network::default().join("a", services.clone());
    let catalog = Catalog::start(
        store.clone(),
        transport.clone(),
        &services,
        me,
        environment.clone(),
        Default::default(),
    );
    let catalog = catalog.await.unwrap();
    for (id, retention_days) in (1..).zip([Some(30), Some(365), None]) {
        let (name, url, added_at) = (format!("s{id}"), format!("/{id}"), clock.now());
        let settings = SourceSettings { retention_days, ..Default::default() };
        catalog.commit(Command::AddSource { name, url, added_at, settings }).await.unwrap();
        let from = Timestamp::from_seconds(START - 30 * DAY - 600);
        catalog.commit(Command::Retain { source: SourceId(id), from }).await.unwrap();
    }
    // A clock that is behind makes every bound look too late.
    clock.seconds_ahead.store(-9 * DAY, Ordering::SeqCst);
    let _upkeep =
        Upkeep::start(catalog.clone(), store, transport, &services, environment, Default::default());
    sleep(Duration::from_secs(30)).await;
    let bounds = Vec::from_iter(catalog.latest().sources().map(|state| state.searchable_from()));
    let days_back = |bound: Timestamp| (START - bound.seconds() + DAY / 2) / DAY;
    assert_eq!((days_back(bounds[0]), days_back(bounds[1]), bounds[2]), (30, 365, Timestamp::MIN));
}

#[tokio::test(start_paused = true)]
async fn a_bound_that_wrong_clocks_set_moves_back_once_both_are_right() {
    let clock = Arc::new(Stepping { started: Instant::now(), seconds_ahead: (365 * DAY).into() });
    let (environment, store) = (Environment::seeded(1, clock.clone()), Arc::new(InMemory::new()));
    let store = Arc::new(FaultyStore::new(store, 1, Default::default()).dated_by(clock.clone()));
    let (services, me) = (Services::default(), Member::new("a", 1));
    let transport = Network::default().join("a", services.clone());
    let catalog = Catalog::start(
        store.clone(),
        transport.clone(),
        &services,
        me,
        environment.clone(),
        Default::default(),
    );
    let catalog = catalog.await.unwrap();
    let settings = SourceSettings { retention_days: Some(30), ..Default::default() };
    let add = Command::AddSource { name: "a".into(), url: "/a".into(), added_at: clock.now(), settings };
    catalog.commit(add).await.unwrap();
    let _upkeep =
        Upkeep::start(catalog.clone(), store, transport, &services, environment, Default::default());
    sleep(Duration::from_secs(30)).await;
    clock.seconds_ahead.store(0, Ordering::SeqCst);
    sleep(Duration::from_secs(600)).await;
    let bound = catalog.latest().source(SourceId(1)).unwrap().searchable_from();
    assert!(bound <= Timestamp::from_seconds(START - 29 * DAY), "{bound} at {}", clock.now());
}

#[tokio::test(start_paused = true)]
async fn neither_a_first_retention_nor_a_new_source_believes_a_wrong_clock() {
    let clock = Arc::new(Stepping { started: Instant::now(), seconds_ahead: 0.into() });
    let (environment, store) = (Environment::seeded(1, clock.clone()), Arc::new(InMemory::new()));
    let (services, me) = (Services::default(), Member::new("a", 1));
    let transport = Network::default().join("a", services.clone());
    let catalog = Catalog::start(
        store.clone(),
        transport.clone(),
        &services,
        me,
        environment.clone(),
        Default::default(),
    );
    let catalog = catalog.await.unwrap();
    let add = |name: &str, retention_days| {
        let settings = SourceSettings { retention_days, ..Default::default() };
        Command::AddSource { name: name.into(), url: format!("/{name}"), added_at: clock.now(), settings }
    };
    catalog.commit(add("early", Some(30))).await.unwrap();
    clock.seconds_ahead.store(365 * DAY, Ordering::SeqCst);
    catalog.commit(add("unlimited", None)).await.unwrap();
    let _upkeep =
        Upkeep::start(catalog.clone(), store, transport, &services, environment, Default::default());
    sleep(Duration::from_secs(60)).await;
    catalog.commit(add("late", Some(30))).await.unwrap();
    for state in catalog.latest().sources() {
        assert!(state.retained_from < Timestamp::from_seconds(START - 29 * DAY), "{}", state.source.name);
    }
}
