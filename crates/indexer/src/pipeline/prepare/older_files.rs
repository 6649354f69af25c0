//! Knows the local files that were too many to be [noted one by one](crate::pipeline::local::old_logs) when
//! their source was added, if they are compressed before they are first read.
//! That keeps a file's name and its text, and most often its date.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::panic::catch_unwind;
use std::path::Path;

use bytes::Bytes;
use spoor_catalog::{Clue, Guard, Ledger, Snapshot};
use spoor_model::{FileRef, ObjectKind, Source, Timestamp};
use spoor_store::{ReadError, Reader, object_path};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::node::Node;
use crate::pipeline::admit::{Admitted, trouble};
use crate::pipeline::fetch::tools::Tools;
use crate::pipeline::local::file::open;
use crate::pipeline::local::old_logs::OldLogs;
use crate::pipeline::text::marks::{Marker, head};
use crate::task::Outcome;
use spoor_model::rotation::{previous_generation, uncompressed};

/// The blob of the old logs' register holds these, sorted and little-endian.
pub(crate) fn fingerprint(key: &str, modified: Timestamp, bytes: u64) -> u64 {
    xxh3_64_with_seed(key.as_bytes(), xxh3_64_with_seed(&modified.0.to_le_bytes(), bytes))
}

/// And, for as many as there was time to open, one of their name and how their text begins, and one of that with its length.
fn text_prints(key: &str, head: &[u8], bytes: u64) -> [u64; 2] {
    let start = xxh3_64_with_seed(key.as_bytes(), xxh3_64(head));
    [start, xxh3_64_with_seed(&bytes.to_le_bytes(), start)]
}

/// It blocks.
pub(crate) fn text_prints_of(root: &Path, key: &str) -> Option<[u64; 2]> {
    let mut file = open(&root.join(key)).ok().filter(|_| uncompressed(key) == key)?;
    let bytes = file.metadata().ok()?.len();
    Some(text_prints(key, &catch_unwind(move || head(&mut file)).ok()?, bytes))
}

/// Has all the text of such files judged as history.
pub(crate) async fn recognise(
    node: &Node,
    ledger: &Ledger,
    tools: &Tools,
    files: &mut [Admitted],
) -> Result<(), Outcome> {
    let mut by_source = HashMap::new();
    for file in files.iter_mut().filter(|file| may_be_one(file)) {
        let FileRef { source, key, version, .. } = &*file.item.file;
        let noted = match by_source.entry(*source) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(new) => new.insert(noted(node, ledger.snapshot(), &file.item.source).await?),
        };
        let is_noted = |print: u64| {
            noted.as_chunks().0.binary_search_by_key(&print, |bytes| u64::from_le_bytes(*bytes)).is_ok()
        };
        let names =
            Vec::from_iter(previous_generation(key).into_iter().chain([uncompressed(key).to_owned()]));
        let has_old_date = version.modified < file.item.source.added_at;
        // A later generation can say the same again, so the text alone tells only of a name that was never read, and once.
        let mut unread = None;
        for name in &names {
            let [start, _] = text_prints(name, &file.plan.head, 0);
            if is_noted(start)
                && ledger.file(*source, name).await.map_err(trouble)?.is_none()
                && ledger.leads(*source, start).await.map_err(trouble)?.is_empty()
            {
                unread = Some(name);
            }
        }
        if noted.is_empty() || !(has_old_date || unread.is_some()) {
            continue;
        }
        let bytes = match tools.read_marks(file.input(), Marker::stopping_at([u64::MAX])).await {
            Ok(Some(text)) => text.mark().bytes,
            Err(error @ ReadError::Unavailable(_)) => return Err(trouble(error)),
            // Indexing it will give the cause.
            _ => continue,
        };
        let by_text =
            unread.map(|name| text_prints(name, &file.plan.head, bytes)).filter(|[_, all]| is_noted(*all));
        let by_date = names.iter().any(|name| is_noted(fingerprint(name, version.modified, bytes)));
        if by_date || by_text.is_some() {
            file.historical_bytes = bytes;
            file.plan.clues.extend(by_text.map(|[hash, _]| Clue { hash, guard: Guard::Any(0) }));
        }
    }
    Ok(())
}

fn may_be_one(Admitted { item, plan, folder, historical_bytes, .. }: &Admitted) -> bool {
    let is_news = !item.historical && plan.continued().is_none() && *historical_bytes == 0;
    let is_packed = folder.is_some() && uncompressed(&item.file.key) != item.file.key;
    is_news && is_packed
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
