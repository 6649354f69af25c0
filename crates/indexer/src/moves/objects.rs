//! Whether an object is proved to have the lines of one that went unread: by its ETag, by its bytes or by the lines that were
//! seen. A name only says where to look, and a size proves nothing.

use std::io::{self, Read};

use spoor_catalog::{FileEntry, FileOutcome, Ledger};
use spoor_model::rotation::follows;
use spoor_model::{FileRef, FileVersion, Source};
use spoor_records::text_of;
use spoor_store::{EtagCheck, ReadError, object_path};

use crate::Error;
use crate::glimpse::{Finder, Glimpse};
use crate::node::{Node, Place};
use crate::object_bytes::Object;
use crate::pipeline::Marker;
use crate::versions::judged::was_read;
use crate::versions::kept::KeptVersions;

const CLOSING_BYTES_MAX: u64 = 64;

pub(crate) struct Lost {
    pub file: FileRef,
    pub glimpse: Option<Glimpse>,
    pub was_overwritten: bool,
}

pub(crate) struct Heir {
    file: FileRef,
    is_known_to_be_compressed: bool,
}

impl Heir {
    pub fn of(entry @ FileEntry { file, facts, .. }: &FileEntry) -> Self {
        Self {
            file: FileRef { key: entry.name().into(), ..file.clone() },
            is_known_to_be_compressed: facts
                .stream
                .as_ref()
                .is_some_and(|it| it.mark.bytes != file.version.size),
        }
    }
}

pub(crate) enum Whereabouts {
    Unknown,
    InLedger,
    /// Its key's present version has its lines, and has yet to be read.
    InPresent(FileVersion),
}

/// Asks the versions of its own key for the lines of an object that was overwritten.
pub(crate) async fn whereabouts(
    node: &Node,
    ledger: &Ledger,
    source: &Source,
    sought @ Lost { file: lost, .. }: &Lost,
    present: Option<FileVersion>,
) -> Result<Whereabouts, Error> {
    // No other entry's bytes are there to be compared.
    let has_it = |it: &FileEntry| it.file.version.same_content(&lost.version);
    if was_read(ledger, lost).await? || ledger.displaced(source.id, &lost.key).await?.iter().any(has_it) {
        return Ok(Whereabouts::InLedger);
    }
    let entry = ledger.file(source.id, &lost.key).await?;
    let unread = present.filter(|now| entry.as_ref().is_none_or(|it| !it.file.version.same_content(now)));
    let unread = unread.map(|version| {
        let file = FileRef { version: version.clone(), ..lost.clone() };
        (Heir { file, is_known_to_be_compressed: false }, Whereabouts::InPresent(version))
    });
    let known = entry.filter(|it| has_it(it) || !matches!(it.outcome, FileOutcome::Failed { .. }));
    let known = known.iter().map(|it| (Heir::of(it), Whereabouts::InLedger));
    for (heir, place) in Vec::from_iter(known.chain(unread)) {
        match has_lines_of(node, source, &heir, sought).await {
            Ok(true) => return Ok(place),
            Err(error @ ReadError::Unavailable(_)) => return Err(Error::unavailable(error)),
            Ok(false) | Err(_) => {}
        }
    }
    Ok(Whereabouts::Unknown)
}

