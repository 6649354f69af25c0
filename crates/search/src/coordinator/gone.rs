//! Tells which of an answer's lines are no longer in their files.
//!
//! Segments never change, so only the ledger knows. It is asked once for each file, and only about lines that came from
//! the index's copy in a source that has lost files. A line that was read in place is in its file.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use spoor_catalog::{Catalog, CatalogError, Snapshot};
use spoor_model::{FileId, FileRef};

use crate::lines::BlockLines;

const LOOKUPS_AT_ONCE: usize = 32;

#[derive(Default)]
pub struct GoneFiles {
    known: HashMap<FileId, bool>,
    /// The lines are worth more than their marks, so the answer goes on without those.
    error: Option<CatalogError>,
}

impl GoneFiles {
    pub async fn look_up(&mut self, catalog: &Catalog, snapshot: &Snapshot, blocks: &[BlockLines]) {
        let may_be_gone = |block: &&BlockLines| {
            block.is_copy
                && !self.known.contains_key(&block.file.id)
                && snapshot.source(block.file.source).is_some_and(|state| state.totals.files_gone > 0)
        };
        let files: BTreeMap<_, _> =
            blocks.iter().filter(may_be_gone).map(|it| (it.file.id, it.file.clone())).collect();
        if files.is_empty() || self.error.is_some() {
            return;
        }
        let ledger = &catalog.ledger();
        // A version with no entry has been taken by a later one since the snapshot, so its lines are in a file.
        let is_gone = |(id, file): (FileId, Arc<FileRef>)| async move {
            ledger.entry_of(&file).await.map(|entry| (id, entry.is_some_and(|entry| entry.facts.gone)))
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
