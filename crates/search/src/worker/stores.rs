//! A worker's way to the index and the log files.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::sync::Arc;

use parking_lot::Mutex;
use spoor_model::Access;
use spoor_store::{
    Abilities, Cloud, HedgePolicy, Hedger, Location, Path, Pools, Priority, Provider, RangeCache,
    ReadCounters, ReadTotals, Reader, Store, Window, object_path, share_connections,
};

use crate::protocol::{Lane, Terms};
use crate::{Purposes, Stats};

/// Opens the store at a URL.
pub type Opener = Arc<dyn Fn(&str, &Access) -> Result<Store, String> + Send + Sync>;

pub fn real_stores(cloud: Arc<Cloud>) -> Opener {
    Arc::new(move |url, access| cloud.open(url, access).map_err(|error| error.to_string()))
}

/// For an index that is being restored: what it lacks is read from its backup, whose access is given as JSON.
pub fn with_backup(open: Opener, [index, backup, its_access]: [String; 3]) -> Opener {
    let its_access: Access = serde_json::from_str(&its_access).unwrap_or_default();
    Arc::new(move |url, access| match url == index {
        true => Ok(spoor_store::with_fallback(
            open(url, access)?,
            open(&backup, &its_access)?,
            Arc::new(true.into()),
        )),
        false => open(url, access),
    })
}

/// Outlives slices, so that connections and what the hedger has learnt serve the next one.
pub struct Stores {
    opener: Opener,
    by_url: Mutex<HashMap<(String, Access), Store>>,
    pools: Arc<Pools>,
    hedger: Arc<Hedger>,
    quick_hedger: Arc<Hedger>,
    index_cache: Option<Arc<RangeCache>>,
}

/// The reads of one slice.
pub struct Reads<'a> {
    stores: &'a Stores,
    log_hedger: Arc<Hedger>,
    lane: Lane,
    priority: Priority,
    pub index: Reader,
    index_counters: Arc<ReadCounters>,
    /// Parts of those.
    lookups: Mutex<Vec<Arc<ReadCounters>>>,
    log_counters: Arc<ReadCounters>,
    window: Option<Arc<Window>>,
    sources: Mutex<Vec<OpenSource>>,
}

/// Saves finding a source's store again for each of its blocks.
struct OpenSource {
    url: String,
    access: Access,
    reader: Arc<Reader>,
    /// Of the source's keys in the reader's store.
    prefix: String,
}

impl Stores {
    pub fn new(opener: Opener, pools: Pools, index_cache: Option<Arc<RangeCache>>) -> Self {
        let hedger = Arc::new(Hedger::one_of_many());
        Self {
            opener,
            by_url: Mutex::default(),
            pools: pools.into(),
            quick_hedger: hedger.clone(),
            hedger,
            index_cache,
        }
    }

    /// For one of a node's own few threads. Thousands of processes that did so would swamp a slow store.
    pub fn hedging_hunts_early(self) -> Self {
        let [quick_hedger, hedger] =
            [HedgePolicy::EAGER, HedgePolicy::IN_BURSTS].map(|it| Arc::new(it.into()));
        Self { quick_hedger, hedger, ..self }
    }

