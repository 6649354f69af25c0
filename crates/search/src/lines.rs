//! Matching lines on their way from a worker to the client.

use std::sync::Arc;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};
use spoor_model::{BlockInfo, FileRef, SegmentId, Timestamp};
use spoor_records::{Kind, Record};

use crate::Line;
use crate::position::{Position, version_name, version_of};

const PATH_BYTES_PER_BYTE: usize = 8;
const SPARE_PATH_BYTES: usize = 16 << 10;
/// How much longer than their lines the chosen fields of one block may be. Each line repeats every name.
const SPARE_FIELD_BYTES: usize = 32 << 20;

/// The matches of one block, packed so that no line costs an allocation.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BlockLines {
    pub segment: SegmentId,
    pub file: Arc<FileRef>,
    /// It was read from the index or from an old version, and not from its file.
    pub may_be_gone: bool,
    heads: Vec<Head>,
    text: Bytes,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Head {
    time: Timestamp,
    record: u64,
    time_guessed: bool,
    fields_cut: bool,
    /// The raw line starts here in the text, and its fields follow it.
    start: usize,
    raw_bytes: usize,
    field_bytes: usize,
}

#[derive(Default)]
pub struct BlockLinesBuilder {
    heads: Vec<Head>,
    text: Vec<u8>,
    raw_bytes: usize,
}

impl BlockLinesBuilder {
    pub fn push(&mut self, record: &Record<'_>, fields: Option<&Map<String, Value>>, fields_cut: bool) {
        let (start, raw_bytes) = (self.text.len(), record.raw().len());
        self.raw_bytes += raw_bytes;
        self.text.extend_from_slice(record.raw());
        if let Some(fields) = fields {
            serde_json::to_writer(&mut self.text, fields).expect("a JSON map always encodes");
        }
        self.heads.push(Head {
            time: record.time(),
            record: record.number(),
            time_guessed: record.time_is_guessed(),
            fields_cut,
            start,
            raw_bytes,
            field_bytes: self.text.len() - start - raw_bytes,
        });
    }

    pub fn check_chosen_fields(&self) -> Result<(), String> {
        if self.text.len() > SPARE_FIELD_BYTES + PATH_BYTES_PER_BYTE * self.raw_bytes {
            return Err(
                "`fields` makes the lines many times as long; ask for fewer fields, or shorter names".into(),
            );
        }
        Ok(())
    }

    /// The newest `most` lines, or None if there is none.
    pub fn finish(mut self, segment: SegmentId, block: &BlockInfo, most: usize) -> Option<BlockLines> {
        self.heads.sort_unstable_by_key(|head| std::cmp::Reverse((head.time, head.record)));
        if self.heads.len() > most {
            self.heads.truncate(most);
            let all = std::mem::take(&mut self.text);
            for head in &mut self.heads {
                let start = std::mem::replace(&mut head.start, self.text.len());
                self.text.extend_from_slice(&all[start..][..head.raw_bytes + head.field_bytes]);
            }
        }
        let Self { heads, text, .. } = self;
        let (file, may_be_gone) = (&block.file, block.raw.is_empty());
        (!heads.is_empty()).then(|| BlockLines {
            segment,
            file: file.clone(),
            may_be_gone,
            heads,
            text: text.into(),
        })
    }
}

impl BlockLines {
    pub fn len(&self) -> usize {
        self.heads.len()
    }

    pub fn bytes(&self) -> usize {
        self.text.len() + self.heads.len() * size_of::<Head>()
    }

