//! Answers are partial for the times of the files that an upgrade has still to read. This keeps those times narrow.

use std::time::Duration;

use futures::TryStreamExt;
use spoor_catalog::{Command, FileEntry};
use spoor_model::{TimeRange, Timestamp};
use tokio::time::{Instant, sleep};

use super::queue::ALL_KEYS;
use crate::Error;
use crate::node::Node;

const SHORTEST_PAUSE: Duration = Duration::from_secs(1);
/// The ledger is read for one part of the time in this many.
const READING_SHARE: u32 = 20;
/// Every node holds them for each source.
const MOST_RANGES: usize = 32;

/// All the times that any reading may give the file's lines.
pub(super) fn times_of_any_reading(entry: &FileEntry) -> TimeRange {
    entry.until_landed().hull(entry.time())
}

/// A few ranges that cover all those which were added. The nearest are joined first.
#[derive(Default)]
pub(super) struct Cover(Vec<TimeRange>);

impl Cover {
    pub fn add(&mut self, time: TimeRange) {
        self.0.extend(Some(time).filter(|it| !it.is_empty()));
        if self.0.len() >= 32 * MOST_RANGES {
            self.join();
        }
    }

    pub fn into_ranges(mut self) -> Vec<TimeRange> {
        self.join();
        self.0
    }

    fn join(&mut self) {
        self.0.sort_unstable();
        self.join_within(0);
        let mut spaces = Vec::from_iter(self.0.windows(2).map(|it| it[1].from.0.saturating_sub(it[0].to.0)));
        spaces.sort_unstable();
        if let Some(&widest_closed) = spaces.iter().nth_back(MOST_RANGES - 1) {
            self.join_within(widest_closed);
        }
    }

    fn join_within(&mut self, space: i64) {
        self.0.dedup_by(|later, earlier| {
            let joins = later.from.0.saturating_sub(earlier.to.0) <= space;
            if joins {
                *earlier = earlier.hull(*later);
            }
            joins
        });
    }
}

pub(super) async fn narrow_gaps(node: &Node) -> ! {
    loop {
        let began = Instant::now();
        if let Err(error) = narrow(node).await {
            tracing::warn!(%error, "cannot tell yet which times an upgrade has still to read");
        }
        sleep(SHORTEST_PAUSE.max(began.elapsed() * READING_SHARE)).await;
    }
}

async fn narrow(node: &Node) -> Result<(), Error> {
    for source in Vec::from_iter(node.catalog.latest().sources().map(|it| it.source.id)) {
        let ledger = node.catalog.ledger();
        let Some(state) = ledger.snapshot().source(source) else { continue };
        let passed_over = state.reindexing.last_pass().zip(state.passed_over());
        let marked = state.reindexing.marked();
        if passed_over.is_none() && marked.is_none() {
            continue;
        }
        // Files are read newest first, so it is the ends of the times that move.
        let (mut entries, mut until) = (ledger.entries(source, ALL_KEYS), Timestamp::MIN);
        while let Some(entry) = entries.try_next().await? {
            if state.must_reindex(&entry) && (passed_over.is_some() || entry.facts.may_be_misread) {
                until = until.max(times_of_any_reading(&entry).to);
            }
        }
        let command = match (passed_over, marked) {
            // With no file left, the count ends the gap.
            _ if until == Timestamp::MIN => continue,
            (Some((last_pass, known)), _) if until < known.to => {
                Command::BoundPassedOver { source, last_pass, until }
            }
            (None, Some((order, known))) if known.iter().any(|it| until < it.to) => {
                let left = known.iter().map(|it| TimeRange { to: it.to.min(until), ..*it });
                Command::BoundMarked { source, order, marked: left.filter(|it| !it.is_empty()).collect() }
            }
            _ => continue,
        };
        node.catalog.commit(command).await?;
    }
    Ok(())
}

#[test]
fn a_cover_holds_every_range_and_keeps_the_widest_spaces_open() {
    let range = |from| TimeRange { from: Timestamp(from), to: Timestamp(from + 1) };
    let all = Vec::from_iter((0..5_000).map(|at| range(at % 10 * 1_000_000 + at * 3)));
    let mut cover = Cover::default();
    all.iter().for_each(|it| cover.add(*it));
    let ranges = cover.into_ranges();
    assert!((10..=MOST_RANGES).contains(&ranges.len()), "{ranges:?}");
    assert!(all.iter().all(|it| ranges.iter().any(|range| range.covers(*it))));
    assert!(!ranges.iter().any(|it| it.contains(Timestamp(500_000))));
}
