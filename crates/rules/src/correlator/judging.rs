//! One pass over all counting rules, each after those that it reads, which hand it their findings as matches.

use std::collections::BTreeMap;
use std::time::Duration;

use spoor_model::TimeRange;

use super::Correlator;
use super::bounds::Threshold;
use super::event::{Event, Origin};
use super::group::Finding;
use super::horizon::Horizon;
use super::judge::Session;
use super::ranges::{joined, widened};
use super::recording::Recording;
use super::state::Findings;
use super::verdict::Verdict;
use super::waiting::delay_of;
use crate::RuleSet;
use crate::counting::{ANY_SPELLING, Counting, Feed, Reading, stable_hash, value_in_key};

/// What the findings of one pass may take in the rules that read them.
const PASSED_ON_BYTES: usize = 64 << 20;

#[derive(Clone, Copy, PartialEq)]
pub enum Pass {
    Ordinary,
    /// The matches were judged once before.
    Replay,
    /// A search is under way, and the windows that wait for it are yet to be judged.
    ForRoom,
}

/// What a rule must know of the counting rules that it reads.
#[derive(Default)]
struct Inputs {
    /// The times at which their findings may be missing.
    missing: Vec<TimeRange>,
    is_unfinished: bool,
}

/// How much later than their lines the findings may come that each rule reads, by its ID.
pub fn input_delays(rules: &RuleSet) -> impl Fn(&str) -> Duration {
    let mut delays = BTreeMap::<&str, Duration>::new();
    for (rule, counting, output) in rules.counting_in_order() {
        let delay = delays.get(&*rule.info().id).copied().unwrap_or_default() + delay_of(counting);
        for feed in &output.feeds {
            let longest = delays.entry(&feed.rule).or_default();
            *longest = delay.max(*longest);
        }
    }
    move |id| delays.get(id).copied().unwrap_or_default()
}

impl Correlator {
    /// One pass over what was observed. Repeat it while `is_unfinished` before storing the state, and again by `next_due`.
    pub fn advance(&mut self, rules: &RuleSet, horizon: &Horizon) -> Vec<Verdict> {
        self.judge(rules, horizon, Pass::Ordinary)
    }

    /// In place of `advance` during a search, so that `tidy` can spill what that has found.
    pub fn advance_for_room(&mut self, rules: &RuleSet, horizon: &Horizon) -> Vec<Verdict> {
        self.judge(rules, horizon, Pass::ForRoom)
    }

    pub(super) fn judge(&mut self, rules: &RuleSet, horizon: &Horizon, pass: Pass) -> Vec<Verdict> {
        let mut verdicts = Vec::new();
        let mut inputs = BTreeMap::<&str, Inputs>::new();
        let input_delay = input_delays(rules);
        let links: usize = rules.counting_in_order().map(|(_, _, output)| output.feeds.len()).sum();
        let room = PASSED_ON_BYTES.div_ceil(links.max(1));
        (self.grown, self.is_unfinished) = (0, false);
        for (rule, counting, output) in rules.counting_in_order() {
            let info = rule.info();
            let is_replay = pass == Pass::Replay && !self.spared.contains(&info.id);
            let is_silenced = !output.alerts && !rules.alerts_elsewhere(rule);
            let Inputs { missing, is_unfinished } = inputs.remove(&*info.id).unwrap_or_default();
            let mut missing = joined(missing.into_iter().chain(horizon.unsearched.iter().copied()));
            let (mut found, mut last_reading, mut of_readings) =
                (Findings::default(), Reading::default(), Vec::new());
            if let Some(state) = self.rules.get_mut(&info.id) {
                // On part of its inputs it might raise a historical alert that the rest would have made live.
                // So it waits for them all while it has room, since only what is judged can be spilled.
                if !is_unfinished || state.unjudged_bytes >= 2 * room * counting.inputs.len() {
                    found = state.judge(&Session {
                        rule: counting,
                        threshold: Threshold::of(counting),
                        output,
                        delay: input_delay(&info.id),
                        complete_at: (!is_unfinished).then(|| horizon.complete_at(rules, rule)),
                        unread: horizon.unread(rules, rule, &state.basis),
                        denied_until: horizon.denied_until(rules, rule),
                        left_unread: &horizon.left_unread(rules, rule),
                        at: horizon.at,
                        input_reach: rules.input_reach(rule),
                        missing: &missing,
                        is_replay,
                        recalls_findings: is_replay
                            && self.recording.as_ref().is_some_and(Recording::covers_round),
                        is_enabled: rule.is_enabled(),
                        is_silenced,
                        refiltered: state.basis.refiltered(rules, &info.id),
                        sources: &self.sources,
                        input_spans: &rules.input_spans(rule),
                        room,
                        largest_group: horizon.largest_group,
                    });
                }
                // Earlier windows closed before the copy had a reader, and what later ones gave is recalled.
                let unrecorded = state.basis.copied_at.unwrap_or(0)
                    ..=self.recording.as_ref().map_or(u64::MAX, |it| it.after);
                found.alerts.retain(|(_, it)| !it.is_replayed || unrecorded.contains(&it.shown.line.batch));
                let is_last = !is_unfinished && !found.is_unfinished && pass != Pass::ForRoom;
                state.sort_out_spellings(counting, &mut found, is_silenced, is_last);
                last_reading = state.basis.last_reading;
                if last_reading != Reading::default() && output.alerts {
                    state.pending.alerts.extend_from_slice(&found.alerts);
                    if is_last {
                        of_readings = state.take_pending_alerts(counting);
                    }
                }
                missing.extend(&state.basis.expired.times);
            }
            self.is_unfinished |= found.is_unfinished;
            for feed in &output.feeds {
                let reader = inputs.entry(&feed.rule).or_default();
                let lacks = missing.iter().map(|time| widened(*time, counting.span));
                reader.missing = joined(lacks.chain(std::mem::take(&mut reader.missing)));
                reader.is_unfinished |= is_unfinished || found.is_unfinished;
                if is_replay && self.spared.contains(&feed.rule) {
                    continue;
                }
                let findings = if feed.takes_moments_of(counting) { &found.moments } else { &found.alerts };
                for (key, finding) in findings.iter().filter(|(_, it)| !it.was_passed_on) {
                    self.pass_on(rules, (counting, key, last_reading), finding, feed, is_replay);
                }
            }
            if is_replay {
                continue;
            }
            let verdict = |found: (_, Finding, _), is_moment: bool| {
                let is_told =
                    |it: &&Feed| it.takes_moments_of(counting) == is_moment && !found.1.was_passed_on;
                let passage = self.recording.as_ref().map(|it| {
                    let (mutes, readers) =
                        ((!is_moment).then_some(&*info.id), output.feeds.iter().filter(is_told));
                    it.passage(
                        rules,
                        mutes,
                        readers,
                        &found.1.shown,
                        [is_moment || !output.alerts || found.1.is_repeat, is_silenced],
                    )
                });
                Verdict::new(rules, (rule, counting), found, passage)
            };
            let has_readings = last_reading != Reading::default();
            let under_own_reading = |(key, finding): (Vec<String>, Finding)| {
                let readings = has_readings.then(|| counting.readings_of(&key, last_reading));
                (key, finding, readings)
            };
            let of_readings = of_readings.into_iter().map(|(key, it, readings)| (key, it, Some(readings)));
            let apart = found.alerts.into_iter().filter(|_| !(has_readings && output.alerts));
            let alerts = apart.map(under_own_reading).chain(of_readings).filter(|(_, it, _)| !it.is_replayed);
            let given =
                alerts.filter(|(_, it, _)| (output.alerts && !it.is_repeat) || self.recording.is_some());
            verdicts.extend(given.map(|it| verdict(it, false)));
            if self.recording.is_some() {
                verdicts.extend(found.moments.into_iter().map(|it| verdict(under_own_reading(it), true)));
            }
        }
        verdicts
    }

