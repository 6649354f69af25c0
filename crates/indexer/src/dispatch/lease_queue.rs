//! The queue and its leases, as policy with no I/O.
//!
//! Nothing here is durable or needed for safety: the ledger refuses a file that is indexed twice, and
//! discovery offers everything again to a new dispatcher.

use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};
use std::ops::Bound;
use std::sync::Arc;
use std::time::Duration;

use spoor_model::{Seq, SourceId};
use spoor_net::NodeAddress;
use tokio::time::Instant;

use super::quarantine::{Change, Fault, Quarantine};
use super::turns::{Folder, Turns, folder_of};
use crate::failure::TROUBLES_UNTIL_FAILED;
use crate::protocol::{LATE_AFTER, Lane, Lease, LeaseId, LeasedFile};
use crate::task::{FileKey, Outcome, Reason, Task};

const MIB: u64 = 1 << 20;
/// A fresh batch that is not full waits this long after the last one, which bounds segments a second.
const GATHER: Duration = Duration::from_millis(500);
const STANDS_STILL_AFTER: Duration = Duration::from_secs(2);
/// The queue of late files, after those of the lanes.
const LATE: usize = Lane::ALL.len();
/// Late files go before new ones until they have one thread in this many. In a busy cluster they would wait for ever.
const THREADS_PER_SURE_CATCH_UP: u64 = 16;
/// One source's share, which is about a quarter of what a core does.
const SOURCES_WORK_PER_CORE_SECOND: u64 = 12 * MIB;
const BULK_BATCH_WORK: (u64, u64) = (128 * MIB, 512 * MIB);
const BATCH_FILES_MAX: usize = 2_000;
/// A larger file would keep a thread from other fresh files for too long.
const FRESH_FILE_WORK_MAX: u64 = 2048 * MIB;
/// Files this large start first, so that a backfill does not end with one of them running alone.
const LARGE_FILE_WORK: u64 = 256 * MIB;
/// Counted in ticks rather than time, so that a dispatcher that was itself paused blames nobody.
const TICKS_UNTIL_LOST: u8 = 8;
const TICKS_PER_HEARTBEAT: u8 = 2;
pub(crate) const TICK: Duration = Duration::from_millis(500);
/// One lost lease is usually a lost machine.
const LOSSES_UNTIL_SUSPECT: u8 = 2;
const RETRY_PAUSE: Duration = Duration::from_millis(250);
const RETRY_DOUBLINGS_MAX: u8 = 5;
/// A file waits so long for a node that has not failed it. Those may all be hung.
const TICKS_FOR_ANOTHER_NODE: u64 = 40;
/// More would follow an outage of the store with a flood of tiny batches.
const HALVINGS_FOR_TROUBLE: u8 = 4;
/// A smaller batch did not fail for its size.
const HALVED_FOR_TROUBLE_FROM: u64 = 8 * MIB;
/// A file that changes is indexed again whole. Resting it between versions keeps a large log that never
/// stops growing from taking a core.
const REST_WORK_PER_SECOND: u64 = 16 * MIB;
const REST_SECONDS_MAX: u64 = 30;
/// A new file waits no longer for its turn. A row that is shown twice is better than an alert that comes too late.
const TICKS_FOR_A_TURN: u64 = 60;

impl Lane {
    pub const ALL: [Self; 2] = [Self::Fresh, Self::Bulk];
}

/// The order of a lane.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Rank {
    /// New files go in the order in which they landed, which gives the least wait for the unluckiest. But a source that
    /// asks for more than its share of the cluster is put back in time, so a flood in one does not delay the others.
    Due(Duration),
    /// Sources share by work.
    Fair {
        virtual_time: u64,
    },
    Large {
        less_first: u64,
    },
    /// Neighbours are near in time, and so are the lines of a segment.
    Backfill {
        source: SourceId,
        newest_first: i64,
    },
}

struct Entry {
    file: LeasedFile,
    /// The first tick after it was offered.
    first_tick: u64,
    /// The tick from which a file in the fresh lane is late.
    late_from: u64,
    losses: u8,
    /// Its last, which may have ended.
    lease: Option<LeaseId>,
    /// The nodes that had trouble with it, since all last had, and the tick until which it is kept from them.
    failed_on: (Vec<NodeAddress>, u64),
    /// Half of a batch that it came back from, which may have been too slow to commit.
    batch_work_max: u64,
    /// In quarantine, half of a batch that failed whole again and again, perhaps for the sake of one file.
    probe_files_max: usize,
    lane: Lane,
    is_late: bool,
    rank: Rank,
    rank_if_late: Rank,
    takes_turns: bool,
    /// It is ready, but in no queue, since an older file of its folder is not done.
    is_behind: bool,
}

impl Entry {
    fn suits(&self, node: &NodeAddress, tick: u64) -> bool {
        tick >= self.failed_on.1 || !self.failed_on.0.contains(node)
    }

    fn queue(&self) -> usize {
        if self.is_late { LATE } else { self.lane as usize }
    }
}

struct Held {
    files: Vec<FileKey>,
    silent_ticks: u8,
    /// The IDs under which the same files were leased before.
    earlier: Vec<LeaseId>,
    began: Instant,
    /// If its files are in quarantine.
    probes: Option<(Lane, Fault)>,
    /// It has late files, and takes a thread of the fresh lane.
    catches_up: bool,
}

impl Held {
    fn of(files: Vec<FileKey>, began: Instant) -> Self {
        Self { files, silent_ticks: 0, earlier: Vec::new(), began, probes: None, catches_up: false }
    }
}

#[derive(Default)]
struct Queue {
    /// With each file's work.
    files: BTreeMap<(Rank, FileKey), u64>,
    work: u64,
}

#[derive(Default)]
pub(crate) struct LeaseQueue {
    fresh_batch_work: u64,
    entries: BTreeMap<FileKey, Entry>,
    queues: [Queue; 3],
    turns: Turns,
    /// The new files among those, with the ticks at which they stop taking turns.
    turns_until: VecDeque<(u64, FileKey)>,
    paused: BTreeMap<Instant, Vec<FileKey>>,
    resting_until: HashMap<FileKey, Instant>,
    quarantine: Quarantine,
    leases: BTreeMap<LeaseId, Held>,
    virtual_time: u64,
    virtual_times: HashMap<SourceId, u64>,
    /// By source, when its new files so far would be done at its share of the cluster.
    busy_until: HashMap<SourceId, Duration>,
    /// Of the members. A new dispatcher is offered files before any node has asked for work.
    pub cores: u64,
    next_backfill: u32,
    gathering_until: [Option<Instant>; 3],
    /// Until then the queue of new files counts as moving.
    moves_until: Option<Instant>,
    ticks: u64,
    is_choosy_until: u64,
    began_after: Seq,
}

impl LeaseQueue {
    pub fn after(commit: Seq, fresh_batch_work: u64) -> Self {
        Self { began_after: commit, fresh_batch_work, ..Self::default() }
    }

