//! Which of a destination's queues an alert belongs to.

use serde::{Deserialize, Serialize};

use super::Destination;
use crate::batch::{Label, RuleKey, SectionRef};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct LaneKey {
    pub historical: bool,
    pub rule: RuleKey,
}

impl LaneKey {
    /// None if the section is not for this destination.
    pub fn of(section: &SectionRef, destination: &Destination) -> Option<Self> {
        let Label { rule, level, historical, alerts, .. } = section.label;
        let is_new = section.place.batch > destination.added_after;
        if !alerts || level < destination.min_level || !destination.route.0.takes(section, is_new) {
            None
        } else if historical || is_new {
            Some(Self { historical, rule })
        } else {
            let rule = rule.earlier();
            destination.replays.contains_key(&Some(rule)).then_some(Self { historical: true, rule })
        }
    }
}
