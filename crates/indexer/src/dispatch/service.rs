//! Serves the queue of leases to the cluster while this node leads.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::future::ready;
use std::sync::Arc;
use std::time::Duration;

use futures::{Stream, StreamExt, stream};
use parking_lot::Mutex;
use spoor_catalog::{Member, Snapshot};
use spoor_model::{Environment, SourceId};
use spoor_net::{NodeAddress, Services, serve, serve_stream};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep, timeout};

use super::lease_queue::{LeaseQueue, TICK};
use super::overdue::Deadlines;
use super::stale_files::StaleFiles;
use super::throughput::Throughput;
use crate::node::Node;
use crate::protocol::glimpsed::{Glimpsed, ListGlimpsed, WATCH_GLIMPSED};
use crate::protocol::polling::{Polling, busy_poll};
use crate::protocol::{Lane, Lease, LeaseId, *};
use crate::task::{Outcome, Task};

/// How often a gathered batch is looked for.
const STEP: Duration = Duration::from_millis(50);
/// A node that is silent for this long, and not a member, may be paused, and a lease would only wait on it.
const SILENCE_MAX: Duration = Duration::from_secs(2);
/// A source with more files pending has a backlog.
const BACKLOG_FILES: u64 = 1_000;
const PENDING_PAGE: usize = 20_000;

struct Discoverer {
    session: u64,
    answered: Instant,
    news: mpsc::UnboundedSender<News>,
}

struct Waiter {
    node: NodeAddress,
    reply: oneshot::Sender<Lease>,
}

struct Dispatcher {
    environment: Environment,
    queued_files_max: u64,
    queued_files_min: u64,
    polling_budget: u32,
    /// As of the last tick.
    polling_demand: u64,
    lease_queue: LeaseQueue,
    deadlines: Deadlines,
    discoverers: HashMap<SourceId, Discoverer>,
    stale_files: StaleFiles,
    health: BTreeMap<SourceId, (Health, Instant)>,
    /// `health` has every source that there was at this instant.
    sources_counted: Instant,
    /// When each node was last heard, and its threads.
    nodes: HashMap<NodeAddress, (Instant, u64)>,
    threads: u64,
    /// By lane; then those with a free thread, and those that fetch ahead or are behind.
    waiters: [[VecDeque<Waiter>; 2]; 2],
    throughput: Throughput,
}

type Shared = Arc<Mutex<Option<Dispatcher>>>;

/// Registers the services at once. The future makes them answer whenever this node is the leader.
pub(crate) fn run(node: Arc<Node>, services: &Services) -> impl Future<Output = ()> + use<> {
    let shared = Shared::default();
    register(&shared, services);
    async move {
        let mut leader = node.catalog.leader_changes();
        let _stop = StopOnDrop(shared.clone());
        while leader.wait_for(|leader| leader.as_ref() == Some(&node.config.me)).await.is_ok() {
            *shared.lock() = Some(Dispatcher::new(&node));
            tokio::select! {
                () = keep_time(&shared, &node) => {}
                _ = leader.wait_for(|leader| leader.as_ref() != Some(&node.config.me)) => {}
            }
            *shared.lock() = None;
        }
    }
}

struct StopOnDrop(Shared);

impl Drop for StopOnDrop {
    fn drop(&mut self) {
        *self.0.lock() = None;
    }
}

async fn keep_time(shared: &Shared, node: &Node) {
    let mut ticked = Instant::now();
    loop {
        sleep(STEP).await;
        let now = Instant::now();
        if let Some(dispatcher) = &mut *shared.lock() {
            let snapshot = node.catalog.latest();
            dispatcher.count_sources(&snapshot, now);
            if now - ticked >= TICK {
                dispatcher.take_attendance(&node.catalog.members(), now);
                dispatcher.tick(now - ticked, now, |source| snapshot.source(source).is_some());
                ticked = now;
            }
            dispatcher.hand_out(now);
        }
    }
}

fn register(shared: &Shared, services: &Services) {
    fn answer<Q: Request + 'static>(
        shared: &Shared,
        services: &Services,
        handler: fn(&mut Dispatcher, Q, Instant) -> Option<Q::Reply>,
    ) {
        let shared = shared.clone();
        let handle =
            move |request| ready(shared.lock().as_mut().and_then(|it| handler(it, request, Instant::now())));
        services.register(Q::SERVICE, serve(handle));
    }
    answer(shared, services, Dispatcher::report);
    answer(shared, services, Dispatcher::heartbeat);
    answer(shared, services, Dispatcher::finish);
    answer(shared, services, Dispatcher::overview);
    answer(shared, services, Dispatcher::pending);
    answer(shared, services, |it, report: Glimpsed<Report>, now| it.report(report.unpack(), now));
    answer(shared, services, |it, ListGlimpsed(list), now| it.pending(list, now).map(Glimpsed::pack));

    let dispatcher = shared.clone();
    let lease = move |want: Want| {
        let waiting = dispatcher.lock().as_mut().map(|it| it.wait(want, Instant::now()));
        async move { Some(timeout(Want::WAIT, waiting?).await.ok().and_then(Result::ok)) }
    };
    services.register(Want::SERVICE, serve(lease));

    let (bare, glimpsed) = (shared.clone(), shared.clone());
    services.register(WATCH, serve_stream(move |watch| open_session(&bare, watch)));
    services.register(
        WATCH_GLIMPSED,
        serve_stream(move |watch| open_session(&glimpsed, watch).map(Glimpsed::pack)),
    );
}

