//! A source's new files that the store will not give for now. Unlike other failed files, they may yet be indexed as they are.

use serde::{Deserialize, Serialize};
use spoor_model::{TimeRange, Timestamp};

use super::file::{FileEntry, FileOutcome};

/// A leader of format 4 drops it, and the files that had failed by then are not counted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Denied {
    files: u64,
    /// No line of theirs is as late.
    until: Option<Timestamp>,
}

impl Denied {
    /// All that their lines could have.
    pub fn time(&self) -> TimeRange {
        self.until.map_or(TimeRange::EMPTY, |to| TimeRange { from: Timestamp::MIN, to })
    }

    /// Files from before `added_at` are left out, since archives keep those unreadable for good. So are folders such as
    /// `lost+found`, which have no date.
    pub(super) fn replace(&mut self, old: Option<&FileEntry>, new: Option<&FileEntry>, added_at: Timestamp) {
        let is_denied = |entry: &&FileEntry| {
            matches!(entry.outcome, FileOutcome::Failed { tag: FileOutcome::UNREADABLE, .. })
                && !(entry.facts.dismissed || entry.facts.gone)
                && (added_at..Timestamp::MAX).contains(&entry.file.version.written_by())
        };
        self.files = self.files.saturating_sub(old.filter(is_denied).is_some().into());
        self.until.take_if(|_| self.files == 0);
        if let Some(entry) = new.filter(is_denied) {
            (self.files, self.until) = (self.files + 1, self.until.max(Some(entry.time().to)));
        }
    }
}
