//! Finds the files that the ledger lacks. Each source has one discoverer, on the node that owns it.

mod absences;
mod baseline;
mod directory;
mod discoverer;
mod drafts;
mod given_up;
mod heirs;
mod lister;
mod mapped;
mod migration;
mod one_key;
mod overflow;
mod overflow_store;
mod pace;
mod page;
mod pending;
mod ranges;
mod reconcile;
mod remote;
mod review;
mod saved_ranges;
mod series;
mod session;
mod sns;
mod sqs;
mod stalls;
mod supervisor;
mod terms;
mod waiting;
mod watermark;

pub(crate) use baseline::{inherit_baseline, note_baseline, register_name as baseline_register};
pub(crate) use lister::Lister;
pub(crate) use one_key::tasks_for_key;
pub(crate) use overflow_store::register_prefix as overflow_registers;
pub(crate) use page::{INDEX_HEAD, ListedFile};
pub(crate) use remote::{Order, announce, order};
pub(crate) use saved_ranges::register_name as ranges_register;
pub(crate) use sns::confirm as confirm_subscription;
pub(crate) use sqs::check_queue_url;
pub(crate) use supervisor::run;
pub(crate) use waiting::register_name as waiting_register;
pub(crate) use watermark::register_name as watermark_register;

/// For a backup. False for a blob that has no checksum, or is not discovery's.
pub fn blob_is_corrupt(register: &str, value: &[u8], blob: spoor_model::ObjectId, bytes: &[u8]) -> bool {
    let checksum =
        baseline::checksum_of(register, value, blob).or(saved_ranges::checksum_of(register, value));
    checksum.is_some_and(|it| it != xxhash_rust::xxh3::xxh3_64(bytes))
}
