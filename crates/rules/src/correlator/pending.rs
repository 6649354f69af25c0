//! What a rule that counts several readings carries from one pass to the next. See `readings`.

use std::collections::BTreeMap;

use spoor_model::ObjectId;

use super::event::Event;
use super::group::Finding;
use crate::counting::{Reading, SomeReadings};

/// What one line adds to one group.
#[derive(Clone, Debug)]
pub struct Addition {
    /// Under the default reading.
    pub key: Vec<String>,
    pub readings: Option<Box<SomeReadings>>,
    pub events: Vec<Event>,
    /// It is for the joint group of its spellings too, if the rule has such groups.
    pub joins: bool,
}

/// All of it is empty between rounds.
#[derive(Clone, Debug, Default)]
pub struct Pending {
    /// The pages whose pieces are yet to be cloned, each with the last reading that it has.
    pub pages: BTreeMap<ObjectId, Reading>,
    /// Those pages were cut for another window. See `recutting`.
    pub is_recutting: bool,
    /// They bring a reading while a large group is scanned, when no match may move.
    pub additions: Vec<Addition>,
    /// They wait until it is known which other readings give them too.
    pub alerts: Vec<(Vec<String>, Finding)>,
}