fn open_session(shared: &Shared, watch: Watch) -> impl Stream<Item = News> + use<> {
    let (news, mut receiver) = mpsc::unbounded_channel();
    if let Some(dispatcher) = &mut *shared.lock() {
        let _ = news.send(News::new());
        if let Some(stale) = dispatcher.stale_files.news_of(watch.source) {
            let _ = news.send(stale);
        }
        let discoverer = Discoverer { session: watch.session, answered: Instant::now(), news };
        dispatcher.discoverers.insert(watch.source, discoverer);
    }
    stream::poll_fn(move |context| receiver.poll_recv(context))
}

impl Dispatcher {
    fn new(node: &Node) -> Self {
        let (now, snapshot) = (Instant::now(), node.catalog.latest());
        Self {
            environment: node.environment.clone(),
            queued_files_max: node.config.queued_files_max,
            queued_files_min: node.config.queued_files_min,
            polling_budget: node.config.polling_budget,
            lease_queue: LeaseQueue::after(snapshot.seq()),
            deadlines: Deadlines::default(),
            discoverers: HashMap::new(),
            stale_files: StaleFiles::default(),
            health: snapshot.sources().map(|state| (state.source.id, (Health::default(), now))).collect(),
            sources_counted: now,
            nodes: HashMap::new(),
            threads: 0,
            polling_demand: 0,
            waiters: Default::default(),
            throughput: Throughput::default(),
        }
    }

    fn count_sources(&mut self, snapshot: &Snapshot, now: Instant) {
        let added = || (Health::of_source_added(Some(now - self.sources_counted)), now);
        for state in snapshot.sources() {
            self.health.entry(state.source.id).or_insert_with(added);
        }
        self.sources_counted = now;
    }

    fn take_attendance(&mut self, members: &[Member], now: Instant) {
        let is_member = |node: &NodeAddress| members.binary_search_by(|it| it.address.cmp(node)).is_ok();
        self.nodes.retain(|node, (heard, _)| now - *heard < SILENCE_MAX || is_member(node));
        self.threads = self.nodes.values().map(|(_, threads)| threads).sum();
    }

    fn tick(&mut self, elapsed: Duration, now: Instant, exists: impl Fn(SourceId) -> bool) {
        self.lease_queue.tick(now);
        self.stale_files.forget_old(now);
        if self.lease_queue.tasks_after(None).next().is_some() {
            self.throughput.worked_for(elapsed);
        }
        self.waiters
            .iter_mut()
            .flatten()
            .for_each(|waiters| waiters.retain(|waiter| !waiter.reply.is_closed()));
        for (source, _) in self.health.extract_if(.., |&source, _| !exists(source)) {
            self.discoverers.remove(&source);
            self.lease_queue.forget_source(source);
        }
        self.polling_demand =
            self.health.values().filter_map(|(health, _)| health.polling).map(Polling::demand).sum();
        self.deadlines.tick(|id| self.lease_queue.is_held(id), |node| self.nodes.contains_key(node), now);
    }

    fn hand_out(&mut self, now: Instant) {
        for lane in Lane::ALL {
            for waiters in &mut self.waiters[lane as usize] {
                let mut passed_over = Vec::new();
                while let Some(waiter) = waiters.pop_front() {
                    if waiter.reply.is_closed() || !self.nodes.contains_key(&waiter.node) {
                        continue;
                    }
                    let id = LeaseId(self.environment.random());
                    let Some(lease) = self.lease_queue.lease_to(&waiter.node, lane, id, self.threads, now)
                    else {
                        passed_over.push(waiter);
                        if self.lease_queue.is_choosy() {
                            continue;
                        }
                        break;
                    };
                    self.deadlines.start(&lease, lane, waiter.node, now);
                    if waiter.reply.send(lease).is_err() {
                        self.lease_queue.finish(id, Vec::new(), now);
                    }
                }
                passed_over.into_iter().rev().for_each(|waiter| waiters.push_front(waiter));
            }
            self.relieve_slow_nodes(lane, now);
        }
    }

