//! Tells whether a log that is made at full size has been filled further, which its size and date may not show.

use std::io::{self, Read};
use std::path::Path;
use std::time::Duration;

use spoor_model::{FileVersion, Timestamp};
use xxhash_rust::xxh3::Xxh3Default;

use super::file::open;
use spoor_model::rotation::uncompressed;

const PAGE_BYTES: u64 = 4 << 10;
const CHUNK_BYTES: u64 = 64 << 10;
/// The kernel dates a write once the page has been saved, which takes it about half a minute.
const UNDATED_WRITES_FOR: Duration = Duration::from_hours(1);

/// Spares most files from being opened.
pub(crate) fn may_be_mapped(key: &str, version: &FileVersion, now: Timestamp) -> bool {
    let is_recent = now.since(version.modified) < UNDATED_WRITES_FOR;
    version.size > 0 && (is_recent || version.size.is_multiple_of(PAGE_BYTES)) && uncompressed(key) == key
}

/// The digest of a file as the ledger has it, and where its last byte that is not zero ends.
pub(crate) fn digest_and_end(mut file: impl Read) -> io::Result<(u64, u64)> {
    let (mut digest, mut chunk, mut read, mut end) = (Xxh3Default::new(), Vec::new(), 0, 0);
    while file.by_ref().take(CHUNK_BYTES).read_to_end(&mut chunk)? > 0 {
        digest.update(&chunk);
        end = chunk.iter().rposition(|byte| *byte != 0).map_or(end, |last| read + last as u64 + 1);
        read += chunk.len() as u64;
        chunk.clear();
    }
    Ok((digest.digest(), end))
}

/// Whether a file no longer has the digest that was indexed. It reads all of it.
pub(crate) fn is_filled_further(path: &Path, indexed: u64) -> bool {
    open(path).and_then(|it| digest_and_end(&it)).is_ok_and(|(digest, _)| digest != indexed)
}
