//! Backslash escapes, told from the backslashes of a Windows path or account by the text around them.

use std::ops::Range;
use std::sync::LazyLock;

use fearless_simd::prelude::*;
use fearless_simd::u8x32;
use foldhash::HashSet;

use super::COLOUR_ESCAPE;
use crate::edition::{Change, Edition};
use crate::text::escapes::{decode_escape, hex};
use crate::text::split::{find_near, split_once};
use crate::text::vector::baseline;

/// Every escape has one of these for its second byte.
pub(super) const AFTER_BACKSLASH: &[u8] = b"\\\"'/=|nrtbfuUxe0123";

/// Text between spaces, quotes and the separators of values. Its backslashes are all escapes, or it is a path.
pub(super) struct Run {
    start: usize,
    pub end: usize,
    is_path: bool,
}

enum Meaning {
    Byte(u8),
    Char(char),
}

impl Meaning {
    fn write(self, out: &mut Vec<u8>) {
        match self {
            Self::Byte(byte) => out.push(byte),
            Self::Char(c) => out.extend_from_slice(c.encode_utf8(&mut [0; 4]).as_bytes()),
        }
    }
}

#[inline]
fn parts_runs(byte: u8) -> bool {
    const PARTS: [bool; 256] = {
        let (mut table, mut byte) = ([false; 256], 0);
        while byte < table.len() {
            table[byte] = matches!(byte as u8, 0..=b' ' | b'"' | b'\'' | b',' | b';'..=b'>' | b'|');
            byte += 1;
        }
        table
    };
    PARTS[usize::from(byte)]
}

/// The byte that `\xHH` or `\OOO` stands for.
pub(super) fn coded_byte(escape: &[u8]) -> Option<u8> {
    match *escape {
        [_, b'x', high, low, ..] => Some(hex(&[high, low])? as u8),
        [_, high @ b'0'..=b'3', middle @ b'0'..=b'7', low @ b'0'..=b'7', ..] => {
            Some((high & 7) << 6 | (middle & 7) << 3 | low & 7)
        }
        _ => None,
    }
}

/// Go's and Python's `\U0001F600`, or Rust's `\u{1b}`, and its length.
pub(super) fn long_character(escape: &[u8]) -> Option<(char, usize)> {
    let (digits, length) = match escape {
        [_, b'U', b'0', b'0', ..] => (escape.get(2..10)?, 10),
        [_, b'u', b'{', rest @ ..] => {
            let count = rest.iter().take(7).position(|&byte| byte == b'}').filter(|&count| count > 0)?;
            (&rest[..count], count + 4)
        }
        _ => return None,
    };
    Some((char::from_u32(hex(digits)?)?, length))
}

/// Also gives the length of the escape.
#[inline]
fn meaning_of(escape: &[u8]) -> Option<(Meaning, usize)> {
    match *escape.get(1)? {
        mark @ (b'\'' | b'=' | b'|') => Some((Meaning::Byte(mark), 2)),
        b'e' if escape.get(2) == Some(&b'[') => Some((Meaning::Byte(COLOUR_ESCAPE), 2)),
        b'u' | b'U' if let Some((c, length)) = long_character(escape) => Some((Meaning::Char(c), length)),
        b'x' | b'0'..=b'3' => Some((Meaning::Byte(coded_byte(escape)?), 4)),
        _ => decode_escape(escape).map(|(c, length)| (Meaning::Char(c), length)),
    }
}

/// Decodes an escape that gives a character by its number, which a path seldom seems to hold, and says how long it was.
pub(super) fn decode_code(escape: &[u8], out: &mut Vec<u8>) -> Option<usize> {
    let (meaning, length) = meaning_of(escape).filter(|(_, length)| *length > 2)?;
    meaning.write(out);
    Some(length)
}

#[inline(always)]
fn may_be_break(text: &[u8], at: usize) -> bool {
    matches!(text[at + 1..], [b'n' | b'r' | b't', ..])
}

/// With every `\n`, `\r` and `\t` decoded, since `C:\a\tevil.com` may as well be two cells.
pub(super) fn with_every_break(text: &[u8], reading: &mut Vec<u8>) {
    let mut done = 0;
    reading.clear();
    for at in backslashes(text, 0..text.len()).filter(|&at| may_be_break(text, at)) {
        reading.extend_from_slice(&text[done..at]);
        reading.extend(decode_escape(&text[at..]).map(|(c, _)| c as u8));
        done = at + 2;
    }
    reading.extend_from_slice(&text[done..]);
}

#[inline(always)]
fn backslashes(text: &[u8], Range { mut start, end }: Range<usize>) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        start += find_near(b'\\', &text[start..end])? + 1;
        Some(start - 1)
    })
}

/// Some writers escape line ends and tabs but not backslashes: `C:\a.exe\r\nUser:`. Names in paths seldom look so, and
/// so one reading has these decoded and the rest of the path whole.
#[inline(always)]
fn is_break_in_path(text: &[u8], at: usize) -> bool {
    match text[at + 1..] {
        [b'n' | b'r' | b't', b'0'..=b'9' | b'A'..=b'Z', ..] | [b'r', b'\\', b'n', ..] => true,
        [b'n', ..] => text[..at].ends_with(br"\r"),
        _ => false,
    }
}

/// False only if no escape starts here. It settles most backslashes of paths by the one before, at little cost.
#[inline(always)]
pub(super) fn may_be_escape(text: &[u8], at: usize) -> bool {
    let Some(before) = text[..at].last_chunk::<32>() else { return true };
    let bytes = u8x32::from_slice(baseline(), before);
    let stops = bytes.simd_lt(b'-') | (bytes - b';').simd_lt(4) | (bytes | 0x20).simd_eq(b'|');
    let nearest = (stops.to_bitmask() as u32).checked_ilog2().unwrap_or(0) as usize;
    let follows_plain_backslash = nearest > 0
        && before[nearest] == b'\\'
        && before[nearest - 1] != b'\\'
        && !AFTER_BACKSLASH.contains(&text[at - 32 + nearest + 1]);
    !follows_plain_backslash || may_be_break(text, at)
}

