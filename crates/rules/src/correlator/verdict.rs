//! A window that is to alert, and the alert that it becomes once its line has been fetched.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use spoor_model::{Alert, AlertId, RuleInfo, SourceId, TimeRange, Timestamp};

use super::event::{Kind, LinePlace, Origin};
use super::group::Finding;
use super::ranges::through;
use super::recording::Passage;
use crate::counting::{ANY_SPELLING, Counting, EMPTY_VALUE, READING, SomeReadings, plain_spelling};
use crate::id::window_id;
use crate::{AlertGroup, Rule, RuleSet};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CountedAlert {
    /// Names the counting rule, and holds a line of the window.
    pub alert: Alert,
    pub window: Window,
    /// Of all the matches in the window, if known.
    pub sources: Option<BTreeSet<SourceId>>,
    /// Some matches may lie in the window only by a guess at their time.
    pub times_guessed: bool,
    /// Those under which it mutes its group. None if its rule had only one.
    pub readings: Option<SomeReadings>,
    pub passage: Option<Passage>,
}

/// What a counting rule found.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Window {
    /// Each `group-by` field with its value.
    pub group: Vec<(String, String)>,
    /// The count, or whatever else the rule measures.
    pub value: f64,
    pub time: TimeRange,
}

impl Window {
    /// The same for any two whose groups may mute each other.
    pub fn plain_values(&self) -> Vec<String> {
        self.group
            .iter()
            .filter(|(field, _)| field != READING)
            .map(|(_, value)| plain_spelling(value))
            .collect()
    }

    /// Of two with the same [plain values](Self::plain_values).
    pub(super) fn shares_lines_with(&self, other: &Self) -> bool {
        let is_joint = |it: &Self| {
            it.group.last().is_some_and(|(field, it)| field == READING && it.ends_with(ANY_SPELLING))
        };
        self.group == other.group || is_joint(self) || is_joint(other)
    }

    /// As it is stored, it tells an empty field from a missing one. Both are shown as empty.
    pub fn shown(mut self) -> Self {
        self.group.iter_mut().filter(|(_, value)| value == EMPTY_VALUE).for_each(|(_, value)| value.clear());
        self
    }
}

/// The line of a match.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Line {
    pub id: AlertId,
    pub source: SourceId,
    pub file: String,
    pub record: u64,
    pub time: Timestamp,
    pub raw: String,
}

#[derive(Clone, Debug)]
pub struct Verdict {
    pub line: LinePlace,
    pub(super) rule: Arc<RuleInfo>,
    pub(super) historical: bool,
    pub window: Window,
    /// Of like alerts, if its rule has `dedup`.
    pub alert_group: Option<AlertGroup>,
    /// Lines that cannot be read could undo it.
    pub is_unconfirmed: bool,
    pub(super) sources: Option<BTreeSet<SourceId>>,
    pub(super) times_guessed: bool,
    pub(super) readings: Option<SomeReadings>,
    /// Another window may show its line: that stands for a finding, or was under a mute that has been shortened.
    pub(super) may_share_line: bool,
    pub(super) life: Option<u64>,
    pub(super) passage: Option<Passage>,
}

impl Verdict {
    pub(super) fn new(
        rules: &RuleSet,
        (rule, counting): (&Rule, &Counting),
        (key, finding, readings): (Vec<String>, Finding, Option<SomeReadings>),
        passage: Option<Passage>,
    ) -> Self {
        let Finding { shown, value, first, last, sources, times_guessed, .. } = finding;
        let group = Vec::from_iter(counting.group_by.iter().cloned().chain([READING.to_owned()]).zip(key));
        let life = rules.life(&rule.info().id);
        Self {
            line: shown.line,
            rule: rule.info().clone(),
            historical: shown.kind == Kind::Historical,
            alert_group: rule.group_of_window(&group),
            is_unconfirmed: false,
            window: Window { group, value, time: through(first, last) },
            sources,
            times_guessed,
            readings,
            life: life.and_then(|it| it.mark()),
            may_share_line: shown.origin == Origin::Finding || life.is_some_and(|it| it.recut_at.is_some()),
            passage,
        }
    }

    pub fn rule_id(&self) -> &str {
        &self.rule.id
    }

    /// It is no alert, and is recorded only for a rebuild, which does not need its line.
    pub fn is_silent(&self) -> bool {
        self.passage.as_ref().is_some_and(|it| it.is_silent)
    }

    pub fn with_line(self, Line { id, source, file, record, time, raw }: Line) -> CountedAlert {
        let Self {
            rule,
            historical,
            window,
            sources,
            times_guessed,
            readings,
            may_share_line,
            life,
            passage,
            ..
        } = self;
        let values = window.group.iter().map(|(_, value)| value.clone());
        let start = may_share_line.then(|| format!("{} {historical}", window.time.from.0));
        // Equal lines that are only counted share an ID, and a historical window does not mute a live one.
        let start = start.or_else(|| historical.then(|| "historical".to_owned()));
        let id = window_id(
            &rule.id,
            &Vec::from_iter(values.chain(start).chain(life.map(|it| it.to_string()))),
            id,
        );
        CountedAlert {
            alert: Alert { id, rule, source, file, record, time, historical, raw },
            window,
            sources,
            times_guessed,
            readings,
            passage,
        }
    }
}
