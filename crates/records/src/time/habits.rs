//! What the head of a file showed about its times.

use serde::{Deserialize, Serialize};
use spoor_model::Timestamp;

/// Stored with each block.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Habits {
    pub zones: ZoneHabit,
    /// The date in the file's key, if it is so long before the file's time that they may disagree about a year.
    pub named_date: Option<Timestamp>,
    /// It is ModSecurity's audit log as the third edition framed it, a record a line.
    pub is_audit_log: bool,
    /// The year of the file's first date, if it has two digits and stands last, as in `24/05/25`.
    pub year_written_last: Option<i16>,
}

/// Tells a zone after a time from the first word of a message.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum ZoneHabit {
    #[default]
    Unclear,
    Stated,
    Unstated,
}
