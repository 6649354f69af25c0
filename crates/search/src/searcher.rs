//! A node's entry to search.

mod for_duties;
mod lists;
mod subsearches;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use futures::{FutureExt, StreamExt, stream};
use spoor_catalog::{Catalog, Snapshot};
use spoor_net::{Services, Transport, serve_stream};
use spoor_query::{IndicatorList, Query};
use spoor_segment::Plan;
use tokio::time::Instant;
use xxhash_rust::xxh3::xxh3_64;

use self::subsearches::Subsearches;
use crate::admission::{Admission, Ticket};
use crate::coordinator::{Cover, Events, Gather, Outlet, Question, answer};
use crate::local_node::{LocalNode, SERVICE};
use crate::metrics::Counters;
use crate::reading::{Readers, Turn};
use crate::running::{Queries, Request, Running};
use crate::schedule::memory::{Claim, OverBudget};
use crate::seal::{seal, unseal};
use crate::worker::{Launcher, Pool};
use crate::{Config, Event, Explanation, Metrics, QueryState, SearchError, SearchRequest, SweepRequest};

#[derive(Clone)]
pub struct Searcher {
    pub(crate) local: Arc<LocalNode>,
    admission: Arc<Admission>,
    readers: Arc<Readers>,
    list_readers: Arc<Readers>,
    rule_readers: Arc<Readers>,
    running: Arc<Running>,
    counters: Arc<Counters>,
}

/// Memory of the node's budget for searches, held by what builds on them. It is given back when dropped.
pub struct Reservation(Claim);

impl Reservation {
    /// Unlike [`Self::hold`], it tells what others have left no room for from what would never fit.
    pub fn hold_body(&mut self, bytes: usize) -> Result<(), SearchError> {
        let too_large = "it needs more memory than the node has for searches; send or ask for less at once, or raise `--search-memory`";
        self.0.hold(bytes).map_err(|OverBudget| match self.0.could_hold_when_idle(bytes) {
            true => SearchError::Overloaded,
            false => SearchError::TooLarge(too_large.into()),
        })
    }

    pub fn hold(&mut self, bytes: usize) -> Result<(), SearchError> {
        let too_large = "it needs more memory than the node has left; choose a shorter time range";
        self.0.hold(bytes).map_err(|OverBudget| SearchError::TooLarge(too_large.into()))
    }
}

impl Searcher {
    /// Also makes this node take slices of other nodes' queries.
    pub fn start(
        catalog: Catalog,
        transport: Arc<dyn Transport>,
        services: &Services,
        index_url: &str,
        launcher: Arc<dyn Launcher>,
        config: Config,
    ) -> Self {
        let (counters, me) = (Arc::<Counters>::default(), catalog.me());
        let (cores, first_worker) = (me.cores.max(1) as usize, xxh3_64(me.address.as_bytes()));
        let pool = Pool::start(launcher, &config, cores, first_worker, counters.clone());
        let admission = Arc::new(Admission::new(&config, cores));
        let [readers, list_readers] =
            [(); 2].map(|()| Arc::new(Readers::new(cores, config.waiting_per_principal)));
        let rule_readers = Arc::new(Readers::of_rules(config.waiting_per_principal));
        let running = Arc::new(Running::start(catalog.clone(), transport.clone(), services));
        let local = Arc::new(LocalNode::new(catalog, transport, services, pool, index_url, config));
        let serving = Arc::downgrade(&local);
        let run = move |task| stream::iter(serving.upgrade().map(|local| local.run(task))).flatten();
        services.register(SERVICE, serve_stream(run));
        Self { local, admission, readers, list_readers, rule_readers, running, counters }
    }

    /// Returns once the query has something to say, and until then it may be refused.
    pub async fn search(&self, mut request: SearchRequest) -> Result<Events, SearchError> {
        let (started, mut subsearches) = (Instant::now(), Subsearches::default());
        self.run_subsearches(&mut request, &mut subsearches).await?;
        let question = self.question(request).await?.0;
        let time = question.time();
        let events = self.ask_after(&subsearches, question, started).await?;
        Ok(subsearches.added_to(events, time))
    }

    async fn question(&self, mut request: SearchRequest) -> Result<(Question, Query), SearchError> {
        let pin = self.bind_lists(&mut request).await?.map(Arc::new);
        if pin.is_none()
            && request.filters.is_none()
            && request.bindings.is_empty()
            && Readers::is_quick(&request.query)
        {
            return Question::search(&self.local, request);
        }
        let (principal, local) = (request.principal.clone(), self.local.clone());
        let (mut question, query) =
            self.readers.run(&principal, move || Question::search(&local, request)).await??;
        question.pin = pin;
        Ok((question, query))
    }

