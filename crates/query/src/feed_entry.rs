//! What one row, object or line of a stored list says of one value.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use spoor_model::Timestamp;

use crate::Target;

/// Stored lists hold these as they are encoded.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedEntry {
    /// As it was listed.
    pub text: String,
    pub target: Target,
    /// For `list(NAME)` and for watching.
    pub is_indicator: bool,
    /// For `in list(NAME)` and for `lookup`.
    pub is_key: bool,
    pub valid_until: Option<Timestamp>,
    /// JSON: an object for a table's row or an object, and a string for a line. Empty if it would only repeat `text`.
    pub row: Arc<str>,
}
