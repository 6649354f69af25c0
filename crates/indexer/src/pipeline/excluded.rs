//! No listing looks at a file that was excluded after it was indexed, so its entry keeps its tag when it is touched or
//! copied. Before such a file is read again, its bytes decide whether it still has the text that was indexed.

use std::sync::Arc;

use object_store::ObjectStoreExt;
use spoor_catalog::{Amend, FileEntry};
use spoor_model::{FileRef, FileVersion, Tag};
use spoor_store::{ReadError, object_path};

use super::admit::Admitted;
use super::input::FileInput;
use super::local::explain;
use super::marks::Marker;
use super::origin::Origin;
use super::tools::Tools;

/// `None` unless the file starts with its entry's text, and cannot be read under its entry's tag.
pub(super) async fn new_tag(tools: &Tools, file: &Admitted) -> Result<Option<Amend>, ReadError> {
    let is_there = |it: &&FileEntry| !it.facts.gone && !it.is_displaced();
    let Some(entry) = file.replaces.as_ref().filter(is_there) else { return Ok(None) };
    let (key, known) = (entry.file.key.clone(), &entry.file.version);
    let (etag, identity) = match (&file.origin, file.folder.clone()) {
        (Origin::Bucket(logs), _) => {
            let now = logs.store().head(&object_path(&key)).await?;
            (now.e_tag.unwrap_or_default().into(), None)
        }
        (_, Some(folder)) => {
            let now = tokio::task::spawn_blocking(move || folder.stat(&key)).await;
            let now = now.map_err(|error| ReadError::Unavailable(error.to_string()))?.map_err(explain)?;
            let Tag::File { inode, modified_micros, .. } = now.version.etag else { return Ok(None) };
            // Reading allows for growth, and a live log would never keep a new tag.
            if known.etag.has_grown_to(&now.version.etag) {
                return Ok(None);
            }
            (Tag::File { inode, modified_micros, size: known.size }, Some(now.identity))
        }
        _ => return Ok(None),
    };
    if etag == known.etag || known.etag.has_grown_to(&etag) {
        return Ok(None);
    }
    let version = FileVersion::new(etag.clone(), known.size, known.modified);
    let start = Arc::new(FileRef { version, ..entry.file.clone() });
    let (input, entry) = (tools.fetcher.start([(file.origin.clone(), start)]).remove(0), entry.clone());
    let has_text = tools.pool.run(move || has_text_of(&entry, input)).await.transpose()?;
    Ok((has_text == Some(true)).then_some(Amend::Retag { etag, identity }))
}

fn has_text_of(FileEntry { facts, .. }: &FileEntry, mut input: FileInput) -> Result<bool, ReadError> {
    // A log whose last line was still open has no digest.
    let (None, Some(stream)) = (facts.digest, &facts.stream) else {
        return Ok(facts.digest.is_some() && input.read_digest()? == facts.digest);
    };
    let has_passed = Marker::stopping_at([stream.mark.bytes]).read(&mut input).has_passed(stream.mark);
    input.take_error().map_or(Ok(has_passed), Err)
}
