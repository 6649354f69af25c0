//! A job made ready to run. Each half is made when first needed, as many workers only probe or only read.

use std::borrow::Cow;
use std::collections::VecDeque;
use std::sync::atomic::AtomicUsize;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use parking_lot::Mutex;
use spoor_query::text::Address;
use spoor_query::{Indicator, IndicatorMatcher, Scan, Target, Test};
use spoor_segment::{NamedPlans, Plan};
use spoor_store::ReadCounters;

use crate::job::{Goal, Job};

/// Of the jobs that no slice runs, as they were sent. One with a list takes many times that once it is compiled.
const IDLE_BYTES: usize = 4 << 20;

pub struct Compiled {
    encoded: Bytes,
    pub job: Job,
    /// Of all its slices in this process, which share a cap on hedges and a place in the line for the store.
    pub counters: Arc<ReadCounters>,
    /// Of the blocks that were gone through to learn which chunks their lookups need.
    pub rehearsed_bytes: AtomicUsize,
    plans: OnceLock<Vec<Plan>>,
    scans: OnceLock<Result<Vec<Scan>, String>>,
    indicator_matcher: OnceLock<IndicatorMatcher>,
}

#[derive(Default)]
pub struct SweepPlans<'a> {
    /// One for each indicator that is not an address.
    pub plans: Vec<Cow<'a, Plan>>,
    /// The addresses, and the place of each among the sweep's indicators.
    pub addresses: Vec<Address>,
    pub address_indicators: Vec<u32>,
}

/// The latest jobs, so that a query's slices in one process share the work of making theirs ready.
pub struct CompiledJobs {
    latest: Mutex<VecDeque<Arc<Compiled>>>,
    most: usize,
}

impl CompiledJobs {
    pub fn keeping(most: usize) -> Arc<Self> {
        Arc::new(Self { latest: Mutex::default(), most })
    }

    pub fn get(&self, job: &Bytes, sources: Option<&Bytes>) -> Result<Arc<Compiled>, String> {
        let mut latest = self.latest.lock();
        let known = latest.iter().position(|it| it.encoded == job).and_then(|place| latest.remove(place));
        let compiled = known.map_or_else(|| Compiled::new(job, sources, &latest).map(Arc::new), Ok)?;
        latest.truncate(self.most - 1);
        let mut idle_bytes = 0;
        latest.retain(|job| {
            let (is_idle, has_room) = (Arc::strong_count(job) == 1, idle_bytes < IDLE_BYTES);
            idle_bytes += if is_idle { job.encoded.len() } else { 0 };
            has_room || !is_idle
        });
        latest.push_front(compiled.clone());
        Ok(compiled)
    }
}

impl Compiled {
    fn new(job: &Bytes, sources: Option<&Bytes>, others: &VecDeque<Arc<Self>>) -> Result<Self, String> {
        let (encoded, mut lists) = (job.clone(), others.iter().map(|it| &it.job.sources.list));
        let job = Job::decode(&encoded, sources, |digest| lists.find(|it| it.is(digest)).cloned())
            .map_err(|error| format!("a worker cannot read the query; is it of another version? {error}"))?;
        Ok(Self {
            encoded,
            job,
            counters: ReadCounters::of_a_hunt(),
            rehearsed_bytes: AtomicUsize::new(0),
            plans: OnceLock::new(),
            scans: OnceLock::new(),
            indicator_matcher: OnceLock::new(),
        })
    }

    /// One for each filter, or in a sweep for each indicator.
    pub fn plans(&self) -> &[Plan] {
        self.plans.get_or_init(|| match &self.job.goal {
            Goal::Sweep(indicators) => indicators.iter().map(|it| Plan::new(&it.to_index_expr())).collect(),
            _ => Plan::of_each(&self.job.filters),
        })
    }

    /// For these indicators, or for all.
    pub fn sweep_plans(&self, indicators: Option<&NamedPlans>) -> SweepPlans<'_> {
        let mut plans = SweepPlans::default();
        let all = || (0..self.indicators().len() as u32).collect();
        for number in indicators.map_or_else(all, NamedPlans::rising) {
            let filter = || self.indicators()[number as usize].to_index_expr();
            match self.counted_address(Some(number)) {
                Some(address) => {
                    plans.addresses.push(address);
                    plans.address_indicators.push(number);
                }
                // A routed probe has few, which are not worth planning all the others for.
                None if indicators.is_some() => plans.plans.push(Cow::Owned(Plan::new(&filter()))),
                None => plans.plans.push(Cow::Borrowed(&self.plans()[number as usize])),
            }
        }
        plans
    }

    /// One for each filter.
    pub fn scans(&self) -> Result<&[Scan], String> {
        let pipeline =
            if let Goal::Aggregate { pipeline, .. } = &self.job.goal { Some(pipeline) } else { None };
        let compile = |filter| Scan::new(filter, pipeline).map_err(|error| error.to_string());
        let filters =
            if let Goal::Misreadings(asked) = &self.job.goal { &asked.filters } else { &self.job.filters };
        self.scans.get_or_init(|| filters.iter().map(compile).collect()).as_deref().map_err(String::clone)
    }

    /// Of a sweep, or of the one list in its filters.
    pub fn indicator_matcher(&self) -> &IndicatorMatcher {
        self.indicator_matcher.get_or_init(|| {
            let mut listed = None;
            for filter in self.job.filters.iter().take(1) {
                filter.for_each_leaf(&mut |leaf| {
                    if let Test::Indicators(targets) = &leaf.test {
                        listed = Some(targets);
                    }
                });
            }
            listed.map_or_else(|| IndicatorMatcher::new(self.indicators()), |it| IndicatorMatcher::new(it))
        })
    }

    /// The address that the index counts: a sweep's indicator, or else the whole query. Any other is counted in blocks.
    pub fn counted_address(&self, indicator: Option<u32>) -> Option<Address> {
        match (&self.job.goal, indicator) {
            (Goal::Aggregate { counted_address, .. }, _) => *counted_address,
            (_, indicator) => match self.indicators().get(indicator? as usize)?.target {
                Target::Network(it) if it.is_single() && self.job.is_counted_by_index() => Some(it.first()),
                _ => None,
            },
        }
    }

    fn indicators(&self) -> &[Indicator] {
        if let Goal::Sweep(indicators) = &self.job.goal { indicators } else { &[] }
    }
}

#[test]
fn few_large_jobs_are_kept_once_no_slice_runs_them() {
    let (jobs, mib) = (CompiledJobs::keeping(64), 1 << 20);
    let get = |number: usize| {
        let index_url = "x".repeat(3 * mib + number);
        let (sources, [_, files]) = (Default::default(), crate::origins::Origins::by_source_and_by_file(&[]));
        let goal = Goal::Sweep(Vec::new());
        let mut job = Job { index_url, filters: Vec::new(), sources, files, goal, tells_purposes: false };
        jobs.get(&job.encode().bytes, None).unwrap()
    };
    let running = get(0);
    (1..20).for_each(|number| drop(get(number)));
    assert!(jobs.latest.lock().len() == 4 && Arc::ptr_eq(&running, &get(0)));
}
