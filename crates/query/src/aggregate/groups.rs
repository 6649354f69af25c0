//! Lines gathered into groups by their keys.

use std::ops::Range;

use indexmap::IndexMap;
use serde::{Deserialize, Serialize};
use spoor_model::{TimeRange, Timestamp};
use spoor_records::Record;

use super::cell::{Cell, Scalar, Shown};
use super::counted::{FieldCounts, LineCount, ValueCount};
use super::measures::Column;
use super::memory::{SLACK, allocation, fits};
use super::{Table, TooLarge};
use crate::pipeline::bucket;
use crate::{Aggregate, Function, Input, Key, LineContext, Origin};

/// Grouping by several arrays multiplies, and one line must not be able to stall a worker.
const MAX_GROUPS_PER_LINE: usize = 1 << 20;

const NULL: u8 = 0;
const TEXT: u8 = 1;
const TIME: u8 = 2;
const LIST: u8 = 3;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Groups {
    aggregate: Aggregate,
    /// From the encoded keys to one bit for each that was ever quoted: `5` and `"5"` are one group.
    index: IndexMap<Box<[u8]>, u64, foldhash::fast::RandomState>,
    columns: Vec<Column>,
    bytes: usize,
    #[serde(skip)]
    scratch: Option<Box<Scratch>>,
}

/// The distinct values of each key in the current line.
#[derive(Clone, Debug, Default)]
struct Scratch {
    encoded: Vec<u8>,
    values: Vec<(Range<usize>, bool)>,
    /// For each key, its part of `values`.
    choices: Vec<Range<usize>>,
    key: Vec<u8>,
    /// The last line's. Neighbours often share a value, and nearly always a bucket of time.
    last_group: usize,
}

impl Groups {
    pub fn new(aggregate: Aggregate) -> Self {
        let columns = aggregate.measures.iter().map(|measure| Column::new(&measure.function)).collect();
        let mut groups = Self { aggregate, index: IndexMap::default(), columns, bytes: 0, scratch: None };
        if groups.aggregate.by.is_empty() {
            // A count of nothing is still a row.
            groups.group(&[], 0);
        }
        groups
    }

    pub fn memory_bytes(&self) -> usize {
        self.bytes
    }

    #[inline]
    fn group(&mut self, key: &[u8], quoted: u64) -> usize {
        if let Some((group, _, ever_quoted)) = self.index.get_full_mut(key) {
            *ever_quoted |= quoted;
            return group;
        }
        const ENTRY: usize = size_of::<(u64, Box<[u8]>, u64, usize)>();
        self.bytes += allocation(key.len()) + SLACK * ENTRY;
        self.columns.iter_mut().for_each(|column| column.push(&mut self.bytes));
        self.index.insert_full(key.into(), quoted).0
    }

    /// The line counts once under each combination of its keys' values.
    pub fn add(
        &mut self,
        record: &Record<'_>,
        context: LineContext<'_>,
        limit: usize,
    ) -> Result<(), TooLarge> {
        // Not only a short cut: comparing an empty key's dangling pointer is very slow with AVX-512.
        if self.aggregate.by.is_empty() {
            return self.measure(0, record, context, limit);
        }
        let mut scratch = self.scratch.take().unwrap_or_default();
        if let Some(group) = self.only_group(&mut scratch, record, context) {
            self.scratch = Some(scratch);
            return self.measure(group, record, context, limit);
        }
        scratch.read(&self.aggregate.by, record, context, limit)?;
        let combinations =
            scratch.choices.iter().fold(1usize, |product, it| product.saturating_mul(it.len()));
        if combinations > MAX_GROUPS_PER_LINE {
            return Err(TooLarge::Combinations { limit: MAX_GROUPS_PER_LINE });
        }
        for combination in 0..combinations {
            fits(self.bytes, limit)?;
            let quoted = scratch.build_key(combination);
            let group = self.group(&scratch.key, quoted);
            self.measure(group, record, context, limit)?;
        }
        self.scratch = Some(scratch);
        Ok(())
    }

    /// A short cut for one key with at most one value.
    #[inline(always)]
    fn only_group(
        &mut self,
        scratch: &mut Scratch,
        record: &Record<'_>,
        context: LineContext<'_>,
    ) -> Option<usize> {
        let [key] = &self.aggregate.by[..] else { return None };
        let last = self.index.get_index(scratch.last_group).map_or(&[][..], |(key, _)| key);
        let (mut values, mut is_last, mut quoted) = (0usize, last == [NULL], 0);
        scratch.key.clear();
        key.for_each(record, context, |value| {
            (values, is_last) = (values + 1, is_encoding_of(last, value));
            quoted = u64::from(matches!(value, Scalar::Text { bare: false, .. }));
            if !is_last {
                encode(value, &mut scratch.key);
            }
        });
        match values {
            2.. => return None,
            _ if is_last => self.index[scratch.last_group] |= quoted,
            0 => scratch.last_group = self.group(&[NULL], 0),
            1 => scratch.last_group = self.group(&scratch.key, quoted),
        }
        Some(scratch.last_group)
    }

