//! A node's copy of the catalog, and how it catches up.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use futures::future::{BoxFuture, OptionFuture, Shared};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use spoor_model::{Environment, SourceId};
use spoor_net::NodeAddress;
use tokio::sync::{Semaphore, watch};
use tokio::task::JoinError;
use tokio::time::Instant;

use crate::log::{Bucket, Glance, Group, Head, Label, StoredHead, Swap, size};
use crate::runs::{Cache, Run};
use crate::state::State;
use crate::{CatalogError, SEVENTH, Snapshot, codec};

/// Further callers share the next read, so a busy node's requests stay bounded.
const CONFIRMATIONS_IN_FLIGHT: usize = 8;
/// Before format 7 each reads the whole head, and a larger one counts as several: see `journal/large-estate.md`.
const HEAD_BYTES_PER_CONFIRMATION: usize = 32 << 10;
/// Or those that hang since an outage would hold up all others after it.
const CONFIRMATION_COUNTS_FOR: std::time::Duration = std::time::Duration::from_secs(1);
const CHUNK_READS_IN_FLIGHT: usize = 64;

/// The catalog as of one version of the head.
#[derive(Clone, Default)]
pub struct View {
    pub head: Head,
    pub etag: String,
    pub state: State,
    /// Oldest first.
    pub runs: Vec<Arc<Run>>,
}

type Confirmation = Shared<BoxFuture<'static, Result<(), CatalogError>>>;

pub struct Replica {
    pub bucket: Arc<Bucket>,
    cache: Arc<Cache>,
    pub views: watch::Sender<Arc<View>>,
    /// These two follow `views`, and wake their readers only for what concerns them.
    pub snapshots: watch::Sender<Arc<Snapshot>>,
    /// Names nobody until the node is admitted.
    pub leaders: watch::Sender<Option<NodeAddress>>,
    /// The head that the leader was last heard to be writing, with only its new commits. It may never be stored, and
    /// counts only once the store shows its label.
    pub drafts: watch::Sender<Option<Arc<Head>>>,
    admitted: AtomicBool,
    /// The last confirmation to end had tried in vain for as long as one may.
    pub is_unreachable: AtomicBool,
    /// Whether the store's head, when last read, was of another catalog or history.
    pub displaced: watch::Sender<bool>,
    /// Why it can follow no further, once the cluster has started a format that this program does not know.
    pub outdated: watch::Sender<Option<CatalogError>>,
    advancing: tokio::sync::Mutex<()>,
    /// A read of the head that has not been sent yet, and so is fresh for anyone who joins it.
    unsent: Mutex<Option<Confirmation>>,
    confirmations: Semaphore,
    /// Held while a confirmation reads the whole head.
    reading_whole: Arc<tokio::sync::Mutex<()>>,
    /// By the number of sources that had been added: when the store was last asked, and showed no more. So the times never fall.
    without_later_sources: Mutex<BTreeMap<u32, Instant>>,
}

impl Replica {
    pub async fn open_or_create(
        bucket: Bucket,
        cache_bytes: usize,
        environment: &Environment,
    ) -> Result<Arc<Self>, CatalogError> {
        let mut stored = bucket.head().await?;
        // An empty catalog beside existing objects would have the collector delete them all.
        if stored.is_none()
            && !bucket.holds_objects().await?
            && let Swap::Won(created) =
                bucket.create_head(&Head::first(environment, bucket.latest_format)).await?
        {
            stored = Some(*created);
        }
        Self::load(bucket, cache_bytes, stored).await
    }

    /// Starts from `stored`, or else from the head as it is now.
    pub async fn load(
        bucket: Bucket,
        cache_bytes: usize,
        stored: Option<StoredHead>,
    ) -> Result<Arc<Self>, CatalogError> {
        let stored = match stored {
            Some(stored) => stored,
            None => bucket.head().await?.ok_or(CatalogError::NoHead)?,
        };
        let replica = Self {
            bucket: Arc::new(bucket),
            cache: Arc::new(Cache::new(cache_bytes)),
            views: Default::default(),
            snapshots: Default::default(),
            leaders: Default::default(),
            drafts: Default::default(),
            admitted: false.into(),
            is_unreachable: false.into(),
            displaced: Default::default(),
            outdated: Default::default(),
            advancing: Default::default(),
            unsent: Mutex::default(),
            confirmations: Semaphore::new(CONFIRMATIONS_IN_FLIGHT),
            reading_whole: Default::default(),
            without_later_sources: Mutex::default(),
        };
        replica.absorb(stored).await?;
        Ok(Arc::new(replica))
    }

