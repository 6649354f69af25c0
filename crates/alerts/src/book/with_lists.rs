//! The saved rules with what their lists hold.

use std::sync::{Arc, Weak};

use spoor_catalog::Snapshot;
use spoor_lists::{List, Lists, ListsInRules};
use spoor_model::Seq;
use spoor_rules::{Refusal, Rule, RuleSet};

use super::edition::{Edition, add_uses};
use crate::error::Result;

/// The last set that was made, and what from.
#[derive(Default)]
pub(super) struct WithLists {
    edition: Weak<Edition>,
    versions: Vec<Option<Seq>>,
    set: RuleSet,
}

impl WithLists {
    /// No I/O unless the rules or one of their lists have changed.
    pub async fn of(
        &mut self,
        edition: &Arc<Edition>,
        lists: &Lists,
        snapshot: &Snapshot,
    ) -> Result<RuleSet> {
        let version = |name: &String| Ok(List::named(snapshot, name)?.version);
        let versions = edition.lists.keys().map(version).collect::<Result<Vec<_>>>()?;
        let has_same_rules = self.edition.ptr_eq(&Arc::downgrade(edition));
        if !has_same_rules || versions != self.versions {
            let bindings = lists.bindings(snapshot, edition.lists.keys().cloned().collect()).await?;
            let earlier = if has_same_rules { &self.set } else { &edition.set };
            let set = earlier.with_lists(&bindings.into(), |rule| edition.has_lists(rule));
            *self = Self { edition: Arc::downgrade(edition), versions, set };
        }
        Ok(self.set.clone())
    }
}

/// Turns a rule that names a missing list or column, or too large a list, into a refusal, so that the others can be saved.
pub(super) async fn refuse_unless_usable(
    document: &mut std::result::Result<Rule, Refusal>,
    lists: &Lists,
    snapshot: &Snapshot,
) {
    let Ok(rule) = document else { return };
    let id = rule.info().id.clone();
    let mut uses = ListsInRules::new();
    add_uses(&mut uses, rule);
    if let Err(error) = lists.reserve_for_rules(snapshot, &uses).await {
        *document = Err(Refusal { rule: Some(id), reason: error.to_string() });
    }
}