    fn relieve_slow_nodes(&mut self, lane: Lane, now: Instant) {
        if !self.deadlines.has_late(lane) || self.waiters[lane as usize].iter().all(VecDeque::is_empty) {
            return;
        }
        // A node that asked only to fetch ahead may have fallen idle since.
        let loads = self.deadlines.loads(lane);
        for waiters in &mut self.waiters[lane as usize] {
            let mut at = 0;
            while let Some(Waiter { node, reply }) = waiters.get(at) {
                let id = LeaseId(self.environment.random());
                if !reply.is_closed()
                    && self.nodes.get(node).is_some_and(|(_, threads)| loads.get(node) < Some(threads))
                    && let Some(late) = self.deadlines.pass_on(lane, node, id, now)
                    && let Some(lease) = self.lease_queue.reissue(late, id)
                {
                    if waiters.remove(at).is_none_or(|waiter| waiter.reply.send(lease).is_err()) {
                        self.lease_queue.finish(id, Vec::new(), now);
                    }
                } else {
                    at += 1;
                }
            }
        }
    }

    fn wait(&mut self, want: Want, now: Instant) -> oneshot::Receiver<Lease> {
        let (reply, receiver) = oneshot::channel();
        if self.nodes.insert(want.node.clone(), (now, want.threads)).is_none() {
            self.threads += want.threads;
        }
        let last_choice = !want.idle || self.deadlines.is_behind(&want.node, want.lane);
        self.waiters[want.lane as usize][usize::from(last_choice)]
            .push_back(Waiter { node: want.node, reply });
        self.hand_out(now);
        receiver
    }

    fn report(&mut self, report: Report, now: Instant) -> Option<Shares> {
        let Report { watch, mut offers, mut health, made_after } = report;
        let discoverer =
            self.discoverers.get_mut(&watch.source).filter(|known| known.session == watch.session)?;
        let under_way = (now - std::mem::replace(&mut discoverer.answered, now)).saturating_sub(made_after);
        let before = match self.health.get(&watch.source) {
            Some((before, heard)) => before.ages.after(now - *heard),
            None => Health::of_source_added(Some(now - self.sources_counted)).ages,
        };
        health.ages = before.updated(health.ages.after(under_way));
        self.stale_files.hear_report(watch.source, &offers, health.files_pending);
        self.health.insert(watch.source, (health, now));
        // They make the other files of their folders take turns.
        offers.sort_by_key(|(task, _)| !task.is_of_deleted_object());
        offers.into_iter().for_each(|(task, waited)| self.lease_queue.offer_after(task, waited));
        self.hand_out(now);
        let backlogs = self.health.values().filter(|(health, _)| health.files_pending > BACKLOG_FILES);
        Some(Shares {
            allowance: (self.queued_files_max / backlogs.count().max(1) as u64).max(self.queued_files_min),
            busy_poll: busy_poll(self.polling_demand, self.polling_budget),
        })
    }

    fn heartbeat(&mut self, heartbeat: Heartbeat, now: Instant) -> Option<Lags> {
        self.deadlines.hear(&heartbeat.node, &heartbeat.leases);
        self.nodes.entry(heartbeat.node).and_modify(|(heard, _)| *heard = now);
        heartbeat.leases.into_iter().for_each(|lease| self.lease_queue.renew(lease));
        let sources =
            self.health.iter().map(|(&source, (health, heard))| (source, health.ages.after(now - *heard)));
        Some(Lags { sources: sources.collect(), others_added_within: now - self.sources_counted })
    }

    fn finish(&mut self, finish: Finish, now: Instant) -> Option<()> {
        if finish.outcomes.iter().any(|outcome| matches!(outcome, Outcome::Trouble(_)))
            && let Some(holder) = self.deadlines.holder(finish.lease)
        {
            self.lease_queue.keep_from(
                holder,
                finish.lease,
                &finish.outcomes,
                &Vec::from_iter(self.nodes.keys()),
            );
        }
        self.deadlines.finished(finish.lease);
        let mut by_source: BTreeMap<SourceId, News> = BTreeMap::new();
        for (task, outcome) in self.lease_queue.finish(finish.lease, finish.outcomes, now) {
            match outcome {
                Outcome::Done => self.throughput.finished(task.version.size),
                Outcome::Stale if task.reason.redoes().is_none() => self.stale_files.add(task.clone(), now),
                _ => {}
            }
            by_source.entry(task.source).or_default().push((task, outcome));
        }
        for (source, news) in by_source {
            if let Some(discoverer) = self.discoverers.get(&source) {
                let _ = discoverer.news.send(news);
            }
        }
        self.hand_out(now);
        Some(())
    }

    fn overview(&mut self, _: ShowOverview, now: Instant) -> Option<Overview> {
        let sources = self.health.iter().map(|(&source, (health, heard))| {
            let mut health = health.after(now - *heard);
            health.indexing_error = self.deadlines.complaint(source, now).or(health.indexing_error);
            (source, health)
        });
        let (bytes_per_second, files_per_second) = self.throughput.per_second();
        Some(Overview { sources: sources.collect(), bytes_per_second, files_per_second })
    }

    fn pending(&mut self, list: ListPending, _: Instant) -> Option<Vec<Task>> {
        let tasks = self.lease_queue.tasks_after(list.after.map(|(source, key)| (source, key.into())));
        Some(tasks.filter(|task| task.reason.redoes().is_none()).take(PENDING_PAGE).cloned().collect())
    }
}
