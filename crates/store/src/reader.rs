//! Reads that are retried, hedged and counted.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::OptionFuture;
use object_store::path::Path;
use object_store::{Error, GetOptions};
use serde::{Deserialize, Serialize};
use spoor_model::{Tag, VersionId};

use crate::queue::Rank;
use crate::s3::{Ranges, Reply, causes};
use crate::traffic::{Traffic, persist, ranges_of};
use crate::window::Room;
use crate::{
    Abilities, FailedRead, Hedger, Priority, RangeCache, ReadCounters, ReadTotals, Refusal, RefusalKind,
    Store, Window, sent_once,
};

/// Some of an object, and the version that it came from.
#[derive(Default)]
pub struct Body {
    pub bytes: Bytes,
    pub etag: Tag,
    pub id: Option<VersionId>,
}

/// What an object of unknown size is taken to weigh when deciding that it is late.
const WHOLE_OBJECT_BYTES_GUESS: u64 = 4 << 20;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum ReadError {
    #[error("deleted")]
    Missing,
    #[error("changed")]
    Changed,
    #[error("archived")]
    Archived,
    #[error("access denied: {0}")]
    Denied(String),
    /// The only kind that may pass by itself.
    #[error("store unavailable: {0}")]
    Unavailable(String),
}

impl From<Error> for ReadError {
    fn from(error: Error) -> Self {
        match (&error, RefusalKind::of(&error)) {
            (Error::NotFound { .. }, _) => Self::Missing,
            _ if is_below_a_file(&error) => Self::Missing,
            (Error::Precondition { .. }, _) => Self::Changed,
            (_, RefusalKind::Archived) => Self::Archived,
            (_, RefusalKind::Lasting) => Self::Denied(Refusal::explain(&error)),
            (
                _,
                RefusalKind::Throttled
                | RefusalKind::Busy
                | RefusalKind::Passing
                | RefusalKind::Misconfigured,
            ) => Self::Unavailable(Refusal::explain(&error)),
        }
    }
}

fn is_below_a_file(error: &Error) -> bool {
    causes(error)
        .filter_map(|it| it.downcast_ref::<io::Error>())
        .any(|it| it.kind() == io::ErrorKind::NotADirectory)
}

/// The library exports neither error's type.
fn starts_past_the_end(error: &Error) -> bool {
    let cause = causes(error).last().map(ToString::to_string).unwrap_or_default();
    ["Server returned non-2xx status code: 416", "Wanted range starting at"]
        .iter()
        .any(|it| cause.starts_with(it))
}

type Request<'a> = (&'a Path, &'a GetOptions, Rank);

#[derive(Clone)]
pub struct Reader {
    store: Store,
    ranges: Option<Arc<Ranges>>,
    abilities: Abilities,
    traffic: Arc<Traffic>,
    priority: Priority,
    hedger: Arc<Hedger>,
    counters: Arc<ReadCounters>,
    window: Option<Arc<Window>>,
    cache: Option<Arc<RangeCache>>,
    names_failures: bool,
}

/// A reader with a hedger and counters of its own.
impl From<Store> for Reader {
    fn from(store: Store) -> Self {
        Self::new(store, Arc::default(), Arc::default())
    }
}

impl Reader {
    pub fn new(store: Store, hedger: Arc<Hedger>, counters: Arc<ReadCounters>) -> Self {
        let (traffic, priority) = (Traffic::of(&store), Priority::default());
        Self {
            ranges: ranges_of(&store),
            store,
            abilities: Abilities::default(),
            traffic,
            priority,
            hedger,
            counters,
            window: None,
            cache: None,
            names_failures: false,
        }
    }

    /// Until it is told them, it assumes none.
    pub fn with_abilities(self, abilities: Abilities) -> Self {
        Self { abilities, ..self }
    }

    pub fn abilities(&self) -> Abilities {
        self.abilities
    }

    /// For a source that is read through its whole bucket's store, so that throttling of it slows no other.
    pub fn paced_under(self, prefix: &str) -> Self {
        Self { traffic: self.traffic.under(prefix), ..self }
    }

    pub fn with_priority(self, priority: Priority) -> Self {
        Self { priority, ..self }
    }

