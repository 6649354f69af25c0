//! From the text of a query to a [`Query`], or to an error that shows the place and the fix.

mod additions;
mod ambiguity;
mod arguments;
mod arithmetic;
mod columns;
mod compare;
mod cursor;
mod filter;
mod formulas;
mod habits;
mod names;
mod now;
mod origin;
mod outline;
mod regexes;
mod stages;
mod term;
mod timeline;

use std::collections::BTreeSet;
use std::fmt;
use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use self::cursor::Cursor;
use crate::{Bindings, Query};

pub(crate) use self::ambiguity::has_star_at_an_end;
pub(crate) use self::names::is_bare_field;
pub use self::now::ScheduledQuery;
pub use self::outline::{Outline, outline};

pub const MAX_QUERY_BYTES: usize = 256 << 10;
/// Of parentheses and `NOT`.
pub const MAX_NESTING: usize = 64;
const MAX_SUBSEARCH_NESTING: usize = 4;
const MAX_REGEXES: usize = 100;
/// Of stages in a pipeline, and of the items that one lists.
const MAX_LISTED: usize = 64;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ParseError {
    /// Bytes of the query, on character boundaries.
    pub span: Range<usize>,
    pub message: String,
    pub suggestion: Option<String>,
}

type Parsed<T> = Result<T, ParseError>;

/// Its subsearches stay unbound.
pub fn parse(text: &str) -> Result<Query, ParseError> {
    parse_from(Cursor::new(text)).map(|(query, _)| query)
}

/// With what its [`subsearches`] gave in their place.
pub fn parse_bound(text: &str, bindings: &Bindings) -> Result<Query, ParseError> {
    parse_from(Cursor { bindings: Some(bindings), ..Cursor::new(text) }).map(|(query, _)| query)
}

/// Spares most queries a second parse.
pub fn may_have_subsearches(text: &str) -> bool {
    text.to_ascii_lowercase().contains("search")
}

/// Likewise.
pub fn may_have_lists(text: &str) -> bool {
    let lower = text.to_ascii_lowercase();
    lower.contains("list(") || lower.contains("lookup")
}

/// Those of a query, without any that lie inside another.
pub fn subsearches(text: &str) -> Result<BTreeSet<String>, ParseError> {
    let (_, cursor) = parse_from(Cursor::new(text))?;
    Ok(cursor.subsearches.into_iter().map(|(query, _)| query.to_owned()).collect())
}

/// Reads a subsearch up to its `)`, and gives its text.
fn read_subsearch<'a>(outer: &mut Cursor<'a>) -> Parsed<&'a str> {
    let (text, offset, nesting) = (outer.rest(), outer.at, outer.nesting + 1);
    if nesting > MAX_SUBSEARCH_NESTING {
        let message = format!("subsearches may nest {MAX_SUBSEARCH_NESTING} deep");
        return Err(ParseError::new(offset..offset + text.len(), message));
    }
    let (looked_ahead, nows) = (outer.looked_ahead, outer.nows.as_ref().map(|_| now::Nows::new()));
    let (query, end) = parse_from(Cursor { nesting, looked_ahead, nows, ..Cursor::new(text) })
        .map_err(|it| ParseError { span: it.span.start + offset..it.span.end + offset, ..it })?;
    (outer.at, outer.looked_ahead) = (offset + end.at, end.looked_ahead);
    if let (Some(all), Some(nows)) = (&mut outer.nows, end.nows) {
        all.extend(nows.into_iter().map(|(from, (to, added))| (offset + from, (offset + to, added))));
    }
    let inner = text[..end.at].trim_end();
    if query.pipeline.columns().len() != 1 {
        return Err(ParseError::new(offset..offset + inner.len(), "a subsearch must give one column")
            .suggest("end it with `| fields NAME`"));
    }
    Ok(inner)
}

fn parse_from(cursor: Cursor<'_>) -> Parsed<(Query, Cursor<'_>)> {
    let (query, mut cursor) = read_from(cursor)?;
    let mut optional = std::mem::take(&mut cursor.terms).into_iter().filter(|term| term.is_optional);
    cursor
        .ambiguity
        .take()
        .or_else(|| optional.find_map(|term| term.quoted_star))
        .map_or(Ok((query, cursor)), Err)
}

/// As [`parse`], for a rule that is to be saved. Nobody sees that a rule finds nothing, so a `*` in quotes is
/// refused wherever it stands.
pub fn parse_new_rule(text: &str) -> Result<Query, ParseError> {
    let (query, cursor) = read_or_ambiguity(text)?;
    refuse_subsearches(&cursor)?;
    let refusal = cursor.ambiguity.or_else(|| cursor.terms.into_iter().find_map(|term| term.quoted_star));
    refusal.map_or_else(|| origin::refuse_in_rule(query, text), Err)
}

/// Reads whatever is ambiguous as text, as it was read when the rule was saved.
pub fn parse_saved_rule(text: &str) -> Result<Query, ParseError> {
    let (query, cursor) = read_or_ambiguity(text)?;
    refuse_subsearches(&cursor)?;
    origin::refuse_in_rule(query, text)
}

