//! A web server's line that syslog carries as its message, or that Docker or a shipper has wrapped in JSON.

use super::split::{is_escaped, is_number};
use super::web_client::is_address;
use super::{key_value, web_access, web_error};
use crate::FieldPath;
use crate::decode::{adopt, move_under};
use crate::fields::{Fields, Table, WebLine};
use crate::nodes::Kind;

/// All that the two formats give, but for columns that are named by position.
const NAMES: &str = "client_ip client_port ident user vhost forwarded_for time request method uri protocol status \
    bytes referer user_agent ssl_protocol ssl_cipher module level pid message server host";

impl FieldPath {
    /// Docker, Fluent Bit, Beats and journald put another program's whole record in such a field.
    pub const WRAPPERS: [&str; 2] = ["log", "message"];

    /// Whether a record may have this field from a line in one of its [`Self::WRAPPERS`], and so not spell it.
    pub fn may_be_carried(&self) -> bool {
        let is_position = |(word, number): (&str, &str)| {
            word.eq_ignore_ascii_case("column") && is_number(number.as_bytes())
        };
        self.as_str().rsplit('.').next().is_some_and(|name| {
            NAMES.split_whitespace().any(|known| known.eq_ignore_ascii_case(name))
                || name.split_at_checked("column".len()).is_some_and(is_position)
        })
    }
}

/// For syslog's message, which is the last field so far. False if it is no web server's line.
pub(super) fn add_from_syslog(message: &[u8], fields: &mut Fields<'_>) -> bool {
    let (first, line) = (fields.table.nodes.count(), message.trim_ascii_start());
    let Some(web_line) = parse(line, &mut fields.within(line)) else { return false };
    for index in web_line.nodes.clone() {
        let view = fields.view();
        if matches!(view.key(&view.table.nodes.all()[index]), b"host" | b"pid" | b"message") {
            move_under(fields.raw, fields.table, index, first as u32);
        }
    }
    add_pairs(line, web_line, fields);
    true
}

/// For an error after a prefix that gives no fields.
pub(super) fn parse_error(line: &[u8], fields: &mut Fields<'_>) -> Option<()> {
    let web_line = parse(line, &mut fields.within(line)).filter(|it| !it.is_request)?;
    add_pairs(line, web_line, fields);
    Some(())
}

fn add_pairs(line: &[u8], web_line: WebLine, fields: &mut Fields<'_>) {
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

/// The fields stand under the wrapper, as those of JSON in it would. `copy` is only there to be reused.
#[inline]
pub(crate) fn add_from_wrapper(raw: &[u8], table: &mut Table, copy: &mut Vec<u8>) {
    for name in FieldPath::WRAPPERS {
        let view = table.view(raw, &[]);
        let Some(owner) = view.find(name.as_bytes()).next() else { continue };
        let node = view.table.nodes.all()[owner];
        if node.kind != Kind::String {
            continue;
        }
        copy.clear();
        copy.extend_from_slice(node.value.of(view.text).trim_ascii_end());
        let (line, time) = (copy.trim_ascii_start(), table.time);
        let found = parse(line, &mut Fields::new(table, raw, copy, node.value.start as usize).within(line));
        table.time = time;
        if let Some(web_line) = found {
            adopt(raw, table, web_line.nodes.start, Some(owner), false);
            table.web_line = Some(WebLine { wrapper: Some(owner), ..web_line });
            return;
        }
    }
}

/// The record keeps its carrier's time, and the habits of the carrier's file say nothing of this line.
fn parse(line: &[u8], fields: &mut Fields<'_>) -> Option<WebLine> {
    let (first, time) = (fields.table.nodes.count(), fields.table.time);
    let habits = std::mem::take(&mut fields.table.habits);
    let gave = |fields: &Fields<'_>, name: &[u8]| {
        fields.table.nodes.all()[first..].iter().any(|node| fields.view().key(node) == name)
    };
    let found = fields.attempt(|fields| {
        let is_error = fields.attempt(|fields| (web_error::FORMAT.parse)(line, fields)).is_some()
            || fields.attempt(|fields| web_error::parse_undated(line, fields)).is_some();
        if is_error {
            // Any program may start a message with a time and a level.
            (gave(fields, b"pid") || gave(fields, b"client_ip")).then_some(())?;
        } else {
            starts_as_request(line).then(|| (web_access::FORMAT.parse)(line, fields))??;
            gave(fields, b"status").then_some(())?;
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
    let mut words = line.split(|&byte| byte == b' ');
    let Some(first) = words.next() else { return false };
    let is_name = first.iter().all(|byte| byte.is_ascii_alphanumeric() || b".:-_,".contains(byte));
    is_name
        && !first.ends_with(b":")
        && (first.iter().any(|byte| b".:".contains(byte))
            || words.next().is_some_and(|word| word == b"-" || is_address(word)))
}
