//! The matches and the alerts of rules with `first_seen`.

use serde::{Deserialize, Serialize};
use spoor_rules::Combination;

/// A match, which is yet to be judged.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Sighting {
    pub combination: Combination,
    pub time_guessed: bool,
}

/// What an alert keeps beside its line.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct FirstSighting {
    /// Each field with its value.
    pub values: Vec<(String, String)>,
    /// All that were searched for an earlier line.
    pub sources: Vec<String>,
    /// Why there may be one all the same.
    pub unconfirmed: Option<String>,
    pub time_guessed: bool,
}

impl FirstSighting {
    pub(super) fn bytes(&self) -> usize {
        let values = self.values.iter().flat_map(|(field, value)| [field, value]);
        values.chain(&self.sources).chain(&self.unconfirmed).map(|it| size_of::<String>() + it.len()).sum()
    }
}
