//! Lets the rests of a sliding export share the list of its alert batches, or their size would grow with the square of its age.
//!
//! A *list* is a row that names some batches, and perhaps an earlier list. Among an entry's batches it stands for them all.

use spoor_model::{ObjectId, Seq};
use xxhash_rust::xxh3::xxh3_64;

use super::rows::{Row, Table};
use crate::codec;

/// No batch is as old, since its source was added first.
const BORN: Seq = 0;
/// Fewer than format 4 cut a rest's batches to, so that an entry with so many is not taken for one of those.
const LENGTH: usize = 32;

pub(crate) fn is_list(object: &ObjectId) -> bool {
    object.born == BORN
}

/// Puts lists in place of most of them, and gives their rows. Entries that start with the same batches get the same lists.
pub(super) fn fold(batches: &mut Vec<ObjectId>) -> Vec<Row> {
    batches.sort_unstable();
    let mut rows = Vec::new();
    for batch in std::mem::take(batches) {
        batches.push(batch);
        if batches.len() == LENGTH {
            let value = codec::encode(batches);
            *batches = vec![ObjectId { born: BORN, random: xxh3_64(&value) }];
            rows.push((Table::AlertLists.object_key(batches[0]), Some(value)));
        }
    }
    rows
}
