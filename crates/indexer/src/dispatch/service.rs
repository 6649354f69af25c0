//! Serves the queue of leases to the cluster while this node leads, or is the deputy of a silent leader.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet, VecDeque};
use std::future::ready;
use std::ops::ControlFlow::{self, Break, Continue};
use std::sync::Arc;
use std::time::Duration;

use futures::{Stream, StreamExt, stream};
use parking_lot::Mutex;
use spoor_catalog::{DEPUTY_KNOWN_WITHIN, Member, SIXTH, Snapshot};
use spoor_model::{Environment, Seq, SourceId};
use spoor_net::{NodeAddress, Services, serve, serve_stream};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep, timeout};

use super::lease_queue::{LeaseQueue, TICK};
use super::overdue::{Deadlines, Relief};
use super::partners::{self, Candidate};
use super::stale_files::StaleFiles;
use super::throughput::Throughput;
use crate::config::Config;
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
/// For so long a node whose reads got no reply is given only the work that no other is ready for.
const LAST_CHOICE_FOR: Duration = Duration::from_secs(20);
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
    /// Until then, it hears which leases are under way.
    hands_out_from: Instant,
    members: Arc<[Member]>,
    /// As of the last tick.
    polling_demand: u64,
    /// The sources that have a backlog.
    backlogs: HashSet<SourceId>,
    lease_queue: LeaseQueue,
    deadlines: Deadlines,
    discoverers: HashMap<SourceId, Discoverer>,
    stale_files: StaleFiles,
    health: BTreeMap<SourceId, (Health, Instant)>,
    /// `health` has every source that there was at this instant. A deputy may have missed some, so it tells nobody of
    /// the lag or of what is pending.
    sources_counted: Option<Instant>,
    sources_counted_as_of: Seq,
    /// When each node was last heard, and its threads.
    nodes: HashMap<NodeAddress, (Instant, u64)>,
    threads: u64,
    /// By lane; then those with a free thread, and those that fetch ahead or are behind.
    waiters: [[VecDeque<Waiter>; 2]; 2],
    /// They get no work. Nodes that fail together are found silent up to a heartbeat apart, and a lease that passed from one
    /// to another would be lost twice, which makes its files suspects.
    falling_silent: BTreeSet<NodeAddress>,
    /// They have handed a lease back unfinished, as for a slow link, and get no work until they ask again. The member list says
    /// so only later, and until then they would seem the least busy of all.
    stepped_back: BTreeSet<NodeAddress>,
    /// When the reads of each last got no reply. It gives such files back at once, so it would seem the least busy too.
    unanswered: HashMap<NodeAddress, Instant>,
    throughput: Throughput,
}

type Shared = Arc<Mutex<Option<Dispatcher>>>;

/// Registers the services at once. The future makes them answer whenever this node is the acting leader.
pub(crate) fn run(node: Arc<Node>, services: &Services) -> impl Future<Output = ()> + use<> {
    let shared = Shared::default();
    register(&shared, services);
    async move {
        let mut leader = node.catalog.acting_leaders();
        let _stop = StopOnDrop(shared.clone());
        while leader.wait_for(|leader| leader.as_ref() == Some(&node.config.me)).await.is_ok() {
            let mut dispatcher =
                Dispatcher::new(&node.config, node.environment.clone(), &node.catalog.latest());
            dispatcher.follow_members(node.catalog.members());
            if node.catalog.has_peers() && node.catalog.format() >= SIXTH {
                dispatcher.hands_out_from += Claim::WAIT;
            }
            if !leads(&node) {
                dispatcher.sources_counted = None;
                dispatcher.hands_out_from = Instant::now() + DEPUTY_KNOWN_WITHIN;
            }
            *shared.lock() = Some(dispatcher);
            tokio::select! {
                () = keep_time(&shared, &node) => {}
                _ = leader.wait_for(|leader| leader.as_ref() != Some(&node.config.me)) => {}
            }
            *shared.lock() = None;
        }
    }
}

