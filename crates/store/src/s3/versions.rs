//! The versions that a bucket keeps, for which the library has no call.

use std::collections::BTreeMap;
use std::sync::Arc;

use object_store::client::HttpRequestBody;
use serde::Deserialize;
use spoor_model::{Access, FileVersion, Timestamp, VersionId};

use super::marks::{RESERVED, decode_name, respell};
use super::refusal::causes;
use super::service::{has_root, holds_a_listing};
use super::{Cloud, Refusal};
use crate::Abilities;

/// Versions and delete markers stand in one row.
#[derive(Deserialize)]
struct Reply {
    #[serde(rename = "$value", default)]
    parts: Vec<Part>,
}

#[derive(Deserialize)]
enum Part {
    Version(Version),
    DeleteMarker(Marker),
    IsTruncated(bool),
    NextKeyMarker(String),
    NextVersionIdMarker(String),
    EncodingType(String),
    #[serde(other)]
    Other,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Version {
    key: String,
    version_id: String,
    #[serde(rename = "ETag")]
    etag: String,
    size: u64,
    last_modified: jiff::Timestamp,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Marker {
    key: String,
    is_latest: bool,
    last_modified: jiff::Timestamp,
    /// How many versions of its key stand before it in the page.
    #[serde(skip)]
    place: usize,
}

#[derive(Default)]
struct Page {
    /// By key, and then newest first.
    versions: Vec<(String, FileVersion)>,
    markers: Vec<Marker>,
    /// The key and ID to go on from.
    next: Option<(String, String)>,
}

/// What a listing has of one key.
#[derive(Default)]
pub struct KeyHistory {
    pub is_deleted: bool,
    pub newest_first: Vec<FileVersion>,
    pub deletions: Vec<Deletion>,
}

/// A delete marker.
#[derive(Clone, Copy, Debug)]
pub struct Deletion {
    time: Timestamp,
    /// How many of its key's versions are listed before it.
    place: usize,
}

impl Deletion {
    /// S3 dates to the second, so its order settles a tie. Not all servers list markers and versions in one order.
    fn follows(self, (place, version): (usize, &FileVersion)) -> bool {
        self.time > version.modified || (self.time == version.modified && self.place <= place)
    }
}

impl KeyHistory {
    /// Takes a page's markers before its versions.
    fn add(&mut self, marker: &Marker) {
        self.is_deleted |= marker.is_latest;
        let place = if marker.is_latest { 0 } else { self.newest_first.len() + marker.place };
        self.deletions.push(Deletion { time: timestamp(marker.last_modified), place });
    }

    /// Whether its bucket has been told to keep versions.
    pub fn shows_ids(&self, abilities: Abilities) -> bool {
        let mut ids = self.newest_first.iter().filter_map(|it| it.id.as_ref());
        !self.deletions.is_empty() || ids.any(|id| Some(&*id.0) != abilities.id_before_versioning)
    }

    pub fn was_deleted_after(&self, version: &FileVersion) -> bool {
        self.deletions.iter().any(|it| it.time >= version.modified)
    }

    /// Whether that one of its versions took the place of another, with no deletion between them.
    pub fn has_overwritten(&self, version: &FileVersion) -> bool {
        let mut since = self.down_from(version);
        since
            .next()
            .zip(since.next())
            .is_some_and(|(later, earlier)| !self.is_deleted_between(earlier, later))
    }

    /// Whether the key held some text all the way from an upload of `earlier`'s bytes to that one of its versions. `None` if no
    /// such upload is listed before it.
    pub fn is_unbroken(&self, earlier: &FileVersion, version: &FileVersion) -> Option<bool> {
        let mut before = self.down_from(version);
        let later = before.next()?;
        let upload = before.find(|(_, it)| it.same_content(earlier))?;
        let was_emptied = self.newest_first[later.0 + 1..=upload.0].iter().any(|it| it.size == 0);
        Some(!was_emptied && !self.is_deleted_between(upload, later))
    }

    /// That version and the older ones, with their places.
    fn down_from<'a>(&'a self, version: &FileVersion) -> impl Iterator<Item = (usize, &'a FileVersion)> {
        self.newest_first.iter().enumerate().skip_while(move |(_, it)| *it != version)
    }

    fn is_deleted_between(&self, earlier: (usize, &FileVersion), later: (usize, &FileVersion)) -> bool {
        self.deletions.iter().any(|it| it.follows(earlier) && !it.follows(later))
    }
}

fn timestamp(time: jiff::Timestamp) -> Timestamp {
    Timestamp(time.as_nanosecond() as i64)
}

impl Cloud {
    /// Its newest versions, down to the first that `is_enough`.
    pub async fn key_history(
        self: &Arc<Self>,
        bucket: (&str, &Access),
        key: &str,
        mut is_enough: impl FnMut(&FileVersion) -> bool,
    ) -> Result<KeyHistory, Refusal> {
        let (mut found, query) =
            (KeyHistory::default(), format!("max-keys=100&prefix={}", respell(key, RESERVED)));
        let mut from = None;
        loop {
            let page = self.filled_page(bucket, &query, from).await?;
            page.markers.iter().filter(|it| it.key == key).for_each(|it| found.add(it));
            for (_, version) in page.versions.into_iter().filter(|(name, _)| name == key) {
                let is_last = is_enough(&version);
                found.newest_first.push(version);
                if is_last {
                    return Ok(found);
                }
            }
            from = page.next.filter(|(name, _)| name == key);
            if from.is_none() {
                return Ok(found);
            }
        }
    }

