//! Bare text in `where` that other languages would calculate, such as `b+1`.
//!
//! Queries have no arithmetic, and as text it would give a wrong answer that looks right. It is an
//! [ambiguity](super::ambiguity) like any other.

use std::ops::Range;

use super::columns::Subject;
use super::cursor::{Cursor, Word, ends_word};
use super::{ParseError, is_bare_field, quote};
use crate::text::Number;

const SIGNS: [char; 5] = ['+', '-', '*', '/', '%'];

/// For the value of a comparison: `b+1`, or the `2*` of `2* b`.
pub(super) fn of_value(cursor: &Cursor<'_>, word: &Word, subject: Subject<'_>) -> Option<ParseError> {
    let typed = &cursor.text[word.span.clone()];
    let is_calculated = match typed.strip_suffix(SIGNS) {
        // `web* failed` is a wildcard and a word.
        Some(first) if typed.ends_with('*') && !is_number(first) => {
            is_operand(first, subject) && is_number(next_word(cursor))
        }
        Some(first) => is_operand(first, subject) && is_operand(next_word(cursor), subject),
        None => is_calculation(typed, subject),
    };
    is_calculated.then(|| refusal(cursor, word.span.clone()))
}

/// For a term by itself: `a+1>b`, or the `+1` or `*` that follows a value.
pub(super) fn of_lone_word(cursor: &Cursor<'_>, word: &Word, subject: Subject<'_>) -> Option<ParseError> {
    let typed = &cursor.text[word.span.clone()];
    let is_calculated = match (typed.strip_prefix(SIGNS), typed.split_once(['=', '<', '>', '!'])) {
        (_, Some((left, _))) => is_calculation(left, subject),
        (Some(rest), None) => {
            let rest = if rest.is_empty() { next_word(cursor) } else { rest };
            follows_term(&cursor.text[..word.span.start])
                && (is_operand(rest, subject) || is_calculation(rest, subject))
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
        Subject::Lines => is_number(text) || is_bare_field(text),
        Subject::Rows(_) => is_number(text) || subject.column(text).is_some(),
    }
}

fn is_calculation(text: &str, subject: Subject<'_>) -> bool {
    let operands = Vec::from_iter(text.strip_prefix('-').unwrap_or(text).split(SIGNS));
    // Dates, ranges and fractions start with a number, and have only `-` or `/`.
    let is_no_date = text.contains(['+', '*']) || operands.iter().take(2).any(|it| !is_number(it));
    let is_named_date = operands.len() == 3 && is_number(operands[0]) && !text.contains(['+', '*']);
    text.contains(SIGNS)
        && operands.iter().all(|it| is_operand(it, subject))
        && is_no_date
        && !is_named_date
        && Number::parse(text.as_bytes()).is_none()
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
    let meaning = if typed.contains('*') { "wildcard" } else { "text" };
    ParseError::new(span, format!("`{typed}` looks like arithmetic, which queries do not have")).suggest(
        format!(
            "compare with a number or with `field(name)`; for the {meaning}, write `{}`",
            Vec::from_iter(pieces).join("*")
        ),
    )
}
