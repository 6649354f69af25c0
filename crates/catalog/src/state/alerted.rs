//! Which batches have alerts of a log at which times. Equal lines have equal times, so only those batches need be read to
//! give a new alert an ID of its own.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use spoor_model::{ObjectId, Seq, TimeRange, Timestamp};

use super::rows::{Key, Table};

const DAY: Timestamp = Timestamp::from_seconds(86_400);
const COMMITS_KEPT_APART: usize = 16;

/// A batch has alerts of a log's lines of these times, which lie in one [day](Self::day_of).
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Alerted {
    /// A hash of its name.
    pub log: u64,
    pub time: TimeRange,
    pub batch: ObjectId,
}

/// Of one log, the times for which each commit alerted, oldest first. The first stands for all earlier ones too.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct AlertedLately(Vec<(Seq, TimeRange)>);

impl Alerted {
    pub fn day_of(time: Timestamp) -> i64 {
        time.0.div_euclid(DAY.0)
    }

    pub(crate) fn key(&self) -> Key {
        let Self { log, time, batch } = self;
        let rest = [batch.born.to_be_bytes(), batch.random.to_be_bytes()];
        [&key_at(*log, Self::day_of(time.from), time.to), rest.as_flattened()].concat().into()
    }

    /// Of those that lie in the day of this time, and end after it.
    pub(crate) fn keys_from(log: u64, time: Timestamp) -> Range<Key> {
        let day = Self::day_of(time);
        key_at(log, day, TimeRange::at(time).to)..key_at(log, day + 1, Timestamp::MIN)
    }
}

fn key_at(log: u64, day: i64, end: Timestamp) -> Key {
    let rest = [day, end.0].map(|it| it.abs_diff(i64::MIN).to_be_bytes());
    [&AlertedLately::key(log), rest.as_flattened()].concat().into()
}

impl AlertedLately {
    pub fn key(log: u64) -> Key {
        [&[Table::Alerted as u8], &log.to_be_bytes()[..]].concat().into()
    }

    /// It may be wrong only by saying yes.
    pub fn may_meet(&self, time: TimeRange, after: Seq) -> bool {
        self.0.iter().any(|(seq, alerted)| *seq > after && alerted.overlaps(time))
    }

    pub fn add(&mut self, seq: Seq, time: TimeRange) {
        if self.0.len() == COMMITS_KEPT_APART {
            let (_, oldest) = self.0.remove(0);
            self.0[0].1 = self.0[0].1.hull(oldest);
        }
        self.0.push((seq, time));
    }
}
