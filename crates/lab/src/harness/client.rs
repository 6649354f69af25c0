//! Spoor's HTTP API.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use serde::Deserialize;
use serde_json::{Value, json};

use crate::truth::LineId;

#[derive(Clone)]
pub struct Client {
    url: String,
    token: Option<String>,
    http: reqwest::Client,
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
pub struct Line {
    pub source: String,
    pub file: String,
    pub record: u64,
    pub time: jiff::Timestamp,
    pub raw: String,
}

#[derive(Clone, Debug, Deserialize)]
pub struct Summary {
    pub status: String,
    pub lines: u64,
    pub uncovered: Vec<Value>,
    pub cursor: Option<String>,
    pub lag_seconds: Option<f64>,
    pub stats: SearchStats,
}

#[derive(Clone, Copy, Debug, Deserialize, serde::Serialize)]
pub struct SearchStats {
    pub segments: u64,
    pub workers: u64,
    pub hedges: u64,
    pub retries: u64,
    pub blocks: u64,
    pub scanned_bytes: u64,
    pub worker_cpu_seconds: f64,
    pub store_requests: u64,
    pub index_bytes: u64,
    pub raw_bytes: u64,
    pub elapsed_seconds: f64,
    #[serde(default)]
    pub requests: Purposes,
}

/// What the store requests were for. 0.4.0 does not say.
#[derive(Clone, Copy, Debug, Default, Deserialize, serde::Serialize)]
#[serde(default)]
pub struct Purposes {
    pub routers: u64,
    pub probes: u64,
    pub false_probes: u64,
    pub loose_probes: u64,
    pub block_table: u64,
    pub logs: u64,
    pub hedges: u64,
    pub other: u64,
}

#[derive(Debug)]
pub struct Answer {
    pub lines: Vec<Line>,
    /// Of an aggregate or a sweep.
    pub rows: Vec<Value>,
    pub summary: Summary,
    /// From sending the request to the last byte.
    pub wait: Duration,
    pub last_byte_at: Instant,
}

#[derive(Deserialize)]
#[serde(tag = "type", rename_all = "lowercase")]
enum Event {
    Line(Line),
    Row {
        values: Value,
    },
    Indicator(Value),
    Summary(Summary),
    #[serde(other)]
    Other,
}

impl Answer {
    /// Fails unless the answer is complete, newest first, and holds no line twice.
    pub fn complete_lines(&self) -> anyhow::Result<BTreeSet<LineId>> {
        ensure!(self.summary.status == "complete", "the answer is partial: {:?}", self.summary.uncovered);
        self.distinct_lines()
    }

    /// Fails unless the lines are newest first, each there once, and as many as the summary says.
    pub fn distinct_lines(&self) -> anyhow::Result<BTreeSet<LineId>> {
        let ids: BTreeSet<_> =
            self.lines.iter().map(|line| (line.source.clone(), line.file.clone(), line.record)).collect();
        ensure!(ids.len() == self.lines.len(), "a line came twice");
        ensure!(self.summary.lines == ids.len() as u64, "{} lines came, but {:?}", ids.len(), self.summary);
        ensure!(self.lines.is_sorted_by(|a, b| a.time >= b.time), "the lines are not newest first");
        Ok(ids)
    }

    /// The complete result of `| count`.
    pub fn count(&self) -> anyhow::Result<u64> {
        ensure!(self.summary.status == "complete", "the count is partial: {:?}", self.summary.uncovered);
        match &self.rows[..] {
            [row] => row["count"].as_u64().with_context(|| format!("no count in {row}")),
            rows => bail!("a count gave {} rows", rows.len()),
        }
    }
}

impl Client {
    /// `url` is what `--server` takes.
    pub fn new(url: String) -> Client {
        Client { url, token: None, http: crate::http_client() }
    }

    pub fn with_token(self, token: Option<String>) -> Client {
        Client { token, ..self }
    }

    pub fn url(&self) -> &str {
        &self.url
    }

    pub async fn search(&self, query: &str) -> anyhow::Result<Answer> {
        self.search_with(&json!({ "query": query })).await
    }

    /// `request` is the body of `POST /search`.
    pub async fn search_with(&self, request: &Value) -> anyhow::Result<Answer> {
        self.answer("search", request).await.with_context(|| format!("searching {request}"))
    }

    pub async fn sweep(&self, indicators: &[String]) -> anyhow::Result<Answer> {
        self.answer("sweep", &json!({ "indicators": indicators })).await
    }

    async fn answer(&self, call: &str, request: &Value) -> anyhow::Result<Answer> {
        let started = Instant::now();
        let body = self.post(call, request).await?;
        let (wait, last_byte_at) = (started.elapsed(), Instant::now());
        let (mut lines, mut rows, mut summary) = (Vec::new(), Vec::new(), None);
        for event in serde_json::Deserializer::from_slice(&body).into_iter() {
            ensure!(summary.is_none(), "the summary is not last");
            match event? {
                Event::Line(line) => lines.push(line),
                Event::Row { values } | Event::Indicator(values) => rows.push(values),
                Event::Summary(last) => summary = Some(last),
                Event::Other => {}
            }
        }
        Ok(Answer { lines, rows, summary: summary.context("the answer has no summary")?, wait, last_byte_at })
    }

    pub async fn status(&self) -> anyhow::Result<Value> {
        self.get("status").await?.pop().context("the status is empty")
    }

    /// The address that the leader gives its peers, in this node's opinion.
    pub async fn leader(&self) -> anyhow::Result<Option<String>> {
        let status = self.status().await?;
        let leader = status["nodes"].as_array().into_iter().flatten().find(|node| node["leader"] == true);
        Ok(leader.and_then(|node| node["address"].as_str()).map(String::from))
    }

    /// The JSON lines of `GET /api/v1/{call}`.
    pub async fn get(&self, call: &str) -> anyhow::Result<Vec<Value>> {
        let body = self.send(self.http.get(format!("{}/api/v1/{call}", self.url))).await?;
        Ok(serde_json::Deserializer::from_slice(&body).into_iter().collect::<Result<_, _>>()?)
    }

    pub async fn post(&self, call: &str, request: &Value) -> anyhow::Result<bytes::Bytes> {
        self.send(self.http.post(format!("{}/api/v1/{call}", self.url)).json(request)).await
    }

    pub async fn patch(&self, call: &str, request: &Value) -> anyhow::Result<()> {
        self.send(self.http.patch(format!("{}/api/v1/{call}", self.url)).json(request)).await.map(drop)
    }

    pub async fn delete(&self, call: &str) -> anyhow::Result<()> {
        self.send(self.http.delete(format!("{}/api/v1/{call}", self.url))).await.map(drop)
    }

    pub async fn is_ready(&self) -> bool {
        self.send(self.http.get(format!("{}/readyz", self.url))).await.is_ok()
    }

    async fn send(&self, mut request: reqwest::RequestBuilder) -> anyhow::Result<bytes::Bytes> {
        if let Some(token) = &self.token {
            request = request.bearer_auth(token);
        }
        send(request).await
    }
}

/// The body of a successful response.
pub async fn send(request: reqwest::RequestBuilder) -> anyhow::Result<bytes::Bytes> {
    let response = request.send().await?;
    let (status, body) = (response.status(), response.bytes().await?);
    ensure!(status.is_success(), Refused { status, text: String::from_utf8_lossy(&body).into() });
    Ok(body)
}

/// The error for any status but 2xx.
#[derive(Debug, thiserror::Error)]
#[error("{status}: {text}")]
pub struct Refused {
    pub status: reqwest::StatusCode,
    text: String,
}
