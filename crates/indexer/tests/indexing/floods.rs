//! A list's entry with a flood of old lines in a log that is still being written.

use std::io::Cursor;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::{BoxFuture, ready};
use futures::{FutureExt, TryStreamExt};
use spoor_alerts::HuntLimits;
use spoor_lists::{Found, Hunt, HuntError, OldLine, OldLines, Sightings, Update};
use spoor_model::{SourceId, TimeRange, Timestamp};

use crate::cluster::Cluster;

const LINE: &str = "2026-03-01T10:00:00Z query for evil.example";
const LINES: usize = 1_500;

/// The log grows during each count, and during the first search for a line.
struct Growing {
    cluster: Cluster,
    source: SourceId,
    writes: AtomicUsize,
    counts: AtomicUsize,
    searches: AtomicUsize,
}

impl Growing {
    async fn listed() -> Self {
        let cluster = Cluster::of(1).await;
        let source = cluster.add_source().await.id;
        let (writes, counts, searches) = Default::default();
        let log = Self { cluster, source, writes, counts, searches };
        log.grow().await;
        let retro = Some(Some(Duration::from_hours(24 * 365 * 30)));
        let update = Update { name: "feed".into(), watch: Some(true), retro, ..Update::default() };
        log.cluster.node().alerts.rules().lists().update(&update, Cursor::new("evil.example")).await.unwrap();
        log
    }

    async fn grow(&self) {
        let others = "2026-03-01T10:00:01Z idle\n".repeat(self.writes.fetch_add(1, Relaxed));
        self.cluster.put("dns.log", format!("{LINE}\n").repeat(LINES) + &others).await;
        self.cluster.settle().await;
    }

    async fn hunt(&self) {
        let limits = HuntLimits { patience: Duration::ZERO, ..HuntLimits::default() };
        self.cluster.node().alerts.hunt_once(self, limits).await.unwrap();
    }

    /// The count of each alert that is of a flood.
    async fn alerts(&self) -> Vec<Option<u64>> {
        let listed = self.cluster.node().alerts.list(Default::default()).await.unwrap();
        listed.map_ok(|it| it.flood.map(|it| it.count)).try_collect().await.unwrap()
    }
}

fn time() -> Timestamp {
    Timestamp::from_seconds(1_772_359_200)
}

impl OldLines for Growing {
    fn count(
        &self,
        hunt: Hunt,
        exact_above: u64,
    ) -> BoxFuture<'_, Result<Found<Option<Sightings>>, HuntError>> {
        async move {
            if exact_above == 0 {
                self.counts.fetch_add(1, Relaxed);
                self.grow().await;
            }
            let seen =
                Sightings { lines: LINES as u64, time: TimeRange::at(time()), sources: vec![self.source] };
            Ok(Found { items: vec![Some(seen); hunt.targets.len()], unread: None })
        }
        .boxed()
    }

    fn lines(&self, _: Hunt, _: usize) -> BoxFuture<'_, Result<Found<OldLine>, HuntError>> {
        ready(Err(HuntError::TooManyLines)).boxed()
    }

    fn a_line(&self, _: Hunt) -> BoxFuture<'_, Result<Found<OldLine>, HuntError>> {
        async move {
            let entry = self.cluster.node().catalog.ledger().file(self.source, "dns.log").await.unwrap();
            if self.searches.fetch_add(1, Relaxed) == 0 {
                self.grow().await;
            }
            let line = OldLine {
                file: entry.unwrap().file.into(),
                record: 1,
                time: time(),
                time_guessed: false,
                has_own_time: true,
                raw: LINE.into(),
                targets: vec![0],
            };
            Ok(Found { items: vec![line], unread: None })
        }
        .boxed()
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_flood_alerts_after_one_count_although_its_log_has_grown_since() {
    let log = Growing::listed().await;
    log.hunt().await;
    assert_eq!((log.alerts().await, log.counts.into_inner()), (vec![Some(LINES as u64)], 1));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_log_that_grows_before_the_hunt_leaves_its_flood_to_that() {
    let log = Growing::listed().await;
    log.grow().await;
    assert_eq!(log.alerts().await.len(), 0);
    log.hunt().await;
    assert_eq!(log.alerts().await, [Some(LINES as u64)]);
}
