//! `spoor list`.

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result};
use serde_json::{Value, json};
use spoor_query::Rejected;

use super::scope::parse_size;
use super::sweep::read_file;
use super::{LEVELS, ListArgs};
use crate::client::Client;
use crate::output::{EXIT_PARTIAL, Format, cell, duration, note, print_list};

const POLL_EVERY: Duration = Duration::from_millis(500);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Store a list, or bring it up to date. Settings that are not given stay. Exits with 3 if a part of the file is ambiguous or not understood
    Add(Box<New>),
    /// Show the lists, and how far each has been hunted
    List(ListArgs),
    /// Show a list's entries, each with its row
    Show {
        name: String,
        /// Only those that hold this text
        contains: Option<String>,
        #[arg(long, default_value_t = 1000)]
        limit: usize,
        #[command(flatten)]
        list: ListArgs,
    },
    /// Remove a list, or one of its entries. Alerts stay
    Remove {
        name: String,
        /// Only this. A later file that has it brings it back
        #[arg(long)]
        entry: Option<String>,
    },
}

#[derive(clap::Args)]
pub struct New {
    name: String,
    /// One indicator a line, a table, JSON, STIX or MISP; - for standard input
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
    /// Let each search of a hunt read up to so much of the logs: 5TB [default: the node's limit]
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    max_scan: Option<u64>,
    /// Return only once the new entries have been hunted. Exits with 3 if that has gaps
    #[arg(long)]
    wait: bool,
    /// Of its alerts [default: medium]
    #[arg(long, value_parser = LEVELS)]
    level: Option<String>,
    /// Of its alerts, for destinations. May be repeated; '' for none
    #[arg(long = "tag", value_name = "TAG")]
    tags: Vec<String>,
    /// Watch it only in this source, or those of a pattern. May be repeated; '' for all
    #[arg(long = "source", value_name = "NAME")]
    sources: Vec<String>,
    /// Notify of each indicator once in so long: 1h, or never
    #[arg(long, value_name = "SPAN")]
    dedup: Option<String>,
    /// And once for each value of this field. May be repeated; '' for none
    #[arg(long, value_name = "FIELD")]
    dedup_by: Vec<String>,
    /// Drop an entry this long after it was last listed: 30d, or never
    #[arg(long, value_name = "SPAN")]
    expires: Option<String>,
    /// Take each value of this column or JSON key, and no others. A title or a number; may be repeated
    #[arg(long = "column", value_name = "NAME")]
    columns: Vec<String>,
    /// Forget the columns that were chosen
    #[arg(long, conflicts_with = "columns")]
    all_columns: bool,
    /// The first line is a header, whatever its titles. A name that ends in .csv or .tsv says so too
    #[arg(long)]
    header: bool,
    /// Keep the entries that this file lacks
    #[arg(long)]
    append: bool,
    /// Go ahead though this file looks like a failed download
    #[arg(long)]
    yes: bool,
}

pub async fn run(command: Command, client: Client) -> Result<ExitCode> {
    match command {
        Command::Add(new) => return add(*new, &client).await,
        Command::List(list) => show_all(list.output, &client).await?,
        Command::Show { name, contains, limit, list } => {
            let call = client.get(&["lists", &name, "entries"]).param("contains", contains);
            let entries = call.param("limit", Some(limit)).list().await?;
            print_list(list.output, &["entry", "kind", "indicator", "key", "added_at", "row"], &entries)?;
            if entries.len() == limit {
                note(&format!(
                    "These are {limit} entries, and there may be more. Raise --limit, or give some text."
                ));
            }
        }
        Command::Remove { name, entry: None } => drop(client.delete(&["lists", &name]).json().await?),
        Command::Remove { name, entry } => {
            let list = client.post(&["lists", &name, "removals"], &json!({ "entry": entry })).json().await?;
            note(&format!("{name} has {}: {} removed.", size_of_list(&list), list["removed"]));
        }
    }
    Ok(ExitCode::SUCCESS)
}

pub fn is_a_table(file: &Path) -> bool {
    file.extension().is_some_and(|it| it.eq_ignore_ascii_case("csv") || it.eq_ignore_ascii_case("tsv"))
}

