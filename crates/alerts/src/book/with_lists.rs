//! The saved rules with what their lists hold.

use std::collections::BTreeSet;
use std::sync::{Arc, Weak};

use spoor_catalog::{RegisterChange, RegisterUpdate, Snapshot};
use spoor_lists::{List, ListsError, ListsInRules};
use spoor_model::Seq;
use spoor_rules::{Refusal, Rule, RuleSet};

use super::edition::Edition;
use super::{REGISTER, RuleBook};
use crate::error::Result;

/// The last set that was made, and what from.
#[derive(Default)]
pub(super) struct WithLists {
    edition: Weak<Edition>,
    versions: Vec<Option<Seq>>,
    set: RuleSet,
}

impl RuleBook {
    /// Both as of the latest commit, which keeps the lists that its rules name. No I/O unless either has changed.
    pub(super) async fn with_lists(&self) -> Result<RuleSet> {
        let (mut last, snapshot) = (self.0.with_lists.lock().await, self.0.backend.catalog.latest());
        let (_, edition) = self.edition(&snapshot).await?;
        let names = names_to_bind(edition.set.rules());
        let version = |name: &String| Ok(List::named(&snapshot, name)?.version);
        let versions = names.iter().map(version).collect::<Result<Vec<_>>>()?;
        let has_same_rules = last.edition.ptr_eq(&Arc::downgrade(&edition));
        if !has_same_rules || versions != last.versions {
            let lists = self.0.lists.bindings(&snapshot, names).await?;
            let earlier = if has_same_rules { &last.set } else { &edition.set };
            let set = earlier.with_lists(&lists);
            *last = WithLists { edition: Arc::downgrade(&edition), versions, set };
        }
        Ok(last.set.clone())
    }

    /// For a search on behalf of one of these rules, which may be earlier ones. If a list has since been removed, the
    /// rules that name it stay unbound.
    pub(crate) async fn bind_for(&self, rules: &RuleSet, id: &str) -> Result<RuleSet> {
        let snapshot = self.0.backend.catalog.latest();
        let mut names = names_to_bind(rules.get(id).into_iter().flat_map(|rule| rules.bases_of(rule)));
        names.retain(|name| List::named(&snapshot, name).is_ok());
        if names.is_empty() {
            return Ok(rules.clone());
        }
        Ok(rules.with_lists(&self.0.lists.bindings(&snapshot, names).await?))
    }

    /// What a commit that puts `next` in the place of `before` must include, so that the lists of its rules stay usable.
    pub(super) async fn reserve_lists(
        &self,
        snapshot: &Snapshot,
        [before, next]: [&RuleSet; 2],
    ) -> Result<Vec<RegisterUpdate>> {
        let (lists, mut rules) = (&self.0.lists, Vec::new());
        for rule in next.rules().iter().filter(|it| !it.lists().is_empty()) {
            // Format 6 reserved none for a scheduled rule. One that has lost its list says so, and holds up no save.
            let is_kept = before.get(&rule.info().id).is_some_and(|it| it.info() == rule.info());
            if is_kept && rule.schedule().is_some() {
                match lists.reserve_for_rules(snapshot, &uses_of([rule])).await {
                    Ok(_) => {}
                    Err(error @ ListsError::Unavailable(_)) => return Err(error.into()),
                    Err(_) => continue,
                }
            }
            rules.push(rule);
        }
        Ok(lists.reserve_for_rules(snapshot, &uses_of(rules)).await?)
    }

    /// For those that were saved under format 6.
    pub(crate) async fn reserve_lists_of_scheduled_rules(&self) -> Result<()> {
        loop {
            let snapshot = self.0.backend.catalog.latest();
            let (expected, edition) = self.edition(&snapshot).await?;
            if !edition.set.rules().iter().any(|it| it.schedule().is_some() && !it.lists().is_empty()) {
                return Ok(());
            }
            let mut registers = self.reserve_lists(&snapshot, [&edition.set; 2]).await?;
            registers.push(RegisterUpdate {
                name: REGISTER.to_owned(),
                expected,
                change: RegisterChange::Keep,
            });
            if self.0.backend.transact(registers, Vec::new()).await?.is_some() {
                return Ok(());
            }
        }
    }

    /// Turns each rule that names a missing list or column, or too large a list, into a refusal, so that the others can be saved.
    pub(super) async fn refuse_unusable(
        &self,
        documents: &mut [(String, std::result::Result<Rule, Refusal>)],
    ) -> Result<()> {
        let snapshot = self.0.backend.catalog.latest();
        for (_, document) in documents {
            let Ok(rule) = &*document else { continue };
            let check = async {
                rule.filtered_lists().try_for_each(|name| List::named(&snapshot, name).map(drop))?;
                if !rule.lists().is_empty() {
                    self.0.lists.reserve_for_rules(&snapshot, &uses_of([rule])).await?;
                }
                Ok(())
            };
            match check.await {
                Ok(()) => {}
                Err(error @ ListsError::Unavailable(_)) => return Err(error.into()),
                Err(error) => {
                    *document = Err(Refusal { rule: Some(rule.info().id.clone()), reason: error.to_string() })
                }
            }
        }
        Ok(())
    }

    /// For rules that are only tried.
    pub async fn bind_lists(&self, drafts: Vec<Rule>) -> Result<Vec<Rule>> {
        let names = names_to_bind(&drafts);
        let lists = self.0.lists.bindings(&self.0.backend.catalog.latest(), names).await?;
        let drafts = Vec::from_iter(drafts.iter().map(|rule| rule.with_lists(&lists)));
        drafts.iter().try_for_each(Rule::check_lists).map_err(|it| ListsError::Invalid(it.reason))?;
        Ok(drafts)
    }
}

fn uses_of<'a>(rules: impl IntoIterator<Item = &'a Rule>) -> ListsInRules {
    let mut uses = ListsInRules::new();
    for rule in rules {
        for (name, usage) in rule.lists() {
            uses.entry(name.clone()).or_default().add(&rule.info().id, usage);
        }
    }
    uses
}

/// Each once.
fn names_to_bind<'a>(rules: impl IntoIterator<Item = &'a Rule>) -> Vec<String> {
    let names = rules.into_iter().flat_map(Rule::lists_to_bind).map(|(name, _)| name);
    BTreeSet::from_iter(names).into_iter().cloned().collect()
}
