//! Finds where records begin and end.
//!
//! A block is framed twice: while indexing, when the rest of the file follows it, and while searching, when
//! nothing does. Both must give the same records. So a decision may look past its own record only to give
//! up on something (a quote or brace that never closes), and running out of bytes must give up likewise.

mod azure_flow;
mod batch;
mod broken;
mod counted;
mod json;
mod json_tokens;
mod modsecurity;
mod oversized;
mod page;
mod pieces;
mod quoted;
mod unclosed;
mod xml;
mod zeros;

use fearless_simd::{Level, dispatch};
use memchr::{memchr, memchr_iter, memchr2, memchr3};
use serde::{Deserialize, Serialize};
use spoor_model::{LineEnd, ReadSettings};

use crate::edition::{Change, Edition};
use crate::formats::{self, Envelopes, Header, HeaderLine, Layout};
use crate::shape::LogFormat;
use crate::text::Span;
use crate::text::vector::each_sparse;

pub(crate) use batch::{batch_around, may_be_batch};
pub(crate) use json::members;
pub(crate) use oversized::Oversized;
pub(crate) use pieces::{Run, joined};
use unclosed::Unclosed;

const BYTE_ORDER_MARK: &[u8] = b"\xef\xbb\xbf";

/// Everything that framing remembers from one record to the next.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Framer {
    pub layout: Layout,
    /// `\n`, or `\r` in a file that starts with only those.
    pub line_end: u8,
    json: json::State,
    /// The block says which.
    #[serde(skip)]
    pub edition: Edition,
}

pub(crate) struct Progress {
    pub position: usize,
    /// Where the block ends, which is earlier only before a record that is cut off.
    pub kept: usize,
    /// So far, [`split_lines`] finds the same records.
    pub plain_lines: bool,
    pub envelopes: Envelopes,
    pub asides: Vec<Aside>,
    /// The records in them lie in the [`joined`] text.
    pub runs: Vec<Run>,
    /// The last record is what was left of a list of JSON records, which breaks off in it.
    pub ends_in_broken_list: bool,
    /// The bytes end inside a document, whatever records its remains have given.
    pub is_cut: bool,
    /// Likewise inside a list of records.
    pub is_cut_in_list: bool,
    /// The bytes up to here decided how records are framed, so nothing may end before it.
    pub seen_to: usize,
    /// The bytes at hand may be all there is only for now.
    pub may_grow: bool,
    /// The source's format says that the file is CSV, so a quote that is open there will close.
    pub trusts_quotes: bool,
    /// Where a record starts that such bytes end in, after a line end. Its lines were not given out as records.
    pub held_from: Option<usize>,
    pub unclosed: Unclosed,
    pub entry_ends: modsecurity::Ends,
    pub counts: counted::Seen,
}

/// Text that is no record.
#[derive(Clone, Copy)]
pub(crate) enum Aside {
    Text(Span),
    /// Of a JSON object, parted by commas.
    Members(Span),
    /// Likewise, before CloudWatch's events, which have some of them as fields.
    EnvelopeMembers(Span),
    /// That of a page's list, or of an object around one, with its quotes. It may be data, such as an account's name.
    Key {
        key: Span,
        is_of_list: bool,
    },
}

impl Default for Progress {
    fn default() -> Self {
        Self {
            position: 0,
            kept: 0,
            plain_lines: true,
            envelopes: Envelopes::default(),
            asides: Vec::new(),
            runs: Vec::new(),
            ends_in_broken_list: false,
            is_cut: false,
            is_cut_in_list: false,
            seen_to: 0,
            may_grow: false,
            trusts_quotes: false,
            held_from: None,
            unclosed: Unclosed::default(),
            entry_ends: Default::default(),
            counts: Default::default(),
        }
    }
}

/// The bytes at hand.
#[derive(Clone, Copy)]
struct Window<'a> {
    bytes: &'a [u8],
    is_whole: bool,
    line_end: u8,
    edition: Edition,
    unclosed: Option<&'a Unclosed>,
}

/// The bytes at hand end before the answer is known.
struct NeedMore;

