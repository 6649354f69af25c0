//! Nodes that share an index.

use std::path::PathBuf;
use std::process::{Command, Output};
use std::time::Duration;

use anyhow::ensure;

use super::{CREDENTIAL, Client, Process, Usage, wait_for};

const PATIENCE: Duration = Duration::from_secs(120);
pub const STORE_AUTHORITY: &str = "store-authority.pem";
const CLUSTER_KEY: &str = "the key of every cluster in the lab";

#[derive(Clone)]
pub struct Setup {
    /// The `spoor` program.
    pub spoor: PathBuf,
    /// The index's URL.
    pub index: String,
    /// Where `s3://` URLs lead. For HTTPS, its authority is [`STORE_AUTHORITY`] in `logs`.
    pub s3_endpoint: Option<String>,
    /// More arguments for `spoor node`.
    pub node_args: Vec<String>,
    /// An existing directory, for the nodes' logs.
    pub logs: PathBuf,
}

impl Setup {
    /// With none of the caller's own Spoor or cloud settings, so that it reaches only what we started.
    pub fn command(&self) -> Command {
        let mut command = Command::new(&self.spoor);
        for (name, _) in std::env::vars_os() {
            if ["AWS_", "AZURE_", "IDENTITY_", "GOOGLE_", "GCE_", "SPOOR_"]
                .iter()
                .any(|prefix| name.to_string_lossy().starts_with(prefix))
                && name != "SPOOR_LOG"
            {
                command.env_remove(name);
            }
        }
        if let Some(endpoint) = &self.s3_endpoint {
            command.env("AWS_ENDPOINT_URL", endpoint).env("AWS_REGION", "us-east-1");
            command.env("AWS_ACCESS_KEY_ID", CREDENTIAL).env("AWS_SECRET_ACCESS_KEY", CREDENTIAL);
            if endpoint.starts_with("https:") {
                command.env("SSL_CERT_FILE", self.logs.join(STORE_AUTHORITY));
            }
        }
        command.env("SPOOR_CLUSTER_KEY", CLUSTER_KEY).env("XDG_STATE_HOME", self.logs.join(".state"));
        command.env("NO_PROXY", "*");
        command
    }
}

pub struct Node {
    pub client: Client,
    pub process: Process,
}

impl Node {
    /// Returns once it answers.
    pub async fn start(setup: &Setup) -> anyhow::Result<Node> {
        Self::start_as(setup.command(), setup).await
    }

    /// `command` is [`Setup::command`] with more settings.
    pub async fn start_as(command: Command, setup: &Setup) -> anyhow::Result<Node> {
        Self::start_at("127.0.0.1:0", command, setup).await
    }

    /// At an address that nothing else takes while the node is down.
    pub async fn start_restartable(setup: &Setup) -> anyhow::Result<Node> {
        Self::start_at(&super::free_address()?.to_string(), setup.command(), setup).await
    }

    /// Stops it in good order, and starts another at its address.
    pub async fn replace(&self, setup: &Setup) -> anyhow::Result<Node> {
        self.process.terminate().await?;
        Self::start_at(self.client.url().trim_start_matches("http://"), setup.command(), setup).await
    }

    async fn start_at(address: &str, mut command: Command, setup: &Setup) -> anyhow::Result<Node> {
        command.args(["node", "--index", &setup.index, "--listen", address]).args(&setup.node_args);
        let log = tempfile::Builder::new().prefix("node-").suffix(".log").tempfile_in(&setup.logs)?.keep()?.1;
        let process = Process::spawn(&mut command, &log)?;
        let client = Client::new(process.announced_url(PATIENCE).await?);
        Ok(Node { client, process })
    }
}

/// Dropping it kills the nodes. To crash one node, remove it from `nodes`.
pub struct Cluster {
    pub setup: Setup,
    pub nodes: Vec<Node>,
}

impl Cluster {
    /// Returns once every node knows of the others.
    pub async fn start(setup: Setup, count: usize) -> anyhow::Result<Cluster> {
        let nodes = futures::future::try_join_all((0..count).map(|_| Node::start(&setup))).await?;
        let cluster = Cluster { setup, nodes };
        cluster.wait_until_joined().await.inspect_err(|_| cluster.print_logs())?;
        Ok(cluster)
    }

    pub async fn wait_until_joined(&self) -> anyhow::Result<()> {
        for node in &self.nodes {
            let knows_all = || async {
                let known = node.client.status().await?["nodes"].as_array().map_or(0, Vec::len);
                Ok((known >= self.nodes.len()).then_some(()))
            };
            wait_for("the nodes to find each other", PATIENCE, knows_all).await?;
        }
        Ok(())
    }

    /// Stops the nodes and starts as many new ones, which have nothing cached.
    pub async fn restart(&mut self) -> anyhow::Result<()> {
        futures::future::try_join_all(self.nodes.iter().map(|node| node.process.terminate())).await?;
        *self = Cluster::start(self.setup.clone(), self.nodes.len()).await?;
        Ok(())
    }

    /// The client of each node in turn.
    pub fn client(&self, turn: usize) -> &Client {
        &self.nodes[turn % self.nodes.len()].client
    }

    /// Runs a `spoor` command against the first node, whatever its exit code.
    pub async fn try_run(&self, args: &[&str]) -> anyhow::Result<Output> {
        let mut command = tokio::process::Command::from(self.setup.command());
        Ok(command.args(args).env("SPOOR_SERVER", self.client(0).url()).kill_on_drop(true).output().await?)
    }

    /// Runs a `spoor` command that must succeed, and gives what it printed.
    pub async fn run(&self, args: &[&str]) -> anyhow::Result<String> {
        let Output { status, stdout, stderr } = self.try_run(args).await?;
        ensure!(status.success(), "spoor {}: {status}: {}", args.join(" "), String::from_utf8_lossy(&stderr));
        Ok(String::from_utf8(stdout)?)
    }

    pub async fn add_source(&self, name: &str, url: &str) -> anyhow::Result<()> {
        self.run(&["source", "add", name, url]).await.map(drop)
    }

    /// Returns once every file that is in a source now has been indexed or has failed.
    pub async fn wait_until_indexed(&self) -> anyhow::Result<()> {
        self.run(&["status", "--wait"]).await.map(drop)
    }

    pub fn usage(&self) -> Usage {
        self.nodes.iter().map(|node| node.process.usage()).sum()
    }

    pub fn print_logs(&self) {
        for node in &self.nodes {
            eprintln!("The log of {} ends:\n{}", node.client.url(), node.process.log_tail());
        }
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.print_logs();
        }
    }
}
