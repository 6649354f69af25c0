//! Starts and stops counting and delivery as the catalog hands those duties round.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::FutureExt;
use spoor_catalog::Snapshot;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use crate::stopwatch::Stopwatch;
use crate::stored::Backend;
use crate::{Config, RuleBook, counting, delivery, destination};

/// How long a duty that is given up may take to save its progress.
const HANDOVER: Duration = Duration::from_secs(3);
const RESTART_PAUSE: Duration = Duration::from_secs(1);

struct Duty {
    stop: CancellationToken,
    task: AbortOnDropHandle<()>,
}

impl Duty {
    async fn finish(self) {
        self.stop.cancel();
        // Whatever it has not saved by then is done again by its next owner.
        let _ = tokio::time::timeout(HANDOVER, self.task).await;
    }
}

/// Each kind has a loop of its own name, so that a node where that panics declines the kind.
pub(crate) async fn run(
    backend: Backend,
    rules: RuleBook,
    config: Config,
    stopwatch: Stopwatch,
    stopping: CancellationToken,
) {
    let kinds = [destination::PREFIX.trim_end_matches('/'), counting::REGISTER];
    let (backend, rules, config, stopwatch, stopping) = (&backend, &rules, &config, &stopwatch, &stopping);
    let keep = |kind| {
        backend
            .catalog
            .keep_running(kind, move || supervise(kind, backend, rules, config, stopwatch, stopping))
    };
    futures::future::join_all(kinds.map(keep)).await;
}

async fn supervise(
    kind: &str,
    backend: &Backend,
    rules: &RuleBook,
    config: &Config,
    stopwatch: &Stopwatch,
    stopping: &CancellationToken,
) {
    let catalog = backend.catalog.clone();
    let (mut changes, mut members) = (catalog.changes(), catalog.member_changes());
    let mut running: BTreeMap<String, Duty> = BTreeMap::new();
    let commons = counting::Commons::new(config);
    let mut leaving = tokio::task::JoinSet::new();
    loop {
        let snapshot = changes.borrow_and_update().clone();
        let ours: Vec<&str> =
            duties(&snapshot).filter(|duty| duty.starts_with(kind) && catalog.owns(duty)).collect();
        for (_, duty) in running.extract_if(.., |name, _| !ours.contains(&name.as_str())) {
            leaving.spawn(duty.finish());
        }
        for name in ours {
            running
                .entry(name.to_owned())
                .or_insert_with(|| start(name, backend, rules, config, commons.clone(), stopwatch.clone()));
        }
        // Most commits change no duty, and finding owners among a thousand members is not free.
        let other_duties = changes.wait_for(|now| !duties(now).eq(duties(&snapshot)));
        tokio::select! {
            biased;
            () = stopping.cancelled() => break,
            true = other_duties.map(|changed| changed.is_ok()) => {}
            Ok(()) = members.changed() => {}
            Some(_) = leaving.join_next() => {}
        }
    }
    futures::future::join_all(running.into_values().map(Duty::finish)).await;
    leaving.join_all().await;
}

fn duties(snapshot: &Snapshot) -> impl Iterator<Item = &str> {
    snapshot.registers(destination::PREFIX).map(|(name, _)| name).chain(counting::duties(snapshot))
}

/// A duty returns when its state in the catalog is no longer the one it knows, and then starts afresh from there.
fn start(
    duty: &str,
    backend: &Backend,
    rules: &RuleBook,
    config: &Config,
    commons: counting::Commons,
    stopwatch: Stopwatch,
) -> Duty {
    let (duty, backend, rules, config) = (duty.to_owned(), backend.clone(), rules.clone(), config.clone());
    let stop = CancellationToken::new();
    let stopped = stop.clone();
    let task = tokio::spawn(async move {
        let run = || async {
            while !stopped.is_cancelled() {
                let outcome = match counting::Shard::of_duty(&duty) {
                    Some(shard) => stopped
                        .run_until_cancelled(counting::run(
                            &backend, &rules, &config, &commons, &stopwatch, shard,
                        ))
                        .await
                        .unwrap_or(Ok(())),
                    None => {
                        let name = &duty[destination::PREFIX.len()..];
                        delivery::run(&backend, &rules, name, &config, &stopped).await
                    }
                };
                if let Err(error) = outcome {
                    tracing::warn!(duty, %error, "an alerting duty failed, and will start again");
                    backend.catalog.duty_failed(&duty, &error.to_string());
                }
                stopped.run_until_cancelled(tokio::time::sleep(RESTART_PAUSE)).await;
            }
        };
        backend.catalog.keep_running(&duty, run).await;
    });
    Duty { stop, task: AbortOnDropHandle::new(task) }
}
