//! Whole clusters in one process, with the real catalog, rules and segments.

mod cluster;
mod discovery;
mod faults;
mod files;
mod finding;
mod live_logs;
mod placement;
mod queue;
mod reindexing;
mod sources;
