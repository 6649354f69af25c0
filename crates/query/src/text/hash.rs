//! Hashes, which tools write as one word, or with a mark between each two bytes.

use std::ops::Range;

use spoor_records::{HASH_BYTES_MIN, Record, find_spaced_bytes};

use super::{find_macs, word_at, word_before};

const DIGITS_MIN: usize = 2 * HASH_BYTES_MIN;
/// The index knows six bytes that one of these parts, as a MAC address.
const MARKS: [&str; 2] = [":", "-"];

pub(crate) fn is_hash(text: &[u8]) -> bool {
    text.len() >= DIGITS_MIN && text.len().is_multiple_of(2) && text.iter().all(u8::is_ascii_hexdigit)
}

/// The hash with each kind of mark.
pub(crate) fn parted_hashes(digits: &str) -> [String; 2] {
    MARKS.map(|mark| parted_hash(digits, mark))
}

pub(crate) fn parted_hash(digits: &str, mark: &str) -> String {
    Vec::from_iter((0..digits.len()).step_by(2).map(|at| &digits[at..at + 2])).join(mark)
}

/// The digits, if the whole text is a hash with marks.
pub(crate) fn joined_hash(text: &str) -> Option<String> {
    let mut whole = None;
    if text.len() > DIGITS_MIN && MARKS.iter().any(|mark| text.get(2..3) == Some(mark)) {
        find_runs(text.as_bytes(), |digits, span| {
            whole = String::from_utf8(digits.into()).ok().filter(|_| span.len() == text.len());
        });
    }
    whole
}

/// As [`joined_hash`], and spaces count as marks.
pub(crate) fn typed_hash(text: &str) -> Option<String> {
    let has_spaces = text.get(2..3) == Some(" ") && !text.contains(':');
    if has_spaces { joined_hash(&text.replace(' ', ":")) } else { joined_hash(text) }
}

/// Reports the digits and the place of each hash with marks or spaces in a text of the record, if it has one of these
/// numbers of digits.
pub fn find_parted_hashes(
    text: &[u8],
    record: &Record<'_>,
    lengths: &[usize],
    mut report: impl FnMut(&[u8], Range<usize>),
) {
    // The first indexes have no terms for them, and an answer must not depend on which blocks are read.
    if !may_have_a_run(text) || !record.is_read_as_today() {
        return;
    }
    find_runs(text, |digits, span| {
        if lengths.contains(&digits.len()) {
            report(digits, span);
        }
    });
    if !record.knows_spaced_bytes() {
        return;
    }
    // Spaces part a line's other words too, so any stretch of a run may be the hash: `10:00:59 d4 1d`.
    find_spaced_bytes(text, |digits, run| {
        for &length in lengths {
            for (hash, start) in digits.windows(length).step_by(2).zip(run.clone().step_by(3)) {
                let end = start + length / 2 * 3 - 1;
                if !word_before(text, start) && !word_at(text, end) {
                    report(hash, start..end);
                }
            }
        }
    });
}

/// Whether some byte recurs as the marks of a hash do. Few texts pass, and it looks at few places.
#[inline]
fn may_have_a_run(text: &[u8]) -> bool {
    /// From a mark to the fifth after it, which a MAC address lacks.
    const REACH: usize = 3 * 5;
    /// So many windows in a row lie inside the shortest hash, and have a mark among their first three bytes.
    const STEP: usize = (3 * HASH_BYTES_MIN - 1) - (REACH + 4) + 1;
    text.array_windows::<{ REACH + 4 }>().step_by(STEP).any(|window| {
        let word = |at: usize| u32::from_le_bytes(*window[at..].first_chunk().expect("it is in the window"));
        let unlike = [3, 6, REACH].into_iter().fold(0, |unlike, at| unlike | word(0) ^ word(at));
        unlike.wrapping_sub(0x01_0101) & !unlike & 0x80_8080 != 0
    })
}

/// Notes the number of its digits, if the text is a hash.
pub fn note_hash_length(text: &[u8], lengths: &mut Vec<usize>) {
    if is_hash(text) && !lengths.contains(&text.len()) {
        lengths.push(text.len());
    }
}

/// Each whole run of parted bytes that is long enough.
fn find_runs(text: &[u8], mut report: impl FnMut(&[u8], Range<usize>)) {
    let mut done = 0;
    find_macs(text, |_, Range { start, .. }| {
        let byte_at = |at: usize| {
            text.get(at..at + 2).filter(|it| it.iter().all(u8::is_ascii_hexdigit) && !word_at(text, at + 2))
        };
        let goes_on = |&at: &usize| byte_at(at).is_some() && (at == start || text[at - 1] == text[start + 2]);
        if start >= done {
            let places = (start..).step_by(3).take_while(goes_on);
            let count = places.clone().count();
            done = start + 3 * count;
            if 2 * count >= DIGITS_MIN {
                report(&Vec::from_iter(places.filter_map(byte_at).flatten().copied()), start..done - 1);
            }
        }
    });
}

#[test]
fn the_shortest_hash_is_found_wherever_it_stands() {
    let (digits, mut parser) = ("d41d8cd98f00b204e9800998ecf8427e", spoor_records::Parser::default());
    let (record, filler) = (parser.parse_line(b""), "ghijklmnopqrstuvwxyz".repeat(5));
    for mark in [":", "-", " "] {
        for (before, after) in (0..100).flat_map(|before| [(before, ""), (before, "=stuvwxyz")]) {
            let before = if before == 0 { String::new() } else { format!("{}=", &filler[1..before]) };
            let (text, mut found) = (format!("{before}{}{after}", parted_hash(digits, mark)), Vec::new());
            find_parted_hashes(text.as_bytes(), &record, &[digits.len()], |it, _| found.push(it.to_vec()));
            assert_eq!(found, [digits.as_bytes()], "{text}");
        }
    }
}
