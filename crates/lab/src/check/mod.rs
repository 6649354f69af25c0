//! `spoor-lab check`: holds a cluster to its promises, from outside.
//!
//! `record` uses the cluster as clients would and writes a `history`; `judge` reads nothing but that
//! history. `local` supplies a cluster and its faults when the caller brings none. `chores` is a check of its own.

mod chores;
mod coverage;
mod history;
mod judge;
mod local;
mod logs;
mod record;
mod recorder;
mod wide;

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::ensure;
use tokio_util::sync::CancellationToken;

use history::Event;
use recorder::Recorder;

pub use judge::Verdict;

#[derive(Clone, clap::Parser)]
pub struct Args {
    /// Where the history and the nodes' logs go
    #[arg(long, value_name = "DIR")]
    pub out: PathBuf,
    /// Only judge the history that is already in --out
    #[arg(long)]
    pub judge_only: bool,
    /// Seeds the load and the faults; their timing is the machine's
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// How long load and faults last
    #[arg(long, default_value_t = 120.0)]
    pub seconds: f64,
    /// They go on for up to so much longer, until a segment was deleted and a router built, used, damaged and replaced
    #[arg(long, default_value_t = 150.0, value_name = "SECONDS")]
    pub overtime: f64,
    /// How long the cluster then has to catch up
    #[arg(long, default_value_t = 180.0, value_name = "SECONDS")]
    pub patience: f64,
    #[arg(long, default_value_t = 8.0, value_name = "N")]
    pub files_per_second: f64,
    /// More files, of 2 to 9 MB, with rare addresses and identifiers all through them
    #[arg(long, default_value_t = 0.1, value_name = "N")]
    pub large_files_per_second: f64,
    /// For those; besides the others
    #[arg(long, default_value_t = 6.0, value_name = "N")]
    pub needles_per_second: f64,
    /// So many of each source's files, small and large, are Parquet
    #[arg(long, default_value_t = 20, value_name = "PERCENT")]
    pub parquet_percent: u64,
    /// Besides those that follow new files, and a few hunts that keep coming back
    #[arg(long, default_value_t = 10.0, value_name = "N")]
    pub queries_per_second: f64,
    // Off by default, because CI's short run is for faults, not overload. It checks refusals: 801 showed no fault.
    // Turn it on after changing admission. See journal/promise-checks.md.
    /// Every 30 s or so, ask one node so many questions at once; 600 make it refuse some
    #[arg(long, default_value_t = 0, value_name = "N")]
    pub stampede: usize,
    // Off by default, because jobs need format 6 and would spoil a run with an upgrade. It checks that a job's answer is
    // that of one whole search. Turn it on after changing detached searches. See journal/programs.md.
    /// Also ask so many questions as detached searches
    #[arg(long, default_value_t = 0.0, value_name = "N", conflicts_with = "upgrade_from")]
    pub jobs_per_second: f64,
    // Off by default, because it rules out damage to log files. It checks rebuilding, and found one bug. Turn it on
    // after changing how segments are read or mended. See journal/promise-checks.md.
    /// Corrupt or delete an object of a segment about so many times. No log file is then deleted or damaged
    #[arg(long, default_value_t = 0, value_name = "N", conflicts_with = "beside")]
    pub damage_index: u32,
    /// The nodes' --retired-grace; nodes started here also get it as --orphan-age
    #[arg(long, default_value_t = 5, value_name = "SECONDS")]
    pub retired_grace: u32,

    /// The program to start [default: spoor, beside this one]
    #[arg(long, help_heading = LOCAL)]
    pub spoor: Option<PathBuf>,
    #[arg(long, default_value_t = 4, help_heading = LOCAL)]
    pub nodes: usize,
    /// Dealt to the nodes in turn
    #[arg(long, default_value = "4096,1048576", value_delimiter = ',', value_name = "N,...", help_heading = LOCAL)]
    pub block_bytes: Vec<usize>,
    /// For the nodes, so that these few logs need routers
    #[arg(long, default_value_t = 500, value_name = "F", help_heading = LOCAL)]
    pub scale_down: u64,
    /// Once scaled down, segments with so many bytes of logs are not merged further
    #[arg(long, default_value_t = 600_000, value_name = "N", help_heading = LOCAL)]
    pub segment_bytes: u64,
    // Off by default, because it needs a library. It checks wrong clocks on one machine, which was not measured.
    // Turn it on after changing anything that reads a clock. See journal/promise-checks.md.
    /// Set nodes' clocks wrong now and then, by up to two days, with this copy of libfaketimeMT.so.1
    #[arg(long, value_name = "LIBRARY", help_heading = LOCAL)]
    pub faketime: Option<PathBuf>,
    // Off by default, because it needs an old program. It checks an upgrade under load, which was not measured. Turn
    // it on before a release. See journal/promise-checks.md.
    /// Start with this program of 0.4.0 or later, and replace it with --spoor on one node after another
    #[arg(long, value_name = "PROGRAM", help_heading = LOCAL)]
    pub upgrade_from: Option<PathBuf>,
    /// Set the store's clock so far ahead of the nodes'; behind, if negative
    #[arg(long, default_value_t = 300, allow_negative_numbers = true, value_name = "SECONDS", help_heading = LOCAL)]
    pub store_clock_ahead: i64,
    // Off by default, because faults are the point. It tells a bug of plain use from one of a fault, which was not
    // measured. Turn it on as the control of a failed run. journal/promise-checks.md covers the check, but not this
    // switch.
    /// Inject no faults into nodes, network or store
    #[arg(long, help_heading = LOCAL)]
    pub calm: bool,
    // Off by default, because it takes the place of the other load and faults. It checks that no passing failure becomes
    // a lasting fact. Turn it on after changing what a store's error leads to. See journal/chores-under-lies.md.
    /// Instead, so many times: overwrite, rebuild, dismiss or change the retention while the store gives false answers
    #[arg(long, value_name = "N", conflicts_with_all = ["servers", "judge_only", "upgrade_from", "faketime"], help_heading = LOCAL)]
    pub chores: Option<usize>,

