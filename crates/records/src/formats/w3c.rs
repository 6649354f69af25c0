//! The W3C extended log format, which IIS, proxies and CloudFront write.

use super::header::{Head, Header, HeaderFormat, HeaderLine};
use super::{HEADER_FORMATS, csv, iis};
use crate::edition::{Change, Edition};
use crate::table::Fields;
use crate::text::split::{Words, plain};
use crate::time::{self, Written};

pub(super) const FORMAT: HeaderFormat =
    HeaderFormat { name: "w3c", detect, classify, parse, has_quotes: false };
pub(super) const CLOUDFRONT: HeaderFormat =
    HeaderFormat { name: "cloudfront", detect: detect_cloudfront, ..FORMAT };
/// What a log turns into when it says that its times are local, as Windows Firewall's does.
pub(super) const LOCAL: HeaderFormat = HeaderFormat { detect: |_, _| None, parse: parse_local, ..FORMAT };
const LOCAL_POSITION: u8 = 5;
/// And when it says that Tomcat wrote it, which may put a header's value in single quotes.
pub(super) const TOMCAT: HeaderFormat = HeaderFormat { parse: parse_tomcats, ..LOCAL };
const TOMCAT_POSITION: u8 = 7;
const USUAL_POSITION: u8 = 2;
const _: () = assert!(HEADER_FORMATS.len() > TOMCAT_POSITION as usize);

const FIELDS: &[u8] = b"#Fields:";

fn detect(head: &Head<'_>, _: bool) -> Option<(Header, usize)> {
    let Some(names) = head.directives().find(|line| line.starts_with(FIELDS)) else {
        return detect_under_names(head);
    };
    // Exchange parts its names and values with commas.
    let delimiter =
        if Words::of(&names[FIELDS.len()..]).count() == 1 && names.contains(&b',') { b',' } else { b' ' };
    Some((Header { delimiter, ..Header::default() }, 0))
}

/// Exchange also writes the bare names, above the directives.
fn detect_under_names(head: &Head<'_>) -> Option<(Header, usize)> {
    let (first, lines) = head.lines.split_first()?;
    let below = Head { lines, ..*head };
    let names = below.directives().find_map(|line| line.strip_prefix(FIELDS))?;
    if names.trim_ascii() != first.of(head.bytes).trim_ascii() {
        return None;
    }
    Some((detect(&below, false)?.0, lines[0].start as usize))
}

fn detect_cloudfront(head: &Head<'_>, is_chosen: bool) -> Option<(Header, usize)> {
    let is_cloudfront = head.directives().any(|line| Words::of(line).any(|name| name == b"x-edge-location"));
    detect(head, is_chosen).filter(|_| is_cloudfront || is_chosen)
}

fn classify(header: &Header, line: &[u8], edition: Edition) -> HeaderLine {
    match line.strip_prefix(FIELDS) {
        Some(names) => {
            let names = names.split(|&byte| byte == header.delimiter || byte == b'\t');
            header.with_columns(names.filter(|name| !name.is_empty()))
        }
        None if edition.has(Change::W3cDialects)
            && line.trim_ascii_end().eq_ignore_ascii_case(b"#Time Format: Local") =>
        {
            HeaderLine::Changes(Header { format: LOCAL_POSITION, ..header.clone() })
        }
        None if edition.has(Change::W3cDialects) && line.starts_with(b"#Software:") => {
            match (header.format, line.starts_with(b"#Software: Apache Tomcat")) {
                (USUAL_POSITION, true) => {
                    HeaderLine::Changes(Header { format: TOMCAT_POSITION, ..header.clone() })
                }
                (TOMCAT_POSITION, false) => {
                    HeaderLine::Changes(Header { format: USUAL_POSITION, ..header.clone() })
                }
                _ => HeaderLine::Ignored,
            }
        }
        None if line.starts_with(b"#") => HeaderLine::Ignored,
        None => HeaderLine::Record,
    }
}