    /// One page of the keys above `after`. If there may be more, it also gives its last key, whose history may go on.
    pub async fn key_histories(
        self: &Arc<Self>,
        bucket: (&str, &Access),
        prefix: &str,
        after: Option<&str>,
    ) -> Result<(BTreeMap<String, KeyHistory>, Option<String>), Refusal> {
        // For the same reason as `list_folder_by_folder`.
        let goes_by_folders = !self.lists_rightly_from_any_key(&format!("s3://{}", bucket.0), bucket.1);
        let folder = after.and_then(|key| key.rsplit_once('/')).map(|(folder, _)| folder);
        let folder = folder.filter(|it| goes_by_folders && it.len() >= prefix.len());
        let prefix = folder.map_or(prefix.to_owned(), |it| format!("{it}/"));
        let (query, from) =
            (format!("prefix={}", respell(&prefix, RESERVED)), after.map(|it| (it.into(), "".into())));
        let page = self.filled_page(bucket, &query, from).await?;
        // That is the least key above all of the folder's.
        let last = page.next.map(|(key, _)| key).or(folder.map(|it| format!("{it}0")));
        let mut keys = BTreeMap::from_iter(last.clone().map(|key| (key, KeyHistory::default())));
        page.markers.iter().for_each(|it| keys.entry(it.key.clone()).or_default().add(it));
        for (key, version) in page.versions {
            keys.entry(key).or_default().newest_first.push(version);
        }
        Ok((keys, last))
    }

    /// The first page above that key and ID that has anything, or else the last. A server may give any number of empty ones.
    async fn filled_page(
        self: &Arc<Self>,
        bucket: (&str, &Access),
        query: &str,
        mut from: Option<(String, String)>,
    ) -> Result<Page, Refusal> {
        loop {
            let mut query = query.to_owned();
            for (name, value) in from.iter().flat_map(|(key, id)| [("key", key), ("version-id", id)]) {
                if !value.is_empty() {
                    query += &format!("&{name}-marker={}", respell(value, RESERVED));
                }
            }
            let page = self.versions_page(bucket, &query).await?;
            match page.next.as_ref().filter(|_| page.versions.is_empty() && page.markers.is_empty()) {
                None => return Ok(page),
                Some(next) if next.0.is_empty() || Some(next) == from.as_ref() => {
                    return Err(Refusal::passing("a listing of versions does not say where it goes on"));
                }
                next => from = next.cloned(),
            }
        }
    }

