//! Lines that were indexed before their rule was saved, in a live window that is about to alert.
//!
//! "Fewer than three" may be false with them, and a live verdict cannot wait for someone to index them again. So the
//! caller searches for them. The search also finds the lines that the rule has been shown, and each counts once.
//!
//! No search gives another counting rule's findings. A rule that reads those withholds its verdicts at the times of
//! older lines, and learns which lie ahead from one *survey*, as soon as the files from before its save are indexed.

use std::collections::HashMap;

use serde::{Deserialize, Serialize};
use spoor_model::{TimeRange, Timestamp};

use super::Correlator;
use super::basis::add_time;
use super::event::{Event, Origin};
use super::ranges::{joined, overlaps, without};

/// One rule's searches. A rebuild loses what they found, and so must make them again.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Older {
    searched: Vec<TimeRange>,
    has_tried: bool,
    /// By the stopwatch.
    pub survey_at: Option<Timestamp>,
    /// By the stopwatch, after a search that failed. Until then, verdicts that need one are withheld.
    retry_at: Option<Timestamp>,
    /// The times of the older lines, less those searched.
    #[serde(skip)]
    unknown: Vec<TimeRange>,
    #[serde(skip)]
    is_searchable: bool,
    #[serde(skip)]
    wanted: Vec<TimeRange>,
}

/// The times of the lines that a live window may lack.
pub struct OlderLines {
    pub times: Vec<TimeRange>,
    pub is_searchable: bool,
    pub to_survey: Option<TimeRange>,
}

#[derive(PartialEq)]
pub enum Knowledge {
    Whole,
    /// The rest is wanted now.
    Coming,
    Lacking,
}

impl Older {
    pub fn has_searched(&self) -> bool {
        self.has_tried
    }

    pub fn is_searchable(&self) -> bool {
        self.is_searchable
    }

    pub fn wants_a_search(&self) -> bool {
        !self.wanted.is_empty()
    }

    pub fn is_retry_due(&self, now: Timestamp) -> bool {
        self.retry_at.is_some_and(|due| due <= now)
    }

    /// Whether the verdicts that a failed search withheld are to be looked at again.
    pub fn follow(&mut self, lines: &OlderLines, now: Timestamp, complete_at: Option<Timestamp>) -> bool {
        self.unknown = lines.times.iter().flat_map(|time| without(*time, &self.searched)).collect();
        self.is_searchable = lines.is_searchable;
        self.survey_at = lines.to_survey.map(|_| self.survey_at.max(self.retry_at).unwrap_or(now));
        let survey = lines.to_survey.filter(|_| self.survey_at <= complete_at);
        survey.into_iter().for_each(|time| self.wanted = vec![time]);
        self.retry_at.take_if(|due| *due <= now).is_some() || survey.is_some()
    }

    pub fn ask(&mut self, time: TimeRange) -> Knowledge {
        if !overlaps(&self.unknown, time) {
            Knowledge::Whole
        } else if self.is_searchable && self.retry_at.is_none() {
            add_time(&mut self.wanted, time);
            Knowledge::Coming
        } else if !self.is_searchable && !self.wanted.is_empty() {
            Knowledge::Coming
        } else {
            Knowledge::Lacking
        }
    }
}

/// Leaves out each line that a search found and that was also recorded, one for one.
pub fn without_twins(events: &[Event]) -> Vec<&Event> {
    let line = |it: &Event| (it.source, it.time, it.text, it.value);
    let searched = events.iter().filter(|it| it.origin == Origin::Searched);
    let mut twins = HashMap::<_, usize>::from_iter(searched.map(|it| (line(it), 0)));
    for event in events.iter().filter(|it| it.origin == Origin::Recorded) {
        if let Some(count) = twins.get_mut(&line(event)) {
            *count += 1;
        }
    }
    let mut has_twin = |it: &Event| twins.get_mut(&line(it)).filter(|left| **left > 0).map(|left| *left -= 1);
    events.iter().filter(|it| it.origin != Origin::Searched || has_twin(it).is_none()).collect()
}

impl Correlator {
    /// Each rule whose matches are to be searched for before the next pass, with their times.
    ///
    /// From `date` on there is next to nothing to find, so that is searched too, and no later window needs a search.
    pub fn take_wanted_searches(&mut self, date: Timestamp) -> Vec<(String, Vec<TimeRange>)> {
        let wanting = self.rules.iter_mut().filter(|(_, state)| !state.older.wanted.is_empty());
        let search = |older: &mut Older| {
            if !older.is_searchable {
                return std::mem::take(&mut older.wanted);
            }
            let wanted = older.wanted.drain(..).chain([TimeRange { from: date, to: Timestamp::MAX }]);
            joined(wanted.flat_map(|time| older.unknown.iter().map(move |it| it.intersect(time))))
        };
        wanting.map(|(id, state)| (id.clone(), search(&mut state.older))).collect()
    }

    /// Ends a search of `time`, of which `gaps` could not be read.
    pub fn note_searched(&mut self, rule: &str, time: TimeRange, gaps: Vec<TimeRange>, retry_at: Timestamp) {
        let Some(state) = self.rules.get_mut(rule) else { return };
        let (older, gaps) = (&mut state.older, joined(gaps));
        if !older.is_searchable {
            let ahead = &mut state.basis.lines_ahead;
            ahead.is_known = !without(time, &gaps).is_empty();
            match ahead.is_known {
                true => gaps.into_iter().for_each(|gap| ahead.add(gap)),
                false => older.retry_at = Some(retry_at),
            }
            return;
        }
        older.searched = joined(without(time, &gaps).into_iter().chain(older.searched.drain(..)));
        older.retry_at = overlaps(&gaps, time).then_some(retry_at).or(older.retry_at);
        older.has_tried = true;
    }
}
