//! Does the pieces of one slice, many store requests at a time, on one thread. A block is fetched as soon as
//! its own lookup ends, so no request waits for the slowest of another piece.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::task::Poll;

use futures::stream::FuturesUnordered;
use futures::{StreamExt, poll};
use spoor_query::MEMORY_LIMIT;
use spoor_records::ReadError;
use spoor_segment::SegmentError;
use tokio::sync::Notify;

use super::chunks;
use super::compiled::Compiled;
use super::fetch::{Batch, Fetched, batches};
use super::lookup::Lookup;
use super::sift::{BLOCK_READER, Buffers, Sifter};
use super::stores::Reads;
use crate::outcome::{Cause, Outcome, USUAL_TABLE_BYTES};
use crate::piece::{FEW_BLOCKS, MOST_FAILURES, Piece, Work};
use crate::protocol::Task;
use crate::schedule::fair::Slot;
use crate::schedule::pace::SLICE_OUTPUT_BYTES;
use crate::timeline::SliceTimes;

/// Lookups, or batches of blocks. The node sees to it that all hunts together do not make too many requests.
const AT_ONCE: usize = 128;
/// A scan's large slice has many siblings, and each request takes a connection, of which a machine has only so many.
const AT_ONCE_IN_A_LARGE_SCAN: usize = 24;
const LARGE_SLICE_WEIGHT: u64 = 32 << 20;
/// A slice reads about this many of the blocks that each of its probes finds. More are worth sharing out.
const BLOCKS_READ_PER_PROBE: usize = 8;
/// So much text, about a millisecond's work, is sifted between two looks at the connections.
const BYTES_PER_TURN: u64 = 512 << 10;
const BLOCKS_PER_TURN: u64 = 16;

pub struct Execution<'a> {
    compiled: &'a Compiled,
    reads: &'a Reads<'a>,
    task: &'a Task,
    /// Rises with every sign of progress that fetches nothing.
    steps: &'a AtomicU64,
    /// Only within the node.
    slot: Option<Slot>,
    sifter: Sifter<'a>,
    /// Fetches come first.
    waiting: VecDeque<Errand<'a>>,
    bytes_this_turn: u64,
    outcome: Outcome,
}

#[derive(Clone)]
enum Errand<'a> {
    LookUp(&'a Piece),
    Fetch(Arc<Batch>),
}

enum Brought<'a> {
    Found(&'a Piece, Result<Box<(Outcome, Vec<Piece>)>, SegmentError>),
    Blocks(Arc<Batch>, Result<Vec<Fetched>, Cause>),
}

impl<'a> Errand<'a> {
    fn pieces(&self) -> &[Piece] {
        match self {
            Self::LookUp(piece) => std::slice::from_ref(piece),
            Self::Fetch(batch) => &batch.pieces,
        }
    }

    fn requests(&self) -> usize {
        if let Self::LookUp(piece) = self { piece.requests() } else { 1 }
    }

    async fn run(
        self,
        compiled: &'a Compiled,
        reads: &'a Reads<'a>,
        task: &'a Task,
        allowance: &AtomicUsize,
    ) -> Brought<'a> {
        match self {
            Self::LookUp(piece) => Brought::Found(
                piece,
                Lookup::run(compiled, &reads.for_lookup(), task, piece, allowance).await.map(Box::new),
            ),
            Self::Fetch(batch) => {
                let fetched = batch.fetch(reads, &compiled.job).await;
                Brought::Blocks(batch, fetched)
            }
        }
    }
}

impl<'a> Execution<'a> {
    pub fn new(
        compiled: &'a Compiled,
        reads: &'a Reads<'a>,
        task: &'a Task,
        steps: &'a AtomicU64,
        slot: Option<Slot>,
        buffers: &'a mut Buffers,
    ) -> Self {
        let waiting: VecDeque<_> =
            task.pieces.iter().filter(|piece| piece.block().is_none()).map(Errand::LookUp).collect();
        let (sifter, outcome) = (Sifter::new(compiled, buffers), Outcome::default());
        Self { compiled, reads, task, steps, slot, sifter, waiting, bytes_this_turn: 0, outcome }
    }

    /// Once it is told that it has `stalled`, it gives up the errands under way and keeps what the others have brought.
    pub async fn run(mut self, stalled: &Notify) -> Outcome {
        let has_room = self.task.pieces.iter().any(|piece| piece.makes_large_table);
        self.sifter.most_table_bytes = if has_room { MEMORY_LIMIT } else { USUAL_TABLE_BYTES };
        let needs_room = |piece: Piece| Piece { makes_large_table: true, ..piece };
        match self.run_errands(stalled).await {
            Ok(()) => {
                // Others' tables may be merged into it.
                let partial = self.outcome.partial.map(|table| table.with_limit(MEMORY_LIMIT));
                let next = self.outcome.next.into_iter().map(|it| if has_room { needs_room(it) } else { it });
                Outcome { partial, next: next.collect(), ..self.outcome }
            }
            Err(_) if !has_room && self.outcome.table_bytes() > USUAL_TABLE_BYTES => Outcome {
                next: self.task.pieces.iter().cloned().map(needs_room).collect(),
                ..Outcome::default()
            },
            Err(refusal) => Outcome { refusal: Some(refusal), ..Outcome::default() },
        }
    }

