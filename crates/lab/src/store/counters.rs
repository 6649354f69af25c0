//! Requests and bytes, by area and kind.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};

use super::request::{Kind, Target};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    pub requests: u64,
    /// Requests that were made to fail.
    pub faults: u64,
    /// Those that were over a rate limit, or whose shard could not be reached.
    pub throttled: u64,
    /// Those that were the first on their connection.
    pub connections: u64,
    pub bytes_in: u64,
    pub bytes_out: u64,
    /// Reads of objects in a cold storage class.
    #[serde(default)]
    pub cold_requests: u64,
    #[serde(default)]
    pub cold_bytes: u64,
    /// How much later than planned the replies began, in all. It shows when the store itself is being measured.
    pub late_micros: u64,
}

impl Tally {
    /// The timer's rounding alone makes it about one.
    pub fn mean_late_ms(&self) -> f64 {
        self.late_micros as f64 / 1e3 / self.requests as f64
    }

    fn combine(self, other: Tally, operation: fn(u64, u64) -> u64) -> Tally {
        Tally {
            requests: operation(self.requests, other.requests),
            faults: operation(self.faults, other.faults),
            throttled: operation(self.throttled, other.throttled),
            connections: operation(self.connections, other.connections),
            bytes_in: operation(self.bytes_in, other.bytes_in),
            bytes_out: operation(self.bytes_out, other.bytes_out),
            cold_requests: operation(self.cold_requests, other.cold_requests),
            cold_bytes: operation(self.cold_bytes, other.cold_bytes),
            late_micros: operation(self.late_micros, other.late_micros),
        }
    }
}

/// Tallies by area (a bucket and its first folder, such as `logs/sysmon`) and kind of request.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Stats(pub BTreeMap<String, BTreeMap<Kind, Tally>>);

impl Stats {
    /// The total of these kinds over the areas that start with `prefix`.
    pub fn sum(&self, prefix: &str, kinds: &[Kind]) -> Tally {
        let areas = self.0.iter().filter(|(area, _)| area.starts_with(prefix));
        let tallies = areas.flat_map(|(_, tallies)| kinds.iter().filter_map(|kind| tallies.get(kind)));
        tallies.fold(Tally::default(), |sum, &tally| sum.combine(tally, u64::saturating_add))
    }

    pub fn since(self, earlier: &Stats) -> Stats {
        self.combine(earlier, u64::saturating_sub)
    }

    pub(super) fn combine(mut self, other: &Stats, operation: fn(u64, u64) -> u64) -> Stats {
        for (area, tallies) in &other.0 {
            for (&kind, &tally) in tallies {
                let own = self.0.entry(area.clone()).or_default().entry(kind).or_default();
                *own = own.combine(tally, operation);
            }
        }
        self
    }
}

pub type SharedTally = Arc<Mutex<Tally>>;

#[derive(Default)]
pub struct Counters(RwLock<HashMap<String, [SharedTally; Kind::ALL.len()]>>);

impl Counters {
    pub fn tally(&self, target: &Target) -> SharedTally {
        let kind = target.kind as usize;
        let known = self.0.read().get(target.area()).map(|tallies| tallies[kind].clone());
        known.unwrap_or_else(|| self.0.write().entry(target.area().into()).or_default()[kind].clone())
    }

    pub fn stats(&self) -> Stats {
        let by_kind = |tallies: &[SharedTally]| {
            let all = Kind::ALL.into_iter().zip(tallies.iter().map(|tally| *tally.lock()));
            all.filter(|(_, tally)| tally.requests > 0).collect()
        };
        Stats(self.0.read().iter().map(|(area, tallies)| (area.clone(), by_kind(tallies))).collect())
    }
}
