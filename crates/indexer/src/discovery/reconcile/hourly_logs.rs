//! Fetches a log that its cloud rewrites all hour as part of its listing, so that each version is noted with its lines.
//!
//! Nothing that a listing says of such a blob can be compared with a later version. The name only says what is worth the
//! fetch: it ends no noted version. journal/append-blobs.md has the other options.

use std::collections::HashMap;
use std::time::Duration;

use futures::{StreamExt, stream};
use parking_lot::Mutex;
use spoor_model::rotation::split;
use spoor_model::{FileVersion, Overwrites, Timestamp};
use spoor_store::Abilities;
use tokio::time::sleep;

use super::first_looks::OBJECTS_AT_ONCE;
use super::{Pair, Reconciler};
use crate::discovery::page::ListedFile;
use crate::glimpse::{Glimpse, OBJECT_TEXT_BYTES_MAX};
use crate::node::Place;
use crate::object_bytes::Object;
use crate::pipeline::BLOB_ENDED_AFTER;

/// What has not been fetched by then is noted as it was listed, like any object.
const LISTING_PATIENCE: Duration = Duration::from_secs(10);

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

impl Reconciler {
    /// One that has grown since it was listed is taken as it is now, as a listing a moment later would have shown it.
    pub(super) async fn look_at_hourly_logs(&self, pairs: &mut [Pair]) {
        let name = Abilities::of(&self.source.url).hourly_log_name;
        if name.is_none() || self.source.settings.overwrites == Overwrites::Replace {
            return;
        }
        let now = self.node.time_at(Place::of(&self.source)).from;
        let is_due = |(ListedFile { key, version, obstacle, .. }, entry): &Pair| {
            name == Some(split(key).1)
                && !version.etag.is_of_append_blob()
                && may_grow(version, now)
                && obstacle.is_none()
                && entry.as_ref().is_none_or(|it| !it.file.version.same_content(version))
                && self.hourly_looks.get(key, version).is_none()
        };
        let mut due = Vec::from_iter((0..pairs.len()).filter(|&at| is_due(&pairs[at])));
        if due.is_empty() {
            return;
        }
        due.sort_by_key(|&at| pairs[at].0.version.size);
        let look = |(at, file)| async move { self.fetch_as_it_is(file).await.map(|seen| (at, seen)) };
        let files = Vec::from_iter(due.iter().map(|&at| (at, pairs[at].0.clone())));
        let seen = stream::iter(files).map(look).buffer_unordered(OBJECTS_AT_ONCE);
        let seen: Vec<_> = seen.take_until(sleep(LISTING_PATIENCE)).collect().await;
        let mut seen = HashMap::<_, _>::from_iter(seen.into_iter().flatten());
        let mut looks = self.hourly_looks.0.lock();
        looks.retain(|_, (version, _)| may_grow(version, now));
        for at in due {
            let (file, mut glimpse) = (&mut pairs[at].0, None);
            if let Some((present, lines)) = seen.remove(&at) {
                (*file, glimpse) = (present, Some(Box::new(lines)));
            }
            looks.insert(file.key.clone(), (file.version.clone(), glimpse));
        }
    }

    async fn fetch_as_it_is(&self, mut file: ListedFile) -> Option<(ListedFile, Glimpse)> {
        while file.version.size < OBJECT_TEXT_BYTES_MAX {
            let scheduler = &self.node.config.scheduler;
            let object = Object { scheduler, logs: &self.reader, key: &file.key, version: &file.version };
            if let Some(glimpse) = object.examine(u64::MAX, Glimpse::of_object).await.ok()? {
                return glimpse.map(|it| (file, it));
            }
            file =
                self.lister.file(&file.key).await.ok()?.filter(|now| now.version.size > file.version.size)?;
        }
        None
    }
}
