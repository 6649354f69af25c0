//! When the records of a growing log first arrived.
//!
//! A record that states no time has its file's. That moves with each version, so one that an earlier version had
//! keeps the time which it was given then.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use spoor_model::Timestamp;

/// Runs of record numbers that do not overlap, each with the time of the version that brought it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<Step>", into = "Vec<Step>")]
pub struct FirstTimes(Vec<(Range<u64>, Timestamp)>);

/// From one run to the next: the records between them, the records in the next, and the nanoseconds.
type Step = (u64, u64, i64);

impl FirstTimes {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn of(&self, number: u64) -> Option<Timestamp> {
        let (numbers, time) = self.0.get(self.0.partition_point(|(numbers, _)| numbers.end <= number))?;
        numbers.contains(&number).then_some(*time)
    }

    /// In order.
    pub fn into_runs(self) -> impl Iterator<Item = (Range<u64>, Timestamp)> {
        self.0.into_iter()
    }

    /// Leaves those of these records.
    pub(crate) fn keep_to(&mut self, kept: Range<u64>) {
        self.0.retain_mut(|(numbers, _)| {
            *numbers = numbers.start.max(kept.start)..numbers.end.min(kept.end);
            !numbers.is_empty()
        });
    }
}

/// Of runs that overlap, the one that starts first has the records that they share.
impl FromIterator<(Range<u64>, Timestamp)> for FirstTimes {
    fn from_iter<T: IntoIterator<Item = (Range<u64>, Timestamp)>>(runs: T) -> Self {
        let mut given = Vec::from_iter(runs);
        given.sort_by_key(|(numbers, _)| numbers.start);
        let mut runs = Vec::<(Range<u64>, Timestamp)>::new();
        for (numbers, time) in given {
            let start = runs.last().map_or(numbers.start, |(last, _)| numbers.start.max(last.end));
            match runs.last_mut() {
                _ if start >= numbers.end => {}
                Some((last, its_time)) if (last.end, *its_time) == (start, time) => last.end = numbers.end,
                _ => runs.push((start..numbers.end, time)),
            }
        }
        Self(runs)
    }
}

impl From<FirstTimes> for Vec<Step> {
    fn from(first_times: FirstTimes) -> Self {
        let step = |last: &mut (u64, i64), (numbers, time): (Range<u64>, Timestamp)| {
            let (end, before) = std::mem::replace(last, (numbers.end, time.0));
            Some((numbers.start - end, numbers.end - numbers.start, time.0.wrapping_sub(before)))
        };
        first_times.into_runs().scan((0, 0), step).collect()
    }
}

impl From<Vec<Step>> for FirstTimes {
    fn from(steps: Vec<Step>) -> Self {
        let run = |(end, time): &mut (u64, i64), (between, records, nanos): Step| {
            let start = end.saturating_add(between);
            (*end, *time) = (start.saturating_add(records), time.wrapping_add(nanos));
            Some((start..*end, Timestamp(*time)))
        };
        Self(steps.into_iter().scan((0, 0), run).collect())
    }
}

#[test]
fn runs_in_any_order_are_joined_and_come_back_as_they_were_stored() {
    let [early, late] = [Timestamp::MIN, Timestamp::MAX];
    let first_times =
        FirstTimes::from_iter([(9..u64::MAX, early), (3..5, late), (1..4, late), (2..7, early)]);
    assert_eq!(first_times.0, [(1..4, late), (4..7, early), (9..u64::MAX, early)]);
    assert_eq!(
        [0, 3, 4, 7, 9].map(|it| first_times.of(it)),
        [None, Some(late), Some(early), None, Some(early)]
    );
    assert_eq!(postcard::from_bytes(&postcard::to_stdvec(&first_times).unwrap()), Ok(first_times));
}
