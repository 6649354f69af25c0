//! What `check` and `drill` share: the entries of a history, the promises, the verdict and the webhook.
//!
//! Each keeps its own events and its own model of the right answer. A drill's lines are unique and only ever added,
//! while the check's files have versions, expire and are damaged.

mod receiver;
mod verdict;

use jiff::Timestamp;
use serde::{Deserialize, Serialize};

pub use receiver::{Outage, Receiver};
pub use verdict::{Promise, Verdict, Violation};

/// Since the recording began.
pub type Seconds = f64;

/// How far a reported lag may be off, since figures travel between nodes and a store dates objects in whole seconds.
pub const LAG_SLACK: Seconds = 2.0;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Entry<Event> {
    pub start: Seconds,
    pub end: Seconds,
    pub event: Event,
}

/// A gap of an answer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Uncovered {
    pub source: String,
    pub from: Timestamp,
    pub to: Timestamp,
    pub reason: String,
}

impl Uncovered {
    pub fn holds(&self, source: &str, time: Timestamp) -> bool {
        self.source == source && (self.from..self.to).contains(&time)
    }
}
