//! Keeps the files that fail or hang apart from the others, as policy with no I/O.
//!
//! In the ordinary queues they would come back to their old places after each try, ahead of every later file, and share their
//! batches with sound ones. Here their sources take turns, on a share of the threads, and a batch has files of only one.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use spoor_model::SourceId;
use spoor_net::NodeAddress;

use crate::protocol::Lane;
use crate::task::{FileKey, Outcome};

/// Files that held a thread for this long, and all in vain, are taken to hang.
const HANGS_AFTER: Duration = Duration::from_secs(20);
/// Each fault gets one thread in this many, and at least one.
const THREADS_PER_PROBE: u64 = 4;

/// They have threads of their own, or a file that fails at once would wait for one that hangs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Fault {
    /// Or it has not been tried, and its source is silent.
    Fails,
    /// Its reads got no reply. Its job waits for one without a thread.
    Silent,
    /// It held a thread in vain.
    Hangs,
}

impl Fault {
    pub const ALL: [Self; 3] = [Self::Fails, Self::Silent, Self::Hangs];

    pub fn leases_max(threads: u64) -> u64 {
        (threads / THREADS_PER_PROBE).max(1)
    }
}

#[derive(Default)]
struct Turns {
    /// None is empty.
    files: BTreeMap<SourceId, VecDeque<FileKey>>,
    last: Option<SourceId>,
}

#[derive(Default)]
pub(super) struct Quarantine {
    /// The files whose last try ended in trouble.
    troubled: BTreeSet<FileKey>,
    /// Those of them that hung.
    hung: BTreeSet<FileKey>,
    /// The sources in which a second try has failed too. Only their troubled files are kept apart.
    failing: BTreeSet<SourceId>,
    /// The sources in which a first try has hung. All their files are kept apart.
    hanging: BTreeSet<SourceId>,
    /// The troubled files whose reads got no reply.
    unanswered: BTreeSet<FileKey>,
    /// By source, the first node to which it was silent since one of its files was read. That may be the node's fault.
    silent_to: BTreeMap<SourceId, NodeAddress>,
    /// The sources that were silent to another too. All their files are kept apart.
    silent: BTreeSet<SourceId>,
    /// Other files have been read since the first of these fell silent, so it was no outage of all.
    are_others_read: bool,
    /// By lane and fault.
    waiting: [[Turns; 3]; 2],
}

/// What a lease has shown. The files that this concerns must be queued anew.
#[derive(Default)]
pub(super) struct Change {
    pub blamed: Vec<SourceId>,
    pub released: Vec<FileKey>,
}

impl Quarantine {
    pub fn fault_of(&self, key: &FileKey) -> Option<Fault> {
        if self.hanging.contains(&key.0) || self.hung.contains(key) {
            return Some(Fault::Hangs);
        }
        if self.unanswered.contains(key) {
            return Some(Fault::Silent);
        }
        let fails = self.failing.contains(&key.0) && self.troubled.contains(key);
        (fails || self.silent.contains(&key.0)).then_some(Fault::Fails)
    }

    /// Takes a source of which a lease got no reply at all. True if its files must be queued anew.
    pub fn note_silence(&mut self, source: SourceId, node: &NodeAddress, is_only_node: bool) -> bool {
        let first = self.silent_to.entry(source).or_insert_with(|| node.clone());
        self.are_others_read &= !self.silent.is_empty();
        (is_only_node || first != node) && self.silent.insert(source)
    }

    /// Takes a source of which a file was read, and whether that had gone `unanswered`. True if any file is freed.
    fn end_silence(&mut self, source: SourceId, was_unanswered: bool) -> bool {
        self.silent_to.remove(&source);
        if !self.silent.remove(&source) && !was_unanswered {
            self.are_others_read = true;
            return false;
        }
        if !self.are_others_read {
            (self.silent, self.silent_to, self.unanswered) = Default::default();
        } else if was_unanswered {
            self.unanswered.retain(|key| key.0 != source);
        }
        true
    }

    /// A file that has not been tried goes first, since it can clear its source.
    pub fn add(&mut self, key: FileKey, lane: Lane, fault: Fault) {
        let files = self.waiting[lane as usize][fault as usize].files.entry(key.0).or_default();
        if self.troubled.contains(&key) { files.push_back(key) } else { files.push_front(key) }
    }

