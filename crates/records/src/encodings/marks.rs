//! Encodings that plainly mark themselves: colour codes, HTML's entities, rsyslog's `#011`, and DNS names as
//! Windows logs them. Each function is given the text from the mark on, and says how much of it that took.

use std::borrow::Cow;

use memchr::memchr;

use crate::text::escapes::hex;

pub(crate) const COLOUR_ESCAPE: u8 = 0x1b;

pub(super) fn colour_length(text: &[u8]) -> usize {
    match text {
        // As `cat -v` and some syslog daemons show the escape.
        [b'^', sequence @ ..] => Some(colour_length(sequence) + 1).filter(|&length| length > 2).unwrap_or(0),
        [_, b'[', sequence @ ..] => {
            let parameters = sequence.iter().take_while(|byte| matches!(byte, b'0'..=b'?')).count();
            if sequence.get(parameters).is_some_and(u8::is_ascii_alphabetic) { parameters + 3 } else { 1 }
        }
        // `tput sgr0` also resets the character set.
        [_, b'(', b'B', ..] => 3,
        _ => 1,
    }
}

/// Appends the line without its colour codes.
pub(crate) fn strip_colours(mut line: &[u8], out: &mut Vec<u8>) {
    while let Some(position) = memchr(COLOUR_ESCAPE, line) {
        out.extend_from_slice(&line[..position]);
        line = &line[position + colour_length(&line[position..])..];
    }
    out.extend_from_slice(line);
}

/// How many of these bytes could stand between an entity's ampersand and its semicolon.
pub(super) fn entity_name_length<'a>(text: impl IntoIterator<Item = &'a u8>) -> usize {
    let longest = htmlize::ENTITY_MAX_LENGTH;
    text.into_iter().take(longest).take_while(|&&byte| byte.is_ascii_alphanumeric() || byte == b'#').count()
}

/// Only with its semicolon, since `&copy=1` is a part of a URL.
pub(super) fn entity(text: &[u8]) -> Option<(Cow<'static, [u8]>, usize)> {
    let entity = text.get(..entity_name_length(&text[1..]) + 2).filter(|entity| entity.ends_with(b";"))?;
    let meaning = match entity {
        // Whoever seeks the phrase types a plain space.
        b"&nbsp;" => Cow::Borrowed(&b" "[..]),
        [_, b'#', ..] if entity.len() <= "&#x0010FFFF;".len() => {
            quick_xml::escape::unescape(str::from_utf8(entity).ok()?).ok()?.into_owned().into_bytes().into()
        }
        _ => Cow::Borrowed(*htmlize::ENTITIES.get(entity)?),
    };
    Some((meaning, entity.len()))
}

/// rsyslog's `#012` for a control character, or HAProxy's `#22` for one of five marks, and its length. Only tabs and
/// line ends may stand before a number that is no address, since `#02345` is likelier a ticket's.
pub(super) fn hash_escape(text: &[u8]) -> Option<(u8, usize)> {
    let (byte, length) = match *text {
        [_, b'0', high @ b'0'..=b'3', low @ b'0'..=b'7', ..] => ((high & 7) << 3 | low & 7, 4),
        [_, b'2', b'2' | b'3', ..] | [_, b'7', b'B'..=b'D', ..] => (hex(&text[1..3])? as u8, 3),
        _ => return None,
    };
    let after = &text[length..];
    let digits = after.iter().take(4).take_while(|byte| byte.is_ascii_digit()).count();
    let is_address = digits < 4 && matches!(after[digits..], [b'.', b'0'..=b'9', ..]);
    (digits == 0 || is_address || b"\t\n\r".contains(&byte)).then_some((byte, length))
}

/// `(7)` gives 7, and the text after it.
fn label_length(text: &[u8]) -> Option<(usize, &[u8])> {
    match text {
        [b'(', units @ b'0'..=b'9', b')', rest @ ..] => Some((usize::from(units & 15), rest)),
        [b'(', tens @ b'1'..=b'6', units @ b'0'..=b'9', b')', rest @ ..] => {
            Some((usize::from(tens & 15) * 10 + usize::from(units & 15), rest))
        }
        _ => None,
    }
}

pub(super) fn may_start_dns_name(text: &[u8]) -> bool {
    label_length(text).is_some_and(|(length, rest)| length > 0 && rest.first().is_some_and(|&it| it > b' '))
}

/// `(3)www[C00C](7)example(0)`. The part in brackets says where in the packet the rest of the name was.
pub(super) fn dns_name(text: &[u8], out: &mut Vec<u8>) -> Option<usize> {
    const LONGEST_NAME: usize = 255;
    let (mut rest, start) = (text, out.len());
    loop {
        let (length, after) = label_length(rest)?;
        let label;
        (label, rest) = after.split_at_checked(length)?;
        if length == 0 {
            out.pop();
            return Some(text.len() - rest.len());
        }
        if out.len() - start + length >= LONGEST_NAME {
            return None;
        }
        out.extend_from_slice(label);
        out.push(b'.');
        if let [b'[', _, _, _, _, b']', after @ ..] = rest {
            rest = after;
        }
    }
}
