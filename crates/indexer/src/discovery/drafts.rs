//! Tells a local log that is only named like a draft from a file that is about to be renamed, or is no log.

use std::collections::HashSet;
use std::fs::{self, File, Metadata};
use std::io::Read;
use std::os::unix::fs::MetadataExt;
use std::panic::catch_unwind;
use std::path::{Path, PathBuf};
use std::time::Duration;

use parking_lot::Mutex;
use spoor_records::{ReadError, text_of};
use spoor_store::{is_staged, without_draft_suffix};

use crate::pipeline::{earlier_keys, head, uncompressed};

/// A temporary file that is younger would be read for nothing, and a rewrite of a log would alert twice.
const LASTS_FOR: Duration = Duration::from_secs(30);
const HEAD_BYTES: u64 = 256;
const LOGS_REMEMBERED: usize = 100_000;
/// Other dot files are settings, keys, editors' swap files and transfers under way.
const LOG_ENDINGS: [&str; 7] = [".log", ".jsonl", ".ndjson", ".csv", ".tsv", ".txt", ".out"];

/// Every call blocks.
pub(super) struct Drafts {
    root: PathBuf,
    /// The keys that have been taken for logs. What is rotated from one does not wait, or its lines would be missing.
    logs: Mutex<HashSet<String>>,
}

impl Drafts {
    pub fn new(root: PathBuf) -> Self {
        Self { root, logs: Mutex::default() }
    }

    /// For a key whose last name is a draft's.
    pub fn is_log(&self, key: &str) -> bool {
        let path = self.root.join(key);
        let is_rotated_from = |log: &String| self.logs.lock().contains(log) || self.is_log(log);
        let is_due = |metadata| has_lasted(&metadata) || earlier_keys(key).iter().any(is_rotated_from);
        let is_log = may_be_log(&path) && fs::metadata(&path).is_ok_and(is_due);
        let mut logs = self.logs.lock();
        if logs.len() > LOGS_REMEMBERED {
            logs.clear();
        }
        logs.extend(is_log.then(|| key.to_owned()));
        is_log
    }
}

/// Whether a file with a draft's name will be taken for a log if it lasts. It blocks.
pub(super) fn may_be_log(path: &Path) -> bool {
    let Some(name) = path.file_name().and_then(|it| it.to_str()).filter(|_| path.is_file()) else {
        return false;
    };
    let (final_name, is_log) = match (name.strip_prefix('.'), without_draft_suffix(name)) {
        // `._app.log` is macOS's metadata, and `.#app.log` a lock of Emacs.
        (Some(shown), _) if shown.starts_with(['_', '#']) => return false,
        (Some(shown), _) => {
            let is_named_so = ends_like_log(shown) || earlier_keys(shown).iter().any(|it| ends_like_log(it));
            (shown, is_named_so && !is_binary(path))
        }
        (None, Some(stem)) => {
            // `app.log.tmp` and `app.part` are unfinished, and another file has their lines or will have.
            let stands_alone =
                name.ends_with(".tmp") && !stem.contains('.') && !path.with_file_name(stem).exists();
            (stem, (stands_alone || is_staged(name)) && starts_with_text(path))
        }
        (None, None) => return false,
    };
    let is_version_of = |other| {
        let other = path.with_file_name(other);
        starts_alike(path, &other) && outlives(path, &other) != Some(true)
    };
    is_log && !is_version_of(final_name) && !is_version_of(uncompressed(final_name))
}

fn ends_like_log(name: &str) -> bool {
    LOG_ENDINGS.iter().any(|ending| name.ends_with(ending))
}

/// A live log is never still, so it counts from when it was made.
fn has_lasted(metadata: &Metadata) -> bool {
    let mut times = metadata.created().into_iter().chain(metadata.modified());
    times.any(|time| time.elapsed().is_ok_and(|age| age >= LASTS_FOR))
}

/// The start of its text. `None` if it has none, or cannot be read.
fn text(path: &Path) -> Option<Vec<u8>> {
    // Opening a pipe might never end, and a decoder that panics must not stop the listing.
    let file = path.is_file().then(|| File::open(path))?.ok()?;
    let mut text = catch_unwind(|| head(&mut &file)).ok()?;
    text.truncate(HEAD_BYTES as usize);
    Some(text).filter(|text| !text.is_empty())
}

/// It would fail, and make every answer partial.
fn is_binary(path: &Path) -> bool {
    let is_refused = |file: File| matches!(text_of(&mut &file), Err(ReadError::Refused(_)));
    File::open(path).is_ok_and(|file| catch_unwind(|| is_refused(file)).unwrap_or(false))
}

/// Anything else may be half of a compressed file.
fn starts_with_text(path: &Path) -> bool {
    let mut head = Vec::new();
    let is_invalid = |head: &[u8]| str::from_utf8(head).is_err_and(|error| error.error_len().is_some());
    let read = File::open(path).and_then(|file| file.take(HEAD_BYTES).read_to_end(&mut head));
    matches!(read, Ok(1..)) && !head.contains(&0) && !is_invalid(&head)
}

/// Whether the draft may be another version of that file.
fn starts_alike(draft: &Path, other: &Path) -> bool {
    text(other).is_some_and(|other| {
        text(draft).is_some_and(|own| own.starts_with(&other) || other.starts_with(&own))
    })
}

/// Whether it was there before the other file and has gone on, which makes that one its copy.
fn outlives(draft: &Path, other: &Path) -> Option<bool> {
    let (own, other) = (fs::metadata(draft).ok()?, fs::metadata(other).ok()?);
    let changed = |file: &fs::Metadata| (file.ctime(), file.ctime_nsec());
    Some(
        own.created().ok()? < other.created().ok()?
            && own.len() > other.len()
            && changed(&own) >= changed(&other),
    )
}