    pub fn is_empty(&self, lane: Lane, fault: Fault) -> bool {
        self.waiting[lane as usize][fault as usize].files.is_empty()
    }

    /// Takes files of the source whose turn it is, for as long as they `fit` beside those taken so far.
    pub fn take(
        &mut self,
        lane: Lane,
        fault: Fault,
        mut fits: impl FnMut(&FileKey, &[FileKey]) -> bool,
    ) -> Vec<FileKey> {
        let Turns { files, last } = &mut self.waiting[lane as usize][fault as usize];
        let ready = files.iter_mut().filter(|(_, files)| fits(&files[0], &[]));
        let Some((&source, waiting)) = ready.min_by_key(|(it, _)| (Some(**it) <= *last, **it)) else {
            return Vec::new();
        };
        let mut taken = Vec::new();
        while let Some(key) = waiting.pop_front_if(|key| fits(key, &taken)) {
            taken.push(key);
        }
        if waiting.is_empty() {
            files.remove(&source);
        }
        *last = Some(source);
        taken
    }

    /// Takes what has become of each file of a lease.
    pub fn note<'a>(
        &mut self,
        files: impl Iterator<Item = (&'a FileKey, &'a Outcome)>,
        took: Duration,
    ) -> Change {
        let mut by_source = BTreeMap::<_, Vec<_>>::new();
        for (key, outcome) in files.filter(|(_, it)| **it != Outcome::Again) {
            by_source.entry(key.0).or_default().push((key, outcome));
        }
        let (mut change, mut is_any_cleared) = (Change::default(), false);
        for (source, outcomes) in by_source {
            let files =
                Vec::from_iter(outcomes.iter().map(|(key, it)| (*key, matches!(it, Outcome::Trouble(_)))));
            let read = || files.iter().filter(|(_, has_failed)| !has_failed);
            let is_silent = outcomes.iter().any(|(_, it)| it.is_silence());
            let has_hung = took >= HANGS_AFTER && read().next().is_none() && !is_silent;
            if read().next().is_some() {
                let was_unanswered = !is_silent && read().any(|(key, _)| self.unanswered.contains(*key));
                is_any_cleared |= self.end_silence(source, was_unanswered);
            }
            for (key, outcome) in outcomes {
                _ = if outcome.is_silence() {
                    self.unanswered.insert(key.clone())
                } else {
                    self.unanswered.remove(key)
                };
            }
            let (retried, first_tried): (Vec<_>, Vec<_>) =
                files.iter().copied().partition(|(key, _)| self.troubled.contains(*key));
            // What they waited for may have been the same, such as the index, so the other sources get another chance too.
            let has_recovered = retried.iter().any(|(_, has_failed)| !has_failed);
            if has_recovered && self.failing.contains(&source) {
                self.failing.clear();
                is_any_cleared = true;
            }
            if !has_hung && retried.iter().any(|(key, _)| self.hung.contains(*key)) {
                self.hung.clear();
                is_any_cleared = true;
            }
            if !has_hung && self.hanging.contains(&source) {
                self.hanging.clear();
                is_any_cleared = true;
            }
            let begins_to_fail = !retried.is_empty() && !has_recovered && self.failing.insert(source);
            let begins_to_hang = !first_tried.is_empty() && has_hung && self.hanging.insert(source);
            change.blamed.extend((begins_to_fail || begins_to_hang).then_some(source));
            for (key, has_failed) in files {
                _ = if has_failed { self.troubled.insert(key.clone()) } else { self.troubled.remove(key) };
                self.hung.extend(has_hung.then(|| key.clone()));
            }
        }
        if is_any_cleared {
            let lists = self.waiting.iter_mut().flatten().flat_map(|it| std::mem::take(&mut it.files));
            change.released = lists.flat_map(|(_, files)| files).collect();
        }
        change
    }

    pub fn forget_source(&mut self, source: SourceId) {
        self.troubled.retain(|key| key.0 != source);
        self.hung.retain(|key| key.0 != source);
        self.unanswered.retain(|key| key.0 != source);
        self.silent_to.remove(&source);
        self.silent.remove(&source);
        self.failing.remove(&source);
        self.hanging.remove(&source);
        self.waiting.iter_mut().flatten().for_each(|it| _ = it.files.remove(&source));
    }
}
