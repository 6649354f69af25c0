//! What is kept of one match. Its text stays where it was recorded.

use bigdecimal::BigDecimal;
use serde::{Deserialize, Serialize};
use spoor_model::{SourceId, Timestamp};
use spoor_query::text::Number;

use crate::counting::{Counting, Exact, Measure, decimal, shortest};

/// Where the caller can find a match's line again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LinePlace {
    /// 0 for a line that is in no batch.
    pub batch: u64,
    pub section: u32,
    pub entry: u32,
}

impl LinePlace {
    pub(super) fn in_batch(self) -> Option<u64> {
        Some(self.batch).filter(|batch| *batch > 0)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Progress {
    /// No window that holds it has been judged.
    Fresh,
    Judged,
    /// Judged as the first of a window that waits to close, or a refund after which a window is not over.
    Opened,
}

/// Ordered by how much an alert is worth: a live one stands for a historical one, but never the reverse.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Kind {
    Historical,
    Live,
}

impl Kind {
    pub fn of(historical: bool) -> Self {
        if historical { Self::Historical } else { Self::Live }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Event {
    pub time: Timestamp,
    /// By the stopwatch.
    pub arrived: Timestamp,
    /// None if it has several, or they are not known.
    pub source: Option<SourceId>,
    pub input: u16,
    /// A number's bits or a text's hash, as the measure needs.
    pub value: u64,
    /// If a double would round the number, or it stands for several.
    pub exact: Option<Box<Exact>>,
    pub line: LinePlace,
    /// A hash of the source, key and generation. For a finding that is counted, of its rule and group.
    pub file: u32,
    /// For a finding that is counted, the start of its window.
    pub record: u64,
    /// A hash of the line, or 0 if there is none.
    pub text: u16,
    /// It has taken the place of a removed source's match.
    pub is_read_again: bool,
    pub kind: Kind,
    /// It is another counting rule's finding.
    pub is_derived: bool,
    pub is_time_guessed: bool,
    /// Its line was indexed again, and its neighbours in other files may not have been.
    pub is_old: bool,
    /// An earlier version put it in its group, and took an empty value for a missing one.
    pub is_grouped_loosely: bool,
    pub progress: Progress,
    /// Temporal rules have been told that the threshold holds at this match.
    pub reported: Option<Kind>,
}

impl Event {
    /// With nothing else known of it.
    pub fn new(time: Timestamp, arrived: Timestamp) -> Self {
        Self {
            time,
            arrived,
            source: None,
            input: 0,
            value: 0,
            exact: None,
            line: LinePlace::default(),
            file: 0,
            record: 0,
            text: 0,
            is_read_again: false,
            kind: Kind::Historical,
            is_derived: false,
            is_time_guessed: false,
            is_old: false,
            is_grouped_loosely: false,
            progress: Progress::Fresh,
            reported: None,
        }
    }

    /// Earlier versions kept only some lines.
    pub fn has_line(&self) -> bool {
        self.line != LinePlace::default()
    }

    pub fn number(&self) -> BigDecimal {
        decimal(self.amount())
    }

    pub fn amount(&self) -> Number {
        self.exact.as_deref().map_or_else(|| shortest(f64::from_bits(self.value)), |it| it.number)
    }

    /// How many values of its line it stands for.
    pub fn count(&self) -> u64 {
        self.exact.as_deref().map_or(1, |it| it.count)
    }

    /// An earlier version counted it, and kept neither its line's number nor a hash of it.
    pub fn is_inherited(&self) -> bool {
        self.text == 0 && !self.is_derived
    }

    /// Whether it makes a sum smaller.
    pub fn is_refund(&self, rule: &Counting) -> bool {
        rule.measure == Measure::Sum && f64::from_bits(self.value) < 0.0
    }

    pub fn is_fresh(&self) -> bool {
        self.progress == Progress::Fresh
    }

    /// Makes it last as long as a repeat that is dropped would have.
    pub fn stand_for(&mut self, repeat: &Self) {
        // Under a clock that stands still, it would else hold on to its batch for ever.
        if self.time == repeat.time && self.arrived < repeat.arrived {
            *self = repeat.clone();
        }
        self.arrived = self.arrived.max(repeat.arrived);
    }

    /// Whether both are one line, which two of the rule's inputs matched.
    pub fn is_echo_of(&self, other: &Self) -> bool {
        let line = |it: &Self| (it.time, it.file, it.record, it.value);
        self.input != other.input && !self.is_derived && !other.is_derived && line(self) == line(other)
    }
}

pub fn short_hash(of: &impl Serialize) -> u32 {
    crate::counting::stable_hash(of) as u32
}
