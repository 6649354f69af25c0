//! Calls to a node's HTTP API.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail};
use futures::TryStreamExt;
use reqwest::header::{ACCEPT, RETRY_AFTER};
use reqwest::{Certificate, Method, RequestBuilder, StatusCode, Url};
use serde_json::Value;
use spoor_node::{END_MARK, WARNING};
use tokio_util::io::StreamReader;

use crate::json_lines::Lines;
use crate::output::note;

const OVERLOAD_PATIENCE: Duration = Duration::from_secs(120);
const PROBE_PAUSE: Duration = Duration::from_secs(5);
const PROBE_PATIENCE: Duration = Duration::from_secs(15);

#[derive(Clone, clap::Args)]
#[command(next_help_heading = "Connection")]
pub struct Connection {
    /// Any node of the cluster
    #[arg(
        long,
        global = true,
        env = "SPOOR_SERVER",
        default_value = "http://127.0.0.1:7878",
        value_name = "URL"
    )]
    pub server: String,
    /// An access token. For a node, an administrator's token that it accepts
    #[arg(long, global = true, env = "SPOOR_TOKEN", hide_env_values = true)]
    pub token: Option<String>,
    /// Trust this certificate authority for HTTPS, in place of the system's
    #[arg(long, global = true, env = "SPOOR_CA_FILE", value_name = "FILE")]
    pub ca_file: Option<PathBuf>,
}

impl Connection {
    fn url(&self) -> Result<Url> {
        node_url(&self.server).with_context(|| format!("`{}` is not a node's URL", self.server))
    }

    /// The address of the server's page.
    pub fn page(&self) -> Result<String> {
        let url = self.url()?;
        Ok(format!("{}{}/", url.origin().ascii_serialization(), url.path().trim_end_matches('/')))
    }

    /// Each server has its own, so that a session is sent only to the one that gave it.
    pub fn session_file(&self) -> Result<PathBuf> {
        let folder = crate::state::folder().context("there is no home folder to keep a session in")?;
        Ok(folder.join("sessions").join(self.page()?.replace('/', "%2F")))
    }

    pub fn client(&self) -> Result<Client> {
        let server = self.url()?;
        // A node closes a connection that has been idle for 30 s, and a request that meets that close fails.
        let http = reqwest::Client::builder().pool_idle_timeout(Duration::from_secs(20));
        let mut http = http.connect_timeout(Duration::from_secs(10));
        if let Some(file) = &self.ca_file {
            let pem = std::fs::read(file).with_context(|| format!("cannot read {}", file.display()))?;
            http = http.tls_certs_only(Certificate::from_pem_bundle(&pem)?);
        } else if server.scheme() == "http" {
            // Loading the system's certificates takes longer than many hunts.
            http = http.tls_certs_only([]);
        }
        if is_loopback(&server) {
            http = http.no_proxy();
        }
        Ok(Client {
            http: http.build()?,
            server,
            token: self.token.clone(),
            session_file: self.session_file().ok(),
        })
    }
}

/// A token goes to another machine in clear only if the user wrote `http://`.
fn node_url(server: &str) -> Option<Url> {
    if server.contains("://") {
        return Url::parse(server).ok().filter(|url| !url.cannot_be_a_base());
    }
    let with = |scheme| node_url(&format!("{scheme}://{server}"));
    with("http").filter(is_loopback).or_else(|| with("https"))
}

fn is_loopback(url: &Url) -> bool {
    matches!(url.host_str(), Some("127.0.0.1" | "localhost" | "[::1]"))
}

#[derive(Clone)]
pub struct Client {
    http: reqwest::Client,
    server: Url,
    token: Option<String>,
    /// It is read for each call, since a command such as `spoor mcp` outlasts a session.
    session_file: Option<PathBuf>,
}

pub struct Call(RequestBuilder, Client);

impl Client {
    pub fn get(&self, path: &[&str]) -> Call {
        self.call(Method::GET, path)
    }

