//! The text of a list, as shells write it.

use std::sync::LazyLock;

use regex::Regex;

use super::hosts::regex;
use super::spot::holds_any;

/// From UTF-8, or from UTF-16 after its byte-order mark.
pub fn list_text(file: &[u8]) -> String {
    match file {
        [0xff, 0xfe, rest @ ..] => utf16(rest, u16::from_le_bytes),
        [0xfe, 0xff, rest @ ..] => utf16(rest, u16::from_be_bytes),
        [0xef, 0xbb, 0xbf, rest @ ..] | rest => String::from_utf8_lossy(rest).into_owned(),
    }
}

/// PowerShell starts a file in UTF-16, and other shells append lines of single bytes to it.
fn utf16(mut rest: &[u8], unit: fn([u8; 2]) -> u16) -> String {
    let mut units = Vec::new();
    while !rest.is_empty() {
        // U+0A0D is no character.
        let may_change = units.last().is_none_or(|last| *last < 0x80)
            || rest.starts_with(b"\r\n") && unit(*b"\r\n") == 0x0a0d;
        if may_change && let Some(length) = appended_bytes(rest) {
            units.extend(String::from_utf8_lossy(&rest[..length]).encode_utf16());
            rest = &rest[length..];
        } else if let Some((pair, after)) = rest.split_first_chunk() {
            units.push(unit(*pair));
            rest = after;
        } else {
            break;
        }
    }
    String::from_utf16_lossy(&units)
}

/// The length of the lines of ASCII at the start. Chinese letters may be such bytes too, but end no file or line so.
fn appended_bytes(text: &[u8]) -> Option<usize> {
    // Up to the end of the file, they may be any UTF-8. A few Chinese letters may spell `N.Y`, but never half a unit.
    if !text.contains(&0)
        && let Ok(all) = str::from_utf8(text)
        && all.len() > 6
        && (all.len() % 2 == 1 || holds_any(all))
    {
        return Some(text.len());
    }
    let is_text = |byte: &&u8| byte.is_ascii_graphic() || byte.is_ascii_whitespace();
    let run = &text[..text.iter().take_while(is_text).count()];
    match run.len() == text.len() && run.ends_with(b"\n") {
        true => Some(run.len()),
        false => memchr::memmem::rfind(run, b"\r\n").map(|end| end + 2),
    }
}

/// With one kind of line end, also at the end, and without the marks of joined files or the codes of `grep --color`.
pub(super) fn plain_lines(text: &str) -> String {
    static NOISE: LazyLock<Regex> = LazyLock::new(|| regex(r"(?mR)\x1b\[[0-9;:]*[mK]|^\u{feff}"));
    static LINE_END: LazyLock<Regex> = LazyLock::new(|| regex(r"\r*\n|\r"));
    // Such as the Ctrl-Z of `copy` or a page's form feed. A tab parts cells, and a NUL shows that this is no text.
    let is_mark = |c: char| c.is_control() && !matches!(c, '\t' | '\0');
    LINE_END.split(&NOISE.replace_all(text, "")).flat_map(|line| [line.trim_matches(is_mark), "\n"]).collect()
}
