//! No listing looks at a file that was excluded after it was indexed, so its entry keeps its tag when it is touched or
//! copied. Before such a file is read again, its bytes decide whether it still has the text that was indexed.

use std::sync::Arc;

use object_store::ObjectStoreExt;
use spoor_catalog::{Amend, FileEntry};
use spoor_model::{FileRef, FileVersion, Tag};
use spoor_store::{ReadError, object_path};

use crate::pipeline::admit::Admitted;
use crate::pipeline::fetch::input::FileInput;
use crate::pipeline::fetch::origin::Origin;
use crate::pipeline::fetch::tools::Tools;
use crate::pipeline::local::file::explain;
use crate::pipeline::text::marks::Marker;

pub(crate) enum Text {
    /// Reading it will tell.
    Unchecked,
    /// The file starts with its entry's text, and cannot be read under its entry's tag.
    Same(Amend),
    Other,
}

pub(crate) async fn compare(tools: &Tools, file: &Admitted) -> Result<Text, ReadError> {
    let is_there = |it: &&FileEntry| !it.facts.gone && !it.is_displaced();
    let Some(entry) = file.replaces.as_ref().filter(is_there) else { return Ok(Text::Unchecked) };
    let (key, known) = (entry.file.key.clone(), &entry.file.version);
    let (etag, size, identity) = match (&file.origin, file.folder.clone()) {
        (Origin::Bucket(logs), _) => {
            let now = logs.store().head(&object_path(&key)).await?;
            (now.e_tag.unwrap_or_default().into(), now.size, None)
        }
        (_, Some(folder)) => {
            let now = tokio::task::spawn_blocking(move || folder.stat(&key)).await;
            let now = now.map_err(|error| ReadError::Unavailable(error.to_string()))?.map_err(explain)?;
            (now.version.etag, now.version.size, Some(now.identity))
        }
        _ => return Ok(Text::Unchecked),
    };
    // Reading allows for growth, and a live log would never keep a new tag.
    let has_grown = known.etag.has_grown_to(&etag);
    if etag == known.etag || (has_grown && file.item.is_redone) {
        return Ok(Text::Unchecked);
    } else if size < known.size {
        return Ok(Text::Other);
    }
    let etag = match etag {
        _ if has_grown => known.etag.clone(),
        Tag::File { inode, modified_micros, .. } if identity.is_some() => {
            Tag::File { inode, modified_micros, size: known.size }
        }
        other => other,
    };
    let can_tell = entry.facts.digest.is_some() || entry.facts.stream.is_some();
    let version = FileVersion::new(etag.clone(), known.size, known.modified);
    let start = Arc::new(FileRef { version, ..entry.file.clone() });
    let (input, entry) = (tools.fetcher.start([(file.origin.clone(), start)]).remove(0), entry.clone());
    Ok(match tools.pool.run(move || has_text_of(&entry, input)).await.transpose()? {
        Some(true) if !has_grown => Text::Same(Amend::Retag { etag, identity }),
        Some(false) if !has_grown || can_tell => Text::Other,
        _ => Text::Unchecked,
    })
}

fn has_text_of(FileEntry { facts, .. }: &FileEntry, mut input: FileInput) -> Result<bool, ReadError> {
    // A log whose last line was still open has no digest.
    let (None, Some(stream)) = (facts.digest, &facts.stream) else {
        return Ok(facts.digest.is_some() && input.read_digest()? == facts.digest);
    };
    let has_passed = Marker::stopping_at([stream.mark.bytes]).read(&mut input).has_passed(stream.mark);
    input.take_error().map_or(Ok(has_passed), Err)
}
