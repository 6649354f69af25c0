//! Keeps a list that a rule names from being removed, growing too large for the rule, or losing a column that it takes.
//!
//! One register says which those are. Saving rules sets it and checks the lists' versions, and changing a list checks
//! its version, so neither can pass the other.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use spoor_catalog::{RegisterChange, RegisterUpdate, Snapshot};

use spoor_query::ListUse;

use crate::Lists;
use crate::blobs::{decode, encode};
use crate::error::{ListsError, Result};
use crate::list::List;

const REGISTER: &str = "lists-in-rules";

/// By the name of the list.
pub type ListsInRules = BTreeMap<String, Usage>;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Usage {
    /// The ID of a rule that names the list.
    pub rule: String,
    /// From the title of a column to the ID of a rule that looks it up.
    pub columns: BTreeMap<String, String>,
    pub needs_indicators: bool,
    pub needs_keys: bool,
}

impl Usage {
    pub fn add(&mut self, rule: &str, usage: &ListUse) {
        rule.clone_into(&mut self.rule);
        match usage {
            ListUse::Indicators => self.needs_indicators = true,
            ListUse::Keys => self.needs_keys = true,
            ListUse::Column(title) => _ = self.columns.insert(title.clone(), rule.to_owned()),
        }
    }

    /// Each with the ID of a rule that names the list.
    pub(crate) fn each(&self) -> impl Iterator<Item = (ListUse, &String)> {
        let whole = [(self.needs_indicators, ListUse::Indicators), (self.needs_keys, ListUse::Keys)];
        let columns = self.columns.iter().map(|(title, rule)| (ListUse::Column(title.clone()), rule));
        whole.into_iter().filter_map(|(is_used, it)| is_used.then_some((it, &self.rule))).chain(columns)
    }
}

fn noted(snapshot: &Snapshot) -> Result<ListsInRules> {
    Ok(snapshot.register(REGISTER).map(|it| decode(&it.value)).transpose()?.unwrap_or_default())
}

fn update(snapshot: &Snapshot, change: RegisterChange) -> RegisterUpdate {
    RegisterUpdate {
        name: REGISTER.to_owned(),
        expected: snapshot.register(REGISTER).map(|it| it.version),
        change,
    }
}

/// What rules need of the list, and what a commit that relies on the answer must include.
pub(crate) fn usage_of(snapshot: &Snapshot, list: &str) -> Result<(Option<Usage>, RegisterUpdate)> {
    Ok((noted(snapshot)?.remove(list), update(snapshot, RegisterChange::Keep)))
}

pub(crate) async fn note(
    snapshot: &Snapshot,
    lists: &Lists,
    uses: &ListsInRules,
) -> Result<Vec<RegisterUpdate>> {
    let (_pin, noted, mut registers) = (lists.blobs.catalog.pin(snapshot), noted(snapshot)?, Vec::new());
    for (name, usage) in uses {
        let list = List::named(snapshot, name)?;
        lists.limits.check_for_a_query(name, list.size())?;
        for (usage, _) in usage.each() {
            // Only new ones, so that a list whose rows have all expired holds up no change of other rules.
            if !noted.get(name).is_some_and(|it| it.each().any(|(old, _)| old == usage)) {
                lists.members(&list).await?.check(name, &usage).map_err(ListsError::Invalid)?;
            }
        }
        registers.push(list.update(RegisterChange::Keep));
    }
    if !uses.is_empty() || snapshot.register(REGISTER).is_some() {
        registers
            .push(update(snapshot, RegisterChange::Set { value: encode(uses).into(), blobs: Vec::new() }));
    }
    Ok(registers)
}
