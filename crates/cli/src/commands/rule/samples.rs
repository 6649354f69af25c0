//! Reports on the samples that rules carry.

use spoor_model::{Clock, SourceSettings, SystemClock};
use spoor_rules::{Checked, Rule, RuleSet};

use crate::output::note;

pub fn all_pass(set: &RuleSet, rules: &[Rule], settings: &SourceSettings) -> bool {
    let Checked { passed, failures } = set.check_samples(rules, settings, SystemClock.now());
    failures.iter().for_each(|(id, reason)| note(&format!("failed {id}: {reason}")));
    note(&format!("{} rules; of their samples, {passed} passed and {} failed", rules.len(), failures.len()));
    failures.is_empty()
}
