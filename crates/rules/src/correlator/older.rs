//! Lines that were indexed before their rule was saved, in a window that is about to alert.
//!
//! "Fewer than three" may be false with them, and so may a sum, and a live verdict cannot wait for someone to index them
//! again. So the caller searches for them (see `searching`). That also finds what the rule has been shown, and each
//! line or finding counts once. So nothing has to tell which lines are the older ones.
//!
//! That pairing is exact only if the search is later than the match. So a new match at a time at which lines were found
//! has that time searched again, and of equal lines only the latest search's count.

use std::collections::{BTreeMap, HashMap};
use std::hash::Hash;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use spoor_model::{TimeRange, Timestamp};

use super::basis::add_time;
use super::event::{Event, Origin};
use super::ranges::{joined, overlaps, without};
use crate::Tally;

/// One rule's searches. A rebuild loses what they found, and so must make them again.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Older {
    searched: Vec<TimeRange>,
    /// Searched too, but with a lasting gap. Whoever takes over searches these again, and so finds that out.
    #[serde(skip)]
    unreadable: Vec<TimeRange>,
    #[serde(skip)]
    pub course: Course,
    /// Covers the matches that have come at those times since.
    #[serde(skip)]
    outdated: Vec<TimeRange>,
    has_tried: bool,
    /// Only nodes of format 4 read it.
    survey_at: Option<Timestamp>,
    /// By the stopwatch, after a search that failed. Until then, verdicts that need one are withheld.
    pub retry_at: Option<Timestamp>,
    /// No later round could judge its sums under the same rule.
    #[serde(skip)]
    pub is_last_search: bool,
    /// The times on which the older lines bear, less those searched.
    #[serde(skip)]
    pub unknown: Vec<TimeRange>,
    #[serde(skip)]
    pub wanted: Vec<TimeRange>,
    /// In the windows of a search for this rule: what it would have counted.
    #[serde(skip)]
    pub found: Option<Vec<(Tally, Event)>>,
}

/// What is stored of the searches in the [`super::Appendix`]. Without it they are made again.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Course {
    /// How many have ended. What one finds has no place in a batch, and has the search's number as its `entry`.
    pub searches: u32,
    /// Covers every line that they found.
    found_times: Vec<TimeRange>,
    has_looked_ahead: bool,
    files: OlderFiles,
    /// Of a sum: the times whose last search failed.
    failed: Vec<TimeRange>,
    /// The windows that start earlier were withheld for denied files when the rule last judged.
    pub denied_until: Option<Timestamp>,
}

/// Those that were being indexed when the rule was saved. It is not shown them, and a search may be too early for them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
enum OlderFiles {
    #[default]
    Unknown,
    /// By the stopwatch.
    LandedBy(Timestamp),
    Indexed,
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

    pub fn wants_a_search(&self) -> bool {
        !self.wanted.is_empty()
    }

    /// For a sum, whose search of these times has failed. Gives whether any are worth another.
    ///
    /// Lines may be unreadable for good, and to wait for them would lose true alerts. So a time that fails twice is
    /// done without for this round.
    pub fn note_failure(&mut self, time: TimeRange) -> bool {
        let failed_before =
            if self.is_last_search { vec![TimeRange::ALL] } else { self.course.failed.clone() };
        let given_up = joined(failed_before.iter().map(|it| it.intersect(time)));
        self.unknown = self.unknown.iter().flat_map(|it| without(*it, &given_up)).collect();
        add_time(&mut self.course.failed, time);
        !without(time, &given_up).is_empty()
    }

    pub fn is_retry_due(&self, now: Timestamp) -> bool {
        self.retry_at.is_some_and(|due| due <= now)
    }

    /// For a rule that has missed lines since its searches, as a disabled one does.
    pub fn start_over(&mut self) {
        (self.searched, self.unreadable, self.course.has_looked_ahead, self.course.files) =
            Default::default();
    }

    /// Until the older files are all indexed, a search serves one round.
    pub fn begin_round(&mut self, now: Timestamp, complete_at: Timestamp) {
        let landed_by = match self.course.files {
            OlderFiles::Unknown => now,
            OlderFiles::LandedBy(time) => time,
            OlderFiles::Indexed => return,
        };
        self.start_over();
        self.course.files =
            if landed_by < complete_at { OlderFiles::Indexed } else { OlderFiles::LandedBy(landed_by) };
    }

    pub fn follow(&mut self, times: &[TimeRange]) {
        let done = joined(self.searched.iter().chain(&self.unreadable).copied());
        self.unknown = times.iter().flat_map(|time| without(*time, &done)).collect();
    }

    pub fn ask(&mut self, time: TimeRange) -> Knowledge {
        if !overlaps(&self.unknown, time) {
            Knowledge::Whole
        } else if self.retry_at.is_none() {
            add_time(&mut self.wanted, time);
            self.has_tried = true;
            Knowledge::Coming
        } else {
            Knowledge::Lacking
        }
    }

    /// What is unknown from `date` on, the first time that it is asked.
    pub fn look_ahead(&mut self, date: Timestamp) -> Option<TimeRange> {
        let ahead = TimeRange { from: date, to: self.unknown.last()?.to };
        (!std::mem::replace(&mut self.course.has_looked_ahead, true) && !ahead.is_empty()).then_some(ahead)
    }

