//! What the changed entries of the ledger call for: segments that hold copies of lines, and new audit records.

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt, stream};
use spoor_catalog::{CatalogError, FileEntry, FileOutcome, Ledger, Segment};
use spoor_model::{FIRST_ASIDE, SegmentId, Seq};
use spoor_segment::{Scope, SegmentError, SegmentReader};
use spoor_store::{Path, ReadError, Reader};

use crate::Error;
use crate::listing::{AuditFolders, audit_folder_and_key};
use crate::manifest::Backup;

const SEGMENTS_PER_LOOKUP: usize = 4_096;
const LOOKUPS_AT_ONCE: usize = 64;
const BLOCKS_PER_READ: u32 = 2_048;

#[derive(Default)]
pub(crate) struct Changes {
    /// All that are live, whether or not the last backup has them.
    pub segments_with_copies: BTreeSet<SegmentId>,
    /// The folders of the audit records that were indexed since the last backup, each with one of those. A record may
    /// be stored long after the time in its key.
    pub audit_folders: AuditFolders,
    /// That of the last of them, with its commit.
    pub last_audit_folder: Option<(Seq, Path)>,
}

/// The segments of the entries that have been read.
#[derive(Default)]
struct NamedSegments {
    /// Why a file was copied does not matter: it may be archived, or deleted before the next backup, and then the copy is
    /// all that is left.
    with_copies: BTreeSet<SegmentId>,
    /// Of the other files. One may be copied in part, or by a release that did not note it. Only the block table tells.
    unsure: BTreeSet<SegmentId>,
}

impl Changes {
    pub async fn since(last: Option<&Backup>, ledger: &Ledger, index: &Reader) -> Result<Self, Error> {
        let (mut changes, after) = (Self::default(), last.map_or(0, |it| it.catalog.seq()));
        // Merges take copies along, and change no entry.
        let with_copies = last.map(|it| it.segments_with_copies.clone()).unwrap_or_default();
        let (mut named, mut live) =
            (NamedSegments { with_copies, ..Default::default() }, NamedSegments::default());
        let known = last.filter(|it| it.has_partial_copies).map(|it| &it.catalog);
        let mut entries = ledger.entries_since(known);
        while let Some(entry) = entries.try_next().await? {
            let Some(state) = ledger.snapshot().source(entry.file.source) else { continue };
            let has_blocks = matches!(entry.outcome, FileOutcome::Indexed { time, .. } if !time.is_empty());
            if has_blocks && (entry.facts.copied || entry.facts.copy_is_apart) {
                named.with_copies.extend(&entry.segments);
            } else if has_blocks && known.is_none_or(|it| entry.seq > it.seq()) {
                named.unsure.extend(&entry.segments);
            }
            if state.source.is_internal() && entry.seq > after && !entry.facts.gone {
                changes.note_audit_file(&entry);
            }
            if named.with_copies.len() + named.unsure.len() >= SEGMENTS_PER_LOOKUP {
                std::mem::take(&mut named).follow_merges(ledger, &mut live).await?;
            }
            // This shares its threads with searches and commits.
            tokio::task::coop::consume_budget().await;
        }
        named.follow_merges(ledger, &mut live).await?;
        let if_it_holds_copies = |id| async move {
            let Some(segment) = ledger.snapshot().segment(id).filter(|it| !it.is_lost()) else {
                return Ok(None);
            };
            match holds_copies(index, segment).await {
                Ok(false) => Ok(None),
                Err(SegmentError::Read(error)) if error != ReadError::Missing => {
                    Err(Error::cannot("read segment", id, error))
                }
                // One that is damaged may, and copying it will name it.
                _ => Ok(Some(id)),
            }
        };
        let mut looks = stream::iter(&live.unsure - &live.with_copies)
            .map(if_it_holds_copies)
            .buffer_unordered(LOOKUPS_AT_ONCE);
        while let Some(found) = looks.try_next().await? {
            live.with_copies.extend(found);
        }
        Ok(Self { segments_with_copies: live.with_copies, ..changes })
    }

    fn note_audit_file(&mut self, entry: &FileEntry) {
        let (folder, key) = audit_folder_and_key(entry);
        self.last_audit_folder = self.last_audit_folder.take().max(Some((entry.seq, folder.clone())));
        self.audit_folders.insert(folder, key);
    }
}

impl NamedSegments {
    async fn follow_merges(self, ledger: &Ledger, live: &mut Self) -> Result<(), CatalogError> {
        for (named, live) in [(self.with_copies, &mut live.with_copies), (self.unsure, &mut live.unsure)] {
            let mut found = stream::iter(named).map(|id| ledger.live_segment(id)).buffered(LOOKUPS_AT_ONCE);
            while let Some(id) = found.try_next().await? {
                live.extend(id);
            }
        }
        Ok(())
    }
}

/// Whether searches read any of its records without their file.
async fn holds_copies(index: &Reader, segment: &Segment) -> Result<bool, SegmentError> {
    let Ok(reader) = SegmentReader::new(index.clone(), &segment.meta) else { return Ok(false) };
    let (scope, count) = (Scope { hidden: segment.hidden.clone(), ..Scope::ALL }, segment.meta.blocks);
    for first in (0..count).step_by(BLOCKS_PER_READ as usize) {
        let blocks = reader.blocks(&(first..count.min(first + BLOCKS_PER_READ)).into(), &scope).await?;
        if blocks.iter().any(|it| it.info.first_record < FIRST_ASIDE && it.info.raw.is_empty()) {
            return Ok(true);
        }
    }
    Ok(false)
}
