//! Turns leased files into segments, alerts and one commit.
//!
//! A lease is a *job*. Its files are fetched ahead on the async runtime and read by one pool thread,
//! which shares their blocks with any threads that have nothing else to do.

mod admit;
mod breadcrumbs;
mod copied_rows;
mod crew;
mod doubts;
mod download;
mod fetch;
mod filled;
mod folder;
mod handover;
mod held_blocks;
mod imprint;
mod index_copy;
mod inherited;
mod input;
mod job;
mod likeness;
mod lineage;
mod local;
mod lost_end;
mod marks;
mod moves;
mod neighbours;
mod old_logs;
mod older_files;
mod origin;
mod pass;
mod past;
mod pending_blocks;
mod pool;
mod rest;
mod rotation;
mod sample;
mod sketching;
mod stall_detector;
mod strays;
mod tools;
mod trace;
mod trial;
mod unmarked;
mod untraced;
mod uploaded_rotation;
mod whereabouts;
mod whole_copy;
mod worker;

pub(crate) use fetch::Fetcher;
pub(crate) use filled::{digest_and_end, may_be_mapped};
pub(crate) use held_blocks::HeldBlocks;
pub(crate) use input::FileInput;
pub(crate) use local::open;
pub(crate) use marks::head;
pub(crate) use moves::keepsake;
pub(crate) use old_logs::{OldLogs, has_drafts_name};
pub(crate) use older_files::fingerprint as older_file_fingerprint;
pub(crate) use origin::Origin;
pub use pass::BEFORE_EACH_BLOCK;
pub(crate) use rotation::{COMPRESSIONS, earlier_keys};
pub use trial::trial_main;
pub(crate) use uploaded_rotation::equal_generations;
pub(crate) use whereabouts::{shows_growth, start_of, without_heirs};
pub(crate) use worker::{LoneJobs, Worker};
