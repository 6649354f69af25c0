//! One term: a word, an address, a regular expression, or a test of a field.

use spoor_records::FieldPath;

use super::columns::Subject;
use super::cursor::{Cursor, Word, ends_word};
use super::filter::{Context, group};
use super::names::{field_name, is_bare_field, is_field_char};
use super::regexes;
use super::{MAX_QUERY_BYTES, ParseError, Parsed, ambiguity, arithmetic, compare, quote, read_subsearch};
use crate::matcher::compile_regex;
use crate::text::names::{domain_name, is_invisible};
use crate::text::{Mac, Network, is_word_char, parse_address};
use crate::{Comparison, Edge, Expr, Input, Part, Pattern, Test, refang};

#[derive(Clone, Copy, PartialEq)]
enum Operator {
    Contains,
    Compare(Comparison),
    In,
    NotIn,
}

const SYMBOLS: [(&str, Operator); 8] = [
    ("!=", Operator::Compare(Comparison::NotEqual)),
    ("<=", Operator::Compare(Comparison::LessOrEqual)),
    (">=", Operator::Compare(Comparison::GreaterOrEqual)),
    ("==", Operator::Compare(Comparison::Equal)),
    ("=", Operator::Compare(Comparison::Equal)),
    ("<", Operator::Compare(Comparison::Less)),
    (">", Operator::Compare(Comparison::Greater)),
    (":", Operator::Contains),
];

pub(super) fn term(cursor: &mut Cursor<'_>, context: Context<'_>) -> Parsed<Expr> {
    let start = cursor.at;
    if context.field.is_none() && !is_text_with_colons(cursor.bare()) {
        if let Some(field) = field_name(cursor)?
            && let Some(operator) = operator(cursor)
        {
            return field_test(cursor, start, &field, operator, context);
        }
        cursor.at = start;
        if let Some(either) = field_or_text(cursor, context) {
            return Ok(either);
        }
        cursor.at = start;
        if let Some(list) = stored_list(cursor, None)? {
            return Ok(list);
        }
    }
    contains(cursor, context.field, context.subject)
}

/// `2fa=no` may test a column, or be text: a key that starts with a digit is no field of a line.
fn field_or_text(cursor: &mut Cursor<'_>, context: Context<'_>) -> Option<Expr> {
    let (start, rest) = (cursor.at, cursor.rest());
    let (name, after) = rest.split_at(rest.find(|c| !is_field_char(c))?);
    let is_name = name.starts_with(|c: char| c.is_ascii_digit()) && name.contains(char::is_alphabetic);
    if !is_name || !after.starts_with(['=', '!', '<', '>']) {
        return None;
    }
    let field = FieldPath::new(name);
    cursor.at += name.len();
    let operator = operator(cursor)?;
    let test = field_test(cursor, start, &field, operator, context).ok()?;
    let end = std::mem::replace(&mut cursor.at, start);
    let text = contains(cursor, None, Subject::Search).ok().filter(|_| cursor.at == end);
    cursor.at = end;
    Some(Expr::any([test].into_iter().chain(text)))
}

/// Addresses, URLs, Windows paths and the like look like `field:value` but never are.
fn is_text_with_colons(word: &str) -> bool {
    let Some((head, tail)) = word.split_once(':') else { return false };
    // `f:2001:db8::1` is an address too, but one in space that nobody uses.
    if Network::parse(tail).is_some() && (head.len() < 4 || Network::parse(word).is_none()) {
        return false;
    }
    let is_hex_groups = word.chars().all(|c| c.is_ascii_hexdigit() || matches!(c, ':' | '*'))
        && tail.contains(':')
        && (2..=4).contains(&head.len());
    is_bare_field(head)
        && (Network::parse(word).is_some()
            || is_hex_groups
            || Mac::typed(word).is_some()
            || tail.starts_with(':')
            || tail.starts_with("//")
            || (head.len() == 1 && tail.starts_with('\\'))
            || (matches!(head, "arn" | "urn") && tail.starts_with(char::is_alphabetic) && tail.contains(':')))
}

