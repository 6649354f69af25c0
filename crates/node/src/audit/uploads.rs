//! Gathers records into files, and uploads each until the store has it.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, Shared};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use object_store::ObjectStoreExt;
use object_store::path::Path;
use parking_lot::Mutex;
use spoor_model::Environment;
use spoor_search::SearchError;
use spoor_store::{Store, object_path, put_urgently};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::TaskTracker;

use super::FOLDER;
use super::source::OwnSource;
use crate::error::ApiError;

/// Further records share the next file, so a busy node writes few. With one, each would wait for two uploads.
const UPLOADS_AT_ONCE: usize = 4;
/// A longer record has a lane of its own, so that it delays and crowds out no ordinary one.
const LONG_BYTES: usize = 256 << 10;
/// For each lane.
const WAITING_BYTES_MAX: usize = 64 << 20;
/// As long as a search waits for a bucket that throttles.
const PATIENCE: Duration = Duration::from_secs(20);
const TRY_ALLOWANCE: Duration = Duration::from_secs(3);
const SLOW_BYTES_PER_SECOND: u64 = 100_000;
const RETRY_PAUSE: Duration = Duration::from_secs(1);

/// Ends once the records are stored.
pub(super) type Upload = Shared<BoxFuture<'static, ()>>;

pub(super) struct Uploads {
    short: Arc<Lane>,
    long: Arc<Lane>,
    tasks: TaskTracker,
}

struct Lane {
    store: Store,
    environment: Environment,
    source: Arc<OwnSource>,
    /// The file whose upload has not begun.
    open: Mutex<Option<(Vec<u8>, Upload)>>,
    turns: Semaphore,
    waiting_bytes: AtomicUsize,
    /// Since when uploads have been tried with no success.
    stuck_since: Mutex<Option<Instant>>,
    /// The first file that has been tried since then.
    stuck_file: Mutex<Option<(Path, Bytes)>>,
}

impl Uploads {
    pub fn new(store: Store, environment: Environment, source: Arc<OwnSource>) -> Self {
        let lane = || Lane {
            store: store.clone(),
            environment: environment.clone(),
            source: source.clone(),
            open: Mutex::default(),
            turns: Semaphore::new(UPLOADS_AT_ONCE),
            waiting_bytes: AtomicUsize::default(),
            stuck_since: Mutex::default(),
            stuck_file: Mutex::default(),
        };
        Self { short: Arc::new(lane()), long: Arc::new(lane()), tasks: TaskTracker::new() }
    }

    pub fn add_unless_full(&self, lines: Vec<u8>) -> Result<Upload, ApiError> {
        self.add_unless_over(WAITING_BYTES_MAX, lines)
    }

    /// For a short record, which has room also when others have filled its lane.
    pub fn add_in_reserve(&self, lines: Vec<u8>) -> Result<Upload, ApiError> {
        self.add_unless_over(2 * WAITING_BYTES_MAX, lines)
    }

    fn add_unless_over(&self, most_bytes: usize, lines: Vec<u8>) -> Result<Upload, ApiError> {
        if self.lane_for(&lines).waiting_bytes.load(Relaxed) > most_bytes {
            return Err(SearchError::Overloaded.into());
        }
        Ok(self.add(lines))
    }

    pub fn add(&self, mut lines: Vec<u8>) -> Upload {
        let lane = self.lane_for(&lines);
        lane.waiting_bytes.fetch_add(lines.len(), Relaxed);
        lane.stuck_since.lock().get_or_insert_with(Instant::now);
        let mut open = lane.open.lock();
        let (file, upload) = open.get_or_insert_with(|| {
            let task = self.tasks.spawn(lane.clone().upload_next());
            // A task that did not end well stored nothing that anyone may rely on.
            let stored = async {
                if task.await.is_err() {
                    std::future::pending().await
                }
            };
            (Vec::new(), stored.boxed().shared())
        });
        file.append(&mut lines);
        upload.clone()
    }

