//! Cutting a line into columns and naming them.

use std::io::Write;

use fearless_simd::prelude::*;
use memchr::memchr2;

use crate::edition::{Change, Edition};
use crate::text::vector::{Near, NearMask, near, ones};

/// Calls `add` with a column's name, or with `column7` and so on if it has none.
#[inline(always)]
pub(crate) fn with_name(names: &[impl AsRef<str>], index: usize, add: impl FnOnce(&[u8])) {
    let mut numbered;
    add(match names.get(index).map(AsRef::as_ref) {
        Some(name) if !name.is_empty() => name.as_bytes(),
        _ => {
            numbered = [0; 32];
            numbered_name(index, &mut numbered)
        }
    });
}

fn numbered_name(index: usize, buffer: &mut [u8; 32]) -> &[u8] {
    let mut unused = &mut buffer[..];
    write!(unused, "column{}", index + 1).expect("any number fits");
    let unused = unused.len();
    &buffer[..buffer.len() - unused]
}

/// Like `memchr`, but inlined, which matters when the answer is a few bytes away.
#[inline(always)]
pub(crate) fn find_near(byte: u8, bytes: &[u8]) -> Option<usize> {
    find_where(bytes, |part| part.simd_eq(byte))
}

/// The first byte that passes a test, which is given sixteen at a time.
#[inline(always)]
pub(crate) fn find_where(bytes: &[u8], test: impl Fn(Near) -> NearMask) -> Option<usize> {
    let Some(last) = bytes.last_chunk() else {
        // Its two ends overlap.
        let (half, ends) =
            match (bytes.first_chunk(), bytes.last_chunk(), bytes.first_chunk(), bytes.last_chunk()) {
                (Some(&first), Some(&last), ..) => (8, [first, last].map(u64::from_le_bytes)),
                (.., Some(&first), Some(&last)) => {
                    (4, [u64::from(u32::from_le_bytes(first)) | u64::from(u32::from_le_bytes(last)) << 32; 2])
                }
                _ => return bytes.iter().position(|&byte| test(near(&[byte; 16])).any_true()),
            };
        let ends = (u128::from(ends[0]) | u128::from(ends[1]) << 64).to_le_bytes();
        let lane = ones(test(near(&ends)).to_bitmask()).next()?;
        return Some(if lane < half { lane } else { lane + bytes.len() - 2 * half });
    };
    for (index, part) in bytes.as_chunks().0.iter().enumerate() {
        if let hits @ 1.. = test(near(part)).to_bitmask() {
            return Some(16 * index + hits.trailing_zeros() as usize);
        }
    }
    let hits = test(near(last)).to_bitmask();
    (hits != 0).then(|| bytes.len() - 16 + hits.trailing_zeros() as usize)
}

#[inline(always)]
pub(crate) fn within(part: Near, first: u8, last: u8) -> NearMask {
    (part - first).simd_le(last - first)
}

#[inline(always)]
pub(crate) fn split_once(bytes: &[u8], delimiter: u8) -> Option<(&[u8], &[u8])> {
    find_near(delimiter, bytes).map(|position| (&bytes[..position], &bytes[position + 1..]))
}

/// Columns with no quoting. Delimiters are found 64 bytes at a time.
#[derive(Clone)]
pub(crate) struct Plain<'a> {
    line: &'a [u8],
    delimiter: u8,
    start: usize,
    /// The delimiters not yet passed among the 64 bytes before `scanned`.
    hits: u64,
    scanned: usize,
}

#[inline]
pub(crate) fn plain(line: &[u8], delimiter: u8) -> Plain<'_> {
    Plain { line, delimiter, start: 0, hits: 0, scanned: 0 }
}

impl<'a> Iterator for Plain<'a> {
    type Item = &'a [u8];

    #[inline(always)]
    fn next(&mut self) -> Option<&'a [u8]> {
        while self.hits == 0 && self.scanned < self.line.len() {
            self.hits = positions_of(self.delimiter, self.line, self.scanned);
            self.scanned += 64;
        }
        let end = match self.hits {
            0 => self.line.len(),
            hits => self.scanned - 64 + hits.trailing_zeros() as usize,
        };
        self.hits &= self.hits.wrapping_sub(1);
        self.line.get(std::mem::replace(&mut self.start, end + 1)..end)
    }
}

/// A bit for each of the 64 bytes from `start`, which is inside the line.
#[inline]
fn positions_of(byte: u8, line: &[u8], start: usize) -> u64 {
    let in_chunk = |chunk: &[u8; 64]| {
        let parts = chunk.as_chunks::<16>().0.iter().rev();
        parts.fold(0, |bits, part| bits << 16 | near(part).simd_eq(byte).to_bitmask())
    };
    match (line[start..].first_chunk(), line.last_chunk()) {
        (Some(chunk), _) => in_chunk(chunk),
        (None, Some(last)) => in_chunk(last) >> (start + 64 - line.len()),
        (None, None) => line.iter().rev().fold(0, |bits, &other| bits << 1 | u64::from(other == byte)),
    }
}

/// How a table's cells are quoted.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Quoting {
    Strict,
    /// Spaces may follow the closing quote.
    Spaced,
    /// Likewise, and a quote inside has a backslash before it, as Spark and MySQL write.
    Backslash,
}

