//! Copies immutable objects from one store to another, many at once and in bounded memory.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::{ObjectMeta, ObjectStoreExt};
use serde::Serialize;
use spoor_model::ObjectKind;
use spoor_store::{Path, Priority, ReadError, Reader, Retry, Store, put_immutable};
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, sleep};

use crate::Error;
use crate::listing::{children, keys_in};

pub(crate) const OBJECTS_AT_ONCE: usize = 128;
const TRIES: usize = 3;
/// Most objects are smaller, and take one read. Of a larger one the size is asked, and room is waited for.
const SMALL_BYTES: u64 = 256 << 10;
const LARGE_MIB_AT_ONCE: u64 = 256;
/// How long a store may deny having an object that it lists.
const PATIENCE: Duration = Duration::from_secs(45);
const LOOK_AGAIN_AFTER: Duration = Duration::from_secs(1);

/// Whether the second object can stand as the copy of the first, which has its key.
pub(crate) type IsCopy = fn(&ObjectMeta, &ObjectMeta) -> bool;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Copied {
    pub objects: u64,
    pub bytes: u64,
}

/// Counts what is copied, for whoever shows progress. Clones share the count.
#[derive(Clone, Default)]
pub struct Counter(Arc<[AtomicU64; 2]>);

impl Counter {
    pub fn read(&self) -> Copied {
        Copied { objects: self.0[0].load(Relaxed), bytes: self.0[1].load(Relaxed) }
    }

    fn add(&self, bytes: u64) {
        self.0[0].fetch_add(1, Relaxed);
        self.0[1].fetch_add(bytes, Relaxed);
    }
}

pub(crate) struct Copier {
    pub from: Reader,
    pub copies: Reader,
    /// The folders whose objects the caller checks against their own checksums. Other copies are compared.
    checked: Vec<Path>,
    room: Semaphore,
    counter: Counter,
}

impl Copier {
    pub fn new(from: Store, to: Store, counter: Counter) -> Self {
        let [from, copies] = [from, to].map(|it| Reader::from(it).with_priority(Priority::Background));
        let checked = ObjectKind::ALL.map(|kind| kind.folder().into()).into();
        Self { from, copies, checked, room: Semaphore::new(LARGE_MIB_AT_ONCE as usize), counter }
    }

    pub fn without_comparing(mut self, folder: &str) -> Self {
        self.checked.push(folder.into());
        self
    }

    /// False if the origin lacks it.
    pub async fn copy(&self, key: &Path, new_key: &Path) -> Result<bool, Error> {
        for _ in 0..TRIES {
            let Some((bytes, _room)) = self.read(key).await? else { return Ok(false) };
            let is_checked = self.checked.iter().any(|folder| key.prefix_matches(folder));
            if !is_checked && !holds(&self.from, key, &bytes).await? {
                continue;
            }
            let written = put_immutable(self.copies.store(), new_key, bytes.clone()).await;
            written.map_err(|error| Error::cannot("write", new_key, ReadError::from(error)))?;
            if is_checked || holds(&self.copies, new_key, &bytes).await? {
                self.counter.add(bytes.len() as u64);
                return Ok(true);
            }
        }
        Err(Error::cannot("copy", key, "its bytes keep changing on the way"))
    }

    pub async fn has_equal_copy(&self, key: &Path) -> Result<bool, Error> {
        let Some((bytes, _room)) = self.read(key).await? else { return Ok(false) };
        holds(&self.copies, key, &bytes).await
    }

    async fn read(&self, key: &Path) -> Result<Option<(Bytes, Option<SemaphorePermit<'_>>)>, Error> {
        let read = async {
            let start = self.from.range(key, 0..SMALL_BYTES, None).await?;
            if (start.len() as u64) < SMALL_BYTES {
                return Ok((start, None));
            }
            let ask = || async { self.from.store().head(key).await.map_err(ReadError::from) };
            let meta = Retry::BRIEFLY.run(ask, |it| matches!(it, ReadError::Unavailable(_)).into()).await?;
            let room =
                self.room.acquire_many(meta.size.div_ceil(1 << 20).min(LARGE_MIB_AT_ONCE) as u32).await;
            Ok((self.from.range(key, 0..meta.size, None).await?, room.ok()))
        };
        match read.await {
            Err(ReadError::Missing) => Ok(None),
            read => read.map(Some).map_err(|error| Error::cannot("read", key, error)),
        }
    }

