//! The threads that index one batch: one reads its files in turn, and idle ones help with the blocks.
//!
//! Inflating is several times faster than indexing, so one reader keeps a few helpers busy. That is what
//! spreads a single large file, or the last batch of a backfill, over the machine.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::ControlFlow;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use parking_lot::{Condvar, Mutex, MutexGuard};
use serde::{Deserialize, Serialize};
use spoor_alerts::{Batch, BatchWriter};
use spoor_catalog::Mark;
use spoor_lists::Watcher;
use spoor_model::{Environment, LogSource, ObjectId, Seq, SourceId, TimeRange, Timestamp, VersionId};
use spoor_records::{Block, FileSummary, Following, OwnedBlock, ReadOptions, follow_excerpt};
use spoor_rules::RuleSet;
use spoor_segment::{BuiltSegment, build_segment};
use spoor_store::ReadError;
use tokio::sync::mpsc;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::as_indexed;
use super::findings::Findings;
use super::pass::Pass;
use super::watching::IndexedBlock;
use crate::pipeline::admit::Item;
use crate::pipeline::fetch::input::FileInput;
use crate::pipeline::identity::{Opening, Sample};
use crate::pipeline::pending_blocks::PendingBlocks;
use crate::pipeline::text::marks::{HEAD_BYTES, Marker};
use crate::pipeline::threads::pool::Pool;
use crate::pipeline::threads::stall_detector::StallDetector;
use crate::protocol::THREADS_PER_FILE_MAX;

const HELPERS_MAX: usize = THREADS_PER_FILE_MAX - 1;
const WAITING_BYTES_MAX: usize = 6 << 20;
/// A helper's tables cost more than it saves on less than this.
const BYTES_BEFORE_HELP: u64 = 4 << 20;
/// Or a folder of large archives would be fetched whole, only to be refused.
const MOST_BYTES_READ_IN_VAIN: u64 = 64 << 20;
/// Each takes about twice the size at which segments are cut.
const BUILDS_AT_ONCE: usize = 2;

/// Which blocks of each file to index.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Stripe {
    pub nth: u64,
    pub of: u64,
}

impl Stripe {
    pub const WHOLE: Self = Self { nth: 0, of: 1 };
}

pub(crate) enum Product {
    Segment(BuiltSegment),
    Alerts(Batch),
}

#[derive(Clone, Debug)]
pub(crate) enum Fault {
    Store(ReadError),
    /// The file is damaged, refused, or made the code panic.
    Content(String),
}

impl From<spoor_records::ReadError> for Fault {
    fn from(error: spoor_records::ReadError) -> Self {
        match error {
            // Such as a full temporary folder, which another attempt or node may not have.
            spoor_records::ReadError::Io(error) => Self::Store(ReadError::Unavailable(error.to_string())),
            error => Self::Content(error.to_string()),
        }
    }
}

pub(crate) struct FileResult {
    pub read: Result<FileSummary, Fault>,
    pub time: TimeRange,
    pub findings: Findings,
    pub mark: Mark,
    pub head: Mark,
    pub opening: Option<Opening>,
    pub first_row: Option<Sample>,
    /// Likewise, if it is no Parquet.
    pub first_line: Option<Sample>,
    pub digest: Option<u64>,
    /// Of their sizes, and of which have copies.
    pub blocks_hash: u64,
    pub version_id: Option<VersionId>,
    /// Some block has no copy.
    pub in_place: bool,
    /// Its first block has none. Otherwise its blocks go to segments of copies. The ledger looks for all of a file's
    /// blocks in segments of one kind, and some are built before the last block is read, so the first decides.
    pub starts_in_place: bool,
}

#[derive(Default)]
pub(crate) struct ReadResults {
    pub files: Vec<FileResult>,
    /// The products hold part of a file that then failed, so none of them may be published.
    pub spoiled: bool,
    pub recognised: BTreeMap<SourceId, BTreeSet<LogSource>>,
}

pub(crate) struct Plan {
    pub items: Vec<Arc<Item>>,
    pub rules: RuleSet,
    pub watcher: Arc<Watcher>,
    pub stripe: Stripe,
    pub options: ReadOptions,
    pub segment_memory_bytes: usize,
    /// The cluster's.
    pub format: u16,
    pub environment: Environment,
    /// The catalog's position now. A long job's later objects must not fall behind the upload fence.
    pub born: Box<dyn Fn() -> Seq + Send + Sync>,
    /// Closing it stops the crew.
    pub products: mpsc::Sender<Product>,
    pub pool: Arc<Pool>,
    pub stall_detector: StallDetector,
}

#[derive(Default)]
struct State {
    /// Each with its file's position in the plan, and its own in the file's text.
    blocks: VecDeque<((usize, u64), OwnedBlock)>,
    read_all: bool,
    helpers: usize,
    pending_blocks: PendingBlocks,
    builds: usize,
    results: ReadResults,
}

