//! Searches that read or return a great deal.

use anyhow::{Context, ensure};
use serde_json::json;
use spoor_loggen::IndicatorKind;

use super::{BenchRun, Cost};
use crate::harness::Answer;
use crate::questions::{ThreatFeed, unprunable_regex};
use crate::store::Kind;

pub const EXPORTED_LINES: u64 = 1_000_000;

/// Searches that no index can prune. The first looks at the text, and the others parse most records.
pub async fn scan(bench: &mut BenchRun) -> anyhow::Result<()> {
    let planted =
        bench.truth.select(IndicatorKind::Substring, 1).next().context("the corpus has no substrings")?;
    let (pattern, matching) = unprunable_regex(&bench.truth.indicators, planted)?;
    let expected: u64 = matching.iter().map(|&at| bench.truth.indicators[at].hits).sum();
    let (answer, cost) = bench.cost_of(bench.cluster.client(0).search(&format!("{pattern} | count"))).await?;
    ensure!(answer.count()? == expected, "the scan for {pattern} counted {:?}, not {expected}", answer.rows);
    report_scan(bench, "regex", &answer, &cost);

    for (name, query) in [
        // Summaries know no files, so this is a scan.
        ("count_by_field", "@file=* | count by action"),
        ("histogram", "* | histogram 1h"),
        ("stats", "* | stats count, distinct(src_ip), sum(bytes) by action"),
    ] {
        let (answer, cost) = bench.cost_of(bench.cluster.client(0).search(query)).await?;
        let counted: Option<u64> = answer.rows.iter().map(|row| row["count"].as_u64()).sum();
        ensure!(counted == Some(bench.truth.records()), "the groups of {query} add up to {counted:?}");
        report_scan(bench, name, &answer, &cost);
    }

    let (inside, cost) = bench.cost_of(bench.cluster.client(0).search("10.0.0.0/8 | count")).await?;
    let outside = bench.cluster.client(0).search("NOT 10.0.0.0/8 | count").await?;
    ensure!(
        inside.count()? + outside.count()? == bench.truth.records(),
        "a network and its rest do not add up"
    );
    report_scan(bench, "busy_network", &inside, &cost);
    Ok(())
}

fn report_scan(bench: &mut BenchRun, name: &str, answer: &Answer, cost: &Cost) {
    let share_read =
        cost.store.sum("logs", &[Kind::Get]).bytes_out as f64 / bench.truth.stored_bytes() as f64;
    // Blocks that were skipped after all must not pass for speed.
    let scanned_mb = bench.truth.raw_bytes() as f64 / 1e6 * share_read.min(1.0);
    let figures = [
        ("mb_per_cpu_second", scanned_mb / cost.cpu_seconds),
        ("wait_seconds", answer.wait.as_secs_f64()),
        ("percent_of_logs", 100.0 * share_read),
    ];
    bench.report.row("scans", name, &figures);
}

pub async fn sweeps(bench: &mut BenchRun) -> anyhow::Result<()> {
    sweep(bench, 10_000).await?;
    sweep(bench, 100_000).await
}

async fn sweep(bench: &mut BenchRun, size: usize) -> anyhow::Result<()> {
    let feed = ThreatFeed::padded(&bench.truth.indicators, size);
    let indicators = feed.indicators();
    let (answer, cost) = bench.cost_of(bench.cluster.client(0).sweep(&indicators)).await?;
    feed.check(&answer)?;
    let reads = cost.store.sum("", &[Kind::Get]);
    let figures = [
        ("hits", feed.hits() as f64),
        ("wait_seconds", answer.wait.as_secs_f64()),
        ("cpu_seconds", cost.cpu_seconds),
        ("requests", reads.requests as f64),
        ("read_mb", reads.bytes_out as f64 / 1e6),
    ];
    bench.report.row("sweeps", &format!("{size}_indicators"), &figures);
    Ok(())
}

/// The newest million lines of all sources.
pub async fn export(bench: &mut BenchRun) -> anyhow::Result<()> {
    let request = json!({ "query": "*", "limit": EXPORTED_LINES });
    let (answer, cost) = bench.cost_of(bench.cluster.client(0).search_with(&request)).await?;
    let lines = answer.distinct_lines()?.len() as u64;
    ensure!(lines == EXPORTED_LINES.min(bench.truth.records()), "the export gave {lines} lines");
    let megabytes = answer.lines.iter().map(|line| line.raw.len()).sum::<usize>() as f64 / 1e6;
    let figures = [
        ("lines", lines as f64),
        ("wait_seconds", answer.wait.as_secs_f64()),
        ("mb_per_second", megabytes / answer.wait.as_secs_f64()),
        ("cpu_seconds", cost.cpu_seconds),
    ];
    bench.report.section("export", &figures);
    Ok(())
}
