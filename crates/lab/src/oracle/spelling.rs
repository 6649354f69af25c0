//! Other spellings of an indicator. Spoor respells the query, while this brings both sides to one spelling.

use std::sync::LazyLock;

use regex::{Captures, Regex};

use super::address;
use super::record::fold;

macro_rules! regex {
    ($pattern:literal) => {{
        static REGEX: LazyLock<Regex> = LazyLock::new(|| Regex::new($pattern).unwrap());
        &*REGEX
    }};
}

/// Folded text with each `xn--` label in its own script.
pub fn without_punycode(text: &str) -> String {
    let label = |found: &Captures<'_>| {
        idna::punycode::decode_to_string(&found[1]).map_or(found[0].to_owned(), |label| fold(&label))
    };
    regex!(r"\bxn--([a-z0-9-]+)").replace_all(text, label).into()
}

/// The digits of folded text that is one hash, with or without marks.
pub fn hash(text: &str) -> Option<String> {
    let is_hash = regex!(
        r"^[0-9a-f]{2}(([0-9a-f]{2}){15,}|(:[0-9a-f]{2}){15,}|(-[0-9a-f]{2}){15,}|( [0-9a-f]{2}){15,})$"
    );
    is_hash.is_match(text).then(|| text.replace([':', '-', ' '], ""))
}

/// Folded text without the marks in each spelling of this hash.
pub fn with_hash_joined(text: &str, digits: &str) -> String {
    let join =
        |found: &Captures<'_>| hash(&found[0]).filter(|it| it == digits).unwrap_or(found[0].to_owned());
    let runs = regex!(r"(?-u:\b)[0-9a-f]{2}((:[0-9a-f]{2}){15,}|(-[0-9a-f]{2}){15,})(?-u:\b)");
    let bytes = Vec::from_iter(digits.as_bytes().chunks(2).map(String::from_utf8_lossy));
    let (text, spaced) = (runs.replace_all(text, join), bytes.join(" "));
    // Unlike a mark, a space ends a word, so more bytes may stand beside these.
    let stands_at = |&at: &usize| {
        text[at..].starts_with(&spaced)
            && !text[..at].ends_with(|it: char| it.is_ascii_alphanumeric())
            && !text[at + spaced.len()..].starts_with(|it: char| it.is_ascii_alphanumeric())
    };
    match text.char_indices().map(|(at, _)| at).find(stands_at) {
        Some(at) => [&text[..at], digits, &text[at + spaced.len()..]].concat(),
        None => text.into(),
    }
}

/// The address of a whole value that has brackets, a port or both.
pub fn host(text: &str) -> Option<&str> {
    let found = regex!(r"^(?:\[(.+)\](?:[:.#][0-9]{1,5})?|(.+)[:.#][0-9]{1,5})$").captures(text)?;
    let host = found.get(1).or(found.get(2))?.as_str();
    address::find_all(text).contains(&address::parse(host)?).then_some(host)
}

/// The dotted end of an IPv4 address that is spelt as IPv6.
pub fn mapped(text: &str) -> Option<&str> {
    let (_, dotted) = text.rsplit_once(':')?;
    (address::parse(dotted)? == address::parse(text)?).then_some(dotted)
}
