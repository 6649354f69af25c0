//! A store that misbehaves from a seed, on `tokio::time`, for tests and simulations.

mod append_blobs;
mod hashed;
mod versioned;

use std::collections::HashMap;
use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, UNIX_EPOCH};

use async_trait::async_trait;
use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use object_store::path::Path;
use object_store::{
    CopyOptions, Error, GetOptions, GetRange, GetResult, GetResultPayload, ListResult, MultipartUpload,
    ObjectMeta, ObjectStore, ObjectStoreExt, PutMode, PutMultipartOptions, PutOptions, PutPayload, PutResult,
    Result,
};
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use spoor_model::{Clock, Timestamp};

use crate::Store;

pub use append_blobs::AppendBlobs;
pub use hashed::HashedStore;
pub use versioned::VersionedStore;

#[derive(Clone, Copy, Debug, Default)]
pub struct Faults {
    /// Medians of a log-normal distribution whose p99 is 3.2 times as long.
    pub read_latency: Duration,
    pub write_latency: Duration,
    /// The share of requests that fail. Half of the failed writes are applied all the same.
    pub error_rate: f64,
    /// The share of requests that take `stall` longer.
    pub stall_rate: f64,
    pub stall: Duration,
    /// A narrow link, which carries one read in this time. The rest queue.
    pub spacing: Duration,
    /// Every request fails, and none is applied.
    pub cut_off: bool,
    pub ignores_conditions: bool,
    /// Objects can be listed but not read.
    pub denies_reads: bool,
    /// Objects can be listed, but reads say that they are not there.
    pub misses_reads: bool,
    /// Reads of the keys that hold this text are denied.
    pub denied_keys: Option<&'static str>,
    /// A denial spares requests for an object's size and date, as one by KMS does.
    pub allows_heads: bool,
    /// Objects can be read, but listings are empty.
    pub lists_nothing: bool,
    /// Writes get a receipt, and none is applied.
    pub swallows_writes: bool,
    pub broken: Option<Broken>,
    /// Reads of a range fail if it holds this byte.
    pub rotten_byte: Option<u64>,
}

/// Requests of one kind that never work, as under a wrong role or behind a firewall.
#[derive(Clone, Copy, Debug)]
pub struct Broken {
    pub verb: Verb,
    /// Only for keys that hold this text.
    pub keys: &'static str,
    /// How long each takes to fail.
    pub after: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verb {
    Get,
    Put,
    List,
}

impl Faults {
    pub fn s3() -> Self {
        Self {
            read_latency: Duration::from_millis(26),
            write_latency: Duration::from_millis(62),
            ..Self::default()
        }
    }
}

/// Clones share their faults. A write that has been sent is applied even if its caller is dropped.
#[derive(Clone, Debug)]
pub struct FaultyStore {
    inner: Store,
    state: Arc<Mutex<(Faults, StdRng)>>,
    reads: Arc<AtomicU64>,
    gets: Arc<AtomicU64>,
    link: Arc<tokio::sync::Mutex<()>>,
    dates: Option<Arc<Dates>>,
    flip: Arc<Mutex<Option<(Verb, &'static str)>>>,
}

struct Dates {
    clock: Arc<dyn Clock>,
    written_at: Mutex<HashMap<Path, Timestamp>>,
}

impl fmt::Debug for Dates {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("dates")
    }
}

struct Fate {
    /// The request takes effect between these two waits.
    outward: Duration,
    back: Duration,
    applied: bool,
    answered: bool,
}

impl FaultyStore {
    pub fn new(inner: Store, seed: u64, faults: Faults) -> Self {
        Self {
            inner,
            state: Arc::new(Mutex::new((faults, StdRng::seed_from_u64(seed)))),
            reads: Arc::default(),
            gets: Arc::default(),
            link: Arc::default(),
            dates: None,
            flip: Arc::default(),
        }
    }

    /// Reads then give the time by this clock at which their object was written. Listings do not.
    pub fn dated_by(self, clock: Arc<dyn Clock>) -> Self {
        Self { dates: Some(Arc::new(Dates { clock, written_at: Mutex::default() })), ..self }
    }

    pub fn set_faults(&self, faults: Faults) {
        self.state.lock().0 = faults;
    }

    /// Changes one bit of the next body that is read or written under a key that holds this text.
    pub fn flip_a_bit(&self, verb: Verb, keys: &'static str) {
        *self.flip.lock() = Some((verb, keys));
    }

    pub fn has_flipped(&self) -> bool {
        self.flip.lock().is_none()
    }

    fn must_flip(&self, verb: Verb, path: &Path) -> bool {
        self.flip.lock().take_if(|(due, keys)| *due == verb && path.as_ref().contains(*keys)).is_some()
    }

    /// How many have been answered.
    pub fn reads(&self) -> u64 {
        self.reads.load(Relaxed)
    }

    /// How often an object was asked for, whether or not that succeeded.
    pub fn gets(&self) -> u64 {
        self.gets.load(Relaxed)
    }

    async fn admit(&self, verb: Verb, path: Option<&Path>) -> Result<()> {
        let (path, broken) = (path.map_or("", Path::as_ref), self.state.lock().0.broken);
        let Some(broken) = broken.filter(|it| it.verb == verb && path.contains(it.keys)) else {
            return Ok(());
        };
        tokio::time::sleep(broken.after).await;
        Err(Error::Generic { store: "faulty", source: "injected breakage".into() })
    }

