//! `spoor saved`.

use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result};
use serde_json::json;
use spoor_model::{Clock, SystemClock};

use super::ListArgs;
use super::scope::parse_span;
use super::search::Shown;
use crate::client::Client;
use crate::output::{cell, print_list, show_answer};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Save a search for the team, in place of any of yours with its name
    Add {
        name: String,
        query: String,
        /// Start this long before each run: 90m, 12h, 30d
        #[arg(long, value_name = "SPAN", value_parser = parse_span)]
        since: Option<Duration>,
        /// Only this source; may be repeated
        #[arg(long = "source", value_name = "NAME")]
        sources: Vec<String>,
    },
    /// List the saved searches
    List(ListArgs),
    /// Run one. It exits as `spoor search` does
    Run {
        name: String,
        #[command(flatten)]
        shown: Shown,
    },
    /// Remove one of yours
    Remove { name: String },
}

pub async fn run(command: Command, client: Client) -> Result<ExitCode> {
    const PATH: &str = "saved-searches";
    match command {
        Command::Add { name, query, since, sources } => {
            let since = since.map(|span| span.as_secs());
            let search = json!({ "name": name, "query": query, "since_seconds": since, "sources": sources });
            client.post(&[PATH], &search).json().await?;
        }
        Command::List(list) => print_list(list.output, &[], &client.get(&[PATH]).list().await?)?,
        Command::Remove { name } => drop(client.delete(&[PATH, &name]).json().await?),
        Command::Run { name, shown } => {
            let saved = client.get(&[PATH]).list().await?.into_iter().find(|it| it["name"] == name);
            let saved = saved.with_context(|| format!("there is no saved search named `{name}`"))?;
            let from =
                saved["since_seconds"].as_u64().map(|it| SystemClock.now().minus(Duration::from_secs(it)));
            let sources = saved["sources"].as_array().filter(|names| !names.is_empty());
            let request = json!({ "query": saved["query"], "from": from, "sources": sources });
            let events = client.post(&["search"], &request).lines().await?;
            return show_answer(events, &cell(&saved["query"]), shown.output, shown.stats).await;
        }
    }
    Ok(ExitCode::SUCCESS)
}
