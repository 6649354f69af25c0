//! The groups of like alerts that a destination has had a message for, so that their repeats need none. No I/O.
//!
//! A group is noted only once its message has been accepted, and is saved with the cursor. So a crash, a full table or
//! a wrong clock can cost a second message, and never the first.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use spoor_model::{TimeRange, Timestamp};

/// About 200 kB, which each save of the cursor may write.
const GROUPS_MAX: usize = 5_000;

/// By whether they are historical, and key: the times of recording that their message covers.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Announced(BTreeMap<(bool, String), TimeRange>);

/// An alert that is in a group.
#[derive(Clone)]
pub(crate) struct Grouped {
    pub key: (bool, String),
    pub recorded_at: Timestamp,
    pub lasts: Duration,
}

impl Announced {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn covers(&self, alert: &Grouped) -> bool {
        self.0.get(&alert.key).is_some_and(|time| time.contains(alert.recorded_at))
    }

    pub fn add(&mut self, Grouped { key, recorded_at, lasts }: Grouped) {
        self.0.insert(key, TimeRange { from: recorded_at, to: recorded_at.plus(lasts) });
    }

    /// Forgets the groups that had ended before the new ones began.
    pub fn merge(&mut self, new: Self) {
        let Some(began) = new.0.values().map(|time| time.from).min() else { return };
        self.0.retain(|key, time| began < time.to && !new.0.contains_key(key));
        let room = GROUPS_MAX - self.0.len();
        self.0.extend(new.0.into_iter().take(room));
    }
}
