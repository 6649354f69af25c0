//! Regular expressions between slashes, and the limits that all of a query's share.

use std::ops::Range;

use regex::Regex;

use super::cursor::Cursor;
use super::{MAX_REGEXES, ParseError, Parsed};
use crate::compute::text_regex;
use crate::regex_size::{MAX_REGEX_BYTES, regex_bytes};

/// In the text that follows an opening slash.
pub(super) fn closing_slash(body: &str) -> Option<usize> {
    let (mut escaped, mut in_class) = (false, false);
    body.find(|c| {
        match (std::mem::take(&mut escaped), c) {
            (false, '\\') => escaped = true,
            (false, '[' | ']') => in_class = c == '[',
            (false, '/') => return !in_class,
            _ => {}
        }
        false
    })
}

/// Call it before compiling the expression.
pub(super) fn count(cursor: &mut Cursor<'_>, regex: &str, span: Range<usize>) -> Parsed<()> {
    cursor.regexes += 1;
    if cursor.regexes > MAX_REGEXES {
        return Err(ParseError::new(span, format!("a query may hold {MAX_REGEXES} regular expressions")));
    }
    cursor.regex_bytes += regex_bytes(regex);
    if cursor.regex_bytes > MAX_REGEX_BYTES {
        let message =
            format!("a query's regular expressions may take {} MiB once compiled", MAX_REGEX_BYTES >> 20);
        return Err(ParseError::new(span, message).suggest(
            r"a count of a Unicode class is large: write `[a-z0-9_]{200}` or `(?-u:\w){200}` for `\w{200}`",
        ));
    }
    Ok(())
}

/// Reads the `/regex/` or `/regex/i` of `parse` or of a function, which starts here.
pub(super) fn of_stage(cursor: &mut Cursor<'_>) -> Parsed<Regex> {
    let (start, body) = (cursor.at, &cursor.rest()[1..]);
    let close = closing_slash(body)
        .ok_or_else(|| cursor.error("this regular expression is never closed").suggest("end it with `/`"))?;
    let ignores_case = body[close + 1..].starts_with('i');
    cursor.at += close + 2 + usize::from(ignores_case);
    if cursor.rest().starts_with(|c: char| !c.is_whitespace() && !",)|".contains(c)) {
        return Err(cursor
            .error("the regular expression ends before this")
            .suggest(r"write each `/` inside it as `\/`"));
    }
    let regex = format!("{}{}", if ignores_case { "(?i)" } else { "" }, &body[..close]);
    count(cursor, &regex, start..cursor.at)?;
    text_regex(&regex).map_err(|reason| {
        ParseError::new(start..cursor.at, format!("this regular expression cannot be used: {reason}"))
    })
}
