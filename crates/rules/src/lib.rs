//! Compiles detection rules and matches them against records. Nothing here does I/O.
//!
//! [`load`] reads rules, a [`RuleSet`] links them, a [`Detector`] finds each record's matches and a
//! [`Correlator`] turns the matches of counting rules into alerts.
#![allow(clippy::todo, unused_variables)]

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use spoor_model::{Alert, AlertId, LogSource, RuleInfo, Source, SourceId, TimeRange, Timestamp};

/// One result for each document of a YAML file, in order.
pub fn load(yaml: &[u8]) -> Vec<Result<Rule, Refusal>> {
    todo!()
}

/// Why a rule cannot be saved or run.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{reason}")]
pub struct Refusal {
    /// The rule's ID, if it could be read.
    pub rule: Option<String>,
    pub reason: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum RuleKind {
    Sigma,
    Native,
    /// A Sigma correlation, or a native rule with a window.
    Counting,
    Filter,
}

/// Cheap to clone. To keep one, store its `text()` and version and call [`Rule::restore`].
#[derive(Clone, Debug)]
pub struct Rule {}

impl Rule {
    pub fn restore(text: &str, version: u32) -> Result<Self, Refusal> {
        todo!()
    }
    /// Its version is 1 after `load`.
    pub fn info(&self) -> &Arc<RuleInfo> {
        todo!()
    }
    pub fn with_version(&self, version: u32) -> Self {
        todo!()
    }
    /// The YAML document that holds this rule alone.
    pub fn text(&self) -> &str {
        todo!()
    }
    pub fn kind(&self) -> RuleKind {
        todo!()
    }
    pub fn logsource(&self) -> &LogSource {
        todo!()
    }
}

/// Cheap to clone and to share between threads. Matching tables are built on first use.
#[derive(Clone, Default)]
pub struct RuleSet {}

impl RuleSet {
    pub fn compile(rules: impl IntoIterator<Item = Rule>) -> Self {
        todo!()
    }
    /// The rules that run.
    pub fn rules(&self) -> &[Rule] {
        todo!()
    }
    pub fn get(&self, id: &str) -> Option<&Rule> {
        todo!()
    }
    /// Rules left out because of how they fit with the rest, such as a correlation of an unknown rule.
    /// Before saving or removing rules, compile the outcome and refuse what is new here.
    pub fn refusals(&self) -> &[Refusal] {
        todo!()
    }
    /// Whether records of this source can reach the rule, given the log sources recognised in it.
    pub fn is_fed(&self, rule: &Rule, source: &Source, recognised: &[LogSource]) -> bool {
        todo!()
    }
}

/// One thread's matcher for one source.
pub struct Detector {}

impl Detector {
    pub fn new(rules: &RuleSet, source: &Source) -> Self {
        todo!()
    }
    /// The log sources of the records seen so far, sorted.
    pub fn recognised(&self) -> Vec<LogSource> {
        todo!()
    }
}

/// A rule that matched a record. Reported once for each rule and record.
pub struct Match<'a> {
    pub rule: &'a Arc<RuleInfo>,
    /// False for a rule that only feeds counting rules.
    pub alerts: bool,
    /// Record these with the match, and give them to [`Correlator::observe`] once it is committed.
    pub tallies: Vec<Tally>,
}

/// What one match adds to one counting rule.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Tally {}

/// The same for every attempt at, and every version of, a file that has this line in this place.
pub fn alert_id(rule: &str, source: SourceId, key: &str, record: u64, raw: &[u8]) -> AlertId {
    todo!()
}

/// The open windows of all counting rules. Store it (postcard) with the cursor and the alerts it gave.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Correlator {}

impl Correlator {
    /// Takes one recorded match, once, in any order of event time. `now` is when it was recorded.
    pub fn observe(&mut self, rules: &RuleSet, matched: &Alert, tallies: &[Tally], now: Timestamp) {
        todo!()
    }
    /// Judges what was observed. Call it before storing the state, and again by `next_due`.
    pub fn advance(&mut self, rules: &RuleSet, now: Timestamp) -> Vec<CountedAlert> {
        todo!()
    }
    /// When a window that waits to close (`count < 3`, an average) must be judged.
    pub fn next_due(&self) -> Option<Timestamp> {
        todo!()
    }
    /// Matches forgotten early because a rule's state was full, by rule ID. Belongs in `status`.
    pub fn overflow(&self) -> Vec<(String, u64)> {
        todo!()
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CountedAlert {
    /// Names the counting rule, and holds the line that completed the window.
    pub alert: Alert,
    pub window: Window,
}

/// What a counting rule found.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Window {
    /// Each `group-by` field with its value.
    pub group: Vec<(String, String)>,
    /// The count, or whatever else the rule measures.
    pub value: f64,
    pub time: TimeRange,
}
