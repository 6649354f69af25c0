//! One search for a rule's older lines (see `older`).
//!
//! The index has no findings, so the lines go through windows of the search's own, as in a backtest. Whatever reaches
//! the rule there, a line or another counting rule's finding, is moved to its real windows.

use std::time::Duration;

use spoor_model::{TimeRange, Timestamp};

use super::Correlator;
use super::basis::add_time;
use super::event::{Event, LinePlace, Origin, Progress};
use super::observing::Observed;
use super::ranges::{joined, widened, without};
use super::state::RuleState;
use super::verdict::Verdict;
use crate::{RuleSet, Tally};

/// How long after a failure a search is made again.
const AGAIN_AFTER: Duration = Duration::from_secs(120);
/// A window may wait out another's pause and then its own, and must still alert within two minutes.
const AGAIN_FOR_A_SUM: Duration = Duration::from_secs(30);
/// By then the rule has a shard of its own.
const AGAIN_WHEN_CUT_SHORT: Duration = Duration::from_secs(1);

pub struct OlderSearch {
    pub rule: String,
    /// It kept other rules waiting, and has not failed.
    pub was_cut_short: bool,
    /// Its lasting gaps. No verdict waits for those.
    pub unreadable: Vec<TimeRange>,
    /// Of the matches and findings that are wanted.
    wanted: TimeRange,
    /// How far from a finding the lines may lie that bear on it. Zero if none is wanted.
    reach: Duration,
    /// No verdict waits for it.
    is_ahead: bool,
    /// Findings ahead depend on lines that have yet to come, so these times are left for a later search.
    put_off: Vec<TimeRange>,
}

impl OlderSearch {
    /// Of the lines to search for. Its ends may cut a burst, so the findings near them are not wanted.
    pub fn time(&self) -> TimeRange {
        widened(self.wanted, self.reach)
    }

    /// Puts a line in the search's windows.
    pub fn observe(
        &mut self,
        windows: &mut Correlator,
        rules: &RuleSet,
        line: Observed<'_>,
        tallies: Vec<Tally>,
    ) {
        match self.is_ahead && !self.reach.is_zero() {
            true => add_time(&mut self.put_off, widened(TimeRange::at(line.time), self.reach)),
            false => windows.observe(rules, line, tallies, Timestamp::default()),
        }
    }
}

impl Correlator {
    /// The searches to make before new matches are judged, which may or may not be lines that were found before.
    pub fn take_outdated_searches(&mut self) -> Vec<OlderSearch> {
        let mut searches = Vec::new();
        for (id, state) in &mut self.rules {
            for wanted in state.older.take_outdated() {
                let (reach, is_ahead, put_off, was_cut_short, unreadable) = Default::default();
                searches.push(OlderSearch {
                    rule: id.clone(),
                    wanted,
                    reach,
                    is_ahead,
                    put_off,
                    was_cut_short,
                    unreadable,
                });
            }
        }
        searches
    }

    /// The searches to make before the next pass.
    ///
    /// From `date` on there is next to nothing to find, so that is searched too, and few later windows need a search.
    pub fn take_wanted_searches(&mut self, rules: &RuleSet, date: Timestamp) -> Vec<OlderSearch> {
        let mut searches = Vec::new();
        // A large group that is being scanned would not see what is found.
        for (id, state) in
            self.rules.iter_mut().filter(|(_, it)| it.older.wants_a_search() && it.large.is_none())
        {
            let (older, reach) =
                (&mut state.older, rules.get(id).map(|it| rules.input_reach(it)).unwrap_or_default());
            let mut times = std::mem::take(&mut older.wanted);
            // Where a search starts decides how a long burst falls into findings, so those are not sought in slices.
            if reach.is_zero() {
                times =
                    joined(times.iter().flat_map(|time| older.unknown.iter().map(|it| it.intersect(*time))));
            }
            let ahead = older.look_ahead(date.plus(reach)).map(|time| (time, true));
            for (wanted, is_ahead) in times.into_iter().map(|time| (time, false)).chain(ahead) {
                let (put_off, was_cut_short, unreadable) = Default::default();
                searches.push(OlderSearch {
                    rule: id.clone(),
                    wanted,
                    reach,
                    is_ahead,
                    put_off,
                    was_cut_short,
                    unreadable,
                });
            }
        }
        searches
    }

