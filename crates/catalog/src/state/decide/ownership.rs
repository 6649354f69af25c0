//! Keeps each published file in one source, and read as that source is set now.

use std::collections::BTreeMap;

use spoor_model::{FileRef, FileVersion, SourceId, TimeRange};
use spoor_store::has_grown;

use super::{Draft, Stop};
use crate::state::rows::Table;
use crate::state::{Amend, FileEntry, FileFacts, FileOutcome, Overlap, PublishedFile, Refusal};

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
        let indexed =
            files.iter().filter(|new| matches!(new.outcome, FileOutcome::Indexed { .. }) && !new.facts.gone);
        self.hand_over(
            indexed.flat_map(|new| elsewhere(&new.file).into_iter().map(move |it| (it, new))).collect(),
        )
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

    fn hand_over(&mut self, files: Vec<((SourceId, String), &PublishedFile)>) -> Result<(), Stop> {
        let keys: Vec<_> =
            files.iter().map(|((source, key), _)| Table::Files.file_key(*source, key)).collect();
        let mut by_source = BTreeMap::<_, Vec<_>>::new();
        for ((((source, _), new), key), row) in files.into_iter().zip(&keys).zip(self.read(&keys)?) {
            let entry = row.map(|row| FileEntry::decode(source, key, row)).transpose()?;
            // One that was deleted is another file than this.
            if let Some(entry) = entry.filter(|entry| entry.is_listed() && !entry.facts.gone) {
                by_source
                    .entry(source)
                    .or_default()
                    .push(entry.amend(entry.giving_way_to(&new.file.version, &new.facts)));
            }
        }
        by_source.into_iter().try_for_each(|(source, amendments)| self.amend(source, &amendments))
    }
}

impl FileEntry {
    /// What becomes of it once another source has indexed its key. If that has other times now, its lines stay, as they
    /// would in one source.
    pub fn giving_way_to(&self, version: &FileVersion, facts: &FileFacts) -> Amend {
        let old_version = &self.file.version;
        let is_rewritten = match (&self.facts.stream, facts.stream.as_ref().map(|it| it.stated)) {
            (_, None) => facts.duplicate_of.is_some() && has_grown(&old_version.etag, &version.etag),
            (None, Some(times)) => times.is_empty() || times.overlaps(self.time()),
            (Some(old), Some(times)) if old.stated.is_empty() => {
                times.is_empty() && !self.has_copy_beyond(facts)
            }
            (Some(old), Some(times)) => {
                let TimeRange { from, to } = old.stated;
                times.from == from || times.overlaps(TimeRange::at(from.plus(to.since(from) / 2)))
            }
        };
        let has_lines = matches!(self.outcome, FileOutcome::Indexed { records: 1.., .. });
        if has_lines && !is_rewritten && !old_version.same_content(version) {
            Amend::Gone(true)
        } else {
            Amend::Forget
        }
    }

    /// Whether that text may be only the start of its copy.
    fn has_copy_beyond(&self, facts: &FileFacts) -> bool {
        self.facts.stream.as_ref().zip(facts.stream.as_ref()).is_some_and(|(old, new)| {
            let (old, new) = (&old.sketch, &new.sketch);
            self.facts.copied && new.first == old.first && new.records < old.records && new.last != old.last
        })
    }
}
