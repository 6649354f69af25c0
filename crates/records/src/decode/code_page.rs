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
