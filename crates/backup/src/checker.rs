//! Checks segments and blobs before their first copy, so that damage shows while the logs or an older backup can mend it.

use std::sync::Arc;

use bytes::Bytes;
use spoor_model::{ObjectId, ObjectKind, SegmentMeta};
use spoor_segment::{SegmentError, SegmentReader};
use spoor_store::{Path, ReadError};
use tokio::sync::Semaphore;

use crate::Error;
use crate::copier::Copier;

/// Each holds about 8 MiB.
const SEGMENTS_AT_ONCE: usize = 32;

/// Whether a blob fails its checksum, given the name and value of the register that names it. Only its writer knows.
pub type BlobIsCorrupt = fn(register: &str, value: &[u8], blob: ObjectId, bytes: &[u8]) -> bool;

/// What is checked as one.
#[derive(Clone)]
pub(crate) enum Item {
    Segment(Arc<SegmentMeta>),
    Blob { register: String, value: Bytes, id: ObjectId },
}

impl Item {
    pub fn keys(&self) -> Vec<Path> {
        match self {
            Self::Segment(meta) => meta.objects.iter().map(|id| id.key(ObjectKind::Segment).into()).collect(),
            Self::Blob { id, .. } => vec![id.key(ObjectKind::Blob).into()],
        }
    }
}

pub(crate) enum Checked {
    /// But for what the index lacks.
    Copied(Vec<Path>),
    Corrupt(Vec<Path>),
}

pub(crate) struct Checker<'a> {
    copier: &'a Copier,
    blob_is_corrupt: BlobIsCorrupt,
    turns: Semaphore,
}

impl<'a> Checker<'a> {
    pub fn new(copier: &'a Copier, blob_is_corrupt: BlobIsCorrupt) -> Self {
        Self { copier, blob_is_corrupt, turns: Semaphore::new(SEGMENTS_AT_ONCE) }
    }

    /// Copies these of the item's keys, unless it is corrupt.
    pub async fn copy_if_sound(&self, item: Item, keys: Vec<Path>) -> Result<Checked, Error> {
        match self.attempt(item.clone(), keys.clone()).await? {
            // It may have been a bad read.
            Checked::Corrupt(_) => self.attempt(item, keys).await,
            copied => Ok(copied),
        }
    }

    async fn attempt(&self, item: Item, mut keys: Vec<Path>) -> Result<Checked, Error> {
        let corrupt = Checked::Corrupt(item.keys());
        match item {
            Item::Segment(meta) => {
                if self.segment_is_corrupt(&meta).await? {
                    return Ok(corrupt);
                }
                let missing = self.copier.copy_all(keys.clone()).await?;
                keys.retain(|key| !missing.contains(key));
            }
            Item::Blob { register, value, id } => {
                let Some(object) = self.copier.read(&keys[0]).await? else {
                    return Ok(Checked::Copied(Vec::new()));
                };
                let (is_corrupt, bytes) = (self.blob_is_corrupt, object.bytes.clone());
                let check = tokio::task::spawn_blocking(move || is_corrupt(&register, &value, id, &bytes));
                if check.await.map_err(|error| Error::cannot("check", &keys[0], error))? {
                    return Ok(corrupt);
                }
                self.copier.write(&keys[0], object).await?;
            }
        }
        Ok(Checked::Copied(keys))
    }

    async fn segment_is_corrupt(&self, meta: &SegmentMeta) -> Result<bool, Error> {
        // A layout that this release cannot read says nothing against the objects.
        let Ok(segment) = SegmentReader::new(self.copier.origin().clone(), meta) else { return Ok(false) };
        let _turn = self.turns.acquire().await;
        match segment.verify().await {
            Ok(()) | Err(SegmentError::Read(ReadError::Missing)) => Ok(false),
            Err(SegmentError::Corrupt { .. }) => Ok(true),
            Err(error) => Err(Error::cannot("check segment", meta.id, error)),
        }
    }
}