    async fn run_errands(&mut self, stalled: &Notify) -> Result<(), String> {
        let Self { compiled, reads, task, .. } = *self;
        let given = self.left_to_read(task.pieces.iter().filter(|piece| piece.block().is_some()).cloned())?;
        self.read_soon(given);
        let allowance = &AtomicUsize::new(self.allowance());
        let (mut running, mut under_way) = (FuturesUnordered::new(), BTreeMap::new());
        let (mut numbers, at_once) = (0u32.., errands_at_once(task));
        let mut times = SliceTimes::start(task);
        // Replies are all taken in before any block is sifted. The requests that follow from them then leave sooner,
        // and each kind of work finds its code in the cache.
        let mut fetched: VecDeque<(_, Arc<Batch>, _)> = VecDeque::new();
        let mut ended_meanwhile = VecDeque::new();
        while !self.is_full() {
            while under_way.len() < at_once
                && let Some((errand, number)) = self.waiting.pop_front().zip(numbers.next())
            {
                under_way.insert(number, errand.clone());
                running.push(async move { (number, errand.run(compiled, reads, task, allowance).await) });
            }
            let next = match ended_meanwhile.pop_front() {
                None if fetched.is_empty() => tokio::select! {
                    biased;
                    next = running.next() => Poll::Ready(next),
                    () = stalled.notified() => {
                        let hung = std::mem::take(&mut under_way);
                        let pieces = hung.values().flat_map(Errand::pieces);
                        pieces.for_each(|piece| self.outcome.give_up(piece, Cause::Stalled));
                        break;
                    }
                },
                None => poll!(running.next()),
                ended => Poll::Ready(ended),
            };
            if let Poll::Ready(Some((number, brought))) = next {
                if let (Some(times), Brought::Found(..)) = (&mut times, &brought) {
                    times.note_lookup();
                }
                match brought {
                    Brought::Blocks(batch, Ok(blocks)) => {
                        fetched.push_back((number, batch, blocks));
                        continue;
                    }
                    Brought::Found(_, Ok(found)) => self.take_in(*found)?,
                    Brought::Found(piece, Err(error)) => fail(&mut self.outcome, piece.clone(), error.into()),
                    Brought::Blocks(batch, Err(cause)) => self.fail_blocks(&batch, &batch.pieces, &cause),
                }
                under_way.remove(&number);
            } else {
                let Some((number, batch, blocks)) = fetched.pop_front() else { break };
                under_way.remove(&number);
                let mut read = Ok(());
                if chunks::has_unread(compiled) {
                    let mut reading = Box::pin(chunks::read_needed(
                        compiled,
                        &reads.index,
                        &mut self.sifter,
                        &batch,
                        &blocks,
                    ));
                    // The errands go on, since they may hold the room in the window that a chunk waits for.
                    read = loop {
                        tokio::select! {
                            biased;
                            read = &mut reading => break read,
                            Some(brought) = running.next() => ended_meanwhile.push_back(brought),
                        }
                    };
                }
                match read {
                    Ok(()) => self.sift(&batch, blocks).await?,
                    Err(cause) => {
                        batch.pieces.iter().for_each(|it| fail(&mut self.outcome, it.clone(), cause.clone()))
                    }
                }
            }
            self.steps.fetch_add(1, Relaxed);
            if let Some(slot) = self.slot.as_mut().filter(|_| under_way.len() + self.waiting.len() < at_once)
            {
                slot.shrink_to(under_way.values().chain(&self.waiting).map(Errand::requests).sum());
            }
        }
        let undone = under_way.values().chain(&self.waiting).flat_map(Errand::pieces);
        self.outcome.next.extend(undone.cloned());
        Ok(())
    }

    fn is_full(&self) -> bool {
        self.sifter.output_bytes() + self.outcome.next_bytes() >= self.task.output_bytes
            || self.outcome.table_bytes()
                >= self.task.output_bytes.clamp(SLICE_OUTPUT_BYTES, USUAL_TABLE_BYTES / 3)
    }

    /// How many it may read of the blocks that its probes find. A query that asks for a number of workers has
    /// them spread over those, and a scan has a pace of its own.
    fn allowance(&self) -> usize {
        if self.task.terms.wave.is_some() || self.task.terms.lane.is_bulk() {
            return 0;
        }
        let wanted =
            self.compiled.job.goal.limit().map_or(usize::MAX, |lines| lines.saturating_add(1) as usize);
        (self.task.pieces.len() * BLOCKS_READ_PER_PROBE).max(FEW_BLOCKS).min(wanted)
    }

