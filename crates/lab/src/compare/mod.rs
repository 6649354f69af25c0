//! `spoor-lab compare`: other log stores beside Spoor, on one corpus and one store. A wrong answer ends
//! the run.

mod clickhouse;
mod contender;
mod duckdb;
mod logs;
mod measure;
mod quickwit;
mod service;
mod spoor;
mod traffic;
mod victoria_logs;

use std::path::{Path, PathBuf};
use std::sync::Arc;

use crate::generate::{CorpusArgs, reuse_or_generate};
use crate::report::Report;
use crate::store::{self, Latency, Server};
use clickhouse::ClickHouse;
use contender::{Blocks, Contender, Site};
use logs::Logs;
use measure::Comparison;
use quickwit::Quickwit;
use spoor::Spoor;
use victoria_logs::VictoriaLogs;

#[derive(clap::Args)]
pub struct Args {
    /// Keep the corpus in this directory; if one is there, it is used whatever the other options say
    #[arg(long, value_name = "DIR")]
    corpus: Option<PathBuf>,
    #[command(flatten)]
    generated: CorpusArgs,
    /// [default: the spoor beside this program]
    #[arg(long, value_name = "FILE")]
    spoor: Option<PathBuf>,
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
    /// Where the store keeps its objects during the run [default: TMPDIR, like all else]
    #[arg(long, value_name = "DIR")]
    store_in: Option<PathBuf>,
    /// The store's latency while searching: s3, none or a fixed time
    #[arg(long, default_value = "30ms")]
    latency: Latency,
    /// Runs of each cold hunt
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u16).range(1..))]
    repeats: u16,
    /// How many cores each may use under traffic
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u16).range(1..))]
    cores: u16,
    /// Also write the figures to this file
    #[arg(long, value_name = "FILE")]
    json: Option<PathBuf>,
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let scratch = tempfile::tempdir()?;
    let corpus = std::path::absolute(args.corpus.clone().unwrap_or_else(|| scratch.path().join("logs")))?;
    let truth = reuse_or_generate(&corpus, args.generated.spec()).await?;
    let objects = tempfile::tempdir_in(args.store_in.as_deref().unwrap_or(scratch.path()))?;
    let local = store::Args::local(objects.path().into());
    let store =
        Server::start(store::Args { preload: vec![("logs".into(), corpus.clone())], ..local }).await?;
    let mut contenders = contenders(&args, scratch.path(), &store.endpoint())?;
    let mut comparison = Comparison {
        logs: Arc::new(Logs::read(corpus, truth)?),
        store: store.admin(),
        latency: args.latency,
        report: Report::default(),
    };

    comparison.index(&mut contenders).await?;
    for contender in &contenders {
        comparison.cold_hunts(contender.as_ref(), args.repeats.into()).await?;
    }
    for contender in &contenders {
        for &caches in contender.caches() {
            traffic::run(&mut comparison, contender.as_ref(), caches, args.cores.into()).await?;
        }
        comparison.scan(contender.as_ref()).await?;
    }
    if let Some(python) = &args.duckdb {
        duckdb::scan(&mut comparison, Site::new("duckdb", python, scratch.path(), &store.endpoint())?)
            .await?;
    }
    if let Some(path) = args.json {
        std::fs::write(path, serde_json::to_vec_pretty(&comparison.report)?)?;
    }
    Ok(())
}

fn contenders(args: &Args, scratch: &Path, endpoint: &str) -> anyhow::Result<Vec<Box<dyn Contender>>> {
    let site = |name: &str, program: &Path| Site::new(name, program, scratch, endpoint);
    let spoor = args.spoor.clone().unwrap_or(std::env::current_exe()?.with_file_name("spoor"));
    let mut all: Vec<Box<dyn Contender>> = vec![Box::new(Spoor::new(site("spoor", &spoor)?))];
    for (blocks, suffix) in [(Blocks::Usual, ""), (Blocks::Small, "-small")] {
        if let Some(program) = &args.quickwit {
            all.push(Box::new(Quickwit::new(site(&format!("quickwit{suffix}"), program)?, blocks)));
        }
        if let Some(python) = &args.clickhouse {
            all.push(Box::new(ClickHouse::new(site(&format!("clickhouse{suffix}"), python)?, blocks)));
        }
    }
    if let Some(program) = &args.victoria_logs {
        all.push(Box::new(VictoriaLogs::new(site("victorialogs", program)?)));
    }
    Ok(all)
}