fn operator(cursor: &mut Cursor<'_>) -> Option<Operator> {
    let name_end = cursor.at;
    cursor.skip_space();
    let spaced = cursor.at > name_end;
    if let Some(&(symbol, operator)) = SYMBOLS.iter().find(|(symbol, _)| cursor.rest().starts_with(symbol)) {
        cursor.at += symbol.len();
        // `aGk= x` is two words with a mistake in the first, not `aGk = x`.
        let spaced_after = cursor.rest().starts_with(char::is_whitespace);
        if spaced {
            cursor.skip_space();
        }
        // `peer ::1` and `see <b>` are two words.
        let starts_next_word =
            spaced && !spaced_after && (operator == Operator::Contains || cursor.bare().contains('>'));
        return (!starts_next_word).then_some(operator);
    }
    let negated = cursor.eat_keyword("not");
    (spaced && cursor.eat_keyword("in") && (cursor.eat('(') || is_at_list(cursor))).then_some(if negated {
        Operator::NotIn
    } else {
        Operator::In
    })
}

fn field_test(
    cursor: &mut Cursor<'_>,
    start: usize,
    field: &FieldPath,
    operator: Operator,
    context: Context<'_>,
) -> Parsed<Expr> {
    let head = &cursor.text[start..cursor.at];
    let head_error = |message: String| ParseError::new(start..start + head.len(), message);
    let (subject, first_term) = (context.subject, cursor.terms.len());
    let is_built_in = !head.starts_with('"')
        && Input::is_built_in(field.as_str())
        && subject.column(field.as_str()).is_none();
    let of_origin =
        Input::OF_ORIGIN.into_iter().find(|(input, _)| is_built_in && input.name() == field.as_str());
    if is_built_in && of_origin.is_none() {
        return Err(head_error(format!("`{field}` can be shown, sorted and grouped by, but not searched"))
            .suggest(format!("use --from or --to, or `| eval x = {field} | where x ...`; for a field of that name write `\"{field}\"`")));
    }
    if operator != Operator::Contains && !head.starts_with('"') {
        cursor.refuse(arithmetic::of_side(cursor, start..start + field.as_str().len(), subject));
    }
    if !head.starts_with('"') {
        cursor.refuse(ambiguity::of_field(cursor, start..start + field.as_str().len(), subject));
    }
    let field = &of_origin.map_or_else(|| field.clone(), |(_, path)| path.into());
    let next = cursor.rest().chars().next();
    let has_value = || Expr::field(field.clone(), Test::Null).negated();
    let other_than = |equal: Expr| Expr::all([equal.negated(), has_value()]);
    if let Operator::Compare(comparison) = operator
        && let Some(test) = compare::with_field(cursor, (field, comparison), subject)?
    {
        return Ok(test);
    }
    match operator {
        Operator::In => values(cursor, field, subject),
        Operator::NotIn => {
            let listed = values(cursor, field, subject)?;
            cursor.make_terms_optional(first_term);
            Ok(other_than(listed))
        }
        Operator::Contains if next == Some('(') => group(cursor, Context { field: Some(field), ..context }),
        _ if next == Some('(') => Err(head_error(format!("`{head}` takes one value"))
            .suggest(format!("for several, write `{field} in (a, b)`"))),
        _ if next.is_none_or(ends_word) => Err(head_error(format!("no value follows `{head}`"))
            .suggest(format!("put the value right after it, or search for the text with `{}`", quote(head)))),
        Operator::Contains => {
            if let Some(fix) = other_dialect(field, cursor.rest()) {
                return Err(cursor.error("`:` looks for text, and does not compare").suggest(fix));
            }
            contains(cursor, Some(field), subject)
        }
        Operator::Compare(Comparison::NotEqual) if cursor.eat_keyword("null") => Ok(has_value()),
        Operator::Compare(comparison @ (Comparison::Equal | Comparison::NotEqual)) => {
            let word = value(cursor, field, false)?;
            let name = head.trim_end().trim_end_matches(['=', '!', ' ']);
            cursor.refuse(ambiguity::of_value(cursor, start..start + head.len(), &word));
            cursor.refuse(ambiguity::of_name(cursor, (name, comparison), &word, subject));
            cursor.refuse(arithmetic::of_side(cursor, word.span.clone(), subject));
            let equal = equals(cursor, field, word, subject)?;
            if comparison == Comparison::Equal {
                return Ok(equal);
            }
            cursor.end_term(start);
            cursor.make_terms_optional(first_term);
            Ok(other_than(equal))
        }
        Operator::Compare(comparison) => {
            Ok(Expr::field(field.clone(), compare::in_order(cursor, (field, comparison), subject)?))
        }
    }
}

