//! A bucket of logs whose old keys are computed, so that it can have a billion.
//!
//! Computing takes no simulated time. So that a file can be large, it is one gzipped line and then zeros, and reading it
//! holds the node's cores for as long as indexing a real file of that size would.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Bound::{Excluded, Unbounded};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, SystemTime};

use async_trait::async_trait;
use futures::StreamExt;
use futures::stream::{self, BoxStream};
use object_store::memory::InMemory;
use object_store::{
    CopyOptions, GetOptions, GetResult, GetResultPayload, ListResult, MultipartUpload, ObjectMeta,
    ObjectStore, ObjectStoreExt, PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
};
use parking_lot::Mutex;
use spoor_model::Timestamp;
use spoor_simulation::Link;
use spoor_store::{Path, Store};
use tokio::sync::Semaphore;
use tokio::time::Instant;

pub const COMPRESSION: u64 = 8;
/// What searches leave of a core with all Sigma rules. The peak then takes half of the cores.
const LOG_BYTES_PER_CORE_MS: u64 = 45_000;
/// Nodes that begin a file within this time of each other are taken to index a stripe each.
const TOGETHER: Duration = Duration::from_millis(300);
/// Only a discoverer that notes the lines of a waiting object reads more at once.
const INDEXERS_RANGE_BYTES: u64 = 2 << 20;
const PAGE: usize = 1_000;
/// On top of a read's latency.
const LISTING_TIME: Duration = Duration::from_millis(75);

/// How many, and the key and date of each. Keys rise with their numbers.
pub type OldKeys = (u64, fn(u64) -> (String, Timestamp));

#[derive(Debug)]
pub struct Bucket {
    old: OldKeys,
    pub contents: Store,
    landed: Mutex<BTreeMap<String, ObjectMeta>>,
    /// When nodes began to read each large file.
    readings: Mutex<BTreeMap<Path, Vec<Instant>>>,
    pub listings: AtomicU64,
}

fn meta(key: &str, date: Timestamp, size: u64, e_tag: Option<String>) -> ObjectMeta {
    let last_modified = (SystemTime::UNIX_EPOCH + Duration::from_secs(date.seconds() as u64)).into();
    ObjectMeta { location: Path::parse(key).unwrap(), last_modified, size, e_tag, version: None }
}

impl Bucket {
    pub fn new(old: OldKeys) -> Arc<Self> {
        Arc::new(Self {
            old,
            contents: Arc::new(InMemory::new()),
            landed: Mutex::default(),
            readings: Mutex::default(),
            listings: 0.into(),
        })
    }

    pub fn empty() -> Arc<Self> {
        Self::new((0, |_| unreachable!()))
    }

    pub async fn land(&self, key: &str, bytes: Vec<u8>, zeros: u64, now: Timestamp) {
        let size = bytes.len() as u64 + zeros;
        let put = self.contents.put(&key.into(), bytes.into()).await.unwrap();
        self.landed.lock().insert(key.into(), meta(key, now, size, put.e_tag));
    }

    fn nodes_sharing(&self, file: &Path, began: Instant) -> u64 {
        let is_with_it = |other: &&Instant| began.max(**other) - began.min(**other) < TOGETHER;
        self.readings.lock().get(file).map_or(1, |it| it.iter().filter(is_with_it).count().max(1) as u64)
    }

    fn page(&self, after: &str) -> Vec<ObjectMeta> {
        self.listings.fetch_add(1, Relaxed);
        let (count, old) = self.old;
        let (mut first, mut end) = (0, count);
        while first < end {
            let middle = first.midpoint(end);
            (first, end) = if *old(middle).0 <= *after { (middle + 1, end) } else { (first, middle) };
        }
        let olds = (first..count).take(PAGE).map(old);
        let mut page = Vec::from_iter(olds.map(|(key, date)| meta(&key, date, 1, Some("old".into()))));
        let landed = self.landed.lock();
        page.extend(
            landed.range::<str, _>((Excluded(after), Unbounded)).take(PAGE).map(|(_, it)| it.clone()),
        );
        page.sort_by(|a, b| a.location.cmp(&b.location));
        page.truncate(PAGE);
        page
    }
}

/// One node's way to it. A listing ends after a page, which is all that Spoor reads of one.
#[derive(Debug)]
pub struct Client(pub Arc<Bucket>, pub Link, pub Arc<Cores>);

#[derive(Debug)]
pub struct Cores {
    free: Semaphore,
    /// A file keeps no more threads busy than there are, however many of its ranges are under way.
    threads: Mutex<BTreeMap<Path, Arc<Semaphore>>>,
    began: Mutex<BTreeMap<Path, Instant>>,
}

