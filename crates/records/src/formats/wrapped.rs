//! A line of text that Docker or a shipper has wrapped in JSON.

use super::split::is_number;
use super::{carried, key_value, syslog};
use crate::FieldPath;
use crate::decode::adopt;
use crate::fields::{Fields, Table, WebLine};
use crate::nodes::Kind;

/// All that a line in a wrapper gives, but for columns that are named by position.
const NAMES: &str = "client_ip client_port ident user vhost forwarded_for time request method uri protocol status \
    bytes referer user_agent ssl_protocol ssl_cipher module level pid message server host syslog_program \
    web_error_level tty pwd group command";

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

/// For a record of JSON. `copy` is only there to be reused.
#[inline]
pub(crate) fn add_from_wrapper(raw: &[u8], table: &mut Table, copy: &mut Vec<u8>) {
    for name in FieldPath::WRAPPERS {
        let Some(owner) = table.view(raw, &[]).find(name.as_bytes()).next() else { continue };
        if table.nodes.all()[owner].kind == Kind::String && table.line_wrapper.is_none() {
            add_wrapped_line(raw, table, owner, copy);
        }
    }
}

/// The fields stand under the wrapper, as those of JSON in it would.
pub(crate) fn add_wrapped_line(raw: &[u8], table: &mut Table, owner: usize, copy: &mut Vec<u8>) {
    let (view, value) = (table.view(raw, &[]), table.nodes.all()[owner].value);
    let journals_program = view.unwrapped().last().unwrap_or(view).find(b"SYSLOG_IDENTIFIER").first_value();
    let is_sudos = journals_program.is_some_and(|it| it.bytes == b"sudo");
    copy.clear();
    copy.extend_from_slice(value.of(view.text).trim_ascii_end());
    let (line, time, first) = (copy.trim_ascii_start(), table.time, table.nodes.count());
    let mut fields = Fields::new(table, raw, copy, value.start as usize);
    let found = carried::parse(line, &mut fields.within(line));
    let mut has_pairs = false;
    if found.is_none() {
        // By this, rules know a line of syslog.
        let program = syslog::program_of(line, &mut fields);
        program.into_iter().for_each(|it| fields.add("syslog_program", it));
        has_pairs = (is_sudos || program == Some(b"sudo")) && add_sudos_pairs(line, &mut fields);
    }
    table.time = time;
    adopt(raw, table, first, Some(owner), false);
    if found.is_some() || has_pairs {
        table.line_wrapper = Some(owner);
    }
    if let Some(web_line) = found {
        table.web_line = Some(WebLine { wrapper: Some(owner), ..web_line });
    }
}

/// False if there are none. What follows the command is its arguments.
fn add_sudos_pairs(line: &[u8], fields: &mut Fields<'_>) -> bool {
    let (first, mut is_over) = (fields.table.nodes.count(), false);
    key_value::each_pair(line, fields.table.edition, |key, value| {
        if !is_over && matches!(key, b"TTY" | b"PWD" | b"USER" | b"GROUP" | b"COMMAND") {
            fields.add_pair(key, value.bytes);
            is_over = key == b"COMMAND";
        }
    });
    fields.table.nodes.count() > first
}
