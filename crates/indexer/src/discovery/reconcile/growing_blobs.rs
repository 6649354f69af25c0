//! Fetches a blob as part of its listing if nothing else could show that it has only grown, so that it is noted with its lines.
//!
//! Those are the logs that Azure rewrites all hour, and an append blob in the second of its creation. A version that is noted
//! without its lines is a gap unless it is read. journal/append-blobs.md has the other options.

use std::collections::HashMap;
use std::pin::pin;
use std::time::Duration;

use futures::{StreamExt, stream};
use parking_lot::Mutex;
use spoor_model::rotation::split;
use spoor_model::{FileVersion, Overwrites, Timestamp};
use spoor_store::{Abilities, ReadError};
use tokio::time::{Instant, sleep, timeout};

use super::first_looks::OBJECTS_AT_ONCE;
use super::{Pair, Reconciler};
use crate::discovery::page::ListedFile;
use crate::glimpse::{Glimpse, OBJECT_TEXT_BYTES_MAX};
use crate::node::Place;
use crate::object_bytes::Object;
use crate::pipeline::BLOB_ENDED_AFTER;

/// What has not been fetched by then is noted as it was listed.
const LISTING_PATIENCE: Duration = Duration::from_secs(10);
/// For the first of a page's new append blobs, each of which takes a single small read.
const NEW_BLOB_PATIENCE: Duration = Duration::from_millis(400);

type Look = (FileVersion, Option<Box<Glimpse>>);

/// The last of each key. Listings show a version until it is indexed, and it is tried only once.
#[derive(Default)]
pub(super) struct Looks(Mutex<HashMap<String, Look>>);

impl Looks {
    fn get(&self, key: &str, version: &FileVersion) -> Option<Look> {
        self.0.lock().get(key).filter(|(seen, _)| seen.same_content(version)).cloned()
    }

    pub fn glimpse(&self, key: &str, version: &FileVersion) -> Option<Box<Glimpse>> {
        self.get(key, version)?.1
    }
}

fn may_grow(version: &FileVersion, now: Timestamp) -> bool {
    now.since(version.modified) < BLOB_ENDED_AFTER
}

/// Whether a blob of these blocks had that size before its writer added others, at its end or in front of its last.
fn had_size(blocks: &[u64], size: u64) -> bool {
    let Some((last, others)) = blocks.split_last() else { return false };
    let mut sum = 0;
    others.iter().any(|block| {
        sum += block;
        sum == size || sum + last == size
    })
}

impl Reconciler {
    /// None of them was listed before `began`.
    pub(super) async fn look_at_growing_blobs(&self, pairs: &mut Vec<Pair>, began: Instant) {
        let name = Abilities::of(&self.source.url).hourly_log_name;
        if name.is_none() || self.source.settings.overwrites == Overwrites::Replace {
            return;
        }
        let now = self.node.time_at(Place::of(&self.source)).from;
        let is_young = |version: &FileVersion| now.minus(began.elapsed()) < version.can_be_mistaken_until();
        // Or its key would be called pending while the first lines that it gets are not noted yet.
        pairs.retain(|(file, entry)| entry.is_some() || file.version.size > 0 || !is_young(&file.version));
        let is_due = |(ListedFile { key, version, obstacle, .. }, entry): &Pair| {
            let is_in_doubt = match version.etag.is_of_append_blob() {
                true => version.size > 0 && is_young(version),
                false => name == Some(split(key).1) && may_grow(version, now),
            };
            is_in_doubt
                && obstacle.is_none()
                && entry.as_ref().is_none_or(|it| !it.file.version.same_content(version))
                && self.blob_looks.get(key, version).is_none()
        };
        let mut due = Vec::from_iter((0..pairs.len()).filter(|&at| is_due(&pairs[at])));
        if due.is_empty() {
            return;
        }
        due.sort_by_key(|&at| pairs[at].0.version.size);
        let look = |(at, file)| async move { Some((at, self.fetch_as_it_is(file).await?)) };
        let files = Vec::from_iter(due.iter().map(|&at| (at, pairs[at].0.clone())));
        let are_new = files.iter().all(|(_, file)| file.version.etag.is_of_append_blob());
        let fetches = stream::iter(files).map(look).buffer_unordered(OBJECTS_AT_ONCE);
        let (mut fetches, mut seen) = (pin!(fetches.take_until(sleep(LISTING_PATIENCE))), HashMap::new());
        let mut patience = if are_new { NEW_BLOB_PATIENCE } else { LISTING_PATIENCE };
        while let Ok(Some(fetched)) = timeout(patience, fetches.next()).await {
            seen.extend(fetched);
            // The store answers, so the others only wait for their turns.
            patience = LISTING_PATIENCE;
        }
        let mut looks = self.blob_looks.0.lock();
        looks.retain(|_, (version, _)| may_grow(version, now));
        for at in due {
            let file = &mut pairs[at].0;
            // With no note at all, any longer one would stand for an append blob.
            let mut glimpse = file.version.etag.is_of_append_blob().then(Glimpse::of_unknown_lines);
            if let Some((present, lines)) = seen.remove(&at) {
                (*file, glimpse) = (present, Some(lines));
            }
            looks.insert(file.key.clone(), (file.version.clone(), glimpse.map(Box::new)));
        }
    }

    /// A log whose blocks show that it has grown since it was listed is taken as it is now, as a listing a moment later would
    /// have shown it. One with an MD5 stays as it was listed, since the bytes of its successor will tell.
    async fn fetch_as_it_is(&self, mut file: ListedFile) -> Option<(ListedFile, Glimpse)> {
        let (listed, config) = (file.version.clone(), &self.node.config);
        while file.version.size < OBJECT_TEXT_BYTES_MAX {
            let ListedFile { key, version, .. } = &file;
            let object = Object { scheduler: &config.scheduler, logs: &self.reader, key, version };
            let place = (&*self.source.url, &self.source.settings.access);
            let is_its_successor = match *version == listed {
                true => Ok(true),
                false => config
                    .cloud
                    .block_sizes(place, key, &version.etag)
                    .await
                    .map(|it| had_size(&it, listed.size)),
            };
            match is_its_successor {
                Ok(true) => {
                    if let Some(glimpse) = object.examine(u64::MAX, Glimpse::of_object).await.ok()? {
                        return glimpse.map(|it| (file, it));
                    }
                }
                Err(ReadError::Changed) => {}
                Ok(false) | Err(_) => return None,
            }
            if listed.md5.is_some() {
                return None;
            }
            file = self.lister.file(key).await.ok()?.filter(|now| now.version.size > version.size)?;
        }
        None
    }
}

#[test]
fn a_blob_had_the_size_of_its_first_blocks_with_or_without_its_last() {
    let sizes = Vec::from_iter((1..200).filter(|size| had_size(&[10, 20, 40, 3], *size)));
    assert_eq!(sizes, [10, 13, 30, 33, 70, 73]);
    assert!(!had_size(&[10], 10) && !had_size(&[], 0));
}
