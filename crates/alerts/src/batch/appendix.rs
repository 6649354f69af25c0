//! What the catalog keeps of a batch after its summary, since that outlasts the batch's object and that object's date.
//! Releases of format 4 wrote none, so their batches are given one later.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use spoor_catalog::{RecordedBatch, SIXTH};
use spoor_model::{AlertId, ObjectId, Timestamp};
use xxhash_rust::xxh3::xxh3_64;

use super::layout::unpacked_bytes;
use super::trace::{Traces, read_frame, write_frames};
use super::{Batch, FrameReader, Pages, SummaryEntry, Topics, decode_summary};
use crate::error::Result;
use crate::stored::{Backend, Trailing, compute, decode, encode, pack};

/// A storm's remains would hold up every commit behind them, so they get an object.
const MATCHES_IN_CATALOG_MAX: u64 = 1_024;
/// A batch with no more text is gone through on the thread that serves requests.
const IN_PLACE_BYTES: usize = 256 << 10;

type BySection<T> = Vec<Option<T>>;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Appendix {
    /// By the store's clock.
    pub written_at: Option<Timestamp>,
    /// By section.
    remains: Vec<Option<Kept>>,
    /// Likewise, from format 6 on.
    pub(super) topics: Trailing<Vec<Option<Topics>>>,
    /// From format 7 on.
    #[serde(skip_serializing_if = "Trailing::is_default")]
    pub(super) pages: Trailing<Pages>,
}

#[derive(Serialize, Deserialize)]
enum Kept {
    Here(Vec<u8>),
    AmongTraces(ObjectId, Range<u64>),
}

/// What is known of a section once it is lost.
#[derive(Serialize, Deserialize)]
pub(crate) struct Remains {
    pub ids: Vec<AlertId>,
    pub(super) traces: Traces,
}

impl Remains {
    /// The names of the source and the file of each match.
    pub fn files(&self) -> impl Iterator<Item = (&String, &String)> {
        self.traces.0.keys().map(|(source, file, _)| (source, file))
    }
}

impl Appendix {
    pub fn of(batch: &RecordedBatch) -> Result<Self> {
        if batch.is_expired() {
            return Ok(Self::default());
        }
        decode_summary(&batch.meta.summary).map(|(_, appendix)| appendix)
    }

    pub(super) fn with(self, pages: Pages) -> Self {
        Self { pages: Trailing(pages), ..self }
    }

    /// None if it raised no alerts, or they are lost too.
    pub async fn remains(&self, backend: &Backend, section: u32) -> Result<Option<Remains>> {
        match self.remains.get(section as usize).and_then(Option::as_ref) {
            None => Ok(None),
            Some(Kept::Here(bytes)) => decode(bytes).map(Some),
            Some(Kept::AmongTraces(object, range)) => read_frame(backend, *object, range.clone()).await,
        }
    }
}

impl Batch {
    /// By section. Matches that are only counted are too many to have any.
    fn remains(&self, store: fn(&Remains) -> Vec<u8>) -> Result<(BySection<Vec<u8>>, BySection<Topics>)> {
        let (summary, Appendix { pages, .. }) = decode_summary(&self.meta.summary)?;
        let (mut frames, mut end) = (FrameReader::new(&self.bytes, 0), pages.0.bytes);
        let of = |listed: SummaryEntry| {
            end += listed.bytes;
            let frame = frames.frame(&(end - listed.bytes..end));
            let section = listed.label.alerts.then(|| frames.section(frame)).transpose()?;
            let topics = section.as_ref().map(Topics::of);
            let remains = section.map(|section| {
                let (ids, mut traces) = (section.entries.iter().map(|it| it.id).collect(), Traces::default());
                traces.add(section);
                store(&Remains { ids, traces })
            });
            Ok((remains, topics))
        };
        summary.into_iter().map(of).collect()
    }

    /// Call it last.
    pub(crate) async fn with_appendix(self, backend: &Backend) -> Result<Self> {
        self.with_appendix_of(backend, (backend.store_clock)(), backend.catalog.format() >= SIXTH).await
    }

    /// A recorded batch must gain no topics, since destinations have counted their backlogs without.
    pub(super) async fn with_appendix_of(
        mut self,
        backend: &Backend,
        written_at: Option<Timestamp>,
        has_topics: bool,
    ) -> Result<Self> {
        let (is_in_catalog, batch) = (self.meta.alerts <= MATCHES_IN_CATALOG_MAX, self.clone());
        let (summary, Appendix { pages, .. }) = decode_summary(&self.meta.summary)?;
        let is_quick = is_in_catalog && pages.is_default() && unpacked_bytes(&self.bytes) <= IN_PLACE_BYTES;
        let find = move || batch.remains(if is_in_catalog { encode } else { pack });
        let (frames, mut topics) = if is_quick { find() } else { compute(find).await? }?;
        let remains = if is_in_catalog {
            frames.into_iter().map(|it| it.map(Kept::Here)).collect()
        } else {
            let bytes = Vec::from_iter(frames.iter().flatten().flatten().copied());
            // Nothing deletes it, so a job that is done again must not leave another.
            let (object, mut end) = (ObjectId { born: 0, random: xxh3_64(&bytes) }, 0);
            write_frames(backend, object, bytes).await?;
            let mut place = |frame: Vec<u8>| {
                end += frame.len() as u64;
                Kept::AmongTraces(object, end - frame.len() as u64..end)
            };
            frames.into_iter().map(|it| it.map(&mut place)).collect()
        };
        let snapshot = backend.catalog.latest();
        topics.iter_mut().flatten().for_each(|it| it.add_other_names(&snapshot));
        let has_topics = has_topics && self.meta.alerts > 0;
        let topics = Trailing(if has_topics { topics } else { Vec::new() });
        self.meta.summary = encode(&(summary, Appendix { written_at, remains, topics, pages }));
        Ok(self)
    }
}
