//! The names of fields, which terms and stages both have.

use spoor_records::FieldPath;

use super::Parsed;
use super::cursor::Cursor;
use crate::Input;
use crate::text::is_word_char;

pub(super) fn is_field_char(c: char) -> bool {
    is_word_char(c) || matches!(c, '_' | '.' | '-' | '@' | '$' | '#')
}

/// Whether the name can be written without quotes. One that starts with a digit cannot: `10:00` is text.
pub(crate) fn is_bare_field(name: &str) -> bool {
    name.starts_with(|c: char| c.is_alphabetic() || matches!(c, '_' | '@' | '$' | '#'))
        && name.chars().all(is_field_char)
}

/// Reads a name, quoted or bare. A bare one may end in parentheses, as `cs(Referer)` and `sum(bytes)` do.
pub(super) fn field_name(cursor: &mut Cursor<'_>) -> Parsed<Option<FieldPath>> {
    let rest = cursor.rest();
    if rest.starts_with('"') {
        return Ok(Some(FieldPath::new(cursor.quoted()?)));
    }
    let name_length = |text: &str| text.find(|c| !is_field_char(c)).unwrap_or(text.len());
    let mut length = name_length(rest);
    if !is_bare_field(&rest[..length]) {
        return Ok(None);
    }
    if let Some(inside) = rest[length..].strip_prefix('(')
        && inside[name_length(inside)..].starts_with(')')
    {
        length += name_length(inside) + 2;
    }
    cursor.at += length;
    Ok(Some(FieldPath::new(&rest[..length])))
}

/// Reads a field or a built-in name such as `@time`.
pub(super) fn input(cursor: &mut Cursor<'_>) -> Parsed<Input> {
    let is_quoted = cursor.peek() == Some('"');
    let field = field_name(cursor)?.ok_or_else(|| {
        cursor
            .error("expected the name of a field")
            .suggest("a name with spaces, or that starts with a digit, needs quotes")
    })?;
    Ok(if is_quoted { Input::Field(field) } else { Input::named(field.as_str()) })
}