    /// A file that is already here stays as it is: its discoverer sees which version was finished. But new lines
    /// do not wait in a backfill.
    pub fn offer_after(&mut self, task: Task, waited: Duration) {
        let key = (task.source, task.key.clone());
        if let Some(entry) = self.entries.get(&key) {
            let overtakes = task.reason == Reason::Fresh && entry.file.task.reason != Reason::Fresh;
            if !(overtakes && (entry.is_behind || self.dequeue(&key))) {
                return;
            }
            let folder = self.stop_taking_turns(&key);
            self.advance(folder);
        }
        let work = task.work();
        let (lane, rank) = if task.reason == Reason::Fresh {
            let virtual_time = self.virtual_times.entry(task.source).or_default();
            let start = self.virtual_time.max(*virtual_time);
            *virtual_time = start.saturating_add(work);
            let lane = if work <= FRESH_FILE_WORK_MAX { Lane::Fresh } else { Lane::Bulk };
            (lane, Rank::Fair { virtual_time: start })
        } else if work >= LARGE_FILE_WORK {
            (Lane::Bulk, Rank::Large { less_first: u64::MAX - work })
        } else {
            (Lane::Bulk, Rank::Backfill { source: task.source, newest_first: -task.day() })
        };
        let rank_if_late = rank;
        let rank = if lane == Lane::Fresh { self.due(task.source, work, waited) } else { rank };
        let takes_turns = self.turns.join(&task);
        if takes_turns && task.reason == Reason::Fresh {
            self.turns_until.push_back((self.ticks + TICKS_FOR_A_TURN, key.clone()));
        }
        let folder = takes_turns.then(|| folder_of(&task));
        let file = LeasedFile {
            task,
            suspect: false,
            troubles: 0,
            known_for: Duration::ZERO,
            watched_after: self.began_after,
        };
        // One that a failover has held up for some seconds must not go to the back just when its turn comes.
        let late_from =
            self.ticks + if waited < LATE_AFTER { LATE_AFTER.div_duration_f64(TICK) as u64 } else { 0 };
        let (first_tick, batch_work_max) = (self.ticks + 1, u64::MAX);
        let failed_on = Default::default();
        let entry = Entry {
            file,
            first_tick,
            late_from,
            losses: 0,
            lease: None,
            failed_on,
            batch_work_max,
            probe_files_max: BATCH_FILES_MAX,
            lane,
            is_late: false,
            rank,
            rank_if_late,
            takes_turns,
            is_behind: false,
        };
        self.entries.insert(key.clone(), entry);
        match self.resting_until.get(&key) {
            Some(&until) => self.paused.entry(until).or_default().push(key),
            None => self.enqueue(key),
        }
        // It may be older than the one that was first.
        if let Some(second) = folder.and_then(|it| Some((it.0, self.turns.all_of(&it).nth(1)?.clone())))
            && self.dequeue(&second)
        {
            self.enqueue(second);
        }
    }

    fn due(&mut self, source: SourceId, work: u64, waited: Duration) -> Rank {
        let now = LATE_AFTER + TICK.mul_f64(self.ticks as f64);
        let busy_until = self.busy_until.entry(source).or_default();
        let due = now.saturating_sub(waited).max(*busy_until);
        let takes = work as f64 / (SOURCES_WORK_PER_CORE_SECOND * self.cores.max(1)) as f64;
        // What is due any later will be late by then, and must not count against the source's next files.
        *busy_until = (due + Duration::from_secs_f64(takes)).min(now + LATE_AFTER);
        Rank::Due(due)
    }

    /// False if it was not in its queue.
    fn dequeue(&mut self, key: &FileKey) -> bool {
        let Some(entry) = self.entries.get(key) else { return false };
        let queue = &mut self.queues[entry.queue()];
        queue.files.remove(&(entry.rank, key.clone())).map(|work| queue.work -= work).is_some()
    }

    /// Gives its folder if it did, for [`Self::advance`].
    fn stop_taking_turns(&mut self, key: &FileKey) -> Option<Folder> {
        let entry = self.entries.get_mut(key).filter(|it| it.takes_turns)?;
        entry.takes_turns = false;
        self.turns.leave(&entry.file.task);
        Some(folder_of(&entry.file.task))
    }

    /// Queues the file whose turn has come in each of these.
    fn advance(&mut self, folders: impl IntoIterator<Item = Folder>) {
        for folder in folders {
            let first = self.turns.all_of(&folder).next().map(|key| (folder.0, key.clone()));
            first.filter(|key| self.entries[key].is_behind).into_iter().for_each(|key| self.enqueue(key));
        }
    }

    fn enqueue(&mut self, key: FileKey) {
        if let Some(entry) = self.entries.get_mut(&key) {
            entry.is_behind =
                entry.takes_turns && self.turns.all_of(&folder_of(&entry.file.task)).next() != Some(&key.1);
            if entry.is_behind {
                return;
            }
            if let Some(fault) = self.quarantine.fault_of(&key) {
                return self.quarantine.add(key, entry.lane, fault);
            }
            entry.is_late = entry.lane == Lane::Fresh && self.ticks >= entry.late_from;
            if entry.is_late {
                entry.rank = entry.rank_if_late;
            }
            let (queue, work) = (&mut self.queues[entry.queue()], entry.file.task.work());
            queue.work += work;
            queue.files.insert((entry.rank, key), work);
        }
    }

    fn is_ready(&self, queue: usize, lane: Lane, now: Instant) -> bool {
        let gathering = lane == Lane::Fresh && Some(now) < self.gathering_until[queue];
        self.queues[queue].work >= if gathering { self.fresh_batch_work } else { 1 }
    }

    pub fn has_new_batch(&self, now: Instant) -> bool {
        self.is_ready(Lane::Fresh as usize, Lane::Fresh, now)
    }

