//! What every kind of answer shares: progress, coverage, starting again on a newer snapshot, and stepping aside.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use spoor_catalog::Command;
use spoor_catalog::Ledger;
use spoor_model::SegmentId;
use tokio::time::{Instant, timeout_at};

use super::coverage::Coverage;
use super::gather::Outgrown;
use super::gone::GoneFiles;
use super::outlet::NotRead;
use super::{Gather, Outlet, Question};
use super::{misreadings, undecoded, upgrades, zones};
use crate::job::Goal;
use crate::local_node::LocalNode;
use crate::outcome::{Cause, Outcome, Unread};
use crate::position::{Cursor, Position};
use crate::protocol::Lane;
use crate::schedule::pace::Demand;
use crate::{Event, Progress, SearchError, Stats, Status, Summary, timeline};

const AS_BEFORE_UPGRADE: &str = "An upgrade is under way. Until it has replaced the last node and surveyed the index, logs are read as the \
    earlier release reads them, which finds less.";
const MOST_TRIES: u32 = 3;
/// A hunt that has sent nothing can still be refused, should it turn out to be large.
const FIRST_PROGRESS: Duration = Duration::from_secs(1);
const PROGRESS_EVERY: Duration = Duration::from_millis(250);

/// Why an answer stopped short of its summary.
pub enum Halt {
    /// A segment was collected under the query, and nothing has been sent yet.
    StartAgain,
    NotRead,
    /// Asking again may do: the next lane has no room, or the snapshot is gone.
    Refused(SearchError),
    Failed(String),
}

impl From<SearchError> for Halt {
    fn from(error: SearchError) -> Self {
        Self::Failed(error.to_string())
    }
}

impl From<std::io::Error> for Halt {
    fn from(error: std::io::Error) -> Self {
        Self::Failed(format!("cannot sort the lines in a temporary file: {error}"))
    }
}

/// A query from its first snapshot to its summary.
pub struct Session<'a> {
    pub local: &'a Arc<LocalNode>,
    pub question: &'a Arc<Question>,
    pub gather: Gather,
    pub outlet: &'a mut Outlet,
    pub coverage: Coverage,
    pub gone: GoneFiles,
    pub warnings: Vec<String>,
    /// As of the start, when it is nearest to the snapshot.
    ledger: Ledger,
    /// Lines or rows.
    pub sent: u64,
    pub last_line: Option<Position>,
    /// Of the lines that wait to be put in order.
    pub waiting_bytes: usize,
    tries: u32,
    started: Instant,
    /// By earlier tries, and by a second look.
    spent_before: Stats,
    next_progress: Instant,
    examined: BTreeSet<SegmentId>,
    has_announced_scan: bool,
}

impl<'a> Session<'a> {
    pub fn new(
        local: &'a Arc<LocalNode>,
        question: &'a Arc<Question>,
        gather: Gather,
        outlet: &'a mut Outlet,
        started: Instant,
    ) -> Self {
        Self {
            local,
            question,
            coverage: Coverage::new(&gather.selection, question.cursor.as_ref()),
            gone: GoneFiles::new(local.catalog.ledger()),
            ledger: local.catalog.ledger(),
            gather,
            outlet,
            warnings: Vec::new(),
            sent: 0,
            last_line: None,
            waiting_bytes: 0,
            tries: 1,
            started,
            spent_before: Stats::default(),
            next_progress: Instant::now()
                + if question.lane == Lane::Quick { FIRST_PROGRESS } else { PROGRESS_EVERY },
            examined: BTreeSet::new(),
            has_announced_scan: false,
        }
    }

    /// On the newest snapshot.
    pub async fn start_again(self) -> Result<Self, Halt> {
        let (spent_before, tries) = (self.stats(), self.tries + 1);
        let gather = Gather::confirmed(self.local, self.question, self.memory()).await?;
        Ok(Self {
            spent_before,
            tries,
            ..Self::new(self.local, self.question, gather, self.outlet, self.started)
        })
    }

    /// Forgets all but its place until the reader is back, and then goes on from there as a cursor would.
    pub async fn step_aside(self) -> Result<Self, Halt> {
        let (spent_before, snapshot) = (self.stats(), self.gather.selection.snapshot.clone());
        let _pin = self.local.catalog.pin(&snapshot);
        drop(self.gather);
        self.outlet.step_aside().await;
        let cursor = self.last_line.clone().map(|last| Cursor {
            snapshot: snapshot.seq(),
            last,
            carried: Default::default(),
            given: 0,
            sources: None,
        });
        let rest = cursor.into_iter().fold(Question::clone(self.question), Question::after);
        let gather = Gather::new(self.local, &Arc::new(rest), snapshot)?;
        Ok(Self { gather, spent_before, waiting_bytes: 0, ..self })
    }

