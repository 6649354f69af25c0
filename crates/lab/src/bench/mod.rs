//! `spoor-lab bench`: Spoor's figures on one machine. A wrong answer ends the run.

mod bulk;
mod bursts;
mod commands;
mod false_reads;
mod hunts;
mod indexing;
mod traffic;

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::ensure;

use crate::harness::{Answer, Cluster, Setup, Testbed, TestbedArgs};
use crate::report::{Report, percentile};
use crate::store::{Admin, Faults, Latency, Stats};
use crate::truth::{LineId, Truth};
pub(crate) use indexing::settle;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    testbed: TestbedArgs,
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..))]
    nodes: u16,
    /// One more argument for each node, such as --node-arg=--cores=4
    #[arg(long = "node-arg", value_name = "ARG")]
    node_args: Vec<String>,
    /// Save the rules in this file or folder before indexing
    #[arg(long, value_name = "PATH")]
    rules: Option<String>,
    // Off by default, as in the earlier figures that runs are compared with. It shows a cost that every user of S3
    // pays: one first hunt went from 115 to 190 ms. Turn it on when timing hunts. See journal/small-hunts.md.
    /// Reach the store over TLS
    #[arg(long)]
    tls: bool,
    #[command(flatten)]
    bursts: bursts::Args,
    /// Runs of each hunt, of which the median is shown
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u16).range(1..))]
    repeats: u16,
    /// What to measure after indexing
    #[arg(
        long,
        value_delimiter = ',',
        default_value = "hunts,false-reads,traffic,scan,sweep,export,commands"
    )]
    only: Vec<Part>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Part {
    /// Nothing more
    Index,
    Hunts,
    FalseReads,
    Traffic,
    /// Not run unless named, since it waits for connections to close
    Bursts,
    Scan,
    Sweep,
    Export,
    Commands,
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let scratch = tempfile::tempdir()?;
    let Testbed { spoor, truth, store, .. } = Testbed::start(&args.testbed, scratch.path()).await?;
    let setup = Setup {
        spoor,
        index: "s3://index".into(),
        s3_endpoint: Some(if args.tls { store.tls_endpoint() } else { store.endpoint() }),
        node_args: args.node_args,
        logs: scratch.path().into(),
    };
    let mut bench = BenchRun {
        cluster: Cluster::start(setup, args.nodes.into()).await?,
        store: store.admin(),
        latency: args.testbed.latency,
        bursts: args.bursts,
        planted: truth.lines(),
        truth,
        report: Report::default(),
    };
    if let Some(rules) = &args.rules {
        bench.save_rules(rules).await?;
    }
    let measured = bench.measure_all(&args.only, args.repeats.into()).await;
    if measured.is_err() {
        bench.cluster.print_logs();
    }
    measured?;
    args.testbed.json.map_or(Ok(()), |path| bench.report.save(&path))
}

struct BenchRun {
    cluster: Cluster,
    store: Admin,
    latency: Latency,
    bursts: bursts::Args,
    truth: Truth,
    /// The right answer for each indicator.
    planted: Vec<BTreeSet<LineId>>,
    report: Report,
}

/// What something cost, as seen from outside Spoor.
struct Cost {
    cpu_seconds: f64,
    store: Stats,
}

impl BenchRun {
    async fn measure_all(&mut self, parts: &[Part], repeats: usize) -> anyhow::Result<()> {
        indexing::run(self).await?;
        for part in parts {
            self.set_latency(self.latency).await?;
            if matches!(part, Part::Scan | Part::Sweep) {
                // A node narrows these for two seconds after a hunt.
                tokio::time::sleep(Duration::from_secs(2)).await;
            }
            match part {
                Part::Index => {}
                Part::Hunts => hunts::run(self, repeats).await?,
                Part::FalseReads => false_reads::run(self).await?,
                Part::Traffic => traffic::run(self).await?,
                Part::Bursts => bursts::run(self, self.bursts, repeats).await?,
                Part::Scan => bulk::scan(self).await?,
                Part::Sweep => bulk::sweeps(self).await?,
                Part::Export => bulk::export(self).await?,
                Part::Commands => commands::run(self).await?,
            }
        }
        Ok(())
    }

    async fn save_rules(&mut self, path: &str) -> anyhow::Result<()> {
        // A large collection always has some that are refused, so the exit code is not zero.
        let added = self.cluster.try_run(&["rule", "add", path]).await?;
        let saved = self.cluster.client(0).get("rules").await?.len();
        ensure!(saved > 0, "no rule was saved: {}", String::from_utf8_lossy(&added.stderr));
        self.report.section("rules", &[("saved", saved as f64)]);
        Ok(())
    }

    async fn set_latency(&self, latency: Latency) -> anyhow::Result<()> {
        self.store.set_faults(&Faults { latency, ..Faults::default() }).await
    }

    /// Whatever the nodes do in the background meanwhile is counted too.
    async fn cost_of<T>(&self, work: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<(T, Cost)> {
        let (store_before, cpu_before) = (self.store.stats().await?, self.cluster.usage().cpu_seconds);
        let result = work.await?;
        // Work that outlasts the answer, such as a worker's exit, belongs to it.
        tokio::time::sleep(Duration::from_millis(20)).await;
        let cpu_seconds = self.cluster.usage().cpu_seconds - cpu_before;
        Ok((result, Cost { cpu_seconds, store: self.store.stats().await?.since(&store_before) }))
    }

    /// Fails unless the answer is exactly the lines that hold this indicator.
    fn check_hunt(&self, indicator: usize, answer: &Answer) -> anyhow::Result<()> {
        let (found, planted) = (answer.complete_lines()?, &self.planted[indicator]);
        ensure!(
            found == *planted,
            "wrong answer to {}: {} lines for {}, differing at {:?}",
            self.truth.indicators[indicator].query,
            found.len(),
            planted.len(),
            found.symmetric_difference(planted).next()
        );
        Ok(())
    }
}
