//! Indexing, cold hunts and scans, measured the same way for every contender.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use futures::future::try_join_all;
use spoor_loggen::IndicatorKind;

use super::contender::{Caches, Contender, Order, Searcher};
use super::logs::Logs;
use super::service::until_idle;
use crate::report::{Report, percentile};
use crate::store::{Admin, Faults, Kind, Latency, Tally};

pub struct Comparison {
    pub logs: Arc<Logs>,
    pub store: Admin,
    pub latency: Latency,
    pub report: Report,
}

#[derive(Default)]
pub struct Cost {
    pub wait: Duration,
    pub cpu_seconds: f64,
    pub reads: Tally,
}

impl Comparison {
    /// All at once, since some peers keep only a few cores busy and it is CPU time that counts.
    pub async fn index(&mut self, contenders: &mut [Box<dyn Contender>]) -> anyhow::Result<()> {
        let truth = &self.logs.truth;
        let raw_mb = truth.raw_bytes() as f64 / 1e6;
        let figures = [
            ("seed", truth.spec.seed as f64),
            ("raw_mb", raw_mb),
            ("stored_mb", truth.stored_bytes() as f64 / 1e6),
            ("records", truth.records() as f64),
            ("load", load_average()?),
        ];
        self.report.section("corpus", &figures);
        let started = Instant::now();
        let all = contenders.iter_mut().map(async |contender| {
            let indexed = contender.index(&self.logs).await.context(contender.name().to_string())?;
            anyhow::Ok((contender.name(), indexed, started.elapsed(), load_average()?))
        });
        for (name, indexed, wall, load) in try_join_all(all).await? {
            ensure!(indexed.records == truth.records(), "{name} holds {} records", indexed.records);
            let figures = [
                ("mb_per_cpu_second", raw_mb / indexed.cpu_seconds),
                ("cpu_seconds", indexed.cpu_seconds),
                ("wall_seconds", wall.as_secs_f64()),
                ("stored_percent_of_raw", 100.0 * indexed.stored_bytes as f64 / 1e6 / raw_mb),
                ("pieces", indexed.pieces as f64),
                ("load", load),
            ];
            self.report.row("indexing", name, &figures);
        }
        Ok(())
    }

    /// Each is the first search of a new process, for another address. `next_ms` is the search after it.
    pub async fn cold_hunts(&mut self, contender: &dyn Contender, repeats: usize) -> anyhow::Result<()> {
        let found = contender.orders().iter().map(|&order| (20, order));
        for (hits, order) in found.chain([(0, Order::NewestFirst)]) {
            let addresses: Vec<usize> = self.logs.truth.select(IndicatorKind::Ipv4, hits).collect();
            ensure!(addresses.len() >= 2 * repeats, "the corpus has too few addresses with {hits} hits");
            let (mut cold, mut next) = (Vec::new(), Vec::new());
            for pair in addresses.chunks(2).take(repeats) {
                let searcher = self.start(contender, Caches::Usual).await?;
                for (costs, &address) in [&mut cold, &mut next].into_iter().zip(pair) {
                    let hunt = self.hunt(searcher.as_ref(), address, order);
                    costs.push(
                        self.cost_of(searcher.as_ref(), hunt).await.context(contender.name().to_string())?.1,
                    );
                }
            }
            let median = |costs: &[Cost], figure: fn(&Cost) -> f64| {
                percentile(costs.iter().map(figure).collect(), 0.5)
            };
            let worst = |figure: fn(&Cost) -> f64| cold.iter().map(figure).fold(0.0, f64::max);
            let wait_ms = |cost: &Cost| cost.wait.as_secs_f64() * 1e3;
            let cpu_ms = |cost: &Cost| cost.cpu_seconds * 1e3;
            let requests = |cost: &Cost| cost.reads.requests as f64;
            let read_mb = |cost: &Cost| cost.reads.bytes_out as f64 / 1e6;
            let figures = [
                ("wait_ms", median(&cold, wait_ms)),
                ("worst_wait_ms", worst(wait_ms)),
                ("cpu_ms", median(&cold, cpu_ms)),
                ("worst_cpu_ms", worst(cpu_ms)),
                ("read_mb", median(&cold, read_mb)),
                ("worst_read_mb", worst(read_mb)),
                ("requests", median(&cold, requests)),
                ("worst_requests", worst(requests)),
                ("next_ms", median(&next, wait_ms)),
                ("load", load_average()?),
            ];
            self.report.row(
                "cold_hunts",
                &format!("{}_{hits}{}", contender.name(), order.suffix()),
                &figures,
            );
        }
        Ok(())
    }

    pub async fn scan(&mut self, contender: &dyn Contender) -> anyhow::Result<()> {
        let (pattern, expected) = self.logs.unprunable_pattern()?;
        let searcher = self.start(contender, Caches::Usual).await?;
        let (count, cost) = self.cost_of(searcher.as_ref(), searcher.count_matches(&pattern)).await?;
        let Some(count) = count else { return Ok(()) };
        ensure!(count == expected, "{} counted {count} for {pattern}, not {expected}", contender.name());
        self.report_scan(contender.name(), &cost)
    }

    pub fn report_scan(&mut self, name: &str, cost: &Cost) -> anyhow::Result<()> {
        let figures = [
            ("mb_per_cpu_second", self.logs.truth.raw_bytes() as f64 / 1e6 / cost.cpu_seconds),
            ("wait_seconds", cost.wait.as_secs_f64()),
            ("read_mb", cost.reads.bytes_out as f64 / 1e6),
            ("load", load_average()?),
        ];
        self.report.row("scans", name, &figures);
        Ok(())
    }

    /// Starting is not measured, so the store is slow only once that is over.
    pub async fn start(
        &self,
        contender: &dyn Contender,
        caches: Caches,
    ) -> anyhow::Result<Box<dyn Searcher>> {
        self.store.set_faults(&Faults::default()).await?;
        let searcher = contender.start(caches).await.context(contender.name().to_string())?;
        until_idle(|| searcher.cpu_seconds(), Duration::from_millis(200)).await?;
        self.store.set_faults(&Faults { latency: self.latency, ..Faults::default() }).await?;
        Ok(searcher)
    }

    /// Fails unless the answer is right.
    async fn hunt(&self, searcher: &dyn Searcher, indicator: usize, order: Order) -> anyhow::Result<()> {
        let answer = searcher.hunt(&self.logs.truth.indicators[indicator].value, order).await?;
        self.logs.check(indicator, &answer, order)
    }

    pub async fn cost_of<T>(
        &self,
        searcher: &dyn Searcher,
        work: impl Future<Output = anyhow::Result<T>>,
    ) -> anyhow::Result<(T, Cost)> {
        let (store_before, cpu_before) = (self.store.stats().await?, searcher.cpu_seconds());
        let started = Instant::now();
        let (result, wait) = (work.await?, started.elapsed());
        // Work that outlasts the answer belongs to it.
        tokio::time::sleep(Duration::from_millis(20)).await;
        let cpu_seconds = searcher.cpu_seconds() - cpu_before;
        let reads = self.store.stats().await?.since(&store_before).sum("", &[Kind::Get, Kind::Head]);
        Ok((result, Cost { wait, cpu_seconds, reads }))
    }
}

/// Over the last minute, to show whether the machine had other work.
pub fn load_average() -> anyhow::Result<f64> {
    Ok(std::fs::read_to_string("/proc/loadavg")?.split(' ').next().unwrap_or_default().parse()?)
}
