//! The hunts of watched lists.

use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use spoor_alerts::HuntLimits;
use spoor_lists::{Found, Hunt, HuntError, List, OldLine, OldLines, Sightings, Update};
use spoor_model::{Clock, TimeRange};

use crate::fixture::{Cluster, Node, seconds};

const YEARS: Duration = Duration::from_hours(24 * 365 * 10);

/// Every search finds these.
struct Finds(Vec<OldLine>);

impl OldLines for Finds {
    fn count(&self, hunt: Hunt, _: u64) -> BoxFuture<'_, Result<Found<Option<Sightings>>, HuntError>> {
        let time = self.0.iter().map(|it| TimeRange::at(it.time)).fold(TimeRange::EMPTY, TimeRange::hull);
        let seen =
            Sightings { lines: self.0.len() as u64, time, sources: hunt.sources.into_keys().collect() };
        Box::pin(async { Ok(Found { items: vec![Some(seen)], unread: None }) })
    }

    fn lines(&self, _: Hunt, _: usize) -> BoxFuture<'_, Result<Found<OldLine>, HuntError>> {
        Box::pin(async { Ok(Found { items: self.0.clone(), unread: None }) })
    }

    fn a_line(&self, hunt: Hunt) -> BoxFuture<'_, Result<Found<OldLine>, HuntError>> {
        self.lines(hunt, 0)
    }
}

async fn list_for(node: &Node, retro: Duration) {
    let update =
        Update { name: "feed".into(), watch: Some(true), retro: Some(Some(retro)), ..Update::default() };
    node.alerts.rules().lists().update(&update, std::io::Cursor::new("evil.example")).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_hunt_waits_as_long_as_a_job_has_asked_only_while_files_are_being_indexed() {
    for (busy_for, waits) in [(0, 3..10), (40, 40..50), (9_000, 600..610)] {
        let mut cluster = Cluster::new(1);
        cluster.config.may_be_indexing = Arc::new(move |age| age.as_secs() < busy_for);
        let node = cluster.start("a").await;
        node.alerts.rules().ask_hunts_to_wait(Duration::from_secs(300)).await.unwrap();
        list_for(&node, YEARS).await;
        let started = tokio::time::Instant::now();
        node.alerts.hunt_once(&Finds(Vec::new()), Default::default()).await.unwrap();
        assert!(waits.contains(&started.elapsed().as_secs()), "{busy_for}: {:?}", started.elapsed());
    }
}

#[tokio::test(start_paused = true)]
async fn lines_whose_alerts_have_expired_are_no_flood_to_a_longer_hunt() {
    let cluster = Cluster::with_one_clock(1);
    let (node, time) = (cluster.start("a").await, cluster.clock.now());
    node.land("a.log", &"evil.example\n".repeat(3)).await;
    let ledger = node.catalog.ledger();
    let entry = ledger.file(ledger.snapshot().source_named("logs").unwrap().source.id, "a.log").await;
    let file = Arc::new(entry.unwrap().unwrap().file);
    let line = |record| {
        let (file, raw) = (file.clone(), "evil.example".into());
        OldLine { file, record, time, time_guessed: true, has_own_time: false, raw, targets: vec![0] }
    };
    let found = Finds((1..=3).map(line).collect());
    list_for(&node, YEARS).await;
    node.alerts.hunt_once(&found, HuntLimits::default()).await.unwrap();
    assert_eq!(node.all_ids().await.len(), 3);

    cluster.skip_ahead(2.0 * 86_400.0);
    node.keep_alerts_for(Some(1)).await;
    seconds(3_600.0).await;
    list_for(&node, 2 * YEARS).await;
    node.alerts.hunt_once(&found, HuntLimits { flood_lines: 2, ..HuntLimits::default() }).await.unwrap();
    assert_eq!(node.all_ids().await.len(), 0);
}

#[tokio::test(start_paused = true)]
async fn a_node_whose_clock_is_behind_dates_entries_by_the_stores() {
    let mut cluster = Cluster::new(1);
    let now = cluster.clock.now().plus(Duration::from_hours(48));
    cluster.config.store_clock = Arc::new(move || Some(now));
    let node = cluster.start("a").await;
    list_for(&node, YEARS).await;
    assert_eq!(List::find(&node.catalog.latest(), "feed").unwrap().unwrap().updated_at, now);
}
