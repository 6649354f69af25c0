//! The most hunts that a few cores answer with a p99 under a second.

use std::time::Duration;

use anyhow::{Context, ensure};

use super::analysts::{self, Run};
use super::contender::{Caches, Contender, Searcher};
use super::ladder::{Ladder, Pace, SLOWEST_P99_MS};
use super::measure::{Comparison, Cost};
use super::requests::{self, Request};
use crate::harness::Cores;
use crate::report::{Figure, load_average};

pub struct Mix {
    table: &'static str,
    /// That a request repeats an earlier one.
    repeat_chance: f64,
}

pub const WITH_REPEATS: Mix = Mix { table: "traffic", repeat_chance: 0.75 };
pub const FIRST_TIME: Mix = Mix { table: "first_time_traffic", repeat_chance: 0.0 };

pub async fn run(
    comparison: &mut Comparison,
    contenders: &[Box<dyn Contender>],
    Mix { table, repeat_chance }: Mix,
    cores: usize,
    length: Duration,
) -> anyhow::Result<()> {
    let sequence = requests::sequence(&comparison.logs.truth, repeat_chance);
    for contender in contenders {
        for &caches in contender.caches() {
            let name = format!("{}{}", contender.name(), caches.suffix());
            let contender = contender.as_ref();
            let mut traffic =
                Traffic { comparison, contender, caches, cores, sequence: &sequence, session: None };
            match traffic.best(length).await.context(name.clone())? {
                Ok(best) => comparison.report.row(table, &name, &best.figures(cores)?),
                Err(failure) => println!("  {name} has no figure: {failure:?}"),
            }
        }
    }
    Ok(())
}

struct Traffic<'a> {
    comparison: &'a Comparison,
    contender: &'a dyn Contender,
    caches: Caches,
    cores: usize,
    sequence: &'a [Request],
    session: Option<Session<'a>>,
}

/// A process, and the requests that it has not been asked yet.
struct Session<'a> {
    searcher: Box<dyn Searcher>,
    requests: std::iter::Copied<std::slice::Iter<'a, Request>>,
}

struct Measured {
    analysts: usize,
    run: Run,
    cost: Cost,
}

/// A run, or why it does not count.
type Outcome = Result<Measured, String>;

impl Traffic<'_> {
    /// The figure comes from a run of its own, since the best of several trials is also the luckiest.
    async fn best(&mut self, length: Duration) -> anyhow::Result<Outcome> {
        let (mut ladder, mut failure) = (Ladder::default(), String::new());
        while let Some(analysts) = ladder.next() {
            let trial = self.measure(analysts, ladder.trial_length()).await?.map(|trial| trial.pace());
            ladder.record(analysts, trial.map_err(|why| failure = why).ok());
        }
        for analysts in ladder.finalists() {
            match self.measure(analysts, length).await? {
                Ok(measured) => return Ok(Ok(measured)),
                Err(why) => failure = why,
            }
        }
        Ok(Err(failure))
    }

    /// Caches stay warm from run to run, until the requests are used up and a new process starts over.
    async fn measure(&mut self, analysts: usize, length: Duration) -> anyhow::Result<Outcome> {
        let comparison = self.comparison;
        loop {
            let is_new = self.session.is_none();
            let Session { searcher, requests } = match &mut self.session {
                Some(session) => session,
                None => {
                    let start = comparison.start(self.contender, self.caches);
                    let (searcher, _) = Cores::usable()?.last(self.cores)?.confine(start).await?;
                    self.session.insert(Session { searcher, requests: self.sequence.iter().copied() })
                }
            };
            let hunts = analysts::run(searcher.as_ref(), &comparison.logs, requests, analysts, length);
            let (run, cost) = comparison.cost_of(searcher.as_ref(), hunts).await?;
            if let Some(failure) = run.failure {
                // It may still be working on hunts that nobody waits for.
                self.session = None;
                return Ok(Err(format!("with {analysts} analysts, {failure}")));
            }
            if run.ran_out {
                self.session = None;
                if !is_new {
                    continue;
                }
                ensure!(run.measured_seconds() > 0.0, "the corpus has too few indicators: raise --variety");
            }
            return Ok(match run.wait_ms(0.99) {
                p99_ms if p99_ms <= SLOWEST_P99_MS => Ok(Measured { analysts, run, cost }),
                p99_ms => Err(format!("with {analysts} analysts, p99 is {p99_ms:.0} ms")),
            });
        }
    }
}

impl Measured {
    fn pace(&self) -> Pace {
        Pace { hunts_per_second: self.run.hunts_per_second(), p99_ms: self.run.wait_ms(0.99) }
    }

    fn figures(&self, cores: usize) -> anyhow::Result<Vec<Figure>> {
        let Measured { analysts, run, cost } = self;
        let [lowest, _, highest] = run.thirds().map(|rate| rate / cores as f64);
        Ok(vec![
            ("hunts_per_second_per_core", run.hunts_per_second() / cores as f64),
            ("lowest_third", lowest),
            ("highest_third", highest),
            ("hunts_per_cpu_second", run.all_hunts() / cost.cpu_seconds),
            ("percent_repeats", run.percent_repeats()),
            ("analysts", *analysts as f64),
            ("seconds", run.measured_seconds()),
            ("p50_ms", run.wait_ms(0.5)),
            ("p99_ms", run.wait_ms(0.99)),
            ("refusals", run.refusals as f64),
            ("requests_per_hunt", cost.requests() / run.all_hunts()),
            ("mb_per_hunt", cost.read_mb() / run.all_hunts()),
            ("load", load_average()?),
        ])
    }
}
