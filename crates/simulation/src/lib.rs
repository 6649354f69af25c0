//! Stand-ins for the machines that nodes run on. The two programs in `bin/` are built on them.

mod link;
mod lockstep;
mod process;
mod samples;
mod workers;

pub use link::{Lie, Link, Traffic};
pub use lockstep::Lockstep;
pub use process::{Process, Status};
pub use samples::Samples;
pub use workers::WorkerTasks;
