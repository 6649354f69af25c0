//! New files that land at a steady rate: generated logs, one-line canaries, and perhaps a storm.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use jiff::Timestamp;
use object_store::ObjectStoreExt;
use serde_json::json;
use spoor_loggen::{Compression, Corpus, Spec};
use spoor_store::{Cloud, Store};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep_until};

use super::Run;
use super::alerts::{Alerts, Receiver};
use super::balancer::Balancer;
use super::folders::{CANARY, Landed, STORM, folder_for, folders, source_name};
use crate::harness::wait_for;
use crate::size::parse_size;

#[derive(Clone, clap::Args)]
#[group(skip)]
pub struct Args {
    /// Write new files under this s3://bucket/prefix or directory, and add its folders as sources
    #[arg(long, value_name = "URL")]
    land: Option<String>,
    #[arg(long, default_value_t = 70.0, value_name = "RATE")]
    files_per_second: f64,
    /// Their mean size, uncompressed
    #[arg(long, default_value = "15MB", value_parser = parse_size, value_name = "SIZE")]
    file_size: u64,
    /// Spread them over this many accounts, each with a source for each of the eleven kinds of log
    #[arg(long, default_value_t = 1, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    accounts: u32,
    /// Post an S3 event to a node for each file, as a topic would
    #[arg(long)]
    notify: bool,
    /// Halfway, land a file with this many lines that all match one rule
    #[arg(long, default_value_t = 0, value_name = "N")]
    storm_lines: usize,
    /// The webhook listens here, and the nodes must reach it by this name
    #[arg(long, default_value = "127.0.0.1:0", value_name = "HOST:PORT")]
    webhook: String,
}

const SOURCES_ADDED_AT_ONCE: usize = 64;
const CANARIES_PER_SECOND: f64 = 4.0;
/// Cheap to write, and within a fifth of the usual level's size.
const COMPRESSION: Compression = Compression::Gzip { level: 3 };

pub struct Landing {
    args: Args,
    store: Store,
    receiver: Receiver,
}

impl Landing {
    /// Adds the sources and rules that are missing, and a destination. None if no files are to land.
    pub async fn prepare(
        args: Args,
        nodes: &Balancer,
        cloud: &Arc<Cloud>,
        run: u64,
    ) -> anyhow::Result<Option<Landing>> {
        let Some(url) = &args.land else { return Ok(None) };
        ensure!(url.starts_with("s3://") || !args.notify, "--notify needs a bucket to land in");
        let known = source_names(nodes).await?;
        let folders = folders(args.accounts).chain([STORM.to_owned()]);
        let missing = stream::iter(folders.filter(|folder| !known.contains(&source_name(folder)))).map(Ok);
        missing
            .try_for_each_concurrent(SOURCES_ADDED_AT_ONCE, |folder| add_source(nodes, url, folder))
            .await?;
        let rule = |id| {
            let text =
                format!("id: {id}\ntitle: {id}\nlevel: high\nsources: [{}]\nquery: {id}\n", source_name(id));
            json!({ "name": id, "text": text })
        };
        let rules = &json!({ "files": [rule(CANARY), rule(STORM)] });
        nodes.call(|node| async move { node.post("rules", rules).await }).await?;
        let receiver = Receiver::start(&args.webhook, nodes, run).await?;
        Ok(Some(Landing { store: cloud.open(url, &Default::default())?, args, receiver }))
    }

    pub async fn run(self, run: &Run) -> anyhow::Result<Alerts> {
        let canaries = (0..(run.length.as_secs_f64() * CANARIES_PER_SECOND) as usize).map(|nth| {
            self.land_marked(run, CANARY, Duration::from_secs_f64(nth as f64 / CANARIES_PER_SECOND), 1)
        });
        let storm = (self.args.storm_lines > 0)
            .then(|| self.land_marked(run, STORM, run.length / 2, self.args.storm_lines));
        let ((mut landed, bytes), marked) =
            tokio::try_join!(self.land_logs(run), try_join_all(canaries.chain(storm)))?;
        landed.extend(marked);
        self.receiver.settle(run, &landed, bytes, self.args.storm_lines).await
    }