async fn add(new: New, client: &Client) -> Result<ExitCode> {
    let names = |names: &[String]| (!names.is_empty()).then(|| names.join(","));
    let list = client
        .put(&["lists", &new.name], read_file(&new.file)?)
        .param("append", Some(new.append))
        .param("yes", Some(new.yes))
        .param("columns", (new.all_columns || !new.columns.is_empty()).then(|| new.columns.join(",")))
        .param("header", (new.header || is_a_table(&new.file)).then_some(true))
        .param("expires", new.expires)
        .param("watch", (new.watch || new.no_watch).then_some(new.watch))
        .param("retro", new.retro)
        .param("level", new.level)
        .param("tags", names(&new.tags))
        .param("sources", names(&new.sources))
        .param("dedup", new.dedup)
        .param("dedup_by", names(&new.dedup_by))
        .param("max_scan_bytes", new.max_scan)
        .json()
        .await?;
    let mut has_left_out = report(&list)?;
    // A file's name is weaker evidence than the option.
    if let Some(title) = list["read_as"]["doubtful_title"].as_str().filter(|_| !new.header) {
        note(&format!(
            "The first line, `{title}`, was taken for the header and is no entry. Give --header if that is right. \
             If it is an entry, put a title above it and give --header."
        ));
        // A table for lookups has a header as a rule, and a feed of indicators often has none.
        has_left_out |= list["watch"] == true;
    }
    let has_gaps = new.wait && !wait_for_hunt(&new.name, client).await?;
    Ok(if has_left_out || has_gaps { EXIT_PARTIAL.into() } else { ExitCode::SUCCESS })
}

fn size_of_list(list: &Value) -> String {
    format!("{} {}", list["entries"], if list["entries"] == 1 { "entry" } else { "entries" })
}

/// True if some entries were not understood, or the file could be read in another way.
fn report(list: &Value) -> Result<bool> {
    let counts = ["added", "changed", "removed"].map(|what| format!("{} {what}", list[what])).join(", ");
    note(&format!("{} has {}: {counts}.", cell(&list["name"]), size_of_list(list)));
    if let Some(kind) = list["read_as"]["kind"].as_str() {
        let delimiter =
            list["read_as"]["delimiter"].as_str().map(|it| format!(", parted by `{}`", it.escape_default()));
        note(&format!(
            "It was read as {kind} in {}{}.",
            cell(&list["read_as"]["encoding"]),
            delimiter.unwrap_or_default()
        ));
    }
    if let Some(columns @ [_, ..]) = list["key_columns"].as_array().map(Vec::as_slice) {
        let columns = Vec::from_iter(columns.iter().map(cell)).join(", ");
        let are = if list["indicators"] == 1 { "is an indicator" } else { "are indicators" };
        note(&format!("{} {are}. `in list` and `lookup` go by the column {columns}.", list["indicators"]));
    }
    if let Some(columns) = list["other_columns"]["text"].as_str() {
        note(&format!("Not taken for indicators: {columns}. --column chooses them."));
    }
    let left_out = [
        ("withdrawn", "indicators are revoked, expired, deleted or not for detection"),
        ("narrowing", "names only narrow another indicator, such as a hash"),
    ];
    for (count, why) in left_out.into_iter().filter(|(count, _)| list[count] != 0) {
        note(&format!("{} {why}, and were left out.", list[count]));
    }
    for Rejected { line, text, reason, .. } in serde_json::from_value::<Vec<_>>(list["rejected"].clone())? {
        note(&format!("line {line}, `{text}`: {reason}"));
    }
    if list["rejected_count"] != 0 {
        note(&format!(
            "{} entries were not understood, and are no indicators of the list.",
            list["rejected_count"]
        ));
    }
    let warnings = list["warnings"].as_array().map(Vec::as_slice).unwrap_or_default();
    warnings.iter().chain([&list["warning"]]).filter_map(Value::as_str).for_each(note);
    Ok(list["rejected_count"] != 0 || !warnings.is_empty())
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
    list["hunt"]["warning"].as_str().into_iter().for_each(note);
    for gap in list["hunt"]["unfinished"].as_array().into_iter().flatten() {
        let again =
            gap["retry_at"].as_str().map_or(String::new(), |time| format!(" It is tried again at {time}."));
        note(&format!("The hunt of {} is partial: {}.{again}", cell(&list["name"]), cell(&gap["reason"])));
    }
}

async fn show_all(format: Format, client: &Client) -> Result<()> {
    let mut lists = client.get(&["lists"]).list().await?;
    for list in lists.iter_mut().filter(|_| format != Format::Jsonl) {
        list["warning"].as_str().into_iter().for_each(note);
        note_gaps(list);
        list["hunt"] = list["hunt"]["state"].clone();
        for name in ["retro", "expires"] {
            list[name] = list[format!("{name}_seconds")].as_f64().map(duration).into();
        }
    }
    Ok(print_list(
        format,
        &["name", "entries", "indicators", "key_columns", "watch", "retro", "hunt", "expires", "updated_at"],
        &lists,
    )?)
}