/// `CORP\nadmin`. Capitals before an escape are otherwise a level, a method or an outcome.
fn is_account(word: &[u8]) -> bool {
    static WORDS: LazyLock<HashSet<&[u8]>> = LazyLock::new(|| {
        let words = "OK GET POST PUT HEAD DELETE FAIL FAILED FAILURE SUCCESS DONE ALLOW DENY ACCEPT DROP REJECT TRUE \
            FALSE NULL NONE UTC GMT AM PM TCP UDP SELECT FROM WHERE AND OR EOF END";
        words.split(' ').map(str::as_bytes).collect()
    });
    let Some((domain, name)) = split_once(word, b'\\') else { return false };
    matches!(domain, [b'A'..=b'Z', _, ..])
        && domain.iter().all(|byte| matches!(byte, b'A'..=b'Z' | b'0'..=b'9' | b'-' | b'_' | b'.'))
        && matches!(name, [b'n' | b'r' | b't' | b'b' | b'f', b'a'..=b'z' | b'.' | b'_', ..])
        && !name.iter().any(|byte| b"\\/:".contains(byte))
        && !crate::time::is_level(domain)
        && !WORDS.contains(domain)
}

/// `\\nas\tools`. Had it been escaped, the second separator would be doubled too.
fn is_share(word: &[u8]) -> bool {
    let Some(rest) = word.strip_prefix(br"\\") else { return false };
    let server = rest.iter().take_while(|byte| byte.is_ascii_alphanumeric() || b".-_".contains(byte)).count();
    server > 1 && matches!(rest[server..], [b'\\', next, ..] if next.is_ascii_alphabetic())
}

/// Whether a whole value is one, although each of its backslashes could be an escape.
pub(crate) fn is_path_or_account(value: &[u8]) -> bool {
    is_account(value)
        || is_share(value)
        || matches!(value, [drive, b':', b'\\', b'n' | b'r', ..] if drive.is_ascii_alphabetic())
}

impl Run {
    pub fn around(text: &[u8], at: usize, edition: Edition) -> Self {
        let start = text[..at].iter().rposition(|&byte| parts_runs(byte)).map_or(0, |before| before + 1);
        let length = text[at..].iter().position(|&byte| parts_runs(byte));
        let run = Self { start, end: length.map_or(text.len(), |length| at + length), is_path: false };
        Self { is_path: run.looks_like_path(text, edition), ..run }
    }

    #[inline]
    fn backslash_from(&self, text: &[u8], from: usize) -> Option<usize> {
        Some(from + find_near(b'\\', text.get(from..self.end)?)?)
    }

    /// It has a drive's letter, or a backslash that is no escape.
    fn looks_like_path(&self, text: &[u8], edition: Edition) -> bool {
        let run = &text[self.start..self.end];
        // `CORP\tom` has the form of `NOERROR\tevil.com`, so it is read both ways.
        let has_break = || {
            edition.has(Change::BreaksInAccounts)
                && run.array_windows().any(|it| matches!(it, [b'\\', b'n' | b'r' | b't']))
        };
        if edition.has(Change::PathsKeepBackslashes) && (is_account(run) && !has_break() || is_share(run)) {
            return true;
        }
        let mut from = self.start;
        while let Some(at) = self.backslash_from(text, from) {
            let follows_drive = match text[self.start..at] {
                [letter, b':'] => letter.is_ascii_alphabetic(),
                [.., before, letter, b':'] => letter.is_ascii_alphabetic() && b"([{:/*?".contains(&before),
                _ => false,
            };
            match meaning_of(&text[at..]) {
                Some((_, length)) if !follows_drive || text[at + 1] == b'\\' => from = at + length,
                Some((Meaning::Byte(b'\\') | Meaning::Char('\\'), length))
                    if edition.has(Change::PathsKeepBackslashes) =>
                {
                    from = at + length
                }
                _ => return true,
            }
        }
        false
    }

    fn escapes(&self, text: &[u8]) -> impl Iterator<Item = (usize, Meaning, usize)> {
        let (is_path, mut from) = (self.is_path, self.start);
        std::iter::from_fn(move || {
            loop {
                let at = self.backslash_from(text, from)?;
                from = at + 1;
                if !is_path || is_break_in_path(text, at) {
                    let (meaning, length) = meaning_of(&text[at..])?;
                    from = at + length;
                    return Some((at, meaning, length));
                }
            }
        })
    }

    /// A break that [`decode`] leaves, as part of a path.
    pub fn first_doubtful_break(&self, text: &[u8]) -> Option<usize> {
        self.is_path.then_some(())?;
        backslashes(text, self.start..self.end)
            .find(|&at| may_be_break(text, at) && !is_break_in_path(text, at))
    }

    pub fn first_escape(&self, text: &[u8]) -> Option<usize> {
        self.escapes(text).next().map(|(at, ..)| at)
    }
}

/// Decodes from a run's first escape to its last, and says how long that was.
pub(super) fn decode(text: &[u8], first: usize, edition: Edition, out: &mut Vec<u8>) -> Option<usize> {
    let mut done = first;
    for (at, meaning, length) in Run::around(text, first, edition).escapes(text) {
        out.extend_from_slice(&text[done..at]);
        meaning.write(out);
        done = at + length;
    }
    Some(done - first)
}
