//! How this crate's values are encoded, and its way to the catalog and the bucket.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;
use spoor_catalog::{Catalog, Command, CommitError, Refusal, RegisterUpdate};
pub(crate) use spoor_model::Trailing;
use spoor_model::{AlertBatchMeta, Environment, ObjectId, ObjectKind, Seq, Timestamp};
use spoor_seal::ClusterKey;
use spoor_store::{ReadError, Reader, Store, object_path, put_immutable};
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;

use crate::budget::Budget;
use crate::budget::ReadingRoom;
use crate::error::{AlertsError, Result};
use crate::patience::{LOOK_AGAIN_AFTER, Patience};

const FORMAT: u8 = 1;
const ZSTD_LEVEL: i32 = 1;
const READING_BYTES_PER_CORE: usize = 96 << 20;
const TURNS_BYTES_PER_CORE: usize = 32 << 20;

/// For values kept in the catalog, which has checksums of its own.
pub(crate) fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_extend(value, vec![FORMAT]).expect("plain data always encodes")
}

pub(crate) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    match bytes {
        [FORMAT, body @ ..] => {
            postcard::from_bytes(body).map_err(|error| AlertsError::Damaged(error.to_string()))
        }
        // Not damage, which would be passed over: a newer node can read it.
        [newer, ..] if *newer > FORMAT => Err(AlertsError::Unavailable(format!(
            "alert data of format {newer} needs a newer version of Spoor"
        ))),
        _ => Err(AlertsError::Damaged("it is in no known format".to_owned())),
    }
}

/// For objects: one zstd frame, with a checksum.
pub(crate) fn pack(value: &impl Serialize) -> Vec<u8> {
    compress(&encode(value))
}

pub(crate) fn unpack<T: DeserializeOwned>(frame: &[u8]) -> Result<T> {
    decode(&inflate(frame)?)
}

pub(crate) fn compress(bytes: &[u8]) -> Vec<u8> {
    let compress = || {
        let mut compressor = zstd::bulk::Compressor::new(ZSTD_LEVEL)?;
        compressor.include_checksum(true)?;
        compressor.compress(bytes)
    };
    compress().expect("compressing in memory cannot fail")
}

pub(crate) fn inflate(frame: &[u8]) -> Result<Vec<u8>> {
    zstd::decode_all(frame).map_err(|error| AlertsError::Damaged(error.to_string()))
}

/// Keeps long computations off the threads that serve requests.
pub(crate) async fn compute<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> Result<T> {
    tokio::task::spawn_blocking(work).await.map_err(|error| AlertsError::Unavailable(error.to_string()))
}

/// For a read ahead. It goes on while nobody polls it, so it never sits on room that others wait for.
pub(crate) fn run_apart<T: Send + 'static>(
    read: impl Future<Output = Result<T>> + Send + 'static,
) -> impl Future<Output = Result<T>> {
    let task = AbortOnDropHandle::new(tokio::spawn(read));
    async { task.await.map_err(|error| AlertsError::Unavailable(error.to_string()))? }
}

#[derive(Clone)]
pub(crate) struct Backend {
    pub catalog: Catalog,
    pub environment: Environment,
    pub cluster_key: ClusterKey,
    pub store_clock: StoreClock,
    pub may_be_indexing: MayBeIndexing,
    pub rooms: Arc<Rooms>,
    reader: Reader,
    patience: Patience,
}

/// A node's memory for reading recorded alerts. Delivery has its own, so that no caller can hold it up.
pub(crate) struct Rooms {
    /// For all destinations and rules together.
    pub delivery: ReadingRoom,
    /// What their turns keep until the receivers have answered.
    pub turns: Budget,
    /// For listings, lookups and the index of IDs.
    pub queries: ReadingRoom,
}

impl Rooms {
    fn for_cores(cores: usize) -> Self {
        Self {
            delivery: ReadingRoom::new(cores * READING_BYTES_PER_CORE),
            turns: Budget::new(cores * TURNS_BYTES_PER_CORE),
            queries: ReadingRoom::new(cores * READING_BYTES_PER_CORE),
        }
    }
}

/// The time by the store of the index, if that has told it. It makes no request.
pub type StoreClock = Arc<dyn Fn() -> Option<Timestamp> + Send + Sync>;

/// Whether a file that was known so long ago may still be being indexed.
pub type MayBeIndexing = Arc<dyn Fn(Duration) -> bool + Send + Sync>;

impl Backend {
    /// For an object that the catalog does not name, and nothing deletes.
    pub async fn write_for_good(&self, key: &str, bytes: Vec<u8>) -> Result<()> {
        let outcome = put_immutable(self.store(), &object_path(key), bytes.into()).await;
        outcome.map_err(|error| AlertsError::Unavailable(format!("cannot write {key}: {error}")))
    }

    /// Of such an object.
    pub async fn read_frame<T: DeserializeOwned>(&self, key: &str, range: Range<u64>) -> Result<T> {
        match Reader::from(self.store().clone()).range(&object_path(key), range, None).await {
            Ok(frame) => unpack(&frame),
            Err(ReadError::Missing) => Err(AlertsError::Damaged(format!("{key} is missing"))),
            Err(error) => Err(AlertsError::Unavailable(format!("cannot read {key}: {error}"))),
        }
    }

