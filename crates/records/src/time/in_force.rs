//! The time that holds at a line, for the lines after it that have none of their own.

use std::cell::RefCell;

use serde::{Deserialize, Serialize};
use spoor_model::Timestamp;

use super::found::FoundTime;

/// The numbers of the records that start a section and depend on an earlier one, rising, and the time before each.
pub(crate) type Inherited = Vec<(u64, InForce)>;

/// A line's time, as the next line finds it.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct InForce {
    pub time: FoundTime,
    /// It goes back to a line whose time is plainly its own. Where none is, labelled times are the log's way.
    pub is_from_entry: bool,
}

impl InForce {
    pub fn at(time: Option<Timestamp>) -> Self {
        Self { time: time.into(), is_from_entry: false }
    }
}

/// The lines whose times have been worked out, so that a long trace is not walked once for each of its lines.
#[derive(Default)]
pub(crate) struct Heirs(pub RefCell<Vec<Option<InForce>>>);