    /// The next batch, if one is ready. Batches shrink with the backlog, so that the cluster's `threads`
    /// finish together.
    pub fn lease_to(
        &mut self,
        node: &NodeAddress,
        lane: Lane,
        id: LeaseId,
        threads: u64,
        now: Instant,
    ) -> Option<Lease> {
        if let Some((fault, keys)) = self.next_probe(node, lane, threads) {
            return Some(self.grant(id, Held { probes: Some((lane, fault)), ..Held::of(keys, now) }));
        }
        let (least, most) = self.batch_work(lane);
        let is_ready = |queue: usize| self.is_ready(queue, lane, now);
        // Late files leave half of the fresh lane's threads free, and take the backfill's if they need more.
        let late = &self.queues[LATE];
        let has_under_one_in = |share| {
            let catching_up = self.leases.values().filter(|held| held.catches_up).count() as u64;
            catching_up < threads.div_ceil(share).max(1)
        };
        let takes_late = match lane {
            Lane::Fresh if is_ready(lane as usize) => {
                is_ready(LATE) && has_under_one_in(THREADS_PER_SURE_CATCH_UP)
            }
            Lane::Fresh => is_ready(LATE) && has_under_one_in(2),
            Lane::Bulk => late.work >= least && !has_under_one_in(2),
        };
        let (chosen, catches_up) =
            (if takes_late { LATE } else { lane as usize }, takes_late && lane == Lane::Fresh);
        if !is_ready(chosen) {
            return None;
        }
        let queue = &mut self.queues[chosen];
        let most = if catches_up { least } else { most };
        let mut target = (queue.work / threads.max(1)).clamp(least, most);
        let suits = |((_, key), _): &(&(Rank, FileKey), &u64)| self.entries[key].suits(node, self.ticks);
        let (mut from, _) = queue.files.iter().find(suits)?;
        if matches!(from.0, Rank::Backfill { .. }) {
            let source = SourceId(self.next_backfill);
            let turn = (Rank::Backfill { source, newest_first: i64::MIN }, (source, Arc::from("")));
            from = queue.files.range(turn..).find(suits).map_or(from, |(place, _)| place);
        }
        let with_followers = |((_, key), _): (&(Rank, FileKey), &u64)| {
            let (entry, source, entries) = (&self.entries[key], key.0, &self.entries);
            let folder = entry.takes_turns.then(|| self.turns.followers_in(&folder_of(&entry.file.task)));
            let followers = folder.into_iter().flatten().map(move |key| (source, key.clone()));
            std::iter::once(key.clone()).chain(followers.take_while(move |key| entries[key].is_behind))
        };
        let (mut keys, mut total) = (Vec::new(), 0);
        for key in
            queue.files.range(from.clone()..).filter(suits).flat_map(with_followers).take(BATCH_FILES_MAX)
        {
            let Entry { batch_work_max, file, .. } = &self.entries[&key];
            target = target.min(*batch_work_max);
            if total > 0 && total + file.task.work() > target {
                break;
            }
            total += file.task.work();
            keys.push(key);
        }
        for key in &keys {
            let Some(entry) = self.entries.get_mut(key) else { continue };
            entry.is_behind = false;
            let Some(work) = queue.files.remove(&(entry.rank, key.clone())) else { continue };
            queue.work -= work;
            match entry.rank_if_late {
                Rank::Fair { virtual_time } => self.virtual_time = self.virtual_time.max(virtual_time),
                Rank::Backfill { source, .. } => self.next_backfill = source.0.wrapping_add(1),
                Rank::Due(_) | Rank::Large { .. } => {}
            }
        }
        if lane == Lane::Fresh {
            // What a halved batch leaves has nothing to wait for, or an outage's files would go two at a second.
            self.gathering_until[chosen] = queue.files.is_empty().then_some(now + GATHER);
            self.moves_until = Some(now + STANDS_STILL_AFTER);
        }
        Some(self.grant(id, Held { catches_up, ..Held::of(keys, now) }))
    }

    /// Files that hang are tried one at a time.
    fn next_probe(&mut self, node: &NodeAddress, lane: Lane, threads: u64) -> Option<(Fault, Vec<FileKey>)> {
        let (entries, ticks, most) = (&self.entries, self.ticks, self.batch_work(lane).0);
        Fault::ALL.into_iter().find_map(|fault| {
            let held = || self.leases.values().filter(|held| held.probes == Some((lane, fault))).count();
            if self.quarantine.is_empty(lane, fault) || held() as u64 >= Fault::leases_max(threads) {
                return None;
            }
            let mut total = 0;
            let fits = |key: &FileKey, taken: &[FileKey]| {
                let Entry { file, batch_work_max, probe_files_max, .. } = &entries[key];
                total = file.task.work().saturating_add(if taken.is_empty() { 0 } else { total });
                let has_room = fault != Fault::Hangs
                    && taken.len() < *probe_files_max
                    && total <= most.min(*batch_work_max);
                entries[key].suits(node, ticks) && (taken.is_empty() || has_room)
            };
            Some((fault, self.quarantine.take(lane, fault, fits))).filter(|(_, keys)| !keys.is_empty())
        })
    }

    /// The least and the most that a batch aims at.
    fn batch_work(&self, lane: Lane) -> (u64, u64) {
        match lane {
            Lane::Fresh => (self.fresh_batch_work, 2 * self.fresh_batch_work),
            Lane::Bulk => BULK_BATCH_WORK,
        }
    }

    fn unqueue(&mut self, source: SourceId) -> Vec<FileKey> {
        let mut keys = Vec::new();
        for queue in &mut self.queues {
            keys.extend(queue.files.extract_if(.., |(_, key), _| key.0 == source).map(|((_, key), _)| key));
            queue.work = queue.files.values().sum();
        }
        keys
    }

    fn grant(&mut self, id: LeaseId, mut held: Held) -> Lease {
        held.files.retain(|key| self.entries.contains_key(key));
        // Their job screens them, and is as patient as the slowest of them needs.
        let least_troubles = match held.probes {
            Some((_, Fault::Silent)) => held.files.iter().map(|key| self.entries[key].file.troubles).max(),
            other => other.map(|_| 1),
        };
        let leased = |entry: &Entry| {
            let troubles = entry.file.troubles.max(least_troubles.unwrap_or_default());
            let ticks = u32::try_from(self.ticks.saturating_sub(entry.first_tick)).unwrap_or(u32::MAX);
            LeasedFile { known_for: TICK * ticks, troubles, ..entry.file.clone() }
        };
        let files = held.files.iter().map(|key| leased(&self.entries[key])).collect();
        self.hold(id, Held { silent_ticks: 0, ..held });
        Lease { id, files }
    }

    /// Takes an earlier dispatcher's lease for one of its own, unless some of its files have gone another way since. It takes
    /// no local file, since a lease lacks the note of its lines.
    pub fn adopt(&mut self, lease: &Lease, now: Instant) -> bool {
        let keys = Vec::from_iter(lease.files.iter().map(|file| (file.task.source, file.task.key.clone())));
        let is_free = |(LeasedFile { task, .. }, key): (&LeasedFile, &FileKey)| match self.entries.get(key) {
            _ if task.version.etag.inode().is_some() => false,
            Some(entry) => {
                let is_queued = self.queues[entry.queue()].files.contains_key(&(entry.rank, key.clone()));
                entry.file.task.same_work(task)
                    && entry.file.task.reason == task.reason
                    && (is_queued || entry.is_behind)
            }
            None => !self.resting_until.contains_key(key) && self.quarantine.fault_of(key).is_none(),
        };
        if !lease.files.iter().zip(&keys).all(is_free) {
            return false;
        }
        // They landed before the failover, and so before the files of their sources that wait.
        lease.files.iter().for_each(|file| self.offer_after(file.task.clone(), LATE_AFTER - TICK));
        for key in &keys {
            self.dequeue(key);
            self.entries.entry(key.clone()).and_modify(|entry| entry.is_behind = false);
        }
        self.hold(lease.id, Held::of(keys, now));
        true
    }

    fn hold(&mut self, id: LeaseId, held: Held) {
        for key in &held.files {
            self.entries.entry(key.clone()).and_modify(|entry| entry.lease = Some(id));
        }
        self.leases.insert(id, held);
    }