impl Cores {
    pub const COUNT: usize = 4;

    pub fn new() -> Arc<Self> {
        Arc::new(Self {
            free: Semaphore::new(Self::COUNT),
            threads: Mutex::default(),
            began: Mutex::default(),
        })
    }

    /// False for a retry, or a stripe that it takes over.
    fn begin(&self, file: &Path) -> bool {
        *self.began.lock().entry(file.clone()).or_insert_with(Instant::now) == Instant::now()
    }

    fn began(&self, file: &Path) -> Instant {
        self.began.lock().get(file).copied().unwrap_or_else(Instant::now)
    }

    async fn index(&self, file: &Path, stored_bytes: u64) {
        let all = || Semaphore::new(Self::COUNT).into();
        let threads = self.threads.lock().entry(file.clone()).or_insert_with(all).clone();
        let (_thread, mut left) =
            (threads.acquire().await, stored_bytes * COMPRESSION / LOG_BYTES_PER_CORE_MS);
        while left > 0 {
            let (_core, slice) = (self.free.acquire().await, left.min(20));
            tokio::time::sleep(Duration::from_millis(slice)).await;
            left -= slice;
        }
    }
}

impl fmt::Display for Client {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("the logs")
    }
}

#[async_trait]
impl ObjectStore for Client {
    async fn get_opts(&self, key: &Path, options: GetOptions) -> Result<GetResult> {
        let meta = || self.0.landed.lock()[key.as_ref()].clone();
        if key.extension() != Some("gz") || options.head {
            let reply = self.1.get_opts(key, options).await?;
            return Ok(GetResult { meta: meta(), ..reply });
        }
        let range = options.range.as_ref().map_or(0..meta().size, |it| it.as_range(meta().size).unwrap());
        let is_glimpse = range.end - range.start > INDEXERS_RANGE_BYTES;
        if range.start == 0 && !is_glimpse && self.2.begin(key) {
            self.0.readings.lock().entry(key.clone()).or_default().push(Instant::now());
        }
        let reply = self.1.get_opts(key, GetOptions { range: None, ..options }).await?;
        self.1.transfer(range.end - range.start).await;
        // Each node inflates all of it, which is an eighth of the work. To hash its lines is as much again.
        let (bytes, nodes) = (range.end - range.start, self.0.nodes_sharing(key, self.2.began(key)));
        self.2.index(key, bytes / 8 + if is_glimpse { bytes / 8 } else { bytes * 7 / 8 / nodes }).await;
        let mut bytes = vec![0; (range.end - range.start) as usize];
        let line = self.0.contents.get(key).await?.bytes().await?;
        bytes.iter_mut().zip(line.iter().skip(range.start as usize)).for_each(|(to, from)| *to = *from);
        let payload = GetResultPayload::Stream(stream::iter([Ok(bytes.into())]).boxed());
        Ok(GetResult { meta: meta(), range, payload, ..reply })
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        self.list_with_offset(prefix, &Path::default())
    }

    fn list_with_offset(&self, _: Option<&Path>, after: &Path) -> BoxStream<'static, Result<ObjectMeta>> {
        let (bucket, link, after) = (self.0.clone(), self.1.clone(), after.to_string());
        let listing = async move {
            // For the link's latency and faults.
            if let Err(error @ object_store::Error::Generic { .. }) = link.head(&"none".into()).await {
                return vec![Err(error)];
            }
            let page = bucket.page(&after);
            tokio::time::sleep(LISTING_TIME).await;
            page.into_iter().map(Ok).collect()
        };
        stream::once(listing).flat_map(stream::iter).boxed()
    }

    async fn list_with_delimiter(&self, _: Option<&Path>) -> Result<ListResult> {
        unreachable!("AWS is listed from any key")
    }

    async fn put_opts(&self, _: &Path, _: PutPayload, _: PutOptions) -> Result<PutResult> {
        unreachable!("logs are only read")
    }

    async fn put_multipart_opts(&self, _: &Path, _: PutMultipartOptions) -> Result<Box<dyn MultipartUpload>> {
        unreachable!("logs are only read")
    }

    fn delete_stream(&self, _: BoxStream<'static, Result<Path>>) -> BoxStream<'static, Result<Path>> {
        unreachable!("logs are only read")
    }

    async fn copy_opts(&self, _: &Path, _: &Path, _: CopyOptions) -> Result<()> {
        unreachable!("logs are only read")
    }
}
