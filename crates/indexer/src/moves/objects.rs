//! Whether an object has the bytes of one that went unread. A bucket renames by copying, and the copy may get another ETag.
//! An equal size alone is no proof.

use spoor_catalog::{FileEntry, FileOutcome, Ledger, Stream};
use spoor_model::rotation::{follows, uncompressed};
use spoor_model::{FileRef, FileVersion, Source};
use spoor_store::{EtagCheck, ReadError, Reader, object_path};
use tokio::task::spawn_blocking;

use crate::Error;
use crate::node::{Node, Place};
use crate::notification::UNTOLD_ETAG;

const BYTES_PER_READ: u64 = 16 << 20;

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

    /// Whether it has some lines of an earlier text, without starting with that. Then the two have all that lay between them.
    fn has_slid(&self) -> bool {
        self.text.is_some_and(|it| it.id == self.file.id.0 && it.log != it.id)
    }
}

/// Whether a version of its own key has the lines of an object that was overwritten.
pub(crate) async fn lives_on(
    node: &Node,
    ledger: &Ledger,
    source: &Source,
    lost: &FileRef,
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
        match has_bytes_of(node, source, &heir, lost, true).await {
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
    FileRef { source: lost_from, key: name, version: lost, .. }: &FileRef,
    was_overwritten: bool,
) -> Result<bool, ReadError> {
    let (FileRef { key, version, .. }, is_here) = (&heir.file, heir.file.source == *lost_from);
    let (has_its_name, is_later) = (is_here && key == name, version.written_by() >= lost.modified);
    let has_its_place = was_overwritten && (has_its_name || (is_here && follows(key, name)));
    if version.same_content(lost) {
        return Ok(true);
    } else if !is_later && (was_overwritten || !has_its_name) {
        return Ok(false);
    }
    let is_packed_since = uncompressed(key) != key && uncompressed(name) == name;
    if has_its_place && ((has_its_name && heir.has_slid()) || is_packed_since) {
        return Ok(true);
    } else if version.size < lost.size {
        return Ok(false);
    } else if lost.etag.text().starts_with(UNTOLD_ETAG) {
        // Its name is all that is known.
        return Ok(has_its_name);
    }
    let reader = node.reader(Place::of(source)).map_err(|it| ReadError::Unavailable(it.to_string()))?;
    match starts_with(&reader, &heir.file, lost).await? {
        Some(true) => Ok(true),
        None => Ok(has_its_place || (has_its_name && version.size == lost.size && !is_hash(lost))),
        // The bytes of a compressed log all change when it grows, and under KMS no ETag is a hash.
        Some(false) => Ok(has_its_place
            && (heir.is_compressed() || starts_with(&reader, &heir.file, version).await? == Some(false))),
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
        let bytes = match reader.range(&object_path(&object.key), range, Some(&object.version.etag)).await {
            Err(ReadError::Missing | ReadError::Changed) => return Ok(None),
            read => read?,
        };
        check = spawn_blocking(move || check.with(&bytes))
            .await
            .map_err(|it| ReadError::Unavailable(it.to_string()))?;
    }
    Ok(Some(check.fits()))
}
