//! The way from a running query to its reader.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::BoxFuture;
use futures::stream::{self, BoxStream};
use tokio::sync::mpsc;
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

use super::Cover;
use crate::admission::Ticket;
use crate::metrics::Counters;
use crate::protocol::Lane;
use crate::running::Listing;
use crate::{Event, GapCode, Hold, Progress, QueryState, SearchError, Stats, timeline};

/// Dropping it cancels the query. Not reading it holds the query back.
pub type Events = BoxStream<'static, Event>;

const BATCH_EVENTS: usize = 512;
const BATCH_BYTES: usize = 128 << 10;
const BATCHES_AHEAD: usize = 2;
const CHECK_READER_EVERY: Duration = Duration::from_millis(50);

/// The reader keeps the query waiting, while it takes a turn or memory that others need.
pub struct NotRead;

/// Batches events, and counts how the query ended.
pub struct Outlet {
    pub ticket: Ticket,
    listing: Listing,
    /// For a confined caller, who is also not told what the query cost. See [`Stats::withheld`].
    cover: Option<Cover>,
    hold: Hold,
    sender: mpsc::Sender<Result<Vec<Event>, SearchError>>,
    /// Whether the reader has been sent anything. Until then the query can be refused.
    has_begun: bool,
    batch: Vec<Event>,
    batch_bytes: usize,
    counters: Arc<Counters>,
    ended: bool,
    /// As of the last progress report, for a query that is cancelled.
    spent: Stats,
}

impl Outlet {
    /// Runs the query on a task of its own, so that it works ahead of its reader by a few batches. It gives
    /// the summary or the error, or is refused before it has sent anything.
    pub async fn open(
        counters: Arc<Counters>,
        ticket: Ticket,
        listing: Listing,
        cover: Option<Cover>,
        hold: Hold,
        query: impl FnOnce(&mut Self) -> BoxFuture<'_, Result<Event, SearchError>> + Send + 'static,
    ) -> Result<Events, SearchError> {
        let (sender, mut receiver) = mpsc::channel(BATCHES_AHEAD);
        let (cancelled, (batch, batch_bytes, ended, spent)) = (listing.cancelled.clone(), Default::default());
        let mut outlet = Self {
            ticket,
            listing,
            cover,
            hold,
            sender,
            has_begun: false,
            batch,
            batch_bytes,
            counters,
            ended,
            spent,
        };
        let task = AbortOnDropHandle::new(tokio::spawn(async move {
            match cancelled.run_until_cancelled(query(&mut outlet)).await.transpose() {
                Ok(last) => outlet.end(last).await,
                Err(refusal) => outlet.refuse(refusal).await,
            }
        }));
        let first = receiver.recv().await.transpose()?;
        let batches = stream::poll_fn(move |context| {
            let _lives_as_long_as_the_stream = &task;
            receiver.poll_recv(context)
        });
        Ok(stream::iter(first).chain(batches.map(Result::unwrap_or_default)).flat_map(stream::iter).boxed())
    }

    /// Says whether the batch is now full. `bytes` is the size of the event's text.
    pub fn push(&mut self, event: Event, bytes: usize) -> bool {
        self.batch_bytes += bytes;
        self.batch.push(event);
        self.is_full()
    }

    pub fn has_begun(&self) -> bool {
        self.has_begun
    }

    fn is_full(&self) -> bool {
        self.batch.len() >= BATCH_EVENTS || self.batch_bytes >= BATCH_BYTES
    }

    fn is_covered(&self) -> bool {
        self.cover.as_ref().is_some_and(|cover| !cover.is_lifted())
    }

    pub fn report(&mut self, mut progress: Progress, spent: Stats) {
        self.spent = spent;
        if self.is_covered() || self.hold.lasts() {
            return;
        }
        if self.cover.is_some() {
            let Progress { lines, elapsed_seconds, .. } = progress;
            progress = Progress { lines, elapsed_seconds, ..Progress::default() };
        }
        self.listing.set_progress(progress.lines, if self.cover.is_some() { 0 } else { spent.scanned_bytes });
        self.push(Event::Progress(progress), 0);
    }

    /// `uses` is the memory that the query could give up. On failure the batch is kept.
    pub async fn flush(&mut self, uses: usize) -> Result<(), NotRead> {
        // The query goes on under its cover for as long as it has room.
        if self.is_covered() && !self.is_full() {
            return Ok(());
        }
        if let Some(cover) = &self.cover {
            cover.until_lifted().await;
        }
        while !self.batch.is_empty() {
            if timeout(CHECK_READER_EVERY, self.flush_patiently()).await.is_err()
                && !self.hold.lasts()
                && self.ticket.is_in_the_way(CHECK_READER_EVERY, uses)
            {
                return Err(NotRead);
            }
        }
        Ok(())
    }

    /// Gives up the query's turn until the reader is back, and then waits for another.
    pub async fn step_aside(&mut self) {
        self.ticket.end_turn();
        self.listing.set_state(QueryState::SetAside);
        self.flush_patiently().await;
        self.wait_for_turn(self.ticket.lane()).await.expect("it has begun");
    }

    /// Fails only if the answer has not begun.
    pub async fn wait_for_turn(&mut self, lane: Lane) -> Result<(), SearchError> {
        self.listing.set_state(QueryState::Waiting);
        while let Err(refusal) = self.ticket.take_turn(lane).await {
            if !self.has_begun {
                return Err(refusal);
            }
            tokio::time::sleep(CHECK_READER_EVERY).await;
        }
        self.listing.set_state(QueryState::Running);
        Ok(())
    }

    async fn refuse(mut self, refusal: SearchError) {
        if self.has_begun {
            return self.end(Some(Event::Error { error: refusal.to_string() })).await;
        }
        self.counters.queries.lock().refused += 1;
        self.ended = true;
        _ = self.sender.send(Err(refusal)).await;
    }

    async fn flush_patiently(&mut self) {
        // Fails only if the reader has left, and then this task is being aborted.
        let room = self.sender.reserve().await;
        let batch = std::mem::take(&mut self.batch);
        (self.batch_bytes, self.has_begun) = (0, true);
        if let Ok(room) = room {
            room.send(Ok(batch));
        }
    }

    async fn end(mut self, mut last: Option<Event>) {
        self.ticket.end_turn();
        _ = self.ticket.claim.hold(0);
        self.hold.ended().await;
        if let Some(last) = &mut last {
            if let Some(cover) = &self.cover {
                cover.until_lifted().await;
            }
            let mut totals = self.counters.queries.lock();
            match last {
                Event::Summary(summary) => {
                    let partial = summary.uncovered.iter().any(|gap| gap.code != GapCode::Limit);
                    *(if partial { &mut totals.partial } else { &mut totals.complete }) += 1;
                    self.spent = summary.stats;
                    timeline::released(summary.stats);
                    if let Some(cover) = &self.cover {
                        let elapsed_seconds = cover.started.elapsed().as_secs_f64();
                        summary.stats = Stats { elapsed_seconds, withheld: true, ..Stats::default() };
                    }
                    summary.stats.limited_bytes = self.spent.scanned_bytes;
                }
                _ => totals.failed += 1,
            }
            totals.spent += self.spent;
            self.ended = true;
        }
        self.batch.push(last.unwrap_or_else(|| Event::Error { error: SearchError::Cancelled.to_string() }));
        self.flush_patiently().await;
    }
}

impl Drop for Outlet {
    fn drop(&mut self) {
        if !self.ended {
            let mut totals = self.counters.queries.lock();
            totals.cancelled += 1;
            if !self.hold.lasts() {
                totals.spent += self.spent;
            }
        }
    }
}