    pub fn view(&self) -> Arc<View> {
        self.views.borrow().clone()
    }

    pub async fn wait_for(&self, mut condition: impl FnMut(&View) -> bool) {
        // The sender is ours, so waiting cannot fail.
        let _ = self.views.subscribe().wait_for(|view| condition(view)).await;
    }

    /// A view that holds every write that was complete when this was called.
    pub async fn confirm(self: &Arc<Self>) -> Result<Arc<View>, CatalogError> {
        self.next_confirmation().await.map(|()| self.view())
    }

    pub fn added_after(&self, source: SourceId) -> Option<Instant> {
        self.without_later_sources.lock().range(..source.0).next_back().map(|(_, asked)| *asked)
    }

    pub fn confirm_in_background(self: &Arc<Self>) {
        drop(self.next_confirmation());
    }

    fn next_confirmation(self: &Arc<Self>) -> Confirmation {
        self.unsent.lock().get_or_insert_with(|| self.clone().schedule_confirmation()).clone()
    }

    fn schedule_confirmation(self: Arc<Self>) -> Confirmation {
        let task = tokio::spawn(async move {
            let bytes =
                Some(self.view()).filter(|it| it.head.format < SEVENTH).map_or(0, |it| size(&it.head.tail));
            let count = bytes.div_ceil(HEAD_BYTES_PER_CONFIRMATION).clamp(1, CONFIRMATIONS_IN_FLIGHT);
            let permit = self.confirmations.acquire_many(count as u32).await;
            self.unsent.lock().take();
            let asked = Instant::now();
            // One stale reply from a gateway must not cost the node its duties.
            let mut read = std::pin::pin!(async {
                match self.catch_up().await {
                    Err(CatalogError::Displaced) => self.catch_up().await,
                    outcome => outcome,
                }
            });
            let in_time = tokio::time::timeout(CONFIRMATION_COUNTS_FOR, &mut read).await;
            drop(permit);
            let outcome = match in_time {
                Ok(outcome) => outcome,
                Err(_) => read.await,
            };
            self.is_unreachable.store(matches!(outcome, Err(CatalogError::Unavailable(_))), Relaxed);
            if outcome.is_ok() {
                let mut known = self.without_later_sources.lock();
                let added = self.view().state.snapshot.sources_added();
                let before = known.range(..=added).next_back().map_or(asked, |(_, last)| asked.max(*last));
                known.insert(added, before);
                known.range_mut(added..).for_each(|(_, last)| *last = before.max(*last));
            }
            if let Err(refusal @ CatalogError::OfLaterRelease { .. }) = &outcome {
                self.outdated.send_replace(Some(refusal.clone()));
            }
            if let Ok(()) | Err(CatalogError::Displaced) = outcome {
                let displaced = outcome.is_err();
                self.displaced.send_if_modified(|was| std::mem::replace(was, displaced) != displaced);
            }
            outcome
        });
        task.map(ended).boxed().shared()
    }

    /// The store says which head is the newest, in a few bytes. As a rule the leader has sent that one already.
    async fn catch_up(self: &Arc<Self>) -> Result<(), CatalogError> {
        let known = self.view();
        if known.head.format < SEVENTH {
            return self.read_whole().await;
        }
        let Some(Glance { label, etag }) = self.bucket.glance_unless(&known.etag).await? else {
            return Ok(());
        };
        let later = label.filter(|label| label.write() > known.head.write);
        tokio::select! {
            biased;
            Some(fed) = OptionFuture::from(later.map(|label| self.until_fed(label, etag))) => fed,
            read = self.read_whole_in_turn() => read,
        }
    }

