//! What the changed entries of the ledger call for: segments that hold copies of lines, and new audit records.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, stream};
use spoor_catalog::{CatalogError, FileEntry, Ledger};
use spoor_model::{Reading, SegmentId, Seq};
use spoor_store::{Path, object_path};

use crate::listing::AUDIT;
use crate::manifest::Backup;

const SEGMENTS_PER_LOOKUP: usize = 4_096;
const LOOKUPS_AT_ONCE: usize = 64;

#[derive(Default)]
pub(crate) struct Changes {
    /// All that are live, whether or not the last backup has them.
    pub segments_with_copies: BTreeSet<SegmentId>,
    /// The folders of the audit records that were indexed since the last backup, each with one of those. A record may
    /// be stored long after the time in its key.
    pub audit_folders: BTreeMap<Path, Path>,
    /// That of the last of them, with its commit.
    pub last_audit_folder: Option<(Seq, Path)>,
}

/// Whether searches do without the file. Why it was copied does not matter: it may be archived, or deleted before the
/// next backup, and then the copy is all that is left.
fn has_copy(FileEntry { facts, .. }: &FileEntry) -> bool {
    // 0.1.0 and 0.2.0 noted no copies in the ledger.
    facts.copied || (facts.gone && facts.reading == Reading::default())
}

impl Changes {
    pub async fn since(last: Option<&Backup>, ledger: &Ledger) -> Result<Self, CatalogError> {
        let (mut changes, after) = (Self::default(), last.map_or(0, |it| it.catalog.seq()));
        // Merges take copies along, and change no entry.
        let mut segments = last.map(|it| it.segments_with_copies.clone()).unwrap_or_default();
        let mut entries = ledger.entries_since(last.map(|it| &it.catalog));
        while let Some(entry) = entries.try_next().await? {
            let Some(state) = ledger.snapshot().source(entry.file.source) else { continue };
            if entry.records() > 0 && has_copy(&entry) {
                segments.extend(&entry.segments);
            }
            if state.source.is_internal() && entry.seq > after && !entry.facts.gone {
                changes.note_audit_file(&entry);
            }
            if segments.len() >= SEGMENTS_PER_LOOKUP {
                changes.follow_merges(ledger, std::mem::take(&mut segments)).await?;
            }
            // This shares its threads with searches and commits.
            tokio::task::coop::consume_budget().await;
        }
        changes.follow_merges(ledger, segments).await.map(|()| changes)
    }

    fn note_audit_file(&mut self, entry: &FileEntry) {
        let key = format!("{AUDIT}/{}", entry.name());
        let folder = object_path(key.rsplit_once('/').map_or(AUDIT, |(folder, _)| folder));
        self.last_audit_folder = self.last_audit_folder.take().max(Some((entry.seq, folder.clone())));
        self.audit_folders.insert(folder, object_path(&key));
    }

    async fn follow_merges(
        &mut self,
        ledger: &Ledger,
        segments: BTreeSet<SegmentId>,
    ) -> Result<(), CatalogError> {
        let mut live = stream::iter(segments).map(|id| ledger.live_segment(id)).buffered(LOOKUPS_AT_ONCE);
        while let Some(live) = live.try_next().await? {
            self.segments_with_copies.extend(live);
        }
        Ok(())
    }
}
