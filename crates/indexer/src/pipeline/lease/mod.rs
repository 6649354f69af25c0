//! Takes batches of files from the dispatcher, and runs a job for each.
//!
//! A node asks for work when it has room, so a slow one gets less without anybody having to measure it.

mod breadcrumbs;
pub(super) mod worker;
