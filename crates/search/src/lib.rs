//! Runs a query across nodes and worker processes.
//!
//! A query's work is a set of *pieces*: a segment to probe, a block to read. The `coordinator` cuts them into
//! *slices*; `scatter` sends each to a node, again if need be, and accepts one attempt; the `local_node` there
//! gives it to a `worker`, or relays it to several. An `outcome` comes back with findings and further pieces.
//! The decisions of when, where and how much are in `schedule`, which does no I/O.

mod admission;
mod api;
mod config;
mod context;
mod coordinator;
mod filters;
mod job;
mod job_sources;
mod large_jobs;
mod large_tables;
mod lines;
mod local_node;
mod metrics;
mod old_lines;
mod origins;
mod outcome;
mod peers;
mod piece;
mod position;
mod protocol;
mod reading;
mod routers;
mod running;
mod scatter;
mod schedule;
mod seal;
mod searcher;
mod segment_groups;
mod timeline;
mod worker;

pub use api::{
    ContextRequest, Cost, Event, Explanation, GapCode, GapReason, Hold, IndicatorReport, Line, Progress,
    Purposes, QueryState, RunningQuery, SearchError, SearchRequest, Stats, Status, Summary, SweepRequest,
    Tuning, Uncovered, some_sources,
};
pub use config::{Config, OwnReads};
pub use context::value_bytes;
pub use coordinator::{Events, check_rights};
pub use metrics::{FilterTotals, Metrics, QueryTotals};
pub use protocol::Lane;
pub use reading::Turn;
pub use running::Queries;
pub use schedule::fair::{FairQueue, Limits as QueueLimits};
pub use searcher::{Reservation, Searcher};
pub use worker::{
    Duplex, Launched, Launcher, Opener, Process, WorkerCommand, real_stores, serve_worker, with_backup,
    worker_main,
};
