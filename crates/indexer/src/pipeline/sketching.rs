//! Draws the sketch of a text while it is read, and looks in it for the lines of earlier versions.

use std::cmp::Reverse;
use std::collections::{HashMap, HashSet};
use std::time::Duration;

use spoor_catalog::{Ends, LinePrint, Sketch};
use spoor_model::{TimeRange, Timestamp};
use spoor_records::{Record, TimeDoubt};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// A text of so few lines is sketched whole.
const WHOLE_LINES: usize = 32;
pub(super) const SPREAD_LINES: usize = 16;
/// Whoever trims a log misses the lines that are written meanwhile, so the very latest are not enough.
const LATEST_RANKS: [usize; 12] = [0, 1, 2, 4, 8, 16, 32, 64, 128, 256, 512, 1_024];
const LATEST_LINES: usize = LATEST_RANKS[LATEST_RANKS.len() - 1] + 1;
const TIMES_SAMPLED_PER_BLOCK: usize = 128;
/// 64 MiB of hashes. Further lines that a copy has too are shown in both.
const SHARED_LINES_MAX: usize = 8 << 20;

/// A record with the whole hash of its text.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Hashed {
    /// If it states one.
    pub time: Option<Timestamp>,
    number: u64,
    text: u64,
}

impl Hashed {
    pub fn of(record: &Record<'_>) -> Self {
        let is_dated = !record.is_aside() && record.time_doubt() != Some(TimeDoubt::FromFile);
        Self { time: is_dated.then(|| record.time()), number: record.number(), text: xxh3_64(record.raw()) }
    }

    pub fn print(self) -> LinePrint {
        LinePrint { time: self.time.unwrap_or_default(), text: self.text as u32 }
    }

    /// The lines of a stack trace come again in other events, so the time is part of it.
    pub fn identity(self) -> u64 {
        self.text ^ self.time.map_or(0, |time| xxh3_64(&time.0.to_le_bytes()))
    }
}

/// Takes the blocks of a text in any order.
#[derive(Default)]
pub(super) struct Sketcher {
    records: u64,
    dated: u64,
    sum: u64,
    /// The first and the last two lines of each block. Only those that may be the text's are kept.
    ends: Vec<Hashed>,
    /// Those of the least rank, and before them all that state their time.
    least: Vec<(bool, u64, LinePrint)>,
    latest: Vec<Reverse<Hashed>>,
    /// Some of the times, evenly spread over each block.
    sampled: Vec<Timestamp>,
}

impl Sketcher {
    /// Takes a block's records in order, without its asides.
    pub fn of(lines: &[Hashed]) -> Self {
        let dated = Vec::from_iter(lines.iter().copied().filter(|it| it.time.is_some()));
        let ends = if dated.is_empty() { lines } else { &dated };
        let times = dated.iter().filter_map(|it| it.time);
        let mut sketcher = Self {
            records: lines.len() as u64,
            dated: dated.len() as u64,
            sum: dated.iter().map(|it| it.identity()).fold(0, u64::wrapping_add),
            ends: ends.first().into_iter().chain(ends.iter().rev().take(2)).copied().collect(),
            least: ends.iter().map(|it| (it.time.is_none(), rank(it.print()), it.print())).collect(),
            sampled: times.step_by(dated.len() / TIMES_SAMPLED_PER_BLOCK + 1).collect(),
            latest: dated.into_iter().map(Reverse).collect(),
        };
        keep_least(&mut sketcher.least, WHOLE_LINES);
        keep_least(&mut sketcher.latest, LATEST_LINES);
        sketcher
    }

    pub fn add(&mut self, more: Self) {
        self.records += more.records;
        self.dated += more.dated;
        self.sum = self.sum.wrapping_add(more.sum);
        self.sampled.extend(more.sampled);
        self.least.extend(more.least);
        keep_least(&mut self.least, WHOLE_LINES);
        self.latest.extend(more.latest);
        keep_least(&mut self.latest, LATEST_LINES);
        self.ends.extend(more.ends);
        self.ends = self.end_lines().into_iter().flatten().collect();
    }

    /// The first, the last, and the one before that.
    fn end_lines(&self) -> Option<[Hashed; 3]> {
        let ends = || self.ends.iter().copied().filter(|it| it.time.is_some() || self.dated == 0);
        let last = ends().max_by_key(|it| it.number)?;
        let before_last = ends().filter(|it| *it != last).max_by_key(|it| it.number).unwrap_or(last);
        Some([ends().min_by_key(|it| it.number)?, last, before_last])
    }

    pub fn ends(&self) -> Option<Ends> {
        let [first, last, _] = self.end_lines().filter(|_| self.dated > 0)?;
        Some(Ends { first: first.text, last: last.text })
    }

    /// The stated times without those that lie further from the middle half than one and a half times its width.
    pub fn usual(&self, stated: TimeRange) -> TimeRange {
        let mut times = self.sampled.clone();
        times.sort_unstable();
        let quarter = (times.len() + 1) / 4;
        let Some((&low, &high)) = times.get(quarter).zip(times.iter().nth_back(quarter)) else {
            return TimeRange::EMPTY;
        };
        let reach = high.since(low) * 3 / 2;
        let near = low.minus(reach)..=high.plus(reach);
        let usual = times.into_iter().chain([stated.from, stated.to.minus(Duration::from_nanos(1))]);
        usual.filter(|time| near.contains(time)).map(TimeRange::at).fold(TimeRange::EMPTY, TimeRange::hull)
    }

