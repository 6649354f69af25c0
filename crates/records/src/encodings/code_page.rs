//! Bytes that are no UTF-8, which in logs are most often Windows-1252 or its subset Latin-1.

use std::ops::Range;

use encoding_rs::{Encoding, WINDOWS_1252};

/// Where they are, rising.
#[inline]
pub(super) fn strays(text: &[u8]) -> impl Iterator<Item = Range<usize>> {
    let mut from = 0;
    std::iter::from_fn(move || {
        let start = from + Encoding::utf8_valid_up_to(&text[from..]);
        from = start + text[start..].utf8_chunks().next()?.invalid().len();
        Some(start..from)
    })
}

/// What is UTF-8 stays.
pub(crate) fn decode(text: &[u8]) -> Vec<u8> {
    let mut decoded = String::new();
    for chunk in text.utf8_chunks() {
        decoded.extend([chunk.valid(), &WINDOWS_1252.decode_without_bom_handling(chunk.invalid()).0]);
    }
    decoded.into_bytes()
}

/// In Shift JIS, and in GBK or Big5, a character's second byte can be a letter or digit of ASCII, which would join the
/// next word. This gives the text with those bytes blanked, for each of the two ways of pairing that has any.
pub(super) fn without_second_bytes(text: &[u8]) -> impl Iterator<Item = Vec<u8>> {
    const SUBSTITUTE: u8 = 0x1a;
    let first_bytes: [fn(u8) -> bool; 2] = [|it| matches!(it, 0x81..=0x9f | 0xe0..=0xfc), |it| it > 0x80];
    first_bytes.into_iter().filter_map(move |is_first| {
        let mut is_second = false;
        let blank = |&byte: &u8| {
            let is_blanked = is_second && (byte.is_ascii_alphanumeric() || byte == b'_');
            is_second = !is_second && is_first(byte);
            if is_blanked { SUBSTITUTE } else { byte }
        };
        Some(Vec::from_iter(text.iter().map(blank))).filter(|it| it != text)
    })
}
