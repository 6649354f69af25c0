//! Quickwit: each line in one field, with addresses kept whole and no positions.

use std::fs::{self, File};
use std::io::Write;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use async_trait::async_trait;
use futures::TryStreamExt;
use futures::future::try_join_all;
use serde_json::{Value, json};
use tokio::task::spawn_blocking;
use wait4::Wait4;

use super::contender::{Blocks, Caches, Contender, Indexed, Searcher, Workspace};
use super::logs::Logs;
use super::order::Order;
use super::service::{Hit, Service, lines};
use crate::harness::{CREDENTIAL, free_address, send, wait_for};

/// Quickwit's own default, at which a split is never merged again.
const RECORDS_PER_SPLIT: u64 = 10_000_000;
/// Its default of 100 would leave cores idle while the store answers.
const SPLITS_AT_ONCE: u32 = 2_000;
/// The index's list of splits, within a node's directory.
const METASTORE: &str = "metastore/logs/metastore.json";

pub struct Quickwit {
    workspace: Workspace,
    blocks: Blocks,
}

struct Node(Service);

impl Quickwit {
    pub fn new(workspace: Workspace, blocks: Blocks) -> Quickwit {
        Quickwit { workspace, blocks }
    }

    /// The long commit time and the large heap let it write final splits at once, with no merging.
    fn index_settings(&self) -> Value {
        let (block_bytes, zstd_level) = match self.blocks {
            Blocks::Usual => (1_000_000, 8),
            Blocks::Small => (65_536, 3),
        };
        json!({
            "version": "0.8",
            "index_id": "logs",
            "doc_mapping": {
                "mode": "strict",
                "timestamp_field": "time",
                "tokenizers": [{
                    "name": "whole_addresses", "type": "regex", "filters": ["lower_caser"],
                    "pattern": r"[0-9]+(?:\.[0-9]+){3}|[0-9A-Za-z]+",
                }],
                "field_mappings": [
                    { "name": "time", "type": "datetime", "input_formats": ["unix_timestamp"],
                      "fast": true, "fast_precision": "milliseconds", "indexed": false },
                    { "name": "source", "type": "text", "tokenizer": "raw" },
                    { "name": "line", "type": "text", "tokenizer": "whole_addresses", "record": "basic" },
                ],
            },
            "indexing_settings": {
                "commit_timeout_secs": 3_600,
                "split_num_docs_target": 2 * RECORDS_PER_SPLIT,
                "resources": { "heap_size": "8GB" },
                "docstore_blocksize": block_bytes,
                "docstore_compression_level": zstd_level,
            },
        })
    }

    /// Writes the settings of a node that keeps its metastore in `home`, and gives them and its port.
    fn configure(&self, home: &Path, caches: Caches) -> anyhow::Result<(PathBuf, u16)> {
        let port = free_address()?.port();
        let mut settings = json!({
            "version": "0.8",
            "listen_address": "127.0.0.1",
            "rest": { "listen_port": port },
            "grpc_listen_port": free_address()?.port(),
            "data_dir": self.workspace.emptied(&format!("{}-data", home.file_name().unwrap_or_default().display()))?,
            "metastore_uri": format!("file://{}/metastore", home.display()),
            "default_index_root_uri": format!("s3://{}/indexes", self.workspace.name),
            "storage": { "s3": {
                "endpoint": self.workspace.s3_endpoint, "region": "us-east-1", "force_path_style_access": true,
                "access_key_id": CREDENTIAL, "secret_access_key": CREDENTIAL, "checksum_algorithm": "disabled",
            } },
            "searcher": { "max_num_concurrent_split_searches": SPLITS_AT_ONCE, "warmup_memory_budget": "1TB" },
        });
        if caches == Caches::All {
            settings["searcher"]["split_cache"] = json!({
                "max_num_bytes": "1TB", "num_concurrent_downloads": 4, "max_file_descriptors": SPLITS_AT_ONCE,
            });
        }
        let path = home.join("node.json");
        fs::write(&path, settings.to_string())?;
        Ok((path, port))
    }

    async fn serve(&self, caches: Caches) -> anyhow::Result<Node> {
        let (settings, port) = self.configure(&self.workspace.directory.join("searcher"), caches)?;
        let mut command = self.workspace.command();
        // Its default, a third of the cores, leaves a quarter of their time idle under small hunts.
        command.env("QW_TOKIO_RUNTIME_NUM_THREADS", std::thread::available_parallelism()?.to_string());
        command.env("RUST_LOG", "warn").args(["run", "--config"]).arg(settings);
        command.args(["--service", "searcher", "--service", "metastore", "--service", "control_plane"]);
        Service::start(&self.workspace, &mut command, port, "health/readyz").await.map(Node)
    }

