//! How a log's text passes from version to version and from name to name.
//!
//! The versions that extend one another are a *stream*. One entry holds each stream, so its lines are visible once.

use serde::{Deserialize, Serialize};
use spoor_model::{FileId, ObjectId, TimeRange};

use super::sketch::Sketch;

/// No file's name holds it, and it sorts an entry that was displaced right after its key's.
pub(crate) const DISPLACED: char = '\0';

/// The start of a text, after decompression.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    pub bytes: u64,
    pub hash: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stream {
    pub id: u64,
    /// What the rules have judged.
    pub mark: Mark,
    /// A hash of how that was cut into records and parsed, which more text can change.
    pub cut: u64,
    /// How many asides it held.
    pub asides: u64,
    /// Of the records that state their own time.
    pub stated: TimeRange,
    /// Of those too.
    pub ends: Option<Ends>,
    pub sketch: Sketch,
    /// If its entry stands only for those of the text's lines that a later version lacks, the times that they state.
    pub rest: Option<TimeRange>,
    /// Hashes of the IDs of the rules that have matched in it, sorted. They outlast the alerts.
    pub matched: Vec<u32>,
    /// The keys that the entry's alerts were raised under.
    pub alerted_as: Vec<String>,
    /// It began by rewriting a version that had matches, which may come again anywhere in it.
    pub is_rewrite: bool,
    /// It was displaced when its text had been seen under another name.
    pub has_moved: bool,
    pub local: Option<LocalFile>,
    /// The names that it was written under, of which a local file has several if it was linked or moved.
    pub logs: Vec<String>,
}

/// Hashes of the first and the last of some records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ends {
    pub first: u64,
    pub last: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LocalFile {
    /// A hash of its inode's number and birth.
    pub identity: u64,
    /// A hash.
    pub first_line: u64,
}

/// The file under whose name a link's or a copy's lines are visible.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Original {
    pub key: String,
    /// When it has another, the duplicate must be looked at again.
    pub etag: String,
}

/// What publishing a version does to the entries that came before it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Succession {
    /// For the entry under its own key.
    pub former: Former,
    pub taken: Vec<Taken>,
    /// The earlier alert batches that its entry is to list.
    pub alerts: Vec<ObjectId>,
    pub clues: Vec<Clue>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Former {
    #[default]
    Replaced,
    /// Its lines are hidden, and its stream is displaced, in case the text turns up again.
    Remembered,
    /// It is another file. It is displaced, and stays as a deleted file does.
    Stays { has_moved: bool },
}

/// An entry, under any key, whose lines are hidden since the new version has them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Taken {
    /// As [`FileEntry::name`](crate::FileEntry::name) gives it, since the entry may be displaced meanwhile.
    pub name: String,
    pub stream: u64,
    /// The commit is refused unless the stream's entry still has this.
    pub id: FileId,
    /// The new version lacks the last of them, so the entry stays, as a failed file.
    pub loses_end: bool,
}

/// Something to find a stream by when it turns up under another name.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Clue {
    pub hash: u64,
    /// The commit is refused unless this is still the clue's newest stream, or zero for none. So two files that are
    /// one log cannot both start a stream.
    pub newest: Option<u64>,
}

/// Where a clue leads.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lead {
    pub name: String,
    pub stream: u64,
}

pub(crate) fn displaced_key(name: &str, stream: u64) -> String {
    format!("{name}{DISPLACED}{stream:016x}")
}
