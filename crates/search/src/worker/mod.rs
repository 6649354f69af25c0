//! Workers, seen from the node that starts them (`launch`, `pool`) and from inside (the rest).

mod compiled;
mod execute;
mod fetch;
mod launch;
mod lookup;
mod pool;
mod serve;
mod sift;
mod stores;

pub use launch::{Duplex, Launched, Launcher, WorkerCommand};
pub use pool::Pool;
pub use serve::{serve_worker, worker_main};
pub use stores::{Opener, Stores, real_stores};
