//! The matches that a file's lines have had recorded already, in an earlier version or under another name.

use std::collections::BTreeSet;

use foldhash::HashSet;
use futures::{StreamExt, stream};
use spoor_catalog::FileEntry;
use spoor_model::{AlertId, ObjectId, ObjectKind, SourceId};
use spoor_rules::{Tally, alert_id};

use super::{Entry, READ_AHEAD, Section};
use crate::error::{AlertsError, Result};
use crate::stored::{Backend, unpack};

const FRAME_START: [u8; 4] = zstd::zstd_safe::MAGICNUMBER.to_le_bytes();

/// Where a file's lines may have been before.
pub struct Lineage {
    pub source: String,
    pub key: String,
    pub batches: BTreeSet<ObjectId>,
    /// Whether another key of the source is a name that these lines may have had.
    pub is_other_name: Box<dyn Fn(&str) -> bool + Send + Sync>,
    /// The key and number of lines whose writer may not have finished them then.
    pub unfinished: Vec<(String, u64)>,
}

impl Lineage {
    /// Only the earlier versions of the same key.
    pub fn of_key(source: &str, key: &str, entry: Option<&FileEntry>) -> Self {
        Self {
            source: source.to_owned(),
            key: key.to_owned(),
            batches: entry.iter().flat_map(|entry| &entry.alerts).copied().collect(),
            is_other_name: Box::new(|_| false),
            unfinished: Vec::new(),
        }
    }
}

#[derive(Clone, Debug, Default)]
pub struct Recorded {
    ids: HashSet<AlertId>,
    /// As [`nameless_id`] gives them.
    under_other_names: HashSet<AlertId>,
    beginnings: Vec<Beginning>,
}

/// A match of a line that may not have been finished.
#[derive(Clone, Debug)]
struct Beginning {
    rule: String,
    record: u64,
    text: String,
    tallies: Vec<Tally>,
}

fn nameless_id(rule: &str, record: u64, text: &str) -> AlertId {
    alert_id(rule, SourceId(0), "", record, text.as_bytes())
}

impl Recorded {
    pub(super) fn has(&self, id: AlertId, rule: &str, record: u64, raw: &[u8]) -> bool {
        let others = &self.under_other_names;
        self.ids.contains(&id)
            || (!others.is_empty()
                && others.contains(&nameless_id(rule, record, &String::from_utf8_lossy(raw))))
    }

    /// For each time that the rule matched this line when only its beginning was written, what was counted.
    pub(super) fn of_beginnings(
        &self,
        rule: &str,
        record: u64,
        text: &str,
    ) -> impl Iterator<Item = &[Tally]> {
        let begins =
            move |it: &&Beginning| it.rule == rule && it.record == record && text.starts_with(&it.text);
        self.beginnings.iter().filter(begins).map(|it| &it.tallies[..])
    }

    /// Passes over what is damaged, so those matches are recorded afresh and the file is not held up.
    pub(crate) async fn read(backend: &Backend, lineage: &Lineage) -> Result<Self> {
        let read = |object| backend.read(ObjectKind::Alerts, object, None);
        let mut objects = stream::iter(lineage.batches.clone()).map(read).buffer_unordered(READ_AHEAD);
        let mut recorded = Self::default();
        while let Some(object) = objects.next().await {
            let object = unless_damaged(object)?.unwrap_or_default();
            let mut rest = &object[..];
            while let Some(start) = rest.windows(FRAME_START.len()).position(|it| it == FRAME_START) {
                rest = &rest[start..];
                let length = zstd::zstd_safe::find_frame_compressed_size(rest).unwrap_or_default();
                let section = unless_damaged(unpack::<Section>(&rest[..length]))?;
                rest = &rest[if section.is_some() { length } else { FRAME_START.len() }..];
                if let Some(section) = section.filter(|section| section.source == lineage.source) {
                    section.entries.iter().for_each(|entry| recorded.add(&section.rule.id, entry, lineage));
                }
            }
        }
        Ok(recorded)
    }

    fn add(&mut self, rule: &str, Entry { id, file, record, raw, tallies, .. }: &Entry, lineage: &Lineage) {
        if *file == lineage.key {
            self.ids.insert(*id);
        } else if (lineage.is_other_name)(file) {
            self.under_other_names.insert(nameless_id(rule, *record, raw));
        }
        if lineage.unfinished.iter().any(|line| line.0 == *file && line.1 == *record) {
            // The writer may have paused inside a character.
            let text = raw.trim_end_matches(char::REPLACEMENT_CHARACTER);
            let (rule, text, tallies) = (rule.to_owned(), text.to_owned(), tallies.clone());
            self.beginnings.push(Beginning { rule, record: *record, text, tallies });
        }
    }
}

fn unless_damaged<T>(outcome: Result<T>) -> Result<Option<T>> {
    match outcome {
        Err(error @ AlertsError::Damaged(_)) => {
            tracing::warn!(%error, "a file's earlier alerts are unreadable, and may be recorded again");
            Ok(None)
        }
        outcome => outcome.map(Some),
    }
}
