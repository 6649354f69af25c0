//! Keeps each source's retention bound where its setting puts it. Searches obey it at once, and merges reclaim the
//! space. A bound that is too late, as a wrong clock leaves it, is moved back, and the indexer reads the files again.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use spoor_catalog::{Command, RegisterUpdate, RestorationStep, RetentionClock, SourceState};
use spoor_model::{Seq, Timestamp};
use spoor_store::store_time;
use tokio::sync::Mutex;
use tokio::time::Instant;

use crate::Context;

const INTERVAL: Duration = Duration::from_secs(5);
const STEP: Duration = Duration::from_secs(3600);
/// Nodes' clocks differ, and moving a bound back is dear.
const TOO_LATE_BY: Duration = Duration::from_hours(24);
/// A step back loses nothing, so it needs only to outlast a machine's start with no time set.
const STEP_BACK_PROOF: Duration = Duration::from_mins(5);

/// The clock, run on from a version of its register.
struct Running {
    version: Option<Seq>,
    loaded: Instant,
    clock: RetentionClock,
    ticked: Instant,
    /// Since when this node's clock and the store's have both been far behind it.
    ahead_since: Option<Instant>,
}

impl Running {
    /// The real time, if the clock has proved to be ahead of it.
    async fn set_back_to(&mut self, context: &Context, mut now: Timestamp) -> Result<Option<Timestamp>> {
        if self.clock.time.since(now) > RetentionClock::AHEAD_AT_MOST {
            now = now.max(store_time(&context.store).await?);
        }
        if self.clock.time.since(now) <= RetentionClock::AHEAD_AT_MOST {
            self.ahead_since = None;
            return Ok(None);
        }
        let has_lasted = self.ahead_since.get_or_insert_with(Instant::now).elapsed() >= STEP_BACK_PROOF;
        Ok(has_lasted.then_some(now))
    }
}

pub(crate) async fn run(context: Arc<Context>) {
    let running = Mutex::new(None);
    context
        .every(INTERVAL, "retention", || async { advance(&context, &mut *running.lock().await).await })
        .await;
}

async fn advance(context: &Context, running: &mut Option<Running>) -> Result<()> {
    let snapshot = context.catalog.latest();
    if snapshot.sources().next().is_none() {
        return Ok(());
    }
    let stored = snapshot.retention_clock().unwrap_or(RetentionClock::at(context.environment.now()));
    // The latest time that any clock has said, since one that is behind makes every bound look too late.
    let latest = context.environment.now().max(stored.time);
    for state in snapshot.sources() {
        let (source, from) = (&state.source, state.bound_at(latest));
        if state.searchable_from().since(from) > TOO_LATE_BY {
            let settings = Command::RequireSettings { id: source.id, settings: source.settings.clone() };
            let restore = Command::Restore { source: source.id, from };
            context.catalog.commit(Command::Together(vec![settings, restore])).await?;
        }
    }
    let version = snapshot.register(RetentionClock::REGISTER).map(|register| register.version);
    let running = match running {
        Some(running) if running.version == version => running,
        _ => running.insert(Running {
            version,
            loaded: Instant::now(),
            clock: stored,
            ticked: Instant::now(),
            ahead_since: None,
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
    if let Some(time) = running.set_back_to(context, now).await? {
        tracing::warn!(from = %running.clock.time, to = %time, "retention had followed a clock that was ahead");
        let clock = serde_json::to_vec(&RetentionClock::at(time))?;
        context
            .catalog
            .commit(transact(RegisterUpdate::set(RetentionClock::REGISTER, version, clock)))
            .await?;
        return Ok(());
    }
    let now = now.min(running.clock.time);
    let is_due = snapshot.sources().any(|state| due(state, now).is_some());
    if !is_due && version.is_some() && running.loaded.elapsed() < RetentionClock::SAVE_EVERY {
        return Ok(());
    }
    // Lines that only the index has are lost when they are given up, so a node whose clock runs ahead must not set the bound alone, nor one
    // that has missed a longer setting.
    let now = now.min(store_time(&context.store).await?);
    let snapshot = context.catalog.confirmed().await?;
    let bounds: Vec<_> =
        snapshot.sources().filter_map(|state| Some((&state.source, due(state, now)?))).collect();
    if bounds.is_empty() && version.is_some() && running.loaded.elapsed() < RetentionClock::SAVE_EVERY {
        return Ok(());
    }
    let mut commands = vec![transact(RegisterUpdate::set(
        RetentionClock::REGISTER,
        version,
        serde_json::to_vec(&running.clock)?,
    ))];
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

fn due(state: &SourceState, now: Timestamp) -> Option<Timestamp> {
    let (from, is_moving_back) =
        (state.bound_at(now), state.restoration_step() == Some(RestorationStep::Hiding));
    (!is_moving_back && from.since(state.retained_from) >= STEP).then_some(from)
}
