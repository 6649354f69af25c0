//! Which part of a source to list next, as policy with no I/O.
//!
//! The key space is cut into ranges of about one listing page. A new file sorts next to its
//! predecessor, even under a new date prefix, so polling the ranges where files last landed finds it
//! whatever the layout. A slower sweep lists every range, and the ranges let that run in parallel.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound::{Excluded, Included, Unbounded};
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::pace::{POLL, POLLS_PER_ROUND, Pace, SMALL_SOURCE_RANGES};
use super::page::DRAFTS_NAMED;
use super::series::{Outlook, Series};
use crate::age::Age;

const SCANS_AT_ONCE: usize = 32;
/// However long a source is silent, this many of its newest ranges are in every poll.
const NEWEST_ALWAYS_POLLED: usize = 2;
const ACTIVE_FOR: Duration = Duration::from_secs(15 * 60);
/// A range that is no longer active is polled this many times in the time that it has been idle.
const POLLS_PER_IDLE_TIME: u32 = 30;
/// When polls are scarce, a range that has been idle this long gets half as many as a busy one.
const HALF_SHARE_IDLE_SECONDS: f64 = 5.0;
/// For this long, a poll only looks up the files that the previous listing did not have.
const TRUST_LISTING_FOR: Duration = Duration::from_secs(60);
pub(super) const REPAY_FILES_MIN: u64 = 900;
/// Beyond this many, neighbours are joined, which bounds memory for any number of keys.
const RANGES_MAX: usize = 20_000;

/// Files that a listing found but that there was no room to queue.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Unqueued {
    pub files: u64,
    pub bytes: u64,
    pub fresh: bool,
    pub newest_day: i64,
    pub oldest: Option<Age>,
}

impl Unqueued {
    pub fn add(&mut self, other: Self, now: Instant) {
        self.files += other.files;
        self.bytes += other.bytes;
        self.fresh |= other.fresh;
        self.newest_day = self.newest_day.max(other.newest_day);
        self.oldest = self.oldest.into_iter().chain(other.oldest).max_by_key(|age| age.at(now));
    }
}

#[derive(Clone, Default)]
struct Range {
    files: usize,
    skipped: u64,
    drafts: Vec<String>,
    /// Of those that will be read if they last.
    oldest_draft: Option<Age>,
    /// The listing showed everything that was there at this instant.
    listed: Option<Instant>,
    /// The same for the versions that its bucket keeps.
    versions_listed: Option<Instant>,
    /// The key at which the look at those has stopped, and when it began.
    unfinished_look: Option<(String, Instant)>,
    /// The fingerprints in the last listing, and when the range was last merged with the ledger.
    seen: Option<(Arc<[u64]>, Instant)>,
    /// Since a file last landed here.
    idle: Option<Age>,
    /// Its newest file is its last, so the next one may fall into the next range.
    grows_at_end: bool,
    /// Dropped once a file is seen to land here, since its dates then say nothing.
    series: Option<Series>,
    /// It is among those that every poll lists. Until its first such listing, it stands for one as old as the others'.
    watched_since: Option<Instant>,
    unqueued: Unqueued,
    failing: bool,
    /// Since the listing that is under way began.
    distrusted: bool,
    /// How many full pages in a row led here.
    chain: u8,
    /// It is not listed yet, and may hold the newest files or lead to them.
    is_promising: bool,
    queued: bool,
    busy: bool,
}

impl Range {
    /// Whether a file has lately been seen to land here.
    fn is_active(&self, now: Instant) -> bool {
        self.series.is_none() && self.idle.is_some_and(|idle| idle.at(now) < ACTIVE_FOR)
    }

    fn has_only_new_files(&self) -> bool {
        self.listed.is_some() && self.unqueued.files == 0
    }
}

/// One listing to make: the keys above `after`, up to and including `through`.
#[derive(Clone, Debug)]
pub(crate) struct Scan {
    pub after: String,
    pub through: Option<String>,
    /// The listing must be no older than this.
    pub due: Instant,
    /// Sorted fingerprints of files that need no look-up. Without them, merge with the ledger.
    pub seen: Option<Arc<[u64]>>,
    /// The same, also if the files must all be compared with the ledger again.
    pub last_listing: Option<Arc<[u64]>>,
    /// All that was here earlier has been queued, so what is unknown now landed since.
    pub only_new_files: bool,
    /// If so, when that was.
    pub landed_since: Option<Instant>,
    /// It was listed before, and some files found no room.
    pub has_overflow: bool,
    /// Where the look at its versions goes on, unless that begins anew.
    pub versions_after: Option<String>,
}

