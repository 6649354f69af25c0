//! The HTTP API, keeping whatever arrived of an answer that was cut.

use std::time::Duration;

use anyhow::{Context, ensure};
use futures::future::try_join_all;
use reqwest::{Method, RequestBuilder};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep, timeout};

use super::scope::Scope;
use crate::check::history::{
    Alert, Around, Count, Failure, FileRow, HISTOGRAM_SPAN_MS, Page, Question, SeenLine, Shape, Status,
    Summary,
};
use crate::check::logs::{digest, timestamp};
use crate::check::recorder::Recorder;

/// Longer than any pause, so that what a woken node says to an old request is heard.
const TIMEOUT: Duration = Duration::from_secs(90);
const JOB_POLL_INTERVAL: Duration = Duration::from_millis(300);
const JOB_POLL_PATIENCE: Duration = Duration::from_secs(6);

pub struct Api {
    pub scope: Scope,
    servers: Vec<String>,
    token: Option<String>,
    http: reqwest::Client,
}

#[derive(Deserialize)]
#[serde(tag = "type", rename_all = "lowercase")]
enum Streamed {
    Line {
        source: String,
        file: String,
        record: u32,
        time: jiff::Timestamp,
        raw: String,
        #[serde(default)]
        gone: bool,
        #[serde(default)]
        gone_unknown: bool,
    },
    Row {
        values: Count,
    },
    Indicator(Count),
    Summary(Summary),
    Error {
        error: String,
    },
    #[serde(other)]
    Other,
}

impl Api {
    pub fn new(servers: Vec<String>, token: Option<String>, scope: Scope) -> Api {
        Api { scope, servers, token, http: crate::http_client() }
    }

    pub fn nodes(&self) -> usize {
        self.servers.len()
    }

    fn request(&self, node: usize, method: Method, call: &str) -> RequestBuilder {
        let mut request = self.http.request(method, format!("{}/api/v1/{call}", self.servers[node]));
        if let Some(token) = &self.token {
            request = request.bearer_auth(token);
        }
        request.timeout(TIMEOUT)
    }

    async fn list<T: DeserializeOwned>(&self, node: usize, call: &str) -> anyhow::Result<Vec<T>> {
        json_lines(self.request(node, Method::GET, call)).await
    }

    /// `None` if it cannot be reached. The wait is longer than a stalled read of the store.
    pub async fn is_ready(&self, node: usize) -> Option<bool> {
        let request = self.http.get(format!("{}/readyz", self.servers[node]));
        Some(request.timeout(Duration::from_secs(6)).send().await.ok()?.status().is_success())
    }

    pub async fn status(&self, node: usize) -> anyhow::Result<Status> {
        Ok(self.scope.narrow(self.list(node, "status").await?.pop().context("the answer is empty")?))
    }

    /// Leaves out the audit log's files, which are the product's own.
    pub async fn files(&self, node: usize) -> anyhow::Result<Vec<FileRow>> {
        let calls = self.scope.file_listings();
        let rows = try_join_all(calls.iter().map(|call| self.list::<Value>(node, call))).await?;
        let ours = rows.into_iter().flatten().filter(|row| row["source"] != "_audit");
        Ok(ours.map(serde_json::from_value).collect::<Result<_, _>>()?)
    }

    pub async fn alerts(&self, node: usize, parameters: &str) -> anyhow::Result<Vec<Alert>> {
        let mut alerts: Vec<Alert> = self.list(node, &format!("alerts?{parameters}")).await?;
        alerts.iter_mut().for_each(|alert| self.scope.shorten(&mut alert.rule));
        Ok(alerts)
    }

    pub async fn every_alert(&self, node: usize) -> anyhow::Result<Vec<Alert>> {
        let filters = self.scope.alert_filters();
        Ok(try_join_all(filters.iter().map(|filter| self.alerts(node, filter))).await?.concat())
    }

    pub async fn remove(&self, node: usize, call: &str) -> anyhow::Result<()> {
        json_lines::<Value>(self.request(node, Method::DELETE, call)).await.map(drop)
    }

    pub async fn send(
        &self,
        node: usize,
        method: Method,
        call: &str,
        body: &Value,
    ) -> anyhow::Result<Vec<Value>> {
        json_lines(self.request(node, method, call).json(body)).await
    }

    /// Gives its lookups and its segments.
    pub async fn explain(&self, node: usize, question: &Question) -> Option<(u64, u64)> {
        let ("search", body) = call_for(question, None, &self.scope) else { return None };
        let plan = self.send(node, Method::POST, "explain", &body).await.ok()?.pop()?;
        plan["lookups"].as_u64().zip(plan["cost"]["segments"].as_u64())
    }

    async fn detach(&self, node: usize, search: &Value) -> anyhow::Result<String> {
        let started = self.send(node, Method::POST, "jobs", search).await?.pop().unwrap_or_default();
        Ok(format!("jobs/{}", started["id"].as_str().context("the job has no ID")?))
    }

    /// Asks a node that knows the job to have ended. One that never ends is asked for too, and that refusal is judged.
    async fn result_of(
        &self,
        job: &str,
        node: &mut usize,
        page: &mut Page,
        clock: &Recorder,
    ) -> reqwest::Result<reqwest::Response> {
        let deadline = Instant::now() + 2 * TIMEOUT;
        loop {
            sleep(JOB_POLL_INTERVAL).await;
            *node = (*node + 1) % self.nodes();
            let polled = clock.now();
            let seen = timeout(JOB_POLL_PATIENCE, self.list::<Value>(*node, job)).await;
            let is_late = Instant::now() >= deadline;
            if is_late || matches!(seen, Ok(Ok(seen)) if seen.iter().any(|it| it["state"] != "running")) {
                let response = self.request(*node, Method::GET, &format!("{job}/result")).send().await?;
                // A job that was done runs again if an order to index one of its sources again has come in between.
                if is_late || response.status() != reqwest::StatusCode::CONFLICT {
                    return Ok(response);
                }
                page.restarts.push(polled..clock.now());
            }
        }
    }

