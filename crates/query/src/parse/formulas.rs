//! The formulas of `eval`. Unlike in a filter, a bare name is a field here, and text always has quotes.

use std::ops::Range;

use super::arguments::{check_call, check_times, unknown_function};
use super::columns::Columns;
use super::cursor::Cursor;
use super::names::{field_name, is_bare_field, is_field_char};
use super::{MAX_NESTING, ParseError, Parsed, now, parse_duration, quote, regexes};
use crate::compute::{Definition, Value};
use crate::text::Number;
use crate::{Formula, Input};

/// Of all the formulas of a query together.
const MAX_OPERANDS: usize = 2000;
/// Each before those that start it.
const COMPARISONS: [&str; 7] = ["==", "!=", "<=", ">=", "=", "<", ">"];

pub(super) fn formula(cursor: &mut Cursor<'_>, columns: &Columns) -> Parsed<Formula> {
    let formula = Reader { cursor, columns, depth: 0 }.logic()?;
    let has_ended = cursor.is_at_end_of_stage() || cursor.peek() == Some(',');
    if has_ended && !cursor.rest().starts_with("||") { Ok(formula) } else { Err(no_operator(cursor)) }
}

fn no_operator(cursor: &mut Cursor<'_>) -> ParseError {
    cursor
        .error("expected an operator or the end of the formula")
        .suggest("there are + - * / % = != < <= > >= AND OR NOT; to join text write `concat(a, \"-\", b)`")
}

struct Reader<'a, 'text> {
    cursor: &'a mut Cursor<'text>,
    columns: &'a Columns,
    depth: usize,
}

