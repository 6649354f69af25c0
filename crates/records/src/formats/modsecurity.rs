//! ModSecurity's serial audit log. An entry has several parts, each under a boundary that holds the entry's random ID.
//!
//! The parts hold what a client sent, which may be any lines. But a client cannot know the ID.

use super::escapes::{add_unescaped, byte_escape};
use super::header::Head;
use super::{is_log_line, key_value, web_access};
use crate::table::{Fields, WebLine};
use crate::text::split::{Words, is_number, split_once};
use crate::time::{self, Written};

pub(super) const NAME: &str = "modsecurity";

const OPENING_COLUMNS: [&str; 6] =
    ["time", "transaction_id", "client_ip", "client_port", "server_ip", "server_port"];
/// Of the request, with the names that they have in an access log.
const HEADERS: [(&str, &str); 4] = [
    ("Host", "vhost"),
    ("User-Agent", "user_agent"),
    ("Referer", "referer"),
    ("X-Forwarded-For", "forwarded_for"),
];

/// `--a1b2c3d4-A--`, or in version 3 `---Xy12AbCd---A--`.
#[derive(Clone, Copy)]
pub(crate) struct Boundary<'a> {
    /// With the dashes around it.
    pub id: &'a [u8],
    pub part: u8,
}

impl<'a> Boundary<'a> {
    pub const FIRST_PART: u8 = b'A';
    pub const LAST_PART: u8 = b'Z';
    pub const BYTES_MAX: usize = 64;

    pub fn of(line: &'a [u8]) -> Option<Self> {
        let [id @ .., part @ b'A'..=b'Z', b'-', b'-'] = line.trim_ascii_end() else { return None };
        let is_id = matches!(id, [b'-', b'-', _, .., b'-'])
            && line.len() <= Self::BYTES_MAX
            && id.iter().all(|&byte| byte.is_ascii_alphanumeric() || byte == b'-');
        is_id.then_some(Self { id, part: *part })
    }

    /// The ID, if the line starts an entry.
    pub fn starting(line: &'a [u8]) -> Option<&'a [u8]> {
        Self::of(line).filter(|it| it.part == Self::FIRST_PART).map(|it| it.id)
    }
}

/// A file may start inside an entry. But in another log, these lines are a client's text.
pub(super) fn starts_file(head: &Head<'_>) -> bool {
    let lines = || (0..).map_while(|index| head.line(index));
    let is_opening = |line| matches!(Vec::from_iter(Words::of(line).take(7))[..], [_, _, _, from, _, to] if is_number(from) && is_number(to));
    let Some(first) = lines().position(|line| Boundary::starting(line).is_some()) else { return false };
    let follows_entry = first > 0 && head.line(first - 1).and_then(Boundary::of).is_some();
    (first == 0 || follows_entry)
        && head.line(first + 1).is_some_and(is_opening)
        && !lines().take(first).any(is_log_line)
}

/// None for a line that lies outside the entries.
pub(super) fn parse(entry: &[u8], fields: &mut Fields<'_>) -> Option<()> {
    let line_end = if entry.contains(&b'\n') { b'\n' } else { b'\r' };
    let all_lines = || entry.split(|&byte| byte == line_end).map(<[u8]>::trim_ascii_end);
    let mut lines = all_lines();
    let id = Boundary::starting(lines.next()?)?;
    let (first, mut part, mut is_first_line) = (fields.table.nodes.count(), Boundary::FIRST_PART, true);
    for line in lines.filter(|line| !line.is_empty()) {
        if let Some(boundary) = Boundary::of(line).filter(|it| it.id == id) {
            (part, is_first_line) = (boundary.part, true);
            continue;
        }
        match (part, std::mem::take(&mut is_first_line)) {
            (b'A', true) => add_opening(line, fields),
            (b'B', true) => web_access::add_request(line, fields),
            (b'B', false) => add_header(line, fields),
            (b'F', true) => {
                Words::of(line).nth(1).into_iter().for_each(|status| fields.add("status", status))
            }
            (b'H', _) => add_verdict(line, fields),
            _ => {}
        }
    }
    // Pairs and JSON in a body are fields too, but add no value to the server's own.
    let nodes = first..fields.table.nodes.count();
    let own = WebLine { nodes, is_request: false, clients_text_at: Some(u32::MAX), wrapper: None };
    for line in all_lines() {
        key_value::each_pair(line, fields.table.edition, |key, value| {
            if own.admits(fields.view(), key, fields.span(key).start) {
                value.add_to(fields, key);
            }
        });
    }
    fields.table.web_line = Some(own);
    Some(())
}

fn add_opening(line: &[u8], fields: &mut Fields<'_>) {
    OPENING_COLUMNS.iter().zip(Words::of(line)).for_each(|(name, value)| fields.add(name, value));
    let time = time::scan(line.strip_prefix(b"[").unwrap_or(line), fields.table.edition);
    fields.set_time(time.map(|(civil, _)| Written::Civil(civil)));
}

fn add_header(line: &[u8], fields: &mut Fields<'_>) {
    if let Some((header, value)) = split_once(line, b':')
        && let Some((_, name)) =
            HEADERS.iter().find(|(known, _)| known.as_bytes().eq_ignore_ascii_case(header))
    {
        add_unescaped(fields, name, value.trim_ascii(), byte_escape);
    }
}

fn add_verdict(line: &[u8], fields: &mut Fields<'_>) {
    if let Some(message) = line.strip_prefix(b"Message: ").or_else(|| line.strip_prefix(b"ModSecurity: ")) {
        fields.add("verdict", message);
    }
}
