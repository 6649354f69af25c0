//! `spoor search`, `explain` and `context`.

use std::process::ExitCode;

use anyhow::Result;
use serde_json::{Value, json};
use spoor_model::Timestamp;
use spoor_search::Explanation;

use super::rule_files::naming_rule;
use super::scope::Scope;
use crate::client::Client;
use crate::output::{Format, bytes, cell, note, say, say_json, scan_cost, show_answer};

#[derive(clap::Args)]
pub struct Args {
    /// For example: 10.1.2.3, 'domain(evil.com)', 'user=root | count by host'
    query: String,
    #[command(flatten)]
    scope: Scope,
    /// At most this many lines, the newest
    #[arg(long, value_name = "N")]
    limit: Option<u64>,
    /// Go on where a limited search stopped, in the same snapshot
    #[arg(long, allow_hyphen_values = true)]
    cursor: Option<String>,
    /// Leave it running on the cluster, and print an ID for `spoor query result`
    #[arg(long, conflicts_with_all = ["cursor", "stats", "output"])]
    detach: bool,
    #[command(flatten)]
    shown: Shown,
}

#[derive(clap::Args)]
pub struct Shown {
    #[arg(long, short, value_enum, default_value = "raw")]
    pub output: Format,
    /// Print what the search cost on standard error
    #[arg(long)]
    pub stats: bool,
}

#[derive(clap::Args)]
pub struct ExplainArgs {
    #[arg(required_unless_present = "rule")]
    query: Option<String>,
    /// In place of a query, a scheduled rule's file or ID. Also gives its cost a day
    #[arg(long, conflicts_with_all = ["query", "Scope"])]
    rule: Option<String>,
    #[command(flatten)]
    scope: Scope,
    #[arg(long)]
    json: bool,
}

#[derive(clap::Args)]
pub struct ContextArgs {
    source: String,
    file: String,
    record: u64,
    /// The line's time, by which it is found if its file has been rotated since
    #[arg(long, value_name = "TIME")]
    time: Option<Timestamp>,
    /// The line's text, which tells it from another with its number and time
    #[arg(long, value_name = "TEXT", allow_hyphen_values = true)]
    raw: Option<String>,
    /// The line is marked as gone; with `=false`, it is in the present file
    #[arg(long, num_args = 0..=1, require_equals = true, default_missing_value = "true")]
    gone: Option<bool>,
    /// The `version` of a gone line, which tells it from an identical one
    #[arg(long, value_name = "VERSION")]
    of_version: Option<String>,
    /// An alert that the line raised, which does the same
    #[arg(long, value_name = "ID")]
    alert: Option<String>,
    /// How many lines on each side
    #[arg(long, short = 'n', default_value_t = 10)]
    lines: u64,
    #[command(flatten)]
    shown: Shown,
}

pub async fn run(args: Args, client: Client) -> Result<ExitCode> {
    let request =
        args.scope.apply(json!({ "query": args.query, "limit": args.limit, "cursor": args.cursor }));
    if args.detach {
        let job = client.post(&["jobs"], &request).json().await?;
        let id = cell(&job["id"]);
        note(&format!("`spoor query result {id}` gives the answer, for the next 24 hours."));
        say(&id)?;
        return Ok(ExitCode::SUCCESS);
    }
    show_answer(
        client
            .post(&["search"], &request)
            .param("relative_from", args.scope.is_relative().then_some(true))
            .lines()
            .await?,
        &args.query,
        args.shown.output,
        args.shown.stats,
    )
    .await
}

pub async fn context(args: ContextArgs, client: Client) -> Result<ExitCode> {
    let request = json!({
        "source": args.source,
        "file": args.file,
        "record": args.record,
        "time": args.time,
        "raw": args.raw,
        "gone": args.gone,
        "before": args.lines,
        "after": args.lines,
    });
    let call =
        client.post(&["context"], &request).param("version", args.of_version).param("alert", args.alert);
    show_answer(call.lines().await?, "", args.shown.output, args.shown.stats).await
}

fn daily_cost(daily: &Value) -> Option<String> {
    let [periods, least, most] = ["periods", "least_dollars", "most_dollars"].map(|key| daily[key].as_f64());
    let (periods, logs) = ((periods? * 100.0).round() / 100.0, bytes(daily["most_log_bytes"].as_u64()?));
    Some(format!(
        "\na day     {periods} periods, for ${:.2} to ${:.2}; at most {logs} of logs",
        least?, most?
    ))
}

pub async fn explain(args: ExplainArgs, client: Client) -> Result<()> {
    let call = match args.rule {
        Some(rule) => client.post(&["rule-costs"], &naming_rule(json!({}), rule)?),
        None => client.post(&["explain"], &args.scope.apply(json!({ "query": args.query }))),
    };
    let answer = call.json().await?;
    if args.json {
        return Ok(say_json(&answer)?);
    }
    let daily = daily_cost(&answer["daily"]).unwrap_or_default();
    let Explanation {
        query,
        index,
        must_scan,
        counted_from_index,
        sources,
        segments_pruned,
        lookups,
        cost,
        hints,
    } = serde_json::from_value(answer)?;
    // Logs are always in some segment, but a limited token is not told of those.
    let is_withheld = cost.segments == 0 && cost.log_bytes > 0;
    let extent = match is_withheld {
        true => format!("withheld; at most {} of logs", bytes(cost.log_bytes)),
        false => {
            let (segments, logs, blocks) = (cost.segments, bytes(cost.log_bytes), cost.blocks);
            format!("{segments} ({segments_pruned} pruned), with {logs} of logs in {blocks} blocks")
        }
    };
    let reads = if must_scan {
        format!("a scan of {}", scan_cost(&cost))
    } else if counted_from_index {
        "the index's own counts; logs only where those do not cover them".to_owned()
    } else if is_withheld {
        "the index, then only the blocks that it names".to_owned()
    } else {
        format!("{lookups} lookups in the index, then only the blocks that it names")
    };
    let hints: String = hints.iter().map(|hint| format!("\nhint      {hint}")).collect();
    Ok(say(&format!(
        "query     {query}\nindex     {index}\nsources   {}\nsegments  {extent}\nreads     {reads}{daily}{hints}",
        sources.join(", "),
    ))?)
}
