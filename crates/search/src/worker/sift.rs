//! Finds what a job wants in one block.

use std::cell::RefCell;

use spoor_model::{BlockInfo, SegmentId, TimeRange, Timestamp};
use spoor_query::{
    Expr, Input, LineContext, MEMORY_LIMIT, Origin, Partial, Pipeline, ScanBuffers, SweepBuffers,
    UnreadChunk, Unsettled, project, project_exactly, rehearse,
};
use spoor_records::{Block, BlockReader, Parser, Record, is_asides, may_be_no_log, own_records};

use super::compiled::Compiled;
use crate::job::{Fields, Goal, JobSource, LineGoal};
use crate::lines::{BlockLinesBuilder, HeldIndicators, all_fields};
use crate::outcome::Outcome;
use crate::piece::BlockRead;
use crate::position::version_of;

thread_local! {
    /// Slices that take turns on a thread inflate into one buffer, which so stays in the processor's cache.
    pub static BLOCK_READER: RefCell<BlockReader> = RefCell::default();
}

#[derive(Default)]
pub struct Buffers {
    parser: Parser,
    scan: ScanBuffers,
    sweep: SweepBuffers,
}

/// An error is a reason to refuse the whole query.
pub struct Sifter<'a> {
    compiled: &'a Compiled,
    buffers: &'a mut Buffers,
    output_bytes: usize,
    pub most_table_bytes: usize,
}

impl<'a> Sifter<'a> {
    pub fn new(compiled: &'a Compiled, buffers: &'a mut Buffers) -> Self {
        Self { compiled, buffers, output_bytes: 0, most_table_bytes: MEMORY_LIMIT }
    }

    /// The size of the lines found so far.
    pub fn output_bytes(&self) -> usize {
        self.output_bytes
    }

    /// Adds the block to an aggregate without reading it, if all its lines match and only their number matters.
    pub fn count_unread(&self, info: &BlockInfo, outcome: &mut Outcome) -> Result<bool, String> {
        let job = &self.compiled.job;
        match (&job.goal, job.sources.get(&info.file.source)) {
            (Goal::Aggregate { pipeline, .. }, Some(source))
                if job.filters[source.filter] == Expr::TRUE && source.gives(&info.file.key, info.time) =>
            {
                // `*` passes over asides.
                if is_asides(info) {
                    return Ok(true);
                }
                // A range that ends with the file's time may do so with no line there.
                let of_file = TimeRange::at(info.file.version.modified);
                let is_loose = info.time.to == of_file.to
                    && info.time.from < of_file.from.minus(Timestamp::GUESS_MARGIN);
                let must_read = is_loose && pipeline.inputs().contains(&&Input::Time) || may_be_no_log(info);
                let Some(records) = own_records(info).filter(|_| !must_read) else {
                    return Ok(false);
                };
                let added =
                    self.partial(outcome, pipeline)?.add_unread(records, info.time, origin(source, info));
                added.map_err(|error| error.to_string())
            }
            _ => Ok(false),
        }
    }

    pub fn sift(
        &mut self,
        segment: SegmentId,
        block: &Block<'_>,
        read: &BlockRead,
        outcome: &mut Outcome,
    ) -> Result<(), String> {
        let (job, info) = (&self.compiled.job, &read.block.info);
        let Some(source) = job.sources.get(&info.file.source) else { return Ok(()) };
        if may_be_no_log(info) && !matches!(job.goal, Goal::Misreadings(_)) && block.is_bookkeeping() {
            let stop = |_: &Record<'_>, _: LineContext<'_>| Err(String::new());
            let is_met =
                matches!(job.goal, Goal::Sweep(_)) || self.each_match(block, info, source, stop).is_err();
            outcome.unread.extend(is_met.then(|| super::misreadings::no_log(segment, info)));
        }
        match &job.goal {
            Goal::Lines(goal) => self.lines(segment, block, info, source, goal, outcome),
            Goal::Aggregate { pipeline, .. } => {
                let (partial, origin) = (self.partial(outcome, pipeline)?, origin(source, info));
                let mut unsettled =
                    Vec::from_iter(Unsettled::all_of(&job.filters, pipeline).into_iter().map(|it| (it, 0)));
                self.each_match(block, info, source, |record, context| {
                    unsettled.iter_mut().for_each(|(it, lines)| *lines += u64::from(it.is_in(record)));
                    let added = match read.times_only {
                        true => partial.add_unread(0, TimeRange::at(record.time()), origin).map(drop),
                        false => partial.add(record, context),
                    };
                    added.map_err(|error| error.to_string())
                })?;
                for (number, (_, lines)) in (0..).zip(unsettled).filter(|(_, (_, lines))| *lines > 0) {
                    outcome.see(number, lines, TimeRange::EMPTY, []);
                }
                Ok(())
            }
            Goal::Misreadings(asked) => super::misreadings::compare(
                asked,
                self.compiled.scans()?,
                (&source.name, block),
                &mut self.buffers.scan,
                outcome,
            ),
            Goal::Sweep(_) => {
                self.sweep(block, read, giving(source, info), outcome);
                Ok(())
            }
        }
    }

