//! Groups that do not fit in memory wait in pages, which the caller stores and brings back when they are wanted.
//!
//! A page is never rewritten. The directory says which of its groups it still stands for.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use spoor_model::{ObjectId, TimeRange, Timestamp};

use super::event::Kind;
use super::group::Group;
use super::weight::group_bytes;
use crate::counting::stable_hash;

/// As its groups weigh in memory.
const PAGE_BYTES: usize = 32 << 20;

pub type Groups = BTreeMap<Vec<String>, Group>;

/// Store it (postcard) under the ID that came with it.
#[derive(Default, Serialize, Deserialize)]
pub struct SpilledPage(Vec<(Vec<String>, Group)>);

/// What is left of the limits on all pages.
pub struct SpillRoom {
    pub bytes: usize,
    pub pages: usize,
    /// A group comes back whole, so a larger one stays.
    pub largest_group: usize,
    /// The weight of the live groups for which there was no room, and the standing of the best.
    pub refused: (usize, Standing),
}

/// What stands lowest is the first to be spilled, and to be given up.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Standing {
    is_live: bool,
    /// By the stopwatch.
    last_used: Option<Timestamp>,
}

impl Standing {
    fn of(group: &Group) -> Self {
        let events = group.events.iter().map(|it| (it.kind, it.arrived));
        let all = events.chain(group.alerted.0.iter().map(|it| (it.kind, it.at)));
        all.map(|(kind, at)| Self { is_live: kind == Kind::Live, last_used: Some(at) })
            .fold(Self::default(), Self::with)
    }

    fn with(self, other: Self) -> Self {
        Self { is_live: self.is_live || other.is_live, last_used: self.last_used.max(other.last_used) }
    }
}

/// One rule's.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Spilled {
    /// From the hash of a group's key to the number of its page.
    directory: BTreeMap<u64, u32>,
    pages: BTreeMap<u32, Page>,
    next_number: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Page {
    object: ObjectId,
    summary: Summary,
    /// Its windows that wait may lack matches.
    is_doubted: bool,
    #[serde(skip)]
    wanted: Option<Wanted>,
}

#[derive(Clone, Debug, Default)]
struct Wanted {
    hashes: BTreeSet<u64>,
    due_by: Option<Timestamp>,
    /// Everything in it had arrived by then, and may be forgotten.
    old_by: Option<Timestamp>,
    /// Its room is needed, so the groups that are not wanted for themselves are forgotten.
    is_given_up: bool,
}

/// Of the groups that a page still stands for.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Summary {
    bytes: usize,
    due: Option<Timestamp>,
    /// The times of the matches in windows that wait.
    waiting: Option<TimeRange>,
    standing: Standing,
    oldest_batch: Option<u64>,
}

impl Summary {
    fn add(&mut self, key: &[String], group: &Group) {
        self.bytes += group_bytes(key, group);
        self.due = self.due.into_iter().chain(group.due).min();
        let waiting = group.events.iter().filter(|it| it.is_fresh()).map(|it| TimeRange::at(it.time));
        self.waiting = waiting.chain(self.waiting).reduce(TimeRange::hull);
        self.standing = self.standing.with(Standing::of(group));
        self.oldest_batch = self.oldest_batch.into_iter().chain(group.batches()).min();
    }
}

/// What a page gave back.
pub struct Restored {
    pub groups: Vec<(Vec<String>, Group)>,
    pub given_up: Groups,
    pub is_doubted: bool,
    pub old_by: Option<Timestamp>,
}

impl Spilled {
    pub fn objects(&self) -> impl Iterator<Item = ObjectId> {
        self.pages.values().map(|page| page.object)
    }

    pub fn bytes(&self) -> usize {
        self.pages.values().map(|page| page.summary.bytes).sum()
    }

    pub fn due(&self) -> Option<Timestamp> {
        self.pages.values().filter_map(|page| page.summary.due).min()
    }

    pub fn oldest_batch(&self) -> Option<u64> {
        self.pages.values().filter_map(|page| page.summary.oldest_batch).min()
    }

    pub fn wanted(&self) -> Option<ObjectId> {
        self.pages.values().find(|page| page.wanted.is_some()).map(|page| page.object)
    }

    /// Whether a page has the group's earlier matches, and is wanted now.
    pub fn want(&mut self, key: &[String]) -> bool {
        if self.pages.is_empty() {
            return false;
        }
        let hash = stable_hash(&key);
        let page = self.directory.get(&hash).and_then(|number| self.pages.get_mut(number));
        page.map(|page| page.wanted.get_or_insert_default().hashes.insert(hash)).is_some()
    }

    pub fn want_due(&mut self, now: Timestamp) {
        for page in self.pages.values_mut().filter(|page| page.summary.due.is_some_and(|due| due <= now)) {
            page.wanted.get_or_insert_default().due_by = Some(now);
        }
    }

    pub fn want_old(&mut self, limit: Timestamp) {
        let is_old = |it: &Summary| it.due.is_none() && it.standing.last_used <= Some(limit);
        for page in self.pages.values_mut().filter(|page| is_old(&page.summary)) {
            page.wanted.get_or_insert_default().old_by = Some(limit);
        }
    }