/// `source` is the heir's.
pub(super) async fn has_lines_of(
    node: &Node,
    source: &Source,
    heir: &Heir,
    Lost { file: lost, glimpse, was_overwritten }: &Lost,
) -> Result<bool, ReadError> {
    let (FileRef { key, version, .. }, is_here) = (&heir.file, heir.file.source == lost.source);
    let (has_its_name, is_later) =
        (is_here && *key == lost.key, version.written_by() >= lost.version.modified);
    let logs = &node.reader(Place::of(source)).map_err(|it| ReadError::Unavailable(it.to_string()))?;
    let (object, size) =
        (Object { scheduler: &node.config.scheduler, logs, key, version }, lost.version.size);
    // A source within another knows a blob by the end of its key.
    let may_be_its_key = has_its_name || (!is_here && (key.ends_with(&lost.key) || lost.key.ends_with(key)));
    if version.same_content(&lost.version) && (may_be_its_key || !version.etag.is_of_blob()) {
        return Ok(true);
    } else if has_its_name && let Some(verdict) = by_history((node, source), &object, &lost.version).await? {
        return Ok(verdict);
    } else if !is_later && (*was_overwritten || !has_its_name) {
        return Ok(false);
    }
    let is_namesake = has_its_name || (is_here && follows(key, &lost.key));
    let etag = || EtagCheck::of(&lost.version);
    if let Some(etag) = etag().filter(|_| version.size >= size)
        && object.examine(size, move |stored| starts_with(stored, etag, size)).await? == Some(true)
    {
        return Ok(true);
    }
    if let Some(etag) =
        etag().filter(|_| has_its_name && version.size > size && !heir.is_known_to_be_compressed)
        && has_gained_records(&object, etag, size).await?
    {
        return Ok(true);
    }
    if let Some(etag) = etag().filter(|_| is_namesake && heir.is_known_to_be_compressed) {
        let look = move |stored: &mut dyn Read| text_of(stored).is_ok_and(|it| starts_with(it, etag, size));
        if object.examine(u64::MAX, look).await? == Some(true) {
            return Ok(true);
        }
    }
    let Some(glimpse) = glimpse.clone().filter(|_| is_namesake) else { return Ok(false) };
    let search = move |stored: &mut dyn Read| {
        if let Some(start) = glimpse.bytes() {
            return Marker::stopping_at([start.bytes]).read(stored).has_passed(start);
        }
        let shares = text_of(stored).map(|mut it| Finder::of(vec![glimpse.clone()]).shares_of(&mut it));
        glimpse.is_in(shares.unwrap_or_default().values())
    };
    Ok(object.examine(u64::MAX, search).await? == Some(true))
}

/// What the versions that its bucket has kept say, if they decide. A kept one is read in its turn, or skipped for being the start of
/// the next. After a deletion or an empty version the same lines may be new events, so nothing else may end its gap.
async fn by_history(
    (node, source): (&Node, &Source),
    object: &Object<'_>,
    lost: &FileVersion,
) -> Result<Option<bool>, ReadError> {
    let Some(kept) = KeptVersions::of(node, source).filter(|_| object.version.id.is_some()) else {
        return Ok(None);
    };
    let is_lost = |it: &FileVersion| it.same_content(lost);
    let history = match kept.history(object.key, is_lost).await {
        Err(ReadError::Denied(_)) if lost.id.is_none() => return Ok(None),
        listed => listed?,
    };
    let Some(found) = history.newest_first.last().filter(|it| is_lost(it)) else { return Ok(None) };
    let heir = history.newest_first.iter().find(|it| it.id == object.version.id);
    if heir.is_some_and(|heir| history.is_unbroken(found, heir) == Some(false)) {
        return Ok(Some(false));
    }
    Ok(object.goes_on_from(found).await?.then_some(true))
}

/// Whether it is a JSON document that had those bytes with fewer records in its list.
async fn has_gained_records(object: &Object<'_>, etag: EtagCheck, size: u64) -> Result<bool, ReadError> {
    let FileVersion { etag: tag, size: now, .. } = object.version;
    let end = match object
        .logs
        .range(&object_path(object.key), now.saturating_sub(CLOSING_BYTES_MAX)..*now, Some(tag))
        .await
    {
        Err(ReadError::Missing | ReadError::Changed) => return Ok(false),
        end => end?,
    };
    let Some(closing) = closing(&end).map(<[u8]>::to_vec) else { return Ok(false) };
    let shared = size.saturating_sub(closing.len() as u64);
    let look = move |stored: &mut dyn Read| starts_with(stored.take(shared).chain(&closing[..]), etag, size);
    Ok(object.examine(shared, look).await? == Some(true))
}

/// What follows the last record of a document that ends with a list of objects.
fn closing(end: &[u8]) -> Option<&[u8]> {
    let end_of_list = end.trim_ascii_end().strip_suffix(b"}").unwrap_or(end);
    let records = end_of_list.trim_ascii_end().strip_suffix(b"]")?.trim_ascii_end();
    records.ends_with(b"}").then(|| &end[records.len()..])
}

fn starts_with(bytes: impl Read, mut etag: EtagCheck, size: u64) -> bool {
    io::copy(&mut bytes.take(size), &mut etag).is_ok() && etag.fits()
}