    /// For an object that a listing has shown. False only once a listing no longer does.
    pub async fn copy_listed(&self, key: &Path, new_key: &Path) -> Result<bool, Error> {
        let (folder, deadline) = (key.parent().unwrap_or_default(), Instant::now() + PATIENCE);
        while !self.copy(key, new_key).await? {
            sleep(LOOK_AGAIN_AFTER).await;
            if !keys_in(self.from.store(), &folder).await?.contains(key) {
                return self.copy(key, new_key).await;
            }
            if Instant::now() >= deadline {
                return Err(Error::cannot("read", key, "the store lists it, but says that it is missing"));
            }
        }
        Ok(true)
    }

    /// Copies the `listed` objects of which none that is `held` is a copy, the last first. Gives those that have gone.
    pub async fn copy_lacking(
        &self,
        listed: &[ObjectMeta],
        held: &[ObjectMeta],
        is_copy: IsCopy,
    ) -> Result<Vec<Path>, Error> {
        let held = BTreeMap::from_iter(held.iter().map(|it| (&it.location, it)));
        let lacking = listed.iter().filter(|it| held.get(&it.location).is_none_or(|held| !is_copy(it, held)));
        let lacking = BTreeSet::from_iter(lacking.map(|it| it.location.clone()));
        let if_gone = |key: Path| async move { Ok((!self.copy_listed(&key, &key).await?).then_some(key)) };
        let copies = stream::iter(lacking.into_iter().rev()).map(if_gone).buffer_unordered(OBJECTS_AT_ONCE);
        copies.try_filter_map(|gone| std::future::ready(Ok(gone))).try_collect().await
    }

    /// Begins with the first. Gives those that the origin lacks.
    pub async fn copy_all(&self, keys: Vec<Path>) -> Result<Vec<Path>, Error> {
        let if_missing = |key: Path| async move { Ok((!self.copy(&key, &key).await?).then_some(key)) };
        let copies = stream::iter(keys).map(if_missing).buffer_unordered(OBJECTS_AT_ONCE);
        copies.try_filter_map(|missing| std::future::ready(Ok(missing))).try_collect().await
    }

    /// Copies what the other store lacks below `root`, one folder at a time and the last first. It passes over the folders
    /// that sort before `first`, unless they are `known`: each of those comes with a key that its listing should have.
    /// `note` is given each key that both stores then have.
    pub async fn mirror_tree(
        &self,
        root: &str,
        first: &Path,
        known: &BTreeMap<Path, Path>,
        is_copy: IsCopy,
        mut note: impl FnMut(&Path),
    ) -> Result<(), Error> {
        let mut folders = BTreeSet::from_iter(known.keys().cloned().chain([root.into()]));
        while let Some(folder) = folders.pop_last() {
            let (listed, held) =
                try_join(children(self.from.store(), &folder), children(self.copies.store(), &folder))
                    .await?;
            let gone = self.copy_lacking(&listed.objects, &held.objects, is_copy).await?;
            let keys = BTreeSet::from_iter(listed.objects.into_iter().map(|object| object.location));
            keys.iter().filter(|key| !gone.contains(key)).for_each(&mut note);
            if let Some(unlisted) = known.get(&folder).filter(|key| !keys.contains(*key))
                && self.copy(unlisted, unlisted).await?
            {
                return Err(Error::cannot("list", &folder, format!("the store left out {unlisted}")));
            }
            let is_due = |it: &Path| (it >= first || first.prefix_matches(it)) && !known.contains_key(it);
            folders.extend(listed.common_prefixes.into_iter().filter(is_due));
        }
        Ok(())
    }
}

async fn holds(place: &Reader, key: &Path, bytes: &Bytes) -> Result<bool, Error> {
    match place.whole(key).await {
        Err(ReadError::Missing) => Ok(false),
        read => read.map(|it| it == bytes).map_err(|error| Error::cannot("read", key, error)),
    }
}
