//! What is kept of one field in some blocks.

use serde::{Deserialize, Serialize};
use spoor_model::{TimeRange, Timestamp};
use spoor_query::{FieldCounts, LineCount, ValueCount};
use xxhash_rust::xxh3::xxh3_64;

use crate::error::Malformed;
use crate::key::{Key, SUMMARY_KEY_MAX};

/// The fields of some blocks whose names have the same key.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Bucket {
    pub fields: Vec<FieldSummary>,
    /// Rarer ones were left out, so a name that is not here may yet be in the blocks.
    pub has_others: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FieldSummary {
    /// The least of the spellings that it is listed under, or else any.
    pub name: Box<[u8]>,
    /// How many lines have a value under the name.
    pub lines: u64,
    /// False if it only holds other fields, or is another name for one.
    pub is_listed: bool,
    /// None if it has too many values.
    pub counts: Option<Counts>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Counts {
    /// The blocks whose lines are in none of the counts, since it had too many values there, or too long a one.
    pub uncounted: Vec<u32>,
    all: LineCount,
    /// The lines that lack a value, and then each value.
    packed: bytes::Bytes,
}

/// A count, with its start and its length in time.
type PackedCount = (u64, u128, u128);
/// Its text, and whether that was ever quoted.
type PackedValue<'a> = (&'a [u8], bool, PackedCount);
const USUAL_COUNT_BYTES: usize = 14;
const UNITS: [u64; 4] = [1_000_000_000, 1_000_000, 1_000, 1];

/// Whether so many different values in so many lines are worth counting. IDs and times, which hardly repeat, would take
/// as much room as their logs.
pub fn are_few(values: usize, lines: u64, most: usize) -> bool {
    const ALWAYS_FEW: u64 = 48;
    const LINES_PER_FURTHER_VALUE: u64 = 4;
    values <= most && values as u64 <= ALWAYS_FEW + lines / LINES_PER_FURTHER_VALUE
}

/// Key 0 is the directory's.
pub fn key_of(name: &[u8]) -> Key {
    1 + Key::from(xxh3_64(&name.to_ascii_lowercase())) % SUMMARY_KEY_MAX
}

impl Bucket {
    pub fn field(&self, name: &[u8]) -> Option<&FieldSummary> {
        self.fields.iter().find(|field| field.name.eq_ignore_ascii_case(name))
    }
}

impl Counts {
    pub fn new(counts: &FieldCounts<'_>, uncounted: Vec<u32>) -> Self {
        let start = counts.all.time.from;
        let pack = |LineCount { lines, time }: LineCount| match lines {
            0 => (0, 0, 0),
            _ => (lines, pack_span(start, time.from), pack_span(time.from, Timestamp(time.to.0 - 1))),
        };
        let values = Each(counts.values.iter().map(|it| (Text(it.text), it.is_quoted, pack(it.count))));
        let room =
            counts.values.iter().fold(USUAL_COUNT_BYTES, |sum, it| sum + it.text.len() + USUAL_COUNT_BYTES);
        let packed = postcard::to_extend(&(pack(counts.lacking), values), Vec::with_capacity(room));
        Self { uncounted, all: counts.all, packed: packed.expect("plain data always encodes").into() }
    }

    pub fn unpack(&self) -> Result<FieldCounts<'_>, Malformed> {
        let (lacking, values): (PackedCount, Vec<PackedValue<'_>>) =
            postcard::from_bytes(&self.packed).map_err(|_| Malformed("a field's counts do not decode"))?;
        let unpack = |(lines, start, length): PackedCount| {
            let first = after_span(self.all.time.from, start);
            let time = TimeRange { from: first, ..TimeRange::at(after_span(first, length)) };
            if lines == 0 { LineCount::NONE } else { LineCount { lines, time } }
        };
        let value = |(text, is_quoted, count)| ValueCount { text, is_quoted, count: unpack(count) };
        Ok(FieldCounts {
            all: self.all,
            lacking: unpack(lacking),
            values: values.into_iter().map(value).collect(),
        })
    }

    pub fn bytes(&self) -> usize {
        self.packed.len() + size_of_val(&self.uncounted[..])
    }
}

/// Is written as a list, without being one first.
struct Each<I>(I);

impl<I: Iterator<Item: Serialize> + Clone> Serialize for Each<I> {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.0.clone())
    }
}

/// Is written in one piece, and not byte by byte.
struct Text<'a>(&'a [u8]);

impl Serialize for Text<'_> {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self.0)
    }
}

/// In the coarsest unit that is exact, since most logs have whole seconds or milliseconds.
fn pack_span(from: Timestamp, to: Timestamp) -> u128 {
    let nanos = to.0.abs_diff(from.0);
    let exact = |(code, unit)| nanos.is_multiple_of(unit).then(|| u128::from(nanos / unit) << 2 | code);
    (0..).zip(UNITS).find_map(exact).expect("the last unit divides everything")
}

fn after_span(from: Timestamp, span: u128) -> Timestamp {
    Timestamp(from.0.wrapping_add_unsigned(((span >> 2) as u64).wrapping_mul(UNITS[span as usize % 4])))
}
