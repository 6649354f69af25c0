//! A process's connection to the store: it counts traffic, limits bandwidth, and stops with the process.

use std::fmt;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use async_trait::async_trait;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use object_store::{
    CopyOptions, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta, ObjectStore,
    PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
};
use parking_lot::Mutex;
use spoor_store::testing::{Faults, FaultyStore};
use spoor_store::{Path, Store};

use crate::Process;

/// What one S3 connection carries.
const BYTES_PER_SECOND: f64 = 80e6;
const FIRST_WRITE: Duration = Duration::from_secs(1_780_000_000);

#[derive(Clone, Copy, Debug, Default)]
pub struct Traffic {
    pub gets: u64,
    pub puts: u64,
    pub bytes_read: u64,
    pub bytes_written: u64,
}

/// A false answer to a read.
#[derive(Clone, Copy, Debug)]
pub enum Lie {
    Missing,
    Denied,
    /// A page of something on the way to the store.
    Gateway,
}

impl Lie {
    fn about(self, location: &Path) -> object_store::Error {
        let (path, source) = (location.to_string(), "a lie".into());
        match self {
            Self::Missing => object_store::Error::NotFound { path, source },
            Self::Denied => object_store::Error::PermissionDenied { path, source },
            Self::Gateway => object_store::Error::Generic { store: "a gateway", source },
        }
    }
}

#[derive(Clone, Debug)]
pub struct Link {
    store: FaultyStore,
    process: Arc<Process>,
    traffic: Arc<Mutex<Traffic>>,
    lie: Arc<Mutex<Option<(&'static str, Lie)>>>,
    hidden_folders: Option<&'static str>,
}

impl Link {
    /// S3's latency, with 1% errors.
    pub fn usual_faults() -> Faults {
        Faults { error_rate: 0.01, ..Faults::s3() }
    }

    pub fn new(bucket: Store, process: Arc<Process>, seed: u64) -> Self {
        let (traffic, lie, hidden_folders) = Default::default();
        Self {
            store: FaultyStore::new(bucket, seed, Self::usual_faults()),
            process,
            traffic,
            lie,
            hidden_folders,
        }
    }

    pub fn set_faults(&self, faults: Faults) {
        self.store.set_faults(faults);
    }

    /// Has the store say that of the keys that hold this text.
    pub fn lie(&self, lie: Option<(&'static str, Lie)>) {
        *self.lie.lock() = lie;
    }

    /// The same link, but its lists of folders leave out those that start so. Logs and index share one store here.
    pub fn hiding(&self, folders: &'static str) -> Self {
        Self { hidden_folders: Some(folders), ..self.clone() }
    }

    /// Since the last call.
    pub fn take_traffic(&self) -> Traffic {
        std::mem::take(&mut self.traffic.lock())
    }

    async fn exchange<T>(&self, request: impl Future<Output = T>) -> T {
        self.process.step().await;
        self.process.delay_if_slow().await;
        let reply = request.await;
        self.process.step().await;
        reply
    }

    fn exchange_stream<T: Send + 'static>(&self, replies: BoxStream<'static, T>) -> BoxStream<'static, T> {
        let link = self.clone();
        stream::once(async move { stream::iter(link.exchange(replies.collect::<Vec<_>>()).await) })
            .flatten()
            .boxed()
    }

    pub async fn transfer(&self, bytes: u64) {
        self.process.carry_if_slow(bytes).await;
        // Timers count whole milliseconds, so a shorter wait would be rounded up.
        let time = Duration::from_millis((bytes as f64 / BYTES_PER_SECOND * 1e3).round() as u64);
        if !time.is_zero() {
            tokio::time::sleep(time).await;
        }
    }
}

/// The store in memory dates objects by the real clock. Its ETags count the writes, so they give a date that repeats.
fn redate(meta: ObjectMeta) -> ObjectMeta {
    let writes = meta.e_tag.as_ref().and_then(|etag| etag.trim_matches('"').parse().ok()).unwrap_or(0);
    let written = SystemTime::UNIX_EPOCH + FIRST_WRITE + Duration::from_millis(writes);
    ObjectMeta { last_modified: written.into(), ..meta }
}

impl fmt::Display for Link {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.store.fmt(f)
    }
}

#[async_trait]
impl ObjectStore for Link {
    async fn put_opts(&self, location: &Path, payload: PutPayload, options: PutOptions) -> Result<PutResult> {
        self.exchange(async {
            let bytes = payload.content_length() as u64;
            self.traffic.lock().puts += 1;
            self.traffic.lock().bytes_written += bytes;
            self.transfer(bytes).await;
            self.store.put_opts(location, payload, options).await
        })
        .await
    }

    async fn put_multipart_opts(
        &self,
        to: &Path,
        options: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        self.exchange(self.store.put_multipart_opts(to, options)).await
    }

    async fn get_opts(&self, location: &Path, options: GetOptions) -> Result<GetResult> {
        self.exchange(async {
            self.traffic.lock().gets += 1;
            let has_body = !options.head;
            let reply = self.store.get_opts(location, options).await?;
            if let Some((_, lie)) = self.lie.lock().filter(|(area, _)| location.as_ref().contains(area)) {
                return Err(lie.about(location));
            }
            let bytes = if has_body { reply.range.end - reply.range.start } else { 0 };
            self.traffic.lock().bytes_read += bytes;
            self.transfer(bytes).await;
            Ok(GetResult { meta: redate(reply.meta), ..reply })
        })
        .await
    }

    fn delete_stream(&self, locations: BoxStream<'static, Result<Path>>) -> BoxStream<'static, Result<Path>> {
        self.exchange_stream(self.store.delete_stream(locations))
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        self.exchange_stream(self.store.list(prefix).map_ok(redate).boxed())
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        let mut listed = self.exchange(self.store.list_with_delimiter(prefix)).await?;
        listed
            .common_prefixes
            .retain(|it| self.hidden_folders.is_none_or(|start| !it.as_ref().starts_with(start)));
        Ok(listed)
    }

    async fn copy_opts(&self, from: &Path, to: &Path, options: CopyOptions) -> Result<()> {
        self.exchange(self.store.copy_opts(from, to, options)).await
    }
}