    /// Also gives their uncompressed size.
    async fn land_logs(&self, run: &Run) -> anyhow::Result<(Landed, u64)> {
        let files = (run.length.as_secs_f64() * self.args.files_per_second) as usize;
        let corpus = Arc::new(Corpus::new(Spec {
            seed: run.number,
            files,
            start: Timestamp::now().as_second(),
            span_seconds: run.length.as_secs(),
            compression: COMPRESSION,
            variety: 0,
            ..Spec::sized(files as u64 * self.args.file_size)
        }));
        let cores = Semaphore::new(std::thread::available_parallelism()?.get());
        let land = async |nth: usize| {
            sleep_until(run.started + run.length.mul_f64(nth as f64 / files as f64)).await;
            let (core, corpus) = (cores.acquire().await?, corpus.clone());
            let write = move || {
                let mut bytes = Vec::new();
                corpus.write_file(nth, &mut bytes).map(|written| (written, bytes))
            };
            let (written, bytes) = tokio::task::spawn_blocking(write).await??;
            drop(core);
            let folder = folder_for(written.source, &written.key, self.args.accounts);
            self.upload(run, &folder, written.key, bytes).await
        };
        Ok((try_join_all((0..files).map(land)).await?.into_iter().collect(), corpus.spec().bytes))
    }

    async fn land_marked(
        &self,
        run: &Run,
        word: &str,
        due: Duration,
        lines: usize,
    ) -> anyhow::Result<((String, String), Instant)> {
        sleep_until(run.started + due).await;
        let now = Timestamp::now();
        let key = format!("{}-{}-{}.log", now.strftime("%Y/%m/%d/%H%M%S"), run.number, due.as_millis());
        self.upload(run, word, key, format!("{now} {word}\n").repeat(lines).into()).await
    }

    async fn upload(
        &self,
        run: &Run,
        folder: &str,
        key: String,
        bytes: Vec<u8>,
    ) -> anyhow::Result<((String, String), Instant)> {
        let path = spoor_store::object_path(&format!("{folder}/{key}"));
        let size = bytes.len();
        let put = self.store.put(&path, bytes.into()).await.with_context(|| format!("landing {path}"))?;
        let landed = Instant::now();
        if self.args.notify {
            self.notify(run, path.as_ref(), size, put.e_tag).await?;
        }
        Ok(((source_name(folder), key), landed))
    }

    /// Like a topic, it tries until a node has taken the event.
    async fn notify(&self, run: &Run, path: &str, size: usize, etag: Option<String>) -> anyhow::Result<()> {
        let url = format!("{}/{path}", self.args.land.as_deref().unwrap_or_default());
        let (bucket, key) = url.trim_start_matches("s3://").split_once('/').context("no bucket is named")?;
        let event = &json!({ "Records": [{
            "eventName": "ObjectCreated:Put",
            "eventTime": Timestamp::now(),
            "s3": { "bucket": { "name": bucket }, "object": { "key": key, "size": size, "eTag": etag } },
        }] });
        let post = || async {
            Ok(run.nodes.call(|node| async move { node.post("notifications", event).await }).await.ok())
        };
        wait_for("a node to take an event", run.nodes.patience, post).await.map(drop)
    }
}

async fn source_names(nodes: &Balancer) -> anyhow::Result<HashSet<String>> {
    let sources = nodes.call(|node| async move { node.get("sources").await }).await?;
    Ok(sources.iter().filter_map(|source| source["name"].as_str().map(String::from)).collect())
}

/// Another process of the same run may be adding it too.
async fn add_source(nodes: &Balancer, url: &str, folder: String) -> anyhow::Result<()> {
    if !url.starts_with("s3://") {
        std::fs::create_dir_all(format!("{url}/{folder}"))?;
    }
    let name = source_name(&folder);
    let source = &json!({ "name": name, "url": format!("{url}/{folder}") });
    let Err(error) = nodes.call(|node| async move { node.post("sources", source).await }).await else {
        return Ok(());
    };
    let listed = || async { Ok(source_names(nodes).await?.contains(&name).then_some(())) };
    wait_for("another process to add it", Duration::from_secs(5), listed).await.or(Err(error))
}
