//! A text as the hashes of its records, by which two texts show which lines they share.

use std::cell::RefCell;
use std::collections::{HashMap, VecDeque};
use std::io::Read;
use std::ops::{ControlFlow, Range};
use std::sync::Arc;
use std::time::Duration;

use spoor_catalog::Mark;
use spoor_model::{CopyPolicy, FIRST_ASIDE, FileRef, Overwrites, ReadSettings, TimeRange, Timestamp};
use spoor_records::{Block, Following, Parser, ReadOptions, Record, follow_file};
use spoor_store::ReadError;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::prints::{Dating, Print};
use super::record_sum::RecordSum;
use crate::pipeline::text::decoding::unless_undecodable;
use crate::pipeline::text::marks::Marker;

/// Other settings can move a time by as much as the zones differ.
pub(super) const ZONES_APART: Duration = Duration::from_hours(26);

/// What two records must share to be equal.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Equality {
    /// Their bytes. One that states no time must also follow a line of the same time, or else have the same number.
    TextAndPlace,
    Text,
}

impl Equality {
    pub fn under(overwrites: Overwrites) -> Self {
        if overwrites == Overwrites::Keep { Self::TextAndPlace } else { Self::Text }
    }
}

#[derive(Clone, Copy)]
pub(super) struct Line {
    /// The same for equal lines.
    pub hash: u64,
    pub number: u64,
    /// [`Timestamp::MIN`] if it has none of its own.
    time: Timestamp,
}

impl Line {
    pub fn of(record: &Record<'_>, text: &[u8], equality: Equality) -> Self {
        Self::of_print(Print::of(record, text), record.number(), equality)
    }

    pub fn of_print(Print { hash, time, dating }: Print, number: u64, equality: Equality) -> Self {
        let at = |place| xxh3_64_with_seed(&hash.to_le_bytes(), place);
        let hash = match (equality, dating) {
            (Equality::TextAndPlace, Dating::None) if number < FIRST_ASIDE => at(number),
            (Equality::TextAndPlace, Dating::Placed) => at(time.0 as u64),
            _ => hash,
        };
        Self { hash, number, time: if dating == Dating::None { Timestamp::MIN } else { time } }
    }

    /// An alert does not say how its line was dated, so these are all that the line could be. At most one fits.
    pub fn of_alert(text: &[u8], number: u64, time: Timestamp) -> [Self; 3] {
        [Dating::Stated, Dating::Placed, Dating::None].map(|dating| {
            Self::of_print(Print { hash: xxh3_64(text), time, dating }, number, Equality::TextAndPlace)
        })
    }

    pub fn time(&self) -> Option<Timestamp> {
        Some(self.time).filter(|time| *time > Timestamp::MIN)
    }

    pub fn is_aside(&self) -> bool {
        self.number >= FIRST_ASIDE
    }

    fn is_undated_record(&self) -> bool {
        self.time().is_none() && !self.is_aside()
    }
}

pub(super) fn times_of<'a>(lines: impl IntoIterator<Item = &'a Line>) -> TimeRange {
    lines.into_iter().filter_map(Line::time).map(TimeRange::at).fold(TimeRange::EMPTY, TimeRange::hull)
}

pub fn has_two_times(times: TimeRange) -> bool {
    !times.is_empty() && times != TimeRange::at(times.from)
}

/// The records of a version beyond the part that it is known to continue. It takes 41 bytes for each.
#[derive(Default)]
pub(super) struct Survey {
    /// In order, and then the asides.
    pub lines: Vec<Line>,
    /// Where each ends in the text.
    ends: Vec<u64>,
    sums: Vec<RecordSum>,
    is_taken: Vec<bool>,
    /// Alerts keep a line as valid UTF-8. From the hash of that to the line's own.
    respelt: HashMap<u64, u64>,
    /// In the whole text.
    pub records: u64,
    pub mark: Mark,
    pub is_unfinished: bool,
    pub is_cut_short: bool,
}

