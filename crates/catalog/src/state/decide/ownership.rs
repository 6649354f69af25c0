//! Keeps each published file in one source, and read as that source is set now.

use std::collections::BTreeMap;

use spoor_model::{FileRef, SourceId};

use super::{Draft, Stop};
use crate::state::rows::Table;
use crate::state::{Amend, FileEntry, FileOutcome, Overlap, PublishedFile, Refusal};

impl Draft<'_> {
    pub(super) fn settle_ownership(&mut self, files: &[PublishedFile]) -> Result<(), Stop> {
        let divisions: Vec<_> = self.snapshot.overlaps().into_iter().filter(Overlap::is_division).collect();
        let elsewhere = |file: &FileRef| -> Vec<_> {
            divisions.iter().filter_map(|pair| pair.counterpart(file.source, &file.key)).collect()
        };
        let revised = |source| self.snapshot.source(source).map(|state| state.revised);
        let is_outdated = |PublishedFile { file, facts, .. }: &&PublishedFile| {
            let mut sources = elsewhere(file).into_iter().map(|(source, _)| source).chain([file.source]);
            facts.read_as_of.is_some() && sources.any(|source| facts.read_as_of < revised(source))
        };
        let outdated: Vec<_> = files.iter().filter(is_outdated).map(|new| new.file.id).collect();
        if !outdated.is_empty() {
            return Err(Refusal::FilesChanged(outdated).into());
        }
        let indexed = files.iter().filter(|new| matches!(new.outcome, FileOutcome::Indexed { .. }));
        self.forget(indexed.flat_map(|new| elsewhere(&new.file)).collect())
    }

    fn forget(&mut self, files: Vec<(SourceId, String)>) -> Result<(), Stop> {
        let keys: Vec<_> = files.iter().map(|(source, key)| Table::Files.file_key(*source, key)).collect();
        let mut by_source = BTreeMap::<_, Vec<_>>::new();
        for (((source, _), key), row) in files.into_iter().zip(&keys).zip(self.read(&keys)?) {
            let entry = row.map(|row| FileEntry::decode(source, key, row)).transpose()?;
            // One that was deleted is another file than this.
            if let Some(entry) = entry.filter(|entry| entry.is_listed() && !entry.facts.gone) {
                by_source.entry(source).or_default().push(entry.amend(Amend::Forget));
            }
        }
        by_source.into_iter().try_for_each(|(source, amendments)| self.amend(source, &amendments))
    }
}
