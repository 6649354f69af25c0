//! Hands out files to indexers. It runs on the catalog's leader, or its deputy, and keeps everything in memory.

mod lease_queue;
mod overdue;
mod partners;
mod quarantine;
mod service;
mod speeds;
mod stale_files;
mod throughput;
mod turns;

pub(crate) use service::run;
