//! Which filters a keeper builds and holds, as policy with no I/O.
//!
//! Hunts pay for filters: each segment asked about earns the cost of one probe, and building spends it. So filters never
//! cost more than probing would have, and a backfill that nobody searches builds none. Every filter saves a hunt the same
//! one request, so the smallest come first.

use std::collections::{BTreeMap, btree_map};
use std::sync::Arc;
use std::time::Duration;

use spoor_model::{SegmentId, SegmentMeta};
use spoor_segment::FilterSize;
use tokio::time::Instant;

/// Reading and adding this much of keys takes about a millisecond.
const READ_BYTES_PER_PROBE: u64 = 256 << 10;
/// This bounds a keeper at 256 MB a second, or its one thread, however many hunts there are. Four such keep up with
/// 3.5 GB of logs a second, and with what is merged of them.
const EARNINGS_PER_SECOND_MAX: f64 = 1024.0;
/// Enough for the largest filter, or to stand in for another keeper. It is all that is spent in vain once hunts stop.
const CREDIT_MAX: f64 = 1024.0;
/// Hunts wait for the quick ones however slow the store is, so those must not queue.
const BUILDS_AT_ONCE: usize = 256;
const LONG_BUILDS_AT_ONCE: usize = 32;
/// Building such a filter takes about as long as a probe, so hunts wait for it.
const QUICK_READ_BYTES: u64 = 2 << 20;
/// For each such share of a build. One that takes this much longer than the builds before it may hang.
pub const QUICK_BUILD: Duration = Duration::from_millis(250);
/// Behind a narrow link builds keep ending too, and only asking another keeper tells that from a slow store.
pub const SLOWEST_BUILD: Duration = Duration::from_millis(600);
/// Hunts that began just before a merge still ask about its inputs.
const LINGER: Duration = Duration::from_secs(1);
/// A segment may never be committed. The filter of one that takes longer is built again.
const UNCOMMITTED_MAX: Duration = Duration::from_secs(60);

enum State<F> {
    Wanted,
    Building {
        since: Instant,
        /// Or when a build that began no later last ended.
        moved: Instant,
    },
    Built(F),
    /// It could not be read, or had to make room. Either would happen again.
    GivenUp,
}

struct Entry<F> {
    meta: Arc<SegmentMeta>,
    size: FilterSize,
    state: State<F>,
    /// Set once it is no longer this keeper's.
    expires: Option<Instant>,
}

pub struct Stock<F> {
    entries: BTreeMap<SegmentId, Entry<F>>,
    budget: u64,
    /// In probes.
    credit: f64,
    asked_at: Instant,
    /// With those whose entries have gone.
    builds: usize,
    started: Vec<Arc<SegmentMeta>>,
    last_built: Instant,
}

impl<F> Stock<F> {
    pub fn new(budget: u64, now: Instant) -> Self {
        let (entries, started) = Default::default();
        Self { entries, budget, credit: 0.0, asked_at: now, builds: 0, started, last_built: now }
    }

    pub fn asked_at(&self) -> Instant {
        self.asked_at
    }

    pub fn asked_about(&mut self, segments: usize, now: Instant) {
        let most = (now - std::mem::replace(&mut self.asked_at, now)).as_secs_f64() * EARNINGS_PER_SECOND_MAX;
        self.credit = (self.credit + most.min(segments as f64)).min(CREDIT_MAX);
    }

    pub fn filter(&self, id: SegmentId) -> Option<&F> {
        if let State::Built(filter) = &self.entries.get(&id)?.state { Some(filter) } else { None }
    }

    pub fn is_awaited(&self, id: SegmentId) -> bool {
        self.entries.get(&id).is_some_and(|it| it.is_quick() && matches!(it.state, State::Building { .. }))
    }

    /// From when its build counts as hung. In a store that is slow for all that is later, since those before it keep ending.
    pub fn overdue_at(&self, id: SegmentId) -> Option<Instant> {
        self.entries.get(&id)?.overdue_at()
    }

    /// From when all its reads do, unless a filter is built before.
    pub fn stuck_at(&self) -> Option<Instant> {
        Some(self.entries.values().filter_map(Entry::overdue_at).min()?.max(self.last_built + QUICK_BUILD))
    }

