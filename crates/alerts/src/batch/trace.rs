//! What is known of a match without its text, which outlasts its alert so that its line is never recorded again.

use std::collections::BTreeMap;
use std::ops::Range;

use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use spoor_catalog::{Command, Ledger};
use spoor_model::{ObjectId, ObjectKind, SourceId};
use spoor_rules::alert_id;
use spoor_store::{ReadError, Reader, object_path, put_immutable};

use super::{Entry, RuleKey, Section};
use crate::error::{AlertsError, Result};
use crate::stored::{Backend, compute, decode, encode, pack, unpack};

const FRAME_START: [u8; 4] = zstd::zstd_safe::MAGICNUMBER.to_le_bytes();
/// Batches share an object, since each backup lists them all.
const OBJECT_BYTES: usize = 32 << 20;

/// A rule and a text that it matched, wherever that stood.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct MatchedText([u8; 8]);

impl MatchedText {
    pub fn of(rule: &str, text: &str) -> Self {
        let id = alert_id(rule, SourceId(0), "", 0, text.as_bytes());
        Self(std::array::from_fn(|at| id.0[at]))
    }
}

#[derive(Serialize, Deserialize)]
pub(super) struct Trace {
    pub text: MatchedText,
    pub record: u64,
    pub length: usize,
    /// Each counting rule that it was counted for, and that rule's shape if it is known.
    pub tallies: Vec<(RuleKey, Option<u64>)>,
}

impl Trace {
    pub fn of(rule: &str, entry: &Entry) -> Self {
        Self {
            text: MatchedText::of(rule, &entry.raw),
            record: entry.record,
            length: entry.raw.len(),
            tallies: entry.tallies.iter().map(|it| (RuleKey::of(it.rule()), it.shape())).collect(),
        }
    }
}

/// Of one batch, by source, file and rule.
#[derive(Serialize, Deserialize)]
pub(super) struct Traces(pub BTreeMap<(String, String, RuleKey), Vec<Trace>>);

fn key_of(object: ObjectId) -> String {
    format!("traces/{object}")
}

impl Traces {
    fn of(batch: &[u8]) -> Result<Self> {
        let mut all = BTreeMap::<_, Vec<_>>::new();
        let is_whole = each_section(batch, |Section { rule, source, entries }| {
            for of_file in entries.chunk_by(|a, b| a.file == b.file) {
                let key = (source.clone(), of_file[0].file.clone(), RuleKey::of(&rule.id));
                all.entry(key).or_default().extend(of_file.iter().map(|it| Trace::of(&rule.id, it)));
            }
        })?;
        is_whole.then_some(Self(all)).ok_or_else(|| AlertsError::Damaged("a batch is corrupt".into()))
    }

    /// `None` if the batch has left none.
    pub async fn read(backend: &Backend, ledger: &Ledger, batch: ObjectId) -> Result<Option<Self>> {
        let Some(place) = ledger.alert_traces(batch).await? else { return Ok(None) };
        let (object, range): (ObjectId, Range<u64>) = decode(&place)?;
        let (index, path) = (Reader::from(backend.store().clone()), object_path(&key_of(object)));
        let read = || async {
            match index.range(&path, range.clone(), None).await {
                Ok(frame) => unpack(&frame),
                Err(ReadError::Missing) => Err(AlertsError::Damaged(format!("{path} is missing"))),
                Err(error) => Err(AlertsError::Unavailable(format!("cannot read {path}: {error}"))),
            }
        };
        unless_damaged(backend.patiently(read).await)
    }
}

/// Stores the traces of the first so many batches, and gives the command that names them. `None` stands for one that needs none,
/// and a damaged one leaves none.
pub(crate) async fn leave_traces(
    backend: &Backend,
    batches: Vec<Option<ObjectId>>,
) -> Result<(usize, Command)> {
    let (backend, object) = (&backend.with_one_wait(), backend.new_object());
    let read = |batch: Option<ObjectId>| async move {
        let Some(batch) = batch else { return Ok(None) };
        let read = || async {
            let bytes = backend.read_once(ObjectKind::Alerts, batch, None).await?;
            compute(move || Traces::of(&bytes).map(|it| pack(&it))).await?
        };
        Result::Ok(unless_damaged(backend.patiently(read).await)?.map(|frame| (batch, frame)))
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
        let path = object_path(&key_of(object));
        let outcome = put_immutable(backend.store(), &path, frames.into()).await;
        outcome.map_err(|error| AlertsError::Unavailable(format!("cannot write {path}: {error}")))?;
    }
    Ok((done, Command::NoteAlertTraces(places)))
}

/// Whether all of them were sound.
pub(super) fn each_section(mut rest: &[u8], mut visit: impl FnMut(Section)) -> Result<bool> {
    let mut sound = true;
    while let Some(start) = rest.windows(FRAME_START.len()).position(|it| it == FRAME_START) {
        rest = &rest[start..];
        let length = zstd::zstd_safe::find_frame_compressed_size(rest).unwrap_or_default();
        let section = unless_damaged(unpack::<Section>(&rest[..length]))?;
        rest = &rest[if section.is_some() { length } else { FRAME_START.len() }..];
        sound &= section.map(&mut visit).is_some();
    }
    Ok(sound)
}

pub(crate) fn unless_damaged<T>(outcome: Result<T>) -> Result<Option<T>> {
    match outcome {
        Err(error @ AlertsError::Damaged(_)) => {
            tracing::warn!(%error, "some earlier alerts are unreadable");
            Ok(None)
        }
        outcome => outcome.map(Some),
    }
}
