//! The other indicators that an entry may stand for.

use std::sync::LazyLock;

use percent_encoding::percent_decode_str;
use regex::Regex;

use super::Indicator;
use super::doubts::DoubtKind;
use super::entry::{is_hex, is_verbatim, refang};
use super::hosts::regex;
use super::respellings::respelled_entry;
use super::spot::HASH_DIGITS;
use crate::text::find_addresses;

pub(super) fn variants(entry: &Indicator) -> Vec<(String, DoubtKind)> {
    let text = || refang(&entry.text);
    let parts = match entry.target.kind() {
        "address" if entry.text.contains(':') => return other_addresses(&text(), entry),
        "url" => parts_of_url(&text()),
        "text"
            if !is_verbatim(&entry.text)
                && let Some(usual) = respelled_entry(&entry.text) =>
        {
            return vec![(usual, DoubtKind::Respelled)];
        }
        _ => Vec::new(),
    };
    let is_marked_up = !is_verbatim(&entry.text) && entry.target.kind() != "hash";
    let plain = if is_marked_up { without_markup(&text()) } else { Vec::new() };
    parts.into_iter().chain(plain).map(|part| (part, DoubtKind::Wrapped)).collect()
}

/// What is left if its backslashes are escapes, if its quotes enclose values, or if it is a path with a placeholder.
fn without_markup(text: &str) -> Vec<String> {
    static MARKUP: LazyLock<[Regex; 3]> = LazyLock::new(|| {
        [
            r"\\([[:punct:]])",
            r#""([^"]+)(?:"|$)|'([^']+)'"#,
            r"^.*(?:%\w+%|<[\w -]+>|\{\w+\}|\$[\w:]+|~)[\\/](.+)",
        ]
        .map(regex)
    });
    if !text.contains(['\\', '"', '\'', '/']) {
        return Vec::new();
    }
    let [escape, quoted, after_placeholder] = &*MARKUP;
    let unescaped = Some(escape.replace_all(text, "$1").into_owned()).filter(|it| it != text);
    // In a path as it is logged, most backslashes escape nothing.
    let unescaped = unescaped.filter(|_| !escape.replace_all(text, "").contains('\\'));
    let values = quoted.captures_iter(text).take_while(|_| text.starts_with(['[', '{', '(', '=']));
    let parts = values.chain(after_placeholder.captures(text).filter(|_| !text.contains("://")));
    parts
        .filter_map(|it| Some(it.iter().skip(1).flatten().next()?.as_str().to_owned()))
        .chain(unescaped)
        .collect()
}

/// None if markup has escaped none.
pub fn with_plain_ampersands(text: &str) -> Option<String> {
    static ESCAPE: LazyLock<Regex> = LazyLock::new(|| regex("&(?:(?:amp|#0*38|#x26);)+"));
    ESCAPE.is_match(text).then(|| ESCAPE.replace_all(text, "&").into_owned())
}

/// Its last group may be a port, and its label may end in its first group, as in `Server-2001:db8::1`.
fn other_addresses(text: &str, entry: &Indicator) -> Vec<(String, DoubtKind)> {
    let mut addresses = Vec::new();
    find_addresses(text.as_bytes(), |found| {
        if found.has_short_port && !found.follows_a_name && !text[..found.span.start].ends_with('[') {
            addresses.push((text[found.span].to_owned(), DoubtKind::BeforePort));
        } else if !found.is_second_reading()
            && Indicator::parse(&text[found.span.clone()]).is_ok_and(|it| it.target != entry.target)
        {
            addresses.push((text[found.span].to_owned(), DoubtKind::Wrapped));
        }
    });
    addresses
}

/// What comes before a placeholder, a chat's label, the next cell, a filter's options or a word with a wildcard, the URL
/// that a mail gateway wrapped, and the hash that a page is about.
fn parts_of_url(url: &str) -> Vec<String> {
    static PARTS: LazyLock<[Regex; 5]> = LazyLock::new(|| {
        [
            r"^([^,;^]*)[,;^]",
            r"^(.*[^\pL\pN*])[\pL\pN]+\*+$",
            r"^([^|?]*/)[^/|?]*(?:\{[A-Za-z_]+\}|\[[A-Za-z_]+\]|\[[^/]*\]\{)|^([^|]*)\|",
            r"(?i-u)(?:safelinks|urldefense|web\.archive\.org|google\.com/url)[ -~]*?(https?(?::|%3a)[!-%'-~]*?)(?:&|__;|$)",
            r"(?i-u)/(?:file|files|sample|samples|hash|analysis)/([0-9a-f]{32,})\b",
        ]
        .map(regex)
    });
    let found = PARTS.iter().filter_map(|part| part.captures(url)?.iter().skip(1).flatten().next());
    found.map(|it| percent_decode_str(it.as_str()).decode_utf8_lossy().into_owned()).collect()
}

/// Joins a hash that a narrow column has broken in two.
#[derive(Default)]
pub(super) struct BrokenHashes {
    last_word: String,
}

impl BrokenHashes {
    /// To be given each word of the list in turn.
    pub fn ending_with(&mut self, word: &str) -> Option<String> {
        let are_whole = [word, &self.last_word].iter().all(|it| HASH_DIGITS.contains(&it.len()));
        let is_part = word.len() < 128 && is_hex(word);
        let is_hash =
            self.last_word.len() >= 16 && HASH_DIGITS.contains(&(self.last_word.len() + word.len()));
        let hash = (is_part && is_hash && !are_whole).then(|| [&self.last_word, word].concat());
        self.last_word.replace_range(.., if is_part { word } else { "" });
        hash
    }
}
