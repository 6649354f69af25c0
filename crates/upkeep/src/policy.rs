//! Which segments to merge: a pure function of catalog records and the time.
//!
//! A segment's *tier* is its level, or the tier that its size has reached if that is higher. A merge
//! takes neighbours in time from one tier and lifts them at least one. The fifth tier is final, so
//! merging rewrites a byte at most four times.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::time::Duration;

use spoor_catalog::{Segment, Snapshot};
use spoor_model::{SegmentId, SegmentMeta, SourceId, TimeRange, Timestamp};
use spoor_segment::{Generation, MAX_BLOCKS};

use crate::class_records::is_cold;

const TIERS: usize = 4;
const HOUR: Duration = Duration::from_secs(3600);

#[derive(Clone, Debug)]
pub struct Policy {
    /// The size of logs at which a segment leaves each tier.
    pub tier_bytes: [u64; TIERS],
    /// Within each tier, segments further apart than this are merged only when the tier is crowded.
    pub tier_span: [Duration; TIERS],
    /// This many segments are merged even if they stay small.
    pub fan_in: usize,
    pub fan_in_max: usize,
    /// How long nothing new must have been indexed before a small index is consolidated.
    pub quiet: Duration,
    /// Segments whose lines are all earlier are final, whatever their size.
    pub finished_before: Timestamp,
}

impl Default for Policy {
    fn default() -> Self {
        Self {
            tier_bytes: [256 << 20, 8 << 30, 192 << 30, 2800 << 30],
            tier_span: [HOUR, 6 * HOUR, 24 * HOUR, 72 * HOUR],
            fan_in: 32,
            fan_in_max: 128,
            quiet: Duration::from_secs(4),
            finished_before: Timestamp::MIN,
        }
    }
}

/// A segment is rewritten alone once about this share of it can no longer be found.
const WASTE_MAX: f64 = 0.25;
/// A cold class charges for a least time, which costs as much as 16 to 18 days in the usual one. So a segment is not
/// moved this soon before it is rewritten. Nor is a cold one rewritten this soon before it expires whole, since reading
/// it costs as much as keeping it for months.
const SOON: Duration = Duration::from_hours(21 * 24);
/// A tier that holds this many times `fan_in` is merged however far apart its segments lie.
const CROWDING: usize = 3;
/// The fewest segments that are worth a merge.
const FAN_IN_MIN: usize = 3;
/// While indexing goes on, this many segments of strays are.
const STRAYS_FAN_IN: usize = 8;
/// While indexing goes on, a merge that could take more inputs waits a second for this much of logs that were indexed
/// lately. One large merge then replaces two in a row, and a trickle, which is cheap to merge, never waits.
const BYTES_PER_SECOND_OF_WAIT: u64 = 256 << 20;
const WAIT_MAX: Duration = Duration::from_secs(30);
/// Of a binary search among a thousand sources.
const SEARCH_STEPS: usize = 10;

