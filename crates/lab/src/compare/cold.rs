//! The first hunt of a new process, and what the process spends before it and when idle.
//!
//! A start is charged up to the moment at which its first hunt is asked, so work that is moved out of the
//! hunt shows in the start.

use std::time::Duration;

use anyhow::{Context, ensure};
use futures::FutureExt;
use spoor_loggen::IndicatorKind;

use super::contender::{Caches, Contender, Searcher, limit_for};
use super::measure::{AFTERMATH, Comparison, Cost};
use super::order::Order;
use crate::report::{Figure, load_average, percentile};

const IDLE: Duration = Duration::from_secs(3);

pub async fn run(
    comparison: &mut Comparison,
    contenders: &[Box<dyn Contender>],
    repeats: usize,
) -> anyhow::Result<()> {
    let mut rows = Vec::new();
    for contender in contenders.iter().map(Box::as_ref) {
        let name = contender.name();
        let starts = hunts(comparison, contender, repeats).await.context(name.to_string())?;
        let idle = idle(comparison, contender).await?;
        let idle_seconds = (idle.wait + AFTERMATH).as_secs_f64();
        let figures = [
            ("ready_ms", median(&starts, Cost::wait_ms)),
            ("cpu_ms", median(&starts, Cost::cpu_ms)),
            ("read_mb", median(&starts, Cost::read_mb)),
            ("requests", median(&starts, Cost::requests)),
            ("idle_cpu_ms_per_second", idle.cpu_ms() / idle_seconds),
            ("idle_requests_per_second", idle.requests() / idle_seconds),
        ];
        rows.push((name, figures));
    }
    for (name, figures) in rows {
        comparison.report.row("starts", name, &figures);
    }
    Ok(())
}

/// Reports each kind of hunt, and gives the cost of each start.
async fn hunts(
    comparison: &mut Comparison,
    contender: &dyn Contender,
    repeats: usize,
) -> anyhow::Result<Vec<Cost>> {
    let mut starts = Vec::new();
    let found = contender.orders().iter().map(|&order| (20, order));
    for (hits, order) in found.chain([(1_000, Order::NewestFirst), (0, Order::NewestFirst)]) {
        let addresses: Vec<usize> = comparison.logs.truth.select(IndicatorKind::Ipv4, hits).collect();
        ensure!(addresses.len() >= 2, "the corpus has too few addresses with {hits} hits");
        let (mut cold, mut next) = (Vec::new(), Vec::new());
        for pair in addresses.chunks_exact(2).cycle().take(repeats) {
            let (searcher, start) = comparison.start(contender, Caches::Usual).await?;
            starts.push(start);
            cold.push(hunt(comparison, searcher.as_ref(), pair[0], order).await?);
            next.push(hunt(comparison, searcher.as_ref(), pair[1], order).await?);
        }
        let name = format!("{}_{hits}{}", contender.name(), order.suffix());
        comparison.report.row("cold_hunts", &name, &figures(&cold, &next)?);
    }
    Ok(starts)
}

/// Fails unless the answer is right.
async fn hunt(
    comparison: &Comparison,
    searcher: &dyn Searcher,
    indicator: usize,
    order: Order,
) -> anyhow::Result<Cost> {
    let planted = &comparison.logs.truth.indicators[indicator];
    let hunt = searcher.hunt(&planted.value, limit_for(planted.hits), order);
    let (answer, cost) = comparison.cost_of(searcher, hunt).await?;
    comparison.logs.check(indicator, &answer, order)?;
    Ok(cost)
}

async fn idle(comparison: &Comparison, contender: &dyn Contender) -> anyhow::Result<Cost> {
    let (searcher, _) = comparison.start(contender, Caches::Usual).await?;
    Ok(comparison.cost_of(searcher.as_ref(), tokio::time::sleep(IDLE).map(Ok)).await?.1)
}

/// `next` are the hunts that followed, each for another address.
fn figures(cold: &[Cost], next: &[Cost]) -> anyhow::Result<Vec<Figure>> {
    let worst = |figure: fn(&Cost) -> f64| cold.iter().map(figure).fold(0.0, f64::max);
    Ok(vec![
        ("wait_ms", median(cold, Cost::wait_ms)),
        ("worst_wait_ms", worst(Cost::wait_ms)),
        ("cpu_ms", median(cold, Cost::cpu_ms)),
        ("worst_cpu_ms", worst(Cost::cpu_ms)),
        ("read_mb", median(cold, Cost::read_mb)),
        ("worst_read_mb", worst(Cost::read_mb)),
        ("requests", median(cold, Cost::requests)),
        ("worst_requests", worst(Cost::requests)),
        ("next_ms", median(next, Cost::wait_ms)),
        ("next_cpu_ms", median(next, Cost::cpu_ms)),
        ("load", load_average()?),
    ])
}

fn median(costs: &[Cost], figure: fn(&Cost) -> f64) -> f64 {
    percentile(costs.iter().map(figure).collect(), 0.5)
}
