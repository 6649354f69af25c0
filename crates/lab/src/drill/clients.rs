//! The calls that drills make, each recorded in the history.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use jiff::Timestamp;
use rand::seq::IndexedRandom;
use serde_json::{Value, json};

use super::PATIENCE;
use super::history::{Alert, Event, Found, History, Promise, Seconds};
use super::lines::{ADDRESS, Line};
use super::site::{EVERY_NODE, Site};
use crate::harness::{Client, Refused};

pub struct Clients {
    pub site: Site,
    pub history: Arc<History>,
    marks: AtomicU64,
}

/// Tries until `attempt` succeeds, or gives its last error once `patience` is over.
pub async fn keep_trying<T>(
    patience: Duration,
    mut attempt: impl AsyncFnMut() -> anyhow::Result<T>,
) -> anyhow::Result<T> {
    let mut last = anyhow!("there was no answer");
    let attempts = async {
        loop {
            match attempt().await {
                Ok(value) => return value,
                Err(error) => last = error,
            }
            tokio::time::sleep(Duration::from_millis(500)).await;
        }
    };
    let outcome = tokio::time::timeout(patience, attempts).await;
    outcome.map_err(|_| last.context(format!("after {} s", patience.as_secs())))
}

pub fn status_of(error: &anyhow::Error) -> Option<u16> {
    error.downcast_ref::<Refused>().map(|refused| refused.status.as_u16())
}

pub fn any_of(nodes: &[usize]) -> usize {
    *nodes.choose(&mut rand::rng()).expect("some node is sound")
}

impl Clients {
    pub fn new(site: Site, history: Arc<History>) -> Clients {
        Clients { site, history, marks: AtomicU64::new(0) }
    }

    pub fn any(&self) -> anyhow::Result<Client> {
        self.site.client(any_of(&EVERY_NODE))
    }

    /// A word by which a request is found in the audit log.
    pub fn next_mark(&self) -> String {
        format!("mark{}x", self.marks.fetch_add(1, Relaxed))
    }

    pub fn demand(&self, promise: Promise, holds: bool, evidence: impl FnOnce() -> String) {
        if !holds {
            self.history.note(Event::Broke(promise, evidence()));
        }
    }

    pub fn wrote(&self, start: Seconds, source: &str, time: Timestamp, lines: Vec<Line>) {
        let (lines, raised): (_, Vec<_>) = lines.into_iter().map(|line| (line.text, line.raises)).unzip();
        self.history.record(start, Event::Wrote { source: source.into(), time, lines });
        raised.into_iter().flatten().for_each(|owed| self.history.note(Event::Owed(owed)));
    }

    /// Repeats a creation until it is acknowledged. A conflict says that an earlier try took effect.
    pub async fn create(&self, call: &str, body: Value) -> anyhow::Result<()> {
        let attempt = async || match self.any()?.post(call, &body).await {
            Err(error) if status_of(&error) != Some(409) => Err(error),
            _ => Ok(()),
        };
        keep_trying(PATIENCE, attempt).await.with_context(|| format!("POST /{call}"))
    }

    pub async fn add_source(&self, name: &str, url: &str) -> anyhow::Result<()> {
        self.create("sources", json!({ "name": name, "url": url })).await
    }

    pub async fn save_rules(&self, text: &str) -> anyhow::Result<()> {
        let body = json!({ "files": [{ "name": "drill.yml", "text": text }] });
        let said = keep_trying(PATIENCE, async || self.any()?.post("rules", &body).await).await?;
        let said = String::from_utf8_lossy(&said);
        ensure!(!said.contains(r#""refused""#), "{said}");
        Ok(())
    }

    /// Returns once every file that is there now is indexed.
    pub async fn await_indexing(&self) -> anyhow::Result<()> {
        keep_trying(PATIENCE, async || self.any()?.get("status?wait=true").await).await.map(drop)
    }

    pub async fn create_token(&self, node: usize) -> anyhow::Result<()> {
        let (start, mark) = (self.history.now(), self.next_mark());
        self.site.client(node)?.post("tokens", &json!({ "name": mark, "role": "reader" })).await?;
        self.history.record(start, Event::Acknowledged { mark, is_token: true });
        Ok(())
    }

    /// Gives what a complete answer found.
    pub async fn search(&self, node: usize, source: &str, counts: bool) -> anyhow::Result<Found> {
        let (start, mark) = (self.history.now(), self.next_mark());
        // A count has no mark, so that the index and a node's memory may answer it.
        let query = if counts { format!("{ADDRESS} | count") } else { format!("{ADDRESS} NOT {mark}") };
        let request = json!({ "query": query, "sources": [source] });
        let answer = self.site.client(node)?.search_with(&request).await.inspect_err(|error| {
            let (status, error) = (status_of(error), format!("{error:#}"));
            self.history.record(start, Event::Unanswered { node, status, error });
        })?;
        let found = if counts {
            Found::Count(answer.rows.first().and_then(|row| row["count"].as_u64()).unwrap_or(0) as usize)
        } else {
            self.history.record(start, Event::Acknowledged { mark, is_token: false });
            Found::Lines(answer.lines.into_iter().map(|line| line.raw).collect())
        };
        let (uncovered, lag) = (Value::from(answer.summary.uncovered), answer.summary.lag_seconds);
        let gaps = serde_json::from_value(uncovered.clone()).expect("a gap has its times and its reason");
        let event = Event::Answered { node, source: source.into(), found: found.clone(), gaps, lag };
        self.history.record(start, event);
        ensure!(answer.summary.status == "complete", "node {node} gives a partial answer: {uncovered}");
        Ok(found)
    }

    pub async fn alerts(&self, node: usize, after: Option<&str>) -> anyhow::Result<Vec<Alert>> {
        let cursor = after.map(|cursor| format!("&cursor={cursor}")).unwrap_or_default();
        let listed = self.site.client(node)?.get(&format!("alerts?limit=1000000{cursor}")).await?;
        Ok(serde_json::from_value(listed.into())?)
    }
}
