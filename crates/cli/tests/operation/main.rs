//! What an operator relies on: access, TLS, draining, the API's description, and stored data.

mod access;
mod accounts;
mod audit;
mod backtests;
mod backup;
mod bodies;
mod changed;
mod clocks;
mod credentials;
mod feeds;
mod in_use;
mod jobs;
mod lag;
mod lifecycle;
mod mcp;
mod memory;
mod moving;
mod nodes;
mod old_counts;
mod overlap;
mod parquet;
mod releases;
mod replies;
mod restored_histories;
mod revocation;
mod rolling;
mod saved_searches;
mod sealing;
mod stored;
mod subscription;
mod triage;
mod unchanged;
mod upgrade;
mod versions;

use std::path::Path;

use serde_json::Value;
use spoor_lab::harness::{Cluster, Setup};

fn setup(scratch: &Path) -> Setup {
    Setup {
        spoor: env!("CARGO_BIN_EXE_spoor").into(),
        index: scratch.join("index").display().to_string(),
        s3_endpoint: None,
        node_args: vec!["--cores=2".into()],
        logs: scratch.into(),
    }
}

/// Adds a source that holds one file.
async fn add_log(cluster: &Cluster, source: &str, text: &str) {
    let folder = cluster.setup.logs.join(source);
    std::fs::create_dir(&folder).unwrap();
    std::fs::write(folder.join("a.log"), text).unwrap();
    cluster.add_source(source, folder.to_str().unwrap()).await.unwrap();
}

async fn add_rules(cluster: &Cluster, yaml: &str) {
    let file = cluster.setup.logs.join("rules.yml");
    std::fs::write(&file, yaml).unwrap();
    cluster.run(&["rule", "add", file.to_str().unwrap()]).await.unwrap();
}

fn http() -> reqwest::ClientBuilder {
    reqwest::Client::builder().no_proxy()
}

/// `call` is a method and a path below the server. Gives the status and the body.
async fn request(server: &str, token: Option<&str>, call: &str, body: Value) -> (u16, String) {
    let (method, path) = call.split_once(' ').unwrap();
    let client = http().tls_certs_only([]).build().unwrap();
    let mut request = client.request(method.parse().unwrap(), format!("{server}{path}"));
    if let Some(token) = token {
        request = request.bearer_auth(token);
    }
    let response = if body.is_null() { request } else { request.json(&body) }.send().await.unwrap();
    (response.status().as_u16(), response.text().await.unwrap())
}
