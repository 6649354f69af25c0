//! The matches that a file's lines have had recorded already, in an earlier version or under another name.

use std::collections::{BTreeMap, BTreeSet};

use foldhash::{HashMap, HashSet};
use futures::{StreamExt, stream};
use spoor_model::{AlertId, ObjectId, ObjectKind, SourceId, Timestamp};
use spoor_rules::{Tally, alert_id};

use super::reframed::MatchedTexts;
use super::{Entry, READ_AHEAD, RuleKey, Section};
use crate::error::{AlertsError, Result};
use crate::stored::{Backend, unpack};

const FRAME_START: [u8; 4] = zstd::zstd_safe::MAGICNUMBER.to_le_bytes();

/// Gives the names that a key may have had before it was rotated.
pub type FormerNames = fn(&str) -> Vec<String>;

/// Where a file's lines may have alerted before.
#[derive(Clone, Default)]
pub struct Lineage {
    pub source: String,
    /// Of the batches' matches, those count that were in a key which has or had one of these names.
    /// Those in another source come from [`Self::name_in`].
    pub names: BTreeSet<String>,
    pub batches: BTreeSet<ObjectId>,
    /// The records were last read another way, which may have cut or joined them otherwise.
    pub is_reframed: bool,
    /// Counting rules that are newer than a match are to have it too.
    pub recounts: bool,
    /// The matched lines themselves are wanted.
    pub lists_lines: bool,
}

impl Lineage {
    /// The name of one of this source's files, for a lineage of any source.
    pub fn name_in(source: &str, name: &str) -> String {
        // Neither can hold this character.
        if name.contains('\0') { name.to_owned() } else { format!("{source}\0{name}") }
    }
}

/// A rule and a text that it matched, wherever that stood.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct MatchedText(AlertId);

impl MatchedText {
    pub fn of(rule: &str, text: &str) -> Self {
        Self(alert_id(rule, SourceId(0), "", 0, text.as_bytes()))
    }
}

/// A line that one rule or more have matched.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct RecordedLine {
    pub record: u64,
    pub time: Timestamp,
    pub text: String,
}

#[derive(Debug, Default)]
pub struct Recorded {
    pub lines: BTreeSet<RecordedLine>,
    counts: HashMap<MatchedText, u32>,
    /// With each counting rule that it was counted for, and that rule's shape if it is known.
    counted: HashSet<(MatchedText, RuleKey, Option<u64>)>,
    /// The numbers of the records that had each text.
    numbers: HashMap<MatchedText, Vec<u64>>,
    /// By number, the lengths of the texts that were counted. A record has several if it was seen half written.
    counted_lengths: HashMap<u64, BTreeSet<usize>>,
    /// By rule, if records may have been reframed.
    texts: HashMap<String, MatchedTexts>,
    /// Some of the matches have expired, or are damaged.
    pub is_incomplete: bool,
}

impl Recorded {
    pub fn is_empty(&self) -> bool {
        self.counts.is_empty()
    }

    pub fn count(&self, matched: MatchedText) -> u32 {
        self.counts.get(&matched).copied().unwrap_or_default()
    }

    /// Whether the text was, whole or when it was half written.
    pub fn has_counted(&self, rule: &str, text: &str, tally: &Tally) -> bool {
        let (whole, counter) = (MatchedText::of(rule, text), RuleKey::of(tally.rule()));
        let is_counted = |text: MatchedText| {
            [Some(tally.shape()), None]
                .into_iter()
                .any(|shape| self.counted.contains(&(text, counter, shape)))
        };
        let numbers = self.numbers.get(&whole).into_iter().flatten();
        let lengths = numbers.filter_map(|number| self.counted_lengths.get(number)).flatten();
        let mut beginnings = lengths.filter_map(|&length| text.get(..length));
        is_counted(whole) || beginnings.any(|it| is_counted(MatchedText::of(rule, it)))
    }

