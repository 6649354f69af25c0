//! MAC addresses, in the ways that vendors write them.

use std::fmt;
use std::ops::Range;

use fearless_simd::prelude::*;
use fearless_simd::{Level, dispatch};
use serde::{Deserialize, Serialize};
use spoor_records::vector::{Chunk, below, ones};

use super::{word_at, word_before};

/// The mark between groups, and the digits in each. Last come Cisco's, Huawei's and HP's.
const GROUPINGS: [(u8, usize); 5] = [(b':', 2), (b'-', 2), (b'.', 4), (b'-', 4), (b'-', 6)];
/// The first mark of an address and what is tested after it lie within a chunk if it is one of this many bytes.
const STEP: usize = 50;

/// Its twelve digits, in lower case.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Mac(pub [u8; 12]);

impl Mac {
    /// The address that the whole text spells, with or without marks.
    pub fn parse(text: &[u8]) -> Option<Self> {
        let whole = |(mark, width)| read(text, 0, mark, width).filter(|&(_, end)| end == text.len());
        GROUPINGS.into_iter().chain([(b' ', 12)]).find_map(whole).map(|(mac, _)| mac)
    }

    /// As [`Self::parse`], for what a user typed. `001a-4b3c-8d5e` is left as text, since it may be cut from a UUID.
    pub fn typed(text: &str) -> Option<Self> {
        Self::parse(text.as_bytes()).filter(|_| !is_in_random_uuid(format!("{text}-").as_bytes()))
    }

    pub fn digits(&self) -> &str {
        str::from_utf8(&self.0).unwrap_or_default()
    }

    /// Every text that spells it, folded.
    pub fn spellings(&self) -> Vec<String> {
        let with_colons = self.to_string();
        let short =
            Vec::from_iter(with_colons.split(':').map(|group| group.strip_prefix('0').unwrap_or(group)));
        let mut all = vec![self.digits().to_owned(), short.join(":")];
        all.extend(GROUPINGS.map(|grouping| self.grouped(grouping)));
        all.dedup();
        all
    }

    fn grouped(&self, (mark, width): (u8, usize)) -> String {
        String::from_utf8_lossy(&Vec::from_iter(self.0.chunks(width)).join(&mark)).into_owned()
    }
}

impl fmt::Display for Mac {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.grouped(GROUPINGS[0]))
    }
}

/// Reports each address that is written with marks, and that no letter or digit adjoins. A longer run of groups
/// holds several, as where a firewall logs a frame's header. The middle of a random UUID is none.
pub fn find_macs(text: &[u8], report: impl FnMut(Mac, Range<usize>)) {
    find_macs_from(text, 0..text.len(), report);
}

/// Just those whose first mark lies in the range.
pub fn find_macs_from(text: &[u8], range: Range<usize>, mut report: impl FnMut(Mac, Range<usize>)) {
    dispatch!(Level::new(), simd => for at in range.clone().step_by(STEP) {
        for first_mark in ones(first_marks(simd, text, at) & below(range.end - at)) {
            if let Some((mac, span)) = around(text, at + first_mark) {
                report(mac, span);
            }
        }
    });
}

/// From `at` on, the marks that what follows them could make the first of an address.
#[inline(always)]
fn first_marks<S: Simd>(simd: S, text: &[u8], at: usize) -> u64 {
    let chunk = Chunk::at(simd, text, at);
    let (bytes, early) = (chunk.bytes, at - chunk.start);
    // An array's `map` would not be inlined, and so would lack the vector instructions.
    let (colons, dashes, dots) =
        (chunk.equal(b':') >> early, chunk.equal(b'-') >> early, chunk.equal(b'.') >> early);
    let hex = chunk.bits((bytes - b'0').simd_lt(10) | ((bytes | 0x20) - b'a').simd_lt(6)) >> early;
    let two = hex & hex >> 1;
    let four = two & two >> 2;
    let with_colons = (0..4).fold(colons, |later, _| colons & hex >> 1 & (later >> 2 | later >> 3));
    let with_dashes = dashes & dashes >> 3 & dashes >> 6 & dashes >> 9 & dashes >> 12;
    let in_fours = (dots & dots >> 5 | dashes & dashes >> 5) & four >> 1 & four >> 6 & !hex >> 10 & !hex << 5;
    let in_sixes = dashes & four >> 1 & two >> 5 & !hex >> 7;
    // The first few lack the bytes before them.
    let early_fours = (dots & dots >> 5 | dashes & dashes >> 5) & below(5);
    (with_colons | with_dashes | in_fours | early_fours | in_sixes) & below(STEP)
}

