//! One node: its services, its HTTP API and its page.

mod access;
mod api;
mod area;
mod audit;
mod config;
mod error;
mod finish;
mod guesses;
mod hints;
mod identity;
mod idle;
mod job_runner;
mod jobs;
mod node;
mod older_lines;
mod page;
mod periods;
mod restore;
mod rule_history;
mod rule_scope;
mod rule_trial;
mod saved_searches;
mod searches;
mod server;
mod state;
mod trial;

use spoor_model::names;

pub use api::{END_MARK, WARNING, serve_mcp_on_stdio};
pub use area::{environment_of, open_index};
pub use config::{Config, SignOn};
pub use identity::{Keys, authority_certificate};
pub use names::names_like;
pub use node::RunningNode;
pub use restore::{
    CHECKS, begin_restore, group_names, groups_to_restore, restored_groups_that_work,
    restored_tokens_that_work, revoke_before_restore, revoke_groups_before_restore, token_names,
    tokens_to_restore,
};
pub use rule_history::HistorySearches;
pub use rule_trial::{RuleTrial, check_testable, load_rules};
