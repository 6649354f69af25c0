//! The keys that say which fields a block has, so that a scan of one field passes over the other blocks.

use spoor_model::BlockInfo;
use spoor_records::is_asides;

use super::collect::BlockSummary;
use crate::terms::numbers::{NAMES_ITS_FIELDS, presence_key};

/// For the table of numbers. There are none if its fields are not known, and a summary passes over those of asides.
pub fn presence_keys<'a>(
    info: &BlockInfo,
    summary: Option<&'a BlockSummary>,
) -> impl Iterator<Item = u64> + use<'a> {
    let keys = |it: &'a BlockSummary| {
        it.fields.iter().map(|field| presence_key(&field.name)).chain([NAMES_ITS_FIELDS])
    };
    summary.filter(|_| !is_asides(info)).into_iter().flat_map(keys)
}