    pub fn sketch(&self) -> Sketch {
        let [first, last, before_last] =
            self.end_lines().map(|ends| ends.map(Hashed::print)).unwrap_or_default();
        let (mut least, mut ranked) = (self.least.clone(), self.latest.clone());
        least.sort_unstable();
        ranked.sort_unstable();
        least.retain(|(is_undated, ..)| !is_undated || self.dated == 0);
        if self.records > WHOLE_LINES as u64 {
            least.truncate(SPREAD_LINES);
        }
        let spread = Vec::from_iter(least.into_iter().map(|it| it.2));
        let latest = LATEST_RANKS.iter().filter_map(|&rank| Some(ranked.get(rank)?.0.print()));
        let latest =
            latest.filter(|line| ![last, before_last].contains(line) && !spread.contains(line)).collect();
        Sketch {
            records: self.records,
            dated: self.dated,
            sum: self.sum,
            first,
            last,
            before_last,
            spread,
            latest,
        }
    }
}

/// A sketch's fair sample has the lines for which this is least.
pub(super) fn rank(line: LinePrint) -> u64 {
    xxh3_64_with_seed(&line.text.to_le_bytes(), line.time.0 as u64)
}

fn keep_least<T: Ord>(items: &mut Vec<T>, count: usize) {
    if items.len() > count {
        items.select_nth_unstable(count);
        items.truncate(count);
    }
}

/// What to look for of the versions that a text may rewrite.
#[derive(Default)]
pub(super) struct Sought {
    pub lines: HashSet<LinePrint>,
    /// Of the lines that another reading dated.
    pub texts: HashSet<u32>,
    /// Of `lines`.
    pub times: HashSet<Timestamp>,
    pub periods: HashSet<TimeRange>,
    /// The times of those that have a copy, which can be compared line by line.
    pub copied: Option<TimeRange>,
}

/// What a text has of that.
#[derive(Clone, Default)]
pub(super) struct Found {
    pub lines: HashSet<LinePrint>,
    pub texts: HashSet<u32>,
    pub times: HashSet<Timestamp>,
    pub within: HashMap<TimeRange, Within>,
    /// The identities of the lines that a copy may have too: of those that had been judged, and of the others.
    pub old: Vec<u64>,
    pub fresh: Vec<u64>,
    /// Of the lines that had not been judged.
    pub fresh_times: Option<TimeRange>,
}

/// A text's records in one period.
#[derive(Clone, Copy)]
pub(super) struct Within {
    pub count: u64,
    /// Of their identities.
    pub sum: u64,
    pub times: TimeRange,
}

impl Default for Within {
    fn default() -> Self {
        Self { count: 0, sum: 0, times: TimeRange::EMPTY }
    }
}

impl Within {
    fn add(&mut self, Self { count, sum, times }: Self) {
        *self = Self {
            count: self.count + count,
            sum: self.sum.wrapping_add(sum),
            times: self.times.hull(times),
        };
    }
}

impl Found {
    pub fn note(&mut self, sought: &Sought, line: Hashed, record: &Record<'_>, is_old: bool) {
        let print = line.print();
        if sought.lines.contains(&print) {
            self.lines.insert(print);
        }
        self.times.extend(line.time.filter(|time| sought.times.contains(time)));
        self.add_fresh_times(line.time.filter(|_| !is_old).map(TimeRange::at));
        if sought.texts.contains(&print.text) && record.states_time() {
            self.texts.insert(print.text);
        }
        if sought.copied.is_some_and(|copied| line.time.is_none_or(|time| copied.contains(time))) {
            if is_old { &mut self.old } else { &mut self.fresh }.push(line.identity());
        }
    }

    fn add_fresh_times(&mut self, more: Option<TimeRange>) {
        self.fresh_times = self.fresh_times.into_iter().chain(more).reduce(TimeRange::hull);
    }

    /// `stated` holds the times of the lines.
    pub fn count(&mut self, sought: &Sought, lines: &[Hashed], stated: TimeRange) {
        for period in sought.periods.iter().filter(|period| period.overlaps(stated)) {
            let total = self.within.entry(*period).or_default();
            for line in lines {
                if let Some(time) = line.time.filter(|time| period.contains(*time)) {
                    total.add(Within { count: 1, sum: line.identity(), times: TimeRange::at(time) });
                }
            }
        }
    }

    pub fn add(&mut self, more: Self) {
        self.lines.extend(more.lines);
        self.texts.extend(more.texts);
        self.times.extend(more.times);
        self.add_fresh_times(more.fresh_times);
        more.within.into_iter().for_each(|(period, more)| self.within.entry(period).or_default().add(more));
        if self.old.len() + self.fresh.len() < SHARED_LINES_MAX {
            self.old.extend(more.old);
            self.fresh.extend(more.fresh);
        }
    }
}
