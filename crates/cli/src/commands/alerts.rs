//! `spoor alerts`.

use std::time::Duration;

use anyhow::{Result, ensure};
use serde_json::{Value, json};
use spoor_model::{Clock, SystemClock};

use super::scope::{parse_span, whole_days};
use super::{LEVELS, ListArgs};
use crate::client::Client;
use crate::output::{Format, Printer, print_list, say};

#[derive(clap::Subcommand)]
enum Command {
    /// Show one alert in full, by the ID that a list or a message gave
    Show {
        id: String,
        #[command(flatten)]
        list: ListArgs,
    },
    /// Show or set how long alerts are kept. One that is not yet delivered is always kept
    Retention {
        /// Whole days or weeks, like 90d, or `forever`
        span: Option<String>,
    },
}

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true)]
pub struct Args {
    #[command(subcommand)]
    command: Option<Command>,
    #[arg(long, value_name = "ID")]
    rule: Option<String>,
    #[arg(long, value_name = "NAME")]
    source: Option<String>,
    #[arg(long, value_parser = LEVELS, value_name = "LEVEL")]
    min_level: Option<String>,
    /// Only matches in files that were already there when their source was added, or only the others
    #[arg(long, value_name = "BOOL")]
    historical: Option<bool>,
    /// Recorded at most this long ago: 90m, 12h, 30d
    #[arg(long, value_parser = parse_span, value_name = "SPAN")]
    since: Option<Duration>,
    /// The alerts that a notification stands for, as it names them
    #[arg(long, value_name = "FIRST..LAST")]
    range: Option<String>,
    /// Only the newest N, newest first
    #[arg(long, value_name = "N", conflicts_with = "follow")]
    limit: Option<u64>,
    /// Keep printing alerts as they are recorded
    #[arg(long, short)]
    follow: bool,
    #[command(flatten)]
    list: ListArgs,
}

pub async fn run(args: Args, client: Client) -> Result<()> {
    match args.command {
        Some(Command::Retention { span }) => return retention(span, &client).await,
        Some(Command::Show { id, list }) => return show(&id, list.output, &client).await,
        None => {}
    }
    let call = client
        .get(&["alerts"])
        .param("rule", args.rule)
        .param("source", args.source)
        .param("min_level", args.min_level)
        .param("historical", args.historical)
        .param("since", args.since.map(|span| SystemClock.now().minus(span)))
        .param("range", args.range)
        .param("limit", args.limit)
        .param("newest_first", Some(args.limit.is_some()))
        .param("follow", Some(args.follow));
    let (mut alerts, mut printer) = (call.lines().await?, Printer::new(args.list.output));
    while let Some(mut alert) = alerts.next::<Value>().await? {
        if printer.format != Format::Jsonl {
            alert["delivery"] = delivery(&alert).into();
        }
        printer.row(
            &["time", "level", "rule", "title", "author", "source", "file", "record", "delivery", "id"],
            &alert,
        )?;
        if args.follow {
            printer.flush()?;
        }
    }
    printer.flush()?;
    ensure!(!args.follow, "the node has stopped");
    Ok(())
}

async fn show(id: &str, format: Format, client: &Client) -> Result<()> {
    let mut alert = client.get(&["alerts", id]).json().await?;
    if format == Format::Jsonl {
        return Ok(print_list(format, &[], &[alert])?);
    }
    alert["delivery"] = delivery(&alert).into();
    let fields = alert.as_object().into_iter().flatten();
    let rows = Vec::from_iter(fields.map(|(field, value)| json!({ "field": field, "value": value })));
    Ok(print_list(format, &["field", "value"], &rows)?)
}

async fn retention(span: Option<String>, client: &Client) -> Result<()> {
    let call = match span.as_deref() {
        None => client.get(&["alert-retention"]),
        Some("forever") => client.post(&["alert-retention"], &json!({ "days": null })),
        Some(span) => client.post(&["alert-retention"], &json!({ "days": whole_days(span)? })),
    };
    Ok(say(&call.json().await?["days"].as_u64().map_or("forever".to_owned(), |days| format!("{days}d")))?)
}

fn delivery(alert: &Value) -> String {
    match alert["delivery"].as_object() {
        Some(states) => states
            .iter()
            .map(|(name, state)| format!("{name}: {}", crate::output::cell(state)))
            .collect::<Vec<_>>()
            .join(", "),
        None if alert["historical"] == true => "withheld".to_owned(),
        None => String::new(),
    }
}
