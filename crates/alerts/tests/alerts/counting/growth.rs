//! What counting reads for a match does not grow with the groups that it has spilled.

use std::collections::HashMap;
use std::ops::Range;

use bytes::Bytes;
use spoor_model::{ObjectId, Source, Timestamp};
use spoor_records::Parser;
use spoor_rules::{Correlator, Detector, Horizon, Limits, LinePlace, Observed, RuleSet};

use super::cases::{a, count};
use super::rig::Rig;

/// The windows of one rule, and their pages.
struct Windows {
    rules: RuleSet,
    source: Source,
    limits: Limits,
    correlator: Correlator,
    pages: HashMap<ObjectId, Bytes>,
    bytes_read: usize,
    alerts: usize,
}

impl Windows {
    async fn new(rule: &str, limits: Limits) -> Self {
        let node = Rig::new(rule).await.node;
        let snapshot = node.catalog.confirmed().await.unwrap();
        let rules = node.alerts.rules().for_snapshot(&snapshot).await.unwrap();
        let source = Source::clone(&snapshot.source_named("logs").unwrap().source);
        let (correlator, pages) = Default::default();
        Self { rules, source, limits, correlator, pages, bytes_read: 0, alerts: 0 }
    }

    /// One match of each of these groups, which happens and arrives at that second.
    fn round(&mut self, second: u64, groups: impl Iterator<Item = u64>) {
        let (mut detector, mut parser) = (Detector::new(&self.rules, &self.source), Parser::default());
        let (time, file, source) =
            (Timestamp::from_seconds(second as i64), &second.to_string(), self.source.id);
        for (group, record) in groups.zip(1..) {
            let (text, line) = (&a(&format!("u{group}"), [0]), LinePlace::default());
            let observed = Observed { line, source, file, record, text, time, historical: false };
            detector.detect(&parser.parse_line(text.as_bytes()), |matched| {
                self.correlator.observe(&self.rules, observed, matched.tallies, time);
            });
        }
        loop {
            self.alerts += self.correlator.advance(&self.rules, &Horizon::at(time)).len();
            let mut objects = (self.pages.len() as u64..).map(|born| ObjectId { born, random: 0 });
            let new_object = || objects.next().unwrap();
            self.pages.extend(self.correlator.tidy(&self.rules, &Horizon::at(time), self.limits, new_object));
            if !self.correlator.is_unfinished() {
                return;
            }
            self.restore();
        }
    }

    fn restore(&mut self) {
        for read in Vec::from_iter(self.correlator.wanted_pages()) {
            let page = &self.pages[&read.object()];
            let part = |range: Option<Range<u64>>| {
                range.map_or(page.clone(), |it| page.slice(it.start as usize..it.end as usize))
            };
            let parts = Vec::from_iter(read.ranges().into_iter().map(part));
            self.bytes_read += parts.iter().map(Bytes::len).sum::<usize>();
            self.correlator.restore(&self.rules, &read, &parts).unwrap();
        }
    }
}

/// As many for their memory as 100 million are for 512 MiB.
#[tokio::test(start_paused = true)]
async fn a_threshold_reads_next_to_nothing_with_a_group_for_every_five_bytes_of_memory() {
    let limits = Limits { memory: 512 << 10, page: 128 << 10 };
    let mut windows = Windows::new(&count(">= 3").replace("1m", "1h"), limits).await;
    for second in 0..100 {
        windows.round(second, second * 1_000..(second + 1) * 1_000);
    }
    windows.round(100, [0, 0, 50_000, 50_000].into_iter());
    assert_eq!(windows.alerts, 2);
    assert!(windows.bytes_read < 10_000, "{}", windows.bytes_read);
}
