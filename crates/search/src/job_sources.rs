//! The sources of a job. There may be thousands, so all jobs over the same ones share a list, whatever their time range.
//! It is encoded once, and decoded once in each process.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use spoor_model::{FileRef, SourceId, TimeRange};

use crate::large_jobs::{JobDigest, digest_of};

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
        reach(self.time, self.expired)
    }

    fn is_choosy(&self) -> bool {
        !self.ceded.is_empty() || self.only_guesses.is_some()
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

    /// The same, of every file.
    pub fn gives_all(&self, time: TimeRange) -> bool {
        self.gives("", time) && !self.ceded.iter().any(|(_, ceded)| ceded.overlaps(time))
    }

    /// As [`Self::gives`], of the lines whose times were guessed.
    pub fn gives_guesses(&self, key: &str, time: TimeRange) -> bool {
        self.time.covers(time) && !self.has_ceded(key, time)
    }
}

fn reach(time: TimeRange, expired: Option<TimeRange>) -> TimeRange {
    if expired.is_some() && time.is_empty() { TimeRange::at(time.from) } else { time }
}

/// What a query asks of each source.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct AskedRange {
    pub time: TimeRange,
    pub is_later_page: bool,
}

impl JobSource {
    /// The `time`, `only_guesses` and `expired` that a range leaves of those for all time.
    fn times_within(&self, asked: AskedRange) -> (TimeRange, Option<TimeRange>, Option<TimeRange>) {
        let within =
            |part: Option<TimeRange>| part.map(|it| it.intersect(asked.time)).filter(|it| !it.is_empty());
        let time = self.time.intersect(asked.time);
        // A range that ends before the bound is a gap as a whole, unless it is only what is left of a longer one.
        (
            time,
            within(self.only_guesses),
            within(self.expired).filter(|_| !time.is_empty() || asked.is_later_page),
        )
    }

    pub fn narrow(&mut self, asked: AskedRange) {
        (self.time, self.only_guesses, self.expired) = self.times_within(asked);
    }
}

#[derive(Default)]
pub struct SourceList {
    ids: Vec<SourceId>,
    sources: Vec<JobSource>,
    /// The places of those that may give only some of their lines of a time.
    choosy: Vec<usize>,
    encoded: OnceLock<(JobDigest, Bytes)>,
}

impl SourceList {
    pub fn new(all: BTreeMap<SourceId, JobSource>) -> Self {
        let (ids, sources): (_, Vec<_>) = all.into_iter().unzip();
        let choosy = (0..sources.len()).filter(|&at| sources[at].is_choosy()).collect();
        Self { ids, sources, choosy, encoded: OnceLock::new() }
    }

    pub fn encoded(&self) -> &(JobDigest, Bytes) {
        self.encoded.get_or_init(|| {
            let all = self.ids.iter().zip(&self.sources).map(|(id, source)| (id, source, source.expired));
            let bytes = postcard::to_stdvec(&Vec::from_iter(all)).expect("sources always encode");
            (digest_of(&bytes), bytes.into())
        })
    }

    pub fn decode(digest: JobDigest, bytes: Bytes) -> postcard::Result<Self> {
        let all: Vec<(SourceId, JobSource, _)> = postcard::from_bytes(&bytes)?;
        let all = all.into_iter().map(|(id, source, expired)| (id, JobSource { expired, ..source }));
        Ok(Self { encoded: (digest, bytes).into(), ..Self::new(all.collect()) })
    }

    /// Whether it has been encoded or decoded as that.
    pub fn is(&self, digest: &JobDigest) -> bool {
        self.encoded.get().is_some_and(|(own, _)| own == digest)
    }
}

/// Format 5 sends them within the job, as a map.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(from = "BTreeMap<SourceId, JobSource>", into = "BTreeMap<SourceId, JobSource>")]
pub struct JobSources {
    pub list: Arc<SourceList>,
    /// None if the list is for this job's range, and not for all time.
    pub asked: Option<AskedRange>,
    /// Each is made when it is first needed, if the range changes it.
    narrowed: OnceLock<Box<[OnceLock<Box<JobSource>>]>>,
}

impl From<BTreeMap<SourceId, JobSource>> for JobSources {
    fn from(all: BTreeMap<SourceId, JobSource>) -> Self {
        Self::new(Arc::new(SourceList::new(all)), None)
    }
}

impl From<JobSources> for BTreeMap<SourceId, JobSource> {
    fn from(sources: JobSources) -> Self {
        sources.iter().map(|(id, source)| (*id, source.clone())).collect()
    }
}

impl JobSources {
    pub fn new(list: Arc<SourceList>, asked: Option<AskedRange>) -> Self {
        Self { list, asked, narrowed: OnceLock::new() }
    }

    fn at(&self, place: usize) -> &JobSource {
        let (list, source) = (&self.list.sources, &self.list.sources[place]);
        let own = (source.time, source.only_guesses, source.expired);
        let Some(asked) = self.asked.filter(|it| source.times_within(*it) != own) else { return source };
        self.narrowed.get_or_init(|| list.iter().map(|_| OnceLock::new()).collect())[place].get_or_init(
            || {
                let mut narrowed = Box::new(source.clone());
                narrowed.narrow(asked);
                narrowed
            },
        )
    }

    pub fn get(&self, id: &SourceId) -> Option<&JobSource> {
        Some(self.at(self.list.ids.binary_search(id).ok()?))
    }

    /// Empty for a source that is not among them.
    pub fn reach(&self, id: SourceId) -> TimeRange {
        let Ok(place) = self.list.ids.binary_search(&id) else { return TimeRange::EMPTY };
        let source = &self.list.sources[place];
        let Some((time, _, expired)) = self.asked.map(|it| source.times_within(it)) else {
            return source.reach();
        };
        reach(time, expired)
    }

    pub fn contains_key(&self, id: &SourceId) -> bool {
        self.list.ids.binary_search(id).is_ok()
    }

    pub fn len(&self) -> usize {
        self.list.ids.len()
    }

    /// Rising.
    pub fn keys(&self) -> std::slice::Iter<'_, SourceId> {
        self.list.ids.iter()
    }

    pub fn iter(&self) -> impl Iterator<Item = (&SourceId, &JobSource)> {
        self.keys().enumerate().map(|(place, id)| (id, self.at(place)))
    }

    /// Whether each gives all its lines of its time.
    pub fn give_all(&self) -> bool {
        !self.list.choosy.iter().any(|&place| self.at(place).is_choosy())
    }
}

impl std::ops::Index<&SourceId> for JobSources {
    type Output = JobSource;

    fn index(&self, id: &SourceId) -> &JobSource {
        self.get(id).expect("it is one of the job's sources")
    }
}
