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
mod one_key;
mod pace;
mod page;
mod pending;
mod ranges;
mod reconcile;
mod remote;
mod review;
mod series;
mod session;
mod sns;
mod sqs;
mod stalls;
mod supervisor;
mod waiting;
mod watermark;

pub(crate) use baseline::{note_baseline, register_name as baseline_register};
pub(crate) use lister::Lister;
pub(crate) use one_key::tasks_for_key;
pub(crate) use page::{INDEX_HEAD, ListedFile};
pub(crate) use remote::{Order, announce, order};
pub(crate) use sns::confirm as confirm_subscription;
pub(crate) use sqs::check_queue_url;
pub(crate) use supervisor::run;
pub(crate) use waiting::register_name as waiting_register;
pub(crate) use watermark::register_name as watermark_register;
