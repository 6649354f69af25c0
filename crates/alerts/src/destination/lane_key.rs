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
        let is_wanted = alerts
            && level >= destination.min_level
            && (historical || section.place.batch > destination.added_after);
        is_wanted.then_some(Self { historical, rule })
    }
}