/// One indivisible move through the bytes.
struct Advance {
    record: Option<Span>,
    aside: Option<Aside>,
    next: usize,
    is_plain_line: bool,
    layout: Option<Layout>,
    /// See [`Progress::seen_to`].
    seen_to: usize,
    /// The bytes end inside the document that the record starts.
    is_cut: bool,
}

impl Advance {
    fn skip_to(next: usize) -> Self {
        Self {
            record: None,
            aside: None,
            next,
            is_plain_line: false,
            layout: None,
            seen_to: 0,
            is_cut: false,
        }
    }
}

/// A window on a text that is all there.
fn whole(bytes: &[u8]) -> Window<'_> {
    Window { bytes, is_whole: true, line_end: b'\n', edition: Edition::default(), unclosed: None }
}

impl Window<'_> {
    /// Fails unless what is at hand is all there is.
    fn require_whole(self) -> Result<(), NeedMore> {
        if self.is_whole { Ok(()) } else { Err(NeedMore) }
    }

    /// As if the file ended at `limit`, once that much is at hand.
    #[inline]
    fn up_to(self, limit: usize) -> Self {
        self.bytes.get(..limit).map_or(self, |bytes| Self { bytes, is_whole: true, ..self })
    }

    /// A byte besides `line_end` that may end a line.
    #[inline]
    fn other_end(self) -> u8 {
        match self.line_end {
            line_end if self.edition.lacks(Change::MixedLineEnds) => line_end,
            0 => b'\n',
            _ => 0,
        }
    }

    /// Whether `\n` ends a line as surely as `\r` does. What started with those may have been a progress bar.
    #[inline]
    fn has_both_ends(self) -> bool {
        self.line_end == b'\r' && self.edition.has(Change::MixedLineEnds)
    }

    /// The rest of the line as a record, unless it is blank.
    #[inline]
    fn line(self, start: usize) -> Result<Advance, NeedMore> {
        if self.has_both_ends() {
            return zeros::line(self, start);
        }
        let (end, next) = match memchr2(self.line_end, self.other_end(), &self.bytes[start..]) {
            Some(length) if self.bytes[start + length] != self.line_end => return zeros::line(self, start),
            Some(length) => (start + length, start + length + 1),
            None => self.require_whole().map(|()| (self.bytes.len(), self.bytes.len()))?,
        };
        Ok(Advance {
            record: trim_line(self.bytes, start, end),
            is_plain_line: true,
            ..Advance::skip_to(next)
        })
    }
}

/// Byte-order marks turn up inside files that were joined, and zeros in files that were being written
/// during a crash or a rotation.
#[inline]
fn trim_line(bytes: &[u8], mut start: usize, mut end: usize) -> Option<Span> {
    if let [b'!'..=b'~', .., b' '..=u8::MAX] = bytes[start..end] {
        return Some(Span::new(start, end));
    }
    while end > start && bytes[end - 1] == b'\r' {
        end -= 1;
    }
    loop {
        match &bytes[start..end] {
            [0, ..] => start += 1,
            line if line.starts_with(BYTE_ORDER_MARK) => start += BYTE_ORDER_MARK.len(),
            line => return (!line.iter().all(u8::is_ascii_whitespace)).then(|| Span::new(start, end)),
        }
    }
}

pub(crate) fn split_lines(bytes: &[u8], line_end: u8, spans: &mut Vec<Span>) {
    let mut start = 0;
    let mut end_line = |end: usize| {
        spans.extend(trim_line(bytes, start, end));
        start = end + 1;
    };
    dispatch!(Level::new(), simd => each_sparse(simd, bytes, line_end, &mut end_line));
    end_line(bytes.len());
}

/// Syslog over TCP may end each message with a zero.
fn starts_with_zero_ends(bytes: &[u8]) -> bool {
    bytes.starts_with(b"<")
        && memchr_iter(0, bytes)
            .any(|at| bytes[at - 1] >= b' ' && matches!(bytes[at + 1..], [b'<', b'0'..=b'9', ..]))
}

