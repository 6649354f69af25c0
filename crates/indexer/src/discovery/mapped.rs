//! Local logs that are made at full size and then filled. Writes through a memory map may change neither a file's size nor
//! its date, so the zeros at its end are watched instead. Every call blocks.

use std::collections::HashMap;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use parking_lot::Mutex;
use spoor_records::FILL_BYTES_MIN;
use xxhash_rust::xxh3::xxh3_64;

use super::page::ListedFile;
use crate::pipeline::{digest_and_end, open};

const FILES_REMEMBERED: usize = 1_000_000;

#[derive(Clone, Copy)]
enum Seen {
    WithoutFill,
    /// The ledger had all that lay before this, and zeros followed.
    IndexedUpTo(u64),
    Unchecked,
}

pub(super) struct MappedLogs {
    root: PathBuf,
    /// By the hash of a key, with the fingerprint of the version.
    seen: Mutex<HashMap<u64, (u64, Seen)>>,
}

fn has_zeros_at(file: &File, at: u64) -> bool {
    let mut bytes = [1; FILL_BYTES_MIN];
    file.read_exact_at(&mut bytes, at).is_ok() && bytes == [0; FILL_BYTES_MIN]
}

impl MappedLogs {
    pub fn new(root: PathBuf) -> Self {
        Self { root, seen: Mutex::default() }
    }

    /// Whether it has, or had, zeros at its end, and is not known to be as the ledger has it.
    pub fn may_have_changed(&self, file: &ListedFile) -> bool {
        let seen = self.seen.lock().get(&xxh3_64(file.key.as_bytes())).copied();
        let zeros_at = |at| open(&self.root.join(&file.key)).map(|opened| has_zeros_at(&opened, at));
        match seen.filter(|(version, _)| *version == file.fingerprint()).map(|(_, seen)| seen) {
            Some(Seen::WithoutFill) => false,
            Some(Seen::IndexedUpTo(end)) => matches!(zeros_at(end), Ok(false)),
            Some(Seen::Unchecked) => true,
            None => zeros_at(file.version.size - FILL_BYTES_MIN as u64).is_ok_and(|has_fill| {
                self.note(file, if has_fill { Seen::Unchecked } else { Seen::WithoutFill });
                has_fill
            }),
        }
    }

    /// Reads all of it.
    pub fn differs_from(&self, file: &ListedFile, indexed: u64) -> bool {
        let Ok((digest, end)) = open(&self.root.join(&file.key)).and_then(|it| digest_and_end(&it)) else {
            return false;
        };
        if digest == indexed {
            let is_full = end + FILL_BYTES_MIN as u64 > file.version.size;
            self.note(file, if is_full { Seen::WithoutFill } else { Seen::IndexedUpTo(end) });
        }
        digest != indexed
    }

    fn note(&self, file: &ListedFile, state: Seen) {
        let mut seen = self.seen.lock();
        if seen.len() > FILES_REMEMBERED {
            seen.clear();
        }
        seen.insert(xxh3_64(file.key.as_bytes()), (file.fingerprint(), state));
    }
}
