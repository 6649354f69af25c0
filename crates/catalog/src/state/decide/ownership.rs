//! Sees to it that each published file was read as its source is set now.

use std::sync::Arc;

use spoor_model::{FileRef, SourceId, SourceSettings};

use super::{Draft, Stop};
use crate::state::{Overlap, PublishedFile, Refusal};

impl Draft<'_> {
    pub(super) fn require_present_settings(&self, files: &[PublishedFile]) -> Result<(), Stop> {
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
        Ok(())
    }

    /// Searches take the files of an earlier release's pair from the outer source alone, but no longer once that is to have
    /// these settings and leave some out.
    pub(super) fn begin_dividing(&mut self, id: SourceId, settings: &SourceSettings) -> Result<(), Stop> {
        let mut changed = self.source(id)?.clone();
        Arc::make_mut(&mut changed.source).settings = settings.clone();
        let is_divided = |pair: &Overlap| {
            pair.outer.source.id == id
                && pair.is_repeat()
                && Overlap { outer: &changed, inner: pair.inner }.is_division()
        };
        if self.snapshot.overlaps().iter().any(is_divided) {
            self.change_source(id, |state, seq| state.dividing_since = Some(seq))?;
        }
        Ok(())
    }

    /// Before a source's exclusions change, since they may then no longer show it.
    pub(super) fn note_divisions(&mut self, id: SourceId) -> Result<(), Stop> {
        for pair in
            self.snapshot.overlaps().into_iter().filter(|pair| pair.is_division() && pair.prefix().is_empty())
        {
            if [pair.outer, pair.inner].iter().any(|state| state.source.id == id) {
                self.change_source(pair.inner.source.id, |state, _| state.has_divided = true)?;
            }
        }
        Ok(())
    }
}
