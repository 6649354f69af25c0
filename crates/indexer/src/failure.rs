//! When a file that the ledger holds must be read again.

use std::ops::Range;

use spoor_catalog::{FileEntry, FileFailure, FileOutcome, Kept, Snapshot};
use spoor_model::{FileVersion, ReadSettings, Reading, Seq, Source};
use spoor_store::ReadError;
use xxhash_rust::xxh3::xxh3_64;

/// A refusal may be one node's, or a credential that is being renewed.
pub(crate) const TROUBLES_UNTIL_FAILED: u8 = 3;
/// How the cause begins if a file aborts or hangs the process that reads it.
pub(crate) const CRASHES: &str = "it crashes the indexer";
/// What stands before and after the first and last of some bytes that the store keeps failing to give.
const AT_FAULT: [&str; 2] = ["its bytes ", " keep failing while the store serves others: "];

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Failure {
    Unreadable(String),
    /// Reading the same bytes with the same settings would fail again.
    Content(String),
}

impl Failure {
    /// [`bytes_at_fault`] gives the range back.
    pub fn of_bytes(range: Range<u64>, error: &ReadError) -> Self {
        let [before, after] = AT_FAULT;
        Self::Unreadable(format!("{before}{} to {}{after}{error}", range.start, range.end.saturating_sub(1)))
    }

    pub fn cause(&self) -> &str {
        let (Self::Unreadable(cause) | Self::Content(cause)) = self;
        cause
    }

    pub fn into_kept(self) -> Kept {
        Kept { may_pass: matches!(self, Self::Unreadable(_)), cause: self.cause().to_owned() }
    }

    pub fn into_outcome(self, settings: &ReadSettings) -> FileOutcome {
        match self {
            Self::Unreadable(cause) => FileOutcome::Failed(FileFailure::Unreadable { cause }),
            Self::Content(cause) => {
                FileOutcome::Failed(FileFailure::Content { cause, settings: settings_tag(settings) })
            }
        }
    }
}

/// How the source's files are read as of this snapshot.
pub(crate) fn reading_of(snapshot: &Snapshot, source: &Source) -> Reading {
    let version = snapshot.source(source.id).map_or(Reading::VERSION, |state| state.reindexing.reading());
    Reading { version, settings: settings_tag(&source.settings.read) }
}

pub(crate) fn settings_tag(settings: &ReadSettings) -> u64 {
    xxh3_64(&serde_json::to_vec(settings).unwrap_or_default())
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Need {
    Nothing,
    Indexing,
    IndexingIfReadable,
}

pub(crate) fn need(entry: Option<&FileEntry>, version: &FileVersion, reading: Reading) -> Need {
    let Some(entry) = entry.filter(|entry| entry.file.version.same_content(version)) else {
        return Need::Indexing;
    };
    match entry.outcome {
        // Its lines may only have been misdated.
        FileOutcome::Expired
            if entry.facts.reading.settings != reading.settings
                || entry.may_expire_too_soon_for(reading.version) =>
        {
            Need::Indexing
        }
        _ if was_unreadable(entry) => Need::IndexingIfReadable,
        _ if entry.facts.unfinished => Need::Indexing,
        FileOutcome::Indexed { .. } | FileOutcome::Expired => Need::Nothing,
        FileOutcome::Failed { .. } if entry.facts.reading == reading => Need::Nothing,
        FileOutcome::Failed { .. } | FileOutcome::Forgotten => Need::Indexing,
    }
}

/// Whether the last attempt could not fetch it.
pub(crate) fn was_unreadable(entry: &FileEntry) -> bool {
    entry.outcome.failure().is_some_and(FileFailure::is_unfetched)
        || entry.facts.kept.as_ref().is_some_and(|kept| kept.may_pass)
}

/// Where the last attempt failed, if the store gave no lasting reason. Other bytes of the file may be sound, so only
/// these show that it is mended.
pub(crate) fn bytes_at_fault(entry: &FileEntry) -> Option<Range<u64>> {
    let cause =
        entry.outcome.failure().map(FileFailure::cause).or(entry.facts.kept.as_ref().map(|it| &*it.cause))?;
    let (first, last) = cause.strip_prefix(AT_FAULT[0])?.split_once(AT_FAULT[1])?.0.split_once(" to ")?;
    Some(first.parse().ok()?..last.parse::<u64>().ok()? + 1)
}

pub(crate) fn keeps_failing(entry: &FileEntry, version: &FileVersion) -> bool {
    bytes_at_fault(entry).is_some() && entry.file.version.same_content(version)
}

pub(crate) fn has_crashed(entry: &FileEntry) -> bool {
    entry.outcome.failure().is_some_and(|it| it.cause().starts_with(CRASHES))
}

/// Whether a rule may be what made it fail, and the rules have changed since, in commit `rules_saved`.
pub(crate) fn crashed_under_other_rules(entry: &FileEntry, rules_saved: Option<Seq>) -> bool {
    has_crashed(entry) && !entry.facts.dismissed && entry.facts.read_as_of < rules_saved
}

/// Whether a reading before this version could make nothing of these bytes, so that any match is only now found.
pub(crate) fn failed_before(entry: &FileEntry, version: u16) -> bool {
    entry.outcome.failure().is_some_and(|it| !it.is_unfetched()) && entry.facts.reading.version < version
}

/// Whether its owner has accepted what is wrong with these bytes.
pub(crate) fn damage_is_dismissed(entry: &FileEntry) -> bool {
    match &entry.outcome {
        // As 0.2.0 recorded it.
        FileOutcome::Indexed { warning: Some(warning), .. } if warning.starts_with("dismissed: ") => true,
        FileOutcome::Failed(failure) if failure.is_unfetched() => false,
        _ => entry.facts.dismissed,
    }
}

#[test]
fn a_file_of_0_4_0_that_expires_in_due_course_is_not_fetched_again() {
    use spoor_model::{TimeRange, Timestamp};
    let landed = Timestamp::from_seconds(1_800_000_000);
    let reading = |version| Reading { version, settings: 1 };
    let need_of = |first_line| {
        let stated = TimeRange { from: first_line, to: landed };
        let stream = Some(spoor_catalog::Stream {
            stated,
            links: Vec::new(),
            id: 1,
            log: 1,
            first_name: None,
            mark: spoor_catalog::Mark { bytes: 1, hash: 1 },
            head: None,
            cut: None,
            asides: 0,
            is_rest: false,
            given_start: None,
            matched: Vec::new(),
            alerted_as: Vec::new(),
            identity: None,
            needs_copy: false,
            origin: None,
        });
        let entry = FileEntry {
            file: (*spoor_records::loose_file("a", landed)).clone(),
            outcome: FileOutcome::Expired,
            facts: spoor_catalog::FileFacts {
                reading: reading(Reading::OF_FORMAT_5),
                stream,
                ..Default::default()
            },
            seq: 1,
            segments: Vec::new(),
            alerts: Vec::new(),
        };
        need(Some(&entry), &entry.file.version, reading(Reading::VERSION))
    };
    assert_eq!(need_of(landed.minus(std::time::Duration::from_hours(1))), Need::Nothing);
    assert_eq!(need_of(Timestamp(0)), Need::Indexing);
}
