//! Feeds recorded matches to the counting rules.
//!
//! The cursor, the open windows and the alerts that they gave are one commit, conditional on the version of
//! the state that was read. So each match counts once, however many nodes try and wherever one dies.
//!
//! The work is divided among shards, each of which does all this on its own. See `shard` and `policy`.
//!
//! Each save of the rules has a place among the batches, and a shard that is behind passes through the saves in turn.
//!
//! The windows follow from the recorded matches. If they are lost, or of an earlier release, the cursor goes back,
//! and counting catches up as it does after any delay.

mod counter;
mod debts;
mod denied;
mod lines;
mod log;
mod memory;
mod policy;
mod progress;
mod read_ahead;
mod reading;
mod removed;
mod shard;
mod state;
mod status;
mod threads;
mod upgrade;

use std::time::Duration;

use spoor_catalog::RegisterUpdate;

use self::counter::Counter;
use self::denied::DeniedFiles;
use self::memory::Memory;
use self::progress::ERROR_REGISTER;
pub(crate) use self::progress::REGISTER;
pub(crate) use self::removed::note_removal;
pub(crate) use self::shard::{Shard, duties};
pub use self::status::CountingStatus;
pub(crate) use self::status::{Cursors, slowest, status};
use crate::error::Result;
use crate::stopwatch::{Stopwatch, TICK};
use crate::stored::{Backend, encode};
use crate::{Config, Failure, RuleBook};

/// How often a verdict that is held back looks at the lag again, a copy at its original, and a shard at those that it is to meet.
const HOLD_CHECKED_EVERY: Duration = Duration::from_secs(1);

/// What the shards of one node have in common.
#[derive(Clone)]
pub(crate) struct Commons {
    memory: Memory,
    denied: DeniedFiles,
}

impl Commons {
    pub fn new(config: &Config) -> Self {
        Self { memory: Memory::new(config), denied: DeniedFiles::default() }
    }
}

/// Returns when another node has changed the state.
pub(crate) async fn run(
    backend: &Backend,
    rules: &RuleBook,
    config: &Config,
    commons: &Commons,
    stopwatch: &Stopwatch,
    shard: Shard,
) -> Result<()> {
    let outcome = count(backend, rules, config, commons, stopwatch, shard).await;
    if let Err(error) = &outcome {
        report(backend, &shard.register(ERROR_REGISTER), error.to_string()).await?;
    }
    outcome
}

async fn report(backend: &Backend, register: &str, message: String) -> Result<()> {
    let snapshot = backend.catalog.latest();
    let known: Option<Failure> = progress::read(&snapshot, register)?;
    if known.is_none_or(|known| known.message != message) {
        let version = snapshot.register(register).map(|it| it.version);
        let failure = encode(&Failure { at: backend.shared_time(), message });
        backend.transact(vec![RegisterUpdate::set(register, version, failure)], Vec::new()).await?;
    }
    Ok(())
}

async fn count(
    backend: &Backend,
    book: &RuleBook,
    config: &Config,
    Commons { memory, denied }: &Commons,
    stopwatch: &Stopwatch,
    shard: Shard,
) -> Result<()> {
    let (catalog, duty) = (&backend.catalog, &shard.duty());
    let mut changes = catalog.changes();
    let memory = memory.share(shard);
    let mut counter = catalog.attend(duty, Counter::load(backend, book, config, memory, stopwatch)).await?;
    loop {
        changes.mark_unchanged();
        // The lag comes before the ledger, so that a file which it no longer shows is in that.
        let mut horizon = counter.horizon(&catalog.latest())?;
        counter.add_denials(denied, &catalog.ledger(), &mut horizon).await;
        let agenda = counter.agenda(&horizon);
        // A window that closes on too few matches must not be judged on a stale view.
        let may_close = agenda.is_due || counter.may_read_due_windows(&horizon);
        let ledger = if may_close { catalog.confirmed_ledger().await? } else { catalog.ledger() };
        if !counter.is_current(ledger.snapshot()) {
            return Ok(());
        }
        let has_news = counter.look_at(ledger.snapshot()).await;
        if counter.is_idle_for_good(ledger.snapshot()) {
            return counter.dissolve(ledger.snapshot()).await;
        }
        counter.add_denials(denied, &ledger, &mut horizon).await;
        if may_close {
            counter.try_a_debt(&ledger, &horizon);
        }
        if counter.join_spellings_in_place(ledger.snapshot()).await? || counter.has_pages_to_recut() {
            if counter.round(&ledger, Vec::new(), horizon).await? {
                continue;
            }
            return Ok(());
        }
        let meeting_point = counter.meeting_point(ledger.snapshot())?;
        if meeting_point.is_some_and(|it| counter.is_at(it)) {
            if catalog.attend(duty, counter.regroup(&ledger)).await? {
                return Ok(());
            }
            tokio::time::sleep(HOLD_CHECKED_EVERY).await;
            continue;
        }
        let intake = counter.uncounted(&ledger, meeting_point).await?;
        if let Some(division) = counter.division(&ledger, &intake.sections) {
            if counter.divide(&ledger, division).await? {
                continue;
            }
            return Ok(());
        }
        if counter.family_with_new_copy(ledger.snapshot()).is_some() {
            match counter.awaits_an_original(ledger.snapshot())? {
                true => tokio::time::sleep(HOLD_CHECKED_EVERY).await,
                false => catalog.attend(duty, counter.go_back_for_copies(ledger.snapshot())).await?,
            }
            continue;
        }
        let has_news = has_news || intake.has_matches || meeting_point.is_some();
        let sections = counter.take(&ledger, intake).await?;
        let (has_matches, is_all_read) = (!sections.is_empty(), counter.has_read_all(&ledger));
        if has_matches || has_news || agenda.is_due || counter.has_unsaved() {
            if !counter.round(&ledger, sections, horizon).await? {
                return Ok(());
            }
            // An empty round may succeed on a node that can count nothing. So may those that a node repeats on its way
            // back to the round that failed.
            if has_matches && is_all_read {
                catalog.duty_worked(duty);
            }
            if is_all_read {
                tokio::time::sleep(config.counting_interval).await;
            }
        } else if !counter.has_reached_a_save() {
            let wait = agenda.next.map_or(TICK, |due| due.since(horizon.at).min(TICK));
            counter.rest(horizon);
            tokio::select! {
                Ok(()) = changes.changed() => {}
                () = tokio::time::sleep(if agenda.is_held { HOLD_CHECKED_EVERY } else { wait }) => {}
            }
        }
    }
}