    async fn versions_page(
        self: &Arc<Self>,
        (bucket, access): (&str, &Access),
        query: &str,
    ) -> Result<Page, Refusal> {
        let (client, target) =
            (self.client(bucket, access)?, format!("/?versions=&encoding-type=url&{query}"));
        let request = http::Request::get(target).body(HttpRequestBody::empty()).map_err(Refusal::lasting)?;
        let body = async { client.execute(request).await?.into_body().bytes().await };
        let body = body.await.map_err(|error| {
            causes(&error)
                .find_map(|it| it.downcast_ref())
                .cloned()
                .unwrap_or_else(|| Refusal::passing(&error))
        })?;
        read_page(&body)
    }
}

fn read_page(body: &[u8]) -> Result<Page, Refusal> {
    if !has_root(body, &["ListVersionsResult"]) {
        // A server that ignores the question lists its objects.
        let refusal = if holds_a_listing(body) { Refusal::lasting } else { Refusal::passing };
        return Err(refusal("the bucket does not list its versions"));
    }
    let Reply { parts } = quick_xml::de::from_reader(body).map_err(Refusal::lasting)?;
    let is_encoded = parts.iter().any(|it| matches!(it, Part::EncodingType(name) if name == "url"));
    let decode = |name: String| if is_encoded { decode_name(&name) } else { name };
    let (mut page, mut is_truncated, mut last_key, mut last_id) =
        (Page::default(), false, String::new(), String::new());
    for part in parts {
        match part {
            Part::Version(it) => {
                let version = FileVersion::new(it.etag, it.size, timestamp(it.last_modified));
                let id = Some(VersionId(it.version_id.into()));
                page.versions.push((decode(it.key), FileVersion { id, ..version }));
            }
            Part::DeleteMarker(it) => {
                let key = decode(it.key);
                let place = page.versions.iter().rev().take_while(|(name, _)| *name == key).count();
                page.markers.push(Marker { key, place, ..it });
            }
            Part::IsTruncated(it) => is_truncated = it,
            Part::NextKeyMarker(it) => last_key = decode(it),
            Part::NextVersionIdMarker(it) => last_id = it,
            _ => {}
        }
    }
    // MinIO's own marker is no key, so it serves only where the page has none.
    let keys = page.versions.iter().map(|(key, _)| key).chain(page.markers.iter().map(|it| &it.key));
    page.next = is_truncated.then(|| (keys.max().cloned().unwrap_or(last_key), last_id));
    Ok(page)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Takes them newest first: a version's ETag or a dash for a marker, and then the second of its date.
    fn history(parts: &str) -> KeyHistory {
        let part = |(at, part): (usize, &str)| {
            let (name, second) = part.split_at(1);
            let common = format!("<Key>k</Key><LastModified>2026-03-01T10:00:0{second}Z</LastModified>");
            match name {
                "-" => format!("<DeleteMarker>{common}<IsLatest>{}</IsLatest></DeleteMarker>", at == 0),
                _ => format!(
                    "<Version>{common}<VersionId>{at}</VersionId><ETag>{name}</ETag><Size>1</Size></Version>"
                ),
            }
        };
        let parts = String::from_iter(parts.split(' ').enumerate().map(part));
        let page = read_page(format!("<ListVersionsResult>{parts}</ListVersionsResult>").as_bytes()).unwrap();
        let mut history = KeyHistory::default();
        page.markers.iter().for_each(|it| history.add(it));
        history.newest_first.extend(page.versions.into_iter().map(|(_, it)| it));
        history
    }

    #[test]
    fn a_marker_is_between_two_versions_by_its_date_and_within_a_second_by_its_place() {
        for (parts, is_unbroken) in [
            ("-2 b2 a1", true),
            ("-3 b2 a1 -0", true),
            ("b2 -2 a1", false),
            ("-2 b2 -2 a1", false),
            ("-3 b2 -1 a1", false),
            ("b2 a1 -1", true),
            ("b1 a1 -1", true),
            ("b1 -1 a1", false),
            ("b3 a1 -2", false),
        ] {
            let history = history(parts);
            let [later, earlier] = &history.newest_first[..] else { panic!("{parts}") };
            assert_eq!(history.is_unbroken(earlier, later), Some(is_unbroken), "{parts}");
            assert_eq!(history.has_overwritten(later), is_unbroken, "{parts}");
        }
    }
}