#[derive(Debug, Default)]
pub(crate) struct Listed {
    /// Sorted.
    pub fingerprints: Vec<u64>,
    pub skipped: u64,
    pub drafts: Vec<String>,
    pub oldest_draft: Option<Duration>,
    /// Its versions were then looked at too.
    pub merged_with_ledger: bool,
    /// Those above this key were not, or some file there went before it could be opened.
    pub versions_stopped_at: Option<String>,
    /// The page was full, and what lies above this key is not listed yet.
    pub rest_after: Option<String>,
    /// Since the newest file landed.
    pub idle: Option<Duration>,
    pub grows_at_end: bool,
    /// Its versions cannot be listed.
    pub is_failing: bool,
    pub series: Option<Series>,
    pub outlook: Outlook,
    pub unqueued: Unqueued,
}

/// How many more files may be queued.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Room {
    pub fresh: u64,
    pub backfill: u64,
}

/// What a successor needs to go on. Ages are as of when it was made.
#[derive(Serialize, Deserialize)]
pub(crate) struct SavedRanges {
    ranges: Vec<SavedRange>,
    sweep_after: String,
}

#[derive(Serialize, Deserialize)]
struct SavedRange {
    after: String,
    files: usize,
    skipped: u64,
    drafts: Vec<String>,
    /// `None` if it must be listed at once: it never was, or files land in it, or some that it had are not committed.
    listed_ago: Option<Duration>,
    idle: Duration,
    is_watched: bool,
    is_promising: bool,
}

impl SavedRanges {
    pub fn unlisted(mut self) -> Self {
        self.ranges.iter_mut().for_each(|range| range.listed_ago = None);
        self
    }
}

pub(crate) struct Ranges {
    /// By the key that each range lies above. The first is the empty key.
    ranges: BTreeMap<String, Range>,
    page_files: usize,
    queue: VecDeque<(String, Instant)>,
    busy: usize,
    sweep_after: String,
    sweep_credit: f64,
    poll_credit: f64,
    opened: Instant,
    relist_since: Instant,
    splits: u64,
    /// How often files have begun to land in a range that was idle.
    awakenings: u64,
    /// How many ranges are promising.
    promising: usize,
}

impl Ranges {
    pub fn new(page_files: usize, now: Instant) -> Self {
        let mut ranges = Self {
            ranges: BTreeMap::from([(String::new(), Range::default())]),
            page_files,
            queue: VecDeque::new(),
            busy: 0,
            sweep_after: String::new(),
            sweep_credit: 0.0,
            poll_credit: 0.0,
            opened: now,
            relist_since: now,
            splits: 0,
            awakenings: 0,
            promising: 0,
        };
        ranges.relist(now);
        ranges
    }

    /// Goes on from what was saved `age` ago.
    pub fn restored(page_files: usize, saved: SavedRanges, age: Duration, now: Instant) -> Self {
        let restore = |saved: SavedRange| {
            let range = Range {
                files: saved.files,
                skipped: saved.skipped,
                drafts: saved.drafts,
                listed: saved.listed_ago.and_then(|ago| now.checked_sub(ago.saturating_add(age))),
                idle: Some(Age::new(saved.idle.saturating_add(age), now)),
                watched_since: saved.is_watched.then_some(now),
                is_promising: saved.is_promising,
                versions_listed: Some(now),
                ..Range::default()
            };
            (saved.after, range)
        };
        let mut ranges = Self {
            promising: saved.ranges.iter().filter(|range| range.is_promising).count(),
            ranges: saved.ranges.into_iter().map(restore).collect(),
            sweep_after: saved.sweep_after,
            ..Self::new(page_files, now)
        };
        ranges.queue_only(|range| range.listed.is_none(), now);
        ranges
    }

