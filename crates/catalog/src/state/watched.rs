//! What the catalog knows of watched lists: enough to make indexing and hunting share each line between them.

use serde::{Deserialize, Serialize};
use spoor_model::{FileId, ObjectId, Seq, SourceId};

use super::file::FileEntry;
use super::snapshot::Snapshot;

/// A ledger entry as a hunt read it, with the batch that has its new alerts.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HuntedFile {
    pub(crate) source: SourceId,
    pub(crate) key: String,
    pub(crate) id: FileId,
    pub(crate) hunted: Seq,
    pub(crate) batch: ObjectId,
}

impl FileEntry {
    pub fn as_hunted(&self, batch: ObjectId) -> HuntedFile {
        let Self { file, facts, .. } = self;
        HuntedFile {
            source: file.source,
            key: file.key.clone(),
            id: file.id,
            hunted: facts.listed.hunted,
            batch,
        }
    }
}

impl Snapshot {
    /// The register that holds [`Self::list_fence`], in eight bytes with the least first.
    pub const LIST_FENCE: &str = "list-fence";

    /// No file can be published any more that was judged by an earlier version of the watched lists.
    pub fn list_fence(&self) -> Seq {
        let value =
            self.register(Self::LIST_FENCE).and_then(|register| register.value.first_chunk().copied());
        value.map_or(0, Seq::from_le_bytes)
    }
}