    pub fn shared_time(&self) -> Timestamp {
        (self.store_clock)().unwrap_or_else(|| self.environment.now())
    }

    pub fn new(catalog: Catalog, store: Store, environment: Environment) -> Self {
        Self {
            rooms: Rooms::for_cores(catalog.me().cores.max(1) as usize).into(),
            catalog,
            environment,
            cluster_key: ClusterKey::default(),
            store_clock: Arc::new(|| None),
            may_be_indexing: Arc::new(|_| true),
            reader: Reader::new(store, Arc::default(), Arc::default()),
            patience: Patience::ForEachRead,
        }
    }

    /// For one task, all of whose reads then share one wait for what is unreadable.
    pub fn with_one_wait(&self) -> Self {
        Self { patience: Patience::Shared(Arc::default()), ..self.clone() }
    }

    pub fn without_waiting(&self) -> Self {
        Self { patience: Patience::None, ..self.clone() }
    }

    pub fn store(&self) -> &Store {
        self.reader.store()
    }

    pub fn new_object(&self) -> ObjectId {
        ObjectId::new(&self.environment, self.catalog.latest().seq())
    }

    /// `Damaged` if the object stays gone or cut short for as long as this waits. It may yet come back.
    pub async fn read(&self, kind: ObjectKind, id: ObjectId, range: Option<Range<u64>>) -> Result<Bytes> {
        self.patiently(|| self.read_once(kind, id, range.clone())).await
    }

    /// As [`Self::read`], for which a wrong checksum is damage too.
    pub async fn read_packed<T: DeserializeOwned>(
        &self,
        kind: ObjectKind,
        id: ObjectId,
        range: Option<Range<u64>>,
    ) -> Result<T> {
        self.patiently(|| self.read_packed_once(kind, id, range.clone())).await
    }

    /// Tries again while what it reads is `Damaged`, for as long as this waits.
    pub async fn patiently<T, F: Future<Output = Result<T>>>(&self, read: impl Fn() -> F) -> Result<T> {
        let mut deadline = None;
        loop {
            let damage = match read().await {
                Err(damage @ AlertsError::Damaged(_)) => damage,
                outcome => return outcome,
            };
            // A store that has lost the catalog too is not to be believed.
            self.catalog.confirmed().await?;
            let now = Instant::now();
            if now >= *deadline.get_or_insert_with(|| self.patience.deadline(now)) {
                return Err(damage);
            }
            sleep(LOOK_AGAIN_AFTER).await;
        }
    }

    /// Believes one reply, so it is only for those who give nothing up if the object is `Damaged`.
    pub async fn read_once(
        &self,
        kind: ObjectKind,
        id: ObjectId,
        range: Option<Range<u64>>,
    ) -> Result<Bytes> {
        let (path, wanted) =
            (object_path(&id.key(kind)), range.as_ref().map_or(0, |range| range.end - range.start));
        let bytes = match range {
            Some(range) => self.reader.range(&path, range, None).await,
            None => self.reader.whole(&path).await,
        };
        match bytes {
            Ok(bytes) if (bytes.len() as u64) < wanted => {
                Err(AlertsError::Damaged(format!("{path} is cut short")))
            }
            Ok(bytes) => Ok(bytes),
            Err(ReadError::Missing) => Err(AlertsError::Damaged(format!("{path} is missing"))),
            Err(error) => Err(AlertsError::Unavailable(format!("cannot read {path}: {error}"))),
        }
    }

    /// As [`Self::read_once`].
    pub async fn read_packed_once<T: DeserializeOwned>(
        &self,
        kind: ObjectKind,
        id: ObjectId,
        range: Option<Range<u64>>,
    ) -> Result<T> {
        unpack(&self.read_once(kind, id, range).await?).map_err(|error| error.in_object(id.key(kind)))
    }

    pub async fn upload(&self, kind: ObjectKind, id: ObjectId, bytes: Bytes) -> Result<()> {
        let path = object_path(&id.key(kind));
        let outcome = put_immutable(self.store(), &path, bytes).await;
        outcome.map_err(|error| AlertsError::Unavailable(format!("cannot write {path}: {error}")))
    }

    /// The registers' new version. None if nothing was changed, and the caller should read afresh and try again.
    pub async fn transact(
        &self,
        registers: Vec<RegisterUpdate>,
        alerts: Vec<AlertBatchMeta>,
    ) -> Result<Option<Seq>> {
        self.transact_with(registers, alerts, None).await
    }

    /// Commits `also` with them.
    pub async fn transact_with(
        &self,
        registers: Vec<RegisterUpdate>,
        alerts: Vec<AlertBatchMeta>,
        also: Option<Command>,
    ) -> Result<Option<Seq>> {
        let command = match (Command::Transact { registers, alerts }, also) {
            (command, None) => command,
            (command, Some(also)) => Command::Together(vec![command, also]),
        };
        match self.catalog.commit(command).await {
            Ok(committed) => Ok(Some(committed.seq)),
            Err(CommitError::Refused(Refusal::RegisterChanged(_) | Refusal::Fenced(_))) => Ok(None),
            Err(error) => Err(error.into()),
        }
    }
}
