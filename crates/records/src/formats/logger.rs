//! What a program's logger writes before each message.

use crate::edition::Edition;
use crate::text::split::{is_number, split_once};
use crate::time;

/// Whether this is only a time, a level, `[tags]` and the logger's name, with none of the message after them.
pub(super) fn is_header(mut rest: &[u8]) -> bool {
    let is_separator = |word: &[u8]| matches!(word, b"-" | b"---" | b"|" | b":");
    let (mut has_time, mut has_level, mut has_name) = (false, false, false);
    loop {
        rest = rest.trim_ascii_start();
        if rest.is_empty() {
            return has_level || !has_name;
        }
        if let Some((tag, after)) = rest.strip_prefix(b"[").and_then(|it| split_once(it, b']')) {
            // A pair's value may be a client's, and so may the bracket that closes it.
            if tag.contains(&b'=') {
                return false;
            }
            has_level |= time::is_level(tag.trim_ascii());
            rest = after;
            continue;
        }
        if !has_time
            && !has_name
            && let Some((_, length)) = time::scan(rest, Edition::OF_STRUCTURE)
        {
            (has_time, rest) = (true, &rest[length..]);
            continue;
        }
        let (word, after) = rest.split_at(memchr::memchr2(b' ', b'\t', rest).unwrap_or(rest.len()));
        let (name, next) = (word.strip_suffix(b":").unwrap_or(word), after.trim_ascii());
        if time::is_level(name) && !has_level {
            has_level = true;
        } else if !(is_separator(word) || is_number(word) && next.starts_with(b"--- ")) {
            if has_name || word.iter().any(|byte| b"\"='{".contains(byte)) {
                return false;
            }
            if has_level {
                // Here a plain word is the message's first.
                let is_class = name.contains(&b'.') || name[1..].iter().any(u8::is_ascii_uppercase);
                return is_class && (is_separator(next) || next.is_empty() && word.ends_with(b":"));
            }
            has_name = true;
        }
        rest = after;
    }
}