    /// Ends when a request should stop waiting for its record. In a long outage that is soon, but only if the store fails
    /// a try of that request's own: it may have just come back, and uploads are then still paced slowly.
    pub fn hopeless(&self) -> impl Future<Output = ()> + use<> {
        let lane = self.short.clone();
        let fails_again = async move {
            sleep(PATIENCE.saturating_sub(lane.stuck_for())).await;
            if !lane.fails_again().await {
                std::future::pending().await
            }
        };
        timeout(PATIENCE, fails_again).map(drop)
    }

    pub fn is_stuck(&self) -> bool {
        self.short.stuck_for() >= PATIENCE
    }

    pub async fn finish(&self) {
        self.tasks.close();
        self.tasks.wait().await;
    }

    fn lane_for(&self, lines: &[u8]) -> &Arc<Lane> {
        if lines.len() > LONG_BYTES { &self.long } else { &self.short }
    }
}

impl Lane {
    fn stuck_for(&self) -> Duration {
        self.stuck_since.lock().map_or(Duration::ZERO, |since| since.elapsed())
    }

    async fn upload_next(self: Arc<Self>) {
        let _turn = self.turns.acquire().await;
        let (lines, _) = self.open.lock().take().expect("each file has one task");
        // A file keeps its name across failed uploads, so one whose reply was lost is not written twice.
        let (lines, path) = (Bytes::from(lines), new_path(&self.environment));
        self.stuck_file.lock().get_or_insert_with(|| (path.clone(), lines.clone()));
        store_in_the_end(&self.store, &path, &lines).await;
        self.waiting_bytes.fetch_sub(lines.len(), Relaxed);
        *self.stuck_since.lock() = None;
        *self.stuck_file.lock() = None;
        self.source.has_files();
    }

    /// Asks the store itself, ahead of all that is paced.
    async fn fails_again(&self) -> bool {
        let Some((path, lines)) = self.stuck_file.lock().clone() else { return false };
        let is_taken = matches!(timeout(TRY_ALLOWANCE, self.store.put(&path, lines.into())).await, Ok(Ok(_)));
        !is_taken && self.stuck_file.lock().as_ref().is_some_and(|(stuck, _)| *stuck == path)
    }
}

pub(super) fn new_path(environment: &Environment) -> Path {
    let time = environment.now().to_jiff().strftime("%Y/%m/%d/%H/%M%S");
    object_path(&format!("{FOLDER}/{time}-{:016x}.jsonl", environment.random()))
}

/// Searches wait for this, and the store's client takes longer than they do to give up on a dead connection. So a
/// try that is late gets another beside it.
async fn store_in_the_end(store: &Store, path: &Path, lines: &Bytes) {
    let allowed = TRY_ALLOWANCE + Duration::from_secs(lines.len() as u64 / SLOW_BYTES_PER_SECOND);
    let mut tries = FuturesUnordered::new();
    loop {
        tries.push(put_urgently(store, path, lines.clone()));
        match timeout(allowed, tries.select_next_some()).await {
            Ok(Ok(())) => return,
            Ok(Err(error)) => {
                tracing::warn!(%error, "audit records wait for the next try");
                sleep(RETRY_PAUSE).await;
            }
            Err(_) => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use object_store::memory::InMemory;
    use spoor_store::testing::{Faults, FaultyStore};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn an_upload_does_not_wait_for_connections_that_have_died() {
        let dead = Faults { stall_rate: 1.0, stall: Duration::from_secs(30), ..Faults::default() };
        let faulty = FaultyStore::new(Arc::new(InMemory::new()), 1, dead);
        let (store, path, began): (Store, _, _) = (Arc::new(faulty.clone()), "a".into(), Instant::now());
        let new_ones_work = async {
            sleep(Duration::from_secs(8)).await;
            faulty.set_faults(Faults::default());
        };
        let lines = Bytes::from("{}\n");
        // So many that the store client's own budget for hedges is soon spent.
        let uploads = futures::future::join_all((0..30).map(|_| store_in_the_end(&store, &path, &lines)));
        tokio::join!(uploads, new_ones_work);
        assert!(began.elapsed() < Duration::from_secs(15), "{:?}", began.elapsed());
        store.get_opts(&path, Default::default()).await.unwrap();
    }
}
