//! A node's share of the filters: it builds them as commits arrive, for as long as hunts ask, and answers from them.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures::stream::{self, FuturesUnordered};
use futures::{FutureExt, Stream, StreamExt};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use spoor_catalog::{Catalog, Segment};
use spoor_model::{Access, SegmentId, SegmentMeta};
use spoor_segment::{BuiltSegment, FilterSize, KeyFilter, SoughtKeys};
use spoor_store::{ReadCounters, Reader};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep_until, timeout_at};

use super::placement::{Keepers, gets_filter};
use super::stock::{QUICK_BUILD, Stock};
use crate::metrics::FilterTotals;
use crate::segment_groups::KnownGroups;
use crate::worker::Opener;

/// Bounds the work of one answer while merging is far behind.
const FILTERS_MAX: usize = 1024;
/// After this long with no hunt, the filters are dropped.
const IDLE_AFTER: Duration = Duration::from_secs(60);

#[derive(Serialize, Deserialize)]
pub struct FilterRequest {
    sought: SoughtKeys,
    pub segments: Vec<SegmentId>,
    /// Those of them that the keeper may not know to be its own.
    pub introduced: Vec<Arc<SegmentMeta>>,
}

impl FilterRequest {
    pub fn new(sought: SoughtKeys) -> Self {
        Self { sought, segments: Vec::new(), introduced: Vec::new() }
    }
}

#[derive(Default, Serialize, Deserialize)]
pub struct Verdicts {
    pub ruled_out: Vec<SegmentId>,
    pub may_match: Vec<SegmentId>,
    pub unfiltered: Vec<SegmentId>,
    /// Its reads of these seem to hang, so another keeper should stand in. It still gives each a verdict if it can.
    pub overdue: Vec<SegmentId>,
}

/// What is left of a request.
struct Asked {
    sought: SoughtKeys,
    /// Each with whether it has been called overdue.
    open: Vec<(SegmentId, bool)>,
    built: watch::Receiver<()>,
}

pub struct Keeper {
    budget: u64,
    /// None while idle.
    stock: Mutex<Option<Stock<KeyFilter>>>,
    /// Segments whose builds have started, and need no store.
    written: Mutex<Vec<BuiltSegment>>,
    asked: Notify,
    built: watch::Sender<()>,
    reads: Arc<ReadCounters>,
    ruled_out: AtomicU64,
}

impl Keeper {
    pub fn new(budget: u64) -> Self {
        let (stock, written, asked, built, reads, ruled_out) = Default::default();
        Self { budget, stock, written, asked, built, reads, ruled_out }
    }

    pub fn keep(&self, BuiltSegment { meta, objects }: &BuiltSegment) {
        if let Some(stock) = self.stock.lock().as_mut()
            && size_of_filter(meta)
                .is_some_and(|size| stock.start_written(meta.clone().into(), size, Instant::now()))
        {
            self.written.lock().push(BuiltSegment { meta: meta.clone(), objects: objects.clone() });
            self.asked.notify_one();
        }
    }

    /// What it knows at once, and then what the filters say that are as good as built, or that those are overdue.
    pub fn answer(self: Arc<Self>, request: FilterRequest) -> impl Stream<Item = Verdicts> + use<> {
        let (FilterRequest { sought, segments, introduced }, now) = (request, Instant::now());
        {
            let mut stock = self.stock.lock();
            let stock = stock.get_or_insert_with(|| Stock::new(self.budget, now));
            stock.asked_about(segments.len(), now);
            stock.introduce(&introduced, size_of_filter, now);
            stock.start_due(now);
        }
        self.asked.notify_one();
        let open = Vec::from_iter(segments.into_iter().map(|id| (id, false)));
        let (mut asked, mut known) =
            (Asked { sought, open, built: self.built.subscribe() }, Verdicts::default());
        let wake = self.judge(&mut asked, &mut known);
        let rest = stream::unfold((self, asked, wake), async |(keeper, mut asked, mut wake)| {
            let mut news = Verdicts::default();
            wake?;
            while let Some(at) = wake.filter(|_| news.overdue.is_empty()) {
                _ = timeout_at(at, asked.built.changed()).await;
                wake = keeper.judge(&mut asked, &mut news);
            }
            Some((news, (keeper, asked, wake)))
        });
        stream::iter([known]).chain(rest)
    }

