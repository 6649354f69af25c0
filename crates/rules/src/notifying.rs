//! What a rule says about its notifications: which alerts are alike, and what their reader should know.
//!
//! An alert's group is settled when it is raised. Later only its text is at hand, and a row of a table has no fields
//! without its header.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use spoor_query::{Readings, Row, exact_field};
use spoor_records::Record;

use crate::counting::{Counting, span, stable_hash, value_in_key};
use crate::routing::names_as_written;
use crate::schedule::Schedule;
use crate::yaml::Node;

const FIELDS_MAX: usize = 20;

/// Alerts with one key need only one notification in so many seconds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AlertGroup {
    pub key: u64,
    pub seconds: u32,
}

impl AlertGroup {
    /// For what is no rule, and reads fields as a search does. Without the record, it has a group only if it needs no field.
    pub fn of(
        subject: impl Serialize,
        span: Duration,
        by: &[String],
        record: Option<&Record<'_>>,
    ) -> Option<Self> {
        let dedup = Dedup { by: by.to_vec(), seconds: span.as_secs().try_into().unwrap_or(u32::MAX) };
        let read = |name: &str| {
            names_as_written().read(name, |field| record.map(|it| exact_field(field, it)).unwrap_or_default())
        };
        dedup.of_record(subject, read)
    }
}

#[derive(Clone, Debug, Default)]
pub struct Guidance {
    pub description: Option<String>,
    /// An address, or the steps themselves.
    pub runbook: Option<String>,
}

/// A rule's `dedup`. An alert that lacks one of the fields is in no group, so a misspelt name hides nothing.
#[derive(Debug)]
pub(crate) struct Dedup {
    by: Vec<String>,
    seconds: u32,
}

impl Dedup {
    pub fn read(
        document: &Node,
        counting: Option<&Counting>,
        schedule: Option<&Schedule>,
    ) -> Result<Option<Self>, String> {
        let Some(section) = document.get("dedup") else { return Ok(None) };
        document.allow_only("dedup", &["by", "for"])?;
        let (by, seconds) = (section.texts("by")?, span(section, "for")?.as_secs() as u32);
        if document.get("filter").is_some() {
            return Err("a filter raises no alerts, so it takes no `dedup`".into());
        }
        if by.len() > FIELDS_MAX {
            return Err(format!("`dedup` takes at most {FIELDS_MAX} fields"));
        }
        if let Some(field) = by.iter().find(|field| counting.is_some_and(|it| !it.group_by.contains(field))) {
            return Err(format!(
                "a counting rule's `dedup` takes only fields that it counts by, and `{field}` is not one"
            ));
        }
        let dedup = Self { by, seconds };
        let columns = schedule.map_or(&[][..], |it| &it.columns);
        let is_missing = |field: &&String| !columns.iter().any(|it| it.eq_ignore_ascii_case(field));
        match dedup.by.iter().find(is_missing).filter(|_| !columns.is_empty()) {
            Some(field) => {
                Err(format!("`dedup` names `{field}`, and the rows have only {}", columns.join(", ")))
            }
            None => Ok(Some(dedup)),
        }
    }

    pub fn is_by(&self, field: &str) -> bool {
        self.by.iter().any(|it| it.eq_ignore_ascii_case(field))
    }

    pub fn of_row(&self, rule: impl Serialize, row: Option<&Row>) -> Option<AlertGroup> {
        let Some(row) = row else { return self.group((rule, "more rows"), |_| Some(())) };
        self.group(rule, |field| {
            let alike = || row.iter().find(|(name, _)| name.eq_ignore_ascii_case(field)).map(|(_, it)| it);
            row.get(field).or_else(alike).filter(|it| !it.is_null()).map(|it| it.to_string())
        })
    }

    /// Two lines are alike only if they are so under every reading.
    pub fn of_record(
        &self,
        rule: impl Serialize,
        read: impl Fn(&str) -> Readings<Vec<String>>,
    ) -> Option<AlertGroup> {
        self.group(rule, |field| Some(read(field)).filter(|it| !it.under(Default::default()).is_empty()))
    }

    pub fn of_window(&self, rule: impl Serialize, group: &[(String, String)]) -> Option<AlertGroup> {
        self.group(rule, |field| value_in_key(&group.iter().find(|(name, _)| name == field)?.1))
    }

    fn group<T: Serialize>(
        &self,
        rule: impl Serialize,
        value: impl Fn(&str) -> Option<T>,
    ) -> Option<AlertGroup> {
        let values: Vec<_> =
            self.by.iter().map(|field| Some((field, value(field)?))).collect::<Option<_>>()?;
        Some(AlertGroup { key: stable_hash(&(rule, self.seconds, values)), seconds: self.seconds })
    }
}
