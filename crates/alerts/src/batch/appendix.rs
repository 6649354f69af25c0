//! What the catalog keeps of a batch after its summary, since that outlasts the batch's object and that object's date.
//! Releases of format 4 wrote none, so their batches are given one later.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use spoor_catalog::{RecordedBatch, SIXTH};
use spoor_model::{AlertId, ObjectId, Timestamp};
use xxhash_rust::xxh3::xxh3_64;

use super::trace::{Traces, read_frame, write_frames};
use super::{Batch, Section, SummaryEntry, Topics};
use crate::error::Result;
use crate::stored::{Backend, Trailing, compute, decode, encode, pack, unpack};

/// A storm's remains would hold up every commit behind them, so they get an object.
const MATCHES_IN_CATALOG_MAX: u64 = 1_024;

type BySection<T> = Vec<Option<T>>;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Appendix {
    /// By the store's clock.
    pub written_at: Option<Timestamp>,
    /// By section.
    remains: Vec<Option<Kept>>,
    /// Likewise, from format 6 on.
    #[serde(skip_serializing_if = "Trailing::is_default")]
    pub(super) topics: Trailing<Vec<Option<Topics>>>,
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

impl Appendix {
    pub fn of(batch: &RecordedBatch) -> Result<Self> {
        if batch.is_expired() {
            return Ok(Self::default());
        }
        let (_, Trailing(appendix)): (Vec<SummaryEntry>, _) = decode(&batch.meta.summary)?;
        Ok(appendix)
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
        let mut frames = self.bytes.clone();
        let of = |listed: SummaryEntry| {
            let frame = frames.split_to(listed.bytes as usize);
            let section: Option<Section> = listed.label.alerts.then(|| unpack(&frame)).transpose()?;
            let topics = section.as_ref().map(Topics::of);
            let remains = section.map(|section| {
                let (ids, mut traces) = (section.entries.iter().map(|it| it.id).collect(), Traces::default());
                traces.add(section);
                store(&Remains { ids, traces })
            });
            Ok((remains, topics))
        };
        decode::<Vec<SummaryEntry>>(&self.meta.summary)?.into_iter().map(of).collect()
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
        let (remains, mut topics) = if self.meta.alerts <= MATCHES_IN_CATALOG_MAX {
            let (remains, topics) = self.remains(encode)?;
            (remains.into_iter().map(|it| it.map(Kept::Here)).collect(), topics)
        } else {
            let batch = self.clone();
            let (frames, topics) = compute(move || batch.remains(pack)).await??;
            let bytes = Vec::from_iter(frames.iter().flatten().flatten().copied());
            // Nothing deletes it, so a job that is done again must not leave another.
            let (object, mut end) = (ObjectId { born: 0, random: xxh3_64(&bytes) }, 0);
            write_frames(backend, object, bytes).await?;
            let mut place = |frame: Vec<u8>| {
                end += frame.len() as u64;
                Kept::AmongTraces(object, end - frame.len() as u64..end)
            };
            (frames.into_iter().map(|it| it.map(&mut place)).collect(), topics)
        };
        let snapshot = backend.catalog.latest();
        topics.iter_mut().flatten().for_each(|it| it.add_other_names(&snapshot));
        let has_topics = has_topics && self.meta.alerts > 0;
        let appendix =
            Appendix { written_at, remains, topics: Trailing(if has_topics { topics } else { Vec::new() }) };
        self.meta.summary =
            postcard::to_extend(&appendix, self.meta.summary).expect("plain data always encodes");
        Ok(self)
    }
}
