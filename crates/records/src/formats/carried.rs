//! A web server's line inside another record, such as syslog's.

use super::web_client::is_address;
use super::{key_value, web_access, web_error};
use crate::table::{Fields, WebLine};
use crate::text::split::{find_near, is_escaped};

/// For a message, in which prose may only quote a request. Gives the format.
pub(super) fn add(line: &[u8], fields: &mut Fields<'_>) -> Option<&'static str> {
    let web_line = parse(line, fields)?;
    let format = if web_line.is_request { web_access::FORMAT } else { web_error::FORMAT };
    fields.table.loose_from.get_or_insert(web_line.nodes.end);
    add_pairs(line, web_line, fields);
    Some(format.name)
}

/// For an error after a prefix that gives no fields.
pub(super) fn parse_error(line: &[u8], fields: &mut Fields<'_>) -> Option<()> {
    let web_line = parse(line, &mut fields.within(line)).filter(|it| !it.is_request)?;
    add_pairs(line, web_line, fields);
    Some(())
}

pub(super) fn add_pairs(line: &[u8], web_line: WebLine, fields: &mut Fields<'_>) {
    // A layout may add pairs to a request, and a program to an error, but a client's text may look like one.
    let columns = web_line.is_request.then(|| web_access::after_usual_columns(line)).flatten();
    let (text, mut counted_to, mut is_quoted) = (columns.unwrap_or(line), 0, false);
    key_value::each_pair(text, fields.table.edition, |key, value| {
        let at = key.as_ptr().addr() - text.as_ptr().addr();
        for quote in memchr::memchr_iter(b'"', &text[counted_to..at]) {
            is_quoted ^= !is_escaped(text, counted_to + quote);
        }
        counted_to = at;
        let is_layouts = web_line.is_request && !is_quoted;
        if is_layouts || web_line.admits(fields.view(), key, fields.span(key).start) {
            value.add_to(fields, key);
        }
    });
    fields.table.web_line = Some(web_line);
}

/// The record keeps its carrier's time, and the habits of the carrier's file say nothing of this line.
pub(super) fn parse(line: &[u8], fields: &mut Fields<'_>) -> Option<WebLine> {
    let (first, time) = (fields.table.nodes.count(), fields.table.time);
    let habits = std::mem::take(&mut fields.table.habits);
    let gave = |fields: &Fields<'_>, name| fields.added_since(first, name).is_some();
    let found = fields.attempt(|fields| {
        let is_error = fields.attempt(|fields| (web_error::FORMAT.parse)(line, fields)).is_some()
            || fields.attempt(|fields| web_error::parse_undated(line, fields)).is_some();
        if is_error {
            // Any program may start a message with a time and a level.
            if !gave(fields, "pid") && !gave(fields, "client_ip") {
                return None;
            }
            // The carrier may have a `level` of its own.
            fields.add_span(b"web_error_level", fields.added_since(first, "level")?);
            fields.table.web_line.iter_mut().for_each(|line| line.nodes.end += 1);
        } else {
            // A layout from the settings says how a request starts.
            (fields.table.log_format.is_some() || starts_as_request(line))
                .then(|| (web_access::FORMAT.parse)(line, fields))??;
            if !gave(fields, "status") {
                return None;
            }
        }
        let nodes = first..fields.table.nodes.count();
        let clients_text_at = (!is_error).then_some(fields.span(line).end);
        let whole = WebLine { nodes, is_request: !is_error, clients_text_at, wrapper: None };
        Some(fields.table.web_line.take().unwrap_or(whole))
    });
    (fields.table.time, fields.table.habits) = (time.or(fields.table.time), habits);
    found
}

/// After prose, as in `Invalid user ...`, a request is only quoted. One word may be a host, or a tag with no colon.
fn starts_as_request(line: &[u8]) -> bool {
    // Its time is in brackets.
    if find_near(b'[', line).is_none() {
        return false;
    }
    let mut words = line.split(|&byte| byte == b' ');
    let Some(first) = words.next() else { return false };
    let is_name = first.iter().all(|byte| byte.is_ascii_alphanumeric() || b".:-_,".contains(byte));
    is_name
        && !first.ends_with(b":")
        && (first.iter().any(|byte| b".:".contains(byte))
            || words.next().is_some_and(|word| word == b"-" || is_address(word)))
}
