//! One page of a source's files, in key order.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures::TryStreamExt;
use object_store::{ObjectMeta, ObjectStoreExt};
use spoor_catalog::{Catalog, SEVENTH};
use spoor_model::{Source, SourceSettings, Timestamp};
use spoor_net::Services;
use spoor_store::{
    Hedger, Location, ReadError, Refusal, RefusalKind, Store, is_addressable, is_draft,
    list_folder_by_folder, object_path, pages_stop, while_pages_come,
};
use tokio::time::Instant;

use super::directory::{Folders, IsListed, Walker};
use super::drafts::{Drafts, is_hidden_log};
use super::own_objects::OwnObjects;
use super::pace::POLL;
use super::page::{DRAFTS_NAMED, ListedFile, Page};
use crate::exclusions::Exclusions;
use crate::key_filter::KeyFilter;
use crate::node::{Node, Place};
use crate::views::{Views, serve_view};

const PAGES: &str = "views.page";
const DIRECTORY_PAGE_FILES: usize = 5_000;
const LISTING_TIMEOUT: Duration = Duration::from_secs(30);
/// A source with notifications is listed only every 90 s, so another node must try before the timeout.
const STALLED_AFTER: Duration = Duration::from_secs(20);
/// Tells the hedger that a listing takes longer than a small read.
const LISTING_WEIGHT_BYTES: u64 = 16 << 20;

pub(crate) struct Lister {
    store: Store,
    catalog: Catalog,
    hedger: Hedger,
    /// Only AWS is known to list rightly from any key.
    starts_at_any_key: bool,
    bucket_page_files: usize,
    /// A directory store lists in no order, and cannot start in the middle.
    walker: Option<Arc<Walker>>,
    /// With its slash, if it lies inside the source.
    index_area: Option<String>,
    excluded: Exclusions,
    own_objects: Option<OwnObjects>,
    stalled: AtomicBool,
    /// For a directory, with the globs that ask for drafts and keep out of their folders.
    other_nodes: Option<(Arc<Views>, Globs)>,
}

/// Those to include, and those to exclude.
type Globs = (Vec<String>, Vec<String>);
/// Also whether to leave out the objects of indexes and backups, and the keys.
type PageRequest = (Globs, bool, String, Option<String>);

/// Lists a directory for a node that has other folders there.
pub(super) fn offer(node: &Arc<Node>, services: &Services) {
    let node = Arc::downgrade(node);
    let list = move |url: String, ((include, exclude), only_logs, after, through): PageRequest| {
        let node = node.clone();
        async move {
            let node = node.upgrade().ok_or("the node has stopped")?;
            let settings = SourceSettings { include, exclude, ..Default::default() };
            let mut lister = Lister::added_at(
                Timestamp::MIN,
                &node,
                Place { url: &url, access: &settings.access },
                &settings,
            )?;
            (lister.other_nodes, lister.excluded) = (None, Exclusions::by(KeyFilter::default()));
            lister.own_objects.take_if(|_| !only_logs);
            let page = lister.page(&after, through.as_deref(), Instant::now()).await?;
            Ok((page.files, page.rest_after))
        }
    };
    services.register(PAGES, serve_view(list));
}

/// By the folder at `root`, which may not be a source yet, or by any source.
fn is_listed(node: &Node, root: &Path, filter: KeyFilter) -> IsListed {
    let (snapshots, root) = (node.catalog.changes(), root.to_owned());
    let index = Location::parse(&node.config.index_url).ok();
    Box::new(move |target| {
        if matches!(&index, Some(Location::Directory(index)) if target.starts_with(index)) {
            return true;
        }
        let lists = |root: &Path, filter: &dyn Fn() -> Option<KeyFilter>| {
            let Some(key) = target.strip_prefix(root).ok().and_then(Path::to_str) else { return false };
            let Some(filter) = filter() else { return false };
            // What is left out of a folder is decided file by file.
            let is_kept = filter.leaves_all() || (target.is_file() && !filter.leaves_out(key));
            is_kept && (filter.asks_for(key) || !key.split('/').any(is_draft) || is_hidden_log(target))
        };
        let snapshot = snapshots.borrow().clone();
        let mut sources = snapshot.sources().map(|state| &state.source).filter(|it| !it.is_internal());
        lists(&root, &|| Some(filter.clone()))
            || sources.any(|source| lists(Path::new(&source.url), &|| KeyFilter::of(&source.settings).ok()))
    })
}

