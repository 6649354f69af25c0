//! One run's processes: a store on a copy of the kept index, and nodes that reach it by TLS.
//!
//! The store is a process of its own, so that it can have cores of its own and its CPU time is known.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use spoor_store::Cloud;
use tempfile::TempDir;

use super::link::Link;
use super::year::Year;
use crate::harness::{self, Cluster, Cores, Node, Process, STORE_AUTHORITY, Setup, wait_for};
use crate::store::{Admin, Faults, Latency, Stats};

/// Nodes are dealt out to them in turn.
pub const ZONES: usize = 3;
/// Small hunts mostly wait for the store, so a few at once do not slow each other.
pub const SMALL_AT_ONCE: usize = 6;
const CORES_PER_NODE: usize = 4;
const PATIENCE: Duration = Duration::from_secs(120);

#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    /// Deal these cores out to the nodes, four to each, such as 0-11
    #[arg(long, value_name = "LIST")]
    node_cores: Option<Cores>,
    #[arg(long, value_name = "LIST")]
    store_cores: Option<Cores>,
    /// A further option for `spoor node`
    #[arg(long = "node-option", value_name = "OPTION", allow_hyphen_values = true)]
    node_options: Vec<String>,
    /// The store's: s3, none or a fixed time
    #[arg(long, default_value = "s3")]
    latency: Latency,
    #[arg(long, default_value_t = 0.01, value_name = "P")]
    error_rate: f64,
    /// Reads a second that each bucket takes at first; a new S3 bucket takes 5500
    #[arg(long, value_name = "N")]
    bucket_limit: Option<u32>,
}

impl Args {
    /// Returns once the node is ready.
    pub async fn on_cores_of(
        &self,
        nth: usize,
        start: impl Future<Output = anyhow::Result<Node>>,
    ) -> anyhow::Result<Node> {
        let dealt = self.node_cores.as_ref().map(|cores| cores.group(nth, CORES_PER_NODE));
        let node = dealt.unwrap_or(Cores::usable()?).confine(start).await?;
        let is_ready = || async { Ok(node.client.is_ready().await.then_some(())) };
        wait_for("a node to be ready", PATIENCE, is_ready).await?;
        Ok(node)
    }
}

#[derive(Clone, Copy, PartialEq)]
pub enum Purpose {
    Indexing,
    Idle,
    Peak,
}

pub struct Stage {
    pub cluster: Cluster,
    /// Of the node whose link is to fail.
    pub link: Option<Link>,
    /// Plain HTTP, for the lab's own calls.
    pub store_endpoint: String,
    store: Process,
    scratch: TempDir,
}

/// With whatever went on in the background meanwhile.
pub struct Cost {
    pub node_cpu_seconds: f64,
    pub store_cpu_seconds: f64,
    pub store: Stats,
}

impl Stage {
    pub async fn start(args: &super::Args, year: &Year, purpose: Purpose) -> anyhow::Result<Stage> {
        let scratch = tempfile::Builder::new().prefix("run-").tempdir_in(std::path::absolute(&args.dir)?)?;
        if purpose != Purpose::Indexing {
            link_objects(&year.index, &scratch.path().join("store"))?;
        }
        let store_cores = args.stage.store_cores.clone().unwrap_or(Cores::usable()?);
        let (store, store_endpoint) = store_cores.confine(start_store(year, scratch.path())).await?;

        let mut node_args = vec![format!("--cores={CORES_PER_NODE}")];
        node_args.extend(match purpose {
            Purpose::Indexing => {
                vec![format!("--scale-down={}", year.scale_down), "--retired-grace=3s".into()]
            }
            Purpose::Idle => vec![format!("--scale-down={}", year.scale_down)],
            // Scaled down, the landing files would make twenty times as many segments as real ones do.
            Purpose::Peak => vec![],
        });
        node_args.extend(args.stage.node_options.clone());
        let setup = Setup {
            spoor: harness::spoor_program(args.upgrade_from.as_deref().or(args.spoor.as_deref()))?,
            index: "s3://index".into(),
            s3_endpoint: Some(store_endpoint.replace("http:", "https:")),
            node_args,
            logs: scratch.path().into(),
        };
        let link = args.fault.and_then(|fault| fault.link());
        let mut stage =
            Stage { cluster: Cluster { setup, nodes: vec![] }, link, store_endpoint, store, scratch };
        stage.start_nodes(args).await?;
        if purpose != Purpose::Indexing {
            // Under true sizes the year's last few segments merge once more.
            let owes_nothing = || async {
                Ok((stage.cluster.client(0).status().await?["merge_debt"]["segments"] == 0).then_some(()))
            };
            wait_for("merging to end", PATIENCE, owes_nothing).await?;
            let Args { latency, error_rate, bucket_limit, .. } = args.stage;
            let faults = Faults { latency, error_rate, bucket_limit, seed: args.run, ..Faults::default() };
            stage.admin().set_faults(&faults).await?;
            stage.describe().await?;
        }
        Ok(stage)
    }

