//! Runs slices on other nodes until each has exactly one outcome. Coordinators and relays both use it.

use std::collections::{BTreeMap, HashSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use spoor_net::NodeAddress;
use tokio::sync::mpsc;
use tokio::time::{Instant, Interval, MissedTickBehavior, interval_at, sleep};
use tokio_util::task::AbortOnDropHandle;

use crate::local_node::LocalNode;
use crate::outcome::{Cause, Outcome};
use crate::protocol::{Lane, Reply, Task, Terms, Vitals};
use crate::schedule::hedging::{Action, AttemptId, Kind, Role, SliceId, Watch};
use crate::schedule::placement::{Assignment, Neighbours, Reads};
use crate::schedule::second_opinions::SecondOpinions;
use crate::worker::Resident;
use crate::{Stats, timeline};

const TICK: Duration = Duration::from_millis(10);
/// Workers die for many reasons. A slice that kills this many is taken to be the cause.
const MOST_CRASHES: u32 = 3;
const MOST_REFUSALS: u32 = 12;
const RETRIES_AT_ONCE: usize = 3;
const RETRY_PAUSE: Duration = Duration::from_millis(200);

pub struct Scatter {
    local: Arc<LocalNode>,
    neighbours: Arc<Neighbours>,
    watch: Watch,
    slices: BTreeMap<SliceId, Slice>,
    settled: VecDeque<Settled>,
    next_id: u64,
    sender: mpsc::UnboundedSender<(SliceId, AttemptId, News)>,
    receiver: mpsc::UnboundedReceiver<(SliceId, AttemptId, News)>,
    ticks: Interval,
    vitals: Vitals,
    /// Of attempts that have ended.
    spent: Stats,
    workers: HashSet<u64>,
    helper: Option<NodeAddress>,
    /// A slice of this hunt has stalled or crawled on each, while another node did it.
    overtaken: Vec<NodeAddress>,
    pub second_opinions: SecondOpinions,
}

pub struct Settled {
    pub id: SliceId,
    pub task: Arc<Task>,
    pub outcome: Outcome,
}

struct Slice {
    task: Arc<Task>,
    launched: Instant,
    attempts: Vec<Attempt>,
    tried: Vec<NodeAddress>,
    crashes: u32,
    refusals: u32,
    /// Of an attempt that gave up some hung reads. It is taken if no other does better.
    stalled: Option<Box<Outcome>>,
}

struct Attempt {
    id: AttemptId,
    assignment: Assignment,
    spent: Stats,
    _call: AbortOnDropHandle<()>,
}

enum News {
    Pulse {
        spent: Stats,
        progressed: bool,
    },
    Done {
        outcome: Box<Outcome>,
        spent: Stats,
        workers: Vec<u64>,
    },
    Crashed,
    /// The node cannot be reached, or cannot take the slice.
    Refused(String),
}

impl Scatter {
    /// `vitals` is kept up to date for this scatter's own parent.
    pub fn new(local: Arc<LocalNode>, role: Role, hedging: bool, vitals: Vitals) -> Self {
        let (sender, receiver) = mpsc::unbounded_channel();
        let mut ticks = interval_at(Instant::now() + TICK, TICK);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let neighbours = local.neighbours();
        let mut watch = Watch::new(role, hedging, local.config.patience);
        watch.own_delay = local.peers.usual_round_trip();
        Self {
            neighbours,
            watch,
            local,
            slices: BTreeMap::new(),
            settled: VecDeque::new(),
            next_id: 0,
            sender,
            receiver,
            ticks,
            vitals,
            spent: Stats::default(),
            workers: HashSet::new(),
            helper: None,
            overtaken: Vec::new(),
            second_opinions: SecondOpinions::default(),
        }
    }

    pub fn neighbours(&self) -> &Neighbours {
        &self.neighbours
    }

    pub fn launch(&mut self, task: Task) -> SliceId {
        let id = self.fresh_id();
        let kind =
            Kind { probes: task.pieces.iter().all(|piece| piece.is_lookup()), relayed: task.workers > 1 };
        self.watch.is_hunt = !task.terms.lane.is_bulk();
        self.watch.guesses = self.local.guesses[usize::from(task.terms.lane.is_bulk())].clone();
        self.watch.add(id, kind, task.weight() / task.workers as u64);
        self.spent.slices += u64::from(task.workers == 1);
        let slice = Slice {
            task: Arc::new(task),
            launched: Instant::now(),
            attempts: Vec::new(),
            tried: Vec::new(),
            crashes: 0,
            refusals: 0,
            stalled: None,
        };
        self.slices.insert(id, slice);
        self.attempt(id);
        id
    }

    /// Cancels every slice that `unwanted` picks, whatever it may already have found.
    pub fn withdraw(&mut self, unwanted: impl Fn(&Task) -> bool) -> Vec<(SliceId, Arc<Task>)> {
        let ids: Vec<_> =
            self.slices.iter().filter(|(_, slice)| unwanted(&slice.task)).map(|(id, _)| *id).collect();
        let mut withdrawn: Vec<_> = ids.into_iter().filter_map(|id| Some((id, self.end(id)?))).collect();
        self.settled.retain(|settled| {
            let keep = !unwanted(&settled.task);
            withdrawn.extend((!keep).then(|| (settled.id, settled.task.clone())));
            keep
        });
        withdrawn
    }

    /// The next slice to get its outcome, or None if none is running. Safe to drop midway.
    pub async fn next(&mut self) -> Option<Settled> {
        while self.settled.is_empty() && !self.slices.is_empty() {
            tokio::select! {
                biased;
                _ = self.ticks.tick() => self.tick(),
                Some((slice, attempt, news)) = self.receiver.recv() => self.hear(slice, attempt, news),
            }
        }
        self.settled.pop_front()
    }

    pub fn spent(&self) -> Stats {
        let mut total = self.spent;
        self.slices.values().flat_map(|slice| &slice.attempts).for_each(|attempt| total += attempt.spent);
        total
    }

    pub fn workers(&self) -> &HashSet<u64> {
        &self.workers
    }

    fn fresh_id(&mut self) -> u64 {
        self.next_id += 1;
        self.next_id
    }

    fn attempt(&mut self, slice_id: SliceId) {
        let id = self.fresh_id();
        let Some(slice) = self.slices.get_mut(&slice_id) else { return };
        let assignment =
            assign(&self.local, slice, (&self.second_opinions, &self.overtaken), &mut self.helper);
        self.local.peers.ping(&assignment.node);
        let hurry = slice.tried.len() <= RETRIES_AT_ONCE || !slice.attempts.is_empty();
        slice.tried.push(assignment.node.clone());
        let (local, node, task) = (self.local.clone(), assignment.node.clone(), slice.task.clone());
        let sender = self.sender.clone();
        let call = tokio::spawn(async move {
            if !hurry {
                sleep(RETRY_PAUSE).await;
            }
            follow(&local, &node, &task, |news| _ = sender.send((slice_id, id, news))).await;
        });
        slice.attempts.push(Attempt {
            id,
            assignment,
            spent: Stats::default(),
            _call: AbortOnDropHandle::new(call),
        });
        self.watch.started(slice_id, id);
    }

    fn tick(&mut self) {
        let attempts = self.slices.values().flat_map(|slice| &slice.attempts);
        attempts.for_each(|attempt| self.local.peers.ping(&attempt.assignment.node));
        let stranded = self.slices.iter().filter(|(_, slice)| self.is_stranded(slice));
        let stranded = Vec::from_iter(stranded.map(|(id, _)| *id));
        self.watch.harmless_silence = self.local.peers.harmless_silence();
        for action in self.watch.tick(TICK, &stranded) {
            match action {
                Action::Hedge(slice) => {
                    self.spent.hedges += 1;
                    self.attempt(slice);
                }
                Action::Replace(slice) => {
                    self.spent.retries += 1;
                    self.attempt(slice);
                }
                Action::GiveUp(slice) => self.give_up(slice, &Cause::Stalled),
            }
        }
        self.vitals.report(self.spent(), false);
    }

    /// It is only on nodes that are lost or overtaken, and there is a better place. A scan can wait to see whether it is a hiccup.
    fn is_stranded(&self, slice: &Slice) -> bool {
        let (peers, is_overtaken) = (&self.local.peers, |it: &Assignment| self.overtaken.contains(&it.node));
        let is_lost = |it: &Assignment| peers.is_lost(&it.node) || is_overtaken(it);
        let is_out = |it: &Assignment| peers.is_out(&it.node) || is_overtaken(it);
        slice.task.terms.hedging
            && !slice.task.terms.lane.is_bulk()
            && slice.attempts.iter().all(|attempt| is_lost(&attempt.assignment))
            && !is_out(&assign(&self.local, slice, (&self.second_opinions, &self.overtaken), &mut None))
    }

    fn hear(&mut self, slice_id: SliceId, attempt_id: AttemptId, news: News) {
        // News of a slice that is already settled ends here: this is what accepts only one attempt.
        let Some(slice) = self.slices.get_mut(&slice_id) else { return };
        let Some(index) = slice.attempts.iter().position(|attempt| attempt.id == attempt_id) else { return };
        let cause = match news {
            News::Pulse { spent, progressed } => {
                slice.attempts[index].spent = spent;
                if spent.store_requests > 0 {
                    self.watch.reached(slice_id, attempt_id, spent.index_bytes + spent.raw_bytes);
                }
                return self.vitals.note_progress(self.watch.pulsed(slice_id, attempt_id, progressed));
            }
            News::Done { outcome, spent, workers } if slice.task.workers == 1 && outcome.has_stalled() => {
                self.workers.extend(workers);
                self.spent += spent;
                slice.attempts.remove(index);
                self.watch.failed(slice_id, attempt_id);
                // The fault may be this node's alone, so one other attempt gets the time to end.
                if slice.stalled.replace(outcome).is_some() || slice.attempts.is_empty() {
                    self.give_up(slice_id, &Cause::Stalled);
                }
                return;
            }
            News::Done { mut outcome, spent, workers } => {
                slice.attempts[index].spent = spent;
                self.workers.extend(workers);
                let (winner, is_direct) = (&slice.attempts[index].assignment, slice.task.workers == 1);
                timeline::settled(&slice.task, slice.launched, &winner.node, slice.tried.len(), spent);
                if is_direct && outcome.done.store_failures == 0 {
                    self.second_opinions.hear(&winner.node, &mut outcome.next, self.neighbours.group_size());
                }
                if is_direct && outcome.done.store_failures > 0 {
                    // The node may be the only one that cannot reach the store.
                    self.local.peers.placement.avoid(&winner.node);
                } else if is_direct && spent.store_requests > 0 {
                    let ids = self.watch.stalled_beside(slice_id, attempt_id);
                    let stalled = slice.attempts.iter().filter(|it| ids.contains(&it.id));
                    let reads = if spent.raw_bytes > 0 { Reads::Logs } else { Reads::Index };
                    let stalled = Vec::from_iter(stalled.map(|it| &it.assignment));
                    self.local.peers.placement.finished(winner, reads, &stalled);
                    // A process may stall by itself, but the slices that a node does share its threads and its connections.
                    if self.local.pool.resident().is_some() && Resident::takes(&slice.task) {
                        self.overtaken.extend(stalled.iter().map(|it| it.node.clone()));
                        self.overtaken.retain(|node| *node != winner.node);
                    }
                }
                self.watch.finished(slice_id, attempt_id);
                self.vitals.note_progress(true);
                return self.settle(slice_id, |_| *outcome);
            }
            News::Crashed => {
                slice.crashes += 1;
                (slice.crashes >= MOST_CRASHES).then_some(Cause::Crashed)
            }
            News::Refused(reason) => {
                self.local.peers.placement.avoid(&slice.attempts[index].assignment.node);
                slice.refusals += 1;
                (slice.refusals >= MOST_REFUSALS).then_some(Cause::Unavailable(reason))
            }
        };
        self.spent += slice.attempts.remove(index).spent;
        self.watch.failed(slice_id, attempt_id);
        match cause {
            Some(Cause::Crashed) => self.settle(slice_id, |task| Outcome::after_crashes(&task.pieces)),
            Some(cause) => self.give_up(slice_id, &cause),
            None => {
                self.spent.retries += 1;
                self.attempt(slice_id);
            }
        }
    }

    fn give_up(&mut self, id: SliceId, cause: &Cause) {
        let stalled = self.slices.get_mut(&id).and_then(|slice| slice.stalled.take());
        self.settle(id, |task| stalled.map_or_else(|| Outcome::unread(&task.pieces, cause), |it| *it));
    }

    fn settle(&mut self, id: SliceId, outcome: impl FnOnce(&Task) -> Outcome) {
        if let Some(task) = self.end(id) {
            debug_assert!(self.settled.iter().all(|settled| settled.id != id), "a slice has one outcome");
            self.settled.push_back(Settled { id, outcome: outcome(&task), task });
        }
    }

    fn end(&mut self, id: SliceId) -> Option<Arc<Task>> {
        let slice = self.slices.remove(&id)?;
        self.watch.remove(id);
        slice.attempts.iter().for_each(|attempt| self.spent += attempt.spent);
        Some(slice.task)
    }
}

/// A small hunt stays on its node. If that is full, its slices all go to one `helper`, since each further node would have to
/// fetch and compile the job: in a burst, that doubled the cluster's work.
fn assign(
    local: &LocalNode,
    Slice { task, tried, .. }: &Slice,
    (second_opinions, overtaken): (&SecondOpinions, &[NodeAddress]),
    helper: &mut Option<NodeAddress>,
) -> Assignment {
    let tried =
        &[second_opinions.nodes_that_failed(&task.pieces), tried.clone(), overtaken.to_vec()].concat();
    let Terms { lane, wave, .. } = task.terms;
    let is_small = lane == Lane::Quick && wave.is_none() && task.workers == 1;
    if is_small && !local.pool.is_full(lane) {
        return local.peers.assign(0, tried);
    }
    if !is_small || !tried.is_empty() {
        return local.peers.assign(if is_small { 0 } else { task.workers }, tried);
    }
    let again = helper.take().filter(|node| !local.peers.is_out(node));
    let again = again.and_then(|node| local.peers.placement.assign_unless_avoided(node));
    let assignment = again.unwrap_or_else(|| local.peers.assign(1, tried));
    *helper = Some(assignment.node.clone());
    assignment
}

/// Makes one attempt. The last news is never a pulse.
async fn follow(local: &Arc<LocalNode>, node: &NodeAddress, task: &Task, tell: impl Fn(News)) {
    let mut replies = local.call(node, task);
    let last = loop {
        match replies.next().await {
            Some(Ok(Reply::Pulse { spent, progressed })) => tell(News::Pulse { spent, progressed }),
            Some(Ok(Reply::Done { outcome, spent, workers })) => match Outcome::decode(&outcome) {
                Ok(outcome) => break News::Done { outcome, spent, workers },
                Err(error) => break News::Refused(format!("{node} sent a bad answer: {error}")),
            },
            Some(Ok(Reply::Crashed)) => break News::Crashed,
            Some(Ok(Reply::Refused(reason))) => break News::Refused(reason),
            Some(Err(error)) => break News::Refused(error.to_string()),
            None => break News::Refused(format!("{node} sent no answer")),
        }
    };
    tell(last);
}
