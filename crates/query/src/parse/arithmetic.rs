//! Bare text in `where` that other languages would calculate, such as `b+1`.
//!
//! Only `eval` has arithmetic, and as text it would give a wrong answer that looks right. It is an
//! [ambiguity](super::ambiguity) like any other. What counts is the form alone: names and numbers joined by signs. A
//! hyphenated name or a fraction has it too, and takes quotes.

use std::ops::Range;

use spoor_model::Timestamp;

use super::columns::Subject;
use super::cursor::{Cursor, Word, ends_word};
use super::{ParseError, is_bare_field, quote};
use crate::text::{Mac, Number};

const SIGNS: [char; 5] = ['+', '-', '*', '/', '%'];

/// For either side of a comparison: `a-1` or `1024/8`.
pub(super) fn of_side(cursor: &Cursor<'_>, side: Range<usize>, subject: Subject<'_>) -> Option<ParseError> {
    is_calculation(&cursor.text[side.clone()], subject).then(|| refusal(cursor, side))
}

/// For a term by itself: `a+1>b`, the `+1` or `*` that follows a value, or the `c` of `b* c`.
pub(super) fn of_lone_word(cursor: &Cursor<'_>, word: &Word, subject: Subject<'_>) -> Option<ParseError> {
    let typed = &cursor.text[word.span.clone()];
    let is_factor = |text| is_operand(text, subject) || is_calculation(text, subject);
    if is_factor(typed) {
        let before = cursor.text[..word.span.start].trim_end_matches(|c: char| c.is_whitespace() || c == '(');
        let last = before.rsplit(|c| ends_word(c) || c == '=').next().unwrap_or_default();
        if last.strip_suffix(SIGNS).is_some_and(is_factor) {
            return Some(refusal(cursor, before.len() - last.len()..before.len()));
        }
    }
    let is_calculated = match (typed.strip_prefix(SIGNS), typed.split_once(['=', '<', '>', '!'])) {
        (_, Some((left, _))) => is_calculation(left, subject),
        (Some(rest), None) => {
            let rest = if rest.is_empty() { next_word(cursor) } else { rest };
            follows_term(&cursor.text[..word.span.start]) && is_factor(rest)
        }
        (None, None) => false,
    };
    is_calculated.then(|| refusal(cursor, word.span.clone()))
}

/// For a sign right after `field(b)`, which is no text even in a search.
pub(super) fn after_call(cursor: &Cursor<'_>) -> Option<ParseError> {
    cursor.rest().starts_with(SIGNS).then(|| refusal(cursor, cursor.at..cursor.at + cursor.bare().len()))
}

fn is_number(text: &str) -> bool {
    text.starts_with(|c: char| c.is_ascii_digit())
        && text.ends_with(|c: char| c.is_ascii_digit())
        && Number::parse(text.as_bytes()).is_some()
}

fn is_operand(text: &str, subject: Subject<'_>) -> bool {
    match subject {
        Subject::Search => false,
        Subject::Lines(_) => is_number(text) || is_bare_field(text),
        Subject::Rows(_) => is_number(text) || subject.column(text).is_some(),
    }
}

fn is_calculation(text: &str, subject: Subject<'_>) -> bool {
    text.contains(SIGNS)
        && text.strip_prefix('-').unwrap_or(text).split(SIGNS).all(|it| is_operand(it, subject))
        && subject.column(text).is_none()
        && !is_literal(text)
}

/// Whether the language itself reads it as one value: `-5`, `2026-03-01` or `00-11-22-33-44-55`.
fn is_literal(text: &str) -> bool {
    Number::parse(text.as_bytes()).is_some()
        || text.parse::<Timestamp>().is_ok()
        || Mac::typed(text).is_some()
}

/// Empty if a keyword or the end of the filter is next.
fn next_word<'a>(cursor: &Cursor<'a>) -> &'a str {
    let word = cursor.rest().trim_start().split(ends_word).next().unwrap_or_default();
    if cursor.is_at_end_of_term() || word.eq_ignore_ascii_case("not") { "" } else { word }
}

fn follows_term(before: &str) -> bool {
    let before = before.trim_end();
    let last = before.rsplit(ends_word).next().unwrap_or_default();
    !before.ends_with('(') && !["where", "and", "or", "not"].iter().any(|it| it.eq_ignore_ascii_case(last))
}

fn refusal(cursor: &Cursor<'_>, span: Range<usize>) -> ParseError {
    let typed = &cursor.text[span.clone()];
    let pieces = typed.split('*').map(|it| if it.is_empty() { String::new() } else { quote(it) });
    let meaning = if typed.contains('*') { "wildcard" } else { "name or text" };
    ParseError::new(span, format!("`{typed}` looks like arithmetic, which only `eval` has")).suggest(format!(
        "work it out first, as in `| eval n = end - start | where n > 5`; for the {meaning}, write `{}`",
        Vec::from_iter(pieces).join("*")
    ))
}