impl Lister {
    /// For a place that is yet to become a source.
    pub fn new(node: &Node, place: Place, settings: &SourceSettings) -> Result<Self, String> {
        Self::added_at(Timestamp::MAX, node, place, settings)
    }

    fn added_at(
        added_at: Timestamp,
        node: &Node,
        Place { url, access }: Place,
        settings: &SourceSettings,
    ) -> Result<Self, String> {
        let filter = KeyFilter::of(settings)?;
        let locate = |url| Location::parse(url).map_err(|error| error.to_string());
        let location = locate(url)?;
        let (cloud, own) = (&node.config.cloud, Default::default());
        let index_area = location.prefix_of(&locate(&node.config.index_url)?).map(|prefix| prefix + "/");
        let index_area = index_area.filter(|_| cloud.share_a_server(url, [access, &own]));
        if index_area.as_deref() == Some("/") {
            return Err(format!("{location} is the index area itself"));
        }
        let store = (node.config.open)(url, access).map_err(|error| error.to_string())?;
        let walker = match &location {
            Location::Directory(root) => {
                let is_listed = is_listed(node, root, filter.clone());
                let drafts = Drafts::new(root.clone(), node.config.draft_patience, added_at);
                Some(Arc::new(Walker::new(
                    root.clone(),
                    index_area.clone(),
                    is_listed,
                    filter.clone(),
                    drafts,
                )))
            }
            Location::Bucket { .. } => None,
        };
        let excluded = Exclusions::by(filter);
        let starts_at_any_key = cloud.lists_rightly_from_any_key(url, access);
        let root = if let Location::Directory(root) = location { Some(root) } else { None };
        let globs = (settings.include.clone(), settings.exclude.clone());
        Ok(Self {
            other_nodes: root.as_ref().map(|root| (node.views(&root.to_string_lossy()), globs)),
            own_objects: Some(OwnObjects::new(store.clone(), root)),
            store,
            catalog: node.catalog.clone(),
            hedger: Hedger::default(),
            starts_at_any_key,
            bucket_page_files: node.config.bucket_page_files,
            walker,
            index_area,
            excluded,
            stalled: false.into(),
        })
    }

    /// It also leaves out the files that belong to other sources now.
    pub fn of(node: &Node, source: &Source) -> Result<Self, String> {
        let excluded = Exclusions::of(node, &node.catalog.latest(), source)?;
        Ok(Self { excluded, ..Self::added_at(source.added_at, node, Place::of(source), &source.settings)? })
    }

    /// It also finds the files that the source's globs leave out, and those of other indexes and of backups.
    pub fn unfiltered(node: &Node, place: Place, settings: &SourceSettings) -> Result<Self, String> {
        let settings = SourceSettings { include: settings.include.clone(), ..Default::default() };
        Ok(Self {
            excluded: Exclusions::by(KeyFilter::default()),
            own_objects: None,
            // A young dot file may be a transfer, which must not be noted as old.
            ..Self::added_at(Timestamp::MIN, node, place, &settings)?
        })
    }

    pub fn page_files(&self) -> usize {
        if self.walker.is_some() { DIRECTORY_PAGE_FILES } else { self.bucket_page_files }
    }

    /// `None` for a bucket.
    pub(super) async fn folders(&self, limit: Duration) -> Option<Folders> {
        let (walker, deadline) = (self.walker.clone()?, Instant::now() + limit);
        tokio::task::spawn_blocking(move || walker.folders(deadline)).await.ok()
    }

