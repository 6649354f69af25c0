//! Every request that the catalog makes of the store.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::{Error, GetOptions, ObjectStoreExt, PutMode, PutOptions, UpdateVersion};
use spoor_model::{ObjectId, ObjectKind};
use spoor_net::NodeAddress;
use spoor_store::{
    Again, Hedger, Path, Priority, ReadError, Reader, Retry, Store, object_key, object_path, put_immutable,
    sent_once,
};
use tokio::time::{sleep, timeout};

use super::{CheckpointRef, Head, Label, Layout, Name, StoredHead};
use crate::{CatalogError, Snapshot, codec};

const HEAD: &str = "catalog/head";
const OBJECTS: &str = "catalog/objects";
const PROBE: &str = "catalog/probe";
/// Stands before an address, in the name of a [card](Bucket::leave_card).
const CARD_OF: &str = ".at-";
const LOOK_LIMIT: Duration = Duration::from_secs(2);
const PROBES_IN_FLIGHT: usize = 4;
const PROBE_PAUSE: Duration = Duration::from_secs(2);
/// Encoding a snapshot of more segments than this can take long enough to delay heartbeats.
const SMALL_SNAPSHOT_SEGMENTS: usize = 1_000;

pub struct Bucket {
    reader: Reader,
    head_reads: Hedger,
    small_reads: Hedger,
    head_writes: Hedger,
    pub read_timeout: Duration,
    /// A head of a later one is refused.
    pub latest_format: u16,
}

pub enum Swap {
    Won(Box<StoredHead>),
    /// Another write came first, or has replaced ours already.
    Lost,
}

/// The first bytes of the head.
pub struct Glance {
    /// `None` before format 7, or if they are damaged.
    pub label: Option<Label>,
    pub etag: String,
}

enum HeadRead<T> {
    Absent,
    Unchanged,
    Found(T),
}

impl<T> HeadRead<T> {
    fn if_changed(self) -> Result<Option<T>, CatalogError> {
        match self {
            Self::Found(found) => Ok(Some(found)),
            Self::Unchanged => Ok(None),
            Self::Absent => Err(codec::corrupt(format!("{HEAD} has been deleted"))),
        }
    }
}

fn unavailable(cause: impl ToString) -> CatalogError {
    CatalogError::Unavailable(cause.to_string())
}

fn may_pass(error: &CatalogError) -> Again {
    matches!(error, CatalogError::Unavailable(_)).into()
}

fn path(name: Name, part: u32) -> Path {
    format!("{OBJECTS}/{:016x}-{}.{part}", name.random, name.epoch).into()
}

fn name_of(path: &Path) -> Option<Name> {
    let (random, epoch) = path.filename()?.split_once('.')?.0.split_once('-')?;
    Some(Name { epoch: epoch.parse().ok()?, random: u64::from_str_radix(random, 16).ok()? })
}

fn address_on(card: &Path) -> Option<NodeAddress> {
    Some(object_key(card).split_once(CARD_OF)?.1.to_owned())
}

impl Bucket {
    pub fn new(store: Store, read_timeout: Duration) -> Self {
        let (head_reads, small_reads, head_writes) = Default::default();
        Self {
            reader: Reader::from(store).with_priority(Priority::Vital),
            head_reads,
            small_reads,
            head_writes,
            read_timeout,
            latest_format: crate::latest_format(),
        }
    }

    /// Those that the leader will replace soonest come first.
    pub fn paths_of(Layout { checkpoint, chunks, runs }: &Layout) -> Vec<Path> {
        let single = chunks.iter().map(|chunk| chunk.name).chain(checkpoint.map(|it| it.name));
        let parts = runs.iter().rev().flat_map(|run| (0..=run.index.part).map(|part| path(run.name, part)));
        single.map(|name| path(name, 0)).chain(parts).collect()
    }

    pub fn store(&self) -> &Store {
        self.reader.store()
    }

    /// `None` if there is no catalog.
    pub async fn head(&self) -> Result<Option<StoredHead>, CatalogError> {
        Ok(match self.read_head(None).await? {
            HeadRead::Found(stored) => Some(stored),
            HeadRead::Absent | HeadRead::Unchanged => None,
        })
    }

