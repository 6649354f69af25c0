//! Prints an answer as it streams in, and says how far it can be trusted.

use std::borrow::Cow;
use std::process::ExitCode;

use anyhow::{Context, Result, bail};
use base64::Engine;
use futures::FutureExt;
use serde::Deserialize;
use serde_json::{Value, json};
use spoor_model::Timestamp;
use spoor_search::{Cost, Event, GapCode, Summary};

use super::{Format, Printer, ProgressLine, bytes, duration, note_line, scan_cost};
use crate::json_lines::Lines;

pub const EXIT_NO_MATCH: u8 = 1;
pub const EXIT_PARTIAL: u8 = 3;
/// Reading a tagged enum buffers the whole object first, which would be most of a large export's time.
const LINE_START: &[u8] = br#"{"type":"line","#;
const SWEEP_COLUMNS: &[&str] = &["indicator", "count", "first_seen", "last_seen", "sources"];
const UNCOVERED_SHOWN_MAX: usize = 20;

/// `query` tells what its rows mean, and may be empty.
pub async fn show_answer(mut events: Lines, query: &str, format: Format, stats: bool) -> Result<ExitCode> {
    let (mut printer, mut progress) = (Printer::new(format), ProgressLine::default());
    let (query, mut nothing_counted) = (spoor_query::parse(query), false);
    let (mut any_rejected, mut skipped_cost) = (false, None::<Cost>);
    let mut gone_lines = 0;
    let mut sweep_rows = Vec::new();
    printer.outlive_reader(true);
    loop {
        // Output is flushed only when the node has nothing more for now.
        if events.advance().now_or_never().transpose()?.is_none() {
            if format != Format::Table {
                printer.flush()?;
            }
            events.advance().await?;
        }
        let json = events.current().context("the answer was cut short")?;
        progress.clear();
        if json.starts_with(LINE_START) {
            printer.outlive_reader(false);
            gone_lines += u64::from(print_line(&mut printer, json)?);
            continue;
        }
        let event = serde_json::from_slice(json).context("cannot read the node's answer")?;
        if let (Event::Row { values }, Ok(query)) = (&event, &query) {
            nothing_counted |= query.pipeline.counted_nothing(values);
        }
        match &event {
            Event::Row { .. } if !nothing_counted => printer.outlive_reader(false),
            Event::Summary(_) => printer.outlive_reader(true),
            _ => {}
        }
        // Most feeds have columns of remarks. They put only an all-clear in doubt, and the summary says so.
        any_rejected |= matches!(&event, Event::Rejected(item) if item.columns.is_empty());
        match event {
            Event::Error { error } => bail!(error),
            Event::Scan(cost) => {
                note_line(&format!("The index cannot narrow this query: it scans {}.", scan_cost(&cost)))
            }
            Event::Progress(now) => {
                printer.flush()?;
                progress.show(&format!(
                    "{}/{} segments, {}/{} blocks, {} read",
                    now.segments_done,
                    now.segments,
                    now.blocks_done,
                    now.blocks,
                    bytes(now.raw_bytes)
                ));
            }
            Event::Summary(ref summary) => {
                if format == Format::Jsonl {
                    printer.json(&event)?;
                }
                print_sweep(&mut printer, sweep_rows)?;
                printer.flush()?;
                let code = conclude(summary, stats, nothing_counted);
                if gone_lines > 0 {
                    let (are, their) =
                        if gone_lines == 1 { ("is", "its file") } else { ("are", "their files") };
                    let which =
                        if format == Format::Table { "" } else { "; --output table or jsonl says which" };
                    note_line(&format!("  gone: {gone_lines} of these {are} no longer in {their}{which}"));
                }
                if let Some(cost) = skipped_cost {
                    // With room for what lands meanwhile.
                    let gigabytes = (cost.log_bytes as f64 * 1.1e-9) as u64 + 1;
                    note_line(&format!("  What was not searched needs one scan of {}.", scan_cost(&cost)));
                    note_line(&format!(
                        "  To run it, sweep again with --max-scan {gigabytes}GB, or narrow the time range."
                    ));
                }
                return Ok(if any_rejected { EXIT_PARTIAL.into() } else { code });
            }
            _ if format == Format::Jsonl => printer.json(&event)?,
            Event::Rejected(item) if !item.columns.is_empty() => {
                note_line(&format!("not searched: {}", item.text));
                note_line(&format!("  {}", item.reason))
            }
            Event::Rejected(item) => {
                note_line(&format!("not searched: line {}, `{}`: {}", item.line, item.text, item.reason))
            }
            Event::Skipped { indicator, reason, cost, .. } => {
                skipped_cost = Some(cost);
                note_line(&format!("not searched: `{indicator}`: {reason}"));
                sweep_rows.push(json!({ "indicator": indicator, "count": "not searched" }));
            }
            Event::Line(_) => gone_lines += u64::from(print_line(&mut printer, json)?),
            Event::Row { values } => match values.values().next() {
                Some(only) if format == Format::Raw && values.len() == 1 => {
                    printer.raw(super::cell(only).as_bytes())?
                }
                _ => printer.row(&[], &Value::Object(values))?,
            },
            Event::Indicator(report) => sweep_rows.push(json!(report)),
        }
    }
}

