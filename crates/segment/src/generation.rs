//! Which rules made a segment's terms.

use serde::{Deserialize, Serialize};
use spoor_model::SegmentMeta;

use crate::key::{FIRST_TERM_BITS, Key, Table};

/// A key means nothing in a segment of another generation, so segments merge only within one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Generation {
    /// Formats 1 and 2. Their log files may be gone, so they can stay for ever.
    First,
    /// Formats 3 and 4.
    Current,
}

impl Generation {
    pub const ALL: [Self; 2] = [Self::First, Self::Current];

    /// Costs no decoding. A layout that is damaged or of an unknown format counts as current, and fails when opened.
    pub fn of(meta: &SegmentMeta) -> Self {
        if matches!(meta.layout[..], [1 | 2, ..]) { Self::First } else { Self::Current }
    }

    /// Of short keys.
    pub(crate) fn key_max(self, table: Table) -> Key {
        match (self, table) {
            (Self::First, Table::Terms) => (1 << FIRST_TERM_BITS) - 1,
            _ => table.key_max(),
        }
    }
}
