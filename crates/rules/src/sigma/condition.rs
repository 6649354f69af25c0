//! The `condition` language: `or`, `and`, `not`, `1 of`, `all of` and brackets.

use spoor_query::Expr;

const MAX_DEPTH: usize = 32;
/// Each mention of a selection copies it, so a short condition could otherwise fill memory.
const MAX_LEAVES: usize = 200_000;

/// Several conditions are alternatives.
pub fn parse(conditions: &[&str], selections: &[(&str, Expr)]) -> Result<Expr, String> {
    let mut leaves = 0;
    let mut alternatives = Vec::new();
    for text in conditions {
        if text.contains('|') {
            return Err(
                "aggregation with `|` in a condition is Sigma 1; write a correlation rule instead".into()
            );
        }
        let spaced = text.replace('(', " ( ").replace(')', " ) ");
        let tokens: Vec<_> = spaced.split_whitespace().collect();
        let mut parser = Parser { tokens: &tokens, selections, leaves: &mut leaves };
        alternatives.push(parser.whole().map_err(|why| format!("`condition`: {why}"))?);
    }
    Ok(Expr::any(alternatives))
}

struct Parser<'a> {
    tokens: &'a [&'a str],
    selections: &'a [(&'a str, Expr)],
    leaves: &'a mut usize,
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
            return self.select(word, |name| name == word).map(Expr::any);
        }
        let pattern = self.next()?;
        let chosen = self.select(pattern, |name| match pattern {
            "them" => !name.starts_with('_'),
            _ => fits(pattern, name),
        })?;
        match word.to_ascii_lowercase().as_str() {
            "1" | "any" => Ok(Expr::any(chosen)),
            "all" => Ok(Expr::all(chosen)),
            _ => Err(format!("`{word} of` is not Sigma; use `1 of` or `all of`")),
        }
    }

    fn select(&mut self, written: &str, wanted: impl Fn(&str) -> bool) -> Result<Vec<Expr>, String> {
        let mut chosen = Vec::new();
        for (_, selection) in self.selections.iter().filter(|(name, _)| wanted(name)) {
            selection.for_each_leaf(&mut |_| *self.leaves += 1);
            if *self.leaves > MAX_LEAVES {
                return Err(format!("it holds more than {MAX_LEAVES} values"));
            }
            chosen.push(selection.clone());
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