    #[inline]
    fn measure(
        &mut self,
        group: usize,
        record: &Record<'_>,
        context: LineContext<'_>,
        limit: usize,
    ) -> Result<(), TooLarge> {
        for (column, measure) in self.columns.iter_mut().zip(&self.aggregate.measures) {
            column.add(group, &measure.function, (record, context), &mut self.bytes);
            // Each may keep a copy of a long line.
            fits(self.bytes, limit)?;
        }
        Ok(())
    }

    fn needs_no_lines(&self) -> bool {
        let known_unread =
            |key: &Key| matches!(key, Key::Bucket(_) | Key::Value(Input::Source | Input::File));
        self.aggregate.by.iter().all(known_unread)
            && self.aggregate.measures.iter().all(|measure| {
                matches!(
                    measure.function,
                    Function::Count | Function::Min(Input::Time) | Function::Max(Input::Time)
                )
            })
    }

    pub fn add_unread(&mut self, lines: u64, time: TimeRange, origin: Origin<'_>) -> bool {
        if !self.needs_no_lines() {
            return false;
        }
        if lines == 0 && (time.is_empty() || !self.aggregate.by.is_empty()) {
            return true;
        }
        let mut key = Vec::new();
        for by in &self.aggregate.by {
            let value = match by {
                Key::Bucket(span) if bucket(time.from, *span) == bucket(Timestamp(time.to.0 - 1), *span) => {
                    Scalar::Time(bucket(time.from, *span))
                }
                Key::Value(Input::Source) => Scalar::string(origin.source.as_bytes()),
                Key::Value(Input::File) => Scalar::string(origin.file.as_bytes()),
                _ => return false,
            };
            encode(value, &mut key);
        }
        let group = self.group(&key, u64::MAX);
        self.columns.iter_mut().for_each(|column| column.add_unread(group, lines, time, &mut self.bytes));
        true
    }

    pub fn add_counts(&mut self, source: &str, &FieldCounts { all, lacking, ref values }: &FieldCounts<'_>) {
        fn scalar<'a>(value: &ValueCount<'a>) -> Scalar<'a> {
            Scalar::Text { bytes: value.text, bare: !value.is_quoted }
        }
        let key = &mut Vec::new();
        if self.aggregate.by.iter().any(|key| matches!(key, Key::Value(Input::Field(_)))) {
            let valued = values.iter().map(|value| (Some(scalar(value)), value.count));
            for (value, count) in valued.chain([(None, lacking)]).filter(|(_, count)| count.lines > 0) {
                let group = self.group_of_counted(source, value, count, key);
                for column in &mut self.columns {
                    column.add_unread(group, count.lines, count.time, &mut self.bytes);
                }
            }
        } else if all.lines > 0 {
            let group = self.group_of_counted(source, None, all, key);
            for (column, measure) in self.columns.iter_mut().zip(&self.aggregate.measures) {
                let of_field = matches!(measure.function.input(), Some(Input::Field(_)));
                let (lines, values) =
                    if of_field { (all.lines - lacking.lines, &values[..]) } else { (all.lines, &[][..]) };
                column.add_unread(group, lines, all.time, &mut self.bytes);
                values.iter().for_each(|value| column.add_value(group, scalar(value), &mut self.bytes));
            }
        }
    }

    /// That of some lines whose field has this value, or none. `key` is scratch space.
    fn group_of_counted(
        &mut self,
        source: &str,
        value: Option<Scalar<'_>>,
        count: LineCount,
        key: &mut Vec<u8>,
    ) -> usize {
        key.clear();
        let mut quoted = 0;
        for (position, by) in self.aggregate.by.iter().enumerate() {
            let value = match *by {
                Key::Bucket(span) => Some(Scalar::Time(bucket(count.time.from, span))),
                Key::Value(Input::Source) => Some(Scalar::string(source.as_bytes())),
                Key::Value(_) => value,
            };
            match value {
                Some(value) => encode(value, key),
                None => key.push(NULL),
            }
            quoted |= u64::from(matches!(value, Some(Scalar::Text { bare: false, .. }))) << position;
        }
        self.group(key, quoted)
    }

    pub fn merge(&mut self, other: Self) {
        let groups: Vec<usize> =
            other.index.into_iter().map(|(key, quoted)| self.group(&key, quoted)).collect();
        for (ours, theirs) in self.columns.iter_mut().zip(other.columns) {
            ours.merge(theirs, &groups, &mut self.bytes);
        }
    }

    /// In the order of the keys. `hold` is asked for the bytes first, since a key of one byte becomes a whole cell.
    pub fn into_table(self, hold: &mut impl FnMut(usize) -> bool) -> Result<Table, TooLarge> {
        let row_bytes = size_of::<Vec<Cell>>() + self.aggregate.columns().len() * size_of::<Cell>();
        if !hold(self.bytes + self.index.len() * row_bytes) {
            return Err(TooLarge::Budget);
        }
        let Self { aggregate, index, columns, .. } = self;
        let row = |(group, (key, quoted)): (usize, (Box<[u8]>, u64))| {
            let mut rest = &key[..];
            let keys = (0..aggregate.by.len()).map(|position| decode(&mut rest, quoted >> position & 1 == 0));
            let measures = columns.iter().zip(&aggregate.measures);
            keys.chain(measures.map(|(column, measure)| column.cell(group, &measure.function))).collect()
        };
        let mut table =
            Table { columns: aggregate.columns(), rows: index.into_iter().enumerate().map(row).collect() };
        table.sort((0..aggregate.by.len()).map(|column| (column, false)));
        Ok(table)
    }
}