    /// Waits until the replica is at or past the head that the store has shown with this label and tag.
    async fn until_fed(&self, label: Label, etag: String) -> Result<(), CatalogError> {
        let (mut views, mut drafts) = (self.views.subscribe(), self.drafts.subscribe());
        loop {
            let (view, draft) = (self.view(), drafts.borrow().clone());
            if view.head.has_reached(label) {
                return Ok(());
            }
            if let Some(draft) = draft.filter(|it| it.label() == label && it.write == view.head.write + 1) {
                return self.absorb(StoredHead { head: Head::clone(&draft), etag }).await;
            }
            tokio::select! {
                biased;
                _ = views.changed() => {}
                _ = drafts.changed() => {}
            }
        }
    }

    /// One read at a time, however many wait. Slow reads would otherwise breed more, and slow the leader's writes.
    async fn read_whole_in_turn(self: &Arc<Self>) -> Result<(), CatalogError> {
        let turn =
            tokio::time::timeout(self.bucket.read_timeout, self.reading_whole.clone().lock_owned()).await;
        let turn = turn.map_err(|_| CatalogError::Unavailable("the store does not answer".into()))?;
        let replica = self.clone();
        // The store sends its bytes even if the caller no longer waits, so it keeps its turn.
        ended(tokio::spawn(async move { replica.read_whole().await.map(|()| drop(turn)) }).await)
    }

    async fn read_whole(&self) -> Result<(), CatalogError> {
        let known = self.view();
        let Some(stored) = self.bucket.head_unless(&known.etag).await? else { return Ok(()) };
        if !stored.head.descends_from(&known.head) {
            if stored.head.has_forgotten(&known.head) {
                self.outdated.send_replace(Some(CatalogError::LeftBehind));
            }
            return Err(CatalogError::Displaced);
        }
        if stored.head.write > known.head.write {
            return self.absorb(stored).await;
        }
        // It was touched or copied in place, and can be swapped only by its new tag.
        let _advancing = self.advancing.lock().await;
        if Arc::ptr_eq(&known, &self.view()) {
            self.publish(View { etag: stored.etag, ..View::clone(&known) });
        }
        Ok(())
    }

    pub fn is_displaced(&self) -> bool {
        *self.displaced.borrow()
    }

    /// Whether the leaders that the head names are known to use this very store, and not one that it was copied from.
    pub fn is_admitted(&self) -> bool {
        self.admitted.load(Relaxed)
    }

    pub fn admit(&self) {
        self.admitted.store(true, Relaxed);
        self.publish_leader();
    }

    /// Moves up to this head, unless the replica is past it. Its tail may leave out what the replica has.
    pub async fn absorb(&self, mut stored: StoredHead) -> Result<(), CatalogError> {
        let _advancing = self.advancing.lock().await;
        let known = self.view();
        loop {
            if !known.etag.is_empty() {
                if known.head.descends_from(&stored.head) {
                    return Ok(());
                }
                if !stored.head.descends_from(&known.head) {
                    return Err(CatalogError::Displaced);
                }
            }
            match self.advance(&known, stored.clone()).await {
                Ok(view) => {
                    self.publish(view);
                    return Ok(());
                }
                Err(missing @ CatalogError::Missing(_)) => {
                    let next = self.bucket.head_unless(&stored.etag).await?.ok_or(missing)?;
                    if !next.head.descends_from(&stored.head) {
                        return Err(CatalogError::Displaced);
                    }
                    stored = next;
                }
                Err(error) => return Err(error),
            }
        }
    }

    async fn advance(
        &self,
        known: &View,
        StoredHead { mut head, etag }: StoredHead,
    ) -> Result<View, CatalogError> {
        if head.format > self.bucket.latest_format {
            return Err(CatalogError::OfLaterRelease {
                format: head.format,
                known: self.bucket.latest_format,
            });
        }
        let mut state = known.state.clone();
        if state.seq() < head.tail_after {
            state = self.read_layout(state, &head).await?;
        }
        apply(&mut state, &head.tail)?;
        if state.seq() != head.seq {
            return Err(codec::corrupt(format!("the log ends at {}, not at {}", state.seq(), head.seq)));
        }
        state.flush(head.layout.checkpoint_seq());
        // The leader may keep more groups in memory than this replica got from the store.
        head.tail_after = head.tail_after.max(known.head.tail_after);
        head.tail = [known.head.groups_after(head.tail_after), head.groups_after(known.head.seq)].concat();
        let runs = head.layout.runs.iter().map(|reference| {
            let open = known.runs.iter().find(|run| run.reference == *reference).cloned();
            open.unwrap_or_else(|| Arc::new(Run::new(*reference, self.bucket.clone(), self.cache.clone())))
        });
        Ok(View { runs: runs.collect(), head, etag, state })
    }

