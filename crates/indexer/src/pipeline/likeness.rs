//! What a new text is to an old one of its name, by the old lines and times that it has. Policy with no I/O.

use std::collections::HashSet;
use std::time::Duration;

use spoor_catalog::{LinePrint, Sketch};
use spoor_model::TimeRange;

use super::sketching::{Found, SPREAD_LINES, Within, rank};

/// A line may be written this long after the time that it states, such as the start of a request.
pub(super) const DISORDER: Duration = Duration::from_mins(5);

/// What reading a version has shown of its lines.
#[derive(Clone)]
pub(super) struct Seen {
    /// Of the records that state their own time.
    pub stated: TimeRange,
    /// The same without the few that lie far from the rest.
    pub usual: TimeRange,
    pub records: u64,
    pub sketch: Sketch,
    pub found: Found,
}

impl Default for Seen {
    fn default() -> Self {
        let (records, sketch, found) = Default::default();
        Self { stated: TimeRange::EMPTY, usual: TimeRange::EMPTY, records, sketch, found }
    }
}

pub(super) struct Likeness<'a> {
    pub old: Sketch,
    /// Of the old records that state their own time.
    pub stated: TimeRange,
    /// False if the sketch is made up, so that the new text may have any of the old lines.
    pub knows_lines: bool,
    /// The old text is the one that the new text overwrites, and not an earlier one.
    pub is_last: bool,
    /// It is also to be compared with its copy, line by line.
    pub is_checked: bool,
    /// The times of a still earlier text, if the new one starts with that again.
    pub restored: Option<TimeRange>,
    pub new: &'a Seen,
}

/// For a text of which only the range is known. No line is like these.
pub(super) fn even_sketch(stated: TimeRange, dated: u64) -> Sketch {
    if stated.is_empty() {
        return Sketch::default();
    }
    let step = stated.to.since(stated.from) / (2 * SPREAD_LINES as u32);
    let line = |steps: u32| LinePrint { time: stated.from.plus(step * steps), text: 0 };
    let spread = (0..SPREAD_LINES as u32).map(|at| line(2 * at + 1)).collect();
    let (first, last) = (line(0), line(2 * SPREAD_LINES as u32));
    Sketch { records: dated, dated, sum: 0, first, last, before_last: last, spread, latest: Vec::new() }
}

fn is_half(lines: &[LinePrint], is_counted: impl Fn(LinePrint) -> bool) -> bool {
    2 * lines.iter().filter(|line| is_counted(**line)).count() >= lines.len().max(1)
}

