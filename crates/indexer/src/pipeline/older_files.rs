//! Knows the local files that were too many to be [noted one by one](super::old_logs) when their source was added, if they
//! are compressed before they are first read. Compressing keeps a file's name, its date and the length of its text.

use std::collections::HashMap;
use std::collections::hash_map::Entry;

use bytes::Bytes;
use spoor_catalog::Snapshot;
use spoor_model::{FileRef, ObjectKind, Source, Timestamp};
use spoor_store::{ReadError, Reader, object_path};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::admit::{Admitted, trouble};
use super::marks::Marker;
use super::old_logs::OldLogs;
use super::tools::Tools;
use crate::node::Node;
use crate::task::Outcome;
use spoor_model::rotation::{previous_generation, uncompressed};

/// The blob of the old logs' register holds these, sorted and little-endian.
pub(crate) fn fingerprint(key: &str, modified: Timestamp, bytes: u64) -> u64 {
    xxh3_64_with_seed(key.as_bytes(), xxh3_64_with_seed(&modified.0.to_le_bytes(), bytes))
}

/// Has all the text of such files judged as history.
pub(super) async fn recognise(
    node: &Node,
    snapshot: &Snapshot,
    tools: &Tools,
    files: &mut [Admitted],
) -> Result<(), Outcome> {
    let mut by_source = HashMap::new();
    for file in files.iter_mut().filter(|file| may_be_one(file)) {
        let FileRef { source, key, version, .. } = &*file.item.file;
        let noted = match by_source.entry(*source) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(new) => new.insert(noted(node, snapshot, &file.item.source).await?),
        };
        if noted.is_empty() {
            continue;
        }
        let bytes = match tools.read_marks(file.input(), Marker::stopping_at([u64::MAX])).await {
            Ok(Some(text)) => text.mark().bytes,
            Err(error @ ReadError::Unavailable(_)) => return Err(trouble(error)),
            // Indexing it will give the cause.
            _ => continue,
        };
        let was_named = |name: String| {
            let print = fingerprint(&name, version.modified, bytes);
            noted.as_chunks().0.binary_search_by_key(&print, |bytes| u64::from_le_bytes(*bytes)).is_ok()
        };
        if previous_generation(key).into_iter().chain([uncompressed(key).to_owned()]).any(was_named) {
            file.historical_bytes = bytes;
        }
    }
    Ok(())
}

fn may_be_one(Admitted { item, plan, folder, historical_bytes, .. }: &Admitted) -> bool {
    let is_news = !item.historical && plan.continued().is_none() && *historical_bytes == 0;
    let is_packed = folder.is_some() && uncompressed(&item.file.key) != item.file.key;
    is_news && is_packed && item.file.version.modified < item.source.added_at
}

/// A blob that is missing or damaged names no file, which errs towards paging.
async fn noted(node: &Node, snapshot: &Snapshot, source: &Source) -> Result<Bytes, Outcome> {
    let register = snapshot.register(&OldLogs::register_name(&source.name));
    let Some(blob) = register.and_then(|it| it.blobs.first()) else { return Ok(Bytes::new()) };
    match Reader::from(node.config.index.clone()).whole(&object_path(&blob.key(ObjectKind::Blob))).await {
        Err(ReadError::Missing) => Ok(Bytes::new()),
        read => read.map_err(trouble),
    }
}
