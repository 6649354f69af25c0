//! The one order of lines, and the cursor that resumes it.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use spoor_model::{BlockInfo, FileId, FileRef, Seq, SourceId, TimeRange, Timestamp};

use crate::SearchError;
use crate::seal::{seal, unseal};

/// Names a line. Answers come greatest first, and no two lines are equal, whatever their text.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position {
    pub time: Timestamp,
    pub source: SourceId,
    pub file: Arc<str>,
    /// A version that was overwritten may stay searchable beside the next.
    pub version: (Timestamp, FileId),
    pub record: u64,
}

impl Position {
    /// No line in the range is greater.
    pub fn above(time: TimeRange) -> Self {
        Self {
            time: last_instant(time),
            source: SourceId(u32::MAX),
            file: Arc::default(),
            version: (Timestamp::MAX, FileId(u64::MAX)),
            record: u64::MAX,
        }
    }

    /// No line of the block is greater. Naming the file and record lets a long file whose lines all share
    /// one time stream out block by block.
    pub fn above_block(block: &BlockInfo) -> Self {
        let record = (block.first_record + u64::from(block.records)).saturating_sub(1);
        Self { time: last_instant(block.time), record, ..Self::below_block(block) }
    }

    /// No line of the block is less.
    pub fn below_block(block: &BlockInfo) -> Self {
        let (source, file) = (block.file.source, block.file.key.as_str().into());
        Self {
            time: block.time.from,
            source,
            file,
            version: version_of(&block.file),
            record: block.first_record,
        }
    }
}

/// Among versions of one date, the ID's rank decides. A file that is indexed again keeps both.
pub fn version_of(file: &FileRef) -> (Timestamp, FileId) {
    (file.version.modified, file.id)
}

/// What clients know a version by.
pub fn version_name(file: FileId) -> String {
    format!("{:016x}", xxhash_rust::xxh3::xxh3_64(&file.0.to_le_bytes()))
}

fn last_instant(time: TimeRange) -> Timestamp {
    Timestamp(time.to.0.saturating_sub(1))
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Cursor {
    pub snapshot: Seq,
    /// The last line sent.
    pub last: Position,
    /// It follows the rest, where nodes of format 4 pass over it. Their cursors lack it.
    #[serde(skip)]
    pub carried: Carried,
    /// The lines of all pages so far. It follows that in turn, and the cursors of 0.5.0 lack it.
    #[serde(skip)]
    pub given: u64,
    /// Those of the first page. It comes last, and the cursors of 0.5.0 lack it too.
    #[serde(skip)]
    pub sources: Option<SourcesSeen>,
}

/// Stands for a set of sources, since a new one always has a higher ID.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct SourcesSeen {
    newest: SourceId,
    count: usize,
}

impl SourcesSeen {
    pub fn of<'a>(ids: impl Iterator<Item = &'a SourceId> + Clone) -> Option<Self> {
        Some(Self { newest: *ids.clone().max()?, count: ids.count() })
    }

    /// The newest, if all are still among these. A newer source then has none of their lines.
    pub fn newest_if_all_in<'a>(self, ids: impl Iterator<Item = &'a SourceId>) -> Option<SourceId> {
        (ids.filter(|id| **id <= self.newest).count() == self.count).then_some(self.newest)
    }
}

/// What later pages need of the first, and could not work out again.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Carried {
    /// A client may reckon it from the present.
    pub from: Option<Timestamp>,
    /// Those that no page has named yet. The catalog knows only the present ones.
    pub gaps: Vec<(SourceId, TimeRange)>,
}

/// Sealed, since a snapshot's number tells how busy the sources are that the caller may not see. The seal
/// covers the query, so a cursor cannot continue another one by mistake.
impl Cursor {
    pub fn encode(&self, query: &str, key: &[u8; 32]) -> String {
        seal(
            postcard::to_stdvec(&(self, &self.carried, self.given, self.sources))
                .expect("a cursor always encodes"),
            query,
            key,
        )
    }

    pub fn decode(text: &str, query: &str, key: &[u8; 32]) -> Result<Self, SearchError> {
        let cursor = unseal(text, query, key).and_then(|bytes| {
            let (cursor, rest) = postcard::take_from_bytes(&bytes).ok()?;
            let (carried, rest) = postcard::take_from_bytes(rest).unwrap_or_default();
            let (given, sources) = postcard::from_bytes(rest).unwrap_or_default();
            Some(Self { carried, given, sources, ..cursor })
        });
        cursor.ok_or_else(|| SearchError::Invalid("the cursor does not come from this query".into()))
    }
}
