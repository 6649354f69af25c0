//! Many analysts at once, each asking again as soon as they are answered.

use std::time::{Duration, Instant};

use futures::future::try_join_all;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use spoor_loggen::IndicatorKind;

use super::{Bench, percentile};
use crate::truth::Truth;

const DURATION: Duration = Duration::from_secs(4);

/// Indicators with up to 20 hits, whose popularity follows Zipf's law.
pub struct Popularity(Vec<usize>);

impl Popularity {
    pub fn new(truth: &Truth, kinds: impl Iterator<Item = IndicatorKind>) -> anyhow::Result<Popularity> {
        let mut ranked: Vec<usize> = kinds
            .flat_map(|kind| [0, 1, 20].into_iter().flat_map(move |hits| truth.select(kind, hits)))
            .collect();
        anyhow::ensure!(!ranked.is_empty(), "the corpus has no indicators");
        ranked.shuffle(&mut SmallRng::seed_from_u64(0));
        Ok(Popularity(ranked))
    }

    pub fn draw(&self, random: &mut SmallRng) -> usize {
        let rank = (self.0.len() as f64 + 1.0).powf(random.random()) as usize;
        self.0[rank.min(self.0.len()) - 1]
    }
}

pub async fn run(bench: &mut Bench) -> anyhow::Result<()> {
    let kinds = IndicatorKind::ALL.into_iter().filter(|&kind| kind != IndicatorKind::Substring);
    let popularity = Popularity::new(&bench.truth, kinds)?;

    for analysts in [4, 32, 128] {
        let started = Instant::now();
        let all = (0..analysts).map(|nth| analyst(bench, &popularity, analysts + nth, started + DURATION));
        let (waits, cost) = bench.cost_of(try_join_all(all)).await?;
        let waits = waits.concat();
        let figures = [
            ("hunts_per_second", waits.len() as f64 / started.elapsed().as_secs_f64()),
            ("hunts_per_cpu_second", waits.len() as f64 / cost.cpu_seconds),
            ("p50_ms", percentile(waits.clone(), 0.5)),
            ("p99_ms", percentile(waits, 0.99)),
        ];
        bench.report.row("traffic", &format!("{analysts}_analysts"), &figures);
    }
    Ok(())
}

/// Each wait, in milliseconds.
async fn analyst(
    bench: &Bench,
    popularity: &Popularity,
    seed: usize,
    until: Instant,
) -> anyhow::Result<Vec<f64>> {
    let (mut random, mut waits) = (SmallRng::seed_from_u64(seed as u64), Vec::new());
    while Instant::now() < until {
        let indicator = popularity.draw(&mut random);
        let answer = bench.cluster.client(seed).search(&bench.truth.indicators[indicator].query).await?;
        bench.check_hunt(indicator, &answer)?;
        waits.push(answer.wait.as_secs_f64() * 1e3);
    }
    Ok(waits)
}
