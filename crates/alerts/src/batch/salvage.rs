//! Finds the traces of a batch that is damaged, and stores those of batches that expire.

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt, stream};
use spoor_catalog::{AlertPosition, Command, Ledger};
use spoor_model::{ObjectId, ObjectKind};

use super::trace::{Traces, unless_damaged, write_frames};
use super::{Appendix, FrameReader, RuleKey, sections_of};
use crate::error::Result;
use crate::stored::{Backend, compute, encode, pack};

/// Batches share an object, since each backup lists them all.
const OBJECT_BYTES: usize = 32 << 20;

/// Of the sections that cannot be read.
#[derive(Default)]
pub(super) struct Salvage {
    pub traces: Traces,
    /// The rules of those that have left none.
    pub untraced: BTreeSet<RuleKey>,
    pub position: AlertPosition,
}

impl Salvage {
    /// `bytes` is what is left of the object. None if the catalog does not tell what it held.
    pub async fn of(
        backend: &Backend,
        ledger: &Ledger,
        object: ObjectId,
        bytes: &[u8],
    ) -> Result<Option<Self>> {
        let Some(batch) = ledger.alert_batch_of(object).await?.filter(|it| !it.is_expired()) else {
            return Ok(None);
        };
        let (appendix, mut salvage) =
            (Appendix::of(&batch)?, Self { position: batch.position, ..Self::default() });
        let mut frames = FrameReader::new(bytes, 0);
        for section in sections_of(&batch)?.into_iter().filter(|it| it.within(&mut frames).is_err()) {
            match appendix.remains(backend, section.place.section).await? {
                Some(remains) => salvage.traces.join(remains.traces),
                None => drop(salvage.untraced.insert(section.label.rule)),
            }
        }
        Ok(Some(salvage))
    }
}

/// Stores the traces of the first so many batches, and gives the command that names them. A damaged one
/// leaves none unless all are known.
pub(crate) async fn leave_traces(backend: &Backend, batches: Vec<ObjectId>) -> Result<(usize, Command)> {
    let (backend, object) = (&backend.with_one_wait(), backend.new_object());
    let read = |batch: ObjectId| async move {
        let read = || async {
            let bytes = backend.read_once(ObjectKind::Alerts, batch, None).await?;
            compute(move || Traces::of(&bytes).map(|it| pack(&it))).await?
        };
        if let Some(frame) = unless_damaged(backend.patiently(read).await)? {
            return Ok(Some((batch, frame)));
        }
        let salvage = Salvage::of(backend, &backend.catalog.ledger(), batch, &[]).await?;
        Result::Ok(salvage.filter(|it| it.untraced.is_empty()).map(|it| (batch, pack(&it.traces))))
    };
    let (mut frames, mut places, mut done) = (Vec::new(), Vec::new(), 0);
    let mut traces = stream::iter(batches).map(read).buffered(super::READ_AHEAD).boxed();
    while frames.len() < OBJECT_BYTES
        && let Some(found) = traces.try_next().await?
    {
        if let Some((batch, frame)) = found {
            places.push((batch, encode(&(object, frames.len() as u64..(frames.len() + frame.len()) as u64))));
            frames.extend(frame);
        }
        done += 1;
    }
    if !frames.is_empty() {
        write_frames(backend, object, frames).await?;
    }
    Ok((done, Command::NoteAlertTraces(places)))
}
