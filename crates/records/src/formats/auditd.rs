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
    // Programs in user space put their own pairs inside msg='...'.
    key_value::each_pair(rest, |key, value| {
        value.add_to(fields, key);
        if key == b"msg" {
            key_value::add_pairs(value.bytes, fields);
        }
    });
    Some(())
}
