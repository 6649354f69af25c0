//! Local logs that are written through a memory map, which may change neither a file's size nor its date.
//!
//! One that is made at full size and then filled shows that in the zeros at its end, which every listing looks at. One that
//! is written over, as a ring is, shows it only in its digest, which is compared ever more seldom. Every call blocks.

use std::collections::HashMap;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::time::Duration;

use parking_lot::Mutex;
use spoor_records::FILL_BYTES_MIN;
use tokio::time::Instant;
use xxhash_rust::xxh3::xxh3_64;

use super::page::ListedFile;
use crate::pipeline::{digest_and_end, open};

const FILES_REMEMBERED: usize = 1_000_000;
/// The pause doubles while nothing changes, so a file is read a dozen times in its first hour.
const FIRST_PAUSE: Duration = Duration::from_secs(5);
const LONGEST_PAUSE: Duration = Duration::from_mins(10);

#[derive(Clone, Copy)]
enum Fill {
    None,
    /// The ledger had all that lay before this, and zeros followed.
    IndexedUpTo(u64),
    Unchecked,
}

#[derive(Clone, Copy)]
struct Seen {
    /// A fingerprint.
    version: u64,
    fill: Fill,
    compared: Instant,
    pause: Duration,
}

pub(super) struct MappedLogs {
    root: PathBuf,
    /// By the hash of a key.
    seen: Mutex<HashMap<u64, Seen>>,
}

fn has_zeros_at(file: &File, at: u64) -> bool {
    let mut bytes = [1; FILL_BYTES_MIN];
    file.read_exact_at(&mut bytes, at).is_ok() && bytes == [0; FILL_BYTES_MIN]
}

impl MappedLogs {
    pub fn new(root: PathBuf) -> Self {
        Self { root, seen: Mutex::default() }
    }

    /// Whether it is to be compared with the ledger now.
    pub fn may_have_changed(&self, file: &ListedFile, now: Instant) -> bool {
        let (key, version) = (xxh3_64(file.key.as_bytes()), file.fingerprint());
        let known = self.seen.lock().get(&key).copied().filter(|seen| seen.version == version);
        let zeros_at = |at| open(&self.root.join(&file.key)).map(|opened| has_zeros_at(&opened, at));
        let seen = match known {
            Some(seen) if now - seen.compared >= seen.pause => {
                Seen { compared: now, pause: (seen.pause * 2).min(LONGEST_PAUSE), ..seen }
            }
            Some(Seen { fill: Fill::None, .. }) => return false,
            Some(Seen { fill: Fill::IndexedUpTo(end), .. }) => return matches!(zeros_at(end), Ok(false)),
            Some(Seen { fill: Fill::Unchecked, .. }) => return true,
            None => {
                let Ok(has_fill) = zeros_at(file.version.size.saturating_sub(FILL_BYTES_MIN as u64)) else {
                    return false;
                };
                let fill = if has_fill { Fill::Unchecked } else { Fill::None };
                Seen { version, fill, compared: now, pause: FIRST_PAUSE }
            }
        };
        let mut all = self.seen.lock();
        if all.len() > FILES_REMEMBERED {
            all.clear();
        }
        all.insert(key, seen);
        true
    }

    /// Reads all of it.
    pub fn differs_from(&self, file: &ListedFile, indexed: u64) -> bool {
        let Ok((digest, end)) = open(&self.root.join(&file.key)).and_then(|it| digest_and_end(&it)) else {
            return false;
        };
        if let Some(seen) = self.seen.lock().get_mut(&xxh3_64(file.key.as_bytes())) {
            if digest != indexed {
                seen.pause = FIRST_PAUSE;
            } else if end + FILL_BYTES_MIN as u64 > file.version.size {
                seen.fill = Fill::None;
            } else {
                seen.fill = Fill::IndexedUpTo(end);
            }
        }
        digest != indexed
    }
}
