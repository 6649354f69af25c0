//! What a process has learnt of a store, and the way through it that every read and upload takes.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use object_store::{Error, Extensions, ObjectStore};
use parking_lot::{Mutex, RwLock};

use crate::gate::{Reply, Temper};
use crate::pace::{Pacer, Prefix};
use crate::queue::Rank;
use crate::refusals::Refusals;
use crate::s3::{Pools, Ranges, Refusal, RefusalKind};
use crate::writer::UploadHedgers;
use crate::{Again, Priority, Retry, Store};

/// By the store's address, which its weak handle keeps from being used again.
static OF_STORES: RwLock<BTreeMap<usize, Known>> = RwLock::new(BTreeMap::new());

struct Known {
    store: Weak<dyn ObjectStore>,
    traffic: Arc<Traffic>,
    ranges: Weak<Ranges>,
}

/// All stores of one bucket share all of it but the prefix.
#[derive(Clone, Default)]
pub(crate) struct Traffic {
    pacers: Option<Arc<Pacers>>,
    pub uploads: Arc<UploadHedgers>,
    prefix: Prefix,
}

/// S3 limits reads and writes apart.
struct Pacers {
    small_hunts: Pacer,
    reads: Pacer,
    background_reads: Pacer,
    writes: Pacer,
}

/// Its clones are the requests that throttling now holds up.
pub(crate) type Held = Arc<()>;

/// Marks a request that the S3 client must not send again by itself.
#[derive(Clone)]
pub(crate) struct SentOnce;

/// For the options of a request whose caller runs a [`Retry`] of its own.
pub fn sent_once() -> Extensions {
    let mut extensions = Extensions::new();
    extensions.insert(SentOnce);
    extensions
}

fn address(store: &Store) -> usize {
    Arc::as_ptr(store).addr()
}

/// Only a store that was opened on S3 has them, and not one that wraps it.
pub(crate) fn ranges_of(store: &Store) -> Option<Arc<Ranges>> {
    OF_STORES.read().get(&address(store))?.ranges.upgrade()
}

/// Call it before the store's first request.
pub fn share_connections(store: &Store, pools: &Arc<Pools>) {
    ranges_of(store).inspect(|ranges| ranges.share(pools));
}

impl Traffic {
    pub fn of_a_bucket() -> Self {
        let [small_hunts, reads, background_reads, writes] =
            [Temper::SMALL_HUNTS, Temper::NORMAL, Temper::BACKGROUND, Temper::NORMAL].map(Pacer::new);
        Self {
            pacers: Some(Pacers { small_hunts, reads, background_reads, writes }.into()),
            ..Self::default()
        }
    }

    pub fn under(&self, prefix: &str) -> Arc<Self> {
        Arc::new(Self { prefix: Prefix::of(prefix), ..self.clone() })
    }

    pub fn of(store: &Store) -> Arc<Self> {
        let known = OF_STORES.read().get(&address(store)).map(|known| known.traffic.clone());
        known.unwrap_or_else(|| Arc::<Self>::default().attach(store))
    }

    pub fn attach(self: Arc<Self>, store: &Store) -> Arc<Self> {
        self.attach_with(store, Weak::new())
    }

    pub fn attach_with(self: Arc<Self>, store: &Store, ranges: Weak<Ranges>) -> Arc<Self> {
        let mut all = OF_STORES.write();
        all.retain(|_, known| known.store.strong_count() > 0);
        let known = Known { store: Arc::downgrade(store), traffic: self, ranges };
        all.entry(address(store)).or_insert(known).traffic.clone()
    }

    pub fn reads(&self, priority: Priority, rank: Rank) -> Option<(&Pacer, Prefix)> {
        let pacers = self.pacers.as_ref()?;
        let pacer = match priority {
            Priority::Vital => return None,
            Priority::Normal if rank <= Rank::SMALL_HUNTS => &pacers.small_hunts,
            Priority::Normal => &pacers.reads,
            Priority::Background => &pacers.background_reads,
        };
        Some((pacer, self.prefix))
    }