    /// `has_pending` is asked about the keys above one and up to another.
    pub fn saved(&self, has_pending: impl Fn(&str, Option<&str>) -> bool, now: Instant) -> SavedRanges {
        let ends = self.ranges.keys().skip(1).map(|end| Some(&**end)).chain([None]);
        let ranges =
            self.ranges.iter().zip(ends).zip(self.idleness(now)).map(|(((after, range), end), idle)| {
                let is_watched = range.watched_since.is_some();
                let is_promising = range.is_promising || is_watched || idle < ACTIVE_FOR;
                let is_settled = !is_promising
                    && !range.distrusted
                    && !range.busy
                    && !range.failing
                    && range.unqueued.files == 0
                    && !has_pending(after, end);
                SavedRange {
                    after: after.clone(),
                    files: range.files,
                    skipped: range.skipped,
                    drafts: range.drafts.clone(),
                    listed_ago: range.listed.filter(|_| is_settled).map(|listed| now - listed),
                    idle,
                    is_watched,
                    is_promising,
                }
            });
        SavedRanges { ranges: ranges.collect(), sweep_after: self.sweep_after.clone() }
    }

    /// Whether every poll lists all of it.
    pub fn is_small(&self) -> bool {
        self.ranges.len() <= SMALL_SOURCE_RANGES
    }

    pub fn splits(&self) -> u64 {
        self.splits
    }

    pub fn awakenings(&self) -> u64 {
        self.awakenings
    }

    /// Lists everything again at full speed, and merges it with the ledger.
    pub fn relist(&mut self, now: Instant) {
        self.relist_since = now;
        self.queue_only(|_| true, now);
    }

    fn queue_only(&mut self, is_chosen: impl Fn(&Range) -> bool, now: Instant) {
        self.ranges.values_mut().for_each(|range| range.queued = is_chosen(range));
        let mut chosen = Vec::from_iter(self.ranges.iter().filter(|(_, range)| range.queued));
        chosen.sort_by_key(|(_, range)| match range.is_promising {
            true => (false, range.idle.map(|idle| idle.at(now))),
            false => (true, None),
        });
        self.queue = chosen.into_iter().map(|(after, _)| (after.clone(), now)).collect();
    }

    /// [`Scan::only_new_files`], for a listing of the key's range that began now.
    pub fn has_only_new_files_at(&self, key: &str) -> bool {
        let range = self.ranges.range::<str, _>((Unbounded, Excluded(key))).next_back();
        range.is_some_and(|(_, range)| range.has_only_new_files())
    }

    /// Whether those keys have all been listed, and every file among them has found room.
    pub fn is_queued(&self, after: &str, through: Option<&str>) -> bool {
        self.covering(after, through).all(Range::has_only_new_files)
    }

    /// Whether they have all been listed, as far as that can be done.
    pub fn was_tried(&self, after: &str, through: Option<&str>) -> bool {
        self.covering(after, through).all(|range| range.listed.is_some() || range.failing)
    }

    pub fn has_found_room(&self, after: &str, through: Option<&str>) -> bool {
        self.covering(after, through).all(|range| range.unqueued.files == 0)
    }

    fn covering(&self, after: &str, through: Option<&str>) -> impl Iterator<Item = &Range> {
        let first = self.ranges.range::<str, _>((Unbounded, Included(after))).next_back();
        let others = self.ranges.range::<str, _>((Excluded(after), Unbounded));
        let others =
            others.take_while(move |(start, _)| through.is_none_or(|through| start.as_str() < through));
        first.into_iter().chain(others).map(|(_, range)| range)
    }

    /// A notification told of a file here, so more may follow.
    pub fn touch(&mut self, key: &str, now: Instant) {
        if let Some((_, range)) = self.ranges.range_mut::<str, _>((Unbounded, Excluded(key))).next_back() {
            self.awakenings += u64::from(!range.is_active(now));
            (range.idle, range.series) = (Some(Age::new(Duration::ZERO, now)), None);
        }
    }

    /// A file that was listed here is not in the ledger after all, so the next listing must not pass over it.
    pub fn distrust(&mut self, key: &str) {
        if let Some((_, range)) = self.ranges.range_mut::<str, _>((Unbounded, Excluded(key))).next_back() {
            (range.seen, range.distrusted) = (None, true);
        }
    }

    /// Lists the key's range again if it has files that found no room.
    pub fn repay(&mut self, key: &str, now: Instant) {
        let range = self.ranges.range::<str, _>((Unbounded, Excluded(key))).next_back();
        if let Some((after, _)) = range.filter(|(_, range)| range.unqueued.files > 0 && !range.queued) {
            self.push(after.clone(), now, false);
        }
    }