struct Crew {
    plan: Plan,
    started: Timestamp,
    state: Mutex<State>,
    changed: Condvar,
}

/// Runs on a pool thread, with one input for each item.
pub(crate) fn index(plan: Plan, inputs: Vec<FileInput>) -> ReadResults {
    let unread = |_| FileResult {
        read: Ok(FileSummary::default()),
        time: TimeRange::EMPTY,
        digest: None,
        blocks_hash: 0,
        version_id: None,
        in_place: false,
        starts_in_place: false,
        findings: Findings::default(),
        mark: Mark::default(),
        head: Mark::default(),
        opening: None,
        first_row: None,
        first_line: None,
    };
    let results = ReadResults { files: plan.items.iter().map(unread).collect(), ..ReadResults::default() };
    let crew = Arc::new(Crew {
        started: plan.environment.now(),
        plan,
        state: Mutex::new(State { results, ..State::default() }),
        changed: Condvar::new(),
    });
    let _dismiss_helpers = Finally(|| crew.update(|state| state.read_all = true));
    let (mut pass, mut bytes_read) = (crew.new_pass(), 0);
    for (at, input) in inputs.into_iter().enumerate() {
        if !crew.plan.products.is_closed() {
            crew.read(at, input, &mut pass, &mut bytes_read);
        }
    }
    crew.update(|state| state.read_all = true);
    crew.take_blocks(pass, || false);
    let mut state = crew.state.lock();
    crew.changed.wait_while(&mut state, |state| state.helpers > 0);
    crew.build(state);
    let mut results = std::mem::take(&mut crew.state.lock().results);
    results.spoiled |= crew.plan.products.is_closed();
    results
}

struct Finally<F: Fn()>(F);

impl<F: Fn()> Drop for Finally<F> {
    fn drop(&mut self) {
        self.0();
    }
}

/// Turns a panic into a fault of the file.
fn contain<T>(work: impl FnOnce() -> T) -> Result<T, Fault> {
    catch_unwind(AssertUnwindSafe(work)).map_err(|panic| {
        let message =
            panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
        Fault::Content(format!("it crashes the indexer: {}", message.unwrap_or("panic")))
    })
}

/// A local file that has grown while it was read may only look damaged, or may have been emptied and filled anew.
fn as_of_its_version(
    read: Result<FileSummary, Fault>,
    item: &Item,
    text: &Marker,
    has_grown: bool,
) -> Result<FileSummary, Fault> {
    let changed = Fault::Store(ReadError::Changed);
    let has_grown = has_grown && item.text_of_file != Some(text.mark_before_fill());
    let mut summary = read.map_err(|fault| if has_grown { changed.clone() } else { fault })?;
    let is_judged_otherwise =
        item.past.marks.iter().any(|&mark| {
            !text.has_passed(mark) && (text.mark().bytes >= mark.bytes || !summary.is_unfinished)
        });
    if (is_judged_otherwise && !item.is_redone) || (has_grown && (item.historical || !item.is_open)) {
        return Err(changed);
    }
    summary.is_unfinished |= summary.unreadable.take_if(|_| has_grown).is_some();
    Ok(summary)
}

/// The old copy is deleted once it is replaced, so a worse reading could never be undone.
fn unless_it_holds_less(
    summary: FileSummary,
    item: &Item,
    records: u64,
    (text, preamble_lines): (&Marker, usize),
) -> Result<FileSummary, Fault> {
    // Of what lies before a copy's first record, only a row of names is sure to come back as it was.
    let can_be_undone = item.text_of_file == Some(text.mark_before_fill()) && preamble_lines <= 1;
    match (item.fewest_records, &summary.unreadable) {
        (Some(_), Some(cause)) => Err(Fault::Content(cause.clone())),
        (Some(1..), None) if summary.records == 0 => {
            Err(Fault::Content("its copy would be read as no records".into()))
        }
        (Some(fewest), None) if records < fewest && !can_be_undone => {
            Err(Fault::Content(format!("its copy of {fewest} records would be read as {records}")))
        }
        _ => Ok(summary),
    }
}

impl Crew {
    fn new_pass(self: &Arc<Self>) -> Pass {
        let crew = self.clone();
        let outlet = move |alerts: &mut BatchWriter| {
            crew.send_alerts(alerts);
            // One line may fill any number of batches.
            crew.plan.stall_detector.progress();
        };
        Pass::new(
            self.plan.rules.clone(),
            BatchWriter::in_format(self.plan.format).with_outlet(Arc::new(outlet)),
        )
    }

    fn update(&self, change: impl FnOnce(&mut State)) {
        change(&mut self.state.lock());
        self.changed.notify_all();
    }

