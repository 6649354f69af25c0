//! Carries out what the [overflow](crate::discovery::overflow) needs: loading, writing, auditing and dropping batches.

use futures::{StreamExt, stream};
use tokio::time::{Instant, sleep};

use super::{Discoverer, Event, Reply};
use crate::discovery::overflow::{Audit, BATCH_FILES, RunId};
use crate::discovery::overflow_store::{self, Batch, Extent, register_prefix};
use crate::discovery::pace::POLL;
use crate::discovery::pending::Serial;
use crate::discovery::waiting::Noted;
use crate::task::Task;

const LOADS_AT_ONCE: usize = 32;

pub(super) enum OverflowEvent {
    /// With how many listings are written by now.
    Stored(Vec<Batch>, usize),
    /// The files of each run that the ledger lacks under their keys.
    Compared(Vec<(RunId, Vec<Task>)>),
    /// The files of these runs that it lacks under any key.
    Searched(Vec<RunId>, Vec<Task>),
    /// A step failed, or had nothing to tell.
    Paused,
}

#[derive(Default)]
pub(super) struct OverflowWork {
    is_loading: bool,
    is_writing: bool,
    is_auditing: bool,
    /// Each waits until so many listings are written.
    waiters: Vec<(usize, Reply)>,
}

async fn pause(cause: String) -> OverflowEvent {
    tracing::warn!(cause, "cannot check yet whether files went before they had room in the queue");
    sleep(POLL).await;
    OverflowEvent::Paused
}

impl Discoverer {
    fn spawn_overflow(&mut self, work: impl Future<Output = OverflowEvent> + Send + 'static) {
        self.work.spawn(async { Event::Overflow(work.await) });
    }

    /// Takes the files that a listing of those keys had no room for.
    pub(super) fn add_overflow(&mut self, after: &str, through: Option<&str>, files: Vec<Noted>) {
        let through = through.or(files.iter().map(|file| &*file.key).max()).map(str::to_owned);
        if let Some((through, since)) = through.zip(files.iter().map(|file| file.since).min())
            && !self.source.is_internal()
        {
            let as_of = self.node.catalog.latest().seq();
            self.overflow
                .add(Extent { after: after.into(), through, files: files.len(), since, as_of }, files);
        }
    }

    /// Whether every batch in the catalog is known here.
    pub(super) fn knows_overflow(&self) -> bool {
        let (snapshot, prefix) = (self.node.catalog.latest(), register_prefix(self.source.id));
        self.overflow_work.is_writing
            || snapshot.registers(&prefix).all(|(name, _)| self.overflow.has_batch(name))
    }

    pub(super) fn has_unwritten_overflow(&self) -> bool {
        self.overflow.written() < self.overflow.added()
    }

    pub(super) fn answer_once_overflow_is_written(&mut self, reply: Reply) {
        self.overflow_work.waiters.push((self.overflow.added(), reply));
        self.release_overflow_waiters();
    }

    fn release_overflow_waiters(&mut self) {
        let done = self.overflow_work.waiters.extract_if(.., |(added, _)| *added <= self.overflow.written());
        self.satisfied.extend(done.map(|(_, reply)| reply));
    }

    fn is_all_queued(&self) -> bool {
        self.listing.as_ref().is_some_and(|(_, ranges)| ranges.is_queued("", None))
    }

    pub(super) fn write_overflow(&mut self) {
        let work = &self.overflow_work;
        if work.is_writing || work.is_loading || !self.has_unwritten_overflow() {
            return;
        }
        if self.knows_overflow() {
            let (node, stalls, source) = (self.node.clone(), self.stalls.clone(), self.source.id);
            let (draft, added) = (self.overflow.draft(), self.overflow.added());
            self.overflow_work.is_writing = true;
            self.spawn_overflow(async move {
                OverflowEvent::Stored(Vec::from_iter(draft.write(&node, &stalls, source).await), added)
            });
        }
    }

    /// To be called every round.
    pub(super) fn tend_overflow(&mut self) {
        if !self.knows_overflow() {
            return self.load_overflow();
        }
        self.forget_dropped_batches();
        if self.overflow.has_batches() && !self.overflow_work.is_auditing && self.has_taken_over() {
            self.audit_overflow();
        }
    }

