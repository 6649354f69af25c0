//! What one save replaced, as it is stored with the rules.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use spoor_catalog::{AlertPosition, Snapshot};
use spoor_model::{Seq, SourceId};
use spoor_rules::{Lives, Rule, RuleSet};

use super::RuleBook;
use crate::error::{AlertsError, Result};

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
#[derive(Clone, Copy, Default)]
pub(crate) struct SavePlace {
    pub batch: AlertPosition,
    pub version: Seq,
}

impl SavePlace {
    /// A later batch is not enough. One that was recorded while the save was under way may have been read before it was known.
    pub fn has_passed(self, save: Self) -> bool {
        self.batch >= save.batch && self.version >= save.version
    }

    pub fn earliest(self, other: Self) -> Self {
        Self { batch: self.batch.min(other.batch), version: self.version.min(other.version) }
    }

    pub fn latest(self, other: Self) -> Self {
        Self { batch: self.batch.max(other.batch), version: self.version.max(other.version) }
    }

    /// How many of them it has passed.
    pub(super) fn among(self, saves: &[Save]) -> usize {
        saves.iter().take_while(|save| self.has_passed(save.place())).count()
    }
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
    /// The indexing lag of each, if it was known, and whether it was being indexed again.
    sources: BTreeMap<SourceId, (Option<Duration>, bool)>,
}

impl Ending {
    pub(super) fn of(snapshot: &Snapshot, lags: BTreeMap<SourceId, Option<Duration>>) -> Self {
        let is_reindexing = |id| snapshot.source(id).is_some_and(|it| !it.reindexing.is_done());
        let sources = lags.into_iter().map(|(id, lag)| (id, (lag, is_reindexing(id))));
        Self { commit: snapshot.seq(), sources: sources.collect() }
    }

    /// A source that was added later had no file waiting.
    pub fn state_of(&self, source: SourceId) -> (Option<Duration>, bool) {
        self.sources.get(&source).copied().unwrap_or((Some(Duration::ZERO), false))
    }
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Former {
    pub text: String,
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

/// A whole edition's rules, for whoever needs them after the book has let them go.
#[derive(Serialize, Deserialize)]
pub(crate) struct KeptRules(BTreeMap<String, Former>, Lives);

/// Some rules of an edition without their texts, which the book keeps for good.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct RuleVersions {
    /// With whether each is inherited.
    versions: BTreeMap<String, (u32, bool)>,
    lives: Lives,
}

impl RuleVersions {
    pub fn of(set: &RuleSet, ids: &BTreeSet<&str>) -> Self {
        let rules = ids.iter().filter_map(|id| set.get(id));
        Self {
            versions: rules
                .map(|it| (it.info().id.clone(), (it.info().version, it.is_inherited())))
                .collect(),
            lives: set.lives().into_iter().filter(|(id, _)| ids.contains(&**id)).collect(),
        }
    }

    pub async fn with_texts(&self, book: &RuleBook) -> Result<KeptRules> {
        let mut rules = BTreeMap::new();
        for (id, &(version, is_inherited)) in &self.versions {
            let lost = || AlertsError::Damaged(format!("version {version} of the rule `{id}` is lost"));
            let text = book.text_of_version(id, version).await?.ok_or_else(lost)?;
            rules.insert(id.clone(), Former { text, version, is_inherited });
        }
        Ok(KeptRules(rules, self.lives.clone()))
    }
}

impl KeptRules {
    pub fn of(set: &RuleSet) -> Self {
        Self(set.rules().iter().map(|it| (it.info().id.clone(), Former::of(it))).collect(), set.lives())
    }

    /// Reuses the rules that `present` has already loaded.
    pub fn compile(&self, present: &RuleSet) -> RuleSet {
        let load = |(id, former): (&String, &Former)| {
            present.get(id).filter(|it| Former::of(it) == *former).cloned().or_else(|| former.rule())
        };
        RuleSet::compile(self.0.iter().filter_map(load)).with_lives(&self.1)
    }
}
