//! Counts the records that hold what is no text, even once their file is recoded.

use memchr::{memchr_iter, memmem};

use crate::codec::{Origin, is_binary, signatures};
use crate::nodes::Span;

/// What UTF-16 has for one if it is read a byte off. It is no character.
const SHIFTED_LINE_FEED: &str = "\u{a00}";

pub(crate) fn count(bytes: &[u8], spans: &[Span], origin: Origin) -> u64 {
    if !is_garbled(bytes, origin) {
        return 0;
    }
    spans.iter().filter(|span| is_garbled(span.of(bytes), origin)).count() as u64
}

/// Whether a garbled record may be whole lines in another form, so that not even their ASCII can be found. One in an
/// unknown code page, or with a client's stray bytes, shows all its ASCII.
pub(crate) fn may_hide_lines(bytes: &[u8], spans: &[Span], origin: Origin) -> bool {
    let present = Vec::from_iter(signatures().filter(|it| memmem::find(bytes, it).is_some()));
    // Recoding has replaced the bytes that would tell.
    let hides = |text: &[u8]| {
        origin != Origin::Bytes
            || has_utf16(text)
            || present.iter().any(|it| memmem::find(text, it).is_some())
    };
    spans.iter().map(|span| span.of(bytes)).any(|text| hides(text) && is_garbled(text, origin))
        || has_long_noise(bytes, spans)
}

/// Raw deflate and Brotli have no signature, but go on for longer than a client's greeting, with no line of text between.
fn has_long_noise(bytes: &[u8], spans: &[Span]) -> bool {
    const SHORTEST_LINE: usize = 16;
    const LONGEST_GREETING: usize = 4 << 10;
    let is_line = |span: &Span| span.of(bytes).first_chunk::<SHORTEST_LINE>().is_some_and(|it| it.is_ascii());
    let mut runs =
        spans.split(is_line).filter_map(|run| Some(Span { end: run.last()?.end, ..run[0] }.of(bytes)));
    runs.any(|run| run.len() > LONGEST_GREETING && is_binary(run))
}

fn is_garbled(bytes: &[u8], origin: Origin) -> bool {
    let Ok(text) = str::from_utf8(bytes) else { return true };
    match origin {
        Origin::Bytes => has_utf16(bytes),
        Origin::Chosen => has_utf16(bytes) || text.contains(char::REPLACEMENT_CHARACTER),
        Origin::Utf16 => {
            has_shifted_line_feed(bytes)
                || text.contains(char::REPLACEMENT_CHARACTER)
                || has_gzip_start(text)
                || has_ascii_in_pairs(text)
        }
    }
}

/// UTF-16 has a zero beside each letter of ASCII.
fn has_utf16(bytes: &[u8]) -> bool {
    has_shifted_line_feed(bytes)
        || memchr_iter(0, bytes).any(|at| matches!(bytes[at..], [0, 1..=255, 0, 1..=255, 0, ..]))
}

fn has_shifted_line_feed(bytes: &[u8]) -> bool {
    memmem::find(bytes, SHIFTED_LINE_FEED.as_bytes()).is_some()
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
