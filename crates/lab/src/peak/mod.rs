//! `spoor-lab peak`: a share of a company's busiest hour on one machine, for any build of Spoor.
//!
//! A year of logs and its index are made once and kept (`year`, `indexing`). Each run starts a store and nodes
//! on a copy (`stage`), and then either puts them under `load`, perhaps with one `fault`, or
//! times hunts singly (`idle`, `everyday`).

mod everyday;
mod fault;
mod idle;
mod indexing;
mod link;
mod stage;
mod upgrade;
mod year;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{anyhow, ensure};
use clap::Parser;
use futures::future::OptionFuture;
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::Instant;

use crate::load::{self, Load};
use crate::report::{Report, load_average};
use crate::store::Kind;
use fault::Fault;
use stage::{Purpose, Stage};
use year::Year;

/// The whole peak has so many machines, and so many files land each second.
const WHOLE_PEAK: (f64, f64) = (12.0, 70.0);
/// Files land for so long before the first hunt, so that it meets as many fresh segments as the last.
const WARM_UP: Duration = Duration::from_secs(8);

#[derive(clap::Args)]
pub struct Args {
    /// Keeps the logs and their indexes from run to run; what is missing is made
    dir: PathBuf,
    /// The program to measure [default: the spoor beside this one]
    #[arg(long, value_name = "FILE")]
    spoor: Option<PathBuf>,
    /// Nodes of 4 cores. Twelve take the whole peak's files, and fewer take their share
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u8).range(1..))]
    nodes: u8,
    /// Seconds of hunts; 160 give 2,000
    #[arg(long, default_value_t = 45, value_parser = clap::value_parser!(u32).range(1..))]
    seconds: u32,
    /// Chooses the hunts and the landing files
    #[arg(long, default_value_t = 100)]
    run: u64,
    /// Rules for the landing files, such as a checkout of Sigma's
    #[arg(long, value_name = "DIR")]
    rules: Option<String>,
    /// Begins a quarter of the way through the hunts
    #[arg(long, conflicts_with_all = ["idle", "hold"])]
    fault: Option<Fault>,
    /// How long it lasts; a killed node stays dead
    #[arg(long, default_value_t = 20, value_name = "SECONDS")]
    fault_seconds: u32,
    /// This earlier program makes the index and runs the nodes, which are replaced one by one as the hunts begin. With --idle
    /// that comes before them, and what it fetches of the logs is counted
    #[arg(long, value_name = "FILE", conflicts_with_all = ["fault", "hold"])]
    upgrade_from: Option<PathBuf>,
    /// In place of the peak, time hunts with nothing else running, and what each costs
    #[arg(long)]
    idle: bool,
    /// Only start the store and the nodes, and keep them until interrupted
    #[arg(long, conflicts_with = "idle")]
    hold: bool,
    /// Also write the figures to this file
    #[arg(long, value_name = "FILE")]
    json: Option<PathBuf>,
    #[command(flatten, next_help_heading = "With --idle")]
    idle_hunts: idle::Args,
    #[command(flatten, next_help_heading = "The store and the nodes")]
    stage: stage::Args,
    #[command(flatten, next_help_heading = "The year")]
    year: year::Args,
    /// Options of `spoor-lab load`, which replace the peak's
    #[arg(last = true, value_name = "LOAD_OPTION")]
    load: Vec<String>,
}

#[derive(Parser)]
#[command(name = "spoor-lab peak --", no_binary_name = true, args_override_self = true)]
struct LoadOptions {
    #[command(flatten)]
    work: load::Work,
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    // Dropping the run kills its processes and frees its copy of the index.
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    tokio::select! {
        ended = measure(&args) => ended,
        _ = interrupt.recv() => Err(anyhow!("interrupted")),
        _ = terminate.recv() => Err(anyhow!("terminated")),
    }
}

