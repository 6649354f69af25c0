//! Log formats. To add one, write a file like its neighbours and name it in one of the two lists here.
//!
//! A format whose lines explain themselves is recognised line by line, so files may mix them. A format
//! with a header is recognised once, from the start of the file.

mod auditd;
mod azure_flow;
pub(crate) mod batch;
mod carried;
mod cef;
mod cloudfront_real_time;
mod cloudwatch;
mod context;
mod csv;
mod csv_header;
mod escapes;
mod exported;
mod flattened;
mod habits;
mod header;
mod iis;
mod json;
mod key_value;
mod labels;
mod leef;
mod load_balancer;
mod logger;
mod modsecurity;
mod named_values;
mod nested;
mod older;
mod panos;
mod parquet_bytes;
mod route53;
mod s3_access;
mod santa;
mod spelt_numbers;
mod sudo;
mod syslog;
mod vpc_flow;
mod w3c;
mod web_access;
mod web_client;
mod web_error;
mod windows_xml;
mod wrapped;
mod zeek;
pub(crate) mod zone_fields;

use std::cell::Cell;

use fearless_simd::prelude::*;
use fearless_simd::{Level, dispatch};
use memchr::memchr;
use serde::{Deserialize, Serialize};

use crate::ReadError;
use crate::edition::Change;
use crate::encodings::{COLOUR_ESCAPE, strip_colours};
use crate::shape::LineHabits;
use crate::table::{Fields, Table, adopt};
use crate::text::Span;
use crate::text::vector::{CHUNK, Chunk, below, ones};
use header::HeaderFormat;

pub(crate) use azure_flow::{FlowLevel, FlowNesting};
pub(crate) use batch::SharedMembers;
pub(crate) use batch::{BatchKind, is_key};
pub(crate) use cloudwatch::{Envelope, Envelopes};
pub(crate) use context::Context;
pub(crate) use csv_header::{has_log_after_feed, looks_like_table, next_table, unnamed_table};
pub(crate) use header::{CSV, Head, Header, HeaderLine};
pub(crate) use json::broken::add_fields as add_broken_json;
pub(crate) use json::{has_stray_quotes, parse_inner, starts_record as starts_json};
pub(crate) use modsecurity::Boundary;
pub(crate) use named_values::name_values;
pub(crate) use syslog::octet_count;
pub(crate) use windows_xml::starts_event as starts_xml_event;
pub(crate) use wrapped::add_wrapped_line;