    /// Leaves open the segments whose filters are worth waiting for, and says when to look at them again at the latest.
    fn judge(&self, Asked { sought, open, .. }: &mut Asked, into: &mut Verdicts) -> Option<Instant> {
        let (stock, known, now) = (self.stock.lock(), into.ruled_out.len(), Instant::now());
        let Some(stock) = stock.as_ref() else {
            into.unfiltered.extend(open.drain(..).map(|(id, _)| id));
            return None;
        };
        let (stuck_at, mut wake) = (stock.stuck_at(), now + QUICK_BUILD);
        open.retain_mut(|(id, is_overdue)| {
            if let Some(filter) = stock.filter(*id) {
                if filter.may_match(sought) { &mut into.may_match } else { &mut into.ruled_out }.push(*id);
                return false;
            }
            match stuck_at.into_iter().chain(stock.overdue_at(*id)).min().filter(|_| !*is_overdue) {
                Some(at) if at <= now => {
                    *is_overdue = true;
                    into.overdue.push(*id);
                }
                Some(at) => wake = wake.min(at),
                None => {}
            }
            into.unfiltered.extend((!stock.is_awaited(*id)).then_some(*id));
            stock.is_awaited(*id)
        });
        self.ruled_out.fetch_add((into.ruled_out.len() - known) as u64, Relaxed);
        (!open.is_empty()).then_some(wake)
    }

    pub fn totals(&self) -> FilterTotals {
        let reads = self.reads.totals();
        FilterTotals {
            memory_bytes: self.stock.lock().as_ref().map_or(0, Stock::memory_bytes),
            probes_saved: self.ruled_out.load(Relaxed),
            store_requests: reads.requests,
            read_bytes: reads.bytes,
        }
    }

    pub async fn run(
        self: Arc<Self>,
        catalog: Catalog,
        groups: Arc<KnownGroups>,
        open: Opener,
        index_url: String,
    ) {
        loop {
            self.asked.notified().await;
            // Hunts report a store that does not open.
            if let Ok(store) = open(&index_url, &Access::default()) {
                let reader = Reader::new(store, Arc::default(), self.reads.clone());
                self.build_until_idle(&catalog, &groups, &reader).await;
            }
        }
    }

    async fn build_until_idle(&self, catalog: &Catalog, groups: &KnownGroups, reader: &Reader) {
        let (mut commits, mut members) = (catalog.changes(), catalog.member_changes());
        let mut building = FuturesUnordered::new();
        self.follow(catalog, groups);
        loop {
            let idle_at = {
                let mut stock = self.stock.lock();
                stock.take_if(|stock| stock.asked_at().elapsed() >= IDLE_AFTER);
                let written = std::mem::take(&mut *self.written.lock());
                let Some(stock) = stock.as_mut() else { return };
                stock.start_due(Instant::now());
                for meta in stock.take_started() {
                    let read = async move { (meta.id, KeyFilter::build(reader.clone(), &meta).await) };
                    building.push(read.left_future());
                }
                for segment in written {
                    building
                        .push(async move { (segment.meta.id, KeyFilter::of(segment).await) }.right_future());
                }
                stock.asked_at() + IDLE_AFTER
            };
            tokio::select! {
                biased;
                Some((id, built)) = building.next() => {
                    // The probes that follow meet the same fault, and report it.
                    let filter = built.inspect_err(|error| tracing::debug!(%id, %error, "a segment gets no filter"));
                    if let Some(stock) = self.stock.lock().as_mut() {
                        stock.finish(id, filter.ok(), Instant::now());
                    }
                    self.built.send_replace(());
                }
                Ok(()) = commits.changed() => self.follow(catalog, groups),
                Ok(()) = members.changed() => self.follow(catalog, groups),
                () = self.asked.notified() => {}
                () = sleep_until(idle_at) => {}
            }
        }
    }

    fn follow(&self, catalog: &Catalog, groups: &KnownGroups) {
        let groups = groups.of(&catalog.latest());
        let keepers = Keepers::of(groups.loose().map(|it| it.meta.id), catalog);
        let is_mine = |segment: &&Segment| {
            gets_filter(segment, self.budget) && keepers.first(segment.meta.id) == Some(&catalog.me().address)
        };
        let mine = Vec::from_iter(groups.loose().filter(is_mine).map(|it| &it.meta).take(FILTERS_MAX));
        if let Some(stock) = self.stock.lock().as_mut() {
            stock.follow(mine, size_of_filter, Instant::now());
        }
    }
}

fn size_of_filter(meta: &SegmentMeta) -> Option<FilterSize> {
    FilterSize::of(meta).ok()
}
