//! Searches that read or return a great deal.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;

use anyhow::{Context, ensure};
use serde_json::json;
use spoor_loggen::IndicatorKind;

use super::{Bench, Cost};
use crate::harness::Answer;
use crate::store::Kind;

const SWEPT_INDICATORS: usize = 10_000;
const EXPORTED_LINES: u64 = 1_000_000;

/// Two searches that no index can prune: one looks at the text, the other parses every record.
pub async fn scan(bench: &mut Bench) -> anyhow::Result<()> {
    let planted =
        bench.truth.select(IndicatorKind::Substring, 1).next().context("the corpus has no substrings")?;
    // With these letters left open no three in a row are known, yet only planted substrings can match.
    let letters = bench.truth.indicators[planted].value.chars().enumerate();
    let pattern: String = letters
        .map(|(at, letter)| if [1, 3, 5, 8, 10].contains(&at) { "[a-z]".into() } else { letter.to_string() })
        .collect();
    let regex = regex::Regex::new(&pattern)?;
    let matching = bench.truth.indicators.iter().filter(|indicator| regex.is_match(&indicator.value));
    let expected: u64 = matching.map(|indicator| indicator.hits).sum();
    let (answer, cost) =
        bench.cost_of(bench.cluster.client(0).search(&format!("/(?i){pattern}/ | count"))).await?;
    ensure!(answer.count()? == expected, "the scan for {pattern} counted {:?}, not {expected}", answer.rows);
    report_scan(bench, "regex", &answer, &cost);

    let (answer, cost) = bench.cost_of(bench.cluster.client(0).search("* | count by action")).await?;
    let counted: Option<u64> = answer.rows.iter().map(|row| row["count"].as_u64()).sum();
    ensure!(
        counted == Some(bench.truth.records()),
        "the groups do not add up to all records: {:?}",
        answer.rows
    );
    report_scan(bench, "count_by_field", &answer, &cost);
    Ok(())
}

fn report_scan(bench: &mut Bench, name: &str, answer: &Answer, cost: &Cost) {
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

/// As in a threat feed, most indicators are absent: one in twenty has a hit and one in a hundred has 20.
pub async fn sweep(bench: &mut Bench) -> anyhow::Result<()> {
    let mut expected = BTreeMap::new();
    for kind in [IndicatorKind::Ipv4, IndicatorKind::Ipv6, IndicatorKind::Hash, IndicatorKind::Domain] {
        for (hits, most) in [(0, usize::MAX), (1, SWEPT_INDICATORS / 80), (20, SWEPT_INDICATORS / 400)] {
            let indicators = bench.truth.select(kind, hits).take(most.min(SWEPT_INDICATORS / 8));
            expected.extend(indicators.map(|at| (bench.truth.indicators[at].value.clone(), hits)));
        }
    }
    for nth in expected.len()..SWEPT_INDICATORS {
        let bits = xxhash_rust::xxh3::xxh3_128(&nth.to_le_bytes());
        // No generated address starts with 200 to 215.
        let address = Ipv4Addr::from((200 << 24) + (bits as u32 >> 4));
        expected
            .insert(if nth % 2 == 0 { address.to_string() } else { format!("{bits:032x}{:032x}", !bits) }, 0);
    }
    let indicators: Vec<String> = expected.keys().cloned().collect();
    let (answer, cost) = bench.cost_of(bench.cluster.client(0).sweep(&indicators)).await?;
    ensure!(answer.summary.status == "complete", "the sweep is partial: {:?}", answer.summary.uncovered);
    let counts =
        answer.rows.iter().map(|row| Some((row["indicator"].as_str()?.to_string(), row["count"].as_u64()?)));
    let found: BTreeMap<String, u64> = counts.collect::<Option<_>>().context("a sweep's row has no count")?;
    for (indicator, hits) in &expected {
        let count = found.get(indicator);
        ensure!(count == Some(hits), "the sweep counted {indicator} {count:?} times, not {hits}");
    }
    let reads = cost.store.sum("", &[Kind::Get]);
    let figures = [
        ("indicators", indicators.len() as f64),
        ("hits", expected.values().sum::<u64>() as f64),
        ("wait_seconds", answer.wait.as_secs_f64()),
        ("cpu_seconds", cost.cpu_seconds),
        ("requests", reads.requests as f64),
        ("read_mb", reads.bytes_out as f64 / 1e6),
    ];
    bench.report.section("sweep", &figures);
    Ok(())
}

/// The newest million lines of all sources.
pub async fn export(bench: &mut Bench) -> anyhow::Result<()> {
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
