//! Names what an answer does not cover, by source, time range and reason.

use std::collections::{BTreeMap, BTreeSet};

use spoor_catalog::Unrebuilt;
use spoor_model::{SegmentId, SourceId, TimeRange, Timestamp};

use super::question::Selection;
use crate::outcome::Unread;
use crate::position::Cursor;
use crate::{GapCode, GapReason, Uncovered};

/// Beyond these, gaps are joined into wider ones. They are never dropped.
const MOST_REASONS: usize = 200;
const MOST_RANGES_PER_REASON: usize = 64;
const GROUPS_OF_LOST: usize = 8;
const MOST_SOURCES_NAMED: usize = 5;
const MOST_CARRIED: usize = 256;
const EXPIRED: GapReason = GapReason::fixed(GapCode::Expired, "past the source's retention");
const EXPIRING: GapReason =
    GapReason::fixed(GapCode::Expired, "past the source's retention before this job expires");
const RESTORING: GapReason = GapReason::fixed(GapCode::Restoring, "expired lines are being indexed again");
const BACKFILL: GapReason = GapReason::fixed(GapCode::Backfill, "its old files are still being read");
const DIVIDING: GapReason = GapReason::fixed(
    GapCode::Splitting,
    "its files are moving to a source within it, so lines may be given twice",
);
const SPLITTING: GapReason = GapReason::fixed(
    GapCode::Splitting,
    "its lines are still moving here from the source that it was split from",
);
const AT_FIRST_PAGE: GapReason =
    GapReason::fixed(GapCode::FirstPage, "this was a gap when the first page was read; run the search again");
const LOST: GapReason = GapReason::fixed(
    GapCode::IndexLost,
    "part of the index is gone, and has yet to be rebuilt from the log files",
);

const UNREBUILT: GapReason = GapReason::fixed(
    GapCode::FileUnreadable,
    "part of the index is gone, and cannot be rebuilt since its log files are deleted or unreadable",
);

#[derive(Default)]
pub struct Coverage {
    gaps: BTreeMap<(SourceId, GapReason), Vec<TimeRange>>,
    /// Those that come from the state of a source, which a later page will not find as it is now.
    passing: Vec<(SourceId, TimeRange)>,
}

pub fn warning(selection: &Selection, what: &str, bounds: Vec<(SourceId, Timestamp)>) -> Option<String> {
    let first = bounds.iter().take(MOST_SOURCES_NAMED);
    let named = Vec::from_iter(first.map(|(id, bound)| format!("{} before {bound}", selection.name(*id))));
    match bounds.len() {
        0 => None,
        1..=MOST_SOURCES_NAMED => Some(format!("{what}: {}.", named.join(", "))),
        all => Some(format!("{what}: {}, of {all} sources.", named.join(", "))),
    }
}

impl Coverage {
    /// The gaps that the catalog already knows of, and those that it knew of at the first page.
    pub fn new(selection: &Selection, cursor: Option<&Cursor>) -> Self {
        let mut coverage = Self::default();
        let newest = cursor.and_then(|it| it.sources?.newest_if_all_in(selection.sources.keys()));
        for state in selection.unusual_sources() {
            let (id, source) = (state.source.id, &selection.sources[&state.source.id]);
            if let Some((time, reason)) = state.gap() {
                coverage.add_gap(
                    id,
                    time.intersect(source.time),
                    GapReason::new(GapCode::FilesFailed, reason),
                );
            }
            if let Some(parent) = selection.snapshot.handing_over_to(state) {
                if !selection.sources.contains_key(&parent.source.id) {
                    coverage.add_gap(id, source.time, SPLITTING);
                }
            } else if state.dividing_since.is_some() && selection.sources.len() > 1 {
                coverage.add_gap(id, source.time, DIVIDING);
            }
            // A source that was split off since may be reading its parent's old files.
            let is_newer = newest.is_some_and(|newest| id > newest);
            if !is_newer || state.source.settings.split_from.is_some() {
                let unread = selection.snapshot.unbackfilled(&state.source);
                coverage.add_gap(id, unread.intersect(source.time), BACKFILL);
            }
            let unrestored = state.unrestored(selection.snapshot.seq());
            coverage.add_gap(id, unrestored.intersect(selection.time), RESTORING);
        }
        // Any other range that reaches past the retention gets a warning: every search of all time does.
        for &(id, _) in selection.bounds().iter().filter(|(_, bound)| selection.asked_to <= *bound) {
            coverage.add_gap(id, selection.time, EXPIRED);
        }
        // A line that expires with its file may be dated earlier than any bound.
        for &(id, to) in &selection.expiring {
            coverage.add_gap(id, selection.time.intersect(TimeRange { to, ..TimeRange::ALL }), EXPIRING);
        }
        for &(id, time) in cursor.iter().flat_map(|it| &it.carried.gaps) {
            if !coverage.ranges().any(|(source, known)| source == id && known.covers(time)) {
                coverage.note(selection, id, time, AT_FIRST_PAGE);
            }
        }
        coverage.passing = coverage.ranges().collect();
        coverage.note_lost(selection);
        coverage
    }