    /// Not while the batch that has absorbed them may be unknown.
    fn forget_dropped_batches(&mut self) {
        let snapshot = self.node.catalog.latest();
        if !self.overflow_work.is_writing && self.knows_overflow() {
            self.overflow.retain_batches(|name| snapshot.register(name).is_some());
        }
    }

    fn load_overflow(&mut self) {
        if std::mem::replace(&mut self.overflow_work.is_loading, true) {
            return;
        }
        let (node, stalls, written) = (self.node.clone(), self.stalls.clone(), self.overflow.written());
        let (snapshot, prefix) = (node.catalog.latest(), register_prefix(self.source.id));
        let unknown = snapshot.registers(&prefix).filter(|(name, _)| !self.overflow.has_batch(name));
        let unknown = Vec::from_iter(unknown.map(|(name, register)| (name.to_owned(), register.clone())));
        self.spawn_overflow(async move {
            let batches = stream::iter(unknown).map(|batch| overflow_store::load(&node, &stalls, batch));
            OverflowEvent::Stored(batches.buffered(LOADS_AT_ONCE).collect().await, written)
        });
    }

    fn audit_overflow(&mut self) {
        let Some((reconciler, ranges)) = &self.listing else { return };
        let spent =
            self.overflow.spent(self.unnoted().map(|(serial, _)| serial).min().unwrap_or(Serial::MAX));
        // Any number may have been deleted, and each is held in memory until it is recorded.
        let due = match self.pending.in_doubt() < BATCH_FILES {
            true => self
                .overflow
                .to_audit(self.is_all_queued(), |it| ranges.is_queued(&it.after, Some(&it.through))),
            false => Vec::new(),
        };
        if spent.is_empty() && due.is_empty() {
            return;
        }
        let (node, reconciler) = (self.node.clone(), reconciler.clone());
        self.overflow_work.is_auditing = true;
        self.spawn_overflow(async move {
            if !spent.is_empty() {
                overflow_store::replace(&node, &spent, None).await;
            }
            let mut compared = Vec::new();
            for (id, run) in due {
                match reconciler.not_in_ledger(&run).await {
                    Ok(tasks) => compared.push((id, tasks)),
                    Err(cause) => return pause(cause).await,
                }
            }
            OverflowEvent::Compared(compared)
        });
    }

    pub(super) fn on_overflow(&mut self, event: OverflowEvent, now: Instant) {
        match event {
            OverflowEvent::Stored(batches, written) => {
                (self.overflow_work.is_loading, self.overflow_work.is_writing) = (false, false);
                self.overflow.stored(batches, written);
                self.release_overflow_waiters();
                self.forget_dropped_batches();
            }
            OverflowEvent::Compared(runs) => self.on_compared(runs),
            OverflowEvent::Searched(runs, missing) => {
                self.overflow_work.is_auditing = false;
                self.inherit(missing, now);
                runs.iter()
                    .for_each(|id| self.overflow.audited(id, Audit::Passed(self.pending.last_serial())));
            }
            OverflowEvent::Paused => self.overflow_work.is_auditing = false,
        }
    }

    fn on_compared(&mut self, runs: Vec<(RunId, Vec<Task>)>) {
        let (is_all_queued, mut short, mut missing) = (self.is_all_queued(), Vec::new(), Vec::new());
        for (id, mut tasks) in runs {
            tasks.retain(|task| !self.pending.knows_version(task) && !self.pending.has_heir_of(task));
            if tasks.is_empty() {
                self.overflow.audited(&id, Audit::Passed(self.pending.last_serial()));
            } else {
                self.overflow.audited(&id, Audit::Short);
                short.push(id);
                missing.append(&mut tasks);
            }
        }
        self.overflow_work.is_auditing = is_all_queued && !short.is_empty();
        if let Some((reconciler, _)) = self.listing.as_ref().filter(|_| self.overflow_work.is_auditing) {
            let reconciler = reconciler.clone();
            self.spawn_overflow(async move {
                match reconciler.never_read(missing).await {
                    Ok(missing) => OverflowEvent::Searched(short, missing),
                    Err(cause) => pause(cause).await,
                }
            });
        }
    }
}
