//! Comparisons of a field with a number, a time or another field.

use spoor_model::Timestamp;
use spoor_records::FieldPath;

use super::columns::{Holds, Subject};
use super::cursor::{Cursor, Word};
use super::names::field_name;
use super::{ParseError, Parsed, arithmetic, is_bare_field, now};
use crate::text::Number;
use crate::{Comparison, Expr, Input, Relation, Test};

/// Reads `field(other)` if that is next.
pub(super) fn with_field(
    cursor: &mut Cursor<'_>,
    (field, comparison): (&FieldPath, Comparison),
    subject: Subject<'_>,
) -> Parsed<Option<Expr>> {
    let start = cursor.at;
    let Some(other) = cursor.call("field", field_name)? else { return Ok(None) };
    cursor.refuse(arithmetic::after_call(cursor));
    let (span, typed) = (start..cursor.at, &cursor.text[start..cursor.at]);
    if subject.column(other.as_str()).is_none() && Input::is_built_in(other.as_str()) && !typed.contains('"')
    {
        return Err(ParseError::new(
            span,
            format!("`{other}` can be compared only once it is a column or a computed field"),
        )
        .suggest(format!("write `| eval x = {other} | where {field} {} field(x)`; for a field of that name write `field(\"{other}\")`", comparison.symbol())));
    }
    if let (Some(Holds::Numbers), Some(Holds::Times)) | (Some(Holds::Times), Some(Holds::Numbers)) =
        (subject.column(field.as_str()), subject.column(other.as_str()))
    {
        return Err(ParseError::new(span, "a time cannot be compared with a number"));
    }
    let related = |relation| {
        Expr::field(field.clone(), Test::FieldRef { other: other.clone(), relation, case_sensitive: false })
    };
    let has_value = |field: &FieldPath| Expr::field(field.clone(), Test::Null).negated();
    Ok(Some(match comparison {
        Comparison::Equal => related(Relation::Equals),
        Comparison::NotEqual => {
            Expr::all([related(Relation::Equals).negated(), has_value(field), has_value(&other)])
        }
        order => related(Relation::Order(order)),
    }))
}

/// What `<`, `<=`, `>` or `>=` and the next word ask of the field.
pub(super) fn in_order(
    cursor: &mut Cursor<'_>,
    (field, comparison): (&FieldPath, Comparison),
    subject: Subject<'_>,
) -> Parsed<Test> {
    if matches!(subject.column(field.as_str()), Some(Holds::Times | Holds::NumbersOrTimes))
        && subject.column("now").is_none()
        && let Some(time) = now::in_comparison(cursor)?
    {
        return Ok(Test::Time(comparison, time));
    }
    let word = cursor.word(false)?;
    let (text, symbol) = (word.text(), comparison.symbol());
    if subject.column(field.as_str()) == Some(Holds::Times) && subject.column(&text).is_none() {
        return time(field, &word).map(|time| Test::Time(comparison, time));
    }
    if let Some(number) = Number::parse(text.as_bytes()) {
        return Ok(Test::Compare(comparison, number));
    }
    if let (Some(Holds::NumbersOrTimes), Ok(time)) = (subject.column(field.as_str()), text.parse()) {
        return Ok(Test::Time(comparison, time));
    }
    let fix = match subject {
        _ if is_bare_field(&text) && (subject.column(&text).is_some() || !now::is_now(&text)) => format!("for another field write `{field} {symbol} field({text})`"),
        Subject::Rows(_) => "for a column of times, aggregate `@time`, as in `min(@time)`, or write `| eval t = time(f)`".to_owned(),
        _ => "to bound time use --from and --to, and for a time in a field `| eval t = time(f) | where t > ...`".to_owned(),
    };
    Err(ParseError::new(word.span, format!("`{symbol}` compares numbers, and this is not one"))
        .suggest(format!("{fix}; to search for the text put all of it in quotes")))
}

/// What `=` asks of a column of numbers or times, so that `5.0` equals 5. None if it compares text.
pub(super) fn equal(
    cursor: &mut Cursor<'_>,
    field: &FieldPath,
    word: &Word,
    subject: Subject<'_>,
) -> Option<Test> {
    let text = word.text();
    if text.contains('*') || text.eq_ignore_ascii_case("null") {
        return None;
    }
    let test = match subject.column(field.as_str())? {
        Holds::Anything => return None,
        Holds::Times => time(field, word).map(|time| Test::Time(Comparison::Equal, time)),
        Holds::NumbersOrTimes if let Ok(time) = time(field, word) => Ok(Test::Time(Comparison::Equal, time)),
        Holds::Numbers | Holds::NumbersOrTimes => {
            Number::parse(text.as_bytes()).map(|it| Test::Compare(Comparison::Equal, it)).ok_or_else(|| {
                ParseError::new(word.span.clone(), format!("`{field}` holds numbers, and this is not one"))
                    .suggest("for another column write `field(name)`")
            })
        }
    };
    test.map_err(|error| cursor.refuse(Some(error))).ok()
}

/// A number is refused, since it may count seconds or milliseconds, or be a year.
fn time(field: &FieldPath, word: &Word) -> Parsed<Timestamp> {
    let text = word.text();
    let as_seconds = text.parse::<u32>().ok().map(|seconds| Timestamp::from_seconds(seconds.into()));
    text.parse().ok().filter(|_| Number::parse(text.as_bytes()).is_none()).ok_or_else(|| {
        let fix = as_seconds
            .map_or("write it like `2026-03-01` or `2026-03-01T10:00:00Z`".to_owned(), |time| {
                format!("for these seconds since 1970 write `{time}`")
            });
        ParseError::new(word.span.clone(), format!("`{field}` holds times, and this is not one")).suggest(fix)
    })
}
