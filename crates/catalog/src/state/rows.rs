//! What the ledger holds, and under which keys.

use std::ops::{Bound, Range};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use spoor_model::{
    AlertBatchMeta, FileId, FileRef, FileVersion, ObjectId, SegmentId, Seq, SourceId, Timestamp,
};

use xxhash_rust::xxh3::xxh3_64;

use super::file::FileEntry;
use super::snapshot::AlertPosition;
use super::{FileFacts, FileOutcome, Snapshot};
use crate::{CatalogError, codec};

pub type Key = Bytes;

/// A row with no value hides older rows of its key.
pub type Row = (Key, Option<Bytes>);

/// For how many commits the answer to a request is kept, in case it is sent again.
const REQUEST_MEMORY: Seq = 1 << 20;

/// The first byte of a key. Numbers in keys are big-endian, so that they sort.
#[derive(Clone, Copy)]
pub enum Table {
    /// Source and key, to a [`FileEntry`].
    Files = 1,
    /// The same rows again, for the files that failed, were cut short, or could not be indexed again.
    TroubledFiles = 2,
    /// Position, to a [`RecordedBatch`].
    AlertBatches = 3,
    /// Object, to its position, or before format 5 to nothing. Tells the collector which alert objects are named.
    AlertObjects = 4,
    /// Retired segment, to the segment that it was merged into, if any.
    Forwards = 5,
    /// Request, to the answer that it got.
    Requests = 6,
    /// Source and name of a log, to the alert batches of its files from before there were streams.
    LogAlerts = 7,
    /// The rows of `Files` again, for the indexed files that have been deleted.
    GoneFiles = 8,
    /// Source and [`Clue`](crate::Clue), to the streams that have it, newest first.
    Clues = 9,
    /// The rows of `Files` again, for the links and copies whose lines are visible under another name.
    DuplicateFiles = 10,
    /// The rows of `Files` again, for the dated texts that have left their files. They are sorted by family of names and
    /// last time, so that a sliding export need not read its whole past.
    GoneByTime = 20,
    /// The rows of `Files` again, for the files with text that could not be decoded, unless that was dismissed.
    UndecodedFiles = 21,
    /// Object of an expired alert batch, to where the hashes of its matches are.
    AlertTraces = 22,
    /// Log, to its last commits of alerts. Log, day, last time and batch, to an [`Alerted`](crate::Alerted).
    Alerted = 25,
    /// Source and last key, to a [`CensusPart`](crate::CensusPart). None is ever deleted.
    Census = 31,
    /// A [list](super::alert_lists), to the alert batches that it stands for.
    AlertLists = 37,
    /// The object that an alert batch had, to a [`RewrittenBatch`]. From format 6 on.
    RewrittenAlerts = 43,
    /// Commit, to its [`Arrival`](crate::Arrival)s. From format 7 on.
    Arrivals = 51,
}

const FILE_PREFIX_BYTES: usize = 5;
/// A hash of the family, and a time.
const TIME_PREFIX_BYTES: usize = 16;

impl Table {
    const OF_SOURCES: [Self; 9] = [
        Self::Files,
        Self::TroubledFiles,
        Self::LogAlerts,
        Self::GoneFiles,
        Self::Clues,
        Self::DuplicateFiles,
        Self::GoneByTime,
        Self::UndecodedFiles,
        Self::Census,
    ];

    fn key(self, first: &[u8], second: &[u8]) -> Key {
        [&[self as u8], first, second].concat().into()
    }

    pub fn file_key(self, source: SourceId, key: &str) -> Key {
        self.key(&source.0.to_be_bytes(), key.as_bytes())
    }

    pub fn file_range(self, source: SourceId, (from, to): (Bound<&str>, Bound<&str>)) -> Range<Key> {
        let start = match from {
            Bound::Included(key) => self.file_key(source, key),
            Bound::Excluded(key) => successor(&self.file_key(source, key)),
            Bound::Unbounded => self.file_key(source, ""),
        };
        let end = match to {
            Bound::Included(key) => successor(&self.file_key(source, key)),
            Bound::Excluded(key) => self.file_key(source, key),
            Bound::Unbounded => self.key(&source.0.to_be_bytes(), &[AFTER_ANY_TEXT]),
        };
        start..end
    }

    pub fn all_keys(self) -> Range<Key> {
        self.key(&[], &[])..vec![self as u8 + 1].into()
    }

    pub fn object_key(self, object: ObjectId) -> Key {
        self.key(&object.born.to_be_bytes(), &object.random.to_be_bytes())
    }
}

/// No UTF-8 text holds this byte, and no table has this number.
const AFTER_ANY_TEXT: u8 = 0xff;

pub fn all_keys() -> Range<Key> {
    Key::new()..Key::from_static(&[AFTER_ANY_TEXT])
}

/// The least key after this one.
pub fn successor(key: &[u8]) -> Key {
    [key, &[0]].concat().into()
}

pub fn alert_batch_key(position: AlertPosition) -> Key {
    Table::AlertBatches.key(&position.to_be_bytes(), &[])
}

