//! How lines pass from one ledger entry to another.
//!
//! One entry holds each saved line. A new version of a file takes the lines that it has from the entries that held
//! them, and all others stay where they are. The indexer works out which are which, and the catalog checks the sums.

use serde::{Deserialize, Serialize};
use spoor_model::{FileId, FileVersion, ObjectId, SourceId, Tag, TimeRange};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// No file's name holds it, and it sorts an entry that was displaced right after its key's.
pub(crate) const DISPLACED: char = '\0';
/// Format 4 has no [lists](super::alert_lists), and leaves a rest only its last so many.
pub(crate) const ALERT_BATCHES_OF_A_REST: usize = 64;

/// The start of a text, after decompression.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    pub bytes: u64,
    pub hash: u64,
}

/// What an entry knows of its text. The versions that extend one another, under any names, are one stream.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stream {
    pub id: u64,
    /// The first stream that it took lines from, or its own ID. The parts of a log that was cut in two share it.
    pub log: u64,
    /// The key under which that stream began, if this entry has another.
    pub first_name: Option<String>,
    /// The other keys that its file had when it was last read.
    pub links: Vec<String>,
    /// What the rules have judged.
    pub mark: Mark,
    /// Of the first few kilobytes, which tells most other texts apart unread.
    pub head: Option<Mark>,
    /// A hash of how the text was cut into records and parsed, which more text can change.
    pub cut: Option<u64>,
    pub asides: u64,
    /// Of the records that have a time of their own.
    pub stated: TimeRange,
    /// Other entries have taken some of its lines.
    pub is_rest: bool,
    /// The start of its text that they took, if that is what they took.
    pub given_start: Option<Mark>,
    /// Hashes of the IDs of the rules that have matched in it, sorted. They outlast the alerts.
    pub matched: Vec<u32>,
    /// The keys that the entry's alerts were raised under.
    pub alerted_as: Vec<String>,
    /// A hash of its inode's number and birth, if it is in a directory.
    pub identity: Option<u64>,
    /// The index keeps a copy of it whatever its source's settings say, since it may change.
    pub needs_copy: bool,
    /// If it has been renamed, the key and generation that its alerts' IDs are made from.
    #[serde(skip)]
    pub origin: Option<(String, u32)>,
}

/// The file under whose name a link's or a copy's lines are visible.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Original {
    pub key: String,
    /// When it has another, the duplicate must be looked at again.
    pub etag: Tag,
}

/// What publishing a version does to the entries that came before it. One under its own key that is not among the
/// `takes` stays, as a gone file.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Succession {
    pub takes: Vec<Take>,
    /// The earlier alert batches that its entry is to list.
    pub alerts: Vec<ObjectId>,
    pub clues: Vec<Clue>,
    /// The commit is refused if one of these keys has an entry, since the file was not compared with it.
    pub absent: Vec<String>,
    /// Likewise, if one of these clues leads anywhere.
    pub absent_clues: Vec<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Take {
    pub source: SourceId,
    /// As [`FileEntry::name`](crate::FileEntry::name) gives it, since the entry may be displaced meanwhile.
    pub name: String,
    pub stream: u64,
    /// The commit is refused unless the stream's entry still has this.
    pub id: FileId,
    pub share: Share,
}

/// How much of an entry's text a new version has, and what becomes of the remainder.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Share {
    /// It starts with all of it.
    Whole,
    /// It has so many of the records, and the others stay in a rest.
    Lines { taken: u64, rest: Option<Rest> },
    /// It may have any of the records, and there is no copy to tell. The entry becomes a gap. One without a mark keeps
    /// these checksums, in case its text comes back. `given` are the numbers of the alerted lines that it is known to have.
    Unknown { checksums: Vec<u8>, given: Vec<u64> },
    /// It has none. The entry stays, as a gone file.
    Nothing,
    /// The source's owner wants only the newest version. The entry is remembered for its alerts; a memory is deleted.
    Dismissed,
    /// From format 5 on. As `Unknown`, but the records that it lacks are known to lie in this time, and so does the gap.
    AllBut { time: TimeRange, given: Vec<u64> },
}

/// The records of a copy that a new version lacks. They are in the commit's segments.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Rest {
    pub id: FileId,
    pub records: u64,
    pub log_bytes: u64,
    pub time: TimeRange,
    pub guessed_times: u64,
    pub given_start: Option<Mark>,
}

/// Something to find a stream by when its text turns up under another name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Clue {
    pub hash: u64,
    pub guard: Guard,
}

/// Keeps two files that have not been compared from both being published. Each variant has the newest stream that the
/// clue led to when the file was compared, or zero for none.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Guard {
    None,
    /// The commit is refused if the clue has led to another stream since.
    Any(u64),
    /// Likewise, if that is a namesake's.
    Namesakes(u64),
}

impl Clue {
    pub fn unguarded(hash: u64) -> Self {
        Self { hash, guard: Guard::None }
    }

    /// It says that these bytes have been read under this key. It is stored, so it must not change.
    pub fn of_bytes(key: &str, version: &FileVersion) -> u64 {
        xxh3_64_with_seed(key.as_bytes(), xxh3_64_with_seed(version.etag.text().as_bytes(), version.size))
    }

    /// Likewise, it says that this very upload has had its verdict. `None` if it has no ID.
    pub fn of_upload(key: &str, version: &FileVersion) -> Option<u64> {
        Some(xxh3_64_with_seed(version.id.as_ref()?.0.as_bytes(), Self::of_bytes(key, version)))
    }

    /// The hash of a local file's inode. `None` for an object.
    pub fn of_inode(etag: &Tag) -> Option<u64> {
        etag.inode().map(|inode| xxh3_64(format!("{inode:x}").as_bytes()))
    }
}

/// Where a clue leads.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lead {
    pub name: String,
    pub stream: u64,
}

pub(crate) fn name_in(key: &str) -> &str {
    key.split(DISPLACED).next().unwrap_or_default()
}

pub fn displaced_key(name: &str, stream: u64) -> String {
    format!("{name}{DISPLACED}{stream:016x}")
}
