//! The waits that a receiver has asked for. They are stored with the cursor, so that the next node obeys them too.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use spoor_model::Timestamp;

use super::lane_key::LaneKey;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Pauses {
    /// They end when `Destination::receiver` is another.
    pub receiver: u64,
    /// They run from then. A clock that is behind it makes none longer than it was asked to be.
    pub noted_at: Timestamp,
    pub of_all: Duration,
    /// How often it has answered 410 since the first time.
    pub times_gone: Option<u32>,
    /// Each with whether it is for what was set aside.
    pub of_lanes: Vec<(LaneKey, bool, Duration)>,
}
