//! The files of one source that are on offer, as policy with no I/O.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet, VecDeque};
use std::ops::Bound::{Excluded, Included, Unbounded};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use spoor_model::rotation::uncompressed;
use spoor_model::{FileVersion, Tag, Timestamp};
use tokio::time::Instant;

use super::heirs::Heirs;
use super::page::content_hash;
use super::ranges::Room;
use crate::age::Age;
use crate::pipeline::earlier_keys;
use crate::protocol::{Found, LATE_AFTER, Offer};
use crate::task::{Outcome, Reason, Task};

/// Longer than a listing takes from reading the ledger to being applied.
const REMEMBER_FINISHED_FOR: Duration = Duration::from_secs(30);
/// A busy log can be caught between a write's new date and its bytes, so one failed read does not end a wait.
const STALE_READS_AWAITED: u8 = 3;

/// An object that is read in the usual time costs no second request.
const GLIMPSE_AFTER: Duration = Duration::from_secs(2);

const SETTLED_MAX: usize = 100_000;

/// Why an object may be overwritten before it is read.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Risk {
    /// It has overwritten another. Or it is an append blob, which any longer one stands for until its lines are noted.
    Changing,
    HeldUp,
}

/// Numbers a discoverer's files in the order in which they were found.
pub(super) type Serial = u64;

/// A file whose lines are lost if it goes.
pub(super) struct Waiting<'a> {
    pub task: &'a Task,
    pub serial: Serial,
    pub age: Age,
}

#[derive(Clone)]
struct Entry {
    task: Task,
    serial: Serial,
    age: Age,
    /// Of the lines that a rotation brought under this name. No earlier file of the name has them.
    rotated_in: Option<Age>,
    /// Those who began to wait before this do not wait for the file.
    entered: Instant,
    /// The version that the dispatcher has, when a newer one took its place, and the age of what that added.
    superseded: Option<(FileVersion, Instant, Age)>,
    /// The version on offer was not there, so the key is being looked at again.
    stale: bool,
    /// How many versions before it in a row had changed before they were read.
    stale_reads: u8,
    /// It is committed, and the key is being looked at again in case the old bytes were put back meanwhile.
    committed: bool,
    /// It was found in that way, and holds up those who waited for the version before it.
    inherited: bool,
    /// What this version lacks has landed since.
    seen: Instant,
    troubled: bool,
    /// It is an object whose start has been fetched, with or without a glimpse to show for it.
    was_looked_at: bool,
    /// A file with its bytes was found under another name, and is a gap in its place if it goes too.
    has_heir: bool,
    /// A file that was found before it, and may be a link to it or a copy.
    twin: Option<Arc<str>>,
}

fn is_earlier(version: &FileVersion, other: &FileVersion) -> bool {
    version.etag.has_grown_to(&other.etag)
        || (version.modified < other.modified && !other.etag.has_grown_to(&version.etag))
}

#[derive(Clone)]
pub(super) struct Lost {
    pub task: Task,
    /// It is not lost if this key still has the same content.
    pub twin: Option<Arc<str>>,
    /// Other text has its name.
    pub is_ousted: bool,
}

/// Whether `later` is a longer form of the same local file. It may still have lost lines.
fn has_grown_to(task: &Task, later: &Task) -> bool {
    let is_reborn = task.born.zip(later.born).is_some_and(|(a, b)| a != b);
    let has_another_start = task.start.zip(later.start).is_some_and(|(a, b)| a.bytes >= b.bytes && a != b);
    task.version.etag.has_grown_to(&later.version.etag) && !is_reborn && !has_another_start
}

/// Whether `later` can wait in the place of `task` with no search: it has the same bytes, or is the file that is owed for want
/// of a note of its lines.
fn stands_for(later: &Task, task: &Task) -> bool {
    let is_owed_file = task.glimpse.is_none() && task.start.is_none_or(|it| later.start == Some(it));
    (is_owed_file && has_grown_to(task, later)) || task.version.same_content(&later.version)
}

type VersionKey = (Arc<str>, u64);

fn version_key(task: &Task) -> VersionKey {
    (task.key.clone(), content_hash(&task.version))
}

fn versions_of(key: &str) -> RangeInclusive<VersionKey> {
    (key.into(), 0)..=(key.into(), u64::MAX)
}

/// A file that went before it was read. Unless an heir turns up, its lines are lost, and the ledger must say so.
struct Vanished {
    entry: Entry,
    noticed: Instant,
    is_being_recorded: bool,
    /// Only the next version of an object that is read can tell whether that has its lines.
    awaits_successor: bool,
    /// Its file is still there and longer, so no listing is needed to find its lines.
    has_grown: bool,
    /// It was found to have an awaited file's lines, perhaps before any listing has shown it.
    is_awaited: bool,
}

impl Vanished {
    fn of(entry: Entry, noticed: Instant) -> Self {
        let awaits_successor = entry.task.version.etag.inode().is_none();
        Self {
            entry,
            noticed,
            is_being_recorded: false,
            awaits_successor,
            has_grown: false,
            is_awaited: false,
        }
    }
}

impl Entry {
    fn take_on(&mut self, age: Age, now: Instant) {
        self.age = self.age.or_older(age, now);
        self.rotated_in = Some(self.rotated_in.map_or(age, |own| own.or_older(age, now)));
    }

    fn has_new_lines(&self) -> bool {
        !self.committed && self.task.reason.redoes().is_none()
    }

    /// Whether its lines are lost if it goes.
    fn is_waiting(&self) -> bool {
        self.has_new_lines() && !self.has_heir
    }
}

/// A local file that left its name while it waited. If it was rotated, its lines wait on under another.
struct Departed {
    task: Task,
    age: Age,
    noticed: Instant,
}

#[derive(Default)]
pub(super) struct Pending {
    entries: BTreeMap<Arc<str>, Entry>,
    /// In the order in which they were noticed.
    departed: VecDeque<Departed>,
    vanished: BTreeMap<Arc<str>, Vanished>,
    /// The same for those whose names other texts have taken.
    ousted: BTreeMap<VersionKey, Vanished>,
    heirs: Heirs,
    finished_heirs: Heirs,
    /// The names to which the lines of waiting local files have passed, by the names that waiters know.
    renamed: HashMap<Arc<str>, BTreeSet<Arc<str>>>,
    /// Local versions whose fate the note of their lines has decided. An offer may outlast that, and has no such note in format 5.
    settled: HashSet<VersionKey>,
    unoffered: BTreeSet<Arc<str>>,
    fresh: u64,
    /// Files that are searchable already. They take no room from others, and are no lag.
    redone: u64,
    finished: HashMap<Arc<str>, (Task, Instant)>,
    finish_order: VecDeque<(Instant, Arc<str>)>,
    last_trouble: Option<String>,
    last_serial: Serial,
}

