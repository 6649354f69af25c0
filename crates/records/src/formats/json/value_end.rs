//! Where a string of broken JSON ends, if its writer did not escape the quotes in it.

use memchr::memchr_iter;
use serde::de::IgnoredAny;

use crate::limits;
use crate::text::split::is_escaped;

/// A quote ends a string if punctuation follows it. After a backslash it takes the next key, or the record's end.
fn may_end(text: &[u8], at: usize) -> bool {
    match text[at + 1..].trim_ascii_start() {
        [b',', b'"', ..] | [b',', b' ', b'"', ..] | [b'}'] => true,
        [] | [b',' | b':' | b'}' | b']', ..] => !is_escaped(text, at),
        _ => false,
    }
}

/// `text` starts after the opening quote.
pub(super) fn plain_length(text: &[u8]) -> usize {
    memchr_iter(b'"', text).find(|&at| may_end(text, at)).unwrap_or(text.len())
}

/// Whether the record goes on after this quote as it does after a value: with the next key or element, or with its end.
fn ends_value(text: &[u8], at: usize, is_element: bool) -> bool {
    let closers = text[at + 1..].iter().take_while(|byte| b"}] \t\r\n".contains(byte)).count();
    let (closed, rest) = text[at + 1..].split_at(closers);
    may_end(text, at)
        && match rest {
            [b',', rest @ ..] => is_element || !closed.trim_ascii().is_empty() || starts_member(rest),
            rest => rest.is_empty(),
        }
}

fn starts_member(text: &[u8]) -> bool {
    match text.trim_ascii_start() {
        [b'"', key @ ..] => memchr::memchr(b'"', key)
            .is_none_or(|end| matches!(key[end + 1..].trim_ascii_start(), [] | [b':', ..])),
        other => other.is_empty(),
    }
}

/// Whether a text that is no JSON is one object all the same, with such quotes in a value.
pub(crate) fn has_stray_quotes(object: &[u8]) -> bool {
    let mut values = Values::of(object);
    values.closes(&object[1..], &[false]) && values.has_met_quote
}

/// Finds the ends of one record's values.
pub(super) struct Values {
    /// How many more bytes may be looked ahead at.
    left: usize,
    has_met_quote: bool,
    /// A value's end could not be told, so that later fields may be missing or misplaced.
    pub is_in_doubt: bool,
}

impl Values {
    pub fn of(record: &[u8]) -> Self {
        let left = limits::DECODED_FREE_BYTES + limits::DECODED_RATIO * record.len();
        Self { left, has_met_quote: false, is_in_doubt: false }
    }

    /// `text` starts after the opening quote. `open` says of each bracket around it whether it is an array's.
    pub fn length(&mut self, text: &[u8], open: &[bool]) -> usize {
        let is_element = open.last() == Some(&true);
        let first = match self.first_end(text, is_element) {
            Ok(sure) => return sure,
            Err(first) => first,
        };
        // JSON in the value is cut off, so only the record's own brackets show which of the others are the value's.
        let ends = || memchr_iter(b'"', text).filter(|&at| at >= first && ends_value(text, at, is_element));
        let has_sibling = |at: &usize| text[at + 1..].trim_ascii_start().starts_with(b",");
        let mut likeliest = ends().filter(has_sibling).chain(ends().filter(|at| !has_sibling(at)));
        let found = (self.left > 0)
            .then(|| likeliest.find(|&at| !self.spend(text) || self.closes(&text[at + 1..], open)))
            .flatten()
            .filter(|_| self.left > 0);
        self.is_in_doubt |= found != Some(first);
        found.unwrap_or(first)
    }

    /// An error if the value has a quote and an open bracket before that end.
    fn first_end(&mut self, text: &[u8], is_element: bool) -> Result<usize, usize> {
        let plain = plain_length(text);
        let mut quotes = memchr_iter(b'"', text).filter(|&at| at >= plain || !is_escaped(text, at));
        let is_end = |at: usize| ends_value(text, at, is_element);
        let has_quote =
            quotes.next().is_some_and(|at| at < plain || !is_end(at) && quotes.next().is_some_and(is_end));
        if !has_quote {
            return Ok(plain);
        }
        self.has_met_quote = true;
        if !self.spend(text) {
            return Err(plain);
        }
        let first = memchr_iter(b'"', text).find(|&at| is_end(at)).unwrap_or(plain);
        if !text[..first].iter().any(|byte| b"{[".contains(byte)) {
            return Ok(first);
        }
        self.after_documents(text).filter(|&at| is_end(at)).ok_or(first)
    }

    /// Whether `rest` closes just these brackets, after its last value.
    fn closes(&mut self, mut rest: &[u8], mut outer: &[bool]) -> bool {
        let (mut inner, mut is_after_colon) = (Vec::new(), false);
        while let Some(&is_array) = inner.last().or(outer.last()) {
            let Some((&first, after)) = rest.trim_ascii_start().split_first() else { return false };
            rest = after;
            match first {
                b'{' | b'[' => inner.push(first == b'['),
                b'}' | b']' if is_array != (first == b']') => return false,
                b'}' | b']' => _ = inner.pop().or_else(|| outer.split_off_last().copied()),
                // The value would start with the next member, so this is the quote that ends the one before.
                b'"' if is_after_colon && after.strip_prefix(b",").is_some_and(starts_member) => {
                    return false;
                }
                b'"' => {
                    let is_key = !is_array && !is_after_colon;
                    let length = match is_key {
                        true => memchr::memchr(b'"', rest).unwrap_or(rest.len()),
                        false => self.first_end(rest, is_array).unwrap_or_else(|it| it),
                    };
                    rest = rest.get(length + 1..).unwrap_or_default();
                    if is_key && !rest.trim_ascii_start().starts_with(b":") {
                        return false;
                    }
                }
                _ => {}
            }
            is_after_colon = first == b':';
        }
        !rest.contains(&b'"') && !rest.contains(&b'}')
    }

    /// The first quote that is in no document of JSON.
    fn after_documents(&mut self, text: &[u8]) -> Option<usize> {
        let mut at = 0;
        loop {
            at += memchr::memchr3(b'"', b'{', b'[', &text[at..])?;
            if text[at] == b'"' {
                return Some(at);
            }
            let mut documents = serde_json::Deserializer::from_slice(&text[at..]).into_iter::<IgnoredAny>();
            at += match documents.next()? {
                Ok(_) => documents.byte_offset(),
                Err(_) => self.spend(text).then_some(1)?,
            };
        }
    }

    fn spend(&mut self, text: &[u8]) -> bool {
        self.left = self.left.saturating_sub(text.len());
        self.left > 0
    }
}