/// Whether the first lines end in CR alone. Before an LF, only a table's header and first row vouch for that, since a client's text in
/// a log's first line may hold CRs too.
fn starts_with_returns(bytes: &[u8], key: &str, format: Option<&str>) -> bool {
    let Some(feed) = memchr(b'\n', bytes) else { return bytes.contains(&b'\r') };
    let mut lines = Vec::new();
    if bytes[..feed].trim_ascii().contains(&b'\r') {
        split_lines(bytes, b'\r', &mut lines);
    }
    let [names, row, ..] = lines[..] else { return false };
    let is_whole = |line: Span| {
        let parts = || line.of(bytes).split(|&byte| byte == b'"');
        parts().count() % 2 == 1
            && !parts().step_by(2).any(|unquoted| unquoted.contains(&b'\n'))
            && matches!(bytes[line.end as usize..], [b'\r'] | [b'\r', b' '..=u8::MAX, ..])
    };
    is_whole(names) && is_whole(row) && {
        let head = formats::Head { bytes, lines: &lines, key };
        let (layout, preamble) = formats::detect(&head, format);
        layout.header().is_some_and(|header| format.is_some() || !formats::has_log_after_feed(&head, header))
            && preamble <= row.start as usize
    }
}

/// Whether more entries start after a CR alone than there are LFs. Fewer may be a client's text, which must split no line.
fn has_mostly_returns(bytes: &[u8]) -> bool {
    let feeds = memchr_iter(b'\n', bytes).count();
    if memchr_iter(b'\r', bytes).count() <= feeds {
        return false;
    }
    let is_end = |byte: &u8| matches!(byte, b'\r' | b'\n');
    let after_returns = memchr_iter(b'\r', bytes).filter_map(|at| bytes[at + 1..].split(is_end).next());
    let entries = after_returns.filter(|line| formats::starts_entry(line)).count();
    // Nothing follows the last, so it counts if it ends one.
    let last = bytes.strip_suffix(b"\r").and_then(|rest| rest.rsplit(is_end).next());
    entries > 0 && entries + usize::from(last.is_some_and(formats::starts_entry)) > feeds
}

/// What the start of a file says about the rest.
pub(crate) struct Detected {
    pub framer: Framer,
    /// How many bytes come before the first record: a title and the row of column names.
    pub preamble: usize,
    pub is_unnamed_table: bool,
}

impl Detected {
    pub fn json_lines() -> Self {
        let framer = Framer { layout: Layout::JsonLines, line_end: b'\n', ..Framer::for_asides() };
        Self { framer, preamble: 0, is_unnamed_table: false }
    }
}

impl Framer {
    /// An aside may have several lines.
    pub const ASIDE_END: u8 = 0;

    pub fn for_asides() -> Self {
        Self {
            layout: Layout::Asides,
            line_end: Self::ASIDE_END,
            json: Default::default(),
            edition: Edition::default(),
        }
    }

    pub fn detect(
        bytes: &[u8],
        key: &str,
        settings: &ReadSettings,
        log_format: Option<&LogFormat>,
        edition: Edition,
    ) -> Detected {
        let format = settings.format.as_deref();
        let line_end = match settings.line_end {
            Some(LineEnd::Lf) => b'\n',
            Some(LineEnd::Cr) => b'\r',
            Some(LineEnd::Nul) => 0,
            None if starts_with_zero_ends(bytes) => 0,
            None if starts_with_returns(bytes, key, format) => b'\r',
            None if edition.has(Change::MostlyReturns) && has_mostly_returns(bytes) => b'\r',
            None => b'\n',
        };
        let mut lines = Vec::new();
        split_lines(bytes, line_end, &mut lines);
        let head = formats::Head { bytes, lines: &lines, key };
        let plain = |layout| Detected {
            framer: Self { layout, line_end, json: Default::default(), edition: Edition::default() },
            preamble: if bytes.starts_with(BYTE_ORDER_MARK) { BYTE_ORDER_MARK.len() } else { 0 },
            is_unnamed_table: false,
        };
        let text = bytes.strip_prefix(BYTE_ORDER_MARK).unwrap_or(bytes);
        if format.map_or_else(|| azure_flow::starts_file(whole(text)), |it| it == formats::AZURE_FLOW) {
            return plain(Layout::AzureFlows(Default::default()));
        }
        let is_laid_out = |line| log_format.is_some_and(|it| it.fits(line)) && !formats::starts_json(line);
        if format.is_none() && head.line(0).is_some_and(is_laid_out) {
            return plain(Layout::default());
        }
        let (layout, preamble) = formats::detect(&head, format);
        let is_unnamed_table = layout == Layout::default() && formats::looks_like_table(&head);
        let rows = (layout == Layout::default()).then(|| formats::unnamed_table(&head, is_unnamed_table));
        let layout = rows.flatten().map_or(layout, Layout::Rows);
        let first = lines.iter().find(|line| line.start as usize >= preamble);
        let body = first.map_or(&[][..], |line| &bytes[line.start as usize..]).trim_ascii();
        let json = json::State::at_start_of(body);
        Detected {
            framer: Self { layout, line_end, json, edition: Edition::default() },
            preamble,
            is_unnamed_table,
        }
    }