    /// To be called every [`POLL`].
    pub fn plan(&mut self, pace: Pace, room: Room, now: Instant) {
        self.join_neighbours(now);
        for after in self.due_for_poll(pace, now).into_iter().rev() {
            self.push(after, now, true);
        }
        let is_awaited = |range: &Range| {
            range.unfinished_look.is_some() && range.versions_listed < Some(self.relist_since) && !range.busy
        };
        let awaited = Vec::from_iter(self.ranges.iter().filter(|it| is_awaited(it.1)).map(|it| it.0.clone()));
        for after in self.next_in_sweep(pace).into_iter().chain(self.owing_with_room(room)).chain(awaited) {
            self.push(after, now, false);
        }
    }

    fn push(&mut self, after: String, due: Instant, urgent: bool) {
        let Some(range) = self.ranges.get_mut(&after) else { return };
        let queued = std::mem::replace(&mut range.queued, true);
        if urgent {
            self.queue.push_front((after, due));
        } else if !queued {
            self.queue.push_back((after, due));
        }
    }

    /// For each range, since a file last landed in it or just before its start. One in the middle of a series
    /// of dates is as idle as its dates say.
    fn idleness(&self, now: Instant) -> Vec<Duration> {
        let (mut own, mut next) = (Vec::new(), None);
        for range in self.ranges.values().rev() {
            let superseded = range.series.filter(|series| series.followed_by(next).is_some());
            let by_dates = superseded.map_or(Duration::ZERO, |series| series.over.at(now));
            // Files are copied in no order, so only their dates show that the series goes on past the range.
            let spills_over = range.grows_at_end || (range.series.is_some() && superseded.is_none());
            own.push((range.idle.map_or(Duration::MAX, |idle| idle.at(now)).max(by_dates), spills_over));
            next = if range.files > 0 { range.series } else { next };
        }
        let mut inherited = Duration::MAX;
        let with_inherited = |(range, (own, spills_over)): (&Range, (Duration, bool))| {
            let idle = own.min(inherited);
            if range.files > 0 {
                inherited = if spills_over { own } else { Duration::MAX };
            }
            idle
        };
        self.ranges.values().zip(own.into_iter().rev()).map(with_inherited).collect()
    }

    fn due_for_poll(&mut self, pace: Pace, now: Instant) -> Vec<String> {
        let (idleness, count) = (self.idleness(now).into_iter(), self.ranges.len());
        // Choosing a range lists nothing, so it must not lower the lag.
        let vouched_for = self.summary(now).latest.unwrap_or(self.opened);
        let ranges = self.ranges.iter_mut().enumerate();
        let mut by_idleness: Vec<_> = idleness
            .zip(ranges)
            .map(|(idle, (at, (after, range)))| (idle, at + 1 == count, after, range))
            .collect();
        // Among equals the later key comes first, as it usually is the later date.
        by_idleness.reverse();
        by_idleness.sort_by_key(|(idle, ..)| *idle);
        let (mut due, mut extra) = (Vec::new(), Vec::new());
        for (rank, (idle, is_last, after, range)) in by_idleness.into_iter().enumerate() {
            let waited = range.listed.map_or(Duration::MAX, |listed| now - listed);
            let always = count <= SMALL_SOURCE_RANGES || rank < NEWEST_ALWAYS_POLLED || is_last;
            range.watched_since = range.watched_since.or(Some(vouched_for)).filter(|_| always);
            let interval = match idle {
                _ if range.failing => POLL,
                idle if always || idle < ACTIVE_FOR => pace.poll,
                idle => pace.poll.max(idle / POLLS_PER_IDLE_TIME),
            };
            if range.busy || waited < interval - POLL / 2 || (range.listed.is_none() && range.queued) {
                continue;
            }
            if always || range.failing {
                due.push(after.clone());
            } else {
                extra.push((
                    waited.as_secs_f64() / (1.0 + idle.as_secs_f64() / HALF_SHARE_IDLE_SECONDS),
                    after,
                ));
            }
        }
        due.truncate(POLLS_PER_ROUND);
        self.poll_credit =
            (self.poll_credit + pace.extra_polls * POLL.as_secs_f64()).min(POLLS_PER_ROUND as f64);
        extra.sort_by(|a, b| b.0.total_cmp(&a.0));
        extra.truncate(self.poll_credit as usize);
        self.poll_credit -= extra.len() as f64;
        due.extend(extra.into_iter().map(|(_, after)| after.clone()));
        due
    }

