//! A line that was searched for on a rule's behalf.

use serde_json::Value;
use spoor_model::{FileId, Timestamp};
use spoor_records::FieldPath;

/// A record and where it is.
#[derive(Clone, Copy)]
pub struct FoundLine<'a> {
    pub file: &'a str,
    /// A version that was overwritten may stay searchable beside the next, and is another file.
    pub version: FileId,
    pub record: u64,
    pub time: Timestamp,
    pub raw: &'a [u8],
}

/// It gives [`SearchedRow`]s with these fields.
pub(crate) fn query_for<'a>(additions: &str, fields: impl Iterator<Item = &'a str>) -> String {
    let fields = String::from_iter(fields.map(|field| format!(", {}", spoor_query::quote(field))));
    format!("*{additions} | fields @time, @file, @record, @raw{fields}")
}

/// A row of such a query.
#[derive(serde::Deserialize)]
pub struct SearchedRow {
    #[serde(rename = "@time")]
    pub time: Timestamp,
    #[serde(rename = "@file")]
    pub file: String,
    #[serde(rename = "@file-id")]
    pub version: FileId,
    #[serde(rename = "@record")]
    pub record: u64,
    #[serde(rename = "@raw")]
    pub raw: String,
    #[serde(flatten)]
    pub fields: serde_json::Map<String, Value>,
}

impl SearchedRow {
    pub fn line(&self) -> FoundLine<'_> {
        let &Self { version, record, time, ref file, ref raw, .. } = self;
        FoundLine { file, version, record, time, raw: raw.as_bytes() }
    }

    pub fn value(&self, field: &FieldPath) -> Value {
        self.fields.get(field.as_str()).cloned().unwrap_or_default()
    }
}
