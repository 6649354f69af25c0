//! The subcommands of `spoor alerts` that change something.

use anyhow::{Result, ensure};
use serde_json::{Value, json};

use super::filter::Filter;
use crate::client::Client;
use crate::output::{cell, note, say};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Give alerts to someone: a name, `me`, or '' for nobody
    #[command(override_usage = "spoor alerts assign [OPTIONS] [ID]... <USER>")]
    Assign {
        #[arg(required = true, hide = true, value_name = "USER")]
        words: Vec<String>,
        #[command(flatten, next_help_heading = "In place of IDs")]
        filter: Filter,
    },
    /// Add to the history of alerts
    #[command(override_usage = "spoor alerts comment [OPTIONS] [ID]... <TEXT>")]
    Comment {
        #[arg(required = true, hide = true, value_name = "TEXT")]
        words: Vec<String>,
        #[command(flatten, next_help_heading = "In place of IDs")]
        filter: Filter,
    },
    /// Close alerts. A filter chooses only open ones, unless it has --status
    Close {
        #[arg(long, value_parser = ["true-positive", "benign", "false-positive", "duplicate"])]
        reason: String,
        #[command(flatten)]
        chosen: Chosen,
    },
    /// Open closed alerts again
    Reopen(Chosen),
    /// Stop an alert's rule from alerting on lines like this one, for a while
    Except {
        id: String,
        /// A field in which such lines have the same value; may be repeated
        #[arg(long = "field", required = true, value_name = "NAME")]
        fields: Vec<String>,
        #[arg(long, default_value = "30d", value_name = "SPAN")]
        expires: String,
    },
}

#[derive(clap::Args)]
pub struct Chosen {
    #[arg(value_name = "ID")]
    ids: Vec<String>,
    #[arg(long, value_name = "TEXT")]
    comment: Option<String>,
    #[command(flatten, next_help_heading = "In place of IDs")]
    filter: Filter,
}

pub async fn run(command: Command, client: &Client) -> Result<()> {
    let (change, ids, filter) = match command {
        Command::Assign { mut words, filter } => (json!({ "assignee": words.pop() }), words, filter),
        Command::Comment { mut words, filter } => (json!({ "comment": words.pop() }), words, filter),
        Command::Close { reason, chosen: Chosen { ids, comment, filter } } => {
            (json!({ "status": "closed", "reason": reason, "comment": comment }), ids, filter)
        }
        Command::Reopen(Chosen { ids, comment, filter }) => {
            (json!({ "status": "open", "comment": comment }), ids, filter)
        }
        Command::Except { id, fields, expires } => {
            let asked = json!({ "fields": fields, "expires": expires });
            let saved = client.post(&["alerts", &id, "exception"], &asked).json().await?;
            cell(&saved["text"]).lines().try_for_each(say)?;
            if let Value::String(end) = &saved["replaced_end"] {
                note(&format!(
                    "It replaces this alert's exception on the same fields, which was to end at {end}."
                ));
            }
            note(&format!("Saved. To end it early, run `spoor rule remove {}`.", cell(&saved["id"])));
            return Ok(());
        }
    };
    let filter = filter.params();
    ensure!(
        ids.is_empty() != filter.is_empty(),
        "choose the alerts either by their IDs, or by options such as --rule"
    );
    let asked = if ids.is_empty() {
        json!({ "filter": filter, "change": change })
    } else {
        json!({ "ids": ids, "change": change })
    };
    note(&format!("Alerts changed: {}", client.post(&["triage"], &asked).json().await?["changed"]));
    Ok(())
}

/// One event of an alert's history.
pub fn in_words(event: &Value) -> String {
    let given = event["change"].as_object().into_iter().flatten().filter(|(_, value)| !value.is_null());
    let parts = Vec::from_iter(given.map(|(key, value)| format!("{key} {value}")));
    format!("{} {}: {}", cell(&event["at"]), cell(&event["by"]), parts.join(", "))
}