    async fn read_layout(&self, mut state: State, head: &Head) -> Result<State, CatalogError> {
        let from = state.seq();
        let checkpoint = async {
            match head.layout.checkpoint.filter(|checkpoint| checkpoint.seq > from) {
                Some(checkpoint) => self.bucket.checkpoint(checkpoint).await.map(Some),
                None => Ok(None),
            }
        };
        let chunks: Vec<_> = head.layout.chunks.iter().filter(|chunk| chunk.last > from).copied().collect();
        let chunks = stream::iter(chunks).map(|chunk| self.bucket.get(chunk.name, 0, 0..chunk.bytes));
        let chunks = chunks.buffered(CHUNK_READS_IN_FLIGHT).try_collect::<Vec<_>>();
        let (checkpoint, chunks) = futures::future::try_join(checkpoint, chunks).await?;
        if let Some(snapshot) = checkpoint {
            state = State::from_checkpoint(snapshot);
        }
        for chunk in chunks {
            apply(&mut state, &codec::unseal::<Vec<Group>>(&chunk)?)?;
            tokio::task::yield_now().await;
        }
        Ok(state)
    }

    fn publish(&self, view: View) {
        let snapshot = view.state.snapshot.clone();
        // Readers of `views` may rely on `snapshots` being as new.
        self.views.send_modify(|current| {
            *current = Arc::new(view);
            self.snapshots.send_if_modified(|old| std::mem::replace(old, snapshot).seq() != old.seq());
        });
        self.publish_leader();
    }

    fn publish_leader(&self) {
        self.leaders.send_if_modified(|old| {
            let holder = self.view().head.leadership.holder.clone().filter(|_| self.is_admitted());
            std::mem::replace(old, holder.map(|holder| holder.address)) != *old
        });
    }
}

fn ended(task: Result<Result<(), CatalogError>, JoinError>) -> Result<(), CatalogError> {
    task.unwrap_or_else(|error| Err(CatalogError::Unavailable(error.to_string())))
}

fn apply(state: &mut State, groups: &[Group]) -> Result<(), CatalogError> {
    for group in groups {
        if group.last > state.seq() {
            group.commits()?.iter().try_for_each(|commit| state.apply(commit))?;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use object_store::memory::InMemory;
    use spoor_store::testing::{Faults, FaultyStore};

    use super::*;
    use crate::log::{ChunkRef, Name};

    #[tokio::test(start_paused = true)]
    async fn confirmations_that_hang_since_an_outage_hold_up_none_after_it() {
        let dead = Faults { stall_rate: 1.0, stall: Duration::from_secs(600), ..Faults::default() };
        let store = FaultyStore::new(Arc::new(InMemory::new()), 1, Faults::default());
        let bucket = Bucket::new(Arc::new(store.clone()), Duration::from_secs(15));
        let replica = Replica::open_or_create(bucket, 1 << 20, &Environment::system()).await.unwrap();
        store.set_faults(dead);
        for _ in 0..50 {
            replica.confirm_in_background();
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        store.set_faults(Faults::default());
        tokio::time::timeout(Duration::from_millis(1_100), replica.confirm()).await.unwrap().unwrap();
    }

    #[tokio::test(start_paused = true)]
    async fn a_head_that_goes_back_while_the_replica_catches_up_does_not_end_the_catching_up() {
        let (store, environment) = (Arc::new(InMemory::new()), Environment::system());
        let bucket = Bucket::new(store, Duration::from_secs(1));
        let replica = Replica::open_or_create(bucket, 1 << 20, &environment).await.unwrap();
        // Its chunk has been collected since, and the store shows the first head again.
        let mut head = Head { seq: 5, tail_after: 5, ..replica.view().head.successor(&environment) };
        head.layout.chunks.push(ChunkRef { name: Name::new(&environment, 1), last: 5, bytes: 100 });
        let absorbed = replica.absorb(StoredHead { head, etag: "later".into() }).await;
        assert!(matches!(absorbed, Err(CatalogError::Displaced)), "{absorbed:?}");
    }
}
