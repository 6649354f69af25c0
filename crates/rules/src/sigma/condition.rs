//! The `condition` language: `or`, `and`, `not`, `1 of`, `all of` and brackets.

use std::collections::HashMap;

use spoor_query::Expr;

use crate::size::Size;

const MAX_DEPTH: usize = 32;
/// Each `of` goes through the names of all selections.
const MAX_NAME_BYTES_READ: usize = 64 << 20;

pub struct Selection<'a> {
    pub name: &'a str,
    pub expr: Expr,
    pub size: Size,
}

/// Several conditions are alternatives. Each mention of a selection copies it, and adds to `size`.
pub fn parse(conditions: &[&str], selections: &[Selection<'_>], size: &mut Size) -> Result<Expr, String> {
    let (by_name, mut name_bytes_read) = (selections.iter().map(|it| (it.name, it)).collect(), 0);
    let mut alternatives = Vec::new();
    for text in conditions {
        if text.contains('|') {
            return Err(
                "aggregation with `|` in a condition is Sigma 1; write a correlation rule instead".into()
            );
        }
        let spaced = text.replace('(', " ( ").replace(')', " ) ");
        let tokens: Vec<_> = spaced.split_whitespace().collect();
        let mut parser = Parser {
            tokens: &tokens,
            selections,
            by_name: &by_name,
            size,
            name_bytes_read: &mut name_bytes_read,
        };
        alternatives.push(parser.whole().map_err(|why| format!("`condition`: {why}"))?);
    }
    Ok(Expr::any(alternatives))
}

struct Parser<'a> {
    tokens: &'a [&'a str],
    selections: &'a [Selection<'a>],
    by_name: &'a HashMap<&'a str, &'a Selection<'a>>,
    size: &'a mut Size,
    name_bytes_read: &'a mut usize,
}

impl<'a> Parser<'a> {
    fn whole(&mut self) -> Result<Expr, String> {
        let expr = self.or(0)?;
        self.tokens.first().map_or(Ok(expr), |token| Err(format!("unexpected `{token}`")))
    }

    fn next(&mut self) -> Result<&'a str, String> {
        self.tokens.split_off_first().copied().ok_or_else(|| "it ends too soon".into())
    }

    fn eat(&mut self, word: &str) -> bool {
        self.tokens.first().is_some_and(|token| token.eq_ignore_ascii_case(word)) && self.next().is_ok()
    }

    fn or(&mut self, depth: usize) -> Result<Expr, String> {
        let mut terms = vec![self.and(depth)?];
        while self.eat("or") {
            terms.push(self.and(depth)?);
        }
        Ok(Expr::any(terms))
    }

    fn and(&mut self, depth: usize) -> Result<Expr, String> {
        let mut terms = vec![self.term(depth)?];
        while self.eat("and") {
            terms.push(self.term(depth)?);
        }
        Ok(Expr::all(terms))
    }

    fn term(&mut self, depth: usize) -> Result<Expr, String> {
        if depth > MAX_DEPTH {
            return Err(format!("nested more than {MAX_DEPTH} deep"));
        }
        if self.eat("not") {
            return Ok(self.term(depth + 1)?.negated());
        }
        if self.eat("(") {
            let inner = self.or(depth + 1)?;
            return if self.eat(")") { Ok(inner) } else { Err("a bracket is not closed".into()) };
        }
        let word = self.next()?;
        if !self.eat("of") {
            return self.select(word, self.by_name.get(word).copied()).map(Expr::any);
        }
        let pattern = self.next()?;
        *self.name_bytes_read +=
            self.selections.iter().map(|it| it.name.len() + pattern.len()).sum::<usize>();
        if *self.name_bytes_read > MAX_NAME_BYTES_READ {
            return Err("it is too large: it has too many `of` for so many selections".into());
        }
        let wanted = self.selections.iter().filter(|it| match pattern {
            "them" => !it.name.starts_with('_'),
            _ => fits(pattern, it.name),
        });
        let chosen = self.select(pattern, wanted)?;
        match word.to_ascii_lowercase().as_str() {
            "1" | "any" => Ok(Expr::any(chosen)),
            "all" => Ok(Expr::all(chosen)),
            _ => Err(format!("`{word} of` is not Sigma; use `1 of` or `all of`")),
        }
    }

    fn select(
        &mut self,
        written: &str,
        wanted: impl IntoIterator<Item = &'a Selection<'a>>,
    ) -> Result<Vec<Expr>, String> {
        let mut chosen = Vec::new();
        for selection in wanted {
            self.size.add(selection.size)?;
            chosen.push(selection.expr.clone());
        }
        if chosen.is_empty() { Err(format!("`{written}` names no selection")) } else { Ok(chosen) }
    }
}

fn fits(pattern: &str, name: &str) -> bool {
    let Some((head, tail)) = pattern.split_once('*') else { return pattern == name };
    let (middle, last) = tail.rsplit_once('*').unwrap_or(("", tail));
    let between = name.strip_prefix(head).and_then(|rest| rest.strip_suffix(last));
    between
        .and_then(|rest| middle.split('*').try_fold(rest, |rest, piece| Some(rest.split_once(piece)?.1)))
        .is_some()
}
