//! `spoor list`.

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result};
use serde_json::Value;
use spoor_query::Rejected;

use super::scope::parse_size;
use super::sweep::read_list;
use super::{LEVELS, ListArgs};
use crate::client::Client;
use crate::output::{EXIT_PARTIAL, Format, cell, duration, note, print_list};

const POLL_EVERY: Duration = Duration::from_millis(500);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Store a list, or bring it up to date. Settings that are not given stay. Exits with 3 if some entries were not understood
    Add(New),
    /// Show the lists, and how far each has been hunted
    List(ListArgs),
    /// Remove a list. Its alerts stay
    Remove { name: String },
}

#[derive(clap::Args)]
pub struct New {
    name: String,
    /// Indicators as a sweep takes them, or a table; - for standard input
    file: PathBuf,
    /// Alert on every new line that holds an entry
    #[arg(long)]
    watch: bool,
    /// Stop that
    #[arg(long, conflicts_with = "watch")]
    no_watch: bool,
    /// Hunt each new entry this far back: 90d, or never
    #[arg(long, value_name = "SPAN")]
    retro: Option<String>,
    /// Drop an entry this long after it was last listed: 30d, or never
    #[arg(long, value_name = "SPAN")]
    expires: Option<String>,
    /// Of its alerts [default: medium]
    #[arg(long, value_parser = LEVELS)]
    level: Option<String>,
    /// Keep the entries that the file lacks
    #[arg(long)]
    append: bool,
    /// Take each value of this column or JSON key, and no others. A title or a number; may be repeated
    #[arg(long = "column", value_name = "NAME")]
    columns: Vec<String>,
    /// The first line is a header, whatever its titles. A name that ends in .csv or .tsv says so too
    #[arg(long)]
    header: bool,
    /// Let each search of a hunt read up to so much of the logs: 5TB [default: the node's limit]
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    max_scan: Option<u64>,
    /// Return only once the new entries have been hunted. Exits with 3 if that has gaps
    #[arg(long)]
    wait: bool,
}

pub async fn run(command: Command, client: Client) -> Result<ExitCode> {
    match command {
        Command::Add(new) => return add(new, &client).await,
        Command::List(list) => show(list.output, &client).await?,
        Command::Remove { name } => drop(client.delete(&["lists", &name]).json().await?),
    }
    Ok(ExitCode::SUCCESS)
}

pub fn is_a_table(file: &Path) -> bool {
    file.extension().is_some_and(|it| it.eq_ignore_ascii_case("csv") || it.eq_ignore_ascii_case("tsv"))
}

async fn add(new: New, client: &Client) -> Result<ExitCode> {
    let (text, is_guessed) = read_list(&new.file)?;
    let list = client
        .put(&["lists", &new.name], text)
        .param("append", Some(new.append))
        .param("columns", (!new.columns.is_empty()).then(|| new.columns.join(",")))
        .param("header", Some(new.header || is_a_table(&new.file)))
        .param("watch", (new.watch || new.no_watch).then_some(new.watch))
        .param("retro", new.retro)
        .param("expires", new.expires)
        .param("level", new.level)
        .param("max_scan_bytes", new.max_scan)
        .json()
        .await?;
    let counts = ["added", "changed", "removed"].map(|what| format!("{} {what}", list[what])).join(", ");
    note(&format!("{} has {} entries: {counts}.", new.name, list["entries"]));
    if let Some(columns) = list["other_columns"]["text"].as_str() {
        note(&format!("Kept in the rows, and not taken for indicators: {columns}. --column chooses them."));
    }
    for Rejected { line, text, reason, .. } in serde_json::from_value::<Vec<_>>(list["rejected"].clone())? {
        note(&format!("line {line}, `{text}`: {reason}"));
    }
    let has_left_out = list["rejected_count"] != 0;
    if has_left_out {
        note(&format!("{} entries were not understood, and are not in the list.", list["rejected_count"]));
    }
    let has_gaps = new.wait && !wait_for_hunt(&new.name, client).await?;
    Ok(if has_left_out || is_guessed || has_gaps { EXIT_PARTIAL.into() } else { ExitCode::SUCCESS })
}

/// Whether it is complete.
async fn wait_for_hunt(name: &str, client: &Client) -> Result<bool> {
    loop {
        let lists = client.get(&["lists"]).list().await?;
        let list = lists.iter().find(|list| list["name"] == name).context("the list has been removed")?;
        if list["hunt"]["state"] != "running" {
            note_gaps(list);
            return Ok(list["hunt"]["state"] != "partial");
        }
        tokio::time::sleep(POLL_EVERY).await;
    }
}

fn note_gaps(list: &Value) {
    for gap in list["hunt"]["unfinished"].as_array().into_iter().flatten() {
        let again =
            gap["retry_at"].as_str().map_or(String::new(), |time| format!(" It is tried again at {time}."));
        note(&format!("The hunt of {} is partial: {}.{again}", cell(&list["name"]), cell(&gap["reason"])));
    }
}

async fn show(format: Format, client: &Client) -> Result<()> {
    let mut lists = client.get(&["lists"]).list().await?;
    for list in lists.iter_mut().filter(|_| format != Format::Jsonl) {
        note_gaps(list);
        list["hunt"] = list["hunt"]["state"].clone();
        for name in ["retro", "expires"] {
            list[name] = list[format!("{name}_seconds")].as_f64().map(duration).into();
        }
    }
    let columns = ["name", "entries", "watch", "level", "retro", "hunt", "expires", "updated_at"];
    Ok(print_list(format, &columns, &lists)?)
}