/// `parse` gives None for a line of another format. It should find that out quickly.
struct LineFormat {
    name: &'static str,
    needs: Needs,
    parse: fn(&[u8], &mut Fields<'_>) -> Option<()>,
}

/// What all lines of a format have. Each line and each message in it meets every format, and this spares most calls.
#[derive(Clone, Copy)]
enum Needs {
    /// One of these bytes at this position.
    At(usize, &'static [u8]),
    /// See [`Fields::may_have_rare_bytes`].
    RareBytes,
    Nothing,
}

/// A bit for each of [`LINE_FORMATS`] whose needs the line meets.
#[inline(always)]
fn possible_formats(line: &[u8], may_have_rare_bytes: bool) -> u32 {
    const POSITIONS: [usize; 5] = [0, 10, 14, 26, 64];
    /// The formats that each byte rules out at each position, and those that need rare bytes.
    static RULED_OUT: ([[u32; 256]; POSITIONS.len()], u32) = {
        let (mut tables, mut rare, mut step) = ([[0; 256]; _], 0, 0);
        while step < LINE_FORMATS.len() * 256 {
            let (format, byte) = (step / 256, step % 256);
            match LINE_FORMATS[format].needs {
                Needs::At(at, mut bytes) => {
                    let mut table = 0;
                    while POSITIONS[table] != at {
                        table += 1;
                    }
                    while let [other, rest @ ..] = bytes
                        && *other as usize != byte
                    {
                        bytes = rest;
                    }
                    tables[table][byte] |= (bytes.is_empty() as u32) << format;
                }
                Needs::RareBytes => rare |= 1 << format,
                Needs::Nothing => {}
            }
            step += 1;
        }
        (tables, rare)
    };
    let mut ruled_out = if may_have_rare_bytes { 0 } else { RULED_OUT.1 };
    for (index, table) in RULED_OUT.0.iter().enumerate() {
        ruled_out |= table[line.get(POSITIONS[index]).map_or(0, |&byte| usize::from(byte))];
    }
    !ruled_out
}

/// Tried in order, so the more particular come first.
const LINE_FORMATS: &[LineFormat] = &[
    load_balancer::APPLICATION,
    load_balancer::NETWORK,
    vpc_flow::DEFAULT_LINE,
    cloudfront_real_time::FORMAT,
    route53::FORMAT,
    s3_access::FORMAT,
    auditd::FORMAT,
    windows_xml::FORMAT,
    cef::FORMAT,
    leef::FORMAT,
    panos::FORMAT,
    santa::FORMAT,
    syslog::FORMAT,
    load_balancer::CLASSIC,
    iis::FORMAT,
    web_error::FORMAT,
    web_access::FORMAT,
    key_value::FORMAT,
];

/// Blocks store positions in this list, so add only at the end.
const HEADER_FORMATS: &[HeaderFormat] = &[
    zeek::FORMAT,
    w3c::CLOUDFRONT,
    w3c::FORMAT,
    vpc_flow::FORMAT,
    csv::FORMAT,
    w3c::LOCAL,
    csv::DOUBTFUL,
    w3c::TOMCAT,
];

/// Lines that give this header again, if its format has such.
pub(crate) fn directives_of(header: &Header) -> Vec<String> {
    match HEADER_FORMATS
        .get(usize::from(header.format))
        .map(|it| it.name)
        .filter(|_| !header.columns.is_empty())
    {
        Some(name) if name == zeek::FORMAT.name => zeek::directives(header),
        Some(name) if [w3c::FORMAT.name, w3c::CLOUDFRONT.name].contains(&name) => w3c::directives(header),
        Some(name) if name == vpc_flow::FORMAT.name => vec![header.columns.join(" ")],
        _ => Vec::new(),
    }
}

const JSON: &str = "json";
const SYSLOG: &str = "syslog";
pub(crate) const AZURE_FLOW: &str = azure_flow::NAME;
pub(crate) const TEXT: &str = "text";

/// How a file's records are laid out.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Layout {
    /// A record a line. `only` is the format that the source's settings insist on.
    Lines {
        only: Option<String>,
    },
    Json,
    /// CloudWatch Logs events as 0.1.0 indexed them. The index has no terms for their envelopes, so they must
    /// go on being read without.
    CloudWatchWithoutEnvelope,
    Columns(Header),
    /// JSON whose records are CloudWatch Logs events, and the envelope that was entered last.
    CloudWatch(Envelope),
    WindowsXml,
    /// Syslog messages, each after its length.
    Counted,
    /// Not a file's layout, but that of a block of the text between its records.
    Asides,
    /// JSON, and the members of the page that was entered last.
    Batch(SharedMembers),
    /// A table with no header. Its rows are read as lines are, but a quoted cell may hold line ends.
    Rows(Header),
    ModSecurity,
    AzureFlows(FlowNesting),
    /// One object a line, and none an envelope or a page: the rows of Parquet.
    JsonLines,
}

impl Default for Layout {
    fn default() -> Self {
        Self::Lines { only: None }
    }
}

impl Layout {
    pub fn header(&self) -> Option<&Header> {
        match self {
            Self::Columns(header) => Some(header),
            _ => None,
        }
    }

    /// The setting of `format` that gives it, where one may be needed.
    pub fn format_name(&self) -> Option<&str> {
        match self {
            Self::Lines { only } => only.as_deref(),
            Self::Columns(header) => HEADER_FORMATS.get(usize::from(header.format)).map(|it| it.name),
            Self::ModSecurity => Some(modsecurity::NAME),
            Self::AzureFlows(_) => Some(AZURE_FLOW),
            _ => self.is_json().then_some(JSON),
        }
    }

    #[inline]
    pub fn is_cloudwatch(&self) -> bool {
        matches!(self, Self::CloudWatch(_) | Self::CloudWatchWithoutEnvelope)
    }

    /// Whether its records are framed as JSON's documents, however they are spaced.
    pub fn is_json(&self) -> bool {
        matches!(self, Self::Json | Self::Batch(_)) || self.is_cloudwatch()
    }