    /// Whether the last record before a file breaks off is all there. `rest` starts with it.
    pub fn is_complete(&self, record: &[u8], rest: &[u8]) -> bool {
        match self.layout {
            Layout::WindowsXml => record.ends_with(b"</Event>"),
            Layout::AzureFlows(_) if rest[record.len()..].starts_with(b"\"") => true,
            _ => memchr3(self.line_end, b'\n', 0, &rest[record.len()..]).is_some() || json::is_closed(record),
        }
    }

    /// Likewise, whether it plainly is not. Only JSON and XML show that.
    pub fn breaks_off(&self, record: &[u8], rest: &[u8]) -> bool {
        let is_document = match self.layout {
            Layout::WindowsXml => record.starts_with(b"<Event"),
            _ => self.layout.is_json() && formats::starts_json(record),
        };
        is_document && !self.is_complete(record.trim_ascii_start(), rest.trim_ascii_start())
    }

    /// Goes on until it has passed `cut`, the bytes end, or a header changes how records are parsed.
    /// Gives false if it needs more bytes first.
    pub fn frame(
        &mut self,
        bytes: &[u8],
        cut: usize,
        is_whole: bool,
        progress: &mut Progress,
        spans: &mut Vec<Span>,
    ) -> bool {
        progress.unclosed.at_hand = bytes.len();
        // The first edition gives up at a depth, which differs from bracket to bracket.
        let unclosed = (self.edition.has(Change::JsonOfAnySize)).then_some(&progress.unclosed);
        let window = Window { bytes, is_whole, line_end: self.line_end, edition: self.edition, unclosed };
        let joins_pieces = self.edition.has(Change::JoinedPieces) && self.line_end == b'\n';
        while progress.position < cut.max(progress.seen_to) {
            if progress.position == bytes.len() {
                return is_whole;
            }
            if joins_pieces && self.is_between_lines() {
                match pieces::run_at(window, progress.position) {
                    Ok(None) => {}
                    Ok(Some(run)) if progress.may_grow && run.may_go_on && run.start >= progress.seen_to => {
                        (progress.held_from, progress.position) = (Some(run.start), bytes.len());
                        return true;
                    }
                    Ok(Some(run)) => {
                        let first = spans.len();
                        split_lines(&run.text, b'\n', spans);
                        for span in &mut spans[first..] {
                            *span = Span::new(run.start + span.start as usize, run.start + span.end as usize);
                        }
                        progress.position += run.text.len();
                        progress.seen_to = progress.seen_to.max(progress.position);
                        (progress.plain_lines, progress.is_cut) = (false, progress.is_cut || run.is_cut);
                        progress.runs.push(run);
                        continue;
                    }
                    Err(NeedMore) => return false,
                }
            }
            if let Some((record, next)) = self.plain_line(window, progress.position) {
                spans.push(record);
                progress.position = next;
                continue;
            }
            let mut json = self.json;
            let Ok(step) = self.step(window, progress, &mut json) else { return false };
            let may_be_cut =
                |record: &Span| progress.may_grow && is_whole && record.start as usize >= progress.seen_to;
            if let Some(record) = step.record.filter(may_be_cut)
                && self.runs_past_end(window, progress, record)
            {
                (progress.held_from, progress.position) = (Some(record.start as usize), bytes.len());
                return true;
            }
            let was_in_list = self.is_in_list();
            if let Some(layout) = step.layout {
                if !spans.is_empty() && !layout.parses_like(&self.layout) {
                    break;
                }
                self.layout = layout;
            }
            match (&self.layout, json, step.record) {
                (Layout::CloudWatch(envelope), json::State::InEnvelope, Some(_)) => {
                    progress.envelopes.add(spans.len(), envelope);
                }
                (Layout::Batch(members), json::State::InPageList(_), Some(_)) => {
                    progress.envelopes.add_batch(spans.len(), members, None);
                }
                (Layout::Batch(members), json::State::InBatch(place), Some(_))
                    if place.is_among_records() =>
                {
                    progress.envelopes.add_batch(spans.len(), members, Some(place.kind));
                }
                (Layout::AzureFlows(nesting), _, Some(_)) => {
                    progress.envelopes.add_batch(spans.len(), &nesting.members, None);
                }
                _ => {}
            }
            self.json = json;
            if step.record.is_some() {
                progress.ends_in_broken_list = was_in_list && !self.is_in_list();
            }
            progress.is_cut |= step.is_cut;
            progress.is_cut_in_list |= step.is_cut && was_in_list;
            spans.extend(step.record);
            if let Some(aside) = step.aside {
                progress.asides.push(aside);
            }
            progress.position = step.next;
            progress.seen_to = progress.seen_to.max(step.seen_to);
            progress.plain_lines &= step.is_plain_line;
        }
        true
    }

