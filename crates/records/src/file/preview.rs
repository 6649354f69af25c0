//! Shows how a file would be read, without indexing it.

use std::io::Read;
use std::ops::ControlFlow;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use spoor_model::{FIRST_ASIDE, FileRef, ReadSettings, Timestamp};

use crate::{Field, Parser, ReadError, ReadOptions, Record, read_file};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Preview {
    pub encodings: Vec<String>,
    pub warning: Option<String>,
    pub records: Vec<PreviewRecord>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PreviewRecord {
    pub record: u64,
    pub format: String,
    pub time: Timestamp,
    pub time_is_guessed: bool,
    pub fields: Vec<(String, String)>,
    pub raw: String,
}

impl From<&Record<'_>> for PreviewRecord {
    fn from(record: &Record<'_>) -> Self {
        let text = |bytes: &[u8]| String::from_utf8_lossy(bytes).into_owned();
        let pair = |field: Field<'_>| {
            let mut path = Vec::new();
            field.write_path(&mut path);
            (text(&path), text(field.value.bytes))
        };
        Self {
            record: record.number(),
            format: record.format().into(),
            time: record.time(),
            time_is_guessed: record.time_is_guessed(),
            fields: record.fields().map(pair).collect(),
            raw: text(record.raw()),
        }
    }
}

/// How the first `limit` records of a file would be read. Reads only as many blocks as that needs.
pub fn preview(
    input: impl Read,
    file: Arc<FileRef>,
    settings: &ReadSettings,
    limit: usize,
) -> Result<Preview, ReadError> {
    let mut parser = Parser::default();
    let mut records = Vec::new();
    let summary = read_file(input, file, settings, ReadOptions::default(), |block| {
        for raw in block.records().filter(|raw| raw.number < FIRST_ASIDE).take(limit - records.len()) {
            records.push(PreviewRecord::from(&parser.parse(block, raw)));
        }
        if records.len() < limit { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    })?;
    Ok(Preview {
        encodings: summary.encodings,
        warning: summary
            .unreadable
            .map(|cause| format!("not all of it can be read: {cause}"))
            .or(summary.warning),
        records,
    })
}
