//! What has become of the versions that a bucket kept. No listing or notification tells that one has expired, so it is asked for.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use spoor_catalog::FileEntry;
use spoor_model::Source;
use spoor_store::{OldVersion, ReadError, Reader, object_path};
use tokio::time::timeout;

use crate::node::{Node, SourceLocation};

const PATIENCE: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum VersionState {
    Readable,
    /// Denied or archived, which can change.
    Withheld,
    NotKept,
    /// The bucket does not answer.
    Unknown,
}

/// For one walk over a source's files.
pub struct OldVersions {
    logs: Option<Reader>,
    /// A bucket that is away is not waited for again with each file.
    is_away: AtomicBool,
}

impl OldVersions {
    pub(crate) fn of(node: &Node, source: &Source) -> Self {
        Self { logs: node.reader(SourceLocation::of(source)).ok(), is_away: false.into() }
    }

    pub async fn state_of(&self, entry: &FileEntry) -> VersionState {
        let Some(logs) = &self.logs else { return VersionState::Unknown };
        let Some(old) = OldVersion::of(logs, object_path(entry.name()), &entry.file.version) else {
            return VersionState::NotKept;
        };
        if self.is_away.load(Relaxed) {
            return VersionState::Unknown;
        }
        match timeout(PATIENCE, old.range(0..1)).await {
            Ok(Ok(_)) => VersionState::Readable,
            Ok(Err(ReadError::Denied(_) | ReadError::Archived)) => VersionState::Withheld,
            Ok(Err(ReadError::Missing | ReadError::Changed)) => VersionState::NotKept,
            Ok(Err(ReadError::Unavailable(_))) | Err(_) => {
                self.is_away.store(true, Relaxed);
                VersionState::Unknown
            }
        }
    }

    /// A bucket without versions refuses too, so a refusal counts only for an object that had an ID.
    pub(crate) async fn may_have(&self, entry: &FileEntry) -> bool {
        match self.state_of(entry).await {
            VersionState::Readable => true,
            VersionState::Withheld => entry.file.version.id.is_some(),
            VersionState::Unknown => {
                entry.file.version.id.is_some()
                    || (entry.facts.gone && entry.file.version.etag.inode().is_none())
            }
            VersionState::NotKept => false,
        }
    }
}
