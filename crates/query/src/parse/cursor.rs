//! A place in the text of a query, and the small things that can be read there.

use std::collections::BTreeMap;
use std::ops::Range;

use spoor_records::FieldPath;

use super::{ParseError, Parsed};
use crate::{Bindings, Expr, Part, Test};

const MAX_SUBSEARCHES: usize = 8;
const MAX_LISTS: usize = 8;

pub(super) struct Cursor<'a> {
    pub text: &'a str,
    pub at: usize,
    pub added_fields: usize,
    /// Of formulas.
    pub operands: usize,
    pub lists: usize,
    pub regexes: usize,
    pub regex_bytes: usize,
    /// Bytes passed in search of the ends of regular expressions.
    pub looked_ahead: usize,
    pub last_closing_bracket: Option<usize>,
    /// Each term read so far, and each value of a list. Regular expressions are left out.
    pub terms: Vec<Term>,
    /// Of the term being read.
    pub quoted_star: Option<ParseError>,
    /// The first [ambiguity](super::ambiguity).
    pub ambiguity: Option<ParseError>,
    /// The first `field(...)` or `text(...)`.
    pub first_call: Option<Range<usize>>,
    /// What subsearches gave, if that is known yet.
    pub bindings: Option<&'a Bindings>,
    /// Those read so far.
    pub subsearches: Vec<(&'a str, Range<usize>)>,
    /// How many subsearches the text lies inside.
    pub nesting: usize,
    /// Those read so far, if the text is a scheduled rule's.
    pub nows: Option<BTreeMap<usize, (usize, i64)>>,
}

pub(super) struct Term {
    pub span: Range<usize>,
    /// It is excluded, or one of several alternatives. A mistake in any other term empties the answer, which then
    /// has a hint. A mistake in this one leaves an answer that looks right.
    pub is_optional: bool,
    /// Its refusal, if it is optional or in a rule.
    pub quoted_star: Option<ParseError>,
}

/// Bare and quoted pieces with no space between them, joined as in a shell.
pub(super) struct Word {
    pub span: Range<usize>,
    /// Each bare `*` is an `AnyRun`.
    pub parts: Vec<Part>,
    pub has_quotes: bool,
}

impl Word {
    /// The text without its quotes, wildcards as `*`.
    pub fn text(&self) -> String {
        self.parts.iter().map(|part| if let Part::Literal(text) = part { text } else { "*" }).collect()
    }
}

pub(super) fn ends_word(c: char) -> bool {
    c.is_whitespace() || matches!(c, '(' | ')' | '|')
}

impl<'a> Cursor<'a> {
    pub fn new(text: &'a str) -> Self {
        Self {
            text,
            at: 0,
            added_fields: 0,
            operands: 0,
            lists: 0,
            regexes: 0,
            regex_bytes: 0,
            looked_ahead: 0,
            last_closing_bracket: text.rfind(']'),
            terms: Vec::new(),
            quoted_star: None,
            ambiguity: None,
            first_call: None,
            bindings: None,
            subsearches: Vec::new(),
            nesting: 0,
            nows: None,
        }
    }

    pub fn refuse(&mut self, ambiguity: Option<ParseError>) {
        self.ambiguity = self.ambiguity.take().or(ambiguity);
    }

    /// Notes the term that runs from `start` to here.
    pub fn end_term(&mut self, start: usize) {
        let quoted_star = self.quoted_star.take();
        self.terms.push(Term { span: start..self.at, is_optional: false, quoted_star });
    }

    /// The test of the subsearch that runs from `start` to here.
    pub fn among(&mut self, start: usize, field: &FieldPath, query: &'a str) -> Parsed<Expr> {
        // Each may stand for 100,000 values.
        if self.subsearches.len() == MAX_SUBSEARCHES {
            return Err(ParseError::new(
                start..self.at,
                format!("a query may hold {MAX_SUBSEARCHES} subsearches"),
            ));
        }
        self.subsearches.push((query, start..self.at));
        let of_field = |test| Expr::field(field.clone(), test);
        Ok(match self.bindings.and_then(|bindings| bindings.get(query)) {
            Some(values) => Expr::any(values.iter().map(|value| of_field(Test::equal_to(value)))),
            None => of_field(Test::Subsearch(query.to_owned())),
        })
    }

    /// For the list whose name runs from `start` to here. Each may stand for 100,000 values.
    pub fn count_list(&mut self, start: usize) -> Parsed<()> {
        self.lists += 1;
        match self.lists {
            ..=MAX_LISTS => Ok(()),
            _ => Err(ParseError::new(start..self.at, format!("a query may name lists {MAX_LISTS} times"))),
        }
    }