    fn ranges(&self) -> impl Iterator<Item = (SourceId, TimeRange)> {
        self.gaps.iter().flat_map(|((id, _), ranges)| ranges.iter().map(|range| (*id, *range)))
    }

    /// After a restore they are tens of thousands, each of thousands of sources. So if there are more than could be listed,
    /// neighbours are joined before their sources are looked at, which may name a source too many.
    fn note_lost(&mut self, selection: &Selection) {
        let snapshot = &selection.snapshot;
        let is_untouched =
            |id| snapshot.segment(id).is_some_and(|it| snapshot.unrebuilt(it) == Unrebuilt::ALL);
        let are_many = selection.lost.len() > MOST_RANGES_PER_REASON;
        let (mut joined, single): (Vec<_>, Vec<_>) =
            selection.lost.iter().partition(|it| are_many && is_untouched(it.id));
        for meta in single {
            let is_over = snapshot.segment(meta.id).is_some_and(|it| snapshot.unrebuilt(it).all_were_tried());
            for_each_gap(selection, meta.id, &meta.sources, meta.time, |id, time| {
                self.add_gap(id, time, if is_over { UNREBUILT } else { LOST })
            });
        }
        joined.sort_by_key(|meta| meta.time.from);
        for group in joined.chunks(joined.len().div_ceil(GROUPS_OF_LOST).max(1)) {
            let time = group.iter().fold(TimeRange::EMPTY, |time, meta| time.hull(meta.time));
            // Sources are numbered as they are added.
            let newest = group.iter().filter_map(|meta| meta.sources.last()).max();
            for id in selection.sources.keys().take_while(|id| Some(*id) <= newest) {
                self.note(selection, *id, if selection.confined { TimeRange::ALL } else { time }, LOST);
            }
        }
    }

    /// What retention has taken from the query's range. Whoever is shown lines of all time sees where they end.
    pub fn retention_warnings(selection: &Selection, has_shown_lines: bool) -> Vec<String> {
        let time = selection.time;
        if has_shown_lines && time.from == Timestamp::MIN {
            return Vec::new();
        }
        let expired = selection.bounds().iter().copied().filter(|(_, bound)| time.from < *bound).collect();
        let once_expired = selection.unusual_sources().filter_map(|state| {
            let former = state.once_retained_from.filter(|it| time.from.max(state.searchable_from()) < *it);
            Some((state.source.id, former?))
        });
        let once_expired = once_expired.collect();
        let lists = [
            ("Lines that are past their retention were not searched", expired),
            ("Lines that had once expired came back only from the files that still existed", once_expired),
        ];
        lists.into_iter().filter_map(|(what, bounds)| warning(selection, what, bounds)).collect()
    }

    pub fn add(&mut self, selection: &Selection, unread: &Unread) {
        let of_segment = selection.snapshot.segment(unread.segment).map(|segment| &segment.meta.sources[..]);
        let sources = unread.source.as_ref().map(std::slice::from_ref).or(of_segment).unwrap_or_default();
        let reason = unread.cause.reason();
        for_each_gap(selection, unread.segment, sources, unread.time, |id, time| {
            self.add_gap(id, time, reason.clone())
        });
    }

