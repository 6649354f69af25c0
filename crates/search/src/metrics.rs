//! What a node's `/metrics` shows of search.

use std::sync::atomic::AtomicU64;

use parking_lot::Mutex;

use crate::Stats;

/// Totals are since the node started.
#[derive(Clone, Copy, Debug, Default)]
pub struct Metrics {
    pub queries: QueryTotals,
    pub filters: FilterTotals,
    pub workers_started: u64,
    pub worker_crashes: u64,
    /// For being stuck, or not answering a cancellation.
    pub workers_killed: u64,
    pub queries_running: usize,
    pub queries_waiting: usize,
    pub memory_held_bytes: usize,
    pub workers_busy: usize,
    pub workers_idle: usize,
    pub slices_waiting: usize,
    /// Nodes that failed this one lately.
    pub nodes_avoided: usize,
}

/// Of the queries that this node coordinated.
#[derive(Clone, Copy, Debug, Default)]
pub struct QueryTotals {
    /// Includes those that only their own limit cut.
    pub complete: u64,
    pub partial: u64,
    pub failed: u64,
    pub cancelled: u64,
    pub refused: u64,
    pub spent: Stats,
}

/// Of the filters of fresh segments that this node keeps.
#[derive(Clone, Copy, Debug, Default)]
pub struct FilterTotals {
    pub memory_bytes: u64,
    pub probes_saved: u64,
    /// For building them.
    pub store_requests: u64,
    pub read_bytes: u64,
}

#[derive(Default)]
pub struct Counters {
    pub queries: Mutex<QueryTotals>,
    pub workers_started: AtomicU64,
    pub worker_crashes: AtomicU64,
    pub workers_killed: AtomicU64,
}
