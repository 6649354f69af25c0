//! A URL whose path and query are logged apart, put together again.

use spoor_records::{FieldPath, Record};

use super::has_text;

/// A request has one path and one query. This leaves room for their readings, and bounds the work on arrays.
const TEXTS_MAX: usize = 16;

/// Each text of the path, written or decoded, with each of the query.
pub(super) fn joined<'a>(
    record: &'a Record<'_>,
    path: &'a FieldPath,
    query: &'a FieldPath,
) -> impl Iterator<Item = Vec<u8>> {
    let texts = move |field| {
        let written = record.get(field).filter(has_text).map(|value| value.bytes);
        written.chain(record.decoded(field)).take(TEXTS_MAX)
    };
    texts(path).flat_map(move |path| texts(query).map(move |query| [path, b"?", query].concat()))
}