    pub fn post(&self, path: &[&str], body: &impl serde::Serialize) -> Call {
        Call(self.call(Method::POST, path).0.json(body), self.clone())
    }

    pub fn patch(&self, path: &[&str], body: &Value) -> Call {
        Call(self.call(Method::PATCH, path).0.json(body), self.clone())
    }

    pub fn put(&self, path: &[&str], file: impl Into<reqwest::Body>) -> Call {
        Call(self.call(Method::PUT, path).0.body(file), self.clone())
    }

    pub fn delete(&self, path: &[&str]) -> Call {
        self.call(Method::DELETE, path)
    }

    /// Sends one message of the Model Context Protocol.
    pub fn mcp(&self, message: &Value) -> Call {
        let request = self.call_from_root(Method::POST, &["mcp"]).0;
        Call(request.header(ACCEPT, "application/json, text/event-stream").json(message), self.clone())
    }

    pub async fn needs_token(&self) -> Result<bool> {
        Ok(self.get(&["whoami"]).0.send().await?.status() == reqwest::StatusCode::UNAUTHORIZED)
    }

    /// For a step that may rightly take any time. It fails if the node stands still, whose kernel keeps the connection open.
    async fn while_alive<T>(&self, step: impl Future<Output = T>) -> Result<T> {
        let silence = async {
            let mut url = self.server.clone();
            url.path_segments_mut().expect("checked when connecting").pop_if_empty().push("healthz");
            // One miss may be this program's own pause.
            let mut misses = 0;
            while misses < 2 {
                tokio::time::sleep(PROBE_PAUSE).await;
                let answer = tokio::time::timeout(PROBE_PATIENCE, self.http.get(url.clone()).send()).await;
                misses = if answer.is_ok() { 0 } else { misses + 1 };
            }
        };
        tokio::select! {
            biased;
            outcome = step => Ok(outcome),
            () = silence => bail!("the node has stopped answering"),
        }
    }

    fn call(&self, method: Method, path: &[&str]) -> Call {
        self.call_from_root(method, &[&["api", "v1"], path].concat())
    }

    fn call_from_root(&self, method: Method, path: &[&str]) -> Call {
        let mut url = self.server.clone();
        url.path_segments_mut().expect("checked when connecting").pop_if_empty().extend(path);
        let request = self.http.request(method, url);
        let session = || Some(std::fs::read_to_string(self.session_file.as_ref()?).ok()?.trim().to_owned());
        let request = match self.token.clone().or_else(session) {
            Some(token) => request.bearer_auth(token),
            None => request,
        };
        Call(request, self.clone())
    }
}

impl Call {
    pub fn param(self, name: &str, value: Option<impl serde::Serialize>) -> Self {
        Self(self.0.query(&[(name, value)]), self.1)
    }

    pub async fn json(self) -> Result<Value> {
        let (client, response) = (self.1.clone(), self.send().await?);
        Ok(client.while_alive(response.json()).await??)
    }

    pub async fn lines(self) -> Result<Lines> {
        let response = Self(self.0.header(END_MARK, "1"), self.1.clone()).send().await?;
        if let Some(warning) = response.headers().get(WARNING).and_then(|it| it.to_str().ok()) {
            note(&format!("warning: {warning}"));
        }
        // A node of an earlier release sends none.
        let awaits_mark = response.headers().contains_key(END_MARK);
        let body = futures::stream::try_unfold((self.1, response), |(client, mut response)| async move {
            let chunk = client.while_alive(response.chunk()).await??;
            anyhow::Ok(chunk.map(|it| (it, (client, response))))
        });
        let body = body.map_err(std::io::Error::other);
        Ok(Lines { body: Box::new(StreamReader::new(Box::pin(body))), line: Vec::new(), awaits_mark })
    }