    pub fn note_line(&mut self, event: &Event) {
        // A large window must look for its twin, as for that of a line that a search found.
        self.has_tried |= event.lost_batches().is_some();
        match event.origin {
            Origin::Searched => cover(&mut self.course.found_times, event.time),
            Origin::Recorded if overlaps(&self.course.found_times, TimeRange::at(event.time)) => {
                cover(&mut self.outdated, event.time);
            }
            _ => {}
        }
    }

    /// The times to search again now. While searches fail they only become unknown.
    pub fn take_outdated(&mut self) -> Vec<TimeRange> {
        let times = std::mem::take(&mut self.outdated);
        self.forget(&times);
        if self.retry_at.is_none() { times } else { Vec::new() }
    }

    pub fn forget(&mut self, times: &[TimeRange]) {
        if !times.is_empty() {
            self.searched = self.searched.iter().flat_map(|it| without(*it, times)).collect();
            self.unreadable = self.unreadable.iter().flat_map(|it| without(*it, times)).collect();
            self.unknown = joined(self.unknown.iter().chain(times).copied());
        }
    }

    pub fn has_unreadable_lines(&self, time: TimeRange) -> bool {
        overlaps(&self.unreadable, time)
    }

    pub fn note_searched(&mut self, times: Vec<TimeRange>, lasting_gaps: &[TimeRange]) {
        self.course.searches += 1;
        self.course.failed = self.course.failed.iter().flat_map(|it| without(*it, &times)).collect();
        let unreadable = times.iter().flat_map(|time| lasting_gaps.iter().map(|gap| gap.intersect(*time)));
        self.unreadable = joined(unreadable.chain(self.unreadable.drain(..)));
        let whole = times.iter().flat_map(|time| without(*time, lasting_gaps));
        self.searched = joined(whole.chain(self.searched.drain(..)));
        let unknown = std::mem::take(&mut self.unknown);
        self.follow(&unknown);
    }
}

/// Past the limit, the two nearest ranges become one. That can only cost a search.
fn cover(times: &mut Vec<TimeRange>, time: Timestamp) {
    const MOST_RANGES: usize = 16;
    if overlaps(times, TimeRange::at(time)) {
        return;
    }
    times.insert(times.partition_point(|it| it.from < time), TimeRange::at(time));
    if times.len() > MOST_RANGES
        && let Some(at) = (1..times.len()).min_by_key(|at| times[*at].from.since(times[at - 1].to))
    {
        times[at - 1].to = times.remove(at).to;
    }
}

/// What equal lines share. A file may have another name, and a line another number, each time that it is found.
pub fn line(event: &Event) -> impl Hash + Eq + use<> {
    (event.source, event.time, event.text, event.value)
}

/// A search finds all of some equal lines, so it takes the place of every earlier one that found any.
pub fn drop_found_again(events: &mut Vec<Event>) {
    let mut latest = HashMap::new();
    for event in events.iter().filter(|it| it.origin == Origin::Searched) {
        let search = latest.entry(line(event)).or_insert(0);
        *search = event.line.entry.max(*search);
    }
    if !latest.is_empty() {
        events.retain(|it| it.origin != Origin::Searched || latest[&line(it)] == it.line.entry);
    }
}

/// Leaves out each line or finding that a search found and that the rule also has, one for one. `spans` are the inputs'.
pub fn without_twins<'a>(events: &'a [Event], spans: &[Duration]) -> Vec<&'a Event> {
    let searched = events.iter().filter(|it| it.origin == Origin::Searched);
    let mut twins = HashMap::<_, usize>::from_iter(searched.map(|it| (line(it), 0)));
    for event in events.iter().filter(|it| it.origin == Origin::Recorded) {
        if let Some(count) = twins.get_mut(&line(event)) {
            *count += 1;
        }
    }
    let mut has_twin = |it: &Event| twins.get_mut(&line(it)).filter(|left| **left > 0).map(|left| *left -= 1);
    let findings = pair_findings(events, spans);
    let counts = |(at, event): &(usize, &Event)| match event.origin {
        Origin::Searched => has_twin(event).is_none(),
        Origin::SearchedFinding => findings.get(at) == Some(&None),
        _ => true,
    };
    events.iter().enumerate().filter(counts).map(|(_, event)| event).collect()
}

/// The position of each finding that a search gave, and of the rule's own for that burst. Two are of one burst if either
/// would have muted the other.
pub fn pair_findings(events: &[Event], spans: &[Duration]) -> BTreeMap<usize, Option<usize>> {
    let of = |origin| {
        let all = events.iter().enumerate().filter(move |(_, it)| it.origin == origin);
        all.map(|(at, it)| (((it.input, it.file, it.value), Timestamp(it.record as i64)), at))
    };
    let (searched, mut pairs) = (BTreeMap::from_iter(of(Origin::SearchedFinding)), BTreeMap::new());
    if searched.is_empty() {
        return pairs;
    }
    let (mut own, mut muted_through) = (BTreeMap::from_iter(of(Origin::Finding)), None);
    for ((group @ (input, ..), start), at) in searched {
        if Some((group, start)) <= muted_through {
            continue;
        }
        let span = spans.get(usize::from(input)).copied().unwrap_or_default();
        muted_through = Some((group, start.plus(span)));
        let twin = own.range((group, start.minus(span))..=(group, start.plus(span))).next().map(|it| *it.0);
        pairs.insert(at, twin.and_then(|it| own.remove(&it)));
    }
    pairs
}