pub(super) struct Totals {
    pub files: u64,
    pub bytes: u64,
    pub oldest: Option<Duration>,
    pub trouble: Option<String>,
}

impl Pending {
    pub fn room(&self, allowance: u64) -> Room {
        let backfill = self.entries.len() as u64 - self.fresh - self.redone;
        Room { fresh: allowance.saturating_sub(self.fresh), backfill: allowance.saturating_sub(backfill) }
    }

    /// A file that can still alert in time need not wait until a backlog leaves room. The reserve is shut while nothing
    /// gets done, or an outage would fill that too.
    pub fn has_reserve(&self, allowance: u64, now: Instant) -> bool {
        self.fresh < allowance + allowance / 2
            && self.finish_order.back().is_some_and(|(at, _)| now - *at < LATE_AFTER / 5)
    }

    /// Whether a task that the ledger lacked at `as_of` is news.
    pub fn lacks(&self, task: &Task, as_of: Instant) -> bool {
        match self.entries.get(&task.key) {
            Some(entry) => (entry.stale && !entry.committed) || !entry.task.same_work(task),
            None => {
                !self.finished.get(&task.key).is_some_and(|(done, at)| *at >= as_of && done.same_work(task))
            }
        }
    }

    pub fn add(&mut self, task: Task, age: Duration, now: Instant) {
        self.add_seen(task, age, now, now);
    }

    /// For a version that was `seen` a while ago, as when the ledger was slow to answer.
    pub fn add_seen(&mut self, task: Task, age: Duration, seen: Instant, now: Instant) {
        let (key, mut entry) = (task.key.clone(), self.new_entry(task, age, seen, now));
        if let Some(before) = self.entries.get(&key).filter(|it| !stands_for(&entry.task, &it.task)) {
            let has_grown = has_grown_to(&before.task, &entry.task);
            // New metadata gives a blob a new tag and date, and no new line.
            if before.task.reason == Reason::Historical
                && before.task.version.is_said_to_equal(&entry.task.version)
            {
                entry.task.reason = Reason::Historical;
            }
            self.note_ousting(&key, has_grown, now);
        } else if let Some(same) = self.entries.get(&key).filter(|it| it.task.same_work(&entry.task)) {
            entry.task.glimpse = entry.task.glimpse.or(same.task.glimpse.clone());
        }
        for (_, earlier) in self.ousted.range_mut(versions_of(&key)) {
            earlier.has_grown |= has_grown_to(&earlier.entry.task, &entry.task);
            if std::mem::take(&mut earlier.is_awaited) {
                entry.entered = entry.entered.min(earlier.entry.entered);
            }
        }
        let entered = entry.entered;
        self.put(entry, age, now);
        self.entries.entry(key).and_modify(|it| it.entered = it.entered.min(entered));
    }

    fn new_entry(&mut self, task: Task, age: Duration, seen: Instant, now: Instant) -> Entry {
        crate::timeline::reached("found", [&*task.key]);
        self.last_serial += 1;
        Entry {
            task,
            serial: self.last_serial,
            age: Age::new(age, now),
            rotated_in: None,
            entered: now,
            superseded: None,
            stale: false,
            stale_reads: 0,
            committed: false,
            inherited: false,
            seen,
            troubled: false,
            was_looked_at: false,
            has_heir: false,
            twin: None,
        }
    }

    /// The offer is done, but what was read may have been a longer version, or the next file of its name.
    pub fn note_replacement(&mut self, offer: &Task, has_grown: bool, now: Instant) {
        if !has_grown {
            self.note_departure(&offer.key, now);
        }
        if self.entries.get(&offer.key).is_some_and(|entry| entry.task.same_work(offer)) {
            self.note_ousting(&offer.key, has_grown, now);
        }
    }

    /// For a version whose key has another already.
    pub fn add_ousted(&mut self, task: Task, age: Duration, now: Instant) {
        let entry = self.new_entry(task, age, now, now);
        self.oust(entry, now);
    }

    /// Some of the new objects of whose lines nothing is known, and which have that reason to be looked at.
    pub fn unseen_objects(&self, risk: Risk, most: usize, now: Instant) -> Vec<Task> {
        let is_changing = |it: &Task| {
            it.overwrites
                || it.version.etag.is_of_append_blob()
                || (!self.ousted.is_empty() && self.ousted.range(versions_of(&it.key)).next().is_some())
        };
        let is_due = |it: &&Entry| {
            it.task.reason == Reason::Fresh
                && it.task.version.size > 0
                && !it.stale
                && !it.was_looked_at
                && it.task.glimpse.as_ref().is_none_or(|it| !it.has_lines())
                && match risk {
                    Risk::Changing => is_changing(&it.task),
                    Risk::HeldUp => now - it.entered >= GLIMPSE_AFTER && !is_changing(&it.task),
                }
        };
        self.entries.values().filter(is_due).take(most).map(|it| it.task.clone()).collect()
    }

    /// Some of the local logs that are held up, and were too much for their listing to read. Lines that are cut out of one leave
    /// no trace once it has grown back, so those are wanted that have been written `since` and are not compressed.
    pub fn unseen_logs(&self, since: Timestamp, most: usize, now: Instant) -> Vec<Task> {
        let is_due = |it: &&Entry| {
            let Task { key, version, rechecks, glimpse, .. } = &it.task;
            glimpse.is_none()
                && version.modified >= since
                && version.size > 0
                && rechecks.is_none()
                && it.is_waiting()
                && !it.stale
                && !it.was_looked_at
                && now - it.entered >= GLIMPSE_AFTER
                && uncompressed(key) == &**key
        };
        self.entries.values().filter(is_due).take(most).map(|it| it.task.clone()).collect()
    }

    pub fn note_look(&mut self, task: &Task) {
        if let Some(entry) = self.entries.get_mut(&task.key).filter(|it| it.task.same_work(task)) {
            entry.was_looked_at = true;
            let is_local = task.version.etag.inode().is_some();
            if is_local && task.glimpse.is_some() && entry.task.glimpse.is_none() {
                // So that it is noted again.
                self.last_serial += 1;
                (entry.task.start, entry.task.glimpse) = (task.start, task.glimpse.clone());
                entry.serial = self.last_serial;
            }
        }
        self.note_glimpse(task);
    }

    /// Takes what has been seen of an object, wherever its version is known here.
    pub fn note_glimpse(&mut self, task: &Task) {
        let Some(glimpse) = task.glimpse.as_ref().filter(|_| task.version.etag.inode().is_none()) else {
            return;
        };
        let gone =
            self.vanished.get_mut(&task.key).into_iter().chain(self.ousted.get_mut(&version_key(task)));
        for entry in self.entries.get_mut(&task.key).into_iter().chain(gone.map(|it| &mut it.entry)) {
            if entry.task.same_work(task) && glimpse.tells_more_than(entry.task.glimpse.as_deref()) {
                // So that it is noted again.
                self.last_serial += 1;
                (entry.task.glimpse, entry.serial) = (Some(glimpse.clone()), self.last_serial);
            }
        }
    }

