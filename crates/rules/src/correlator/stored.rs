//! How the windows are stored: whole, as the changes since then, and as earlier versions stored them.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use spoor_model::{AlertId, SourceId, TimeRange, Timestamp};

use super::event::{Event, Kind, LinePlace, Progress};
use super::group::{Group, Stretch, Stretches};
use super::state::RuleState;
use super::unknown::{Forgotten, Summary};
use super::{Correlator, Line};
use crate::RuleSet;
use crate::counting::{Counting, EMPTY_VALUE, value_in_key};

/// What the recorded matches cannot tell of lost windows: that others had been forgotten. By rule, with its shape.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Omissions(Vec<(String, u64, u64, Summary)>);

impl Correlator {
    /// Small enough to be stored apart from the windows.
    pub fn omissions(&self) -> Omissions {
        let lacking =
            self.rules.iter().filter(|(_, it)| it.overflow > 0 || !it.forgotten.summary.times.is_empty());
        let brief = |(id, it): (&String, &RuleState)| {
            (id.clone(), it.shape, it.overflow, it.forgotten.summary.clone())
        };
        Omissions(lacking.map(brief).collect())
    }

    /// Where rebuilding starts.
    pub fn after_loss(Omissions(omissions): Omissions) -> Self {
        let rules = omissions.into_iter().map(|(id, shape, overflow, summary)| {
            (
                id,
                RuleState {
                    shape,
                    overflow,
                    forgotten: Forgotten::of_summary(summary),
                    ..RuleState::default()
                },
            )
        });
        Self { rules: rules.collect(), ..Self::default() }
    }

    /// Call it when the whole has been stored, or read.
    pub fn mark_stored(&mut self) {
        self.has_only_grown = true;
        let groups = self.rules.values_mut().flat_map(|state| state.groups.values_mut());
        groups.for_each(|group| group.is_stored = true);
    }

    /// What [`Self::apply`] needs to make this of the stored whole. None if the whole must be stored anew.
    pub fn changes(&self) -> Option<Self> {
        let changes = |(id, state): (&String, &RuleState)| {
            let changed = state.groups.iter().filter(|(_, group)| !group.is_stored);
            let groups = changed.map(|(key, group)| (key.clone(), group.clone())).collect();
            (
                id.clone(),
                RuleState {
                    groups,
                    spilled: Default::default(),
                    forgotten: Default::default(),
                    arrays: Default::default(),
                    ..*state
                },
            )
        };
        let size = |group: &Group| group.events.len() + group.bytes_of_payments() / size_of::<Event>() + 1;
        let sizes = self.groups().map(|group| (size(group), group.is_stored));
        let (all, changed) = sizes.fold((0, 0), |(all, changed), (size, is_stored)| {
            (all + size, changed + size * usize::from(!is_stored))
        });
        // They are copied in order to be stored, which only pays while they are few.
        (self.has_only_grown && changed <= all / 8).then(|| Self {
            rules: self.rules.iter().map(changes).collect(),
            inherited_lines: Vec::new(),
            sources: None,
            ..*self
        })
    }

    pub fn apply(&mut self, changes: Self) {
        (self.oldest_batch, self.swept_at) = (changes.oldest_batch, changes.swept_at);
        for (id, changed) in changes.rules {
            let state = self.rules.entry(id).or_default();
            state.groups.extend(changed.groups);
            (state.shape, state.due, state.doubted) = (changed.shape, changed.due, changed.doubted);
            state.first_old_batch = changed.first_old_batch;
        }
    }

    /// The line of a match that an earlier version counted, if it kept it.
    pub fn inherited_line(&self, place: LinePlace) -> Option<&Line> {
        self.inherited_lines.get(place.entry.checked_sub(1).filter(|_| place.batch == 0)? as usize)
    }

    pub(super) fn has_inherited_match(&self) -> bool {
        self.groups().flat_map(|group| &group.events).any(|it| self.inherited_line(it.line).is_some())
    }
}

/// The windows as versions up to 0.2.0 stored them. Arrivals are by the wall clock, and matches have no source.
#[derive(Deserialize)]
pub struct WallClockCorrelator(OldRules<(Timestamp, Timestamp, u16, u64, Option<OldLine>)>);

/// The windows as 0.3.0-dev stored them while every verdict, even no alert, settled a span and took its matches.
#[derive(Deserialize)]
pub struct SettledCorrelator(OldRules<OldEvent>);

