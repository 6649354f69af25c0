//! Where a source's files are read from.

use std::path::Path;
use std::sync::Arc;

use spoor_store::{Location, OldVersion, OpenError, Reader};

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
}

impl Origin {
    /// Whether a read shows that the file has this text now.
    pub fn is_current(&self) -> bool {
        matches!(self, Self::Bucket(_) | Self::Directory(_))
    }

    pub fn of(node: &Node, place: Place) -> Result<Self, OpenError> {
        // Also for a directory, where it shows that this node has it.
        let reader = node.reader(place)?;
        Ok(match Location::parse(place.url)? {
            Location::S3 { .. } => Self::Bucket(reader),
            Location::Directory(root) => Self::Directory(root.into()),
        })
    }
}