    fn take_in(&mut self, (found, mut blocks): (Outcome, Vec<Piece>)) -> Result<(), String> {
        self.outcome.absorb(found);
        self.outcome.next.extend(blocks.extract_if(.., |block| block.needs_process()));
        let blocks = self.left_to_read(blocks)?;
        match self.task.terms.is_near_scan_limit {
            true => self.outcome.next.extend(blocks),
            false => self.read_soon(blocks),
        }
        Ok(())
    }

    /// Counts those that need no reading, and gives the others.
    fn left_to_read(&mut self, blocks: impl IntoIterator<Item = Piece>) -> Result<Vec<Piece>, String> {
        let mut to_read = Vec::new();
        for piece in blocks {
            match piece.block() {
                Some(block) if self.sifter.count_unread(&block.info, &mut self.outcome)? => {
                    self.outcome.done.blocks_counted += 1
                }
                _ => to_read.push(piece),
            }
        }
        Ok(to_read)
    }

    fn read_soon(&mut self, blocks: Vec<Piece>) {
        batches(blocks)
            .into_iter()
            .rev()
            .for_each(|batch| self.waiting.push_front(Errand::Fetch(batch.into())));
    }

    fn fail_blocks(&mut self, batch: &Batch, failed: &[Piece], cause: &Cause) {
        match batch.again_by_version(failed, cause) {
            Some(again) => {
                again.into_iter().rev().for_each(|it| self.waiting.push_front(Errand::Fetch(it.into())))
            }
            None => {
                let may_be_local = batch.may_be_read_elsewhere(&self.compiled.job, cause);
                for piece in failed.iter().cloned() {
                    match may_be_local && piece.failures < MOST_FAILURES {
                        true => self.outcome.next.push(Piece { failures: piece.failures + 1, ..piece }),
                        false => fail(&mut self.outcome, piece, cause.clone()),
                    }
                }
            }
        }
    }

    async fn sift(&mut self, batch: &Batch, fetched: Vec<Fetched>) -> Result<(), String> {
        let mut changed = Vec::new();
        for (piece, fetched) in batch.pieces.iter().zip(fetched) {
            let Work::Read(read) = &piece.work else { continue };
            if self.is_full() {
                self.outcome.next.push(piece.clone());
                continue;
            }
            let (info, outcome) = (&read.block.info, &mut self.outcome);
            let earlier = outcome.lines.len();
            let opened = BLOCK_READER.with_borrow_mut(|reader| {
                let block = reader.open(info, &fetched.raw, &fetched.sidecar)?;
                Ok(self.sifter.sift(piece.segment, &block, read, outcome))
            });
            match opened {
                Ok(sifted) => {
                    sifted?;
                    outcome.lines[earlier..]
                        .iter_mut()
                        .for_each(|it| it.may_be_gone |= batch.is_of_old_version());
                    outcome.done.blocks += 1;
                    outcome.done.scanned_bytes += u64::from(info.bytes);
                    outcome.done.weight += piece.weight;
                }
                Err(ReadError::Damaged(_)) if !info.raw.is_empty() => changed.push(piece.clone()),
                Err(error) => {
                    let trouble = format!("not as it was indexed ({error})");
                    fail(outcome, piece.clone(), Cause::File { key: info.file.key.clone(), trouble });
                }
            }
            self.steps.fetch_add(1, Relaxed);
            self.bytes_this_turn += u64::from(info.bytes).max(BYTES_PER_TURN / BLOCKS_PER_TURN);
            if self.bytes_this_turn >= BYTES_PER_TURN {
                self.bytes_this_turn = 0;
                // Lets the connections move their bytes, and a cancellation be heard.
                tokio::task::yield_now().await;
            }
        }
        if let Some(block) = changed.first().and_then(Piece::block) {
            let cause = Cause::File { key: block.info.file.key.clone(), trouble: "changed".into() };
            self.fail_blocks(batch, &changed, &cause);
        }
        Ok(())
    }
}

fn errands_at_once(task: &Task) -> usize {
    let is_large_scan = task.terms.lane.is_bulk()
        && task.weight() > LARGE_SLICE_WEIGHT
        && !task.pieces.iter().all(Piece::is_lookup);
    if is_large_scan { AT_ONCE_IN_A_LARGE_SCAN } else { AT_ONCE }
}

pub fn requests_at_once(task: &Task) -> usize {
    task.pieces.iter().map(Piece::requests).sum::<usize>().min(AT_ONCE)
}

fn fail(outcome: &mut Outcome, piece: Piece, cause: Cause) {
    // Bytes that fail a checksum may be sound in the store, so damage counts only once it is met again.
    if (cause.is_outage() || matches!(cause, Cause::IndexDamaged(_))) && piece.failures < MOST_FAILURES {
        outcome.done.store_failures += u64::from(cause.is_outage());
        outcome.next.push(Piece { failures: piece.failures + 1, ..piece });
    } else {
        outcome.give_up(&piece, cause);
    }
}
