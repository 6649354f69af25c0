//! What became of one search.

use serde::Serialize;
use tokio::time::Instant;

use super::Run;
use crate::harness::{Answer, Refused, SearchStats};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Verdict {
    Right,
    Partial,
    /// With status 429.
    Refused,
    Failed,
    /// It claimed to be complete.
    Wrong,
}

#[derive(Serialize)]
pub struct Outcome {
    pub due_seconds: f64,
    /// From when it was due, so that the driver's own delays and any retries count.
    pub wait_seconds: f64,
    pub verdict: Verdict,
    pub trouble: Option<String>,
    pub stats: Option<SearchStats>,
}

impl Outcome {
    pub fn judge(
        run: &Run,
        due: Instant,
        answer: anyhow::Result<Answer>,
        check: impl FnOnce(&Answer) -> anyhow::Result<()>,
    ) -> Outcome {
        let wait_seconds = due.elapsed().as_secs_f64();
        let stats = answer.as_ref().ok().map(|answer| answer.summary.stats);
        let (verdict, trouble) = match answer.map(|answer| (check(&answer), answer.summary.status)) {
            Ok((Ok(()), _)) => (Verdict::Right, None),
            Ok((Err(error), status)) if status == "complete" => (Verdict::Wrong, Some(error)),
            Ok((Err(error), _)) => (Verdict::Partial, Some(error)),
            Err(error) if error.downcast_ref::<Refused>().is_some_and(|refused| refused.status == 429) => {
                (Verdict::Refused, Some(error))
            }
            Err(error) => (Verdict::Failed, Some(error)),
        };
        let trouble = trouble.map(|error| format!("{error:#}"));
        Outcome { due_seconds: (due - run.started).as_secs_f64(), wait_seconds, verdict, trouble, stats }
    }
}

/// Over the searches that ended with a summary.
pub fn mean(outcomes: &[&Outcome], of: impl Fn(&SearchStats) -> f64) -> f64 {
    let values: Vec<f64> = outcomes.iter().filter_map(|outcome| outcome.stats.as_ref()).map(of).collect();
    values.iter().sum::<f64>() / values.len() as f64
}

pub fn count(outcomes: &[&Outcome], verdict: Verdict) -> f64 {
    outcomes.iter().filter(|outcome| outcome.verdict == verdict).count() as f64
}
