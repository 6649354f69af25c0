//! Turns leased files into segments, alerts and one commit.
//!
//! A file goes through these steps, each in a module of its name:
//!
//! 1. [`lease`]: the node takes a batch of files when it has room for one.
//! 2. [`admit`]: the ledger says whether the file is to be read at all, and in which version.
//! 3. [`prepare`]: a file that is indexed again may be read from elsewhere, and an old one must not page.
//! 4. [`identity`]: it is compared with earlier texts, to find the lines that are saved already.
//! 5. [`fetch`]: its bytes are fetched ahead on the async runtime.
//! 6. [`index`]: one pool thread reads the batch, and shares its blocks with any that have nothing else to do.
//!
//! [`job`] leads a lease through steps 2 to 6, and commits what comes of them. The steps share [`local`],
//! [`pending_blocks`], [`text`] and [`threads`].

mod admit;
mod fetch;
mod identity;
mod index;
mod job;
mod lease;
mod local;
mod pending_blocks;
mod prepare;
mod text;
mod threads;

pub(crate) use fetch::fetcher::Fetcher;
pub(crate) use fetch::held_blocks::{HeldBlocks, holders};
pub(crate) use fetch::index_copy::lines_of;
pub(crate) use fetch::input::FileInput;
pub(crate) use fetch::origin::Origin;
pub(crate) use fetch::splice::old_end;
pub(crate) use identity::{
    BLOB_ENDED_AFTER, clue_of_name, clues_of_removed, names_from_outside, own_matches,
};
pub(crate) use index::doubts::ENDS_IN_RECORD;
pub use index::pass::BEFORE_EACH_BLOCK;
pub use index::trial::trial_main;
pub(crate) use lease::worker::{AfterJob, LoneJobs, Worker};
pub(crate) use local::file::open;
pub(crate) use local::filled::{digest_and_end, may_be_mapped};
pub(crate) use local::first_look::{FirstLook, Known, Sighted};
pub(crate) use local::old_logs::{OldLogs, has_drafts_name};
pub(crate) use local::whereabouts::{
    Holder, Sought, begins_with, is_read_as_file, is_read_as_version, look_for, shares_of_version,
};
pub(crate) use prepare::older_files::{fingerprint as older_file_fingerprint, text_prints_of};
pub(crate) use spoor_model::rotation::earlier_keys;
pub(crate) use text::marks::{Marker, head};
