//! The groups of one counting rule.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use spoor_model::{SourceId, TimeRange, Timestamp};

use super::group::{Finding, Group};
use super::sliding::Slider;
use super::unknown::{Forgotten, Unknown};
use super::waiting::Closer;
use crate::counting::Counting;
use crate::link::Output;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RuleState {
    pub shape: u64,
    pub groups: BTreeMap<Vec<String>, Group>,
    pub forgotten: Forgotten,
    /// The earliest of its groups'.
    pub due: Option<Timestamp>,
    /// Matches and alerts that were forgotten for lack of room.
    pub overflow: u64,
    /// Verdicts that were not given, since matches may have been missing.
    pub doubted: u64,
}

/// How one rule is judged in one round.
pub struct Session<'a> {
    pub rule: &'a Counting,
    pub output: &'a Output,
    pub delay: Duration,
    /// Windows that wait are judged as of then.
    pub complete_at: Timestamp,
    /// Times that were not searched, or at which an input forgot matches.
    pub missing: &'a [TimeRange],
    /// The matches were judged once before, and the alerts that they gave are known.
    pub is_replay: bool,
    /// A rule that is not raises nothing, so it must mute nothing.
    pub is_enabled: bool,
    pub sources: Option<&'a BTreeSet<SourceId>>,
}

#[derive(Default)]
pub struct Findings {
    /// One for each span.
    pub alerts: Vec<(Vec<String>, Finding)>,
    /// For temporal rules, which need every moment at which a threshold holds.
    pub moments: Vec<(Vec<String>, Finding)>,
}

impl RuleState {
    pub fn judge(&mut self, session: &Session<'_>) -> Findings {
        let &Session { rule, output, delay, complete_at: now, missing, is_replay, is_enabled, sources } =
            session;
        let feeds_temporal = output.feeds.iter().any(|feed| feed.measure.is_temporal());
        let mut findings = Findings::default();
        self.due = None;
        for (key, group) in &mut self.groups {
            if group.changed || group.due.is_some_and(|due| due <= now) {
                let keyed = |finding| (key.clone(), finding);
                let unknown = match rule.can_be_undone() {
                    true => Unknown { forgotten: self.forgotten.of(key), missing },
                    false => Unknown::default(),
                };
                group.is_stored = false;
                group.put_in_order(rule);
                group.drop_read_again(|source| sources.is_some_and(|all| !all.contains(&source)));
                if rule.is_threshold() {
                    // While counting is behind, `now` is earlier than what it has read.
                    let now = group.events.iter().map(|event| event.arrived).fold(now, Timestamp::max);
                    let slider = Slider { rule, unknown: Unknown { missing: &[], ..unknown }, now };
                    if is_enabled && (!is_replay || !output.feeds.is_empty()) {
                        findings.alerts.extend(slider.alerts(group).into_iter().map(keyed));
                    }
                    if feeds_temporal {
                        findings.moments.extend(slider.moments(group).into_iter().map(keyed));
                    } else {
                        group.drop_alerted(rule);
                    }
                    group.mark_judged();
                } else {
                    let found =
                        Closer { rule, unknown, delay, now, is_enabled }.alerts(group, &mut self.doubted);
                    findings.alerts.extend(found.into_iter().map(keyed));
                }
            }
            self.due = self.due.into_iter().chain(group.due).min();
        }
        findings
    }
}
