//! Links as Proofpoint's URL Defense rewrites them. Safe Links and most others need only percent-decoding.
//!
//! The wrapper's path is left out of the reading, so that the link is not taken for a wrapped one again.

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use memchr::memmem;

use crate::edition::{Change, Edition};

/// What follows the first letter of the wrapper's host name.
pub(super) const SIGN: &[u8] = b"rldefense";

/// `text` starts with the sign. Says how much of it the link took.
pub(super) fn decode(text: &[u8], edition: Edition, out: &mut Vec<u8>) -> Option<usize> {
    const LONGEST_HOST: usize = "urldefense.proofpoint.com/".len();
    let (host, path) = text.split_at(text.iter().take(LONGEST_HOST).position(|&byte| byte == b'/')?);
    out.extend_from_slice(host);
    out.push(b' ');
    let rest = match (path.strip_prefix(b"/v2/url?u="), path.strip_prefix(b"/v3/__")) {
        (Some(link), _) => second_version(link, out),
        (_, Some(link)) => third_version(link, edition, out),
        _ => return None,
    };
    out.push(b' ');
    Some(text.len() - rest.len())
}

fn split_where(text: &[u8], ends: impl Fn(u8) -> bool) -> (&[u8], &[u8]) {
    text.split_at(text.iter().position(|&byte| ends(byte)).unwrap_or(text.len()))
}

/// Percent-encoding with `-` for `%` and `_` for `/`.
fn second_version<'a>(text: &'a [u8], out: &mut Vec<u8>) -> &'a [u8] {
    let (link, rest) = split_where(text, |byte| !byte.is_ascii_alphanumeric() && !b"-_.".contains(&byte));
    out.extend(link.iter().map(|&byte| match byte {
        b'-' => b'%',
        b'_' => b'/',
        _ => byte,
    }));
    rest
}

/// `LINK__;BASE64!`: each `*` in the link stands for the next character of the Base64, and `**A` for the next two,
/// `**B` for three, and so on. A link that was cut short keeps its stars.
fn third_version<'a>(text: &'a [u8], edition: Edition, out: &mut Vec<u8>) -> &'a [u8] {
    const RUN_LENGTHS: &[u8] = b"ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_";
    // A wrapper that starts before any has ended lies inside this one.
    let mut has_ended = false;
    let is_past = |&at: &usize| {
        has_ended |= edition.has(Change::EndsOfWrappedLinks) && text[at..].starts_with(b"__;");
        text[at] <= b' ' || b"\"<>".contains(&text[at]) || has_ended && text[at..].starts_with(SIGN)
    };
    let (word, rest) = text.split_at((0..text.len()).find(is_past).unwrap_or(text.len()));
    let (mut link, tail) =
        memmem::rfind(word, b"__;").map_or((word, &[][..]), |at| (&word[..at], &word[at + 3..]));
    let (digits, after) = split_where(tail, |byte| !RUN_LENGTHS.contains(&byte));
    let mut taken_out = URL_SAFE_NO_PAD.decode(digits).unwrap_or_default().into_iter().peekable();
    while let [byte, others @ ..] = link {
        let run = match link {
            [b'*', b'*', length, ..] => RUN_LENGTHS.iter().position(|digit| digit == length),
            _ => None,
        };
        link = others;
        if *byte != b'*' || taken_out.peek().is_none() {
            out.push(*byte);
        } else if let Some(length) = run {
            out.extend(taken_out.by_ref().take(length + 2));
            link = &link[2..];
        } else {
            out.extend(taken_out.next());
            out.extend(std::iter::from_fn(|| taken_out.next_if(|byte| matches!(byte, 0x80..0xc0))));
        }
    }
    &text[text.len() - rest.len() - after.len()..]
}
