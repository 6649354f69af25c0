//! `spoor status` and `spoor files`.

use std::time::Duration;

use anyhow::Result;
use serde_json::{Value, json};

use super::ListArgs;
use crate::client::Client;
use crate::output::{Format, Printer, ProgressLine, bytes, cell, duration, lag, print_list, say, say_json};

const PROGRESS_INTERVAL: Duration = Duration::from_secs(1);
const FILE_TROUBLES: [(&str, &str, &str); 3] = [
    ("files_cut_short", "cut", "could be read only in part"),
    ("files_gone", "gone", "were deleted or overwritten after they were indexed"),
    ("files_kept", "kept", "could not be indexed again"),
];

#[derive(clap::Args)]
pub struct Args {
    /// List every source afresh, and return once nothing is pending
    #[arg(long)]
    wait: bool,
    #[arg(long)]
    json: bool,
}

#[derive(clap::Args)]
pub struct FilesArgs {
    /// cut: the end is unreadable; gone: deleted since; kept: could not be indexed again
    #[arg(long, value_parser = ["indexed", "pending", "failed", "cut", "gone", "kept", "undecoded"])]
    state: Option<String>,
    #[arg(long, value_name = "NAME")]
    source: Option<String>,
    #[command(flatten)]
    list: ListArgs,
}

pub async fn run(args: Args, client: Client) -> Result<()> {
    let status = if args.wait { settle(&client).await? } else { client.get(&["status"]).json().await? };
    Ok(if args.json { say_json(&status) } else { show(&status) }?)
}

pub async fn files(args: FilesArgs, client: Client) -> Result<()> {
    let mut files =
        client.get(&["files"]).param("state", args.state).param("source", args.source).lines().await?;
    let mut printer = Printer::new(args.list.output);
    while let Some(file) = files.next().await? {
        printer.row(&["source", "file", "state", "records", "error", "warning"], &file)?;
    }
    Ok(printer.flush()?)
}

/// Waits until nothing is pending, showing progress meanwhile.
pub async fn settle(client: &Client) -> Result<Value> {
    let mut line = ProgressLine::default();
    let mut settled = std::pin::pin!(client.get(&["status"]).param("wait", Some(true)).json());
    loop {
        let progress = async {
            tokio::time::sleep(PROGRESS_INTERVAL).await;
            client.get(&["status"]).json().await
        };
        tokio::select! {
            status = &mut settled => return status,
            status = progress => line.show(&status.as_ref().map_or_else(|_| String::new(), backlog)),
        }
    }
}

fn backlog(status: &Value) -> String {
    let estimate = |of: &Value| {
        let left =
            of["estimated_seconds"].as_f64().map(|seconds| format!(", about {} to go", duration(seconds)));
        left.unwrap_or_default()
    };
    let progress = status["reindexing"]["share_done"]
        .as_f64()
        .map(|share| format!(" ({}% done{})", (100.0 * share).floor(), estimate(&status["reindexing"])));
    let again = status["files_to_reindex"]
        .as_u64()
        .filter(|files| *files > 0)
        .map(|files| format!(", {files} to index again{}", progress.unwrap_or_default()));
    format!(
        "{} indexed, {} failed, {} pending ({}{}){}",
        status["files_indexed"],
        status["files_failed"],
        status["files_pending"],
        size(&status["bytes_pending"]),
        estimate(status),
        again.unwrap_or_default()
    )
}

fn size(value: &Value) -> String {
    bytes(value.as_u64().unwrap_or(0))
}

fn lag_of(status: &Value) -> String {
    lag(status["lag_seconds"].as_f64(), status["late_lag_seconds"].as_f64())
}

/// How many nodes each zone has, if any node names one.
fn zones(status: &Value) -> Option<String> {
    let mut counts = std::collections::BTreeMap::<_, usize>::new();
    status["nodes"]
        .as_array()?
        .iter()
        .for_each(|node| *counts.entry(node["zone"].as_str()).or_default() += 1);
    let parts = counts.iter().map(|(zone, nodes)| format!("{nodes} in {}", zone.unwrap_or("no zone")));
    counts.keys().any(Option::is_some).then(|| Vec::from_iter(parts).join(", "))
}

/// How far an upgrade has got, if one is under way.
fn upgrade(status: &Value) -> Option<String> {
    let mut releases = std::collections::BTreeMap::<_, Vec<_>>::new();
    for node in status["nodes"].as_array()? {
        let release = (node["latest_format"].as_u64()?, node["version"].as_str()?);
        releases.entry(release).or_default().push(cell(&node["address"]));
    }
    let in_force = status["format"].as_u64()?;
    let is_under_way = releases.len() > 1 || releases.keys().any(|(format, _)| *format > in_force);
    let lines = releases.iter().map(|((format, version), nodes)| {
        format!("\n  {version}, up to format {format}: {}", nodes.join(" "))
    });
    is_under_way.then(|| {
        format!("An upgrade is under way, and format {in_force} is in force.{}", String::from_iter(lines))
    })
}

/// Nothing if notifications would save too little to be worth setting up.
fn polling_advice(sources: &[Value]) -> Option<String> {
    const WORTHWHILE_DOLLARS: f64 = 50.0;
    let saving =
        |source: &Value| source["notifications_would_save_dollars_per_month"].as_f64().unwrap_or(0.0);
    let dear = Vec::from_iter(sources.iter().filter(|source| saving(source) > 0.0));
    let total: f64 = dear.iter().map(|source| saving(source)).sum();
    let dearest =
        dear.iter().max_by(|a, b| saving(a).total_cmp(&saving(b))).filter(|_| total >= WORTHWHILE_DOLLARS)?;
    Some(format!(
        "Busy sources that are polled every {:.0} s: {}. Notifications would save about ${total:.0} a month, most on {} (${:.0}).",
        dearest["poll_seconds"].as_f64()?,
        dear.len(),
        cell(&dearest["name"]),
        saving(dearest)
    ))
}

