//! Keeps the windows in step with the saved rules and the sources, which change between rounds.

use std::collections::BTreeMap;

use spoor_model::{Seq, Source, SourceId, Timestamp};

use super::Correlator;
use super::basis::{Basis, InForce, LinesAhead};
use super::state::RuleState;
use crate::RuleSet;

impl Correlator {
    /// Whether `follow_rules` would change nothing.
    pub fn follows(&self, rules: &RuleSet) -> bool {
        let is_followed = |(id, state): (&String, &RuleState)| {
            let Basis { shape, version, in_force, .. } = state.basis;
            rules.counting_of(id, shape).is_some()
                && rules.get(id).is_some_and(|rule| {
                    rule.info().version == version
                        && in_force.is_some_and(|it| it.switches == rules.switches(rule))
                })
        };
        self.rules.len() == rules.counting_ids().count() && self.rules.iter().all(is_followed)
    }

    /// Call it before a round. `version` is that of the saved rules, or a later one, and `date` the node's.
    pub fn follow_rules(&mut self, rules: &RuleSet, version: Seq, date: Timestamp) {
        if self.follows(rules) {
            return;
        }
        let before = self.rules.len();
        self.rules.retain(|id, state| rules.counting_of(id, state.basis.shape).is_some());
        self.stored.has_same_rules &= self.rules.len() == before;
        let mut has_older_input = BTreeMap::<&str, bool>::new();
        for (rule, _, output) in rules.counting_in_order() {
            let (id, switches) = (&rule.info().id, rules.switches(rule));
            let Some((shape, _)) = rules.counting(id) else { continue };
            let state = self.rules.entry(id.clone()).or_insert_with(|| RuleState::new(shape));
            let is_inherited = state.basis.in_force.is_none() && state.basis.judged_before > 0;
            let kept = state.basis.in_force.filter(|it| it.switches == switches);
            if std::mem::replace(&mut state.basis.version, rule.info().version) != rule.info().version
                || kept.is_none()
            {
                state.pages.forget_bounds();
                state.close_batches_before(self.newest_batch + 1);
            }
            if kept.is_none() {
                state.basis.lines_ahead = LinesAhead { is_known: is_inherited, times: Vec::new() };
            }
            let can_catch_up = !has_older_input.remove(id.as_str()).unwrap_or_default();
            let in_force = *state.basis.in_force.insert(kept.unwrap_or(InForce {
                switches,
                since: version,
                date: if is_inherited { Timestamp::MIN } else { date },
                can_catch_up,
            }));
            for feed in &output.feeds {
                *has_older_input.entry(&feed.rule).or_default() |=
                    in_force.since < version || rules.is_copy(rule);
            }
        }
    }

    /// Tells it which sources exist, in the order of their IDs. One that is added may read a removed one's lines again.
    pub fn follow_sources(&mut self, sources: &[&Source]) {
        self.stored.has_same_sources &= !self.sources.follow(sources);
    }

    /// For the source of matches that are about to be observed, which may have come and gone unseen.
    pub fn note_source(&mut self, id: SourceId, name: &str) {
        self.stored.has_same_sources &= !self.sources.note(id, name);
    }
}
