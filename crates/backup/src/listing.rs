//! Listings of an index or a backup.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, stream};
use object_store::{ListResult, ObjectMeta};
use spoor_catalog::{FileEntry, LASTING_FOLDERS, Snapshot};
use spoor_model::ObjectId;
use spoor_store::{Location, Path, ReadError, RefusalKind, Retry, Store, object_key, object_path};
use xxhash_rust::xxh3::xxh3_64;

use crate::Error;

pub(crate) const AUDIT: &str = "audit";

/// Each with one of its records.
pub(crate) type AuditFolders = BTreeMap<Path, Path>;

pub(crate) fn audit_folder_and_key(entry: &FileEntry) -> (Path, Path) {
    let key = format!("{AUDIT}/{}", entry.name());
    (object_path(key.rsplit_once('/').map_or(AUDIT, |(folder, _)| folder)), object_path(&key))
}

/// Where a backup keeps the index's [loose objects](loose_objects).
pub(crate) const LOOSE: &str = "other";
/// The one object of its folder that an index never deletes.
pub(crate) const AUTHORITY: &str = "cluster/authority.json";
const CLUSTER: &str = "cluster";
pub(crate) const CATALOG: &str = "catalog";
const PAGE_OBJECTS: usize = 1_000;
const FOLDERS_AT_ONCE: usize = 64;
/// The folders of a backup whose objects are large and few, and are replaced as time goes on. Listing them whole takes
/// one request for some 16 GB. Alerts and audit records are small and many, and are only added to.
const REPLACED: [&str; 4] = ["catalog/objects", "segments", "blobs", LOOSE];

async fn retried<T, F>(folder: &Path, attempt: impl FnMut() -> F) -> Result<T, Error>
where
    F: Future<Output = object_store::Result<T>>,
{
    let listed = Retry::BRIEFLY.run(attempt, |error| RefusalKind::of(error).may_pass().into()).await;
    listed.map_err(|error| Error::cannot("list", format!("{folder}/"), ReadError::from(error)))
}

/// Its own objects, and the folders in it.
pub(crate) async fn children(store: &Store, folder: &Path) -> Result<ListResult, Error> {
    let mut listed = retried(folder, || store.list_with_delimiter(Some(folder))).await?;
    listed.objects.retain(|object| !is_folder_marker(object));
    Ok(listed)
}

/// As a console leaves when it creates a folder.
fn is_folder_marker(object: &ObjectMeta) -> bool {
    object.size == 0 && is_folder(&object_key(&object.location))
}

pub(crate) fn is_folder(key: &str) -> bool {
    key.is_empty() || key.ends_with('/')
}

/// It asks for no folders, since some stores list those that hold only old versions.
pub(crate) async fn is_empty(store: &Store) -> Result<bool, Error> {
    let all_are_markers = || store.list(None).try_all(|it| std::future::ready(is_folder_marker(&it)));
    retried(&Path::default(), all_are_markers).await
}

/// A listing gives one page after another, so a large folder is listed by its own folders, many at once.
async fn all_below(store: &Store, folder: &Path) -> Result<Vec<ObjectMeta>, Error> {
    let start: Vec<_> = retried(folder, || store.list(Some(folder)).take(PAGE_OBJECTS).try_collect()).await?;
    if start.len() < PAGE_OBJECTS {
        return Ok(start);
    }
    let ListResult { objects, common_prefixes, .. } = children(store, folder).await?;
    let list = |inner: Path| async move { retried(&inner, || store.list(Some(&inner)).try_collect()).await };
    stream::iter([Ok(objects)])
        .chain(stream::iter(common_prefixes).map(list).buffered(FOLDERS_AT_ONCE))
        .try_concat()
        .await
}

pub(crate) async fn keys_in(store: &Store, folder: &Path) -> Result<BTreeSet<Path>, Error> {
    Ok(children(store, folder).await?.objects.into_iter().map(|object| object.location).collect())
}

/// If not, the copy has been cut short.
pub(crate) fn is_as_long(origin: &ObjectMeta, copy: &ObjectMeta) -> bool {
    copy.size >= origin.size
}

/// Changes whenever the object is written.
pub(crate) fn fingerprint(ObjectMeta { location, size, e_tag, .. }: &ObjectMeta) -> u64 {
    xxh3_64(format!("{location} {size} {}", e_tag.as_deref().unwrap_or_default()).as_bytes())
}

/// And the lasting ones.
pub(crate) async fn list_replaced(store: &Store) -> Result<Vec<ObjectMeta>, Error> {
    let folders = Vec::from_iter(REPLACED.into_iter().chain(LASTING_FOLDERS).map(Path::from));
    let listed = futures::future::try_join_all(folders.iter().map(|folder| all_below(store, folder))).await?;
    Ok(listed.concat())
}

pub(crate) fn is_lasting(key: &str) -> bool {
    key.split_once('/').is_some_and(|(folder, _)| LASTING_FOLDERS.contains(&folder))
}

/// Which of the objects under an index's URL are its [loose](loose_objects) ones. Other folders may hold anything, such as
/// the logs of a source that has been removed.
pub(crate) struct Area {
    /// The folders of the sources that lie inside it.
    logs: Vec<Path>,
}

impl Area {
    /// It is the folder above the audit log's.
    pub fn of(snapshot: &Snapshot) -> Self {
        let sources = || snapshot.sources().map(|state| &state.source);
        let audit = sources().find(|it| it.is_internal());
        let index = audit.and_then(|it| Location::parse(it.url.strip_suffix(&format!("/{AUDIT}"))?).ok());
        let folders = sources().filter_map(|it| index.as_ref()?.prefix_of(&Location::parse(&it.url).ok()?));
        Self { logs: folders.filter(|it| !it.is_empty()).map(|it| object_path(&it)).collect() }
    }

    pub fn owns(&self, key: &Path) -> bool {
        let is_never_a_log = key.as_ref() == AUTHORITY || ObjectId::from_key(key.as_ref()).is_some();
        loose_folders().any(|it| key.prefix_matches(&it))
            && (is_never_a_log || !self.logs.iter().any(|it| key.prefix_matches(it)))
    }
}

fn loose_folders() -> impl Iterator<Item = Path> {
    LASTING_FOLDERS.into_iter().chain([CLUSTER]).map(Path::from)
}

/// All of an index that the catalog does not name and that is no audit record, such as the nodes' sealed key.
pub(crate) async fn loose_objects(index: &Store, area: &Area) -> Result<Vec<ObjectMeta>, Error> {
    let listed = loose_folders().map(|folder| async move { children(index, &folder).await });
    let objects = futures::future::try_join_all(listed).await?.into_iter().flat_map(|it| it.objects);
    Ok(objects.filter(|it| area.owns(&it.location)).collect())
}
