//! Whole clusters in one process, with the real catalog, rules and segments.

mod archiving;
mod cluster;
mod copies;
mod discovery;
mod faults;
mod files;
mod finding;
mod half_broken;
mod hung_index;
mod live_logs;
mod overwrites;
mod placement;
mod queue;
mod reindexing;
mod retention;
mod rotated_lag;
mod rotations;
mod shown;
mod sliding;
mod sources;
mod split_copies;
mod splitting;
mod streams;
mod upgrades;
mod vanishing;
mod versions;