    /// How many listings a poll takes.
    pub fn polled(&self, now: Instant) -> u32 {
        let others =
            self.ranges.values().zip(self.idleness(now)).filter(|(range, _)| range.watched_since.is_none());
        let active = others.filter(|(_, idle)| *idle < ACTIVE_FOR).take(POLLS_PER_ROUND).count();
        (active + self.ranges.values().filter(|range| range.watched_since.is_some()).count()) as u32
    }

    fn pages_of(&self, range: &Range) -> f64 {
        range.files.div_ceil(self.page_files).max(1) as f64
    }

    /// The requests that a full listing takes.
    pub fn pages(&self) -> f64 {
        self.ranges.values().map(|range| self.pages_of(range)).sum()
    }

    fn next_in_sweep(&mut self, pace: Pace) -> Vec<String> {
        self.sweep_credit += pace.sweep_pages_per_second * POLL.as_secs_f64();
        let mut chosen = Vec::new();
        while self.sweep_credit > 0.0 {
            let later = self.ranges.range::<str, _>((Excluded(&*self.sweep_after), Unbounded));
            let Some((after, range)) = later.chain(&self.ranges).next() else { break };
            self.sweep_credit -= self.pages_of(range);
            // What a joined range splits into is listed with it, so the next turn starts above all that.
            self.sweep_after = after.clone();
            if !range.busy && range.watched_since.is_none() {
                chosen.push(after.clone());
            }
        }
        chosen
    }

    fn owing_with_room(&self, mut room: Room) -> Vec<String> {
        let mut owing: Vec<_> = self.ranges.iter().filter(|(_, range)| range.unqueued.files > 0).collect();
        owing.sort_by_key(|(_, range)| {
            (!(range.busy || range.queued), !range.unqueued.fresh, -range.unqueued.newest_day)
        });
        let mut chosen = Vec::new();
        for (after, range) in owing {
            let room = if range.unqueued.fresh { &mut room.fresh } else { &mut room.backfill };
            // Waiting until a whole page fits keeps it from being listed again and again.
            if *room >= range.unqueued.files.min(REPAY_FILES_MIN) {
                *room = room.saturating_sub(range.unqueued.files);
                chosen.extend((!range.busy).then(|| after.clone()));
            }
        }
        chosen
    }

    /// Joins ranges that have shrunk, and full ones too once there are too many.
    fn join_neighbours(&mut self, now: Instant) {
        let crowded = self.ranges.len() > RANGES_MAX;
        let files: usize = self.ranges.values().map(|range| range.files).sum();
        let limit = |idle: bool| match crowded && idle {
            true => (4 * files / RANGES_MAX).max(2 * self.page_files),
            false => self.page_files * 3 / 4,
        };
        let settled =
            |range: &Range| !range.busy && !range.queued && !range.failing && range.listed.is_some();
        let idle = |range: &Range| range.idle.is_none_or(|idle| idle.at(now) > TRUST_LISTING_FOR);
        let mut joined = Vec::new();
        let mut previous: Option<&mut Range> = None;
        for (after, range) in &mut self.ranges {
            range.seen.take_if(|(_, merged)| now - *merged > TRUST_LISTING_FOR);
            match &mut previous {
                Some(left)
                    if settled(left)
                        && settled(range)
                        && (range.files == 0
                            || left.files + range.files <= limit(idle(left) && idle(range))) =>
                {
                    left.listed = left.listed.min(range.listed);
                    left.versions_listed = left.versions_listed.min(range.versions_listed);
                    left.unfinished_look = left.unfinished_look.take().or(range.unfinished_look.take());
                    left.idle = left.idle.into_iter().chain(range.idle).min_by_key(|idle| idle.at(now));
                    left.unqueued.add(range.unqueued, now);
                    left.watched_since = left.watched_since.or(range.watched_since);
                    left.skipped += range.skipped;
                    left.drafts.append(&mut range.drafts);
                    left.oldest_draft =
                        left.oldest_draft.into_iter().chain(range.oldest_draft).max_by_key(|age| age.at(now));
                    if range.files > 0 {
                        let joined = left.series.and_then(|series| series.followed_by(range.series));
                        left.series = if left.files == 0 { range.series } else { joined };
                        (left.files, left.seen) = (left.files + range.files, None);
                        left.grows_at_end = range.grows_at_end;
                    }
                    joined.push(after.clone());
                }
                _ => previous = Some(range),
            }
        }
        for after in joined {
            self.ranges.remove(&after);
        }
    }