/// A live segment that is neither damaged nor being merged.
#[derive(Clone, Copy, Debug)]
pub struct Candidate<'a> {
    pub meta: &'a SegmentMeta,
    pub hidden_files: usize,
    pub added_at: Timestamp,
    /// It holds only the audit log.
    pub is_internal: bool,
    /// It is in a storage class that charges for each byte read.
    pub is_cold: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Merge {
    pub inputs: Vec<SegmentId>,
    /// Of the output.
    pub level: u8,
    pub index_bytes: u64,
    pub reason: Reason,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reason {
    TierIsFull,
    IndexingPaused,
    ExpiredOrReplacedLines,
    ManyReplacedFiles,
    StrayTimes,
    ErasedLines,
}

/// The first line of a source that is still kept. A source that was removed keeps none.
pub fn retained_from(snapshot: &Snapshot, source: SourceId) -> Timestamp {
    snapshot.source(source).map_or(Timestamp::MAX, |state| state.expired_by())
}

/// [`retained_from`] of every source, for walks of all segments. Each may name thousands of sources.
pub struct Bounds {
    by_id: Vec<Timestamp>,
    latest_first: Vec<SourceId>,
}

impl Bounds {
    pub(crate) fn in_snapshot(snapshot: &Snapshot) -> Self {
        Self::new(snapshot.sources().map(|state| (state.source.id, state.expired_by())))
    }

    /// Of the sources that have not been removed. IDs are given in turn, from 1.
    pub fn new(sources: impl IntoIterator<Item = (SourceId, Timestamp)>) -> Self {
        let mut by_id = vec![Timestamp::MIN];
        for (SourceId(id), bound) in sources {
            by_id.resize(by_id.len().max(id as usize + 1), Timestamp::MAX);
            by_id[id as usize] = bound;
        }
        let mut latest_first = Vec::from_iter((0..by_id.len() as u32).map(SourceId));
        latest_first.sort_unstable_by_key(|id| Reverse(by_id[id.0 as usize]));
        Self { by_id, latest_first }
    }

    pub fn of(&self, source: SourceId) -> Timestamp {
        self.by_id.get(source.0 as usize).copied().unwrap_or(Timestamp::MAX)
    }

    /// Whether any of its sources has expired some of its time. It goes through those, or through all that have expired
    /// so much, whichever are fewer.
    fn reach(&self, SegmentMeta { sources, time, .. }: &SegmentMeta) -> bool {
        let reaches = |id: &SourceId| self.of(*id) >= time.from;
        let reaching = &self.latest_first[..self.latest_first.partition_point(reaches)];
        if reaching.len() * SEARCH_STEPS > sources.len() {
            return sources.iter().any(reaches);
        }
        // The last may be past all that are known here.
        sources.last().is_some_and(reaches) || reaching.iter().any(|id| sources.binary_search(id).is_ok())
    }
}

/// Indexing one source of many again hides a few files in every segment, too few in each to count as waste. Gives
/// those that must be rewritten to keep the sum in bounds, and the rest.
fn split_off_longest_lists<'a>(candidates: &[Candidate<'a>]) -> (Vec<Candidate<'a>>, Vec<Candidate<'a>>) {
    let (mut rest, mut longest) = (candidates.to_vec(), Vec::new());
    let mut hidden: usize = rest.iter().map(|candidate| candidate.hidden_files).sum();
    if hidden > Segment::HIDDEN_FILES_IN_ALL {
        rest.sort_by_key(|candidate| candidate.hidden_files);
    }
    while let Some(candidate) = rest.pop_if(|_| hidden > Segment::HIDDEN_FILES_IN_ALL) {
        hidden -= candidate.hidden_files;
        longest.push(candidate);
    }
    (longest, rest)
}

impl Policy {
    pub(crate) fn plan_snapshot(
        &self,
        snapshot: &Snapshot,
        busy: impl Fn(SegmentId) -> bool,
        unreadable: &BTreeSet<SegmentId>,
        now: Timestamp,
    ) -> Vec<Merge> {
        let sound =
            snapshot.segments().filter(|it| it.damaged.is_none() && !unreadable.contains(&it.meta.id));
        let free = sound.filter(|segment| !busy(segment.meta.id));
        let (erased, candidates): (Vec<_>, Vec<_>) =
            free.map(|segment| Candidate::of(segment, snapshot)).partition(|it| it.must_be_purged(snapshot));
        let idle = !snapshot.segments().any(|segment| busy(segment.meta.id));
        let bounds = Bounds::in_snapshot(snapshot);
        let candidates = self.without_settled(candidates, &bounds, now);
        let mut merges = self.plan(&candidates, idle, |source| bounds.of(source), now);
        merges.extend(erased.into_iter().map(|it| Merge::of(&[it], it.meta.level, Reason::ErasedLines)));
        merges
    }

