//! A store and three nodes on this machine, each node behind its own gateway.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, ensure};
use futures::future::try_join_all;
use nix::sys::signal::Signal;
use object_store::ObjectStoreExt;
use parking_lot::Mutex;
use spoor_store::{Store, object_path};

use super::gateway::Gateway;
use crate::harness::{Client, Node, Setup, bucket};
use crate::store::{self, Faults, Latency};

pub const EVERY_NODE: [usize; 3] = [0, 1, 2];
/// Where the fixtures of earlier releases have their index and their logs.
pub const SITE: &str = "site";
const TOKEN: &str = "the token of every drill in the lab";

pub struct Site {
    pub folder: PathBuf,
    pub gateways: Vec<Gateway>,
    /// For the next node that starts. Its endpoint is the store's own.
    pub setup: Mutex<Setup>,
    pub site: Store,
    pub logs: Store,
    nodes: [Mutex<Option<Arc<Node>>>; EVERY_NODE.len()],
    _store: store::Server,
    _objects: tempfile::TempDir,
}

impl Site {
    /// No node runs yet.
    pub async fn new(spoor: PathBuf, folder: &Path) -> anyhow::Result<Site> {
        let objects = tempfile::tempdir_in(folder)?;
        // With no latency, changes that are sent together would seldom overlap.
        let faults = Faults { latency: Latency::FixedMs(10), ..Faults::default() };
        let store =
            store::Server::start(store::Args { faults, ..store::Args::local(objects.path().into()) }).await?;
        let endpoint = store.endpoint();
        let setup = Setup {
            spoor,
            index: format!("s3://{SITE}/index"),
            s3_endpoint: Some(endpoint.clone()),
            // Faults outlast both, so objects are deleted while a node is troubled.
            node_args: ["--cores=2", "--retired-grace=5s", "--orphan-age=15s"].map(String::from).into(),
            logs: folder.into(),
        };
        Ok(Site {
            folder: folder.into(),
            gateways: try_join_all(EVERY_NODE.map(|_| Gateway::start(endpoint.clone()))).await?,
            setup: Mutex::new(setup),
            site: bucket(&endpoint, SITE)?,
            logs: bucket(&endpoint, super::LOGS)?,
            nodes: Default::default(),
            _store: store,
            _objects: objects,
        })
    }

    pub async fn start(&self, nodes: &[usize]) -> anyhow::Result<()> {
        let start = async |&node: &usize| {
            let (s3_endpoint, logs) =
                (Some(self.gateways[node].endpoint.clone()), self.folder.join(format!("node-{node}")));
            std::fs::create_dir_all(&logs)?;
            let setup = Setup { s3_endpoint, logs, ..self.setup.lock().clone() };
            let mut command = setup.command();
            command.env("SPOOR_TOKEN", TOKEN).env("TMPDIR", &setup.logs);
            let started = Node::start_as(command, &setup).await?;
            let client = started.client.with_token(Some(TOKEN.into()));
            *self.nodes[node].lock() = Some(Arc::new(Node { client, process: started.process }));
            anyhow::Ok(())
        };
        try_join_all(nodes.iter().map(start)).await.map(drop)
    }

    fn node(&self, node: usize) -> anyhow::Result<Arc<Node>> {
        self.nodes[node].lock().clone().with_context(|| format!("node {node} is down"))
    }

    pub fn client(&self, node: usize) -> anyhow::Result<Client> {
        Ok(self.node(node)?.client.clone())
    }

    /// Fails if one has ended by itself.
    pub fn kill(&self, nodes: &[usize]) -> anyhow::Result<()> {
        let taken: Vec<_> = nodes.iter().filter_map(|&node| self.nodes[node].lock().take()).collect();
        taken.iter().try_for_each(|node| node.process.ensure_running())
    }

    pub async fn stop_in_good_order(&self) -> anyhow::Result<()> {
        let taken: Vec<_> = self.nodes.iter().filter_map(|node| node.lock().take()).collect();
        taken.iter().try_for_each(|node| node.process.ensure_running())?;
        try_join_all(taken.iter().map(|node| node.process.terminate())).await.map(drop)
    }

    pub fn signal(&self, node: usize, signal: Signal) -> anyhow::Result<()> {
        self.node(node).map(|node| node.process.signal_family(signal))
    }

    /// The nodes that `asked` lists as members, and whether each leads.
    pub async fn members(&self, asked: usize) -> anyhow::Result<Vec<(usize, bool)>> {
        let status = self.client(asked)?.status().await?;
        let listed = status["nodes"].as_array().context("the status lists no nodes")?;
        let member = |node: usize| {
            let address = self.client(node).ok()?.url().replace("http://", "");
            Some((node, listed.iter().find(|member| member["address"] == address)?["leader"] == true))
        };
        Ok(EVERY_NODE.into_iter().filter_map(member).collect())
    }

    /// Runs a `spoor` command that goes to the store, not to a node.
    pub async fn run(&self, args: &[&str]) -> anyhow::Result<()> {
        let mut command = tokio::process::Command::from(self.setup.lock().command());
        let output = command.args(args).kill_on_drop(true).output().await?;
        let said = String::from_utf8_lossy(&output.stderr);
        ensure!(output.status.success(), "spoor {}: {said}", args.join(" "));
        Ok(())
    }
}

pub async fn put(bucket: &Store, key: &str, bytes: impl Into<Vec<u8>>) -> anyhow::Result<()> {
    Ok(bucket.put(&object_path(key), bytes.into().into()).await.map(drop)?)
}
