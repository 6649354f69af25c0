//! What workers need to know of a query.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use spoor_model::{BlockInfo, FileId, SourceId, TimeRange};
use spoor_query::text::Address;
use spoor_query::{Expr, Indicator, Input, Leaf, Origin, Partial, Pipeline, Test};

pub use crate::job_sources::JobSource;
use crate::job_sources::{AskedRange, JobSources, SourceList};
use crate::large_jobs::{self, JobDigest, LargeJob};
use crate::origins::Origins;
use crate::position::Position;

#[derive(Serialize, Deserialize)]
pub struct Job {
    pub index_url: String,
    /// Several only in a backtest, where a rule may read differently for each source.
    pub filters: Vec<Expr>,
    /// Blocks of any other source are not part of the answer.
    pub sources: JobSources,
    /// Nor are those of other files.
    pub files: Origins,
    pub goal: Goal,
    /// Outcomes say what their requests were for. Only under format 6.
    #[serde(skip)]
    pub tells_purposes: bool,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Goal {
    Lines(LineGoal),
    Aggregate {
        pipeline: Pipeline,
        /// The query only counts this address, which the index can do.
        counted_address: Option<Address>,
    },
    Sweep(Vec<Indicator>),
    /// Only in format 5.
    Misreadings(Asked),
}

/// A query whose answer is to be compared under two readings. The job's own filters and times are wider.
#[derive(Clone, Serialize, Deserialize)]
pub struct Asked {
    pub filters: Vec<Expr>,
    /// Which filter applies, and in what range.
    pub sources: BTreeMap<SourceId, (usize, TimeRange)>,
    /// The answer has values of the lines that match.
    pub reads_fields: bool,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct LineGoal {
    pub fields: Fields,
    pub limit: Option<u64>,
    /// Only lines less than this, for a cursor.
    pub below: Option<Position>,
    /// Only these records, of this version of a file or of any file.
    pub within: Option<(Option<FileId>, Range<u64>)>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub enum Fields {
    #[default]
    None,
    All,
    /// The answer is rows of just these.
    Only(Vec<Input>),
    /// The same, with nothing lost of values that are not UTF-8.
    Exactly(Vec<Input>),
    /// From format 6 on. The filter has a list of indicators, and each line says [which it holds](crate::lines::HeldIndicators).
    HeldIndicators,
}

const MOST_BYTES_OF_A_USUAL_JOB: usize = 2 << 20;
/// From a sweep's job to its indicators, plans and matcher.
const GROWTH_OF_A_SWEEP: usize = 12;
/// The same for a filter of short values.
const GROWTH_OF_A_FILTER: usize = 24;

impl Goal {
    /// What a worker takes for the encoded job that has this goal, if that is far more than usual.
    pub fn compiled_bytes(&self, job: &[u8]) -> usize {
        let (implied, growth) = match self {
            Self::Sweep(all) => (all.iter().map(Indicator::implied_bytes).sum(), GROWTH_OF_A_SWEEP),
            _ => (0, GROWTH_OF_A_FILTER),
        };
        let bytes = job.len() + implied;
        if bytes > MOST_BYTES_OF_A_USUAL_JOB { growth * bytes } else { 0 }
    }

    pub fn limit(&self) -> Option<u64> {
        if let Self::Lines(goal) = self { goal.limit } else { None }
    }

    /// Whether the answer comes newest first.
    pub fn is_ordered(&self) -> bool {
        matches!(self, Self::Lines(_))
    }
}

/// A job as slices carry it.
pub struct EncodedJob {
    /// Equal only for equal jobs.
    pub bytes: Bytes,
    /// The list of sources, if the bytes only name it.
    pub sources: Option<Bytes>,
    pub large: Option<LargeJob>,
}

impl Job {
    /// Under format 6 the job has no sources in their place, and ends with the name of their list, and perhaps the list.
    pub fn encode(&mut self) -> EncodedJob {
        let apart = self.tells_purposes.then(|| std::mem::take(&mut self.sources));
        let expired = Vec::from_iter(self.sources.iter().map(|(_, source)| source.expired));
        let mut bytes = postcard::to_stdvec(&(&*self, expired)).expect("a job always encodes");
        if let Some(sources) = apart {
            let (digest, list) = sources.list.encoded().clone();
            bytes = postcard::to_extend(&(digest, sources.asked), bytes).expect("a vector takes anything");
            self.sources = sources;
            if large_jobs::leaves_out_sources(&bytes, &list) {
                return EncodedJob {
                    bytes: bytes.into(),
                    sources: Some(list),
                    large: Some(LargeJob::named(digest)),
                };
            }
            bytes.extend_from_slice(&list);
        }
        EncodedJob { large: LargeJob::of(&bytes), bytes: bytes.into(), sources: None }
    }

    /// `known` may have the list of sources decoded already.
    pub fn decode(
        bytes: &[u8],
        list: Option<&Bytes>,
        known: impl FnOnce(&JobDigest) -> Option<Arc<SourceList>>,
    ) -> postcard::Result<Self> {
        let (mut job, rest): (Self, _) = postcard::take_from_bytes(bytes)?;
        let (expired, rest): (Vec<_>, _) =
            if rest.is_empty() { Default::default() } else { postcard::take_from_bytes(rest)? };
        if rest.is_empty() {
            let mut sources = BTreeMap::from(job.sources);
            sources.values_mut().zip(expired).for_each(|(source, time)| source.expired = time);
            job.sources = sources.into();
            return Ok(job);
        }
        let ((digest, asked), rest): ((JobDigest, Option<AskedRange>), _) = postcard::take_from_bytes(rest)?;
        let decode =
            || SourceList::decode(digest, list.cloned().unwrap_or_else(|| Bytes::copy_from_slice(rest)));
        let list = known(&digest).map_or_else(|| decode().map(Arc::new), Ok)?;
        Ok(Self { sources: JobSources::new(list, asked), tells_purposes: true, ..job })
    }

    /// Whether addresses may be. The index counts by source and time, and knows no keys.
    pub fn is_counted_by_index(&self) -> bool {
        self.files.are_all() && self.sources.give_all()
    }

    /// Its pipeline, if the segments' summaries can stand for lines.
    pub fn summed_up(&self) -> Option<&Pipeline> {
        let Goal::Aggregate { pipeline, .. } = &self.goal else { return None };
        fits_summaries(&self.filters, &self.files, pipeline).then_some(pipeline)
    }

    /// False only if no line of the block can be part of the answer.
    pub fn wants(&self, block: &BlockInfo) -> bool {
        let in_range = self.sources.get(&block.file.source).is_some_and(|source| {
            source.reach().overlaps(block.time) && self.files.include(&source.name, &block.file.key)
        });
        if let Goal::Misreadings(asked) = &self.goal {
            // No reading dates a line much later than its file, so a hunt of the last hour leaves last month's alone.
            let of_any_reading = block.time.hull(spoor_catalog::until_landed(&block.file.version));
            return in_range
                && asked.sources.get(&block.file.source).is_some_and(|(_, it)| it.overlaps(of_any_reading))
                && spoor_records::is_read_before(block, spoor_model::Reading::OF_FORMAT_6);
        }
        let Goal::Lines(LineGoal { below, within, .. }) = &self.goal else { return in_range };
        let records = block.first_record..block.first_record + u64::from(block.records);
        let holds_part = |(file, wanted): &(Option<FileId>, Range<u64>)| {
            file.is_none_or(|file| file == block.file.id)
                && wanted.start < records.end
                && records.start < wanted.end
        };
        in_range
            && below.as_ref().is_none_or(|below| Position::below_block(block) < *below)
            && within.as_ref().is_none_or(holds_part)
    }
}

/// Summaries know one field at a time, and no files.
pub fn fits_summaries(filters: &[Expr], files: &Origins, pipeline: &Pipeline) -> bool {
    filters == [Expr::TRUE] && files.are_all() && pipeline.takes_counts()
}

/// Whether the table can take lines of which only the number is known, and that they lie in `time`.
pub fn takes_unread(pipeline: &Pipeline, time: TimeRange) -> bool {
    Partial::new(pipeline)
        .is_some_and(|mut partial| partial.add_unread(1, time, Origin::default()) == Ok(true))
}

/// The address, if the filter asks for just one anywhere in a line. The index counts such lines.
pub fn single_address(filter: &Expr) -> Option<Address> {
    match filter {
        Expr::Leaf(Leaf { field: None, test: Test::Network { network, whole: false } })
            if network.is_single() =>
        {
            Some(network.first())
        }
        _ => None,
    }
}
