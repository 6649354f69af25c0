//! A value that is logged in two fields, such as a URL's path and query, put together again.

use spoor_records::{FieldPath, Record};

use super::has_text;

/// Each field has one value. This leaves room for its readings, and bounds the work on arrays.
const TEXTS_MAX: usize = 16;

/// Each text of the second field, written or decoded, alone and after each of the first.
pub(super) fn joined<'a>(
    record: &'a Record<'_>,
    first: &'a FieldPath,
    mark: Option<u8>,
    second: &'a FieldPath,
) -> impl Iterator<Item = Vec<u8>> {
    let texts = move |field| {
        let written = record.get(field).filter(has_text).map(|value| value.bytes);
        written.chain(record.decoded(field)).take(TEXTS_MAX)
    };
    let seconds = move || texts(second).filter(move |text| mark.is_some() || text.starts_with(b"/"));
    let after = move |first| seconds().map(move |second| [first, mark.as_slice(), second].concat());
    texts(second).map(<[u8]>::to_vec).chain(texts(first).flat_map(after))
}
