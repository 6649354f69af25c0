//! Puts each match in the groups that its tallies name. Nothing is judged until the next pass.

use spoor_model::{SourceId, TimeRange, Timestamp};

use super::Correlator;
use super::event::{Event, Kind, LinePlace, Origin, Progress, file_hash, text_hash};
use super::pending::Addition;
use super::state::RuleState;
use crate::counting::Reading;
use crate::{RuleSet, Tally};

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
    Searched,
}

impl Correlator {
    /// Takes one recorded match, once, in any order of event time. `now` is no earlier than it was recorded.
    pub fn observe(&mut self, rules: &RuleSet, matched: Observed<'_>, tallies: Vec<Tally>, now: Timestamp) {
        self.take(rules, matched, tallies, now, Intake::New);
    }

    /// Takes a line that a search for this rule's older lines found. It may be given more than once.
    pub fn observe_searched(
        &mut self,
        rules: &RuleSet,
        rule: &str,
        mut found: Observed<'_>,
        tallies: Vec<Tally>,
        now: Timestamp,
    ) {
        if let Some(state) = self.rules.get_mut(rule).filter(|state| !state.older.is_searchable()) {
            return state.basis.lines_ahead.add(TimeRange::at(found.time));
        }
        found.line.batch = self.newest_batch;
        self.take(rules, found, tallies, now, Intake::Searched);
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
        // What a search finds has a window judged again only if it moves its start.
        let (origin, progress) = match intake {
            Intake::Searched => (Origin::Searched, Progress::Judged),
            Intake::New | Intake::Replayed => (Origin::Recorded, Progress::Fresh),
        };
        for tally in tallies {
            if !self.scope.has(&tally.rule, &tally.group) {
                continue;
            }
            let event = Event {
                source: Some(source),
                line,
                file: file_hash(source, file, tally.generation),
                text: text_hash(text),
                record,
                kind: Kind::of(historical),
                is_time_guessed: tally.is_time_guessed,
                origin,
                progress,
                ..Event::new(time, now)
            };
            self.add(rules, tally, event, intake == Intake::Replayed);
        }
    }

    pub(super) fn add(&mut self, rules: &RuleSet, tally: Tally, mut event: Event, is_replay: bool) {
        let Tally { rule, shape, input, group, readings, measured, .. } = tally;
        let Some(counting) = rules.counting_of(&rule, shape) else { return };
        self.oldest_batch = self.oldest_batch.into_iter().chain([event.line.batch]).min();
        let state = self.rules.entry(rule).or_insert_with(|| RuleState::new(shape));
        if state.basis.shape != shape {
            (*state, self.stored.has_same_rules) = (RuleState::new(shape), false);
        }
        if is_replay && !counting.is_threshold() {
            event.is_doubted |= state.basis.doubted_batches.iter().any(|it| it.contains(&event.line.batch));
            if event.line.batch < state.basis.judged_before {
                event.progress = Progress::Replayed;
            }
        }
        let (before, values) = (state.bytes(), measured.values(counting.measure).into_iter());
        let events =
            values.map(|(value, exact)| Event { input, value, exact: exact.map(Box::new), ..event.clone() });
        if readings.is_none() && state.basis.last_reading == Reading::default() {
            state.groups.push(group, events);
        } else {
            state
                .add_under_readings(counting, Addition { values: group, readings, events: events.collect() });
        }
        let grown = state.bytes() - before;
        state.unjudged_bytes += grown;
        self.grown += grown;
    }
}
