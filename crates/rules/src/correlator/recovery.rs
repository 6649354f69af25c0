//! Rebuilding the windows from the recorded matches and alerts, after a loss or an upgrade.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use spoor_model::{RuleInfo, SourceId, Timestamp};

use super::Correlator;
use super::basis::{Basis, Expired};
use super::event::{Event, Kind, Progress, file_hash};
use super::group::{Finding, Stretch};
use super::horizon::Horizon;
use super::judging::Pass;
use super::observing::{Intake, Observed};
use super::recording::Passage;
use super::replaced::{Removals, Sources};
use super::state::RuleState;
use super::verdict::{Verdict, Window};
use crate::counting::Feed;
use crate::{RuleSet, SomeReadings, Tally};

/// What a rebuild must know beside the recorded matches. It is small, and changes seldom.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Recovery {
    rules: BTreeMap<String, Basis>,
    removals: Removals,
}

/// What was recorded of a counting rule's finding, beside its line.
#[derive(Serialize, Deserialize)]
pub struct RecordedWindow {
    pub window: Window,
    /// The names of its matches' sources, if they are known.
    pub sources: Vec<String>,
    pub times_guessed: bool,
    /// None if its rule had only one.
    pub readings: Option<SomeReadings>,
    /// None before format 5, when only alerts were recorded.
    pub passage: Option<Passage>,
}

impl Recovery {
    /// For windows of which only this is known: the matches of batches before `judged_before` had their verdicts, and
    /// each rule lacks some.
    pub fn assumed(rules: &RuleSet, judged_before: u64, lacks: impl Fn(&str) -> Expired) -> Self {
        let basis = |id: &str| {
            let (shape, _) = rules.counting(id)?;
            Some((id.to_owned(), Basis { shape, judged_before, expired: lacks(id), ..Basis::default() }))
        };
        Self { rules: rules.counting_ids().filter_map(basis).collect(), removals: Removals::default() }
    }
}

impl Correlator {
    /// What rebuilds any of the groups that these shards of one partition have.
    pub fn recovery_of_all(shards: &[Self], rules: &RuleSet) -> Recovery {
        let join = |mut all: Recovery, own: Recovery| {
            for (id, basis) in own.rules {
                let joined = all.rules.remove(&id).into_iter().fold(basis, Basis::join);
                all.rules.insert(id, joined);
            }
            all
        };
        shards.iter().map(|it| it.recovery(rules)).reduce(join).unwrap_or_default()
    }

    pub fn recovery(&self, rules: &RuleSet) -> Recovery {
        // A threshold is judged on whatever it has, so most need nothing.
        let is_needed = |(id, state): &(&String, &RuleState)| {
            !state.basis.expired.times.is_empty()
                || state.basis.copied_at.is_some()
                || rules.counting(id).is_some_and(|(_, rule)| !rule.is_threshold())
        };
        let bases = self.rules.iter().filter(is_needed).map(|(id, state)| (id.clone(), state.basis.clone()));
        Recovery { rules: bases.collect(), removals: self.sources.removals.clone() }
    }

