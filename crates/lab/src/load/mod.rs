//! `spoor-lab load`: open-loop work for a running cluster that has indexed a generated corpus.

mod alerts;
mod balancer;
mod folders;
mod heavy;
mod hunts;
mod key;
mod landing;
mod outcome;
mod schedule;
mod watch;

use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use serde_json::json;
use spoor_loggen::{Corpus, Spec};
use spoor_store::Cloud;
use tokio::time::Instant;

use crate::generate::CorpusArgs;
use crate::report::Report;
use crate::store::{Admin, Stats};
use balancer::Balancer;
use outcome::Verdict;

pub(crate) use key::{AnswerKey, kind_name};
pub(crate) use schedule::parse_class;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    work: Work,
    #[command(flatten, next_help_heading = "The indexed corpus, as given to generate")]
    corpus: CorpusArgs,
}

#[derive(clap::Args)]
pub(crate) struct Work {
    /// The nodes to ask, in turn
    #[arg(long, required = true, value_name = "URL,...", value_delimiter = ',')]
    servers: Vec<String>,
    #[arg(long, env = "SPOOR_TOKEN", hide_env_values = true)]
    token: Option<String>,
    /// How long each rate of hunts is held
    #[arg(long, default_value_t = 60, value_parser = clap::value_parser!(u32).range(1..))]
    seconds: u32,
    /// Seconds for which files land and scans run before the first hunt
    #[arg(long, default_value_t = 0, value_name = "SECONDS")]
    warm_up: u32,
    /// Also report apart the hunts and files of these seconds of the run, such as those of a fault
    #[arg(long, value_name = "FROM-TO", value_parser = parse_span)]
    apart: Vec<Range<f64>>,
    /// Chooses the hunts and the landing files; give each run, and each process of a run, its own
    #[arg(long, default_value_t = 100)]
    run: u64,
    /// Seconds after which a search is given up and counts as failed
    #[arg(long, default_value_t = 120, value_name = "SECONDS")]
    patience: u64,
    /// How often a search that is refused with status 429 is sent again, after pauses that double
    #[arg(long, default_value_t = 3, value_name = "N", value_parser = clap::value_parser!(u8).range(..16))]
    retries: u8,
    /// Seconds between readings of the cluster's status
    #[arg(long, default_value_t = 2, value_name = "SECONDS", value_parser = clap::value_parser!(u64).range(1..))]
    status_every: u64,
    /// Stand-in stores whose requests are reported
    #[arg(long, value_name = "URL,...", value_delimiter = ',')]
    stores: Vec<String>,
    /// Also write the figures, every search and the status over time to this file
    #[arg(long, value_name = "FILE")]
    json: Option<PathBuf>,
    #[command(flatten, next_help_heading = "Hunts")]
    hunts: hunts::Args,
    #[command(flatten, next_help_heading = "Scans and sweeps")]
    heavy: heavy::Args,
    #[command(flatten, next_help_heading = "Landing files")]
    landing: landing::Args,
}

fn parse_span(text: &str) -> Result<Range<f64>, &'static str> {
    text.split_once('-')
        .and_then(|(from, to)| Some(from.parse().ok()?..to.parse().ok()?))
        .ok_or("use FROM-TO")
}

/// What all parts of one run share.
struct Run {
    number: u64,
    nodes: Balancer,
    started: Instant,
    length: Duration,
    retries: u8,
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    rlimit::increase_nofile_limit(1 << 20)?;
    let load = Load::prepare(args.work, args.corpus.spec(), &Cloud::of_this_process()).await?;
    load.run().await?.finish(Report::default())
}

/// A run that can start at once.
pub(crate) struct Load {
    work: Work,
    key: Arc<AnswerKey>,
    arrivals: Vec<schedule::Arrival>,
    nodes: Balancer,
    landing: Option<landing::Landing>,
}

