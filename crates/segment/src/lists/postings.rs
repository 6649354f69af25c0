//! The blocks that hold one key, and for an address also how many lines and when.

use serde::{Deserialize, Serialize};
use spoor_model::{TimeRange, Timestamp};
use spoor_records::Sections;

use super::bits::{BitReader, BitWriter};
use super::interpolative;
use super::sections::{self, Width};
use crate::key::Table;
use crate::term_keys::TermKeys;

/// Logs keep time in one of these units, and dividing by it saves up to 30 bits.
const TIME_UNITS: [u64; 4] = [1_000_000_000, 1_000_000, 1_000, 1];

/// The times of the first and the last line.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Seen {
    pub first: Timestamp,
    pub last: Timestamp,
}

impl Seen {
    pub const NEVER: Self = Self { first: Timestamp::MAX, last: Timestamp::MIN };

    pub fn hull(self, other: Self) -> Self {
        Self { first: self.first.min(other.first), last: self.last.max(other.last) }
    }

    pub fn range(self) -> TimeRange {
        TimeRange { from: self.first, to: TimeRange::at(self.last).to }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Postings {
    /// Rising.
    pub blocks: Vec<u32>,
    /// For the first so many blocks, and never empty. In the others the key may be anywhere.
    pub sections: Vec<Sections>,
    /// For each block, in tables of addresses.
    pub lines: Vec<u32>,
    /// None outside tables of addresses, and once a merge has dropped some of the lines.
    pub seen: Option<Seen>,
}

impl Postings {
    /// Ready to be added to.
    #[inline(always)]
    pub fn clear(&mut self) {
        self.blocks.clear();
        self.sections.clear();
        self.lines.clear();
        self.seen = Some(Seen::NEVER);
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Length {
    pub blocks: u32,
    /// The list is one section of one block. Most are, so that has the shortest code.
    pub is_point: bool,
}

/// How a segment's lists are coded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Coding {
    /// Only ever read.
    Format1,
    /// For a segment whose blocks are too small to have sections.
    WithoutSections,
    /// Formats 2 and 3.
    WithSections,
    WithFinerSections,
}

impl Coding {
    /// Format 4 brought both long keys and finer sections.
    pub fn new(term_keys: TermKeys, has_sections: bool) -> Self {
        match (term_keys, has_sections) {
            (_, false) => Self::WithoutSections,
            (TermKeys::Short, true) => Self::WithSections,
            (TermKeys::Long | TermKeys::Both, true) => Self::WithFinerSections,
        }
    }

    pub fn has_sections(self) -> bool {
        self.width().is_some()
    }

    fn width(self) -> Option<Width> {
        match self {
            Self::Format1 | Self::WithoutSections => None,
            Self::WithSections => Some(Width::Eight),
            Self::WithFinerSections => Some(Width::Sixteen),
        }
    }
}

/// What the writer and the reader of a table both know, and so need not be stored with each list.
#[derive(Clone, Copy, Debug)]
pub struct ListCodec {
    pub blocks: u32,
    pub has_lines: bool,
    sections: Option<Width>,
    is_format_1: bool,
    /// A whole second, in nanoseconds. It is wider than a time because rounding down may leave the range.
    origin: i128,
    time_widths: [u32; 4],
}

impl ListCodec {
    pub fn new(table: Table, blocks: u32, span: TimeRange, coding: Coding) -> Self {
        let has_lines = table.holds_addresses();
        let sections = coding.width().filter(|_| has_lines || table == Table::Terms);
        let origin = i128::from(span.from.seconds()) * i128::from(TIME_UNITS[0]);
        let length = (i128::from(span.to.0) - origin).max(0) as u128;
        let time_widths = TIME_UNITS.map(|unit| u128::BITS - (length / u128::from(unit)).leading_zeros());
        Self { blocks, has_lines, sections, is_format_1: coding == Coding::Format1, origin, time_widths }
    }

    #[inline(always)]
    pub fn write_length(&self, out: &mut BitWriter, postings: &Postings) -> Length {
        let blocks = postings.blocks.len() as u32;
        let is_point = self.sections.is_some()
            && blocks == 1
            && postings.sections.first().is_some_and(|it| it.is_single());
        out.put_gamma(blocks + u32::from(self.sections.is_some() && !is_point));
        Length { blocks, is_point }
    }

    #[inline(always)]
    pub fn read_length(&self, bits: &mut BitReader<'_>) -> Length {
        let code = bits.take_gamma();
        let is_point = self.sections.is_some() && code == 1;
        Length { blocks: code - u32::from(self.sections.is_some() && !is_point), is_point }
    }

    #[inline(always)]
    pub fn write_blocks(&self, out: &mut BitWriter, length: Length, postings: &Postings) {
        match postings.blocks[..] {
            [only] => out.put_below(only, self.blocks),
            _ => interpolative::write(out, &postings.blocks, 0, self.blocks),
        }
        match self.sections {
            Some(width) if length.is_point => width.write_one(out, postings.sections[0]),
            Some(width) => sections::write(out, width, &postings.sections, postings.blocks.len()),
            None => {}
        }
    }

    #[inline(always)]
    pub fn write_lines(&self, out: &mut BitWriter, postings: &Postings) {
        if self.has_lines {
            for &lines in &postings.lines {
                out.put_gamma(lines);
            }
        }
    }

    /// Appends the blocks, which must be no more than the segment's. Any bits give a valid list.
    #[inline(always)]
    pub fn read_blocks(&self, bits: &mut BitReader<'_>, length: Length, into: &mut Postings) {
        let start = into.blocks.len();
        if length.blocks == 1 {
            into.blocks.push(bits.take_below(self.blocks));
        } else {
            into.blocks.resize(start + length.blocks as usize, 0);
            match self.is_format_1 {
                true => interpolative::read::<false>(bits, &mut into.blocks[start..], 0, self.blocks),
                false => interpolative::read::<true>(bits, &mut into.blocks[start..], 0, self.blocks),
            }
        }
        let Some(width) = self.sections else { return };
        if length.is_point {
            if into.sections.len() < start {
                into.sections.resize(start, Sections::ALL);
            }
            into.sections.push(width.read_one(bits));
        } else {
            sections::read(bits, width, start, into.blocks.len(), &mut into.sections);
        }
    }

    #[inline(always)]
    pub fn read_lines(&self, bits: &mut BitReader<'_>, length: Length, into: &mut Postings) {
        if self.has_lines {
            for _ in 0..length.blocks {
                into.lines.push(bits.take_gamma());
            }
        }
    }

    #[inline(always)]
    pub fn write_seen(&self, out: &mut BitWriter, seen: Option<Seen>) {
        let offset = |time: Timestamp| u64::try_from(i128::from(time.0) - self.origin).ok();
        let offsets = seen
            .and_then(|seen| offset(seen.first).zip(offset(seen.last)))
            .filter(|&(first, last)| first <= last && u128::from(last) >> self.time_widths[3] == 0);
        let Some((first, last)) = offsets else { return out.put(0, 1) };
        let divides = |unit: u64| first % unit == 0 && last % unit == 0;
        let choice = TIME_UNITS.into_iter().position(divides).expect("one divides everything");
        let (unit, width) = (TIME_UNITS[choice], self.time_widths[choice]);
        if u128::from(last / unit) >> width != 0 {
            return out.put(0, 1);
        }
        out.put(1 | (choice as u64) << 1 | u64::from(first != last) << 3, 4);
        out.put_wide((first / unit).into(), width);
        if first != last {
            let duration = (last - first) / unit;
            out.put_below(duration.ilog2(), width);
            out.put_wide((duration ^ 1 << duration.ilog2()).into(), duration.ilog2());
        }
    }

    #[inline(always)]
    pub fn read_seen(&self, bits: &mut BitReader<'_>) -> Option<Seen> {
        if bits.take(1) == 0 {
            return None;
        }
        let (choice, differ) = (bits.take(2) as usize, bits.take(1) == 1);
        let width = self.time_widths[choice];
        let first = bits.take_wide(width);
        let last = match differ {
            false => first,
            true if self.is_format_1 => bits.take_wide(width),
            true => {
                let top = bits.take_below(width.max(1));
                first + (1 << top | bits.take_wide(top))
            }
        };
        let time =
            |units: u128| Timestamp((self.origin + (units * u128::from(TIME_UNITS[choice])) as i128) as i64);
        Some(Seen { first: time(first), last: time(last) })
    }
}
