//! Tells which of an answer's lines are no longer in their files.
//!
//! Segments never change, so only the ledger knows. It is asked once for each file, and only about lines that came from
//! the index's copy or an old version, in a source that has lost files. Any other line was just read in its file.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use spoor_catalog::{CatalogError, FileEntry, Ledger, Snapshot};
use spoor_model::{FileId, FileRef};

use crate::lines::BlockLines;

const LOOKUPS_AT_ONCE: usize = 32;

pub struct GoneFiles {
    /// As of the query's start, so at most a moment later than a first page's snapshot.
    ledger: Ledger,
    known: HashMap<FileId, bool>,
    /// The lines are worth more than their marks, so the answer goes on without those.
    error: Option<CatalogError>,
}

impl GoneFiles {
    pub fn new(ledger: Ledger) -> Self {
        Self { ledger, known: HashMap::new(), error: None }
    }

    pub async fn look_up(&mut self, snapshot: &Snapshot, blocks: &[BlockLines]) {
        let may_be_gone = |block: &&BlockLines| {
            block.may_be_gone
                && !self.known.contains_key(&block.file.id)
                && snapshot.source(block.file.source).is_some_and(|state| state.totals.files_gone > 0)
        };
        let files: BTreeMap<_, _> =
            blocks.iter().filter(may_be_gone).map(|it| (it.file.id, it.file.clone())).collect();
        if files.is_empty() || self.error.is_some() {
            return;
        }
        let ledger = &self.ledger;
        let is_gone = |(id, file): (FileId, Arc<FileRef>)| async move {
            is_gone(ledger, &file).await.map(|it| (id, it))
        };
        match stream::iter(files).map(is_gone).buffer_unordered(LOOKUPS_AT_ONCE).try_collect::<Vec<_>>().await
        {
            Ok(found) => self.known.extend(found),
            Err(error) => self.error = Some(error),
        }
    }

    pub fn contains(&self, file: FileId) -> bool {
        self.known.get(&file) == Some(&true)
    }

    pub fn warning(&self) -> Option<String> {
        self.error.as_ref().map(|error| {
            format!("Lines that are no longer in their files may not be marked as gone: {error}.")
        })
    }
}

/// A version that has been indexed again since the snapshot has another ID. One with no entry at all has passed its lines
/// to a later file.
async fn is_gone(ledger: &Ledger, file: &FileRef) -> Result<bool, CatalogError> {
    if let Some(entry) = ledger.entry_of(file).await? {
        return Ok(entry.facts.gone);
    }
    let mut entries = ledger.displaced(file.source, &file.key).await?;
    entries.extend(ledger.file(file.source, &file.key).await?);
    // A rest has only some of its version's lines, and the others are in a file.
    let is_whole = |entry: &FileEntry| entry.facts.stream.as_ref().is_none_or(|stream| !stream.is_rest);
    Ok(entries.iter().any(|it| it.file.version == file.version && it.facts.gone && is_whole(it)))
}
