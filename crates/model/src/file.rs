//! Log files and their blocks.

use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{FileVersion, SourceId, Tag, TimeRange};

/// Names one attempt at indexing one version of a file. Hiding it hides all of that attempt's blocks.
///
/// It is random, but its top 16 bits are a *rank*, which orders the versions of a key that have one date.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FileId(pub u64);

impl FileId {
    const BELOW_RANK: u32 = 48;
    /// The first version of a second leaves room for 4,096 more.
    const FIRST_RANKS: u16 = 0xf000;

    fn rank(self) -> u16 {
        (self.0 >> Self::BELOW_RANK) as u16
    }

    fn with_rank(self, rank: u16) -> Self {
        Self(u64::from(rank) << Self::BELOW_RANK | self.0 & ((1 << Self::BELOW_RANK) - 1))
    }

    /// Another ID for the same version, which keeps its place among the others.
    pub fn again(self, random: u64) -> Self {
        Self(random).with_rank(self.rank())
    }
}

/// How a file's bytes became records, terms and matches. The default is that of 0.1.0 and 0.2.0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reading {
    pub version: u16,
    /// A fingerprint of the source's reading settings.
    pub settings: u64,
}

impl Reading {
    /// Rises with each release that finds in a file what the last one did not.
    pub const VERSION: u16 = 6;
    /// The first under which the ledger notes each file's forms, so that a later change can name the files that it touches.
    pub const OF_FORMAT_6: u16 = 5;
    /// That of format 5, which every node keeps to while one that knows no later format may be among them.
    pub const OF_FORMAT_5: u16 = 4;
    pub const OF_FORMAT_4: u16 = 3;
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FileRef {
    pub id: FileId,
    pub source: SourceId,
    /// Relative to the source's URL.
    pub key: String,
    pub version: FileVersion,
}

impl FileRef {
    /// Makes a new version sort above the one that it follows under its key, though a bucket dates both alike.
    pub fn rank_after(&mut self, earlier: Option<&FileRef>) {
        let date = &mut self.version.modified;
        let Some(earlier) = earlier.filter(|it| it.version.modified.seconds() == date.seconds()) else {
            return self.id = self.id.with_rank(self.id.rank() % FileId::FIRST_RANKS);
        };
        // A notification gives parts of a second where a listing does not.
        if matches!(self.version.etag, Tag::Object(_)) {
            *date = earlier.version.modified.max(*date);
        }
        self.id = self.id.with_rank(earlier.id.rank().saturating_add(1));
    }
}

/// Text between a file's records (titles, headers, an envelope's other keys) is searched as records of its own,
/// *asides*. They count from here, so that the file's records keep their numbers.
pub const FIRST_ASIDE: u64 = 1_000_000_000_001;

/// A run of whole records of one file, and all that is needed to read it alone.
///
/// Each block may also have a *sidecar* in its segment: a gzip window, or a copy of the block.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockInfo {
    pub file: Arc<FileRef>,
    /// Counts from 1.
    pub first_record: u64,
    pub records: u32,
    /// Uncompressed size.
    pub bytes: u32,
    /// The tightest range that holds every record's time, and the file's if a record expires only with that.
    pub time: TimeRange,
    /// What to fetch of the log file. Empty when the sidecar is a copy.
    pub raw: Range<u64>,
    /// How to resume decompressing and parsing here. Only `spoor-records` reads it.
    pub resume: Vec<u8>,
}

#[test]
fn a_later_version_of_one_second_sorts_higher_whatever_its_random_bits() {
    let file = |id, millis: i64| {
        let modified =
            crate::Timestamp::from_seconds(7).plus(std::time::Duration::from_millis(millis as u64));
        let version = FileVersion::new("tag", 1, modified);
        FileRef { id: FileId(id), source: SourceId(1), key: "a".into(), version }
    };
    let (mut first, mut second) = (file(u64::MAX, 700), file(0, 0));
    first.rank_after(None);
    second.rank_after(Some(&first));
    assert!(
        (first.version.modified, first.id.again(u64::MAX)) < (second.version.modified, second.id.again(0))
    );
}