    /// Whether nothing but other files stands between a file and the job that fetches it, and it is not late yet.
    pub fn is_in_hand(&self, key: &FileKey, is_on_time: impl Fn(LeaseId) -> bool, now: Instant) -> bool {
        let Some(entry) =
            self.entries.get(key).filter(|it| it.file.troubles == 0 && self.ticks < it.late_from)
        else {
            return false;
        };
        match entry.lease.filter(|id| self.is_held(*id)) {
            Some(lease) => is_on_time(lease),
            None => {
                Some(now) < self.moves_until
                    && self.queues[Lane::Fresh as usize].files.contains_key(&(entry.rank, key.clone()))
            }
        }
    }

    /// Whether its only file is worth several nodes' time, which a late one is not. Nor may a suspect crash them all.
    pub fn may_be_shared(&self, id: LeaseId) -> bool {
        let Some([key]) = self.leases.get(&id).map(|held| &held.files[..]) else { return false };
        self.entries.get(key).is_some_and(|it| {
            it.lane == Lane::Fresh && !it.is_late && !it.file.suspect && it.file.troubles == 0
        })
    }

    pub fn is_held(&self, id: LeaseId) -> bool {
        self.leases.contains_key(&id)
    }

    /// The same files under another ID. The old holder is still heard if it commits them all.
    pub fn reissue(&mut self, old: LeaseId, id: LeaseId, is_silent: bool) -> Option<Lease> {
        let mut held = self.leases.remove(&old)?;
        held.earlier.push(old);
        // A holder that has missed a heartbeat may have died of one of the files.
        if is_silent || held.silent_ticks > TICKS_PER_HEARTBEAT {
            self.count_loss(&held.files);
        }
        Some(self.grant(id, held))
    }

    pub fn renew(&mut self, id: LeaseId) {
        if let Some(held) = self.leases.get_mut(&id) {
            held.silent_ticks = 0;
        }
    }

    /// Call it before [`Self::finish`]. The trouble may be the holder's own, such as a profile or a volume that it lacks,
    /// and since it fails at once it is always the first to ask for more.
    pub fn keep_from(
        &mut self,
        holder: &NodeAddress,
        id: LeaseId,
        outcomes: &[Outcome],
        nodes: &[&NodeAddress],
    ) {
        for (key, outcome) in self.leases.get(&id).into_iter().flat_map(|held| &held.files).zip(outcomes) {
            if let (Some(Entry { failed_on: (failed, until), .. }), Outcome::Trouble(_)) =
                (self.entries.get_mut(key), outcome)
            {
                failed.retain(|node| node != holder);
                failed.push(holder.clone());
                if nodes.iter().all(|node| failed.contains(node)) {
                    failed.clear();
                }
                *until = self.ticks + TICKS_FOR_ANOTHER_NODE;
                self.is_choosy_until = *until;
            }
        }
        let files = || self.leases.get(&id).into_iter().flat_map(|held| &held.files).zip(outcomes);
        let mut silent = BTreeSet::from_iter(files().filter(|(_, it)| it.is_silence()).map(|(key, _)| key.0));
        files().filter(|(_, it)| **it == Outcome::Done).for_each(|(key, _)| _ = silent.remove(&key.0));
        for source in silent {
            if self.quarantine.note_silence(source, holder, nodes.len() < 2) {
                self.unqueue(source).into_iter().for_each(|key| self.enqueue(key));
            }
        }
    }

    /// Whether one node may get a lease when another does not.
    pub fn is_choosy(&self) -> bool {
        self.ticks < self.is_choosy_until
    }

    /// Takes one outcome for each file of the lease, and gives those that discovery must hear of.
    pub fn finish(&mut self, id: LeaseId, outcomes: Vec<Outcome>, now: Instant) -> Vec<(Task, Outcome)> {
        let is_overtaken = |_: &LeaseId, held: &mut Held| {
            held.earlier.contains(&id)
                && held.files.len() == outcomes.len()
                && outcomes.iter().all(|outcome| *outcome == Outcome::Done)
        };
        let held =
            self.leases.remove(&id).or_else(|| Some(self.leases.extract_if(.., is_overtaken).next()?.1));
        let Some(Held { files: keys, began, .. }) = held else { return Vec::new() };
        let known = keys.iter().zip(&outcomes).filter(|(key, _)| self.entries.contains_key(*key));
        let Change { blamed, mut released } = self.quarantine.note(known, now - began);
        blamed.into_iter().for_each(|source| released.extend(self.unqueue(source)));
        released.into_iter().for_each(|key| self.enqueue(key));
        let work: u64 =
            keys.iter().filter_map(|key| self.entries.get(key)).map(|it| it.file.task.work()).sum();
        for (key, outcome) in keys.iter().zip(&outcomes) {
            match (self.entries.get_mut(key), outcome) {
                (Some(entry), Outcome::Trouble(_))
                    if entry.file.troubles >= HALVINGS_FOR_TROUBLE || work < HALVED_FOR_TROUBLE_FROM => {}
                (Some(entry), Outcome::Again | Outcome::Trouble(_)) if keys.len() > 1 => {
                    entry.batch_work_max = work / 2
                }
                _ => {}
            }
        }
        let has_one_cause = outcomes.iter().all(|it| matches!(it, Outcome::Trouble(_)) && *it == outcomes[0]);
        for key in
            keys.iter().filter(|_| has_one_cause && outcomes.first().is_some_and(|it| !it.is_silence()))
        {
            if let Some(entry) =
                self.entries.get_mut(key).filter(|it| it.file.troubles >= TROUBLES_UNTIL_FAILED)
            {
                entry.probe_files_max = keys.len().div_ceil(2);
            }
        }
        // One that waits for its writer may do so for long, and is compared anew each time.
        let (mut news, mut folders) = (Vec::new(), BTreeSet::new());
        for (key, _) in
            keys.iter().zip(&outcomes).filter(|(_, it)| !matches!(it, Outcome::Again | Outcome::Trouble(_)))
        {
            folders.extend(self.stop_taking_turns(key));
        }
        for (key, outcome) in
            keys.into_iter().zip(outcomes.into_iter().chain(std::iter::repeat(Outcome::Again)))
        {
            let Some(entry) = self.entries.get_mut(&key) else { continue };
            match outcome {
                Outcome::Again => self.enqueue(key),
                Outcome::Unfinished => self.paused.entry(now + TICK).or_default().push(key),
                Outcome::Trouble(_) => {
                    let pause = RETRY_PAUSE * (1 << entry.file.troubles.min(RETRY_DOUBLINGS_MAX));
                    entry.file.troubles = entry.file.troubles.saturating_add(1);
                    news.push((entry.file.task.clone(), outcome));
                    self.paused.entry(now + pause).or_default().push(key);
                }
                Outcome::Done | Outcome::Stale => {
                    let rest = (entry.file.task.work() / REST_WORK_PER_SECOND).min(REST_SECONDS_MAX);
                    if rest > 0 && outcome == Outcome::Done && entry.file.task.reason == Reason::Fresh {
                        self.resting_until.insert(key.clone(), now + Duration::from_secs(rest));
                    }
                    news.extend(self.entries.remove(&key).map(|entry| (entry.file.task, outcome)));
                }
            }
        }
        self.advance(folders);
        news
    }

