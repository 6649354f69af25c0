//! Finds the sections that hold a rule's alerts, or recent ones, without reading every row of the ledger.
//!
//! A *span* sums up 64 equal parts of the batches' order: when each was recorded, and which rules are in it. Spans
//! come in two lengths, one made of the other. They are derived data: where one is missing, the ledger is read.

mod building;
mod span;
#[cfg(test)]
mod tests;

use std::ops::Range;
use std::sync::Arc;

use futures::stream::BoxStream;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use spoor_catalog::{AlertPosition, Ledger};
use tokio_util::task::AbortOnDropHandle;

pub(crate) use self::building::{DUTY, run as keep_up};
pub(crate) use self::span::Sought;
use self::span::{LONG, PARTS, SHORT};
use crate::batch::{RuleKey, SectionRef, sections_of};
use crate::error::{AlertsError, Result};
use crate::stored::Backend;

/// At each step. Each alert of a rare rule may be in a span of its own, and a page has a few hundred.
const READS_AHEAD: usize = 128;
/// Without a rule, nearly every row that is read is wanted, and a listing may stop after the first few.
const READS_AHEAD_IN_A_ROW: usize = 2;
const PARTS_PER_READ: usize = 8;

pub(crate) fn sections(
    backend: Backend,
    ledger: Ledger,
    mut sought: Sought,
) -> BoxStream<'static, Result<SectionRef>> {
    sought.positions = sought.within(1..ledger.snapshot().alert_position() + 1);
    let Range { start, end } = sought.positions;
    // A busy rule's page ends among the newest batches, so nothing else is read until those are used up.
    let middle = if sought.newest_first { end.saturating_sub(PARTS * PARTS_PER_READ as u64) } else { start };
    let search = move |range| {
        let sought = Sought { positions: sought.within(range), ..sought.clone() };
        let ahead = if sought.rule.is_some() { READS_AHEAD } else { READS_AHEAD_IN_A_ROW };
        Arc::new(Search { backend: backend.clone(), ledger: ledger.clone(), sought }).run(READS_AHEAD, ahead)
    };
    stream::iter([middle..end, start..middle]).flat_map(search).boxed()
}

/// From this batch on, for a reader that may want only the first few. So it reads little ahead.
pub(crate) fn next_of_rule(
    backend: &Backend,
    ledger: &Ledger,
    rule: RuleKey,
    first: AlertPosition,
) -> BoxStream<'static, Result<SectionRef>> {
    let positions = first..ledger.snapshot().alert_position() + 1;
    let sought = Sought { rule: Some(rule), since: None, positions, newest_first: false };
    let search = Search { backend: backend.clone(), ledger: ledger.clone(), sought };
    Arc::new(search).run(1, READS_AHEAD_IN_A_ROW).boxed()
}

struct Search {
    backend: Backend,
    ledger: Ledger,
    sought: Sought,
}

impl Search {
    fn run(self: Arc<Self>, spans_ahead: usize, ahead: usize) -> impl Stream<Item = Result<SectionRef>> {
        let longs = self.sought.in_order((0..self.sought.positions.end).step_by(LONG as usize), LONG);
        let shorts = self.clone().step(stream::iter(longs).map(Ok), spans_ahead, Self::shorts_in);
        let ranges = self.clone().step(shorts, spans_ahead, Self::ranges_in);
        self.step(ranges, ahead, Self::sections_in)
    }

    /// Each read is a task, so that it goes on while the later steps are busy.
    fn step<A, B: Send + 'static, F: Future<Output = Result<Vec<B>>> + Send + 'static>(
        self: Arc<Self>,
        inputs: impl Stream<Item = Result<A>>,
        ahead: usize,
        read: impl Fn(Arc<Self>, A) -> F,
    ) -> impl Stream<Item = Result<B>> {
        let outputs = inputs.map_ok(move |input| {
            let task = AbortOnDropHandle::new(tokio::spawn(read(self.clone(), input)));
            async move { task.await.map_err(|error| AlertsError::Unavailable(error.to_string()))? }
        });
        let outputs = outputs.try_buffered(ahead);
        outputs.map_ok(|found| stream::iter(found).map(Ok)).try_flatten()
    }

    async fn parts(&self, start: AlertPosition, length: u64, blob: u64) -> Result<Vec<AlertPosition>> {
        // Delivery that keeps up asks for a batch or two, which must not wait for a read of the store.
        let can_narrow = (self.sought.rule.is_some() || self.sought.since.is_some())
            && self.sought.positions.end > self.sought.positions.start + PARTS;
        let span =
            if can_narrow { building::read(&self.backend, &self.ledger, start, blob).await? } else { None };
        Ok(self.sought.parts(span.as_ref(), start, length))
    }

    async fn shorts_in(self: Arc<Self>, long: AlertPosition) -> Result<Vec<AlertPosition>> {
        self.parts(long, LONG, PARTS).await
    }

    async fn ranges_in(self: Arc<Self>, short: AlertPosition) -> Result<Vec<Range<AlertPosition>>> {
        let parts = self.parts(short, SHORT, short % LONG / SHORT).await?;
        // Many reads ahead must each be small.
        let most = if self.sought.rule.is_some() { 1 } else { PARTS_PER_READ };
        let neighbours = parts.chunk_by(|a, b| a.abs_diff(*b) == PARTS).flat_map(|run| run.chunks(most));
        let join = |run: &[AlertPosition]| {
            let ends = (run[0], run[run.len() - 1]);
            self.sought.within(ends.0.min(ends.1)..ends.0.max(ends.1) + PARTS)
        };
        Ok(neighbours.map(join).collect())
    }

    /// Only they are kept, since a batch may have sections of thousands of other rules.
    async fn sections_in(self: Arc<Self>, range: Range<AlertPosition>) -> Result<Vec<SectionRef>> {
        let (mut batches, mut found) =
            (self.ledger.alert_batches_through(range.start - 1, range.end - 1), Vec::new());
        while let Some(batch) = batches.try_next().await? {
            found.extend(sections_of(&batch)?.into_iter().filter(|section| self.sought.wants(section)));
        }
        if self.sought.newest_first {
            found.reverse();
        }
        Ok(found)
    }
}