    pub fn memory_bytes(&self) -> u64 {
        self.entries.values().filter(|it| it.takes_memory()).map(|it| it.size.memory_bytes).sum()
    }

    /// `segments` are all that this keeper should have a filter of.
    pub fn follow<'a>(
        &mut self,
        segments: impl IntoIterator<Item = &'a Arc<SegmentMeta>>,
        size_of: impl Fn(&SegmentMeta) -> Option<FilterSize>,
        now: Instant,
    ) {
        self.entries.values_mut().for_each(|entry| _ = entry.expires.get_or_insert(now + LINGER));
        for meta in segments {
            self.entry(meta, &size_of, now).into_iter().for_each(|entry| entry.expires = None);
        }
        self.entries.retain(|_, entry| entry.expires.is_none_or(|at| now < at && entry.takes_memory()));
    }

    /// Segments that it has not heard of yet, or whose keeper is out. They stay for as long as hunts ask about them.
    pub fn introduce(
        &mut self,
        segments: &[Arc<SegmentMeta>],
        size_of: impl Fn(&SegmentMeta) -> Option<FilterSize>,
        now: Instant,
    ) {
        for meta in segments {
            if let Some(expires) = self.entry(meta, &size_of, now).and_then(|entry| entry.expires.as_mut()) {
                *expires = now + LINGER;
            }
        }
    }

    fn entry(
        &mut self,
        meta: &Arc<SegmentMeta>,
        size_of: impl Fn(&SegmentMeta) -> Option<FilterSize>,
        now: Instant,
    ) -> Option<&mut Entry<F>> {
        Some(match self.entries.entry(meta.id) {
            btree_map::Entry::Occupied(known) => known.into_mut(),
            btree_map::Entry::Vacant(new) => new.insert(Entry {
                meta: meta.clone(),
                size: size_of(meta)?,
                state: State::Wanted,
                expires: Some(now + LINGER),
            }),
        })
    }

    /// Decides which filters to build now. Larger ones are dropped to make room for them.
    pub fn start_due(&mut self, now: Instant) {
        let mut by_size =
            Vec::from_iter(self.entries.values_mut().filter(|it| !matches!(it.state, State::GivenUp)));
        by_size.sort_by_key(|entry| (entry.expires.is_some(), entry.size));
        let mut bytes = 0;
        for entry in by_size {
            let fits = bytes + entry.size.memory_bytes <= self.budget;
            let cost = 1.0 + entry.size.read_bytes as f64 / READ_BYTES_PER_PROBE as f64;
            if matches!(entry.state, State::Wanted)
                && fits
                && cost <= self.credit
                && self.builds < if entry.is_quick() { BUILDS_AT_ONCE } else { LONG_BUILDS_AT_ONCE }
            {
                (entry.state, self.credit) = (State::Building { since: now, moved: now }, self.credit - cost);
                self.builds += 1;
                self.started.push(entry.meta.clone());
            } else if entry.takes_memory() && !fits {
                entry.state = State::GivenUp;
            }
            if entry.takes_memory() {
                bytes += entry.size.memory_bytes;
            }
        }
    }

    /// One that this node is about to commit. It takes no read, so hunts need not pay. False if there is no room for it.
    pub fn start_written(&mut self, meta: Arc<SegmentMeta>, size: FilterSize, now: Instant) -> bool {
        let has_room = self.memory_bytes() + size.memory_bytes <= self.budget && self.builds < BUILDS_AT_ONCE;
        if has_room {
            let (state, expires) = (State::Building { since: now, moved: now }, Some(now + UNCOMMITTED_MAX));
            self.entries.insert(meta.id, Entry { meta, size, state, expires });
            self.builds += 1;
        }
        has_room
    }

    /// Each must be built, and then [finished](Self::finish).
    pub fn take_started(&mut self) -> Vec<Arc<SegmentMeta>> {
        std::mem::take(&mut self.started)
    }

    /// None if it could not be built.
    pub fn finish(&mut self, id: SegmentId, filter: Option<F>, now: Instant) {
        self.builds -= 1;
        let Some(entry) = self.entries.get_mut(&id) else { return };
        let State::Building { since: began, .. } = entry.state else { return };
        let Some(filter) = filter else { return entry.state = State::GivenUp };
        (entry.state, self.last_built) = (State::Built(filter), now);
        for entry in self.entries.values_mut() {
            if let State::Building { since, moved } = &mut entry.state
                && began <= *since
            {
                *moved = now;
            }
        }
    }
}

