//! Fits a rule's matches and alerts to a new span, or to the other kind of window.
//!
//! Both decide how a group is cut into pieces, so all the pages come back once, as they do for a new reading.

use spoor_model::Timestamp;

use super::Correlator;
use super::event::{Origin, Progress};
use super::group::Group;
use super::state::RuleState;
use crate::RuleSet;
use crate::counting::Counting;

impl Correlator {
    /// Whether a round must follow `follow_rules` before the windows are stored or divided.
    pub fn has_pages_to_recut(&self, rules: &RuleSet) -> bool {
        self.rules.iter().any(|(id, state)| !state.pages.is_empty() && state.needs_recutting(rules, id))
    }
}

impl RuleState {
    pub fn needs_recutting(&self, rules: &RuleSet, id: &str) -> bool {
        Some(self.basis.version) < rules.life(id).and_then(|life| life.recut_at)
    }

    pub fn recut(&mut self, rule: &Counting) {
        self.groups.extract(|_, group| {
            group.recut(rule);
            false
        });
        self.not_yet_due = Default::default();
        self.pending.is_recutting = !self.pages.is_empty();
        self.take_back_all_pages(self.basis.last_reading);
    }
}

impl Group {
    /// What has had its verdict gets another only beside a match that has not.
    pub fn recut(&mut self, rule: &Counting) {
        self.alerted.0.iter_mut().for_each(|stretch| stretch.last = stretch.first.plus(rule.span));
        let waits = !rule.is_threshold();
        self.retain(|it| it.origin != Origin::Marker || (waits && it.progress == Progress::Withheld));
        self.packed.take_if(|_| waits);
        for event in &mut self.events {
            event.progress = match event.progress {
                Progress::Fresh | Progress::Withheld => Progress::Fresh,
                _ if waits => Progress::Opened,
                Progress::Opened if event.is_refund(rule) => Progress::Opened,
                _ => Progress::Judged,
            };
        }
        self.put_in_order(rule);
        self.fall_due_unless_settled(rule, Timestamp::MIN);
        self.is_stored = false;
    }
}
