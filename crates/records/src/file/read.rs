//! Streaming a whole file as blocks at indexing time.

use std::io::{BufRead, BufReader, Read};
use std::ops::{ControlFlow, Range};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use spoor_model::rotation::uncompressed;
use spoor_model::{FileId, FileRef, FileVersion, ReadSettings, Reading, SourceId, Tag, Timestamp};

use super::asides::Asides;
use super::bookkeeping::Bookkeeping;
use super::garbled;
use super::numbering::Numbering;
use super::resume::{Cut, Head, Resume};
use crate::codec::{Content, FILL_BYTES_MIN, Location, checksum, encoding_named};
use crate::dating::{self, Carry};
use crate::edition::{Change, Edition};
use crate::formats::Context;
use crate::framing::{Detected, Framer, Progress, joined, split_lines};
use crate::shape::LogFormat;
use crate::shape::Shape;
use crate::text::Span;
use crate::time::{TimeRules, TimeSettings};
use crate::{Block, Parser, ReadError, formats, limits};

/// How much of a file decides its layout.
const HEAD_BYTES: usize = 64 << 10;
/// It is more where the rows of a table are so long that this holds too few.
const WIDE_HEAD_BYTES: usize = 1 << 20;
/// How much of the head shows the habits of its times.
const SAMPLE_BYTES: usize = 16 << 10;
/// What is first decoded past a cut to finish the record there. Searches fetch whatever this overshoots.
const FIRST_EXTRA_BYTES: usize = 2 << 10;
const ENDS_IN_RETURNS: &str =
    "its last record has several parts that end in CR; if those are lines, set the source's line_end to cr";

#[derive(Clone, Copy, Debug)]
pub struct ReadOptions {
    /// The uncompressed size to aim for. Any value from 1 works; at most 16 MiB is used.
    pub block_bytes: usize,
    /// The [`Reading::version`] to read by. One before that of format 4 cannot be had.
    pub reading: u16,
    /// The input is the index's copy of a Parquet file, whose text no longer shows that each line is one row.
    pub is_of_rows: bool,
}