    fn read(self: &Arc<Self>, at: usize, mut input: FileInput, pass: &mut Pass, bytes_read: &mut u64) {
        let (item, mut blocks, mut records, mut in_place) = (&self.plan.items[at], 0, 0, false);
        let stops = item.past.marks.iter().map(|mark| mark.bytes).chain([HEAD_BYTES]);
        let (mut text, offset) = (Marker::stopping_at(stops), Cell::new(0));
        let (is_in_preamble, mut preamble_lines) = (Cell::new(true), 0);
        let (mut blocks_hash, Stripe { nth, of }) = (0, self.plan.stripe);
        let mut sink = |block: &Block<'_>| {
            let (is_ours, is_our_first) = (blocks % of == nth, blocks == nth);
            let shape = [block.bytes().len(), block.record_count(), block.is_copied().into()];
            blocks_hash = xxh3_64_with_seed(shape.map(usize::to_le_bytes).as_flattened(), blocks_hash);
            is_in_preamble.set(false);
            blocks += 1;
            // An earlier release counted each piece.
            let pieces = if item.fewest_records.is_some() { block.pieces() } else { Vec::new() };
            let joined = pieces.chunk_by(|a, b| a.0 == b.0).map(|it| it.len() - 1).sum::<usize>();
            records += (block.record_count() + joined) as u64;
            in_place |= !block.is_copied();
            if blocks == 1 {
                let (opening, first) = (Opening::of(block), Sample::of_first(block));
                let is_of_rows = spoor_records::is_of_rows(&block.info(TimeRange::EMPTY));
                let file = &mut self.state.lock().results.files[at];
                (file.starts_in_place, file.opening) = (in_place, opening);
                *(if is_of_rows { &mut file.first_row } else { &mut file.first_line }) = first;
            }
            *bytes_read += block.bytes().len() as u64;
            // The reader learns of ambiguous dates only from blocks that it indexes itself.
            let is_alone = is_our_first || *bytes_read < BYTES_BEFORE_HELP;
            if is_ours && (is_alone || !self.pass_on((at, offset.get()), block)) {
                self.index_block((at, offset.get()), block, pass);
            }
            let wasted = self.plan.products.is_closed() || self.state.lock().results.files[at].read.is_err();
            if wasted { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        };
        let on_text = &mut |bytes: &[u8]| {
            text.add(bytes);
            if is_in_preamble.get() {
                preamble_lines +=
                    bytes.split(|byte| b"\n\r\0".contains(byte)).filter(|it| !it.is_empty()).count();
            }
            offset.update(|offset| offset + bytes.len() as u64);
        };
        let mut file = item.file.clone();
        if let Some(id) = input.version_id() {
            Arc::make_mut(&mut file).version.id = Some(id);
        }
        let mut asides = input.asides.take();
        let earlier_asides = asides.as_deref_mut().map(|it| it as &mut dyn std::io::Read);
        let first_time = &|number, place| item.past.first_time(number, place);
        let first_time = (!item.past.earlier_times.is_empty()).then_some(first_time as _);
        let (settings, following) =
            (&item.settings(), Following { is_open: item.is_open, on_text, earlier_asides, first_time });
        let read = contain(|| {
            let mut stored = std::io::Read::take(&mut input, item.readable_bytes.unwrap_or(u64::MAX));
            if item.is_read_as_indexed() {
                return as_indexed::read(stored, item, &file, &mut sink);
            }
            follow_excerpt(
                &mut stored,
                item.numbering.clone(),
                file.clone(),
                settings,
                item.options(self.plan.options),
                following,
                &mut sink,
            )
        });
        let is_refused = matches!(read, Ok(Err(_))) && item.file.version.size <= MOST_BYTES_READ_IN_VAIN;
        if is_refused || matches!(read, Ok(Ok(FileSummary { unreadable: Some(_), .. }))) {
            // For its digest, so that the same bytes delivered again stay dismissed.
            input.skip_the_rest();
        }
        let read = read.and_then(|read| read.map_err(Fault::from));
        let read = match input.take_error().or_else(|| asides?.take_error()) {
            Some(error) => Err(Fault::Store(error)),
            None => as_of_its_version(read, item, &text, input.has_grown()),
        };
        let read =
            read.and_then(|summary| unless_it_holds_less(summary, item, records, (&text, preamble_lines)));
        let results = &mut self.state.lock().results;
        results.spoiled |= read.is_err() && blocks > 0;
        (results.files[at].digest, results.files[at].in_place) = (input.digest(), in_place);
        (results.files[at].mark, results.files[at].head) = (text.mark_before_fill(), text.head());
        (results.files[at].version_id, results.files[at].blocks_hash) =
            (file.version.id.clone(), blocks_hash);
        if results.files[at].read.is_ok() {
            results.files[at].read = read;
        }
    }

