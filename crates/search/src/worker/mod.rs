//! Workers, seen from the node that starts them (`launch`, `pool`) and from inside (the rest).
//! The `resident` does the same work within the node.

mod busy;
mod chunks;
mod compiled;
mod execute;
mod fetch;
mod idle;
mod launch;
mod lookup;
mod misreadings;
mod pool;
mod priority;
mod resident;
mod serve;
mod sift;
mod sighting_reads;
mod slice;
mod stores;
mod summaries;

pub use launch::{Duplex, Launched, Launcher, Process, WorkerCommand};
pub use pool::Pool;
pub use resident::Resident;
pub use serve::{serve_worker, worker_main};
pub use stores::{Opener, real_stores, with_backup};