    fn note_ousting(&mut self, key: &str, has_grown: bool, now: Instant) {
        if let Some(entry) = self.entries.get(key).cloned() {
            let version = version_key(&entry.task);
            self.oust(entry, now);
            self.ousted.entry(version).and_modify(|it| it.has_grown = has_grown);
        }
    }

    fn oust(&mut self, entry: Entry, now: Instant) {
        if entry.is_waiting() && entry.task.version.size > 0 {
            let glimpse = entry.task.glimpse.clone();
            let known = self.ousted.entry(version_key(&entry.task)).or_insert(Vanished::of(entry, now));
            // It may have come first as an offer without the note of its lines.
            known.entry.task.glimpse = known.entry.task.glimpse.take().or(glimpse);
        }
    }

    /// An object is read in exactly the version that was offered. An append blob is read as it is by then, so the lines that
    /// were noted of it must still be found.
    fn note_read(&mut self, task: &Task, now: Instant) {
        let is_in_doubt = |it: &Entry| it.task.version.etag.is_of_append_blob() && it.task.glimpse.is_some();
        let present = self.entries.get(&task.key).filter(|it| it.task.same_work(task));
        let (is_present, version) = (present.is_some(), version_key(task));
        if present.is_some_and(is_in_doubt) {
            self.note_ousting(&task.key, true, now);
        }
        let serial = self.ousted.get(&version).map(|it| it.entry.serial);
        if self.ousted.get(&version).is_some_and(|it| !is_in_doubt(&it.entry)) {
            self.ousted.remove(&version);
        }
        for (_, earlier) in self.ousted.range_mut(versions_of(&task.key)) {
            earlier.awaits_successor &= !is_present && Some(earlier.entry.serial) > serial;
        }
    }

    fn all_vanished(&self) -> impl Iterator<Item = &Entry> {
        self.vanished.values().chain(self.ousted.values()).map(|it| &it.entry)
    }

    fn put(&mut self, mut entry: Entry, age: Duration, now: Instant) {
        let key = entry.task.key.clone();
        if let Some(before) = self.entries.get(&key)
            && !before.task.version.same_content(&entry.task.version)
            && !before.task.version.etag.has_grown_to(&entry.task.version.etag)
        {
            self.note_departure(&key, now);
        }
        match self.remove(&key) {
            Some(before) if before.task.reason.redoes().is_some() => entry.entered = before.entered,
            Some(before) if before.committed => {
                entry.age = Age::new(age.min(now - before.seen), now);
                if !before.inherited {
                    (entry.entered, entry.inherited) = (before.entered, true);
                }
            }
            // A file that keeps changing keeps its age, but holds nobody up for ever.
            Some(before) if before.stale && !before.task.same_work(&entry.task) => {
                entry.age = before.age;
                entry.stale_reads = (before.stale_reads + 1) % STALE_READS_AWAITED;
                if entry.stale_reads > 0 {
                    entry.entered = before.entered;
                }
            }
            Some(before) => {
                let added = Age::new(age.min(now - before.seen), now);
                let superseded =
                    before.superseded.or(Some((before.task.version, now, added))).filter(|_| !before.stale);
                let Entry { age, entered, rotated_in, stale_reads, .. } = before;
                entry = Entry { age, entered, rotated_in, stale_reads, superseded, ..entry };
            }
            None => {}
        }
        // A log that was copied and emptied may already be as long again, and so never seem to have left.
        if entry.task.version.etag.inode().is_some() {
            for log in earlier_keys(&key).iter().filter_map(|name| self.entries.get(name.as_str())) {
                if log.has_new_lines() {
                    entry.take_on(log.age, now);
                }
            }
        }
        if entry.has_new_lines() {
            self.keep_note_for(&mut entry.task);
            if let Some(before) =
                self.vanished.get(&key).filter(|it| !stands_for(&entry.task, &it.entry.task))
            {
                self.oust(before.entry.clone(), now);
            }
            self.forget_vanished(&key);
            entry.twin = self.heirs.add(&entry.task);
            if let Some(twin) = entry.twin.clone() {
                if let Some(before) =
                    self.entry_at(&twin).filter(|_| entry.task.version.etag.inode().is_some())
                {
                    entry.entered = entry.entered.min(before.entered);
                    self.renamed.entry(twin.clone()).or_default().insert(key.clone());
                }
                self.note_heir_of(&twin);
            }
        }
        self.fresh += u64::from(entry.task.reason == Reason::Fresh);
        self.redone += u64::from(entry.task.reason.redoes().is_some());
        self.unoffered.insert(key.clone());
        self.entries.insert(key, entry);
    }

    /// A local file takes the place of the same version under its last name, and may have gone on before it could be looked at.
    fn keep_note_for(&self, task: &mut Task) {
        let key =
            self.heirs.key_of(task).filter(|_| task.glimpse.is_none() && task.version.etag.inode().is_some());
        let before = key.and_then(|key| self.entry_at(key));
        if let Some(Entry { task: noted, .. }) =
            before.filter(|it| it.task.version.same_content(&task.version))
        {
            (task.start, task.born, task.glimpse) =
                (noted.start, noted.born.or(task.born), noted.glimpse.clone());
        }
    }

    fn note_heir_of(&mut self, key: &str) {
        if let Some(entry) = self.entries.get_mut(key) {
            entry.has_heir = true;
        }
        self.forget_vanished(key);
    }

    fn forget_vanished(&mut self, key: &str) {
        if let Some(vanished) = self.vanished.remove(key) {
            self.heirs.remove(&vanished.entry.task);
        }
    }

    /// The files for which a listing since their loss has found no heir. Call `recorded` for each.
    pub fn take_lost(&mut self, listed_at: Option<Instant>) -> Vec<Lost> {
        let all = self
            .vanished
            .values_mut()
            .map(|it| (it, false))
            .chain(self.ousted.values_mut().map(|it| (it, true)));
        let must_wait = |it: &Vanished| {
            it.awaits_successor && self.entries.get(&it.entry.task.key).is_some_and(Entry::has_new_lines)
        };
        let due = all.filter(|(it, _)| {
            !it.is_being_recorded && (it.has_grown || Some(it.noticed) < listed_at) && !must_wait(it)
        });
        let take = |(vanished, is_ousted): (&mut Vanished, bool)| {
            vanished.is_being_recorded = true;
            Lost { task: vanished.entry.task.clone(), twin: vanished.entry.twin.clone(), is_ousted }
        };
        due.map(take).collect()
    }

