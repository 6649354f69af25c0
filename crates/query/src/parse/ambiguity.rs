//! Bare text that has the form of syntax: brackets, a call, an operator, a field's name.
//!
//! It could be searched for as it stands, but the answer would then be wrong and look right. So it is refused,
//! with the spelling of each meaning. Only its form decides, never which word it is. The parser still reads it as
//! text and goes on, because rules that were saved with it must keep running.

use std::ops::Range;

use super::columns::Subject;
use super::cursor::{Cursor, Word};
use super::{ParseError, is_bare_field, quote};
use crate::compute::Definition;
use crate::{Comparison, Part, refang};

const OPERATOR_SIGNS: [char; 5] = ['=', '<', '>', '!', '~'];

const USE_EVAL: &str = "work it out first, as in `| eval n = len(user) | where n > 20`";

fn is_function(name: &str) -> bool {
    Definition::named(name).is_some_and(Definition::is_function)
}

/// For a bare name such as `len(user)`, which has the form of a column like `cs(Referer)`.
pub(super) fn of_field(cursor: &Cursor<'_>, name: Range<usize>, subject: Subject<'_>) -> Option<ParseError> {
    let typed = &cursor.text[name.clone()];
    (is_function(typed.split_once('(')?.0) && subject.column(typed).is_none()).then(|| {
        ParseError::new(name, "only `eval` calls functions")
            .suggest(format!("{USE_EVAL}; for a field of that name write `{}`", quote(typed)))
    })
}

/// For any word that has just been read as a term or a value.
pub(super) fn of_word(cursor: &Cursor<'_>, word: &Word) -> Option<ParseError> {
    let typed = &cursor.text[word.span.clone()];
    // Every other piece between quotes is bare.
    let last_bracket = typed.split('"').step_by(2).flat_map(|it| it.matches(['[', ']'])).last();
    if last_bracket == Some("[") && cursor.last_closing_bracket >= Some(word.span.end) {
        return Some(
            ParseError::new(word.span.clone(), "square brackets hold no subsearch or list").suggest(
                "write `f in (search ... | fields g)` or `f in (a, b)`, or sweep a file of them; \
             to search for text with brackets, put it in quotes",
            ),
        );
    }
    if cursor.rest().starts_with('(') && !typed.ends_with('"') {
        let call = cursor.text[word.span.start..].split_whitespace().next().unwrap_or(typed);
        let fix = match refang(call) {
            restored if restored != call => format!("this indicator is defanged; write `{restored}`"),
            _ if is_function(typed.rsplit(OPERATOR_SIGNS).next().unwrap_or(typed)) => {
                format!("write a test like `f!=null` or `f=10.0.0.0/8`, or {USE_EVAL}")
            }
            _ if !typed.contains(char::is_alphanumeric) => "to exclude, write `NOT (a OR b)`".to_owned(),
            _ => "there are `domain()`, `field()`, `list()` and `text()`; other tests are written like `f!=null`, \
                  `f=10.0.0.0/8`, `f=*part*` and `f:/regex/`"
                .to_owned(),
        };
        let error = ParseError::new(word.span.clone(), format!("`{typed}` is not a function here"));
        return Some(error.suggest(format!("{fix}; to search for text with parentheses, put it in quotes")));
    }
    None
}

/// For a word that is a term by itself, and tests no field.
pub(super) fn of_lone_word(cursor: &Cursor<'_>, word: &Word, subject: Subject<'_>) -> Option<ParseError> {
    let typed = &cursor.text[word.span.clone()];
    let next = cursor.rest().trim_start();
    if typed.chars().all(|c| OPERATOR_SIGNS.contains(&c)) {
        return Some(no_operator(word.span.clone(), typed, typed));
    }
    if typed.eq_ignore_ascii_case("in") && next.starts_with(['[', '@']) {
        return Some(
            ParseError::new(word.span.clone(), "`in` takes values in parentheses")
                .suggest("write `f in (a, b)`, or `\"in\"` to search for the word"),
        );
    }
    let is_condition = match subject {
        _ if word.has_quotes || typed == "*" => false,
        Subject::Search => false,
        // As the `user` of `user like "a%"` is.
        Subject::Lines(columns) => !cursor.is_at_end_of_term() || columns.holds(typed).is_some(),
        Subject::Rows(_) => true,
    };
    is_condition.then(|| {
        ParseError::new(word.span.clone(), format!("`{typed}` is not a condition")).suggest(format!(
            "write it like `f > 5`, `f = \"x\"`, `f = *part*` or `f != null`; to look for the text, write `{}`",
            quote(typed)
        ))
    })
}