fn leads(node: &Node) -> bool {
    node.catalog.leader().as_ref() == Some(&node.config.me)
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
            let (leads, snapshot) = (leads(node), node.catalog.latest());
            if leads {
                dispatcher.count_sources(&snapshot, now);
            }
            dispatcher.follow_members(node.catalog.members());
            dispatcher.deadlines.silent = node.catalog.unheard_nodes(2);
            dispatcher.falling_silent = node.catalog.unheard_nodes(1);
            if now - ticked >= TICK {
                dispatcher.take_attendance(now);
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
    answer(shared, services, Dispatcher::claim);
    answer(shared, services, Dispatcher::find_partners);
    answer(shared, services, Dispatcher::are_in_hand);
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
    fn new(config: &Config, environment: Environment, snapshot: &Snapshot) -> Self {
        let now = Instant::now();
        Self {
            environment,
            queued_files_max: config.queued_files_max,
            queued_files_min: config.queued_files_min,
            polling_budget: config.polling_budget,
            hands_out_from: now,
            members: [].into(),
            lease_queue: LeaseQueue::after(snapshot.seq(), config.fresh_batch_work),
            deadlines: Deadlines::default(),
            discoverers: HashMap::new(),
            stale_files: StaleFiles::default(),
            health: snapshot.sources().map(|state| (state.source.id, (Health::default(), now))).collect(),
            sources_counted: Some(now),
            sources_counted_as_of: snapshot.seq(),
            nodes: HashMap::new(),
            threads: 0,
            polling_demand: 0,
            backlogs: HashSet::new(),
            waiters: Default::default(),
            falling_silent: BTreeSet::new(),
            stepped_back: BTreeSet::new(),
            unanswered: HashMap::new(),
            throughput: Throughput::default(),
        }
    }

    fn count_sources(&mut self, snapshot: &Snapshot, now: Instant) {
        let added = || (Health::of_source_added(self.sources_counted.map(|at| now - at)), now);
        if snapshot.seq() != self.sources_counted_as_of {
            for state in snapshot.sources() {
                self.health.entry(state.source.id).or_insert_with(added);
            }
        }
        (self.sources_counted, self.sources_counted_as_of) = (Some(now), snapshot.seq());
    }

    fn follow_members(&mut self, members: Arc<[Member]>) {
        self.lease_queue.cores = members.iter().map(|member| u64::from(member.cores)).sum();
        self.members = members;
    }

    fn take_attendance(&mut self, now: Instant) {
        let members = &self.members;
        let is_member = |node: &NodeAddress| members.binary_search_by(|it| it.address.cmp(node)).is_ok();
        self.nodes.retain(|node, (heard, _)| now - *heard < SILENCE_MAX || is_member(node));
        self.stepped_back.retain(|node| self.nodes.contains_key(node));
        self.unanswered.retain(|_, at| now - *at < LAST_CHOICE_FOR);
        self.threads = self.nodes.values().map(|(_, threads)| threads).sum();
    }

    fn tick(&mut self, elapsed: Duration, now: Instant, exists: impl Fn(SourceId) -> bool) {
        self.lease_queue.tick(now);
        self.stale_files.forget_old(now);
        if self.lease_queue.tasks_after(None).next().is_some() {
            self.throughput.worked_for(elapsed);
        }
        self.waiters.iter_mut().flatten().for_each(|waiters| {
            waiters.retain(|it| !it.reply.is_closed() && self.nodes.contains_key(&it.node))
        });
        for (source, _) in self.health.extract_if(.., |&source, _| !exists(source)) {
            self.discoverers.remove(&source);
            self.backlogs.remove(&source);
            self.lease_queue.forget_source(source);
        }
        self.polling_demand =
            self.health.values().filter_map(|(health, _)| health.polling).map(Polling::demand).sum();
        self.deadlines.tick(|id| self.lease_queue.is_held(id), |node| self.nodes.contains_key(node), now);
        self.deadlines.find_stuck(|node| self.nodes.get(node).map_or(1, |it| it.1), now);
    }

    fn hand_out(&mut self, now: Instant) {
        if now < self.hands_out_from {
            return;
        }
        if self.lease_queue.has_new_batch(now) {
            self.put_least_busy_first(now);
        }
        // They have waited longer than any in the queue.
        self.relieve_slow_nodes(Lane::Fresh, Relief::OfStuck, now);
        for lane in Lane::ALL {
            self.serve_waiters(
                lane,
                |dispatcher, node, id| {
                    let Self { lease_queue, deadlines, threads, .. } = dispatcher;
                    match lease_queue.lease_to(node, lane, id, *threads, now) {
                        Some(lease) => {
                            deadlines.start(&lease, lane, node.clone(), now);
                            Continue(Some(lease))
                        }
                        None if lease_queue.is_choosy() => Continue(None),
                        None => Break(()),
                    }
                },
                now,
            );
            self.relieve_slow_nodes(lane, Relief::OfLate, now);
        }
    }

    fn takes_work(&self, node: &NodeAddress) -> bool {
        !self.falling_silent.contains(node) && !self.stepped_back.contains(node)
    }

    /// Sends each node that is ready what `choose` has for it, until that has no more for any.
    fn serve_waiters(
        &mut self,
        lane: Lane,
        mut choose: impl FnMut(&mut Self, &NodeAddress, LeaseId) -> ControlFlow<(), Option<Lease>>,
        now: Instant,
    ) {
        for line in 0..2 {
            let mut at = 0;
            while let Some(Waiter { node, reply }) = self.waiters[lane as usize][line].get(at) {
                let is_ready = !reply.is_closed() && self.nodes.contains_key(node) && self.takes_work(node);
                let (node, id) = (node.clone(), LeaseId(self.environment.random()));
                match if is_ready { choose(self, &node, id) } else { Continue(None) } {
                    Break(()) => return,
                    Continue(None) => at += 1,
                    Continue(Some(lease)) => {
                        let waiter = self.waiters[lane as usize][line].remove(at).expect("it was just found");
                        if waiter.reply.send(lease).is_err() {
                            self.lease_queue.finish(id, Vec::new(), now);
                        }
                    }
                }
            }
        }
    }

    fn relieve_slow_nodes(&mut self, lane: Lane, relief: Relief, now: Instant) {
        if self.waiters[lane as usize].iter().all(VecDeque::is_empty) || !self.deadlines.needs(relief, lane) {
            return;
        }
        // A node that asked only to fetch ahead may have fallen idle since.
        let leases = self.deadlines.leases_by_holder(lane);
        let pass_on = |dispatcher: &mut Self, node: &NodeAddress, id| {
            let has_room = leases.get(node).is_none_or(|leases| *leases < dispatcher.nodes[node].1);
            // In a full cluster none has a free thread, and a busy one does better than waiting for that.
            let may = has_room || relief == Relief::OfStuck;
            let late = may.then(|| dispatcher.deadlines.pass_on(lane, relief, node, id, now)).flatten();
            Continue(late.and_then(|(late, is_silent)| dispatcher.lease_queue.reissue(late, id, is_silent)))
        };
        self.serve_waiters(lane, pass_on, now);
    }

    fn claim(&mut self, Claim { node, lane, lease }: Claim, now: Instant) -> Option<()> {
        if self.lease_queue.adopt(&lease, now) {
            self.deadlines.start(&lease, lane, node, now);
        }
        Some(())
    }

    fn are_in_hand(&mut self, AreInHand { source, keys }: AreInHand, now: Instant) -> Option<Vec<bool>> {
        let is_on_time = |lease| self.deadlines.is_on_time(lease);
        let is_in_hand = |key: String| self.lease_queue.is_in_hand(&(source, key.into()), is_on_time, now);
        Some(keys.into_iter().map(is_in_hand).collect())
    }

    fn find_partners(
        &mut self,
        FindPartners { lease, wanted, own }: FindPartners,
        now: Instant,
    ) -> Option<Vec<NodeAddress>> {
        let holder = self.deadlines.holder(lease).filter(|_| self.lease_queue.may_be_shared(lease))?;
        let busy = self.deadlines.delays(|node| self.nodes.get(node).map_or(1, |it| it.1), now);
        let is_fit = |node: &&NodeAddress| {
            *node != holder && self.takes_work(node) && !self.deadlines.is_behind(node, Lane::Fresh)
        };
        let nodes = self.members.iter().filter(|member| member.cores > 0).map(|member| &member.address);
        let candidates = nodes.filter(is_fit).filter_map(|node| {
            let busy_for = busy.get(node).copied().unwrap_or_default();
            Some(Candidate { node, threads: self.nodes.get(node)?.1, busy_for })
        });
        let partners = partners::choose(wanted, own, candidates.collect());
        self.deadlines.note_partners(lease, partners.clone());
        Some(partners)
    }

    /// A batch gets all its node's idle threads, so a large file is quickest if others go elsewhere meanwhile. Nodes that
    /// are equally busy take turns.
    fn put_least_busy_first(&mut self, now: Instant) {
        for waiters in self.waiters[Lane::Fresh as usize].iter_mut().filter(|it| it.len() > 1) {
            let busy = self.deadlines.delays(|node| self.nodes.get(node).map_or(1, |it| it.1), now);
            waiters.make_contiguous().sort_by_cached_key(|waiter| busy.get(&waiter.node));
        }
    }

    fn wait(&mut self, want: Want, now: Instant) -> oneshot::Receiver<Lease> {
        let (reply, receiver) = oneshot::channel();
        self.stepped_back.remove(&want.node);
        if self.nodes.insert(want.node.clone(), (now, want.threads)).is_none() {
            self.threads += want.threads;
        }
        let last_choice = !want.idle
            || self.deadlines.is_behind(&want.node, want.lane)
            || self.unanswered.contains_key(&want.node);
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
            None => Health::of_source_added(self.sources_counted.map(|at| now - at)).ages,
        };
        health.ages = before.updated(health.ages.after(under_way));
        self.stale_files.hear_report(watch.source, &offers, health.files_pending);
        match health.files_pending > BACKLOG_FILES {
            true => self.backlogs.insert(watch.source),
            false => self.backlogs.remove(&watch.source),
        };
        self.health.insert(watch.source, (health, now));
        // They make the other files of their folders take turns.
        offers.sort_by_key(|(task, _)| !task.is_of_deleted_object());
        offers.into_iter().for_each(|(task, waited)| self.lease_queue.offer_after(task, waited));
        self.hand_out(now);
        Some(Shares {
            allowance: (self.queued_files_max / self.backlogs.len().max(1) as u64).max(self.queued_files_min),
            busy_poll: busy_poll(self.polling_demand, self.polling_budget),
        })
    }

    fn heartbeat(&mut self, heartbeat: Heartbeat, now: Instant) -> Option<Lags> {
        self.deadlines.hear(&heartbeat.node, &heartbeat.leases);
        self.nodes.entry(heartbeat.node).and_modify(|(heard, _)| *heard = now);
        heartbeat.leases.into_iter().for_each(|lease| self.lease_queue.renew(lease));
        let sources =
            self.health.iter().map(|(&source, (health, heard))| (source, health.ages.after(now - *heard)));
        Some(Lags { sources: sources.collect(), others_added_within: now - self.sources_counted? })
    }

    fn finish(&mut self, finish: Finish, now: Instant) -> Option<()> {
        if finish.outcomes.iter().any(|outcome| matches!(outcome, Outcome::Trouble(_)))
            && let Some(holder) = self.deadlines.holder(finish.lease)
        {
            if finish.outcomes.iter().any(Outcome::is_silence) {
                self.unanswered.insert(holder.clone(), now);
                let [first_choice, last_choice] = &mut self.waiters[Lane::Fresh as usize];
                let (its, others) =
                    first_choice.drain(..).partition::<VecDeque<_>, _>(|it| it.node == *holder);
                *first_choice = others;
                last_choice.extend(its);
            }
            self.lease_queue.keep_from(
                holder,
                finish.lease,
                &finish.outcomes,
                &Vec::from_iter(self.nodes.keys()),
            );
        }
        if finish.outcomes.is_empty() {
            self.stepped_back.extend(self.deadlines.holder(finish.lease).cloned());
        } else if finish.outcomes.iter().all(|it| *it == Outcome::Done) {
            self.deadlines.note_speed(finish.lease, |node| self.nodes.get(node).map_or(1, |it| it.1), now);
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
        self.sources_counted?;
        let sources = self.health.iter().map(|(&source, (health, heard))| {
            let mut health = health.after(now - *heard);
            health.indexing_error = self.deadlines.complaint(source, now).or(health.indexing_error);
            (source, health)
        });
        let (bytes_per_second, files_per_second) = self.throughput.per_second();
        Some(Overview { sources: sources.collect(), bytes_per_second, files_per_second })
    }

    fn pending(&mut self, list: ListPending, _: Instant) -> Option<Vec<Task>> {
        self.sources_counted?;
        let tasks = self.lease_queue.tasks_after(list.after.map(|(source, key)| (source, key.into())));
        Some(tasks.filter(|task| task.reason.redoes().is_none()).take(PENDING_PAGE).cloned().collect())
    }
}

#[cfg(test)]
mod tests {
    use object_store::memory::InMemory;

    use super::*;
    use crate::task::{Reason, example};

    #[test]
    fn a_file_that_failed_on_a_free_node_goes_to_a_busy_one_and_stays_if_there_is_none() {
        for has_peer in [true, false] {
            let mut dispatcher = dispatcher();
            let want = |node: &str, idle| Want { node: node.into(), threads: 1, lane: Lane::Fresh, idle };
            let mut now = Instant::now();
            let mut busy = has_peer.then(|| dispatcher.wait(want("busy", false), now));
            dispatcher.lease_queue.offer_after(example(1, "new", 1, Reason::Fresh), Duration::ZERO);
            let (mut asked, mut failures) = (dispatcher.wait(want("unable", true), now), 0);
            while failures < 5
                && let Ok(lease) = asked.try_recv()
            {
                (asked, failures) = (dispatcher.wait(want("unable", true), now), failures + 1);
                let outcomes = vec![Outcome::Trouble("cannot read the rules".into())];
                dispatcher.finish(Finish { lease: lease.id, outcomes }, now);
                now += Duration::from_secs(10);
                dispatcher.tick(TICK, now, |_| true);
                dispatcher.hand_out(now);
            }
            assert_eq!(failures, if has_peer { 1 } else { 5 });
            assert!(busy.as_mut().is_none_or(|it| it.try_recv().is_ok()));
        }
    }

    fn dispatcher() -> Dispatcher {
        let config = Config::new("leader".into(), Arc::new(InMemory::new()), "s3://index".into());
        Dispatcher::new(&config, Environment::system(), &Snapshot::default())
    }

    fn ask(dispatcher: &mut Dispatcher, node: &str, now: Instant) -> oneshot::Receiver<Lease> {
        dispatcher.wait(Want { node: node.into(), threads: 1, lane: Lane::Fresh, idle: true }, now)
    }

    fn offer(dispatcher: &mut Dispatcher, key: &str, megabytes: u64) {
        dispatcher.lease_queue.offer_after(example(1, key, megabytes << 20, Reason::Fresh), Duration::ZERO);
    }

    #[test]
    fn a_deputy_renews_leases_but_tells_of_the_lag_only_once_it_leads() {
        let (mut deputy, now) = (Dispatcher { sources_counted: None, ..dispatcher() }, Instant::now());
        offer(&mut deputy, "a", 1);
        let lease = ask(&mut deputy, "node", now).try_recv().unwrap().id;
        let heartbeat = || Heartbeat { node: "node".into(), leases: vec![lease] };
        for _ in 0..20 {
            assert!(deputy.heartbeat(heartbeat(), now).is_none());
            deputy.tick(TICK, now, |_| true);
        }
        assert!(deputy.lease_queue.is_held(lease) && deputy.overview(ShowOverview, now).is_none());
        assert!(deputy.pending(ListPending { after: None }, now).is_none());
        deputy.count_sources(&Snapshot::default(), now);
        assert!(deputy.heartbeat(heartbeat(), now).is_some());
    }

    #[test]
    fn a_file_is_in_hand_only_while_its_lease_is_on_time_or_the_queue_moves() {
        let (mut dispatcher, start) = (dispatcher(), Instant::now());
        let in_hand = |dispatcher: &mut Dispatcher, seconds| {
            let now = start + Duration::from_secs(seconds);
            dispatcher.tick(TICK, now, |_| true);
            let keys = ["a", "b", "unknown"].map(String::from).into();
            dispatcher.are_in_hand(AreInHand { source: SourceId(1), keys }, now).unwrap()
        };
        ["a", "b"].into_iter().for_each(|key| offer(&mut dispatcher, key, 100));
        assert_eq!(in_hand(&mut dispatcher, 0), [false; 3]);
        ask(&mut dispatcher, "node", start).try_recv().unwrap();
        assert_eq!(in_hand(&mut dispatcher, 1), [true, true, false]);
        assert_eq!(in_hand(&mut dispatcher, 3), [true, false, false]);
        assert_eq!(in_hand(&mut dispatcher, 6), [false; 3]);
    }

    #[test]
    fn a_batch_goes_to_the_node_with_the_least_left_to_do_though_it_was_given_more() {
        let (mut dispatcher, start) = (dispatcher(), Instant::now());
        let now = start + Duration::from_secs(4);
        for (node, megabytes, since) in [("nearly done", 200, start), ("just begun", 100, now)] {
            offer(&mut dispatcher, node, megabytes);
            ask(&mut dispatcher, node, since).try_recv().unwrap();
        }
        let mut asked = ["just begun", "nearly done"].map(|node| ask(&mut dispatcher, node, now));
        offer(&mut dispatcher, "next", 100);
        dispatcher.hand_out(now);
        assert_eq!(asked.each_mut().map(|it| it.try_recv().is_ok()), [false, true]);
    }

    #[test]
    fn a_node_that_hands_a_file_back_gets_neither_that_nor_a_stripe_of_it_until_it_asks_again() {
        let (mut dispatcher, now) = (dispatcher(), Instant::now());
        let member = |address| Member::new(address, 1);
        dispatcher.follow_members(["a slow one", "b", "c"].map(member).into());
        offer(&mut dispatcher, "large", 750);
        let lease = ask(&mut dispatcher, "a slow one", now).try_recv().unwrap().id;
        let [mut slow, mut b, _c] = ["a slow one", "b", "c"].map(|node| ask(&mut dispatcher, node, now));
        dispatcher.finish(Finish { lease, outcomes: Vec::new() }, now);
        assert!(slow.try_recv().is_err());
        let lease = b.try_recv().unwrap().id;
        let partners = |it: &mut Dispatcher| it.find_partners(FindPartners { lease, wanted: 2, own: 1 }, now);
        assert_eq!(partners(&mut dispatcher).unwrap(), ["c"]);
        let _asked = ask(&mut dispatcher, "a slow one", now);
        assert_eq!(partners(&mut dispatcher).unwrap(), ["a slow one"]);
    }

    #[test]
    fn a_node_that_has_been_slow_is_the_last_choice_until_that_is_forgotten() {
        for (millis, idle_seconds, is_chosen) in [(1_100, 0, true), (2_500, 0, false), (2_500, 120, true)] {
            let (mut dispatcher, mut now) = (dispatcher(), Instant::now());
            let nodes = ["doubtful", "second", "third"];
            dispatcher.tick(TICK, now, |_| true);
            for (turn, node) in nodes.iter().cycle().take(15).enumerate() {
                offer(&mut dispatcher, &turn.to_string(), 20);
                let lease = ask(&mut dispatcher, node, now).try_recv().unwrap().id;
                now += Duration::from_millis(if *node == "doubtful" { millis } else { 1_000 });
                dispatcher.finish(Finish { lease, outcomes: vec![Outcome::Done] }, now);
            }
            now += Duration::from_secs(idle_seconds);
            if idle_seconds > 0 {
                dispatcher.tick(TICK, now, |_| true);
            }
            let mut asked = nodes.map(|node| ask(&mut dispatcher, node, now));
            offer(&mut dispatcher, "large", 200);
            dispatcher.hand_out(now);
            assert_eq!(asked.each_mut().map(|it| it.try_recv().is_ok()), [is_chosen, !is_chosen, false]);
        }
    }

    #[test]
    fn while_the_others_have_a_backlog_a_hung_lease_is_reported_and_then_it_is_passed_on() {
        let mut dispatcher = dispatcher();
        let want = |node: &str| Want { node: node.into(), threads: 1, lane: Lane::Bulk, idle: true };
        for key in (0..10).map(|number| number.to_string()) {
            dispatcher.lease_queue.offer_after(example(1, &key, 1 << 30, Reason::Historical), Duration::ZERO);
        }
        let hung = dispatcher.wait(want("hung"), Instant::now()).try_recv().unwrap();
        let now = Instant::now() + Duration::from_hours(1);
        dispatcher.tick(TICK, now, |_| true);
        for turn in 0..10 {
            assert!(dispatcher.deadlines.complaint(SourceId(1), now).unwrap().contains("node hung"));
            let lease = dispatcher.wait(want("sound"), now).try_recv().unwrap();
            assert_eq!(lease.files[0].task.key == hung.files[0].task.key, turn == 9);
            dispatcher.finish(Finish { lease: lease.id, outcomes: vec![Outcome::Done] }, now);
        }
        assert!(dispatcher.lease_queue.tasks_after(None).next().is_none());
    }

    /// The longest that a file waits, when one lands each tick and the first node renews its leases but ends none.
    fn longest_wait_beside_a_hung_node(nodes: usize, threads: u64, is_shared: bool) -> Duration {
        let mut dispatcher = dispatcher();
        let member = |number| Member { address: format!("node{number}"), cores: threads as u32, zone: None };
        dispatcher.follow_members((0..nodes).map(member).collect());
        let (mut now, mut longest) = (Instant::now(), Duration::ZERO);
        let (mut asked, mut landed, mut hung) = (HashMap::new(), HashMap::<String, _>::new(), Vec::new());
        for key in (0..60).map(|number| number.to_string()) {
            for (node, hangs) in (0..nodes).map(|number| (member(number).address, number == 0)) {
                // Like a worker, it asks again as soon as it is given a lease.
                loop {
                    let leases = if hangs { hung.clone() } else { Vec::new() };
                    let idle = (leases.len() as u64) < threads;
                    dispatcher.heartbeat(Heartbeat { node: node.clone(), leases }, now);
                    let want = Want { node: node.clone(), threads, lane: Lane::Fresh, idle };
                    let reply = asked.entry(node.clone()).or_insert_with(|| dispatcher.wait(want, now));
                    let Ok(lease) = reply.try_recv() else { break };
                    asked.remove(&node);
                    if is_shared {
                        dispatcher
                            .find_partners(FindPartners { lease: lease.id, wanted: 16, own: threads }, now);
                    }
                    if hangs {
                        hung.push(lease.id);
                    } else {
                        lease.files.iter().for_each(|file| _ = landed.remove(&*file.task.key));
                        let outcomes = vec![Outcome::Done; lease.files.len()];
                        dispatcher.finish(Finish { lease: lease.id, outcomes }, now);
                    }
                }
            }
            dispatcher.lease_queue.offer_after(example(1, &key, 1, Reason::Fresh), Duration::ZERO);
            landed.insert(key, now);
            now += TICK;
            dispatcher.tick(TICK, now, |_| true);
            dispatcher.hand_out(now);
            longest = landed.values().map(|&at| now - at).fold(longest, Duration::max);
        }
        assert!(!hung.is_empty());
        longest
    }

    #[test]
    fn the_files_of_a_hung_node_go_to_the_others_whether_or_not_those_are_its_partners() {
        for is_shared in [false, true] {
            for (nodes, threads) in (2..=9).flat_map(|nodes| [1, 2, 4].map(|threads| (nodes, threads))) {
                let wait = longest_wait_beside_a_hung_node(nodes, threads, is_shared);
                assert!(
                    wait.as_secs() < 6,
                    "{wait:?}: {nodes} nodes of {threads} threads, shared: {is_shared}"
                );
            }
        }
    }

    /// Six nodes of one thread hold two leases each for two minutes, and the queue never empties. A lease takes so many
    /// ticks, by its node and number. Gives the longest time from a file's first lease to its end, and how many were leased again.
    fn on_full_cores(ticks: impl Fn(usize, u32) -> u32) -> (Duration, usize) {
        let (mut dispatcher, start) = (dispatcher(), Instant::now());
        let nodes = Vec::from_iter((0..6).map(|number| format!("node{number}")));
        dispatcher.follow_members(nodes.iter().map(|node| Member::new(node, 1)).collect());
        let mut jobs = vec![Vec::<(Lease, u32)>::new(); nodes.len()];
        let (mut first_leased, mut longest, mut leased, mut again) = (HashMap::new(), 0, 0, 0);
        for tick in 0..240 {
            let now = start + TICK * tick;
            dispatcher.tick(TICK, now, |_| true);
            for (number, (node, jobs)) in nodes.iter().zip(&mut jobs).enumerate() {
                for (lease, _) in jobs.extract_if(.., |(_, until)| *until <= tick) {
                    first_leased.remove(&lease.files[0].task.key);
                    dispatcher.finish(Finish { lease: lease.id, outcomes: vec![Outcome::Done] }, now);
                }
                let leases = jobs.iter().map(|(lease, _)| lease.id).collect();
                dispatcher.heartbeat(Heartbeat { node: node.clone(), leases }, now);
                if jobs.len() < 2 {
                    offer(&mut dispatcher, &leased.to_string(), 70);
                    let want =
                        Want { node: node.clone(), threads: 1, lane: Lane::Fresh, idle: jobs.is_empty() };
                    let lease = dispatcher.wait(want, now).try_recv().unwrap();
                    again += usize::from(
                        *first_leased.entry(lease.files[0].task.key.clone()).or_insert(tick) < tick,
                    );
                    jobs.push((lease, tick + ticks(number, leased)));
                    leased += 1;
                }
            }
            longest = first_leased.values().map(|since| tick - since).fold(longest, u32::max);
        }
        (TICK * longest, again)
    }

    #[test]
    fn the_files_of_a_hung_node_go_to_the_others_though_none_is_ever_idle() {
        let (longest, again) = on_full_cores(|node, lease| if node == 0 { 1_000 } else { 5 + lease % 3 });
        assert!(longest.as_secs() < 20 && again == 2, "{longest:?}, {again}");
    }

    #[test]
    fn a_full_cluster_that_misses_every_deadline_does_nothing_twice() {
        for least in [10, 20, 60] {
            assert_eq!(on_full_cores(|_, lease| least + lease * 7 % least).1, 0, "{least}");
        }
    }
}
