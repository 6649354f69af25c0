//! Nested text as 0.3.0 read it, for the blocks that it indexed. Their index has terms for these fields and no others.

use std::ops::Range;

use super::{auditd, carried, json, key_value, sudo, windows_xml};
use crate::edition::Change;
use crate::table::Fields;
use crate::table::move_under;

/// For syslog's message, which is the last field so far. False if it gives only its pairs, which are not added yet.
pub(super) fn add_message(message: &[u8], fields: &mut Fields<'_>) -> bool {
    if memchr::memmem::find(message, b" msg=audit(").is_some() {
        fields.table.inner_formats.push(auditd::FORMAT.name);
    }
    let as_xml = |fields: &mut Fields<'_>| windows_xml::parse(message, fields);
    json::parse_embedded(message, fields).or_else(|| fields.attempt(as_xml)).is_some()
        || fields.table.edition.has(Change::WrappedLines)
            && (add_audit(message, fields) || add_web_line(message, fields))
}

fn add_audit(message: &[u8], fields: &mut Fields<'_>) -> bool {
    let time = fields.table.time;
    let is_whole = fields.attempt(|fields| (auditd::FORMAT.parse)(message, fields)).is_some();
    fields.table.time = time.or(fields.table.time);
    is_whole || auditd::has_inner_pairs(message).then(|| auditd::add_pairs(message, fields)).is_some()
}

fn add_web_line(message: &[u8], fields: &mut Fields<'_>) -> bool {
    let (first, line) = (fields.table.nodes.count(), message.trim_ascii_start());
    let Some(web_line) = carried::parse(line, &mut fields.within(line)) else { return false };
    for index in web_line.nodes.clone() {
        let view = fields.view();
        if matches!(view.key(&view.table.nodes.all()[index]), b"host" | b"pid" | b"message") {
            move_under(fields.raw, fields.table, index, first as u32);
        }
    }
    carried::add_pairs(line, web_line, fields);
    true
}

/// If the line's fields answer at the top, gives the nodes of those that are surely no client's.
pub(super) fn add_wrapped_line(
    line: &[u8],
    program: Option<&[u8]>,
    is_sudos: bool,
    fields: &mut Fields<'_>,
) -> Option<Range<usize>> {
    if let Some(web_line) = carried::parse(line, &mut fields.within(line)) {
        return Some(fields.table.web_line.insert(web_line).nodes.clone());
    }
    program.into_iter().for_each(|it| fields.add("syslog_program", it));
    let first = fields.table.nodes.count();
    if is_sudos || program == Some(b"sudo") {
        add_sudos_pairs(line, fields);
    }
    let pairs = first..fields.table.nodes.count();
    (!pairs.is_empty()).then(|| if sudo::has_only_own_pairs(line) { pairs } else { 0..0 })
}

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
