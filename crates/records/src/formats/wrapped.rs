//! A line of text that Docker or a shipper has wrapped in JSON.

use super::split::is_number;
use super::{carried, key_value, sudo, syslog};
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
    let mut pairs = 0..0;
    if found.is_none() {
        // By this, rules know a line of syslog.
        let program = syslog::program_of(line, &mut fields);
        program.into_iter().for_each(|it| fields.add("syslog_program", it));
        if is_sudos || program == Some(b"sudo") {
            pairs.start = fields.table.nodes.count();
            add_sudos_pairs(line, &mut fields);
            pairs.end = fields.table.nodes.count();
        }
    }
    table.time = time;
    adopt(raw, table, first, Some(owner), false);
    if found.is_some() || !pairs.is_empty() {
        table.line_wrapper = Some(owner);
        table.sure_pairs = if !pairs.is_empty() && sudo::has_only_own_pairs(line) { pairs } else { 0..0 };
    }
    if let Some(web_line) = found {
        table.web_line = Some(WebLine { wrapper: Some(owner), ..web_line });
    }
}

/// What follows the command is its arguments, and gives no pairs.
fn add_sudos_pairs(message: &[u8], fields: &mut Fields<'_>) {
    let mut is_over = false;
    key_value::each_pair(message, fields.table.edition, |key, value| {
        if !is_over && sudo::KEYS.contains(&key) {
            is_over = key == sudo::COMMAND;
            if !sudo::add_command(message, key, value.bytes, fields) {
                fields.add_pair(key, value.bytes);
            }
        }
    });
}