    pub async fn list(self) -> Result<Vec<Value>> {
        let (mut lines, mut list) = (self.lines().await?, Vec::new());
        while let Some(item) = lines.next().await? {
            list.push(item);
        }
        Ok(list)
    }

    /// A node that is overloaded has done nothing, so it is asked again.
    async fn send_patiently(self) -> reqwest::Result<reqwest::Response> {
        let give_up_at = Instant::now() + OVERLOAD_PATIENCE;
        for attempt in 1.. {
            let Some(request) = self.0.try_clone().filter(|_| Instant::now() < give_up_at) else { break };
            let response = request.send().await?;
            if response.status() != StatusCode::TOO_MANY_REQUESTS {
                return Ok(response);
            }
            if attempt == 1 {
                note("The cluster is overloaded; trying again.");
            }
            let asked = response.headers().get(RETRY_AFTER).and_then(|wait| wait.to_str().ok()?.parse().ok());
            let pause = Duration::from_secs(asked.unwrap_or(1).max(attempt));
            tokio::time::sleep(pause.min(OVERLOAD_PATIENCE)).await;
        }
        self.0.send().await
    }

    async fn send(self) -> Result<reqwest::Response> {
        let response = self.1.clone().while_alive(self.send_patiently()).await?.map_err(|error| {
            let server = error.url().map(|url| url.origin().ascii_serialization()).unwrap_or_default();
            let error = anyhow::Error::from(error);
            anyhow!("no answer from {server}: {}. Is a node running there? See --server", error.root_cause())
        })?;
        let status = response.status();
        if status.is_success() {
            return Ok(response);
        }
        let refusal: Value = response.json().await.unwrap_or_default();
        bail!(
            "{}",
            refusal["error"].as_str().map_or_else(|| format!("the server answered {status}"), str::to_owned)
        )
    }
}

#[test]
fn a_server_without_a_scheme_is_reached_by_https_unless_it_is_this_machine() {
    for (server, scheme) in [("node:7878", "https"), ("localhost:7878", "http"), ("http://node:7878", "http")]
    {
        assert_eq!(node_url(server).unwrap().scheme(), scheme);
    }
}

#[tokio::test]
async fn a_call_that_is_refused_for_overload_is_made_again() {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let server = listener.local_addr().unwrap().to_string();
    let statuses =
        std::sync::Arc::new(std::sync::Mutex::new(vec![StatusCode::OK, StatusCode::TOO_MANY_REQUESTS]));
    let answer = async move || (statuses.lock().unwrap().pop().unwrap(), "7");
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(answer)).into_future());
    let client = Connection { server, token: None, ca_file: None }.client().unwrap();
    assert_eq!(client.post(&["search"], &"query").json().await.unwrap(), 7);
}

#[tokio::test]
async fn a_list_that_ends_cleanly_without_its_mark_was_cut_short() {
    for (body, items) in [("1\n2\n\n", Some(2)), ("\n", Some(0)), ("1\n", None), ("", None)] {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let server = listener.local_addr().unwrap().to_string();
        let proxy = axum::Router::new().fallback(async move || ([(END_MARK, "1")], body));
        tokio::spawn(axum::serve(listener, proxy).into_future());
        let client = Connection { server, token: None, ca_file: None }.client().unwrap();
        assert_eq!(client.get(&["alerts"]).list().await.ok().map(|list| list.len()), items, "{body:?}");
    }
}

#[tokio::test]
async fn a_feed_from_a_node_that_stands_still_fails() {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let server = node_url(&listener.local_addr().unwrap().to_string()).unwrap();
    // With no limit on connecting, which simulated time could outrun.
    let http = reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
    let client = Client { http, server, token: None, session_file: None };
    tokio::time::pause();
    let feed = client.get(&["alerts"]).list();
    let outcome = tokio::time::timeout(Duration::from_secs(60), feed).await.unwrap();
    assert!(outcome.unwrap_err().to_string().contains("stopped answering"));
}
