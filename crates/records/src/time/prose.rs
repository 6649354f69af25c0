//! Whether a date inside a line of text may be a mere mention, by its place alone.
//!
//! `ann logged in at DATE` and `ann set the limit to DATE` differ only in their meaning, so neither is sure. Both keep their date:
//! the file's time would be wrong for the first, and differs from version to version of a log.

use super::found::{Located, Standing};
use super::in_text::{is_beside_level, is_level};
use super::names::is_name_of_time;
use super::{TimeRules, Written, scan};
use crate::edition::Change;

/// The time starts at `start`, and has the standing that earlier editions give it.
pub(crate) fn weigh(
    line: &[u8],
    start: usize,
    written: Written,
    standing: Standing,
    rules: &TimeRules,
) -> Located {
    let (before, rest) = line.split_at(start);
    let is_in_its_place = !before.iter().any(u8::is_ascii_alphanumeric) || rules.by_layout(rest).is_some();
    let found = Located { written, standing, is_in_its_place, follows_words: false };
    let words = if rules.edition.has(Change::DatesInProse) { words_before(before) } else { 0 };
    if words == 0 || rules.by_layout(rest).is_some() || is_beside_level(line, start) || is_named(before) {
        return found;
    }
    // A host and a program may stand before a line's own date, and then a message follows it.
    let is_text = |it: &u8| it.is_ascii_alphanumeric() || !it.is_ascii();
    if words <= 2 && scan(rest, rules.edition).is_some_and(|(_, end)| rest[end..].iter().any(is_text)) {
        let last = unopened(before).trim_ascii_end().last();
        return Located {
            follows_words: last.is_some_and(|it| it.is_ascii_alphabetic() || !it.is_ascii()),
            ..found
        };
    }
    let is_labelled = matches!(found.standing, Standing::Labelled);
    Located { standing: Standing::InProse { is_labelled }, ..found }
}

/// Without the quote or bracket that opens the date.
pub(super) fn unopened(before: &[u8]) -> &[u8] {
    if let [rest @ .., b'"' | b'\'' | b'[' | b'('] = before { rest } else { before }
}

/// A key's value is judged by the key, as any field is.
fn is_named(before: &[u8]) -> bool {
    match unopened(before).trim_ascii_end() {
        [.., b'='] | [.., b'"' | b'\'', b':'] => true,
        [.., last, b'>'] => last.is_ascii_alphanumeric() && before.contains(&b'<'),
        [label @ .., b':'] => label.rsplit(u8::is_ascii_whitespace).next().is_some_and(is_name_of_time),
        _ => false,
    }
}

/// None count before a date that starts a cell.
fn words_before(before: &[u8]) -> usize {
    const CELL_MARKS: &[u8] = b",;|\t";
    let before = unopened(before);
    let unspaced = before.strip_suffix(b" ").unwrap_or(before);
    let starts_cell = matches!(unspaced, [.., b']' | b' '] | [.., b' ', b'-'])
        || unspaced.last().is_none_or(|it| CELL_MARKS.contains(it));
    let is_word = |word: &&[u8]| {
        word.len() > 1 && word.iter().all(|it| it.is_ascii_alphabetic() || !it.is_ascii()) && !is_level(word)
    };
    if starts_cell {
        0
    } else {
        before.split(|it| *it == b' ' || CELL_MARKS.contains(it)).filter(is_word).count()
    }
}
