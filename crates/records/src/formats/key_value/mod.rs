//! `key=value` pairs: a format of its own (logfmt, many firewalls), and a part of many other lines.

mod cells;

use fearless_simd::prelude::*;
use serde::de::IgnoredAny;

use self::cells::Cells;
use super::escapes::add_unescaped;
use super::{LineFormat, Needs, sudo};
use crate::edition::{Change, Edition};
use crate::table::Fields;
use crate::text::split::{find_near, find_where, is_escaped, within};
use crate::text::vector::{Near, near};
use crate::time;

pub(super) const FORMAT: LineFormat = LineFormat { name: "key-value", needs: Needs::Nothing, parse };

/// The line must start with a pair, or with a time and then a pair.
fn parse(line: &[u8], fields: &mut Fields<'_>) -> Option<()> {
    let text =
        line[time::scan(line, fields.table.edition).map_or(0, |(_, length)| length)..].trim_ascii_start();
    starts_with_key(text).then(|| add_pairs(text, fields))
}

#[derive(Clone, Copy)]
pub(super) struct PairValue<'a> {
    pub bytes: &'a [u8],
    may_have_escapes: bool,
    /// What it may be as well.
    other: Option<&'a [u8]>,
}

impl PairValue<'_> {
    #[inline]
    pub fn add_to(self, fields: &mut Fields<'_>, key: &[u8]) {
        let escape =
            |after: &[u8]| after.first().filter(|byte| matches!(byte, b'"' | b'\\')).map(|&byte| (byte, 1));
        self.other.inspect(|other| fields.keep_written(other));
        if self.may_have_escapes && fields.may_have_rare_bytes {
            add_unescaped(fields, key, self.bytes, escape)
        } else {
            fields.add_pair(key, self.bytes)
        }
    }
}

pub(super) fn add_pairs(text: &[u8], fields: &mut Fields<'_>) {
    let (mut awaits_command, mut is_over) = (fields.table.edition.has(Change::SudoCommands), false);
    each_pair(text, fields.table.edition, |key, value| {
        if key == sudo::COMMAND && awaits_command && sudo::add_command(text, key, value.bytes, fields) {
            (awaits_command, is_over) =
                (false, fields.table.edition.has(Change::PairsInSudoCommands) && sudo::has_one_command(text));
        } else if !(is_over && sudo::KEYS.contains(&key)) {
            value.add_to(fields, key);
        }
    });
}

/// Auditd parts its translated fields from the rest with this.
const GROUP_SEPARATOR: u8 = 0x1d;

const IN_KEY: u8 = 1;
const MAY_PRECEDE_KEY: u8 = 2;

const CLASSES: [u8; 256] = {
    let mut classes = [0; 256];
    let mut byte = 0;
    while byte < classes.len() {
        classes[byte] = match byte as u8 {
            b'a'..=b'z' | b'A'..=b'Z' | b'0'..=b'9' | b'_' | b'.' | b'-' | b'@' | b']' => IN_KEY,
            b'[' => IN_KEY | MAY_PRECEDE_KEY,
            b' ' | b'\t' | b'\n' | b',' | b';' | b'|' | GROUP_SEPARATOR | b'(' | b'{' | b'\'' | b'"' => {
                MAY_PRECEDE_KEY
            }
            _ => 0,
        };
        byte += 1;
    }
    classes
};

