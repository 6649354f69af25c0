//! One node's handle on indexing.

use std::collections::BTreeSet;
use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use spoor_alerts::RuleBook;
use spoor_catalog::{Catalog, FileEntry, FileOutcome, SIXTH};
use spoor_model::{Environment, Source, SourceId, SourceSettings, TimeRange};
use spoor_net::{Services, Transport};
use spoor_store::Location;
use tokio::time::{Instant, timeout};
use tokio_util::sync::{CancellationToken, DropGuard};
use tokio_util::task::TaskTracker;

use crate::discovery::{self, Order, Sender};
use crate::node::{Node, Place};
use crate::pipeline::{AfterJob, Worker};
use crate::placement::{check_is_folder, check_settings, overlap_notes};
use crate::protocol::glimpsed::{Glimpsed, ListGlimpsed};
use crate::protocol::{ListPending, Overview, ShowOverview};
use crate::task::Task;
use crate::{
    Config, Error, FilePreview, Lag, Notified, PendingFile, SourceStatus, Status, Totals, dispatch,
    lag_relay, moves, notification, preview, rebuild, recheck, reindex, transitions, views,
};

const LOOKUPS_AT_ONCE: usize = 32;
const STATUS_PATIENCE: Duration = Duration::from_secs(1);
/// Outlasts a failover.
const PATIENCE: Duration = Duration::from_secs(15);

const AFTER_JOB: AfterJob = AfterJob {
    note_fetched: |node, tasks| {
        discovery::order(node, tasks[0].source, Order::note(tasks, SIXTH)).map(drop).boxed()
    },
    end_gaps: |node, tasks, began| moves::search_after_commit(node, tasks, began).map(drop).boxed(),
};

/// Dropping the last clone stops it, as [`Self::abort`] does.
#[derive(Clone)]
pub struct Indexer {
    pub(crate) node: Arc<Node>,
    draining: CancellationToken,
    stopped: Arc<DropGuard>,
    worker: Arc<Worker>,
    working: TaskTracker,
}

struct Loops {
    node: Arc<Node>,
    services: Services,
    stopped: CancellationToken,
}

impl Loops {
    /// The first run is made at once, since that registers its services.
    fn supervised<F, R>(&self, name: &'static str, run: R) -> impl Future<Output = Option<()>> + use<F, R>
    where
        F: Future<Output = ()> + Send,
        R: Fn(Arc<Node>, &Services) -> F,
    {
        let (node, services) = (self.node.clone(), self.services.clone());
        let mut first = Some(run(node.clone(), &services));
        self.stopped.clone().run_until_cancelled_owned(async move {
            let next = || first.take().unwrap_or_else(|| run(node.clone(), &services));
            node.catalog.keep_running(name, next).await;
        })
    }
}

impl Indexer {
    /// With none of its loops running.
    pub(crate) fn idle(
        catalog: Catalog,
        rules: RuleBook,
        transport: Arc<dyn Transport>,
        environment: Environment,
        config: Config,
    ) -> Self {
        let (lag, totals, readers, sightings, views) = Default::default();
        let node = Arc::new(Node {
            catalog,
            rules,
            transport,
            environment,
            config,
            lag,
            totals,
            readers,
            sightings,
            views,
        });
        let (draining, stopped) = (CancellationToken::new(), Arc::new(CancellationToken::new().drop_guard()));
        Self {
            worker: Worker::new(node.clone(), AFTER_JOB),
            node,
            draining,
            stopped,
            working: TaskTracker::new(),
        }
    }

    pub fn start(
        catalog: Catalog,
        rules: RuleBook,
        transport: Arc<dyn Transport>,
        services: &Services,
        environment: Environment,
        config: Config,
    ) -> Self {
        let indexer = Self::idle(catalog, rules, transport, environment, config);
        let Self { node, draining, stopped, worker, working } = &indexer;
        lag_relay::offer(node, services);
        views::offer(services);
        worker.offer_stripes(services);
        moves::lines::offer(services);
        let loops =
            Loops { node: node.clone(), services: services.clone(), stopped: stopped.token().clone() };
        tokio::spawn(loops.supervised("dispatch", dispatch::run));
        tokio::spawn(loops.supervised("discovery", discovery::run));
        tokio::spawn(loops.supervised("rebuild", |node, _| rebuild::run(node)));
        tokio::spawn(loops.supervised("damage", |node, _| rebuild::lasting::run(node)));
        tokio::spawn(loops.supervised("recheck", |node, _| recheck::run(node)));
        tokio::spawn(loops.supervised("moves", |node, _| moves::run(node)));
        tokio::spawn(loops.supervised("reindex", |node, _| reindex::run(node)));
        tokio::spawn(loops.supervised("restore", |node, _| transitions::run(node)));
        tokio::spawn(loops.supervised("lag", |node, _| lag_relay::follow_leaders(node)));
        let (beating, indexing, until) = (worker.clone(), worker.clone(), draining.clone());
        tokio::spawn(loops.supervised("leases", move |_, _| beating.clone().beat()));
        working.spawn(loops.supervised("indexing", move |_, _| indexing.clone().work(until.clone())));
        working.close();
        indexer
    }

