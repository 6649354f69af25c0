//! Goes through a block and parses as few of its records as the query allows.

use std::sync::atomic::{AtomicU8, Ordering::Relaxed};

use spoor_records::{Block, Parser, Record};

use crate::prefilter::{Prefilter, PrefilterBuffers};
use crate::{
    Aggregate, Computation, ComputationBuffers, Expr, Input, InvalidRegex, Key, LineContext, Matcher, Origin,
    Pipeline, TooMuchComputed,
};

/// A prefilter that lets most of a block through only repeats the parser's work. It rests for this many blocks.
const REST_BLOCKS: u8 = 7;

/// Share it between threads freely.
pub struct Scan {
    matcher: Matcher,
    /// Apart from the matcher, so that its fields are worked out once for the filter and the pipeline.
    computation: Option<Computation>,
    may_match: Resting,
    /// Among many sources, most lack the fields that an aggregate reads.
    may_have_fields: Option<Resting>,
    /// Only a filter looks at decoded text.
    needs_readings: bool,
}

/// Keep one per thread.
#[derive(Default)]
pub struct ScanBuffers {
    parser: Parser,
    computation: ComputationBuffers,
    may_match: PrefilterBuffers,
    may_have_fields: PrefilterBuffers,
}

impl Scan {
    /// With a pipeline, the records found are good only for it: fields that it does not read may seem absent.
    pub fn new(filter: &Expr, pipeline: Option<&Pipeline>) -> Result<Self, InvalidRegex> {
        let may_have_fields = match pipeline {
            Some(Pipeline::Aggregate { aggregate, .. }) => prefilter_for_fields(aggregate),
            _ => None,
        };
        Ok(Self {
            matcher: Matcher::new(&filter.before_steps())?,
            computation: Some(filter.steps())
                .filter(|it| !it.is_empty())
                .map(Computation::new)
                .transpose()?,
            may_match: Resting::new(Prefilter::new(filter)),
            may_have_fields: may_have_fields.map(Resting::new),
            needs_readings: *filter != Expr::TRUE || !pipeline.is_some_and(Pipeline::sums_up),
        })
    }

    /// The fields that it adds to each line.
    pub fn computed_fields(&self) -> &[Input] {
        self.computation.as_ref().map_or(&[], Computation::fields)
    }

    /// Visits the matching records in order, until `visit` fails.
    #[inline]
    pub fn each_match<E: From<TooMuchComputed>>(
        &self,
        block: &Block<'_>,
        origin: Origin<'_>,
        buffers: &mut ScanBuffers,
        mut visit: impl FnMut(&Record<'_>, LineContext<'_>) -> Result<(), E>,
    ) -> Result<(), E> {
        let may_match = self.may_match.marks(block, &mut buffers.may_match);
        let may_have_fields = (self.may_have_fields.as_ref())
            .filter(|_| may_match.is_none_or(|marks| count(marks) > marks.len() / 4) && block.is_all_json())
            .and_then(|prefilter| prefilter.marks(block, &mut buffers.may_have_fields));
        for index in (0..block.record_count()).filter(|&index| may_match.is_none_or(|marks| marks[index])) {
            let mut record = buffers.parser.parse(block, block.record(index));
            if !self.needs_readings {
                record.leave_undecoded();
            }
            if self.matcher.matches_from(&record, origin) {
                let context = match &self.computation {
                    Some(computation) => computation.run(&record, origin, &mut buffers.computation)?,
                    None => Some(origin.into()),
                };
                let Some(context) = context else { continue };
                if may_have_fields.is_some_and(|marks| !marks[index]) {
                    record.assume_fields_absent();
                }
                visit(&record, context)?;
            }
        }
        Ok(())
    }
}

/// None if records must be parsed anyway, for their time, or need not be at all.
fn prefilter_for_fields(aggregate: &Aggregate) -> Option<Prefilter> {
    let keys = aggregate.by.iter().map(|key| if let Key::Value(input) = key { input } else { &Input::Time });
    let mut paths = Vec::new();
    for input in keys.chain(aggregate.measures.iter().filter_map(|measure| measure.function.input())) {
        match input {
            Input::Field(path) if !paths.contains(&path) => paths.push(path),
            Input::Time => return None,
            _ => {}
        }
    }
    Prefilter::for_json_keys(&paths)
}

fn count(marks: &[bool]) -> usize {
    marks.iter().filter(|marked| **marked).count()
}

struct Resting {
    prefilter: Prefilter,
    /// Threads may race on it, which only moves the end of a rest.
    blocks_left: AtomicU8,
}

impl Resting {
    fn new(prefilter: Prefilter) -> Self {
        Self { prefilter, blocks_left: AtomicU8::new(0) }
    }

    /// None while it rests.
    fn marks<'a>(&self, block: &Block<'_>, buffers: &'a mut PrefilterBuffers) -> Option<&'a [bool]> {
        if let Some(left) = self.blocks_left.load(Relaxed).checked_sub(1) {
            self.blocks_left.store(left, Relaxed);
            return None;
        }
        let marks = self.prefilter.marks(block, buffers);
        // A few records tell nothing about the next block.
        if count(marks) > (marks.len() * 3 / 4).max(16) {
            self.blocks_left.store(REST_BLOCKS, Relaxed);
        }
        Some(marks)
    }
}
