//! What workers need to know of a query.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use spoor_model::{BlockInfo, FileId, FileRef, SourceId, TimeRange};
use spoor_query::text::Address;
use spoor_query::{Expr, Indicator, Input, Leaf, Origin, Partial, Pipeline, Test};

use crate::origins::Origins;
use crate::position::Position;

#[derive(Serialize, Deserialize)]
pub struct Job {
    pub index_url: String,
    /// Several only in a backtest, where a rule may read differently for each source.
    pub filters: Vec<Expr>,
    /// Blocks of any other source are not part of the answer.
    pub sources: Arc<BTreeMap<SourceId, JobSource>>,
    /// Nor are those of other files.
    pub files: Origins,
    pub goal: Goal,
    /// Outcomes say what their requests were for. Only under format 6, and it travels last.
    #[serde(skip)]
    pub tells_purposes: bool,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct JobSource {
    pub name: Arc<str>,
    pub url: String,
    pub access: spoor_model::Access,
    /// The query's range, less what retention has given up.
    pub time: TimeRange,
    /// A part of that, in which retention has spared only the lines whose times were guessed.
    pub only_guesses: Option<TimeRange>,
    /// Key prefixes and times whose lines another of the job's sources gives.
    pub ceded: Vec<(String, TimeRange)>,
    /// Which of the job's filters applies.
    pub filter: usize,
    /// The part of the query's range before the retention's bound, where `time` starts. It travels after the job, where format 4
    /// does not look.
    #[serde(skip)]
    pub expired: Option<TimeRange>,
}

impl JobSource {
    /// A block may hold part of the answer only if it overlaps this. One with a line that expires with its file lies across the bound.
    pub fn reach(&self) -> TimeRange {
        match self.expired {
            Some(_) if self.time.is_empty() => TimeRange::at(self.time.from),
            _ => self.time,
        }
    }

    /// Whether a line of this time belongs to the answer if it expires only with its file.
    pub fn spares(&self, file: &FileRef, time: TimeRange) -> bool {
        self.expired.is_some_and(|it| it.covers(time))
            && file.version.modified >= self.time.from
            && !self.has_ceded(&file.key, time)
    }

    fn has_ceded(&self, key: &str, time: TimeRange) -> bool {
        self.ceded.iter().any(|(prefix, ceded)| ceded.overlaps(time) && key.starts_with(prefix))
    }

    /// Whether all that a file has of this time belongs to the answer.
    pub fn gives(&self, key: &str, time: TimeRange) -> bool {
        self.gives_guesses(key, time) && self.only_guesses.is_none_or(|it| !it.overlaps(time))
    }

    /// Likewise, of the lines whose times were guessed.
    pub fn gives_guesses(&self, key: &str, time: TimeRange) -> bool {
        self.time.covers(time) && !self.has_ceded(key, time)
    }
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

impl Job {
    pub fn encode(&self) -> Vec<u8> {
        let expired = Vec::from_iter(self.sources.values().map(|source| source.expired));
        let mut bytes = postcard::to_stdvec(&(self, expired)).expect("a job always encodes");
        bytes.extend(self.tells_purposes.then_some(1));
        bytes
    }

    pub fn decode(bytes: &[u8]) -> postcard::Result<Self> {
        let (mut job, rest): (Self, _) = postcard::take_from_bytes(bytes)?;
        let (expired, rest): (Vec<_>, _) =
            if rest.is_empty() { Default::default() } else { postcard::take_from_bytes(rest)? };
        job.tells_purposes = !rest.is_empty();
        Arc::make_mut(&mut job.sources)
            .values_mut()
            .zip(expired)
            .for_each(|(source, time)| source.expired = time);
        Ok(job)
    }

    /// Whether addresses may be. The index counts by source and time, and knows no keys.
    pub fn is_counted_by_index(&self) -> bool {
        self.files.are_all()
            && self.sources.values().all(|source| source.ceded.is_empty() && source.only_guesses.is_none())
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
                && spoor_records::is_of_earlier_reading(block);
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