#[derive(Clone)]
pub(super) struct Surveyor {
    pub file: Arc<FileRef>,
    pub settings: ReadSettings,
    pub reading: u16,
    pub equality: Equality,
    pub is_open: bool,
    /// Records that have ended by this place in the text are passed over unparsed.
    pub from: u64,
    /// It stops at the first block that shows two times.
    pub only_times: bool,
}

impl Surveyor {
    /// Damage is for indexing to report.
    pub fn read(mut self, stored: &mut dyn Read) -> Result<Survey, ReadError> {
        self.settings.copy = CopyPolicy::Auto;
        let (marker, mut parser) = (RefCell::new(Marker::stopping_at([])), Parser::default());
        let (mut survey, mut asides) = (Survey::default(), Vec::new());
        let mut sink = |block: &Block<'_>| {
            let (offset, known) = (marker.borrow().bytes(), survey.lines.len());
            for raw in block
                .records()
                .filter(|raw| raw.number >= FIRST_ASIDE || offset + raw.range().end as u64 > self.from)
            {
                let record = parser.parse(block, raw);
                let line = Line::of(&record, raw.bytes, self.equality);
                if str::from_utf8(raw.bytes).is_err() {
                    let text = String::from_utf8_lossy(raw.bytes);
                    let respelt = Line::of(&record, text.as_bytes(), self.equality);
                    survey.respelt.insert(respelt.hash, line.hash);
                }
                if line.is_aside() {
                    asides.push(line);
                } else {
                    survey.lines.push(line);
                    survey.sums.push(RecordSum::of(raw.bytes));
                    survey.ends.push(offset + raw.range().end as u64);
                }
            }
            let is_enough =
                self.only_times && has_two_times(times_of(&survey.lines[known.saturating_sub(1)..]));
            if is_enough { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        };
        let on_text = &mut |text: &[u8]| marker.borrow_mut().add(text);
        let following = Following { is_open: self.is_open, on_text, earlier_asides: None, first_time: None };
        let options = ReadOptions { reading: self.reading, ..Default::default() };
        let read = follow_file(stored, self.file.clone(), &self.settings, options, following, &mut sink);
        let Some(summary) = unless_undecodable(read)? else { return Ok(Survey::default()) };
        survey.lines.extend(asides);
        survey.is_taken = vec![false; survey.lines.len()];
        (survey.records, survey.is_unfinished) = (summary.records, summary.is_unfinished);
        survey.is_cut_short = summary.unreadable.is_some();
        Ok(Survey { mark: marker.into_inner().mark_before_fill(), ..survey })
    }
}

/// Equal lines of a version and of an earlier text, one for one.
#[derive(Default)]
pub(super) struct Shared {
    /// Positions in the survey.
    taken: Vec<usize>,
    /// The earlier text's.
    pub given: Vec<Line>,
    /// The earlier text has one of the dated ones only once.
    pub has_unique_line: bool,
    /// As in [`TakenLines`].
    undated: Vec<(u64, u64)>,
}

/// Lines of an earlier text that a version has taken.
pub(super) struct TakenLines {
    /// In the version.
    pub numbers: Vec<u64>,
    /// Of each record that states no time, its numbers in the earlier text and in the version.
    pub undated: Vec<(u64, u64)>,
}

/// Of the lines of an earlier text that are equal to one another.
#[derive(Default)]
struct Count {
    all: u32,
    paired: u32,
}

impl Shared {
    /// Of the records that were surveyed.
    pub fn has_first(&self) -> bool {
        self.taken.first() == Some(&0)
    }

    /// Those of the earlier text's, sorted.
    pub fn numbers(&self) -> Vec<u64> {
        let mut numbers = Vec::from_iter(self.given.iter().map(|line| line.number));
        numbers.sort_unstable();
        numbers
    }

    pub fn records(&self) -> u64 {
        self.given.iter().filter(|line| !line.is_aside()).count() as u64
    }
}

impl Survey {
    /// Of saved lines, which have no places in a text, and can only be [shared](Self::share).
    pub fn of(lines: Vec<Line>) -> Self {
        Self { is_taken: vec![false; lines.len()], lines, ..Self::default() }
    }

