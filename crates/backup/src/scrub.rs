//! A backup's place can lose objects too. Alerts and audit records are too many to list, so each backup looks at the next
//! few of those that earlier ones have copied, and begins again after the last.

use std::ops::Bound::{Included, Unbounded};

use futures::{StreamExt, TryStreamExt};
use serde::{Deserialize, Serialize};
use spoor_catalog::{AlertPosition, CatalogError, Ledger};
use spoor_model::ObjectId;

use crate::listing::{AuditFolders, audit_folder_and_key};

const BATCHES: usize = 1_024;
const AUDIT_FOLDERS: usize = 16;

/// Where the next backup goes on.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Scrubbed {
    alerts_through: AlertPosition,
    audit_before: String,
}

impl Scrubbed {
    /// Of the batches through `copied`.
    pub async fn next_batches(
        &mut self,
        ledger: &Ledger,
        copied: AlertPosition,
    ) -> Result<Vec<ObjectId>, CatalogError> {
        let left = ledger
            .alert_batches(self.alerts_through)
            .take(copied.saturating_sub(self.alerts_through) as usize);
        let live = left.try_filter(|batch| std::future::ready(!batch.is_expired()));
        let batches: Vec<_> = live.take(BATCHES).try_collect().await?;
        self.alerts_through = batches.get(BATCHES - 1).map_or(0, |last| last.position);
        Ok(batches.iter().map(|batch| batch.meta.object).collect())
    }

    pub async fn next_audit_folders(&mut self, ledger: &Ledger) -> Result<AuditFolders, CatalogError> {
        let (mut folders, from) = (AuditFolders::new(), std::mem::take(&mut self.audit_before));
        let Some(audit) = ledger.snapshot().sources().find(|it| it.source.is_internal()) else {
            return Ok(folders);
        };
        let mut entries = ledger.files(audit.source.id, (Included(&from), Unbounded));
        while let Some(entry) = entries.try_next().await? {
            let (folder, key) = audit_folder_and_key(&entry);
            if folders.len() == AUDIT_FOLDERS && !folders.contains_key(&folder) {
                self.audit_before = entry.file.key;
                break;
            }
            folders.insert(folder, key);
        }
        Ok(folders)
    }
}
