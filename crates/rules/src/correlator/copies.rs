//! Gives the copy of a rule the past of its original.
//!
//! A rule that reads one of another shard counts that again, as a *copy*. A copy that began empty would miss a burst
//! that was under way, so its windows are rebuilt, from as far back as the original's reach.

use super::Correlator;
use super::basis::Basis;
use super::sharding::ShardedRule;
use super::state::RuleState;
use crate::RuleSet;

impl ShardedRule {
    /// Whether only its windows tell which of its matches have had their verdicts.
    pub fn waits(&self, rules: &RuleSet) -> bool {
        rules.counting_of(&self.id, self.shape).is_some_and(|rule| !rule.is_threshold())
    }
}

impl RuleSet {
    /// The same of any of its rules.
    pub fn has_waiting_windows(&self) -> bool {
        self.counting_in_order().any(|(_, rule, _)| !rule.is_threshold())
    }
}

impl Correlator {
    fn basis_of(&self, rule: &ShardedRule) -> Option<&Basis> {
        self.rules.get(&rule.id).map(|state| &state.basis).filter(|basis| basis.shape == rule.shape)
    }

    pub fn is_new_copy(&self, rule: &ShardedRule) -> bool {
        rule.is_copy && self.basis_of(rule).is_none_or(|basis| basis.copied_at.is_none())
    }

    /// Only what a rebuild needs, which is then to judge no window again that has closed. `cursor` is the last batch read.
    pub fn without_matches(mut self, rules: &RuleSet, cursor: u64) -> Self {
        self.rules.values_mut().for_each(|state| state.close_batches_before(cursor + 1));
        Self::recovering(self.recovery(rules))
    }

    /// As [`Self::without_matches`], for the rules that are not spared.
    pub fn forget_matches(&mut self, cursor: u64) {
        for (_, state) in self.rules.iter_mut().filter(|(id, _)| !self.spared.contains(*id)) {
            state.close_batches_before(cursor + 1);
            *state = RuleState { basis: std::mem::take(&mut state.basis), ..RuleState::default() };
        }
        self.stored.has_same_rules = false;
    }

    /// `originals` are the windows of the shards in which the rule raises its alerts. A rebuild must follow.
    pub fn base_copy_on(&mut self, copy: &ShardedRule, originals: &[Self]) {
        let bases = originals.iter().filter_map(|windows| windows.basis_of(copy)).cloned();
        let basis = bases.reduce(Basis::join).unwrap_or_default();
        let basis = Basis { shape: copy.shape, copied_at: Some(basis.judged_before), ..basis };
        self.rules.insert(copy.id.clone(), RuleState { basis, ..RuleState::default() });
    }
}
