//! Leaves a core to each thread of a large hunt that has work.
//!
//! Niceness does not: with no core idle, Linux wakes two of a hunt's threads on one while indexing has the next, and a hunt
//! waits for its slowest thread. There is no lock, which a hunt would have to share with nicer threads.
//! journal/large-hunts.md has the figures.

use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

/// A hunt's thread rests for less between two replies, and should find its core idle again.
const PAUSE_MICROS: u64 = 1_000;
/// For each core. It is about what two of the largest hunts keep a node busy for.
const MOST_CREDIT_MICROS: u64 = 500_000;

/// How many of a node's threads of large hunts have work.
#[derive(Default)]
pub struct Hunters(AtomicUsize);

/// Counts one thread until dropped.
pub struct Hunter(Arc<Hunters>);

/// One pool's threads. Each pool counts its own, or a backfill could take the cores that are left.
pub(crate) struct Indexers {
    hunters: Arc<Hunters>,
    cores: usize,
    computing: AtomicUsize,
    /// They pause only for as long as they have computed with no hunter at work. So endless hunts get no more than their
    /// niceness gives them.
    credit_micros: AtomicU64,
}

/// Counts one thread until dropped.
pub(crate) struct Computing<'a> {
    indexers: &'a Indexers,
    /// Its last pause, which earns nothing.
    since: Cell<Instant>,
}

impl Hunters {
    pub fn enter(self: &Arc<Self>) -> Hunter {
        self.0.fetch_add(1, Relaxed);
        Hunter(self.clone())
    }

    fn at_work(&self) -> usize {
        self.0.load(Relaxed)
    }
}

impl Drop for Hunter {
    fn drop(&mut self) {
        self.0.0.fetch_sub(1, Relaxed);
    }
}

impl Indexers {
    pub fn new(hunters: Arc<Hunters>, cores: usize) -> Self {
        Self { hunters, cores, computing: 0.into(), credit_micros: 0.into() }
    }

    pub fn enter(&self) -> Computing<'_> {
        self.computing.fetch_add(1, Relaxed);
        Computing { indexers: self, since: Instant::now().into() }
    }

    /// If true, the caller no longer counts as computing.
    fn begin_pause(&self) -> bool {
        let hunters = self.hunters.at_work();
        let one_too_many = |threads: usize| (hunters + threads > self.cores).then(|| threads - 1);
        let is_due = hunters > 0
            && self.credit_micros.load(Relaxed) > 0
            && self.computing.fetch_update(Relaxed, Relaxed, one_too_many).is_ok();
        if is_due {
            self.change_credit(|credit| credit.saturating_sub(PAUSE_MICROS));
        }
        is_due
    }

    /// Whether a hunter is at work just now stands for all that time.
    fn has_computed_for(&self, time: Duration) {
        if self.hunters.at_work() == 0 {
            let most = MOST_CREDIT_MICROS * self.cores as u64;
            self.change_credit(|credit| most.min(credit + time.as_micros() as u64));
        }
    }

    fn change_credit(&self, change: impl Fn(u64) -> u64) {
        _ = self.credit_micros.fetch_update(Relaxed, Relaxed, |credit| Some(change(credit)));
    }
}

impl Computing<'_> {
    /// Blocks while a hunt needs this thread's core.
    pub fn give_way(&self) {
        while self.indexers.begin_pause() {
            std::thread::sleep(Duration::from_micros(PAUSE_MICROS));
            self.indexers.computing.fetch_add(1, Relaxed);
            self.since.set(Instant::now());
        }
    }
}

impl Drop for Computing<'_> {
    fn drop(&mut self) {
        self.indexers.computing.fetch_sub(1, Relaxed);
        self.indexers.has_computed_for(self.since.get().elapsed());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn four_cores_that_have_indexed() -> Indexers {
        let indexers = Indexers::new(Arc::default(), 4);
        indexers.has_computed_for(Duration::from_millis(10));
        indexers
    }

    #[test]
    fn only_as_many_threads_pause_as_hunters_lack_a_core() {
        for (threads, hunters, paused) in [(5, 0, 0), (2, 2, 0), (4, 1, 1), (3, 3, 2), (4, 4, 4)] {
            let indexers = four_cores_that_have_indexed();
            let _hunters = Vec::from_iter((0..hunters).map(|_| indexers.hunters.enter()));
            indexers.computing.store(threads, Relaxed);
            assert_eq!((0..threads).filter(|_| indexers.begin_pause()).count(), paused);
        }
    }

    #[test]
    fn endless_hunts_hold_indexing_up_once() {
        let indexers = four_cores_that_have_indexed();
        let endless = [(); 4].map(|()| indexers.hunters.enter());
        let (started, thread) = (Instant::now(), indexers.enter());
        thread.give_way();
        assert!(started.elapsed() >= Duration::from_millis(10));
        indexers.has_computed_for(Duration::from_secs(60));
        assert!(!indexers.begin_pause());
        drop((thread, endless));
        indexers.has_computed_for(Duration::from_secs(60));
        assert_eq!((indexers.credit_micros.into_inner(), indexers.computing.into_inner()), (2_000_000, 0));
    }
}
