//! The saved rules with what their lists hold.

use std::sync::{Arc, Weak};

use spoor_lists::{List, ListsError};
use spoor_model::Seq;
use spoor_rules::{Refusal, Rule, RuleSet};

use super::RuleBook;
use super::edition::{Edition, uses_of};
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
        let names = Vec::from_iter(edition.lists().into_keys());
        let version = |name: &String| Ok(List::named(&snapshot, name)?.version);
        let versions = names.iter().map(version).collect::<Result<Vec<_>>>()?;
        let has_same_rules = last.edition.ptr_eq(&Arc::downgrade(&edition));
        if !has_same_rules || versions != last.versions {
            let lists = self.0.lists.bindings(&snapshot, names).await?;
            let earlier = if has_same_rules { &last.set } else { &edition.set };
            let set = earlier.with_lists(&lists, |rule| edition.has_lists(rule));
            *last = WithLists { edition: Arc::downgrade(&edition), versions, set };
        }
        Ok(last.set.clone())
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
                for (name, usage) in rule.schedule().map(|it| it.lists()).unwrap_or_default() {
                    let members = self.0.lists.members(&List::named(&snapshot, &name)?).await?;
                    members.check(&name, &usage).map_err(ListsError::Invalid)?;
                }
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
        let names = Vec::from_iter(uses_of(&drafts).into_keys());
        let lists = self.0.lists.bindings(&self.0.backend.catalog.latest(), names).await?;
        let drafts = Vec::from_iter(drafts.iter().map(|rule| rule.with_lists(&lists)));
        drafts.iter().try_for_each(Rule::check_lists).map_err(|it| ListsError::Invalid(it.reason))?;
        Ok(drafts)
    }
}