/// `None` sorts after every key.
pub fn census_key(source: SourceId, through: Option<&str>) -> Key {
    Table::Census.key(&source.0.to_be_bytes(), through.map_or(&[AFTER_ANY_TEXT], str::as_bytes))
}

pub fn clue_key(source: SourceId, clue: u64) -> Key {
    Table::Clues.key(&source.0.to_be_bytes(), &clue.to_be_bytes())
}

/// The first key of the texts of this name's family whose last line is of this time or later.
pub fn gone_by_time_key(source: SourceId, name: &str, time: Timestamp) -> Key {
    // Stored, so it must not change: the folder, and the name's first word.
    let start = name.rfind('/').map_or(0, |slash| slash + 1);
    let family = &name[..name[start..].find(['.', '_', '-']).map_or(name.len(), |end| start + end)];
    let time = time.0.abs_diff(i64::MIN);
    let rest = [xxh3_64(family.as_bytes()).to_be_bytes(), time.to_be_bytes()];
    Table::GoneByTime.key(&source.0.to_be_bytes(), rest.as_flattened())
}

pub fn request_key(id: RequestId) -> Key {
    Table::Requests.key(&id.since.to_be_bytes(), &id.random.to_be_bytes())
}

pub fn request_is_forgotten(since: Seq, snapshot: &Snapshot) -> bool {
    since.saturating_add(REQUEST_MEMORY) < snapshot.seq
}

/// Whether no later commit or read can need the row, so that compaction may leave it out.
pub fn is_obsolete(key: &[u8], snapshot: &Snapshot) -> bool {
    match key.split_first() {
        Some((&table, rest)) if Table::OF_SOURCES.iter().any(|of| *of as u8 == table) => {
            rest.first_chunk().is_some_and(|id| snapshot.source(SourceId(u32::from_be_bytes(*id))).is_none())
        }
        Some((&table, rest)) if table == Table::Requests as u8 => {
            rest.first_chunk().is_some_and(|since| request_is_forgotten(u64::from_be_bytes(*since), snapshot))
        }
        Some((&table, rest)) if table == Table::Arrivals as u8 => {
            rest.first_chunk().is_some_and(|commit| u64::from_be_bytes(*commit) <= snapshot.arrivals_read().0)
        }
        _ => false,
    }
}

/// A [`FileEntry`] without what its key says.
type StoredFile = (FileId, FileVersion, FileOutcome, Seq, Vec<SegmentId>, Vec<ObjectId>, FileFacts);

impl FileEntry {
    /// Its key in [`Table::GoneByTime`], if it belongs there.
    pub(crate) fn key_by_time(&self) -> Option<Key> {
        let has_left = self.facts.gone || self.is_displaced() || self.outcome == FileOutcome::Forgotten;
        let is_comparable = self.is_listed() || !self.alerts.is_empty();
        if !has_left || !is_comparable || self.stated().is_empty() {
            return None;
        }
        let last = Timestamp(self.stated().to.0 - 1);
        Some(
            [&gone_by_time_key(self.file.source, self.name(), last), self.file.key.as_bytes()]
                .concat()
                .into(),
        )
    }

    pub(crate) fn encode(&self) -> Bytes {
        let Self { file, outcome, facts, seq, segments, alerts } = self;
        codec::encode(&(file.id, &file.version, outcome, seq, segments, alerts, facts))
    }

    /// `None` for a row of another table, or one that only hides an older row.
    pub(crate) fn of_row((key, value): Row) -> Option<Result<Self, CatalogError>> {
        let source = key.strip_prefix(&[Table::Files as u8])?.first_chunk()?;
        Some(Self::decode(SourceId(u32::from_be_bytes(*source)), &key, &value?))
    }

    pub(crate) fn decode(source: SourceId, row_key: &[u8], value: &[u8]) -> Result<Self, CatalogError> {
        let is_by_time = row_key.first() == Some(&(Table::GoneByTime as u8));
        let start = FILE_PREFIX_BYTES + if is_by_time { TIME_PREFIX_BYTES } else { 0 };
        let key = str::from_utf8(row_key.get(start..).unwrap_or_default());
        let key = key.map_err(codec::corrupt)?.to_owned();
        let (id, version, outcome, seq, segments, alerts, facts): StoredFile = codec::decode_grown(value)?;
        Ok(Self { file: FileRef { id, source, key, version }, outcome, facts, seq, segments, alerts })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordedBatch {
    pub position: AlertPosition,
    pub seq: Seq,
    /// By the leader's clock.
    pub recorded_at: Timestamp,
    pub meta: AlertBatchMeta,
}

/// Files go on naming the old object.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct RewrittenBatch {
    pub position: AlertPosition,
    pub seq: Seq,
    pub old: ObjectId,
    pub new: ObjectId,
}

impl RewrittenBatch {
    /// Its version is the commit of the last one, so that most indexes never have to look for any.
    pub(crate) const REGISTER: &str = "catalog/rewritten-alerts";
}

impl RecordedBatch {
    pub fn is_expired(&self) -> bool {
        self.meta.summary.is_empty()
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct RequestId {
    /// A commit that came before the request was first sent.
    pub since: Seq,
    pub random: u64,
}