    pub fn writes(&self) -> Option<(&Pacer, Prefix)> {
        Some((&self.pacers.as_ref()?.writes, self.prefix))
    }
}

/// Sends each try in its turn. Being throttled uses up no tries while the bucket answers anything at all, unless it
/// answers all but this.
pub(crate) async fn persist<T, F: Future<Output = Result<T, Error>>>(
    pacer: Option<(&Pacer, Prefix)>,
    rank: Rank,
    held: &Held,
    attempt: impl Fn() -> F,
) -> Result<T, Error> {
    let refusals = Mutex::new(Refusals::default());
    let in_turn = || async {
        let Some((pacer, prefix)) = pacer else { return attempt().await };
        let waiting = held.clone();
        let turn = pacer
            .turn(prefix, rank)
            .await
            .ok_or_else(|| Refusal::passing("the bucket has stopped answering"))?;
        drop(waiting);
        let result = attempt().await;
        let reply = match result.as_ref().err().map(RefusalKind::of) {
            Some(RefusalKind::Throttled) => Reply::Throttled,
            Some(RefusalKind::Busy) => Reply::Busy,
            Some(RefusalKind::Passing) => Reply::Failed,
            _ => Reply::Answered,
        };
        turn.end(reply, &mut refusals.lock());
        result
    };
    let mut throttled = None;
    let judge = |error: &Error| match RefusalKind::of(error) {
        RefusalKind::Throttled | RefusalKind::Busy if refusals.lock().are_no_chance() => Again::No,
        RefusalKind::Throttled | RefusalKind::Busy if pacer.is_some_and(|(pacer, _)| !pacer.is_down()) => {
            throttled.get_or_insert_with(|| held.clone());
            Again::Regardless
        }
        kind => kind.may_pass().into(),
    };
    Retry::BRIEFLY.run(in_turn, judge).await
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
    use std::time::Duration;

    use futures::future::join_all;
    use futures::{FutureExt, StreamExt, stream};
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};
    use tokio::time::{Instant, sleep, timeout};

    use super::*;
    use crate::ReadCounters;

    /// Allows `limit` requests a second, by default with a tenth of a second's burst.
    struct Bucket {
        limit: f64,
        stray_refusals: f64,
        refusal: RefusalKind,
        burst_seconds: f64,
        state: Mutex<(Instant, u32, StdRng)>,
        admitted: AtomicU32,
    }

    impl Bucket {
        fn new(limit: f64) -> Self {
            let state = Mutex::new((Instant::now(), 0, StdRng::seed_from_u64(1)));
            let admitted = AtomicU32::new(0);
            Self {
                limit,
                stray_refusals: 0.0,
                refusal: RefusalKind::Throttled,
                burst_seconds: 0.1,
                state,
                admitted,
            }
        }

        async fn serve(&self) -> Result<(), Error> {
            let (admitted, millis) = {
                let ((paid_at, requests, random), now) = (&mut *self.state.lock(), Instant::now());
                *requests += 1;
                // By chance, or whoever is polled first in each simulated millisecond would get all.
                let owed = paid_at.saturating_duration_since(now).as_secs_f64();
                let admitted = owed < random.random_range(0.05..0.15) + (self.burst_seconds - 0.1)
                    && !random.random_bool(self.stray_refusals);
                if admitted {
                    self.admitted.fetch_add(1, Relaxed);
                    *paid_at = now.max(*paid_at) + Duration::from_secs_f64(1.0 / self.limit);
                }
                (admitted, random.random_range(15..50))
            };
            sleep(Duration::from_millis(millis)).await;
            admitted.then_some(()).ok_or_else(|| Refusal::new(self.refusal, "503").into())
        }

        async fn read_one(
            &self,
            traffic: &Traffic,
            priority: Priority,
            rank: Rank,
            held: &Held,
        ) -> Result<(), Error> {
            persist(traffic.reads(priority, rank), rank, held, || self.serve()).await
        }

        /// One process's reads, 64 at a time. Gives how many failed.
        async fn read(&self, priority: Priority, reads: usize) -> usize {
            let (traffic, held) = (Traffic::of_a_bucket(), Held::default());
            let read = |_| self.read_one(&traffic, priority, Rank::OUTSIDE_HUNTS, &held);
            let results = stream::iter(0..reads).map(read).buffer_unordered(64);
            results.filter(|result| std::future::ready(result.is_err())).count().await
        }

        /// Gives the seconds that they took, 256 at a time.
        async fn time(&self, traffic: &Traffic, counters: &ReadCounters, reads: usize) -> f64 {
            let started = Instant::now();
            let read = |_| self.read_one(traffic, Priority::Normal, counters.begin_read(), &counters.held);
            stream::iter(0..reads).map(read).buffer_unordered(256).map(Result::unwrap).count().await;
            started.elapsed().as_secs_f64()
        }
    }

    #[tokio::test(start_paused = true)]
    async fn any_number_of_processes_use_the_limit_with_no_failure_and_few_more_requests() {
        for (processes, reads, limit) in [
            (1, 600, 20),
            (1, 4_000, 500),
            (3, 600, 100),
            (10, 1_000, 500),
            (1, 8_000, 900),
            (100, 400, 5_500),
        ] {
            let (bucket, started) = (Bucket::new(limit.into()), Instant::now());
            let failed = join_all((0..processes).map(|_| bucket.read(Priority::Normal, reads))).await;
            let needed = (processes * reads) as f64;
            let requests = f64::from(bucket.state.lock().1) / needed;
            let time = started.elapsed().as_secs_f64() / (needed / f64::from(limit));
            println!(
                "{processes} processes, limit {limit}: {requests:.2} times the requests, {time:.2} the time"
            );
            assert!(failed.iter().all(|&failed| failed == 0) && requests < 1.5 && time < 2.0);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_bucket_that_does_not_throttle_soon_gets_any_rate() {
        for (reads, millis) in [(64, 51), (1_000, 250), (20_000, 600)] {
            let bucket = Bucket::new(1e9);
            let (traffic, held, started) = (Traffic::of_a_bucket(), Held::default(), Instant::now());
            join_all(
                (0..reads).map(|_| bucket.read_one(&traffic, Priority::Normal, Rank::OUTSIDE_HUNTS, &held)),
            )
            .await;
            println!("{reads} reads at once take {:?}", started.elapsed());
            assert!(started.elapsed() < Duration::from_millis(millis));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_bucket_that_has_been_answering_gets_a_burst_at_once() {
        let (bucket, traffic, held) = (Bucket::new(1e9), Traffic::of_a_bucket(), Held::default());
        let burst = async || {
            let started = Instant::now();
            join_all(
                (0..1_000).map(|_| bucket.read_one(&traffic, Priority::Normal, Rank::OUTSIDE_HUNTS, &held)),
            )
            .await;
            started.elapsed().as_millis()
        };
        let first = burst().await;
        sleep(Duration::from_secs(60)).await;
        assert!(first > 100 && burst().await <= 50);
    }

    #[tokio::test(start_paused = true)]
    async fn background_work_in_other_processes_gives_way() {
        let hunts_beside = async |priority| {
            let bucket = Bucket::new(2_000.0);
            let scans = join_all((0..16).map(|_| bucket.read(priority, usize::MAX)));
            let hunts = async {
                sleep(Duration::from_secs(5)).await;
                let started = Instant::now();
                join_all((0..2).map(|_| bucket.read(Priority::Normal, 3_000))).await;
                started.elapsed().as_secs_f64()
            };
            tokio::select! { biased; _ = scans => unreachable!(), seconds = hunts => seconds }
        };
        let (first, level) = (hunts_beside(Priority::Background).await, hunts_beside(Priority::Normal).await);
        println!("3 s of hunts take {first:.1} s beside background work, and {level:.1} s beside equals");
        assert!(first < 6.0 && level > 3.0 * first);
    }

    /// The median and the longest of 40 hunts of 20 reads, with perhaps an endless one in each process. And the share of the limit that was used.
    async fn small_hunts(
        bucket: Bucket,
        processes: usize,
        large: usize,
        counters: fn() -> Arc<ReadCounters>,
    ) -> [f64; 3] {
        let all = Vec::from_iter((0..processes).map(|_| Traffic::of_a_bucket()));
        let large = join_all(all.iter().map(async |traffic| bucket.time(traffic, &counters(), large).await));
        let small = async {
            let (mut waits, started) = (Vec::new(), Instant::now());
            for nth in 0..40 {
                sleep(Duration::from_millis(if nth == 0 { 3_000 } else { 700 })).await;
                waits.push(bucket.time(&all[nth % processes], &counters(), 20).await);
            }
            waits.sort_by(f64::total_cmp);
            [
                waits[20],
                waits[39],
                f64::from(bucket.admitted.load(Relaxed)) / started.elapsed().as_secs_f64() / bucket.limit,
            ]
        };
        tokio::select! { biased; _ = large.then(|_| std::future::pending::<()>()) => unreachable!(), waits = small => waits }
    }

    #[tokio::test(start_paused = true)]
    async fn a_small_hunt_goes_before_a_large_one() {
        for (processes, limit, burst_seconds) in
            [(1, 100.0, 1.0), (1, 100.0, 0.1), (1, 500.0, 1.0), (4, 2_000.0, 1.0), (12, 5_500.0, 1.0)]
        {
            let bucket = || Bucket { burst_seconds, ..Bucket::new(limit) };
            let alone = small_hunts(bucket(), processes, 0, ReadCounters::of_a_hunt).await;
            let in_order = small_hunts(bucket(), processes, usize::MAX, Arc::default).await;
            let ranked = small_hunts(bucket(), processes, usize::MAX, ReadCounters::of_a_hunt).await;
            println!(
                "{processes} at {limit}, burst {burst_seconds}: alone {alone:.2?}, in order {in_order:.2?}, ranked {ranked:.2?}"
            );
            // At 100 a second, its reads take a fifth of a second of the whole limit.
            assert!(ranked[0] <= 2.0 * alone[0].max(20.0 / limit) && ranked[1] < 2.0 && ranked[2] > 0.8);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn the_first_reads_of_a_large_hunt_do_not_slow_the_next_small_one() {
        let mut waits = Vec::new();
        for seed in 0..30 {
            let (bucket, traffic) =
                (Bucket { burst_seconds: 1.0, ..Bucket::new(100.0) }, Traffic::of_a_bucket());
            bucket.state.lock().2 = StdRng::seed_from_u64(seed);
            let (large, small) = (ReadCounters::of_a_hunt(), ReadCounters::of_a_hunt());
            let small =
                sleep(Duration::from_millis(1_000 + 100 * seed)).then(|()| bucket.time(&traffic, &small, 20));
            waits.push(tokio::join!(bucket.time(&traffic, &large, 700), small).1);
        }
        waits.sort_by(f64::total_cmp);
        println!("a small hunt takes {:.2} s, and at most {:.2}", waits[15], waits[29]);
        assert!(waits[15] < 0.6 && waits[29] < 1.5);
    }

    #[tokio::test(start_paused = true)]
    async fn a_burst_of_small_hunts_takes_few_more_requests() {
        for (processes, limit) in [(1, 200.0), (3, 300.0)] {
            let mut requests = Vec::new();
            for counters in [Arc::default, ReadCounters::of_a_hunt] {
                let bucket = Bucket { burst_seconds: 1.0, ..Bucket::new(limit) };
                let all = Vec::from_iter((0..processes).map(|_| Traffic::of_a_bucket()));
                join_all((0..40).map(async |nth| bucket.time(&all[nth % processes], &counters(), 40).await))
                    .await;
                requests.push(f64::from(bucket.state.lock().1) / 1_600.0);
            }
            println!("{processes} at {limit}: {requests:.2?} times the requests");
            assert!(requests[1] < 1.5);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn endless_small_hunts_starve_neither_a_large_one_nor_indexing() {
        let (bucket, traffic) = (Bucket::new(500.0), Traffic::of_a_bucket());
        let small = stream::repeat(()).for_each_concurrent(20, async |()| {
            bucket.time(&traffic, &ReadCounters::of_a_hunt(), 20).await;
        });
        let (large, indexing) = (ReadCounters::of_a_hunt(), ReadCounters::default());
        let others = join_all([&*large, &indexing].map(|counters| bucket.time(&traffic, counters, 2_000)));
        let seconds = tokio::select! { biased; () = small => unreachable!(), seconds = others => seconds };
        println!("4,000 reads that need 8 s take {seconds:.1?} s");
        assert!(seconds.iter().all(|it| *it < 8.0 * 6.0));
    }

    #[tokio::test(start_paused = true)]
    async fn stray_refusals_cost_little_and_a_bucket_that_only_refuses_is_given_up() {
        for priority in [Priority::Normal, Priority::Background] {
            let bucket = Bucket { stray_refusals: 0.025, ..Bucket::new(1e9) };
            assert_eq!(timeout(Duration::from_secs(5), bucket.read(priority, 5_000)).await, Ok(0));
            let bucket = Bucket { stray_refusals: 1.0, ..Bucket::new(1e9) };
            assert_eq!(timeout(Duration::from_secs(30), bucket.read(priority, 64)).await, Ok(64));
            assert!(bucket.state.lock().1 < 250, "{}", bucket.state.lock().1);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn reads_of_an_object_that_is_always_refused_end_and_do_not_slow_the_others() {
        for (refusal, reads) in
            [RefusalKind::Throttled, RefusalKind::Busy].into_iter().flat_map(|it| [(it, 1), (it, 30)])
        {
            let (sound, bad) =
                (Bucket::new(1e9), Bucket { stray_refusals: 1.0, refusal, ..Bucket::new(1e9) });
            let (traffic, held) = (Traffic::of_a_bucket(), Held::default());
            let read =
                |bucket| Bucket::read_one(bucket, &traffic, Priority::Normal, Rank::OUTSIDE_HUNTS, &held);
            let others = async {
                loop {
                    read(&sound).await.unwrap();
                    sleep(Duration::from_millis(100)).await;
                }
            };
            let bad_reads = timeout(Duration::from_secs(60), join_all((0..reads).map(|_| read(&bad))));
            let ended = tokio::select! { ended = bad_reads => ended, () = others => unreachable!() };
            assert!(
                ended.is_ok_and(|all| all.iter().all(Result::is_err)),
                "{refusal:?}, {reads}: {:?}",
                sound.admitted
            );
            assert!(sound.admitted.load(Relaxed) > 100, "{refusal:?}, {reads}: {:?}", sound.admitted);
        }
    }

    /// The longest that a burst of reads of a sound prefix takes, each second from `from` on. Each other prefix gets a new
    /// object a second, and one in so many of those is always refused.
    async fn beside_refused_prefixes(prefixes: usize, one_in: usize, burst: usize, from: u64) -> Duration {
        let (sound, bad) = (Bucket::new(1e9), Bucket { stray_refusals: 1.0, ..Bucket::new(1e9) });
        let (traffic, held) = (Traffic::of_a_bucket(), Held::default());
        let read = async |bucket: &Bucket, prefix: &str| {
            bucket.read_one(&traffic.under(prefix), Priority::Normal, Rank::OUTSIDE_HUNTS, &held).await
        };
        let refused = join_all((0..60 * prefixes).map(async |nth| {
            let second = nth / prefixes;
            sleep(Duration::from_secs(second as u64)).await;
            read(if second.is_multiple_of(one_in) { &bad } else { &sound }, &format!("bad{}", nth % prefixes))
                .await
        }));
        // Whoever starts late has been refused along with the others at first.
        let at_first = timeout(Duration::from_millis(from * 10), read(&bad, "sound"));
        let waits = join_all((from..60).map(async |second| {
            sleep(Duration::from_secs(second)).await;
            let started = Instant::now();
            join_all((0..burst).map(|_| read(&sound, "sound").map(Result::unwrap))).await;
            started.elapsed()
        }));
        let longest = async { tokio::join!(at_first, waits).1.into_iter().max().unwrap() };
        tokio::select! { biased; () = refused.then(|_| std::future::pending()) => unreachable!(), it = longest => it }
    }

    #[tokio::test(start_paused = true)]
    async fn prefixes_that_are_refused_do_not_slow_a_sound_one() {
        let mut longest = Duration::ZERO;
        for case @ (prefixes, one_in, burst, from) in
            [(1, 1, 1, 0), (1, 5, 20, 0), (2, 1, 20, 0), (20, 1, 20, 0), (20, 5, 300, 0), (2, 1, 20, 8)]
        {
            let wait = beside_refused_prefixes(prefixes, one_in, burst, from).await;
            println!("{case:?}: {wait:?}");
            longest = longest.max(wait);
        }
        assert!(longest < Duration::from_millis(500));
    }

    #[tokio::test(start_paused = true)]
    async fn any_number_of_prefixes_share_the_limit_of_their_bucket() {
        let mut worst = [0.0_f64; 2];
        for priority in [Priority::Normal, Priority::Background] {
            for (prefixes, reads, limit) in
                [(2, 600, 20), (10, 4_000, 500), (100, 1_000, 20), (100, 4_000, 500), (1_000, 4_000, 100)]
            {
                // Prefixes in turn, and one after the other.
                for run in [1, reads / prefixes] {
                    let (bucket, started) = (Bucket::new(limit.into()), Instant::now());
                    let (traffic, held) = (Traffic::of_a_bucket(), Held::default());
                    let read = async |nth: u32| {
                        let traffic = traffic.under(&(nth / run % prefixes).to_string());
                        bucket.read_one(&traffic, priority, Rank::OUTSIDE_HUNTS, &held).await.unwrap();
                    };
                    stream::iter(0..reads).for_each_concurrent(64, read).await;
                    let requests = f64::from(bucket.state.lock().1) / f64::from(reads);
                    let time = started.elapsed().as_secs_f64() * f64::from(limit) / f64::from(reads);
                    println!(
                        "{priority:?}, {prefixes} by {run} at {limit}: {requests:.2} times the requests, {time:.2} the time"
                    );
                    worst = [worst[0].max(requests), worst[1].max(time)];
                }
            }
        }
        assert!(worst[0] < 1.5 && worst[1] < 2.0);
    }

    #[tokio::test(start_paused = true)]
    async fn refusals_that_do_not_blame_the_rate_slow_a_process_only_so_far() {
        for (stray_refusals, limit, seconds) in [(0.35, 1e9, 15), (0.6, 1e9, 30), (0.0, 20.0, 40)] {
            let bucket = Bucket { stray_refusals, refusal: RefusalKind::Busy, ..Bucket::new(limit) };
            assert_eq!(
                timeout(Duration::from_secs(seconds), bucket.read(Priority::Normal, 400)).await,
                Ok(0)
            );
        }
    }

    #[tokio::test(start_paused = true)]
    async fn reads_that_nobody_polls_hold_up_no_other() {
        let (bucket, traffic, held) = (Bucket::new(1e9), Traffic::of_a_bucket(), Held::default());
        let read = || bucket.read_one(&traffic, Priority::Normal, Rank::OUTSIDE_HUNTS, &held).boxed();
        let mut neglected = Vec::from_iter((0..1_000).map(|_| read()));
        assert!(neglected.iter_mut().all(|read| read.now_or_never().is_none()));
        assert!(Arc::strong_count(&held) > 1);
        timeout(Duration::from_secs(2), read()).await.unwrap().unwrap();
        drop(neglected);
        assert_eq!(Arc::strong_count(&held), 1);
    }
}