impl Quoting {
    #[inline]
    pub fn usual(edition: Edition) -> Self {
        if edition.has(Change::CsvDialects) { Self::Spaced } else { Self::Strict }
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Cell<'a> {
    /// Without the quotes around it.
    pub bytes: &'a [u8],
    /// What stands before each quote inside it, if it has any.
    pub escape: Option<u8>,
}

/// The cells of a CSV row. Quotes that do not enclose a whole cell are ordinary characters.
#[inline]
pub(crate) fn cells(row: &[u8], delimiter: u8, quoting: Quoting) -> impl Iterator<Item = Cell<'_>> + Clone {
    let mut rest = Some(row);
    std::iter::from_fn(move || {
        let text = rest?;
        let (cell, length) = first_cell(text, delimiter, quoting);
        rest = text.get(length + 1..);
        Some(cell)
    })
}

/// Also gives its length as written.
#[inline]
pub(crate) fn first_cell(text: &[u8], delimiter: u8, quoting: Quoting) -> (Cell<'_>, usize) {
    quoted_cell(text, delimiter, quoting).unwrap_or_else(|| {
        let length = find_near(delimiter, text).unwrap_or(text.len());
        (Cell { bytes: text[..length].trim_ascii(), escape: None }, length)
    })
}

#[inline]
fn quoted_cell(text: &[u8], delimiter: u8, quoting: Quoting) -> Option<(Cell<'_>, usize)> {
    let start = match text {
        [b'"', ..] => 1,
        [b' ', b'"', ..] => 2,
        _ => return None,
    };
    let (mut position, mut escape) = (start, None);
    loop {
        position += find_near(b'"', &text[position..])? + 1;
        if quoting == Quoting::Backslash && is_escaped(text, position - 1) {
            escape = Some(b'\\');
            continue;
        }
        let is_padding = |byte: &&u8| **byte == b' ' && quoting != Quoting::Strict;
        let end = position + text[position..].iter().take_while(is_padding).count();
        match text.get(end) {
            Some(b'"') if end == position && quoting != Quoting::Backslash => {
                (position, escape) = (position + 1, Some(b'"'));
            }
            Some(&byte) if byte != delimiter => return None,
            _ => return Some((Cell { bytes: &text[start..position - 1], escape }, end)),
        }
    }
}

/// Words parted by spaces, where `"..."` and `[...]` make one word and are taken off it.
#[derive(Clone)]
pub(crate) struct Words<'a> {
    pub rest: &'a [u8],
    /// Once a quote has found none to close it, no later one need look.
    may_close: bool,
}

impl<'a> Words<'a> {
    #[inline(always)]
    pub fn of(rest: &'a [u8]) -> Self {
        Self { rest, may_close: true }
    }
}

impl<'a> Iterator for Words<'a> {
    type Item = &'a [u8];

    #[inline(always)]
    fn next(&mut self) -> Option<&'a [u8]> {
        let text = self.rest.trim_ascii_start();
        let closing = match text.first()? {
            b'"' if self.may_close => {
                let closing = closing_quote(text);
                self.may_close = closing.is_some();
                closing
            }
            b'[' => memchr2(b']', b'[', &text[1..])
                .map(|at| at + 1)
                .filter(|&at| text[at] == b']' && ends_word(text, at)),
            _ => None,
        };
        let (word, rest) = match closing {
            Some(closing) => (&text[1..closing], &text[closing + 1..]),
            None => text.split_at(find_near(b' ', text).unwrap_or(text.len())),
        };
        self.rest = rest;
        Some(word)
    }
}

#[inline]
fn ends_word(text: &[u8], position: usize) -> bool {
    text.get(position + 1).is_none_or(|&byte| byte == b' ')
}

/// Some servers leave quotes inside a value unescaped, so only one before a space closes it.
#[inline(always)]
fn closing_quote(text: &[u8]) -> Option<usize> {
    let mut position = 0;
    loop {
        position += 1 + find_near(b'"', &text[position + 1..])?;
        if ends_word(text, position) && !is_escaped(text, position) {
            return Some(position);
        }
    }
}

#[inline]
pub(crate) fn is_escaped(text: &[u8], position: usize) -> bool {
    text[..position].iter().rev().take_while(|&&byte| byte == b'\\').count() % 2 == 1
}

#[inline]
pub(crate) fn is_number(text: &[u8]) -> bool {
    !text.is_empty() && text.iter().all(u8::is_ascii_digit)
}

/// `GET /path HTTP/1.1`
pub(crate) struct Request<'a> {
    pub method: &'a [u8],
    pub target: &'a [u8],
    pub protocol: Option<&'a [u8]>,
}

#[inline(always)]
pub(crate) fn request_parts(request: &[u8]) -> Option<Request<'_>> {
    let (method, rest) = request.split_at(find_where(request, |part| !within(part, b'A', b'Z'))?);
    let rest = rest.strip_prefix(b" ")?;
    let (target, protocol) = match rest.iter().rposition(|&byte| byte == b' ') {
        Some(space) if rest[space + 1..].starts_with(b"HTTP/") => (&rest[..space], Some(&rest[space + 1..])),
        _ => (rest, None),
    };
    Some(Request { method, target, protocol })
}

pub(crate) fn is_ipv6(text: &[u8]) -> bool {
    str::from_utf8(text).is_ok_and(|text| text.parse::<std::net::Ipv6Addr>().is_ok())
}