impl Default for ReadOptions {
    fn default() -> Self {
        Self { block_bytes: 1 << 20, reading: Reading::VERSION, is_of_rows: false }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileSummary {
    /// Asides are not counted.
    pub records: u64,
    pub blocks: u64,
    /// Uncompressed size.
    pub bytes: u64,
    /// Outermost first, such as `["gzip", "utf-16"]`.
    pub encodings: Vec<String>,
    /// Something the user must be told although every line was read, such as ambiguous dates.
    pub warning: Option<String>,
    /// Why some of the file cannot be read: damage, before which the records were given, or a record's length.
    pub unreadable: Option<String>,
    /// Records with bytes that are no text in the file's encoding, so that words in them may not be found.
    pub garbled_records: u64,
    /// Some of those may be whole lines, compressed or in UTF-16, of which no word can be found.
    pub may_hide_lines: bool,
    /// It ends inside a list of JSON records, so it was cut short. All that it holds was read.
    pub ends_in_list: bool,
    /// Likewise inside a record of JSON or XML.
    pub ends_in_record: bool,
    /// The last record of an [open](Following::is_open) file was left out, or its list of records goes on.
    pub is_unfinished: bool,
    /// It is open, and ends in zeros that its writer may fill. `bytes` is without them.
    pub has_fill: bool,
}

/// For a reader that follows a log from version to version.
pub struct Following<'a> {
    /// Its writer may be in the middle of a record, so a last one that is not plainly whole is left out.
    pub is_open: bool,
    /// Is given all the text in order, up to a record that is left out, and only the start of an open file's fill.
    /// A block's text comes after the block.
    pub on_text: &'a mut dyn FnMut(&[u8]),
    /// The text of the blocks of asides of the file that the input is a copy of. Any that the copy lacks are given too.
    /// It is read only after all of the input, and its errors are the caller's to notice.
    pub earlier_asides: Option<&'a mut dyn Read>,
    /// Given a record's number and its place in the text, the time of an earlier version that already had it.
    pub first_time: Option<&'a dyn Fn(u64, Range<u64>) -> Option<Timestamp>>,
}

/// Refuses an unknown format, encoding or time zone, and a layout that is none. Call it when a source is saved.
pub fn check_settings(settings: &ReadSettings) -> Result<(), ReadError> {
    formats::check_name(settings.format.as_deref())?;
    crate::shape::wrapping::Declared::check(settings.wrapper.as_deref())?;
    encoding_named(settings.encoding.as_deref())?;
    LogFormat::of(&settings.into())?;
    TimeRules::new(settings.into(), Timestamp::default()).map(drop)
}

/// A `FileRef` for bytes that are in no source, as in `rule test` and tests.
pub fn loose_file(key: &str, modified: Timestamp) -> Arc<FileRef> {
    let version = FileVersion::new(Tag::Unknown, 0, modified);
    Arc::new(FileRef { id: FileId(0), source: SourceId(0), key: key.into(), version })
}

/// Streams a file as blocks of whole records. `Break` stops early and still gives `Ok`.
///
/// A file that is damaged gives the records before the damage, and is an error only if there are none. An error may
/// show after blocks have been given out; drop them all then.
pub fn read_file(
    mut input: impl Read,
    file: Arc<FileRef>,
    settings: &ReadSettings,
    options: ReadOptions,
    mut sink: impl FnMut(&Block<'_>) -> ControlFlow<()>,
) -> Result<FileSummary, ReadError> {
    let following =
        Following { is_open: false, on_text: &mut |_| {}, earlier_asides: None, first_time: None };
    follow_file(&mut input, file, settings, options, following, &mut sink)
}

/// As [`read_file`].
pub fn follow_file(
    input: &mut dyn Read,
    file: Arc<FileRef>,
    settings: &ReadSettings,
    options: ReadOptions,
    following: Following<'_>,
    sink: &mut dyn FnMut(&Block<'_>) -> ControlFlow<()>,
) -> Result<FileSummary, ReadError> {
    follow_excerpt(input, Numbering::default(), file, settings, options, following, sink)
}

/// Likewise for an input that has only some of its file's records.
pub fn follow_excerpt(
    input: &mut dyn Read,
    mut numbering: Numbering,
    file: Arc<FileRef>,
    settings: &ReadSettings,
    options: ReadOptions,
    Following { is_open, on_text, earlier_asides, first_time: arrival }: Following<'_>,
    sink: &mut dyn FnMut(&Block<'_>) -> ControlFlow<()>,
) -> Result<FileSummary, ReadError> {
    formats::check_name(settings.format.as_deref())?;
    let time = TimeRules::new(TimeSettings::from(settings), file.version.modified)?;
    let shape = Shape::from(settings);
    let mut context = Context { time, log_format: LogFormat::of(&shape)?, shape, ..Context::default() };
    let edition = Edition::of_reading(options.reading);
    (context.edition, context.time.edition) = (edition, edition);
    let (bookkeeping, mut start) =
        (Bookkeeping::named(&file.key).filter(|_| edition.has(Change::BookkeepingIsNoLog)), Vec::new());
    let no_log = || FileSummary {
        warning: Some("it is a table's own bookkeeping, and no log".into()),
        ..FileSummary::default()
    };
    if let Some(kind) = bookkeeping {
        (&mut *input).take(Bookkeeping::LONGEST_MAGIC).read_to_end(&mut start)?;
        if kind.has_magic(&start) {
            return Ok(no_log());
        }
    }
    let mut input = start.chain(input);
    let mut content = Content::open(&mut input, options.block_bytes.clamp(1, 16 << 20), edition, settings)?;
    let mut summary = FileSummary { encodings: content.encodings(), ..FileSummary::default() };

    if is_open {
        content.end_before_fill();
    }
    skip_zeros(&mut content, on_text)?;
    // A log may be given its room before its lines, but zeros are no start of a compressed file.
    if content.position() + content.fill_bytes() > 0
        && content.is_finished()
        && uncompressed(&file.key) != file.key
        && summary.encodings.is_empty()
    {
        if !is_open {
            return Err(ReadError::Damaged("it holds nothing but zeros".into()));
        }
        summary.is_unfinished = true;
    }
    let mut asides = Asides::new(earlier_asides.is_some());
    let is_json_lines = content.is_json_lines() || options.is_of_rows;
    let head = read_head(&mut content)?;
    if bookkeeping.is_some_and(|kind| kind.fills(head)) {
        return Ok(no_log());
    }
    let Detected { mut framer, preamble, is_unnamed_table } = if is_json_lines {
        Detected::json_lines()
    } else {
        Framer::detect(head, &file.key, settings, context.log_format.as_deref(), edition)
    };
    framer.edition = edition;
    let mut above = Vec::new();
    split_lines(&head[..preamble], framer.line_end, &mut above);
    above.iter().for_each(|line| asides.add(&[line.of(head)]));
    context.is_unnamed_table = is_unnamed_table;
    let (mut spans, mut carry) = (Vec::new(), Carry::default());
    let (mut ahead, body) = (framer.clone(), &head[preamble..]);
    let mut sampled = Progress::default();
    ahead.frame(body, SAMPLE_BYTES, true, &mut sampled, &mut spans);
    context.layout = ahead.layout;
    dating::learn_habits(
        &mut context,
        &file.key,
        joined(body, &sampled.runs).as_deref().unwrap_or(body),
        &spans,
    );
    on_text(&content.bytes()[..preamble]);
    content.advance(preamble);

    let (origin, misfit) = (content.origin(), content.misfit());
    let (mut first_oversized, mut ends_in_returns) = (None, false);
    let (mut is_cut_in_list, mut has_broken_list, mut binary_bytes) = (false, false, 0);
    // Asides have the time of the first record, so that a search of the records' time finds them.
    let (mut first_time, mut flow) = (None, ControlFlow::Continue(()));
    while !content.is_finished() && flow.is_continue() {
        let (first_record, most) = numbering.next_run();
        let Framed { progress, starts, oversized } =
            frame_next(&mut content, &mut framer, &mut spans, most, is_open, settings)?;
        numbering.advance(spans.len() as u64);
        progress.asides.iter().for_each(|aside| aside.add_to(&mut asides, content.bytes()));
        let framed = progress.position;
        if !spans.is_empty() {
            let length = progress.kept;
            context.layout.clone_from(&framer.layout);
            context.envelopes = progress.envelopes;
            let joined = joined(content.bytes(), &progress.runs);
            let text = joined.as_deref().unwrap_or(content.bytes());
            dating::learn_date_order(&mut context, text, &spans);
            let is_last_block = content.has_all() && framed == content.bytes().len();
            let (records, sections) =
                ((text, &spans[..], first_record), starts.iter().map(|it| it.records_before));
            carry.pass_through(&mut context, records, sections, is_last_block);
            if let Some(arrival) = arrival.filter(|_| edition.has(Change::FirstTimes)) {
                let place = |span: &Span| {
                    content.position() + u64::from(span.start)..content.position() + u64::from(span.end)
                };
                let run = |(number, span)| {
                    let time = arrival(number, place(span)).filter(|it| *it < file.version.modified)?;
                    Some((number..number + 1, time))
                };
                context.first_times = (first_record..).zip(&spans).filter_map(run).collect();
            }
            let offsets: Vec<usize> = starts.iter().map(|start| start.offset).collect();
            let locations = content.locate(&offsets, length);
            let raw = locations[0].raw.start..locations[locations.len() - 1].raw.end;
            let written = &content.bytes()[..length];
            let bytes = joined.as_ref().map_or(written, |text| &text[..length]);
            let resume = describe(written, starts, &locations, progress.plain_lines, &context);
            let block = Block {
                file: file.clone(),
                first_record,
                bytes,
                written: joined.is_some().then_some(written),
                spans: &spans,
                context: &context,
                raw,
                resume: &resume.encode(),
                sidecar: content.sidecar(),
                heirs: Default::default(),
                identity: Default::default(),
            };
            if summary.records == 0 {
                first_time = Some(Parser::default().parse(&block, block.record(0)).time());
            }
            asides.meet_records(&block, summary.records == 0);
            // Before the sink, which drives the text out of the cache.
            let garbled = garbled::count(bytes, &spans, origin);
            flow = sink(&block);
            summary.records += spans.len() as u64;
            summary.blocks += 1;
            summary.ends_in_record |= progress.is_cut;
            summary.ends_in_record |= is_last_block
                && progress.runs.last().is_none_or(|run| run.start + run.text.len() < length)
                && spans.last().is_some_and(|last| {
                    framer.breaks_off(last.of(bytes), &content.bytes()[last.start as usize..])
                });
            ends_in_returns = is_last_block
                && settings.line_end.is_none()
                && framer.line_end == b'\n'
                && bytes.ends_with(b"\r")
                && spans.last().is_some_and(|last| last.of(bytes).contains(&b'\r'));
            summary.garbled_records += garbled;
            binary_bytes += if garbled > 0 { garbled::binary_bytes(bytes, &spans, origin) } else { 0 };
            summary.may_hide_lines =
                summary.may_hide_lines || garbled > 0 && garbled::may_hide_lines(bytes, &spans, origin);
        }
        is_cut_in_list |= progress.is_cut_in_list;
        has_broken_list = progress.ends_in_broken_list || has_broken_list && spans.is_empty();
        summary.ends_in_list = is_cut_in_list || has_broken_list || framer.is_in_list();
        let passed = if oversized.is_some() { framed } else { progress.kept };
        summary.is_unfinished |= is_open && passed < framed;
        on_text(&content.bytes()[..passed]);
        content.advance(framed);
        if let Some(oversized) = oversized.filter(|_| flow.is_continue()) {
            first_oversized.get_or_insert(summary.records + 1);
            if oversized == Rest::Unread {
                skip_record(&mut content, &framer, on_text)?;
            }
        }
        if flow.is_continue() && asides.is_full() {
            flow = asides.take(&file, &context, first_time).map_or(flow, |block| sink(&block.as_block()));
        }
    }
    let earlier = earlier_asides.filter(|_| flow.is_continue() && content.damage().is_none());
    for aside in
        earlier.into_iter().flat_map(|it| BufReader::new(it).split(Framer::ASIDE_END)).map_while(Result::ok)
    {
        if flow.is_continue() && asides.is_full() {
            flow = asides.take(&file, &context, first_time).map_or(flow, |block| sink(&block.as_block()));
        }
        asides.add_if_unmet(&aside);
    }
    let too_long = first_oversized.map(|number| {
        let mebibytes = limits::RECORD_BYTES >> 20;
        ReadError::Refused(format!(
            "record {number} is longer than the limit of {mebibytes} MiB, and is left out"
        ))
    });
    let damage =
        content.damage().filter(|_| flow.is_continue()).map(|cause| ReadError::Damaged(cause.into()));
    if let Some(error) = damage.or(too_long) {
        summary.unreadable = Some(if summary.records == 0 { return Err(error) } else { error.to_string() });
    }
    if let Some(block) = flow.is_continue().then(|| asides.take(&file, &context, first_time)).flatten() {
        let _ = sink(&block.as_block());
    }
    summary.ends_in_list &= flow.is_continue() && summary.unreadable.is_none();
    summary.is_unfinished |= is_open && std::mem::take(&mut summary.ends_in_list);
    summary.bytes = content.position();
    summary.may_hide_lines |= 2 * binary_bytes > summary.bytes;
    summary.has_fill = content.fill_bytes() > 0;
    if summary.has_fill && !summary.is_unfinished {
        on_text(&[0; FILL_BYTES_MIN]);
    }
    let of_line_ends = ends_in_returns.then(|| ENDS_IN_RETURNS.into());
    summary.warning =
        misfit.or(of_line_ends).or_else(|| context.time.warning()).or_else(|| warning_of_layout(&context));
    Ok(summary)
}

/// A log that is truncated under a writer which keeps its place starts with as many zeros as it had bytes.
fn skip_zeros(content: &mut Content<'_>, on_text: &mut dyn FnMut(&[u8])) -> Result<(), ReadError> {
    loop {
        content.fill(HEAD_BYTES)?;
        let zeros = content.bytes().iter().take_while(|&&byte| byte == 0).count();
        if zeros == 0 {
            return Ok(());
        }
        on_text(&content.bytes()[..zeros]);
        content.advance(zeros);
    }
}

fn read_head<'a>(content: &'a mut Content<'_>) -> Result<&'a [u8], ReadError> {
    content.fill(HEAD_BYTES)?;
    let head = &content.bytes()[..content.bytes().len().min(HEAD_BYTES)];
    let is_wide = memchr::memchr2_iter(b'\n', b'\r', head).nth(5).is_none()
        && !matches!(head.trim_ascii_start().first(), Some(b'{' | b'[' | b'<'));
    let length = if is_wide { WIDE_HEAD_BYTES } else { HEAD_BYTES };
    content.fill(length)?;
    Ok(&content.bytes()[..content.bytes().len().min(length)])
}

fn warning_of_layout(context: &Context) -> Option<String> {
    if context.is_unnamed_table {
        let advice = "if the first row does name them, set the source's format to csv";
        return Some(format!(
            "it looks like a table, but no row names the columns, so it has no fields; {advice}"
        ));
    }
    if context.layout.header().is_some_and(|header| header.may_be_banner()) {
        let advice = "set the source's format to csv if it is, and to text if it is not";
        return Some(format!(
            "its first line was taken for a row of names, but may be a banner over a log; {advice}"
        ));
    }
    let most =
        context.layout.header().map(|header| header.columns.len()).filter(|&it| it == limits::COLUMNS)?;
    Some(format!("columns after the first {most} are named by their position, as column{}", most + 1))
}

/// How things stood where a section starts.
struct SectionStart {
    offset: usize,
    records_before: usize,
    framer: Framer,
}

fn describe(
    bytes: &[u8],
    starts: Vec<SectionStart>,
    locations: &[Location],
    plain_lines: bool,
    context: &Context,
) -> Resume {
    let checksum_of = |section: usize| {
        checksum(
            &bytes[starts[section].offset..starts.get(section + 1).map_or(bytes.len(), |next| next.offset)],
        )
    };
    let raw_start = locations[0].raw.start;
    let mut raw_end = raw_start;
    let cut = |section: usize| {
        let (before, start, location) = (&starts[section - 1], &starts[section], &locations[section]);
        let raw_before = std::mem::replace(&mut raw_end, locations[section - 1].raw.end);
        Cut {
            bytes: (start.offset - before.offset) as u32,
            records: (start.records_before - before.records_before) as u32,
            raw_bytes: raw_end - raw_before,
            entry: location.entry.map(|entry| (entry, location.raw.start - raw_start)),
            framer: (start.framer != before.framer).then(|| start.framer.clone()),
            checksum: checksum_of(section),
        }
    };
    let cuts = (1..starts.len()).map(cut).collect();
    let head = Head {
        entry: locations[0].entry.expect("there is a way into every block"),
        checksum: checksum_of(0),
        framer: starts[0].framer.clone(),
        plain_lines,
        time: context.time.settings.clone(),
    };
    Resume::new(head, cuts, context)
}

fn skip_record(
    content: &mut Content<'_>,
    framer: &Framer,
    on_text: &mut dyn FnMut(&[u8]),
) -> Result<(), ReadError> {
    let mut record = framer.oversized(content.bytes());
    while !content.is_finished() {
        let end = record.end_in(content.bytes());
        let passed = end.unwrap_or(content.bytes().len());
        on_text(&content.bytes()[..passed]);
        content.advance(passed);
        if end.is_some() {
            break;
        }
        content.fill(WIDE_HEAD_BYTES)?;
    }
    Ok(())
}

struct Framed {
    progress: Progress,
    starts: Vec<SectionStart>,
    /// The block ends before a record that is too long.
    oversized: Option<Rest>,
}

/// Whether the framer has got past a record that is too long.
#[derive(PartialEq)]
enum Rest {
    Passed,
    Unread,
}

/// Finds the records and the sections of the next block, decoding as little beyond them as it can.
fn frame_next(
    content: &mut Content<'_>,
    framer: &mut Framer,
    spans: &mut Vec<Span>,
    most_records: Option<u64>,
    is_open: bool,
    settings: &ReadSettings,
) -> Result<Framed, ReadError> {
    let mut oversized = None;
    spans.clear();
    let trusts_quotes = settings.format.as_deref() == Some(formats::CSV);
    let mut progress = Progress { may_grow: is_open, trusts_quotes, ..Progress::default() };
    let mut starts = Vec::<SectionStart>::new();
    let mut cuts = content.next_cuts()?.into_iter().peekable();
    let mut starts_section = true;
    'cuts: while let Some(&end) = cuts.peek()
        && most_records.is_none_or(|most| (spans.len() as u64) < most)
    {
        // To stop after so many records, it takes them one by one.
        let before = progress.position;
        let cut = if most_records.is_some() { end.min(before + 1) } else { end };
        // No section is left without a record.
        if starts_section && starts.last().is_none_or(|last| last.records_before < spans.len()) {
            let (offset, records_before) = (progress.position, spans.len());
            starts.push(SectionStart { offset, records_before, framer: framer.clone() });
        }
        while !framer.frame(content.bytes(), cut, content.has_all(), &mut progress, spans) {
            let unfinished = content.bytes().len() - progress.position;
            if unfinished > limits::RECORD_BYTES + HEAD_BYTES {
                oversized = Some(Rest::Unread);
                break 'cuts;
            }
            let extra = unfinished.clamp(FIRST_EXTRA_BYTES, limits::RECORD_BYTES / 4);
            content.fill(content.bytes().len() + extra)?;
        }
        if spans.last().is_some_and(|last| (last.end - last.start) as usize > limits::RECORD_BYTES) {
            oversized = Some(Rest::Passed);
            break;
        }
        starts_section = cuts.next_if(|_| cut == end || progress.position == before).is_some();
    }
    progress.kept = progress.held_from.unwrap_or(progress.position);
    // Half a line could match what the whole one does not.
    let is_cut_off = |last: &Span| {
        let rest = &content.bytes()[last.start as usize..];
        (content.damage().is_some() || (is_open && content.has_all()))
            && progress.position == content.bytes().len()
            && last.start as usize >= progress.seen_to
            && !framer.is_complete(last.of(content.bytes()), rest)
    };
    if let Some(left_out) = spans.pop_if(|last| oversized == Some(Rest::Passed) || is_cut_off(last)) {
        progress.kept = left_out.start as usize;
        progress.envelopes.truncate(spans.len());
    }
    while starts.pop_if(|last| last.records_before >= spans.len()).is_some() {}
    let stored =
        |start: SectionStart| SectionStart { framer: start.framer.stored_for_block(framer), ..start };
    Ok(Framed { progress, starts: starts.into_iter().map(stored).collect(), oversized })
}
