//! Moves each source's retention bound forward. Searches obey it at once, and merges reclaim the space.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use spoor_catalog::{Command, RegisterUpdate, Snapshot, SourceState};
use spoor_model::{Seq, Timestamp};
use spoor_store::store_time;
use tokio::sync::Mutex;
use tokio::time::Instant;

use crate::Context;
use crate::retention_clock::RetentionClock;

const INTERVAL: Duration = Duration::from_secs(5);
const STEP: Duration = Duration::from_secs(3600);
const DAY: Duration = Duration::from_secs(24 * 3600);
/// Holds the [`RetentionClock`] in JSON, while any source has a retention.
const REGISTER: &str = "retention/clock";
/// At most this much running time is lost when the duty moves.
const SAVE_EVERY: Duration = Duration::from_secs(600);

/// The clock, run on from a version of its register.
struct Running {
    version: Option<Seq>,
    loaded: Instant,
    clock: RetentionClock,
    ticked: Instant,
}

pub(crate) async fn run(context: Arc<Context>) {
    let running = Mutex::new(None);
    context
        .every(INTERVAL, "retention", || async { advance(&context, &mut *running.lock().await).await })
        .await;
}

async fn advance(context: &Context, running: &mut Option<Running>) -> Result<()> {
    let snapshot = context.catalog.latest();
    // The latest time that any clock has said, since one that is behind makes every bound look too late.
    let latest = context.environment.now().max(stored(&snapshot).time);
    for command in snapshot.sources().filter_map(|state| Command::overdue_lengthening(state, latest)) {
        context.catalog.commit(command).await?;
    }
    let version = snapshot.register(REGISTER).map(|register| register.version);
    if snapshot.sources().all(|state| state.source.settings.retention_days.is_none()) {
        *running = None;
        if let Some(version) = version {
            context.catalog.commit(transact(RegisterUpdate::delete(REGISTER, version))).await?;
        }
        return Ok(());
    }
    let running = match running {
        Some(running) if running.version == version => running,
        _ => running.insert(Running {
            version,
            loaded: Instant::now(),
            clock: stored(&snapshot),
            ticked: Instant::now(),
        }),
    };
    let now = context.environment.now();
    // Time in which this node did not look at the real clocks proves nothing about them.
    let elapsed =
        std::mem::replace(&mut running.ticked, Instant::now()).elapsed().min(2 * INTERVAL).max(INTERVAL);
    let before = running.clock;
    running.clock = before.after(elapsed, now);
    if before.doubted_for.is_zero() && !running.clock.doubted_for.is_zero() {
        tracing::info!(from = %before.time, to = %now, "retention follows a step in time only once it has lasted");
    }
    let now = now.min(running.clock.time);
    let is_due = snapshot.sources().any(|state| due(state, now).is_some());
    if !is_due && version.is_some() && running.loaded.elapsed() < SAVE_EVERY {
        return Ok(());
    }
    // What is given up is gone, so a node whose clock runs ahead must not set the bound alone, nor one
    // that has missed a longer setting.
    let now = now.min(store_time(&context.store).await?);
    let snapshot = context.catalog.confirmed().await?;
    let bounds: Vec<_> =
        snapshot.sources().filter_map(|state| Some((&state.source, due(state, now)?))).collect();
    if bounds.is_empty() && version.is_some() && running.loaded.elapsed() < SAVE_EVERY {
        return Ok(());
    }
    let mut commands =
        vec![transact(RegisterUpdate::set(REGISTER, version, serde_json::to_vec(&running.clock)?))];
    for (source, from) in &bounds {
        commands.push(Command::RequireSettings { id: source.id, settings: source.settings.clone() });
        commands.push(Command::Retain { source: source.id, from: *from });
    }
    context.catalog.commit(Command::Together(commands)).await?;
    for (source, from) in bounds {
        tracing::info!(source = source.name, before = %from, "lines have passed their retention");
    }
    Ok(())
}

fn transact(register: RegisterUpdate) -> Command {
    Command::Transact { registers: vec![register], alerts: Vec::new() }
}

/// Without a register, the last time at which the catalog is known to have been in use.
fn stored(snapshot: &Snapshot) -> RetentionClock {
    let times = snapshot
        .sources()
        .flat_map(|state| state.totals.last_published.into_iter().chain([state.source.added_at]));
    let stored =
        snapshot.register(REGISTER).and_then(|register| serde_json::from_slice(&register.value).ok());
    stored.unwrap_or_else(|| RetentionClock::at(times.max().unwrap_or_default()))
}

fn due(state: &SourceState, now: Timestamp) -> Option<Timestamp> {
    let has_guesses = state.totals.guessed_times > 0 || state.allows_for_guesses;
    let margin = if has_guesses { SourceState::GUESS_MARGIN } else { Duration::ZERO };
    let from = now.minus(DAY * state.source.settings.retention_days? + margin);
    (state.lengthening.is_none() && from.since(state.retained_from) >= STEP).then_some(from)
}
