//! What is known of a match without its text, which outlasts its alert so that its line is never recorded again.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use spoor_catalog::Ledger;
use spoor_model::{ObjectId, SourceId};
use spoor_rules::alert_id;

use super::layout::{FrameReader, first_frame};
use super::line_text::{LONG_BYTES, digest_of};
use super::listed::rule_of;
use super::{Entry, RuleKey, Section};
use crate::error::{AlertsError, Result};
use crate::stored::{Backend, decode};

const FRAME_START: [u8; 4] = zstd::zstd_safe::MAGICNUMBER.to_le_bytes();

/// A rule and a text that it matched, wherever that stood.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct MatchedText([u8; 8]);

impl MatchedText {
    pub fn of(rule: &str, text: &str) -> Self {
        Self::of_bytes(rule, text.as_bytes())
    }

    /// What a match of a list's entry in a long line is known by since format 7. None for any other.
    pub(super) fn if_long(subject: &str, text: &str) -> Option<Self> {
        (text.len() > LONG_BYTES && rule_of(subject) != subject)
            .then(|| Self::of_bytes(subject, &digest_of(text)))
    }

    fn of_bytes(rule: &str, text: &[u8]) -> Self {
        let id = alert_id(rule, SourceId(0), "", 0, text);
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
        let text = entry.counted.digest_for(&entry.raw).unwrap_or(entry.raw.as_bytes());
        Self {
            text: MatchedText::of_bytes(&entry.counted.subject(rule), text),
            record: entry.record,
            length: entry.raw.len(),
            tallies: entry.tallies.iter().map(|it| (RuleKey::of(it.rule()), it.shape())).collect(),
        }
    }
}

/// Of one batch, by source, file and rule.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Traces(pub BTreeMap<(String, String, RuleKey), Vec<Trace>>);

fn key_of(object: ObjectId) -> String {
    format!("traces/{object}")
}

impl Traces {
    pub fn of(batch: &[u8]) -> Result<Self> {
        let mut all = Self::default();
        let is_whole = each_section(batch, |section| all.add(section))?;
        is_whole.then_some(all).ok_or_else(|| AlertsError::Damaged("a batch is corrupt".into()))
    }

    pub fn add(&mut self, Section { rule, source, entries, .. }: Section) {
        for of_file in entries.chunk_by(|a, b| a.file == b.file) {
            let key = (source.clone(), of_file[0].file.clone(), RuleKey::of(&rule.id));
            self.0.entry(key).or_default().extend(of_file.iter().map(|it| Trace::of(&rule.id, it)));
        }
    }

    pub fn join(&mut self, other: Self) {
        other.0.into_iter().for_each(|(key, traces)| self.0.entry(key).or_default().extend(traces));
    }

    /// `None` if the batch has left none.
    pub async fn read(backend: &Backend, ledger: &Ledger, batch: ObjectId) -> Result<Option<Self>> {
        let Some(place) = ledger.alert_traces(batch).await? else { return Ok(None) };
        let (object, range) = decode(&place)?;
        read_frame(backend, object, range).await
    }
}

/// `None` if it is damaged.
pub(super) async fn read_frame<T: DeserializeOwned>(
    backend: &Backend,
    object: ObjectId,
    range: Range<u64>,
) -> Result<Option<T>> {
    let key = key_of(object);
    unless_damaged(backend.patiently(|| backend.read_frame(&key, range.clone())).await)
}

pub(super) async fn write_frames(backend: &Backend, object: ObjectId, frames: Vec<u8>) -> Result<()> {
    backend.write_for_good(&key_of(object), frames).await
}

/// Whether all of them were sound.
pub(super) fn each_section(mut rest: &[u8], mut visit: impl FnMut(Section)) -> Result<bool> {
    let (mut sound, mut frames) = (true, FrameReader::new(rest, 0));
    while let Some(start) = rest.windows(FRAME_START.len()).position(|it| it == FRAME_START) {
        rest = &rest[start..];
        let frame = first_frame(rest);
        let found = unless_damaged(frames.section_or_page(frame))?;
        rest = &rest[if found.is_some() { frame.len() } else { FRAME_START.len() }..];
        sound &= found.is_some();
        found.flatten().into_iter().for_each(&mut visit);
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
