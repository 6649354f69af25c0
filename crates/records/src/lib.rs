//! Turns log files into blocks of records with fields and times. Synchronous; knows no store.
#![allow(unused_variables, dead_code, clippy::todo)]

use std::io::{self, Read};
use std::marker::PhantomData;
use std::ops::ControlFlow;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use spoor_model::{BlockInfo, FileRef, ReadSettings, TimeRange, Timestamp};

#[derive(Clone, Copy, Debug)]
pub struct ReadOptions {
    /// The uncompressed size to aim for. Any value from 1 works.
    pub block_bytes: usize,
}

impl Default for ReadOptions {
    fn default() -> Self {
        Self { block_bytes: 1 << 20 }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileSummary {
    pub records: u64,
    pub blocks: u64,
    /// Uncompressed size.
    pub bytes: u64,
    /// Outermost first, such as `["gzip", "utf-16"]`.
    pub encodings: Vec<String>,
    /// Something the user must be told although every line was read, such as ambiguous dates.
    pub warning: Option<String>,
}

#[derive(Debug, thiserror::Error)]
pub enum ReadError {
    /// The input's own error, untouched. Worth retrying; the others are not.
    #[error(transparent)]
    Io(io::Error),
    #[error("damaged: {0}")]
    Damaged(String),
    /// A binary format, a stated limit or a bad setting.
    #[error("{0}")]
    Refused(String),
}

/// Streams a file as blocks of whole records. `Break` stops early and still gives `Ok`.
pub fn read_file(
    input: impl Read,
    file: Arc<FileRef>,
    settings: &ReadSettings,
    options: ReadOptions,
    sink: impl FnMut(&Block<'_>) -> ControlFlow<()>,
) -> Result<FileSummary, ReadError> {
    todo!()
}

/// Refuses an unknown format, time zone or time layout. Call it when a source is saved.
pub fn check_settings(settings: &ReadSettings) -> Result<(), ReadError> {
    todo!()
}

/// A `FileRef` for bytes that are in no source, as in `rule test` and tests.
pub fn loose_file(key: &str, modified: Timestamp) -> Arc<FileRef> {
    todo!()
}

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

/// How the first `limit` records of a file would be read. Reads only as much as that needs.
pub fn preview(
    input: impl Read,
    file: Arc<FileRef>,
    settings: &ReadSettings,
    limit: usize,
) -> Result<Preview, ReadError> {
    todo!()
}

/// Reopens blocks at search time. Keep one per thread.
#[derive(Default)]
pub struct BlockReader {}

impl BlockReader {
    /// `raw` is `info.raw` of the log file. Fails with `Damaged` unless the checksum holds.
    pub fn open<'a>(
        &'a mut self,
        info: &BlockInfo,
        raw: &'a [u8],
        sidecar: &[u8],
    ) -> Result<Block<'a>, ReadError> {
        todo!()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RawRecord<'a> {
    /// In the file, from 1.
    pub number: u64,
    /// Where `bytes` starts in [`Block::bytes`].
    pub offset: usize,
    pub bytes: &'a [u8],
}

/// How far a record's searchable text may differ from its raw bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Decoding {
    /// `text()` is the raw bytes.
    None,
    /// Any part of a piece or value that is free of `"`, `\`, `/` and ASCII control characters also occurs
    /// in the raw bytes, though perhaps next to other characters (`\nword`).
    Punctuation,
    /// Anything may differ (`\u0041`).
    Any,
}

/// A run of whole records. Never empty.
pub struct Block<'a>(PhantomData<&'a [u8]>);

impl<'a> Block<'a> {
    /// The records and whatever lies between them (line ends, headers, commas).
    pub fn bytes(&self) -> &'a [u8] {
        todo!()
    }
    /// To be stored and handed back to [`BlockReader::open`]. Often empty; always so on a reopened block.
    pub fn sidecar(&self) -> &'a [u8] {
        todo!()
    }
    pub fn file(&self) -> &Arc<FileRef> {
        todo!()
    }
    pub fn record_count(&self) -> usize {
        todo!()
    }
    /// `index` counts from 0 within the block.
    pub fn record(&self, index: usize) -> RawRecord<'a> {
        todo!()
    }
    pub fn records(&self) -> impl DoubleEndedIterator<Item = RawRecord<'a>> + ExactSizeIterator + '_ {
        (0..self.record_count()).map(|index| self.record(index))
    }
    /// The index of the first record that ends after this offset in [`Self::bytes`].
    pub fn index_at(&self, offset: usize) -> Option<usize> {
        todo!()
    }
    /// Conservative, and needs no parse.
    pub fn decoding_of(&self, record: RawRecord<'_>) -> Decoding {
        todo!()
    }
    /// The greatest of any record's. One quick pass over the block.
    pub fn decoding(&self) -> Decoding {
        todo!()
    }
    pub fn info(&self, time: TimeRange) -> BlockInfo {
        todo!()
    }
}