    /// `None` if the head still has this tag.
    pub async fn head_unless(&self, etag: &str) -> Result<Option<StoredHead>, CatalogError> {
        self.read_head(Some(etag)).await?.if_changed()
    }

    /// `None` if the head still has this tag.
    pub async fn glance_unless(&self, etag: &str) -> Result<Option<Glance>, CatalogError> {
        let start = || self.fetch_head(Some(etag), Some(0..codec::LABELLED_BYTES));
        let read = self.persist(&self.small_reads, start).await?.if_changed()?;
        Ok(read.map(|(start, etag)| Glance { label: codec::label_of(&start), etag }))
    }

    async fn read_head(&self, unless: Option<&str>) -> Result<HeadRead<StoredHead>, CatalogError> {
        Ok(match self.persist(&self.head_reads, || self.fetch_head(unless, None)).await? {
            HeadRead::Found((body, etag)) => {
                HeadRead::Found(StoredHead { head: codec::decode_grown(&codec::unpack(&body)?)?, etag })
            }
            HeadRead::Absent => HeadRead::Absent,
            HeadRead::Unchanged => HeadRead::Unchanged,
        })
    }

    async fn persist<T, F>(&self, hedger: &Hedger, read: impl Fn() -> F + Sync) -> Result<T, CatalogError>
    where
        F: Future<Output = Result<T, CatalogError>> + Send,
    {
        let mut last_error = unavailable("the store does not answer");
        let hedged = || hedger.run(0, |_| read());
        let tries = Retry::FOR_EVER.run(hedged, |error| {
            last_error = error.clone();
            may_pass(error)
        });
        timeout(self.read_timeout, tries).await.unwrap_or(Err(last_error))
    }

    /// Its bytes and its tag.
    async fn fetch_head(
        &self,
        unless: Option<&str>,
        range: Option<Range<u64>>,
    ) -> Result<HeadRead<(Bytes, String)>, CatalogError> {
        let options = GetOptions {
            if_none_match: unless.map(str::to_owned),
            range: range.clone().map(Into::into),
            extensions: sent_once(),
            ..Default::default()
        };
        let reply = match self.store().get_opts(&HEAD.into(), options).await {
            Ok(reply) => reply,
            Err(Error::NotModified { .. }) => return Ok(HeadRead::Unchanged),
            Err(Error::NotFound { .. }) => return Ok(HeadRead::Absent),
            Err(error) => return Err(unavailable(error)),
        };
        let size = range.map_or(reply.meta.size, |range| range.end.min(reply.meta.size));
        let etag = reply.meta.e_tag.clone().ok_or_else(|| unavailable("the store gives no ETag"))?;
        let body = reply.bytes().await.map_err(unavailable)?;
        if body.is_empty() || body.len() as u64 != size {
            return Err(unavailable("the store's reply was cut short"));
        }
        Ok(HeadRead::Found((body, etag)))
    }

    /// Replaces the head that has the tag `replaces`, or creates the first. It tries until it knows the
    /// outcome. Sending twice is safe: every head is unique, so a tag never comes back.
    pub async fn swap_head(&self, replaces: Option<&str>, head: &Head) -> Result<Swap, CatalogError> {
        let sealed = head.sealed();
        let attempt = |_| self.swap_head_once(replaces, head, sealed.clone());
        let judge = |error: &CatalogError| {
            tracing::debug!(%error, "cannot write the catalog");
            may_pass(error)
        };
        Retry::FOR_EVER.run(|| self.head_writes.run(sealed.len() as u64, attempt), judge).await
    }

    async fn swap_head_once(
        &self,
        replaces: Option<&str>,
        head: &Head,
        sealed: Bytes,
    ) -> Result<Swap, CatalogError> {
        let update = |etag: &str| PutMode::Update(UpdateVersion { e_tag: Some(etag.into()), version: None });
        let mode = replaces.map_or(PutMode::Create, update);
        let options = PutOptions { mode, extensions: sent_once(), ..Default::default() };
        let failure = match self.store().put_opts(&HEAD.into(), sealed.into(), options).await {
            Ok(_) => unavailable("the store acknowledged a write that it does not hold"),
            Err(error) => unavailable(error),
        };
        // No reply says what happened: a receipt may be a gateway's, and a failed precondition may have been caused
        // by our own earlier attempt.
        match self.read_head(replaces).await? {
            HeadRead::Found(stored) if stored.head.nonce == head.nonce => Ok(Swap::Won(stored.into())),
            HeadRead::Found(_) => Ok(Swap::Lost),
            HeadRead::Absent if replaces.is_some() => Ok(Swap::Lost),
            HeadRead::Absent | HeadRead::Unchanged => Err(failure),
        }
    }

