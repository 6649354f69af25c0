//! The messages between a parent and a node, and between a node and its workers.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use spoor_store::Reading;

use crate::Stats;
use crate::job_cache::JobDigest;
use crate::piece::Piece;

/// Each lane has its own workers and queue, so a hunt never waits for a scan.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Lane {
    Hunt,
    /// Runs at low priority.
    Background,
}

/// What all slices of a query share.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Terms {
    /// An encoded `Job`, which only workers need to read.
    pub job: Bytes,
    /// Of a large job, which is first left out in the hope that the node has it.
    pub job_digest: Option<JobDigest>,
    pub principal: Arc<str>,
    pub lane: Lane,
    pub hedging: bool,
    /// In a query that asks for a number of workers: names the slices that start together. Each of them gets
    /// a process of its own, however small it is and however soon another is done.
    pub wave: Option<u64>,
}

/// One slice. An attempt at it gives a whole outcome or nothing.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Task {
    pub terms: Terms,
    #[serde(with = "sharing_segments")]
    pub pieces: Vec<Piece>,
    /// More than one makes the receiving node a relay.
    pub workers: usize,
    /// Once the outcome is this large, the remaining pieces are handed back undone.
    pub output_bytes: usize,
}

impl Task {
    pub fn new(terms: Terms, pieces: Vec<Piece>, workers: usize, output_bytes: usize) -> Self {
        let workers = workers.min(pieces.len()).max(1);
        Self { terms, pieces, workers, output_bytes }
    }

    pub fn without_large_job(&self) -> Option<Self> {
        self.terms
            .job_digest
            .map(|_| Self { terms: Terms { job: Bytes::new(), ..self.terms.clone() }, ..self.clone() })
    }

    pub fn weight(&self) -> u64 {
        self.pieces.iter().map(|piece| piece.weight).sum()
    }
}

/// A large segment's record is kilobytes, and a slice may hold a hundred of its pieces. Only the first carries it.
mod sharing_segments {
    use std::collections::{HashMap, HashSet};

    use serde::{Deserialize, Deserializer, Serializer};

    use crate::piece::Piece;

    pub fn serialize<S: Serializer>(pieces: &[Piece], serializer: S) -> Result<S::Ok, S::Error> {
        let mut sent = HashSet::new();
        serializer.collect_seq(pieces.iter().cloned().map(|mut piece| {
            if let Some(view) = piece.view_mut() {
                view.meta.take_if(|meta| !sent.insert(meta.id));
            }
            piece
        }))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<Piece>, D::Error> {
        let (mut pieces, mut received) = (Vec::<Piece>::deserialize(deserializer)?, HashMap::new());
        for piece in &mut pieces {
            let segment = piece.segment;
            match piece.view_mut().map(|view| &mut view.meta) {
                Some(Some(meta)) => _ = received.insert(segment, meta.clone()),
                Some(meta) => *meta = received.get(&segment).cloned(),
                None => {}
            }
        }
        Ok(pieces)
    }
}

/// What a node does with a hunt's slice that it cannot start at once. Parents know nothing of each other's
/// slices, so this is how they find the nodes that have room.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum IfFull {
    TurnAway,
    Queue,
}

/// From a node to its parent. `spent` is the attempt's total so far.
#[derive(Debug, Serialize, Deserialize)]
pub enum Reply {
    Pulse {
        spent: Stats,
        progressed: bool,
    },
    Done {
        outcome: Bytes,
        spent: Stats,
        workers: Vec<u64>,
    },
    Crashed,
    /// With the length of its queue. See [`IfFull`].
    Full {
        waiting: usize,
    },
    /// The job was left out, and the node does not have it.
    JobUnknown,
    Refused(String),
}

/// From a node to a worker.
#[derive(Debug, Serialize, Deserialize)]
pub enum Order {
    /// With the bytes that it may have under way, if they are limited.
    Run(Task, Option<u64>),
    /// Changes that limit. It is not answered, and means nothing once the slice is done.
    Resize(u64),
    /// Always answered by `Cancelled`, even if the slice was already done.
    Cancel,
}

/// How often a worker with a slice shows that it is alive.
pub const BEAT: Duration = Duration::from_millis(30);

/// From a worker to its node.
#[derive(Debug, Serialize, Deserialize)]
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
