//! `AND`, `OR`, `NOT` and parentheses.

use std::ops::Range;

use spoor_records::FieldPath;

use super::columns::Subject;
use super::cursor::Cursor;
use super::{MAX_NESTING, ParseError, Parsed, term};
use crate::Expr;

/// What the terms being read lie inside.
#[derive(Clone, Copy)]
pub(super) struct Context<'a> {
    pub subject: Subject<'a>,
    /// In `f:(a OR b)`.
    pub field: Option<&'a FieldPath>,
    pub depth: usize,
}

/// Everything up to a `|` or the end. Nothing at all matches every record.
pub(super) fn whole_filter(cursor: &mut Cursor<'_>, subject: Subject<'_>) -> Parsed<Expr> {
    if cursor.is_at_end_of_stage() {
        return Ok(Expr::TRUE);
    }
    let filter = sequence(cursor, Context { subject, field: None, depth: 0 })?;
    match cursor.peek() {
        Some(')') if cursor.nesting == 0 => {
            Err(cursor.error("this `)` closes nothing").suggest("to search for it, put it in quotes"))
        }
        _ => Ok(filter),
    }
}

struct Operand {
    expr: Expr,
    span: Range<usize>,
    follows_or: bool,
}

fn sequence(cursor: &mut Cursor<'_>, context: Context<'_>) -> Parsed<Expr> {
    let mut operands: Vec<Operand> = Vec::new();
    let (mut follows_or, mut follows_keyword) = (false, false);
    let first_term = cursor.terms.len();
    loop {
        cursor.skip_space();
        let start = cursor.at;
        let expr = operand(cursor, context)?;
        if !follows_keyword {
            check_not_prose(cursor.text, operands.last(), start..cursor.at)?;
        }
        operands.push(Operand { expr, span: start..cursor.text[..cursor.at].trim_end().len(), follows_or });
        cursor.skip_space();
        for (symbol, keyword) in [("||", "OR"), ("&&", "AND")] {
            if cursor.rest().starts_with(symbol) {
                let error =
                    ParseError::new(cursor.at..cursor.at + 2, format!("`{symbol}` is not an operator"));
                return Err(error.suggest(format!("write `{keyword}`")));
            }
        }
        if matches!(cursor.peek(), None | Some(')' | '|')) {
            break;
        }
        let follows_and = cursor.eat_keyword("and");
        follows_or = !follows_and && cursor.eat_keyword("or");
        follows_keyword = follows_and || follows_or;
    }
    if operands[1..].iter().any(|operand| operand.follows_or != follows_or) {
        return Err(mixed_operators(cursor.text, &operands));
    }
    if follows_or {
        cursor.make_terms_optional(first_term);
    }
    let terms = operands.into_iter().map(|operand| operand.expr);
    Ok(if follows_or { Expr::any(terms) } else { Expr::all(terms) })
}

/// `file not found`, read as `file AND NOT found`, would leave out the very lines that were meant.
fn check_not_prose(text: &str, previous: Option<&Operand>, operand: Range<usize>) -> Parsed<()> {
    let Some((not, word)) = text[operand.clone()].trim_end().split_once(char::is_whitespace) else {
        return Ok(());
    };
    let is_word = |word: &str| word.trim_end_matches(['.', ',', '!']).chars().all(char::is_alphabetic);
    let word = word.trim_start();
    if !matches!(not, "not" | "Not") || !is_word(word) {
        return Ok(());
    }
    let before = previous.map(|operand| &text[operand.span.clone()]).filter(|before| is_word(before));
    let before = before.map_or(String::new(), |before| format!("{before} "));
    Err(ParseError::new(
        operand.start..operand.start + not.len(),
        format!("`{not}` may be a word or an operator here"),
    )
    .suggest(format!("write `\"{before}{not} {word}\"` for the phrase, or `{before}NOT {word}` to exclude")))
}

/// Products disagree on which of the two binds tighter, so neither does.
fn mixed_operators(text: &str, operands: &[Operand]) -> ParseError {
    let reading = |or_is_tighter: bool| {
        let (inner, outer) = if or_is_tighter { (" OR ", " AND ") } else { (" AND ", " OR ") };
        let groups = operands.chunk_by(|_, next| next.follows_or == or_is_tighter).map(|group| {
            let terms: Vec<&str> = group.iter().map(|operand| &text[operand.span.clone()]).collect();
            if terms.len() == 1 { terms[0].to_owned() } else { format!("({})", terms.join(inner)) }
        });
        groups.collect::<Vec<_>>().join(outer)
    };
    let span = operands[0].span.start..operands[operands.len() - 1].span.end;
    ParseError::new(span, "AND mixed with OR needs parentheses (a space means AND)").suggest(format!(
        "write `{}` or `{}`",
        reading(false),
        reading(true)
    ))
}

fn operand(cursor: &mut Cursor<'_>, context: Context<'_>) -> Parsed<Expr> {
    if context.depth > MAX_NESTING {
        return Err(cursor.error(format!("parentheses and NOT may nest {MAX_NESTING} deep")));
    }
    if cursor.eat_keyword("not") {
        let first_term = cursor.terms.len();
        let excluded = operand(cursor, Context { depth: context.depth + 1, ..context })?;
        cursor.make_terms_optional(first_term);
        return Ok(excluded.negated());
    }
    let start = cursor.at;
    if cursor.eat_keyword("and") || cursor.eat_keyword("or") {
        let keyword = &cursor.text[start..cursor.at];
        return Err(ParseError::new(start..cursor.at, format!("`{keyword}` needs a term before it"))
            .suggest(format!("to search for the word, write `\"{keyword}\"`")));
    }
    match cursor.peek() {
        Some('(') => group(cursor, context),
        None | Some(')' | '|') => Err(cursor
            .error("a search term is missing here")
            .suggest("to search for `and`, `or`, `not` or a parenthesis, put it in quotes")),
        Some(_) => {
            let (terms, regexes) = (cursor.terms.len(), cursor.regexes);
            let term = term::term(cursor, context)?;
            if (terms, regexes) == (cursor.terms.len(), cursor.regexes) {
                cursor.end_term(start);
            }
            Ok(term)
        }
    }
}

/// Reads from an opening parenthesis to its partner.
pub(super) fn group(cursor: &mut Cursor<'_>, context: Context<'_>) -> Parsed<Expr> {
    let open = cursor.at;
    cursor.at += 1;
    let inner = sequence(cursor, Context { depth: context.depth + 1, ..context })?;
    if !cursor.eat(')') {
        return Err(ParseError::new(open..open + 1, "this `(` is never closed")
            .suggest("add a `)`; to search for a parenthesis or `|`, put it in quotes"));
    }
    Ok(inner)
}
