//! The stages that add fields: `eval`, `parse` and `lookup`.

use super::columns::Columns;
use super::cursor::Cursor;
use super::formulas::formula;
use super::names::{field_name, input};
use super::{MAX_LISTED, ParseError, Parsed, regexes};
use crate::{Addition, Input, Lookup};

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

/// Reads `all f /(?<name>...)/`. `all` is optional, and with no field it is `@raw`.
pub(super) fn parse(cursor: &mut Cursor<'_>, columns: &Columns) -> Parsed<Addition> {
    const EXAMPLE: &str = r"write it like `| parse message /user (?<user>\S+)/`";
    let takes_all = cursor.eat_keyword("all");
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
    Ok(Addition::Parse { input, regex: regex.as_str().to_owned(), groups, takes_all })
}

/// Reads `NAME by f output a, b as c`.
pub(super) fn lookup(cursor: &mut Cursor<'_>, columns: &Columns) -> Parsed<Addition> {
    let expected = |cursor: &mut Cursor<'_>, what: &str| {
        let example = "write it like `| lookup assets by src_ip output owner, site as src_site`";
        cursor.error(format!("expected {what}")).suggest(example)
    };
    cursor.skip_space();
    let (start, list) = (cursor.at, cursor.bare().to_owned());
    cursor.at += list.len();
    cursor.count_list(start)?;
    if list.is_empty() || !cursor.eat_keyword("by") {
        return Err(expected(cursor, "the name of a list, `by` and a field"));
    }
    cursor.skip_space();
    let (start, key) = (cursor.at, input(cursor)?);
    let (key, mut outputs) = (columns.resolve(key, start..cursor.at)?, Vec::new());
    if !cursor.eat_keyword("output") {
        return Err(expected(cursor, "`output` and the columns to add"));
    }
    let read_name = |cursor: &mut Cursor<'_>| {
        cursor.skip_space();
        field_name(cursor)?.map(String::from).ok_or_else(|| expected(cursor, "a name"))
    };
    while outputs.is_empty() || cursor.eat(',') {
        let (start, title) = (cursor.at, read_name(cursor)?);
        let name = if cursor.eat_keyword("as") { read_name(cursor)? } else { title.clone() };
        count_field(cursor, &name, start..cursor.at)?;
        outputs.push((title, name));
    }
    Ok(Addition::Lookup(Lookup { list, key, outputs, table: Default::default() }))
}

pub(super) fn count_field(cursor: &mut Cursor<'_>, name: &str, span: std::ops::Range<usize>) -> Parsed<()> {
    cursor.added_fields += 1;
    if cursor.added_fields > MAX_LISTED {
        return Err(ParseError::new(span, format!("a query may add {MAX_LISTED} fields")));
    }
    if name.is_empty() || name.starts_with('@') {
        return Err(ParseError::new(span, "a new field needs a name that does not start with `@`"));
    }
    Ok(())
}
