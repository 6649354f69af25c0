//! A line that holds an entry of a watched list, and how to tell whether that has been recorded before.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use spoor_lists::EntryId;
use spoor_model::{FileId, FileRef, RuleInfo, Source, Timestamp};

use super::recorded::{MatchedText, Recorded};

/// What an alert keeps of its entry.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Listing {
    pub(crate) entry: EntryId,
    pub(crate) indicator: String,
    /// JSON, or empty.
    pub(crate) row: String,
    pub(crate) time_guessed: bool,
    /// With the names of the sources of its lines.
    pub(crate) flood: Option<(Flood, Vec<String>)>,
}

/// The old lines of an entry that has too many to alert one by one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Flood {
    /// The lines that a search found, less those that are `alerted`.
    pub count: u64,
    /// How many alerts of their own the entry had by then.
    pub alerted: u64,
    pub first_seen: Timestamp,
    pub last_seen: Timestamp,
    /// Some lines stayed unreadable or could not be told apart, so there may be more.
    #[serde(default)]
    pub partial: bool,
}

impl Listing {
    pub fn new(entry: &spoor_lists::Entry, id: EntryId, time_guessed: bool) -> Self {
        let (indicator, row) = (entry.listed.text.clone(), entry.listed.row.clone());
        Self { entry: id, indicator, row, time_guessed, flood: None }
    }

    /// Stands where a rule's ID does, in an alert's ID and in a file's history: each entry alerts by itself.
    pub(crate) fn as_rule(&self, list_rule: &str) -> String {
        format!("{list_rule}\0{}", self.entry)
    }
}

pub struct ListMatch {
    pub rule: Arc<RuleInfo>,
    pub listing: Listing,
    pub source: Arc<Source>,
    pub file: Arc<FileRef>,
    /// How often other text has taken the file's key.
    pub generation: u32,
    pub record: u64,
    pub time: Timestamp,
    pub historical: bool,
    /// False for one that is only noted, so that it does not alert later.
    pub alerts: bool,
    pub raw: Bytes,
}

impl ListMatch {
    fn with_text(&self, text: &[u8]) -> MatchedText {
        MatchedText::of(&self.listing.as_rule(&self.rule.id), &String::from_utf8_lossy(text))
    }

    /// Whether its entry has alerted on this text.
    pub fn is_recorded_as(&self, text: &[u8], recorded: &Recorded) -> bool {
        recorded.count(self.with_text(text)) > 0
    }

    /// Whether it has alerted, but only within other bounds.
    pub fn is_reframed(&self, recorded: &Recorded) -> bool {
        recorded.has_reframed(&self.listing.as_rule(&self.rule.id), &String::from_utf8_lossy(&self.raw))
            && !self.is_recorded_as(&self.raw, recorded)
    }
}

/// Leaves out the matches of old lines that have been recorded. A file may hold equal lines of which only some have,
/// and its lines may have been renumbered since, so they are set against each other one for one.
#[derive(Default)]
pub struct Unrecorded(BTreeMap<(FileId, MatchedText), EqualLines>);

struct EqualLines {
    /// Recorded matches whose lines have not been met under their old numbers.
    unmet: usize,
    /// Matches under other numbers.
    undecided: Vec<ListMatch>,
}

impl Unrecorded {
    /// Gives it back if it is surely new. `recorded` is its file's history.
    pub fn sift(&mut self, matched: ListMatch, recorded: &Recorded) -> Option<ListMatch> {
        if recorded.is_empty() {
            return Some(matched);
        }
        let text = matched.with_text(&matched.raw);
        let unmet = recorded.count(text) as usize;
        if unmet == 0 {
            return Some(matched);
        }
        let equal =
            self.0.entry((matched.file.id, text)).or_insert(EqualLines { unmet, undecided: Vec::new() });
        if recorded.has_listed_at(text, matched.record) {
            equal.unmet = equal.unmet.saturating_sub(1);
        } else {
            equal.undecided.push(matched);
        }
        None
    }

    /// The other new ones, once each file has been seen whole. Logs grow at their ends, so they are the last.
    pub fn finish(self) -> impl Iterator<Item = ListMatch> {
        self.0.into_values().flat_map(|EqualLines { unmet, mut undecided }| {
            undecided.sort_unstable_by_key(|matched| matched.record);
            undecided.into_iter().skip(unmet)
        })
    }
}
