//! Gives each entry of a list that is to be stored the row, object or line that it came from.

use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};

use super::Indicator;
use crate::Target;
use crate::text::{Network, fold};

/// Stored lists hold these as they are encoded.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedEntry {
    /// As it was listed.
    pub text: String,
    pub target: Target,
    /// False for one that only keeps a table's row, and is its first cell.
    pub is_indicator: bool,
    /// Whether the first cell of its row is one of the list's values too.
    pub first_cell_is_value: bool,
    /// JSON: an object for a table's row or an object, and a string for a line. Empty if it would only repeat `text`.
    pub row: String,
}

impl FeedEntry {
    /// One that only keeps this one's row. None if that is no table's.
    pub fn for_row_alone(self) -> Option<Self> {
        let text = self.cells()?.values().next()?.as_str().filter(|cell| !cell.is_empty())?.to_owned();
        let target = Network::parse(&text).map_or_else(|| Target::Word(fold(&text)), Target::Network);
        Some(Self { text, target, is_indicator: false, ..self })
    }

    pub fn cells(&self) -> Option<Map<String, Value>> {
        self.row.starts_with('{').then(|| serde_json::from_str(&self.row).ok())?
    }
}

/// What a table's first column is, beyond the key that `lookup` finds its rows by.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum FirstColumn {
    OnlyKey,
    Value,
    /// No title says where the indicators are, so it has them if no other column has any.
    IndicatorIfAlone,
}

/// The entries so far, repeats included.
#[derive(Default)]
pub(super) struct Rows {
    entries: Vec<FeedEntry>,
    /// No title of some table says where its indicators are.
    has_unknown_titles: bool,
}

impl Rows {
    /// Each alert repeats its entry's row. A table's is kept whole, since `lookup` gives it.
    const MOST_BYTES_OF_A_REMARK: usize = 2 << 10;

    /// The number of the next entry.
    pub fn next(&self) -> usize {
        self.entries.len()
    }

    pub fn add(&mut self, Indicator { text, target, .. }: &Indicator) {
        let (text, target) = (text.clone(), target.clone());
        self.entries.push(FeedEntry {
            text,
            target,
            is_indicator: true,
            first_cell_is_value: false,
            row: String::new(),
        });
    }

    /// Also says whether the first column was taken for want of other indicators.
    pub fn finish(mut self) -> (Vec<FeedEntry>, bool) {
        let takes_first = self.has_unknown_titles && !self.entries.iter().any(|entry| entry.is_indicator);
        for entry in self.entries.iter_mut().filter(|_| takes_first) {
            if let Ok(indicator) = Indicator::parse(&entry.text) {
                (entry.target, entry.is_indicator) = (indicator.target, true);
            }
        }
        (self.entries, takes_first)
    }

    /// `first` is the number of its first entry, here and below.
    pub fn end_line(&mut self, first: usize, line: &str) {
        let line = &line[..line.floor_char_boundary(Self::MOST_BYTES_OF_A_REMARK)];
        for entry in self.entries[first..].iter_mut().filter(|entry| entry.text != line) {
            entry.row = Value::from(line).to_string();
        }
    }

    /// An entry's row is the innermost object around it.
    pub fn end_object(&mut self, first: usize, mut members: Map<String, Value>) {
        let mut room = 4 * Self::MOST_BYTES_OF_A_REMARK;
        let mut entries = self.entries[first..].iter_mut().filter(|entry| entry.row.is_empty()).peekable();
        if entries.peek().is_none() || members.is_empty() {
            return;
        }
        members.retain(|key, value| {
            if let Value::String(text) = value {
                text.truncate(text.floor_char_boundary(Self::MOST_BYTES_OF_A_REMARK));
            }
            room.checked_sub(key.len() + value.to_string().len()).map(|left| room = left).is_some()
        });
        let row = Value::from(members).to_string();
        entries.for_each(|entry| entry.row.clone_from(&row));
    }

    pub fn end_row<'a>(
        &mut self,
        first: usize,
        cells: impl Iterator<Item = (String, &'a String)>,
        first_column: FirstColumn,
    ) {
        let mut row = Map::new();
        for (at, (title, cell)) in cells.enumerate() {
            let title = if row.contains_key(&title) { format!("{title}_{}", at + 1) } else { title };
            row.insert(title, cell.as_str().into());
        }
        let (row, first_cell_is_value) = (Value::from(row).to_string(), first_column != FirstColumn::OnlyKey);
        self.has_unknown_titles |= first_column == FirstColumn::IndicatorIfAlone;
        if first == self.next() {
            let (text, target) = (String::new(), Target::Word(String::new()));
            let bare = FeedEntry { text, target, is_indicator: false, first_cell_is_value, row };
            self.entries.extend(bare.for_row_alone());
            return;
        }
        for entry in &mut self.entries[first..] {
            (entry.row, entry.first_cell_is_value) = (row.clone(), first_cell_is_value);
        }
    }
}