    /// Applies `read` to the text of the query, where it cannot hold up other requests.
    pub async fn read_query<T: Send + 'static>(
        &self,
        request: &SearchRequest,
        read: fn(&str) -> T,
    ) -> Result<T, SearchError> {
        if Readers::is_quick(&request.query) {
            return Ok(read(&request.query));
        }
        let query = request.query.clone();
        self.readers.run(&request.principal, move || read(&query)).await
    }

    /// For work on a principal's list that may take seconds. Few such run at once.
    pub async fn read_aside<T: Send + 'static>(
        &self,
        principal: &str,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, SearchError> {
        self.list_readers.run(principal, work).await
    }

    /// The same for work on a principal's rules.
    pub async fn work_on_rules<T: Send + 'static>(
        &self,
        principal: &str,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, SearchError> {
        self.rule_readers.run(principal, work).await
    }

    /// The same for work that may take hours, and must [give way](Turn::give_way).
    pub async fn work_long_on_rules<T: Send + 'static>(
        &self,
        principal: &str,
        work: impl FnOnce(Turn) -> T + Send + 'static,
    ) -> Result<T, SearchError> {
        self.rule_readers.run_in_turns(principal, work).await
    }

    pub async fn sweep(&self, mut request: SweepRequest) -> Result<Events, SearchError> {
        let (started, local) = (Instant::now(), self.local.clone());
        let principal = request.principal.clone();
        let items =
            request.indicators.iter().chain(&request.list).map(|text| size_of::<String>() + text.len());
        let waiting = self
            .admission
            .memory
            .claim(&principal, items.sum())
            .map_err(|OverBudget| SearchError::Overloaded)?;
        let read = self.read_aside(&principal, move || {
            let _held_until_read = waiting;
            let list = match (request.list.take(), std::mem::take(&mut request.indicators)) {
                (None, _) if !request.columns.is_empty() => {
                    return Err(SearchError::Invalid("`columns` goes with `list`".into()));
                }
                (None, items) => IndicatorList::from_items(items),
                (Some(text), items) if items.is_empty() => {
                    IndicatorList::read_columns(text.as_bytes(), &request.columns)
                }
                _ => return Err(SearchError::Invalid("give `list` or `indicators`, not both".into())),
            };
            let list = list.map_err(|error| SearchError::Invalid(error.to_string()))?;
            let indicators = list.indicators.into_iter().chain(list.doubtful).collect();
            let rejected = Vec::from_iter(list.rejected.into_iter().chain(list.unsearched));
            let mut question = Question::sweep(&local, request, indicators)?;
            question.leaves_out_text = !rejected.is_empty();
            Ok::<_, SearchError>((question, rejected))
        });
        let (question, rejected) = read.await??;
        let events = self.ask(question, started).await?;
        Ok(stream::iter(rejected).map(Event::Rejected).chain(events).boxed())
    }

    /// Refuses what a search would refuse before it reads anything.
    pub async fn check(&self, mut request: SearchRequest) -> Result<(), SearchError> {
        self.assume_values(&mut request).await?;
        let question = self.question(request).await?.0;
        let selection = question.select(self.local.catalog.confirmed().await?)?;
        question.check_limit(&selection, self.local.neighbours().cores)
    }

    pub async fn explain(&self, request: SearchRequest) -> Result<Explanation, SearchError> {
        self.explain_in(request, async { Ok(self.local.catalog.confirmed().await?) }).await
    }

    /// Without asking the bucket, for one who follows up a query that just has.
    pub async fn explain_at_once(&self, request: SearchRequest) -> Result<Explanation, SearchError> {
        self.explain_in(request, async { Ok(self.local.catalog.latest()) }).await
    }

    async fn explain_in(
        &self,
        mut request: SearchRequest,
        snapshot: impl Future<Output = Result<Arc<Snapshot>, SearchError>>,
    ) -> Result<Explanation, SearchError> {
        self.assume_values(&mut request).await?;
        let as_written = match request.bindings.is_empty() && !spoor_query::may_have_lists(&request.query) {
            true => None,
            false => Some(self.read_query(&request, spoor_query::parse).await??),
        };
        let with_subsearches = (!request.bindings.is_empty()).then(|| request.clone());
        let ((question, query), snapshot) = (self.question(request).await?, snapshot.await?);
        let mut explanation = self.explanation(&question, &as_written.unwrap_or(query), snapshot.clone())?;
        if let Some(request) = with_subsearches {
            self.explain_subsearches(request, &snapshot, &mut explanation).await?;
        }
        Ok(explanation)
    }

    fn explanation(
        &self,
        question: &Question,
        query: &Query,
        snapshot: Arc<Snapshot>,
    ) -> Result<Explanation, SearchError> {
        let selection = question.select(snapshot)?;
        let plans: Vec<_> = question.plans.iter().map(Plan::describe).collect();
        let pruned = selection.snapshot.segment_count() - selection.segments.len();
        Ok(Explanation {
            query: query.to_string(),
            index: if question.uses_summaries { "each segment's summaries".into() } else { plans.join("\n") },
            must_scan: question.must_scan && !question.uses_summaries,
            counted_from_index: selection.is_counted_from_index,
            sources: selection.sources.iter().map(|(_, source)| source.name.to_string()).collect(),
            segments_pruned: if selection.confined { 0 } else { pruned as u64 },
            lookups: if selection.confined { 0 } else { question.lookups(&selection) as u64 },
            cost: question.cost(&selection, self.local.neighbours().cores),
            hints: Vec::new(),
        })
    }

    /// Whether the logs that a query would scan are known to be so few. Unlike an explanation, it makes no request, and takes
    /// no longer in a large estate.
    pub async fn covers_at_most(&self, mut request: SearchRequest, bytes: u64) -> Result<bool, SearchError> {
        self.assume_values(&mut request).await?;
        Ok(self.question(request).await?.0.select(self.local.catalog.latest())?.covers_at_most(bytes))
    }

    /// Those of the whole cluster, or only of one principal.
    pub async fn queries(&self, user: Option<String>) -> Queries {
        self.running.ask_all(&Request { user, cancel: None }).await
    }

    /// Gives the query if it was found, on whichever node.
    pub async fn cancel(&self, id: String, user: Option<String>) -> Queries {
        self.running.ask_all(&Request { user, cancel: Some(id) }).await
    }

    pub fn reserve(&self, principal: &str) -> Reservation {
        Reservation(self.admission.memory.claim(principal, 0).expect("nothing is never refused"))
    }

    /// Hides a position that only the nodes may read.
    pub fn seal(&self, text: &str, purpose: &str) -> String {
        seal(text.into(), purpose, &self.local.config.cursor_key)
    }

    pub fn unseal(&self, sealed: &str, purpose: &str) -> Option<String> {
        String::from_utf8(unseal(sealed, purpose, &self.local.config.cursor_key)?).ok()
    }

    /// Of a query that sets none.
    pub fn scan_limit(&self) -> u64 {
        self.local.config.scan_limit_bytes
    }

    /// Whether its peers reach each other far sooner than it reaches them. Clients then do better to ask another.
    pub fn has_slow_link(&self) -> bool {
        self.local.peers.is_out(&self.local.catalog.me().address)
    }

    /// This node is about to upload and commit the segment.
    pub fn note_written(&self, segment: &spoor_segment::BuiltSegment) {
        self.local.filters.iter().for_each(|filters| filters.keep(segment));
    }

    pub fn metrics(&self) -> Metrics {
        let pool = &self.local.pool;
        Metrics {
            queries: *self.counters.queries.lock(),
            filters: self.local.filters.as_ref().map(|filters| filters.totals()).unwrap_or_default(),
            workers_started: self.counters.workers_started.load(Relaxed),
            worker_crashes: self.counters.worker_crashes.load(Relaxed),
            workers_killed: self.counters.workers_killed.load(Relaxed),
            queries_running: self.admission.running(),
            queries_waiting: self.admission.waiting(),
            memory_held_bytes: self.admission.memory.held(),
            workers_busy: pool.busy_workers(),
            workers_idle: pool.idle_workers(),
            slices_waiting: pool.waiting_slices(),
            nodes_avoided: self.local.peers.avoided().len(),
        }
    }

    async fn admit(&self, question: &Question) -> Result<Ticket, SearchError> {
        let mut ticket = self.admission.ticket(&question.principal, question.memory_bytes())?;
        ticket.take_turn(question.lane).await.map(|()| ticket)
    }

    async fn gather(&self, question: &Arc<Question>, memory: usize) -> Result<Gather, SearchError> {
        let local = &self.local;
        match (&question.cursor, &question.snapshot) {
            (Some(cursor), _) => {
                // The segments are the first page's, but sources and retention are as of now.
                local.catalog.confirmed().await?;
                let snapshot = local.catalog.at(cursor.snapshot).await?.ok_or(SearchError::CursorExpired)?;
                let gather = Gather::new(local, question, snapshot.clone())?;
                // That snapshot still shows what has been erased since.
                let dismissals = |id| snapshot.register(&Snapshot::register_of_dismissals(id));
                let searched = gather.selection.sources.keys().copied();
                let has_erased = searched.filter_map(dismissals).any(|it| it.version > cursor.snapshot);
                match has_erased {
                    true => Err(SearchError::CursorExpired),
                    false => Ok(gather),
                }
            }
            (_, Some(snapshot)) => Gather::new(local, question, snapshot.clone()),
            _ => Gather::confirmed(local, question, memory).await,
        }
    }

    pub(crate) async fn ask(&self, question: Question, started: Instant) -> Result<Events, SearchError> {
        let listing = self.running.add(&question.principal, &question.text, started);
        let admitted = listing.cancelled.run_until_cancelled(self.admit(&question)).await;
        let ticket = admitted
            .ok_or(SearchError::Cancelled)?
            .inspect_err(|_| self.counters.queries.lock().refused += 1)?;
        listing.set_state(QueryState::Running);
        let (local, question) = (self.local.clone(), Arc::new(question));
        let cover = question.is_confined().then(|| Cover::start(local.catalog.clone(), started));
        let started_on =
            listing.cancelled.run_until_cancelled(self.gather(&question, ticket.claim.share())).await;
        let gather = started_on.ok_or(SearchError::Cancelled)??;
        question.check_limit(&gather.selection, local.neighbours().cores)?;
        Outlet::open(self.counters.clone(), ticket, listing, cover, question.hold.clone(), move |outlet| {
            answer(local, question, gather, started, outlet).boxed()
        })
        .await
    }
}