    fn end_of(&self, after: &str) -> Option<String> {
        self.ranges.range::<str, _>((Excluded(after), Unbounded)).next().map(|(key, _)| key.clone())
    }

    pub fn next_scan(&mut self) -> Option<Scan> {
        while self.busy < SCANS_AT_ONCE {
            let (after, due) = self.queue.pop_front()?;
            let through = self.end_of(&after);
            let Some(range) = self.ranges.get_mut(&after) else { continue };
            if !std::mem::take(&mut range.queued) || range.busy {
                continue;
            }
            (range.busy, range.distrusted) = (true, false);
            self.busy += 1;
            let only_new_files = range.has_only_new_files();
            // Somebody may be waiting for a look that began since.
            let is_up_to_date = range.versions_listed >= Some(self.relist_since);
            let versions_after = range.unfinished_look.as_ref().map(|(key, _)| key.clone());
            let seen = range
                .seen
                .as_ref()
                .filter(|(_, merged)| only_new_files && is_up_to_date && *merged >= self.relist_since);
            let seen = seen.map(|(fingerprints, _)| fingerprints.clone());
            let landed_since = range.listed.filter(|_| only_new_files);
            let last_listing = range.seen.as_ref().map(|(fingerprints, _)| fingerprints.clone());
            let has_overflow = range.unqueued.files > 0;
            return Some(Scan {
                after,
                through,
                due,
                seen,
                last_listing,
                only_new_files,
                landed_since,
                has_overflow,
                versions_after,
            });
        }
        None
    }

    fn release(&mut self, scan: &Scan) -> &mut Range {
        self.busy -= 1;
        let range = self.ranges.get_mut(&scan.after).expect("a range that is being listed is never joined");
        range.busy = false;
        range
    }

    pub fn failed(&mut self, scan: &Scan) {
        self.release(scan).failing = true;
    }

    pub fn listed(&mut self, scan: &Scan, listed: Listed, now: Instant) {
        let relist_since = self.relist_since;
        let range = self.release(scan);
        let before = range.clone();
        let merged =
            if listed.merged_with_ledger { Some(scan.due) } else { before.seen.as_ref().map(|seen| seen.1) };
        let remembered = before.idle.filter(|_| listed.rest_after.is_none());
        let idle = listed.idle.map(|idle| Age::new(idle, now)).into_iter().chain(remembered);
        let files = listed.fingerprints.len();
        let look_began = before.unfinished_look.as_ref().map_or(scan.due, |(_, began)| *began);
        let (versions_listed, unfinished_look) = match listed.versions_stopped_at {
            _ if !listed.merged_with_ledger => (before.versions_listed, before.unfinished_look.clone()),
            Some(key) => (before.versions_listed, Some((key, look_began))),
            None => (Some(look_began), None),
        };
        let is_outdated =
            listed.merged_with_ledger && unfinished_look.is_none() && versions_listed < Some(relist_since);
        *range = Range {
            versions_listed,
            unfinished_look,
            failing: listed.is_failing,
            files,
            skipped: listed.skipped,
            drafts: listed.drafts,
            oldest_draft: listed.oldest_draft.map(|age| Age::new(age, scan.due)),
            listed: Some(scan.due),
            // A first listing is mostly of ranges that will not be polled.
            seen: merged
                .filter(|_| before.listed.is_some() && !before.distrusted)
                .map(|merged| (listed.fingerprints.into(), merged)),
            idle: idle.min_by_key(|idle| idle.at(now)),
            grows_at_end: listed.grows_at_end,
            series: listed.series.filter(|_| before.series.is_some() || before.listed.is_none()),
            unqueued: listed.unqueued,
            queued: before.queued,
            watched_since: before.watched_since,
            ..Range::default()
        };
        self.awakenings +=
            u64::from(range.is_active(now) && before.listed.is_some() && !before.is_active(now));
        self.promising -= usize::from(before.is_promising);
        if scan.due < self.relist_since || is_outdated {
            self.push(scan.after.clone(), now, false);
        }
        // A full page may end where its range does, and the next range starts there already.
        if let Some(rest_after) =
            listed.rest_after.filter(|last| scan.through.as_ref().is_none_or(|end| last < end))
        {
            self.split(scan, rest_after, listed.outlook, before, files);
        }
    }

