//! The different values that each field has in one block, and their lines.

use std::hash::BuildHasher;
use std::mem;

use foldhash::fast::RandomState;
use spoor_model::TimeRange;
use spoor_query::{LineCount, ValueCount};
use spoor_records::HeadedText;

use super::field::are_few;

const VALUES_MAX: usize = 256;
const VALUE_BYTES_MAX: usize = 512;
const VACANT: u32 = u32::MAX;

pub struct Values {
    hasher: RandomState,
    /// The entries' numbers by hash, with linear probing, and at most a quarter full. A general table needs one more
    /// load that waits for the last, which was a hundredth of all indexing.
    numbers: Vec<u32>,
    entries: Vec<Entry>,
    text: Vec<u8>,
}

impl Default for Values {
    fn default() -> Self {
        let (hasher, entries, text) = Default::default();
        Self { hasher, numbers: vec![VACANT; table_size(0)], entries, text }
    }
}

fn table_size(entries: usize) -> usize {
    (4 * entries).max(256).next_power_of_two()
}

struct Entry {
    head: u128,
    count: LineCount,
    hash: u64,
    name: u32,
    start: u32,
    /// The last that counted towards it by itself.
    line: u32,
    length: u16,
    is_quoted: bool,
}

/// How one field fares.
#[derive(Clone, Copy, Default)]
pub struct Variety {
    values: u32,
    pub lookups: u32,
    pub is_given_up: bool,
}

impl Variety {
    /// How many values its summary will have.
    pub fn counted(self) -> usize {
        if self.is_given_up { 0 } else { self.values as usize }
    }
}

impl Values {
    /// The number of the field's value, if it has had it.
    #[inline(always)]
    pub fn find(&self, name: u32, text: HeadedText<'_>) -> Option<u32> {
        let mut at = self.hash(name, text) as usize;
        loop {
            at &= self.numbers.len() - 1;
            let number = self.numbers[at];
            if self.entries.get(number as usize)?.name == name && self.is(number, text) {
                return Some(number);
            }
            at += 1;
        }
    }

    #[inline(always)]
    fn hash(&self, name: u32, text: HeadedText<'_>) -> u64 {
        match text.is_short() {
            true => self.hasher.hash_one(text.head ^ u128::from(name) << 96),
            false => self.hasher.hash_one((text.bytes, name)),
        }
    }

    #[inline(always)]
    pub fn is(&self, number: u32, text: HeadedText<'_>) -> bool {
        let entry = &self.entries[number as usize];
        text.has(entry.head, entry.length.into()) && (text.is_short() || self.text_of(entry) == text.bytes)
    }

    /// The number of a value that is new to the field. None if the field is given up, which this may do.
    pub fn insert(&mut self, name: u32, variety: &mut Variety, text: HeadedText<'_>) -> Option<u32> {
        variety.values += 1;
        variety.is_given_up |= text.bytes.len() > VALUE_BYTES_MAX
            || !are_few(variety.values as usize, variety.lookups.into(), VALUES_MAX);
        if variety.is_given_up {
            return None;
        }
        let (number, start, length) =
            (self.entries.len() as u32, self.text.len() as u32, text.bytes.len() as u16);
        let (head, count, hash) = (text.head, LineCount::NONE, self.hash(name, text));
        self.text.extend_from_slice(text.bytes);
        self.entries.push(Entry { head, count, hash, name, start, line: u32::MAX, length, is_quoted: false });
        if self.numbers.len() < table_size(self.entries.len()) {
            self.numbers = vec![VACANT; table_size(self.entries.len())];
            (0..number).for_each(|earlier| self.place(earlier));
        }
        self.place(number);
        Some(number)
    }

    fn place(&mut self, number: u32) {
        let mask = self.numbers.len() - 1;
        let mut at = self.entries[number as usize].hash as usize & mask;
        while self.numbers[at] != VACANT {
            at = (at + 1) & mask;
        }
        self.numbers[at] = number;
    }

    /// A line counts once, however often its array has the value.
    #[inline(always)]
    pub fn add_line(&mut self, number: u32, line: u32, time: TimeRange, is_quoted: bool) {
        let is_new = mem::replace(&mut self.entries[number as usize].line, line) != line;
        self.add_lines(number, LineCount { lines: is_new.into(), time }, is_quoted);
    }

    #[inline(always)]
    pub fn add_lines(&mut self, number: u32, count: LineCount, is_quoted: bool) {
        let entry = &mut self.entries[number as usize];
        entry.count += count;
        entry.is_quoted |= is_quoted;
    }

    /// Each with its field's name.
    pub fn iter(&self) -> impl Iterator<Item = (u32, ValueCount<'_>)> {
        let count = |it| ValueCount { text: self.text_of(it), is_quoted: it.is_quoted, count: it.count };
        self.entries.iter().map(move |entry| (entry.name, count(entry)))
    }

    fn text_of(&self, entry: &Entry) -> &[u8] {
        &self.text[entry.start as usize..][..entry.length.into()]
    }

    pub fn clear(&mut self) {
        // The next block is likely to need as much room.
        self.numbers.clear();
        self.numbers.resize(table_size(self.entries.len()), VACANT);
        self.entries.clear();
        self.text.clear();
    }
}