    /// Every read first waits for room in the window.
    pub fn through(self, window: Option<Arc<Window>>) -> Self {
        Self { window, ..self }
    }

    /// Only for a store whose objects never change.
    pub fn remembering(self, cache: Option<Arc<RangeCache>>) -> Self {
        Self { cache, ..self }
    }

    /// The error of a range then names it as a [`FailedRead`].
    pub fn naming_failures(self) -> Self {
        Self { names_failures: true, ..self }
    }

    pub fn counted_by(self, counters: Arc<ReadCounters>) -> Self {
        Self { counters, ..self }
    }

    pub fn store(&self) -> &Store {
        &self.store
    }

    pub fn counters(&self) -> &ReadCounters {
        &self.counters
    }

    pub fn totals(&self) -> ReadTotals {
        self.counters.totals()
    }

    /// The bytes in `range`; fewer only if the object ends sooner. An empty range makes no request.
    pub async fn range(
        &self,
        path: &Path,
        range: Range<u64>,
        if_match: Option<&Tag>,
    ) -> Result<Bytes, ReadError> {
        if range.is_empty() {
            return Ok(Bytes::new());
        }
        if let Some(known) = self.cache.as_ref().and_then(|cache| cache.get(path, &range)) {
            return Ok(known);
        }
        let body = match self.range_and_version(path, range.clone(), if_match).await {
            Err(error) if self.names_failures => {
                return Err(FailedRead { path: path.clone(), range }.name_in(error));
            }
            read => read?.bytes,
        };
        if let Some(cache) = &self.cache {
            cache.keep(path, range, &body);
        }
        Ok(body)
    }

    /// As [`Self::range`], but always from the store. The range must not be empty.
    pub async fn range_and_version(
        &self,
        path: &Path,
        range: Range<u64>,
        if_match: Option<&Tag>,
    ) -> Result<Body, ReadError> {
        let (bytes, if_match) = (range.end - range.start, if_match.map(|tag| tag.text().into()));
        self.read(path, GetOptions { range: Some(range.into()), if_match, ..Default::default() }, bytes).await
    }

    /// For a range that proved unsound, so that the next read of it asks the store.
    pub fn forget(&self, path: &Path, range: &Range<u64>) {
        self.cache.iter().for_each(|cache| cache.forget(path, range));
    }

    /// Whether a file that is not empty can be read in exactly this version. [`Self::range`] cannot tell,
    /// since a directory also serves it from a file that has grown.
    pub async fn has_version(&self, path: &Path, tag: &Tag) -> bool {
        let byte = self.range_and_version(path, 0..1, Some(tag)).await;
        byte.is_ok_and(|it| !it.bytes.is_empty() && !tag.has_grown_to(&it.etag))
    }

    pub async fn whole(&self, path: &Path) -> Result<Bytes, ReadError> {
        self.read(path, GetOptions::default(), WHOLE_OBJECT_BYTES_GUESS).await.map(|body| body.bytes)
    }

    pub(crate) async fn read(&self, path: &Path, options: GetOptions, bytes: u64) -> Result<Body, ReadError> {
        let room = OptionFuture::from(self.window.as_ref().map(|window| window.enter(bytes))).await;
        let rank = match self.priority {
            Priority::Vital => Rank::FIRST,
            Priority::Normal => self.counters.begin_read(),
            Priority::Background => Rank::LAST,
        };
        let attempt = |hedge| self.attempt((path, &options, rank), hedge, room.as_ref());
        let of_a_hunt = self.counters.count_under_way();
        let permit = |reason| {
            !self.ranges.as_ref().is_some_and(|it| it.lacks_connections())
                && of_a_hunt.as_ref().is_none_or(|it| it.take_hedge(reason))
        };
        let hedged = || self.hedger.run_if(permit, of_a_hunt.as_ref(), bytes, attempt);
        Ok(persist(self.traffic.reads(self.priority, rank), rank, &self.counters.held, hedged).await?)
    }

