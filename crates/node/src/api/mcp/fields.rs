//! Sums up the fields of some lines.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use serde_json::{Map, Value, json};

const EXAMPLE_BYTES: usize = 60;
const TOP_VALUES: usize = 3;
/// Far more than an answer holds. Keys that are IDs would otherwise make the tally as large as the lines.
const FIELDS_MAX: usize = 10_000;

/// By name, in how many lines it is, and its value in the first.
#[derive(Default)]
pub(super) struct FieldTally(BTreeMap<String, (u64, String)>);

impl FieldTally {
    pub fn add(&mut self, fields: Map<String, Value>) {
        for (name, value) in fields {
            if self.0.len() < FIELDS_MAX || self.0.contains_key(&name) {
                self.0.entry(name).or_insert_with(|| (0, example(&value))).0 += 1;
            }
        }
    }

    /// A row of `fieldsummary`. One with too many values to count gets its example from these lines, if they have it.
    pub fn describe(&self, mut row: Map<String, Value>) -> Value {
        let (name, top) = (row["field"].take(), row["top"].take());
        let sampled = || Some(self.0.get(name.as_str()?)?.1.clone());
        let mut field = json!({ "name": name, "lines": row["lines"], "example": top.get(0).map(example).or_else(sampled) });
        if let Some((values, lines)) = top.as_array().zip(row["top_lines"].as_array()) {
            field["distinct"] = row["distinct"].clone();
            field["top"] = values
                .iter()
                .zip(lines)
                .take(TOP_VALUES)
                .map(|(it, lines)| json!([example(it), lines]))
                .collect();
        }
        field
    }

    pub fn commonest_first(self) -> impl Iterator<Item = Value> {
        let mut fields = Vec::from_iter(self.0);
        fields.sort_by_key(|(_, (lines, _))| Reverse(*lines));
        fields
            .into_iter()
            .map(|(name, (lines, example))| json!({ "name": name, "lines": lines, "example": example }))
    }
}

fn example(value: &Value) -> String {
    let text = value.as_str().map_or_else(|| value.to_string(), str::to_owned);
    match text.floor_char_boundary(EXAMPLE_BYTES) {
        end if end < text.len() => format!("{}…", &text[..end]),
        _ => text,
    }
}
