//! Runs a small cluster through seeded faults, on simulated time, and checks the product's promises.
//!
//! Everything between the store and the HTTP API is the real code. Only threads, worker processes, the
//! network and the store are stand-ins.

mod backups;
mod chores;
mod cold;
mod copies;
mod crews;
mod determinism;
mod displacing;
mod excuses;
mod half_broken;
mod history;
mod indexing;
mod lists;
mod logs;
mod nemesis;
mod panics;
mod routed;
mod scenario;
mod searching;
mod sightings;
mod workload;
mod world;

use std::process::{Command, ExitCode};

use clap::{Parser, ValueEnum};
use rayon::prelude::*;

/// A fault put in on purpose, to show that the checks notice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Plant {
    /// Audits of the index use the node's replica without confirming it.
    StaleSnapshot,
    /// Audits of the index pin nothing.
    NoPin,
    /// The store ignores the conditions of writes.
    NoFence,
    /// The ledger forgets what has been judged of a file, and the alerts that it has had.
    AlertAgain,
    /// A job claims to know the latest lists, and so passes the fence of their hunts.
    PassListFence,
}

#[derive(Parser)]
struct Options {
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// How many seeds to run from there on, each in a process of its own.
    #[arg(long, default_value_t = 1)]
    count: u64,
    #[arg(long)]
    plant: Option<Plant>,
    /// Ends with this loop panicking for good on the leader, which few seeds do by themselves.
    #[arg(long, value_name = "LOOP")]
    doom: Option<String>,
    /// That loop first panics everywhere for a moment, and then for good where its duties have ended up.
    #[arg(long, requires = "doom")]
    relapse: bool,
    /// Backs up through the faults, and ends by deleting the index and restoring it.
    #[arg(long)]
    restore: bool,
    /// Instead overwrites, rebuilds, dismisses and changes the retention, while the store gives false answers.
    #[arg(long, conflicts_with_all = ["plant", "doom", "restore"])]
    chores: bool,
    /// Makes small segments final, and moves them and their routers to a cold storage class.
    #[arg(long, conflicts_with = "chores")]
    cold: bool,
    /// Adds entries to a watched list while their lines land, change and are indexed again.
    #[arg(long, conflicts_with = "chores")]
    lists: bool,
    /// Adds rules with `first_seen`.
    #[arg(long, conflicts_with = "chores")]
    first_seen: bool,
    /// Prints every event.
    #[arg(long)]
    trace: bool,
}

fn main() -> anyhow::Result<ExitCode> {
    let options = Options::parse();
    let failures = if options.count == 1 { run_one(options)? } else { run_many(options)? };
    Ok(if failures == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

async fn run(
    Options { seed, plant, doom, relapse, restore, chores, cold, lists, first_seen, trace, .. }: Options,
) -> anyhow::Result<String> {
    let world = world::World::new(seed, plant, cold, lists, first_seen, trace);
    let mut violation = world.violation.subscribe();
    let play = async {
        if chores {
            chores::play(&world).await
        } else {
            scenario::play(&world, (doom, relapse), restore).await
        }
    };
    tokio::select! {
        biased;
        first = violation.wait_for(Option::is_some) => Err(anyhow::anyhow!(first?.clone().unwrap_or_default())),
        outcome = play => outcome.map(|()| world.summary()),
    }
}

fn run_one(options: Options) -> anyhow::Result<usize> {
    let seed = options.seed;
    // Tokio would otherwise swallow a panic in a background task.
    std::panic::set_hook(Box::new(move |panic| {
        println!("seed {seed}: FAILED: {panic}");
        std::process::exit(1);
    }));
    // Never dropped, because that would wait for a blocking thread whose turn no longer comes.
    let runtime = std::mem::ManuallyDrop::new(determinism::runtime()?);
    let outcome = runtime.block_on(run(options));
    match &outcome {
        Ok(summary) => println!("seed {seed}: {summary}"),
        Err(violation) => println!("seed {seed}: FAILED: {violation:#}"),
    }
    Ok(outcome.is_err().into())
}

fn run_many(
    Options { seed, count, plant, doom, relapse, restore, chores, cold, lists, first_seen, .. }: Options,
) -> anyhow::Result<usize> {
    let (program, seeds) = (std::env::current_exe()?, seed..seed + count);
    let plant =
        plant.and_then(|plant| plant.to_possible_value()).map(|name| format!("--plant={}", name.get_name()));
    let doom = doom.map(|name| format!("--doom={name}"));
    let run = |seed| {
        Command::new(&program)
            .arg(format!("--seed={seed}"))
            .args(&plant)
            .args(&doom)
            .args(relapse.then_some("--relapse"))
            .args(restore.then_some("--restore"))
            .args(chores.then_some("--chores"))
            .args(cold.then_some("--cold"))
            .args(lists.then_some("--lists"))
            .args(first_seen.then_some("--first-seen"))
            .status()
    };
    let statuses: Vec<_> = seeds.into_par_iter().map(run).collect::<Result<_, _>>()?;
    let failures = statuses.iter().filter(|status| !status.success()).count();
    println!("{failures} of {count} seeds failed");
    Ok(failures)
}