    /// Its nodes. Without --beside they must use the empty index s3://index/spoor. Faults are yours to inject
    #[arg(long, value_name = "URL,...", value_delimiter = ',', requires = "store", help_heading = EXISTING)]
    pub servers: Vec<String>,
    /// Its S3 endpoint, with the buckets `index` and `logs`
    #[arg(long, value_name = "URL", requires = "servers", help_heading = EXISTING)]
    pub store: Option<String>,
    /// An administrator's token
    #[arg(long, requires = "servers", help_heading = EXISTING)]
    pub token: Option<String>,
    // Off by default, because it leaves out damaged files, deletion and routers. It lets the check share a cluster,
    // which was not measured. Turn it on under `spoor-lab load`. See journal/promise-checks.md.
    /// It has other sources, rules and load. The check keeps to its own, named after --seed, and removes them
    #[arg(long, requires = "servers", help_heading = EXISTING)]
    pub beside: bool,
    // Off by default, because it allows the alerts that indexing again finds in old files. It is --upgrade-from for a cluster of your
    // own, and its gain was not measured either. See journal/promise-checks.md.
    /// You will upgrade it during the load
    #[arg(long, requires = "servers", conflicts_with = "beside", help_heading = EXISTING)]
    pub upgrading: bool,
    /// So many of --servers will be destroyed for good
    #[arg(long, default_value_t = 0, value_name = "N", requires = "servers", help_heading = EXISTING)]
    pub destroyed: usize,
    /// Where to receive webhooks
    #[arg(long, default_value = "127.0.0.1:0", value_name = "ADDR", help_heading = EXISTING)]
    pub webhook_listen: SocketAddr,
    /// How the nodes reach that [default: the listening address]
    #[arg(long, value_name = "URL", help_heading = EXISTING)]
    pub webhook_url: Option<String>,
}

impl Args {
    fn has_upgrade(&self) -> bool {
        self.upgrading || self.upgrade_from.is_some()
    }
}

const LOCAL: &str = "A cluster started here";
const EXISTING: &str = "An existing cluster";

pub async fn run(args: Args) -> anyhow::Result<()> {
    if let Some(episodes) = args.chores {
        return chores::run(&args, episodes).await;
    }
    let verdict = check(&args).await?;
    println!("{verdict}");
    ensure!(verdict.is_clean(), "the check failed; the history is in {}", args.out.display());
    Ok(())
}

/// An error means that the check could not be run, and says nothing of the promises.
pub async fn check(args: &Args) -> anyhow::Result<Verdict> {
    let path = args.out.join("history.jsonl.zst");
    if !args.judge_only {
        std::fs::create_dir_all(&args.out)?;
        let recorder = Arc::new(Recorder::create(&path)?);
        let (retired_grace, beside, destroyed) = (args.retired_grace.into(), args.beside, args.destroyed);
        recorder.record(0.0, Event::Began { retired_grace, beside, destroyed });
        record_history(args, &recorder).await?;
        recorder.finish()?;
    }
    Ok(judge::judge(&history::read(&path)?))
}

async fn record_history(args: &Args, recorder: &Arc<Recorder>) -> anyhow::Result<()> {
    if let Some(store) = &args.store {
        let session = record::Session::prepare(args, args.servers.clone(), store, recorder).await?;
        session.load(async { Ok(()) }).await?;
        session.settle().await;
        return Ok(());
    }
    let cluster = local::Cluster::start(args, recorder).await?;
    let session = record::Session::prepare(args, cluster.servers(), &cluster.store(), recorder).await?;
    let faults = async { if args.calm { Ok(()) } else { cluster.torment(args, &session.load_ended).await } };
    tokio::try_join!(session.load(cluster.upgrade(args, &session.load_ended)), faults)?;
    session.settle().await;
    cluster.record_crashes();
    Ok(())
}

/// False if it was cut short by `ended`.
async fn pause(seconds: f64, ended: &CancellationToken) -> bool {
    ended.run_until_cancelled(tokio::time::sleep(std::time::Duration::from_secs_f64(seconds))).await.is_some()
}
