//! Linux audit records: `[node=NAME] type=TYPE msg=audit(TIME:SEQUENCE): key=value ...`

use super::split::{is_number, split_once};
use super::{LineFormat, key_value};
use crate::fields::Fields;
use crate::time;

pub(super) const FORMAT: LineFormat = LineFormat { name: "auditd", parse };

fn parse(line: &[u8], fields: &mut Fields<'_>) -> Option<()> {
    (line.starts_with(b"type=") || line.starts_with(b"node=")).then_some(())?;
    let (before, rest) = split_once(line, b'(')?;
    let (stamp, rest) = split_once(rest, b')')?;
    let (seconds, sequence) = split_once(stamp, b':').filter(|(_, sequence)| is_number(sequence))?;
    key_value::add_pairs(before.strip_suffix(b" msg=audit")?, fields);
    fields.set_time(time::epoch(seconds));
    fields.add("sequence", sequence);
    add_pairs(rest, fields);
    Some(())
}

/// Adds the fields of syslog's message if that is an audit record, as audispd, the kernel or journald passes it on.
pub(super) fn add_carried(message: &[u8], fields: &mut Fields<'_>) -> bool {
    let time = fields.table.time;
    let is_whole = fields.attempt(|fields| parse(message, fields)).is_some();
    fields.table.time = time.or(fields.table.time);
    let has_inner_pairs = || message.ends_with(b"'") && memchr::memmem::find(message, b" auid=").is_some();
    is_whole || has_inner_pairs().then(|| add_pairs(message, fields)).is_some()
}

/// Programs in user space put their own pairs inside msg='...'.
fn add_pairs(text: &[u8], fields: &mut Fields<'_>) {
    key_value::each_pair(text, fields.table.edition, |key, value| {
        value.add_to(fields, key);
        if key == b"msg" {
            key_value::add_pairs(value.bytes, fields);
        }
    });
}
