//! How far each local log had been written when its source was added. One that grows or is rotated before it is first read
//! is no historical file, yet its old lines must not page.

use std::cmp::Reverse;
use std::fs::File;
use std::io::{self, Read, Seek};
use std::os::unix::fs::FileExt;
use std::path::Path;

use serde::{Deserialize, Serialize};
use spoor_catalog::{FileEntry, Snapshot};
use spoor_model::{Source, Timestamp};
use spoor_records::{FILL_BYTES_MIN, text_of};
use spoor_store::is_draft;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::file::open;
use super::folder::{Folder, Stat};
use crate::pipeline::text::marks::Marker;
use spoor_model::rotation::{earlier_keys, previous_generation, uncompressed};

const END_BYTES: u64 = 4 << 10;
/// So that the register stays within its limit. A log with a longer one is known by its inode and date.
const KEY_BYTES_MAX: usize = 900;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct OldLog {
    key: String,
    identity: u64,
    modified: Timestamp,
    is_plain: bool,
    /// As it is stored, without the zeros that its writer has yet to fill.
    bytes: u64,
    /// A hash, which shows that it has not been emptied and filled anew.
    end: u64,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct OldLogs {
    logs: Vec<OldLog>,
}

pub(crate) fn has_drafts_name(key: &str) -> bool {
    key.split('/').any(is_draft)
}

fn hash_of_end(file: &File, bytes: u64) -> Option<u64> {
    let mut end = vec![0; bytes.min(END_BYTES) as usize];
    let start = bytes - end.len() as u64;
    file.read_exact_at(&mut end, start).ok().map(|()| xxh3_64(&end))
}

fn bytes_before_fill(file: &File, size: u64) -> Option<u64> {
    let (mut end, mut chunk) = (size, Vec::new());
    while end > 0 {
        chunk.resize(end.min((size - end).clamp(END_BYTES, 1 << 20)) as usize, 0);
        end -= chunk.len() as u64;
        file.read_exact_at(&mut chunk, end).ok()?;
        if let Some(last) = chunk.iter().rposition(|byte| *byte != 0) {
            end += last as u64 + 1;
            break;
        }
    }
    Some(if size - end >= FILL_BYTES_MIN as u64 { end } else { size })
}

/// Whether a place in the file is the same place in its text.
fn is_plain(mut file: &File) -> Option<bool> {
    let mut text = Vec::new();
    text_of(&mut file).ok()?.take(END_BYTES).read_to_end(&mut text).ok()?;
    Some(!text.is_empty() && hash_of_end(file, text.len() as u64)? == xxh3_64(&text))
}

impl OldLogs {
    /// Every node holds them, so they are only those that were written last.
    pub const MOST: usize = 1_000;

    pub fn register_name(source_name: &str) -> String {
        format!("old-logs/{source_name}")
    }

    /// It blocks.
    pub fn note(root: &Path, keys: impl IntoIterator<Item = String>) -> Self {
        let note = |key: String| {
            let file = open(&root.join(&key)).ok()?;
            let Stat { identity, version, .. } = Stat::of(&file.metadata().ok()?).ok()?;
            let (bytes, is_plain) = (bytes_before_fill(&file, version.size)?, is_plain(&file) == Some(true));
            let end = hash_of_end(&file, bytes).filter(|_| version.size > 0)?;
            let key = if key.len() <= KEY_BYTES_MAX { key } else { String::new() };
            Some(OldLog { key, identity, modified: version.modified, is_plain, bytes, end })
        };
        Self { logs: keys.into_iter().filter_map(note).collect() }
    }

    pub(crate) fn of(snapshot: &Snapshot, source: &Source) -> Self {
        let register = snapshot.register(&Self::register_name(&source.name));
        register.and_then(|register| postcard::from_bytes(&register.value).ok()).unwrap_or_default()
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.logs.is_empty()
    }

    /// Those whose text this file may have, its own first.
    pub(crate) fn related_to(&self, key: &str, file: &Stat) -> Vec<&OldLog> {
        let mut names = earlier_keys(key);
        names.extend(previous_generation(key).filter(|_| uncompressed(key) != key));
        // Moving and compressing keep a file's date, to the nanosecond.
        let is_related = |log: &&OldLog| {
            let is_it = log.is_file(file) || log.modified == file.version.modified;
            // A draft lands only when it gets its final name.
            names.contains(&log.key) || (is_it && (!has_drafts_name(&log.key) || has_drafts_name(key)))
        };
        let mut logs = Vec::from_iter(self.logs.iter().filter(is_related));
        logs.sort_by_key(|log| (!log.is_file(file), Reverse(log.bytes)));
        logs
    }
}

impl OldLog {
    /// It leads to the stream that has this text.
    pub fn clue(&self) -> u64 {
        xxh3_64_with_seed(&self.end.to_le_bytes(), self.identity)
    }

    pub fn is_file(&self, file: &Stat) -> bool {
        self.identity == file.identity
    }

    /// Whether the entry, which has this text, may have left out its last line.
    pub fn goes_beyond(&self, entry: &FileEntry) -> bool {
        entry.facts.unfinished || entry.facts.stream.as_ref().is_some_and(|it| it.mark.bytes < self.bytes)
    }

    /// Whether the file had room for more lines, which would change neither its size nor its date.
    pub fn has_room_in(&self, file: &Stat) -> bool {
        self.is_file(file) && self.bytes < file.version.size
    }

    pub fn was_emptied(&self, later: &FileEntry) -> bool {
        later.file.key == self.key && later.file.version.size < self.bytes
    }

    fn is_stored_in(&self, file: &File) -> bool {
        hash_of_end(file, self.bytes) == Some(self.end)
    }

    /// Whether its own file still has it, under any name nearby. It blocks.
    pub fn is_in(&self, folder: &Folder) -> bool {
        let has_it = |key: &String| {
            folder.open(key).is_ok_and(|(file, it)| self.is_file(&it) && self.is_stored_in(&file))
        };
        has_it(&self.key) || folder.neighbours(&self.key).names_of(self.identity).iter().any(has_it)
    }

    /// The length of its text, if the file starts with that. It blocks.
    pub fn text_bytes_in(&self, mut file: &File) -> Option<u64> {
        file.rewind().ok()?;
        match (self.is_stored_in(file), self.is_plain) {
            (true, true) => Some(self.bytes),
            (true, false) => {
                Some(Marker::stopping_at([u64::MAX]).read(&mut file.take(self.bytes)).mark().bytes)
            }
            (false, true) => {
                let (mut text, mut end) =
                    (text_of(&mut file).ok()?, vec![0; self.bytes.min(END_BYTES) as usize]);
                io::copy(&mut text.by_ref().take(self.bytes - end.len() as u64), &mut io::sink()).ok()?;
                text.read_exact(&mut end).ok()?;
                (xxh3_64(&end) == self.end).then_some(self.bytes)
            }
            (false, false) => None,
        }
    }
}
