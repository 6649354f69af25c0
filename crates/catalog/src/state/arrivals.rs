//! Which times each commit has brought live lines of, so that a scheduled rule can judge those periods again.
//!
//! Segments cannot tell, since merges join them and backfills add them too. See journal/late-lines.md.

use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use spoor_model::{Seq, SourceId, TimeRange};

use super::Snapshot;
use super::rows::{Key, Table};
use crate::codec;

/// Each enabled scheduled rule has a register under this. While there is none, no arrival is kept.
pub const SCHEDULED_RULES: &str = "scheduled-rules/";
pub(super) const READ_THROUGH: &str = "arrivals-read";

/// Of one commit and source.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Arrival {
    pub source: SourceId,
    pub times: LineTimes,
}

/// Covers some lines' times with a few ranges, so that one stray line does not stand for all the days in between.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LineTimes(Vec<TimeRange>);

impl LineTimes {
    const MOST_RANGES: usize = 8;
    const NEAR: Duration = Duration::from_secs(60);

    pub fn all() -> Self {
        Self(vec![TimeRange::ALL])
    }

    /// They may overlap.
    pub fn ranges(&self) -> impl Iterator<Item = TimeRange> {
        self.0.iter().copied()
    }

    #[inline]
    pub fn add(&mut self, time: TimeRange) {
        let distance = |other: TimeRange| time.from.since(other.to).max(other.from.since(time.to));
        match self.0.iter_mut().find(|it| distance(**it) <= Self::NEAR) {
            Some(near) => *near = near.hull(time),
            None if time.is_empty() => {}
            None => self.add_apart(time),
        }
    }

    fn add_apart(&mut self, time: TimeRange) {
        let ranges = &mut self.0;
        ranges.insert(ranges.partition_point(|it| it.from < time.from), time);
        if ranges.len() > Self::MOST_RANGES
            && let Some(at) = (1..ranges.len()).min_by_key(|at| ranges[*at].from.since(ranges[at - 1].to))
        {
            ranges[at - 1] = ranges.remove(at).hull(ranges[at - 1]);
        }
    }
}

impl Arrival {
    pub(crate) fn key(commit: Seq) -> Key {
        [&[Table::Arrivals as u8], &commit.to_be_bytes()[..]].concat().into()
    }

    pub(crate) fn keys(after: Seq, through: Seq) -> Range<Key> {
        Self::key(after + 1)..Self::key(through + 1)
    }
}

impl Snapshot {
    /// The last commit whose arrivals have been heeded, and the version of that mark.
    pub fn arrivals_read(&self) -> (Seq, Option<Seq>) {
        let register = self.register(READ_THROUGH);
        (register.and_then(|it| codec::decode(&it.value).ok()).unwrap_or(0), register.map(|it| it.version))
    }
}

#[test]
fn a_few_ranges_cover_every_line_and_leave_out_the_time_before_a_stray() {
    let at = |second| TimeRange::at(spoor_model::Timestamp::from_seconds(second));
    let seconds = Vec::from_iter((0..500).map(|it| it * 7_919 % 50_000).chain([-1_000_000]));
    let mut times = LineTimes::default();
    seconds.iter().for_each(|it| times.add(at(*it)));
    assert!(seconds.iter().all(|second| times.ranges().any(|it| it.covers(at(*second)))));
    assert!(times.0.len() <= LineTimes::MOST_RANGES && !times.ranges().any(|it| it.overlaps(at(-1_000))));
}
