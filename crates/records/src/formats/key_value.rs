//! `key=value` pairs: a format of its own (logfmt, many firewalls), and a part of many other lines.

use super::LineFormat;
use super::escapes::add_unescaped;
use super::split::{find_near, is_escaped};
use crate::fields::Fields;
use crate::time;

pub(super) const FORMAT: LineFormat = LineFormat { name: "key-value", parse };

/// The line must start with a pair, or with a time and then a pair.
fn parse(line: &[u8], fields: &mut Fields<'_>) -> Option<()> {
    let text = line[time::scan(line).map_or(0, |(_, length)| length)..].trim_ascii_start();
    starts_with_key(text).then(|| add_pairs(text, fields))
}

#[derive(Clone, Copy)]
pub(super) struct PairValue<'a> {
    pub bytes: &'a [u8],
    may_have_escapes: bool,
}

impl PairValue<'_> {
    #[inline]
    pub fn add_to(self, fields: &mut Fields<'_>, key: &[u8]) {
        let escape =
            |after: &[u8]| after.first().filter(|byte| matches!(byte, b'"' | b'\\')).map(|&byte| (byte, 1));
        if self.may_have_escapes {
            add_unescaped(fields, key, self.bytes, escape)
        } else {
            fields.add(key, self.bytes)
        }
    }
}

pub(super) fn add_pairs(text: &[u8], fields: &mut Fields<'_>) {
    each_pair(text, |key, value| value.add_to(fields, key));
}

/// Auditd parts its translated fields from the rest with this.
const GROUP_SEPARATOR: u8 = 0x1d;

const IN_KEY: u8 = 1;
const MAY_PRECEDE_KEY: u8 = 2;
const MAY_END_VALUE: u8 = 4;

const CLASSES: [u8; 256] = {
    let mut classes = [0; 256];
    let mut byte = 0;
    while byte < classes.len() {
        classes[byte] = match byte as u8 {
            b'a'..=b'z' | b'A'..=b'Z' | b'0'..=b'9' | b'_' | b'.' | b'-' | b'@' => IN_KEY,
            b'[' => IN_KEY | MAY_PRECEDE_KEY,
            b']' => IN_KEY | MAY_END_VALUE,
            b' ' | b'\t' | b'\n' | b',' | b';' | b'|' | GROUP_SEPARATOR => MAY_PRECEDE_KEY | MAY_END_VALUE,
            b'(' | b'{' | b'\'' | b'"' => MAY_PRECEDE_KEY,
            b')' => MAY_END_VALUE,
            _ => 0,
        };
        byte += 1;
    }
    classes
};

#[inline]
pub(super) fn each_pair<'a>(mut text: &'a [u8], mut found: impl FnMut(&'a [u8], PairValue<'a>)) {
    let mut starts_word = true;
    while let Some(equals) = find_near(b'=', text) {
        let (before, rest) = (&text[..equals], &text[equals + 1..]);
        let (before, key) =
            before.split_at(equals - before.iter().rev().take_while(|&&byte| is_in_key(byte)).count());
        let (before, key) = if key.starts_with(b"[") { (&b"["[..], &key[1..]) } else { (before, key) };
        // Not the query of a URL, nor the padding of base64.
        let is_apart =
            before.last().map_or(starts_word, |&byte| CLASSES[usize::from(byte)] & MAY_PRECEDE_KEY != 0);
        starts_word = false;
        text = rest;
        if is_apart && starts_well(key) && !rest.starts_with(b"=") {
            let (value, length) = value(rest, before.last().copied());
            found(key, value);
            text = &rest[length..];
        }
    }
}

#[inline]
fn is_in_key(byte: u8) -> bool {
    CLASSES[usize::from(byte)] & IN_KEY != 0
}

#[inline]
fn starts_well(key: &[u8]) -> bool {
    key.first().is_some_and(|&byte| byte.is_ascii_alphabetic() || byte == b'_' || byte == b'@')
}

fn starts_with_key(text: &[u8]) -> bool {
    starts_well(text) && text.iter().find(|&&byte| !is_in_key(byte)) == Some(&b'=')
}

/// Gives the value that `text` starts with, and its length as written. `opener` stands before its key.
#[inline]
fn value(text: &[u8], opener: Option<u8>) -> (PairValue<'_>, usize) {
    if let Some(&quote @ (b'"' | b'\'')) = text.first() {
        let mut ends = memchr::memchr_iter(quote, &text[1..]).map(|offset| offset + 1);
        if let Some(end) = ends.find(|&end| end + 1 == text.len() || !is_escaped(text, end)) {
            return (PairValue { bytes: &text[1..end], may_have_escapes: quote == b'"' }, end + 1);
        }
    }
    let ends_value = |index: usize| match text[index] {
        b' ' | b'\t' | b'\n' | GROUP_SEPARATOR => true,
        b',' | b';' | b'|' => {
            text.get(index + 1).is_none_or(|&next| next == b' ') || starts_with_key(&text[index + 1..])
        }
        b')' => opener == Some(b'('),
        b']' => opener == Some(b'['),
        _ => false,
    };
    let length = (0..text.len())
        .find(|&index| CLASSES[usize::from(text[index])] & MAY_END_VALUE != 0 && ends_value(index))
        .unwrap_or(text.len());
    (PairValue { bytes: &text[..length], may_have_escapes: false }, length)
}