    /// Runs one indexer to its end, and gives its CPU time and its splits.
    ///
    /// A metastore in a file takes one writer, so each indexer has its own copy of the empty one.
    async fn ingest(&self, logs: &Arc<Logs>, files: Range<usize>) -> anyhow::Result<(f64, Vec<Value>)> {
        let home = self.workspace.emptied(&format!("indexer-{}", files.start))?;
        fs::create_dir_all(home.join("metastore/logs"))?;
        for file in [METASTORE, "metastore/manifest.json"] {
            fs::copy(self.workspace.directory.join("searcher").join(file), home.join(file))?;
        }
        let mut command = self.workspace.command();
        command.args(["tool", "local-ingest", "--index", "logs", "--config"]);
        command.arg(self.configure(&home, Caches::Usual)?.0);
        let log = File::create(home.join("log"))?;
        let mut indexer = command.stdin(Stdio::piped()).stdout(log.try_clone()?).stderr(log).spawn()?;
        let mut input = indexer.stdin.take().context("no pipe to the indexer")?;
        let feed = async move {
            let mut batches = logs.batches(files, 1);
            while let Some(batch) = batches.try_next().await? {
                input = spawn_blocking(move || input.write_all(&batch).map(|()| input)).await??;
            }
            anyhow::Ok(())
        };
        let fed = feed.await;
        let ended = spawn_blocking(move || indexer.wait4()).await??;
        ensure!(ended.status.success(), "an indexer failed:\n{}", fs::read_to_string(home.join("log"))?);
        fed?;
        Ok(((ended.rusage.utime + ended.rusage.stime).as_secs_f64(), published_splits(&home)?))
    }

    /// A searcher downloads the splits that it has been asked about.
    async fn fill_split_cache(&self, node: &Node) -> anyhow::Result<()> {
        node.hunt("nothing", 1, Order::Any).await?;
        let cache = self.workspace.directory.join("searcher-data/searcher-split-cache");
        let splits = published_splits(&self.workspace.directory.join("searcher"))?.len();
        let filled = || async {
            let files = fs::read_dir(&cache)?.flatten();
            let cached = files.filter(|file| file.path().extension().is_some_and(|ending| ending == "split"));
            Ok((cached.count() == splits).then_some(()))
        };
        wait_for("the split cache to fill", Duration::from_secs(300), filled).await
    }
}

fn published_splits(home: &Path) -> anyhow::Result<Vec<Value>> {
    let mut metastore: Value = serde_json::from_slice(&fs::read(home.join(METASTORE))?)?;
    let mut splits: Vec<Value> = serde_json::from_value(metastore["splits"].take())?;
    splits.retain(|split| split["split_state"] == "Published");
    Ok(splits)
}

#[async_trait(?Send)]
impl Contender for Quickwit {
    fn workspace(&self) -> &Workspace {
        &self.workspace
    }

    async fn index(&self, logs: &Arc<Logs>) -> anyhow::Result<Indexed> {
        let metastore_path = self.workspace.emptied("searcher")?.join(METASTORE);
        let node = self.serve(Caches::Usual).await?;
        send(node.0.post("api/v1/indexes").json(&self.index_settings())).await?;
        drop(node);

        let shares = logs.shares(logs.truth.records().div_ceil(RECORDS_PER_SPLIT));
        let indexers = try_join_all(shares.into_iter().map(|files| self.ingest(logs, files))).await?;
        let splits: Vec<&Value> = indexers.iter().flat_map(|(_, splits)| splits).collect();
        let mut metastore: Value = serde_json::from_slice(&fs::read(&metastore_path)?)?;
        metastore["splits"] = json!(splits);
        fs::write(&metastore_path, metastore.to_string())?;
        let total = |pointer| splits.iter().filter_map(|split| split.pointer(pointer)?.as_u64()).sum();
        Ok(Indexed {
            cpu_seconds: indexers.iter().map(|(cpu_seconds, _)| cpu_seconds).sum(),
            records: total("/num_docs"),
            stored_bytes: total("/footer_offsets/end"),
            pieces: splits.len() as u64,
        })
    }

    async fn start(&self, caches: Caches) -> anyhow::Result<Box<dyn Searcher>> {
        let node = self.serve(caches).await?;
        // It says that it is ready before it can search. No split is as old as this.
        let searches =
            || async { Ok(send(node.0.get("api/v1/logs/search?query=*&end_timestamp=1")).await.ok()) };
        wait_for("the searcher to join", Duration::from_secs(60), searches).await?;
        if caches == Caches::All {
            self.fill_split_cache(&node).await?;
        }
        Ok(Box::new(node))
    }

    /// Sorting makes it read the whole column of times, which a client could spare it.
    fn orders(&self) -> &'static [Order] {
        &[Order::NewestFirst, Order::Any]
    }

    fn caches(&self) -> &'static [Caches] {
        self.blocks.caches_for_traffic()
    }
}

#[async_trait(?Send)]
impl Searcher for Node {
    fn cpu_seconds(&self) -> f64 {
        self.0.cpu_seconds()
    }

    async fn hunt(&self, value: &str, limit: u64, order: Order) -> anyhow::Result<Vec<String>> {
        #[derive(serde::Deserialize)]
        struct Answer {
            hits: Vec<Hit>,
        }
        let mut request = json!({ "query": format!("line:{value}"), "max_hits": limit });
        if order == Order::NewestFirst {
            request["sort_by"] = "time".into();
        }
        let body = send(self.0.post("api/v1/logs/search").json(&request)).await?;
        Ok(lines(serde_json::from_slice::<Answer>(&body)?.hits))
    }

    /// It matches regular expressions against its terms, never against lines.
    async fn count_matches(&self, _: &str) -> anyhow::Result<Option<u64>> {
        Ok(None)
    }
}
