//! A line after the time that CloudWatch's export, Logstash or a container's runtime has put before it.

use super::{
    LineFormat, attempt, auditd, carried, load_balancer, route53, syslog, vpc_flow, web_error, windows_xml,
};
use crate::edition::Change;
use crate::table::Fields;
use crate::text::split::split_once;
use crate::time::{self, Written};

/// Those that no program's ordinary message resembles, and that do not read such a prefix themselves.
const FORMATS: &[LineFormat] = &[
    vpc_flow::DEFAULT_LINE,
    route53::FORMAT,
    auditd::FORMAT,
    LineFormat { parse: carried::parse_error, ..web_error::FORMAT },
    LineFormat { parse: syslog::parse_with_program, ..syslog::FORMAT },
];
const FURTHER_FORMATS: &[LineFormat] =
    &[windows_xml::FORMAT, load_balancer::APPLICATION, load_balancer::NETWORK];

/// Gives the format. The record has the first time, which states its year and its zone.
pub(super) fn parse(line: &[u8], fields: &mut Fields<'_>) -> Option<&'static str> {
    if fields.table.edition.lacks(Change::ExportedLines) || line.get(10) != Some(&b'T') {
        return None;
    }
    let (civil, length) = time::scan(line, fields.table.edition).filter(|(civil, _)| civil.has_clock)?;
    let rest = line[length..].strip_prefix(b" ")?;
    let after_origin = match split_once(rest, b' ') {
        Some((b"stdout" | b"stderr", [_, b' ', rest @ ..])) => Some(rest),
        Some((host, rest)) if !time::is_level(host) && !host.contains(&b'=') => Some(rest),
        _ => None,
    };
    let mut lines = [rest].into_iter().chain(after_origin);
    let newer = if fields.table.edition.has(Change::NestedTextOfAnyFormat) { FURTHER_FORMATS } else { &[] };
    let format = lines
        .find_map(|line| FORMATS.iter().chain(newer).find_map(|format| attempt(format, line, fields)))?;
    fields.table.time = Some(Written::Civil(civil));
    Some(format)
}
