//! One pass over all counting rules, each after those that it reads, which hand it their findings as matches.

use std::collections::BTreeMap;
use std::time::Duration;

use spoor_model::{TimeRange, Timestamp};

use super::Correlator;
use super::bounds::Threshold;
use super::event::{Event, Kind, Origin};
use super::group::Finding;
use super::horizon::Horizon;
use super::judge::Session;
use super::ranges::{joined, through, widened};
use super::state::Findings;
use super::verdict::{Verdict, Window};
use super::waiting::delay_of;
use crate::counting::{Counting, Feed, READING, Reading, SomeReadings, stable_hash, value_in_key};
use crate::{Rule, RuleSet};

/// What the findings of one pass may take in the rules that read them.
const PASSED_ON_BYTES: usize = 64 << 20;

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
        self.judge(rules, horizon, false)
    }

    pub(super) fn judge(&mut self, rules: &RuleSet, horizon: &Horizon, is_replay: bool) -> Vec<Verdict> {
        // What such a rule misses now would be taken for none once it is enabled again.
        self.doubt_where(rules, |rule| {
            !rule.is_enabled() || rules.bases_of(rule).iter().all(|base| !base.is_enabled())
        });
        let mut verdicts = Vec::new();
        let mut inputs = BTreeMap::<&str, Inputs>::new();
        let input_delay = input_delays(rules);
        let links: usize = rules.counting_in_order().map(|(_, _, output)| output.feeds.len()).sum();
        let room = PASSED_ON_BYTES.div_ceil(links.max(1));
        (self.grown, self.is_unfinished) = (0, false);
        for (rule, counting, output) in rules.counting_in_order() {
            let info = rule.info();
            let Inputs { missing, is_unfinished } = inputs.remove(&*info.id).unwrap_or_default();
            let mut missing = joined(missing.into_iter().chain(horizon.unsearched.iter().copied()));
            let (mut found, mut last_reading, mut unrepeated) =
                (Findings::default(), Reading::default(), None);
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
                        at: horizon.at,
                        input_reach: rules.input_reach(rule),
                        missing: &missing,
                        is_replay,
                        is_enabled: rule.is_enabled(),
                        sources: &self.sources,
                        input_spans: &rules.input_spans(rule),
                        room,
                        largest_group: horizon.largest_group,
                    });
                }
                // Those windows closed before the copy had a reader.
                let copied_at = state.basis.copied_at;
                found.alerts.retain(|(_, it)| !it.is_replayed || Some(it.shown.line.batch) >= copied_at);
                last_reading = state.basis.last_reading;
                if last_reading != Reading::default() {
                    // A pass at the beginning of time only makes room.
                    let is_last = !is_unfinished && !found.is_unfinished && horizon.at > Timestamp::MIN;
                    unrepeated = Some(state.without_repeats(counting, &found.alerts, is_last));
                }
                missing.extend(&state.basis.expired.times);
            }
            self.is_unfinished |= found.is_unfinished;
            for feed in &output.feeds {
                let reader = inputs.entry(&feed.rule).or_default();
                let lacks = missing.iter().map(|time| widened(*time, counting.span));
                reader.missing = joined(lacks.chain(std::mem::take(&mut reader.missing)));
                reader.is_unfinished |= is_unfinished || found.is_unfinished;
                let is_of_moments = feed.measure.is_temporal() && counting.is_threshold();
                let (findings, last_reading) = match &unrepeated {
                    _ if is_of_moments => (&found.moments, last_reading),
                    Some(alerts) if feed.gains_by_any_line() => (alerts, Reading::default()),
                    _ => (&found.alerts, last_reading),
                };
                for (key, finding) in findings {
                    self.pass_on(rules, (counting, key, last_reading), finding, feed, is_replay);
                }
            }
            let is_news = |(_, finding): &(_, Finding)| output.alerts && !finding.is_replayed;
            for (key, finding) in unrepeated.unwrap_or(found.alerts).into_iter().filter(is_news) {
                let Finding { shown, value, first, last, sources, times_guessed, .. } = finding;
                let group = counting.group_by.iter().cloned().chain([READING.to_owned()]).zip(key).collect();
                verdicts.push(Verdict {
                    line: shown.line,
                    rule: info.clone(),
                    historical: shown.kind == Kind::Historical,
                    window: Window { group, value, time: through(first, last) },
                    sources,
                    times_guessed,
                    is_derived: shown.origin == Origin::Finding,
                });
            }
        }
        verdicts
    }

    /// Makes a finding of a group of the rule `inner` a match of the rule that reads it. That keeps the readings up to
    /// `last` apart.
    fn pass_on(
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
        if last != Reading::default() {
            let own = last.and_earlier().filter(|it| it.key(values) == key).collect();
            tally.readings = Some(Box::new(SomeReadings { last, own }));
        }
        let Finding { shown, sources, .. } = finding;
        let mut event = Event {
            source: sources.as_ref().filter(|all| all.len() == 1).and_then(|all| all.first().copied()),
            line: shown.line,
            file: shown.file,
            record: shown.record,
            kind: shown.kind,
            origin: Origin::Finding,
            is_time_guessed: finding.times_guessed,
            ..Event::new(finding.last, finding.at)
        };
        if !feed.measure.is_temporal() {
            (event.file, event.record) = (stable_hash(&values), finding.first.0 as u64);
        }
        self.add(rules, tally, event, is_replay || finding.is_replayed);
    }

    /// Whether a verdict that was withheld can be given, now that its rule has read more of the older lines.
    pub fn has_caught_up(&self, rules: &RuleSet, horizon: &Horizon) -> bool {
        self.rules.iter().filter(|(_, state)| state.withheld() > 0).any(|(id, state)| {
            let unread = rules.get(id).and_then(|rule| horizon.unread(rules, rule, &state.basis));
            unread.is_some_and(|(unread, _)| {
                state.has_read_more(&unread) || state.older.is_retry_due(horizon.at)
            })
        })
    }

    /// Matches of some rules were lost unread, and may have belonged in any window of theirs that waits to close.
    pub fn doubt_waiting(&mut self, rules: &RuleSet, is_lost: impl Fn(&str) -> bool) {
        self.doubt_where(rules, |rule| rules.bases_of(rule).iter().any(|base| is_lost(&base.info().id)));
    }

    fn doubt_where(&mut self, rules: &RuleSet, is_hit: impl Fn(&Rule) -> bool) {
        for (rule, ..) in rules.counting_in_order().filter(|(rule, it, _)| !it.is_threshold() && is_hit(rule))
        {
            if let Some(state) = self.rules.get_mut(&rule.info().id) {
                state.doubt_waiting(self.newest_batch);
            }
        }
    }
}
