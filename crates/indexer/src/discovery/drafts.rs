//! Tells a local log that is only named like a draft from a file that is about to be renamed, or is no log.

use std::collections::HashSet;
use std::fs::{self, File, Metadata};
use std::io::{self, Read};
use std::os::unix::fs::MetadataExt;
use std::panic::catch_unwind;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use parking_lot::Mutex;
use spoor_records::{ReadError, text_of};
use spoor_store::{is_draft, without_draft_suffix};

use crate::pipeline::{earlier_keys, head};

/// A dot file that is younger may be a rewrite of a log, which would alert twice.
const LASTS_FOR: Duration = Duration::from_secs(30);
const HEAD_BYTES: u64 = 256;
const LOGS_REMEMBERED: usize = 100_000;
/// Other dot files are settings, keys, editors' swap files and transfers under way.
const LOG_ENDINGS: [&str; 7] = [".log", ".jsonl", ".ndjson", ".csv", ".tsv", ".txt", ".out"];

/// Every call blocks.
pub(super) struct Drafts {
    root: PathBuf,
    /// How long a file with a transfer's name must have been there.
    patience: Duration,
    /// The keys that have been taken for logs. What is rotated from one does not wait, or its lines would be missing.
    logs: Mutex<HashSet<String>>,
}

impl Drafts {
    pub fn new(root: PathBuf, patience: Duration) -> Self {
        Self { root, patience, logs: Mutex::default() }
    }

    /// For a key with a draft's name in it. `names` gives those in a folder that start with some text.
    pub fn is_log(&self, key: &str, names: &dyn Fn(&Path, &str) -> Vec<String>) -> bool {
        let path = self.root.join(key);
        let is_rotated_from = |log: &String| self.logs.lock().contains(log) || self.is_log(log, names);
        let is_due = |metadata: Metadata| match without_draft_suffix(key) {
            // A transfer is given its original's date before it is renamed.
            Some(_) => is_as_old(metadata.created().or_else(|_| metadata.modified()), self.patience),
            None => has_lasted(&metadata) || earlier_keys(key).iter().any(is_rotated_from),
        };
        let was_log = self.logs.lock().contains(key);
        let is_log = match key.rsplit_once('/').filter(|(_, name)| !is_draft(name)) {
            // Only its folder is named like a draft, and a file that is moved out of that is followed.
            Some(_) => was_log || is_hidden_log(key, &path),
            None => fs::metadata(&path).is_ok_and(is_due) && may_be_log(&path, names),
        };
        let mut logs = self.logs.lock();
        if logs.len() > LOGS_REMEMBERED {
            logs.clear();
        }
        logs.extend(is_log.then(|| key.to_owned()));
        is_log
    }
}

/// Whether a file with a draft's name will be taken for a log if it lasts. It blocks.
pub(super) fn may_be_log(path: &Path, names: &dyn Fn(&Path, &str) -> Vec<String>) -> bool {
    let Some(name) = path.file_name().and_then(|it| it.to_str()).filter(|_| path.is_file()) else {
        return false;
    };
    let (final_name, is_log) = match (name.strip_prefix('.'), without_draft_suffix(name)) {
        // `._app.log` is macOS's metadata, and `.#app.log` a lock of Emacs.
        (Some(shown), _) if shown.starts_with(['_', '#']) => return false,
        (Some(shown), _) => (shown, is_hidden_log(shown, path)),
        (None, Some(stem)) => (stem, starts_with_text(path)),
        (None, None) => return false,
    };
    let is_version_of = |other: &String| {
        let (is_final, other) = (other == final_name, path.with_file_name(other));
        starts_alike(path, &other, is_final) && outlives(path, &other) != Some(true)
    };
    // The file that it was to become may have been rotated or compressed since.
    let stem = final_name.split('.').next().unwrap_or_default();
    let others = || names(path.parent().unwrap_or(path), stem);
    is_log && !others().iter().filter(|other| !is_draft(other)).any(is_version_of)
}

/// For a dot file, or a file under a dot folder.
pub fn is_hidden_log(name: &str, path: &Path) -> bool {
    let is_named_so = ends_like_log(name) || earlier_keys(name).iter().any(|it| ends_like_log(it));
    is_named_so && path.is_file() && !is_binary(path)
}

fn ends_like_log(name: &str) -> bool {
    LOG_ENDINGS.iter().any(|ending| name.ends_with(ending))
}

/// A live log is never still, so it counts from when it was made.
fn has_lasted(metadata: &Metadata) -> bool {
    is_as_old(metadata.created(), LASTS_FOR) || is_as_old(metadata.modified(), LASTS_FOR)
}

fn is_as_old(time: io::Result<SystemTime>, age: Duration) -> bool {
    time.is_ok_and(|time| time.elapsed().is_ok_and(|it| it >= age))
}

/// The start of its text. `None` if it has none, or cannot be read.
fn text(path: &Path) -> Option<Vec<u8>> {
    // Opening a pipe might never end, and a decoder that panics must not stop the listing.
    let file = path.is_file().then(|| File::open(path))?.ok()?;
    catch_unwind(|| head(&mut &file)).ok().filter(|text| !text.is_empty())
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

/// Whether the draft may be another version of that file. It may have gone further only than the one that it is to replace.
fn starts_alike(draft: &Path, other: &Path, is_final: bool) -> bool {
    let Some((other, own)) = text(other).zip(text(draft)) else { return false };
    if !is_final {
        return other.starts_with(&own);
    }
    let compared = own.len().min(other.len()).min(HEAD_BYTES as usize);
    own[..compared] == other[..compared]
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
