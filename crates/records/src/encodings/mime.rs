//! The encoded words of mail headers (RFC 2047): `=?charset?B?base64?=` and `=?charset?Q?quoted?=`.

use base64::Engine;
use base64::alphabet::STANDARD;
use base64::engine::general_purpose::{GeneralPurpose, NO_PAD};
use encoding_rs::{Encoding, UTF_8};

use crate::edition::{Change, Edition};
use crate::text::escapes::hex;

/// Logs cut long subjects anywhere.
const BASE64: GeneralPurpose = GeneralPurpose::new(&STANDARD, NO_PAD.with_decode_allow_trailing_bits(true));

struct Word<'a> {
    charset: &'a [u8],
    is_base64: bool,
    encoded: &'a [u8],
    after: &'a [u8],
}

fn split_while(text: &[u8], is_in: impl Fn(&u8) -> bool) -> (&[u8], &[u8]) {
    text.split_at(text.iter().take_while(|byte| is_in(byte)).count())
}

impl<'a> Word<'a> {
    fn at(text: &'a [u8]) -> Option<Self> {
        let is_in_name = |byte: &u8| byte.is_ascii_alphanumeric() || b"-_*".contains(byte);
        let (name, rest) = split_while(text.strip_prefix(b"=?")?, is_in_name);
        name.first().filter(|first| first.is_ascii_alphabetic())?;
        let [b'?', kind @ (b'B' | b'b' | b'Q' | b'q'), b'?', rest @ ..] = rest else { return None };
        let is_base64 = kind.eq_ignore_ascii_case(&b'B');
        let (encoded, mut after) = split_while(rest, |byte| match is_base64 {
            true => byte.is_ascii_alphanumeric() || b"+/".contains(byte),
            false => byte.is_ascii_graphic() && *byte != b'?',
        });
        after = split_while(after, |&byte| byte == b'=').1;
        // A language may follow the charset, as in `utf-8*en`.
        let charset = split_while(name, |&byte| byte != b'*').0;
        Some(Self { charset, is_base64, encoded, after: after.strip_prefix(b"?=").unwrap_or(after) })
    }

    fn decode(&self, out: &mut Vec<u8>) -> Option<()> {
        let (start, mut rest) = (out.len(), self.encoded);
        if self.is_base64 {
            BASE64.decode_vec(&rest[..rest.len() - usize::from(rest.len() % 4 == 1)], out).ok()?;
        } else {
            while let [first, after @ ..] = rest {
                let code = after.get(..2).filter(|_| *first == b'=').and_then(hex);
                out.push(code.map_or(if *first == b'_' { b' ' } else { *first }, |code| code as u8));
                rest = &after[if code.is_some() { 2 } else { 0 }..];
            }
        }
        // UTF-8 stays as bytes, since mailers split its characters between words.
        if let Some(charset) = Encoding::for_label_no_replacement(self.charset).filter(|&it| it != UTF_8) {
            let bytes = out.split_off(start);
            out.extend_from_slice(charset.decode_without_bom_handling(&bytes).0.as_bytes());
        }
        Some(())
    }
}

/// Decodes the words in a row that the text starts with, and says how much of it they took. The space between two is
/// no part of the text. Postfix logs a line end there as `?`, and rsyslog as `#012`.
pub(super) fn decode(text: &[u8], edition: Edition, out: &mut Vec<u8>) -> Option<usize> {
    let mut word = Word::at(text)?;
    loop {
        word.decode(out)?;
        let mut rest = word.after;
        loop {
            rest = match rest {
                [b' ' | b'\t' | b'\r' | b'\n' | b'?', rest @ ..] => rest,
                [b'#', b'0', b'1', b'1' | b'2' | b'5', rest @ ..] if edition.has(Change::FoldsInOctal) => {
                    rest
                }
                _ => break,
            };
        }
        match Word::at(rest) {
            Some(next) => word = next,
            None => return Some(text.len() - word.after.len()),
        }
    }
}