/// The fix for Lucene's `f:>5` and `f:[1 TO 5]`, and for LogsQL's `f:=x`.
fn other_dialect(field: &FieldPath, rest: &str) -> Option<String> {
    let mut words = rest.split_whitespace();
    let first = words.next()?;
    if let Some(low) = first.strip_prefix('[').filter(|_| words.next() == Some("TO")) {
        return Some(format!("write `{field}>={low} {field}<={}`", words.next()?.split(']').next()?));
    }
    let compares = first.trim_start_matches(['<', '>', '=']).starts_with(|c: char| c.is_ascii_digit());
    (first.starts_with('=') || (first.starts_with(['<', '>']) && compares))
        .then(|| format!("write `{field}{first}`, or put the text in quotes"))
}

fn is_at_list(cursor: &Cursor<'_>) -> bool {
    cursor.bare().eq_ignore_ascii_case("list") && cursor.rest()["list".len()..].starts_with('(')
}

/// Reads `list(NAME)` if that is next.
fn stored_list(cursor: &mut Cursor<'_>, field: Option<&FieldPath>) -> Parsed<Option<Expr>> {
    let (start, first_call) = (cursor.at, cursor.first_call.clone());
    let name = |cursor: &mut Cursor<'_>| Ok(Some(cursor.word(false)?.text()).filter(|it| !it.is_empty()));
    let Some(name) = cursor.call("list", name)? else { return Ok(None) };
    cursor.first_call = first_call;
    cursor.count_list(start)?;
    Ok(Some(Expr::leaf(field.cloned(), Test::List(name))))
}

/// Reads `search ... )` if that is next. In `f in (search, save)` the word is a value.
fn subsearch(cursor: &mut Cursor<'_>, field: &FieldPath) -> Parsed<Option<Expr>> {
    let start = cursor.at;
    if !cursor.eat_keyword("search") || matches!(cursor.peek(), None | Some(',' | ')')) {
        cursor.at = start;
        return Ok(None);
    }
    let inner = read_subsearch(cursor)?;
    if !cursor.eat(')') {
        return Err(ParseError::new(start - 1..start, "this `(` is never closed"));
    }
    cursor.among(start - 1, field, inner).map(Some)
}

/// Reads what follows `in` and any parenthesis.
fn values(cursor: &mut Cursor<'_>, field: &FieldPath, subject: Subject<'_>) -> Parsed<Expr> {
    if !cursor.text[..cursor.at].ends_with('(') {
        return stored_list(cursor, Some(field))?
            .ok_or_else(|| cursor.error("`list` takes one name").suggest("write it like `list(staff)`"));
    }
    if let Some(subsearch) = subsearch(cursor, field)? {
        return Ok(subsearch);
    }
    let (mut values, first_term) = (Vec::new(), cursor.terms.len());
    loop {
        if cursor.peek().is_none_or(|c| ends_word(c) || c == ',') {
            return Err(cursor
                .error("a value is missing here")
                .suggest(format!("write `{field} in (a, b)`")));
        }
        let start = cursor.at;
        values.push(match compare::with_field(cursor, (field, Comparison::Equal), subject)? {
            Some(test) => test,
            None => {
                let word = value(cursor, field, true)?;
                cursor.refuse(ambiguity::of_listed(cursor, &word));
                cursor.refuse(ambiguity::of_name(
                    cursor,
                    (field.as_str(), Comparison::Equal),
                    &word,
                    subject,
                ));
                cursor.refuse(arithmetic::of_side(cursor, word.span.clone(), subject));
                equals(cursor, field, word, subject)?
            }
        });
        cursor.end_term(start);
        let has_comma = cursor.eat(',');
        if cursor.eat(')') {
            if values.len() > 1 {
                cursor.make_terms_optional(first_term);
            }
            return Ok(Expr::any(values));
        }
        if !has_comma {
            return Err(cursor.error("expected `,` or `)`").suggest(
                "a value with spaces needs quotes; a subsearch is written `f in (search ... | fields g)`",
            ));
        }
    }
}

