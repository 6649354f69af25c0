//! Runs a discoverer for each source that this node owns.

use std::collections::BTreeMap;
use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use spoor_catalog::{Overlap, SourceState};
use spoor_model::{Seq, Source, SourceId};
use spoor_net::{Services, serve};
use tokio::sync::{Notify, mpsc, oneshot};
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::discoverer::{self, kind_of};
use super::lister;
use super::pace::{BucketSources, Kind, POLL};
use super::reconcile::{first_looks, losses};
use super::remote::{Answer, Order, SERVICE, duty};
use crate::node::Node;

/// An order may arrive just before this node hears of its source.
const CATCH_UP: Duration = Duration::from_secs(1);
/// Each adjustment walks all sources, so those that are added in a rush are taken together.
const PAUSE_PER_THOUSAND_SOURCES: Duration = Duration::from_millis(25);
const RESTART_PAUSE: Duration = Duration::from_secs(1);

struct Running {
    source: Arc<Source>,
    /// Those that it divides its files with.
    neighbours: Vec<Arc<Source>>,
    bound_moved_back: Seq,
    orders: mpsc::UnboundedSender<(Order, oneshot::Sender<Answer>)>,
    _task: AbortOnDropHandle<()>,
}

struct Supervisor {
    node: Arc<Node>,
    running: Mutex<BTreeMap<SourceId, Running>>,
    /// A discoverer ends only if a part of it panics.
    ended: Arc<Notify>,
    /// Summed up here for all discoverers, or their work would grow with the square of their number.
    bucket_sources: Arc<Mutex<BucketSources>>,
}

/// Registers the service at once. Dropping the future stops every discoverer.
pub(crate) fn run(node: Arc<Node>, services: &Services) -> impl Future<Output = ()> + use<> {
    lister::offer(&node, services);
    first_looks::offer(&node, services);
    losses::offer(&node, services);
    let (running, ended, bucket_sources) = Default::default();
    let supervisor = Arc::new(Supervisor { node, running, ended, bucket_sources });
    let weak = Arc::downgrade(&supervisor);
    let obey = move |(source, order): (SourceId, Order)| {
        let weak = weak.clone();
        async move {
            let answer = weak.upgrade()?.pass_on(source, order).await?;
            answer.await.ok()
        }
    };
    services.register(SERVICE, serve(obey));
    async move {
        let catalog = &supervisor.node.catalog;
        let (mut snapshots, mut members) = (catalog.changes(), catalog.member_changes());
        let mut sources = Vec::new();
        loop {
            supervisor.adjust_all();
            // Most commits change no source, and finding owners among a thousand members is not free.
            let new_sources = async {
                let thousands = catalog.latest().source_count() as u32 / 1_000;
                if thousands > 0 {
                    sleep(PAUSE_PER_THOUSAND_SOURCES * thousands).await;
                }
                while snapshots.changed().await.is_ok() {
                    let now: Vec<_> = snapshots
                        .borrow()
                        .sources()
                        .map(|it| (it.source.clone(), it.bound_moved_back))
                        .collect();
                    if now != std::mem::replace(&mut sources, now.clone()) {
                        return Some(());
                    }
                }
                None
            };
            tokio::select! {
                Some(()) = new_sources => {}
                Ok(()) = members.changed() => {}
                () = supervisor.ended.notified() => {}
                () = supervisor.keep_summing_up() => {}
            }
        }
    }
}

impl Supervisor {
    async fn keep_summing_up(&self) {
        loop {
            let (snapshot, page_files) =
                (self.node.catalog.latest(), self.node.config.bucket_page_files as f64);
            let buckets = snapshot.sources().filter(|state| kind_of(&state.source) == Kind::Bucket);
            let sum = BucketSources::of(buckets.map(|state| state.totals.files_indexed as f64 / page_files));
            *self.bucket_sources.lock() = sum;
            drop(snapshot);
            sleep(POLL).await;
        }
    }

    fn adjust_all(&self) {
        let mut running = self.running.lock();
        let snapshot = self.node.catalog.latest();
        running.retain(|id, _| snapshot.source(*id).is_some());
        let overlaps = snapshot.nestings();
        snapshot.sources().for_each(|state| self.adjust(&mut running, state, &overlaps));
    }

    fn adjust_one(&self, source: SourceId) {
        let mut running = self.running.lock();
        let snapshot = self.node.catalog.latest();
        match snapshot.source(source) {
            Some(state) => self.adjust(&mut running, state, &snapshot.nestings()),
            None => drop(running.remove(&source)),
        }
    }

    /// A source whose settings changed or whose bound moved back starts afresh, which also retries its failed files.
    fn adjust(&self, running: &mut BTreeMap<SourceId, Running>, state: &SourceState, overlaps: &[Overlap]) {
        let &SourceState { ref source, bound_moved_back, .. } = state;
        if !self.node.catalog.owns(&duty(source.id)) {
            return drop(running.remove(&source.id));
        }
        let pairs = overlaps.iter().map(|pair| [&pair.outer.source, &pair.inner.source]);
        let neighbours: Vec<_> = pairs.filter(|pair| pair.contains(&source)).flatten().cloned().collect();
        let is_current = |it: &Running| {
            it.source == *source && it.neighbours == neighbours && it.bound_moved_back == bound_moved_back
        };
        if !running.get(&source.id).is_some_and(|it| is_current(it) && !it.orders.is_closed()) {
            running.insert(source.id, self.start(source.clone(), neighbours, bound_moved_back));
        }
    }

    fn start(&self, source: Arc<Source>, neighbours: Vec<Arc<Source>>, bound_moved_back: Seq) -> Running {
        tracing::info!(source = source.name, "this node now discovers the source's files");
        let (orders, inbox) = mpsc::unbounded_channel();
        let discovering = AssertUnwindSafe(discoverer::run(
            self.node.clone(),
            source.clone(),
            self.bucket_sources.clone(),
            inbox,
        ));
        let (node, ended, duty) = (self.node.clone(), self.ended.clone(), duty(source.id));
        let is_internal = source.is_internal();
        let task = tokio::spawn(async move {
            // Audit records that a restore has yet to copy would be taken for deleted.
            while is_internal && node.config.restoring.is_under_way() {
                sleep(RESTART_PAUSE).await;
            }
            let _ = discovering.catch_unwind().await;
            node.catalog.duty_failed(&duty, "it panicked");
            sleep(RESTART_PAUSE).await;
            ended.notify_one();
        });
        Running { source, neighbours, bound_moved_back, orders, _task: AbortOnDropHandle::new(task) }
    }

    async fn pass_on(&self, source: SourceId, order: Order) -> Option<oneshot::Receiver<Answer>> {
        if matches!(order, Order::Settle) {
            // Settings that were changed before the wait began must apply to it.
            self.node.catalog.confirmed().await.ok()?;
            self.adjust_one(source);
        } else if self.running.lock().get(&source).is_none_or(|running| running.orders.is_closed()) {
            let mut snapshots = self.node.catalog.changes();
            drop(timeout(CATCH_UP, snapshots.wait_for(|it| it.source(source).is_some())).await.ok()?);
            self.adjust_one(source);
        }
        let (reply, answer) = oneshot::channel();
        self.running.lock().get(&source)?.orders.send((order, reply)).ok()?;
        Some(answer)
    }
}