    async fn get(&self, (path, options, rank): Request<'_>) -> Result<Reply, Error> {
        if let (Some(ranges), Some(range)) = (&self.ranges, Ranges::plain_range(path, options)) {
            // Boxed, or the type of every caller's future would hold all of the service's.
            return ranges.get(path, range, options.if_match.as_deref(), rank).boxed().await;
        }
        let mut extensions = sent_once();
        extensions.insert(rank);
        self.store.get_opts(path, GetOptions { extensions, ..options.clone() }).await.map(Reply::from)
    }

    async fn attempt(
        &self,
        request: Request<'_>,
        hedge: bool,
        room: Option<&Room<'_>>,
    ) -> Result<Body, Error> {
        self.counters.note_request(hedge);
        let request = std::pin::pin!(self.get(request));
        let reply = match room {
            Some(room) => room.time(request).await,
            None => request.await,
        };
        let mut reply = match reply {
            Err(error) if starts_past_the_end(&error) => return Ok(Body::default()),
            reply => reply?,
        };
        let promised = reply.promised_bytes;
        if reply.is_cold {
            self.counters.note_cold_bytes(promised);
        }
        let body = reply.bytes().await?;
        self.counters.note_bytes(body.len() as u64);
        if body.len() as u64 != promised {
            return Err(Refusal::passing(format!("got {} of {promised} bytes", body.len())).into());
        }
        Ok(Body { bytes: body, etag: reply.etag, id: reply.id })
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::future::{join_all, try_join_all};
    use object_store::ObjectStoreExt;
    use object_store::memory::InMemory;

    use super::*;
    use crate::HedgePolicy;
    use crate::testing::{Faults, FaultyStore};

    #[tokio::test(start_paused = true)]
    async fn errors_are_retried_and_lasting_causes_are_named() {
        let (inner, path) = (Arc::new(InMemory::new()), Path::from("a"));
        let e_tag = inner.put(&path, "0123456789".into()).await.unwrap().e_tag.map(Tag::from);
        let store: Store = Arc::new(FaultyStore::new(inner, 1, Faults { error_rate: 0.2, ..Faults::s3() }));
        let reader = Reader::from(store);
        for _ in 0..100 {
            assert_eq!(reader.range(&path, 2..5, e_tag.as_ref()).await.unwrap(), "234");
        }
        assert!(reader.totals().requests > 100);
        assert_eq!(reader.range(&path, 2..5, Some(&"other".into())).await, Err(ReadError::Changed));
        assert_eq!(reader.whole(&Path::from("b")).await, Err(ReadError::Missing));
    }

    /// So many hunts at once, each of 40 reads and then 20. Gives the milliseconds and the hedges of each.
    async fn hunts(
        (store, hedger): (&Store, &Arc<Hedger>),
        counters: fn() -> Arc<ReadCounters>,
        at_once: usize,
    ) -> Vec<(u128, u64)> {
        let hunt = async |_| {
            let (whole, path, started) = (counters(), Path::from("a"), tokio::time::Instant::now());
            for reads in [40, 20] {
                let reader = Reader::new(store.clone(), hedger.clone(), whole.part());
                try_join_all((0..reads).map(|_| reader.range(&path, 0..1, None))).await.unwrap();
            }
            assert_eq!(whole.totals().bytes, 60);
            (started.elapsed().as_millis(), whole.totals().hedges)
        };
        join_all((0..at_once).map(hunt)).await
    }

    #[tokio::test(start_paused = true)]
    async fn a_hunt_hedges_only_so_much_however_late_the_store_is_and_still_overtakes_a_stall() {
        let inner = Arc::new(InMemory::new());
        inner.put(&"a".into(), "0".into()).await.unwrap();
        let usual =
            Faults { error_rate: 0.01, stall_rate: 0.002, stall: Duration::from_secs(1), ..Faults::s3() };
        let late = Faults { read_latency: 5 * usual.read_latency, ..usual };
        let mut outcomes = Vec::new();
        for counters in [Arc::default, ReadCounters::of_a_hunt] {
            let faulty = FaultyStore::new(inner.clone(), 1, usual);
            let (store, hedger): (Store, _) = (Arc::new(faulty.clone()), Arc::new(HedgePolicy::EAGER.into()));
            let (mut steady, mut in_spells) = (Vec::new(), Vec::new());
            for _ in 0..20 {
                faulty.set_faults(usual);
                for _ in 0..25 {
                    steady.extend(hunts((&store, &hedger), counters, 2).await);
                }
                faulty.set_faults(late);
                in_spells.extend(hunts((&store, &hedger), counters, 2).await);
                faulty.set_faults(usual);
                hunts((&store, &hedger), counters, 10).await;
            }
            outcomes.push([steady, in_spells].map(|all| {
                let (mut waits, mut hedges): (Vec<_>, Vec<_>) = all.into_iter().unzip();
                waits.sort_unstable();
                hedges.sort_unstable();
                let [p50, p99] = [waits.len() / 2, waits.len() * 99 / 100];
                println!("{}; {} ms, {}; {} hedges", waits[p50], waits[p99], hedges[p50], hedges[p99]);
                (waits[p99], hedges[hedges.len() - 1])
            }));
        }
        let [[(free_wait, _), (_, free_hedges)], [(wait, _), (_, hedges)]] = outcomes[..] else {
            unreachable!()
        };
        assert!(hedges <= 20 && free_hedges > 40 && 10 * wait < 12 * free_wait);
    }

    #[tokio::test(start_paused = true)]
    async fn a_hunt_sends_two_hedges_a_round_to_a_store_that_answers_nothing() {
        let inner = Arc::new(InMemory::new());
        inner.put(&"a".into(), "0".into()).await.unwrap();
        let slow = Faults { stall_rate: 1.0, stall: Duration::from_secs(2), ..Faults::default() };
        let store: Store = Arc::new(FaultyStore::new(inner, 1, slow));
        let hedger = Arc::new(HedgePolicy::EAGER.into());
        assert!(hunts((&store, &hedger), ReadCounters::of_a_hunt, 1).await[0].1 <= 4);
    }

    #[tokio::test(start_paused = true)]
    async fn the_last_reads_of_a_large_hunt_are_sent_twice_unless_the_store_is_quick() {
        let (inner, path) = (Arc::new(InMemory::new()), Path::from("a"));
        inner.put(&path, "0".into()).await.unwrap();
        // The mean milliseconds and hedges of hunts of 80 chains of three reads.
        let mean_of = async |counters: fn() -> Arc<ReadCounters>, faults| {
            let store: Store = Arc::new(FaultyStore::new(inner.clone(), 1, faults));
            let (hedger, started) =
                (Arc::new(Hedger::from(HedgePolicy::IN_BURSTS)), tokio::time::Instant::now());
            let mut hedges = 0;
            for _ in 0..40 {
                let reader = Reader::new(store.clone(), hedger.clone(), counters());
                let chain = async |steps| {
                    for _ in 0..steps {
                        reader.range(&path, 0..1, None).await.unwrap();
                    }
                };
                join_all([3; 80].map(chain)).await;
                hedges += reader.totals().hedges;
            }
            (started.elapsed().as_millis() / 40, hedges / 40)
        };
        let (unhurried, _) = mean_of(Arc::default, Faults::s3()).await;
        let (wait, hedges) = mean_of(ReadCounters::of_a_hunt, Faults::s3()).await;
        assert!(
            100 * wait < 95 * unhurried && hedges <= 240 / 12,
            "{wait} ms against {unhurried}, {hedges} hedges"
        );
        let quick = Faults { read_latency: Duration::from_micros(100), ..Faults::default() };
        assert_eq!(mean_of(ReadCounters::of_a_hunt, quick).await.1, 0);
    }

    #[tokio::test]
    async fn a_cache_saves_the_requests_for_small_ranges_only() {
        let (store, path): (Store, _) = (Arc::new(InMemory::new()), Path::from("a"));
        let bytes = Bytes::from_iter((0..200_000u32).map(|n| (n % 251) as u8));
        store.put(&path, bytes.clone().into()).await.unwrap();
        let reader = Reader::from(store).remembering(Some(Arc::new(RangeCache::new(16 << 20))));
        for (range, requests) in [(5..9, 1), (5..9, 1), (5..10, 2), (0..100_000, 3), (0..100_000, 4)] {
            let read = reader.range(&path, range.start as u64..range.end as u64, None).await;
            assert_eq!((read, reader.totals().requests), (Ok(bytes.slice(range)), requests));
        }
    }
}