    /// The search's windows, and their rules. Once they have all the lines, judge them as of the end of time.
    pub fn windows_for(&self, search: &OlderSearch, rules: &RuleSet) -> (Self, RuleSet) {
        let rules = rules.counting_only(|id| id == search.rule);
        let mut windows = Self { scope: self.scope.clone(), ..Self::default() };
        windows.follow_rules(&rules, 0);
        for (id, state) in &mut windows.rules {
            state.older.found = (*id == search.rule).then(Vec::new);
            // A pass that makes room must not judge a sum on part of its lines.
            if rules.counting(id).is_some_and(|(_, rule)| rule.can_be_undone()) {
                (state.older.unknown, state.older.retry_at) = (vec![TimeRange::ALL], Some(Timestamp::MAX));
            }
        }
        (windows, rules)
    }

    /// Takes what has reached the rule in the search's `windows`. It may be given the same by another search.
    pub fn take_found(&mut self, search: &OlderSearch, windows: &mut Self, rules: &RuleSet, now: Timestamp) {
        let found = windows.rules.get_mut(&search.rule).and_then(|state| state.older.found.as_mut());
        let found = found.into_iter().flat_map(|it| it.drain(..));
        let found = found.filter(|(_, it)| it.origin != Origin::Finding || !search.reach.is_zero());
        let entry = self.rules.get(&search.rule).map_or(0, |state| state.older.course.searches + 1);
        let section = rules.life(&search.rule).and_then(|it| it.refiltered).map_or(0, |it| it.hash);
        for (tally, event) in found.filter(|(_, it)| search.wanted.contains(it.time)) {
            let (origin, text) = match event.origin {
                Origin::Finding => (Origin::SearchedFinding, Default::default()),
                _ => (Origin::Searched, event.text),
            };
            let line = LinePlace { batch: self.newest_batch, section, entry };
            // What a search finds has a window judged again only if it moves its start.
            self.add(
                rules,
                tally,
                Event { origin, text, line, progress: Progress::Judged, arrived: now, ..event },
                false,
            );
        }
    }

    /// Whether its window may have older lines that could not be read.
    pub fn may_lack_lines_of(&self, verdict: &Verdict, rules: &RuleSet) -> bool {
        let rule = self.rules.get(verdict.rule_id()).zip(rules.counting(verdict.rule_id()));
        rule.is_some_and(|(state, (_, rule))| {
            state.older.has_unreadable_lines(widened(verdict.window.time, rule.span))
        })
    }

    /// Ends a search, of which `gaps` could not be read.
    pub fn note_searched(
        &mut self,
        rules: &RuleSet,
        search: OlderSearch,
        gaps: Vec<TimeRange>,
        now: Timestamp,
    ) {
        let Some(RuleState { older, .. }) = self.rules.get_mut(&search.rule) else { return };
        // One missing line can change any later finding.
        let gaps =
            if gaps.is_empty() || search.reach.is_zero() { joined(gaps) } else { vec![TimeRange::ALL] };
        let unread = joined(gaps.iter().map(|it| it.intersect(search.wanted)));
        // Part of some equal lines may have taken the place of them all.
        older.forget(&unread);
        let lasting_gaps = joined(search.unreadable.into_iter().map(|it| widened(it, search.reach)));
        older.note_searched(without(search.wanted, &joined([gaps, search.put_off].concat())), &lasting_gaps);
        let is_sum = rules.counting(&search.rule).is_some_and(|(_, rule)| rule.is_threshold());
        for time in unread.into_iter().filter(|_| !search.is_ahead) {
            let pause = match is_sum {
                _ if search.was_cut_short => AGAIN_WHEN_CUT_SHORT,
                true if older.note_failure(time) => AGAIN_FOR_A_SUM,
                true => continue,
                false => AGAIN_AFTER,
            };
            older.retry_at = Some(now.plus(pause));
        }
    }
}