/// Reads what follows `=` or `!=`, or stands in a list.
fn value(cursor: &mut Cursor<'_>, field: &FieldPath, in_list: bool) -> Parsed<Word> {
    if let Some((regex, length)) = regex_ahead(cursor)?.filter(|(regex, _)| looks_like_regex(regex)) {
        return Err(ParseError::new(cursor.at..cursor.at + length, "`=` does not take a regular expression")
            .suggest(format!("write `{field}:/^(?:{regex})$/`, or put the text in quotes")));
    }
    text(cursor, in_list)
}

/// Reads a word, or `text("...")`, which is the same as the quotes alone but leaves no doubt about a `*`.
fn text(cursor: &mut Cursor<'_>, in_list: bool) -> Parsed<Word> {
    let start = cursor.at;
    let quoted =
        |cursor: &mut Cursor<'_>| cursor.rest().starts_with('"').then(|| cursor.quoted()).transpose();
    if let Some(text) = cursor.call("text", quoted)? {
        return Ok(Word { span: start..cursor.at, parts: vec![Part::Literal(text)], has_quotes: true });
    }
    let word = cursor.word(in_list)?;
    if cursor.ambiguity.is_none() {
        cursor.ambiguity = ambiguity::of_word(cursor, &word);
    }
    cursor.quoted_star = ambiguity::of_quoted_star(cursor, &word);
    Ok(word)
}

fn equals(cursor: &mut Cursor<'_>, field: &FieldPath, word: Word, subject: Subject<'_>) -> Parsed<Expr> {
    let test = match compare::equal(cursor, field, &word, subject) {
        Some(test) => test,
        None => word_test(word, Edge::Value)?,
    };
    Ok(Expr::field(field.clone(), test))
}

/// What `word` means alone and in `field:word`.
fn contains(cursor: &mut Cursor<'_>, field: Option<&FieldPath>, subject: Subject<'_>) -> Parsed<Expr> {
    let test = if let Some((regex, length)) = regex_ahead(cursor)? {
        let span = cursor.at..cursor.at + length;
        cursor.at = span.end;
        if !looks_like_regex(&regex) && cursor.text[span.clone()].ends_with('/') {
            cursor.refuse(ambiguity::of_slashes(cursor, span.clone()));
        }
        regexes::count(cursor, &regex, span.clone())?;
        compile_regex(&regex).map_err(|error| {
            ParseError::new(span, format!("this regular expression cannot be used: {}", error.reason))
                .suggest("to search for the text itself, put it in quotes")
        })?;
        Test::Regex(regex)
    } else if cursor.bare().eq_ignore_ascii_case("domain") && cursor.rest()["domain".len()..].starts_with('(')
    {
        domain(cursor)?
    } else {
        let word = text(cursor, false)?;
        let text = word.text();
        if field.is_none() && Network::parse(&text).is_none() {
            cursor.refuse(ambiguity::of_lone_word(cursor, &word, subject));
            cursor.refuse(arithmetic::of_lone_word(cursor, &word, subject));
        }
        if text.is_empty() {
            return Err(ParseError::new(word.span, "there is nothing to search for in these quotes")
                .suggest("`f=\"\"` finds an empty field, and `\"\"\"\"` a quote"));
        }
        if !word.has_quotes
            && text.strip_prefix('/').is_some_and(|it| !it.contains('/') && looks_like_regex(it))
        {
            return Err(ParseError::new(word.span, "this regular expression is never closed")
                .suggest("end it with `/` and write each `/` inside as `\\/`, or put the text in quotes"));
        }
        word_test(word, Edge::Word)?
    };
    Ok(match (field, test) {
        (None, Test::Exists) => Expr::TRUE,
        (field, test) => Expr::leaf(field.cloned(), test),
    })
}

