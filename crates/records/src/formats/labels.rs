//! The pairs that a shipper or a relay puts before the line that it carries, such as `site=paris`.

use crate::edition::Edition;
use crate::shape::wrapping::is_origin;
use crate::text::split::split_once;
use crate::time;

/// Parts what stands before the labels at the prefix's end from them.
pub(super) fn split(prefix: &[u8], takes_any_key: bool) -> (&[u8], &[u8]) {
    let is_label = |word: &[u8]| {
        split_once(word, b'=').is_some_and(|(key, value)| {
            let is_key = !key.is_empty()
                && key.iter().all(|byte| byte.is_ascii_alphanumeric() || b"_.-".contains(byte));
            let bare = value.strip_prefix(b"\"").map_or(Some(value), |rest| rest.strip_suffix(b"\""));
            // With a time of its own, it is a program's line and no label.
            bare.is_some_and(|it| {
                !it.is_empty() && !it.contains(&b'"') && time::whole(it, Edition::OF_STRUCTURE).is_none()
            }) && (takes_any_key && is_key || is_origin(key))
        })
    };
    let words = prefix.rsplit(|&byte| byte == b' ').take_while(|word| word.is_empty() || is_label(word));
    let length: usize = words.map(|word| word.len() + 1).sum();
    prefix.split_at((prefix.len() + 1).saturating_sub(length).min(prefix.len()))
}