async fn measure(args: &Args) -> anyhow::Result<()> {
    ensure!(args.fault.is_none() || args.nodes > 1, "a fault needs at least two nodes");
    rlimit::increase_nofile_limit(1 << 20)?;
    let year = Year::reuse_or_make(args).await?;
    if !year.index.exists() {
        indexing::make_index(args, &year).await?;
    }
    let purpose = if args.idle || args.hold { Purpose::Idle } else { Purpose::Peak };
    let mut stage = Stage::start(args, &year, purpose).await?;
    if args.idle && args.upgrade_from.is_some() {
        upgrade::while_idle(args, &year, &mut stage).await?;
    }
    if args.hold {
        return std::future::pending().await;
    }
    let measured = match args.idle {
        true => idle::run(args, &year, &stage).await,
        false => put_under_load(args, &year, &stage).await,
    };
    measured.inspect_err(|_| stage.cluster.print_logs())
}

async fn put_under_load(args: &Args, year: &Year, stage: &Stage) -> anyhow::Result<()> {
    if let Some(rules) = &args.rules {
        let saved = stage.cluster.try_run(&["rule", "add", rules]).await?;
        // 3 says that some were refused, as a few of Sigma's are.
        ensure!(matches!(saved.status.code(), Some(0 | 3)), "{}", String::from_utf8_lossy(&saved.stderr));
    }
    let fault_from = WARM_UP + Duration::from_secs((args.seconds / 4).into());
    let fault_span = fault_from..fault_from + Duration::from_secs(args.fault_seconds.into());
    let mut options = vec![
        format!("--servers={}", stage.servers().join(",")),
        format!("--stores={}", stage.store_endpoint),
        format!("--seconds={}", args.seconds),
        format!("--run={}", args.run),
        format!("--warm-up={}", WARM_UP.as_secs()),
        format!("--files-per-second={}", WHOLE_PEAK.1 * f64::from(args.nodes) / WHOLE_PEAK.0),
    ];
    options.extend(
        ["--land=s3://live", "--new-share=1", "--scans=2", "--scan-days=90", "--sweeps=1"].map(String::from),
    );
    options.extend(
        args.fault.map(|_| format!("--apart={}-{}", fault_span.start.as_secs(), fault_span.end.as_secs())),
    );
    options.extend(args.json.iter().map(|path| format!("--json={}", path.display())));
    let work = LoadOptions::try_parse_from(options.iter().chain(&args.load))?.work;
    let load = Load::prepare(work, year.spec.clone(), &stage.cloud()).await?;

    let (started, length) = (Instant::now(), load.length());
    let fault = args
        .fault
        .map(|fault| fault.inflict(args, stage, started + fault_span.start..started + fault_span.end));
    let upgrade = args.upgrade_from.as_ref().map(|_| upgrade::run(args, stage, started + WARM_UP, None));
    let (outcome, machine, inflicted, upgraded) = tokio::join!(
        load.run(),
        machine_load(stage, length),
        OptionFuture::from(fault),
        OptionFuture::from(upgrade)
    );
    let mut report = Report::default();
    if let Some((_, figures)) = upgraded.transpose()? {
        report.section("upgrade", &figures);
    }
    report.section("machine", &machine?);
    outcome?.finish(report)?;
    inflicted.transpose().map(drop)
}

/// Shows whether the nodes got the cores that they were promised, and what the store took.
async fn machine_load(stage: &Stage, length: Duration) -> anyhow::Result<[crate::report::Figure; 5]> {
    let ((), cost) = stage.cost_of(tokio::time::sleep(length)).await?;
    let (seconds, requests) = (length.as_secs_f64(), cost.store.sum("", &Kind::ALL).requests as f64);
    Ok([
        ("nodes_busy_cores", cost.node_cpu_seconds / seconds),
        ("nodes_peak_memory_mb", stage.cluster.usage().peak_memory_bytes as f64 / 1e6),
        ("store_busy_cores", cost.store_cpu_seconds / seconds),
        ("store_cpu_us_per_request", cost.store_cpu_seconds * 1e6 / requests),
        ("load", load_average()?),
    ])
}