    /// To be called every [`TICK`].
    pub fn tick(&mut self, now: Instant) {
        self.ticks += 1;
        self.resting_until.retain(|_, until| now < *until);
        let lost = self.leases.extract_if(.., |_, held| {
            held.silent_ticks += 1;
            held.silent_ticks > TICKS_UNTIL_LOST
        });
        let mut returning: Vec<FileKey> = lost.flat_map(|(_, held)| held.files).collect();
        if !returning.is_empty() {
            tracing::info!(
                files = returning.len(),
                "leases were not renewed, so their files are handed out again"
            );
        }
        self.count_loss(&returning);
        let mut folders = BTreeSet::new();
        while let Some((until, key)) = self.turns_until.pop_front_if(|(until, _)| *until <= self.ticks) {
            // Its key may have been offered again since.
            let is_due = |it: &&Entry| it.takes_turns && it.first_tick + TICKS_FOR_A_TURN == until + 1;
            if let Some(entry) = self.entries.get(&key).filter(is_due) {
                let is_behind = entry.is_behind;
                folders.extend(self.stop_taking_turns(&key));
                if is_behind {
                    self.enqueue(key);
                }
            }
        }
        returning.extend(self.paused.extract_if(..=now, |_, _| true).flat_map(|(_, keys)| keys));
        let fresh = &mut self.queues[Lane::Fresh as usize];
        for ((_, key), work) in
            fresh.files.extract_if(.., |(_, key), _| self.ticks >= self.entries[key].late_from)
        {
            fresh.work -= work;
            returning.push(key);
        }
        returning.into_iter().for_each(|key| self.enqueue(key));
        self.advance(folders);
    }

    fn count_loss(&mut self, keys: &[FileKey]) {
        for key in keys {
            if let Some(entry) = self.entries.get_mut(key) {
                entry.losses = entry.losses.saturating_add(1);
                entry.file.suspect = entry.losses >= LOSSES_UNTIL_SUSPECT;
            }
        }
    }

    pub fn forget_source(&mut self, source: SourceId) {
        self.entries.retain(|key, _| key.0 != source);
        self.virtual_times.remove(&source);
        self.busy_until.remove(&source);
        self.quarantine.forget_source(source);
        self.turns.forget_source(source);
        self.unqueue(source);
    }

