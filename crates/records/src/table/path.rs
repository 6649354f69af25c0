//! Names of fields.

use std::fmt;

use serde::{Deserialize, Serialize};

/// A dotted path, a column or a known format's field.
///
/// Where a record has no field with exactly this spelling, ASCII case is ignored.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct FieldPath(String);

impl FieldPath {
    /// A Windows event keeps its `UserData` in one element, which each provider names as it likes. A path that
    /// starts so goes on inside that element.
    pub const IN_USER_DATA: &str = "Event.UserData.*.";

    /// A shipper's own `type` or `status` hides that of the line that it wraps. A path that starts so is sought in that
    /// line first.
    pub const IN_LINE: &str = "@line.";

    /// A path that starts so is sought only among the record's own fields, and not in the line that it wraps.
    pub const OF_SHIPPER: &str = "@shipper.";

    /// Docker, Fluent Bit, Beats and journald put another program's whole record in such a field.
    pub const WRAPPERS: [&str; 2] = ["log", "message"];

    /// Of a key in Security Lake's `unmapped`, rules try this many names as lists. A key with a later list is also a field
    /// whose only `[]` are after its first name, and perhaps its last.
    pub const LISTS_TRIED: usize = 5;

    pub fn new(path: impl Into<String>) -> Self {
        Self(path.into())
    }

    #[inline]
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl From<String> for FieldPath {
    fn from(path: String) -> Self {
        Self(path)
    }
}

impl From<&str> for FieldPath {
    fn from(path: &str) -> Self {
        Self::new(path)
    }
}

impl From<FieldPath> for String {
    fn from(path: FieldPath) -> Self {
        path.0
    }
}

impl fmt::Display for FieldPath {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}