    /// Their numbers, sorted.
    pub fn taken(&self) -> Vec<u64> {
        self.lines
            .iter()
            .zip(&self.is_taken)
            .filter(|(_, is_taken)| **is_taken)
            .map(|(it, _)| it.number)
            .collect()
    }

    pub fn free_records(&self) -> u64 {
        self.is_taken[..self.ends.len()].iter().filter(|is_taken| !**is_taken).count() as u64
    }

    pub fn has_free_records(&self) -> bool {
        self.is_taken[..self.ends.len()].contains(&false)
    }

    pub fn has_free_record_in(&self, times: TimeRange) -> bool {
        let mut free = self.lines.iter().zip(&self.is_taken).filter(|(_, is_taken)| !**is_taken);
        free.any(|(line, _)| line.time().is_some_and(|time| times.contains(time)))
    }

    /// The record of this number, if it was surveyed.
    pub fn record(&self, number: u64) -> Option<&Line> {
        let records = &self.lines[..self.ends.len()];
        records.get(number.checked_sub(records.first()?.number)? as usize)
    }

    /// Pairs the lines that nothing has taken yet with equal ones of an earlier text, which has those too if `has_taken`.
    pub fn share(&self, earlier: &[Line], has_taken: bool) -> Shared {
        let hash_of = |line: &Line| self.respelt.get(&line.hash).copied().unwrap_or(line.hash);
        let mut counts = HashMap::<(u64, bool), Count>::new();
        earlier.iter().for_each(|line| counts.entry((hash_of(line), line.is_aside())).or_default().all += 1);
        for (_, line) in self.lines.iter().enumerate().filter(|(at, _)| has_taken && self.is_taken[*at]) {
            counts.entry((line.hash, line.is_aside())).and_modify(|it| it.all = it.all.saturating_sub(1));
        }
        let (mut shared, mut undated) = (Shared::default(), HashMap::<u64, VecDeque<u64>>::new());
        for (at, line) in self.lines.iter().enumerate().filter(|(at, _)| !self.is_taken[*at]) {
            if let Some(count) = counts.get_mut(&(line.hash, line.is_aside())).filter(|it| it.paired < it.all)
            {
                count.paired += 1;
                shared.taken.push(at);
                if line.is_undated_record() {
                    undated.entry(line.hash).or_default().push_back(line.number);
                }
            }
        }
        for line in earlier {
            if let Some(count) = counts.get_mut(&(hash_of(line), line.is_aside())).filter(|it| it.paired > 0)
            {
                count.paired -= 1;
                shared.given.push(*line);
                let heirs = undated.get_mut(&hash_of(line)).filter(|_| line.is_undated_record());
                shared.undated.extend(heirs.and_then(VecDeque::pop_front).map(|heir| (line.number, heir)));
                shared.has_unique_line |= count.all == 1 && line.time().is_some();
            }
        }
        shared
    }

    pub fn take(&mut self, shared: &Shared) -> TakenLines {
        shared.taken.iter().for_each(|&at| self.is_taken[at] = true);
        let numbers = shared.taken.iter().map(|&at| self.lines[at].number).collect();
        TakenLines { numbers, undated: shared.undated.clone() }
    }

    /// Takes so many records in a row, if any have this sum.
    pub fn take_run(&mut self, records: u64, wanted: RecordSum) -> Option<TakenLines> {
        let mut sum = RecordSum::default();
        for end in 1..=self.sums.len() {
            sum = sum.plus(self.sums[end - 1]);
            let Some(start) = end.checked_sub(records as usize) else { continue };
            if sum == wanted && !self.is_taken[start..end].contains(&true) {
                return Some(self.take_positions(start..end));
            }
            sum = sum.minus(self.sums[start]);
        }
        None
    }

    /// They are all the records of an earlier text.
    pub fn take_positions(&mut self, positions: Range<usize>) -> TakenLines {
        let undated = (1..).zip(&self.lines[positions.clone()]).filter(|(_, it)| it.is_undated_record());
        let undated = undated.map(|(number, heir)| (number, heir.number)).collect();
        self.take(&Shared { taken: positions.collect(), undated, ..Shared::default() })
    }

