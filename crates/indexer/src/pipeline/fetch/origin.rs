//! Where a source's files are read from.

use std::path::Path;
use std::sync::Arc;

use spoor_model::FileRef;
use spoor_store::{Location, OldVersion, OpenError, Reader, object_path};

use super::index_copy::IndexCopy;
use crate::node::{Node, Place};

/// Where a source's files are read from.
#[derive(Clone)]
pub(crate) enum Origin {
    Bucket(Reader),
    /// Read by the indexing thread itself: going through the runtime costs several times as much as
    /// indexing a small file.
    Directory(Arc<Path>),
    /// For one file, which cannot be fetched.
    Copy(Arc<IndexCopy>),
    /// For one object, which has been overwritten or deleted.
    OldVersion(Arc<OldVersion>),
    /// For a version that was overwritten or deleted before it was read. It is fetched by its ID, and other objects as they are now.
    Skipped(Reader),
}

impl Origin {
    /// Whether a read shows that the file has had this text since its entry was made.
    pub fn is_current(&self) -> bool {
        matches!(self, Self::Bucket(_) | Self::Directory(_) | Self::Skipped(_))
    }

    pub fn of_version(self, file: &FileRef) -> Self {
        let (Self::Skipped(logs), Some(_)) = (&self, &file.version.id) else { return self };
        OldVersion::of(logs, object_path(&file.key), &file.version)
            .map_or(self, |old| Self::OldVersion(old.into()))
    }

    pub fn of(node: &Node, place: Place) -> Result<Self, OpenError> {
        // Also for a directory, where it shows that this node has it.
        let reader = node.reader(place)?;
        Ok(match Location::parse(place.url)? {
            Location::Bucket { .. } => Self::Bucket(reader),
            Location::Directory(root) => Self::Directory(root.into()),
        })
    }
}