    /// The times of the windows for which that is news.
    pub fn doubt_waiting(&mut self) -> Vec<TimeRange> {
        let trusted = self.pages.values_mut().filter(|page| !page.is_doubted);
        trusted.filter_map(|page| page.summary.waiting.inspect(|_| page.is_doubted = true)).collect()
    }

    /// Wants the lowest page, if it stands below `standing`, in order to forget it. Gives its weight.
    pub fn give_up_below(&mut self, standing: Standing) -> Option<usize> {
        let below =
            self.pages.values_mut().filter(|it| it.wanted.is_none() && it.summary.standing < standing);
        let page = below.min_by_key(|page| page.summary.standing)?;
        page.wanted = Some(Wanted { is_given_up: true, ..Wanted::default() });
        Some(page.summary.bytes)
    }

    /// Moves out the groups that stand lowest, until so many bytes are free.
    pub fn take_in(
        &mut self,
        groups: &mut Groups,
        mut excess: usize,
        room: &mut SpillRoom,
        mut new_object: impl FnMut() -> ObjectId,
    ) -> Vec<(ObjectId, SpilledPage)> {
        // The line of a match that an earlier version counted is kept only while the match is in memory.
        let may_go = |key: &[String], group: &Group| {
            !group.changed
                && group.events.iter().all(|event| event.line.in_batch().is_some())
                && group_bytes(key, group) <= room.largest_group
        };
        let candidates = groups.iter().enumerate().filter(|(_, (key, group))| may_go(key, group));
        let mut candidates =
            Vec::from_iter(candidates.map(|(at, (key, group))| (Standing::of(group), at, key, group)));
        candidates.sort_unstable_by_key(|&(standing, at, ..)| (standing, at));
        let (first_number, mut pages) = (self.next_number, Vec::new());
        let mut page_of = vec![None; groups.len()];
        for (standing, at, key, group) in candidates {
            let (bytes, hash) = (group_bytes(key, group), stable_hash(key));
            let last = self.pages.range(first_number..).next_back();
            let needs_page = last.is_none_or(|(_, page)| page.summary.bytes >= PAGE_BYTES);
            if excess == 0 {
                break;
            }
            if bytes > room.bytes || (needs_page && room.pages == 0) {
                excess = excess.saturating_sub(bytes);
                if standing.is_live {
                    room.refused = (room.refused.0 + bytes, room.refused.1.max(standing));
                }
                continue;
            }
            if self.directory.contains_key(&hash) {
                continue;
            }
            if needs_page {
                let page = Page {
                    object: new_object(),
                    summary: Summary::default(),
                    is_doubted: false,
                    wanted: None,
                };
                pages.push((page.object, SpilledPage::default()));
                self.pages.insert(self.next_number, page);
                (self.next_number, room.pages) = (self.next_number + 1, room.pages - 1);
            }
            self.directory.insert(hash, self.next_number - 1);
            self.pages.entry(self.next_number - 1).and_modify(|page| page.summary.add(key, group));
            (excess, room.bytes) = (excess.saturating_sub(bytes), room.bytes - bytes);
            page_of[at] = Some(pages.len() - 1);
        }
        let (mut goes, targets) = (page_of.iter(), page_of.iter().flatten());
        let taken = groups.extract_if(.., |_, _| goes.next().is_some_and(Option::is_some));
        taken.zip(targets).for_each(|(group, &page)| pages[page].1.0.push(group));
        pages
    }

    /// The groups that were wanted. All, if few would be left, or pages would pile up that stand for next to nothing.
    pub fn give_back(&mut self, object: ObjectId, SpilledPage(stored): SpilledPage) -> Option<Restored> {
        let (&number, page) = self.pages.iter_mut().find(|(_, page)| page.object == object)?;
        let (Wanted { hashes, due_by, old_by, is_given_up }, size) = (page.wanted.take()?, stored.len());
        let hashed = stored.into_iter().map(|(key, group)| (stable_hash(&key), key, group));
        let (mut taken, mut left): (Vec<_>, Vec<_>) =
            hashed.filter(|(hash, ..)| self.directory.get(hash) == Some(&number)).partition(
                |(hash, _, group)| hashes.contains(hash) || group.due.is_some_and(|due| Some(due) <= due_by),
            );
        let is_doubted = page.is_doubted;
        let given_up = if is_given_up { std::mem::take(&mut left) } else { Vec::new() };
        if old_by.is_some() || left.len() <= size / 2 {
            taken.append(&mut left);
            self.pages.remove(&number);
        } else {
            page.summary = Summary::default();
            left.iter().for_each(|(_, key, group)| page.summary.add(key, group));
        }
        let mut strike = |(hash, key, group)| {
            self.directory.remove(&hash);
            (key, group)
        };
        let groups = taken.into_iter().map(&mut strike).collect();
        Some(Restored { groups, given_up: given_up.into_iter().map(strike).collect(), is_doubted, old_by })
    }
}
