//! `spoor up`: several node processes on this machine.

use std::num::NonZeroUsize;
use std::process::Stdio;

use anyhow::{Context, Result, bail};
use futures::future::{join_all, try_join_all};
use serde_json::json;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, ChildStdin, Command};

use super::keys;
use super::node::{READY, all_cores, stop_signal};
use super::source::absolute;
use crate::client::{Client, Connection};
use crate::output::{note, say};

#[derive(clap::Args)]
pub struct Args {
    /// Added as a source: s3://bucket/prefix, az://container/prefix, gs://bucket/prefix or a directory
    logs: Option<String>,
    /// Where the index lives
    #[arg(long, env = "SPOOR_INDEX", default_value = ".spoor", value_name = "URL")]
    index: String,
    #[arg(long, default_value = "1", value_name = "N")]
    nodes: NonZeroUsize,
    /// The first node's address. The others take free ports
    #[arg(long, env = "SPOOR_LISTEN", default_value = "127.0.0.1:7878", value_name = "ADDR")]
    listen: String,
    /// Options for each `spoor node`
    #[arg(last = true)]
    node_options: Vec<String>,
}

pub async fn run(args: Args, connection: &Connection) -> Result<()> {
    let stop = stop_signal()?;
    let key = keys::given_or_own()?;
    let cluster = LocalCluster::start(
        &args.index,
        &key,
        &args.listen,
        args.nodes.get(),
        &args.node_options,
        connection,
    )
    .await?;
    let prepare = async |client: &Client| match &args.logs {
        Some(logs) if connection.token.is_none() && client.needs_token().await? => {
            note(&format!(
                "This index has tokens. If {logs} is not one of its sources yet, set SPOOR_TOKEN to add it."
            ));
            Ok(())
        }
        Some(logs) => add_once(client, logs).await,
        None => Ok(()),
    };
    cluster.serve(prepare, stop).await
}

/// Adds the URL as a source named after its last part, unless it is one already.
async fn add_once(client: &Client, logs: &str) -> Result<()> {
    let url = spoor_store::Location::parse(logs)?.to_string();
    let sources = client.get(&["sources"]).list().await?;
    if sources.iter().any(|source| source["url"] == url) {
        return Ok(());
    }
    let last_part = url.rsplit('/').next().unwrap_or_default();
    let mut names = [last_part, "logs"].into_iter().filter_map(spoor_node::names_like).flatten();
    let name = names.find(|name| sources.iter().all(|source| source["name"] != *name));
    client.post(&["sources"], &json!({ "name": name, "url": absolute(logs)? })).json().await?;
    Ok(())
}

pub struct LocalCluster {
    /// A node stops when its standard input closes, so none outlives this process however it ends.
    lifelines: Vec<ChildStdin>,
    nodes: Vec<Child>,
    pub url: String,
    client: Client,
}

impl LocalCluster {
    pub async fn start(
        index: &str,
        key: &str,
        listen: &str,
        count: usize,
        options: &[String],
        connection: &Connection,
    ) -> Result<Self> {
        let (host, _) = listen.rsplit_once(':').with_context(|| format!("`{listen}` is not HOST:PORT"))?;
        let start = async |listen: &str| {
            let mut node = Command::new(std::env::current_exe()?);
            node.args(["node", "--stop-with-stdin", "--index", index, "--listen", listen]).args(options);
            if !options.iter().any(|option| option.starts_with("--cores")) {
                node.args(["--cores", &all_cores().div_ceil(count).to_string()]);
            }
            node.envs(connection.token.iter().map(|token| ("SPOOR_TOKEN", token)));
            node.env(keys::VARIABLE, key);
            node.env("SPOOR_LOG", std::env::var("SPOOR_LOG").unwrap_or("warn".to_owned()));
            let mut node = node.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
            let first_line =
                BufReader::new(node.stdout.take().expect("it is piped")).lines().next_line().await?;
            let url = first_line
                .as_deref()
                .and_then(|line| line.strip_prefix(READY))
                .context("a node did not start")?;
            anyhow::Ok((node, url.replace("//0.0.0.0:", "//127.0.0.1:").replace("//[::]:", "//[::1]:")))
        };
        let (first, url) = start(listen).await?;
        let any_port = format!("{host}:0");
        let others = try_join_all((1..count).map(|_| start(&any_port))).await?;
        let mut nodes: Vec<_> =
            std::iter::once(first).chain(others.into_iter().map(|(node, _)| node)).collect();
        let lifelines = nodes.iter_mut().filter_map(|node| node.stdin.take()).collect();
        let server = url.replacen("https", "http", 1);
        Ok(Self { lifelines, nodes, url, client: Connection { server, ..connection.clone() }.client()? })
    }

    /// Runs `prepare`, announces the page, and keeps the nodes until `stop`.
    pub async fn serve(
        mut self,
        prepare: impl AsyncFnOnce(&Client) -> Result<()>,
        stop: impl Future<Output = ()>,
    ) -> Result<()> {
        let serving = async {
            prepare(&self.client).await?;
            say(&format!("{READY}{}", self.url))?;
            note(&format!("Open {} in a browser. Ctrl-C stops Spoor.", self.url));
            join_all(self.nodes.iter_mut().map(Child::wait)).await;
            bail!("every node has stopped")
        };
        let outcome = tokio::select! {
            biased;
            () = stop => Ok(()),
            failed = serving => failed,
        };
        drop(self.lifelines);
        join_all(self.nodes.iter_mut().map(Child::wait)).await;
        outcome
    }
}
