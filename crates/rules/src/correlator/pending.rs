//! What a rule that counts several readings carries from one pass to the next. See `readings`.

use std::collections::{BTreeMap, HashSet};

use spoor_model::{ObjectId, Timestamp};

use super::event::{Event, Kind};
use super::group::Finding;
use crate::counting::{Reading, SomeReadings};

/// What one line adds to one group.
#[derive(Clone, Debug)]
pub struct Addition {
    pub values: Vec<String>,
    pub readings: Option<Box<SomeReadings>>,
    pub events: Vec<Event>,
}

/// All of it is empty between rounds.
#[derive(Clone, Debug, Default)]
pub struct Pending {
    /// The pages whose pieces are yet to be cloned, each with the last reading that it has.
    pub pages: BTreeMap<ObjectId, Reading>,
    /// They bring a reading while a large group is scanned, when no match may move.
    pub additions: Vec<Addition>,
    /// They wait for the default reading's, which are preferred.
    pub alerts: Vec<(Vec<String>, Finding)>,
    pub raised: HashSet<(Vec<String>, [Timestamp; 2], u64, Kind)>,
}
