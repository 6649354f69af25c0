//! What a listing means for a file that the ledger already has, as policy with no I/O.

use std::time::Duration;

use spoor_catalog::{Amend, FileEntry, FileOutcome};
use spoor_model::{FileVersion, Seq, Timestamp};

use super::page::{ListedFile, uploaded_by};

/// A line may seem later than its file by a time zone that was not written down.
const ZONE_MARGIN: Duration = Duration::from_hours(24);

#[derive(Clone, Copy)]
pub(super) struct Review {
    pub retained_from: Timestamp,
    /// A bucket dates an object itself. A local file's dates also move when its folder changes.
    pub dates_hold: bool,
    /// A later commit may be of a file that landed after the listing.
    pub listed_after: Seq,
}

/// Its file may have lines that it lacks, and that a longer retention has asked for meanwhile.
pub(super) fn must_be_read_on_return(entry: &FileEntry) -> bool {
    entry.facts.gone && entry.facts.kept.is_none() && entry.may_be_excerpt()
}

impl Review {
    /// Whether its date alone shows that it holds nothing within retention, so that it need not be read.
    pub fn is_too_old(self, file: &ListedFile) -> bool {
        self.is_past_retention(file.landed_by)
    }

    /// The same for an object that is no longer listed.
    pub fn was_too_old(self, version: &FileVersion) -> bool {
        self.is_past_retention(uploaded_by(version))
    }

    fn is_past_retention(self, landed_by: Timestamp) -> bool {
        self.dates_hold && landed_by.plus(ZONE_MARGIN) < self.retained_from
    }

    pub fn of(self, entry: &FileEntry, listed: Option<&ListedFile>) -> Option<Amend> {
        let gone = listed.is_none();
        match entry.outcome {
            _ if gone && entry.seq > self.listed_after => None,
            FileOutcome::Forgotten => None,
            // A local log may turn up under another name at any time, and an object be written again.
            // Until its date shows that nothing is lost, only the entry can tell a late offer that it was read.
            FileOutcome::Expired => (gone && self.was_too_old(&entry.file.version)).then_some(Amend::Forget),
            // The time of a line that still waits for its end is not known.
            _ if entry.time().to <= self.retained_from && (gone || !entry.facts.unfinished) => {
                Some(Amend::Expire)
            }
            FileOutcome::Failed { .. } if entry.is_displaced() => None,
            FileOutcome::Failed { .. } if !gone && entry.facts.deleted_while_denied => {
                Some(Amend::Gone(false))
            }
            FileOutcome::Failed { .. } => gone.then_some(Amend::Forget),
            // Reading it takes the mark off.
            _ if !gone && must_be_read_on_return(entry) => None,
            // It stays, so that answers can name what they lack.
            FileOutcome::Indexed { .. } => (gone != entry.facts.gone).then_some(Amend::Gone(gone)),
        }
    }
}

#[cfg(test)]
mod tests {
    use spoor_model::{FileId, FileRef, FileVersion, SourceId, TimeRange};

    use super::*;

    fn day(number: i64) -> Timestamp {
        Timestamp::from_seconds(number * 86_400)
    }

    fn file(landed: i64, lines: i64, seq: Seq) -> (FileEntry, ListedFile) {
        let version = FileVersion::new("e", 1, day(landed));
        let outcome =
            FileOutcome::Indexed { records: 1, log_bytes: 1, time: TimeRange::at(day(lines)), warning: None };
        let file = FileRef { id: FileId(1), source: SourceId(1), key: "a".into(), version: version.clone() };
        let entry =
            FileEntry { file, outcome, facts: Default::default(), seq, segments: vec![], alerts: vec![] };
        (entry, ListedFile { key: "a".into(), version, landed_by: day(landed), obstacle: None })
    }

    const REVIEW: Review =
        Review { retained_from: Timestamp::from_seconds(100 * 86_400), dates_hold: true, listed_after: 5 };

    #[test]
    fn an_expired_object_is_remembered_while_it_exists_and_a_local_log_for_good() {
        for (dates_hold, once_gone) in [(true, Some(Amend::Forget)), (false, None)] {
            let (review, (mut entry, listed)) = (Review { dates_hold, ..REVIEW }, file(10, 10, 1));
            assert_eq!(review.of(&entry, Some(&listed)), Some(Amend::Expire));
            entry.outcome = FileOutcome::Expired;
            assert_eq!(review.of(&entry, Some(&listed)), None);
            assert_eq!(review.of(&entry, None), once_gone);
        }
    }

    #[test]
    fn a_log_whose_last_line_waits_does_not_expire_by_its_other_lines() {
        let (mut entry, listed) = file(200, 10, 1);
        entry.facts.unfinished = true;
        assert_eq!((REVIEW.of(&entry, Some(&listed)), REVIEW.of(&entry, None)), (None, Some(Amend::Expire)));
    }

    #[test]
    fn a_file_that_was_indexed_since_the_listing_is_not_gone() {
        assert_eq!(REVIEW.of(&file(200, 200, 5).0, None), Some(Amend::Gone(true)));
        assert_eq!(REVIEW.of(&file(200, 200, 6).0, None), None);
    }
}