#[inline]
fn around(text: &[u8], first_mark: usize) -> Option<(Mac, Range<usize>)> {
    let mark = text[first_mark];
    let group = text[..first_mark].iter().rev().take(6).take_while(|byte| byte.is_ascii_hexdigit()).count();
    let (start, width) = (first_mark - group, if mark == b':' { 2 } else { group });
    let (mac, end) = match (mark, width) {
        (b':', 2) => read_in_full::<2>(text, start, mark).or_else(|| read(text, start, mark, width)),
        (b'-', 2) => read_in_full::<2>(text, start, mark),
        (b'-', 4) if is_in_random_uuid(&text[start..]) => None,
        (b'-' | b'.', 4) => read_in_full::<4>(text, start, mark),
        (b'-', 6) => read_in_full::<6>(text, start, mark),
        _ => None,
    }?;
    (!word_before(text, start) && !word_at(text, end)).then_some((mac, start..end))
}

/// By its version and variant. Windows makes IDs whose bits may look so by chance, and ends them with a small number.
#[inline]
fn is_in_random_uuid(from_second_group: &[u8]) -> bool {
    match from_second_group.get(5..) {
        Some([b'4', _, _, _, b'-', b'8' | b'9' | b'a' | b'b' | b'A' | b'B', _, _, _, b'-', last @ ..]) => {
            !last.starts_with(b"0000")
        }
        _ => false,
    }
}

/// As [`read`], if no group lacks a digit. The middle of every GUID comes here, and its digits follow no pattern that a
/// branch could learn.
#[inline(always)]
fn read_in_full<const WIDTH: usize>(text: &[u8], start: usize, mark: u8) -> Option<(Mac, usize)> {
    let written = text[start..].get(..12 + 12 / WIDTH - 1)?;
    let digits: [u8; 12] = std::array::from_fn(|at| written[at + at / WIDTH]);
    let are_hex = digits.iter().fold(true, |all, digit| all & digit.is_ascii_hexdigit());
    let has_marks = (1..12 / WIDTH).fold(true, |all, group| all & (written[group * (WIDTH + 1) - 1] == mark));
    (are_hex & has_marks).then(|| (Mac(digits.map(|digit| digit | 0x20)), start + written.len()))
}

/// Also gives where it ends. With colons, it may lack the leading zero of every group, as BSD writes it.
fn read(text: &[u8], mut at: usize, mark: u8, width: usize) -> Option<(Mac, usize)> {
    let (mut digits, mut has_short, mut has_zero) = ([b'0'; 12], false, false);
    for (index, group) in digits.chunks_mut(width).enumerate() {
        if index > 0 {
            at += text.get(at).filter(|&&byte| byte == mark).map(|_| 1)?;
        }
        let length = text[at..].iter().take(width).take_while(|byte| byte.is_ascii_hexdigit()).count();
        if length < if mark == b':' { 1 } else { width } {
            return None;
        }
        group[width - length..].copy_from_slice(&text[at..at + length]);
        (has_short, has_zero) =
            (has_short | (length < width), has_zero | (length == width && text[at] == b'0'));
        at += length;
    }
    (!(has_short && has_zero)).then(|| (Mac(digits.map(|digit| digit | 0x20)), at))
}
