//! Tells local text that is only named like a draft, or is hidden, from a file that is about to be renamed or is binary.

use std::collections::HashSet;
use std::fs::{self, File, Metadata};
use std::io::{self, Read};
use std::os::unix::fs::MetadataExt;
use std::panic::catch_unwind;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use parking_lot::Mutex;
use spoor_model::Timestamp;
use spoor_model::rotation::split;
use spoor_records::{ReadError, text_of};
use spoor_store::{is_draft, without_draft_suffix};

use crate::pipeline::{earlier_keys, head};
use crate::views::changed;

/// A dot file that is younger may be a rewrite of a log, which would alert twice.
const LASTS_FOR: Duration = Duration::from_secs(30);
const HEAD_BYTES: u64 = 256;
const LOGS_REMEMBERED: usize = 100_000;
const BINARIES_REMEMBERED: usize = 1_000_000;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Verdict {
    Log,
    /// It will be read if it lasts, and has been there for this long.
    Young(Duration),
    NoLog,
}

/// Every call blocks.
pub(super) struct Drafts {
    root: PathBuf,
    /// How long a file with a transfer's name must have been there.
    patience: Duration,
    /// That of the source.
    added_at: Timestamp,
    /// The keys that have been taken for logs. What is rotated from one does not wait, or its lines would be missing.
    logs: Mutex<HashSet<String>>,
    /// By inode and time of change, so that a listing does not open all of a `.git` again.
    binaries: Mutex<HashSet<(u64, Timestamp)>>,
}

impl Drafts {
    pub fn new(root: PathBuf, patience: Duration, added_at: Timestamp) -> Self {
        Self { root, patience, added_at, logs: Mutex::default(), binaries: Mutex::default() }
    }

    /// For a key with a draft's name in it. `names` gives those in a folder that start with some text.
    pub fn judge(&self, key: &str, names: &dyn Fn(&Path, &str) -> Vec<String>) -> Verdict {
        let path = self.root.join(key);
        let is_rotated_from =
            |log: &String| self.logs.lock().contains(log) || self.judge(log, names) == Verdict::Log;
        let is_due = |metadata: &Metadata| match without_draft_suffix(key) {
            Some(_) => is_as_old(made(metadata), self.patience),
            None => has_lasted(metadata) || earlier_keys(key).iter().any(is_rotated_from),
        };
        let log_if = |is_log| if is_log { Verdict::Log } else { Verdict::NoLog };
        let (was_log, name) = (self.logs.lock().contains(key), split(key).1);
        let verdict = match fs::metadata(&path) {
            // Only its folder is named like a draft, and a file that is moved out of that is followed.
            _ if was_log && !is_draft(name) => Verdict::Log,
            // No answer may lack a file from before the source in silence, so a young one waits as pending.
            Ok(file) if !is_draft(name) || (name.starts_with('.') && born(&file) < self.added_at) => {
                log_if(self.has_text(&path, &file))
            }
            Ok(_) if !may_be_log(&path, names) => Verdict::NoLog,
            Ok(file) if is_due(&file) => Verdict::Log,
            Ok(file) if file.len() == 0 => Verdict::NoLog,
            Ok(file) => Verdict::Young(made(&file).ok().and_then(|it| it.elapsed().ok()).unwrap_or_default()),
            Err(error) => log_if(error.kind() == io::ErrorKind::PermissionDenied),
        };
        let mut logs = self.logs.lock();
        if logs.len() > LOGS_REMEMBERED {
            logs.clear();
        }
        logs.extend((verdict == Verdict::Log).then(|| key.to_owned()));
        verdict
    }

    /// Of its own, that is.
    fn has_text(&self, path: &Path, file: &Metadata) -> bool {
        let state = (file.ino(), changed(file));
        let is_known = self.binaries.lock().contains(&state);
        let has_text = !is_known && is_hidden_log(path) && !is_leftover(path);
        let mut binaries = self.binaries.lock();
        if binaries.len() > BINARIES_REMEMBERED {
            binaries.clear();
        }
        binaries.extend((!has_text).then_some(state));
        has_text
    }
}

/// A transfer is given its original's date before it is renamed.
fn made(file: &Metadata) -> io::Result<SystemTime> {
    file.created().or_else(|_| file.modified())
}

fn born(file: &Metadata) -> Timestamp {
    let since_1970 = file.created().ok().and_then(|it| it.duration_since(UNIX_EPOCH).ok());
    since_1970.map_or(changed(file), |it| Timestamp(it.as_nanos() as i64))
}

/// Whether a file with a draft's name will be taken for a log if it lasts. It blocks.
pub(super) fn may_be_log(path: &Path, names: &dyn Fn(&Path, &str) -> Vec<String>) -> bool {
    let Some(name) = path.file_name().and_then(|it| it.to_str()).filter(|_| path.is_file()) else {
        return false;
    };
    let (final_name, is_log) = match (name.strip_prefix('.'), without_draft_suffix(name)) {
        (Some(shown), _) => (shown, is_hidden_log(path)),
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

/// Whether it is named like rsync's draft of a file beside it, which has every byte of it.
fn is_leftover(path: &Path) -> bool {
    let name = path.file_name().and_then(|it| it.to_str()?.strip_prefix('.')?.rsplit_once('.'));
    let Some((final_name, _)) = name.filter(|(it, _)| !it.is_empty() && !is_draft(it)) else { return false };
    let bytes = |path: &Path| File::open(path).map(|file| io::BufReader::new(file).bytes().map(Result::ok));
    let other = path.with_file_name(final_name);
    let Some((Ok(mut own), Ok(mut other))) = other.is_file().then(|| (bytes(path), bytes(&other))) else {
        return false;
    };
    own.all(|byte| byte.is_some() && other.next() == Some(byte))
}

/// For a dot file, or a file under a dot folder. One that is denied may be a log, and so becomes a gap.
pub fn is_hidden_log(path: &Path) -> bool {
    // There `spoor up` keeps the key that seals the index.
    path.is_file() && !path.ends_with("spoor/cluster-key") && !is_binary(path)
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

/// Such as a swap file or an object of git. It would fail, or be read as lines that nobody wrote. A log's first line may have
/// control characters, or zeros and bytes that are not UTF-8, but not both.
fn is_binary(path: &Path) -> bool {
    let is_refused = |file: File| matches!(text_of(&mut &file), Err(ReadError::Refused(_)));
    let head = text(path).unwrap_or_default();
    let line = head.split(|it| *it == b'\n').next().unwrap_or_default();
    match head.is_empty() {
        true => File::open(path).is_ok_and(|file| catch_unwind(|| is_refused(file)).unwrap_or(false)),
        false => line.iter().any(|it| matches!(it, 1..=8 | 14..=26 | 28..=31)) && !is_utf8_text(line),
    }
}

/// It may break off inside a character.
fn is_utf8_text(start: &[u8]) -> bool {
    !start.contains(&0) && !str::from_utf8(start).is_err_and(|error| error.error_len().is_some())
}

/// Anything else may be half of a compressed file.
fn starts_with_text(path: &Path) -> bool {
    let mut head = Vec::new();
    let read = File::open(path).and_then(|file| file.take(HEAD_BYTES).read_to_end(&mut head));
    matches!(read, Ok(1..)) && is_utf8_text(&head)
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
    Some(
        own.created().ok()? < other.created().ok()?
            && own.len() > other.len()
            && changed(&own) >= changed(&other),
    )
}