/// A table has the hits first, for whoever reads it. CSV keeps the order of the list, to be set beside it.
fn print_sweep(printer: &mut Printer, mut rows: Vec<Value>) -> std::io::Result<()> {
    if printer.format != Format::Csv {
        rows.sort_by_key(|row| row["count"] == 0);
    }
    rows.iter().try_for_each(|row| printer.row(SWEEP_COLUMNS, row))
}

/// What is printed of a [`spoor_search::Line`], with its time left as text.
#[derive(Deserialize)]
struct ShownLine<'a> {
    time: &'a str,
    #[serde(borrow)]
    source: Cow<'a, str>,
    #[serde(borrow)]
    file: Cow<'a, str>,
    record: u64,
    #[serde(borrow)]
    raw: Cow<'a, str>,
    raw_base64: Option<String>,
    #[serde(default)]
    gone: bool,
}

/// True if the line is gone and the summary must say so. Programs read raw lines and CSV, so those have no mark.
fn print_line(printer: &mut Printer, json: &[u8]) -> Result<bool> {
    if printer.format == Format::Jsonl {
        printer.raw(json)?;
        return Ok(false);
    }
    // Checking the text once is quicker than checking each string in it.
    let ShownLine { time, source, file, record, raw, raw_base64, gone } =
        serde_json::from_str(str::from_utf8(json)?)?;
    match (printer.format, raw_base64) {
        (Format::Raw, None) => printer.raw(raw.as_bytes())?,
        (Format::Raw, Some(exact)) => printer.raw(&base64::prelude::BASE64_STANDARD.decode(exact)?)?,
        _ => {
            let file =
                if gone && printer.format == Format::Table { format!("{file} (gone)").into() } else { file };
            let cells = [time, &source, &file, &record.to_string(), &raw];
            printer.cells_under(&["time", "source", "file", "record", "raw"], &cells)?;
        }
    }
    Ok(gone)
}

fn conclude(summary: &Summary, stats: bool, nothing_counted: bool) -> ExitCode {
    let (limited, missing): (Vec<_>, Vec<_>) =
        summary.uncovered.iter().partition(|gap| gap.code == GapCode::Limit);
    let state = match (missing.is_empty(), limited.is_empty()) {
        (false, _) => "PARTIAL",
        (true, false) => "cut by the limit",
        (true, true) => "complete",
    };
    let (took, lag) =
        (duration(summary.stats.elapsed_seconds), super::lag(summary.lag_seconds, summary.late_lag_seconds));
    let plural = if summary.lines == 1 { "" } else { "s" };
    note_line(&format!("{} result{plural} in {took}, {state}; indexing lag {lag}", summary.lines));
    let bound = |time: Timestamp| match time {
        Timestamp::MIN => "the start".to_owned(),
        Timestamp::MAX => "the end".to_owned(),
        time => time.to_string(),
    };
    let gaps: Vec<_> = missing.iter().filter(|gap| gap.code != GapCode::Skipped).collect();
    for gap in gaps.iter().take(UNCOVERED_SHOWN_MAX) {
        note_line(&format!(
            "  not covered: {} from {} to {}: {}",
            gap.source,
            bound(gap.from),
            bound(gap.to),
            gap.reason
        ));
    }
    if gaps.len() > UNCOVERED_SHOWN_MAX {
        note_line(&format!("  and {} more; --output jsonl lists them all", gaps.len() - UNCOVERED_SHOWN_MAX));
    }
    let has = |code| missing.iter().any(|gap| gap.code == code);
    if has(GapCode::FilesFailed) || has(GapCode::FileDeleted) {
        note_line(
            "  `spoor files --state failed`, `cut` or `gone` lists such files; `spoor source dismiss` accepts a file's loss",
        );
    }
    if has(GapCode::Undecoded) {
        note_line("  `spoor files --state undecoded` lists such files; `spoor source dismiss` accepts them");
    }
    summary.warnings.iter().for_each(|warning| note_line(&format!("  warning: {warning}")));
    summary.hints.iter().for_each(|hint| note_line(&format!("  hint: {hint}")));
    if has(GapCode::ScanLimit) {
        note_line(
            "  `--max-scan SIZE` raises the limit; `spoor explain` shows the most that the query can read",
        );
    }
    if let Some(cursor) = &summary.cursor {
        note_line(&format!("  next page: --cursor {cursor}"));
    }
    if summary.stats.cold_bytes > 0 {
        note_line(&format!(
            "It read {} from storage classes that charge for retrieval.",
            bytes(summary.stats.cold_bytes)
        ));
    }
    if stats {
        note_line(&json!(summary.stats).to_string());
    }
    if !missing.is_empty() {
        EXIT_PARTIAL.into()
    } else if summary.lines == 0 || nothing_counted {
        EXIT_NO_MATCH.into()
    } else {
        ExitCode::SUCCESS
    }
}