fn show(status: &Value) -> std::io::Result<()> {
    let each = |name: &str| status[name].as_array().into_iter().flatten();
    let leader = each("nodes")
        .find(|node| node["leader"] == true)
        .map_or("none".into(), |node| cell(&node["address"]));
    say(&format!(
        "lag    {}\nfiles  {}\nlogs   {} in {} records\nindex  {} in {} segments and {} routers; merge debt {} segments ({})\nnodes  {}, leader {leader}",
        lag_of(status),
        backlog(status),
        size(&status["log_bytes"]),
        status["records"],
        size(&status["index_bytes"]),
        status["segments"],
        status["routers"],
        status["merge_debt"]["segments"],
        size(&status["merge_debt"]["index_bytes"]),
        each("nodes").count(),
    ))?;
    if let Some(zones) = zones(status) {
        say(&format!("zones  {zones}"))?;
    }
    if let Some(upgrade) = upgrade(status) {
        say(&upgrade)?;
    }
    if let Some(time) = status["backed_up_at"].as_str() {
        say(&format!("The last whole backup is of {time}."))?;
    }
    status["trial"].as_str().map(say).transpose()?;
    if status["restoring"] == true {
        say(
            "The index is still being restored, and needs its backup. If `spoor restore` has stopped, run it again.",
        )?;
    }
    for node in each("silent_nodes") {
        let silence = duration(node["silent_seconds"].as_f64().unwrap_or_default());
        say(&format!(
            "Node {} is hung, killed or cut off: it has not answered for {silence}.",
            cell(&node["address"])
        ))?;
    }
    for declined in each("declined_duties") {
        let [node, duty, cause] = ["node", "duty", "cause"].map(|name| cell(&declined[name]));
        say(&format!("Node {node} has given up a duty ({duty}): {cause}"))?;
    }
    if status["current"] == false {
        say("The cluster did not answer just now; these are the last figures that this node heard.")?;
    }
    if let Some(problem) =
        status["alerting_error"].as_str().or(status["counting"]["last_error"]["message"].as_str())
    {
        say(&format!("Alerting is held up: {problem}"))?;
    }
    if let Some(count @ 1..) = status["rules_broken"].as_u64() {
        say(&format!("Saved rules that cannot run: {count}; `spoor rule list` says why."))?;
    }
    for item in each("scheduled_rules").chain(each("first_seen_rules")).chain(each("lists")) {
        item["warning"].as_str().map(say).transpose()?;
    }
    if let Some(loss) = status["counting"]["last_loss"]["message"].as_str() {
        say(loss)?;
    }
    if let Some(lag @ 10.0..) = status["counting"]["lag_seconds"].as_f64() {
        say(&format!(
            "Counting is {lag:.0} s behind, with {} matches to go.",
            status["counting"]["backlog"]
        ))?;
    }
    for (rule, seconds) in status["counting"]["held_seconds"].as_object().into_iter().flatten() {
        say(&format!("A verdict of rule {rule} has waited {seconds} s for files to be indexed."))?;
    }
    for (rule, windows) in status["counting"]["not_judged"].as_object().into_iter().flatten() {
        say(&format!("Rule {rule} has {windows} windows that may lack matches; a backtest judges them."))?;
        for source in status["counting"]["denied_sources"][rule].as_array().into_iter().flatten() {
            let source = source.as_str().unwrap_or_default();
            say(&format!(
                "Rule {rule} waits until the denied or archived files of {source} are read, deleted or dismissed."
            ))?;
        }
    }
    for source in each("sources") {
        for (count, state, what) in
            FILE_TROUBLES.into_iter().filter(|(count, ..)| source[count].as_u64() > Some(0))
        {
            say(&format!(
                "Files of {} that {what}: {}; see `spoor files --state {state}`.",
                cell(&source["name"]),
                source[count]
            ))?;
        }
    }
    if let Some(advice) = status["sources"].as_array().and_then(|sources| polling_advice(sources)) {
        say(&advice)?;
    }
    for warning in each("sources").flat_map(|source| source["warnings"].as_array()).flatten() {
        say(&cell(warning))?;
    }
    for source in each("sources") {
        let names: Vec<_> = source["skipped_names"].as_array().into_iter().flatten().map(cell).collect();
        if !names.is_empty() {
            say(&format!(
                "{} skips names that look like drafts: {}",
                cell(&source["name"]),
                names.join(", ")
            ))?;
        }
    }
    let sources = each("sources").map(|source| {
        let problems =
            ["listing_error", "indexing_error", "queue_error", "overlap"].map(|problem| &source[problem]);
        json!({
            "source": source["name"],
            "lag": lag_of(source),
            "indexed": source["files_indexed"],
            "pending": source["files_pending"],
            "failed": source["files_failed"],
            "skipped": source["files_skipped"],
            "logs": size(&source["log_bytes"]),
            "newest file": source["last_file_at"],
            "problem": problems.into_iter().filter(|problem| !problem.is_null()).collect::<Vec<_>>(),
        })
    });
    let destinations = each("destinations").map(|destination| {
        json!({
            "destination": destination["name"],
            "backlog": destination["backlog"],
            "unreadable": destination["unreadable"],
            "last error": destination["last_error"]["message"],
        })
    });
    for table in
        [sources.collect::<Vec<_>>(), destinations.collect()].iter().filter(|table| !table.is_empty())
    {
        say("\n")?;
        print_list(Format::Table, &[], table)?;
    }
    Ok(())
}
