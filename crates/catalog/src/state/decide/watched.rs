//! Gives each line and entry of a watched list to exactly one commit: its file's, or a hunt's.
//!
//! A file's commit settles all its lines for the entries of its version of the lists. A hunt settles later entries for the
//! files that are in the ledger when it commits. Three refusals keep the two apart; see journal/watched-lists.md.

use std::collections::BTreeMap;

use spoor_model::{AlertBatchMeta, Seq};

use super::{Draft, Stop};
use crate::state::watched::HuntedFile;
use crate::state::{FileEntry, FileOutcome, PublishedFile, Refusal};

/// A file that takes another's place must have known what hunts found in that, or it would alert on it again.
pub(super) fn knew_hunts(new: &PublishedFile, old: &FileEntry) -> bool {
    new.facts.read_as_of.is_none_or(|read| old.facts.listed.hunted <= read)
}

/// A hunt starts after the fence, and would never see lines that came later with the lists from before it.
pub(super) fn is_behind_fence(new: &PublishedFile, fence: Seq) -> bool {
    matches!(new.outcome, FileOutcome::Indexed { .. })
        && new.facts.read_as_of.is_some()
        && new.facts.listed.version < fence
}

/// Whether a file has just the lines of the entry that it takes whole, and owes the hunts what that did.
pub(super) fn only_moves(new: &PublishedFile, old: &FileEntry) -> bool {
    new.file.version == old.file.version
        && new.outcome == old.outcome
        && (new.facts.reading, new.facts.listed) == (old.facts.reading, old.facts.listed)
}

impl Draft<'_> {
    pub(super) fn record_hunt(
        &mut self,
        files: &[HuntedFile],
        alerts: &[AlertBatchMeta],
        rule: u32,
    ) -> Result<(), Stop> {
        let entries = self.entries(files.iter().map(|file| (file.source, file.key.as_str())))?;
        let (mut by_source, mut stale) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        for (file, entry) in files.iter().zip(entries) {
            let is_as_read = |entry: &FileEntry| {
                (entry.file.id, entry.facts.listed.hunted) == (file.id, file.hunted)
                    && matches!(entry.outcome, FileOutcome::Indexed { .. })
            };
            let Some(old) = entry.filter(is_as_read) else {
                stale.push(file.id);
                continue;
            };
            let mut new = old.clone();
            new.alerts.push(file.batch);
            new.facts.listed.hunted = self.seq;
            if let Some(stream) = &mut new.facts.stream {
                insert_sorted(&mut stream.matched, rule);
                insert_sorted(&mut stream.alerted_as, old.name().to_owned());
            }
            by_source.entry(file.source).or_default().push((Some(old), Some(new)));
        }
        if !stale.is_empty() {
            return Err(Refusal::FilesChanged(stale).into());
        }
        self.record_alerts(alerts)?;
        by_source.into_iter().try_for_each(|(source, entries)| self.replace(source, &entries, None))
    }
}

fn insert_sorted<T: Ord>(set: &mut Vec<T>, item: T) {
    if let Err(at) = set.binary_search(&item) {
        set.insert(at, item);
    }
}