    /// Newest first.
    pub fn into_hits(self) -> Vec<Hit> {
        let key: Arc<str> = self.file.key.as_str().into();
        let hit = |head: &Head| {
            let fields_start = head.start + head.raw_bytes;
            let (source, file) = (self.file.source, key.clone());
            Hit {
                position: Position {
                    time: head.time,
                    source,
                    file,
                    version: version_of(&self.file),
                    record: head.record,
                },
                time_guessed: head.time_guessed,
                fields_cut: head.fields_cut,
                raw: self.text.slice(head.start..fields_start),
                fields: self.text.slice(fields_start..fields_start + head.field_bytes),
            }
        };
        self.heads.iter().map(hit).collect()
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Hit {
    pub position: Position,
    pub time_guessed: bool,
    pub fields_cut: bool,
    pub raw: Bytes,
    /// A JSON object, or nothing.
    pub fields: Bytes,
}

impl Hit {
    /// A copy that does not keep the rest of its block's text alive.
    pub fn detached(self) -> Self {
        Self { raw: Bytes::copy_from_slice(&self.raw), fields: Bytes::copy_from_slice(&self.fields), ..self }
    }

    pub fn field_values(&self) -> Option<Map<String, Value>> {
        (!self.fields.is_empty()).then(|| serde_json::from_slice(&self.fields).ok())?
    }

    /// `is_gone` is None if that is not known.
    pub fn to_line(&self, source: Arc<str>, is_gone: Option<bool>) -> Line {
        let gone = is_gone == Some(true);
        let (raw, raw_base64) = match str::from_utf8(&self.raw) {
            Ok(text) => (text.to_owned(), None),
            Err(_) => (String::from_utf8_lossy(&self.raw).into_owned(), Some(STANDARD.encode(&self.raw))),
        };
        let Position { time, record, ref file, .. } = self.position;
        let (file, fields) = (file.clone(), self.field_values());
        Line {
            source,
            file,
            record,
            time,
            time_guessed: self.time_guessed,
            gone,
            gone_unknown: is_gone.is_none(),
            version: gone.then(|| version_name(self.position.version.1)),
            raw,
            raw_base64,
            fields,
            fields_cut: self.fields_cut,
        }
    }
}

/// What the hunt of a watched list needs to know of a line. It travels as the line's only field.
#[derive(Serialize, Deserialize)]
pub struct HeldIndicators {
    pub file: Arc<FileRef>,
    pub indicators: Vec<u32>,
    pub has_own_time: bool,
}

impl HeldIndicators {
    pub fn to_fields(&self) -> Map<String, Value> {
        let encoded = STANDARD.encode(postcard::to_stdvec(self).expect("plain data always encodes"));
        Map::from_iter([(String::new(), encoded.into())])
    }

    pub fn from_fields(fields: Option<Map<String, Value>>) -> Result<Self, &'static str> {
        let read = || postcard::from_bytes(&STANDARD.decode(fields?.get("")?.as_str()?).ok()?).ok();
        read().ok_or("a worker did not say which indicators a line holds")
    }
}

/// Every field of the record by dotted path. A path with several values gets a list.
///
/// Each path repeats the keys above it, so they could take the square of the record's size. They stop at a multiple
/// of it, and the flag is then set.
pub fn all_fields(record: &Record<'_>) -> (Map<String, Value>, bool) {
    let most_bytes = SPARE_PATH_BYTES + PATH_BYTES_PER_BYTE * record.raw().len();
    let mut path_bytes = 0;
    let (mut fields, mut path) = (Map::new(), Vec::new());
    for field in record.fields() {
        path.clear();
        field.write_path(&mut path);
        let (name, value) = (String::from_utf8_lossy(&path), json_value(field.value));
        let known = fields.get_mut(name.as_ref());
        // A path that comes again takes only time.
        path_bytes += if known.is_some() { name.len() / 16 } else { name.len() };
        if path_bytes > most_bytes {
            return (fields, true);
        }
        match known {
            Some(Value::Array(values)) => values.push(value),
            Some(first) => *first = Value::Array(vec![first.take(), value]),
            None => _ = fields.insert(name.into_owned(), value),
        }
    }
    (fields, false)
}

fn json_value(value: spoor_records::Value<'_>) -> Value {
    let text = String::from_utf8_lossy(value.bytes);
    match value.kind {
        Kind::Null => Value::Null,
        Kind::Bool => Value::Bool(text == "true"),
        // A number that JSON's own types would round or respell stays text.
        Kind::Number => match text.parse::<serde_json::Number>() {
            Ok(number) if number.to_string() == text => Value::Number(number),
            _ => text.into(),
        },
        Kind::String | Kind::Object => text.into(),
    }
}