    /// Makes a finding of a group of the rule `inner` a match of the rule that reads it. That keeps the readings up to
    /// `last` apart.
    pub(super) fn pass_on(
        &mut self,
        rules: &RuleSet,
        (inner, key, last): (&Counting, &[String], Reading),
        finding: &Finding,
        feed: &Feed,
        is_replay: bool,
    ) {
        let read = |field: &str| value_in_key(&key[inner.group_by.iter().position(|name| name == field)?]);
        let Some(mut tally) = feed.tally(|field| Vec::from_iter(read(field).map(str::to_owned))) else {
            return;
        };
        let values = inner.values_in(key);
        tally.is_repeat = finding.is_repeat;
        if inner.is_joint(key) {
            tally.group.push(ANY_SPELLING.to_owned());
        }
        if last != Reading::default() {
            tally.readings = Some(Box::new(inner.readings_of(key, last)));
        }
        let Finding { shown, sources, .. } = finding;
        let mut event = Event {
            line: shown.line,
            file: shown.file,
            record: shown.record,
            kind: shown.kind,
            origin: Origin::Finding,
            is_time_guessed: finding.times_guessed,
            is_newly_read: shown.is_newly_read,
            ..Event::new(finding.last, finding.at)
        };
        if let Some(sources) = sources {
            event.set_sources(sources);
        }
        if feed.measure.is_temporal() {
            event.text = shown.text;
        } else {
            (event.file, event.record) = (stable_hash(&values), finding.first.0 as u64);
        }
        self.add(rules, tally, event, is_replay || finding.is_replayed);
    }

    /// Whether a verdict that was withheld can be given, now that its rule has read more of the older lines.
    pub fn has_caught_up(&self, rules: &RuleSet, horizon: &Horizon) -> bool {
        self.rules.iter().filter(|(_, state)| state.withheld() > 0).any(|(id, state)| {
            let Some(rule) = rules.get(id) else { return false };
            horizon.unread(rules, rule, &state.basis).is_some_and(|(unread, _)| {
                state.has_read_more(&unread, horizon.denied_until(rules, rule))
                    || state.older.is_retry_due(horizon.at)
            })
        })
    }

    /// Matches of some rules could not be read, so the lines are searched for before any verdict that they could undo.
    pub fn note_lost(&mut self, rules: &RuleSet, is_lost: impl Fn(&str) -> bool) {
        for (rule, ..) in rules.counting_in_order().filter(|(_, it, _)| it.can_be_undone()) {
            if let Some(state) = self.rules.get_mut(&rule.info().id)
                && rules.bases_of(rule).iter().any(|base| is_lost(&base.info().id))
            {
                state.basis.doubt(self.newest_batch..=self.newest_batch);
                state.older.start_over();
                state.older.forget(&[TimeRange::ALL]);
            }
        }
    }
}