    /// The largest lag among the chosen sources. It makes no request.
    pub fn lag(&self, chosen: impl Fn(SourceId) -> bool) -> Lag {
        self.node.lag.largest(&self.node.catalog, chosen)
    }

    /// As this node last heard of them. It makes no request.
    pub fn sources(&self) -> Vec<SourceStatus> {
        self.node.lag.sources(&self.node.catalog)
    }

    /// With when it was asked for. The files that it counts are noted first, if that can be done promptly.
    async fn overview(&self) -> Option<(Overview, Instant)> {
        let ask = async || {
            let asked = Instant::now();
            Some((self.node.insist(&ShowOverview, STATUS_PATIENCE).await?, asked))
        };
        let first = ask().await?;
        let note = async |source| {
            let order = discovery::order(&self.node, source, Order::Note(Vec::new()));
            matches!(timeout(STATUS_PATIENCE, order).await, Ok(Ok(()))).then_some(source)
        };
        let unnoted = first.0.sources.iter().filter(|(_, health)| health.unnoted.files > 0);
        let orders = Vec::from_iter(unnoted.map(|(source, _)| note(*source)));
        let noted = BTreeSet::from_iter(join_all(orders).await.into_iter().flatten());
        if noted.is_empty() {
            return Some(first);
        }
        let Some((mut overview, asked)) = ask().await else { return Some(first) };
        // What is unnoted now was found after this call began, so the answer is right without it.
        for (_, health) in overview.sources.iter_mut().filter(|(source, _)| noted.contains(source)) {
            let later = std::mem::take(&mut health.unnoted);
            health.files_pending = health.files_pending.saturating_sub(later.files);
            health.bytes_pending = health.bytes_pending.saturating_sub(later.bytes);
        }
        Some((overview, asked))
    }

    pub async fn status(&self) -> Status {
        let mut status = Status::default();
        if let Some((overview, asked)) = self.overview().await {
            let snapshot = self.node.catalog.latest();
            let is_behind = overview.sources.iter().any(|(source, _)| snapshot.source(*source).is_none());
            self.node.lag.hear_health(overview.sources, asked);
            // Otherwise a source that this node has not heard of would count as having no lag.
            status.current = !is_behind
                || matches!(timeout(STATUS_PATIENCE, self.node.catalog.confirmed()).await, Ok(Ok(_)));
            (status.bytes_per_second, status.files_per_second) =
                (overview.bytes_per_second, overview.files_per_second);
        }
        let mut overlaps: HashMap<_, _> = overlap_notes(&self.node.catalog.latest()).collect();
        status.sources = self.sources();
        status.sources.iter_mut().for_each(|source| source.overlap = overlaps.remove(&source.source));
        status
    }

    /// The files that are queued or being indexed. Of a very large backlog, the rest is only counted.
    /// Each is noted first, so it ends up indexed or as a gap whatever happens next.
    pub async fn pending_files(&self) -> Result<Vec<PendingFile>, Error> {
        self.pending_files_of(|_| true).await
    }

    /// The same, of the sources with these names, and of any that are too new to have one here. It waits for no other's discoverer.
    pub async fn pending_files_of(
        &self,
        is_wanted: impl Fn(&str) -> bool,
    ) -> Result<Vec<PendingFile>, Error> {
        let (mut files, mut after) = (Vec::new(), None);
        loop {
            let (list, format) = (ListPending { after }, self.node.catalog.format());
            let page = match format >= SIXTH {
                true => self.node.insist(&ListGlimpsed(list), PATIENCE).await.map(Glimpsed::unpack),
                false => self.node.insist(&list, PATIENCE).await,
            };
            let mut page = page.ok_or_else(|| Error::unavailable("the leader does not answer"))?;
            let Some(last) = page.last() else { return Ok(files) };
            after = Some((last.source, last.key.to_string()));
            let snapshot = self.node.catalog.latest();
            page.retain(|task| snapshot.source(task.source).is_none_or(|it| is_wanted(&it.source.name)));
            let page = self.not_failed_since(page).await?;
            let note = |tasks: &[Task]| {
                discovery::order(&self.node, tasks[0].source, Order::note(tasks.to_vec(), format))
            };
            let orders = Vec::from_iter(page.chunk_by(|a, b| a.source == b.source).map(note));
            timeout(PATIENCE, try_join_all(orders))
                .await
                .map_err(|_| Error::unavailable("the files that wait were not noted in time"))??;
            files.extend(page.into_iter().map(|Task { source, key, version, .. }| PendingFile {
                source,
                key: key.to_string(),
                size: version.size,
                etag: version.etag,
            }));
        }
    }

