//! Whether an object has the bytes of one that went unread. A bucket renames by copying, and the copy may get another ETag.
//! An equal size alone is no proof.

use std::ops::Range;

use bytes::Bytes;
use spoor_catalog::{Command, FileEntry, FileFacts, FileOutcome, Ledger, PublishedFile, Stream};
use spoor_model::rotation::{follows, uncompressed};
use spoor_model::{FileId, FileRef, FileVersion, Source};
use spoor_records::{starts_as_parquet, text_of};
use spoor_store::{EtagCheck, ReadError, Reader, object_path};
use tokio::task::spawn_blocking;

use crate::Error;
use crate::glimpse::{Finder, Glimpse};
use crate::node::{Node, Place};
use crate::notification::UNTOLD_ETAG;

const BYTES_PER_READ: u64 = 16 << 20;
const SIGNATURE_BYTES: u64 = 8;
/// About what the code tables of one block of gzip or zstd can take.
const TABLE_BYTES: u64 = 256;

pub(crate) struct Lost {
    pub file: FileRef,
    pub glimpse: Option<Glimpse>,
    pub was_overwritten: bool,
    /// Where bytes cannot tell, an heir that is no shorter passes for grown.
    pub may_have_grown: bool,
}

pub(crate) struct Heir<'a> {
    file: FileRef,
    /// `None` if it has yet to be read.
    text: Option<&'a Stream>,
}

impl<'a> Heir<'a> {
    pub fn of(entry: &'a FileEntry) -> Self {
        Self {
            file: FileRef { key: entry.name().into(), ..entry.file.clone() },
            text: entry.facts.stream.as_ref(),
        }
    }

    fn is_compressed(&self) -> bool {
        let FileRef { key, version, .. } = &self.file;
        self.text.map_or(uncompressed(key) != key, |it| it.mark.bytes != version.size)
    }

    /// Whether its size allows that it has all of `lost`. Another line changes the tables of the last compressed block, which
    /// can save more than the line takes.
    fn has_room_for(&self, lost: &FileVersion) -> bool {
        let saved = if self.is_compressed() { TABLE_BYTES.min(lost.size / 8) } else { 0 };
        self.file.version.size + saved >= lost.size
    }

    /// Whether it has some lines of an earlier text, without starting with that. Then the two have all that lay between them.
    fn has_slid(&self) -> bool {
        self.text.is_some_and(|it| it.id == self.file.id.0 && it.log != it.id)
    }
}

/// Takes an entry of a lost object's name.
pub(crate) fn was_read_after(entry: &FileEntry, lost: &FileRef) -> bool {
    let FileRef { source, version, .. } = &entry.file;
    *source == lost.source
        && version.etag.inode().is_none()
        && entry.records() > 0
        && version.modified > lost.version.modified
}

/// Notes that the version which came after a lost object lacked its bytes.
pub(super) fn mark_succeeded(FileEntry { file, outcome, facts, .. }: &FileEntry) -> Command {
    let marked = PublishedFile {
        file: FileRef { id: FileId(!file.id.0), ..file.clone() },
        replaces: Some(file.id),
        outcome: outcome.clone(),
        facts: FileFacts { overwritten: true, ..facts.clone() },
        alerts: Vec::new(),
        log: None,
    };
    Command::Publish { files: vec![marked], segments: Vec::new(), alerts: Vec::new() }
}

/// Whether a version of its own key has the lines of an object that was overwritten.
pub(crate) async fn lives_on(
    node: &Node,
    ledger: &Ledger,
    source: &Source,
    sought @ Lost { file: lost, .. }: &Lost,
    present: Option<FileVersion>,
) -> Result<bool, Error> {
    let mut entries = Vec::from_iter(ledger.file(source.id, &lost.key).await?);
    let unread = present.filter(|now| !entries.iter().any(|it| it.file.version.same_content(now)));
    entries.extend(ledger.displaced(source.id, &lost.key).await?);
    entries.retain(|it| {
        it.is_gap()
            || !matches!(it.outcome, FileOutcome::Failed { .. })
            || it.file.version.same_content(&lost.version)
    });
    let unread = unread.map(|version| Heir { file: FileRef { version, ..lost.clone() }, text: None });
    for heir in Vec::from_iter(entries.iter().map(Heir::of).chain(unread)) {
        match has_bytes_of(node, source, &heir, sought).await {
            Ok(true) => return Ok(true),
            Err(error @ ReadError::Unavailable(_)) => return Err(Error::unavailable(error)),
            Ok(false) | Err(_) => {}
        }
    }
    Ok(false)
}

