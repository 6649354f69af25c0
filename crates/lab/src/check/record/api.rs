//! The HTTP API, keeping whatever arrived of an answer that was cut.

use std::time::Duration;

use anyhow::{Context, ensure};
use reqwest::{Method, RequestBuilder};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

use crate::check::history::{Count, Failure, Page, Question, Recorder, SeenLine, Shape, Summary};
use crate::check::logs::{digest, timestamp};

/// Longer than any pause, so that what a woken node says to an old request is heard.
const TIMEOUT: Duration = Duration::from_secs(90);

pub struct Api {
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
    pub fn new(servers: Vec<String>, token: Option<String>) -> Api {
        Api { servers, token, http: crate::http_client() }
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

    pub async fn list<T: DeserializeOwned>(&self, node: usize, call: &str) -> anyhow::Result<Vec<T>> {
        json_lines(self.request(node, Method::GET, call)).await
    }

    pub async fn one<T: DeserializeOwned>(&self, node: usize, call: &str) -> anyhow::Result<T> {
        self.list(node, call).await?.pop().context("the answer is empty")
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

    pub async fn page(
        &self,
        node: usize,
        question: &Question,
        cursor: Option<&str>,
        clock: &Recorder,
    ) -> Page {
        let mut page = Page { node, start: clock.now(), ..Page::default() };
        let call = if question.shape == Shape::Sweep { "sweep" } else { "search" };
        let request = self.request(node, Method::POST, call).json(&request_body(question, cursor));
        let (mut http_status, mut body) = (None, Vec::new());
        let received = async {
            let mut response = request.send().await?;
            http_status = Some(response.status().as_u16());
            while let Some(chunk) = response.chunk().await? {
                body.extend_from_slice(&chunk);
            }
            anyhow::Ok(())
        };
        let received = received.await;
        page.end = clock.now();
        let read = read_stream(&body, &mut page);
        if let Err(error) = read.or_else(|error| received.and(Err(error))) {
            page.summary = None;
            page.failure = Some(Failure { http_status, message: format!("{error:#}") });
        }
        page
    }
}

fn read_stream(body: &[u8], page: &mut Page) -> anyhow::Result<()> {
    for line in body.split(|&byte| byte == b'\n').filter(|line| !line.is_empty()) {
        ensure!(page.summary.is_none(), "the summary is not last");
        match serde_json::from_slice(line).with_context(|| String::from_utf8_lossy(line).into_owned())? {
            Streamed::Line { source, file, record, time, raw } => {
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
    Ok(())
}

fn request_body(question: &Question, cursor: Option<&str>) -> Value {
    let terms: Vec<_> = question.terms.iter().map(|term| term.text()).collect();
    let mut body = match question.shape {
        Shape::Lines => json!({ "query": terms[0], "limit": question.limit, "cursor": cursor }),
        Shape::Count => json!({ "query": format!("{} | count", terms[0]) }),
        Shape::CountByFile => json!({ "query": format!("{} | count by @file", terms[0]) }),
        Shape::Sweep => json!({ "indicators": terms }),
    };
    if let Some(source) = &question.source {
        body["sources"] = json!([source]);
    }
    if let Some((from, to)) = question.range_ms {
        (body["from"], body["to"]) = (json!(timestamp(from)), json!(timestamp(to)));
    }
    if let Some(workers) = question.workers {
        body["tuning"] = json!({ "workers": workers });
    }
    body
}

async fn json_lines<T: DeserializeOwned>(request: RequestBuilder) -> anyhow::Result<Vec<T>> {
    let response = request.send().await?;
    let (status, body) = (response.status(), response.bytes().await?);
    ensure!(status.is_success(), "{status}: {}", String::from_utf8_lossy(&body));
    Ok(serde_json::Deserializer::from_slice(&body).into_iter().collect::<Result<_, _>>()?)
}