/// For the value after `=` or `!=`, where `head` is the field with that operator.
pub(super) fn of_value(cursor: &Cursor<'_>, head: Range<usize>, word: &Word) -> Option<ParseError> {
    let typed = &cursor.text[word.span.clone()];
    let signs = typed.len() - typed.trim_start_matches(OPERATOR_SIGNS).len();
    // Mail logs have `from=<ann@a.example>` and `from=<>`.
    let is_bracketed = typed.starts_with('<') && typed.contains('>');
    if signs == 0 || is_bracketed {
        return None;
    }
    let start = head.start + cursor.text[head].trim_end().trim_end_matches(OPERATOR_SIGNS).len();
    let span = start..word.span.start + signs;
    Some(no_operator(span.clone(), &cursor.text[span], typed))
}

fn no_operator(span: Range<usize>, signs: &str, text: &str) -> ParseError {
    ParseError::new(span, format!("`{signs}` is not an operator here")).suggest(format!(
        "a field is tested with `=`, `!=`, `<`, `<=`, `>`, `>=` or `:/regex/`, and `NOT` excludes; \
         for the text, write `{}`",
        quote(text)
    ))
}

/// In `path:/admin OR path=/`, all from one slash to the next reads as a regular expression.
pub(super) fn of_slashes(cursor: &Cursor<'_>, span: Range<usize>) -> Option<ParseError> {
    let typed = &cursor.text[span.clone()];
    let (first, rest) = typed.split_once(char::is_whitespace).filter(|_| !typed.contains('|'))?;
    let is_syntax = |word: &str| {
        let name =
            word.trim_start_matches('(').split_once(['=', ':']).map(|(name, _)| name.trim_end_matches('!'));
        ["OR", "AND", "NOT"].contains(&word) || !word.ends_with(':') && name.is_some_and(is_bare_field)
    };
    rest.split_whitespace().any(is_syntax).then(|| {
        ParseError::new(span, "this may be one regular expression, or a path and further terms").suggest(
            format!(
                "write `{}` for the path, or `{}` for the expression",
                quote(first),
                typed.replace(' ', "[ ]")
            ),
        )
    })
}

/// For a value between the parentheses of `in`.
pub(super) fn of_listed(cursor: &Cursor<'_>, word: &Word) -> Option<ParseError> {
    let typed = &cursor.text[word.span.clone()];
    typed.starts_with('@').then(|| {
        ParseError::new(word.span.clone(), "a list is not read from a file").suggest(format!(
            "write out the values as `f in (a, b)`, or sweep the file; for the text, write `{}`",
            quote(typed)
        ))
    })
}

/// In the `where` of SQL, Splunk and Kusto a bare name is a field, and in a search it is text.
pub(super) fn of_name(
    cursor: &Cursor<'_>,
    (field, comparison): (&str, Comparison),
    word: &Word,
    subject: Subject<'_>,
) -> Option<ParseError> {
    let typed = &cursor.text[word.span.clone()];
    let may_be_field = match subject {
        Subject::Search => false,
        Subject::Lines(_) => {
            is_bare_field(typed) && !["true", "false", "null"].iter().any(|it| it.eq_ignore_ascii_case(typed))
        }
        Subject::Rows(columns) => !word.has_quotes && columns.holds(typed).is_some(),
    };
    let head = format!("{field} {}", comparison.symbol());
    may_be_field.then(|| {
        ParseError::new(word.span.clone(), format!("`{typed}` may be a field or text here")).suggest(format!(
            "write `{head} field({typed})` for the field, or `{head} {}` for the text",
            quote(typed)
        ))
    })
}

/// Splunk's `"*.exe"`. Whether it is refused depends on where it stands: see [`super::cursor::Term`].
pub(super) fn of_quoted_star(cursor: &Cursor<'_>, word: &Word) -> Option<ParseError> {
    let [Part::Literal(text)] = &word.parts[..] else { return None };
    if !has_star_at_an_end(text) {
        return None;
    }
    let piece = |it: &str| if it.is_empty() { String::new() } else { quote(it) };
    let wildcard = Vec::from_iter(text.split('*').map(piece)).join("*");
    let typed = &cursor.text[word.span.clone()];
    Some(
        ParseError::new(word.span.clone(), "a `*` in quotes is no wildcard")
            .suggest(format!("write `{wildcard}` for the wildcard, or `text({typed})` for a literal `*`")),
    )
}

pub(crate) fn has_star_at_an_end(text: &str) -> bool {
    text.starts_with('*') || text.ends_with('*')
}
