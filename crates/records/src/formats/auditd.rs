//! Linux audit records, as auditd writes them: `[node=NAME] type=TYPE msg=audit(TIME:SEQUENCE): key=value ...`
//!
//! With no auditd, the kernel logs them as `audit: type=NUMBER audit(TIME:SEQUENCE): ...`, and journald as `TYPE ...`.

use super::{LineFormat, Needs, key_value};
use crate::edition::Change;
use crate::table::Fields;
use crate::text::split::{is_number, split_once};
use crate::time;

pub(super) const FORMAT: LineFormat = LineFormat { name: "auditd", needs: Needs::At(0, b"tn[a"), parse };

fn parse(line: &[u8], fields: &mut Fields<'_>) -> Option<()> {
    let edition = fields.table.edition;
    let line = if edition.has(Change::KernelAuditLines) { after_kernels_prefix(line) } else { line };
    if !line.starts_with(b"type=") && !line.starts_with(b"node=") {
        return None;
    }
    let (before, rest) = split_once(line, b'(')?;
    let (stamp, rest) = split_once(rest, b')')?;
    let (seconds, sequence) = split_once(stamp, b':').filter(|(_, sequence)| is_number(sequence))?;
    let of_kernel = || {
        before
            .strip_suffix(b" audit")
            .filter(|kind| edition.has(Change::KernelAuditLines) && !kind.contains(&b' '))
    };
    key_value::add_pairs(before.strip_suffix(b" msg=audit").or_else(of_kernel)?, fields);
    fields.set_time(time::epoch(seconds));
    fields.add("sequence", sequence);
    add_pairs(rest, fields);
    Some(())
}

/// `[ 1234.567890] audit: `, either part of which may be missing.
fn after_kernels_prefix(line: &[u8]) -> &[u8] {
    let after_uptime = line.strip_prefix(b"[").and_then(|rest| {
        let length = rest.iter().take_while(|byte| matches!(byte, b' ' | b'.' | b'0'..=b'9')).count();
        rest[length..].strip_prefix(b"] ")
    });
    let rest = after_uptime.unwrap_or(line);
    rest.strip_prefix(b"audit: ").unwrap_or(rest)
}

/// For a message of journald's program `audit`. Gives the format.
pub(super) fn add_from_journal(message: &[u8], fields: &mut Fields<'_>) -> Option<&'static str> {
    let (kind, rest) = split_once(message, b' ').unwrap_or((message, &message[message.len()..]));
    if kind.is_empty() || !kind.iter().all(|byte| matches!(byte, b'A'..=b'Z' | b'0'..=b'9' | b'_')) {
        return None;
    }
    fields.add("type", kind);
    add_pairs(rest, fields);
    Some(FORMAT.name)
}

/// Other programs repeat what they told the audit system, with no stamp.
pub(super) fn add_pairs_of_any_message(message: &[u8], fields: &mut Fields<'_>) {
    if has_inner_pairs(message) { add_pairs(message, fields) } else { key_value::add_pairs(message, fields) }
}

pub(super) fn has_inner_pairs(message: &[u8]) -> bool {
    message.ends_with(b"'") && memchr::memmem::find(message, b" auid=").is_some()
}

/// Programs in user space put their own pairs inside msg='...'.
pub(super) fn add_pairs(text: &[u8], fields: &mut Fields<'_>) {
    key_value::each_pair(text, fields.table.edition, |key, value| {
        value.add_to(fields, key);
        if key == b"msg" {
            key_value::add_pairs(value.bytes, fields);
        }
    });
}
