//! The prints that a large merge sets apart, in objects of their own. No search reads those.

use spoor_model::{ObjectId, SegmentMeta};

use crate::table::Layout;

/// Those objects, and their bytes. There are none if the layout does not decode.
pub fn prints_apart(meta: &SegmentMeta) -> (Vec<ObjectId>, u64) {
    Layout::decode(meta).map(|layout| layout.prints_apart(meta)).unwrap_or_default()
}