    /// Leaves out what cannot change the [plan](Self::plan): final segments that have lost nothing, which are nearly all
    /// of a large index. One of each kind stays, to show that the index is large.
    pub fn without_settled<'a>(
        &self,
        mut candidates: Vec<Candidate<'a>>,
        bounds: &Bounds,
        now: Timestamp,
    ) -> Vec<Candidate<'a>> {
        let mut kinds = BTreeSet::new();
        candidates.retain(|it| {
            let is_settled = self.tier(it.meta) == TIERS
                && it.hidden_files == 0
                && now.since(it.added_at) >= WAIT_MAX.max(self.quiet)
                && !it.meta.holds_strays()
                && !bounds.reach(it.meta);
            !is_settled || kinds.insert((it.kind(), it.meta.holds_only_copies()))
        });
        candidates
    }

    /// Merges with no input in common, the current generation's and the lowest tier first. `idle` says that none is
    /// under way.
    pub fn plan(
        &self,
        candidates: &[Candidate],
        idle: bool,
        retained_from: impl Fn(SourceId) -> Timestamp,
        now: Timestamp,
    ) -> Vec<Merge> {
        let (overgrown, candidates) = split_off_longest_lists(candidates);
        let of_kind = |kind| {
            let alike = candidates.iter().filter(|it| (it.kind(), it.meta.holds_only_copies()) == kind);
            self.plan_kind(&Vec::from_iter(alike.copied()), idle, &retained_from, now)
        };
        let cleanups = overgrown
            .into_iter()
            .map(|candidate| Merge::of(&[candidate], candidate.meta.level, Reason::ManyReplacedFiles));
        let kinds = Generation::ALL
            .into_iter()
            .rev()
            .flat_map(|generation| [(generation, false), (generation, true)]);
        // Copies share routers with other segments, and so cost a hunt few requests.
        kinds.flat_map(|kind| [(kind, false), (kind, true)]).flat_map(of_kind).chain(cleanups).collect()
    }

    /// Whether the segment is final, and retention will not have it rewritten soon.
    pub fn leaves_alone(
        &self,
        candidate: &Candidate,
        retained_from: impl Fn(SourceId) -> Timestamp,
        now: Timestamp,
    ) -> bool {
        self.tier(candidate.meta) == TIERS
            && !candidate.meta.holds_strays()
            && !candidate.is_wasteful(|source| retained_from(source).plus(SOON), now.plus(SOON))
    }

    fn plan_kind(
        &self,
        candidates: &[Candidate],
        idle: bool,
        retained_from: impl Fn(SourceId) -> Timestamp,
        now: Timestamp,
    ) -> Vec<Merge> {
        let mut tiers: [Vec<Candidate>; TIERS + 1] = Default::default();
        let (mut cleanups, mut strays) = (Vec::new(), Vec::new());
        for candidate in candidates {
            if candidate.is_wasteful(&retained_from, now) {
                cleanups.push(Merge::of(&[*candidate], candidate.meta.level, Reason::ExpiredOrReplacedLines));
            } else if candidate.meta.holds_strays() {
                strays.push(*candidate);
            } else {
                tiers[self.tier(candidate.meta)].push(*candidate);
            }
        }
        let young = tiers[TIERS].is_empty();
        let indexed_within = |time| {
            let is_new = move |candidate: &&Candidate| {
                candidate.meta.merges() == 0 && now.since(candidate.added_at) < time
            };
            candidates.iter().filter(is_new).map(|candidate| candidate.meta.log_bytes)
        };
        let is_indexing = indexed_within(self.quiet).next().is_some();
        let wait = Duration::from_secs(indexed_within(WAIT_MAX).sum::<u64>() / BYTES_PER_SECOND_OF_WAIT)
            .min(WAIT_MAX);
        let mut merges = Vec::new();
        for (tier, members) in tiers.into_iter().take(TIERS).enumerate() {
            // Every waiting segment costs every hunt a request, and only a small index would be folded again at once.
            let may_wait = is_indexing && members.len() < if young { self.fan_in_max } else { self.fan_in };
            let waits = |group: &[Candidate]| {
                may_wait
                    && log_bytes(group) < self.merge_bytes_max(tier)
                    && group.iter().all(|member| now.since(member.added_at) < wait)
            };
            let groups = self.group_tier(tier, members);
            let due = groups.iter().filter(|group| !waits(group));
            // What is final stays so if the sizes are raised, as when a scaled-down year is to take real traffic.
            let level = |group| if log_bytes(group) >= self.tier_bytes[TIERS - 1] { TIERS } else { tier + 1 };
            merges.extend(due.map(|group| Merge::of(group, level(group) as u8, Reason::TierIsFull)));
        }
        merges.extend(cleanups);
        let ordinary: Vec<_> = candidates.iter().copied().filter(|it| !it.meta.holds_strays()).collect();
        if idle && young && !is_indexing {
            // What the other merges would leave would be folded next, and so be written twice.
            let (foldable, due) = (self.foldable(&ordinary), merges.iter().flat_map(|merge| &merge.inputs));
            if due.clone().all(|input| foldable.iter().any(|candidate| candidate.meta.id == *input))
                && foldable.len() - due.count() + merges.len() >= FAN_IN_MIN
            {
                merges = vec![self.fold(&foldable, Reason::IndexingPaused)];
            }
        }
        merges.extend(self.gather_strays(strays, is_indexing));
        merges
    }

    /// Strays are few and every search may have to ask their segments, so they are folded whatever their times. Those
    /// from the future stay apart, as they would keep the others from expiring.
    fn gather_strays(&self, mut strays: Vec<Candidate>, is_indexing: bool) -> impl Iterator<Item = Merge> {
        strays.retain(|stray| stray.meta.log_bytes < self.tier_bytes[TIERS - 1]);
        let (ahead, behind): (Vec<_>, Vec<_>) =
            strays.iter().partition(|stray| stray.meta.time.to > stray.added_at);
        let fewest = if is_indexing { STRAYS_FAN_IN } else { FAN_IN_MIN };
        let groups = [ahead, behind].map(|side| self.foldable(&side));
        groups
            .into_iter()
            .filter(move |group| group.len() >= fewest)
            .map(|group| self.fold(&group, Reason::StrayTimes))
    }

    /// Taking all that has piled up saves a later rewrite, as far as a final segment's size.
    fn merge_bytes_max(&self, tier: usize) -> u64 {
        self.tier_bytes[(tier + 1).min(TIERS - 1)]
    }

    fn tier(&self, meta: &SegmentMeta) -> usize {
        if meta.time.to < self.finished_before {
            return TIERS;
        }
        let by_size = self.tier_bytes.partition_point(|&bound| bound <= meta.log_bytes);
        by_size.max(meta.merges().into()).min(TIERS)
    }

    fn group_tier<'a>(&self, tier: usize, mut members: Vec<Candidate<'a>>) -> Vec<Vec<Candidate<'a>>> {
        members.sort_by_key(|member| (member.position(), member.meta.id));
        let (mut due, mut left_over, mut rest) = (Vec::new(), Vec::new(), &members[..]);
        while let Some(first) = rest.first() {
            let horizon = first.position().plus(self.tier_span[tier]);
            let near = &rest[..rest.partition_point(|member| member.position() <= horizon)];
            if let Some(group) = self.full_group(tier, near) {
                due.push(group.to_vec());
                rest = &rest[group.len()..];
            } else {
                left_over.push(*first);
                rest = &rest[1..];
            }
        }
        while left_over.len() >= CROWDING * self.fan_in {
            let groups = (0..left_over.len())
                .filter_map(|start| Some((start, self.full_group(tier, &left_over[start..])?)));
            let spread = |group: &[Candidate]| {
                group[group.len().min(self.fan_in) - 1].position().since(group[0].position())
            };
            let Some((start, group)) = groups.min_by_key(|(_, group)| spread(group)) else { break };
            let end = start + group.len().min(self.fan_in);
            due.push(left_over.drain(start..end).collect());
        }
        due
    }

    /// The leading members, if they are large or many enough to leave the tier.
    fn full_group<'a, 'b>(&self, tier: usize, members: &'a [Candidate<'b>]) -> Option<&'a [Candidate<'b>]> {
        let mut bytes = 0;
        let room = |member: &&Candidate| {
            let fits = bytes < self.merge_bytes_max(tier);
            bytes += if fits { member.meta.log_bytes } else { 0 };
            fits
        };
        let count = within_block_limit(&members[..members.len().min(self.fan_in_max)])
            .iter()
            .take_while(room)
            .count();
        let large = bytes >= self.tier_bytes[tier] && count >= FAN_IN_MIN;
        (large || count >= self.fan_in).then(|| &members[..count])
    }

    /// A small index that has gone quiet is folded into a few segments, since each costs every hunt a
    /// request. A segment joins only if it grows by half, which keeps the extra rewrites logarithmic.
    fn foldable<'a>(&self, candidates: &[Candidate<'a>]) -> Vec<Candidate<'a>> {
        let mut by_size = candidates.to_vec();
        by_size.sort_by_key(|candidate| (candidate.meta.log_bytes, candidate.meta.id));
        let (mut smaller_bytes, mut count) = (0, 0);
        for (index, candidate) in
            within_block_limit(&by_size).iter().enumerate().take(2 * self.fan_in_max - 1)
        {
            if candidate.meta.log_bytes <= 2 * smaller_bytes {
                count = index + 1;
            }
            smaller_bytes += candidate.meta.log_bytes;
        }
        by_size.truncate(count);
        by_size
    }

    /// If they are too many for one merge, as few of the smallest go first as leave one for the rest.
    fn fold(&self, by_size: &[Candidate], reason: Reason) -> Merge {
        let group = match by_size.len().saturating_sub(self.fan_in_max) {
            0 => by_size,
            excess => &by_size[..(excess + 1).max(FAN_IN_MIN)],
        };
        Merge::of(group, group.iter().map(|it| it.meta.level & !SegmentMeta::COPIES).fold(1, u8::max), reason)
    }
}

