//! What became of one search.

use std::time::Duration;

use anyhow::Context;
use parking_lot::Mutex;
use reqwest::StatusCode;
use serde::Serialize;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use super::Run;
use super::balancer::has_status;
use crate::harness::{Answer, Client, SearchStats};

/// The least that a node asks for when it refuses.
const RETRY_AFTER: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Verdict {
    Right,
    Partial,
    /// With status 429, each time it was sent.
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
    /// When it was last sent. What comes before is lost to refusals, or to a node that the balancer gave up.
    pub sent_after_seconds: f64,
    /// When each refusal came, also from when it was due.
    pub refused_after_seconds: Vec<f64>,
    pub verdict: Verdict,
    pub trouble: Option<String>,
    pub stats: Option<SearchStats>,
}

impl Outcome {
    /// Sends a search when it is due, and again after a refusal, as a well-behaved client would.
    pub async fn of<Search: Future<Output = anyhow::Result<Answer>>>(
        run: &Run,
        due: Instant,
        search: impl Fn(Client) -> Search,
        check: impl FnOnce(&Answer) -> anyhow::Result<()>,
    ) -> Outcome {
        sleep_until(due).await;
        let (mut refused_after_seconds, sent) = (Vec::new(), Mutex::new(due));
        let search = |node| {
            *sent.lock() = Instant::now();
            search(node)
        };
        let attempts = async {
            for attempt in 0..run.retries {
                let answer = run.nodes.call(&search).await;
                if !answer.as_ref().is_err_and(is_refusal) {
                    return answer;
                }
                refused_after_seconds.push(due.elapsed().as_secs_f64());
                sleep((RETRY_AFTER * (1 << attempt)).mul_f64(rand::random_range(1.0..2.0))).await;
            }
            run.nodes.call(&search).await
        };
        let answer = timeout_at(due + run.nodes.patience, attempts).await.context("no answer came").flatten();
        // The time that the lab takes to parse an answer is not Spoor's.
        let ended = answer.as_ref().map_or(Instant::now(), |answer| answer.last_byte_at.into());
        let wait_seconds = (ended - due).as_secs_f64();
        let stats = answer.as_ref().ok().map(|answer| answer.summary.stats);
        let (verdict, trouble) = match answer.map(|answer| (check(&answer), answer.summary.status)) {
            Ok((Ok(()), _)) => (Verdict::Right, None),
            Ok((Err(error), status)) if status == "complete" => (Verdict::Wrong, Some(error)),
            Ok((Err(error), _)) => (Verdict::Partial, Some(error)),
            Err(error) if is_refusal(&error) => {
                refused_after_seconds.push(wait_seconds);
                (Verdict::Refused, Some(error))
            }
            Err(error) => (Verdict::Failed, Some(error)),
        };
        let trouble = trouble.map(|error| format!("{error:#}"));
        Outcome {
            due_seconds: (due - run.started).as_secs_f64(),
            wait_seconds,
            sent_after_seconds: (sent.into_inner() - due).as_secs_f64(),
            refused_after_seconds,
            verdict,
            trouble,
            stats,
        }
    }
}

fn is_refusal(error: &anyhow::Error) -> bool {
    has_status(error, StatusCode::TOO_MANY_REQUESTS)
}

/// Over the searches that ended with a summary.
pub fn mean(outcomes: &[&Outcome], of: impl Fn(&SearchStats) -> f64) -> f64 {
    let values: Vec<f64> = outcomes.iter().filter_map(|outcome| outcome.stats.as_ref()).map(of).collect();
    values.iter().sum::<f64>() / values.len() as f64
}

pub fn count(outcomes: &[&Outcome], verdict: Verdict) -> f64 {
    outcomes.iter().filter(|outcome| outcome.verdict == verdict).count() as f64
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering};

    use serde_json::json;

    use super::*;
    use crate::load::balancer::Balancer;

    /// A search on a node that refuses the first `refusals` and fails the rest.
    async fn outcome(refusals: usize, retries: u8) -> Outcome {
        let asked = std::sync::Arc::new(AtomicUsize::new(0));
        let search = async move || match asked.fetch_add(1, Ordering::Relaxed) < refusals {
            true => StatusCode::TOO_MANY_REQUESTS,
            false => StatusCode::BAD_REQUEST,
        };
        let routes = axum::Router::new().route("/api/v1/search", axum::routing::post(search));
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        tokio::spawn(axum::serve(listener, routes.fallback(async || ())).into_future());
        let nodes = Balancer::start(vec![url], None, Duration::from_secs(60));
        let run = Run { number: 0, nodes, started: Instant::now(), length: Duration::ZERO, retries };
        let search = |node: Client| async move { node.search_with(&json!({})).await };
        Outcome::of(&run, run.started, search, |_| Ok(())).await
    }

    #[tokio::test]
    async fn a_refused_search_is_sent_again_after_a_pause_and_every_refusal_counts() {
        let (let_in, kept_out) = tokio::join!(outcome(1, 3), outcome(usize::MAX, 1));
        assert_eq!((let_in.verdict, let_in.refused_after_seconds.len()), (Verdict::Failed, 1));
        assert!(let_in.wait_seconds >= RETRY_AFTER.as_secs_f64());
        assert_eq!((kept_out.verdict, kept_out.refused_after_seconds.len()), (Verdict::Refused, 2));
    }
}
