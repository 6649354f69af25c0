//! A recorded match of a rule.

use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{ObjectId, SourceId, Timestamp};

/// Follows from the rule and the line alone, so every retry gives the same one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct AlertId(pub [u8; 16]);

impl fmt::Display for AlertId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:032x}", u128::from_be_bytes(self.0))
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Level {
    Informational,
    Low,
    #[default]
    Medium,
    High,
    Critical,
}

/// What an alert keeps of the rule that raised it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RuleInfo {
    pub id: String,
    pub title: String,
    pub level: Level,
    pub tags: Vec<String>,
    pub author: Option<String>,
    /// Counts from 1 and rises each time the rule is saved with other text.
    pub version: u32,
}

impl RuleInfo {
    /// Before the name of a watched list, in the ID that its alerts have for their rule.
    pub const OF_A_LIST: &str = "list/";
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Alert {
    pub id: AlertId,
    pub rule: Arc<RuleInfo>,
    pub source: SourceId,
    pub file: String,
    pub record: u64,
    pub time: Timestamp,
    /// The file was already there when its source was added, so delivery is withheld.
    pub historical: bool,
    pub raw: String,
}

/// What the catalog knows about an immutable batch of alerts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AlertBatchMeta {
    pub object: ObjectId,
    pub alerts: u64,
    /// Lets readers skip a batch unread. Only `spoor-alerts` reads it.
    pub summary: Vec<u8>,
}
