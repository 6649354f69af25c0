//! AWS VPC flow logs: any choice of columns under a header, or the default ones without.

use super::header::{Head, Header, HeaderFormat, HeaderLine};
use super::{LineFormat, Needs};
use crate::edition::{Change, Edition};
use crate::table::Fields;
use crate::text::split::{plain, with_name};
use crate::time;

pub(super) const FORMAT: HeaderFormat =
    HeaderFormat { name: "vpc-flow", detect, classify, parse, has_quotes: false };
pub(super) const DEFAULT_LINE: LineFormat =
    LineFormat { name: "vpc-flow", needs: Needs::At(0, b"2"), parse: parse_default };

const DEFAULT_COLUMNS: [&str; 14] = [
    "version",
    "account-id",
    "interface-id",
    "srcaddr",
    "dstaddr",
    "srcport",
    "dstport",
    "protocol",
    "packets",
    "bytes",
    "start",
    "end",
    "action",
    "log-status",
];

fn is_header(line: &[u8]) -> bool {
    let is_name = |name: &[u8]| {
        name.first().is_some_and(u8::is_ascii_lowercase)
            && name.iter().all(|&byte| byte.is_ascii_lowercase() || matches!(byte, b'-' | b'_'))
    };
    let names = plain(line.trim_ascii_end(), b' ');
    names.clone().all(is_name)
        && names.clone().count() >= 2
        && names
            .into_iter()
            .any(|name| matches!(name, b"srcaddr" | b"dstaddr" | b"interface-id" | b"pkt-srcaddr"))
}

fn detect(head: &Head<'_>, _: bool) -> Option<(Header, usize)> {
    is_header(head.line(0)?).then(|| (Header { delimiter: b' ', ..Header::default() }, 0))
}

fn classify(header: &Header, line: &[u8], _: Edition) -> HeaderLine {
    if is_header(line) { header.with_columns(plain(line.trim_ascii_end(), b' ')) } else { HeaderLine::Record }
}

fn parse(header: &Header, line: &[u8], fields: &mut Fields<'_>) {
    add(&header.columns, line, fields);
}

fn parse_default(line: &[u8], fields: &mut Fields<'_>) -> Option<()> {
    (line.starts_with(b"2 ") && plain(line, b' ').nth(2)?.starts_with(b"eni-"))
        .then(|| add(&DEFAULT_COLUMNS, line, fields))
}

fn add(names: &[impl AsRef<str>], line: &[u8], fields: &mut Fields<'_>) {
    for (index, value) in plain(line.trim_ascii_end(), b' ').enumerate() {
        if value == b"-" && fields.table.edition.has(Change::DashIsAbsentInFlows) {
            continue;
        }
        with_name(names, index, |name| {
            if name == b"start" {
                fields.set_time(time::epoch(value));
            }
            fields.add(name, value);
        });
    }
}
