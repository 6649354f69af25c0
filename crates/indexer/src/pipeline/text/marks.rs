//! Hashes a file's text, to tell whether it extends one that has been judged.

use std::io::{self, Read};

use spoor_catalog::Mark;
use spoor_records::{FILL_BYTES_MIN, text_of};
use xxhash_rust::xxh3::{Xxh3Default, xxh3_64};

pub(crate) const HEAD_BYTES: u64 = 4 << 10;
const READ_BYTES: usize = 256 << 10;

/// Takes a text in pieces, and notes its marks at given lengths.
#[derive(Default)]
pub(crate) struct Marker {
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
    pub fn read(self, stored: &mut dyn Read) -> Self {
        match text_of(stored) {
            Ok(mut text) => self.read_text(&mut text),
            Err(_) => self,
        }
    }

    pub fn read_text(mut self, text: &mut dyn Read) -> Self {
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

    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// Of its head, if it stopped there, or else of the whole of a shorter text.
    pub fn head(&self) -> Mark {
        let whole = self.mark_before_fill();
        self.passed.iter().copied().find(|it| it.bytes == HEAD_BYTES.min(whole.bytes)).unwrap_or(whole)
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

pub(crate) fn starts_with(text: &[u8], start: Mark) -> bool {
    text.get(..start.bytes as usize).is_some_and(|it| xxh3_64(it) == start.hash)
}

/// Where the first run of so many zeros begins that lies beyond `from`, and has more bytes after it from a place that `fits`.
pub(crate) fn first_hole(text: &mut dyn Read, from: u64, least: usize, fits: fn(u64) -> bool) -> Option<u64> {
    let (mut buffer, mut zeros, mut start) = (vec![0; READ_BYTES], 0, from);
    let _ = io::copy(&mut text.take(from), &mut io::sink());
    while let Ok(length @ 1..) = text.read(&mut buffer) {
        if zeros > 0 || buffer[..length].contains(&0) {
            for (at, &byte) in (start..).zip(&buffer[..length]) {
                if byte != 0 && zeros >= least && fits(at) {
                    return Some(at - zeros as u64);
                }
                zeros = if byte == 0 { zeros + 1 } else { 0 };
            }
        }
        start += length as u64;
    }
    None
}
