//! One page of a source's files, in key order.

use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use object_store::{ObjectMeta, ObjectStoreExt};
use spoor_model::{FileVersion, Timestamp};
use spoor_store::{Hedger, Location, OpenError, ReadError, Store, object_path};
use tokio::time::{Instant, timeout};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::directory::{self, Walker};
use super::odd_keys;
use crate::S3Settings;
use crate::node::Node;

/// What S3 gives for one request.
pub(super) const S3_PAGE_FILES: usize = 1_000;
const DIRECTORY_PAGE_FILES: usize = 5_000;
const LISTING_TIMEOUT: Duration = Duration::from_secs(30);
/// Tells the hedger that a listing takes longer than a small read.
const LISTING_WEIGHT_BYTES: u64 = 16 << 20;

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct ListedFile {
    pub key: String,
    pub version: FileVersion,
}

impl ListedFile {
    /// Of the key and its content. Baselines store these, so it must not change.
    pub fn fingerprint(&self) -> u64 {
        let content = xxh3_64_with_seed(self.version.etag.as_bytes(), self.version.size);
        xxh3_64_with_seed(self.key.as_bytes(), xxh3_64(&content.to_le_bytes()))
    }
}

impl From<ObjectMeta> for ListedFile {
    fn from(meta: ObjectMeta) -> Self {
        let modified = Timestamp(meta.last_modified.timestamp_nanos_opt().unwrap_or_default());
        let version = FileVersion { etag: meta.e_tag.unwrap_or_default(), size: meta.size, modified };
        Self { key: meta.location.into(), version }
    }
}

#[derive(Debug, Default)]
pub(crate) struct Page {
    pub files: Vec<ListedFile>,
    /// The page was full, and ends with this key.
    pub rest_after: Option<String>,
    /// Something that had to be left out, and why.
    pub skipped: Option<String>,
}

pub(crate) struct Lister {
    store: Store,
    location: Location,
    s3_settings: S3Settings,
    hedger: Hedger,
    /// A directory store lists in no order, and cannot start in the middle.
    walker: Option<Arc<Walker>>,
    /// With its slash, if it lies inside the source.
    index_area: Option<String>,
}

impl Lister {
    pub fn new(node: &Node, url: &str) -> Result<Self, String> {
        let locate = |url| Location::parse(url).map_err(|error| error.to_string());
        let location = locate(url)?;
        let index_area = location.prefix_of(&locate(&node.config.index_url)?).map(|prefix| prefix + "/");
        if index_area.as_deref() == Some("/") {
            return Err(format!("{location} is the index area itself"));
        }
        let store = (node.config.open)(url).map_err(|error| error.to_string())?;
        let walker = match &location {
            Location::Directory(root) => Some(Arc::new(Walker::new(root.clone(), index_area.clone()))),
            Location::S3 { .. } => None,
        };
        let s3_settings = node.config.s3_settings.clone();
        Ok(Self { store, location, s3_settings, hedger: Hedger::default(), walker, index_area })
    }

    pub fn page_files(&self) -> usize {
        if self.walker.is_some() { DIRECTORY_PAGE_FILES } else { S3_PAGE_FILES }
    }

    fn in_index_area(&self, key: &str) -> bool {
        self.index_area.as_ref().is_some_and(|prefix| key.starts_with(prefix))
    }

    /// The files above `after` and up to `through`, as they were at `since` or later.
    pub async fn page(&self, after: &str, through: Option<&str>, since: Instant) -> Result<Page, String> {
        let mut page = match &self.walker {
            Some(walker) => {
                let (walker, after, through) = (walker.clone(), after.to_owned(), through.map(str::to_owned));
                let walk = move || walker.page(&after, through.as_deref(), since, DIRECTORY_PAGE_FILES);
                tokio::task::spawn_blocking(walk).await.map_err(|error| error.to_string())??
            }
            None => {
                let listing = self.hedger.run(LISTING_WEIGHT_BYTES, |_| self.bucket_page(after, through));
                let listed = timeout(LISTING_TIMEOUT, listing).await.map_err(|_| "the listing timed out")?;
                listed.map_err(|error| error.to_string())?
            }
        };
        // Room to grow, so that listing this range again takes one request.
        let kept = self.page_files() * 9 / 10;
        if page.rest_after.is_some() && page.files.len() > kept {
            page.files.truncate(kept);
            page.rest_after = page.files.last().map(|file| file.key.clone());
        }
        Ok(page)
    }

    async fn bucket_page(&self, after: &str, through: Option<&str>) -> Result<Page, OpenError> {
        let mut page = match (self.usual_page(after, through).await, &self.location) {
            (Err(object_store::Error::InvalidPath { .. }), Location::S3 { bucket, prefix }) => {
                let bucket = (self.s3_settings)()?.with_bucket_name(bucket).build()?;
                odd_keys::page(&bucket, format!("{prefix}/").trim_start_matches('/'), after, through).await?
            }
            (page, _) => page?,
        };
        page.files.retain(|file| *file.key > *after && !self.in_index_area(&file.key));
        drop_folder_markers(&mut page.files);
        page.files.sort_by(|a, b| a.key.cmp(&b.key));
        page.files.dedup_by(|a, b| a.key == b.key);
        Ok(page)
    }

    async fn usual_page(&self, after: &str, through: Option<&str>) -> object_store::Result<Page> {
        let list = |after: &str| match after {
            "" => self.store.list(None),
            _ => self.store.list_with_offset(None, &object_path(after)),
        };
        let (mut listing, mut page, mut jumped) = (list(after), Page::default(), false);
        while let Some(file) = listing.try_next().await?.map(ListedFile::from) {
            if through.is_some_and(|through| *file.key > *through) {
                break;
            }
            if self.in_index_area(&file.key) {
                if !std::mem::replace(&mut jumped, true) {
                    listing = list(&format!("{}~", self.index_area.as_deref().unwrap_or_default()));
                }
            } else {
                page.files.push(file);
            }
            if page.files.len() == S3_PAGE_FILES {
                page.rest_after = page.files.iter().map(|file| &file.key).max().cloned();
                break;
            }
        }
        Ok(page)
    }

    /// The file as it is now. `None` if there is none, or if listings leave it out.
    pub async fn file(&self, key: &str) -> Result<Option<ListedFile>, ReadError> {
        let path = object_path(key);
        let left_out = self.walker.is_some() && key.split('/').any(directory::is_ignored);
        if key.is_empty() || path.as_ref() != key || left_out || self.in_index_area(key) {
            return Ok(None);
        }
        match self.hedger.run(0, |_| self.store.head(&path)).await.map_err(ReadError::from) {
            Ok(meta) => Ok(Some(ListedFile { key: key.to_owned(), ..meta.into() })),
            Err(ReadError::Missing) => Ok(None),
            Err(error) => Err(error),
        }
    }
}

/// The client drops the slash of the marker `a/`, so it looks like an empty file `a` just before `a/x`.
/// The marker of an empty folder gets past this, and turns out not to exist when it is read.
fn drop_folder_markers(files: &mut Vec<ListedFile>) {
    let is_marker = |at: usize| {
        let inside = |next: &ListedFile| {
            next.key.strip_prefix(&files[at].key).is_some_and(|rest| rest.starts_with('/'))
        };
        files[at].version.size == 0 && files.get(at + 1).is_some_and(inside)
    };
    let mut markers = (0..files.len()).map(is_marker).collect::<Vec<_>>().into_iter();
    files.retain(|_| markers.next() == Some(false));
}
