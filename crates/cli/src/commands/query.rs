//! `spoor query`.

use std::process::ExitCode;

use anyhow::Result;
use serde_json::json;

use super::ListArgs;
use crate::client::Client;
use crate::output::{EXIT_PARTIAL, Format, bytes, cell, duration, note, print_list};

#[derive(clap::Subcommand)]
pub enum Command {
    /// List those on every node: all for an administrator, and otherwise your own
    List(ListArgs),
    /// Stop one, on whichever node it runs
    Cancel { id: String },
}

pub async fn run(command: Command, client: Client) -> Result<ExitCode> {
    let list = match command {
        Command::List(list) => list,
        Command::Cancel { id } => {
            return client.delete(&["queries", &id]).json().await.map(|_| ExitCode::SUCCESS);
        }
    };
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
