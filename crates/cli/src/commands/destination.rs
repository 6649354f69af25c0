//! `spoor destination`.

use anyhow::Result;
use serde_json::{Value, json};

use super::{LEVELS, ListArgs};
use crate::client::Client;
use crate::output::{Format, cell, note, print_list, say};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Send the alerts recorded from now on to a webhook, Slack or PagerDuty
    Add(New),
    /// List destinations with their backlog and last error
    List(ListArgs),
    /// Stop sending to a destination, and give up its backlog
    Remove { name: String },
    /// Send the historical alerts that were withheld, and those from before the destination was added
    Replay {
        name: String,
        #[arg(long, value_name = "ID")]
        rule: Option<String>,
    },
}

#[derive(clap::Args, serde::Serialize)]
pub struct New {
    name: String,
    /// Not needed for PagerDuty
    #[serde(skip_serializing_if = "Option::is_none")]
    url: Option<String>,
    #[arg(long, value_parser = ["webhook", "slack", "pagerduty"])]
    #[serde(skip_serializing_if = "Option::is_none")]
    kind: Option<String>,
    /// A webhook's signing secret, made for you if left out; or PagerDuty's routing key
    #[arg(long, env = "SPOOR_DESTINATION_SECRET", hide_env_values = true)]
    #[serde(skip_serializing_if = "Option::is_none")]
    secret: Option<String>,
    #[arg(long, value_parser = LEVELS, value_name = "LEVEL")]
    #[serde(skip_serializing_if = "Option::is_none")]
    min_level: Option<String>,
    #[arg(long, value_parser = LEVELS, value_name = "LEVEL")]
    #[serde(skip_serializing_if = "Option::is_none")]
    max_level: Option<String>,
    /// Only alerts of rules with this tag; may be repeated, for any of several
    #[arg(long = "tag", value_name = "TAG")]
    #[serde(skip_serializing_if = "Vec::is_empty")]
    tags: Vec<String>,
    /// Only alerts from this source, or from all that fit a name such as 'aws-*'; may be repeated
    #[arg(long = "source", value_name = "NAME")]
    #[serde(skip_serializing_if = "Vec::is_empty")]
    sources: Vec<String>,
    /// Whether a 429 or Retry-After pauses the whole destination, the default, or only the message that got it
    #[arg(long, value_parser = ["destination", "message"], value_name = "SCOPE")]
    #[serde(skip_serializing_if = "Option::is_none")]
    retry_after: Option<String>,
    /// Change an existing destination, and keep its backlog
    #[arg(long)]
    replace: bool,
}

pub async fn run(command: Command, client: Client) -> Result<()> {
    match command {
        Command::Add(new) => {
            let added = client.post(&["destinations"], &new).json().await?;
            warn_about(&added);
            if let Value::String(secret) = &added["secret"] {
                say(secret)?;
                note("Requests are signed with this secret. Keep it now: it is not shown again.");
            }
        }
        Command::List(list) => {
            let mut destinations = client.get(&["destinations"]).list().await?;
            for destination in destinations.iter_mut().filter(|_| list.output != Format::Jsonl) {
                warn_about(destination);
                destination["last_error"] = destination["last_error"]["message"].clone();
                if let Value::String(end) = &destination["paused_until"] {
                    destination["last_error"] =
                        format!("paused until {end}: {}", cell(&destination["last_error"])).into();
                }
            }
            print_list(
                list.output,
                &[
                    "name",
                    "kind",
                    "url",
                    "min_level",
                    "max_level",
                    "tags",
                    "sources",
                    "delivered",
                    "backlog",
                    "withheld",
                    "unreadable",
                    "last_error",
                ],
                &destinations,
            )?;
        }
        Command::Remove { name } => {
            let last = client.delete(&["destinations", &name]).json().await?;
            note(&format!("Removed {name}; {} alerts were still waiting for it.", last["backlog"]));
        }
        Command::Replay { name, rule } => {
            let replay = client
                .post(&["destinations", &name, "replay"], &json!({}))
                .param("rule", rule)
                .json()
                .await?;
            note(&format!("{} alerts will be sent to {name}.", replay["alerts"]));
        }
    }
    Ok(())
}

fn warn_about(destination: &Value) {
    for warning in destination["warnings"].as_array().into_iter().flatten() {
        note(&format!("warning: {}: {}", cell(&destination["name"]), cell(warning)));
    }
}