type OldRules<E> = BTreeMap<String, (u64, BTreeMap<Vec<String>, OldGroup<E>>, u64)>;
type OldGroup<E> = (Vec<E>, Vec<(Timestamp, Timestamp, Timestamp)>, bool, Option<Timestamp>);
type OldEvent = (Timestamp, Timestamp, Option<SourceId>, u16, u64, Option<OldLine>);
type OldLine = (AlertId, SourceId, String, u64, Timestamp, bool, String);

/// Everything counts as having arrived when the stopwatch starts, which can only make it wait longer.
impl From<WallClockCorrelator> for SettledCorrelator {
    fn from(WallClockCorrelator(rules): WallClockCorrelator) -> Self {
        let start = Timestamp::default();
        let event = |(time, _, input, value, line)| (time, start, None, input, value, line);
        let group = |(events, settled, changed, due): OldGroup<_>| {
            let settled = settled.into_iter().map(|(first, last, _)| (first, last, start));
            (events.into_iter().map(event).collect(), settled.collect(), changed, due.map(|_| start))
        };
        let rules = rules.into_iter().map(|(id, (shape, groups, overflow))| {
            (id, (shape, groups.into_iter().map(|(key, old)| (key, group(old))).collect(), overflow))
        });
        Self(rules.collect())
    }
}

impl SettledCorrelator {
    pub fn upgrade(self, rules: &RuleSet) -> Correlator {
        let mut new = Correlator::default();
        for (id, (shape, groups, overflow)) in self.0 {
            let Some((shape, rule)) = rules.counting_of(&id, shape) else { continue };
            let mut state = RuleState { shape, overflow, ..RuleState::default() };
            for (key, (events, settled, _, due)) in groups {
                let progress = if rule.is_threshold() { Progress::Judged } else { Progress::Fresh };
                let events = events.into_iter().zip(0..).map(|(old, record)| Event {
                    progress,
                    record,
                    ..inherit(old, &mut new.inherited_lines)
                });
                let mut group = Group { events: events.collect(), changed: true, due, ..Group::default() };
                // Their matches are gone, so a verdict that needs them all must not be given there again.
                if rule.is_threshold() || rule.can_be_undone() {
                    let stretch = |(first, last, at)| Stretch { first, last, kind: Kind::Live, at, batch: 0 };
                    group.alerted = Stretches(settled.into_iter().map(stretch).collect());
                }
                state.due = state.due.into_iter().chain(due).min();
                state.groups.extend((!group.is_empty()).then_some((key, group)));
            }
            new.rules.insert(id, state);
        }
        new
    }
}

impl RuleState {
    /// Earlier versions had one group for an empty value and a missing one. Most logs have only one of the two, so a
    /// new group with an empty value starts with those matches and mutes. Whether it did.
    pub(super) fn take_over_loose_group(&mut self, rule: &Counting, key: &[String]) -> bool {
        if !key.iter().any(|part| part == EMPTY_VALUE) || self.groups.contains_key(key) {
            return false;
        }
        let loose_key = Vec::from_iter(key.iter().map(|part| value_in_key(part).unwrap_or("").to_owned()));
        let Some(loose) = self.groups.get_mut(&loose_key) else { return false };
        let events = Vec::from_iter(loose.events.iter().filter(|it| it.is_grouped_loosely).cloned());
        let alerted = Vec::from_iter(loose.alerted.0.iter().filter(|it| it.batch == 0).copied());
        if events.is_empty() && alerted.is_empty() {
            return false;
        }
        // A match that awaits its verdict must not get two. It may have been of the group that it leaves, though.
        loose.retain(|event| !(event.is_grouped_loosely && event.is_fresh()));
        loose.changed = true;
        for event in events.iter().filter(|event| event.is_fresh() && !rule.is_threshold()) {
            let window = TimeRange::at(event.time).hull(TimeRange::at(event.time.plus(rule.span)));
            self.forgotten.add(&loose_key, window, rule.span);
        }
        self.groups.insert(key.to_vec(), Group { events, alerted: Stretches(alerted), ..Group::default() });
        true
    }
}

/// A match without its line is not known to be live, so it leaves that to the others of its window.
fn inherit((time, arrived, source, input, value, line): OldEvent, lines: &mut Vec<Line>) -> Event {
    let mut event = Event { source, input, value, is_grouped_loosely: true, ..Event::new(time, arrived) };
    if let Some((id, source, file, record, time, historical, raw)) = line {
        lines.push(Line { id, source, file, record, time, raw });
        (event.line.entry, event.kind) = (lines.len() as u32, Kind::of(historical));
    }
    event
}