fn word_test(word: Word, edge: Edge) -> Parsed<Test> {
    let text = word.text();
    if word.parts.iter().all(|part| *part == Part::AnyRun) {
        return Ok(Test::Exists);
    }
    if !word.has_quotes {
        if let Some(test) = Test::of_network(&text, edge == Edge::Value) {
            return Ok(test);
        }
        if let Some(mac) = Mac::typed(&text) {
            return Ok(Test::Mac {
                mac,
                whole: edge == Edge::Value,
                is_bare: text.eq_ignore_ascii_case(mac.digits()),
            });
        }
        if let Some((message, fix)) = likely_mistake(&text) {
            return Err(ParseError::new(word.span, message)
                .suggest(format!("{fix}, or `{}` for this very text", quote(&text))));
        }
    }
    Ok(Test::Pattern(Pattern::new(edge, word.parts, edge).open_at_folders()))
}

/// Bare text that would be searched for as it is, find nothing, and pass for a clean result.
fn likely_mistake(text: &str) -> Option<(&'static str, String)> {
    if text.contains(is_invisible) {
        // With no word around it, the character itself is what is wanted.
        let fix = format!("write `{}`", refang(text));
        return text.contains(is_word_char).then_some(("this holds an invisible character", fix));
    }
    let restored = refang(text);
    if restored != text {
        return Some(("this indicator is defanged", format!("write `{restored}`")));
    }
    if text.starts_with(['\'', '‘', '’', '“', '”', '„', '«', '`']) {
        return Some(("only straight double quotes make a phrase", "write `\"two words\"`".to_owned()));
    }
    let (address, length) = text.split_once('/')?;
    (parse_address(address.as_bytes()).is_some() && length.parse::<u8>().is_ok()).then(|| {
        ("this network's prefix is too long", "write at most /32 for IPv4 and /128 for IPv6".to_owned())
    })
}

fn domain(cursor: &mut Cursor<'_>) -> Parsed<Test> {
    cursor.at += "domain(".len();
    cursor.skip_space();
    let word = cursor.word(false)?;
    let name = domain_name(&refang(&word.text())).filter(|_| cursor.eat(')'));
    name.map(Test::Domain).ok_or_else(|| {
        ParseError::new(word.span, "`domain` takes one host name")
            .suggest("write it like `domain(evil.com)`, with no scheme, port or path")
    })
}

/// The expression and length of the `/regex/` or `/regex/i` that comes next. `/etc/passwd` is not one.
fn regex_ahead(cursor: &mut Cursor<'_>) -> Parsed<Option<(String, usize)>> {
    let Some(body) = cursor.rest().strip_prefix('/') else { return Ok(None) };
    let close = regexes::closing_slash(body);
    cursor.looked_ahead += close.unwrap_or(body.len());
    if cursor.looked_ahead > 16 * MAX_QUERY_BYTES {
        return Err(cursor
            .error("too many terms start like a regular expression and are none")
            .suggest("put them in quotes"));
    }
    Ok(close.and_then(|close| closed_regex(body, close)))
}

fn closed_regex(body: &str, close: usize) -> Option<(String, usize)> {
    let (regex, after) = (&body[..close], &body[close + 1..]);
    let ends = |text: &str| text.chars().next().is_none_or(|c| c.is_whitespace() || matches!(c, ')' | '|'));
    match after.strip_prefix('i') {
        _ if regex.is_empty() => None,
        Some(after) if ends(after) => Some((format!("(?i){regex}"), close + 3)),
        _ => ends(after).then(|| (regex.to_owned(), close + 2)),
    }
}

fn looks_like_regex(text: &str) -> bool {
    text.contains(['+', '[', '^', '$', '\\', '{']) || text.contains(".*")
}