    pub async fn page(
        &self,
        node: usize,
        question: &Question,
        cursor: Option<&str>,
        clock: &Recorder,
    ) -> Page {
        let mut page = Page { node, start: clock.now(), ..Page::default() };
        let (call, asked) = call_for(question, cursor, &self.scope);
        let (mut http_status, mut body, mut job) = (None, Vec::new(), None);
        let received = async {
            let mut response = if question.detached && cursor.is_none() {
                let (node, path) = job.insert((node, self.detach(node, &asked).await?));
                self.result_of(path, node, &mut page, clock).await?
            } else {
                self.request(node, Method::POST, call).json(&asked).send().await?
            };
            http_status = Some(response.status().as_u16());
            while let Some(chunk) = response.chunk().await? {
                body.extend_from_slice(&chunk);
            }
            anyhow::Ok(())
        };
        let received = received.await;
        page.end = clock.now();
        if let Some((node, path)) = job {
            let _ = self.remove(node, &path).await;
        }
        let read = read_stream(&body, http_status, &mut page);
        let reason = serde_json::from_slice::<Value>(&body).unwrap_or_default()["error"].take();
        let is_garbled = received.is_ok() && reason.as_str().is_none_or(str::is_empty);
        if let Err(error) = read.or_else(|error| received.and(Err(error))) {
            page.summary = None;
            page.failure = Some(Failure { http_status, message: format!("{error:#}"), is_garbled });
        }
        let gaps = page.summary.iter_mut().flat_map(|summary| &mut summary.uncovered);
        let sources = page.lines.iter_mut().map(|line| &mut line.source);
        sources.chain(gaps.map(|gap| &mut gap.source)).for_each(|source| self.scope.shorten(source));
        page
    }
}

fn read_stream(body: &[u8], http_status: Option<u16>, page: &mut Page) -> anyhow::Result<()> {
    for line in body.split(|&byte| byte == b'\n').filter(|line| !line.is_empty()) {
        ensure!(page.summary.is_none(), "the summary is not last");
        match serde_json::from_slice(line).with_context(|| String::from_utf8_lossy(line).into_owned())? {
            Streamed::Line { source, file, record, time, raw, gone, gone_unknown } => {
                page.gone_unknown.extend(gone_unknown.then_some(page.lines.len()));
                page.gone.extend(gone.then_some(page.lines.len()));
                let (time_ms, digest) = (time.as_millisecond(), digest(&raw));
                page.lines.push(SeenLine { source, file, record, time_ms, digest });
            }
            Streamed::Row { values: count } | Streamed::Indicator(count) => page.counts.push(count),
            Streamed::Summary(summary) => page.summary = Some(summary),
            Streamed::Error { error } => anyhow::bail!(error),
            Streamed::Other => {}
        }
    }
    ensure!(page.summary.is_some(), "the answer has no summary");
    ensure!(http_status == Some(200), "an answer came under a refusal's status");
    Ok(())
}

fn call_for(question: &Question, cursor: Option<&str>, scope: &Scope) -> (&'static str, Value) {
    let source = question.source.as_ref().map(|source| scope.full_name(source));
    if let Some(Around { file, record, time_ms, reach }) = &question.around {
        let time = time_ms.map(timestamp);
        let body = json!({
            "source": source, "file": file, "record": record, "time": time, "before": reach, "after": reach,
        });
        return ("context", body);
    }
    let terms: Vec<_> = question.terms.iter().map(|term| term.text()).collect();
    let mut body = match question.shape {
        Shape::Lines => json!({ "query": terms[0], "limit": question.limit, "cursor": cursor }),
        Shape::Count => json!({ "query": format!("{} | count", terms[0]) }),
        Shape::CountByFile => json!({ "query": format!("{} | count by @file", terms[0]) }),
        Shape::Sightings => {
            let measures = "count, min(@time) as first_seen, max(@time) as last_seen";
            json!({ "query": format!("{} | stats {measures}", terms[0]) })
        }
        Shape::Histogram => json!({ "query": format!("{} | histogram {HISTOGRAM_SPAN_MS}ms", terms[0]) }),
        Shape::Sweep => json!({ "indicators": terms }),
    };
    if let Some(sources) = source.map(|source| vec![source]).or_else(|| scope.sources()) {
        body["sources"] = json!(sources);
    }
    if let Some((from, to)) = question.range_ms {
        (body["from"], body["to"]) = (json!(timestamp(from)), json!(timestamp(to)));
    }
    if let Some(workers) = question.workers {
        body["tuning"]["workers"] = json!(workers);
    }
    if question.twin.is_some_and(|twin| !twin.routing) {
        body["tuning"]["routing"] = json!(false);
    }
    (if question.shape == Shape::Sweep { "sweep" } else { "search" }, body)
}

async fn json_lines<T: DeserializeOwned>(request: RequestBuilder) -> anyhow::Result<Vec<T>> {
    let response = request.send().await?;
    let (status, body) = (response.status(), response.bytes().await?);
    ensure!(status.is_success(), "{status}: {}", String::from_utf8_lossy(&body));
    Ok(serde_json::Deserializer::from_slice(&body).into_iter().collect::<Result<_, _>>()?)
}
