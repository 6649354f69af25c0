//! The pieces that wait for a worker, and those that are with one.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};

use crate::piece::{Load, Piece};
use crate::position::Position;
use crate::protocol::{Lane, Task};
use crate::schedule::hedging::SliceId;

/// Gives the newest piece first, or if the answer has no order, the one that came first.
pub struct Queue {
    ordered: bool,
    pieces: BTreeMap<(Option<Position>, Reverse<u64>), Piece>,
    arrivals: u64,
    pub load: Load,
}

impl Queue {
    pub fn new(ordered: bool) -> Self {
        Self { ordered, pieces: BTreeMap::new(), arrivals: 0, load: Load::default() }
    }

    pub fn push(&mut self, piece: Piece) {
        self.arrivals += 1;
        self.load = self.load + piece.load();
        self.pieces.insert((self.ordered.then(|| piece.bound()), Reverse(self.arrivals)), piece);
    }

    /// The next piece's bound.
    pub fn bound(&self) -> Option<&Position> {
        self.pieces.last_key_value()?.0.0.as_ref()
    }

    pub fn peek(&self) -> Option<&Piece> {
        self.pieces.values().next_back()
    }

    pub fn pop(&mut self) -> Option<Piece> {
        let (_, piece) = self.pieces.pop_last()?;
        self.load = self.load - piece.load();
        Some(piece)
    }

    pub fn drop_below(&mut self, floor: &Position) {
        while let Some(oldest) =
            self.pieces.first_entry().filter(|oldest| oldest.key().0.as_ref() < Some(floor))
        {
            self.load = self.load - oldest.remove().load();
        }
    }

    pub fn retain(&mut self, keep: impl Fn(&Piece) -> bool) {
        self.pieces.retain(|_, piece| keep(piece));
        self.load = self.pieces.values().fold(Load::default(), |load, piece| load + piece.load());
    }

    pub fn len(&self) -> usize {
        self.pieces.len()
    }
}

/// The slices under way.
#[derive(Default)]
pub struct Flights(HashMap<SliceId, Flight>);

pub struct Flight {
    bound: Option<Position>,
    /// None for a hunt's routers, which are a request each on the coordinator's own node.
    workers: usize,
    output_bytes: usize,
    most_scanned_bytes: u64,
    load: Load,
}

/// What the slices under way take up.
#[derive(Clone, Copy, Default)]
pub struct Occupancy {
    pub slices: usize,
    pub workers: usize,
    /// Workers reached without a relay.
    pub direct: usize,
    /// The most that they may send back.
    pub output_bytes: usize,
    pub most_scanned_bytes: u64,
    pub load: Load,
}

impl Flight {
    pub fn new(task: &Task, ordered: bool) -> Self {
        let asks_routers =
            task.terms.lane == Lane::Quick && task.pieces.iter().all(|it| it.load().routers > 0);
        Self {
            bound: task.pieces.iter().filter(|_| ordered).map(Piece::bound).max(),
            workers: if asks_routers { 0 } else { task.workers },
            output_bytes: task.output_bytes,
            most_scanned_bytes: task
                .pieces
                .iter()
                .map(|it| it.most_scanned_bytes(!task.terms.is_near_scan_limit))
                .sum(),
            load: task.pieces.iter().fold(Load::default(), |load, piece| load + piece.load()),
        }
    }
}

impl Flights {
    pub fn insert(&mut self, id: SliceId, flight: Flight) {
        self.0.insert(id, flight);
    }

    pub fn remove(&mut self, id: SliceId) {
        self.0.remove(&id);
    }

    pub fn bound(&self) -> Option<&Position> {
        self.0.values().filter_map(|flight| flight.bound.as_ref()).max()
    }

    pub fn occupancy(&self) -> Occupancy {
        self.0.values().fold(Occupancy::default(), |sum, flight| Occupancy {
            slices: sum.slices + usize::from(flight.workers > 0),
            workers: sum.workers + flight.workers,
            direct: sum.direct + usize::from(flight.workers == 1),
            output_bytes: sum.output_bytes + flight.output_bytes,
            most_scanned_bytes: sum.most_scanned_bytes + flight.most_scanned_bytes,
            load: sum.load + flight.load,
        })
    }
}
