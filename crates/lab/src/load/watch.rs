//! The cluster's health and the store's load during a run.

use std::time::Duration;

use serde::Serialize;
use serde_json::Value;
use tokio::time::{MissedTickBehavior, interval, timeout_at};

use super::Run;
use crate::report::Report;
use crate::store::{Kind, Stats};

#[derive(Serialize)]
pub struct Sample {
    seconds: f64,
    lag_seconds: f64,
    files_pending: f64,
    segments: f64,
    merge_debt_segments: f64,
    nodes: usize,
    leader: Option<Value>,
}

/// Returns when the run's time is up.
pub async fn timeline(run: &Run, every: Duration) -> Vec<Sample> {
    let (mut samples, mut ticks) = (Vec::new(), interval(every));
    ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
    let sampling = async {
        loop {
            ticks.tick().await;
            let status = run.nodes.call(|node| async move { node.status().await }).await;
            samples.extend(status.map(|status| Sample::new(run.started.elapsed(), &status)));
        }
    };
    let _ = timeout_at(run.started + run.length, sampling).await;
    samples
}

impl Sample {
    fn new(at: Duration, status: &Value) -> Sample {
        let number = |value: &Value| value.as_f64().unwrap_or(f64::NAN);
        let nodes = status["nodes"].as_array().map_or(&[][..], Vec::as_slice);
        Sample {
            seconds: at.as_secs_f64(),
            lag_seconds: number(&status["lag_seconds"]),
            files_pending: number(&status["files_pending"]),
            segments: number(&status["segments"]),
            merge_debt_segments: number(&status["merge_debt"]["segments"]),
            nodes: nodes.len(),
            leader: nodes.iter().find(|node| node["leader"] == true).map(|node| node["address"].clone()),
        }
    }
}

pub fn report(report: &mut Report, samples: &[Sample]) {
    let most = |of: fn(&Sample) -> f64| samples.iter().map(of).fold(f64::NAN, f64::max);
    let mut leaders: Vec<_> = samples.iter().filter_map(|sample| sample.leader.as_ref()).collect();
    leaders.dedup();
    let figures = [
        ("max_lag_seconds", most(|sample| sample.lag_seconds)),
        ("max_files_pending", most(|sample| sample.files_pending)),
        ("max_segments", most(|sample| sample.segments)),
        ("max_merge_debt_segments", most(|sample| sample.merge_debt_segments)),
        ("min_nodes", -most(|sample| -(sample.nodes as f64))),
        ("leaders", leaders.len() as f64),
    ];
    report.section("cluster", &figures);
}

pub fn report_store(report: &mut Report, stats: &Stats, length: Duration) {
    for kind in Kind::ALL {
        let (tally, per_second) = (stats.sum("", &[kind]), |count: u64| count as f64 / length.as_secs_f64());
        if tally.requests > 0 {
            let figures = [
                ("requests_per_second", per_second(tally.requests)),
                ("faults_per_second", per_second(tally.faults)),
                ("throttled_per_second", per_second(tally.throttled)),
                ("mb_per_second", per_second(tally.bytes_in + tally.bytes_out) / 1e6),
                ("connections_per_second", per_second(tally.connections)),
                ("late_ms", tally.mean_late_ms()),
            ];
            report.row("store", &format!("{kind:?}").to_lowercase(), &figures);
        }
    }
}
