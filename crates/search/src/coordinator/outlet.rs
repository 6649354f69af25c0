//! The way from a running query to its reader.

use std::sync::Arc;

use futures::StreamExt;
use futures::stream::{self, BoxStream};
use tokio::sync::mpsc;
use tokio_util::task::AbortOnDropHandle;

use crate::metrics::Counters;
use crate::{Event, Stats, Uncovered};

/// Dropping it cancels the query. Not reading it holds the query back.
pub type Events = BoxStream<'static, Event>;

const BATCH_EVENTS: usize = 512;
const BATCH_BYTES: usize = 256 << 10;
const BATCHES_AHEAD: usize = 4;

/// Batches events, and counts how the query ended.
pub struct Outlet {
    sender: mpsc::Sender<Vec<Event>>,
    batch: Vec<Event>,
    batch_bytes: usize,
    counters: Arc<Counters>,
    ended: bool,
    /// As of the last progress report, for a query that is cancelled.
    pub spent: Stats,
}

impl Outlet {
    /// Runs the query on a task of its own, so that it works ahead of its reader by a few batches.
    pub fn open<F>(counters: Arc<Counters>, query: impl FnOnce(Self) -> F) -> Events
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let (sender, mut receiver) = mpsc::channel(BATCHES_AHEAD);
        let outlet = Self {
            sender,
            batch: Vec::new(),
            batch_bytes: 0,
            counters,
            ended: false,
            spent: Stats::default(),
        };
        let task = AbortOnDropHandle::new(tokio::spawn(query(outlet)));
        let batches = stream::poll_fn(move |context| {
            let _lives_as_long_as_the_stream = &task;
            receiver.poll_recv(context)
        });
        batches.flat_map(stream::iter).boxed()
    }

    pub async fn send(&mut self, event: Event) {
        self.batch_bytes += if let Event::Line(line) = &event { line.raw.len() } else { 0 };
        self.batch.push(event);
        if self.batch.len() >= BATCH_EVENTS || self.batch_bytes >= BATCH_BYTES {
            self.flush().await;
        }
    }

    pub async fn flush(&mut self) {
        if !self.batch.is_empty() {
            self.batch_bytes = 0;
            // Fails only if the reader has left, and then this task is being aborted.
            _ = self.sender.send(std::mem::take(&mut self.batch)).await;
        }
    }

    /// `last` is the summary or the error.
    pub async fn end(mut self, last: Event) {
        {
            let mut totals = self.counters.queries.lock();
            match &last {
                Event::Summary(summary) => {
                    self.spent = summary.stats;
                    let partial = summary.uncovered.iter().any(|gap| gap.reason != Uncovered::LIMIT);
                    *(if partial { &mut totals.partial } else { &mut totals.complete }) += 1;
                }
                _ => totals.failed += 1,
            }
            totals.spent += self.spent;
        }
        self.ended = true;
        self.batch.push(last);
        self.flush().await;
    }
}

impl Drop for Outlet {
    fn drop(&mut self) {
        if !self.ended {
            let mut totals = self.counters.queries.lock();
            totals.cancelled += 1;
            totals.spent += self.spent;
        }
    }
}
