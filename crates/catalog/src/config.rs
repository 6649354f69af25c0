//! Timings and sizes. No timing bears on safety.

use std::time::Duration;

#[derive(Clone, Debug)]
pub struct Config {
    /// How long `commit` keeps trying, through failovers.
    pub commit_timeout: Duration,
    /// How long a read of the head keeps trying.
    pub read_timeout: Duration,
    /// How long the pins of a silent node still hold.
    pub pin_lease: Duration,
    /// How often the leader deletes the catalog's own old objects. Each is spared for one more round.
    pub sweep_interval: Duration,
    /// Commits move from the head to a log chunk once they reach this size.
    pub chunk_bytes: usize,
    /// The fewest log chunks that are worth a checkpoint.
    pub chunks_per_checkpoint: usize,
    /// Uncompressed size of a ledger block.
    pub ledger_block_bytes: usize,
    pub ledger_cache_bytes: usize,
    /// Whether a commit looks for its uploads in the store. Nodes set it. Tests commit objects that do not exist.
    pub checks_uploads: bool,
    /// The simulation sets it to mix releases.
    pub latest_format: u16,
    /// Given the node's address and a loop's name whenever the loop wakes. Tests set it to make one panic.
    pub before_step: fn(&str, &str),
}

impl Default for Config {
    fn default() -> Self {
        Self {
            commit_timeout: Duration::from_secs(60),
            read_timeout: Duration::from_secs(15),
            pin_lease: Duration::from_secs(30),
            sweep_interval: Duration::from_secs(300),
            chunk_bytes: 16 << 10,
            chunks_per_checkpoint: 64,
            ledger_block_bytes: 32 << 10,
            ledger_cache_bytes: 256 << 20,
            checks_uploads: false,
            latest_format: crate::latest_format(),
            before_step: |_, _| {},
        }
    }
}