    /// Whether records of both can share a block.
    pub fn parses_like(&self, other: &Self) -> bool {
        let is_json = |layout: &Self| matches!(layout, Self::Json | Self::Batch(_));
        let are_flows = matches!((self, other), (Self::AzureFlows(_), Self::AzureFlows(_)));
        self == other
            || are_flows
            || self.is_cloudwatch() && other.is_cloudwatch()
            || is_json(self) && is_json(other)
    }
}

impl Header {
    /// Whether a value of the row may be spelt otherwise than it is written, although no escape shows that.
    #[inline]
    pub fn may_respell(&self, row: &[u8]) -> bool {
        spelt_numbers::may_be_in(self, row) || w3c::may_double_quotes(self, row)
    }
}

pub(crate) fn names() -> impl Iterator<Item = &'static str> {
    let listed =
        HEADER_FORMATS.iter().map(|format| format.name).chain(LINE_FORMATS.iter().map(|format| format.name));
    [JSON, TEXT, AZURE_FLOW, modsecurity::NAME].into_iter().chain(listed)
}

pub(crate) fn check_name(format: Option<&str>) -> Result<(), ReadError> {
    let mut names = Vec::from_iter(names());
    let Some(unknown) = format.filter(|name| !names.contains(name)) else { return Ok(()) };
    names.sort_unstable();
    names.dedup();
    Err(ReadError::Refused(format!("`{unknown}` is not a format; choose from {}", names.join(", "))))
}

/// Gives the layout, and how many bytes come before the first record.
pub(crate) fn detect(head: &Head<'_>, only: Option<&str>) -> (Layout, usize) {
    if only == Some(JSON) || only.is_none() && json::starts_at(head, 0) {
        return (Layout::Json, 0);
    }
    if only == Some(modsecurity::NAME) || only.is_none() && modsecurity::starts_file(head) {
        return (Layout::ModSecurity, 0);
    }
    let allows = |name| only.is_none_or(|only| only == name);
    if allows(windows_xml::FORMAT.name) && windows_xml::starts_file(head) {
        return (Layout::WindowsXml, 0);
    }
    if allows(syslog::FORMAT.name) && head.line(0).and_then(octet_count).is_some() {
        return (Layout::Counted, head.lines[0].start as usize);
    }
    for (index, format) in HEADER_FORMATS.iter().enumerate() {
        if only.is_none_or(|name| name == format.name)
            && let Some((header, preamble)) = (format.detect)(head, only.is_some())
        {
            return (Layout::Columns(Header { format: index as u8, ..header }), preamble);
        }
    }
    // A comment, or the tail of a record that was cut in two, may come first.
    let mut leading = (0..3).take_while(|&index| head.line(index).is_some_and(|line| !is_log_line(line)));
    if let Some(last) = leading.find(|index| only.is_none() && json::starts_at(head, index + 1)) {
        let is_comment = |line: &&Span| {
            matches!(line.of(head.bytes), [b'#', ..] | [b'/', b'/', ..] | [b'`', b'`', b'`', ..])
        };
        let comments = head.lines[..=last].iter().take_while(is_comment);
        return (Layout::Json, comments.last().map_or(0, |line| line.end as usize));
    }
    (Layout::Lines { only: only.map(String::from) }, 0)
}

