//! A line of text that Docker or a shipper has wrapped in JSON.

use super::split::is_number;
use super::{carried, syslog};
use crate::FieldPath;
use crate::decode::adopt;
use crate::fields::{Fields, Table, WebLine};
use crate::nodes::Kind;

/// All that a line in a wrapper gives, but for columns that are named by position.
const NAMES: &str = "client_ip client_port ident user vhost forwarded_for time request method uri protocol status \
    bytes referer user_agent ssl_protocol ssl_cipher module level pid message server host syslog_program";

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
        let (line, time, first) = (copy.trim_ascii_start(), table.time, table.nodes.count());
        let found =
            carried::parse(line, &mut Fields::new(table, raw, copy, node.value.start as usize).within(line));
        if found.is_none() {
            // By this, rules know a line of syslog.
            let mut fields = Fields::new(table, raw, copy, node.value.start as usize);
            syslog::program_of(line, &mut fields).into_iter().for_each(|it| fields.add("syslog_program", it));
        }
        table.time = time;
        adopt(raw, table, first, Some(owner), false);
        if let Some(web_line) = found {
            table.web_line = Some(WebLine { wrapper: Some(owner), ..web_line });
            return;
        }
    }
}
