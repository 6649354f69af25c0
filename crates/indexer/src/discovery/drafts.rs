//! Tells a local log that is only named like a draft from a file that is about to be renamed, or is no log.

use std::fs::{self, File, Metadata};
use std::io::Read;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::Duration;

use spoor_store::without_draft_suffix;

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
    let (final_name, may_be_live) = match (name.strip_prefix('.'), without_draft_suffix(name)) {
        (Some(shown), _) if is_named_as_log(shown) => (shown, true),
        (None, Some(stem)) => (stem, !stem.contains('.')),
        _ => return false,
    };
    metadata.is_file()
        && has_lasted(&metadata, may_be_live)
        && !starts_alike(path, &path.with_file_name(final_name))
}

fn is_named_as_log(name: &str) -> bool {
    // `._app.log` is macOS's metadata, and `.#app.log` a lock of Emacs.
    let has_ending = |name: &str| LOG_ENDINGS.iter().any(|ending| name.ends_with(ending));
    !name.starts_with(['_', '#']) && (has_ending(name) || earlier_keys(name).iter().any(|it| has_ending(it)))
}

/// A live log is never still, so it counts from when it was made, unless it has been renamed since its last line.
fn has_lasted(metadata: &Metadata, may_be_live: bool) -> bool {
    let was_last_written =
        (metadata.ctime(), metadata.ctime_nsec()) == (metadata.mtime(), metadata.mtime_nsec());
    let made = metadata.created().ok().filter(|_| may_be_live && was_last_written);
    made.into_iter().chain(metadata.modified()).any(|time| time.elapsed().is_ok_and(|age| age >= LASTS_FOR))
}

/// Whether the draft may be another version of that file.
fn starts_alike(draft: &Path, other: &Path) -> bool {
    let head = |path: &Path| {
        let mut head = Vec::new();
        // Opening a pipe might never end.
        path.is_file().then(|| File::open(path)?.take(HEAD_BYTES).read_to_end(&mut head))?.ok()?;
        Some(head).filter(|head| !head.is_empty())
    };
    head(other).is_some_and(|other| {
        head(draft).is_some_and(|own| own.starts_with(&other) || other.starts_with(&own))
    })
}