fn log_bytes(group: &[Candidate]) -> u64 {
    group.iter().map(|member| member.meta.log_bytes).sum()
}

/// The leading members, as far as one segment can hold their blocks. Tiny files reach that before any size.
fn within_block_limit<'a, 'b>(members: &'a [Candidate<'b>]) -> &'a [Candidate<'b>] {
    let mut blocks = 0;
    let fits = |member: &&Candidate| {
        blocks += u64::from(member.meta.blocks);
        blocks <= MAX_BLOCKS.into()
    };
    &members[..members.iter().take_while(fits).count()]
}

impl Merge {
    fn of(group: &[Candidate], level: u8, reason: Reason) -> Self {
        Self {
            inputs: group.iter().map(|member| member.meta.id).collect(),
            level: level | (group[0].meta.level & SegmentMeta::COPIES),
            reason,
            index_bytes: group.iter().map(|member| member.meta.index_bytes).sum(),
        }
    }
}

impl<'a> Candidate<'a> {
    pub(crate) fn of(segment: &'a Segment, snapshot: &Snapshot) -> Self {
        let is_internal =
            |id: &SourceId| snapshot.source(*id).is_some_and(|state| state.source.is_internal());
        Self {
            meta: &segment.meta,
            hidden_files: segment.hidden.len(),
            added_at: segment.added_at,
            is_internal: segment.meta.sources.iter().all(is_internal),
            is_cold: is_cold(snapshot, segment.meta.id),
        }
    }

