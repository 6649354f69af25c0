//! What an alert keeps of the entry of a watched list.

use serde::{Deserialize, Serialize};
use spoor_lists::{EntryId, List};
use spoor_model::{RuleInfo, Timestamp};
use spoor_records::Record;
use spoor_rules::AlertGroup;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Listing {
    pub(crate) entry: EntryId,
    pub(crate) indicator: String,
    /// JSON, or empty.
    pub(crate) row: String,
    pub time_guessed: bool,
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
        let (indicator, row) = (entry.listed.text.clone(), entry.listed.row.to_string());
        Self { entry: id, indicator, row, time_guessed, flood: None }
    }

    /// Stands where a rule's ID does, in an alert's ID and in a file's history, since each entry alerts by itself. The line
    /// of a flood's alert may have one of its own.
    pub fn subject(&self, rule: &RuleInfo) -> String {
        self.subject_in(&rule.id)
    }

    pub(super) fn subject_in(&self, rule: &str) -> String {
        format!("{rule}{BEFORE_ENTRY}{}{}", self.entry, if self.flood.is_some() { "+" } else { "" })
    }

    /// A change of the level starts the groups afresh, as a rule's does.
    pub fn group(
        &self,
        List { name, settings, .. }: &List,
        record: Option<&Record<'_>>,
    ) -> Option<AlertGroup> {
        AlertGroup::of((name, settings.level, self.entry), settings.dedup?, &settings.dedup_by, record)
    }

    pub(super) fn bytes(&self) -> usize {
        size_of::<Self>() + self.indicator.len() + self.row.len()
    }
}

/// No rule's ID has a control character.
const BEFORE_ENTRY: char = '\0';

/// The ID of the rule or list that a [subject](Listing::subject) belongs to.
pub(super) fn rule_of(subject: &str) -> &str {
    subject.split_once(BEFORE_ENTRY).map_or(subject, |(rule, _)| rule)
}