pub(super) fn directives(header: &Header) -> Vec<String> {
    let kind = match header.format {
        LOCAL_POSITION => "#Time Format: Local",
        TOMCAT_POSITION => "#Software: Apache Tomcat",
        _ => "#Software:",
    };
    vec![kind.into(), format!("#Fields: {}", header.columns.join(&char::from(header.delimiter).to_string()))]
}

fn parse(header: &Header, line: &[u8], fields: &mut Fields<'_>) {
    parse_local(header, line, fields);
    fields.table.time = fields.table.time.map(Written::in_utc);
}

fn parse_local(header: &Header, line: &[u8], fields: &mut Fields<'_>) {
    if header.delimiter == b',' {
        csv::parse(header, line, fields);
    } else if fields.table.edition.has(Change::W3cDialects)
        && plain(line, b' ').count() == header.columns.len()
        && !starts_with_tabs(line)
    {
        // IIS quotes nothing, so a quote that a client sent must not join columns.
        header.add_all(fields, plain(line, b' ').map(|word| Words::of(word).next().unwrap_or(word)));
    } else if memchr::memchr(b'\t', line).is_some() {
        header.add_all(fields, plain(line, b'\t'));
    } else {
        // A file that was joined from others may hold lines that its latest header is not about.
        let is_foreign = plain(line, b' ').count() < header.columns.len();
        if is_foreign && fields.attempt(|fields| iis::parse(line, fields)).is_some() {
            return;
        }
        header.add_all(fields, Words::of(line));
    }
    set_time(header, line, fields);
}

fn parse_tomcats(header: &Header, line: &[u8], fields: &mut Fields<'_>) {
    if fields.attempt(|fields| add_single_quoted(header, line, fields)).is_none() {
        return parse(header, line, fields);
    }
    set_time(header, line, fields);
    fields.table.time = fields.table.time.map(Written::in_utc);
}

/// None if the line does not fit the header so. Only columns such as `cs(Referer)` are quoted, with inner quotes doubled.
fn add_single_quoted(header: &Header, line: &[u8], fields: &mut Fields<'_>) -> Option<()> {
    let (mut rest, mut has_quotes) = (Some(line), false);
    for (position, name) in header.columns.iter().enumerate() {
        let text = rest?;
        let is_quoted = name.ends_with(')') && text.starts_with(b"'");
        let mut is_open = false;
        let ends = |&byte: &u8| {
            is_open ^= is_quoted && byte == b'\'';
            byte == b' ' && !is_open
        };
        let word = &text[..text.iter().position(ends).unwrap_or(text.len())];
        let value = if is_quoted { word[1..].strip_suffix(b"'")? } else { word };
        if is_quoted
            && fields.table.edition.has(Change::DoubledQuotesOfTomcat)
            && may_double_quotes(header, value)
        {
            fields.keep_written(value);
            fields.add_decoded(name, |out| {
                // Every second quote is the other's double.
                let mut is_first = false;
                out.extend(value.iter().filter(|&&byte| {
                    is_first = byte == b'\'' && !is_first;
                    byte != b'\'' || is_first
                }));
            });
        } else {
            header.add(fields, position, value);
        }
        (rest, has_quotes) = (text.get(word.len() + 1..), has_quotes || is_quoted);
    }
    (has_quotes && rest.is_none()).then_some(())
}

#[inline]
pub(super) fn may_double_quotes(header: &Header, text: &[u8]) -> bool {
    header.format == TOMCAT_POSITION && memchr::memmem::find(text, b"''").is_some()
}

fn set_time(header: &Header, line: &[u8], fields: &mut Fields<'_>) {
    if header.columns.first().is_some_and(|name| name == "date") {
        let time = time::scan(line, fields.table.edition).filter(|(civil, _)| civil.has_clock);
        fields.set_time(time.map(|(civil, _)| Written::Civil(civil)));
    }
}

fn starts_with_tabs(line: &[u8]) -> bool {
    memchr::memchr2(b'\t', b' ', line).is_some_and(|first| line[first] == b'\t')
}
