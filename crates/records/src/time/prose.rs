//! How far a date inside a line of text can be trusted, by its place alone.
//!
//! `ann logged in at DATE` and `ann set the limit to DATE` differ only in their meaning, so neither is sure.

use spoor_model::Timestamp;

use super::found::{Located, Standing};
use super::in_text::{first_cell, is_beside_level, is_level};
use super::names::is_name_of_time;
use super::{TimeRules, Written, scan};

/// `found` starts at `start`, and has the standing that earlier editions give it.
pub(crate) fn weigh(line: &[u8], start: usize, found: Located, rules: &TimeRules) -> Located {
    let (before, rest) = line.split_at(start);
    if !rules.edition.since_fifth()
        || start == 0
        || rules.by_layout(rest).is_some()
        || is_beside_level(line, start)
        || is_named(before)
    {
        return found;
    }
    let is_prose = is_in_prose(before, rest, rules);
    let (Some(number), Some(date)) = (first_cell(line, rules), rules.place(found.written).value()) else {
        let is_labelled = matches!(found.standing, Standing::Labelled);
        return if is_prose {
            Located { standing: Standing::InProse { is_labelled }, ..found }
        } else {
            found
        };
    };
    // The number may be an ID, or the date a mention.
    let has_fraction = number != Timestamp::from_seconds(number.seconds());
    let is_date_later = (number..=rules.latest()).contains(&date);
    let is_plainly_time = rules.is_near_file(number) || has_fraction && !is_date_later;
    let by_number = |standing| Located { written: Written::Instant(number), standing };
    if !is_prose && rules.is_near_file(date) || date.seconds() == number.seconds() {
        found
    } else if is_prose && is_plainly_time && !rules.is_near_file(date) {
        by_number(Standing::Own)
    } else if is_date_later {
        Located { standing: Standing::LaterOfTwo, ..found }
    } else {
        by_number(Standing::LaterOfTwo)
    }
}

/// Without the quote or bracket that opens the date.
fn unopened(before: &[u8]) -> &[u8] {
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

/// A date is in no prose if it has a cell to itself, or stands between at most one word and a message.
fn is_in_prose(before: &[u8], rest: &[u8], rules: &TimeRules) -> bool {
    const CELL_MARKS: &[u8] = b",;|\t";
    let before = unopened(before);
    let unspaced = before.strip_suffix(b" ").unwrap_or(before);
    let starts_cell = matches!(unspaced, [.., b']' | b' '] | [.., b' ', b'-'])
        || unspaced.last().is_some_and(|it| CELL_MARKS.contains(it));
    let is_word = |word: &&[u8]| {
        word.len() > 1 && word.iter().all(|it| it.is_ascii_alphabetic() || !it.is_ascii()) && !is_level(word)
    };
    let has_message = scan(rest, rules.edition)
        .is_some_and(|(_, end)| rest[end..].iter().any(|it| it.is_ascii_alphanumeric() || !it.is_ascii()));
    let words = before.split(|it| *it == b' ' || CELL_MARKS.contains(it)).filter(is_word);
    !starts_cell && words.count() > usize::from(has_message)
}