    /// By a rule's ID, the first batch from which the rules below it may yet give it a finding. That has the batch of
    /// its match, so a rebuild would take it for judged if the rule had closed that batch.
    pub(super) fn awaited_below<'a>(&self, rules: &'a RuleSet) -> impl Fn(&str) -> u64 + use<'a> {
        let mut below = BTreeMap::<&str, u64>::new();
        for (rule, counting, output) in rules.counting_in_order().filter(|(.., it)| !it.feeds.is_empty()) {
            let id = rule.info().id.as_str();
            let waiting =
                self.rules.get(id).filter(|it| !counting.is_threshold() || it.older.retry_at.is_some());
            let own = waiting.and_then(RuleState::awaited_batch);
            let Some(first) = own.into_iter().chain(below.get(id).copied()).min() else { continue };
            for feed in &output.feeds {
                below.entry(&feed.rule).and_modify(|it| *it = first.min(*it)).or_insert(first);
            }
        }
        move |id| below.get(id).copied().unwrap_or(u64::MAX)
    }

    /// Where rebuilding starts.
    pub fn recovering(Recovery { rules, removals }: Recovery) -> Self {
        let rules = rules.into_iter().map(|(id, basis)| (id, RuleState { basis, ..RuleState::default() }));
        Self { rules: rules.collect(), sources: Sources::after(removals), ..Self::default() }
    }

    /// In place of `observe` while rebuilding.
    pub fn observe_again(
        &mut self,
        rules: &RuleSet,
        seen: Observed<'_>,
        tallies: Vec<Tally>,
        now: Timestamp,
    ) {
        self.take(rules, seen, tallies, now, Intake::Replayed);
    }

    /// Takes a finding that was recorded, in its place among the matches. `sources` are those that it names, if known.
    pub fn recall(
        &mut self,
        rules: &RuleSet,
        rule: &RuleInfo,
        RecordedWindow { window, times_guessed, readings, passage, .. }: &RecordedWindow,
        sources: Option<BTreeSet<SourceId>>,
        seen: Observed<'_>,
        at: Timestamp,
    ) {
        let key = Vec::from_iter(window.group.iter().map(|(_, value)| value.clone()));
        let Some((_, counting)) = rules.counting(&rule.id).filter(|_| self.scope.has(&rule.id, &key)) else {
            return;
        };
        let (is_silent, was_silenced) =
            passage.as_ref().map(|it| (it.is_silent, it.was_silenced)).unwrap_or_default();
        let recorded = self.recording.as_ref().zip(passage.as_ref());
        let recorded = recorded.filter(|(all, it)| all.covers(it) || !counting.is_threshold());
        let mutes = !self.spared.contains(&rule.id)
            && match recorded {
                Some((recording, passage)) => recording.is_muted_by(rules, &rule.id, passage),
                None => !is_silent && self.is_muted_by_bare_alert(rules, rule, &key),
            };
        let was_told = |feed: &&Feed| match recorded {
            _ if self.spared.contains(&feed.rule) => false,
            Some((recording, passage)) => recording.was_told(rules, &feed.rule, passage),
            None => mutes && !feed.takes_moments_of(counting),
        };
        let [live, dormant] = rules.feeds_of_findings(&rule.id);
        let dormant = dormant.iter().filter(|_| recorded.is_some());
        let readers = Vec::from_iter(live.iter().chain(dormant).filter(was_told));
        let Some(state) = self.rules.get_mut(&rule.id).filter(|_| mutes || !readers.is_empty()) else {
            return;
        };
        let matches = state.groups.get(&key);
        let batches = matches.into_iter().flat_map(|group| group.batches(Timestamp::MIN));
        let batch = batches.max().unwrap_or(seen.line.batch);
        self.oldest_batch = self.oldest_batch.into_iter().chain([batch]).min();
        let (first, kind) = (window.time.from, Kind::of(seen.historical));
        // A rule that reads another may not have been given the findings yet that bring those readings.
        let old = state.basis.last_reading;
        let last = readings.as_ref().map_or(old, |it| it.last.at_least(old));
        if last != old {
            state.clone_groups(counting, [old, last]);
        }
        let own = last.and_earlier().filter(|it| readings.as_ref().is_none_or(|some| some.has(*it)));
        let keys = Vec::from_iter(own.map(|it| counting.key_under(it, &key)));
        if counting.is_joint(&key) {
            state.has_joint_group(counting, &key);
        }
        let burst =
            Stretch { first, last: first.plus(counting.span), kind, at, batch, is_silent: was_silenced };
        let is_repeat = state.is_repeat(counting, &key, burst);
        if mutes && !is_repeat {
            keys.iter().for_each(|key| state.note_burst(counting, key, burst));
        }
        for key in keys.iter().filter(|_| mutes) {
            state.groups.update(key.clone(), |group| {
                group.alerted.add(burst);
                if was_silenced && !counting.is_threshold() {
                    // It has had its verdict, though the rule may now alert by itself.
                    let judged = group.events.iter_mut().filter(|it| window.time.contains(it.time));
                    judged.for_each(|event| event.progress = Progress::Replayed);
                }
                group.changed = true;
            });
        }
        // Muted, the window is not found again, so the rules that read this one get it from the record.
        let Observed { line, source, file, record, time, .. } = seen;
        let shown = Event { line, file: file_hash(source, file, 0), record, kind, ..Event::new(time, at) };
        let finding = Finding {
            shown: passage.iter().fold(shown, |shown, passage| passage.shown(shown)),
            value: window.value,
            first,
            last: window.time.to.minus(Duration::from_nanos(1)),
            sources,
            times_guessed: *times_guessed,
            at,
            is_replayed: true,
            was_passed_on: false,
            is_repeat,
        };
        for feed in readers {
            keys.iter().for_each(|key| self.pass_on(rules, (counting, key, last), &finding, feed, true));
        }
    }

    /// For an alert that was recorded without a [`Passage`].
    fn is_muted_by_bare_alert(&self, rules: &RuleSet, raised_by: &RuleInfo, key: &[String]) -> bool {
        let Some((rule, state)) = rules.get(&raised_by.id).zip(self.rules.get(&raised_by.id)) else {
            return false;
        };
        // With no match before it, the alert of an earlier version of the rule may be of something else.
        let is_own = rule.info().version == raised_by.version
            || state.groups.get(key).is_some()
            || !state.pages.is_empty();
        // The rules that read a silenced threshold need its findings.
        let is_judged_again = rule.body.counting.as_ref().is_some_and(|it| it.is_threshold())
            && !rules.feeds_of_findings(&raised_by.id)[0].is_empty()
            && !rules.alerts_by_itself(rule);
        // The original may be ahead of a copy, which has yet to pass that finding on.
        is_own && !is_judged_again && !rules.is_copy(rule)
    }

    /// In place of `advance` while rebuilding. Only the windows that wait to close can alert later.
    /// The verdicts are of the rules that are spared.
    pub fn advance_silently(&mut self, rules: &RuleSet, largest_group: usize) -> Vec<Verdict> {
        self.judge(rules, &Horizon { largest_group, ..Horizon::at(Timestamp::MIN) }, Pass::Replay)
    }
}
