//! Fetches files ahead of the thread that reads them, in ranges that are conditional on their version.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{FutureExt, TryFutureExt};
use object_store::{GetOptions, ObjectStore};
use spoor_model::FileRef;
use spoor_store::{Body, OldVersion, ReadError, Reader, object_path};
use tokio::sync::{Semaphore, mpsc};
use tokio_util::task::AbortOnDropHandle;

use super::download::{Download, Fetching};
use super::fetched::Fetched;
use super::index_copy::IndexCopy;
use super::input::FileInput;
use super::origin::Origin;
use crate::patience::{Patience, PatienceBySource};
use crate::scheduler::Scheduler;

/// A broken download costs no more than this, and several ranges of one file travel at once.
const RANGE_BYTES: u64 = 2 << 20;
/// How far one job fetches ahead at first. A wide start would make every job wait for all the others'.
const WINDOW_BYTES: usize = 6 << 20;
/// The window grows up to this while the reader has to wait.
const WINDOW_BYTES_MAX: usize = 48 << 20;
/// What the smallest file takes of the window, which bounds a job's requests in flight.
const RANGE_COST_MIN: u64 = 32 << 10;

/// A file's parts in order: the size of each, and how to get it.
type Parts = Box<dyn Iterator<Item = (u64, BoxFuture<'static, Result<Body, ReadError>>)> + Send>;

/// Bounds the requests in flight over all the jobs that share it.
#[derive(Clone)]
pub(crate) struct Fetcher {
    requests: Arc<Semaphore>,
    scheduler: Arc<dyn Scheduler>,
    /// The job's own.
    pub(crate) fetched: Arc<Fetched>,
    /// Likewise. Without it, each download is as patient as any.
    pub(crate) patience: Option<Arc<PatienceBySource>>,
}

impl Fetcher {
    pub fn new(requests: usize, scheduler: Arc<dyn Scheduler>) -> Self {
        Self {
            requests: Arc::new(Semaphore::new(requests)),
            scheduler,
            fetched: Arc::default(),
            patience: None,
        }
    }

    /// The inputs must be read, or dropped, in order.
    pub fn start(&self, files: impl IntoIterator<Item = (Origin, Arc<FileRef>)>) -> Vec<FileInput> {
        let patience = self.patience.clone().unwrap_or_else(|| PatienceBySource::after(u8::MAX).into());
        let mut downloads = Vec::new();
        let growth_left = Arc::new(AtomicUsize::new(WINDOW_BYTES_MAX - WINDOW_BYTES));
        let mut download = |parts, file| {
            let (sender, ranges) = mpsc::unbounded_channel();
            downloads.push((parts, sender));
            let (growth_left, scheduler) = (growth_left.clone(), self.scheduler.clone());
            FileInput::downloaded(Download { ranges, current: Body::default(), growth_left, scheduler }, file)
        };
        let input = |(origin, mut file): (Origin, Arc<FileRef>)| match origin.of_version(&file) {
            Origin::Directory(root) => FileInput::local(root, file),
            Origin::Bucket(reader) | Origin::Skipped(reader) => {
                let (wanted, kept, fetched) = (file.clone(), file.clone(), self.fetched.clone());
                let read = move |range| fetch_current(reader.clone(), wanted.clone(), range);
                let keep = move |start, body: &Body| fetched.keep(&kept, start, &body.bytes);
                download(parts_of(file.version.size, patience.with(file.source), read, keep), file)
            }
            Origin::OldVersion(old) => {
                let read = move |range| fetch_old(old.clone(), range);
                download(parts_of(file.version.size, patience.with(file.source), read, |_, _| ()), file)
            }
            Origin::Copy(copy) => {
                let mut input = download(blocks_of(copy.clone()), file.clone());
                let asides = copy.of_asides();
                Arc::make_mut(&mut file).version.size = asides.bytes();
                input.asides = Some(download(blocks_of(asides.into()), file).into());
                input
            }
        };
        let inputs = files.into_iter().map(input).collect();
        tokio::spawn(self.clone().download(downloads));
        inputs
    }

    async fn download(self, files: Vec<(Parts, mpsc::UnboundedSender<Fetching>)>) -> Option<()> {
        let window = Arc::new(Semaphore::new(WINDOW_BYTES));
        for (parts, sender) in files {
            for (bytes, fetch) in parts {
                let space = window
                    .clone()
                    .acquire_many_owned(bytes.clamp(RANGE_COST_MIN, RANGE_BYTES) as u32)
                    .await
                    .ok()?;
                if sender.is_closed() {
                    break;
                }
                let request = self.requests.clone().acquire_owned().await.ok()?;
                let fetch = fetch.inspect(move |_| drop(request));
                let _ = sender.send((AbortOnDropHandle::new(tokio::spawn(fetch)), space));
            }
        }
        Some(())
    }
}

/// An empty file has one too.
pub(crate) fn ranges_of(size: u64) -> impl Iterator<Item = Range<u64>> {
    (0..size.max(1)).step_by(RANGE_BYTES as usize).map(move |start| start..size.min(start + RANGE_BYTES))
}

/// `keep` is shown each range that arrives, with where it starts.
fn parts_of<Read: Future<Output = Result<Body, ReadError>> + Send + 'static>(
    size: u64,
    patience: Arc<Patience>,
    read: impl Fn(Range<u64>) -> Read + Send + Sync + 'static,
    keep: impl Fn(u64, &Body) + Send + Sync + 'static,
) -> Parts {
    let shared = Arc::new((patience, read, keep));
    Box::new(ranges_of(size).map(move |Range { start, end }| {
        let shared = shared.clone();
        let fetch = async move {
            let (patience, read, keep) = &*shared;
            patience.read(start..end, read).await.inspect(|body| keep(start, body))
        };
        (end - start, fetch.boxed())
    }))
}

fn blocks_of(copy: Arc<IndexCopy>) -> Parts {
    Box::new((0..copy.blocks.len().max(1)).map(move |at| {
        (
            copy.blocks.get(at).map_or(0, |it| it.info.bytes.into()),
            copy.clone().read(at).map_ok(without_version).boxed(),
        )
    }))
}

fn without_version(bytes: Bytes) -> Body {
    Body { bytes, ..Body::default() }
}

async fn fetch_old(old: Arc<OldVersion>, range: Range<u64>) -> Result<Body, ReadError> {
    if range.is_empty() {
        return Ok(Body::default());
    }
    old.range(range).await.map(without_version)
}

pub(crate) async fn fetch_current(
    reader: Reader,
    file: Arc<FileRef>,
    range: Range<u64>,
) -> Result<Body, ReadError> {
    let (path, etag, wanted) = (object_path(&file.key), &file.version.etag, range.end - range.start);
    if wanted == 0 {
        // An empty file has no range, yet it must be shown to be there in this version.
        let options = GetOptions { head: true, if_match: Some(etag.text().into()), ..Default::default() };
        return Ok(reader.store().get_opts(&path, options).await.map(|_| Body::default())?);
    }
    let body = reader.range_and_version(&path, range, Some(etag)).await?;
    if body.bytes.len() as u64 == wanted { Ok(body) } else { Err(ReadError::Changed) }
}