/// `source` is the heir's. Under its own name or a rotated one, a log may have grown.
pub(super) async fn has_bytes_of(
    node: &Node,
    source: &Source,
    heir: &Heir<'_>,
    Lost { file, glimpse, was_overwritten, may_have_grown }: &Lost,
) -> Result<bool, ReadError> {
    let (FileRef { source: lost_from, key: name, version: lost, .. }, &was_overwritten) =
        (file, was_overwritten);
    let (FileRef { key, version, .. }, is_here) = (&heir.file, heir.file.source == *lost_from);
    let (has_its_name, is_later) = (is_here && key == name, version.written_by() >= lost.modified);
    let has_its_place = was_overwritten && (has_its_name || (is_here && follows(key, name)));
    if version.same_content(lost) {
        return Ok(true);
    } else if !is_later && (was_overwritten || !has_its_name) {
        return Ok(false);
    }
    let may_have_grown = has_its_place && *may_have_grown;
    if may_have_grown && has_its_name && heir.has_slid() {
        return Ok(true);
    }
    let reader = node.reader(Place::of(source)).map_err(|it| ReadError::Unavailable(it.to_string()))?;
    let is_packed_since = uncompressed(key) != key && uncompressed(name) == name;
    if let Some(glimpse) = glimpse.as_ref().filter(|_| has_its_place)
        && let Some(is_found) = has_lines_of(&reader, &heir.file, glimpse.clone()).await?
    {
        let may_have_rest = !glimpse.is_partial || heir.has_room_for(lost) || is_packed_since;
        return Ok(is_found && (may_have_rest || is_parquet(&reader, &heir.file).await?));
    }
    let is_unseen = was_overwritten && has_its_name && glimpse.is_none();
    if (may_have_grown && is_packed_since) || (is_unseen && is_parquet(&reader, &heir.file).await?) {
        return Ok(true);
    } else if version.size < lost.size {
        return Ok(may_have_grown && heir.has_room_for(lost));
    } else if lost.etag.text().starts_with(UNTOLD_ETAG) {
        // Its name is all that is known.
        return Ok(has_its_name);
    }
    match starts_with(&reader, &heir.file, lost).await? {
        Some(true) => Ok(true),
        None => Ok(may_have_grown || (has_its_name && version.size == lost.size && !is_hash(lost))),
        // The bytes of a compressed log all change when it grows, and under KMS no ETag is a hash.
        Some(false) => Ok(may_have_grown
            && (heir.is_compressed() || starts_with(&reader, &heir.file, version).await? == Some(false))),
    }
}

/// Its writer chooses encodings and codecs anew for each version, so one with more rows may be much shorter.
async fn is_parquet(reader: &Reader, object: &FileRef) -> Result<bool, ReadError> {
    Ok(object.version.size > SIGNATURE_BYTES
        && read(reader, object, 0..SIGNATURE_BYTES).await?.is_some_and(|it| starts_as_parquet(&it)))
}

/// Only its start is searched. `None` if it has gone.
async fn has_lines_of(
    reader: &Reader,
    object: &FileRef,
    glimpse: Glimpse,
) -> Result<Option<bool>, ReadError> {
    if object.version.size == 0 {
        return Ok(Some(glimpse.is_in([].iter())));
    }
    let Some(stored) = read(reader, object, 0..object.version.size.min(BYTES_PER_READ)).await? else {
        return Ok(None);
    };
    let search = move || {
        let shares =
            text_of(&mut &stored[..]).map(|mut it| Finder::of(vec![glimpse.clone()]).shares_of(&mut it));
        glimpse.is_in(shares.unwrap_or_default().values())
    };
    Ok(Some(spawn_blocking(search).await.unwrap_or_default()))
}

/// `None` if it has gone.
async fn read(reader: &Reader, object: &FileRef, range: Range<u64>) -> Result<Option<Bytes>, ReadError> {
    match reader.range(&object_path(&object.key), range, Some(&object.version.etag)).await {
        Err(ReadError::Missing | ReadError::Changed) => Ok(None),
        read => read.map(Some),
    }
}

fn is_hash(version: &FileVersion) -> bool {
    EtagCheck::of(&version.etag.text(), version.size).is_some()
}

/// `None` if the ETag of `start` has not the form of a hash, or the object has gone.
async fn starts_with(
    reader: &Reader,
    object: &FileRef,
    start: &FileVersion,
) -> Result<Option<bool>, ReadError> {
    let Some(mut check) = EtagCheck::of(&start.etag.text(), start.size) else { return Ok(None) };
    for from in (0..start.size).step_by(BYTES_PER_READ as usize) {
        let range = from..start.size.min(from + BYTES_PER_READ);
        let Some(bytes) = read(reader, object, range).await? else { return Ok(None) };
        check = spawn_blocking(move || check.with(&bytes))
            .await
            .map_err(|it| ReadError::Unavailable(it.to_string()))?;
    }
    Ok(Some(check.fits()))
}
