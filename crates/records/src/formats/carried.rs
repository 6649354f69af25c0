//! A web server's line that syslog carries as its message, or that Docker or a shipper has wrapped in JSON.

use super::split::is_number;
use super::{key_value, web_access, web_error};
use crate::decode::{adopt, move_under};
use crate::fields::{Fields, Table};
use crate::nodes::{KeyHome, Kind};

/// Docker, Fluent Bit, Beats and journald put another program's whole record in such a field.
pub const WRAPPERS: [&str; 2] = ["log", "message"];

/// All that the two formats give, but for columns that are named by position.
const NAMES: &str = "client_ip client_port ident user vhost forwarded_for time request method uri protocol status \
    bytes referer user_agent ssl_protocol ssl_cipher module level pid message server host";

/// Whether a record may have a field of this name from a line in one of its [`WRAPPERS`], and so not spell it.
pub fn may_be_carried(name: &[u8]) -> bool {
    let is_position = |(word, number): (&[u8], _)| word.eq_ignore_ascii_case(b"column") && is_number(number);
    NAMES.split_whitespace().any(|known| known.as_bytes().eq_ignore_ascii_case(name))
        || name.split_at_checked("column".len()).is_some_and(is_position)
}

/// For syslog's message, which is the last field so far. False if it is no web server's line.
pub(super) fn add_from_syslog(message: &[u8], fields: &mut Fields<'_>) -> bool {
    let first = fields.table.nodes.count();
    if parse(message, &mut fields.within(message)).is_none() {
        return false;
    }
    for index in first..fields.table.nodes.count() {
        let view = fields.view();
        if matches!(view.key(&view.table.nodes.all()[index]), b"host" | b"pid" | b"message") {
            move_under(fields.raw, fields.table, index, first as u32);
        }
    }
    // A log's own layout may add pairs, but so may a client.
    key_value::each_pair(message, fields.table.edition, |key, value| {
        if !may_be_carried(key) {
            value.add_to(fields, key);
        }
    });
    true
}

/// The fields stand under the wrapper, as those of JSON in it would. `copy` is only there to be reused.
#[inline]
pub(crate) fn add_from_wrapper(raw: &[u8], table: &mut Table, copy: &mut Vec<u8>) {
    for name in WRAPPERS {
        let view = table.view(raw, &[]);
        let Some(owner) = view.find(name.as_bytes()).next() else { continue };
        let node = view.table.nodes.all()[owner];
        let is_parsed = table.has_inner_record && Some(owner) < table.json_nodes;
        if node.kind != Kind::String || node.key_home != KeyHome::Text || is_parsed {
            continue;
        }
        copy.clear();
        copy.extend_from_slice(node.value.of(view.text).trim_ascii_end());
        let first = table.nodes.count();
        if parse(copy, &mut Fields::new(table, raw, copy, node.value.start as usize)).is_some() {
            adopt(raw, table, first, Some(owner), false);
            (table.wrapper, table.wrapped_bytes) = (Some(owner), None);
            return;
        }
    }
}

/// The record keeps its carrier's time, and the habits of the carrier's file say nothing of this line.
fn parse(line: &[u8], fields: &mut Fields<'_>) -> Option<()> {
    let (time, habits) = (fields.table.time, std::mem::take(&mut fields.table.habits));
    let outcome = fields.attempt(|fields| (web_error::FORMAT.parse)(line, fields)).or_else(|| {
        starts_with_host(line).then(|| fields.attempt(|fields| (web_access::FORMAT.parse)(line, fields)))?
    });
    (fields.table.time, fields.table.habits) = (time, habits);
    outcome
}

/// After a word of prose, as in `Invalid user ...`, a request is only quoted.
fn starts_with_host(line: &[u8]) -> bool {
    let mut words = line.split(|&byte| byte == b' ');
    let is_host = |word: &[u8]| {
        word.iter().any(|byte| b".:".contains(byte))
            && word.iter().all(|byte| byte.is_ascii_alphanumeric() || b".:-_,".contains(byte))
    };
    words.next().is_some_and(is_host) || words.next() == Some(b"-")
}
