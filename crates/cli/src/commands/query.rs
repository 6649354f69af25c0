//! `spoor query`.

use std::process::ExitCode;
use std::time::Duration;

use anyhow::Result;
use serde_json::json;

use super::ListArgs;
use super::search::Shown;
use crate::client::Client;
use crate::output::{EXIT_PARTIAL, Format, bytes, cell, duration, note, print_list, show_answer};

const POLL_PAUSE_FIRST: Duration = Duration::from_millis(50);
const POLL_PAUSE_MAX: Duration = Duration::from_secs(1);

#[derive(clap::Subcommand)]
pub enum Command {
    /// List those on every node: all for an administrator, and otherwise your own
    List(ListArgs),
    /// Stop one, on whichever node it runs. A detached search is deleted with its answer
    Cancel { id: String },
    /// List the detached searches, running or not
    Jobs(ListArgs),
    /// Wait for a detached search, and print its answer. Exit codes are those of `search`
    Result {
        id: String,
        /// Exit with 2 if it is still running
        #[arg(long)]
        no_wait: bool,
        #[command(flatten)]
        shown: Shown,
    },
}

pub async fn run(command: Command, client: Client) -> Result<ExitCode> {
    match command {
        Command::List(list) => return list_running(list, client).await,
        Command::Result { id, no_wait, shown } => return result(&id, no_wait, shown, client).await,
        Command::Cancel { id } => {
            client.delete(&[if id.starts_with("job-") { "jobs" } else { "queries" }, &id]).json().await?;
        }
        Command::Jobs(ListArgs { output }) => {
            let columns = if output == Format::Table {
                &["id", "user", "state", "expires_at", "query"][..]
            } else {
                &[]
            };
            print_list(output, columns, &client.get(&["jobs"]).list().await?)?;
        }
    }
    Ok(ExitCode::SUCCESS)
}

async fn result(id: &str, no_wait: bool, shown: Shown, client: Client) -> Result<ExitCode> {
    let job = async || client.get(&["jobs", id]).json().await;
    let query = cell(&job().await?["query"]).into_owned();
    let mut pause = POLL_PAUSE_FIRST;
    loop {
        while !no_wait && job().await?["state"] == "running" {
            tokio::time::sleep(pause).await;
            pause = (2 * pause).min(POLL_PAUSE_MAX);
        }
        match client.get(&["jobs", id, "result"]).lines().await {
            // It has just been found stale.
            Err(_) if !no_wait && job().await?["state"] == "running" => {}
            events => return show_answer(events?, &query, shown.output, shown.stats).await,
        }
    }
}

async fn list_running(list: ListArgs, client: Client) -> Result<ExitCode> {
    let all = client.get(&["queries"]).list().await?;
    let (silent, mut running): (Vec<_>, Vec<_>) = all.into_iter().partition(|row| row["error"].is_string());
    let mut columns = &[][..];
    if list.output == Format::Table {
        columns = &["id", "user", "node", "state", "elapsed", "lines", "scanned", "query"];
        for query in &mut running {
            query["elapsed"] = json!(query["elapsed_seconds"].as_f64().map(duration));
            query["scanned"] = json!(query["scanned_bytes"].as_u64().map(bytes));
        }
    }
    print_list(list.output, columns, &running)?;
    for node in &silent {
        note(&format!("not listed: the queries of {}: {}", cell(&node["node"]), cell(&node["error"])));
    }
    Ok(if silent.is_empty() { ExitCode::SUCCESS } else { EXIT_PARTIAL.into() })
}