    /// Queued, paused and leased alike, in order of source and key.
    pub fn tasks_after(&self, after: Option<FileKey>) -> impl Iterator<Item = &Task> {
        let from = after.map_or(Bound::Unbounded, Bound::Excluded);
        self.entries.range((from, Bound::Unbounded)).map(|(_, entry)| &entry.file.task)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::task::example;

    impl LeaseQueue {
        fn usual() -> Self {
            Self::after(0, 64 * MIB)
        }

        fn lease(&mut self, lane: Lane, id: LeaseId, threads: u64, now: Instant) -> Option<Lease> {
            self.lease_to(&"node".into(), lane, id, threads, now)
        }

        fn offer(&mut self, task: Task) {
            self.offer_after(task, Duration::ZERO);
        }
    }

    #[test]
    fn after_an_outage_a_new_file_finds_a_free_thread_and_the_backlog_takes_all_others() {
        for was_queued in [false, true] {
            let (mut queue, now, threads) = (LeaseQueue::usual(), Instant::now(), 4);
            let waited = if was_queued { Duration::ZERO } else { Duration::from_mins(5) };
            queue.offer(example(1, "historical", 64 * MIB, Reason::Historical));
            (0..100).for_each(|n| {
                queue.offer_after(example(1, &format!("late{n}"), 64 * MIB, Reason::Fresh), waited)
            });
            (0..if was_queued { 600 } else { 0 }).for_each(|_| queue.tick(now));
            let mut ids = (0..).map(LeaseId);
            let mut lease =
                |queue: &mut LeaseQueue, lane| queue.lease(lane, ids.next().unwrap(), threads, now);
            assert_eq!(std::iter::from_fn(|| lease(&mut queue, Lane::Fresh)).count(), 2);
            assert_eq!(
                keys(&lease(&mut queue, Lane::Bulk).unwrap()),
                Vec::from_iter((2..9).map(|n| format!("late{n}")))
            );
            queue.offer(example(1, "new", 1, Reason::Fresh));
            assert_eq!(keys(&lease(&mut queue, Lane::Fresh).unwrap()), ["new"]);
        }
    }

    #[test]
    fn late_files_keep_a_few_threads_while_new_ones_could_take_all() {
        let (mut queue, now, threads) = (LeaseQueue::usual(), Instant::now(), 32);
        for n in 0..threads {
            queue.offer_after(example(1, &format!("late{n}"), 64 * MIB, Reason::Fresh), LATE_AFTER);
            queue.offer(example(2, &format!("new{n}"), 64 * MIB, Reason::Fresh));
        }
        let leases = (0..threads).map(|id| queue.lease(Lane::Fresh, LeaseId(id), threads, now).unwrap());
        assert_eq!(leases.filter(|it| it.files[0].task.key.starts_with("late")).count(), 2);
    }

    #[test]
    fn a_file_goes_back_to_a_node_that_failed_it_only_if_all_did_or_no_other_asks() {
        let (mut queue, mut now, a, b) = (LeaseQueue::usual(), Instant::now(), "a".into(), "b".into());
        queue.offer(example(1, "log", 1, Reason::Fresh));
        let mut fails_after = |ticks, node: &NodeAddress| {
            for _ in 0..ticks {
                now += TICK;
                queue.tick(now);
            }
            let Some(lease) = queue.lease_to(node, Lane::Fresh, LeaseId(1), 2, now) else { return false };
            let outcomes = vec![Outcome::Trouble("no such profile".into())];
            queue.keep_from(node, lease.id, &outcomes, &[&a, &b]);
            !queue.finish(lease.id, outcomes, now).is_empty()
        };
        assert!(fails_after(0, &a) && !fails_after(20, &a) && fails_after(0, &b));
        assert!(fails_after(2, &b) && !fails_after(20, &b) && fails_after(20, &b));
    }

    fn keys(lease: &Lease) -> Vec<&str> {
        lease.files.iter().map(|file| &*file.task.key).collect()
    }

    #[test]
    fn a_stream_of_small_files_makes_two_batches_a_second_and_the_first_waits_for_nothing() {
        let (mut lease_queue, start, mut batches) = (LeaseQueue::usual(), Instant::now(), Vec::new());
        for n in 0..2_300 {
            lease_queue.offer(example(n % 50, &format!("{n}.gz"), 1_000, Reason::Fresh));
            let now = start + Duration::from_secs(n.into()) / 230;
            batches.extend(lease_queue.lease(Lane::Fresh, LeaseId(n.into()), 1_000, now));
        }
        assert_eq!(keys(&batches[0]), ["0.gz"]);
        assert_eq!(batches.len(), 20);
    }

    /// Their names sort the other way than their dates.
    fn offer_table(queue: &mut LeaseQueue, files: i64, size: u64, reason: Reason) {
        for number in 0..files {
            let mut task = example(1, &format!("table/{number:07}.parquet"), size, reason);
            task.version.modified = spoor_model::Timestamp::from_seconds(files - number);
            queue.offer(task);
        }
    }

    #[test]
    fn a_large_table_goes_to_one_job_at_a_time_in_full_batches_and_oldest_first() {
        let (mut queue, now, mut dates) = (LeaseQueue::usual(), Instant::now(), Vec::new());
        offer_table(&mut queue, 20_000, 1_000, Reason::Historical);
        for id in (0..10).map(LeaseId) {
            let lease = queue.lease(Lane::Bulk, id, 64, now).unwrap();
            assert!(queue.lease(Lane::Bulk, LeaseId(99), 64, now).is_none());
            dates.extend(lease.files.iter().map(|it| it.task.version.modified.seconds()));
            queue.finish(id, vec![Outcome::Done; lease.files.len()], now);
        }
        assert_eq!(dates, Vec::from_iter(1..=20_000));
    }

    #[test]
    fn a_new_file_of_a_table_waits_for_an_older_one_only_while_its_alerts_can() {
        let (mut queue, now) = (LeaseQueue::usual(), Instant::now());
        offer_table(&mut queue, 2, 200 * MIB, Reason::Fresh);
        assert_eq!(keys(&queue.lease(Lane::Fresh, LeaseId(1), 64, now).unwrap()), ["table/0000001.parquet"]);
        for tick in 1..=TICKS_FOR_A_TURN {
            queue.renew(LeaseId(1));
            queue.tick(now);
            let lease = queue.lease(Lane::Fresh, LeaseId(2), 64, now + GATHER);
            assert_eq!(lease.is_some(), tick == TICKS_FOR_A_TURN);
        }
    }

    #[test]
    fn a_flood_in_one_source_does_not_delay_another() {
        let (mut lease_queue, now) = (LeaseQueue::usual(), Instant::now());
        (0..1_000).for_each(|n| lease_queue.offer(example(1, &format!("flood{n}"), 50 * MIB, Reason::Fresh)));
        lease_queue.lease(Lane::Fresh, LeaseId(1), 4, now).unwrap();
        lease_queue.offer(example(2, "quiet", 10, Reason::Fresh));
        assert!(keys(&lease_queue.lease(Lane::Fresh, LeaseId(2), 4, now).unwrap()).contains(&"quiet"));
    }

    #[test]
    fn a_file_behind_a_large_one_is_not_overtaken_for_long() {
        let (mut lease_queue, now) = (LeaseQueue { cores: 48, ..LeaseQueue::usual() }, Instant::now());
        lease_queue.offer(example(1, "large", 750 * MIB, Reason::Fresh));
        lease_queue.offer(example(1, "behind", 60 * MIB, Reason::Fresh));
        (0..4).for_each(|_| lease_queue.tick(now));
        lease_queue.offer(example(2, "later", 60 * MIB, Reason::Fresh));
        let next = |id| keys(&lease_queue.lease(Lane::Fresh, LeaseId(id), 48, now).unwrap()).concat();
        assert_eq!([1, 2, 3].map(next), ["large", "behind", "later"]);
    }

    #[test]
    fn an_earlier_dispatchers_lease_is_adopted_before_or_after_its_files_are_offered_but_only_once() {
        let (mut earlier, mut lease_queue, now) = (LeaseQueue::usual(), LeaseQueue::usual(), Instant::now());
        let [a, b] = ["a", "b"].map(|key| example(1, key, 1, Reason::Fresh));
        [&a, &b].into_iter().for_each(|task| earlier.offer(task.clone()));
        let lease = earlier.lease(Lane::Fresh, LeaseId(1), 1, now).unwrap();
        lease_queue.offer(a);
        assert!(lease_queue.adopt(&lease, now) && !lease_queue.adopt(&lease, now));
        lease_queue.offer(b);
        assert!(lease_queue.lease(Lane::Fresh, LeaseId(2), 1, now).is_none());
        assert_eq!(lease_queue.finish(lease.id, vec![Outcome::Done; 2], now).len(), 2);
    }

    #[test]
    fn an_adopted_batch_of_a_table_keeps_its_turn_and_is_not_handed_out_again() {
        let (mut earlier, mut lease_queue, now) = (LeaseQueue::usual(), LeaseQueue::usual(), Instant::now());
        let files =
            ["t/a.parquet", "t/b.parquet", "t/c.parquet"].map(|key| example(1, key, 1, Reason::Fresh));
        files[..2].iter().for_each(|task| earlier.offer(task.clone()));
        let lease = earlier.lease(Lane::Fresh, LeaseId(1), 1, now).unwrap();
        files.into_iter().for_each(|task| lease_queue.offer(task));
        assert!(lease_queue.adopt(&lease, now));
        assert!(lease_queue.lease(Lane::Fresh, LeaseId(2), 1, now).is_none());
        lease_queue.finish(lease.id, vec![Outcome::Done; 2], now);
        assert_eq!(keys(&lease_queue.lease(Lane::Fresh, LeaseId(3), 1, now).unwrap()), ["t/c.parquet"]);
    }

    #[test]
    fn a_file_that_changes_while_it_waits_in_a_backfill_leaves_it() {
        let (mut lease_queue, now) = (LeaseQueue::usual(), Instant::now());
        lease_queue.offer(example(1, "a", 1, Reason::Historical));
        lease_queue.offer(example(1, "a", 2, Reason::Fresh));
        assert!(lease_queue.lease(Lane::Bulk, LeaseId(1), 1, now).is_none());
        assert_eq!(lease_queue.lease(Lane::Fresh, LeaseId(2), 1, now).unwrap().files[0].task.version.size, 2);
    }

    #[test]
    fn a_backfill_starts_with_its_largest_files_then_takes_turns_by_source_newest_first() {
        let (mut lease_queue, now) = (LeaseQueue::usual(), Instant::now());
        for (source, key, size) in [
            (1, "a/2026/01/01", 60),
            (1, "a/2026/01/02", 60),
            (1, "b/2026/01/01", 60),
            (1, "b/2026/01/02", 60),
            (2, "c/2020/01/01", 120),
            (1, "large", 300),
            (2, "larger", 900),
        ] {
            lease_queue.offer(example(source, key, size * MIB, Reason::Historical));
        }
        assert!(lease_queue.lease(Lane::Fresh, LeaseId(0), 99, now).is_none());
        let batches: Vec<_> = (1..)
            .map_while(|id| lease_queue.lease(Lane::Bulk, LeaseId(id), 99, now))
            .map(|l| keys(&l).join(" "))
            .collect();
        assert_eq!(
            batches,
            ["larger", "large", "a/2026/01/02 b/2026/01/02", "c/2020/01/01", "a/2026/01/01 b/2026/01/01"]
        );
    }

    #[test]
    fn a_large_file_rests_between_its_versions_and_a_small_one_does_not() {
        let (mut lease_queue, now) = (LeaseQueue::usual(), Instant::now());
        let mut round = |seconds, growth| {
            let now = now + Duration::from_secs(seconds);
            lease_queue.offer(example(1, "large", 48 * MIB + growth, Reason::Fresh));
            lease_queue.offer(example(1, "small", growth, Reason::Fresh));
            lease_queue.tick(now);
            let lease = lease_queue.lease(Lane::Fresh, LeaseId(seconds), 1, now).unwrap();
            lease_queue.finish(lease.id, vec![Outcome::Done; lease.files.len()], now);
            lease.files.len()
        };
        assert_eq!([round(0, 1), round(1, 2), round(2, 3), round(3, 4)], [2, 1, 1, 2]);
    }

    #[test]
    fn only_silence_loses_a_lease_and_only_repeated_loss_makes_a_suspect() {
        let (mut lease_queue, now) = (LeaseQueue::usual(), Instant::now());
        lease_queue.offer(example(1, "a", 1, Reason::Historical));
        for (id, suspect) in [(1, false), (2, false), (3, true)] {
            assert_eq!(lease_queue.lease(Lane::Bulk, LeaseId(id), 1, now).unwrap().files[0].suspect, suspect);
            for _ in 0..100 {
                lease_queue.tick(now);
                lease_queue.renew(LeaseId(id));
            }
            assert!(lease_queue.lease(Lane::Bulk, LeaseId(9), 1, now).is_none());
            (0..=TICKS_UNTIL_LOST).for_each(|_| lease_queue.tick(now));
        }
    }

    #[test]
    fn a_lease_that_was_passed_on_ends_with_whichever_holder_commits_first() {
        let (mut lease_queue, now) = (LeaseQueue::usual(), Instant::now());
        lease_queue.offer(example(1, "a", 1, Reason::Historical));
        lease_queue.lease(Lane::Bulk, LeaseId(1), 1, now).unwrap();
        lease_queue.reissue(LeaseId(1), LeaseId(2), false).unwrap();
        lease_queue.reissue(LeaseId(2), LeaseId(3), false).unwrap();
        assert!(lease_queue.finish(LeaseId(2), vec![Outcome::Trouble("timed out".into())], now).is_empty());
        assert_eq!(lease_queue.finish(LeaseId(1), vec![Outcome::Done], now).len(), 1);
        assert!(!lease_queue.is_held(LeaseId(3)));
    }

    #[test]
    fn passing_on_the_lease_of_a_silent_holder_counts_as_a_loss() {
        for (ticks, suspect) in [(TICKS_PER_HEARTBEAT, false), (TICKS_PER_HEARTBEAT + 1, true)] {
            let (mut lease_queue, now) = (LeaseQueue::usual(), Instant::now());
            lease_queue.offer(example(1, "a", 1, Reason::Historical));
            let mut lease = lease_queue.lease(Lane::Bulk, LeaseId(0), 1, now).unwrap();
            for id in [1, 2] {
                (0..ticks).for_each(|_| lease_queue.tick(now));
                lease = lease_queue.reissue(lease.id, LeaseId(id), false).unwrap();
            }
            assert_eq!(lease.files[0].suspect, suspect);
        }
    }

    #[test]
    fn a_batch_that_comes_back_whole_is_leased_again_in_halves() {
        let (mut lease_queue, now) = (LeaseQueue::usual(), Instant::now());
        (0..8).for_each(|n| lease_queue.offer(example(1, &n.to_string(), 1, Reason::Historical)));
        for (id, files) in [(1, 8), (2, 4), (3, 2), (4, 1), (5, 1)] {
            let lease = lease_queue.lease(Lane::Bulk, LeaseId(id), 1, now).unwrap();
            assert_eq!(lease.files.len(), files);
            lease_queue.finish(lease.id, vec![Outcome::Again; files], now);
        }
    }

    #[test]
    fn a_source_whose_reads_hang_holds_one_thread_until_a_file_is_read() {
        let (mut lease_queue, start) = (LeaseQueue::usual(), Instant::now());
        (0..9).for_each(|n| lease_queue.offer(example(1, &n.to_string(), 200 * MIB, Reason::Fresh)));
        let (first, now) =
            (lease_queue.lease(Lane::Fresh, LeaseId(1), 2, start).unwrap(), start + TICK * 120);
        lease_queue.finish(first.id, vec![Outcome::Trouble("timed out".into())], now);
        let probe = lease_queue.lease(Lane::Fresh, LeaseId(2), 2, now).unwrap();
        assert!(lease_queue.lease(Lane::Fresh, LeaseId(3), 2, now).is_none());
        lease_queue.offer(example(2, "healthy", 1, Reason::Fresh));
        assert_eq!(keys(&lease_queue.lease(Lane::Fresh, LeaseId(4), 2, now).unwrap()), ["healthy"]);
        lease_queue.finish(probe.id, vec![Outcome::Done], now);
        assert_eq!((5..).map_while(|id| lease_queue.lease(Lane::Fresh, LeaseId(id), 2, now)).count(), 7);
    }

    fn silence() -> Outcome {
        Outcome::Trouble(crate::patience::SILENT.into())
    }

    #[test]
    fn a_source_that_is_silent_to_two_nodes_shares_no_batch_until_a_file_is_read() {
        let (mut queue, mut now, nodes) =
            (LeaseQueue::usual(), Instant::now(), ["a", "b", "c"].map(String::from));
        let mut ids = (0..).map(LeaseId);
        // Gives the sources of each lease that the node gets once a file of each has landed.
        let mut round = |node: usize, vault: Outcome| {
            now += TICK;
            let name = ids.next().unwrap().0.to_string();
            [1, 2].into_iter().for_each(|source| queue.offer(example(source, &name, 1, Reason::Fresh)));
            let leases =
                std::iter::from_fn(|| queue.lease_to(&nodes[node], Lane::Fresh, ids.next()?, 4, now));
            let finish = |lease: Lease| {
                let outcome =
                    |it: &LeasedFile| if it.task.source.0 == 1 { vault.clone() } else { Outcome::Done };
                let outcomes = Vec::from_iter(lease.files.iter().map(outcome));
                (lease, outcomes)
            };
            let mut sources = Vec::new();
            for (lease, outcomes) in Vec::from_iter(leases.map(finish)) {
                queue.keep_from(&nodes[node], lease.id, &outcomes, &nodes.each_ref());
                queue.finish(lease.id, outcomes, now);
                sources.push(Vec::from_iter(lease.files.iter().map(|it| it.task.source.0)));
            }
            sources
        };
        for node in [0, 0, 1] {
            assert_eq!(round(node, silence()), [[1, 2]]);
        }
        assert_eq!(round(2, silence()), [[1], [2]]);
        assert_eq!(round(2, Outcome::Done), [[1], [2]]);
        assert_eq!(round(2, Outcome::Done), [[1, 2]]);
    }

    #[test]
    fn a_batch_that_fails_whole_for_one_file_is_halved_until_the_others_are_done() {
        let (mut queue, mut now) = (LeaseQueue::usual(), Instant::now());
        (0..16).for_each(|n| queue.offer(example(1, &n.to_string(), 1, Reason::Historical)));
        for id in (0..100).map(LeaseId) {
            now += Duration::from_secs(10);
            queue.tick(now);
            let lease = queue.lease(Lane::Bulk, id, 4, now).unwrap();
            let outcome =
                if keys(&lease).contains(&"7") { Outcome::Trouble("500".into()) } else { Outcome::Done };
            queue.finish(id, vec![outcome; lease.files.len()], now);
        }
        assert_eq!(Vec::from_iter(queue.tasks_after(None).map(|it| &*it.key)), ["7"]);
    }

    /// Four threads lease and finish for five minutes. Files named `bad` fail after `hold` ticks, and others take one tick.
    /// Gives the ticks that the last sound file took, which is offered late and after two minutes.
    fn ticks_beside_bad_files(bad: u32, hold: u32, source: u32, reason: Reason) -> Option<u32> {
        let (mut queue, start, mut held) = (LeaseQueue::usual(), Instant::now(), Vec::<(Lease, u32)>::new());
        let lane = if reason == Reason::Fresh { Lane::Fresh } else { Lane::Bulk };
        (0..bad).for_each(|n| queue.offer(example(1, &format!("bad{n}"), 40 * MIB, reason)));
        let (offered, mut ids) = (240, (0..).map(LeaseId));
        for tick in 0..600 {
            let now = start + TICK * tick;
            if tick == offered {
                queue.offer_after(example(source, "sound", 40 * MIB, reason), LATE_AFTER);
            }
            for (lease, _) in held.extract_if(.., |(_, until)| *until <= tick) {
                let outcome =
                    |key: &str| if key == "sound" { Outcome::Done } else { Outcome::Trouble("503".into()) };
                let news = queue.finish(lease.id, keys(&lease).into_iter().map(outcome).collect(), now);
                if news.iter().any(|(_, outcome)| *outcome == Outcome::Done) {
                    return Some(tick - offered);
                }
            }
            held.iter().for_each(|(lease, _)| queue.renew(lease.id));
            queue.tick(now);
            while held.len() < 4
                && let Some(lease) = queue.lease(lane, ids.next().unwrap(), 4, now)
            {
                let until = tick + if keys(&lease) == ["sound"] { 1 } else { hold };
                held.push((lease, until));
            }
        }
        None
    }

    #[test]
    fn files_that_keep_failing_hold_up_no_other_of_any_source_or_lane() {
        for (source, reason) in
            [1, 2].into_iter().flat_map(|it| [(it, Reason::Fresh), (it, Reason::Historical)])
        {
            assert_eq!(ticks_beside_bad_files(100, 4, source, reason), Some(1), "{source}, {reason:?}");
        }
    }

    #[test]
    fn a_few_files_that_hang_hold_up_a_new_one_of_their_source_for_one_try_at_most() {
        let timeout = 100;
        assert!(ticks_beside_bad_files(4, timeout, 1, Reason::Fresh).is_some_and(|it| it <= timeout + 1));
        assert_eq!(ticks_beside_bad_files(4, timeout, 2, Reason::Fresh), Some(1));
    }

    #[test]
    fn failing_sources_take_turns_on_a_share_of_the_threads_until_one_recovers() {
        let (mut queue, mut now) = (LeaseQueue::usual(), Instant::now());
        (0..12).for_each(|n| queue.offer(example(n % 2, &n.to_string(), 200 * MIB, Reason::Historical)));
        let mut ids = (0..).map(LeaseId);
        let mut round = |outcome: Outcome| {
            now += Duration::from_secs(10);
            queue.tick(now);
            let leases = Vec::from_iter(std::iter::from_fn(|| queue.lease(Lane::Bulk, ids.next()?, 4, now)));
            leases.iter().for_each(|it| _ = queue.finish(it.id, vec![outcome.clone(); it.files.len()], now));
            Vec::from_iter(leases.iter().flat_map(|it| &it.files).map(|it| it.task.source.0))
        };
        let rounds = [(); 5].map(|()| round(Outcome::Trouble("503".into())));
        assert_eq!((rounds[0].len(), rounds[1].len()), (12, 12));
        assert_eq!(rounds[2..], [[0], [1], [0]]);
        assert_eq!([(); 2].map(|()| round(Outcome::Done).len()), [1, 11]);
    }

    #[test]
    fn after_an_outage_of_all_sources_one_file_that_is_read_frees_them_all() {
        let (mut lease_queue, start) = (LeaseQueue::usual(), Instant::now());
        (0..9).for_each(|n| lease_queue.offer(example(n, "a", 200 * MIB, Reason::Fresh)));
        let leases: Vec<_> =
            (0..9).filter_map(|id| lease_queue.lease(Lane::Fresh, LeaseId(id), 2, start)).collect();
        for lease in leases {
            lease_queue.finish(lease.id, vec![Outcome::Trouble("timed out".into())], start + TICK * 120);
        }
        let now = start + TICK * 130;
        lease_queue.tick(now);
        let probe = lease_queue.lease(Lane::Fresh, LeaseId(9), 2, now).unwrap();
        lease_queue.finish(probe.id, vec![Outcome::Done], now);
        assert_eq!((10..).map_while(|id| lease_queue.lease(Lane::Fresh, LeaseId(id), 2, now)).count(), 8);
    }

    proptest! {
        #![proptest_config(ProptestConfig { failure_persistence: None, rng_seed: prop::test_runner::RngSeed::Fixed(1), ..Default::default() })]
        #[test]
        fn every_file_is_reported_done_exactly_once(steps in prop::collection::vec((0..6u8, 0..400u64), 0..200)) {
            let (mut lease_queue, mut now) = (LeaseQueue::usual(), Instant::now());
            let (mut offered, mut done, mut leases) = (Vec::new(), Vec::new(), Vec::new());
            let mut finish = |lease_queue: &mut LeaseQueue, lease: &Lease, outcome: Outcome, now| {
                let news = lease_queue.finish(lease.id, vec![outcome; lease.files.len()], now);
                done.extend(news.into_iter().filter(|(_, outcome)| *outcome == Outcome::Done).map(|(task, _)| task.key));
            };
            for (n, (step, size)) in steps.into_iter().enumerate() {
                match step {
                    0 | 1 => {
                        let reason = [Reason::Fresh, Reason::Historical][step as usize];
                        let task = example(size as u32 % 3, &n.to_string(), size * 4 * MIB, reason);
                        offered.push(task.key.clone());
                        lease_queue.offer(task.clone());
                        lease_queue.offer(task);
                    }
                    2 => leases.extend(lease_queue.lease(Lane::ALL[size as usize % 2], LeaseId(n as u64), 2, now)),
                    3 => (0..size % 12).for_each(|_| { now += TICK; lease_queue.tick(now) }),
                    _ if leases.is_empty() => {}
                    _ => {
                        let outcome = [Outcome::Done, Outcome::Again, Outcome::Trouble("503".into())];
                        finish(&mut lease_queue, &leases[n % leases.len()], outcome[size as usize % 3].clone(), now);
                    }
                }
            }
            for id in 1_000..1_500 {
                now += TICK;
                lease_queue.tick(now);
                if let Some(lease) = lease_queue.lease(Lane::ALL[id as usize % 2], LeaseId(id), 2, now) {
                    finish(&mut lease_queue, &lease, Outcome::Done, now);
                }
            }
            offered.sort();
            done.sort();
            prop_assert_eq!(offered, done);
            prop_assert_eq!(lease_queue.tasks_after(None).count(), 0);
        }
    }
}
