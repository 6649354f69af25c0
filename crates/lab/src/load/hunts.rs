//! Hunts that start when they are due, however many are still waiting.

use std::ops::Range;
use std::sync::Arc;

use serde::Serialize;
use serde_json::json;
use spoor_loggen::IndicatorKind;

use super::Run;
use super::key::{AnswerKey, kind_name};
use super::outcome::{Outcome, Verdict, count, mean};
use super::schedule::{Arrival, Traffic};
use crate::harness::Client;
use crate::report::{Report, percentile};

#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    #[command(flatten)]
    pub traffic: Traffic,
    /// Spread each hunt over this many workers
    #[arg(long, value_name = "N")]
    workers: Option<usize>,
    // Off by default, because users hedge. It is only a control: with 2% of workers paused, answers were partial
    // after 30 s, against exact in 0.7 s. Turn it on to measure what hedging gains. See journal/search-hedging.md.
    #[arg(long)]
    no_hedging: bool,
}

#[derive(Serialize)]
pub struct Hunt {
    stage: usize,
    /// Its position in the corpus, by which the hunts of several processes can be told apart.
    indicator: usize,
    kind: IndicatorKind,
    hits: u64,
    first_time: bool,
    in_burst: bool,
    #[serde(flatten)]
    pub outcome: Outcome,
}

pub async fn run(
    run: &Arc<Run>,
    key: &Arc<AnswerKey>,
    args: &Args,
    arrivals: Vec<Arrival>,
) -> anyhow::Result<Vec<Hunt>> {
    let tuning = json!({ "workers": args.workers, "hedging": !args.no_hedging });
    let hunts = arrivals.into_iter().map(|Arrival { due, stage, in_burst, indicator, first_time }| {
        let (run, key, due) = (run.clone(), key.clone(), run.started + due);
        let request = json!({ "query": key.indicators()[indicator].query, "tuning": tuning });
        tokio::spawn(async move {
            let request = &request;
            let search = |node: Client| async move { node.search_with(request).await };
            let outcome = Outcome::of(&run, due, search, |answer| key.check_hunt(indicator, answer)).await;
            let planted = &key.indicators()[indicator];
            Hunt { stage, indicator, kind: planted.kind, hits: planted.hits, first_time, in_burst, outcome }
        })
    });
    Ok(futures::future::try_join_all(hunts).await?)
}

pub fn report(report: &mut Report, args: &Args, apart: &[Range<f64>], hunts: &[Hunt]) {
    for (stage, rate) in args.traffic.hunts_per_second.iter().enumerate() {
        let mut row = |name: &str, wanted: &dyn Fn(&Hunt) -> bool| {
            let chosen = hunts.iter().filter(|hunt| hunt.stage == stage && wanted(hunt));
            let outcomes: Vec<_> = chosen.map(|hunt| &hunt.outcome).collect();
            if !outcomes.is_empty() {
                add_row(report, &format!("stage_{stage}_{rate}_per_second"), name, &outcomes);
            }
        };
        row("all", &|_| true);
        row("first_time", &|hunt| hunt.first_time);
        row("in_burst", &|hunt| hunt.in_burst);
        for &(hits, _) in &args.traffic.mix {
            row(&format!("{hits}_lines"), &|hunt| hunt.hits == hits);
        }
        for span in apart {
            let (name, is_within) = (format!("seconds_{}_to_{}", span.start, span.end), |hunt: &Hunt| {
                span.contains(&hunt.outcome.due_seconds)
            });
            row(&name, &is_within);
            for &(hits, _) in &args.traffic.mix {
                row(&format!("{name}_{hits}_lines"), &|hunt| is_within(hunt) && hunt.hits == hits);
            }
        }
        for &(hits, _) in &args.traffic.mix {
            for kind in IndicatorKind::ALL {
                row(&format!("{hits}_lines_{}", kind_name(kind)), &|hunt| {
                    (hunt.hits, hunt.kind) == (hits, kind)
                });
            }
        }
    }
}

/// Hunts that got no right answer count as slower than all others.
fn add_row(report: &mut Report, table: &str, name: &str, outcomes: &[&Outcome]) {
    let wait = |outcome: &&Outcome| match outcome.verdict {
        Verdict::Right => outcome.wait_seconds * 1e3,
        _ => f64::INFINITY,
    };
    let waits: Vec<f64> = outcomes.iter().map(wait).collect();
    let figures = [
        ("hunts", outcomes.len() as f64),
        ("p50_ms", percentile(waits.clone(), 0.5)),
        ("p90_ms", percentile(waits.clone(), 0.9)),
        ("p99_ms", percentile(waits.clone(), 0.99)),
        ("answered_p99_ms", percentile(waits.into_iter().filter(|wait| wait.is_finite()).collect(), 0.99)),
        ("partial", count(outcomes, Verdict::Partial)),
        ("refused", count(outcomes, Verdict::Refused)),
        ("refusals", outcomes.iter().map(|outcome| outcome.refused_after_seconds.len() as f64).sum()),
        ("failed", count(outcomes, Verdict::Failed)),
        ("segments", mean(outcomes, |stats| stats.segments as f64)),
        ("blocks", mean(outcomes, |stats| stats.blocks as f64)),
        ("workers", mean(outcomes, |stats| stats.workers as f64)),
        ("hedges", mean(outcomes, |stats| stats.hedges as f64)),
        ("retries", mean(outcomes, |stats| stats.retries as f64)),
        ("requests", mean(outcomes, |stats| stats.store_requests as f64)),
        ("read_mb", mean(outcomes, |stats| (stats.index_bytes + stats.raw_bytes) as f64 / 1e6)),
        ("cpu_ms", mean(outcomes, |stats| stats.worker_cpu_seconds * 1e3)),
    ];
    report.row(table, name, &figures);
}