    fn split(
        &mut self,
        scan: &Scan,
        rest_after: String,
        outlook: Outlook,
        before: Range,
        listed_files: usize,
    ) {
        self.splits += 1;
        let Outlook { is_recent, mut leaps } =
            if before.listed.is_none() { outlook } else { Outlook::default() };
        // Old keys of a long series promise nothing. Any others may still be followed by what was hoped for.
        let is_promising = is_recent || (before.is_promising && leaps.is_empty());
        leaps.retain(|leap| *leap > rest_after && scan.through.as_ref().is_none_or(|end| leap < end));
        let rest = Range {
            files: before.files.saturating_sub(listed_files),
            listed: before.listed,
            versions_listed: before.versions_listed,
            idle: before.idle.filter(|_| before.files <= self.page_files),
            // Until the rest is listed, it has to stand for all of the range that is unqueued.
            unqueued: before.unqueued,
            oldest_draft: before.oldest_draft,
            chain: before.chain.saturating_add(1),
            is_promising,
            ..Range::default()
        };
        let ahead = if is_promising { self.promising } else { self.busy + self.queue.len() };
        let spare =
            if rest.listed.is_none() && rest.chain > 2 { SCANS_AT_ONCE.saturating_sub(ahead) } else { 0 };
        let end = leaps.first().or(scan.through.as_ref());
        for cut in cuts(&scan.after, &rest_after).filter(|cut| end.is_none_or(|end| cut < end)).take(spare) {
            self.insert(cut, Range { is_promising, ..Range::default() }, scan.due);
        }
        for leap in leaps {
            self.insert(leap, Range { is_promising: true, ..Range::default() }, scan.due);
        }
        if self.sweep_after == scan.after {
            self.sweep_after.clone_from(&rest_after);
        }
        self.insert(rest_after, rest, scan.due);
    }

    fn insert(&mut self, after: String, range: Range, due: Instant) {
        let urgent = range.listed.is_some() || range.is_promising;
        self.promising += usize::from(range.is_promising);
        self.ranges.insert(after.clone(), range);
        self.push(after, due, urgent);
    }

    pub fn drafts(&self) -> Vec<String> {
        self.ranges.values().flat_map(|range| &range.drafts).take(DRAFTS_NAMED).cloned().collect()
    }

    pub fn summary(&self, now: Instant) -> Summary {
        let mut unqueued = Unqueued::default();
        self.ranges.values().for_each(|range| unqueued.add(range.unqueued, now));
        let listed = || self.ranges.values().map(|range| range.listed);
        let everything = listed().min().flatten();
        let failing = self.ranges.values().filter(|range| range.failing).map(|range| range.listed).min();
        let watched = self.ranges.values().filter_map(|range| Some(range.listed?.max(range.watched_since?)));
        let latest = everything.and(watched.chain(failing.flatten()).min().or(everything));
        let skipped = self.ranges.values().map(|range| range.skipped).sum();
        let versions = self.ranges.values().map(|range| range.versions_listed).min().flatten();
        let oldest_draft =
            self.ranges.values().filter_map(|it| it.oldest_draft).max_by_key(|age| age.at(now));
        Summary { everything, versions, latest, unqueued, oldest_draft, skipped, failing: failing.is_some() }
    }
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Summary {
    /// Every range was listed at or after this instant.
    pub everything: Option<Instant>,
    /// So were the versions that its bucket keeps.
    pub versions: Option<Instant>,
    /// Every range where files are expected, or that is failing, was listed at or after this instant.
    pub latest: Option<Instant>,
    pub unqueued: Unqueued,
    pub oldest_draft: Option<Age>,
    pub skipped: u64,
    pub failing: bool,
}

/// Guesses at keys further on, from which a long first listing can go on in parallel: `logs/2026/03/01`
/// gives `logs/2026/04`, `logs/2026/1`, `logs/2027` and so on. An empty range costs one request.
fn cuts(after: &str, last: &str) -> impl Iterator<Item = String> {
    let same_page = last.bytes().zip(after.bytes()).take_while(|(a, b)| a == b).count();
    let places =
        last.bytes().enumerate().take(same_page).rev().filter(|(_, byte)| byte.is_ascii_alphanumeric());
    places.map(|(at, byte)| format!("{}{}", &last[..at], char::from(byte + 1)))
}

#[cfg(test)]
#[path = "ranges_tests.rs"]
mod tests;
