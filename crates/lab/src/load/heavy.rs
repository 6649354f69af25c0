//! Scans and sweeps that compete with the hunts, each starting again as soon as it ends.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use futures::future::try_join_all;
use jiff::Timestamp;
use serde::Serialize;
use serde_json::json;
use spoor_loggen::IndicatorKind;
use tokio::time::Instant;

use super::Run;
use super::key::AnswerKey;
use super::outcome::{Outcome, Verdict, count, mean};
use crate::harness::Client;
use crate::questions::{ThreatFeed, unprunable_regex};
use crate::report::{Report, percentile};

#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    /// Regular expressions that no index can prune, running at once
    #[arg(long, default_value_t = 0, value_name = "N")]
    scans: usize,
    /// Each reads this many of the corpus's first days
    #[arg(long, default_value_t = 7, value_name = "N")]
    scan_days: u16,
    /// Sweeps of 10,000 indicators, running at once
    #[arg(long, default_value_t = 0, value_name = "N")]
    sweeps: usize,
}

/// So that a job which is refused at once does not spin.
const SHORTEST_ROUND: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
#[serde(rename_all = "lowercase")]
enum Kind {
    Scan,
    Sweep,
}

#[derive(Serialize)]
pub struct Job {
    kind: Kind,
    #[serde(flatten)]
    pub outcome: Outcome,
}

pub async fn run(run: &Arc<Run>, key: &Arc<AnswerKey>, args: &Args) -> anyhow::Result<Vec<Job>> {
    let kinds = [vec![Kind::Scan; args.scans], vec![Kind::Sweep; args.sweeps]].concat();
    let repeat = async |kind| {
        let (mut jobs, mut due) = (Vec::new(), run.started);
        while due < run.started + run.length {
            let outcome = match kind {
                Kind::Scan => scan(run, key, due, args.scan_days).await?,
                Kind::Sweep => sweep(run, key, due).await,
            };
            jobs.push(Job { kind, outcome });
            due = Instant::now().max(due + SHORTEST_ROUND);
        }
        anyhow::Ok(jobs)
    };
    Ok(try_join_all(kinds.into_iter().map(repeat)).await?.into_iter().flatten().collect())
}

async fn scan(run: &Run, key: &AnswerKey, due: Instant, days: u16) -> anyhow::Result<Outcome> {
    let planted = key.indicators().iter().rposition(|planted| planted.kind == IndicatorKind::Substring);
    let (query, found) =
        unprunable_regex(key.indicators(), planted.context("the corpus has no substrings")?)?;
    // A node would answer the very same request from memory.
    let novelty = Duration::from_micros(rand::random_range(0..1_000_000));
    let to = Timestamp::from_second(key.corpus.spec().start + i64::from(days) * 86_400)? - novelty;
    let request = &json!({ "query": query, "to": to });
    let search = |node: Client| async move { node.search_with(request).await };
    Ok(Outcome::of(run, due, search, |answer| key.check(&found, 0..to.as_microsecond(), answer)).await)
}

async fn sweep(run: &Run, key: &AnswerKey, due: Instant) -> Outcome {
    let feed = ThreatFeed::new(key.indicators());
    // Nodes keep a list that they have seen, and no two real feeds are the same.
    let novelty = format!("{:032x}", rand::random::<u128>());
    let indicators = &[feed.indicators(), vec![novelty]].concat();
    let search = |node: Client| async move { node.sweep(indicators).await };
    Outcome::of(run, due, search, |answer| feed.check(answer)).await
}

pub fn report(report: &mut Report, jobs: &[Job]) {
    for (kind, name) in [(Kind::Scan, "scans"), (Kind::Sweep, "sweeps")] {
        let outcomes: Vec<_> = jobs.iter().filter(|job| job.kind == kind).map(|job| &job.outcome).collect();
        if outcomes.is_empty() {
            continue;
        }
        let waits: Vec<f64> = outcomes.iter().map(|outcome| outcome.wait_seconds).collect();
        let figures = [
            ("runs", outcomes.len() as f64),
            ("right", count(&outcomes, Verdict::Right)),
            ("p50_seconds", percentile(waits.clone(), 0.5)),
            ("max_seconds", waits.into_iter().fold(0.0, f64::max)),
            ("scanned_gb", mean(&outcomes, |stats| stats.scanned_bytes as f64 / 1e9)),
            ("index_gb", mean(&outcomes, |stats| stats.index_bytes as f64 / 1e9)),
            ("workers", mean(&outcomes, |stats| stats.workers as f64)),
            ("requests", mean(&outcomes, |stats| stats.store_requests as f64)),
            ("cpu_seconds", mean(&outcomes, |stats| stats.worker_cpu_seconds)),
        ];
        report.row("heavy", name, &figures);
    }
}