#[inline]
pub(super) fn each_pair<'a>(
    whole: &'a [u8],
    edition: Edition,
    mut found: impl FnMut(&'a [u8], PairValue<'a>),
) {
    let (mut text, mut starts_word, mut is_first) = (whole, true, true);
    let (mut brackets, mut cells) = (OpenBrackets::default(), Cells::of(whole));
    // The end of the last bare value with a CR in it, which may be a client's or end a line.
    let (mut parted_until, has_returns) = (0, memchr::memchr(b'\r', whole).is_some());
    while let Some(equals) = find_near(b'=', text) {
        let rest = &text[equals + 1..];
        let key_length = key_length(&whole[..whole.len() - rest.len() - 1], equals);
        let (before, key) = text[..equals].split_at(equals - key_length);
        let (before, key) = if key.starts_with(b"[") { (&b"["[..], &key[1..]) } else { (before, key) };
        // Not the query of a URL, nor the padding of base64.
        let is_apart = before.last().map_or(starts_word, |&byte| {
            CLASSES[usize::from(byte)] & MAY_PRECEDE_KEY != 0
                || byte == b'\r' && edition.has(Change::PairsInCells)
        });
        starts_word = false;
        text = rest;
        if is_apart && starts_well(key) && !rest.starts_with(b"=") {
            let (opener, start) = (before.last().copied(), whole.len() - rest.len());
            let line =
                whole.get(start..parted_until).map(|it| &it[..find_near(b'\r', it).unwrap_or(it.len())]);
            let (value, length) = match edition.has(Change::WholeValuesOfPairs) {
                true => whole_value(line.unwrap_or(rest), opener, edition, |at| {
                    brackets.are_open(whole, start + at)
                }),
                false => {
                    value(rest, |at| matches!((opener, rest[at]), (Some(b'('), b')') | (Some(b'['), b']')))
                }
            };
            let is_bare = edition.has(Change::PairsInCells) && value.bytes.len() == length;
            let in_cell =
                cells.value(start - 1 - key.len(), start..start + length, is_first).filter(|_| is_bare);
            // A client's text later in a line of prose can pass for cells, and must not hide the first pair's word.
            let (bytes, other) = match in_cell {
                // What follows the word may be a remark.
                Some(cell) if !is_first || before.is_empty() => (cell, Some(value.bytes)),
                _ => (value.bytes, in_cell),
            };
            let line_end = (is_bare && has_returns && !matches!(rest, [b'{' | b'[', ..]))
                .then(|| find_near(b'\r', value.bytes.trim_ascii_end()))
                .flatten();
            let other = line_end.map(|end| &rest[..end]).or(other);
            found(key, PairValue { bytes, other: other.filter(|it| *it != bytes), ..value });
            is_first = false;
            parted_until = if line_end.is_some() { start + length } else { parted_until };
            text = &rest[line_end.unwrap_or(length)..];
        }
    }
}

/// Of the key that `text` ends with, if it can be no longer than `most`.
#[inline(always)]
fn key_length(text: &[u8], most: usize) -> usize {
    let quickly = text.last_chunk().map_or(0, |last| {
        let last = near(last);
        let letters = within(last | 0x20, b'a', b'z') | within(last, b'0', b'9') | last.simd_eq(b'_');
        (letters.to_bitmask() as u16).leading_ones() as usize
    });
    let unseen = &text[text.len() - most..text.len() - quickly.min(most)];
    quickly.min(most) + unseen.iter().rev().take_while(|&&byte| is_in_key(byte)).count()
}

#[inline]
fn is_in_key(byte: u8) -> bool {
    CLASSES[usize::from(byte)] & IN_KEY != 0
}

#[inline]
fn starts_well(key: &[u8]) -> bool {
    key.first().is_some_and(|&byte| byte.is_ascii_alphabetic() || byte == b'_' || byte == b'@')
}

pub(super) fn starts_with_key(text: &[u8]) -> bool {
    starts_well(text) && text.iter().find(|&&byte| !is_in_key(byte)) == Some(&b'=')
}

/// Counts a line's brackets, only as far as it is asked.
#[derive(Default)]
struct OpenBrackets {
    counted_to: usize,
    depth: usize,
}

impl OpenBrackets {
    fn are_open(&mut self, line: &[u8], at: usize) -> bool {
        for byte in &line[self.counted_to.min(at)..at] {
            match byte {
                b'(' | b'[' | b'{' => self.depth += 1,
                b')' | b']' | b'}' => self.depth = self.depth.saturating_sub(1),
                _ => {}
            }
        }
        self.counted_to = self.counted_to.max(at);
        self.depth > 0
    }
}

/// [`value`], which also knows JSON, a path that ends in a backslash, and the bracket that closes a list of pairs.
///
/// `opener` stands before the key. `is_in_brackets` says whether any is open at a position in `text`.
#[inline]
fn whole_value(
    text: &[u8],
    opener: Option<u8>,
    edition: Edition,
    mut is_in_brackets: impl FnMut(usize) -> bool,
) -> (PairValue<'_>, usize) {
    let mut own = OpenBrackets::default();
    let (mut found, mut length) = value(text, |at| {
        let is_last = text.get(at + 1).is_none_or(|next| !next.is_ascii_alphanumeric());
        !own.are_open(text, at) && (is_last || matches!(opener, Some(b'(' | b'['))) && is_in_brackets(at)
    });
    let knows_crlf = edition.has(Change::PairsEndAtCrlf);
    if knows_crlf && found.bytes.len() == length && text.get(length) == Some(&b'\n') {
        length -= found.bytes.iter().rev().take_while(|&&byte| byte == b'\r').count();
        found.bytes = &text[..length];
    }
    let is_closed = found.may_have_escapes
        && (text.get(length).is_none_or(|next| b" \t\n,;|)]}'\x1d".contains(next))
            || knows_crlf && text[length..].starts_with(b"\r\n"));
    match found.bytes {
        [b'{' | b'[', ..] if let Some(json) = json_value(text).filter(|&(_, whole)| whole > length) => json,
        _ if text.starts_with(b"\"") && !is_closed => {
            let reach = if found.may_have_escapes { length } else { text.len() };
            unescaped_path(&text[..reach]).unwrap_or((found, length))
        }
        _ => (found, length),
    }
}