    /// A vanished file was no gap because this one has its bytes, so it can no longer count on that as its heir.
    pub fn disown_heir(&mut self, task: &Task) {
        if let Some(entry) = self.entries.get_mut(&task.key).filter(|it| it.has_heir) {
            // So that it is noted again.
            self.last_serial += 1;
            (entry.has_heir, entry.serial) = (false, self.last_serial);
        }
    }

    pub fn recorded(&mut self, Lost { task, is_ousted, .. }: &Lost) {
        let gone = if *is_ousted {
            self.ousted.get_mut(&version_key(task))
        } else {
            self.vanished.get_mut(&task.key)
        };
        let is_better_known =
            |it: &&mut Vanished| task.version.etag.inode().is_none() && it.entry.task.glimpse != task.glimpse;
        // Its lines were told of while it was being recorded.
        if let Some(gone) = gone.filter(is_better_known) {
            gone.is_being_recorded = false;
            return;
        }
        if self.settled.len() >= SETTLED_MAX {
            self.settled.clear();
        }
        if task.glimpse.is_some() && task.version.etag.inode().is_some() {
            self.settled.insert(version_key(task));
        }
        if *is_ousted {
            self.ousted.remove(&version_key(task));
        } else if self.vanished.get(&task.key).is_some_and(|it| it.is_being_recorded) {
            self.forget_vanished(&task.key);
        }
    }

    /// Takes over a file that waited under an earlier discoverer. True if its key must be looked at again.
    pub fn inherit(&mut self, task: Task, age: Duration, now: Instant) -> bool {
        let (key, is_new) = (task.key.clone(), !self.has(&task.key));
        if is_new {
            self.take_back(task, age, now);
        } else if let Some(own) = self.entries.get_mut(&key).filter(|it| it.task.same_work(&task)) {
            own.task.glimpse = own.task.glimpse.take().or(task.glimpse);
        } else if !stands_for(&self.entries[&key].task, &task) {
            self.add_ousted(task, age, now);
        }
        if let Some(entry) = self.entries.get_mut(&key) {
            entry.stale |= is_new;
            entry.age = entry.age.or_older(Age::new(age, now), now);
        }
        is_new
    }

    /// For an old offer or note whose key has no entry. Whoever waited for its file still does. Not so if a listing brings it
    /// back, which may do that for ever.
    fn take_back(&mut self, task: Task, age: Duration, now: Instant) {
        let key = task.key.clone();
        let own = self.vanished.get(&key).map(|it| &it.entry).filter(|it| it.task.same_work(&task));
        let entered = own.map_or(now, |it| it.entered);
        self.add(task, age, now);
        self.entries.entry(key).and_modify(|it| it.entered = it.entered.min(entered));
    }

    /// Since when a lost file has held up waiters.
    pub fn entered(&self, lost: &Task) -> Option<Instant> {
        let gone = self.ousted.get(&version_key(lost)).or(self.vanished.get(&lost.key));
        gone.map(|it| it.entry.entered)
    }

    /// Whoever waits for a lost local file then waits for the one that has its lines. Not so for its own log as that has grown,
    /// which may go on for ever.
    pub fn pass_waiters_on(
        &mut self,
        lost: &Task,
        entered: Instant,
        (key, version): (&Arc<str>, &FileVersion),
    ) {
        if *key == lost.key {
            return;
        }
        let heir = self.heirs.key_of(&Task { version: version.clone(), ..lost.clone() }).cloned();
        for key in heir.iter().chain([key]) {
            self.renamed.entry(lost.key.clone()).or_default().insert(key.clone());
            let ousted = self.ousted.get_mut(&(key.clone(), content_hash(version))).map(|it| {
                it.is_awaited = true;
                &mut it.entry
            });
            let vanished = self.vanished.get_mut(key).map(|it| &mut it.entry);
            for entry in self.entries.get_mut(key).into_iter().chain(vanished).chain(ousted) {
                entry.entered = entry.entered.min(entered);
            }
        }
    }

    fn entry_at(&self, key: &str) -> Option<&Entry> {
        self.entries.get(key).or(self.vanished.get(key).map(|it| &it.entry))
    }

    /// For a local file that has the lines of a lost one. Only a listing offers it. If the next has not found it, it is looked
    /// for in its turn.
    pub fn add_holder(&mut self, task: Task, now: Instant) {
        if !self.knows_version(&task) && !self.heirs.has(&task) {
            self.add_ousted(task, Duration::ZERO, now);
        }
    }

    /// Whether a file with its bytes waits, or was done a moment ago.
    pub fn has_heir_of(&self, task: &Task) -> bool {
        self.heirs.has(task) || self.finished_heirs.has(task)
    }

    /// That of a waiting file.
    pub fn key_with_bytes_of(&self, task: &Task) -> Option<&Arc<str>> {
        self.heirs.key_of(task)
    }

    /// How many files are being looked for.
    pub fn in_doubt(&self) -> usize {
        self.entries.values().filter(|entry| entry.stale).count() + self.vanished.len()
    }

    pub fn may_have_history(&self) -> bool {
        self.entries.len() as u64 > self.fresh + self.redone
    }

    pub fn has_any_in(&self, after: &str, through: Option<&str>) -> bool {
        let keys = (Excluded(after), through.map_or(Unbounded, Included));
        self.entries.range::<str, _>(keys).next().is_some()
            || self.vanished.range::<str, _>(keys).next().is_some()
    }

    /// Whether its version waits, but not to be redone.
    pub fn has_as_new(&self, task: &Task) -> bool {
        let waiting = self.entries.get(&task.key).map(|entry| &entry.task);
        waiting.is_some_and(|it| it.reason.redoes().is_none() && it.version.same_content(&task.version))
    }

    pub fn is_stale(&self, key: &str) -> bool {
        self.entries.get(key).is_some_and(|entry| entry.stale)
    }

    /// Whether it waits here, or was done a moment ago.
    pub fn knows(&self, task: &Task) -> bool {
        self.has(&task.key)
            || self.vanished.contains_key(&task.key)
            || self.finished.get(&task.key).is_some_and(|(done, _)| done.same_work(task))
    }

    /// That of the object with its key and ETag, if that waits here or was done a moment ago.
    pub fn size_of(&self, key: &str, etag: &Tag) -> Option<u64> {
        let gone =
            self.vanished.get(key).into_iter().chain(self.ousted.range(versions_of(key)).map(|it| it.1));
        let waiting = self.entries.get(key).into_iter().chain(gone.map(|it| &it.entry));
        let mut known = waiting.map(|it| &it.task).chain(self.finished.get(key).map(|(done, _)| done));
        known.find(|it| it.version.etag == *etag).map(|it| it.version.size)
    }

    /// The same as [`Self::knows`], of this very version.
    pub fn knows_version(&self, task: &Task) -> bool {
        let waiting =
            self.entries.get(&task.key).into_iter().chain(self.vanished.get(&task.key).map(|it| &it.entry));
        let mut known = waiting.map(|it| &it.task).chain(self.finished.get(&task.key).map(|(done, _)| done));
        known.any(|it| stands_for(it, task)) || self.has_left(task)
    }

