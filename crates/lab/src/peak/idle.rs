//! Hunts with nothing else running, one kind and size at a time, so that all that the nodes spend is theirs.

use std::time::{Duration, Instant};

use anyhow::ensure;
use futures::{StreamExt, TryStreamExt};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use spoor_loggen::Corpus;

use super::stage::{SMALL_AT_ONCE, Stage};
use super::year::Year;
use crate::harness::SearchStats;
use crate::load::{AnswerKey, kind_name};
use crate::report::{Figure, Report, load_average, percentile};
use crate::store::Kind;

/// Hunts for more lines than this run one at a time.
const MOST_LINES_OF_SMALL: u64 = 20;

#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    /// Of ipv4, ipv6, hash, uuid, key_id and domain
    #[arg(long, default_value = "ipv4,domain", value_name = "KIND,...", value_delimiter = ',')]
    kinds: Vec<String>,
    /// How many hunts of each kind, by the lines they find
    #[arg(long, default_value = "0:30,1:30,20:30,1000:4,10000:2", value_name = "HITS:COUNT,...")]
    #[arg(value_delimiter = ',', value_parser = crate::load::parse_class)]
    hunts: Vec<(u64, u32)>,
    /// Also hunt so many of each everyday kind, such as mail addresses, URLs and networks
    #[arg(long, value_name = "N")]
    everyday: Option<u64>,
}

pub async fn run(args: &super::Args, year: &Year, stage: &Stage) -> anyhow::Result<()> {
    let (key, mut report) = (AnswerKey::new(Corpus::new(year.spec.clone())), Report::default());
    let mut unasked = Vec::from_iter(0..key.indicators().len());
    unasked.shuffle(&mut SmallRng::seed_from_u64(args.run));
    let mut take = |kind: &str, hits, count| {
        let fits = |at: &mut usize| {
            (kind_name(key.indicators()[*at].kind), key.indicators()[*at].hits) == (kind, hits)
        };
        Vec::from_iter(unasked.extract_if(.., fits).take(count))
    };
    // A node's first hunts start its workers and compile its patterns.
    let nodes = stage.cluster.nodes.len();
    hunt_all(stage, &key, &[take("domain", 0, nodes), take("hash", 1_000, nodes)].concat(), nodes).await?;

    for &(hits, count) in &args.idle_hunts.hunts {
        for kind in &args.idle_hunts.kinds {
            let indicators = take(kind, hits, count as usize);
            ensure!(indicators.len() == count as usize, "the logs have too few of {kind} with {hits} hits");
            report.row(
                "idle",
                &format!("{hits}_lines_{kind}"),
                &measure(stage, &key, &indicators, hits).await?,
            );
        }
    }
    if let Some(count) = args.idle_hunts.everyday {
        super::everyday::run(count, args.run, year, stage, &mut report).await?;
    }
    let started = Instant::now();
    let ((), rest) = stage.cost_of(tokio::time::sleep(Duration::from_secs(1))).await?;
    let seconds = started.elapsed().as_secs_f64();
    let figures = [
        ("cpu_ms_per_second", rest.node_cpu_seconds * 1e3 / seconds),
        ("gets_per_second", rest.store.sum("", &[Kind::Get]).requests as f64 / seconds),
        ("load", load_average()?),
    ];
    report.section("with_no_hunt", &figures);
    args.json.as_ref().map_or(Ok(()), |path| report.save(path))
}

async fn measure(
    stage: &Stage,
    key: &AnswerKey,
    indicators: &[usize],
    hits: u64,
) -> anyhow::Result<Vec<Figure>> {
    let at_once = if hits <= MOST_LINES_OF_SMALL { SMALL_AT_ONCE } else { 1 };
    let (hunted, cost) = stage.cost_of(hunt_all(stage, key, indicators, at_once)).await?;
    let (waits, stats): (Vec<f64>, Vec<SearchStats>) = hunted?.into_iter().unzip();
    let (hunts, lines) = (waits.len() as f64, waits.len() as f64 * hits as f64);
    let per_line = |total: f64| if hits == 0 { f64::NAN } else { total / lines };
    let requests = stats.iter().map(|it| it.store_requests).sum::<u64>() as f64;
    let (gets, all) = (cost.store.sum("", &[Kind::Get]), cost.store.sum("", &Kind::ALL));
    Ok(vec![
        ("hunts", hunts),
        ("p50_ms", percentile(waits.clone(), 0.499)),
        ("max_ms", waits.into_iter().fold(0.0, f64::max)),
        ("cpu_ms", cost.node_cpu_seconds * 1e3 / hunts),
        ("cpu_us_per_line", per_line(cost.node_cpu_seconds * 1e6)),
        ("requests", requests / hunts),
        ("per_line", per_line(requests)),
        ("store_gets", gets.requests as f64 / hunts),
        ("read_mb", gets.bytes_out as f64 / 1e6 / hunts),
        ("connections", all.connections as f64 / hunts),
        ("throttled", all.throttled as f64 / hunts),
        ("store_us_per_request", cost.store_cpu_seconds * 1e6 / all.requests as f64),
        ("store_late_ms", all.mean_late_ms()),
    ])
}

/// The wait in milliseconds and the statistics of each, with the nodes taking turns. A wrong answer is an error.
async fn hunt_all(
    stage: &Stage,
    key: &AnswerKey,
    indicators: &[usize],
    at_once: usize,
) -> anyhow::Result<Vec<(f64, SearchStats)>> {
    let hunt = async |(turn, &indicator): (usize, &usize)| {
        let answer = stage.cluster.client(turn).search(&key.indicators()[indicator].query).await?;
        key.check_hunt(indicator, &answer)?;
        Ok((answer.wait.as_secs_f64() * 1e3, answer.summary.stats))
    };
    futures::stream::iter(indicators.iter().enumerate())
        .map(hunt)
        .buffer_unordered(at_once)
        .try_collect()
        .await
}
