//! What a job must index before a file can be compared.
//!
//! A version is compared with an earlier one by that one's rows. If those are in a damaged segment, as after a restore,
//! and the bucket still has the text, it is rebuilt first. Otherwise its lines would be given up for good.
//!
//! A rotated object is compared with its log's last text. So the versions of that log which its bucket has kept are read first,
//! however the object was found. Read after it, they would show its lines again.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use spoor_catalog::{CatalogError, FileEntry, Ledger};
use spoor_model::{FileId, FileRef, FileVersion, SourceId};
use spoor_store::{OldVersion, ReadError, Reader, object_path};

use crate::protocol::LeasedFile;
use crate::readable::old_version_of;
use crate::task::{Reason, Task};
use crate::versions::kept::KeptVersions;
use crate::versions::owed::Judged;

/// The tasks that the files of one batch wait for.
#[derive(Default)]
pub struct Prerequisites(Mutex<BTreeMap<(SourceId, String), Task>>);

impl Prerequisites {
    /// True if the entry's rows are lost and can be made again. `key` is as `logs` names its file.
    pub(crate) async fn note_lost_rows(
        &self,
        ledger: &Ledger,
        logs: &Reader,
        key: &str,
        entry: &FileEntry,
    ) -> Result<bool, ReadError> {
        let is_lost = is_in_damaged_segment(ledger, entry).await;
        let is_due = is_lost.map_err(unavailable)? && old_version_of(logs, key, entry).await?.is_some();
        if is_due {
            self.add(Task::of(entry.file.clone(), Reason::rebuild(entry)));
        }
        Ok(is_due)
    }

    /// True if a version that has overwritten another of this key, and is no later than `object`, is owed and can be read.
    pub(crate) async fn note_kept_version(
        &self,
        (ledger, kept, logs): (&Ledger, &KeptVersions<'_>, &Reader),
        key: &str,
        object: &FileVersion,
    ) -> Result<bool, ReadError> {
        let source = kept.source.id;
        let mut judged = Judged::of(ledger, kept, key).await.map_err(unavailable)?;
        let history = match kept.open_history(&judged).await {
            Err(ReadError::Denied(_)) => return Ok(false),
            listed => listed?,
        };
        judged.learn(ledger, source, &history.newest_first).await.map_err(unavailable)?;
        let mut owed = judged.owed(&history.newest_first, usize::from(!history.is_deleted));
        owed.retain(|it| {
            it.modified <= object.written_by() && history.has_overwritten(it) && !judged.has_bytes_of(it)
        });
        // Its job gives those before it their turns first.
        let Some(version) = owed.pop() else { return Ok(false) };
        let Some(old) = OldVersion::of(logs, object_path(key), &version) else { return Ok(false) };
        let is_due = old.can_be_read().await?;
        if is_due {
            self.add(Task::of(FileRef { id: FileId(0), source, key: key.into(), version }, Reason::Fresh));
        }
        Ok(is_due)
    }

    /// A batch may have each key only once.
    fn add(&self, task: Task) {
        self.0.lock().entry((task.source, task.key.to_string())).or_insert(task);
    }

    pub(crate) fn take(&self) -> Vec<LeasedFile> {
        let lease = |task| LeasedFile {
            task,
            suspect: false,
            troubles: 0,
            known_for: Duration::ZERO,
            watched_after: 0,
        };
        std::mem::take(&mut *self.0.lock()).into_values().map(lease).collect()
    }
}

fn unavailable(error: CatalogError) -> ReadError {
    ReadError::Unavailable(error.to_string())
}

async fn is_in_damaged_segment(ledger: &Ledger, entry: &FileEntry) -> Result<bool, CatalogError> {
    for first in &entry.segments {
        let live = ledger.live_segment(*first).await?.and_then(|id| ledger.snapshot().segment(id));
        if live.is_some_and(|segment| segment.damaged.is_some()) {
            return Ok(true);
        }
    }
    Ok(false)
}
