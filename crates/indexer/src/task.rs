//! One file to index, and what came of it.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use spoor_catalog::{FileEntry, Mark};
use spoor_model::{FileId, FileRef, FileVersion, Seq, SourceId, Tag, Timestamp};

use crate::glimpse::Glimpse;
use crate::patience::SILENT;

const USUAL_COMPRESSION_RATIO: u64 = 8;
/// Fetching and recording a file costs about as much as indexing this many bytes.
const FILE_OVERHEAD_BYTES: u64 = 32 << 10;
pub(crate) const SECONDS_PER_DAY: i64 = 86_400;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Task {
    pub source: SourceId,
    pub key: Arc<str>,
    pub version: FileVersion,
    pub reason: Reason,
    /// Its oldest line that is not indexed came no earlier than this, by the store's clock.
    pub waits_from: Timestamp,
    /// It takes the place of other bytes, which may be put back while it is being indexed.
    pub overwrites: bool,
    /// This entry has its version, yet is out of date: it is a duplicate whose original has changed, was filled
    /// further, expired under a bound that has moved back, or crashed under other rules.
    pub rechecks: Option<FileId>,
    /// How a local file began when it was found. Should it vanish, this shows whether another has its lines.
    pub start: Option<Mark>,
    /// When that file was made, if its file system says.
    #[serde(default)]
    pub born: Option<spoor_model::Timestamp>,
    /// Every later commit came after this version was found.
    pub found_by: Seq,
    /// Of a local file's lines when it was found. A message has it only if it is [glimpsed](crate::protocol::glimpsed).
    #[serde(skip)]
    pub glimpse: Option<Box<Glimpse>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Reason {
    Fresh,
    /// It was already there when its source was added.
    Historical,
    /// It probably was, so it queues as backfill. But it may be new, so its alerts are delivered.
    Doubtful,
    /// This attempt's segment is damaged.
    Rebuild {
        id: FileId,
        day: i64,
    },
    /// This attempt is to be replaced by today's reading. `day` is that of its newest line.
    Reindex {
        id: FileId,
        day: i64,
    },
}

impl Reason {
    pub fn reindex(entry: &FileEntry) -> Self {
        Self::Reindex { id: entry.file.id, day: newest_day(entry) }
    }

    pub fn rebuild(entry: &FileEntry) -> Self {
        Self::Rebuild { id: entry.file.id, day: newest_day(entry) }
    }

    /// The attempt to replace, if the file is searchable already, and so no lag.
    pub fn redoes(self) -> Option<FileId> {
        match self {
            Self::Rebuild { id, .. } | Self::Reindex { id, .. } => Some(id),
            Self::Fresh | Self::Historical | Self::Doubtful => None,
        }
    }
}

fn newest_day(entry: &FileEntry) -> i64 {
    newest(entry).seconds().div_euclid(SECONDS_PER_DAY)
}

/// The time of its newest line, unless that is from a wrong clock.
pub(crate) fn newest(entry: &FileEntry) -> Timestamp {
    entry.time().to.min(entry.file.version.written_by())
}

pub(crate) type FileKey = (SourceId, Arc<str>);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Outcome {
    /// The ledger holds this version, indexed or failed.
    Done,
    /// The file has another version by now, or is gone.
    Stale,
    /// Nothing is wrong with the file, but its batch could not be committed.
    Again,
    /// Worth another try after a pause.
    Trouble(String),
    /// The ledger holds all but a last record, which must wait for its writer. Or the file waits for the source around its own,
    /// or for the log that it was cut from.
    Unfinished,
}

impl Outcome {
    /// Whether the file's own reads got no reply.
    pub fn is_silence(&self) -> bool {
        matches!(self, Self::Trouble(cause) if cause.ends_with(SILENT))
    }
}

impl Task {
    pub fn of(FileRef { source, key, version, .. }: FileRef, reason: Reason) -> Self {
        Self {
            source,
            key: key.into(),
            waits_from: version.modified,
            version,
            reason,
            overwrites: false,
            rechecks: None,
            start: None,
            born: None,
            found_by: Seq::MAX,
            glimpse: None,
        }
    }

    /// What is lost if the file goes. A mapped log gains lines under the ledger's version, so they are owed under a tag that no
    /// file has, and nothing but those lines can end it.
    pub fn owed_version(&self) -> FileVersion {
        let mut version = self.version.clone();
        if let (Some(_), Some(glimpse), Tag::File { modified_micros, .. }) =
            (self.rechecks, &self.glimpse, &mut version.etag)
        {
            *modified_micros = !(*modified_micros ^ glimpse.from);
        }
        version
    }

    /// A guess at the uncompressed size. It only sizes batches, so a misleading name does no harm.
    pub fn work(&self) -> u64 {
        let compressed = [".gz", ".gzip", ".zst", ".zstd"].iter().any(|suffix| self.key.ends_with(suffix));
        let ratio = if compressed { USUAL_COMPRESSION_RATIO } else { 1 };
        self.version.size.saturating_mul(ratio).saturating_add(FILE_OVERHEAD_BYTES)
    }

    /// The day since 1970 that the file's lines probably belong to. A date in the key is the better
    /// guess, because copying a bucket resets every modified time.
    pub fn day(&self) -> i64 {
        match self.reason {
            Reason::Rebuild { day, .. } | Reason::Reindex { day, .. } => day,
            _ => date_in(&self.key)
                .unwrap_or_else(|| self.version.modified.seconds().div_euclid(SECONDS_PER_DAY)),
        }
    }

    /// Only a listing of versions gives a new file's ID.
    pub fn is_of_deleted_object(&self) -> bool {
        self.version.id.is_some() && self.reason == Reason::Fresh && self.rechecks.is_none()
    }

    pub fn same_work(&self, other: &Self) -> bool {
        self.version.same_content(&other.version)
            && self.reason.redoes() == other.reason.redoes()
            && self.rechecks == other.rechecks
    }
}

/// Reads `2026/03/01`, `year=2026/month=03/day=01` and `20260301`.
pub(crate) fn date_in(key: &str) -> Option<i64> {
    find_date(key).map(|(_, day)| day)
}

/// With where it starts.
pub(crate) fn find_date(key: &str) -> Option<(usize, i64)> {
    let runs: Vec<&str> = key.split(|c: char| !c.is_ascii_digit()).filter(|run| !run.is_empty()).collect();
    let (first_run, date) = (0..runs.len()).find_map(|at| {
        let (year, month, day) = match runs[at..] {
            [year, month, day, ..] if year.len() == 4 => (year, month, day),
            [run, ..] if [8, 10, 14].contains(&run.len()) => (&run[..4], &run[4..6], &run[6..8]),
            _ => return None,
        };
        let year = year.parse().ok().filter(|year| (1990..2100).contains(year))?;
        Some((runs[at], jiff::civil::Date::new(year, month.parse().ok()?, day.parse().ok()?).ok()?))
    })?;
    let day = date.duration_since(jiff::civil::date(1970, 1, 1)).as_secs() / SECONDS_PER_DAY;
    Some((first_run.as_ptr().addr() - key.as_ptr().addr(), day))
}

#[cfg(test)]
pub(crate) fn example(source: u32, key: &str, size: u64, reason: Reason) -> Task {
    let version = FileVersion::new(format!("v{size}"), size, Timestamp(0));
    Task::of(FileRef { id: FileId(0), source: SourceId(source), key: key.into(), version }, reason)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn dates_are_read_from_the_usual_key_layouts() {
        for key in [
            "AWSLogs/123456789012/CloudTrail/us-east-1/2026/03/01/x.json.gz",
            "year=2026/month=03/day=01/hour=10/a",
            "fw-1/log.20260301T1000.gz",
            "E2ABC.2026-03-01-10.abcdef.gz",
        ] {
            assert_eq!(date_in(key), Some(20_513), "{key}");
        }
        assert_eq!(date_in("8080/99/01/99999999.log"), None);
    }
}