    /// One after the other, so that the first leads.
    async fn start_nodes(&mut self, args: &super::Args) -> anyhow::Result<()> {
        let help = Command::new(&self.cluster.setup.spoor).args(["node", "--help"]).output()?;
        let knows_zones = String::from_utf8_lossy(&help.stdout).contains("--zone");
        for nth in 0..args.nodes.into() {
            let mut setup = self.cluster.setup.clone();
            setup.node_args.extend(knows_zones.then(|| format!("--zone=zone{}", nth % ZONES)));
            let start = async {
                match &mut self.link {
                    Some(link) => link.start_node(nth, &setup, &self.store_endpoint).await,
                    None if args.upgrade_from.is_some() || args.fault.is_some_and(|it| it.restarts()) => {
                        Node::start_restartable(&setup).await
                    }
                    None => Node::start(&setup).await,
                }
            };
            let node = args.stage.on_cores_of(nth, start).await?;
            self.cluster.nodes.push(node);
        }
        self.cluster.wait_until_joined().await
    }

    async fn describe(&self) -> anyhow::Result<()> {
        let status = self.cluster.client(0).status().await?;
        println!(
            "{} segments and {} routers; logs in {}",
            status["segments"],
            status["routers"],
            self.scratch.path().display()
        );
        let nodes = self.cluster.nodes.iter().map(|node| ("node", node.client.url(), &node.process));
        for (role, url, process) in nodes.chain([("store", self.store_endpoint.as_str(), &self.store)]) {
            println!("{role} {url}, process {}", process.id());
        }
        Ok(())
    }

    /// As clients reach them.
    pub fn servers(&self) -> Vec<String> {
        let url = |(nth, node): (usize, &Node)| {
            self.link.as_ref().and_then(|link| link.url_of(nth)).unwrap_or(node.client.url().into())
        };
        self.cluster.nodes.iter().enumerate().map(url).collect()
    }

    pub fn cloud(&self) -> Arc<Cloud> {
        harness::cloud(&self.store_endpoint)
    }

    pub fn admin(&self) -> Admin {
        Admin::new(vec![self.store_endpoint.clone()])
    }

    /// A node that dies meanwhile is left out.
    pub async fn cost_of<T>(&self, work: impl Future<Output = T>) -> anyhow::Result<(T, Cost)> {
        let of_nodes = || Vec::from_iter(self.cluster.nodes.iter().map(|it| it.process.usage().cpu_seconds));
        let (stats, nodes, store) = (self.admin().stats().await?, of_nodes(), self.store.usage().cpu_seconds);
        let result = work.await;
        let cost = Cost {
            node_cpu_seconds: of_nodes().iter().zip(nodes).map(|(now, before)| (now - before).max(0.0)).sum(),
            store_cpu_seconds: self.store.usage().cpu_seconds - store,
            store: self.admin().stats().await?.since(&stats),
        };
        Ok((result, cost))
    }

    /// The nodes leave in good order, so that the next ones need not wait out their leases.
    pub async fn keep_as(self, directory: &Path) -> anyhow::Result<()> {
        try_join_all(self.cluster.nodes.iter().map(|node| node.process.terminate())).await?;
        self.store.terminate().await?;
        Ok(fs::rename(self.scratch.path().join("store"), directory)?)
    }
}

/// It is quick and faultless until the nodes are up, but its connections close like S3's from the first.
async fn start_store(year: &Year, scratch: &Path) -> anyhow::Result<(Process, String)> {
    let mut command = Command::new(std::env::current_exe()?);
    command.args([
        "store",
        "--listen=127.0.0.1:0",
        "--latency=none",
        "--idle-limit=5",
        "--request-limit=100",
    ]);
    command.arg("--dir").arg(scratch.join("store")).arg("--tls-authority").arg(scratch.join(STORE_AUTHORITY));
    command.arg(format!("--preload=logs={}", year.logs.display()));
    let process = Process::spawn(&mut command, &scratch.join("store.log"))?;
    let endpoint = process.announced_url(PATIENCE).await?;
    Ok((process, endpoint))
}

/// The store never changes a file in place, so links are as good as copies.
fn link_objects(from: &Path, to: &Path) -> std::io::Result<()> {
    let (from, to) = (from.join("objects"), to.join("objects"));
    fs::create_dir_all(&to)?;
    fs::read_dir(from)?
        .try_for_each(|entry| entry.and_then(|it| fs::hard_link(it.path(), to.join(it.file_name()))))
}