    /// Whether `record` was cut to its line only because the bytes end before its bracket or its quote closes.
    fn runs_past_end(&self, window: Window<'_>, progress: &Progress, record: Span) -> bool {
        let (rest, text) = (&window.bytes[record.start as usize..], record.of(window.bytes));
        let is_unsettled =
            || self.step(Window { is_whole: false, ..window }, progress, &mut self.json.clone()).is_err();
        match &self.layout {
            Layout::Lines { .. }
            | Layout::JsonLines
            | Layout::Asides
            | Layout::WindowsXml
            | Layout::Counted => false,
            // Nor may an entry that was cut short hold up those after it.
            Layout::ModSecurity => is_unsettled() && !modsecurity::has_later_entry(rest),
            Layout::AzureFlows(_) => is_unsettled(),
            // A stray quote may never close, and must not hold up the rows after it.
            Layout::Columns(table) | Layout::Rows(table) => {
                is_unsettled() && (progress.trusts_quotes || table.has_no_later_row(rest, self.line_end))
            }
            Layout::Json | Layout::Batch(_) | Layout::CloudWatch(_) | Layout::CloudWatchWithoutEnvelope => {
                !json::is_closed(text) && is_unsettled()
            }
        }
    }

    #[inline]
    fn is_between_lines(&self) -> bool {
        match self.layout {
            Layout::Lines { .. } | Layout::Rows(_) => true,
            Layout::Json | Layout::Batch(_) => !self.json.is_in_list(),
            _ => false,
        }
    }

