//! Fetches a log that its cloud rewrites all hour as part of its listing, so that each version is noted with its lines.
//!
//! Nothing that a listing says of such a blob can be compared with a later version. The name only says what is worth the
//! fetch: it ends no noted version. journal/append-blobs.md has the other options.

use std::collections::HashMap;
use std::io::{BufReader, Read};
use std::time::Duration;

use futures::{StreamExt, stream};
use parking_lot::Mutex;
use serde::de::IgnoredAny;
use spoor_model::rotation::split;
use spoor_model::{FileVersion, Overwrites, Timestamp};
use spoor_store::{Abilities, ReadError, object_path};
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
const CLOSING_BYTES_MAX: u64 = 64;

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

/// What follows the last record of a list that ends in this way.
fn closing(end: &[u8]) -> &[u8] {
    let records =
        end.trim_ascii_end().strip_suffix(b"}").and_then(|it| it.trim_ascii_end().strip_suffix(b"]"));
    records.map_or(&[], |it| &end[it.trim_ascii_end().len()..])
}

/// Whether a text is whole JSON if it is cut back and closed, so that it has this size.
fn is_whole_at(size: u64, text: &mut dyn Read, closing: &[u8]) -> bool {
    let cut = text.take(size.saturating_sub(closing.len() as u64)).chain(closing);
    let values = serde_json::Deserializer::from_reader(BufReader::new(cut)).into_iter::<IgnoredAny>();
    // A list is the only value of its text.
    values.enumerate().all(|(at, it)| it.is_ok() && (at == 0 || closing.is_empty()))
}

/// Whether the object, with fewer of its records, would have had this size. `None` if it has changed.
async fn can_have_grown(object: &Object<'_>, from: u64) -> Result<Option<bool>, ReadError> {
    let FileVersion { etag, size, .. } = object.version;
    let end = size.saturating_sub(CLOSING_BYTES_MAX)..*size;
    let end = match object.logs.range(&object_path(object.key), end, Some(etag)).await {
        Err(ReadError::Changed) => return Ok(None),
        end => end?,
    };
    // The last of its lines may only look like the end of a list.
    for closing in [closing(&end).to_vec(), Vec::new()] {
        match object.examine(from, move |text| is_whole_at(from, text, &closing)).await? {
            Some(false) => {}
            verdict => return Ok(verdict),
        }
    }
    Ok(Some(false))
}

impl Reconciler {
    /// One that has grown since it was listed is taken as it is now, as a listing a moment later would have shown it. Any
    /// other is noted as it was listed, and so becomes a gap.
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
        let listed = file.version.size;
        while file.version.size < OBJECT_TEXT_BYTES_MAX {
            let scheduler = &self.node.config.scheduler;
            let object = Object { scheduler, logs: &self.reader, key: &file.key, version: &file.version };
            let is_its_successor = match file.version.size == listed {
                true => Some(true),
                false => can_have_grown(&object, listed).await.ok()?,
            };
            if is_its_successor == Some(false) {
                return None;
            } else if is_its_successor.is_some()
                && let Some(glimpse) = object.examine(u64::MAX, Glimpse::of_object).await.ok()?
            {
                return glimpse.map(|it| (file, it));
            }
            file =
                self.lister.file(&file.key).await.ok()?.filter(|now| now.version.size > file.version.size)?;
        }
        None
    }
}

#[test]
fn a_log_has_grown_only_from_a_size_at_which_one_of_its_records_ends() {
    let records = [r#"{"a":{"b":[1]}}"#, r#"{"a":[{"c":"}"},{}]}"#, r#"{"d":[2]}"#];
    for (start, between, end) in
        [("{\"records\":[", ",", "]}"), ("{ \"records\": [\n", ",\n", "\n ]\n}\n"), ("", "\n", "\n")]
    {
        let text = |count: usize| format!("{start}{}{end}", records[..count].join(between));
        let all = text(3).into_bytes();
        let has_grown_from =
            |size| [closing(&all), &[]].iter().any(|it| is_whole_at(size as u64, &mut &all[..], it));
        assert!(has_grown_from(text(1).len()) && has_grown_from(text(2).len()), "{}", text(3));
        assert!(!(text(1).len() + 3..text(2).len() - 1).any(has_grown_from), "{}", text(3));
    }
}
