//! Tells a local log that is only named like a draft from a file that is about to be renamed, or is no log.

use std::fs::{self, File, Metadata};
use std::io::Read;
use std::path::Path;
use std::time::Duration;

use spoor_store::{is_staged, without_draft_suffix};

use crate::pipeline::earlier_keys;

/// A temporary file that is younger would be read for nothing, and a rewrite of a log would alert twice.
const LASTS_FOR: Duration = Duration::from_secs(30);
const HEAD_BYTES: u64 = 256;
/// Other dot files are settings, keys, editors' swap files and transfers under way.
const LOG_ENDINGS: [&str; 7] = [".log", ".jsonl", ".ndjson", ".csv", ".tsv", ".txt", ".out"];

/// For a path whose name is a draft's. It blocks.
pub(super) fn is_log_all_the_same(path: &Path) -> bool {
    let (Some(name), Ok(metadata)) = (path.file_name().and_then(|it| it.to_str()), fs::metadata(path)) else {
        return false;
    };
    let (final_name, is_log) = match (name.strip_prefix('.'), without_draft_suffix(name)) {
        // `._app.log` is macOS's metadata, and `.#app.log` a lock of Emacs.
        (Some(shown), _) if shown.starts_with(['_', '#']) => return false,
        (Some(shown), _) if ends_like_log(shown) => (shown, has_lasted(&metadata)),
        // A rotated log does not wait, or its lines would be missing meanwhile.
        (Some(shown), _) => (shown, earlier_keys(shown).iter().any(|it| ends_like_log(it))),
        (None, Some(stem)) => {
            // `app.log.tmp` and `app.part` are unfinished, and another file has their lines or will have.
            let stands_alone =
                name.ends_with(".tmp") && !stem.contains('.') && !path.with_file_name(stem).exists();
            (stem, (stands_alone || is_staged(name)) && has_lasted(&metadata) && starts_with_text(path))
        }
        (None, None) => return false,
    };
    metadata.is_file() && is_log && !starts_alike(path, &path.with_file_name(final_name))
}

fn ends_like_log(name: &str) -> bool {
    LOG_ENDINGS.iter().any(|ending| name.ends_with(ending))
}

/// A live log is never still, so it counts from when it was made.
fn has_lasted(metadata: &Metadata) -> bool {
    let mut times = metadata.created().into_iter().chain(metadata.modified());
    times.any(|time| time.elapsed().is_ok_and(|age| age >= LASTS_FOR))
}

/// `None` if it is empty or cannot be read.
fn head(path: &Path) -> Option<Vec<u8>> {
    let mut head = Vec::new();
    // Opening a pipe might never end.
    path.is_file().then(|| File::open(path)?.take(HEAD_BYTES).read_to_end(&mut head))?.ok()?;
    Some(head).filter(|head| !head.is_empty())
}

/// Anything else would fail, and make every answer partial.
fn starts_with_text(path: &Path) -> bool {
    let is_invalid = |head: &[u8]| str::from_utf8(head).is_err_and(|error| error.error_len().is_some());
    head(path).is_some_and(|head| !head.contains(&0) && !is_invalid(&head))
}

/// Whether the draft may be another version of that file.
fn starts_alike(draft: &Path, other: &Path) -> bool {
    head(other).is_some_and(|other| {
        head(draft).is_some_and(|own| own.starts_with(&other) || other.starts_with(&own))
    })
}