    /// False if the reader has to index the block itself.
    fn pass_on(self: &Arc<Self>, at: (usize, u64), block: &Block<'_>) -> bool {
        let mut state = self.state.lock();
        if state.helpers < HELPERS_MAX && (state.helpers == 0 || !state.blocks.is_empty()) {
            let crew = self.clone();
            state.helpers += usize::from(self.plan.pool.run_if_idle(move || crew.help()));
        }
        let waiting: usize = state.blocks.iter().map(|(_, block)| block.as_block().bytes().len()).sum();
        if state.helpers == 0 || waiting >= WAITING_BYTES_MAX {
            return false;
        }
        drop(state);
        let block = block.to_owned();
        self.update(|state| state.blocks.push_back((at, block)));
        true
    }

    fn help(self: &Arc<Self>) {
        let _leave = Finally(|| {
            self.update(|state| {
                state.helpers -= 1;
                state.results.spoiled |= std::thread::panicking();
            });
        });
        self.take_blocks(self.new_pass(), || self.plan.pool.has_waiting_work());
    }

    /// Indexes waiting blocks until there are no more, and hands in the pass.
    fn take_blocks(self: &Arc<Self>, mut pass: Pass, needed_elsewhere: impl Fn() -> bool) {
        while !needed_elsewhere() {
            let mut state = self.state.lock();
            self.changed.wait_while(&mut state, |state| state.blocks.is_empty() && !state.read_all);
            let Some((at, block)) = state.blocks.pop_front() else { break };
            drop(state);
            self.index_block(at, &block.as_block(), &mut pass);
        }
        self.send_alerts(&mut pass.alerts);
        let recognised = &mut self.state.lock().results.recognised;
        for (source, detector) in &pass.detectors {
            recognised.entry(*source).or_default().extend(detector.recognised());
        }
    }

    fn index_block(self: &Arc<Self>, (at, offset): (usize, u64), block: &Block<'_>, pass: &mut Pass) {
        let Plan { items, rules, watcher, pool, stall_detector, .. } = &self.plan;
        let indexed = contain(|| {
            let computing = pool.indexers.enter();
            let is_alive = || {
                stall_detector.progress();
                computing.give_way();
            };
            let (rows, mut findings) = pass.index(&items[at], block, offset, &is_alive);
            let indexed = IndexedBlock { item: &items[at], block, offset, rows: &rows };
            let judged =
                pass.watching.judge((watcher, rules), indexed, (&mut findings, &mut pass.alerts), &is_alive);
            judged.map_err(|error| Fault::Store(ReadError::Unavailable(error.to_string())))?;
            Ok((rows, findings))
        })
        .flatten();
        let mut state = self.state.lock();
        let file = &mut state.results.files[at];
        match indexed {
            Ok((rows, findings)) => {
                file.time = rows.iter().map(|row| row.time).fold(file.time, TimeRange::hull);
                file.findings.add(findings);
                let (item, is_copy) = (&self.plan.items[at], !file.starts_in_place);
                rows.into_iter()
                    .for_each(|row| state.pending_blocks.add(row, &item.source, is_copy, self.started));
            }
            Err(fault) => {
                file.read = Err(fault);
                state.results.spoiled = true;
                *pass = self.new_pass();
            }
        }
        let full = |state: &State| state.pending_blocks.memory_bytes() >= self.plan.segment_memory_bytes;
        self.changed.wait_while(&mut state, |state| full(state) && state.builds == BUILDS_AT_ONCE);
        if full(&state) {
            self.build(state);
        }
    }

    /// Makes segments of the pending blocks.
    fn build(&self, mut state: MutexGuard<'_, State>) {
        let (pending_blocks, spoiled) = (std::mem::take(&mut state.pending_blocks), state.results.spoiled);
        state.builds += 1;
        drop(state);
        let _done = Finally(|| self.update(|state| state.builds -= 1));
        for (blocks, level) in pending_blocks.into_segments().filter(|_| !spoiled) {
            let computing = self.plan.pool.indexers.enter();
            computing.give_way();
            let built = build_segment(blocks, &self.plan.environment, (self.plan.born)());
            drop(computing);
            if let Some(mut segment) = built {
                segment.meta.level = level;
                self.send(Product::Segment(segment));
            }
        }
    }

    fn send_alerts(&self, alerts: &mut BatchWriter) {
        let batch = alerts.finish(ObjectId::new(&self.plan.environment, (self.plan.born)()));
        if let Some(batch) = batch.filter(|_| !self.state.lock().results.spoiled) {
            self.send(Product::Alerts(batch));
        }
    }

    fn send(&self, product: Product) {
        let _ = self.plan.pool.scheduler.wait(self.plan.products.send(product));
    }
}
