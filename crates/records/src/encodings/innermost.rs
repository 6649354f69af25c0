//! Takes all layers off at once, for a text that has too many to take off one by one.
//!
//! Going from right to left, what follows a place is already decoded. So an escape that decoding reveals starts right
//! there, and each step shortens the text or passes a byte.

use super::{backslash, marks, percent};

/// Of the encodings that a layer lengthens only by a few bytes: percent, entities and backslashes.
pub(super) fn decode(text: &[u8]) -> Vec<u8> {
    // What is still to be decoded lies before `unread`, and the rest from `done` on.
    let (mut bytes, mut unread, mut done) = (text.to_vec(), text.len(), text.len());
    let mut meaning = Vec::new();
    while unread > 0 {
        (unread, done) = (unread - 1, done - 1);
        let first = bytes[unread];
        bytes[done] = first;
        meaning.clear();
        let Some(length) = escape(&bytes[done..], &mut meaning).filter(|&length| meaning.len() < length)
        else {
            continue;
        };
        done += length;
        // Each layer of quoting doubles an escape's backslash.
        while first == b'\\' && bytes[..unread].ends_with(b"\\") {
            unread -= 1;
        }
        bytes[unread..][..meaning.len()].copy_from_slice(&meaning);
        unread += meaning.len();
    }
    bytes.split_off(done)
}

fn escape(text: &[u8], meaning: &mut Vec<u8>) -> Option<usize> {
    match text[0] {
        b'%' => percent::decode(text, 0, meaning),
        b'&' => marks::entity(text).map(|(bytes, length)| {
            meaning.extend_from_slice(&bytes);
            length
        }),
        b'\\' => backslash::decode_code(text, meaning),
        _ => None,
    }
}
