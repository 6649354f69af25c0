//! Listings with spans give what those without do, in a time that does not grow with the alerts.
//!
//! `SPOOR_TEST_BATCHES=1000000` makes it 100 million alerts, and `--nocapture` prints the figures.

use std::sync::Arc;

use futures::TryStreamExt;
use object_store::ObjectStoreExt;
use spoor_catalog::{Catalog, Member};
use spoor_model::{Clock, Environment, ObjectKind, Source, SourceId, Timestamp};
use spoor_net::memory::Network;
use spoor_rules::{Match, Rule};
use spoor_store::testing::{Faults, FaultyStore};
use spoor_store::{Store, object_path};
use tokio::time::Instant;

use super::building::build_next;
use super::span::{LONG, SHORT, register_of};
use crate::held::Account;
use crate::stored::Backend;
use crate::{AlertFilter, Batch, BatchWriter, ListedAlert, MatchedLine, RuleBook};

const ALERTS_PER_BATCH: u64 = 100;
const RULES: u64 = 3_000;
const PAGE: u64 = 200;

struct SimulatedClock(Instant);

impl Clock for SimulatedClock {
    fn now(&self) -> Timestamp {
        Timestamp::from_seconds(1_780_000_000).plus(self.0.elapsed())
    }
}

/// Of three rules, of which the first has one alert.
fn batch_of(backend: &Backend, rules: [String; 3]) -> Batch {
    let (mut writer, time) = (BatchWriter::default(), Timestamp(0));
    let source = &Source {
        id: SourceId(1),
        name: "logs".into(),
        url: String::new(),
        added_at: time,
        settings: Default::default(),
    };
    let file = &spoor_records::loose_file("a.log", time);
    let rules =
        rules.map(|id| Rule::restore(&format!("id: {id}\ntags: [a{id}, b, c]\nquery: x"), 1).unwrap());
    for record in 0..ALERTS_PER_BATCH {
        let rule = rules[if record == 0 { 0 } else { 1 + record as usize % 2 }].info();
        let matched = Match {
            rule,
            alerts: true,
            is_time_guessed: false,
            group: None,
            tallies: Vec::new(),
            combination: None,
        };
        writer.push(
            matched,
            MatchedLine {
                source,
                file,
                generation: 0,
                origin: None,
                log: None,
                record,
                time,
                historical: false,
                raw: b"x",
            },
        );
    }
    writer.finish(backend.new_object()).unwrap()
}

/// The rule `rare` is in one batch of so many.
async fn record(backend: &Backend, bucket: &Store, batches: u64, rare_every: u64) {
    let usual = Vec::from_iter(
        (0..RULES / 3).map(|n| batch_of(backend, [0, 1, 2].map(|it| format!("r{}", 3 * n + it)))),
    );
    let rare = batch_of(backend, ["rare", "r1", "r2"].map(String::from));
    for positions in Vec::from_iter(1..=batches).chunks(500) {
        let mut metas = Vec::new();
        for position in positions {
            let batch = if position % rare_every == 0 {
                &rare
            } else {
                &usual[backend.environment.random() as usize % usual.len()]
            };
            let meta = spoor_model::AlertBatchMeta { object: backend.new_object(), ..batch.meta.clone() };
            bucket
                .put(&object_path(&meta.object.key(ObjectKind::Alerts)), batch.bytes.clone().into())
                .await
                .unwrap();
            metas.push(meta);
        }
        backend.transact(Vec::new(), metas).await.unwrap().unwrap();
    }
}

/// Also gives the seconds that it waited for the store.
async fn list(backend: &Backend, name: &str, filter: &AlertFilter) -> (Vec<ListedAlert>, f64) {
    let (simulated, real) = (Instant::now(), std::time::Instant::now());
    let (book, account) = (
        RuleBook::new(backend.catalog.clone(), backend.store().clone(), backend.environment.clone()),
        Account::open(Box::new(|_| true)).unwrap(),
    );
    let alerts = crate::listing::list(backend.clone(), book, filter.clone(), account).await.unwrap();
    let alerts: Vec<_> = alerts.try_collect().await.unwrap();
    println!(
        "{name}: {} alerts, {:.2?} of waiting, {:.2?} of work",
        alerts.len(),
        simulated.elapsed(),
        real.elapsed()
    );
    (alerts, simulated.elapsed().as_secs_f64())
}

#[tokio::test(start_paused = true)]
async fn a_rare_rule_and_recent_alerts_are_listed_without_reading_every_batch() {
    let batches =
        std::env::var("SPOOR_TEST_BATCHES").map_or(LONG + 2 * SHORT + 700, |it| it.parse().unwrap());
    let (network, bucket): (_, Store) = (Network::default(), Arc::new(object_store::memory::InMemory::new()));
    let clock = Arc::new(SimulatedClock(Instant::now()));
    // Each has cached nothing yet.
    let start_node = async |number: u64| {
        let (address, services) = (number.to_string(), spoor_net::Services::default());
        let store: Store = Arc::new(FaultyStore::new(bucket.clone(), number, Faults::s3()));
        let (transport, environment) =
            (network.join(&address, services.clone()), Environment::seeded(number, clock.clone()));
        let catalog = Catalog::start(
            store.clone(),
            transport,
            &services,
            Member::new(address, 1),
            environment.clone(),
            Default::default(),
        );
        Backend::new(catalog.await.unwrap(), store, environment)
    };
    let (backend, rare_every) = (start_node(0).await, batches / PAGE);
    record(&backend, &bucket, batches, rare_every).await;

    let ledger = backend.catalog.ledger();
    let since = crate::batch::batch_at(&ledger, batches - 3 * SHORT).await.unwrap().map(|it| it.recorded_at);
    let page = AlertFilter { limit: Some(PAGE), ..Default::default() };
    let newest_of = |rule: &str| AlertFilter { rule: Some(rule.into()), newest_first: true, ..page.clone() };
    let filters = [
        ("rare", newest_of("rare")),
        ("usual", newest_of("r4")),
        ("absent", newest_of("absent")),
        ("since", AlertFilter { since, ..page.clone() }),
    ];
    let mut expected = Vec::new();
    for ((name, filter), number) in filters.iter().zip(10..) {
        expected.push(list(&start_node(number).await, &format!("{name}, without spans"), filter).await.0);
    }
    let cursors = (1..=PAGE).rev().map(|nth| (nth * rare_every).to_string());
    assert!(expected[0].iter().map(|alert| alert.cursor.split('.').next().unwrap()).eq(cursors));

    while build_next(&backend).await.unwrap() {}
    for (((name, filter), expected), number) in filters.iter().zip(&expected).zip(1..) {
        let (alerts, seconds) = list(&start_node(number).await, name, filter).await;
        assert!(alerts == *expected && seconds < 1.0, "{name}: {seconds} s");
    }

    let blobs = || backend.catalog.latest().register(&register_of(0)).map(|it| it.blobs.clone());
    let [lost, other] = [1, 2].map(|number| object_path(&blobs().unwrap()[number].key(ObjectKind::Blob)));
    bucket.copy(&other, &lost).await.unwrap();
    assert!(list(&backend, "rare, with damage", &filters[0].1).await.0 == expected[0] && blobs().is_none());
    assert!(build_next(&backend).await.unwrap());
}
