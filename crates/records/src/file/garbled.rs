//! Counts the records that hold what is no text, even once their file is recoded.

use std::collections::HashSet;
use std::io::Read;

use brotli_decompressor::Decompressor;
use encoding_rs::UTF_8;
use fearless_simd::{Level, dispatch};
use flate2::{Decompress, FlushDecompress};
use memchr::{memchr_iter, memmem};

use crate::codec::{Origin, is_binary, signatures};
use crate::text::Span;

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
        || has_short_stream(bytes)
}

/// How many bytes of the garbled records lie between control characters. A code page has none, and a client's greeting is
/// only a part of a log. Compression that leaves some text as it is, as Snappy and LZ4 do, has them throughout.
pub(crate) fn binary_bytes(bytes: &[u8], spans: &[Span], origin: Origin) -> u64 {
    let between = |text: &[u8]| Some(text.iter().rposition(is_control)? - text.iter().position(is_control)?);
    spans
        .iter()
        .map(|span| span.of(bytes))
        .filter(|it| is_garbled(it, origin))
        .filter_map(between)
        .sum::<usize>() as u64
}

fn is_control(byte: &u8) -> bool {
    *byte < b' ' && !b"\t\n\r\x1b".contains(byte)
}

/// For what a decoder has made of stray bytes.
fn is_text(text: &[u8]) -> bool {
    let stray_bytes: usize = text.utf8_chunks().map(|it| it.invalid().len()).sum();
    // Noise can decode to one letter and a long copy of it.
    HashSet::<_>::from_iter(text).len() >= 8 && !text.iter().any(is_control) && stray_bytes * 24 <= text.len()
}

/// Noise can decode to words of Brotli's dictionary, so the stream must come to its end, or go on for long.
fn is_brotli(bytes: &[u8]) -> bool {
    const ENOUGH: u64 = 64 << 10;
    let mut text = Vec::new();
    Decompressor::new(bytes, 1 << 10).take(ENOUGH).read_to_end(&mut text).is_ok()
        && is_text(&text)
        // A stream that is only stored shows its text.
        && memmem::find(&bytes[..bytes.len().min(64)], &text[..8]).is_none()
}

/// Whether text comes of decompressing from some place shortly before the first stray byte of a line.
fn has_short_stream(bytes: &[u8]) -> bool {
    /// Fewer than half of all bytes look like text, so no more of a stream's first ones do.
    const REACH: usize = 24;
    /// Each is costly, and a client can fill a block with stray bytes. What is not tried may be a stream.
    const TRIES_OF_BROTLI: usize = 40_000;
    let (mut inflater, mut text) = (Decompress::new(false), [0; 256]);
    let mut inflates = |start: usize| {
        // Only a block with codes. A stored one shows its text.
        matches!(bytes[start] >> 1 & 3, 1 | 2) && {
            inflater.reset(false);
            inflater.decompress(&bytes[start..], &mut text, FlushDecompress::None).is_ok()
                && is_text(&text[..inflater.total_out() as usize])
        }
    };
    let mut tries = 0;
    let mut is_stream = |start: usize| {
        tries += 1;
        tries > TRIES_OF_BROTLI || inflates(start) || is_brotli(&bytes[start..])
    };
    let mut line_starts = std::iter::once(0).chain(memchr_iter(b'\n', bytes).map(|at| at + 1));
    line_starts.any(|start| {
        let mut line = bytes[start..].iter().take_while(|&&byte| byte != b'\n');
        line.position(|byte| !byte.is_ascii() || is_control(byte)).is_some_and(|offset| {
            // Text in a code page has none, and would cost a try for each line.
            let at = start + offset;
            bytes[at..].iter().take(256).any(is_control)
                && (at.saturating_sub(REACH)..=at + 1).filter(|it| *it < bytes.len()).any(&mut is_stream)
        })
    })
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
    // One quick pass clears most blocks. Every sign below has a zero or a byte beyond ASCII.
    if dispatch!(Level::new(), _ => bytes.iter().fold(1, |least, &byte| least.min(byte as i8))) > 0 {
        return false;
    }
    let Some(text) = UTF_8.decode_without_bom_handling_and_without_replacement(bytes) else { return true };
    let text = &text[..];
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
