//! What keeps lines expired once a longer retention has moved their source's bound back.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use spoor_model::{SegmentId, Seq, Timestamp};

/// A former bound of a source, which still holds for all that was read under it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Floor {
    /// The commit that made the retention longer.
    pub since: Seq,
    pub from: Timestamp,
    /// Those whose lines before `from` have expired. Retired ones stay for as long as a cursor can name them.
    pub segments: BTreeSet<SegmentId>,
}

/// The lines before `before`, in the first `bytes` of a text, have expired. No later reading of it indexes them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExpiredPart {
    pub bytes: u64,
    pub before: Timestamp,
}
