//! What a listing gives.

use std::collections::{BTreeMap, HashMap};
use std::path::PathBuf;
use std::time::Duration;

use object_store::ObjectMeta;
use serde::{Deserialize, Serialize};
use spoor_model::{FileVersion, Tag, Timestamp};
use spoor_net::NodeAddress;
use spoor_store::{is_addressable, object_key, version_of};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

pub(super) use crate::versions::fingerprint::{content_hash, fingerprint};
use crate::views::{FolderId, prevails};

/// S3 dates an object by when its upload began. Few take longer than these.
const UPLOAD_TIME: Duration = Duration::from_secs(15 * 60);

const MULTIPART_UPLOAD_TIME: Duration = Duration::from_secs(24 * 3600);

/// Every index has this object.
pub(crate) const INDEX_HEAD: &str = "catalog/head";
/// Far more than any has, so that no large log is read for its name.
pub(super) const INDEX_HEAD_BYTES_MAX: u64 = 64 << 20;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ListedFile {
    pub key: String,
    pub version: FileVersion,
    /// It is unlikely to have appeared under its key any later, by the store's clock.
    pub landed_by: Timestamp,
    /// Why this name, which may be a folder's, cannot be read.
    pub obstacle: Option<String>,
}

/// [`ListedFile::landed_by`], for an object.
pub(super) fn uploaded_by(version: &FileVersion) -> Timestamp {
    version.modified.plus(if version.etag.is_of_multipart_upload() {
        MULTIPART_UPLOAD_TIME
    } else {
        UPLOAD_TIME
    })
}

impl ListedFile {
    pub fn unreadable(key: String, obstacle: String) -> Self {
        let version = FileVersion::new(Tag::Unknown, 0, Timestamp::default());
        Self { key, version, landed_by: Timestamp::MAX, obstacle: Some(obstacle) }
    }

    pub fn is_folder_marker(&self) -> bool {
        self.key.ends_with('/') && self.version.size == 0
    }

    /// The folder that holds an index, if this is what its name and size suggest.
    pub fn folder_if_index_head(&self) -> Option<&str> {
        self.key
            .strip_suffix(INDEX_HEAD)?
            .strip_suffix('/')
            .filter(|_| self.version.size <= INDEX_HEAD_BYTES_MAX)
    }

    pub fn fingerprint(&self) -> u64 {
        fingerprint(&self.key, &self.version)
    }

    /// Of a blob's key and MD5, which stay when its metadata changes. Baselines store these too.
    pub fn fingerprint_under_any_tag(&self) -> Option<u64> {
        let FileVersion { md5, size, .. } = self.version;
        md5.map(|md5| xxh3_64_with_seed(self.key.as_bytes(), xxh3_64_with_seed(&md5, size)))
    }

    /// Of a local file's inode, date and size. Likewise.
    pub fn fingerprint_under_any_name(&self) -> Option<u64> {
        self.version.etag.inode().map(|_| xxh3_64(self.version.etag.text().as_bytes()))
    }
}

impl From<ObjectMeta> for ListedFile {
    fn from(meta: ObjectMeta) -> Self {
        let version = version_of(&meta);
        let (key, landed_by) = (object_key(&meta.location), uploaded_by(&version));
        let obstacle =
            (!is_addressable(&key)).then(|| "no URL can name a key with a `.` or `..` folder".into());
        Self { key, version, landed_by, obstacle }
    }
}

pub(super) const DRAFTS_NAMED: usize = 10;

#[derive(Debug, Default)]
pub(crate) struct Page {
    pub files: Vec<ListedFile>,
    /// The keys that are left out.
    pub skipped: Vec<String>,
    /// The first of those that are left out for looking like a draft, which nobody asked for.
    pub drafts: Vec<String>,
    /// Those that will be read if they last, with their ages.
    pub young_drafts: Vec<(String, Duration)>,
    /// The real paths of the local files that are reached through a link, by their keys.
    pub targets: HashMap<String, PathBuf>,
    /// Those of a directory that were entered.
    pub folders: Vec<FolderId>,
    /// Those of whose keys another node has a later file.
    pub hidden: Vec<ListedFile>,
    /// A node that has more of the files than this one.
    pub better_seen_by: Option<NodeAddress>,
    /// The page was full, and ends with this key.
    pub rest_after: Option<String>,
}

impl Page {
    /// Takes in another node's page of the same keys. True if that adds anything.
    pub fn unite(
        &mut self,
        node: &NodeAddress,
        mut theirs: Vec<ListedFile>,
        rest_after: Option<String>,
    ) -> bool {
        self.rest_after = self.rest_after.take().into_iter().chain(rest_after).min();
        if let Some(last) = &self.rest_after {
            self.files.retain(|file| file.key <= *last);
            self.skipped.retain(|key| key <= last);
            theirs.retain(|file| file.key <= *last);
        }
        // What that node may not read, this one may.
        theirs.retain(|file| file.obstacle.is_none());
        let has_more = theirs.len() > self.files.len();
        let mut all = BTreeMap::from_iter(self.files.drain(..).map(|file| (file.key.clone(), file)));
        let mut adds = false;
        for mut file in theirs {
            let Some(shown) = all.get_mut(&file.key) else {
                all.insert(file.key.clone(), file);
                adds = true;
                continue;
            };
            if prevails((&file.version, file.landed_by), (&shown.version, shown.landed_by)) {
                std::mem::swap(shown, &mut file);
                adds = true;
            }
            let [one, other] = [&file, &*shown].map(|it| (it.version.modified, it.version.size));
            self.hidden.extend((one != other).then_some(file));
        }
        if adds && has_more {
            self.better_seen_by = Some(node.clone());
        }
        self.files = all.into_values().collect();
        adds
    }
}
