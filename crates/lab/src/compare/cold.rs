//! The first hunt of a new process, and what the process spends before it and when idle.
//!
//! A start is charged up to the moment at which its first hunt is asked, so work that is moved out of the
//! hunt shows in the start.

use std::time::Duration;

use anyhow::Context;
use futures::FutureExt;
use spoor_loggen::IndicatorKind;

use super::contender::{Caches, Contender, Searcher, limit_for};
use super::measure::{AFTERMATH, Comparison, Cost};
use super::order::Order;
use crate::report::{Figure, load_average, percentile};

const IDLE: Duration = Duration::from_secs(3);

/// One contender's hunts of one kind.
struct Series<'a> {
    contender: &'a dyn Contender,
    hits: u64,
    order: Order,
    starts: Vec<Cost>,
    cold: Vec<Cost>,
    /// The hunts that followed, each for another address.
    next: Vec<Cost>,
}

/// The contenders take turns, so that a busy spell of the machine does not fall on one alone.
pub async fn run(
    comparison: &mut Comparison,
    contenders: &[Box<dyn Contender>],
    repeats: usize,
) -> anyhow::Result<()> {
    let mut all: Vec<_> =
        contenders.iter().flat_map(|contender| Series::all_of(contender.as_ref())).collect();
    for round in 0..repeats {
        for series in &mut all {
            series.measure(comparison, round).await.context(series.contender.name().to_string())?;
        }
    }
    for Series { contender, hits, order, cold, next, .. } in &all {
        let name = format!("{}_{hits}{}", contender.name(), order.suffix());
        comparison.report.row("cold_hunts", &name, &figures(cold, next)?);
    }
    for contender in contenders.iter().map(Box::as_ref) {
        let own = all.extract_if(.., |series| series.contender.name() == contender.name());
        let starts: Vec<_> = own.flat_map(|series| series.starts).collect();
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
        comparison.report.row("starts", contender.name(), &figures);
    }
    Ok(())
}

impl<'a> Series<'a> {
    fn all_of(contender: &'a dyn Contender) -> impl Iterator<Item = Self> {
        let found = contender.orders().iter().map(|&order| (20, order));
        let kinds = found.chain([(1_000, Order::NewestFirst), (0, Order::NewestFirst)]);
        kinds.map(move |(hits, order)| Self {
            contender,
            hits,
            order,
            starts: vec![],
            cold: vec![],
            next: vec![],
        })
    }

    async fn measure(&mut self, comparison: &Comparison, round: usize) -> anyhow::Result<()> {
        let addresses: Vec<usize> = comparison.logs.truth.select(IndicatorKind::Ipv4, self.hits).collect();
        let too_few = || format!("the corpus has too few addresses with {} hits", self.hits);
        let pair = addresses.chunks_exact(2).cycle().nth(round).with_context(too_few)?;
        let (searcher, start) = comparison.start(self.contender, Caches::Usual).await?;
        self.starts.push(start);
        self.cold.push(hunt(comparison, searcher.as_ref(), pair[0], self.order).await?);
        self.next.push(hunt(comparison, searcher.as_ref(), pair[1], self.order).await?);
        Ok(())
    }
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
