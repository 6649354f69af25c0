//! An immutable batch of matches.
//!
//! A batch is a row of zstd frames, each a *section* of one rule's matches in one source. Its summary, which
//! the catalog keeps, lists them, so a reader fetches only the rule that it wants and can count without reading.

mod stand_in;
mod writer;

use std::ops::Range;
use std::sync::Arc;

use foldhash::HashSet;
use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use spoor_catalog::{AlertPosition, FileEntry, RecordedBatch};
use spoor_model::{AlertId, Level, ObjectId, ObjectKind, RuleInfo, SourceId, Timestamp};
use spoor_rules::{Tally, Window};

pub use self::writer::{Batch, BatchWriter, MatchedLine};
use crate::error::{AlertsError, Result};
use crate::stored::{Backend, decode, unpack};

/// How many sections or batches one reader fetches at a time.
pub(crate) const READ_AHEAD: usize = 16;
const SMALL_SECTION_BYTES: u64 = 4 << 10;
const FRAME_START: [u8; 4] = zstd::zstd_safe::MAGICNUMBER.to_le_bytes();

/// Stands for a rule's ID where space matters.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct RuleKey([u8; 8]);

impl RuleKey {
    pub fn of(rule: &str) -> Self {
        Self(xxhash_rust::xxh3::xxh3_64(rule.as_bytes()).to_le_bytes())
    }
}

/// What all the matches of a section share.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct Label {
    pub rule: RuleKey,
    pub level: Level,
    pub source: SourceId,
    pub historical: bool,
    /// False for matches that only feed counting rules.
    pub alerts: bool,
    pub has_tallies: bool,
}

#[derive(Serialize, Deserialize)]
struct SummaryEntry {
    label: Label,
    matches: u32,
    bytes: u64,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Section {
    pub rule: Arc<RuleInfo>,
    /// Kept here because alerts outlive their source.
    pub source: String,
    pub entries: Vec<Entry>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Entry {
    pub id: AlertId,
    pub file: String,
    pub record: u64,
    pub time: Timestamp,
    pub raw: String,
    pub tallies: Vec<Tally>,
    pub window: Option<Window>,
}

/// A section's place in the one order of all sections.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Place {
    pub batch: AlertPosition,
    pub section: u32,
}

/// A committed section, not yet read.
#[derive(Clone, Debug)]
pub(crate) struct SectionRef {
    pub label: Label,
    pub matches: u64,
    pub place: Place,
    pub recorded_at: Timestamp,
    object: ObjectId,
    bytes: Range<u64>,
}

pub(crate) fn sections_of(batch: &RecordedBatch) -> Result<Vec<SectionRef>> {
    let mut offset = 0;
    let locate = |(entry, section): (SummaryEntry, u32)| {
        offset += entry.bytes;
        SectionRef {
            label: entry.label,
            matches: entry.matches.into(),
            place: Place { batch: batch.position, section },
            recorded_at: batch.recorded_at,
            object: batch.meta.object,
            bytes: offset - entry.bytes..offset,
        }
    };
    Ok(decode::<Vec<SummaryEntry>>(&batch.meta.summary)?.into_iter().zip(0..).map(locate).collect())
}

impl SectionRef {
    pub fn is_small(&self) -> bool {
        self.bytes.end - self.bytes.start <= SMALL_SECTION_BYTES
    }

    pub async fn read(&self, backend: &Backend) -> Result<Section> {
        let section: Section =
            backend.read_packed(ObjectKind::Alerts, self.object, Some(self.bytes.clone())).await?;
        if section.entries.len() as u64 != self.matches || RuleKey::of(&section.rule.id) != self.label.rule {
            return Err(AlertsError::Damaged(format!("batch {} differs from its summary", self.object)));
        }
        Ok(section)
    }
}

/// The matches that earlier versions of one file have already had recorded.
#[derive(Clone, Debug, Default)]
pub struct RecordedIds(HashSet<AlertId>);

impl RecordedIds {
    pub fn contains(&self, id: AlertId) -> bool {
        self.0.contains(&id)
    }

    /// Passes over what is damaged, so those matches are recorded afresh and the file is not held up.
    pub(crate) async fn read(backend: &Backend, entry: &FileEntry) -> Result<Self> {
        let read = |object| backend.read(ObjectKind::Alerts, object, None);
        let mut objects = stream::iter(entry.alerts.clone()).map(read).buffer_unordered(READ_AHEAD);
        let mut ids = HashSet::default();
        while let Some(object) = objects.next().await {
            let object = unless_damaged(object)?.unwrap_or_default();
            let mut rest = &object[..];
            while let Some(start) = rest.windows(FRAME_START.len()).position(|it| it == FRAME_START) {
                rest = &rest[start..];
                let length = zstd::zstd_safe::find_frame_compressed_size(rest).unwrap_or_default();
                let section = unless_damaged(unpack::<Section>(&rest[..length]))?;
                rest = &rest[if section.is_some() { length } else { FRAME_START.len() }..];
                let entries = section.into_iter().flat_map(|section| section.entries);
                ids.extend(entries.filter(|it| it.file == entry.file.key).map(|it| it.id));
            }
        }
        Ok(Self(ids))
    }
}

fn unless_damaged<T>(outcome: Result<T>) -> Result<Option<T>> {
    match outcome {
        Err(error @ AlertsError::Damaged(_)) => {
            tracing::warn!(%error, "a file's earlier alerts are unreadable, and may be recorded again");
            Ok(None)
        }
        outcome => outcome.map(Some),
    }
}

impl std::fmt::Display for Place {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{}.{}", self.batch, self.section)
    }
}