    /// An offer stays in the queue until it is leased, though another discoverer's may have ended as a failed file.
    async fn not_failed_since(&self, tasks: Vec<Task>) -> Result<Vec<Task>, Error> {
        let ledger = &self.node.catalog.confirmed_ledger().await?;
        let check = |task: Task| async move {
            let has_ended = |it: FileEntry| {
                matches!(it.outcome, FileOutcome::Failed { .. })
                    && it.seq > task.found_by
                    && it.file.version.same_content(&task.version)
            };
            let has_ended =
                ledger.snapshot().source(task.source).is_some_and(|it| it.totals.files_failed > 0)
                    && ledger.file(task.source, &task.key).await?.is_some_and(has_ended);
            Ok::<_, Error>(Vec::from_iter((!has_ended).then_some(task)))
        };
        stream::iter(tasks).map(check).buffered(LOOKUPS_AT_ONCE).try_concat().await
    }

    /// Lists every source afresh and returns once all that was there is indexed or failed, and nothing is left to
    /// index again. The catalog's latest snapshot on this node then holds it all.
    pub async fn settle(&self) -> Result<(), Error> {
        self.settle_within(None).await
    }

    /// Lists, and fails for, only the sources that are `named`.
    pub async fn settle_within(&self, named: Option<&BTreeSet<String>>) -> Result<(), Error> {
        reindex::format_settled(&self.node).await?;
        let snapshot = self.node.catalog.confirmed().await?;
        let sources =
            Vec::from_iter(snapshot.sources().filter(|state| {
                named.is_none_or(|it| spoor_model::names::rights_cover(it, &state.source.name))
            }));
        try_join_all(sources.iter().map(|state| self.catch_up(&state.source))).await?;
        self.node.catalog.confirmed().await?;
        moves::search_now(&self.node).await?;
        reindex::finished(&self.node).await;
        rebuild::finished(&self.node).await?;
        try_join_all(sources.iter().map(|state| recheck::tighten_gap(&self.node, state.source.id))).await?;
        Ok(())
    }

    pub(crate) async fn catch_up(&self, source: &Source) -> Result<(), Error> {
        let settle = async {
            // If the store is away, the listing says so.
            let _ = recheck::retry_unreadable(&self.node, source).await;
            discovery::backfill::settle(&self.node, source).await
        };
        tokio::select! {
            biased;
            settled = settle => settled?,
            error = discovery::out_of_reach(&self.node, source.id) => return Err(error),
        }
        self.node.catalog.confirmed().await?;
        transitions::finish(&self.node, source.id).await
    }

    /// Takes an S3 event message in any known shape, and returns once its files are queued and noted in the catalog.
    pub async fn notify(&self, message: &[u8]) -> Result<Notified, Error> {
        self.notify_within(Bytes::copy_from_slice(message), None, Sender::Admin).await
    }

    /// As if there were no sources but those that are `named`.
    pub async fn notify_within(
        &self,
        message: Bytes,
        named: Option<&BTreeSet<String>>,
        sender: Sender<'_>,
    ) -> Result<Notified, Error> {
        let message = notification::parse_aside(message).await.map_err(Error::unavailable)?;
        self.node.totals.lock().unknown_notifications += u64::from(message.unknown);
        if message.is_too_large {
            let most = notification::ITEMS_MAX;
            return Err(Error::invalid(format!(
                "a notification holds at most {most} JSON values; send it in parts"
            )));
        }
        if message.unknown && message.objects.is_empty() {
            return Err(Error::invalid("this is not an S3, SNS, EventBridge or CloudTrail event message"));
        }
        if let Some(subscription) = &message.subscription {
            discovery::confirm_subscription(&self.node, subscription).await?;
        }
        let announce = async {
            discovery::confirm_sources(&self.node, &message.objects, named).await?;
            discovery::announce(&self.node, &message.objects, named, sender, false).await
        };
        timeout(PATIENCE, announce)
            .await
            .map_err(|_| Error::unavailable("the source's node does not answer"))?
    }

    /// Shows how a few files at `url` would be read.
    pub async fn preview(&self, url: &str, settings: &SourceSettings) -> Result<Vec<FilePreview>, Error> {
        check_settings(&self.node, &Location::parse(url).map_err(Error::invalid)?.to_string(), settings)
            .await?;
        check_is_folder(&self.node, Place { url, access: &settings.access }).await?;
        preview::preview(&self.node, url, settings).await
    }

    /// Gives how many files are due, or at most how many. They are indexed in the background.
    pub async fn reindex(&self, source: SourceId, time: TimeRange) -> Result<u64, Error> {
        reindex::request(&self.node, source, time).await
    }

    /// Whether this node is indexing now.
    pub fn has_work(&self) -> bool {
        self.worker.has_work()
    }

    pub fn totals(&self) -> Totals {
        *self.node.totals.lock()
    }

    /// Takes no more work, gives what is under way a few seconds to commit, and stops.
    pub async fn drain(&self) {
        self.draining.cancel();
        self.working.wait().await;
        self.abort();
    }

    /// Stops every task at once, as a crash would.
    pub fn abort(&self) {
        self.stopped.token().cancel();
    }
}
