//! Finds the places where a text may be encoded, in one pass that most lines leave with nothing.

use std::iter::once;

use fearless_simd::prelude::*;
use fearless_simd::{Level, dispatch, mask8x64, u8x64};
use unicode_normalization::char::canonical_combining_class;
use unicode_normalization::{IsNormalized, is_nfc_quick};

use super::{audit, backslash, code_page, inner_names, links, marks, percent};
use crate::edition::{Change, Edition};
use crate::text::vector::{CHUNK, below, is_one_register, look_up, ones};

/// The ledger stores their bits, so add only at the end.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Encoding {
    Backslash,
    Percent,
    Plus,
    Colour,
    Entity,
    Rsyslog,
    DnsName,
    Link,
    Accent,
    Audit,
    ByteArray,
    MailWord,
    CodePage,
    Guest,
    NamedPort,
    BreakInPath,
}

impl Encoding {
    pub const fn bit(self) -> u16 {
        1 << self as u16
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Sign {
    pub at: u32,
    pub encoding: Encoding,
}

const DIGITS: &[u8] = b"0123456789";
const HEX: &[u8] = b"0123456789abcdefABCDEF";
/// No character below U+0300 combines with another, and that one starts with this byte.
const FIRST_COMBINING_LEAD: u8 = 0xcc;

/// For a byte's low half and for its high half, the bits that it allows.
type Halves = [[u8; 16]; 2];

/// How the signs start, in two banks with one a bit. That passes each byte whose halves both stand in the set, so the
/// sets are narrow. An empty one stands for any byte.
const TRIPLES: [[Halves; 3]; 2] = {
    let triples: [[&[u8]; 3]; 15] = [
        [b"%", b"0123456789abcdefABCDEFu", HEX],
        [b"&", b"#ABCDEFGHIJKLMNOPap", b"0ABCDEFGHIJKLMNOPap"],
        [b"#", b"027", b"0123BCD"],
        [b"(", DIGITS, b""],
        [b":", b"[", b""],
        [b":^", b" [", b"["],
        // Of `urldefense` and `argc`, and of `proctitle`.
        [b"r", b"lg", b"dc"],
        [b"o", b"c", b"t"],
        [b"+", b"", b""],
        [&[marks::COLOUR_ESCAPE], b"", b""],
        [b"=", b"?", b""],
        [b"a", b"u", b"i"],
        [b"=\"", b"2", b"F"],
        [b"#", b"eE", b""],
        [b" ", b">", b""],
    ];
    let (mut tables, mut index) = ([[[[0; 16]; 2]; 3]; 2], 0);
    while index < triples.len() * 3 * 256 {
        let (member, place, triple) = (index % 256, index / 256 % 3, index / 256 / 3);
        let set = triples[triple][place];
        if set.is_empty() || member < set.len() {
            let byte = if set.is_empty() { member } else { set[member] as usize };
            tables[triple / 8][place][0][byte & 15] |= 1 << (triple % 8);
            tables[triple / 8][place][1][byte >> 4] |= 1 << (triple % 8);
        }
        index += 1;
    }
    tables
};
const WINDOW: usize = CHUNK + 2;
/// In windows.
const STRETCH: usize = 32;
/// In the second bank.
const PLUS_BIT: u8 = 1;
const BACKSLASH_BIT: u8 = 1 << 7;

#[repr(C, align(64))]
pub(super) struct Patterns {
    /// The triples and the backslash by whole bytes, for a processor that looks up any of 128 at once.
    by_ascii: [[[u8; 128]; 3]; 2],
    /// Windows logs have a backslash every few bytes, so this set is exact.
    after_backslash: Halves,
}

impl Patterns {
    pub const fn new(mut after_backslash: &[u8]) -> Self {
        let (mut by_ascii, mut index) = ([[[0; 128]; 3]; 2], 0);
        while index < 2 * 3 * 128 {
            let (byte, place, bank) = (index % 128, index / 128 % 3, index / 128 / 3);
            let [low, high] = TRIPLES[bank][place];
            by_ascii[bank][place][byte] = low[byte & 15] & high[byte >> 4];
            if bank == 1 && (place == 2 || place == 0 && byte == b'\\' as usize) {
                by_ascii[bank][place][byte] |= BACKSLASH_BIT;
            }
            index += 1;
        }
        let mut halves = [[0; 16], [1, 2, 4, 8, 16, 32, 64, 128, 0, 0, 0, 0, 0, 0, 0, 0]];
        while let [byte, rest @ ..] = after_backslash {
            halves[0][(*byte & 15) as usize] |= 1 << (*byte >> 4);
            by_ascii[1][1][*byte as usize] |= BACKSLASH_BIT;
            after_backslash = rest;
        }
        Self { by_ascii, after_backslash: halves }
    }

    /// Given the bytes at each place, and the next two.
    #[inline(always)]
    fn starts_in_ascii<S: Simd>(&self, simd: S, bytes: [u8x64<S>; 3], second_bank: u8) -> mask8x64<S> {
        let mut banks = [u8x64::splat(simd, u8::MAX), u8x64::splat(simd, second_bank)];
        for (passed, tables) in banks.iter_mut().zip(&self.by_ascii) {
            for (table, bytes) in tables.iter().zip(bytes) {
                let (low, high) = table.split_at(CHUNK);
                *passed &=
                    u8x64::from_slice(simd, low).concat_swizzle_dyn(u8x64::from_slice(simd, high), bytes);
            }
        }
        !(banks[0] | banks[1]).simd_eq(0)
    }

    #[inline(always)]
    fn starts<S: Simd>(&self, simd: S, bytes: [u8x64<S>; 3], second_bank: u8) -> mask8x64<S> {
        let mut banks = [u8x64::splat(simd, u8::MAX), u8x64::splat(simd, second_bank)];
        for (passed, tables) in banks.iter_mut().zip(TRIPLES) {
            for (table, bytes) in tables.into_iter().zip(bytes) {
                *passed &= allowed(simd, table, bytes);
            }
        }
        !(banks[0] | banks[1]).simd_eq(0)
            | bytes[0].simd_eq(b'\\') & !allowed(simd, self.after_backslash, bytes[1]).simd_eq(0)
            | bytes[0].simd_ge(FIRST_COMBINING_LEAD)
    }

    /// Visits, in order, each place where a pattern, a plus, a colour code or a character that may combine starts.
    /// Says whether the text is all ASCII.
    #[inline(always)]
    pub fn each_place<S: Simd>(
        &self,
        simd: S,
        text: &[u8],
        with_pluses: bool,
        mut visit: impl FnMut(usize),
    ) -> bool {
        let second_bank = if with_pluses { u8::MAX } else { !PLUS_BIT };
        let mut padded;
        let whole = if text.len() < WINDOW {
            padded = Aligned([0; WINDOW]);
            padded.0[..text.len()].copy_from_slice(text);
            &padded.0[..]
        } else {
            text
        };
        let (last, mut places, mut is_ascii) = (whole.len() - WINDOW, Aligned([0; STRETCH]), true);
        for stretch in (0..last + CHUNK).step_by(STRETCH * CHUNK) {
            let (suspects, has_only_ascii) = self.sift(simd, whole, stretch, second_bank, &mut places.0);
            is_ascii &= has_only_ascii;
            for bit in ones(suspects) {
                let position = stretch + bit * CHUNK;
                let start = position.min(last);
                ones(places.0[bit % STRETCH] & !below(position - start)).for_each(|lane| visit(start + lane));
            }
        }
        // No window starts at the last two bytes.
        for (at, &byte) in text.iter().enumerate().skip(last + CHUNK) {
            if matches!(byte, b'\\' | b'(' | b'+' | marks::COLOUR_ESCAPE | FIRST_COMBINING_LEAD..) {
                visit(at);
            }
        }
        is_ascii
    }

    /// Writes the places in each window from `stretch` on. Gives a bit for each that has any, and whether all are ASCII.
    ///
    /// With no call in it, the loop keeps the tables in registers. See journal/line-cost.md.
    #[inline(never)]
    fn sift<S: Simd>(
        &self,
        simd: S,
        text: &[u8],
        stretch: usize,
        second_bank: u8,
        places: &mut [u64; STRETCH],
    ) -> (u64, bool) {
        simd.vectorize(
            #[inline(always)]
            || {
                let last = text.len() - WINDOW;
                let (mut suspects, mut high_bits) = (0, u8x64::splat(simd, 0));
                let count = (last + CHUNK - stretch).div_ceil(CHUNK).min(STRETCH);
                for (bit, place) in places[..count].iter_mut().enumerate() {
                    let bytes = window_at(simd, text, last.min(stretch + bit * CHUNK));
                    let ends = bytes[0] | bytes[2];
                    high_bits |= ends;
                    let likely = match is_one_register(simd) && !is_beyond_ascii(ends) {
                        true => self.starts_in_ascii(simd, bytes, second_bank),
                        false => self.starts(simd, bytes, second_bank),
                    };
                    *place = likely.to_bitmask();
                    suspects |= u64::from(*place != 0) << bit;
                }
                (suspects, !is_beyond_ascii(high_bits))
            },
        )
    }
}

/// Clearing an array that happens to lie across two pages takes as long as sifting a line.
#[repr(align(64))]
struct Aligned<T>(T);

/// The bytes at 64 places, and the next two of each.
#[inline(always)]
fn window_at<S: Simd>(simd: S, text: &[u8], start: usize) -> [u8x64<S>; 3] {
    let window = &text[start..start + WINDOW];
    let first = u8x64::from_slice(simd, &window[..CHUNK]);
    [first, u8x64::from_slice(simd, &window[1..=CHUNK]), u8x64::from_slice(simd, &window[2..])]
}

#[inline(always)]
fn is_beyond_ascii<S: Simd>(bytes: u8x64<S>) -> bool {
    bytes.cast_signed().simd_lt(0).any_true()
}

#[inline(always)]
fn allowed<S: Simd>(simd: S, [low, high]: Halves, bytes: u8x64<S>) -> u8x64<S> {
    look_up(simd, low, bytes & 0xf) & look_up(simd, high, bytes >> 4)
}

/// What may be encoded at a place that the patterns gave. It looks only at the bytes nearby.
#[inline]
pub(super) fn encoding_at(text: &[u8], at: usize) -> Option<Encoding> {
    let (before, rest) = text.split_at(at);
    let (encoding, is_there) = match rest {
        [b'\\', ..] => (Encoding::Backslash, true),
        [b'%', ..] => (Encoding::Percent, percent::code_at(text, at).is_some()),
        [b'+', ..] => (Encoding::Plus, percent::is_space_at(text, at)),
        [marks::COLOUR_ESCAPE, ..] => (Encoding::Colour, true),
        [b'^', b'[', b'[', ..] => (Encoding::Colour, marks::colour_length(rest) > 0),
        [b'&', ..] => (Encoding::Entity, marks::entity(rest).is_some()),
        [b'=', b'?', first, ..] => (Encoding::MailWord, first.is_ascii_alphabetic()),
        [b'#', b'e' | b'E', ..] => (Encoding::Guest, inner_names::starts_with_guest_mark(rest)),
        [b' ', ..] => {
            (Encoding::NamedPort, inner_names::hosts_at(text, at).is_some_and(|mut it| it.next().is_some()))
        }
        [b'#', ..] => (Encoding::Rsyslog, marks::hash_escape(rest).is_some()),
        [b'(', ..] if before.ends_with(b"audit") => (Encoding::Audit, true),
        [b'(', ..] => (Encoding::DnsName, marks::may_start_dns_name(rest)),
        [b':', after @ ..] => (Encoding::ByteArray, starts_byte_array(before, after)),
        [b'r', b'l', ..] => (Encoding::Link, rest.starts_with(links::SIGN)),
        [b'r' | b'o' | b'a' | b'=' | b'"', ..] => (Encoding::Audit, audit::is_sign(before, rest)),
        // Cyrillic and most Chinese, which fill whole lines.
        [0xd0 | 0xd1 | 0xe4..=0xe9, ..] => return None,
        [FIRST_COMBINING_LEAD..=0xff, ..] => (Encoding::Accent, first_char(rest).is_some_and(may_combine)),
        _ => return None,
    };
    is_there.then_some(encoding)
}

fn first_char(text: &[u8]) -> Option<char> {
    text[..text.len().min(4)].utf8_chunks().next()?.valid().chars().next()
}

pub(super) fn may_combine(c: char) -> bool {
    is_nfc_quick(once(c)) != IsNormalized::Yes || canonical_combining_class(c) != 0
}

pub(crate) fn is_in_journald_name(byte: &u8) -> bool {
    matches!(byte, b'A'..=b'Z' | b'0'..=b'9' | b'_')
}

/// `NAME":[72,` or `"NAME":["a",`, perhaps indented or inside a string.
fn starts_byte_array(before: &[u8], after: &[u8]) -> bool {
    let mut name = before.iter().rev().take(128).skip_while(|byte| b" \"\\".contains(byte));
    name.next().is_some_and(is_in_journald_name)
        && after.strip_prefix(b" ").unwrap_or(after).starts_with(b"[")
        && match after.iter().take(64).find(|byte| !b"[ \t\r\n\\trn".contains(byte)) {
            Some(b'0'..=b'9') => true,
            // A string or a null, which an array of bytes may follow.
            Some(b'"' | b'u') => name.find(|byte| !is_in_journald_name(byte)) == Some(&b'"'),
            _ => false,
        }
}

#[inline]
fn each_sign(level: Level, edition: Edition, text: &[u8], mut visit: impl FnMut(Sign)) {
    static PATTERNS: Patterns = Patterns::new(backslash::AFTER_BACKSLASH);
    let mut judged_to = 0;
    let mut examine = |mut at: usize| {
        let Some(encoding) = encoding_at(text, at) else { return };
        if encoding == Encoding::Guest && edition.lacks(Change::Guests)
            || encoding == Encoding::NamedPort && edition.lacks(Change::NamedPorts)
        {
            return;
        }
        if encoding == Encoding::Backslash {
            if at < judged_to {
                return;
            }
            let run = backslash::Run::around(text, at, edition);
            judged_to = run.end;
            if edition.has(Change::BreaksInPaths)
                && let Some(at) = run.first_doubtful_break(text)
            {
                visit(Sign { at: at as u32, encoding: Encoding::BreakInPath });
            }
            let Some(first) = run.first_escape(text) else { return };
            at = first;
        }
        visit(Sign { at: at as u32, encoding });
    };
    let is_ascii = dispatch!(level, simd => PATTERNS.each_place(simd, text, true, #[inline(always)] |at| {
        let is_likely = match text[at] {
            b'\\' => backslash::may_be_escape(text, at),
            b'+' => percent::is_space_at(text, at),
            _ => true,
        };
        if is_likely {
            examine(at);
        }
    }));
    if !is_ascii && edition.has(Change::CodePages) {
        code_page::strays(text)
            .for_each(|stray| visit(Sign { at: stray.start as u32, encoding: Encoding::CodePage }));
    }
}

/// In order. A run with backslash escapes has one sign.
#[inline]
pub(crate) fn find_signs(level: Level, edition: Edition, text: &[u8], signs: &mut Vec<Sign>) {
    signs.clear();
    each_sign(level, edition, text, |sign| signs.push(sign));
    if signs.len() > 1 {
        signs.sort_by_key(|sign| sign.at);
    }
}

#[inline]
pub(crate) fn has_signs(text: &[u8], edition: Edition) -> bool {
    let mut found = false;
    each_sign(Level::new(), edition, text, |_| found = true);
    found
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::seq::IndexedRandom;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn every_instruction_set_finds_the_signs_that_looking_at_each_byte_does() {
        let parts = "%2F %u00e9 % + a+b \x1b &amp; &#x41; &lt; &gt; &quot; &apos; &eacute; &Zcy; &oS; =?u =? #011 #7C ^[[1m (3)www audit(1 urldefense \
                     #EXT# a.b_>_c.d: argc proctitle auid =2F \"2F \"A\":[\"x \"A\":[null A\":[7 A\":_[_7 e\u{301} 字 x _ xxxxxxxxxxxxxxxxxxxxxxxxxxxx";
        let parts: Vec<_> = parts.split(' ').map(|part| part.replace('_', " ")).collect();
        let mut random = StdRng::seed_from_u64(1);
        for round in 0..5050 {
            // The last are longer than a stretch.
            let count = random.random_range(0..if round < 5000 { 30 } else { 3000 });
            let text: String = (0..count).map(|_| &parts.choose(&mut random).unwrap()[..]).collect();
            let text = text.as_bytes();
            let sign_at = |at| Some(Sign { at: at as u32, encoding: encoding_at(text, at)? });
            let (expected, mut found) = (Vec::from_iter((0..text.len()).filter_map(sign_at)), Vec::new());
            for level in crate::text::vector::levels() {
                find_signs(level, Edition::default(), text, &mut found);
                assert_eq!(found, expected, "{}", text.escape_ascii());
            }
        }
    }
}
