//! Limits and timings. None of them can make an answer wrong.

use std::time::Duration;

pub const USUAL_PATIENCE: Duration = Duration::from_secs(30);

#[derive(Clone)]
pub struct Config {
    /// The most workers that one query uses at once.
    pub most_workers: usize,
    /// Store requests under way in each lane of hunts. Each takes a connection, and a new one a handshake.
    pub hunt_requests_per_core: usize,
    /// For the few slices of hunts that need a process.
    pub hunt_workers_per_core: usize,
    pub background_workers_per_core: usize,
    /// How long a worker is kept for another slice. Zero starts a process for each.
    pub worker_idle_for: Duration,
    /// A slice that makes no progress for this long is given up, and the answer is partial.
    pub patience: Duration,
    /// How many queries of each lane this node coordinates at once. The rest wait their turn.
    pub hunts_per_core: usize,
    pub large_hunts_per_core: usize,
    pub scans_at_once: usize,
    /// Beyond this a principal's queries are refused.
    pub waiting_per_principal: usize,
    /// For all the queries that this node coordinates.
    pub memory_bytes: usize,
    /// The most uncompressed logs that a query reads, unless it asks for more.
    pub scan_limit_bytes: u64,
    /// Of the store, after which a second look at files that await a new reading gives up.
    pub second_look_requests: u64,
    /// Seals cursors. All nodes must have the same.
    pub cursor_key: [u8; 32],
    /// Lines that wait to be put in order go to a temporary file beyond this.
    pub merge_memory_bytes: usize,
    /// For the pages that the node reads itself. The default holds the block tables of about two terabytes of logs.
    pub index_cache_bytes: u64,
    /// For filters of fresh segments, on each node that keeps them. A larger segment gets none.
    pub filter_bytes: u64,
    /// Fewer fresh segments are as cheap to probe as to ask about.
    pub filtered_segments_min: usize,
    // Off in the library's default, which has no store to read from; every node sets it. A first hunt over HTTPS
    // then took 135 ms and 81 ms of CPU, against 190 and 177 in workers. See journal/small-hunts.md.
    /// Without it every slice goes to a worker, and no hunt is remembered.
    pub own_reads: Option<OwnReads>,
    /// Without them, no query can name one.
    pub lists: Option<spoor_lists::Lists>,
}

/// What a node needs to do hunts' slices itself, and to check the log files of a repeated hunt.
#[derive(Clone)]
pub struct OwnReads {
    pub opener: crate::Opener,
    /// Runtimes of one thread each. Slices keep them busy, so none should be the one that sends heartbeats.
    /// They are for the quick and the large lane, and have their niceness.
    pub threads: [Vec<tokio::runtime::Handle>; 2],
}

impl Default for Config {
    fn default() -> Self {
        Self {
            most_workers: 5_000,
            hunt_workers_per_core: 32,
            hunt_requests_per_core: 128,
            background_workers_per_core: 4,
            worker_idle_for: Duration::from_secs(30),
            patience: USUAL_PATIENCE,
            hunts_per_core: 48,
            large_hunts_per_core: 2,
            scans_at_once: 16,
            waiting_per_principal: 256,
            memory_bytes: 1 << 30,
            scan_limit_bytes: 1_000_000_000_000,
            second_look_requests: 4_096,
            cursor_key: [0; 32],
            merge_memory_bytes: 128 << 20,
            index_cache_bytes: 128 << 20,
            filter_bytes: 128 << 20,
            filtered_segments_min: 4,
            own_reads: None,
            lists: None,
        }
    }
}