    /// Whether this version is known to have left its name, and is or was looked for.
    fn has_left(&self, task: &Task) -> bool {
        self.ousted.contains_key(&version_key(task)) || self.settled.contains(&version_key(task))
    }

    pub fn waiting(&self) -> impl Iterator<Item = Waiting<'_>> {
        let entries = self.entries.values().chain(self.all_vanished());
        let own = entries.filter(|entry| entry.is_waiting());
        own.map(|it| Waiting { task: &it.task, serial: it.serial, age: it.age })
    }

    /// A version that has gone counts only if no other waits under its name.
    fn counted(&self) -> impl Iterator<Item = &Entry> {
        let gone = self.all_vanished().filter(|it| !self.has(&it.task.key));
        self.entries.values().filter(|it| it.task.reason.redoes().is_none()).chain(gone)
    }

    /// The part of the totals that was found after `serial`.
    pub fn counted_after(&self, serial: Serial) -> Found {
        let later = self.counted().filter(|it| it.is_waiting() && it.serial > serial);
        later.fold(Found::default(), |sum, it| sum.plus(1, it.task.version.size))
    }

    pub fn last_serial(&self) -> Serial {
        self.last_serial
    }

    pub fn has(&self, key: &str) -> bool {
        self.entries.contains_key(key)
    }

    pub fn note_departure(&mut self, key: &str, now: Instant) {
        if let Some(entry) = self.entries.get(key)
            && entry.has_new_lines()
            && entry.task.version.etag.inode().is_some()
        {
            self.departed.push_back(Departed { task: entry.task.clone(), age: entry.age, noticed: now });
        }
    }

    /// A file that left its name counts in the lag until a later listing, and then leaves its age to the files that
    /// have its inode, or a name that a rotation would give it.
    pub fn hand_on_ages(&mut self, listed_at: Option<Instant>, now: Instant) {
        let due = self.departed.partition_point(|it| Some(it.noticed) < listed_at);
        if due == 0 {
            return;
        }
        let due = Vec::from_iter(self.departed.drain(..due));
        let (mut by_name, mut by_inode) = (HashMap::new(), HashMap::new());
        for Departed { task, age, .. } in &due {
            let keep_older = |kept: &mut Age| *kept = kept.or_older(*age, now);
            by_name.entry(&*task.key).and_modify(keep_older).or_insert(*age);
            by_inode.entry(task.version.etag.inode()).and_modify(keep_older).or_insert(*age);
        }
        let left_to = |task: &Task| {
            let named = earlier_keys(&task.key).into_iter().filter_map(|name| by_name.get(name.as_str()));
            named.chain(by_inode.get(&task.version.etag.inode())).copied().reduce(|a, b| a.or_older(b, now))
        };
        for entry in self.entries.values_mut() {
            if let Some(age) = left_to(&entry.task) {
                entry.take_on(age, now);
            }
        }
        for Departed { task, age, .. } in &mut self.departed {
            *age = left_to(task).map_or(*age, |left| age.or_older(left, now));
        }
    }

    fn remove(&mut self, key: &str) -> Option<Entry> {
        let entry = self.entries.remove(key)?;
        self.heirs.remove(&entry.task);
        self.fresh -= u64::from(entry.task.reason == Reason::Fresh);
        self.redone -= u64::from(entry.task.reason.redoes().is_some());
        Some(entry)
    }

    /// True if the key must be looked at again.
    pub fn hear(&mut self, task: Task, outcome: Outcome, now: Instant) -> bool {
        // An earlier discoverer may have offered it. Only its start can tell whether a local file was moved.
        let is_traceable = task.start.is_some() || task.version.etag.inode().is_none();
        let is_news = task.reason.redoes().is_none() && is_traceable && !self.has_left(&task);
        if outcome == Outcome::Stale && is_news && !self.entries.contains_key(&task.key) {
            self.take_back(task.clone(), Duration::ZERO, now);
        }
        if outcome == Outcome::Done && task.version.etag.inode().is_none() {
            self.note_read(&task, now);
        }
        let Some(entry) = self.entries.get_mut(&task.key) else {
            return task.overwrites && outcome == Outcome::Done;
        };
        match outcome {
            Outcome::Again | Outcome::Unfinished => {}
            Outcome::Trouble(cause) => (entry.troubled, self.last_trouble) = (true, Some(cause)),
            Outcome::Done | Outcome::Stale if !entry.task.same_work(&task) => {
                // An earlier discoverer's version lacks lines that are older than those which were added.
                let superseded =
                    entry.superseded.take_if(|(version, ..)| !is_earlier(&task.version, version));
                if let (Outcome::Done, Some((_, entered, age))) = (outcome, superseded) {
                    (entry.entered, entry.age) = (entered, age);
                    let is_another = task.version.etag.inode() != entry.task.version.etag.inode();
                    if let Some(age) = entry.rotated_in.take().filter(|_| is_another) {
                        entry.take_on(age, now);
                    }
                }
                self.unoffered.insert(task.key);
            }
            Outcome::Stale => {
                entry.stale = true;
                return true;
            }
            Outcome::Done => {
                let looks_again = entry.task.overwrites;
                (entry.stale, entry.committed) = (true, true);
                if !looks_again {
                    self.remove(&task.key);
                }
                self.finish_order.push_back((now, task.key.clone()));
                self.forget_finish(&task.key);
                self.finished_heirs.add(&task);
                self.finished.insert(task.key.clone(), (task, now));
                return looks_again;
            }
        }
        false
    }

    /// After looking at a key again, and adding what was found there. True if a version was dropped unindexed.
    pub fn drop_if_stale(&mut self, key: &str, now: Instant) -> bool {
        let is_stale = self.is_stale(key);
        if is_stale {
            self.note_departure(key, now);
        }
        let Some(entry) = is_stale.then(|| self.remove(key)).flatten() else { return false };
        let was_unindexed = !entry.committed;
        if entry.is_waiting() {
            self.heirs.add(&entry.task);
            self.vanished.insert(key.into(), Vanished::of(entry, now));
        }
        was_unindexed
    }

    pub fn forget_old_finishes(&mut self, now: Instant) {
        self.forget_old_names(now);
        while let Some((at, key)) =
            self.finish_order.pop_front_if(|(at, _)| now - *at > REMEMBER_FINISHED_FOR)
        {
            if self.finished.get(&key).is_some_and(|(_, last)| *last == at) {
                self.forget_finish(&key);
            }
        }
    }

    /// Keeps those that lead to a waiting file. Each of a file's links leads to the next, so every name is visited only once.
    fn forget_old_names(&mut self, now: Instant) {
        let mut earlier_names = HashMap::<&Arc<str>, Vec<&Arc<str>>>::new();
        for (name, later) in &self.renamed {
            later.iter().for_each(|it| earlier_names.entry(it).or_default().push(name));
        }
        let mut names = Vec::from_iter(earlier_names.keys().copied().filter(|it| self.waits_under(it, now)));
        let mut kept = HashSet::new();
        while let Some(name) = names.pop() {
            names.extend(
                earlier_names.remove(name).into_iter().flatten().filter(|it| kept.insert(Arc::clone(it))),
            );
        }
        self.renamed.retain(|name, _| kept.contains(name));
    }

    fn forget_finish(&mut self, key: &str) {
        if let Some((task, _)) = self.finished.remove(key) {
            self.finished_heirs.remove(&task);
        }
    }

    pub fn offer_all_again(&mut self) {
        self.unoffered = self.entries.keys().cloned().collect();
    }

    pub fn offers(&self) -> usize {
        self.unoffered.len()
    }

    pub fn take_offers(&mut self, most: usize, now: Instant) -> Vec<Offer> {
        let offers = std::iter::from_fn(|| self.unoffered.pop_first().map(|key| self.offer(&key, now)));
        offers.flatten().take(most).collect()
    }

    pub fn offer(&self, key: &str, now: Instant) -> Option<Offer> {
        self.entries
            .get(key)
            .filter(|entry| !entry.stale)
            .map(|entry| (entry.task.clone(), entry.age.at(now)))
    }

    pub fn keys(&self) -> Vec<Arc<str>> {
        self.entries.keys().chain(self.all_vanished().map(|it| &it.task.key)).cloned().collect()
    }

    /// Takes keys off the end until one, under any name, holds up those who began to wait then.
    pub fn pop_finished(&self, keys: &mut Vec<Arc<str>>, since: Instant) {
        // All that these lead to is done, or is about to be asked.
        let mut seen = HashSet::new();
        while let Some(key) = keys.last() {
            let mut names = vec![key.clone()];
            while let Some(name) = names.pop() {
                if self.waits_under(&name, since) {
                    return;
                }
                names.extend(
                    self.renamed.get(&name).into_iter().flatten().filter(|it| seen.insert(*it)).cloned(),
                );
            }
            keys.pop();
        }
    }

    /// Whether it holds up those who began to wait then, under this very name.
    pub fn waits_under(&self, key: &str, since: Instant) -> bool {
        let entry = self.entry_at(key);
        // A successor that keeps changing must not hold anyone for ever.
        let is_due = |it: &&Vanished| !it.awaits_successor || !self.has(key);
        let ousted = self.ousted.range(versions_of(key)).map(|(_, it)| it).filter(is_due).map(|it| &it.entry);
        entry.into_iter().chain(ousted).any(|entry| entry.entered <= since)
    }

    pub fn totals(&self, now: Instant) -> Totals {
        let left = self.departed.iter().map(|it| it.age).chain(self.all_vanished().map(|it| it.age));
        let (mut files, mut bytes, mut oldest) = (0, 0, left.map(|age| age.at(now)).max());
        for entry in self.counted() {
            (files, bytes) = (files + 1, bytes + entry.task.version.size);
            oldest = oldest.max(Some(entry.age.at(now)));
        }
        let trouble = self.last_trouble.clone().filter(|_| self.entries.values().any(|it| it.troubled));
        Totals { files, bytes, oldest, trouble }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::glimpse::Glimpse;
    use crate::task::example;

    const SECOND: Duration = Duration::from_secs(1);

    impl Pending {
        fn waits_since(&self, key: &str, since: Instant) -> bool {
            let mut keys = vec![key.into()];
            self.pop_finished(&mut keys, since);
            !keys.is_empty()
        }
    }

    /// It takes hours if each name is followed to the last.
    #[test]
    fn a_wait_for_many_links_to_one_file_takes_a_step_for_each() {
        let (mut pending, now) = (Pending::default(), Instant::now());
        let link = |number: u32| {
            let mut task = example(1, &format!("{number:06}"), 0, Reason::Historical);
            task.version.etag = Tag::File { inode: 1, modified_micros: 1, size: 0 };
            task
        };
        (0..100_000).for_each(|it| pending.add(link(it), SECOND, now));
        let mut keys = pending.keys();
        (0..99_999).for_each(|it| _ = pending.hear(link(it), Outcome::Done, now));
        pending.forget_old_finishes(now);
        assert!(pending.waits_since("000000", now));
        pending.hear(link(99_999), Outcome::Done, now);
        pending.pop_finished(&mut keys, now);
        pending.forget_old_finishes(now);
        assert!(keys.is_empty() && pending.renamed.is_empty());
    }

    #[test]
    fn a_version_that_lands_while_the_old_one_is_being_indexed_is_offered_after_it() {
        let (mut pending, now) = (Pending::default(), Instant::now());
        let (old, new) = (example(1, "a", 1, Reason::Historical), example(1, "a", 2, Reason::Fresh));
        pending.add(old.clone(), SECOND * 60, now);
        assert!(!pending.lacks(&old, now) && pending.lacks(&new, now));
        pending.add(new.clone(), Duration::ZERO, now + SECOND);
        pending.take_offers(9, now);
        pending.hear(old, Outcome::Done, now + SECOND * 3);
        assert_eq!(pending.take_offers(9, now + SECOND * 3), [(new.clone(), SECOND * 2)]);
        assert_eq!(pending.totals(now + SECOND * 3).oldest, Some(SECOND * 2));
        pending.hear(new, Outcome::Done, now + SECOND * 4);
        assert_eq!((pending.totals(now).files, pending.room(5).fresh), (0, 5));
    }

    fn append_blob(size: u64) -> Task {
        let mut task = example(1, "a", size, Reason::Fresh);
        task.version.etag = Tag::AppendBlob { etag: size.to_string().into(), created: 0, size };
        task
    }

    #[test]
    fn the_lines_of_an_append_blob_are_noted_at_once() {
        let (mut pending, now) = (Pending::default(), Instant::now());
        pending.add(append_blob(1 << 20), Duration::ZERO, now);
        assert_eq!(pending.unseen_objects(Risk::Changing, 9, now).len(), 1);
    }

    /// Its job may have read a longer blob that was made anew.
    #[test]
    fn the_noted_lines_of_an_append_blob_are_looked_for_though_its_job_is_done() {
        for (is_noted, is_listed_again) in [(true, false), (true, true), (false, false), (false, true)] {
            let (mut pending, now) = (Pending::default(), Instant::now());
            let glimpse = Glimpse::of(&mut &b"a line\n"[..], 0).ok().filter(|_| is_noted);
            pending.add(Task { glimpse: glimpse.map(Box::new), ..append_blob(7) }, Duration::ZERO, now);
            if is_listed_again {
                pending.add(append_blob(9), Duration::ZERO, now);
            }
            pending.hear(append_blob(7), Outcome::Done, now);
            let lost = pending.take_lost(Some(now + SECOND));
            assert_eq!(lost.len(), usize::from(is_noted), "{is_noted} {is_listed_again}");
        }
    }

    /// As an excluded file is that has changed since it expired, for as long as its source's lines are being brought back.
    #[test]
    fn a_file_that_is_listed_again_and_again_but_never_there_holds_no_waiter() {
        let (mut pending, now, task) =
            (Pending::default(), Instant::now(), example(1, "a", 7, Reason::Fresh));
        pending.add(task.clone(), SECOND, now);
        pending.hear(task.clone(), Outcome::Stale, now);
        assert!(pending.drop_if_stale("a", now));
        pending.add(task, SECOND, now + SECOND);
        assert!(!pending.waits_since("a", now));
    }

    #[test]
    fn a_vanished_file_holds_its_waiters_though_it_is_inherited_again() {
        let (mut pending, now, task) =
            (Pending::default(), Instant::now(), example(1, "a", 7, Reason::Fresh));
        pending.inherit(task.clone(), SECOND, now);
        assert!(pending.drop_if_stale("a", now));
        pending.inherit(task, SECOND, now + SECOND);
        assert!(pending.waits_since("a", now));
    }

    #[test]
    fn a_vanished_file_holds_its_waiters_under_whichever_name_it_comes_back() {
        let named = |key| {
            let mut task = Task { start: Some(Default::default()), ..example(1, key, 1, Reason::Fresh) };
            task.version.etag = "\"1-1-1\"".into();
            task
        };
        for names in [&["log"][..], &["log.1"], &["log", "log.1"], &["log.1", "log.2"], &["log.1", "log"]] {
            for (is_offer, has_vanished) in [(true, true), (true, false), (false, true), (false, false)] {
                let (mut pending, began) = (Pending::default(), Instant::now());
                let (now, case) = (began + SECOND, format!("{names:?} {is_offer} {has_vanished}"));
                pending.inherit(named("log"), SECOND, began);
                if has_vanished {
                    pending.drop_if_stale("log", began);
                }
                for name in names {
                    match is_offer {
                        true => pending.hear(named(name), Outcome::Stale, now),
                        false => pending.inherit(named(name), SECOND, now),
                    };
                    assert!(pending.waits_since("log", began), "{case}");
                }
                pending.keys().iter().for_each(|key| _ = pending.drop_if_stale(key, now));
                pending.forget_old_finishes(now);
                assert!(pending.waits_since("log", began), "{case}");
                pending.take_lost(Some(now + SECOND)).iter().for_each(|it| pending.recorded(it));
                assert!(!pending.waits_since("log", began), "{case}");
            }
        }
    }

    fn local(key: &str, size: u64) -> Task {
        let mut task = example(1, key, size, Reason::Fresh);
        task.version.etag = format!("\"1-1-{size}\"").into();
        task
    }

    #[test]
    fn a_log_that_listings_find_under_new_names_holds_its_waiters_until_it_is_read() {
        let (mut pending, began) = (Pending::default(), Instant::now());
        let now = began + SECOND;
        pending.add(local("log", 1), SECOND, began);
        for (old, new) in [("log", "log.1"), ("log.1", "log.2")] {
            pending.hear(local(old, 1), Outcome::Stale, now);
            pending.drop_if_stale(old, now);
            pending.add(local(new, 1), SECOND, now);
            pending.forget_old_finishes(now);
            assert!(pending.waits_since("log", began), "{new}");
        }
        pending.hear(local("log.2", 1), Outcome::Done, now);
        pending.forget_old_finishes(now);
        assert!(!pending.waits_since("log", began) && pending.renamed.is_empty());
    }

    #[test]
    fn the_file_that_has_a_lost_logs_lines_holds_its_waiters_whenever_it_is_listed() {
        for is_listed_first in [true, false] {
            let (mut pending, began, holder) = (Pending::default(), Instant::now(), local("log.1", 2));
            let now = began + SECOND;
            pending.inherit(local("log", 1), SECOND, began);
            pending.drop_if_stale("log", began);
            if is_listed_first {
                pending.add(holder.clone(), SECOND, now);
            }
            let lost = pending.take_lost(Some(now)).remove(0);
            let entered = pending.entered(&lost.task).unwrap();
            pending.recorded(&lost);
            pending.add_holder(holder.clone(), now);
            pending.pass_waiters_on(&lost.task, entered, (&holder.key, &holder.version));
            pending.add(local("log.1", 3), SECOND, now);
            pending.take_lost(Some(now + SECOND)).iter().for_each(|it| pending.recorded(it));
            assert!(pending.waits_since("log", began), "{is_listed_first}");
            pending.hear(local("log.1", 3), Outcome::Done, now);
            assert!(!pending.waits_since("log", began), "{is_listed_first}");
        }
    }

    #[test]
    fn the_totals_hold_the_bytes_of_every_file_that_waits_though_it_has_vanished() {
        let (mut pending, now, task) =
            (Pending::default(), Instant::now(), example(1, "a", 7, Reason::Fresh));
        pending.add(task.clone(), Duration::ZERO, now);
        pending.take_offers(9, now);
        pending.hear(task, Outcome::Stale, now);
        assert!(pending.drop_if_stale("a", now));
        let waiting = Vec::from_iter(pending.waiting().map(|it| it.task.version.size));
        assert_eq!((waiting, pending.totals(now).files, pending.totals(now).bytes), (vec![7], 1, 7));
    }

    #[test]
    fn a_late_offer_does_not_reopen_a_version_whose_lines_were_found() {
        let (mut pending, now, mut offer) =
            (Pending::default(), Instant::now(), example(1, "log", 1, Reason::Fresh));
        (offer.version.etag, offer.start) = ("\"1-1-1\"".into(), Some(Default::default()));
        pending.inherit(Task { glimpse: Some(Box::default()), ..offer.clone() }, SECOND, now);
        pending.drop_if_stale("log", now);
        pending.take_lost(Some(now + SECOND)).iter().for_each(|it| pending.recorded(it));
        pending.hear(offer.clone(), Outcome::Stale, now + SECOND);
        assert!(pending.waiting().next().is_none() && pending.knows_version(&offer));
    }

    #[test]
    fn a_replaced_version_keeps_the_note_of_its_lines_whether_a_bare_offer_comes_before_or_after() {
        for is_offer_first in [true, false] {
            let (mut pending, now) = (Pending::default(), Instant::now());
            let (offer, next) = (example(1, "a", 1, Reason::Fresh), example(1, "a", 2, Reason::Fresh));
            if is_offer_first {
                pending.hear(offer.clone(), Outcome::Stale, now);
            }
            pending.add(next.clone(), SECOND, now);
            pending.inherit(Task { glimpse: Some(Box::default()), ..offer.clone() }, SECOND, now);
            pending.hear(next, Outcome::Done, now);
            pending.hear(offer, Outcome::Stale, now);
            assert!(pending.waiting().map(|it| it.task.glimpse.is_some()).eq([true]), "{is_offer_first}");
        }
    }

    #[test]
    fn a_file_that_has_gone_on_before_its_new_name_is_looked_at_keeps_the_note_of_its_lines() {
        for (key, has_vanished) in [("log.1", false), ("log.1", true), ("log", true)] {
            let (mut pending, now) = (Pending::default(), Instant::now());
            let mut log = Task { glimpse: Some(Box::default()), ..example(1, "log", 1, Reason::Fresh) };
            log.version.etag = "\"1-1-1\"".into();
            pending.add(log.clone(), SECOND, now);
            if has_vanished {
                pending.hear(log.clone(), Outcome::Stale, now);
                pending.drop_if_stale("log", now);
            }
            pending.add(Task { key: key.into(), glimpse: None, ..log }, SECOND, now);
            assert!(pending.waiting().map(|it| it.task.glimpse.is_some()).eq([true]), "{key}");
        }
    }

    #[test]
    fn no_more_files_are_unnoted_than_pending_when_a_name_has_had_several() {
        let (mut pending, now) = (Pending::default(), Instant::now());
        pending.add(example(1, "a", 3, Reason::Fresh), Duration::ZERO, now);
        pending.inherit(example(1, "a", 7, Reason::Doubtful), SECOND, now);
        let Totals { files, bytes, .. } = pending.totals(now);
        assert_eq!((pending.waiting().count(), files, bytes), (2, 1, 3));
        assert_eq!(pending.counted_after(0), Found::default().plus(1, 3));
        assert_eq!(pending.counted_after(1), Found::default());
    }

    #[test]
    fn a_shorter_version_that_an_earlier_discoverer_offered_leaves_the_age_of_what_it_lacks() {
        let log = |size| {
            let mut task = example(1, "log", size, Reason::Fresh);
            task.version.etag = format!("\"1-1-{size}\"").into();
            task
        };
        let (mut pending, now) = (Pending::default(), Instant::now());
        pending.add(log(2), SECOND * 30, now);
        pending.add(log(3), Duration::ZERO, now + SECOND);
        pending.hear(log(1), Outcome::Done, now + SECOND * 2);
        assert_eq!(pending.totals(now + SECOND * 2).oldest, Some(SECOND * 32));
        pending.hear(log(2), Outcome::Done, now + SECOND * 2);
        assert_eq!(pending.totals(now + SECOND * 2).oldest, Some(SECOND));
    }

    #[test]
    fn lines_that_landed_while_a_listing_waited_for_the_ledger_keep_their_age() {
        for is_committed_first in [false, true] {
            let (mut pending, listed) = (Pending::default(), Instant::now());
            let old = Task { overwrites: true, ..example(1, "a", 1, Reason::Fresh) };
            let now = listed + SECOND * 5;
            pending.add_seen(old.clone(), SECOND * 6, listed, now);
            if is_committed_first {
                pending.hear(old.clone(), Outcome::Done, now);
            }
            pending.add(example(1, "a", 2, Reason::Fresh), SECOND * 4, now);
            if !is_committed_first {
                pending.hear(old, Outcome::Done, now);
            }
            assert_eq!(pending.totals(now).oldest, Some(SECOND * 4), "{is_committed_first}");
        }
    }

    #[test]
    fn a_file_that_was_committed_after_the_ledger_was_read_is_not_offered_again() {
        let (mut pending, now, task) =
            (Pending::default(), Instant::now(), example(1, "a", 1, Reason::Fresh));
        pending.add(task.clone(), Duration::ZERO, now);
        pending.hear(task.clone(), Outcome::Done, now + SECOND);
        assert!(!pending.lacks(&task, now));
        assert!(pending.lacks(&task, now + SECOND * 2));
    }

    #[test]
    fn a_log_that_left_its_name_counts_until_the_next_listing_and_then_in_its_heirs() {
        let local = |key, inode| {
            let mut task = example(1, key, 1, Reason::Fresh);
            task.version.etag = format!("\"{inode}-1-1\"").into();
            task
        };
        for (key, inode, seconds) in [("moved", 1, 62), ("log.1.gz", 2, 62), ("unrelated", 2, 1)] {
            let (mut pending, now) = (Pending::default(), Instant::now());
            pending.add(local("log", 1), SECOND * 60, now);
            pending.note_departure("log", now);
            pending.hear(local("log", 1), Outcome::Done, now);
            pending.hand_on_ages(Some(now), now);
            assert_eq!(pending.totals(now).oldest, Some(SECOND * 60));
            pending.add(local(key, inode), Duration::ZERO, now + SECOND);
            pending.hand_on_ages(Some(now + SECOND), now + SECOND);
            assert_eq!(pending.totals(now + SECOND * 2).oldest, Some(SECOND * seconds), "{key}");
        }
    }

    #[test]
    fn lines_that_are_rotated_onto_a_waiting_name_keep_their_age_when_its_earlier_file_is_done() {
        let local = |key, inode| {
            let mut task = example(1, key, 1, Reason::Fresh);
            task.version.etag = format!("\"{inode}-1-1\"").into();
            task
        };
        let (mut pending, now) = (Pending::default(), Instant::now());
        pending.add(local("log.1", 1), SECOND, now);
        pending.add(local("log", 2), SECOND * 60, now);
        pending.add(local("log", 3), Duration::ZERO, now);
        pending.add(local("log.1", 2), Duration::ZERO, now);
        pending.hand_on_ages(Some(now + SECOND), now + SECOND);
        pending.hear(local("log", 2), Outcome::Done, now + SECOND);
        pending.hear(local("log.1", 1), Outcome::Done, now + SECOND);
        assert_eq!(pending.totals(now + SECOND).oldest, Some(SECOND * 61));
    }

    #[test]
    fn a_file_that_keeps_changing_shows_in_the_lag_but_holds_no_waiter() {
        let (mut pending, now) = (Pending::default(), Instant::now());
        pending.add(example(1, "a", 1, Reason::Fresh), Duration::ZERO, now);
        for size in 1..=3 {
            assert!(pending.hear(example(1, "a", size, Reason::Fresh), Outcome::Stale, now + SECOND));
            assert!(pending.waits_since("a", now));
            pending.add(example(1, "a", size + 1, Reason::Fresh), Duration::ZERO, now + SECOND);
            pending.drop_if_stale("a", now + SECOND);
        }
        assert!(!pending.waits_since("a", now));
        assert_eq!(pending.totals(now + SECOND * 5).oldest, Some(SECOND * 5));
    }
}
