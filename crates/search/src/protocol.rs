//! The messages between a parent and a node, and between a node and its workers.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use spoor_model::{FileId, SegmentId, SegmentMeta, Timestamp};
use spoor_store::Reading;
use xxhash_rust::xxh3::xxh3_64;

use crate::Stats;
use crate::large_jobs::LargeJob;
use crate::piece::{LOOKUP_WEIGHT, Piece};

/// Each lane has its own turns, slots and priority, so no query waits for one of a later lane. A query moves
/// on to a later lane when its work outgrows its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Lane {
    /// Hunts of a few hundred lookups or lines. They stay on their own node while it has room.
    Quick,
    Large,
    /// Scans, which run in worker processes on what the cores have left.
    Background,
    /// Long sweeps that the index narrows, from format 7 on. They run in worker processes too, but have a share of a
    /// full core, and never wait behind a scan that has none. They stay here however much they find.
    Sweep,
}

impl Lane {
    pub const ALL: [Self; 4] = [Self::Quick, Self::Large, Self::Background, Self::Sweep];

    /// Its slices run in processes, and give way to hunts.
    pub fn is_bulk(self) -> bool {
        self >= Self::Background
    }

    /// For a query whose pieces have weighed so much in all.
    pub fn for_weight(weight: u64) -> Self {
        Self::ALL[usize::from(weight > MOST_QUICK_WEIGHT) + usize::from(weight > MOST_LARGE_WEIGHT)]
    }

    /// Fresh files are indexed at 5. A core runs four workers of a bulk lane, which together must weigh less than that.
    pub fn niceness(self) -> i32 {
        [0, 2, 15, 12][self as usize]
    }
}

pub const MOST_QUICK_WEIGHT: u64 = 320 * LOOKUP_WEIGHT;
/// Twice the largest hunt that is promised a quick answer. What goes on after this is a scan in all but name.
const MOST_LARGE_WEIGHT: u64 = 20 << 30;

/// What all slices of a query share.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Terms {
    /// An encoded `Job`, which only workers need to read. It is left out between nodes if it is large.
    pub job: Bytes,
    pub large_job: Option<LargeJob>,
    /// What a worker takes to make the job ready, if that is far more than usual.
    pub compiled_bytes: usize,
    pub principal: Arc<str>,
    pub lane: Lane,
    pub hedging: bool,
    /// In a query that asks for a number of workers: names the slices that start together. Each of them gets
    /// a process of its own, however small it is and however soon another is done, while its node has slots.
    pub wave: Option<u64>,
    /// A probe leaves older blocks unread, since lookups that have yet to start may find newer ones.
    pub read_down_to: Option<Timestamp>,
    /// Blocks that a piece finds are handed back unread, for the coordinator to weigh against the scan limit.
    pub is_near_scan_limit: bool,
    /// The job's list of sources, if it only names that. Between nodes it goes as a large job does.
    #[serde(skip)]
    pub sources: Option<Bytes>,
}

impl Terms {
    /// The same for all slices of a query, and for equal queries.
    pub fn query(&self) -> u64 {
        xxh3_64(&self.job)
    }
}

/// One slice. An attempt at it gives a whole outcome or nothing.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Task {
    pub terms: Terms,
    pub pieces: Vec<Piece>,
    /// Those that the pieces need.
    pub segments: BTreeMap<SegmentId, SegmentView>,
    /// More than one makes the receiving node a relay.
    pub workers: usize,
    /// Once the outcome is this large, the remaining pieces are handed back undone.
    pub output_bytes: usize,
}

/// A segment as the query's snapshot has it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SegmentView {
    pub meta: Arc<SegmentMeta>,
    pub hidden: Vec<FileId>,
}

impl Task {
    /// For a worker process, which can fetch nothing.
    pub fn with_sources_in_job(mut self) -> Self {
        if let Some(sources) = self.terms.sources.take() {
            self.terms.job = [&self.terms.job[..], &sources].concat().into();
        }
        self
    }

    pub fn new(
        terms: Terms,
        pieces: Vec<Piece>,
        view_of: impl Fn(SegmentId) -> Option<SegmentView>,
        workers: usize,
        output_bytes: usize,
    ) -> Self {
        let workers = workers.min(pieces.len()).max(1);
        let ids: BTreeSet<_> = pieces.iter().filter(|it| it.needs_segment()).map(|it| it.segment).collect();
        let segments = ids.into_iter().filter_map(|id| Some((id, view_of(id)?))).collect();
        Self { terms, pieces, segments, workers, output_bytes }
    }

    /// The memory that its worker may take, if that is far more than usual.
    pub fn appetite(&self) -> usize {
        self.terms.compiled_bytes + self.pieces.iter().map(Piece::appetite).max().unwrap_or(0)
    }

    pub fn weight(&self) -> u64 {
        self.pieces.iter().map(|piece| piece.weight).sum()
    }
}

/// From a node to its parent. `spent` is the attempt's total so far.
#[derive(Debug, Serialize, Deserialize)]
pub enum Reply {
    Pulse { spent: Stats, progressed: bool },
    Done { outcome: Bytes, spent: Stats, workers: Vec<u64> },
    Crashed,
    Refused(String),
}

/// From a node to a worker.
#[derive(Debug, Serialize, Deserialize)]
pub enum Order {
    /// With the bytes that it may have under way, if they are limited.
    Run(Box<Task>, Option<u64>),
    /// Changes that limit. It is not answered, and means nothing once the slice is done.
    Resize(u64),
    /// Always answered by `Cancelled`, even if the slice was already done.
    Cancel,
}

/// How often a worker with a slice shows that it is alive.
pub const BEAT: Duration = Duration::from_millis(30);

/// From a worker to its node.
#[derive(Debug, Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "each is sent at once, and none is kept")]
pub enum Report {
    Spent { spent: Stats, progressed: bool, readings: Vec<Reading>, outcome: Option<Bytes> },
    Beat,
    Cancelled,
}

/// What a running attempt's next pulse will say.
#[derive(Clone, Default)]
pub struct Vitals(Arc<Mutex<Signs>>);

#[derive(Default)]
struct Signs {
    spent: Stats,
    progressed: bool,
    queued: bool,
}

impl Vitals {
    pub fn report(&self, spent: Stats, progressed: bool) {
        self.0.lock().spent = spent;
        self.note_progress(progressed);
    }

    pub fn note_progress(&self, progressed: bool) {
        self.0.lock().progressed |= progressed;
    }

    /// Waiting for a turn counts as progress: the queue is fair, so the turn will come.
    pub fn set_queued(&self, queued: bool) {
        self.0.lock().queued = queued;
    }

    pub fn pulse(&self) -> Reply {
        let mut signs = self.0.lock();
        Reply::Pulse { spent: signs.spent, progressed: std::mem::take(&mut signs.progressed) || signs.queued }
    }
}
