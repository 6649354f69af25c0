//! Turns leased files into segments, alerts and one commit.
//!
//! A lease is a *job*. Its files are fetched ahead on the async runtime and read by one pool thread,
//! which shares their blocks with any threads that have nothing else to do.

mod admit;
mod as_indexed;
mod assignment;
mod breadcrumbs;
mod crew;
mod decoding;
mod doubts;
mod download;
mod earlier_settings;
mod excluded;
mod fetch;
mod fetched;
mod filled;
mod findings;
mod first_look;
mod folder;
mod from_copy;
mod from_gap;
mod from_old_version;
mod held_blocks;
mod identity;
mod index_copy;
mod input;
mod job;
mod keep_reading;
mod kin;
mod local;
mod log_name;
mod lost_rows;
mod marks;
mod neighbours;
mod old_logs;
mod old_text;
mod older_files;
mod origin;
mod out_of_sight;
mod pass;
mod past;
mod pending_blocks;
mod pool;
mod published;
mod recut;
mod skipped_versions;
mod splice;
mod stall_detector;
mod strays;
mod stripes;
mod tools;
mod trial;
mod unchanged;
mod unzoned;
mod watching;
mod whereabouts;
mod whole_copy;
mod worker;
mod workload;

pub(crate) use doubts::ENDS_IN_RECORD;
pub(crate) use fetch::Fetcher;
pub(crate) use filled::{digest_and_end, may_be_mapped};
pub(crate) use first_look::{FirstLook, Known, Sighted};
pub(crate) use held_blocks::{HeldBlocks, holders};
pub(crate) use identity::{BLOB_ENDED_AFTER, clue_of_name, clues_of_removed, names_from_outside};
pub(crate) use index_copy::lines_of;
pub(crate) use input::FileInput;
pub(crate) use local::open;
pub(crate) use marks::{Marker, head};
pub(crate) use old_logs::{OldLogs, has_drafts_name};
pub(crate) use older_files::{fingerprint as older_file_fingerprint, text_prints_of};
pub(crate) use origin::Origin;
pub use pass::BEFORE_EACH_BLOCK;
pub(crate) use splice::old_end;
pub(crate) use spoor_model::rotation::earlier_keys;
pub use trial::trial_main;
pub(crate) use whereabouts::{
    Holder, Sought, begins_with, is_read_as_file, is_read_as_version, look_for, shares_of_version,
};
pub(crate) use worker::{AfterJob, LoneJobs, Worker};
