//! A version is compared with an earlier one by that one's rows. If those are in a damaged segment, as after a restore,
//! and the bucket still has the text, it is rebuilt first. Otherwise its lines would be given up for good.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use spoor_catalog::{CatalogError, FileEntry, Ledger};
use spoor_model::FileId;
use spoor_store::{ReadError, Reader};

use crate::protocol::LeasedFile;
use crate::readable::old_version_of;
use crate::task::{Reason, Task};

/// The rebuilds that the files of one batch wait for.
#[derive(Default)]
pub struct LostRows(Mutex<BTreeMap<FileId, Task>>);

impl LostRows {
    /// True if the entry's rows are lost and can be made again. `key` is as `logs` names its file.
    pub(crate) async fn note(
        &self,
        ledger: &Ledger,
        logs: &Reader,
        key: &str,
        entry: &FileEntry,
    ) -> Result<bool, ReadError> {
        let is_lost = is_in_damaged_segment(ledger, entry).await;
        let is_due = is_lost.map_err(|error| ReadError::Unavailable(error.to_string()))?
            && old_version_of(logs, key, entry).await?.is_some();
        if is_due {
            self.0.lock().insert(entry.file.id, Task::of(entry.file.clone(), Reason::rebuild(entry)));
        }
        Ok(is_due)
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

async fn is_in_damaged_segment(ledger: &Ledger, entry: &FileEntry) -> Result<bool, CatalogError> {
    for first in &entry.segments {
        let live = ledger.live_segment(*first).await?.and_then(|id| ledger.snapshot().segment(id));
        if live.is_some_and(|segment| segment.damaged.is_some()) {
            return Ok(true);
        }
    }
    Ok(false)
}