    /// Those from this one on.
    pub fn make_terms_optional(&mut self, first: usize) {
        self.terms[first..].iter_mut().for_each(|term| term.is_optional = true);
    }

    /// A subsearch ends at its `)`.
    pub fn is_at_end_of_query(&mut self) -> bool {
        self.peek().is_none_or(|next| next == ')' && self.nesting > 0)
    }

    pub fn is_at_end_of_stage(&mut self) -> bool {
        self.is_at_end_of_query() || self.peek() == Some('|')
    }

    /// Whether the filter or its group ends here, or `AND` or `OR` follows.
    pub fn is_at_end_of_term(&self) -> bool {
        let rest = self.rest().trim_start();
        let word = rest.split(ends_word).next().unwrap_or_default();
        rest.is_empty()
            || rest.starts_with([')', '|'])
            || ["and", "or"].iter().any(|it| it.eq_ignore_ascii_case(word))
    }

    /// Reads `name(argument)` if all of that is next.
    pub fn call<T>(
        &mut self,
        name: &str,
        argument: impl FnOnce(&mut Self) -> Parsed<Option<T>>,
    ) -> Parsed<Option<T>> {
        let start = self.at;
        if self.bare().eq_ignore_ascii_case(name) && self.rest()[name.len()..].starts_with('(') {
            self.at += name.len() + 1;
            self.skip_space();
            if let Some(argument) = argument(self)?
                && self.eat(')')
            {
                self.first_call.get_or_insert(start..self.at);
                return Ok(Some(argument));
            }
        }
        self.at = start;
        Ok(None)
    }

    pub fn rest(&self) -> &'a str {
        &self.text[self.at..]
    }

    pub fn skip_space(&mut self) {
        self.at = self.text.len() - self.rest().trim_start().len();
    }

    /// The next character that is not a space.
    pub fn peek(&mut self) -> Option<char> {
        self.skip_space();
        self.rest().chars().next()
    }

    pub fn eat(&mut self, symbol: char) -> bool {
        let found = self.peek() == Some(symbol);
        self.at += if found { symbol.len_utf8() } else { 0 };
        found
    }

    /// The text from here up to a space, a parenthesis or a bar.
    pub fn bare(&self) -> &'a str {
        self.rest().split(ends_word).next().unwrap_or_default()
    }

    /// Takes this word, in any case, if it is next.
    pub fn eat_keyword(&mut self, keyword: &str) -> bool {
        self.skip_space();
        let found = self.rest().split_at_checked(keyword.len()).is_some_and(|(head, tail)| {
            head.eq_ignore_ascii_case(keyword) && tail.chars().next().is_none_or(|c| ends_word(c) || c == ',')
        });
        self.at += if found { keyword.len() } else { 0 };
        found
    }

    /// An error that points at the next word or symbol.
    pub fn error(&mut self, message: impl Into<String>) -> ParseError {
        let symbol = self.peek().map_or(0, char::len_utf8);
        ParseError::new(self.at..self.at + self.bare().len().max(symbol), message)
    }

    /// Reads the quoted text that starts here.
    pub fn quoted(&mut self) -> Parsed<String> {
        let (start, mut text) = (self.at, String::new());
        loop {
            let Some((piece, _)) = self.rest()[1..].split_once('"') else {
                return Err(ParseError::new(start..self.text.len(), "this quote is never closed")
                    .suggest("inside quotes a backslash is an ordinary character, and `\"\"` is one quote"));
            };
            text.push_str(piece);
            self.at += piece.len() + 2;
            if !self.rest().starts_with('"') {
                return Ok(text);
            }
            text.push('"');
        }
    }

    /// Reads the word that starts here, which is empty if none does.
    pub fn word(&mut self, in_list: bool) -> Parsed<Word> {
        let (start, mut parts, mut has_quotes) = (self.at, Vec::new(), false);
        let ends = |c: char| ends_word(c) || (in_list && c == ',');
        while let Some(c) = self.rest().chars().next().filter(|&c| !ends(c)) {
            if c == '"' {
                has_quotes = true;
                parts.push(Part::Literal(self.quoted()?));
            } else if c == '*' {
                self.at += 1;
                parts.push(Part::AnyRun);
            } else {
                let run = self.rest().split(|c| ends(c) || c == '"' || c == '*').next().unwrap_or_default();
                self.at += run.len();
                parts.push(Part::Literal(run.to_owned()));
            }
        }
        Ok(Word { span: start..self.at, parts, has_quotes })
    }
}