/// A run that breaks is the one whose figures are wanted most, so its failures wait here until those are out.
pub(crate) struct Results {
    work: Work,
    began: jiff::Timestamp,
    length: Duration,
    hunted: Vec<hunts::Hunt>,
    heavy: Vec<heavy::Job>,
    alerts: anyhow::Result<Option<alerts::Alerts>>,
    timeline: Vec<watch::Sample>,
    store_load: anyhow::Result<Stats>,
}

impl Load {
    pub async fn prepare(work: Work, corpus: Spec, cloud: &Arc<Cloud>) -> anyhow::Result<Load> {
        let key = Arc::new(AnswerKey::new(Corpus::new(corpus)));
        let stage = Duration::from_secs(work.seconds.into());
        let mut arrivals = schedule::plan(&work.hunts.traffic, stage, key.indicators(), work.run)?;
        arrivals.iter_mut().for_each(|arrival| arrival.due += Duration::from_secs(work.warm_up.into()));
        let nodes =
            Balancer::start(work.servers.clone(), work.token.clone(), Duration::from_secs(work.patience));
        let landing = landing::Landing::prepare(work.landing.clone(), &nodes, cloud, work.run).await?;
        Ok(Load { work, key, arrivals, nodes, landing })
    }

    pub fn length(&self) -> Duration {
        let stages = self.work.hunts.traffic.hunts_per_second.len() as u64;
        Duration::from_secs(u64::from(self.work.warm_up) + u64::from(self.work.seconds) * stages)
    }

    pub async fn run(self) -> anyhow::Result<Results> {
        let (length, Load { work, key, arrivals, nodes, landing }) = (self.length(), self);
        let stores = Admin::new(work.stores.clone());
        let (store_before, began) = (stores.stats().await?, jiff::Timestamp::now());
        let run =
            Arc::new(Run { number: work.run, nodes, started: Instant::now(), length, retries: work.retries });
        let (hunted, heavy, alerts, (timeline, store_after)) = tokio::join!(
            hunts::run(&run, &key, &work.hunts, arrivals),
            heavy::run(&run, &key, &work.heavy),
            futures::future::OptionFuture::from(landing.map(|landing| landing.run(&run))),
            async {
                (watch::timeline(&run, Duration::from_secs(work.status_every)).await, stores.stats().await)
            },
        );
        let (alerts, store_load) = (alerts.transpose(), store_after.map(|after| after.since(&store_before)));
        Ok(Results { work, began, length, hunted: hunted?, heavy: heavy?, alerts, timeline, store_load })
    }
}

impl Results {
    /// Adds its figures to the report and saves them. Then it fails if an answer was wrong or an alert missing.
    pub fn finish(self, mut report: Report) -> anyhow::Result<()> {
        let Results { work, began, length, hunted, heavy, alerts, timeline, store_load } = self;
        let landed = alerts.as_ref().ok().and_then(Option::as_ref);
        hunts::report(&mut report, &work.hunts, &work.apart, &hunted);
        heavy::report(&mut report, &heavy);
        landed.iter().for_each(|alerts| alerts.report(&mut report, &work.apart));
        watch::report(&mut report, &timeline);
        store_load.iter().for_each(|load| watch::report_store(&mut report, load, length));
        if let Some(path) = work.json {
            let all = json!({
                "started": began,
                "figures": report,
                "hunts": hunted,
                "heavy": heavy,
                "alerts": landed,
                "timeline": timeline,
            });
            std::fs::write(path, serde_json::to_vec(&all)?)?;
        }

        let outcomes = || hunted.iter().map(|hunt| &hunt.outcome).chain(heavy.iter().map(|job| &job.outcome));
        outcomes()
            .filter_map(|outcome| outcome.trouble.as_ref())
            .take(5)
            .for_each(|why| eprintln!("{why:.400}"));
        let wrong = outcomes().filter(|outcome| outcome.verdict == Verdict::Wrong).count();
        ensure!(wrong == 0, "{wrong} answers were wrong");
        alerts?.map_or(Ok(()), |alerts| alerts.check())?;
        store_load.map(drop).context("asking a store for its counts")
    }
}
