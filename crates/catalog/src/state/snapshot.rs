//! The part of the catalog that every node holds in memory, as of one commit.

use std::ops::Bound;
use std::sync::Arc;

use bytes::Bytes;
use rpds::RedBlackTreeMapSync as Map;
use serde::{Deserialize, Serialize};
use spoor_model::{FileId, ObjectId, ObjectKind, SegmentId, SegmentMeta, Seq, SourceId, Timestamp};

use super::roster::{Roster, SourcesStamp};
use super::segment_changes::SegmentChanges;
use super::source_index::{LazySourceIndex, SourceIndex};
use super::{SourceState, SourceTotals};

/// Immutable. Successive snapshots share all that did not change, so they are cheap to derive and keep.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Snapshot {
    pub(super) seq: Seq,
    pub(super) sources: Map<SourceId, SourceState>,
    #[serde(skip)]
    pub(super) source_index: LazySourceIndex,
    pub(super) sources_added: u32,
    pub(super) segments: Map<SegmentId, Segment>,
    /// By the commit that retired them.
    pub(super) retired: Map<Seq, Vec<Retired>>,
    pub(super) registers: Map<String, Register>,
    pub(super) alert_batches: AlertPosition,
    pub(super) alerts: u64,
    pub(super) upload_fence: Seq,
    pub(super) forgotten_through: Seq,
    #[serde(skip)]
    pub(super) segment_changes: SegmentChanges,
    #[serde(skip)]
    pub(super) roster: Roster,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Segment {
    pub meta: Arc<SegmentMeta>,
    /// Files whose blocks must be skipped, in the order they were hidden. Some may have no block here.
    pub hidden: Vec<FileId>,
    /// What a reader found wrong with it. It is still searched, since most of it may be sound.
    pub damaged: Option<String>,
    /// The commit that made it live.
    pub added: Seq,
    /// When that was, by the leader's clock.
    pub added_at: Timestamp,
    /// The commit that hid each of `hidden`.
    pub(super) hidden_since: Vec<Seq>,
}

/// Objects that only snapshots before `seq` name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retired {
    pub seq: Seq,
    /// Nothing may go by the leader's clock, but checkpoints store fields by position.
    pub(super) at: Timestamp,
    pub kind: ObjectKind,
    pub objects: Vec<ObjectId>,
    /// The segment as it last was, unless these are blobs.
    pub segment: Option<Segment>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Register {
    /// The commit that last set it.
    pub version: Seq,
    pub value: Bytes,
    pub blobs: Vec<ObjectId>,
}

impl Snapshot {
    pub(crate) fn sources_added(&self) -> u32 {
        self.sources_added
    }

    pub fn seq(&self) -> Seq {
        self.seq
    }

    /// In order of ID.
    pub fn sources(&self) -> impl Iterator<Item = &SourceState> {
        self.sources.values()
    }

    pub fn sources_stamp(&self) -> &SourcesStamp {
        &self.roster.stamp
    }

    /// All that may owe an answer a gap or a warning, other than for their retention. In order of ID.
    pub fn unusual_sources(&self) -> impl Iterator<Item = &SourceState> + Clone {
        let find = || {
            let is_unusual = |it: &&SourceState| !it.is_usual() || !self.unbackfilled(&it.source).is_empty();
            Vec::from_iter(self.sources().filter(is_unusual).map(|it| it.source.id))
        };
        let known = self.roster.unusual.get_or_init(find);
        debug_assert!(find().iter().all(|id| known.binary_search(id).is_ok()), "a change went unnoted");
        known.iter().filter_map(|id| self.source(*id))
    }

    pub(super) fn put_source(&mut self, state: SourceState) {
        let is_in_place = |old: &SourceState| {
            (&old.source.url, &old.source.name) == (&state.source.url, &state.source.name)
        };
        let old = self.sources.get(&state.source.id);
        if !old.is_some_and(is_in_place) {
            self.source_index.replace(old.map(|old| &old.source), Some(&state.source));
        }
        self.roster.note_source(old, Some(&state));
        self.sources.insert_mut(state.source.id, state);
    }

    pub(super) fn put_totals(&mut self, id: SourceId, totals: SourceTotals) -> Option<()> {
        self.put_source(SourceState { totals, ..self.source(id)?.clone() });
        Some(())
    }

    pub(super) fn put_register(&mut self, name: String, register: Register) {
        self.roster.note_register(&name);
        self.registers.insert_mut(name, register);
    }

    pub(super) fn drop_register(&mut self, name: &str) {
        self.roster.note_register(name);
        self.registers.remove_mut(name);
    }

    pub(super) fn remove_source(&mut self, id: SourceId) {
        self.source_index.replace(self.sources.get(&id).map(|old| &old.source), None);
        self.roster.note_source(self.sources.get(&id), None);
        self.sources.remove_mut(&id);
    }

    pub(super) fn source_index(&self) -> &SourceIndex {
        self.source_index.of(self.sources().map(|state| &state.source))
    }