    /// The query's share of the node's.
    pub fn memory(&self) -> usize {
        self.outlet.ticket.claim.share()
    }

    /// `bytes` is the size of the event's text.
    pub async fn send(&mut self, event: Event, bytes: usize) -> Result<(), Halt> {
        if self.outlet.push(event, bytes) { self.flush().await } else { Ok(()) }
    }

    async fn flush(&mut self) -> Result<(), Halt> {
        let uses = self.waiting_bytes + self.gather.memory_bytes();
        self.outlet.flush(uses).await.map_err(|NotRead| Halt::NotRead)
    }

    /// The next findings, or None when there are no more.
    pub async fn next(&mut self, demand: Demand, crowded: bool) -> Result<Option<Outcome>, Halt> {
        while let Err(Outgrown(lane)) = self.gather.dispatch(demand, crowded, self.memory()) {
            if lane > self.outlet.ticket.lane() {
                self.outlet.wait_for_turn(lane).await.map_err(Halt::Refused)?;
            }
            self.gather.move_to(lane);
            self.next_progress = self.next_progress.min(Instant::now() + PROGRESS_EVERY);
        }
        let outcome = loop {
            if Instant::now() >= self.next_progress {
                self.report_progress();
            }
            self.flush().await?;
            if let Ok(outcome) = timeout_at(self.next_progress, self.gather.next()).await {
                break outcome;
            }
        };
        let Some(mut outcome) = outcome else { return Ok(None) };
        if let Some(refusal) = outcome.refusal {
            return Err(Halt::Failed(refusal));
        }
        self.judge_what_summaries_leave()?;
        self.examine(&outcome.unread).await?;
        for unread in std::mem::take(&mut outcome.unread) {
            self.coverage.add(&self.gather.selection, &unread);
        }
        Ok(Some(outcome))
    }

    /// What it would get as a scan, if it has started in the hope that summaries leave little. A confined caller may not
    /// learn how much they leave, and is stopped at the limit.
    fn refusal_as_scan(&self) -> Option<SearchError> {
        let selection = &self.gather.selection;
        let is_hoped = self.question.uses_summaries && !selection.confined;
        is_hoped.then(|| self.question.check_limit_as_scan(selection, self.local.neighbours().cores).err())?
    }

    fn has_probed_all(&self) -> bool {
        self.gather.done.segments >= self.gather.selection.segments.len() as u64
    }

    /// If that is much, it is refused or announced as any scan is.
    fn judge_what_summaries_leave(&mut self) -> Result<(), Halt> {
        if self.gather.has_met_limit() {
            let refusal = self.refusal_as_scan().filter(|_| !self.outlet.has_begun());
            return refusal.map_or(Ok(()), |it| Err(Halt::Refused(it)));
        }
        if !self.has_announced_scan && self.gather.has_become_scan() && self.has_probed_all() {
            let (selection, cores) = (&self.gather.selection, self.local.neighbours().cores);
            let cost = self.question.cost_of_part(selection, self.gather.done.bytes_found, cores);
            self.outlet.push(Event::Scan(cost), 0);
            self.has_announced_scan = true;
        }
        Ok(())
    }

    /// Tells a segment that was collected from one that is lost, and reports the lost and the damaged so that
    /// they are rebuilt.
    async fn examine(&mut self, unread: &[Unread]) -> Result<(), Halt> {
        let is_news = |unread: &&Unread| {
            matches!(unread.cause, Cause::IndexMissing | Cause::IndexDamaged(_))
                && self.examined.insert(unread.segment)
        };
        let unreadable: Vec<_> = unread.iter().filter(is_news).collect();
        if unreadable.is_empty() {
            return Ok(());
        }
        let is_page = self.question.cursor.is_some();
        let snapshot = match self.local.catalog.confirmed().await {
            Ok(snapshot) => snapshot,
            Err(error) if is_page || unreadable.iter().any(|it| it.cause == Cause::IndexMissing) => {
                return Err(Halt::Refused(error.into()));
            }
            Err(_) => return Ok(()),
        };
        for &&Unread { segment, ref cause, .. } in &unreadable {
            if let Some(live) = snapshot.segment(segment) {
                if live.damaged.is_some() {
                    continue;
                }
                let (catalog, cause) = (self.local.catalog.clone(), cause.detail());
                tokio::spawn(async move {
                    if let Err(error) = catalog.commit(Command::MarkDamaged { segment, cause }).await {
                        tracing::warn!(%segment, %error, "cannot mark a segment as damaged");
                    }
                });
            } else if is_page {
                // What was lost is a gap in the cursor's snapshot, whether or not it has been rebuilt for later ones.
                let mut retired = snapshot.retired().filter_map(|retired| retired.segment.as_ref());
                if !retired.any(|it| it.meta.id == segment && it.damaged.is_some()) {
                    return Err(Halt::Refused(SearchError::CursorExpired));
                }
            } else if self.sent == 0 && self.tries < MOST_TRIES && self.question.snapshot.is_none() {
                return Err(Halt::StartAgain);
            } else {
                // Its lines can be read, so they are no gap. But a newer snapshot may have other versions of the
                // files whose first lines were sent, and whoever gave this one compares the answer with others of it.
                return Err(Halt::Refused(SearchError::SnapshotCollected));
            }
        }
        Ok(())
    }

