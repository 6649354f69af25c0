//! What the snapshot says of a damaged segment beyond its mark: whether it is given up, and how far its rebuild has come.
//!
//! A rebuild can take weeks and a segment can span all time, so answers must become complete before the segment goes.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use spoor_model::{SegmentId, SegmentMeta, SourceId, TimeRange, Timestamp};

use super::command::RegisterUpdate;
use super::snapshot::{Segment, Snapshot};
use crate::codec;

/// Bounds the lines of a damaged segment that no other segment has yet.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unrebuilt {
    /// The files that are still to be tried have no line from this time on.
    pub before: Timestamp,
    /// The times of the files that were tried, and could not be read.
    pub unreadable: BTreeMap<SourceId, TimeRange>,
    /// The same in several ranges, for some of those sources. Nodes of format 4 pass over this.
    pub in_detail: BTreeMap<SourceId, Vec<TimeRange>>,
}

impl Unrebuilt {
    pub const ALL: Self =
        Self { before: Timestamp::MAX, unreadable: BTreeMap::new(), in_detail: BTreeMap::new() };
    pub const NOTHING: Self =
        Self { before: Timestamp::MIN, unreadable: BTreeMap::new(), in_detail: BTreeMap::new() };
    pub const REGISTERS: &str = "unrebuilt/";

    pub fn times(&self, source: SourceId) -> impl Iterator<Item = TimeRange> {
        let untried = TimeRange { from: Timestamp::MIN, to: self.before };
        let hull = self.unreadable.get(&source).map(std::slice::from_ref);
        let unreadable = self.in_detail.get(&source).map(Vec::as_slice).or(hull).unwrap_or_default();
        [untried].into_iter().chain(unreadable.iter().copied())
    }

    /// Those of the sorted sources that have any times left. It does not walk thousands of them to find a few.
    pub fn sources_among<'a>(&'a self, sources: &'a [SourceId]) -> impl Iterator<Item = &'a SourceId> {
        let (all, few) =
            if self.all_were_tried() { (&[][..], Some(&self.unreadable)) } else { (sources, None) };
        let few = few.into_iter().flat_map(BTreeMap::keys).filter(|id| sources.binary_search(id).is_ok());
        all.iter().chain(few)
    }

    pub fn all_were_tried(&self) -> bool {
        self.before == Timestamp::MIN
    }

    pub fn register_name(segment: SegmentId) -> String {
        format!("{}{segment}", Self::REGISTERS)
    }

    pub fn update(&self, snapshot: &Snapshot, segment: SegmentId) -> RegisterUpdate {
        let name = Self::register_name(segment);
        let expected = snapshot.register(&name).map(|register| register.version);
        RegisterUpdate::set(name, expected, codec::encode(self))
    }
}

impl Snapshot {
    /// All of a sound segment counts as not rebuilt.
    pub fn unrebuilt(&self, segment: &Segment) -> Unrebuilt {
        let known =
            segment.damaged.as_ref().and_then(|_| self.register(&Unrebuilt::register_name(segment.meta.id)));
        // A cursor's snapshot has today's registers, but not the segments that have been rebuilt since.
        let known = known.filter(|register| register.version <= self.seq);
        known.and_then(|register| codec::decode_grown(&register.value).ok()).unwrap_or(Unrebuilt::ALL)
    }
}

impl Segment {
    pub(super) const LOST: &str = "it is lost";

    /// It has no objects any more, and only stands for its lines until their files have been indexed again. Nothing can
    /// be read from it, so it needs no list of hidden files, which for a whole index would not fit in memory.
    pub fn is_lost(&self) -> bool {
        self.damaged.is_some() && self.meta.objects.is_empty()
    }

    pub(super) fn meta_once_lost(&self) -> SegmentMeta {
        SegmentMeta { objects: Vec::new(), index_bytes: 0, ..SegmentMeta::clone(&self.meta) }
    }
}
