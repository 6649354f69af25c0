//! The two ways in which a recorded batch changes. Its alerts keep their IDs and places.

use std::collections::BTreeMap;

use bytes::Bytes;
use foldhash::HashMap;
use spoor_catalog::{Command, RecordedBatch};
use spoor_model::{AlertBatchMeta, AlertId, ObjectKind, SourceId};
use spoor_rules::Window;

use super::layout::{FrameReader, FrameWriter};
use super::trace::{Traces, write_frames};
use super::{Appendix, Batch, Counted, Entry, LineText, Place, SummaryEntry, sections_of};
use crate::error::Result;
use crate::stored::{Backend, decode, encode, pack};

/// In place of a line, and of each value of a group.
pub(crate) const ERASED: &str = "(erased)";

impl Entry {
    fn erase(&mut self) {
        (self.raw, self.tallies) = (ERASED.into(), Vec::new());
        let window: Option<&mut Window> = match &mut self.counted {
            Counted::Nothing | Counted::NothingAtAGuessedTime | Counted::Listed(_) => None,
            Counted::Scheduled(period) | Counted::UnconfirmedPeriod(period, _) => {
                return period.fields.clear();
            }
            Counted::Sighted(_) => return self.counted = Counted::Nothing,
            Counted::FirstSeen(first) => {
                return first.values.iter_mut().for_each(|(_, it)| *it = ERASED.to_owned());
            }
            Counted::InUnknownSources(it) | Counted::In(_, it) | Counted::AtGuessedTimes(_, it) => Some(it),
            Counted::Found(found) | Counted::UnconfirmedWindow(found, _) => Some(&mut found.window),
        };
        window.into_iter().flat_map(|it| &mut it.group).for_each(|(_, value)| *value = ERASED.to_owned());
    }
}

/// With each of its sections sound.
async fn read(backend: &Backend, batch: &RecordedBatch) -> Result<Bytes> {
    let read = || async {
        let bytes = backend.read_once(ObjectKind::Alerts, batch.meta.object, None).await?;
        let mut frames = FrameReader::new(&bytes, 0);
        sections_of(batch)?.iter().try_for_each(|section| section.within(&mut frames).map(drop))?;
        Ok(bytes)
    };
    backend.patiently(read).await
}

/// For a batch that format 4 recorded.
pub(crate) async fn add_appendix(backend: &Backend, batch: RecordedBatch) -> Result<Command> {
    let (bytes, written_at) = (read(backend, &batch).await?, Appendix::of(&batch)?.written_at);
    let summary = encode(&decode::<Vec<SummaryEntry>>(&batch.meta.summary)?);
    let bare =
        Batch { meta: AlertBatchMeta { summary, ..batch.meta }, bytes, files: Vec::new(), dated: Vec::new() };
    let meta = bare.with_appendix_of(backend, written_at, false).await?.meta;
    Ok(Command::ReviseAlertBatch { position: batch.position, replaces: meta.object, meta })
}

/// Stores the batch anew without these lines. Their traces stay, so that they never alert again. None if it has none.
/// An entry is judged with the source of its label and the name that its section has. Also gives the places and IDs of the alerts among them.
pub(crate) async fn erase_lines(
    backend: &Backend,
    batch: RecordedBatch,
    is_erased: impl Fn((SourceId, &str), &Entry) -> bool,
) -> Result<Option<(Command, BTreeMap<(Place, usize), AlertId>)>> {
    let bytes = read(backend, &batch).await?;
    let (mut old, mut new, mut moved) =
        (FrameReader::new(&bytes, 0), FrameWriter::default(), HashMap::default());
    let (mut traces, mut alerts) = (Traces::default(), BTreeMap::new());
    for at in &sections_of(&batch)? {
        let (mut section, mut erased) = (at.within(&mut old)?, at.within(&mut old)?);
        let source = section.source.clone();
        let is_erased = |entry: &Entry| is_erased((at.label.source, &source), entry);
        erased.entries.retain(is_erased);
        traces.add(erased);
        for (number, entry) in section.entries.iter_mut().enumerate().filter(|(_, it)| is_erased(it)) {
            entry.erase();
            alerts.extend(at.label.alerts.then_some(((at.place, number), entry.id)));
        }
        // The new pages have only the lines that an alert still shows.
        for entry in &mut section.entries {
            if let Some(place) = entry.raw.place() {
                let place = moved.entry(place).or_insert_with(|| new.share(entry.raw.clone()).place());
                entry.raw = LineText::named_by(*place);
            }
        }
        new.add(at.label, section);
        tokio::task::yield_now().await;
    }
    if traces.0.is_empty() {
        return Ok(None);
    }
    let (replaces, object, traces) = (batch.meta.object, backend.new_object(), pack(&traces));
    let place = encode(&(object, 0..traces.len() as u64));
    write_frames(backend, object, traces).await?;
    let (frames, summary, pages) = new.finish();
    backend.upload(ObjectKind::Alerts, object, frames).await?;
    let meta = AlertBatchMeta {
        object,
        summary: encode(&(summary, Appendix::of(&batch)?.with(pages))),
        ..batch.meta
    };
    let revise = Command::ReviseAlertBatch { position: batch.position, replaces, meta };
    Ok(Some((Command::Together(vec![revise, Command::NoteAlertTraces(vec![(replaces, place)])]), alerts)))
}
