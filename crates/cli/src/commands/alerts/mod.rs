//! `spoor alerts`.

mod filter;
mod triage;

use anyhow::{Result, ensure};
use serde_json::{Value, json};

use self::filter::Filter;
use super::ListArgs;
use super::scope::whole_days;
use crate::client::Client;
use crate::output::{Format, Printer, cell, print_list, say};

#[derive(clap::Subcommand)]
enum Command {
    /// Show one alert in full, by the ID that a list or a message gave
    Show {
        id: String,
        #[command(flatten)]
        list: ListArgs,
    },
    #[command(flatten)]
    Triage(Box<triage::Command>),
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
    #[command(flatten)]
    filter: Filter,
    /// Keep printing alerts as they are recorded
    #[arg(long, short, conflicts_with = "limit")]
    follow: bool,
    #[command(flatten)]
    list: ListArgs,
}

pub async fn run(args: Args, client: Client) -> Result<()> {
    match args.command {
        Some(Command::Retention { span }) => return retention(span, &client).await,
        Some(Command::Show { id, list }) => return show(&id, list.output, &client).await,
        Some(Command::Triage(command)) => return triage::run(*command, &client).await,
        None => {}
    }
    let call = client.get(&["alerts"]).param("follow", Some(args.follow));
    let call =
        args.filter.params().into_iter().fold(call, |call, (name, value)| call.param(&name, Some(value)));
    let (mut alerts, mut printer) = (call.lines().await?, Printer::new(args.list.output));
    while let Some(mut alert) = alerts.next::<Value>().await? {
        if printer.format != Format::Jsonl {
            alert["delivery"] = delivery(&alert).into();
        }
        printer.row(
            &[
                "time", "level", "rule", "title", "author", "source", "file", "record", "delivery", "status",
                "assignee", "id",
            ],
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
    let fields = alert.as_object().into_iter().flatten().filter(|(field, _)| *field != "history");
    let mut rows = Vec::from_iter(fields.map(|(field, value)| json!({ "field": field, "value": value })));
    let history = alert["history"].as_array().into_iter().flatten();
    rows.extend(history.map(|event| json!({ "field": "history", "value": triage::in_words(event) })));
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
    let states = |key: &str, mark: &'static str| {
        let all = alert[key].as_object().into_iter().flatten();
        all.map(move |(name, state)| format!("{name}{mark}: {}", cell(state)))
    };
    match &Vec::from_iter(states("delivery", "").chain(states("former_delivery", " (removed)")))[..] {
        [] if alert["historical"] == true => "withheld".to_owned(),
        [] if alert["unrouted"] == true => "no destination".to_owned(),
        all => all.join(", "),
    }
}
