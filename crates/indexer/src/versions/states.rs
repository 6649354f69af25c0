//! What has become of the versions that a bucket kept. No listing or notification tells that one has expired, so it is asked for.

use std::sync::OnceLock;

use spoor_catalog::FileEntry;
use spoor_model::Source;
use spoor_store::{OldVersion, ReadError, Reader, object_path};

use crate::node::{Node, Place};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum VersionState {
    Readable,
    /// Denied or archived, which can change.
    Withheld,
    NotKept,
}

/// For one walk over a source's files.
pub struct OldVersions {
    logs: Result<Reader, ReadError>,
    /// A bucket that is away is not waited for again with each file.
    outage: OnceLock<ReadError>,
}

impl OldVersions {
    pub(crate) fn of(node: &Node, source: &Source) -> Self {
        let logs = node.reader(Place::of(source)).map_err(|error| ReadError::Unavailable(error.to_string()));
        Self { logs, outage: OnceLock::new() }
    }

    /// An error if the store does not say.
    pub async fn state_of(&self, entry: &FileEntry) -> Result<VersionState, ReadError> {
        let (logs, version) = (self.logs.as_ref().map_err(Clone::clone)?, &entry.file.version);
        let Some(old) = OldVersion::of(logs, object_path(entry.name()), version) else {
            return Ok(VersionState::NotKept);
        };
        self.outage.get().cloned().map_or(Ok(()), Err)?;
        match old.range(0..1).await {
            Ok(_) => Ok(VersionState::Readable),
            // A bucket without versions refuses too.
            Err(ReadError::Denied(_)) if version.id.is_none() => Ok(VersionState::NotKept),
            Err(ReadError::Denied(_) | ReadError::Archived) => Ok(VersionState::Withheld),
            Err(ReadError::Missing | ReadError::Changed) => Ok(VersionState::NotKept),
            Err(error @ ReadError::Unavailable(_)) => Err(self.outage.get_or_init(|| error).clone()),
        }
    }
}