    fn report_progress(&mut self) {
        let (stats, done) = (self.stats(), self.gather.done);
        let progress = Progress {
            segments_done: done.segments,
            segments: self.gather.selection.segments.len() as u64,
            blocks_done: done.blocks + done.blocks_counted,
            blocks: done.blocks_found,
            lines: self.sent,
            raw_bytes: stats.raw_bytes,
            elapsed_seconds: stats.elapsed_seconds,
        };
        // An answer that has begun cannot be refused, and only all the summaries tell whether this one must be.
        if self.has_probed_all() || self.refusal_as_scan().is_none() {
            self.outlet.report(progress, stats);
        }
        self.next_progress = Instant::now() + PROGRESS_EVERY;
    }

    pub async fn note_doubts_of_reading(&mut self) {
        let selection = &self.gather.selection;
        let mut gaps = undecoded::gaps(&self.ledger, selection, self.question).await;
        gaps.extend(upgrades::gaps(selection, self.question));
        let spent = &mut self.spent_before;
        gaps.extend(misreadings::gaps(self.local, &self.ledger, selection, self.question, spent).await);
        for (source, time, reason) in gaps {
            self.coverage.note(selection, source, time, reason);
        }
    }

    fn stats(&self) -> Stats {
        let mut stats = self.gather.stats();
        stats += self.spent_before;
        Stats { elapsed_seconds: self.started.elapsed().as_secs_f64(), ..stats }
    }

    /// Also cancels whatever is still under way.
    pub fn summary(self, cursor: Option<String>) -> Summary {
        let stats = self.stats();
        timeline::answered(&self.gather.terms, self.sent, stats);
        let uncovered = self.coverage.list(&self.gather.selection);
        let status = if uncovered.is_empty() { Status::Complete } else { Status::Partial };
        let selection = &self.gather.selection;
        let states = selection.unusual_sources();
        let kept = states.clone().filter(|state| state.totals.files_kept > 0).map(|state| {
            format!(
                "{} of the files of {} could not be indexed again, and were searched as they were first read; \
                 `spoor files --state kept` says why.",
                state.totals.files_kept, state.source.name
            )
        });
        let is_unsurveyed = |state: &&spoor_catalog::SourceState| state.reindexing.awaited_survey().is_some();
        let is_as_before = self.local.catalog.format() < spoor_catalog::SEVENTH
            || states.clone().any(|it| is_unsurveyed(&it));
        let due: Vec<_> = states
            .filter(|it| !is_unsurveyed(it))
            .map(|state| (&state.source.name, state.files_ordered()))
            .filter(|(_, files)| *files > 0)
            .collect();
        let has_shown_lines = self.sent > 0 && matches!(self.question.goal, Goal::Lines(_));
        let warn = |(source, files): &(_, u64)| {
            format!(
                "{files} of the files of {source} are still to be indexed again, and were searched as they were first read."
            )
        };
        Summary {
            status,
            lines: self.sent,
            uncovered,
            cursor,
            lag_seconds: None,
            late_lag_seconds: None,
            stats,
            hints: Vec::new(),
            guessed_times: 0,
            files_to_reindex: due.iter().map(|(_, files)| files).sum(),
            warnings: due
                .iter()
                .map(warn)
                .chain(kept)
                .chain(Coverage::retention_warnings(selection, has_shown_lines))
                .chain(zones::warning(selection))
                .chain(upgrades::warning(selection, self.question))
                .chain(is_as_before.then(|| AS_BEFORE_UPGRADE.into()))
                .chain(self.gone.warning())
                .chain(self.warnings)
                .collect(),
        }
    }
}
