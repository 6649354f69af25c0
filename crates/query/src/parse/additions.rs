//! The stages that add fields: `eval` and `parse`.

use super::columns::Columns;
use super::cursor::Cursor;
use super::formulas::formula;
use super::names::{field_name, input};
use super::{MAX_LISTED, ParseError, Parsed, regexes};
use crate::{Addition, Input};

/// Reads `a = ..., b = ...`, where each formula sees the fields before it.
pub(super) fn eval(cursor: &mut Cursor<'_>, columns: &Columns) -> Parsed<Vec<Addition>> {
    let (mut columns, mut additions) = (columns.clone(), Vec::new());
    while additions.is_empty() || cursor.eat(',') {
        cursor.skip_space();
        let start = cursor.at;
        let name = field_name(cursor)?.map(String::from);
        let span = start..cursor.at;
        let Some(name) = name.filter(|_| cursor.eat('=')) else {
            return Err(cursor
                .error("expected the name of a new field and `=`")
                .suggest("write it like `| eval ip = coalesce(src, client)`"));
        };
        count_field(cursor, &name, span)?;
        let addition = Addition::Eval { name, formula: formula(cursor, &columns)? };
        columns.add(&addition);
        additions.push(addition);
    }
    Ok(additions)
}

/// Reads `f /(?<name>...)/`. With no field it is `@raw`.
pub(super) fn parse(cursor: &mut Cursor<'_>, columns: &Columns) -> Parsed<Addition> {
    const EXAMPLE: &str = r"write it like `| parse message /user (?<user>\S+)/`";
    let names_none = cursor.peek() == Some('/');
    let start = cursor.at;
    let input = if names_none { Input::Raw } else { input(cursor)? };
    let input = columns.resolve(input, start..cursor.at)?;
    if cursor.peek() != Some('/') {
        return Err(cursor.error("expected a regular expression between slashes").suggest(EXAMPLE));
    }
    let start = cursor.at;
    let (regex, mut groups) = (regexes::of_stage(cursor)?, Vec::new());
    for name in regex.capture_names().flatten() {
        count_field(cursor, name, start..cursor.at)?;
        groups.push((name.to_owned(), columns.resolve(Input::Field(name.into()), 0..0).ok()));
    }
    if groups.is_empty() {
        return Err(ParseError::new(start..cursor.at, "this has no named group, so it adds no field")
            .suggest(EXAMPLE));
    }
    Ok(Addition::Parse { input, regex: regex.as_str().to_owned(), groups })
}

fn count_field(cursor: &mut Cursor<'_>, name: &str, span: std::ops::Range<usize>) -> Parsed<()> {
    cursor.added_fields += 1;
    if cursor.added_fields > MAX_LISTED {
        return Err(ParseError::new(span, format!("a query may add {MAX_LISTED} fields")));
    }
    if name.is_empty() || name.starts_with('@') {
        return Err(ParseError::new(span, "a new field needs a name that does not start with `@`"));
    }
    Ok(())
}