    /// The chunks of tables that sifting the block would lack. Sifting then meets any error again.
    pub fn rehearse(&mut self, block: &Block<'_>, info: &BlockInfo) -> Vec<UnreadChunk> {
        let Some(source) = self.compiled.job.sources.get(&info.file.source) else { return Vec::new() };
        rehearse(|| _ = self.each_match(block, info, source, |_, _| Ok(())))
    }

    fn partial<'o>(&self, outcome: &'o mut Outcome, pipeline: &Pipeline) -> Result<&'o mut Partial, String> {
        let table =
            outcome.partial.take().or_else(|| Partial::new(pipeline)).ok_or("the pipeline makes no table")?;
        Ok(outcome.partial.insert(table.with_limit(self.most_table_bytes)))
    }

    fn each_match(
        &mut self,
        block: &Block<'_>,
        info: &BlockInfo,
        source: &JobSource,
        mut visit: impl FnMut(&Record<'_>, LineContext<'_>) -> Result<(), String>,
    ) -> Result<(), String> {
        let gives = giving(source, info);
        self.compiled.scans()?[source.filter].each_match(
            block,
            origin(source, info),
            &mut self.buffers.scan,
            |record, context| {
                if gives(record) { visit(record, context) } else { Ok(()) }
            },
        )
    }

    fn lines(
        &mut self,
        segment: SegmentId,
        block: &Block<'_>,
        info: &BlockInfo,
        source: &JobSource,
        goal: &LineGoal,
        outcome: &mut Outcome,
    ) -> Result<(), String> {
        let (mut lines, mut sweep, compiled) =
            (BlockLinesBuilder::default(), SweepBuffers::default(), self.compiled);
        let computed = self.compiled.scans()?[source.filter].computed_fields();
        self.each_match(block, info, source, |record, context| {
            let position = (
                record.time(),
                info.file.source,
                info.file.key.as_str(),
                version_of(&info.file),
                record.number(),
            );
            if goal.below.as_ref().is_none_or(|below| {
                position < (below.time, below.source, &below.file, below.version, below.record)
            }) && goal.within.as_ref().is_none_or(|(_, records)| records.contains(&record.number()))
            {
                let (fields, are_cut) = match &goal.fields {
                    Fields::None if computed.is_empty() => None,
                    Fields::None => Some((project(computed, record, context), false)),
                    Fields::All => {
                        let (mut fields, are_cut) = all_fields(record);
                        fields.extend(project(computed, record, context));
                        Some((fields, are_cut))
                    }
                    Fields::HeldIndicators => {
                        let indicators = compiled.indicator_matcher().find(record, &mut sweep).to_vec();
                        let (file, has_own_time) = (info.file.clone(), record.has_own_time());
                        Some((HeldIndicators { file, indicators, has_own_time }.to_fields(), false))
                    }
                    Fields::Exactly(inputs) => Some((project_exactly(inputs, record, context), false)),
                    Fields::Only(inputs) => Some((project(inputs, record, context), false)),
                }
                .unzip();
                lines.push(record, fields.as_ref(), are_cut == Some(true));
                if matches!(goal.fields, Fields::Only(_)) || !computed.is_empty() {
                    lines.check_chosen_fields()?;
                }
            }
            Ok(())
        })?;
        // One line beyond the limit shows that the limit cut something.
        let most =
            goal.limit.and_then(|limit| usize::try_from(limit).ok()?.checked_add(1)).unwrap_or(usize::MAX);
        if let Some(lines) = lines.finish(segment, info, most) {
            self.output_bytes += lines.bytes();
            outcome.lines.push(lines);
        }
        Ok(())
    }

    fn sweep(
        &mut self,
        block: &Block<'_>,
        read: &BlockRead,
        gives: impl Fn(&Record<'_>) -> bool,
        outcome: &mut Outcome,
    ) {
        let matcher = self.compiled.indicator_matcher();
        let is_wanted = |indicator: &u32| {
            read.addresses.contains(indicator)
                || !read.times_only && self.compiled.counted_address(Some(*indicator)).is_none()
        };
        let lines = u64::from(!read.times_only);
        for raw in block.records() {
            let record = self.buffers.parser.parse(block, raw);
            for &indicator in matcher.find(&record, &mut self.buffers.sweep) {
                if is_wanted(&indicator) && gives(&record) {
                    outcome.see(
                        indicator,
                        lines,
                        TimeRange::at(record.time()),
                        [read.block.info.file.source],
                    );
                }
            }
        }
    }
}

/// Tells whether a record of the block may be part of the answer.
fn giving(source: &JobSource, info: &BlockInfo) -> impl Fn(&Record<'_>) -> bool {
    let gives = move |time| source.gives(&info.file.key, time);
    let gives_all = gives(info.time);
    move |record| {
        let time = || TimeRange::at(record.time());
        gives_all
            || gives(time())
            || source.gives_guesses(&info.file.key, time()) && record.time_is_guessed()
            || source.spares(&info.file, time()) && record.expires_with_its_file()
    }
}

fn origin<'a>(source: &'a JobSource, info: &'a BlockInfo) -> Origin<'a> {
    Origin { source: &source.name, file: &info.file.key }
}
