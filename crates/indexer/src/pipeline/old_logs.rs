//! How far each local log had been written when its source was added. One that grows before it is first read is no
//! historical file, yet its old lines must not page.

use std::fs::File;
use std::io::Read;
use std::os::unix::fs::FileExt;
use std::path::Path;

use serde::{Deserialize, Serialize};
use spoor_catalog::Snapshot;
use spoor_model::Source;
use spoor_records::text_of;
use xxhash_rust::xxh3::xxh3_64;

use super::folder::Stat;
use super::local::open;

const END_BYTES: u64 = 4 << 10;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct OldLog {
    identity: u64,
    bytes: u64,
    /// A hash, which shows that it has not been emptied and filled anew.
    end: u64,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct OldLogs {
    logs: Vec<OldLog>,
}

fn hash_of_end(file: &File, bytes: u64) -> Option<u64> {
    let mut end = vec![0; bytes.min(END_BYTES) as usize];
    let start = bytes - end.len() as u64;
    file.read_exact_at(&mut end, start).ok().map(|()| xxh3_64(&end))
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
            let file = open(&root.join(key)).ok().filter(|file| is_plain(file) == Some(true))?;
            let Stat { identity, version, .. } = Stat::of(&file.metadata().ok()?).ok()?;
            Some(OldLog { identity, bytes: version.size, end: hash_of_end(&file, version.size)? })
        };
        Self { logs: keys.into_iter().filter_map(note).collect() }
    }

    pub fn is_empty(&self) -> bool {
        self.logs.is_empty()
    }

    pub(super) fn of(snapshot: &Snapshot, source: &Source) -> Self {
        let register = snapshot.register(&Self::register_name(&source.name));
        register.and_then(|register| postcard::from_bytes(&register.value).ok()).unwrap_or_default()
    }

    /// How much of the file was there then. It blocks.
    pub(super) fn old_bytes(&self, file: &File, identity: u64) -> u64 {
        let log = self.logs.iter().find(|log| log.identity == identity);
        log.filter(|log| hash_of_end(file, log.bytes) == Some(log.end)).map_or(0, |log| log.bytes)
    }
}
