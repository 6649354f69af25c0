//! Hashes a file's text, to tell whether it extends one that has been judged.

use std::collections::HashMap;
use std::io::{BufRead, BufReader, Read};

use spoor_catalog::Mark;
use spoor_records::{FILL_BYTES_MIN, text_of};
use xxhash_rust::xxh3::{Xxh3Default, xxh3_64, xxh3_64_with_seed};

pub(super) const HEAD_BYTES: u64 = 4 << 10;
const DIGITS_OF_A_TIME: usize = 6;
const READ_BYTES: usize = 256 << 10;

/// Takes a text in pieces, and notes its marks at given lengths.
pub(super) struct Marker {
    hash: Box<Xxh3Default>,
    bytes: u64,
    /// The longest first.
    stops: Vec<u64>,
    /// The shortest first.
    passed: Vec<Mark>,
    /// Of all up to the last byte that is not zero, if zeros have followed.
    before_zeros: Option<Mark>,
}

impl Marker {
    pub fn stopping_at(lengths: impl IntoIterator<Item = u64>) -> Self {
        let mut stops = Vec::from_iter(lengths);
        stops.sort_unstable_by(|a, b| b.cmp(a));
        Self { hash: Box::default(), bytes: 0, stops, passed: Vec::new(), before_zeros: None }
    }

    /// Reads a stored file as far as the last stop. What cannot be decoded is for indexing to report.
    pub fn read(mut self, stored: &mut dyn Read) -> Self {
        let Ok(mut text) = text_of(stored) else { return self };
        let mut buffer = vec![0; READ_BYTES];
        while !self.stops.is_empty()
            && let Ok(length @ 1..) = text.read(&mut buffer)
        {
            self.add(&buffer[..length]);
        }
        self
    }

    pub fn add(&mut self, text: &[u8]) {
        let (text, zeros) =
            text.split_at(text.iter().rposition(|byte| *byte != 0).map_or(0, |last| last + 1));
        self.pass(text);
        let earlier = self.before_zeros.filter(|_| text.is_empty());
        self.before_zeros = earlier.or_else(|| (!zeros.is_empty()).then(|| self.mark()));
        self.pass(zeros);
    }

    fn pass(&mut self, mut text: &[u8]) {
        while let Some(stop) = self.stops.pop_if(|stop| *stop - self.bytes <= text.len() as u64) {
            let (before, after) = text.split_at((stop - self.bytes) as usize);
            self.hash.update(before);
            (self.bytes, text) = (stop, after);
            self.passed.push(self.mark());
        }
        self.hash.update(text);
        self.bytes += text.len() as u64;
    }

    /// Of all that it has taken.
    pub fn mark(&self) -> Mark {
        Mark { bytes: self.bytes, hash: self.hash.digest() }
    }

    /// A log that goes on in its fill has then only grown.
    pub fn mark_before_fill(&self) -> Mark {
        self.before_zeros.filter(|it| self.bytes - it.bytes >= FILL_BYTES_MIN as u64).unwrap_or(self.mark())
    }

    pub fn has_passed(&self, mark: Mark) -> bool {
        self.passed.binary_search_by_key(&mark.bytes, |it| it.bytes).is_ok_and(|at| self.passed[at] == mark)
    }
}

/// The start of a stored file's text, as far as it can be decoded.
pub(crate) fn head(stored: &mut dyn Read) -> Vec<u8> {
    let mut head = Vec::new();
    text_of(stored).ok().and_then(|text| text.take(HEAD_BYTES).read_to_end(&mut head).ok());
    head
}

/// A hash. `None` if the stored file has no text.
pub(super) fn first_line(stored: &mut dyn Read) -> Option<u64> {
    let mut line = Vec::new();
    BufReader::new(text_of(stored).ok()?.take(HEAD_BYTES)).read_until(b'\n', &mut line).ok()?;
    let to_return = line.split_inclusive(|&byte| byte == b'\r').next()?;
    Some(xxh3_64(to_return.trim_ascii_end()))
}

/// A hash of the first line in a head that could state a time.
pub(super) fn opening(head: &[u8]) -> Option<u64> {
    let has_time = |line: &&[u8]| line.iter().filter(|it| it.is_ascii_digit()).count() >= DIGITS_OF_A_TIME;
    let line = head.split(|byte| b"\n\r\0".contains(byte)).find(has_time)?;
    // With a seed, or it would be the clue of a first line.
    Some(xxh3_64_with_seed(line, 1))
}

/// Likewise, if that is not the first line, which all tables of a kind share.
pub(super) fn opening_of_table(head: &[u8]) -> Option<u64> {
    let first_line = head.split(|byte| b"\n\r".contains(byte)).next()?;
    opening(head).filter(|_| opening(first_line).is_none())
}

/// Whether a stored file has most lines of the first `bytes` of another's text, as often and in any order.
pub(super) fn has_most_lines(stored: &mut dyn Read, other: &mut dyn Read, bytes: u64) -> bool {
    let (Ok(text), Ok(other)) = (text_of(stored), text_of(other)) else { return false };
    let mut lacking = HashMap::<u64, i64>::new();
    let is_read = each_line(other.take(bytes), |line, _| *lacking.entry(line).or_default() += 1).is_ok();
    let lines: i64 = lacking.values().sum();
    is_read
        && each_line(text, |line, _| _ = lacking.entry(line).and_modify(|count| *count -= 1)).is_ok()
        && 2 * lacking.values().filter(|count| **count > 0).sum::<i64>() < lines
}

/// Whether a stored file has a line that could state a time, and whose hash is wanted. Other lines come again and again.
pub(super) fn has_line(stored: &mut dyn Read, is_wanted: impl Fn(u64) -> bool) -> bool {
    let mut is_found = false;
    text_of(stored).ok().and_then(|text| {
        each_line(text, |hash, line| is_found |= is_wanted(hash) && opening(line).is_some()).ok()
    });
    is_found
}

/// Gives each with its hash. A very long line counts as several.
fn each_line(text: impl Read, mut note: impl FnMut(u64, &[u8])) -> std::io::Result<()> {
    let (mut text, mut line) = (BufReader::new(text), Vec::new());
    while (&mut text).take(READ_BYTES as u64).read_until(b'\n', &mut line)? > 0 {
        note(xxh3_64(line.trim_ascii_end()), &line);
        line.clear();
    }
    Ok(())
}