/// `scratch` is only there to be reused.
#[inline]
pub(crate) fn parse(
    context: &Context,
    raw: &[u8],
    envelope: Option<&Envelope>,
    table: &mut Table,
    scratch: &Cell<Vec<u8>>,
) {
    (table.edition, table.habits) = (context.edition, context.habits);
    table.log_format.clone_from(&context.log_format);
    let mut fields = Fields::new(table, raw, raw, 0);
    table.format = match &context.layout {
        Layout::ModSecurity if modsecurity::parse(raw, &mut fields).is_some() => modsecurity::NAME,
        Layout::AzureFlows(_) if azure_flow::parse(raw, &mut fields).is_some() => AZURE_FLOW,
        Layout::Columns(header) => header.parse(raw, &mut fields).unwrap_or(TEXT),
        Layout::Lines { only: Some(name) }
            if name == TEXT && context.edition.has(Change::PairsInChosenText) =>
        {
            key_value::add_pairs(raw, &mut fields);
            TEXT
        }
        Layout::Lines { only: Some(name) } if !json::starts_record(raw) => {
            fields.is_format_chosen = true;
            let format = LINE_FORMATS.iter().find(|format| format.name == name);
            format.and_then(|format| attempt(format, raw, &mut fields)).unwrap_or(TEXT)
        }
        Layout::Lines { only: Some(_) } => TEXT,
        _ if envelope.is_some_and(|it| it.parse_own(&mut fields).is_some()) => JSON,
        layout if json::parse_record(raw, &mut fields).is_some() => {
            if matches!(layout, Layout::JsonLines) && context.edition.has(Change::BytesOfParquet) {
                parquet_bytes::join_spellings(raw, table);
            }
            if !json::starts_record(raw) && context.edition.has(Change::ListsAsRecords) {
                adopt(raw, table, 0, None, true);
            }
            if layout.is_cloudwatch() {
                cloudwatch::parse_message(raw, table, scratch).unwrap_or(JSON)
            } else {
                JSON
            }
        }
        _ if json::starts_record(raw) => {
            if context.edition.has(Change::BrokenJson) {
                add_broken_json(raw, &mut fields);
            }
            // Rules choose their records by format too.
            if fields.table.nodes.count() > 0 { JSON } else { TEXT }
        }
        Layout::Asides => TEXT,
        _ if fields.look_for_rare_bytes() && memchr(COLOUR_ESCAPE, raw).is_some() => {
            parse_coloured(raw, table, scratch)
        }
        _ => parse_line(raw, &mut fields),
    };
}

#[inline]
fn attempt(format: &LineFormat, line: &[u8], fields: &mut Fields<'_>) -> Option<&'static str> {
    fields.attempt(|fields| (format.parse)(line, fields)).map(|()| format.name)
}

fn parse_line(line: &[u8], fields: &mut Fields<'_>) -> &'static str {
    // Pairs come last, since an exported line may consist of them.
    let found = parse_particular(line, fields).or_else(|| attempt(&key_value::FORMAT, line, fields));
    found.unwrap_or_else(|| {
        key_value::add_pairs(line, fields);
        TEXT
    })
}

/// Tries every format but the last, which is that of pairs.
#[inline]
fn parse_particular(line: &[u8], fields: &mut Fields<'_>) -> Option<&'static str> {
    if fields.table.log_format.is_some()
        && let Some(format) = attempt(&web_access::FORMAT, line, fields)
    {
        return Some(format);
    }
    let (all, possible) =
        (below(LINE_FORMATS.len() - 1), u64::from(possible_formats(line, fields.may_have_rare_bytes)));
    debug_assert_eq!(ones(all & !possible).find_map(|at| attempt(&LINE_FORMATS[at], line, fields)), None);
    let mut formats = ones(all & possible).map(|at| &LINE_FORMATS[at]);
    formats.find_map(|format| attempt(format, line, fields)).or_else(|| exported::parse(line, fields))
}

/// The line without its colours is one more field, and gives the other fields and the time.
#[cold]
fn parse_coloured(raw: &[u8], table: &mut Table, scratch: &Cell<Vec<u8>>) -> &'static str {
    let mut line = scratch.take();
    line.clear();
    strip_colours(raw, &mut line);
    Fields::new(table, raw, raw, 0).add_decoded("plain_text", |out| out.extend_from_slice(&line));
    let span = Span::new(table.text.len() - line.len(), table.text.len());
    table.plain_line = Some(span);
    let format = parse_line(&line, &mut Fields::new(table, raw, &line, span.start as usize));
    scratch.set(line);
    format
}

/// Whether its format may give a value a second spelling as a reading: Parquet's bytes, or a pair before bars, tabs or a CR.
#[inline]
pub(crate) fn may_spell_twice(context: &Context, record: &[u8]) -> bool {
    let has_cells = || {
        let first = memchr::memchr3(b'|', b'\t', b'\r', record);
        first.is_some_and(|at| memchr::memchr2(b'=', b'\r', &record[at..]).is_some())
    };
    context.edition.has(Change::PairsInCells) && (matches!(context.layout, Layout::JsonLines) || has_cells())
}

/// Whether a record that came out as text was meant to have fields.
pub(crate) fn should_have_fields(context: &Context, record: &[u8]) -> bool {
    let is_chosen = matches!(&context.layout, Layout::Lines { only: Some(name) } if name != TEXT);
    let is_json = record
        .trim_ascii_start()
        .strip_prefix(b"{")
        .is_some_and(|rest| rest.trim_ascii_start().starts_with(b"\""));
    let is_xml = matches!(record.trim_ascii(), [b'<', b'A'..=b'Z' | b'a'..=b'z', .., b'>']);
    let is_text_by_choice = !is_chosen && matches!(context.layout, Layout::Lines { only: Some(_) });
    (is_chosen || context.log_format.is_some() || is_json || is_xml || context.is_unnamed_table)
        && !is_text_by_choice
}

/// For a line on its own, while a file's layout is being decided.
fn format_of(line: &[u8]) -> &'static str {
    format_in(&Context::default(), line)
}

fn format_in(context: &Context, line: &[u8]) -> &'static str {
    let mut table = Table::default();
    parse(context, line, None, &mut table, &Cell::default());
    table.format
}