    /// Whether a listing has long had no reply, and none has ended since.
    pub fn is_stalled(&self) -> bool {
        self.stalled.load(Relaxed)
    }

    async fn note_stall<T>(&self, listing: impl Future<Output = T>) -> T {
        let mut listing = std::pin::pin!(listing);
        tokio::select! {
            biased;
            listed = &mut listing => return listed,
            () = pages_stop(STALLED_AFTER) => self.stalled.store(true, Relaxed),
        }
        listing.await
    }

    pub fn excludes(&self, key: &str) -> bool {
        self.excluded.contain(key)
    }

    /// Whether a listing of a directory passes over a key for its name. That blocks.
    pub(super) fn skipped_keys(&self) -> impl Fn(&str) -> bool + use<> {
        let walker = self.walker.clone();
        move |key| walker.as_ref().is_some_and(|walker| walker.skips(key))
    }

    fn in_index_area(&self, key: &str) -> bool {
        self.index_area.as_ref().is_some_and(|prefix| key.starts_with(prefix))
    }

    /// Where a listing goes on that has got to this key.
    pub(super) fn past_index_area(&self, key: &str) -> String {
        let end = self.index_area.as_ref().filter(|_| self.in_index_area(key)).map(|area| format!("{area}~"));
        end.filter(|end| **end > *key).unwrap_or_else(|| key.to_owned())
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
                let listing =
                    self.hedger.run(LISTING_WEIGHT_BYTES, |_| self.bucket_page_at_second_try(after, through));
                let listed = while_pages_come(LISTING_TIMEOUT, self.note_stall(listing)).await;
                self.stalled.store(false, Relaxed);
                listed.ok_or("the listing timed out")?.map_err(|error| Refusal::explain(&error))?
            }
        };
        if let Some((views, globs)) = &self.other_nodes {
            let request = (globs, self.own_objects.is_some(), after, through);
            for (node, (files, rest_after)) in views.ask(PAGES, &page.folders, &request).await? {
                if page.unite(&node, files, rest_after) {
                    views.rely_on(&node);
                }
            }
        }
        // Room to grow, so that listing this range again takes one request.
        let kept = self.page_files() * 9 / 10;
        if page.rest_after.is_some() && page.files.len() > kept {
            page.files.truncate(kept);
            page.rest_after = page.files.last().map(|file| file.key.clone());
            page.skipped.retain(|key| Some(key) < page.rest_after.as_ref());
        }
        let drafts = page.skipped.iter().filter(|key| key.split('/').any(is_draft) && !self.excludes(key));
        page.drafts = drafts.take(DRAFTS_NAMED).cloned().collect();
        page.young_drafts.retain(|(key, _)| !self.excludes(key));
        let excluded = page.files.extract_if(.., |file| self.excluded.contain(&file.key));
        page.skipped.extend(excluded.map(|file| file.key));
        if let Some(own_objects) = &self.own_objects {
            own_objects.leave_out(&mut page).await.map_err(|error| error.to_string())?;
        }
        Ok(page)
    }

    /// A range whose listing has failed waits for the next poll, and counts in the lag with its whole age. One slip is not worth that.
    async fn bucket_page_at_second_try(
        &self,
        after: &str,
        through: Option<&str>,
    ) -> object_store::Result<Page> {
        let began = Instant::now();
        match self.bucket_page(after, through).await {
            Err(error) if RefusalKind::of(&error) == RefusalKind::Passing && began.elapsed() < POLL => {
                self.bucket_page(after, through).await
            }
            page => page,
        }
    }

    async fn bucket_page(&self, after: &str, through: Option<&str>) -> object_store::Result<Page> {
        let list = |after: &str| match after {
            "" => self.store.list(None),
            _ if self.starts_at_any_key => self.store.list_with_offset(None, &object_path(after)),
            _ => list_folder_by_folder(&self.store, after, through),
        };
        let (mut listing, mut page, mut jumped) = (list(after), Page::default(), false);
        while let Some(file) = listing.try_next().await?.map(|meta| self.listed(meta)) {
            if through.is_some_and(|through| *file.key > *through) {
                break;
            }
            if self.in_index_area(&file.key) {
                if !std::mem::replace(&mut jumped, true) {
                    listing = list(&self.past_index_area(&file.key));
                }
            } else {
                page.files.push(file);
            }
            if page.files.len() == self.bucket_page_files {
                page.rest_after = page.files.iter().map(|file| &file.key).max().cloned();
                break;
            }
        }
        page.files.retain(|file| *file.key > *after && !file.is_folder_marker());
        page.files.sort_by(|a, b| a.key.cmp(&b.key));
        page.files.dedup_by(|a, b| a.key == b.key);
        Ok(page)
    }

    fn listed(&self, meta: ObjectMeta) -> ListedFile {
        let mut file = ListedFile::from(meta);
        file.version.md5.take_if(|_| self.catalog.format() < SEVENTH);
        file
    }

    /// The file as a bucket's listing shows it, which may differ from what a HEAD says.
    pub async fn listed_file(&self, key: &str) -> Result<Option<ListedFile>, String> {
        let may_be_listed =
            self.walker.is_none() && is_addressable(key) && !self.excludes(key) && !self.in_index_area(key);
        let Some((at, last)) = key.char_indices().next_back().filter(|_| may_be_listed) else {
            return Ok(None);
        };
        // Not inside a folder, since the key that follows one is not listed but asked for with a HEAD.
        let before = ('\u{1}'..last).rfind(|it| !"./".contains(*it));
        let mut after = Some(key[..at].to_owned() + &String::from_iter(before));
        while let Some(from) = after {
            let mut page = self.page(&from, Some(key), Instant::now()).await?;
            if let Some(file) = page.files.pop_if(|file| file.key == key) {
                return Ok(Some(file));
            }
            after = page.rest_after;
        }
        Ok(None)
    }

    /// As [`Self::file`]. Some stores deny a key that does not exist, so a listing decides then.
    pub async fn file_even_if_denied(&self, key: &str) -> Result<Option<ListedFile>, String> {
        match self.file(key).await {
            Err(ReadError::Denied(_) | ReadError::Archived) if self.walker.is_none() => {
                self.listed_file(key).await
            }
            other => other.map_err(|error| error.to_string()),
        }
    }

    pub async fn leaves_out(&self, key: &str) -> Result<bool, ReadError> {
        let left_out = self.walker.as_ref().is_some_and(|walker| walker.skips(key) || walker.is_alias(key));
        let left_out = left_out || self.excluded.contain(key);
        if key.is_empty() || !is_addressable(key) || left_out || self.in_index_area(key) {
            return Ok(true);
        }
        if let Some(own_objects) = &self.own_objects
            && own_objects.contain(key).await?
        {
            return Ok(true);
        }
        Ok(false)
    }

    /// The file as it is now. `None` if there is none, or if listings leave it out.
    pub async fn file(&self, key: &str) -> Result<Option<ListedFile>, ReadError> {
        let path = object_path(key);
        if self.leaves_out(key).await? {
            return Ok(None);
        }
        if let Some((views, _)) = &self.other_nodes
            && let Some(file) =
                views.files(vec![key.to_owned()]).await.map_err(ReadError::Unavailable)?.remove(0)
        {
            let (key, version, landed_by) = (key.to_owned(), file.version, file.changed);
            return Ok(Some(ListedFile { key, version, landed_by, obstacle: None }));
        }
        match self.hedger.run(0, |_| self.store.head(&path)).await.map_err(ReadError::from) {
            Ok(meta) => Ok(Some(ListedFile { key: key.to_owned(), ..self.listed(meta) })
                .filter(|it| !it.is_folder_marker())),
            Err(ReadError::Missing) => Ok(None),
            Err(error) => Err(error),
        }
    }
}
