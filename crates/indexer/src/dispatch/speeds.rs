//! Which nodes have lately been slower than the others, as policy with no I/O.
//!
//! A node whose host or whose other work takes half of its cores misses no deadline, and is often the least loaded, since it
//! is asked for less. But it makes a large file late. journal/slowest-alerts.md

use std::collections::HashMap;
use std::time::Duration;

use spoor_net::NodeAddress;
use tokio::time::Instant;

/// A node that gets no work for being slow is tried again after about so long.
const MEMORY_SECONDS: f64 = 20.0;
/// Each node starts with so much work done at the cluster's speed, so that one slow batch means little.
const PRESUMED_SECONDS: f64 = 3.0;
/// Equal nodes differ by so much, through the kinds of logs that they happen to get.
const NOISE: f64 = 1.25;

/// Seconds, exponentially weighted.
#[derive(Clone, Copy, Default)]
struct Record {
    took: f64,
    expected: f64,
}

#[derive(Default)]
pub(super) struct Speeds {
    nodes: HashMap<NodeAddress, Record>,
    as_of: Option<Instant>,
}

impl Speeds {
    pub fn note(&mut self, node: &NodeAddress, took: Duration, expected: Duration) {
        let record = self.nodes.entry(node.clone()).or_default();
        record.took += took.as_secs_f64();
        record.expected += expected.as_secs_f64();
    }

    pub fn forget(&mut self, is_alive: impl Fn(&NodeAddress) -> bool, now: Instant) {
        let passed = self.as_of.replace(now).map_or(Duration::ZERO, |then| now - then);
        let kept = (-passed.as_secs_f64() / MEMORY_SECONDS).exp();
        self.nodes.retain(|node, record| {
            *record = Record { took: record.took * kept, expected: record.expected * kept };
            is_alive(node) && record.expected > f64::EPSILON
        });
    }

    /// How many times as long as expected the cluster's leases have lately taken. It is no number before the first.
    pub fn usual(&self) -> f64 {
        let sum = |of: fn(&Record) -> f64| self.nodes.values().map(of).sum::<f64>();
        sum(|it| it.took) / sum(|it| it.expected)
    }

    /// Each with how many times as long as the others it takes.
    pub fn slow_nodes(&self) -> impl Iterator<Item = (&NodeAddress, f64)> {
        let usual = self.usual();
        let slowness =
            move |it: &Record| (it.took / usual + PRESUMED_SECONDS) / (it.expected + PRESUMED_SECONDS);
        self.nodes.iter().map(move |(node, record)| (node, slowness(record))).filter(|(_, it)| *it > NOISE)
    }
}