    fn draw(&self, write: bool) -> Fate {
        let (faults, random) = &mut *self.state.lock();
        let normal = (0..12).map(|_| random.random::<f64>()).sum::<f64>() - 6.0;
        let median = if write { faults.write_latency } else { faults.read_latency };
        let stall = if random.random_bool(faults.stall_rate) { faults.stall } else { Duration::ZERO };
        let total = median.mul_f64((0.5 * normal).exp()) + stall;
        let outward = total.mul_f64(random.random());
        let answered = !faults.cut_off && !random.random_bool(faults.error_rate);
        let applied = answered || (!faults.cut_off && random.random());
        Fate { outward, back: total.saturating_sub(outward), applied, answered }
    }

    async fn read<T>(&self, request: impl Future<Output = Result<T>>) -> Result<T> {
        let spacing = self.state.lock().0.spacing;
        if !spacing.is_zero() {
            let _link = self.link.lock().await;
            tokio::time::sleep(spacing).await;
        }
        self.draw(false).befall(request).await.inspect(|_| _ = self.reads.fetch_add(1, Relaxed))
    }

    async fn write<T: Send + 'static>(
        &self,
        request: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Result<T> {
        tokio::spawn(self.draw(true).befall(request)).await?
    }
}

fn flipped(body: Bytes) -> Bytes {
    let (middle, mut body) = (body.len() / 2, Vec::from(body));
    body.get_mut(middle).into_iter().for_each(|byte| *byte ^= 1);
    body.into()
}

impl Fate {
    async fn befall<T>(self, request: impl Future<Output = Result<T>>) -> Result<T> {
        tokio::time::sleep(self.outward).await;
        let result = if self.applied { Some(request.await) } else { None };
        tokio::time::sleep(self.back).await;
        let injected = || Err(Error::Generic { store: "faulty", source: "injected error".into() });
        result.filter(|_| self.answered).unwrap_or_else(injected)
    }
}

impl fmt::Display for FaultyStore {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "faulty {}", self.inner)
    }
}

#[async_trait]
impl ObjectStore for FaultyStore {
    async fn put_opts(
        &self,
        location: &Path,
        payload: PutPayload,
        mut options: PutOptions,
    ) -> Result<PutResult> {
        self.admit(Verb::Put, Some(location)).await?;
        if self.state.lock().0.swallows_writes {
            let (e_tag, extensions) = (Some("\"gateway\"".into()), Default::default());
            return self.write(async { Ok(PutResult { e_tag, version: None, extensions }) }).await;
        }
        if self.state.lock().0.ignores_conditions {
            options.mode = PutMode::Overwrite;
        }
        if let Some(dates) = &self.dates {
            dates.written_at.lock().insert(location.clone(), dates.clock.now());
        }
        let payload =
            if self.must_flip(Verb::Put, location) { flipped(payload.into()).into() } else { payload };
        let (inner, location) = (self.inner.clone(), location.clone());
        self.write(async move { inner.put_opts(&location, payload, options).await }).await
    }

    async fn put_multipart_opts(
        &self,
        to: &Path,
        options: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        self.read(self.inner.put_multipart_opts(to, options)).await
    }

    async fn get_opts(&self, location: &Path, options: GetOptions) -> Result<GetResult> {
        self.gets.fetch_add(1, Relaxed);
        let Faults { denies_reads, denied_keys, allows_heads, .. } = self.state.lock().0;
        let is_denied = denies_reads || denied_keys.is_some_and(|text| location.as_ref().contains(text));
        if is_denied && !(allows_heads && options.head) {
            return Err(Error::PermissionDenied { path: location.to_string(), source: "injected".into() });
        }
        if self.state.lock().0.misses_reads {
            return Err(Error::NotFound { path: location.to_string(), source: "injected".into() });
        }
        self.admit(Verb::Get, Some(location)).await?;
        if let (Some(GetRange::Bounded(range)), Some(byte)) =
            (&options.range, self.state.lock().0.rotten_byte)
            && range.contains(&byte)
        {
            return Err(Error::Generic { store: "faulty", source: "injected rot".into() });
        }
        let has_body = !options.head;
        let mut reply = self.read(self.inner.get_opts(location, options)).await?;
        if has_body && self.must_flip(Verb::Get, location) {
            let body = self.inner.get_range(location, reply.range.clone()).await.map(flipped);
            reply.payload = GetResultPayload::Stream(stream::iter([body]).boxed());
        }
        if let Some(date) = self.dates.as_ref().and_then(|it| it.written_at.lock().get(location).copied()) {
            reply.meta.last_modified = (UNIX_EPOCH + date.since(Timestamp(0))).into();
        }
        Ok(reply)
    }

    fn delete_stream(&self, locations: BoxStream<'static, Result<Path>>) -> BoxStream<'static, Result<Path>> {
        let (store, inner) = (self.clone(), self.inner.clone());
        let batch = async move { Ok(inner.delete_stream(locations).collect::<Vec<_>>().await) };
        stream::once(async move { store.write(batch).await.map(stream::iter) }).try_flatten().boxed()
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        let (store, prefix) = (self.clone(), prefix.cloned());
        let listing = async move {
            store.admit(Verb::List, prefix.as_ref()).await?;
            let most = if store.state.lock().0.lists_nothing { 0 } else { usize::MAX };
            store.read(async { Ok(store.inner.list(prefix.as_ref()).take(most)) }).await
        };
        stream::once(listing).try_flatten().boxed()
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.admit(Verb::List, prefix).await?;
        self.read(self.inner.list_with_delimiter(prefix)).await
    }

    async fn copy_opts(&self, from: &Path, to: &Path, options: CopyOptions) -> Result<()> {
        self.read(self.inner.copy_opts(from, to, options)).await
    }
}
