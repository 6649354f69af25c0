//! Makes the rules that came from a folder equal to it: in one commit, or not at all.
//!
//! A file that cannot be read looks like a rule that was deleted. So any refusal stops the whole sync.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use spoor_catalog::SIXTH;
use spoor_model::Timestamp;
use spoor_rules::{Refusal, Rule};
use xxhash_rust::xxh3::xxh3_128;

use super::edition::{Edition, SaveOutcome};
use super::{IfLost, RuleBook, RuleFile, SavedRule, load_files};
use crate::error::{AlertsError, Result};
use crate::stored::compute;

const ORIGIN_BYTES_MAX: usize = 512;

pub struct Folder {
    /// The name under which its rules are known to be its own.
    pub origin: String,
    pub files: Vec<RuleFile>,
    // Off by default, so that no folder changes another team's rule. It lets a folder that was moved keep its rules and
    // their open windows, which was not measured. Give it once, after a move or for rules that were added by hand. See
    // journal/rules-from-git.md.
    pub adopt: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SyncPlan {
    /// Equal for plans that make the same changes to the same versions.
    pub id: String,
    /// If anything is refused, only that.
    pub changes: Vec<SavedRule>,
    /// The saved rules that had another origin, or none.
    pub adopted: Vec<String>,
    pub unchanged: usize,
}

impl SyncPlan {
    fn new(mut changes: Vec<SavedRule>, adopted: Vec<String>, before: &Edition) -> Self {
        let unchanged =
            changes.extract_if(.., |it| matches!(it.outcome, SaveOutcome::Unchanged { .. })).count();
        let versions =
            Vec::from_iter(changes.iter().map(|it| Some(before.pages.get(it.id.as_ref()?)?.version)));
        let said = serde_json::to_vec(&(&changes, &adopted, versions)).expect("plain data always encodes");
        Self { id: format!("{:032x}", xxh3_128(&said)), changes, adopted, unchanged }
    }

    fn refusing(refusals: Vec<(String, Refusal)>) -> Self {
        let refused = |(file, Refusal { rule, reason })| SavedRule {
            file,
            id: rule,
            outcome: SaveOutcome::Refused { reason, exists: false },
        };
        Self::new(refusals.into_iter().map(refused).collect(), Vec::new(), &Edition::default())
    }

