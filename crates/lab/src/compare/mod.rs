//! `spoor-lab compare`: other log stores beside Spoor, on one corpus and one store. A wrong answer ends
//! the run.

mod analysts;
mod clickhouse;
mod cold;
mod contender;
mod duckdb;
mod indexing;
mod ladder;
mod logs;
mod measure;
mod order;
mod quickwit;
mod requests;
mod service;
mod spoor;
mod traffic;
mod victoria_logs;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use crate::harness::{Testbed, TestbedArgs};
use crate::report::Report;
use clickhouse::ClickHouse;
use contender::{Blocks, Contender, Workspace};
use logs::Logs;
use measure::Comparison;
use quickwit::Quickwit;
use spoor::Spoor;
use victoria_logs::VictoriaLogs;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    testbed: TestbedArgs,
    /// Another build of Spoor, to measure in the same run
    #[arg(long, value_name = "FILE")]
    other_spoor: Option<PathBuf>,
    /// Quickwit's program
    #[arg(long, value_name = "FILE")]
    quickwit: Option<PathBuf>,
    /// VictoriaLogs' program
    #[arg(long, value_name = "FILE")]
    victoria_logs: Option<PathBuf>,
    /// A Python that has chdb, which is ClickHouse as a library
    #[arg(long, value_name = "PYTHON")]
    clickhouse: Option<PathBuf>,
    /// A Python that has duckdb
    #[arg(long, value_name = "PYTHON")]
    duckdb: Option<PathBuf>,
    /// Keep the indexes in this directory; a contender whose index is there does not index again
    #[arg(long, value_name = "DIR")]
    keep: Option<PathBuf>,
    /// What to measure after indexing
    #[arg(long, value_delimiter = ',', default_value = "hunts,traffic,first-time-traffic,scan")]
    only: Vec<Part>,
    /// Runs of each cold hunt
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u16).range(1..))]
    repeats: u16,
    /// How many cores each may use under traffic
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u16).range(1..))]
    cores: u16,
    /// Seconds of the run that gives each traffic figure
    #[arg(long, default_value_t = 9, value_parser = clap::value_parser!(u64).range(1..))]
    traffic_seconds: u64,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Part {
    /// Nothing more
    Index,
    Hunts,
    Traffic,
    FirstTimeTraffic,
    Scan,
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let temporary = tempfile::tempdir()?;
    let scratch = std::path::absolute(args.keep.as_deref().unwrap_or(temporary.path()))?;
    std::fs::create_dir_all(&scratch)?;
    let Testbed { spoor, corpus, truth, store } = Testbed::start(&args.testbed, &scratch).await?;
    let workspace = |name: &str, program: &Path| Workspace::new(name, program, &scratch, &store.endpoint());
    let contenders = contenders(&args, &spoor, workspace)?;
    let duckdb = args.duckdb.as_ref().map(|python| workspace("duckdb", python)).transpose()?;
    let mut comparison = Comparison {
        logs: Arc::new(Logs::read(corpus, truth)?),
        store: store.admin(),
        latency: args.testbed.latency,
        report: Report::default(),
    };

    indexing::run(&mut comparison, &contenders).await?;
    for part in &args.only {
        match part {
            Part::Index => {}
            Part::Hunts => cold::run(&mut comparison, &contenders, args.repeats.into()).await?,
            Part::Traffic | Part::FirstTimeTraffic => {
                let mix =
                    if matches!(part, Part::Traffic) { traffic::WITH_REPEATS } else { traffic::FIRST_TIME };
                let length = Duration::from_secs(args.traffic_seconds);
                traffic::run(&mut comparison, &contenders, mix, args.cores.into(), length).await?
            }
            Part::Scan => {
                for contender in &contenders {
                    comparison.scan(contender.as_ref()).await?;
                }
                if let Some(workspace) = &duckdb {
                    duckdb::scan(&mut comparison, workspace).await?;
                }
            }
        }
    }
    args.testbed.json.map_or(Ok(()), |path| comparison.report.save(&path))
}

fn contenders(
    args: &Args,
    spoor: &Path,
    workspace: impl Fn(&str, &Path) -> anyhow::Result<Workspace>,
) -> anyhow::Result<Vec<Box<dyn Contender>>> {
    let mut all: Vec<Box<dyn Contender>> = vec![Box::new(Spoor::new(workspace("spoor", spoor)?))];
    if let Some(program) = &args.other_spoor {
        all.push(Box::new(Spoor::new(workspace("spoor-other", program)?)));
    }
    for (blocks, suffix) in [(Blocks::Usual, ""), (Blocks::Small, "-small")] {
        if let Some(program) = &args.quickwit {
            all.push(Box::new(Quickwit::new(workspace(&format!("quickwit{suffix}"), program)?, blocks)));
        }
        if let Some(python) = &args.clickhouse {
            all.push(Box::new(ClickHouse::new(workspace(&format!("clickhouse{suffix}"), python)?, blocks)));
        }
    }
    if let Some(program) = &args.victoria_logs {
        all.push(Box::new(VictoriaLogs::new(workspace("victorialogs", program)?)));
    }
    Ok(all)
}