    fn must_be_purged(&self, snapshot: &Snapshot) -> bool {
        let mut sources = self.meta.sources.iter().filter_map(|id| snapshot.source(*id));
        self.hidden_files > 0 && sources.any(|state| state.reindexing.purges(self.meta))
    }

    /// Segments of different kinds are never merged or routed together.
    pub(crate) fn kind(&self) -> (Generation, bool) {
        (Generation::of(self.meta), self.is_internal)
    }

    /// Where it lies in time. Late lines move only a segment's start, and a line from a wrong clock
    /// cannot move it past its arrival.
    fn position(&self) -> Timestamp {
        self.meta.time.to.min(self.added_at)
    }

    /// Whether so much of it can no longer be found that it is worth rewriting. Dropping all of it reads next to nothing.
    fn is_wasteful(&self, retained_from: impl Fn(SourceId) -> Timestamp, now: Timestamp) -> bool {
        let expired = self.expired_share(&retained_from, now);
        let hidden = self.hidden_files as f64 / self.meta.files.max(1) as f64;
        if !self.is_cold {
            return expired + hidden >= WASTE_MAX;
        }
        hidden >= 1.0 || expired >= if self.expires_soon(retained_from) { 1.0 } else { WASTE_MAX }
    }

    pub(crate) fn expires_soon(&self, retained_from: impl Fn(SourceId) -> Timestamp) -> bool {
        self.meta.sources.iter().all(|source| retained_from(*source).plus(SOON) >= self.meta.time.to)
    }

    /// An estimate.
    fn expired_share(&self, retained_from: impl Fn(SourceId) -> Timestamp, now: Timestamp) -> f64 {
        let TimeRange { from, to } = self.meta.time;
        let expired = |source: &SourceId| match retained_from(*source) {
            bound if bound >= to => 1.0,
            bound if bound <= from => 0.0,
            // What had expired when the segment was written is not in it, whatever its time range says.
            bound => bound.since(from).min(now.since(self.added_at)).div_duration_f64(to.since(from)),
        };
        self.meta.sources.iter().map(expired).sum::<f64>() / self.meta.sources.len().max(1) as f64
    }
}