impl Likeness<'_> {
    fn holds(&self, line: LinePrint) -> bool {
        self.new.found.lines.contains(&line)
    }

    fn lacking(&self) -> impl Iterator<Item = LinePrint> {
        self.old.lines().filter(|line| !self.holds(*line))
    }

    /// A correction mostly leaves a line's time as it was.
    fn has_time_of(&self, line: LinePrint) -> bool {
        self.new.found.times.contains(&line.time)
    }

    /// The new records that lie among the old times.
    pub fn within(&self) -> Within {
        self.new.found.within.get(&self.stated).copied().unwrap_or_default()
    }

    /// Whether its lines of the old period are just the old ones, in any order.
    pub fn has_the_same_lines(&self) -> bool {
        (self.within().count, self.within().sum) == (self.old.dated, self.old.sum)
    }

    fn holds_several(&self) -> bool {
        HashSet::<_>::from_iter(self.old.lines().filter(|line| self.holds(*line))).len() > 1
    }

    /// A line that is said again and again may well be in the next log too, so it takes two, or an end.
    pub fn shares_lines(&self) -> bool {
        self.old.dated > 0
            && (self.holds_several() || self.holds(self.old.first) || self.holds(self.old.last))
    }

    pub fn repeats_the_end(&self) -> bool {
        self.holds(self.old.last) && self.holds_several()
    }

    /// Whether another reading has given the old lines other times.
    pub fn is_redated(&self) -> bool {
        let has_text = |line: LinePrint| self.new.found.texts.contains(&line.text) && !self.holds(line);
        let is_kept = |line: LinePrint| has_text(line) && line != self.old.first;
        is_half(&self.old.spread, has_text) || (has_text(self.old.first) && self.old.lines().any(is_kept))
    }

    pub fn starts_alike(&self) -> bool {
        self.new.records > 0 && self.new.sketch.first == self.old.first
    }

    /// Whether nothing shows that it is not the start of the old text. Its last line may be half of one.
    pub fn is_cut_short(&self) -> bool {
        let (old, new) = (&self.old, &self.new.sketch);
        let highest = old.spread.iter().map(|it| rank(*it)).max();
        let is_foreign = |line: &LinePrint| Some(rank(*line)) < highest && !old.spread.contains(line);
        let end_times = |it: &Sketch| (it.before_last.time, it.last.time);
        // A cut of more than one line may leave the same times at the end.
        let has_the_end = end_times(new) == end_times(old)
            && old.before_last.time < old.last.time
            && new.records + 1 == old.records;
        self.starts_alike()
            && !has_the_end
            && self.new.records < old.records
            && !self.holds(old.last)
            && (!self.holds(old.before_last) || new.last == old.before_last)
            && !new.spread.iter().filter(|line| **line != new.last).any(is_foreign)
    }

    /// Whether it was cut back and has gone on, even if within the last old instant. Corrected lines would be as many,
    /// or lie among the kept ones, or have their old times.
    fn has_regrown(&self) -> bool {
        let Sketch { last, before_last, dated, .. } = self.old;
        let kept_until = self.old.lines().filter(|it| self.holds(*it)).map(|it| it.time).max();
        let lacking = HashSet::<_>::from_iter(self.lacking());
        let end = Vec::from_iter(lacking.iter().copied().filter(|it| Some(it.time) >= kept_until));
        // Kept lines may share the instant of the cut, and new ones the last.
        let cut = end.iter().map(|it| it.time).min();
        // The sample has every line up to the third last, so it shows exactly where a cut of two lies.
        let after = if end.len() == 2 { kept_until } else { cut };
        let between = end.iter().copied().filter(|it| Some(it.time) > after && it.time < last.time);
        // Where an instant has many lines, as many may have come by chance.
        let may_be_chance = cut == kept_until && self.new.stated.to > self.stated.to;
        // Where lines are a little out of order, kept ones may be later than many that were cut.
        let are_only_dropped = self.within().count + lacking.len() as u64 <= dated
            && lacking.iter().all(|it| Some(it.time.plus(DISORDER)) > kept_until);
        !self.holds(last)
            && !self.holds(before_last)
            && (self.within().count != dated || may_be_chance)
            && (3 * end.len() > 2 * lacking.len()
                || (are_only_dropped && self.new.stated.to > self.stated.to))
            && !is_half(&Vec::from_iter(between), |line| self.has_time_of(line))
    }

    /// Whether it lacks an end that is later than all it has of the old period. A restored log may fill a hole, and so
    /// not have fewer lines.
    fn has_gone_back(&self) -> bool {
        let Sketch { last, before_last, .. } = self.old;
        // One last line may just have been misdated.
        self.within().times.to <= last.time.min(before_last.time)
    }

    /// Whether it has dropped the old lines at one end, as a trimmed log or a sliding window does.
    fn is_window(&self) -> bool {
        let (Seen { stated, usual, .. }, Within { count, times, .. }) = (self.new, self.within());
        let lacks_start = self.stated.from < times.from || self.lacking().any(|it| it.time < usual.from);
        let lacks_end = times.to < self.stated.to || self.lacking().any(|it| it.time >= usual.to);
        let has_fewer = count < self.old.dated;
        let is_shorter = self.new.sketch.dated < self.old.dated;
        let has_gone_on =
            stated.to > self.stated.to || self.goes_on_in_the_last_instant() || self.goes_on_late();
        let has_moved_on = has_gone_on && lacks_start && (has_fewer || !self.holds(self.old.first));
        let is_restored =
            self.restored.is_some_and(|it| it.to <= self.old.last.time && !self.holds(self.old.last));
        has_moved_on
            || is_restored
            || (!lacks_start && (is_shorter || has_gone_on) && self.lacks_only_its_first_lines())
            || (!lacks_start && (self.has_gone_back() || self.has_regrown()))
            || (has_fewer && lacks_start != lacks_end)
            || self.is_cut_short()
    }

    /// Where lines are a little out of order, the first need not be the earliest.
    fn lacks_only_its_first_lines(&self) -> bool {
        let (old, new) = (self.old.first.time, self.new.sketch.first.time);
        old != new
            && old.max(new).since(old.min(new)) < DISORDER
            && !self.holds(self.old.first)
            && self.holds(self.old.last)
            && self.lacking().all(|it| it.time <= old.max(new))
    }

    /// The same by times and counts alone.
    fn may_be_window(&self) -> bool {
        let (old, new) = (self.stated, self.new.stated);
        (old.from < new.from && old.to < new.to)
            || (self.within().count < self.old.records && !self.within().times.covers(old))
    }

    fn goes_on_in_the_last_instant(&self) -> bool {
        let (old, new) = (self.old.last, self.new.sketch.last);
        self.holds(old) && new != old && new.time == old.time
    }

    /// Where lines are a little out of order, those after the old last one need not be later.
    fn goes_on_late(&self) -> bool {
        let last = self.new.sketch.last;
        self.holds(self.old.last)
            && self.old.lines().all(|it| it != last)
            && self.stated.to.minus(DISORDER) < last.time
    }

    /// Times do not show a cut within the first instant.
    fn starts_further_on(&self) -> bool {
        let Sketch { first, last, .. } = self.new.sketch;
        let count = self.within().count;
        // New lines of the last instant may make up for those that it has dropped.
        let starts_at_an_old_line = self.old.lines().any(|it| it == first);
        let is_no_edit =
            count > self.old.dated || starts_at_an_old_line || self.lacking().any(|it| it != self.old.first);
        // Its new last line may read like the old one, as those of a stack trace do.
        let has_slid = (last.time > self.old.last.time || self.goes_on_late() || starts_at_an_old_line)
            && (is_no_edit || self.is_checked)
            && self.lacking().all(|it| it.time == first.time);
        first.time == self.old.first.time
            && !self.holds(self.old.first)
            && self.holds(self.old.last)
            && (count < self.old.dated || self.goes_on_in_the_last_instant() || has_slid)
    }

    /// The old and the new first line, if it is a correction in case the one was edited into the other. Only a copy tells.
    pub fn first_lines(&self) -> Option<[LinePrint; 2]> {
        let Sketch { first, last, .. } = self.new.sketch;
        let is_in_order = last == self.old.last
            || ((last.time >= self.old.last.time || self.goes_on_late()) && last.time > first.time);
        (self.starts_further_on() && is_in_order && self.has_the_period() && !self.is_window())
            .then_some([self.old.first, first])
    }

    fn surrounds(&self) -> bool {
        let usual = self.new.usual;
        self.is_last && usual.from < self.stated.from.minus(DISORDER) && self.stated.to < usual.to
    }

    /// Whether it has most of the old period, and about as many lines for it. Late lines have too little of one or the other.
    fn has_the_period(&self) -> bool {
        let Seen { usual, sketch, .. } = self.new;
        let lines = if self.surrounds() { sketch.dated } else { self.within().count };
        let are_enough = match self.shares_lines() {
            true => 2 * lines >= self.old.dated,
            false => 3 * lines >= 2 * self.old.dated,
        };
        are_enough && is_half(&self.old.spread, |line| self.holds(line) || usual.contains(line.time))
    }

    /// Whether the new lines take the place of all the old ones.
    pub fn is_correction(&self) -> bool {
        let Sketch { first, spread, .. } = &self.new.sketch;
        if !self.knows_lines && self.may_be_window() {
            false
        } else if self.shares_lines() {
            self.has_the_period() && !self.is_window() && !self.starts_further_on()
        } else if first.time == self.old.first.time {
            // It tells the period anew from its first instant, however far it gets. A log that has gone on past an earlier one does not.
            let has_passed = !self.is_last && self.new.stated.to > self.stated.to;
            self.has_the_period() || (!has_passed && is_half(spread, |line| self.stated.contains(line.time)))
        } else {
            // The first lines of the next log may lie all over a short one.
            let is_next = self.stated.to.since(self.new.usual.from) < DISORDER
                && !is_half(spread, |line| line.time < self.stated.to);
            // Late lines have times of their own, and are fewer than their log's.
            let are_late = self.new.sketch.dated < self.old.dated
                && !is_half(&self.old.spread, |line| self.has_time_of(line));
            self.has_the_period() && !is_next && !are_late
        }
    }

    /// The times of the old lines that the new text lacks, as far as a sample tells.
    pub fn lacking_times(&self) -> TimeRange {
        let new = self.new.stated;
        let has_the_end = self.stated.to <= new.to && self.lacking().all(|it| it.time <= new.from);
        let to = if has_the_end { TimeRange::at(new.from.max(self.stated.from)).to } else { self.stated.to };
        TimeRange { to, ..self.stated }
    }
}
