//! Puts each match in the groups that its tallies name. Nothing is judged until the next pass.

use spoor_model::{SourceId, Timestamp};

use super::Correlator;
use super::event::{Event, Kind, LinePlace, Progress, file_hash, text_hash, with_log_name};
use super::pending::Addition;
use super::state::RuleState;
use crate::counting::Reading;
use crate::{Rereading, RuleSet, Tally};

/// A recorded match.
#[derive(Clone, Copy)]
pub struct Observed<'a> {
    pub line: LinePlace,
    pub source: SourceId,
    pub file: &'a str,
    pub record: u64,
    pub text: &'a str,
    pub time: Timestamp,
    pub historical: bool,
}

/// How a match comes to be observed.
#[derive(Clone, Copy, PartialEq)]
pub enum Intake {
    New,
    Replayed,
}

impl Correlator {
    /// Takes one recorded match, once, in any order of event time. `now` is no earlier than it was recorded.
    pub fn observe(&mut self, rules: &RuleSet, matched: Observed<'_>, tallies: Vec<Tally>, now: Timestamp) {
        self.take(rules, matched, tallies, now, Intake::New);
    }

    pub(super) fn take(
        &mut self,
        rules: &RuleSet,
        matched: Observed<'_>,
        tallies: Vec<Tally>,
        now: Timestamp,
        intake: Intake,
    ) {
        let Observed { line, source, file, record, text, time, historical } = matched;
        self.newest_batch = self.newest_batch.max(line.batch);
        let may_be_copy = !historical && self.sources.is_successor(source);
        for tally in tallies {
            if !self.scope.has(&tally.rule, &tally.group) || self.spared.contains(&tally.rule) {
                continue;
            }
            let hash = file_hash(source, file, tally.generation);
            let event = Event {
                source: Some(source),
                line,
                file: if may_be_copy { with_log_name(hash, file) } else { hash },
                text: text_hash(text),
                record,
                kind: Kind::of(historical),
                is_time_guessed: tally.is_time_guessed,
                ..Event::new(time, now)
            };
            self.add(rules, tally, event, intake == Intake::Replayed);
        }
    }

    pub(super) fn add(&mut self, rules: &RuleSet, tally: Tally, mut event: Event, is_replay: bool) {
        if let Some(found) = self.rules.get_mut(&tally.rule).and_then(|state| state.older.found.as_mut()) {
            return found.push((tally, event));
        }
        let Tally { rule, shape, input, group, readings, measured, is_repeat, rereading, .. } = tally;
        match rereading.map(|it| *it) {
            Some(Rereading::NewReading) => event.is_newly_read = true,
            Some(Rereading::InPlaceOf(batches)) => event.set_lost_batches(Some(batches)),
            None => {}
        }
        let Some((shape, counting)) = rules.counting_of(&rule, shape).and(rules.counting(&rule)) else {
            return;
        };
        let may_join = !self.scope.keeps_spellings_apart;
        if counting.is_joint(&group) && !may_join {
            return;
        }
        self.oldest_batch = self.oldest_batch.into_iter().chain([event.line.batch]).min();
        let unjudged_from =
            self.recording.as_ref().filter(|_| is_replay).and_then(|it| it.unjudged_from.get(&rule));
        let state = self.rules.entry(rule).or_insert_with(|| RuleState::new(shape));
        if state.basis.shape != shape {
            (*state, self.stored.has_same_rules) = (RuleState::new(shape), false);
        }
        state.older.note_line(&event);
        if is_replay && !counting.is_threshold() && event.line.batch < state.basis.judged_before {
            event.progress = Progress::Replayed;
        }
        if unjudged_from.is_some_and(|first| *first <= event.line.batch) {
            (event.progress, state.older.retry_at) = (Progress::Withheld, Some(Timestamp::MIN));
        }
        let (before, values) = (state.bytes(), measured.values(counting.measure).into_iter());
        let events = values.map(|(value, exact)| Event { input, value, ..event.clone() }.with_exact(exact));
        let is_joined = may_join && state.has_joint_group(counting, &group);
        if readings.is_none() && state.basis.last_reading == Reading::default() && !is_joined {
            state.groups.push(group, events);
        } else {
            let (events, joins) = (events.collect(), may_join && (!is_repeat || counting.is_joint(&group)));
            state.add_under_readings(counting, Addition { key: group, readings, events, joins });
        }
        let grown = state.bytes() - before;
        state.unjudged_bytes += grown;
        self.grown += grown;
    }
}