/// The JSON that `text` starts with, whatever spaces it holds, and perhaps in quotes that do not escape its own.
///
/// Counting brackets would be quicker, but a stray one could then swallow the pairs after it.
#[inline(never)]
fn json_value(text: &[u8]) -> Option<(PairValue<'_>, usize)> {
    let (quote, rest) = text.split_at(usize::from(matches!(text, [b'"' | b'\'', ..])));
    let mut documents = serde_json::Deserializer::from_slice(rest).into_iter::<IgnoredAny>();
    documents.next()?.ok()?;
    let (bytes, after) = rest.split_at(documents.byte_offset());
    let value = PairValue { bytes, may_have_escapes: false, other: None };
    let is_apart = after.first().is_none_or(|next| next.is_ascii() && !next.is_ascii_alphanumeric());
    (is_apart && after.starts_with(quote)).then_some((value, bytes.len() + 2 * quote.len()))
}

/// `"C:\Temp\" user=`, from a writer that escapes nothing.
#[cold]
fn unescaped_path(text: &[u8]) -> Option<(PairValue<'_>, usize)> {
    let end = 1 + find_near(b'"', &text[1..])?;
    let is_before_key = matches!(&text[end + 1..], [b' ' | b',' | b';', rest @ ..] if starts_with_key(rest.trim_ascii_start()));
    is_before_key.then(|| (PairValue { bytes: &text[1..end], may_have_escapes: false, other: None }, end + 1))
}

/// Gives the value that `text` starts with, and its length as written. `closes` is asked at each closing bracket.
#[inline]
fn value(text: &[u8], mut closes: impl FnMut(usize) -> bool) -> (PairValue<'_>, usize) {
    if let Some(&quote @ (b'"' | b'\'')) = text.first() {
        let ends = std::iter::successors(Some(0), |&end| Some(end + 1 + find_near(quote, &text[end + 1..])?));
        if let Some(end) = ends.skip(1).find(|&end| end + 1 == text.len() || !is_escaped(text, end)) {
            return (
                PairValue { bytes: &text[1..end], may_have_escapes: quote == b'"', other: None },
                end + 1,
            );
        }
    }
    let mut ends_value = |index: usize| match text[index] {
        b' ' | b'\t' | b'\n' | GROUP_SEPARATOR => true,
        b',' | b';' | b'|' => {
            text.get(index + 1).is_none_or(|&next| next == b' ') || starts_with_key(&text[index + 1..])
        }
        b')' | b']' | b'}' => closes(index),
        _ => false,
    };
    let may_end_value = |part: Near| {
        // A closing square bracket differs from a brace in one bit.
        let closers = part.simd_eq(b')') | (part | 0x20).simd_eq(b'}');
        within(part, 0, b' ') | part.simd_eq(b',') | part.simd_eq(b';') | part.simd_eq(b'|') | closers
    };
    let mut length = 0;
    loop {
        length = find_where(&text[length..], may_end_value).map_or(text.len(), |offset| length + offset);
        if length == text.len() || ends_value(length) {
            break;
        }
        length += 1;
    }
    (PairValue { bytes: &text[..length], may_have_escapes: false, other: None }, length)
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn searching_by_vector_finds_what_searching_by_byte_does() {
        let mut random = StdRng::seed_from_u64(1);
        for _ in 0..20_000 {
            let byte = |_| {
                if random.random_bool(0.9) { b"aZ09_.-["[random.random_range(0..8)] } else { random.random() }
            };
            let text: Vec<u8> = (0..40).map(byte).collect();
            let text = &text[..random.random_range(0..=40)];
            let most = random.random_range(0..=text.len());
            assert_eq!(
                key_length(text, most),
                text.iter().rev().take(most).take_while(|&&byte| is_in_key(byte)).count()
            );
            assert_eq!(find_near(b'[', text), text.iter().position(|&byte| byte == b'['));
        }
    }
}