    pub fn reads(
        &self,
        index_url: &str,
        terms: &Terms,
        hunt: &Arc<ReadCounters>,
    ) -> Result<Reads<'_>, String> {
        let counters = || if terms.lane.is_bulk() { Arc::default() } else { hunt.part() };
        let index_counters = counters();
        let of_lane = if terms.lane == Lane::Quick { &self.quick_hedger } else { &self.hedger };
        let hedger = |hedging| if hedging { of_lane.clone() } else { Arc::new(Hedger::new(false)) };
        let priority = if terms.lane.is_bulk() { Priority::Background } else { Priority::Normal };
        let index = Reader::new(
            self.open(index_url.into(), &Access::default(), terms.lane)?,
            hedger(terms.hedging),
            index_counters.clone(),
        )
        .with_priority(priority)
        .remembering(self.index_cache.clone());
        // A scan's large reads are late because the worker is busy, and sending them again only adds to that.
        // One that really stalls gets its slice hedged.
        let log_hedger = hedger(terms.hedging && !terms.lane.is_bulk());
        Ok(Reads {
            stores: self,
            lane: terms.lane,
            log_hedger,
            priority,
            index,
            index_counters,
            lookups: Mutex::default(),
            log_counters: counters(),
            window: None,
            sources: Mutex::default(),
        })
    }

    fn open(&self, url: String, access: &Access, lane: Lane) -> Result<Store, String> {
        let store = match self.by_url.lock().entry((url, access.clone())) {
            Entry::Occupied(known) => known.get().clone(),
            Entry::Vacant(new) => {
                let store = (self.opener)(&new.key().0, access)?;
                share_connections(&store, &self.pools);
                new.insert(store).clone()
            }
        };
        if lane == Lane::Quick {
            self.pools.serve_small_hunts();
        }
        Ok(store)
    }
}

impl Reads<'_> {
    pub fn through(self, window: Option<Arc<Window>>) -> Self {
        Self { index: self.index.through(window.clone()), window, ..self }
    }

    /// A read waits for its turn at a bucket that throttles.
    pub fn is_held_back(&self) -> bool {
        self.index.counters().is_held_back()
            || self.log_counters.is_held_back()
            || self.lookups.lock().iter().any(|it| it.is_held_back())
    }

    /// The index, with counters of its own.
    pub fn for_lookup(&self) -> Reader {
        let counters = self.index_counters.part();
        self.lookups.lock().push(counters.clone());
        self.index.clone().counted_by(counters)
    }

    /// Completes what the slice's lookups have told of their own requests.
    pub fn purposes(&self, of_lookups: Purposes) -> Purposes {
        let (index, logs) = (self.index.totals(), self.log_counters.totals());
        Purposes {
            block_table: unhedged(index).saturating_sub(of_lookups.total()),
            logs: unhedged(logs),
            hedges: index.hedges + logs.hedges,
            ..of_lookups
        }
    }

    pub fn spent(&self) -> Stats {
        let (index, logs) = (self.index.totals(), self.log_counters.totals());
        Stats {
            store_requests: index.requests + logs.requests,
            index_bytes: index.bytes,
            raw_bytes: logs.bytes,
            cold_bytes: index.cold_bytes + logs.cold_bytes,
            ..Stats::default()
        }
    }

    pub fn log_file(
        &self,
        source_url: &str,
        access: &Access,
        key: &str,
    ) -> Result<(Arc<Reader>, Path), String> {
        let mut sources = self.sources.lock();
        let at = sources
            .iter()
            .position(|it| it.url == source_url && it.access == *access)
            .unwrap_or(sources.len());
        if at == sources.len() {
            sources.push(self.open_source(source_url, access)?);
        }
        Ok((sources[at].reader.clone(), object_path(&[&sources[at].prefix, key].concat())))
    }

    /// Sources in one bucket share a client, since each new one costs a worker milliseconds.
    fn open_source(&self, source_url: &str, access: &Access) -> Result<OpenSource, String> {
        let (url, prefix) = match Provider::of(source_url).map(|_| Location::parse(source_url)) {
            Some(Ok(Location::Bucket { provider, bucket, prefix })) if !prefix.is_empty() => {
                (format!("{}://{bucket}", provider.scheme()), prefix + "/")
            }
            _ => (source_url.into(), String::new()),
        };
        let store = self.stores.open(url, access, self.lane)?;
        let reader = Reader::new(store, self.log_hedger.clone(), self.log_counters.clone())
            .with_abilities(Abilities::of(source_url))
            .paced_under(&prefix);
        let reader = Arc::new(reader.with_priority(self.priority).through(self.window.clone()));
        Ok(OpenSource { url: source_url.into(), access: access.clone(), reader, prefix })
    }
}

pub fn unhedged(totals: ReadTotals) -> u64 {
    totals.requests.saturating_sub(totals.hedges)
}
