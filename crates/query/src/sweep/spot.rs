//! Finds indicators inside any text, whatever touches them. What the reading of a list leaves over goes through here.

use std::sync::LazyLock;

use regex::{Captures, Regex};

use super::disguises::undisguised;
use super::entry::{has_shape, is_aws_key, is_hex, refang};
use super::hosts::{has_usual_ending, host, regex};
use crate::text::{find_addresses, is_word_char};

/// What hosts files send names to.
pub const SINKS: [&str; 4] = ["0.0.0.0", "127.0.0.1", "::1", "::"];
pub(super) const HASH_DIGITS: [usize; 6] = [32, 40, 56, 64, 96, 128];

/// The URLs, names, addresses, hashes and keys of the text, with their fangs restored. True if it has other words too.
pub(super) fn spot(text: &str, mut found: impl FnMut(&str)) -> bool {
    static NAMED: LazyLock<Regex> = LazyLock::new(|| {
        let letters = r"0-9A-Za-zÀ-ÖØ-öø-ɏά-ώА-џ";
        let (label, path) = (format!("[{letters}_-]+"), format!("[{letters}_./?=&%~+:@!$-]*"));
        let agent = r"Mozilla/[0-9.]+(?: ?(?:\([^()]*\)|[A-Za-z]+/[0-9A-Za-z.]+))*";
        let folders = r#"\\[^\s\\",;|]*|(?:^|\s)[~.]?/[^\s",;|/][^\s",;|]*"#;
        let before = format!("[A-Za-z][A-Za-z0-9]*://(?:[{letters}_.:-]+@)?|[{letters}][{letters}_.+-]*@");
        let name = format!(r"[{letters}][{letters}_-]*(?:\.{label})+");
        regex(&format!(
            r"(?<agent>{agent})|(?:\\\\)?(?<it>(?:{before})?{name}(?::[0-9]+)?(?:/{path})?)|{folders}"
        ))
    });
    if text.len() < 8 && !text.contains(['.', ':']) {
        return text.contains(is_word_char);
    }
    let text = undisguised(text);
    let text = refang(&text);
    let rest = NAMED.replace_all(&text, |seen: &Captures<'_>| {
        let Some(it) = seen.name("it") else {
            return if seen.name("agent").is_some() { " ".to_owned() } else { seen[0].to_owned() };
        };
        // It may be a part of a name or a path in another script.
        let starts_late = text[..it.start()].strip_suffix('.').is_some_and(|before| {
            before.ends_with(|c: char| !c.is_ascii() && is_word_char(c)) && !it.as_str().contains("://")
        });
        let ends_early = it.as_str().ends_with(['/', '=']) && text[it.end()..].starts_with(is_word_char);
        let word = it.as_str().trim_end_matches(['.', '_', '-', '?', '!', ':']);
        match indicator_at_start(word) {
            Some(indicator) if !starts_late && !ends_early => {
                if !SINKS.contains(&indicator) {
                    found(indicator);
                }
                format!(" {}", &word[indicator.len()..])
            }
            _ => seen[0].to_owned(),
        }
    });
    // A footnote's number would otherwise join an address, and so would Markdown's italics.
    let ascii = rest.replace(|c: char| !c.is_ascii() || c == '_', " ");
    let mut left = ascii.clone().into_bytes();
    numbers(&ascii, |it| {
        left[it.as_ptr().addr() - ascii.as_ptr().addr()..][..it.len()].fill(b' ');
        if !SINKS.contains(&it) {
            found(it);
        }
    });
    left.iter().any(u8::is_ascii_alphanumeric) || rest.contains(|c: char| !c.is_ascii() && is_word_char(c))
}

pub(super) fn holds_any(text: &str) -> bool {
    let mut any = false;
    spot(text, |_| any = true);
    any
}

/// The word, or the name in `evil.com-C2`.
fn indicator_at_start(word: &str) -> Option<&str> {
    let is_numbers = word.bytes().all(|byte| byte.is_ascii_digit() || byte == b'.');
    if has_shape(word) && (!is_numbers || host(word).is_some()) && super::Indicator::parse(word).is_ok() {
        return Some(word);
    }
    let last_dot = word.rfind('.')?;
    Some(&word[..last_dot + word[last_dot..].find(['-', '_'])?])
        .filter(|it| has_usual_ending(it) && has_shape(it))
}

fn numbers(text: &str, mut found: impl FnMut(&str)) {
    static NUMBER: LazyLock<Regex> = LazyLock::new(|| {
        regex(
            r"(?i-u)[0-9]+(?:\.[0-9]+){3,}(?:/[0-9]+)?|\b[0-9a-f]{2}(?:(?::[0-9a-f]{2}){15,}|(?:-[0-9a-f]{2}){15,}|(?:[:-][0-9a-f]{2}){5})\b|[0-9a-f]{32,}|(?-i:A[KS]IA[0-9A-Z]{16,})",
        )
    });
    for number in NUMBER.find_iter(text).map(|it| it.as_str()) {
        let address = number.split('/').next().unwrap_or(number);
        let readings = match address.matches('.').count() {
            0 if address.contains([':', '-'])
                || HASH_DIGITS.contains(&address.len()) && is_hex(address)
                || is_aws_key(&address.to_ascii_lowercase()) =>
            {
                found(number);
                continue;
            }
            3 => [Some(if host(number).is_some() { number } else { address }), None],
            // The number of a list's item stands before it, or a port after it.
            4 => [number.split_once('.').map(|it| it.1), address.rsplit_once('.').map(|it| it.0)],
            _ => continue,
        };
        readings.into_iter().flatten().filter(|it| host(it).is_some()).for_each(&mut found);
    }
    find_addresses(text.as_bytes(), |seen| {
        let length = text[seen.span.end..]
            .strip_prefix('/')
            .map_or(0, |rest| 1 + rest.bytes().take(3).take_while(u8::is_ascii_digit).count());
        let (address, network) = (&text[seen.span.clone()], &text[seen.span.start..seen.span.end + length]);
        if !seen.is_second_reading()
            && address.contains(':')
            && address.contains(|c: char| c.is_ascii_digit())
        {
            found(if host(network).is_some() { network } else { address });
        }
    });
}
