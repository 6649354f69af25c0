//! Stores rules and alerts, counts matches and delivers notifications.
#![allow(dead_code)]

mod batch;
mod book;
mod error;
mod stored;

pub use batch::{Batch, BatchWriter, MatchedLine, RecordedIds};
pub use book::{ListedRule, RuleBook, RuleFile, SaveOutcome, SavedRule};
pub use error::AlertsError;
