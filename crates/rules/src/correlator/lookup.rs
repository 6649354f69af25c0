//! What counting asks of a rule set.

use std::time::Duration;

use super::waiting::delay_of;
use crate::counting::{Counting, Feed, stable_hash};
use crate::{Rule, RuleSet};

impl RuleSet {
    /// The rule with its present shape.
    pub(crate) fn counting(&self, id: &str) -> Option<(u64, &Counting)> {
        let index = *self.linked.by_id.get(id)?;
        self.linked.links[index].shape.zip(self.linked.rules[index].body.counting.as_ref())
    }

    /// The rule, if what was tallied or stored under `shape` is still what it counts.
    pub(crate) fn counting_of(&self, id: &str, shape: u64) -> Option<&Counting> {
        let was_its_own = || self.life(id).is_some_and(|life| life.former_shapes.contains(&shape));
        self.counting(id).filter(|(present, _)| *present == shape || was_its_own()).map(|(_, rule)| rule)
    }

    /// A hash of which of a rule and those below it are enabled.
    pub(crate) fn switches(&self, rule: &Rule) -> u64 {
        let below = self.position(rule).into_iter().flat_map(|at| self.linked.below(at));
        stable_hash(&(
            rule.is_enabled(),
            Vec::from_iter(
                below.filter(|&at| !self.rules()[at].is_enabled()).map(|at| &self.rules()[at].info().id),
            ),
        ))
    }

    /// No match bears on a window that lies further from it.
    pub fn longest_span(&self) -> Duration {
        self.counting_in_order().map(|(_, counting, _)| counting.span).max().unwrap_or_default()
    }

    /// Whether the mere passing of time can raise an alert.
    pub fn has_windows_that_wait(&self) -> bool {
        self.counting_in_order().any(|(_, counting, _)| !delay_of(counting).is_zero())
    }

    pub fn counting_ids(&self) -> impl Iterator<Item = &str> {
        self.counting_in_order().map(|(rule, ..)| rule.info().id.as_str())
    }

    /// By input. Zero for one that does not count.
    pub(crate) fn input_spans(&self, rule: &Rule) -> Vec<Duration> {
        let span = |input: usize| {
            self.rules()[input].body.counting.as_ref().map_or(Duration::ZERO, |it: &Counting| it.span)
        };
        // A native rule is its own input, and reads its matches.
        let inputs =
            |at: usize| self.linked.links[at].inputs.iter().copied().filter(move |&input| input != at);
        self.position(rule).into_iter().flat_map(inputs).map(span).collect()
    }

    /// How long before a finding that this rule reads the lines may lie that it rests on. Zero if it reads none.
    pub(crate) fn input_reach(&self, rule: &Rule) -> Duration {
        let Some(own) = self.position(rule) else { return Duration::ZERO };
        let below = self.linked.below(own).into_iter().filter(|&at| at != own);
        below.filter_map(|at| self.rules()[at].body.counting.as_ref()).map(|it| it.span).sum()
    }

    pub(crate) fn is_copy(&self, rule: &Rule) -> bool {
        self.position(rule).is_some_and(|at| self.copies.contains_key(&at))
    }

    /// Whether it is a copy whose original alerts. It must be muted alike, or it would find other bursts.
    pub(crate) fn alerts_elsewhere(&self, rule: &Rule) -> bool {
        self.position(rule).and_then(|at| self.copies.get(&at)) == Some(&true)
    }

    /// The links to the rules that read this counting rule: the live ones, and the dormant ones.
    pub(crate) fn feeds_of_findings(&self, id: &str) -> [&[Feed]; 2] {
        let output = self.linked.by_id.get(id).map(|&index| &self.linked.links[index].findings);
        output.map_or([&[]; 2], |it| [&it.feeds, &it.dormant_feeds])
    }
}