impl Key {
    #[inline(always)]
    fn for_each(&self, record: &Record<'_>, context: LineContext<'_>, mut visit: impl FnMut(Scalar<'_>)) {
        match self {
            Self::Value(input) => input.for_each(record, context, visit),
            Self::Bucket(span) => visit(Scalar::Time(bucket(record.time(), *span))),
        }
    }
}

impl Scratch {
    #[inline]
    fn read(
        &mut self,
        keys: &[Key],
        record: &Record<'_>,
        context: LineContext<'_>,
        limit: usize,
    ) -> Result<(), TooLarge> {
        let Self { encoded, values, choices, .. } = self;
        encoded.clear();
        values.clear();
        choices.clear();
        for key in keys {
            let first = values.len();
            let push = |value: Scalar<'_>| {
                let start = encoded.len();
                encode(value, encoded);
                values.push((start..encoded.len(), matches!(value, Scalar::Text { bare: false, .. })));
            };
            key.for_each(record, context, push);
            if values.len() == first {
                values.push((encoded.len()..encoded.len() + 1, false));
                encoded.push(NULL);
            } else if values.len() > first + 1 {
                let mut elements = values.split_off(first);
                elements.sort_unstable_by_key(|(range, quoted)| (&encoded[range.clone()], !quoted));
                elements.dedup_by_key(|(range, _)| &encoded[range.clone()]);
                values.append(&mut elements);
            }
            choices.push(first..values.len());
            fits(encoded.len(), limit)?;
        }
        Ok(())
    }

    /// Sets `key` to this combination of values, and returns which of them were quoted.
    #[inline]
    fn build_key(&mut self, mut combination: usize) -> u64 {
        self.key.clear();
        let mut quoted = 0;
        for (position, choices) in self.choices.iter().enumerate() {
            let (range, is_quoted) = &self.values[choices.start + combination % choices.len()];
            combination /= choices.len();
            self.key.extend_from_slice(&self.encoded[range.clone()]);
            quoted |= u64::from(*is_quoted) << position;
        }
        quoted
    }
}

#[inline(always)]
fn encode(value: Scalar<'_>, out: &mut Vec<u8>) {
    match value {
        Scalar::Text { bytes, .. } => {
            out.push(TEXT);
            out.extend_from_slice(&(bytes.len() as u32).to_le_bytes());
            out.extend_from_slice(bytes);
        }
        Scalar::Time(time) => {
            out.push(TIME);
            out.extend_from_slice(&time.0.to_le_bytes());
        }
    }
}

/// For a row that must fall in one group, so that a list is one key.
pub(super) fn encode_cell(cell: &Cell, out: &mut Vec<u8>) {
    match cell.shown() {
        Shown::List(cells) => {
            out.push(LIST);
            cells.into_iter().for_each(|cell| encode_cell(cell, out));
            out.push(NULL);
        }
        Shown::One(cell) => match cell.as_scalar() {
            Some(value) => encode(value, out),
            None => out.push(NULL),
        },
    }
}

#[inline(always)]
fn is_encoding_of(key: &[u8], value: Scalar<'_>) -> bool {
    match (key, value) {
        ([TEXT, _, _, _, _, text @ ..], Scalar::Text { bytes, .. }) => text == bytes,
        ([TIME, nanos @ ..], Scalar::Time(time)) => nanos == time.0.to_le_bytes(),
        _ => false,
    }
}

fn decode(key: &mut &[u8], bare: bool) -> Cell {
    fn take<const N: usize>(key: &mut &[u8]) -> [u8; N] {
        let (head, rest) = key.split_first_chunk().expect("`encode` wrote this key");
        *key = rest;
        *head
    }
    match take(key) {
        [TEXT] => {
            let length = u32::from_le_bytes(take(key)) as usize;
            let bytes;
            (bytes, *key) = key.split_at(length);
            Scalar::Text { bytes, bare }.to_cell()
        }
        [TIME] => Cell::Time(Timestamp(i64::from_le_bytes(take(key)))),
        _ => Cell::Null,
    }
}
