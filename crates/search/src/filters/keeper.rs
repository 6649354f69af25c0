//! A node's share of the filters: it builds them as commits arrive, for as long as hunts ask, and answers from them.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use spoor_catalog::{Catalog, Segment};
use spoor_model::{Access, SegmentId};
use spoor_segment::{FilterSize, KeyFilter, SoughtKeys};
use spoor_store::{Priority, ReadCounters, Reader};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until};

use super::placement::{Keepers, gets_filter};
use super::stock::Stock;
use crate::metrics::FilterTotals;
use crate::segment_groups::KnownGroups;
use crate::worker::Opener;

const BUILDS_AT_ONCE: usize = 16;
/// Bounds the work of one answer while merging is far behind.
const FILTERS_MAX: usize = 1024;
/// After this long with no hunt, the filters are dropped.
const IDLE_AFTER: Duration = Duration::from_secs(60);

#[derive(Serialize, Deserialize)]
pub struct Request {
    pub sought: SoughtKeys,
    pub segments: Vec<SegmentId>,
}

pub struct Keeper {
    budget: u64,
    /// None while idle.
    stock: Mutex<Option<Stock<KeyFilter>>>,
    asked: Notify,
    reads: Arc<ReadCounters>,
    ruled_out: AtomicU64,
}

impl Keeper {
    pub fn new(budget: u64) -> Self {
        let (stock, asked, reads, ruled_out) = Default::default();
        Self { budget, stock, asked, reads, ruled_out }
    }

    /// Those of the segments whose filter is here, and shows that they cannot match.
    pub fn rule_out(&self, Request { sought, mut segments }: Request) -> Vec<SegmentId> {
        let mut stock = self.stock.lock();
        let now = Instant::now();
        let stock = stock.get_or_insert_with(|| Stock::new(self.budget, now));
        stock.asked_about(segments.len(), now);
        self.asked.notify_one();
        segments.retain(|&id| stock.filter(id).is_some_and(|filter| !filter.may_match(&sought)));
        self.ruled_out.fetch_add(segments.len() as u64, Relaxed);
        segments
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
                self.build_until_idle(&catalog, &groups, &reader.with_priority(Priority::Background)).await;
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
                let Some(stock) = stock.as_mut() else { return };
                for meta in stock.take_due(BUILDS_AT_ONCE - building.len()) {
                    building.push(async move { (meta.id, KeyFilter::build(reader.clone(), &meta).await) });
                }
                stock.asked_at() + IDLE_AFTER
            };
            tokio::select! {
                biased;
                Ok(()) = commits.changed() => self.follow(catalog, groups),
                Ok(()) = members.changed() => self.follow(catalog, groups),
                Some((id, built)) = building.next() => {
                    // The probes that follow meet the same fault, and report it.
                    let filter = built.inspect_err(|error| tracing::debug!(%id, %error, "a segment gets no filter"));
                    if let Some(stock) = self.stock.lock().as_mut() {
                        stock.finish(id, filter.ok());
                    }
                }
                () = self.asked.notified() => {}
                () = sleep_until(idle_at) => {}
            }
        }
    }

    fn follow(&self, catalog: &Catalog, groups: &KnownGroups) {
        let (snapshot, members) = (catalog.latest(), catalog.members());
        let (keepers, groups) = (Keepers::among(&members), groups.of(&snapshot));
        let is_mine = |segment: &&Segment| {
            gets_filter(segment, self.budget) && keepers.of(segment.meta.id) == Some(&catalog.me().address)
        };
        let mine = Vec::from_iter(groups.loose().filter(is_mine).map(|it| &it.meta).take(FILTERS_MAX));
        if let Some(stock) = self.stock.lock().as_mut() {
            stock.follow(mine, |meta| FilterSize::of(meta).ok(), Instant::now());
        }
    }
}