    /// Creates the first head, and gives up in time.
    pub async fn create_head(&self, head: &Head) -> Result<Swap, CatalogError> {
        let swap = timeout(self.read_timeout, self.swap_head(None, head)).await;
        swap.unwrap_or_else(|_| Err(unavailable(format!("cannot write {HEAD}"))))
    }

    /// Whether the index area holds anything that only a catalog could have named.
    pub async fn holds_objects(&self) -> Result<bool, CatalogError> {
        let holds = |folder: &'static str| async move {
            let first = || async move { self.store().list(Some(&folder.into())).try_next().await };
            Retry::FOR_EVER.run(first, |_| Again::Yes).await.is_ok_and(|first| first.is_some())
        };
        let folders = ObjectKind::ALL.map(ObjectKind::folder).into_iter().chain([OBJECTS]);
        let answers = timeout(self.read_timeout, futures::future::join_all(folders.map(holds))).await;
        Ok(answers.map_err(|_| unavailable("cannot list the index area"))?.contains(&true))
    }

    pub async fn put_checkpoint(
        &self,
        name: Name,
        snapshot: Arc<Snapshot>,
    ) -> Result<CheckpointRef, CatalogError> {
        let seq = snapshot.seq();
        let sealed = if snapshot.segment_count() + snapshot.retired().count() <= SMALL_SNAPSHOT_SEGMENTS {
            codec::seal(&snapshot)
        } else {
            tokio::task::spawn_blocking(move || codec::seal(&snapshot)).await.map_err(unavailable)?
        };
        let checkpoint = CheckpointRef { name, seq, bytes: sealed.len() as u64 };
        self.put(name, 0, sealed).await.map(|()| checkpoint)
    }

    pub async fn checkpoint(&self, checkpoint: CheckpointRef) -> Result<Snapshot, CatalogError> {
        codec::unseal(&self.get(checkpoint.name, 0, 0..checkpoint.bytes).await?)
    }

    pub async fn put(&self, name: Name, part: u32, bytes: Bytes) -> Result<(), CatalogError> {
        put_immutable(self.store(), &path(name, part), bytes).await.map_err(unavailable)
    }

    /// Has no deadline beyond the store's own, because a slow consumer may leave a read-ahead unpolled.
    pub async fn get(&self, name: Name, part: u32, range: Range<u64>) -> Result<Bytes, CatalogError> {
        let path = path(name, part);
        self.reader.range(&path, range, None).await.map_err(|error| match error {
            ReadError::Missing => CatalogError::Missing(path.to_string()),
            other => unavailable(other),
        })
    }

    /// `None` if the store does not say.
    pub async fn holds(&self, name: Name) -> Option<bool> {
        match self.get(name, 0, 0..1).await {
            Ok(_) => Some(true),
            Err(CatalogError::Missing(_)) => Some(false),
            Err(_) => None,
        }
    }

    /// Returns once the store has refused a write for its condition, as it does all but the first. That leaves no
    /// version behind, and unlike a receipt it shows that the write arrived.
    pub async fn prove_writable(&self) {
        let attempt = async || {
            matches!(self.put_probe().await, Err(Error::AlreadyExists { .. } | Error::Precondition { .. }))
        };
        // None is given up for being slow, since the store may be as slow for every node.
        let moments = stream::iter([()]).chain(stream::repeat(()).then(|()| sleep(PROBE_PAUSE)));
        let attempts = moments.map(|()| attempt()).buffer_unordered(PROBES_IN_FLIGHT);
        attempts.any(std::future::ready).await;
    }

    /// Returns once the store has answered a write. It tries as often as one that swaps the head.
    pub async fn until_writes_are_answered(&self) {
        let attempt = |_| async {
            match self.put_probe().await {
                Ok(()) | Err(Error::AlreadyExists { .. } | Error::Precondition { .. }) => Ok(()),
                Err(error) => Err(unavailable(error)),
            }
        };
        let _ = Retry::FOR_EVER.run(|| self.head_writes.run(1, attempt), may_pass).await;
    }

    async fn put_probe(&self) -> object_store::Result<()> {
        let options = PutOptions { mode: PutMode::Create, extensions: sent_once(), ..Default::default() };
        self.store().put_opts(&PROBE.into(), "x".into(), options).await.map(drop)
    }

    pub async fn discard(&self, name: Name) {
        self.delete(vec![path(name, 0)]).await;
    }

    /// Lets others find a node that the leader of this epoch does not answer. The address is in the name, so that one
    /// listing shows all. No head names a card, so a sweep removes it.
    pub async fn leave_card(&self, name: Name, address: &NodeAddress) -> Result<(), CatalogError> {
        let card = object_path(&format!("{}{CARD_OF}{address}", path(name, 0)));
        put_immutable(self.store(), &card, "x".into()).await.map_err(unavailable)
    }

    pub async fn cards(&self, epoch: u64) -> Result<BTreeSet<NodeAddress>, CatalogError> {
        let of_epoch = self.list().await?.into_iter().filter(|(name, _)| name.epoch == epoch);
        Ok(of_epoch.filter_map(|(_, path)| address_on(&path)).collect())
    }

    pub async fn list(&self) -> Result<Vec<(Name, Path)>, CatalogError> {
        let objects = self.store().list(Some(&OBJECTS.into()));
        let named = objects.try_filter_map(|object| async {
            Ok(name_of(&object.location).map(|name| (name, object.location)))
        });
        named.try_collect().await.map_err(unavailable)
    }

    /// `None` if it is gone.
    pub async fn blob(&self, id: ObjectId) -> Result<Option<Bytes>, CatalogError> {
        let path = id.key(ObjectKind::Blob).into();
        let read = async || self.store().get(&path).await?.bytes().await;
        match Retry::BRIEFLY.run(read, |error| (!matches!(error, Error::NotFound { .. })).into()).await {
            Err(Error::NotFound { .. }) => Ok(None),
            read => read.map(Some).map_err(unavailable),
        }
    }

    /// `None` for any failure.
    pub async fn alerts(&self, batch: ObjectId, range: Range<u64>) -> Option<Bytes> {
        self.reader.range(&batch.key(ObjectKind::Alerts).into(), range, None).await.ok()
    }

    /// Whether the store says so. An upload has been read back once, so a store that is silent is not waited for.
    pub async fn lacks(&self, kind: ObjectKind, id: ObjectId) -> bool {
        let path = id.key(kind).into();
        let look = |_| {
            self.store()
                .get_opts(&path, GetOptions { head: true, extensions: sent_once(), ..Default::default() })
        };
        let is_missing = |error: &Error| matches!(error, Error::NotFound { .. });
        let tries = Retry::BRIEFLY.run(|| self.small_reads.run(0, look), |error| (!is_missing(error)).into());
        matches!(timeout(LOOK_LIMIT, tries).await, Ok(Err(error)) if is_missing(&error))
    }

    pub async fn put_blob(&self, id: ObjectId, bytes: Bytes) -> Result<(), CatalogError> {
        put_immutable(self.store(), &id.key(ObjectKind::Blob).into(), bytes).await.map_err(unavailable)
    }

    pub async fn stored(&self, kind: ObjectKind) -> Result<BTreeSet<ObjectId>, CatalogError> {
        let objects = self.store().list(Some(&kind.folder().into()));
        let ids = objects.try_filter_map(async |object| Ok(ObjectId::from_key(object.location.as_ref())));
        ids.try_collect().await.map_err(unavailable)
    }

    /// What fails to go is found again by the next listing.
    pub async fn delete(&self, paths: Vec<Path>) {
        if !paths.is_empty() {
            self.store().delete_stream(stream::iter(paths).map(Ok).boxed()).count().await;
        }
    }
}
