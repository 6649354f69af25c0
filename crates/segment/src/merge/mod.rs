//! Joins segments. The output's blocks are those of its inputs, one input after another, so a merged list
//! is its inputs' lists end to end and any range of keys can be merged without the others.

mod blocks;
mod extract;
mod new_owners;
mod plan;
mod postings;
mod renumber;
mod summaries;
mod tournament;

pub use extract::extract_files;
pub use plan::{MAX_BLOCKS, MergeInput, MergePlan};
use spoor_model::ObjectKind;
use spoor_store::{Store, object_path, put_immutable};

use self::renumber::Renumbering;
use crate::SegmentError;
use crate::table::Tables;

struct OpenInput {
    tables: Tables,
    renumbering: Renumbering,
}

async fn upload(
    store: &Store,
    objects: Vec<(spoor_model::ObjectId, bytes::Bytes)>,
) -> Result<(), SegmentError> {
    for (id, bytes) in objects {
        let path = object_path(&id.key(ObjectKind::Segment));
        put_immutable(store, &path, bytes).await.map_err(|error| SegmentError::Write(error.to_string()))?;
    }
    Ok(())
}
