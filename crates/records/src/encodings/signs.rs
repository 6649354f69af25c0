//! Finds the places where a text may be encoded, in one pass that most lines leave with nothing.

use std::iter::once;

use fearless_simd::prelude::*;
use fearless_simd::{Level, dispatch, u8x64};
use unicode_normalization::char::canonical_combining_class;
use unicode_normalization::{IsNormalized, is_nfc_quick};

use super::{audit, backslash, code_page, inner_names, links, marks, percent};
use crate::edition::{Change, Edition};
use crate::text::vector::{CHUNK, below, look_up, ones};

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

/// How the signs start, one a bit. That passes each byte whose halves both stand in the set, so the sets are narrow.
/// An empty one stands for any byte.
const TRIPLES: [Halves; 3] = {
    let triples: [[&[u8]; 3]; 8] = [
        [b"%", b"0123456789abcdefABCDEFu", HEX],
        [b"&", b"#ABCDEFGHIJKLMNOPap", b"0ABCDEFGHIJKLMNOPap"],
        [b"#", b"027", b"0123BCD"],
        [b"(", DIGITS, b""],
        [b":", b"[", b""],
        [b":^", b" [", b"["],
        // Of `urldefense` and `argc`, and of `proctitle`.
        [b"r", b"lg", b"dc"],
        [b"o", b"c", b"t"],
    ];
    let (mut tables, mut index) = ([[[0; 16]; 2]; 3], 0);
    while index < 8 * 3 * 256 {
        let (bit, place, member) = (index % 8, index / 8 % 3, index / 24);
        let set = triples[bit][place];
        if set.is_empty() || member < set.len() {
            let byte = if set.is_empty() { member } else { set[member] as usize };
            tables[place][0][byte & 15] |= 1 << bit;
            tables[place][1][byte >> 4] |= 1 << bit;
        }
        index += 1;
    }
    tables
};

/// The bytes that count after a backslash. Windows logs have one every few bytes, so this set is exact.
pub(super) struct Patterns(Halves);

impl Patterns {
    pub const fn new(mut after_backslash: &[u8]) -> Self {
        let mut halves = [[0; 16], [1, 2, 4, 8, 16, 32, 64, 128, 0, 0, 0, 0, 0, 0, 0, 0]];
        while let [byte, rest @ ..] = after_backslash {
            halves[0][(*byte & 15) as usize] |= 1 << (*byte >> 4);
            after_backslash = rest;
        }
        Self(halves)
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
        const WINDOW: usize = CHUNK + 2;
        let plus = if with_pluses { b'+' } else { marks::COLOUR_ESCAPE };
        let mut padded = [0; WINDOW];
        let whole = if text.len() < WINDOW {
            padded[..text.len()].copy_from_slice(text);
            &padded[..]
        } else {
            text
        };
        let (last, mut position) = (whole.len() - WINDOW, 0);
        let mut all_bits = u8x64::splat(simd, 0);
        while position < last + CHUNK {
            let start = position.min(last);
            let window = &whole[start..start + WINDOW];
            let first = u8x64::from_slice(simd, &window[..CHUNK]);
            let (second, third) =
                (u8x64::from_slice(simd, &window[1..=CHUNK]), u8x64::from_slice(simd, &window[2..]));
            all_bits |= first | third;
            let triples = allowed(simd, TRIPLES[0], first)
                & allowed(simd, TRIPLES[1], second)
                & allowed(simd, TRIPLES[2], third);
            let likely = !triples.simd_eq(0)
                | first.simd_eq(b'\\') & !allowed(simd, self.0, second).simd_eq(0)
                | first.simd_eq(b'=') & second.simd_eq(b'?')
                | first.simd_eq(b'a') & second.simd_eq(b'u') & third.simd_eq(b'i')
                | (first.simd_eq(b'=') | first.simd_eq(b'"')) & second.simd_eq(b'2') & third.simd_eq(b'F')
                | first.simd_eq(b'#') & (second | 0x20).simd_eq(b'e')
                | first.simd_eq(b' ') & second.simd_eq(b'>')
                | first.simd_eq(plus)
                | first.simd_eq(marks::COLOUR_ESCAPE)
                | first.simd_ge(FIRST_COMBINING_LEAD);
            if likely.any_true() {
                ones(likely.to_bitmask() & !below(position - start)).for_each(|lane| visit(start + lane));
            }
            position += CHUNK;
        }
        // No window starts at the last two bytes.
        for (at, &byte) in text.iter().enumerate().skip(last + CHUNK) {
            if matches!(byte, b'\\' | b'(' | b'+' | marks::COLOUR_ESCAPE | FIRST_COMBINING_LEAD..) {
                visit(at);
            }
        }
        all_bits.simd_lt(0x80).all_true()
    }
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
        for _ in 0..5000 {
            let count = random.random_range(0..30);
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
