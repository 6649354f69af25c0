//! A bucket of logs whose old keys are computed, so that it can have a billion.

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
    CopyOptions, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta, ObjectStore, ObjectStoreExt,
    PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
};
use parking_lot::Mutex;
use spoor_model::Timestamp;
use spoor_simulation::Link;
use spoor_store::{Path, Store};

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
            listings: 0.into(),
        })
    }

    pub fn empty() -> Arc<Self> {
        Self::new((0, |_| unreachable!()))
    }

    pub async fn land(&self, key: &str, text: String, now: Timestamp) {
        let size = text.len() as u64;
        let put = self.contents.put(&key.into(), text.into()).await.unwrap();
        self.landed.lock().insert(key.into(), meta(key, now, size, put.e_tag));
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
pub struct Client(pub Arc<Bucket>, pub Link);

impl fmt::Display for Client {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("the logs")
    }
}

#[async_trait]
impl ObjectStore for Client {
    async fn get_opts(&self, key: &Path, options: GetOptions) -> Result<GetResult> {
        let reply = self.1.get_opts(key, options).await?;
        Ok(GetResult { meta: self.0.landed.lock()[key.as_ref()].clone(), ..reply })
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
