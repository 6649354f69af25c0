//! Ever more analysts on a few cores, each asking again as soon as they are answered.

use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use futures::future::try_join_all;
use nix::sched::{CpuSet, sched_getaffinity, sched_setaffinity};
use nix::unistd::Pid;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use spoor_loggen::IndicatorKind;

use super::contender::{Caches, Contender, Order, Searcher};
use super::measure::{Comparison, load_average};
use crate::bench::Popularity;
use crate::report::percentile;

/// The kinds that are one token to every peer. None of them matches IPv6 across spellings.
const KINDS: [IndicatorKind; 3] = [IndicatorKind::Ipv4, IndicatorKind::Hash, IndicatorKind::KeyId];
const ANALYSTS: [u64; 6] = [4, 16, 32, 64, 128, 256];
const DURATION: Duration = Duration::from_secs(5);
const SLOWEST_P99_MS: f64 = 1_000.0;

/// Caches stay warm from each step to the next. The first step that is too slow or is refused is the last.
pub async fn run(
    comparison: &mut Comparison,
    contender: &dyn Contender,
    caches: Caches,
    cores: usize,
) -> anyhow::Result<()> {
    let popularity = Popularity::new(&comparison.logs.truth, KINDS.into_iter())?;
    let searcher = on_last_cores(cores, comparison.start(contender, caches)).await?;
    let searcher = searcher.as_ref();
    let name = format!("{}{}", contender.name(), if caches == Caches::All { "_cached" } else { "" });
    step(comparison, searcher, &popularity, 2).await.flatten().context(name.clone())?;
    for analysts in ANALYSTS {
        let hunts = step(comparison, searcher, &popularity, analysts);
        let (waits, cost) = comparison.cost_of(searcher, hunts).await.context(name.clone())?;
        let waits = match waits {
            Ok(waits) => waits,
            Err(refusal) => {
                println!("  {name} fails with {analysts} analysts: {:?}", format!("{refusal:#}"));
                break;
            }
        };
        let (hunts, p99_ms) = (waits.len() as f64, percentile(waits.clone(), 0.99));
        let figures = [
            ("hunts_per_second_per_core", hunts / cost.wait.as_secs_f64() / cores as f64),
            ("hunts_per_cpu_second", hunts / cost.cpu_seconds),
            ("p50_ms", percentile(waits, 0.5)),
            ("p99_ms", p99_ms),
            ("requests_per_hunt", cost.reads.requests as f64 / hunts),
            ("load", load_average()?),
        ];
        comparison.report.row("traffic", &format!("{name}_{analysts}"), &figures);
        if p99_ms > SLOWEST_P99_MS {
            break;
        }
    }
    Ok(())
}

/// Each wait, in milliseconds. The outer error is a wrong answer, and the inner one a hunt that got none.
async fn step(
    comparison: &Comparison,
    searcher: &dyn Searcher,
    popularity: &Popularity,
    analysts: u64,
) -> anyhow::Result<anyhow::Result<Vec<f64>>> {
    let until = Instant::now() + DURATION;
    let all = (0..analysts).map(async |nth| {
        let (mut random, mut waits) = (SmallRng::seed_from_u64(analysts + nth), Vec::new());
        while Instant::now() < until {
            let started = Instant::now();
            let indicator = popularity.draw(&mut random);
            let value = &comparison.logs.truth.indicators[indicator].value;
            match searcher.hunt(value, Order::NewestFirst).await {
                Ok(answer) => comparison.logs.check(indicator, &answer, Order::NewestFirst)?,
                Err(refusal) => return Ok(Err(refusal)),
            }
            waits.push(started.elapsed().as_secs_f64() * 1e3);
        }
        anyhow::Ok(Ok(waits))
    });
    Ok(try_join_all(all).await?.into_iter().collect::<anyhow::Result<Vec<_>>>().map(|waits| waits.concat()))
}

/// The processes that `start` spawns inherit the cores of this thread, which it must not leave.
async fn on_last_cores<T>(cores: usize, start: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    let this_thread = Pid::from_raw(0);
    let (all, mut few) = (sched_getaffinity(this_thread)?, CpuSet::new());
    let usable: Vec<usize> = (0..CpuSet::count()).filter(|&core| all.is_set(core) == Ok(true)).collect();
    ensure!(cores <= usable.len(), "--cores is more than the {} of this machine", usable.len());
    usable.iter().rev().take(cores).try_for_each(|&core| few.set(core))?;
    sched_setaffinity(this_thread, &few)?;
    let started = start.await;
    sched_setaffinity(this_thread, &all)?;
    started
}