    /// Whether the rule matched this text, perhaps within other bounds.
    pub fn has_reframed(&self, rule: &str, text: &str) -> bool {
        self.texts.get(rule).is_some_and(|texts| texts.covers(text))
    }

    /// One for each lineage. Files that were indexed together share batches, so each is read once for all.
    /// It passes over what is damaged, so that no file is held up.
    pub(crate) async fn read(
        backend: &Backend,
        lineages: &[Lineage],
        former_names: FormerNames,
    ) -> Result<Vec<Self>> {
        let mut readers = BTreeMap::<ObjectId, Vec<usize>>::new();
        for (at, lineage) in lineages.iter().enumerate() {
            lineage.batches.iter().for_each(|batch| readers.entry(*batch).or_default().push(at));
        }
        let (ledger, backend) = (&backend.catalog.ledger(), &backend.with_one_wait());
        let read = |(object, readers): (ObjectId, Vec<usize>)| async move {
            let bytes = match ledger.keeps_alerts(object).await {
                Ok(true) => backend.read(ObjectKind::Alerts, object, None).await,
                // There is no need to wait and see whether it stays gone.
                Ok(false) => backend.read_once(ObjectKind::Alerts, object, None).await,
                Err(error) => Err(error.into()),
            };
            (bytes, readers)
        };
        let mut objects = stream::iter(readers).map(read).buffer_unordered(READ_AHEAD);
        let mut all: Vec<Self> = lineages.iter().map(|_| Self::default()).collect();
        while let Some((object, readers)) = objects.next().await {
            let mut by_name = HashMap::<String, Vec<_>>::default();
            for &at in &readers {
                let names =
                    lineages[at].names.iter().map(|name| Lineage::name_in(&lineages[at].source, name));
                names.for_each(|name| by_name.entry(name).or_default().push(at));
            }
            let concerned = |source: &str, file: &String| {
                let names = former_names(file).into_iter().chain([file.clone()]);
                let found = names.filter_map(|name| by_name.get(&Lineage::name_in(source, &name)));
                BTreeSet::from_iter(found.flatten().copied())
            };
            let add = |Section { rule, source, entries }| {
                for of_file in entries.chunk_by(|a, b| a.file == b.file) {
                    for at in concerned(&source, &of_file[0].file) {
                        of_file.iter().for_each(|entry| all[at].add(&rule.id, entry, &lineages[at]));
                    }
                }
            };
            if !unless_damaged(object)?.map_or(Ok(false), |object| each_section(&object, add))? {
                readers.iter().for_each(|&at| all[at].is_incomplete = true);
            }
            // A long history must not keep the node's other tasks from this thread.
            tokio::task::yield_now().await;
        }
        Ok(all)
    }

    fn add(&mut self, rule: &str, Entry { raw: text, tallies, record, time, .. }: &Entry, lineage: &Lineage) {
        if lineage.lists_lines {
            self.lines.insert(RecordedLine { record: *record, time: *time, text: text.clone() });
        }
        let matched = MatchedText::of(rule, text);
        *self.counts.entry(matched).or_default() += 1;
        if lineage.recounts {
            self.numbers.entry(matched).or_default().push(*record);
            if !tallies.is_empty() {
                self.counted_lengths.entry(*record).or_default().insert(text.len());
            }
            self.counted
                .extend(tallies.iter().map(|tally| (matched, RuleKey::of(tally.rule()), tally.shape())));
        }
        if lineage.is_reframed {
            self.texts.entry(rule.to_owned()).or_default().add(text);
        }
    }
}

/// Whether all of them were sound.
fn each_section(mut rest: &[u8], mut visit: impl FnMut(Section)) -> Result<bool> {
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

fn unless_damaged<T>(outcome: Result<T>) -> Result<Option<T>> {
    match outcome {
        Err(error @ AlertsError::Damaged(_)) => {
            tracing::warn!(%error, "a file's earlier alerts are unreadable");
            Ok(None)
        }
        outcome => outcome.map(Some),
    }
}
