//! Turns the answer of a scheduled rule's period into alerts.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};
use spoor_model::names::covers;
use spoor_model::{AlertId, GapKind, SourceId, TimeRange, Timestamp};
use spoor_rules::{EVERY_SOURCE, Rule};

use super::{BatchWriter, Counted, Entry, Label, RuleKey, SEVERAL_SOURCES};

/// Whether one of these names and patterns is of a source that an alert has under this name.
pub(crate) fn overlaps<'a>(wanted: impl IntoIterator<Item = &'a String>, source: &str) -> bool {
    wanted.into_iter().any(|it| covers(it, source) || source == EVERY_SOURCE && !it.starts_with('_'))
}

/// The rows or lines of an answer, as far as they may alert.
#[derive(Debug, Default)]
pub struct PeriodAnswer {
    pub(crate) found: Vec<Found>,
    pub(crate) bytes: usize,
    pub(crate) has_more: bool,
    /// Of its gaps, the one most worth waiting for, with its reason.
    pub(crate) gap: Option<(GapKind, String)>,
}

#[derive(Debug)]
pub(crate) struct Found {
    pub fields: Map<String, Value>,
    pub line: Option<FoundLine>,
}

#[derive(Debug)]
pub struct FoundLine {
    pub source: String,
    pub file: String,
    pub record: u64,
    pub time: Timestamp,
    pub time_guessed: bool,
    pub raw: String,
}

impl PeriodAnswer {
    pub const ROWS_MAX: usize = 1_000;
    const BYTES_MAX: usize = 8 << 20;

    /// Takes a row's columns, or a line with its fields. False once there are too many.
    pub fn push(&mut self, fields: Map<String, Value>, line: Option<FoundLine>) -> bool {
        let bytes = json_of(&fields).len() + line.as_ref().map_or(0, |it| it.file.len() + it.raw.len());
        self.has_more |= self.found.len() == Self::ROWS_MAX || self.bytes + bytes > Self::BYTES_MAX;
        if !self.has_more {
            self.bytes += bytes;
            self.found.push(Found { fields, line });
        }
        !self.has_more
    }

    pub fn note_gap(&mut self, kind: GapKind, reason: String) {
        if self.gap.as_ref().is_none_or(|(known, _)| *known < kind) {
            self.gap = Some((kind, reason));
        }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.found.is_empty() && !self.has_more
    }

    /// Says so if some rows raise no alert of their own.
    pub fn excess(&self) -> Option<String> {
        self.has_more.then(|| Self::excess_after(self.found.len()))
    }

    pub(crate) fn excess_after(rows: usize) -> String {
        format!(
            "This period has more rows than may alert, which is {} or {} MiB. The first {rows} have alerts, and a \
             search finds all",
            Self::ROWS_MAX,
            Self::BYTES_MAX >> 20,
        )
    }
}

/// The alerts that a search of a period adds to those that it has had.
#[derive(Default)]
pub(crate) struct PeriodAlerts {
    pub rows: Vec<(AlertId, Found)>,
    /// With its text.
    pub excess: Option<(AlertId, String)>,
}

#[derive(Clone)]
pub(crate) struct JudgedPeriod {
    pub rule: Rule,
    pub time: TimeRange,
    /// None if the rule searches every source.
    pub sources: Option<Vec<(SourceId, String)>>,
    pub alerts: Arc<PeriodAlerts>,
    /// Why lines that are missing could undo them.
    pub unconfirmed: Option<String>,
    /// About what the answer took.
    pub answer_bytes: usize,
}

impl JudgedPeriod {
    /// About what its alerts take.
    pub fn bytes(&self) -> usize {
        let names = self.sources.iter().flatten().map(|(_, name)| size_of::<String>() + name.len());
        self.answer_bytes + self.alerts.rows.len() * (size_of::<Entry>() + names.sum::<usize>())
    }
}

/// What an alert keeps of its period. Without a file, it is of a row, which its text has as JSON.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct OfPeriod {
    pub time: TimeRange,
    /// All that were searched.
    pub sources: Vec<String>,
    /// Of a line, the fields that the rule added or groups by, as JSON. Empty if there are none.
    pub(super) fields: String,
    pub time_guessed: bool,
    /// It is of no row, and stands for those beyond the limit.
    pub is_excess: bool,
}

impl OfPeriod {
    pub fn row(&self, file: &str, raw: &str) -> Option<Value> {
        serde_json::from_str(if file.is_empty() { raw } else { &self.fields }).ok()
    }

    pub(super) fn bytes(&self) -> usize {
        self.fields.len() + self.sources.iter().map(|name| size_of::<String>() + name.len()).sum::<usize>()
    }
}

pub(crate) fn json_of(fields: &Map<String, Value>) -> String {
    serde_json::to_string(fields).expect("plain data always encodes")
}

impl BatchWriter {
    pub(crate) fn push_period(&mut self, period: &JudgedPeriod) {
        let JudgedPeriod { rule, time, sources, alerts, unconfirmed, .. } = period;
        let (info, end) = (rule.info(), time.to);
        let (source, name) = match sources.as_deref() {
            Some([(id, name)]) => (*id, name.as_str()),
            _ => (SEVERAL_SOURCES, EVERY_SOURCE),
        };
        let names = sources.as_ref().map(|all| Vec::from_iter(all.iter().map(|(_, name)| name.clone())));
        let names = names.unwrap_or_else(|| vec![EVERY_SOURCE.to_owned()]);
        let (key, level) = (RuleKey::of(&info.id), info.level);
        let label = Label { rule: key, level, source, historical: false, alerts: true, has_tallies: false };
        let mut push = |id, line: Option<&FoundLine>, raw: &str, fields: String, group, is_excess| {
            let (file, record) = line.map(|it| (it.file.clone(), it.record)).unwrap_or_default();
            let time_guessed = line.is_some_and(|it| it.time_guessed);
            let period = OfPeriod { time: *time, sources: names.clone(), fields, time_guessed, is_excess };
            let counted = match unconfirmed {
                Some(reason) => Counted::UnconfirmedPeriod(period.into(), reason.clone()),
                None => Counted::Scheduled(period.into()),
            };
            let (time, raw) = (line.map_or(end, |it| it.time), self.text_for(raw));
            let entry = Entry { id, file, record, time, raw, tallies: Vec::new(), counted };
            self.add(label, info, line.map_or(name, |it| &it.source), group, entry);
        };
        if let Some((id, raw)) = &alerts.excess {
            push(*id, None, raw, String::new(), rule.group_of_row(None), true);
        }
        for (id, Found { fields, line }) in &alerts.rows {
            let group = rule.group_of_row(Some(fields));
            match line {
                None => push(*id, None, &json_of(fields), String::new(), group, false),
                Some(line) => {
                    let kept = fields.iter().filter(|(name, _)| rule.keeps_field(name));
                    let kept = Map::from_iter(kept.map(|(name, value)| (name.clone(), value.clone())));
                    let kept = if kept.is_empty() { String::new() } else { json_of(&kept) };
                    push(*id, Some(line), &line.raw, kept, group, false)
                }
            }
        }
    }
}
