//! What one save replaced, as it is stored with the rules.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use spoor_catalog::AlertPosition;
use spoor_model::Seq;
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
