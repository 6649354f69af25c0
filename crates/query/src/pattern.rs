//! Text with wildcards: words, phrases, substrings and whole values.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Pattern {
    pub start: Edge,
    /// From [`Pattern::new`]: no empty or adjacent literals, and no `AnyRun` at either end or twice in a row.
    pub parts: Vec<Part>,
    pub end: Edge,
    pub case_sensitive: bool,
}

/// What may lie beyond one end of a match.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Edge {
    /// Nothing: the value ends here.
    Value,
    /// Anything but a letter or digit. Those of scripts without spaces do not count, on either side of the edge.
    Word,
    /// Anything.
    Open,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Part {
    /// As the user wrote it, not folded.
    Literal(String),
    /// Any characters or none, newlines included.
    AnyRun,
    /// One character, or one byte of invalid UTF-8.
    AnyChar,
    /// One of these characters, as Sigma's `windash` needs.
    OneOf(Vec<char>),
}

impl Pattern {
    /// A pattern that ignores case. A leading or trailing `AnyRun` becomes an open edge.
    pub fn new(mut start: Edge, parts: impl IntoIterator<Item = Part>, mut end: Edge) -> Self {
        let mut tidy: Vec<Part> = Vec::new();
        for part in parts {
            match (tidy.last_mut(), part) {
                (_, Part::Literal(text)) if text.is_empty() => {}
                (Some(Part::Literal(before)), Part::Literal(text)) => before.push_str(&text),
                (Some(Part::AnyRun), Part::AnyRun) => {}
                (_, part) => tidy.push(part),
            }
        }
        if tidy.first() == Some(&Part::AnyRun) {
            start = Edge::Open;
        }
        if tidy.last() == Some(&Part::AnyRun) {
            end = Edge::Open;
            tidy.pop();
        }
        if tidy.first() == Some(&Part::AnyRun) {
            tidy.remove(0);
        }
        Self { start, parts: tidy, end, case_sensitive: false }
    }

    pub fn literal(start: Edge, text: &str, end: Edge) -> Self {
        Self::new(start, [Part::Literal(text.to_owned())], end)
    }

    /// The text, not as part of a longer word.
    pub fn word(text: &str) -> Self {
        Self::literal(Edge::Word, text, Edge::Word).open_at_folders()
    }

    /// What lies beyond a folder's separator is the rest of its path, and no longer word.
    pub(crate) fn open_at_folders(mut self) -> Self {
        let text = |part: Option<&Part>| match part {
            Some(Part::Literal(text)) => text.clone(),
            _ => String::new(),
        };
        let (first, last) = (text(self.parts.first()), text(self.parts.last()));
        let (starts, ends) = folder_ends(first.as_bytes(), last.as_bytes());
        for (edge, is_at_folder) in [(&mut self.start, starts), (&mut self.end, ends)] {
            if is_at_folder && *edge == Edge::Word {
                *edge = Edge::Open;
            }
        }
        self
    }

    pub fn whole(text: &str) -> Self {
        Self::literal(Edge::Value, text, Edge::Value)
    }

    pub fn substring(text: &str) -> Self {
        Self::literal(Edge::Open, text, Edge::Open)
    }

    pub fn with_case(self, case_sensitive: bool) -> Self {
        Self { case_sensitive, ..self }
    }

    /// The text, if there is no wildcard between the edges.
    pub fn as_literal(&self) -> Option<&str> {
        match self.parts.as_slice() {
            [] => Some(""),
            [Part::Literal(text)] => Some(text),
            _ => None,
        }
    }
}

/// Whether a term starts, and whether it ends, inside a path. `/etc/passwd` and `\\host` start at their root.
pub(crate) fn folder_ends(first: &[u8], last: &[u8]) -> (bool, bool) {
    let ends = matches!(last, [.., b'\\' | b'/']);
    (first.starts_with(b"\\") && !first.starts_with(br"\\") || first.starts_with(b"/") && ends, ends)
}