impl<'text> Reader<'_, 'text> {
    fn start(&mut self) -> usize {
        self.cursor.skip_space();
        self.cursor.at
    }

    fn since(&self, start: usize) -> Range<usize> {
        start..self.cursor.text[..self.cursor.at].trim_end().len().max(start)
    }

    fn symbol(&mut self, symbols: &[&'static str]) -> Option<&'static str> {
        self.cursor.skip_space();
        let found = symbols.iter().find(|symbol| self.cursor.rest().starts_with(**symbol))?;
        self.cursor.at += found.len();
        Some(found)
    }

    /// The text from here for as long as its characters pass.
    fn run(&self, passes: impl Fn(char) -> bool) -> &'text str {
        self.cursor.rest().split(|c| !passes(c)).next().unwrap_or_default()
    }

    fn call(&self, start: usize, name: &str, arguments: Vec<Formula>) -> Parsed<Formula> {
        let definition = Definition::named(name).ok_or_else(|| unknown_function(name, start))?;
        check_call(definition, &arguments, self.since(start))?;
        check_times(definition, &arguments, self.columns, self.since(start))?;
        let call = Formula::Call(definition.name.to_owned(), arguments);
        if call.depth() > MAX_NESTING {
            return Err(too_deep(self.since(start)));
        }
        Ok(call)
    }

    fn nested(&mut self, read: fn(&mut Self) -> Parsed<Formula>) -> Parsed<Formula> {
        // A formula is shown with parentheses around each call, and must then read back.
        if self.depth > 2 * MAX_NESTING {
            return Err(too_deep(self.since(self.cursor.at)));
        }
        self.depth += 1;
        read(self).inspect(|_| self.depth -= 1)
    }

    fn logic(&mut self) -> Parsed<Formula> {
        let start = self.start();
        let mut operands = vec![self.negation()?];
        let Some(keyword) = ["AND", "OR"].into_iter().find(|it| self.cursor.eat_keyword(it)) else {
            return Ok(operands.remove(0));
        };
        operands.push(self.negation()?);
        while self.cursor.eat_keyword(keyword) {
            operands.push(self.negation()?);
        }
        if self.cursor.eat_keyword("AND") || self.cursor.eat_keyword("OR") {
            return Err(ParseError::new(self.since(start), "AND mixed with OR needs parentheses"));
        }
        self.call(start, keyword, operands)
    }

    fn negation(&mut self) -> Parsed<Formula> {
        let start = self.start();
        if self.cursor.eat_keyword("NOT") {
            let operand = self.nested(Self::negation)?;
            return self.call(start, "NOT", vec![operand]);
        }
        let left = self.sum()?;
        let Some(symbol) = self.symbol(&COMPARISONS) else { return Ok(left) };
        let equal = match (symbol, left, self.sum()?) {
            // As in a filter. In SQL it would be unknown for every line.
            ("=" | "==" | "!=", other, Formula::Null) | ("=" | "==" | "!=", Formula::Null, other) => {
                self.call(start, "isnull", vec![other])?
            }
            ("=" | "==" | "!=", left, right) => self.call(start, "=", vec![left, right])?,
            (_, left, right) => return self.call(start, symbol, vec![left, right]),
        };
        if symbol == "!=" { self.call(start, "NOT", vec![equal]) } else { Ok(equal) }
    }

    fn sum(&mut self) -> Parsed<Formula> {
        self.chain(&["+", "-"], |reader| reader.chain(&["*", "/", "%"], Self::operand))
    }

    fn chain(&mut self, symbols: &[&'static str], read: fn(&mut Self) -> Parsed<Formula>) -> Parsed<Formula> {
        let start = self.start();
        let mut formula = read(self)?;
        while let Some(symbol) = self.symbol(symbols) {
            let right = read(self)?;
            formula = self.call(start, symbol, vec![formula, right])?;
        }
        Ok(formula)
    }

    fn operand(&mut self) -> Parsed<Formula> {
        let start = self.start();
        self.cursor.operands += 1;
        if self.cursor.operands > MAX_OPERANDS {
            return Err(self.cursor.error(format!("a query's formulas may have {MAX_OPERANDS} operands")));
        }
        match self.cursor.peek() {
            Some('(') => {
                self.cursor.at += 1;
                let inner = self.nested(Self::logic)?;
                self.close(start).map(|()| inner)
            }
            Some('-') => {
                self.cursor.at += 1;
                match self.nested(Self::operand)? {
                    Formula::Number(number) => Ok(Formula::Number(-number)),
                    operand => self.call(start, "*", vec![Formula::Number((-1i64).into()), operand]),
                }
            }
            Some('"') => self.cursor.quoted().map(Formula::Text),
            Some('0'..='9') => self.literal(),
            _ if is_bare_field(self.run(is_field_char)) => self.named(),
            _ => Err(self
                .cursor
                .error("expected a value, a field or a function")
                .suggest("text goes in double quotes, and a field with an unusual name in `field(\"...\")`")),
        }
    }

    fn close(&mut self, open: usize) -> Parsed<()> {
        match self.cursor.peek() {
            _ if self.cursor.eat(')') => Ok(()),
            None => Err(ParseError::new(open..open + 1, "this `(` is never closed")),
            Some(_) => Err(no_operator(self.cursor)),
        }
    }

    /// A time, a number, or a length of time, which is its seconds.
    fn literal(&mut self) -> Parsed<Formula> {
        let dated = self.run(|c| c.is_ascii_alphanumeric() || "-+:.".contains(c));
        if let [_, _, _, _, b'-', _, _, b'-', _, ..] = dated.as_bytes() {
            let time = Value::Text(dated.into()).time().map(|time| match time.narrow() {
                Some(time) => Formula::Time(time),
                None => Formula::Text(dated.into()),
            });
            let error = self.cursor.error("this is not a time").suggest(
                "write it like `2026-03-01` or `2026-03-01T10:00:00Z`, and put spaces around an operator",
            );
            self.cursor.at += dated.len();
            return time.ok_or(error);
        }
        let is_part = |c: char| c.is_alphanumeric() || "._".contains(c);
        let start = self.cursor.at;
        self.cursor.at += self.run(is_part).len();
        if self.cursor.text[..self.cursor.at].ends_with(['e', 'E'])
            && self.cursor.rest().starts_with(['+', '-'])
        {
            self.cursor.at += 1;
            self.cursor.at += self.run(is_part).len();
        }
        let typed = &self.cursor.text[start..self.cursor.at];
        let seconds = || Number::of_parts(parse_duration(typed)?.as_millis() as i128, -3);
        Number::parse(typed.as_bytes()).or_else(seconds).map(Formula::Number).ok_or_else(|| {
            ParseError::new(self.since(start), format!("`{typed}` is not a number or a length of time"))
                .suggest(
                    "text and addresses go in double quotes, and such a field's name in `field(\"...\")`",
                )
        })
    }

    /// A call, a field, `true`, `false` or `null`.
    fn named(&mut self) -> Parsed<Formula> {
        let start = self.cursor.at;
        if let Some(field) = self.cursor.call("field", field_name)? {
            let typed = &self.cursor.text[self.since(start)];
            let input = if typed.contains('"') { Input::Field(field) } else { Input::named(field.as_str()) };
            return self.columns.resolve(input, self.since(start)).map(Formula::Read);
        }
        let whole = self.run(is_field_char).trim_end_matches('-');
        let name = whole.split('-').next().unwrap_or_default();
        if self.columns.holds(name).is_none()
            && let Some(time) = now::in_formula(self.cursor, name)
        {
            return Ok(Formula::Time(time));
        }
        if name != whole {
            return Err(ParseError::new(
                start..start + whole.len(),
                format!("`{whole}` may be a name or a subtraction"),
            )
            .suggest(format!(
                "write `field({})` or `{}`",
                quote(whole),
                whole.replace('-', " - ")
            )));
        }
        // Such as the `sum(bytes)` of an aggregate.
        if let Some(column) = field_name(self.cursor)?.filter(|it| it.as_str().ends_with(')'))
            && self.columns.holds(column.as_str()).is_some()
        {
            return self.columns.resolve(Input::Field(column), self.since(start)).map(Formula::Read);
        }
        self.cursor.at = start + name.len();
        if self.cursor.rest().starts_with('(') {
            Definition::named(name).ok_or_else(|| unknown_function(name, start))?;
            let arguments = self.arguments()?;
            return self.call(start, name, arguments);
        }
        Ok(match &*name.to_ascii_lowercase() {
            "null" => Formula::Null,
            "true" => Formula::Bool(true),
            "false" => Formula::Bool(false),
            _ => Formula::Read(self.columns.resolve(Input::named(name), self.since(start))?),
        })
    }

    fn arguments(&mut self) -> Parsed<Vec<Formula>> {
        let (open, mut arguments) = (self.cursor.at, Vec::new());
        self.cursor.at += 1;
        while arguments.is_empty() && self.cursor.peek() != Some(')') || self.cursor.eat(',') {
            arguments.push(match self.cursor.peek() {
                Some('/') => Formula::Regex(regexes::of_stage(self.cursor)?.as_str().to_owned()),
                _ => self.nested(Self::logic)?,
            });
        }
        self.close(open).map(|()| arguments)
    }
}

fn too_deep(span: Range<usize>) -> ParseError {
    ParseError::new(span, format!("a formula may nest {MAX_NESTING} deep"))
        .suggest("name its parts in several steps")
}
