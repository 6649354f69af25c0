//! One file for each subcommand.

pub mod alerts;
pub mod backup;
pub mod catalog;
pub mod cold_storage;
pub mod demo;
pub mod destination;
pub mod group;
mod keys;
pub mod list;
pub mod node;
pub mod query;
pub mod restore;
pub mod rule;
mod rule_files;
pub mod saved;
mod scope;
pub mod search;
pub mod session;
pub mod source;
pub mod status;
pub mod sweep;
pub mod token;
pub mod up;

use crate::output::Format;

const LEVELS: [&str; 5] = ["informational", "low", "medium", "high", "critical"];

#[derive(clap::Args)]
pub struct ListArgs {
    #[arg(long, short, value_enum, default_value = "table")]
    output: Format,
}
