//! The groups of one counting rule.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use spoor_model::{SourceId, TimeRange, Timestamp};

use super::group::{Finding, Group};
use super::reindexed::Reindexed;
use super::sliding::Slider;
use super::spill::{Restored, Spilled};
use super::unknown::{Forgotten, Unknown};
use super::waiting::Closer;
use super::weight::passed_on_bytes;
use crate::counting::{Counting, Measure};
use crate::link::Output;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RuleState {
    pub shape: u64,
    pub groups: BTreeMap<Vec<String>, Group>,
    pub spilled: Spilled,
    pub forgotten: Forgotten,
    /// The earliest of its groups'.
    pub due: Option<Timestamp>,
    /// Matches and alerts that were forgotten for lack of room.
    pub overflow: u64,
    /// Verdicts that were not given, since matches may have been missing.
    pub doubted: u64,
    /// That of the first match that indexing again has brought it.
    pub first_old_batch: Option<u64>,
    /// What its groups have grown by since it was last judged.
    #[serde(skip)]
    pub unjudged_bytes: usize,
    /// The elements of the arrays that have come since then, by the hash of each whole.
    #[serde(skip)]
    pub arrays: HashMap<u64, Vec<u64>>,
}

/// How one rule is judged in one round.
pub struct Session<'a> {
    pub rule: &'a Counting,
    pub output: &'a Output,
    pub delay: Duration,
    /// Windows that wait are judged as of then.
    pub complete_at: Timestamp,
    /// A source that it reads has files to be indexed again.
    pub is_reindexing: bool,
    pub reindexed: Reindexed<'a>,
    /// Times that were not searched, or at which an input forgot matches.
    pub missing: &'a [TimeRange],
    /// The matches were judged once before, and the alerts that they gave are known.
    pub is_replay: bool,
    /// A rule that is not raises nothing, so it must mute nothing.
    pub is_enabled: bool,
    pub sources: Option<&'a BTreeSet<SourceId>>,
    /// Of the counting rules that it reads, by input.
    pub input_spans: &'a [Duration],
    /// What its findings may take in each rule that reads them. The others are left for the next pass.
    pub room: usize,
}

#[derive(Default)]
pub struct Findings {
    /// One for each span.
    pub alerts: Vec<(Vec<String>, Finding)>,
    /// For temporal rules, which need every moment at which a threshold holds.
    pub moments: Vec<(Vec<String>, Finding)>,
    /// More may follow from the same matches.
    pub is_unfinished: bool,
}

impl RuleState {
    pub fn judge(&mut self, session: &Session<'_>) -> Findings {
        let &Session { rule, output, complete_at: now, missing, mut room, .. } = session;
        let most_fields = output.feeds.iter().map(|feed| feed.group_by.len()).max();
        let mut findings = Findings::default();
        self.unjudged_bytes = 0;
        self.spilled.want_due(now);
        self.due = self.spilled.due();
        for (key, group) in &mut self.groups {
            let is_due = group.changed || group.due.is_some_and(|due| due <= now);
            if (group.changed && self.spilled.want(key)) || (is_due && room == 0) {
                findings.is_unfinished = true;
            } else if is_due {
                group.part_inherited(&self.arrays);
                let unknown = match rule.can_be_undone() {
                    true => Unknown { forgotten: self.forgotten.of(key), missing },
                    false => Unknown::default(),
                };
                let each = most_fields.map(|fields| passed_on_bytes(key, fields));
                let most = each.map_or(usize::MAX, |each| room.div_ceil(each));
                let [alerts, moments] = session.judge(group, unknown, most, &mut self.doubted);
                room = room.saturating_sub(each.unwrap_or(0) * alerts.len().max(moments.len()));
                findings.is_unfinished |= group.changed;
                findings.alerts.extend(alerts.into_iter().map(|it| (key.clone(), it)));
                findings.moments.extend(moments.into_iter().map(|it| (key.clone(), it)));
            }
            self.due = self.due.into_iter().chain(group.due).min();
        }
        findings.is_unfinished |= self.spilled.wanted().is_some();
        if !findings.is_unfinished {
            self.arrays = HashMap::new();
        }
        findings
    }

    /// Joins groups that were spilled with what has been observed for them since.
    pub fn restore(&mut self, rule: &Counting, Restored { groups, given_up, is_doubted, old_by }: Restored) {
        self.give_up(rule, given_up);
        for (key, mut group) in groups {
            if is_doubted {
                self.forgotten.add_waiting(&key, &group, rule.span);
            }
            if let Some(newer) = self.groups.remove(&key) {
                group.events.reserve_exact(newer.events.len());
                group.events.extend(newer.events);
                newer.alerted.0.into_iter().for_each(|stretch| group.alerted.add(stretch));
                group.changed = true;
            }
            self.groups.insert(key, group);
        }
        if let Some(limit) = old_by {
            self.forget_old(rule, limit);
        }
    }
}

impl Session<'_> {
    /// The alerts and the moments. A group that gives `most` of either stays `changed`.
    fn judge(
        &self,
        group: &mut Group,
        unknown: Unknown<'_>,
        most: usize,
        doubted: &mut u64,
    ) -> [Vec<Finding>; 2] {
        let &Self { rule, output, delay, complete_at: now, is_replay, is_enabled, sources, .. } = self;
        group.is_stored = false;
        group.put_in_order(rule);
        group.drop_read_again(|source| sources.is_some_and(|all| !all.contains(&source)));
        if !rule.measure.is_temporal() {
            group.drop_superseded(self.input_spans);
        }
        if !rule.is_threshold() {
            let holds_historical = self.is_reindexing && rule.can_be_undone();
            let reindexed = Some(self.reindexed).filter(|_| rule.can_be_undone());
            let closer = Closer { rule, unknown, reindexed, delay, now, holds_historical, is_enabled, most };
            let alerts = closer.alerts(group, doubted);
            group.changed = alerts.len() == most;
            return [alerts, Vec::new()];
        }
        // While counting is behind, `now` is earlier than what it has read.
        let now = group.events.iter().map(|event| event.arrived).fold(now, Timestamp::max);
        let newest = group.events.last().map_or(Timestamp::MIN, |event| event.time);
        let slider = Slider { rule, unknown, now, complete_at: self.complete_at, delay, newest, most };
        let feeds_temporal = output.feeds.iter().any(|feed| feed.measure.is_temporal());
        let raises = is_enabled && (!is_replay || !output.feeds.is_empty());
        let alerts = if raises { slider.alerts(group) } else { Vec::new() };
        let moments = if feeds_temporal { slider.moments(group) } else { Vec::new() };
        group.changed = alerts.len().max(moments.len()) == most;
        if !group.changed {
            if !feeds_temporal {
                group.drop_alerted(rule);
                if matches!(rule.measure, Measure::Distinct | Measure::Inputs) {
                    group.drop_repeats(rule);
                }
            }
            slider.mark_judged(group);
        }
        [alerts, moments]
    }
}
