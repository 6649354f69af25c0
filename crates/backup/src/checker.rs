//! Checks copies against their own checksums. It reads the copy, so it catches a corrupt origin, a bad read, and damage to
//! what was there before.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use spoor_catalog::Snapshot;
use spoor_model::{ObjectId, ObjectKind, SegmentMeta};
use spoor_segment::{SegmentError, SegmentReader};
use spoor_store::{Path, ReadError, Reader};

use crate::Error;
use crate::copier::Copier;

/// A segment's check holds about 8 MiB.
const ITEMS_AT_ONCE: usize = 32;

/// Whether bytes are corrupt, which only the crate that writes them knows.
#[derive(Clone, Copy)]
pub struct Checks {
    /// It is given the name and value of the register that names the blob.
    pub blob_is_corrupt: fn(&str, &[u8], &[u8]) -> bool,
    pub batch_is_corrupt: fn(&[u8]) -> bool,
}

/// What is checked as one.
#[derive(Clone)]
pub(crate) enum Item {
    Segment(Arc<SegmentMeta>),
    Blob { register: String, value: Bytes, id: ObjectId },
    Alerts(ObjectId),
}

impl Item {
    pub fn blobs(snapshot: &Snapshot, mut blobs: BTreeSet<ObjectId>) -> Vec<Self> {
        let mut items = Vec::new();
        for (name, register) in snapshot.registers("") {
            let item = |&id| Self::Blob { register: name.to_owned(), value: register.value.clone(), id };
            items.extend(register.blobs.iter().filter(|id| blobs.remove(id)).map(item));
        }
        items
    }

    pub fn id(&self) -> ObjectId {
        match self {
            Self::Segment(meta) => meta.id,
            Self::Blob { id, .. } | Self::Alerts(id) => *id,
        }
    }

    pub fn keys(&self) -> Vec<Path> {
        match self {
            Self::Segment(meta) => meta.objects.iter().map(|id| id.key(ObjectKind::Segment).into()).collect(),
            Self::Blob { id, .. } => vec![id.key(ObjectKind::Blob).into()],
            Self::Alerts(id) => vec![id.key(ObjectKind::Alerts).into()],
        }
    }
}

pub(crate) struct Checker<'a> {
    pub copier: &'a Copier,
    /// Without them, only segments are checked.
    pub checks: Option<Checks>,
}

impl Checker<'_> {
    /// Copies again those whose copy is unsound, if their origin is sound. Gives those that stay unsound.
    pub async fn mend(&self, items: Vec<Item>) -> Result<Vec<Item>, Error> {
        let if_unsound = |item: Item| async move {
            // Twice, since a read may be bad.
            for _ in 0..2 {
                if self.is_sound(&self.copier.copies, &item).await? {
                    return Ok(None);
                }
                if self.is_sound(&self.copier.from, &item).await? {
                    self.copier.copy_all(item.keys()).await?;
                }
            }
            Ok((!self.is_sound(&self.copier.copies, &item).await?).then_some(item))
        };
        let mended = stream::iter(items).map(if_unsound).buffer_unordered(ITEMS_AT_ONCE);
        mended.try_filter_map(|item| std::future::ready(Ok(item))).try_collect().await
    }

    async fn is_sound(&self, place: &Reader, item: &Item) -> Result<bool, Error> {
        if let Item::Segment(meta) = item {
            return is_sound_segment(place, meta).await;
        }
        let Some(checks) = self.checks else { return Ok(true) };
        let (key, item) = (item.keys().remove(0), item.clone());
        let bytes = match place.whole(&key).await {
            Err(ReadError::Missing) => return Ok(false),
            read => read.map_err(|error| Error::cannot("read", &key, error))?,
        };
        let is_sound = move || match item {
            Item::Blob { register, value, .. } => !(checks.blob_is_corrupt)(&register, &value, &bytes),
            _ => !(checks.batch_is_corrupt)(&bytes),
        };
        tokio::task::spawn_blocking(is_sound).await.map_err(|error| Error::cannot("check", &key, error))
    }
}

async fn is_sound_segment(place: &Reader, meta: &SegmentMeta) -> Result<bool, Error> {
    // The layout is in the catalog, so one that this release cannot read says nothing against the objects.
    let Ok(segment) = SegmentReader::new(place.clone(), meta) else { return Ok(true) };
    match segment.verify().await {
        Ok(()) => Ok(true),
        Err(SegmentError::Corrupt { .. } | SegmentError::Read(ReadError::Missing)) => Ok(false),
        Err(error) => Err(Error::cannot("check segment", meta.id, error)),
    }
}
