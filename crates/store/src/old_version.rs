//! Reads an object that has been overwritten or deleted, from a bucket that keeps versions.
//!
//! That takes a permission which a role may lack, and says nothing of what the key holds now. So callers try the current
//! object first. journal/object-versions.md has the other designs.

use std::ops::Range;

use bytes::Bytes;
use object_store::GetOptions;
use spoor_model::FileVersion;

use crate::{Path, ReadError, Reader};

#[derive(Clone)]
pub struct OldVersion {
    reader: Reader,
    path: Path,
    id: String,
    if_match: Option<String>,
}

impl OldVersion {
    /// `None` if there is no ID to ask by. It makes no request.
    pub fn of(reader: &Reader, path: Path, version: &FileVersion) -> Option<Self> {
        let before_versioning = reader.abilities().id_before_versioning;
        let id = version.id.as_ref().map(|id| &*id.0).or(before_versioning)?;
        // Each object that is written while versioning is off gets that same ID.
        let if_match = (Some(id) == before_versioning).then(|| version.etag.text().into());
        Some(Self { reader: reader.clone(), path, id: id.into(), if_match })
    }

    /// For a caller that checks the bytes itself. The same ones may have had a later ETag.
    pub fn under_any_tag(self) -> Self {
        Self { if_match: None, ..self }
    }

    /// All the bytes in `range`, which must not be empty.
    pub async fn range(&self, range: Range<u64>) -> Result<Bytes, ReadError> {
        let wanted = range.end - range.start;
        let options = GetOptions {
            range: Some(range.into()),
            version: Some(self.id.clone()),
            if_match: self.if_match.clone(),
            ..Default::default()
        };
        let bytes = self.reader.read(&self.path, options, wanted).await?.bytes;
        if bytes.len() as u64 == wanted { Ok(bytes) } else { Err(ReadError::Changed) }
    }

    /// False if it has expired, is archived, or may not be read. An error if the store does not say.
    pub async fn can_be_read(&self) -> Result<bool, ReadError> {
        match self.range(0..1).await {
            Err(error @ ReadError::Unavailable(_)) => Err(error),
            read => Ok(read.is_ok()),
        }
    }
}