    /// Whether a page may lie in a block whose sections start with these framers.
    pub fn may_meet_page<'a>(at_sections: impl Iterator<Item = &'a Self>) -> bool {
        let states = at_sections.filter(|it| matches!(it.layout, Layout::Json | Layout::Batch(_)));
        json::State::may_meet_page(&Vec::from_iter(states.map(|it| it.json)))
    }

    pub fn is_in_list(&self) -> bool {
        self.json.is_in_list() || matches!(&self.layout, Layout::AzureFlows(nesting) if nesting.is_inside())
    }

    /// For the record at the start of the bytes to come, which is too long to be read.
    pub fn oversized(&self, bytes: &[u8]) -> Oversized {
        let first = bytes.iter().find(|&&byte| !byte.is_ascii_whitespace() && byte != b',');
        Oversized::new(self.layout.is_json() && first == Some(&b'{'), self.line_end)
    }

    /// What to store with the block that took the framer from here to `end`.
    pub fn stored_for_block(self, end: &Self) -> Self {
        match (&self.layout, &end.layout) {
            (Layout::Json | Layout::Batch(_), Layout::CloudWatch(_)) => {
                Self { layout: Layout::CloudWatch(Default::default()), ..self }
            }
            _ => self,
        }
    }

    /// Frames a block again. What follows its last record may be cut anywhere, so that is dropped.
    pub fn frame_block(
        &mut self,
        bytes: &[u8],
        records: usize,
        spans: &mut Vec<Span>,
    ) -> (Envelopes, Vec<Run>) {
        let (was_indexed_with_envelopes, mut progress) =
            (matches!(self.layout, Layout::CloudWatch(_)), Progress::default());
        self.frame(bytes, bytes.len(), true, &mut progress, spans);
        spans.truncate(records);
        if self.layout.is_cloudwatch() && !was_indexed_with_envelopes {
            self.layout = Layout::CloudWatchWithoutEnvelope;
            return (Envelopes::default(), progress.runs);
        }
        progress.envelopes.truncate(records);
        (progress.envelopes, progress.runs)
    }

    /// A short cut for what `step` gives nearly always: a line that is a record, and where the next starts.
    #[inline(always)]
    fn plain_line(&self, window: Window<'_>, start: usize) -> Option<(Span, usize)> {
        let header = match &self.layout {
            _ if window.has_both_ends() => return None,
            Layout::Lines { .. } | Layout::JsonLines => None,
            Layout::Columns(header) => Some(header),
            _ => return None,
        };
        let quote = if header.is_some_and(|header| header.has_quotes()) { b'"' } else { self.line_end };
        let end = start + memchr3(self.line_end, window.other_end(), quote, &window.bytes[start..])?;
        let record = (window.bytes[end] == self.line_end).then(|| trim_line(window.bytes, start, end))??;
        let is_record = |header: &Header| {
            matches!(header.classify(record.of(window.bytes), self.edition), HeaderLine::Record)
        };
        header.is_none_or(is_record).then_some((record, end + 1))
    }

    #[inline]
    fn step(
        &self,
        window: Window<'_>,
        progress: &Progress,
        json: &mut json::State,
    ) -> Result<Advance, NeedMore> {
        let start = progress.position;
        if window.bytes[start] == 0 && self.edition.has(Change::RunsOfZeros) {
            return Ok(zeros::skip(window, start));
        }
        let header = match &self.layout {
            Layout::Lines { .. } | Layout::JsonLines | Layout::Asides => return window.line(start),
            Layout::Rows(table) => return quoted::unnamed_row(window, start, table),
            Layout::WindowsXml => return xml::step(window, start),
            Layout::Counted => return counted::step(window, start, &progress.counts),
            Layout::ModSecurity => return modsecurity::step(window, start, &progress.entry_ends),
            Layout::AzureFlows(nesting) => return nesting.step(window, start),
            Layout::Json | Layout::Batch(_) | Layout::CloudWatch(_) | Layout::CloudWatchWithoutEnvelope => {
                return json.step(window, start, &self.layout);
            }
            Layout::Columns(header) => header,
        };
        let line = window.line(start)?;
        let Some(span) = line.record else {
            let may_start_table = header.has_quotes() && self.edition.has(Change::SeveralTables);
            return Ok(if may_start_table { quoted::next_table(window, header, line.next)? } else { None }
                .unwrap_or(line));
        };
        let next = line.next;
        let passed_over = || Advance { aside: Some(Aside::Text(span)), ..Advance::skip_to(next) };
        match header.classify(span.of(window.bytes), self.edition) {
            HeaderLine::Record if header.has_quotes() => quoted::extend(window, line, span, header),
            HeaderLine::Record => Ok(line),
            HeaderLine::Ignored
                if self.edition.lacks(Change::SeveralTables)
                    && window.bytes[span.start as usize].is_ascii_digit() =>
            {
                Ok(line)
            }
            HeaderLine::Ignored
                if self.edition.has(Change::CsvDialects) && header.is_blank_row(span.of(window.bytes)) =>
            {
                Ok(quoted::next_table(window, header, next)?.unwrap_or_else(passed_over))
            }
            HeaderLine::Ignored => Ok(passed_over()),
            HeaderLine::Changes(header) => {
                Ok(Advance { layout: Some(Layout::Columns(header)), ..passed_over() })
            }
        }
    }
}