/// A rule judges each line once, as it is indexed.
fn refuse_subsearches(cursor: &Cursor<'_>) -> Parsed<()> {
    let Some((_, span)) = cursor.subsearches.first() else { return Ok(()) };
    Err(ParseError::new(span.clone(), "a rule cannot hold a subsearch")
        .suggest("give the rule a `schedule` and a `window`, or store its values with `spoor list add`, and write `f in list(NAME)`"))
}

/// The first `field(...)` or `text(...)` of a valid query. Up to 0.3.0 each was a word and a group.
pub fn first_call(text: &str) -> Option<&str> {
    text.get(read_or_ambiguity(text).ok()?.1.first_call?)
}

fn read_or_ambiguity(text: &str) -> Parsed<(Query, Cursor<'_>)> {
    read_from(Cursor::new(text))
}

/// An ambiguity comes before any mistake that follows it, which is most often its consequence.
fn read_from(mut cursor: Cursor<'_>) -> Parsed<(Query, Cursor<'_>)> {
    match read(&mut cursor) {
        Ok(query) => Ok((query, cursor)),
        Err(error) => Err(cursor.ambiguity.filter(|it| it.span.end <= error.span.start).unwrap_or(error)),
    }
}

/// Sentences on the parts of a valid query that probably do not say what was meant.
pub fn hints(text: &str) -> Vec<String> {
    let Ok((_, cursor)) = read_or_ambiguity(text) else { return Vec::new() };
    habits::hints(text, &Vec::from_iter(cursor.terms.into_iter().map(|term| term.span)))
}

/// Those of them that an answer with lines does not disprove: on exclusions and alternatives.
pub fn hints_on_optional_terms(text: &str) -> Vec<String> {
    let Ok((_, cursor)) = read_or_ambiguity(text) else { return Vec::new() };
    let optional = cursor.terms.into_iter().filter(|term| term.is_optional);
    habits::hints_on_terms(text, &Vec::from_iter(optional.map(|term| term.span)))
}

fn read(cursor: &mut Cursor<'_>) -> Parsed<Query> {
    let text = cursor.text;
    if text.len() > MAX_QUERY_BYTES {
        let message = format!("the query has {} bytes, and the limit is {MAX_QUERY_BYTES}", text.len());
        return Err(ParseError::new(0..0, message).suggest("for a long list of indicators use `spoor sweep`"));
    }
    let filter = filter::whole_filter(cursor, columns::Subject::Search)?;
    origin::separate(stages::pipeline(cursor, filter)?, text)
}

/// Reads a whole number of `ms`, `s`, `m`, `h`, `d` or `w`, above zero and under 200 years.
pub fn parse_duration(text: &str) -> Option<Duration> {
    const LONGEST: Duration = Duration::from_secs(200 * 365 * 86_400);
    let (count, unit) = text.split_at(text.find(|c: char| !c.is_ascii_digit())?);
    let (_, millis) = DURATION_UNITS.iter().find(|(name, _)| *name == unit)?;
    let span = Duration::from_millis(count.parse::<u64>().ok()?.checked_mul(*millis)?);
    (!span.is_zero() && span < LONGEST).then_some(span)
}

pub(crate) const DURATION_UNITS: [(&str, u64); 6] =
    [("w", 604_800_000), ("d", 86_400_000), ("h", 3_600_000), ("m", 60_000), ("s", 1_000), ("ms", 1)];

impl ParseError {
    fn new(span: Range<usize>, message: impl Into<String>) -> Self {
        Self { span, message: message.into(), suggestion: None }
    }

    fn suggest(self, suggestion: impl Into<String>) -> Self {
        Self { suggestion: Some(suggestion.into()), ..self }
    }

    /// The message, the part of the query around the place with the place underlined, and the suggestion.
    pub fn render(&self, query: &str) -> String {
        const CONTEXT: usize = 50;
        let shown = |c: char| if c.is_control() { ' ' } else { c };
        let part = |range: Range<usize>| query.get(range).unwrap_or_default().chars().map(shown);
        let mut before: Vec<char> = part(0..self.span.start).rev().take(CONTEXT).collect();
        before.reverse();
        let width = part(self.span.clone()).take(CONTEXT).count();
        let line: String =
            before.iter().copied().chain(part(self.span.start..query.len()).take(2 * CONTEXT)).collect();
        let underline = " ".repeat(before.len()) + &"^".repeat(width.max(1));
        let suggestion = self.suggestion.as_ref().map_or(String::new(), |text| format!("\n{text}"));
        format!("{}\n  {line}\n  {underline}{suggestion}", self.message)
    }
}

impl fmt::Display for ParseError {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.message)?;
        self.suggestion.iter().try_for_each(|suggestion| write!(f, "; {suggestion}"))
    }
}

impl std::error::Error for ParseError {}

/// The text as a query writes a literal or a field's name.
pub fn quote(text: &str) -> String {
    format!("\"{}\"", text.replace('"', "\"\""))
}