    /// False if it is refused, or has nothing to do.
    pub fn needs_commit(&self) -> bool {
        let is_refused = self.changes.iter().any(|it| matches!(it.outcome, SaveOutcome::Refused { .. }));
        !is_refused && self.changes.len() + self.adopted.len() > 0
    }
}

impl RuleBook {
    /// Only plans, unless it is given the ID of a plan. It then carries that out, if the saved rules still lead to it.
    pub async fn sync(&self, folder: Arc<Folder>, approved: Option<String>) -> Result<SyncPlan> {
        if !(1..=ORIGIN_BYTES_MAX).contains(&folder.origin.len()) {
            return Err(AlertsError::Invalid(format!("an origin is 1 to {ORIGIN_BYTES_MAX} bytes")));
        }
        if folder.files.is_empty() {
            return Err(AlertsError::Invalid(
                "a folder with no rule is not synced, since that would remove them all".to_owned(),
            ));
        }
        let (turn, now) = (self.0.loading.clone().lock_owned().await, self.0.backend.shared_time());
        let saved = self.as_written(&*self.0.backend.catalog.confirmed().await?).await?;
        let format = self.0.backend.catalog.format();
        if format < SIXTH {
            return Err(AlertsError::needs_sixth_format("a sync"));
        }
        let (mut documents, folder, turn) =
            compute(move || (load_files(&folder.files, &saved, format), folder, turn)).await?;
        self.refuse_unusable(&mut documents).await?;
        let sync = move |edition: &Edition| {
            let _also_if_the_caller_has_left = &turn;
            let (next, plan) = match edition.synced(&documents, &folder, now) {
                Ok(synced) => synced,
                Err(refusals) => return Ok((None, SyncPlan::refusing(refusals))),
            };
            if approved.as_ref().is_some_and(|id| *id != plan.id) {
                return Err(AlertsError::Exists(
                    "the saved rules have changed since the plan was made, so nothing was done; sync again"
                        .to_owned(),
                ));
            }
            Ok(((approved.is_some() && plan.needs_commit()).then_some(next), plan))
        };
        self.change(IfLost::Fail, sync).await
    }
}

impl Edition {
    /// Only the outcome has to fit together, so a rule and those that name it can be renamed or removed at once.
    fn synced(
        &self,
        documents: &[(String, std::result::Result<Rule, Refusal>)],
        folder: &Folder,
        now: Timestamp,
    ) -> std::result::Result<(Self, SyncPlan), Vec<(String, Refusal)>> {
        let (mut rules, mut files, mut refusals) = (Vec::new(), BTreeMap::new(), Vec::new());
        for (file, document) in documents {
            match document {
                Ok(rule) => {
                    files.insert(&rule.info().id, file.clone());
                    rules.push(rule.clone());
                }
                Err(refusal) => refusals.push((file.clone(), refusal.clone())),
            }
        }
        if !refusals.is_empty() {
            return Err(refusals);
        }
        let file_of = |id: &String| files.get(id).cloned().unwrap_or_default();
        let mut refuse =
            |id: &String, reason| refusals.push((file_of(id), Refusal { rule: Some(id.clone()), reason }));
        let report = |id: &String, outcome| SavedRule { file: file_of(id), id: Some(id.clone()), outcome };

        let own = self.origins.iter().filter(|(_, origin)| **origin == folder.origin).map(|(id, _)| id);
        let own = BTreeSet::from_iter(own);
        let (mut next, mut changes, mut adopted) = (self.clone(), Vec::new(), Vec::new());
        let gone =
            BTreeSet::from_iter(own.iter().filter(|id| !files.contains_key(*id)).map(|id| id.as_str()));
        let orphans = self.exceptions_of(|id| gone.contains(id));
        let orphans = orphans.filter(|id| !files.contains_key(id) && !self.origins.contains_key(*id));
        for id in own.iter().copied().filter(|id| gone.contains(id.as_str())).chain(orphans) {
            next.take_out(id);
            changes.push(report(id, SaveOutcome::Removed));
        }
        let mut outcomes =
            Vec::from_iter(rules.iter().map(|rule| next.outcome_of(rule, &Default::default())));
        next.refuse_past_the_total(&rules, &mut outcomes);
        for (rule, outcome) in rules.iter().zip(outcomes) {
            let id = &rule.info().id;
            match &outcome {
                SaveOutcome::Added { version } | SaveOutcome::Updated { version, .. } => {
                    next.put(rule, *version, now)
                }
                SaveOutcome::Refused { reason, .. } => refuse(id, reason.clone()),
                SaveOutcome::Unchanged { .. } | SaveOutcome::Removed => {}
            }
            if self.loaded.contains_key(id) && !own.contains(id) {
                adopted.push(id.clone());
            }
            next.origins.insert(id.clone(), folder.origin.clone());
            changes.push(report(id, outcome));
        }
        for id in adopted.iter().filter(|_| !folder.adopt) {
            let whence = self
                .origins
                .get(id)
                .map_or("was added by hand".to_owned(), |origin| format!("came from {origin}"));
            refuse(id, format!("a saved rule with this ID {whence}; --adopt takes it over"));
        }
        let (next, spent) = next.compiled_at(now, |id| files.contains_key(id));
        changes.extend(spent.iter().map(|id| report(id, SaveOutcome::Removed)));
        let is_new = |id: &&String| files.contains_key(id) || self.problem(id).is_none();
        for Refusal { rule, reason } in next.set.refusals() {
            rule.iter().filter(is_new).for_each(|id| refuse(id, reason.clone()));
        }
        if refusals.is_empty() { Ok((next, SyncPlan::new(changes, adopted, self))) } else { Err(refusals) }
    }
}