impl<F> Entry<F> {
    fn takes_memory(&self) -> bool {
        matches!(self.state, State::Building { .. } | State::Built(_))
    }

    fn is_quick(&self) -> bool {
        self.size.read_bytes <= QUICK_READ_BYTES
    }

    fn overdue_at(&self) -> Option<Instant> {
        let State::Building { since, moved } = self.state else { return None };
        let shares = self.size.read_bytes.div_ceil(QUICK_READ_BYTES).max(1) as u32;
        Some((moved + QUICK_BUILD * shares).min(since + SLOWEST_BUILD * shares))
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};
    use spoor_model::{ObjectId, TimeRange};

    use super::*;

    const BUDGET: u64 = 16 << 20;

    fn segment(born: u64, index_bytes: u64) -> Arc<SegmentMeta> {
        let (objects, sources, layout, files, blocks, records, log_bytes, compressed_bytes) =
            Default::default();
        let (id, time, level) = (ObjectId { born, random: 0 }, TimeRange::EMPTY, 0);
        Arc::new(SegmentMeta {
            id,
            objects,
            time,
            sources,
            files,
            blocks,
            records,
            log_bytes,
            compressed_bytes,
            index_bytes,
            level,
            layout,
        })
    }

    fn size(meta: &SegmentMeta) -> Option<FilterSize> {
        Some(FilterSize { memory_bytes: meta.index_bytes / 3, read_bytes: meta.index_bytes })
    }

    #[test]
    fn filters_take_no_more_than_their_memory_their_rate_or_what_hunts_have_paid() {
        for seed in 0..20 {
            let (mut random, start) = (StdRng::seed_from_u64(seed), Instant::now());
            let (mut stock, mut live, mut building) = (Stock::new(BUDGET, start), Vec::new(), Vec::new());
            let (mut asked, mut built, mut read) = (0, 0, 0);
            for step in 1..=1000 {
                let now = start + Duration::from_millis(10 * step);
                live.retain(|_| !random.random_ratio(1, 100));
                live.push(segment(step, 1 << random.random_range(10..25)));
                stock.follow(&live, size, now);
                if random.random_ratio(1, 1 << (seed % 10)) {
                    stock.asked_about(live.len(), now);
                    asked += live.len() as u64;
                }
                stock.start_due(now);
                for meta in stock.take_started() {
                    (built, read) = (built + 1, read + meta.index_bytes);
                    building.push(meta.id);
                }
                building.extract_if(.., |_| random.random()).for_each(|id| stock.finish(id, Some(()), now));
                assert!(stock.memory_bytes() <= BUDGET);
            }
            assert!(built + read / READ_BYTES_PER_PROBE <= asked.min(10 * EARNINGS_PER_SECOND_MAX as u64));
            assert!(built >= asked.min(1000) / 10, "{built} for {asked}");
        }
    }

    #[test]
    fn a_large_filter_makes_room_for_small_ones_and_is_not_built_again() {
        let start = Instant::now();
        let (mut stock, now) = (Stock::new(BUDGET, start), start + Duration::from_secs(9));
        let segments = [segment(0, 2 * BUDGET), segment(1, BUDGET), segment(2, BUDGET)];
        stock.asked_about(1000, now);
        let mut held_after = |count: usize, seconds: u64| {
            stock.follow(&segments[..count], size, now + Duration::from_secs(seconds));
            stock.start_due(now);
            stock.take_started().iter().for_each(|meta| stock.finish(meta.id, Some(()), now));
            segments.each_ref().map(|meta| stock.filter(meta.id).is_some())
        };
        assert_eq!(held_after(1, 0), [true, false, false]);
        assert_eq!(held_after(3, 0), [false, true, true]);
        assert_eq!(held_after(1, 5), [false, true, true]);
        assert_eq!(held_after(1, 7), [false, false, false]);
    }
}
