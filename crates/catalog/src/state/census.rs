//! What the first listing of each of a source's keys found.

use serde::{Deserialize, Serialize};
use spoor_model::SourceId;

use super::rows::{Key, census_key};

/// Of the keys above `after`, up to and including `through`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CensusPart {
    pub after: String,
    pub through: Option<String>,
    /// Sorted. Only the indexer knows what of.
    pub hashes: Vec<u64>,
}

impl CensusPart {
    pub fn covers(&self, key: &str) -> bool {
        *self.after < *key && self.through.as_deref().is_none_or(|through| key <= through)
    }

    pub(super) fn key(&self, source: SourceId) -> Key {
        census_key(source, self.through.as_deref())
    }
}