    /// How many records it has, which come before its asides.
    pub fn surveyed(&self) -> usize {
        self.ends.len()
    }

    /// Where the record at this position ends in the text.
    pub fn end_of(&self, position: usize) -> u64 {
        self.ends[position]
    }

    /// The positions of free records that are all these in a row.
    pub fn runs_of(&self, text: &[Line]) -> Vec<Range<usize>> {
        let ends = (1..).zip(self.matched(text)).filter(|(_, length)| *length == text.len());
        ends.map(|(end, length)| end - length..end).collect()
    }

    /// The longest start of a text that its last free records are.
    pub fn end_that_starts<'a>(&self, text: &'a [Line]) -> &'a [Line] {
        &text[..self.matched(text).pop().unwrap_or(0)]
    }

    /// For each record, how much of the text's start ends with it. By Knuth, Morris and Pratt, since logs repeat themselves.
    fn matched(&self, text: &[Line]) -> Vec<usize> {
        let step = |borders: &[usize], mut length: usize, line: &Line| {
            while length > 0 && text.get(length).is_none_or(|it| it.hash != line.hash) {
                length = borders[length - 1];
            }
            length + usize::from(text[length].hash == line.hash)
        };
        let Some(later) = text.get(1..) else { return Vec::new() };
        let mut borders = vec![0];
        for (at, line) in later.iter().enumerate() {
            borders.push(step(&borders, borders[at], line));
        }
        let next = |length: &mut usize, at: usize| {
            *length = if self.is_taken[at] { 0 } else { step(&borders, *length, &self.lines[at]) };
            Some(*length)
        };
        (0..self.surveyed()).scan(0, next).collect()
    }

    pub fn take_times(&mut self, times: TimeRange) {
        for (line, is_taken) in self.lines.iter().zip(&mut self.is_taken) {
            *is_taken |= line.time().is_some_and(|time| times.contains(time));
        }
    }

    /// They are sorted.
    pub fn take_numbers(&mut self, numbers: &[u64]) {
        for (line, is_taken) in self.lines.iter().zip(&mut self.is_taken) {
            *is_taken |= numbers.binary_search(&line.number).is_ok();
        }
    }

    /// Takes the records in so much of the text, but for those with these sorted numbers. Gives those that it leaves.
    pub fn take_start(&mut self, bytes: u64, except: &[u64]) -> Vec<u64> {
        let mut left = Vec::new();
        for at in 0..self.ends.partition_point(|end| *end <= bytes) {
            self.is_taken[at] |= except.binary_search(&self.lines[at].number).is_err();
            left.extend((!self.is_taken[at]).then_some(self.lines[at].number));
        }
        left
    }

    /// How many records lie in so much of the text.
    pub fn records_in(&self, bytes: u64) -> u64 {
        self.records - (self.ends.len() - self.ends.partition_point(|end| *end <= bytes)) as u64
    }
}

#[cfg(test)]
mod tests {
    use std::io;

    use super::*;
    use crate::pipeline::text::decoding::with_text;

    /// Gives the error that the spool of a Parquet file does.
    struct FullDisk;

    impl Read for FullDisk {
        fn read(&mut self, _: &mut [u8]) -> io::Result<usize> {
            Err(io::ErrorKind::StorageFull.into())
        }
    }

    #[test]
    fn a_failure_of_the_node_is_an_error_and_damage_is_the_end_of_a_text() {
        let length = |stored: &mut dyn Read| {
            with_text(stored, &ReadSettings::default(), |text| {
                Marker::stopping_at([u64::MAX]).read_text(text).bytes()
            })
        };
        let parquet = [&b"PAR1\x15\x00\x15"[..], &vec![0; 1 << 20]].concat();
        for stored in [&parquet[..], "a line\n".repeat(300_000).as_bytes()] {
            assert!(length(&mut stored.chain(FullDisk)).is_err());
        }
        assert_eq!(length(&mut &parquet[..]), Ok(None));
    }
}