/// `spans` are the records in the head of the file, which is the same whatever the size of a block.
pub(crate) fn learn_line_habits(context: &mut Context, bytes: &[u8], spans: &[Span]) {
    if matches!(context.layout, Layout::Lines { .. } | Layout::Rows(_)) {
        let lines = Vec::from_iter(spans.iter().map(|span| span.of(bytes)));
        let mut trial = context.clone();
        context.habits = LineHabits::learn(&lines, |habits, line| {
            trial.habits = habits;
            format_in(&trial, line)
        });
    }
}

/// Whether a line starts with a time, or is of a log's own format.
pub(crate) fn starts_entry(line: &[u8]) -> bool {
    crate::time::in_text::leading(line, Default::default()).is_some()
        || ![TEXT, key_value::FORMAT.name].contains(&format_of(line))
}

/// Whether a line has a time or a known format, and so is no title or row of column names.
fn is_log_line(line: &[u8]) -> bool {
    format_of(line) != TEXT
        || crate::time::scan(line.strip_prefix(b"[").unwrap_or(line), Default::default())
            .is_some_and(|(civil, _)| civil.has_clock)
        // A title may hold a time too, but not after a level, and not to the millisecond.
        || crate::time::find_with_clock(line).is_some_and(|time| {
            let mut words = line[..time.start].split(|byte| !byte.is_ascii_alphabetic());
            matches!(line[time], [.., b',', _, _, _])
                || words.find(|word| !word.is_empty()).is_some_and(|word| word.iter().all(u8::is_ascii_uppercase) && crate::time::is_level(word))
        })
}

/// Whether any format could add to this record's text.
#[inline]
pub(crate) fn may_decode(context: &Context, record: &[u8]) -> bool {
    let (has_escapes, has_doubled_quotes) = dispatch!(Level::new(), simd => signs_of_escapes(simd, record));
    match context.layout.header() {
        _ if context.log_format.is_some() => true,
        Some(header) if header.may_respell(record) => true,
        Some(header) if header.has_quotes() => {
            has_doubled_quotes || has_escapes && memchr::memmem::find(record, br#"\""#).is_some()
        }
        Some(_) => has_escapes || has_doubled_quotes,
        None => {
            has_escapes
                || web_error::may_split_ipv6(record)
                || sudo::may_have_command(record)
                || web_client::may_be_named_or_planted(record)
                || load_balancer::may_be_carried(record)
                || !json::starts_record(record)
                    && (has_doubled_quotes || load_balancer::may_split_ipv6(record))
        }
    }
}

#[inline(always)]
fn signs_of_escapes<S: Simd>(simd: S, record: &[u8]) -> (bool, bool) {
    let (mut escapes, mut doubled_quotes) = (0, 0);
    // Chunks overlap, so that each pair of bytes lies in one.
    for position in (0..record.len()).step_by(CHUNK - 1) {
        let chunk = Chunk::at(simd, record, position);
        let quotes = chunk.equal(b'"');
        escapes |= chunk.bits(chunk.bytes.simd_eq(b'\\') | chunk.bytes.simd_eq(COLOUR_ESCAPE));
        doubled_quotes |= quotes & quotes >> 1;
    }
    (escapes != 0, doubled_quotes != 0)
}
