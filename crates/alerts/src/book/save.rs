//! What one save replaced, as it is stored with the rules.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use spoor_catalog::{AlertPosition, Snapshot};
use spoor_model::{Seq, SourceId, TimeRange};
use spoor_rules::{Lives, Rule};

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Save {
    /// The last batch before it.
    pub after: AlertPosition,
    /// The version of the edition that it replaced.
    pub replaced: Seq,
    /// Those that it changed, as they were. None for one that it added.
    pub rules: BTreeMap<String, Option<Former>>,
    pub lives: Lives,
    /// None if the edition that it replaced had no window that waits, and before format 5.
    pub ending: Option<Ending>,
}

/// Where a save comes among the batches, and among the saves that follow the same batch.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct SavePlace {
    pub batch: AlertPosition,
    pub version: Seq,
}

impl Save {
    pub fn place(&self) -> SavePlace {
        // Without an ending, a shard passes it by reading the last batch.
        SavePlace { batch: self.after, version: if self.ending.is_some() { self.replaced + 1 } else { 0 } }
    }
}

/// What decides which of an edition's waiting windows were due when it was replaced.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Ending {
    /// The last one before the save.
    pub commit: Seq,
    /// One that was added later had no file waiting.
    pub sources: BTreeMap<SourceId, Unindexed>,
}

/// As in [`spoor_rules::SourceLag`].
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Unindexed {
    pub lag: Option<Duration>,
    pub is_reindexing: bool,
    pub denied: TimeRange,
}

impl Unindexed {
    pub const NOTHING: Self =
        Self { lag: Some(Duration::ZERO), is_reindexing: false, denied: TimeRange::EMPTY };
}

impl Ending {
    pub(super) fn of(snapshot: &Snapshot, lags: BTreeMap<SourceId, Option<Duration>>) -> Self {
        let of = |(id, lag)| {
            let state = snapshot.source(id)?;
            Some((
                id,
                Unindexed { lag, is_reindexing: !state.reindexing.is_done(), denied: state.denied.time() },
            ))
        };
        Self { commit: snapshot.seq(), sources: lags.into_iter().filter_map(of).collect() }
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Former {
    text: String,
    version: u32,
    is_inherited: bool,
}

impl Former {
    pub fn of(rule: &Rule) -> Self {
        Self { text: rule.text().to_owned(), version: rule.info().version, is_inherited: rule.is_inherited() }
    }

    pub fn rule(&self) -> Option<Rule> {
        let rule = Rule::restore(&self.text, self.version).ok()?;
        Some(if self.is_inherited { rule.inherited() } else { rule })
    }
}
