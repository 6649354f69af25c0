//! The duty that hunts each new entry of a watched list back through the index, and lets old entries expire.
//!
//! It keeps no state but the list's [`Progress`]. Every step can be done twice, since a file's history says what has
//! alerted, so any node can take over at any time. journal/watched-lists.md has the rule that it shares with indexing.

mod flood;
mod old_matches;
mod overlap;
mod recording;
mod round;
mod schedule;

use std::time::Duration;

use spoor_lists::{List, Lists, OldLines, Progress};
use tokio::time::sleep;

pub use self::old_matches::OldMatches;
use self::round::Round;
use self::schedule::Schedule;
use crate::error::Result;
use crate::stored::Backend;
use crate::{RuleBook, list_fence};

const HUNTS: &str = "list-hunts";
const EXPIRY: &str = "list-expiry";
const PAUSE: Duration = Duration::from_millis(500);
/// Every node holds them, in the list's progress.
const MOST_FLOODS: usize = 10_000;

#[derive(Clone, Copy, Debug)]
pub struct HuntLimits {
    /// An entry with more old lines gets one alert for them all.
    pub flood_lines: u64,
    pub entries_at_once: usize,
    /// How long a hunt waits for the jobs that are under way, and before it first tries again what it could not read.
    /// Nearly all jobs of fresh files take less.
    pub patience: Duration,
}

impl Default for HuntLimits {
    fn default() -> Self {
        Self { flood_lines: 1_000, entries_at_once: 100_000, patience: Duration::from_secs(3) }
    }
}

/// What every step works with.
#[derive(Clone, Copy)]
pub(crate) struct Hunter<'a> {
    pub backend: &'a Backend,
    pub rules: &'a RuleBook,
    pub old_lines: &'a dyn OldLines,
    pub limits: HuntLimits,
}

impl Hunter<'_> {
    pub async fn run(self) {
        repeat(self.backend, HUNTS, || self.hunt_each_list()).await
    }

    /// One round of each, so that a short list does not wait for a long one.
    pub async fn hunt_each_list(self) -> Result<()> {
        let mut outcome = Ok(());
        for list in List::all(&self.backend.catalog.latest())?.into_iter().filter(List::is_hunted) {
            outcome = outcome.and(self.hunt(&list.name).await);
        }
        outcome
    }

    async fn hunt(self, name: &str) -> Result<()> {
        let Backend { catalog, environment, .. } = self.backend;
        let snapshot = catalog.latest();
        let (Some(list), progress) = (List::find(&snapshot, name)?, Progress::of(&snapshot, name)?) else {
            return Ok(());
        };
        let schedule = || Schedule { list: &list, first_pause: self.limits.patience, now: environment.now() };
        let Some(task) = schedule().next(&progress) else { return Ok(()) };
        let read = async {
            let _pin = catalog.pin(&snapshot);
            Ok(self
                .rules
                .lists()
                .entries_between(&list, task.after, task.through, self.limits.entries_at_once)
                .await?)
        };
        let ((entries, through), ()) = tokio::try_join!(
            read,
            list_fence::raise(self.backend, task.through.revision, self.limits.patience)
        )?;
        let rules = self.rules.as_written(&catalog.latest()).await?;
        let mut round = Round::new(self, (&list, rules), progress, &task);
        let Some(mut progress) = round.run(&entries).await? else { return Ok(()) };
        progress.entries_hunted += if task.tries == 0 { entries.len() as u64 } else { 0 };
        schedule().note(&mut progress, &task, through, round.into_shortfall());
        self.backend.transact(vec![progress.store()], Vec::new()).await.map(drop)
    }
}

pub(crate) async fn expire_entries(backend: &Backend, lists: &Lists) {
    repeat(backend, EXPIRY, || async { Ok(lists.expire().await?) }).await
}

async fn repeat<F: Future<Output = Result<()>> + Send>(
    backend: &Backend,
    duty: &str,
    step: impl Fn() -> F + Sync,
) {
    let catalog = &backend.catalog;
    let run = || async {
        loop {
            sleep(PAUSE).await;
            if spoor_lists::version_in(&catalog.latest()) == 0 || !catalog.owns(duty) {
                continue;
            }
            match step().await {
                Ok(()) => catalog.duty_worked(duty),
                Err(error) => {
                    tracing::warn!(duty, %error, "a duty of the lists failed, and will start again");
                    catalog.duty_failed(duty, &error.to_string());
                    sleep(4 * PAUSE).await;
                }
            }
        }
    };
    catalog.keep_running(duty, run).await;
}