/// A dotted path, a column or a known format's field.
///
/// Where a record has no field with exactly this spelling, ASCII case is ignored.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(from = "String", into = "String")]
pub struct FieldPath(String);

impl FieldPath {
    pub fn new(path: impl Into<String>) -> Self {
        Self(path.into())
    }
    pub fn as_str(&self) -> &str {
        &self.0
    }
}
impl From<String> for FieldPath {
    fn from(path: String) -> Self {
        Self::new(path)
    }
}
impl From<&str> for FieldPath {
    fn from(path: &str) -> Self {
        Self::new(path)
    }
}
impl From<FieldPath> for String {
    fn from(path: FieldPath) -> Self {
        path.0
    }
}
impl std::fmt::Display for FieldPath {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(&self.0)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// Also every value of a format other than JSON.
    String,
    Number,
    Bool,
    Null,
    /// An object or an empty array. Its bytes are undecoded JSON, and are not promised to be in `text()`.
    Object,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Value<'a> {
    /// Decoded. Numbers, `true`, `false` and `null` are as written.
    pub bytes: &'a [u8],
    pub kind: Kind,
}

/// A scalar and its place in the record.
#[derive(Clone, Copy)]
pub struct Field<'a> {
    pub value: Value<'a>,
}

impl Field<'_> {
    /// Appends the dotted path.
    pub fn write_path(&self, out: &mut Vec<u8>) {
        todo!()
    }
}

/// Holds the buffers that parsing reuses. Keep one per thread.
#[derive(Default)]
pub struct Parser {}

impl Parser {
    /// Does no work until the record is asked something.
    pub fn parse<'a>(&'a mut self, block: &'a Block<'_>, raw: RawRecord<'a>) -> Record<'a> {
        todo!()
    }
    /// Parses one line that is in no file, with default settings. For tests and stored alerts.
    pub fn parse_line<'a>(&'a mut self, line: &'a [u8]) -> Record<'a> {
        todo!()
    }
}

pub struct Record<'a>(PhantomData<&'a [u8]>);

impl<'a> Record<'a> {
    pub fn raw(&self) -> &'a [u8] {
        todo!()
    }
    pub fn number(&self) -> u64 {
        todo!()
    }
    pub fn time(&self) -> Timestamp {
        todo!()
    }
    /// The record has no usable time, so `time` is the file's.
    pub fn time_is_guessed(&self) -> bool {
        todo!()
    }
    /// One of `json`, `csv`, `zeek`, `w3c`, `cloudfront`, `vpc-flow`, `alb`, `nlb`, `elb`, `s3-access`,
    /// `web-access`, `web-error`, `syslog`, `cef`, `panos`, `auditd`, `key-value` and `text`.
    pub fn format(&self) -> &'static str {
        todo!()
    }
    /// The kind of log that the file's header names: Zeek's `#path`.
    pub fn log_type(&self) -> Option<&'a str> {
        todo!()
    }
    /// Every value at the path; arrays give their elements. A few nanoseconds when the field is absent.
    pub fn get<'p>(&self, path: &'p FieldPath) -> impl Iterator<Item = Value<'a>> + use<'a, 'p> {
        std::iter::empty()
    }
    /// Like `get`, but an object gives every key and scalar inside it. For `field:word`.
    pub fn pieces_of<'p>(&self, path: &'p FieldPath) -> impl Iterator<Item = &'a [u8]> + use<'a, 'p> {
        std::iter::empty()
    }
    /// Every scalar, in order.
    pub fn fields(&self) -> impl Iterator<Item = Field<'a>> + use<'a> {
        std::iter::empty()
    }
    /// For JSON every decoded key and scalar; otherwise the line, and any value that decoding changed.
    pub fn pieces(&self) -> impl Iterator<Item = &'a [u8]> + use<'a> {
        std::iter::empty()
    }
    /// One string that holds every piece and scalar, each adjoined by no letter or digit.
    pub fn text(&self) -> &'a [u8] {
        todo!()
    }
    pub fn decoding(&self) -> Decoding {
        todo!()
    }
}
