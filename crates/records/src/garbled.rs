//! Counts the records that hold what is no text, even once their file is recoded.

use crate::codec::Origin;
use crate::nodes::Span;

/// What UTF-16 has for one if it is read a byte off. It is no character.
const SHIFTED_LINE_FEED: &str = "\u{a00}";

pub(crate) fn count(bytes: &[u8], spans: &[Span], origin: Origin) -> u64 {
    let is_garbled = |text: &[u8]| match str::from_utf8(text) {
        Ok(text) if memchr::memmem::find(text.as_bytes(), SHIFTED_LINE_FEED.as_bytes()).is_some() => true,
        // UTF-16 has a zero beside each letter of ASCII.
        Ok(text) if origin == Origin::Chosen && text.contains(char::REPLACEMENT_CHARACTER) => true,
        Ok(text) if origin != Origin::Utf16 => memchr::memchr_iter(0, text.as_bytes())
            .any(|at| matches!(text.as_bytes()[at..], [0, 1..=255, 0, 1..=255, 0, ..])),
        Ok(text) => {
            text.contains(char::REPLACEMENT_CHARACTER) || has_gzip_start(text) || has_ascii_in_pairs(text)
        }
        Err(_) => true,
    };
    if is_garbled(bytes) { spans.iter().filter(|span| is_garbled(span.of(bytes))).count() as u64 } else { 0 }
}

/// Its first bytes, read as little-endian UTF-16.
fn has_gzip_start(text: &str) -> bool {
    text.contains("\u{8b1f}\u{8}") || text.contains("\u{8b1f}\u{808}")
}

/// ASCII that is read as UTF-16 gives a character for every two. Chinese has such characters, but no long runs of them.
fn has_ascii_in_pairs(text: &str) -> bool {
    const RUN: usize = 14;
    let is_pair = |c: char| {
        u16::try_from(c).is_ok_and(|it| it.to_le_bytes().iter().all(|byte| (b' '..=b'~').contains(byte)))
    };
    // Kana and the lines of boxes do come in runs.
    let is_suspect = |c: char| is_pair(c) && !matches!(c, '\u{3041}'..='\u{307e}' | '\u{2500}'..='\u{257f}');
    text.split(|c| !is_suspect(c)).any(|run| run.len() >= 3 * RUN)
}
