//! `spoor-lab drill`: puts a small cluster under load through one trouble, and holds it to its promises.
//!
//! Where `check` draws short faults at random, a drill follows a script. It waits for events, each within the
//! promised two minutes, so the machine's speed does not decide it.

mod catch_up;
mod clients;
pub(crate) mod gateway;
mod history;
mod judge;
#[cfg(test)]
mod judge_tests;
mod lines;
mod load;
mod receiver;
mod scripts;
mod site;
mod stage;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::ensure;
use clap::ValueEnum;

use clients::Clients;
use history::{Event, History, Promise};
use receiver::Receiver;
use scripts::{counting, moves, races, rotation, troubles};
use site::Site;
use stage::{Recorded, Stage};

pub use judge::Verdict;

/// The promised time from a file's landing to its alert. Every wait of a drill is held to it.
const PATIENCE: Duration = Duration::from_secs(120);
const LOGS: &str = "logs";
/// So many that each node discovers some.
const BUCKET_SOURCES: [&str; 6] = ["s0", "s1", "s2", "s3", "s4", "s5"];

#[derive(Clone, clap::Parser)]
pub struct Args {
    /// They run side by side [default: all]
    pub drills: Vec<Drill>,
    /// Where each drill's history and its nodes' logs go
    #[arg(long, value_name = "DIR")]
    pub out: PathBuf,
    /// The program to start [default: spoor, beside this one]
    #[arg(long)]
    pub spoor: Option<PathBuf>,
    /// The stored index that `upgrade` starts from
    #[arg(long, default_value = "crates/cli/tests/fixtures/0.3.0-dev", value_name = "DIR")]
    pub fixture: PathBuf,
    /// Have `upgrade` put this earlier program under the load first
    #[arg(long, value_name = "PROGRAM")]
    pub upgrade_from: Option<PathBuf>,
}

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub enum Drill {
    /// Local logs grow, pause in the middle of a line, and are rotated in each way, trimmed, emptied or deleted
    Rotation,
    /// Counting rules of every kind get late, historical and rewritten files
    Counting,
    /// The node that counts is denied every write, and then the leader is
    ReadOnly,
    /// A node's listings of the logs hang, and then another's are denied
    NoListing,
    /// The leader's reads hang, and then a follower's reads of the logs
    HungReads,
    /// The writes of the node that counts hang, and then the leader's
    HungWrites,
    /// A follower loses the store and misses commits, and then the leader loses it
    LongCut,
    /// Every node loses the store
    Outage,
    /// A gateway answers 404 for some seconds
    #[value(name = "false-404")]
    False404,
    /// A gateway answers 200 for some seconds
    #[value(name = "false-200")]
    False200,
    /// Changes of settings, rules and tokens race
    Races,
    /// The audit log cannot be written, and then every node crashes
    Audit,
    /// The index is moved by export and import
    Move,
    /// An index of an earlier release is taken over
    Upgrade,
}

impl Drill {
    fn name(self) -> String {
        self.to_possible_value().expect("none is hidden").get_name().into()
    }
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let drills = if args.drills.is_empty() { Drill::value_variants() } else { &args.drills };
    let report = async |&which: &Drill| {
        let verdict = drill(&args, which).await?;
        println!("== {}\n{verdict}\n", which.name());
        anyhow::Ok((!verdict.is_clean()).then(|| which.name()))
    };
    let failed: Vec<_> =
        futures::future::try_join_all(drills.iter().map(report)).await?.into_iter().flatten().collect();
    ensure!(failed.is_empty(), "{} failed; the histories are in {}", failed.join(", "), args.out.display());
    Ok(())
}

/// An error means that the drill could not be begun, and says nothing of the promises.
pub async fn drill(args: &Args, which: Drill) -> anyhow::Result<Verdict> {
    let folder = std::path::absolute(args.out.join(which.name()))?;
    ensure!(!folder.exists(), "{} exists; choose another --out", folder.display());
    std::fs::create_dir_all(&folder)?;
    let spoor = args.spoor.clone().unwrap_or(std::env::current_exe()?.with_file_name("spoor"));
    let history = Arc::new(History::begin());
    let stage = Stage {
        clients: Clients::new(Site::new(spoor.clone(), &folder).await?, history.clone()),
        load: Default::default(),
        receiver: Receiver::start(history.clone()).await?,
    };
    if let Err(error) = Box::pin(perform(&stage, args, which, spoor)).await
        && !error.is::<Recorded>()
    {
        history.note(Event::Broke(Promise::Exercised, format!("the drill could not go on: {error:#}")));
    }
    drop(stage);
    history.save(&folder.join("history.jsonl"))?;
    Ok(judge::judge(&history.entries()))
}

async fn perform(stage: &Stage, args: &Args, which: Drill, spoor: PathBuf) -> anyhow::Result<()> {
    if which == Drill::Upgrade {
        moves::install_fixture(stage, &args.fixture, args.upgrade_from.clone()).await?;
    }
    stage.prepare().await?;
    let mut searched = BUCKET_SOURCES.to_vec();
    if which == Drill::Rotation {
        searched = rotation::add_sources(stage).await?;
    }
    let script = async {
        let _end_the_load = stage.load.ended.drop_guard_ref();
        match which {
            Drill::Rotation => rotation::run(stage).await,
            Drill::Counting => counting::run(stage).await,
            Drill::ReadOnly => troubles::read_only(stage).await,
            Drill::NoListing => troubles::no_listing(stage).await,
            Drill::HungReads => troubles::hung_reads(stage).await,
            Drill::HungWrites => troubles::hung_writes(stage).await,
            Drill::LongCut => troubles::long_cut(stage).await,
            Drill::Outage => troubles::outage(stage).await,
            Drill::False404 => troubles::false_404(stage).await,
            Drill::False200 => troubles::false_200(stage).await,
            Drill::Races => races::run(stage).await,
            Drill::Audit => troubles::audit(stage).await,
            Drill::Move => moves::export_and_import(stage).await,
            Drill::Upgrade => moves::upgrade(stage, &args.fixture, spoor).await,
        }
    };
    let (loaded, scripted) = tokio::join!(stage.load.run(&stage.clients, &searched), script);
    loaded.and(scripted)?;
    stage.finish().await
}