    /// Those whose URL is this one, or that of a folder above it.
    pub fn sources_at_or_above<'a>(&'a self, url: &str) -> impl Iterator<Item = &'a SourceState> {
        self.source_index().at_or_above(url).filter_map(|source| self.source(source.id))
    }

    pub fn sources_below<'a>(&'a self, url: &str) -> impl Iterator<Item = &'a SourceState> {
        self.source_index().below(url).filter_map(|source| self.source(source.id))
    }

    /// In order of ID.
    pub fn sources_added_since(&self, earlier: &Self) -> impl Iterator<Item = &SourceState> + use<'_> {
        self.sources.range(SourceId(earlier.sources_added + 1)..).map(|(_, state)| state)
    }

    pub fn source_count(&self) -> usize {
        self.sources.size()
    }

    pub fn source(&self, id: SourceId) -> Option<&SourceState> {
        self.sources.get(&id)
    }

    /// For a reader who may know only of these. Segments and registers are shared between sources, and stay.
    pub fn with_sources(&self, is_kept: impl Fn(&spoor_model::Source) -> bool) -> Self {
        self.without_sources(
            self.sources().map(|state| &state.source).filter(|it| !is_kept(it)).map(|it| it.id),
        )
    }

    pub fn without_sources(&self, hidden: impl IntoIterator<Item = SourceId>) -> Self {
        // Or the view might build them from its own sources, for all who share them.
        _ = (self.source_index(), self.unusual_sources());
        let mut kept = self.clone();
        kept.roster.note_view();
        hidden.into_iter().for_each(|id| _ = kept.sources.remove_mut(&id));
        kept
    }

    pub fn source_named(&self, name: &str) -> Option<&SourceState> {
        self.source(self.source_index().named(name)?)
    }

    /// The live segments, in order of ID.
    pub fn segments(&self) -> impl Iterator<Item = &Segment> {
        self.segments.values()
    }

    pub fn segment(&self, id: SegmentId) -> Option<&Segment> {
        self.segments.get(&id)
    }

    pub fn segment_count(&self) -> usize {
        self.segments.size()
    }

    /// Every segment that differs between two snapshots of one catalog, and perhaps others. `None` if they are far apart,
    /// or one was rewound or has just been loaded.
    pub fn segments_changed(&self, other: &Self) -> Option<Vec<SegmentId>> {
        Some(self.segment_changes.after(other.seq)?.chain(other.segment_changes.after(self.seq)?).collect())
    }

    /// What is retired but not yet forgotten, oldest first.
    pub fn retired(&self) -> impl Iterator<Item = &Retired> {
        self.retired.values().flatten()
    }

    pub fn register(&self, name: &str) -> Option<&Register> {
        self.registers.get(name)
    }

    /// The registers whose names start with `prefix`, in order of name.
    pub fn registers<'a>(&'a self, prefix: &'a str) -> impl Iterator<Item = (&'a str, &'a Register)> {
        self.registers
            .range::<str, _>((Bound::Included(prefix), Bound::Unbounded))
            .map(|(name, register)| (name.as_str(), register))
            .take_while(move |(name, _)| name.starts_with(prefix))
    }

    /// The position of the newest alert batch.
    pub fn alert_position(&self) -> AlertPosition {
        self.alert_batches
    }

    /// How many alerts all batches hold.
    pub fn alert_count(&self) -> u64 {
        self.alerts
    }

    /// No commit can bring an object born before this.
    pub fn upload_fence(&self) -> Seq {
        self.upload_fence
    }

    /// Snapshots before this may name objects that have been deleted.
    pub fn forgotten_through(&self) -> Seq {
        self.forgotten_through
    }

    /// The segments and hidden files as they were at `seq`, with everything else as it is now.
    pub(crate) fn rewind(&self, seq: Seq) -> Option<Self> {
        if !(self.forgotten_through..=self.seq).contains(&seq) {
            return None;
        }
        let retired_since = self.retired().filter(|retired| retired.seq > seq);
        let segments = self
            .segments()
            .chain(retired_since.filter_map(|retired| retired.segment.as_ref()))
            .filter(|segment| segment.added <= seq)
            .map(|segment| (segment.meta.id, segment.as_of(seq)))
            .collect();
        let mut rewound = Self { seq, segments, segment_changes: SegmentChanges::default(), ..self.clone() };
        rewound.roster.forget_unusual();
        Some(rewound)
    }
}

impl Segment {
    /// Beyond this many in a snapshot, about 16 MB, segments are rewritten only to shorten their lists.
    pub const HIDDEN_FILES_IN_ALL: usize = 1 << 20;

    fn as_of(&self, seq: Seq) -> Self {
        let hidden = self.hidden_since.partition_point(|&since| since <= seq);
        let mut segment = self.clone();
        segment.hidden.truncate(hidden);
        segment.hidden_since.truncate(hidden);
        segment
    }
}

/// Counts alert batches in commit order, from 1 and without gaps. 0 stands before the first.
pub type AlertPosition = u64;