    /// A limit stopped the answer at a line of this time. Gaps in what comes after it become part of what it left out.
    /// Gives those of them that the cursor must carry.
    pub fn cut_at(&mut self, selection: &Selection, last: Timestamp) -> Vec<(SourceId, TimeRange)> {
        let mut carried = Vec::from_iter(self.passing.iter().copied().filter(|(_, range)| range.to <= last));
        let named_now = BTreeSet::from_iter(carried.split_off(carried.len().min(MOST_CARRIED)));
        let mut older = Vec::new();
        for ((id, _), ranges) in &mut self.gaps {
            older.extend(
                ranges
                    .extract_if(.., |range| range.to <= last && !named_now.contains(&(*id, *range)))
                    .map(|range| (*id, range)),
            );
        }
        self.note_limit(selection, last);
        for (id, range) in older {
            let left_out = self.gaps.entry((id, GapReason::LIMIT)).or_default();
            *left_out = vec![left_out.iter().copied().fold(range, TimeRange::hull)];
        }
        carried
    }

    /// A limit left out lines or rows that may be as new as `last`.
    pub fn note_limit(&mut self, selection: &Selection, last: Timestamp) {
        let rest = TimeRange { from: Timestamp::MIN, to: TimeRange::at(last).to };
        let held = selection.segments.times_of_sources(rest);
        for (id, source) in selection.sources.iter() {
            let held = if selection.confined { Some(&TimeRange::ALL) } else { held.get(id) };
            // Lines that expire with their files may be all that is left.
            let asked = source.expired.filter(|_| !source.time.overlaps(rest)).unwrap_or(source.time);
            let time = held.map_or(TimeRange::EMPTY, |time| time.intersect(asked).intersect(rest));
            self.gaps.insert((*id, GapReason::LIMIT), if time.is_empty() { vec![] } else { vec![time] });
        }
    }

    pub fn note(&mut self, selection: &Selection, id: SourceId, time: TimeRange, reason: GapReason) {
        if let Some(source) = selection.sources.get(&id) {
            self.add_gap(id, time.intersect(source.time), reason);
        }
    }

    /// Some entries of a sweep were searched for nowhere.
    pub fn note_skipped(&mut self, selection: &Selection) {
        for (&id, source) in selection.sources.iter() {
            self.add_gap(id, source.time, GapReason::SKIPPED);
        }
    }

    pub fn list(self, selection: &Selection) -> Vec<Uncovered> {
        let mut list = Vec::new();
        for ((source, reason), mut ranges) in self.gaps {
            join_overlapping(&mut ranges);
            let source = selection.name(source);
            list.extend(ranges.into_iter().map(|time| reason.over(&source, time)));
        }
        list
    }

    fn add_gap(&mut self, source: SourceId, time: TimeRange, reason: GapReason) {
        if time.is_empty() {
            return;
        }
        let mut key = (source, reason);
        if self.gaps.len() >= MOST_REASONS && !self.gaps.contains_key(&key) {
            key.1 = key.1.in_brief();
        }
        let ranges = self.gaps.entry(key).or_default();
        ranges.push(time);
        if ranges.len() > 2 * MOST_RANGES_PER_REASON {
            join_overlapping(ranges);
            if ranges.len() > MOST_RANGES_PER_REASON {
                *ranges = ranges.chunks(2).map(|pair| pair[0].hull(pair[pair.len() - 1])).collect();
            }
        }
    }
}

/// What the query misses of each source if it cannot read these times of the segment.
fn for_each_gap(
    selection: &Selection,
    segment: SegmentId,
    sources: &[SourceId],
    time: TimeRange,
    mut take: impl FnMut(SourceId, TimeRange),
) {
    let snapshot = &selection.snapshot;
    let unrebuilt = snapshot.segment(segment).map_or(Unrebuilt::ALL, |it| snapshot.unrebuilt(it));
    // The times of a segment or a zone may be those of a source that the caller may not see.
    let is_secret = selection.confined && sources.iter().any(|id| !selection.sources.contains_key(id));
    for (id, source) in
        unrebuilt.sources_among(sources).filter_map(|id| Some((id, selection.sources.get(id)?)))
    {
        let gaps = unrebuilt.times(*id).map(|it| it.intersect(time).intersect(source.reach()));
        gaps.filter(|gap| !gap.is_empty())
            .for_each(|gap| take(*id, if is_secret { source.reach() } else { gap }));
    }
}

fn join_overlapping(ranges: &mut Vec<TimeRange>) {
    ranges.sort_unstable();
    ranges.dedup_by(|later, earlier| {
        let joins = later.from <= earlier.to;
        if joins {
            *earlier = earlier.hull(*later);
        }
        joins
    });
}
