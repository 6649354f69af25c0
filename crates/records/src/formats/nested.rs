//! Text that another record carries: syslog's message, or the line in a shipper's wrapper.
//!
//! All of it goes through [`parse_particular`], as a bare line and a CloudWatch event's message do. So a format that is known
//! bare is known in every carrier, and rules, which choose records by their formats, meet it there.

use std::mem;

use super::{
    JSON, SYSLOG, TEXT, attempt, auditd, carried, json, key_value, parse_particular, web_access, web_error,
};
use crate::shape::wrapping::ends_in_a_record;
use crate::table::{Fields, Nesting};
use crate::text::split::split_once;

/// A relay's message may be a line of syslog, and a shipper may wrap that.
const DEPTH_MAX: u8 = 3;

/// For a whole line. Gives its format.
pub(super) fn add_wrapped_line(line: &[u8], fields: &mut Fields<'_>) -> &'static str {
    nest(line, Nesting { depth: 0, is_message: false, is_wrapped: true }, fields, |fields| {
        fields.look_for_rare_bytes();
        // The last is for an error that has left its time to the carrier.
        let found = parse_particular(line, fields).or_else(|| attempt(&key_value::FORMAT, line, fields));
        found.or_else(|| carried::add(line, fields)).unwrap_or_else(|| add_pairs(line, fields))
    })
}

/// For what follows syslog's header, or is beside journald's fields. Gives its format.
pub(super) fn add_message(
    message: &[u8],
    program: Program,
    is_wrapped: bool,
    fields: &mut Fields<'_>,
) -> &'static str {
    let text = message.trim_ascii_start();
    let nesting = Nesting { depth: fields.table.nesting.depth + 1, is_message: true, is_wrapped };
    nest(text, nesting, fields, |fields| {
        if is_wrapped && json::starts_record(text) {
            return TEXT;
        }
        if json::parse_embedded(text, fields).is_some() {
            return JSON;
        }
        let in_a_format = |text: &[u8], fields: &mut Fields<'_>| {
            // `carried` asks more of these two than a bare line must show.
            let is_particular =
                |format: &&str| ![web_access::FORMAT.name, web_error::FORMAT.name].contains(format);
            carried::add(text, fields).or_else(|| {
                if nesting.depth >= DEPTH_MAX {
                    return None;
                }
                fields.attempt(|fields| parse_particular(text, fields).filter(is_particular))
            })
        };
        let found = in_a_format(text, fields).or_else(|| match program {
            Program::Audit => auditd::add_from_journal(text, fields),
            // rsyslog writes the tag of a file that it reads with no colon.
            Program::None => {
                let (_, rest) = split_once(text, b' ').filter(|(tag, _)| !tag.contains(&b'='))?;
                in_a_format(rest.trim_ascii_start(), fields).filter(|&it| it != SYSLOG)
            }
            Program::Sudo | Program::Other => None,
        });
        found.unwrap_or_else(|| add_pairs(text, fields))
    })
}

/// What the header says of who wrote a message.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Program {
    None,
    /// journald's name for the kernel's audit records, which it rewrites.
    Audit,
    Sudo,
    Other,
}

impl Program {
    pub fn named(name: Option<&[u8]>) -> Self {
        match name {
            None => Self::None,
            Some(b"audit") => Self::Audit,
            Some(b"sudo") => Self::Sudo,
            Some(_) => Self::Other,
        }
    }
}

fn add_pairs(text: &[u8], fields: &mut Fields<'_>) -> &'static str {
    // Those of a wrapped record's JSON are parts of its values, and would stand beside its own fields.
    if fields.table.nesting.is_wrapped && ends_in_a_record(text) {
        return TEXT;
    }
    let is_all_pairs = key_value::starts_with_key(text);
    if !is_all_pairs {
        fields.table.loose_from.get_or_insert(fields.table.nodes.count());
    }
    auditd::add_pairs_of_any_message(text, fields);
    if is_all_pairs { key_value::FORMAT.name } else { TEXT }
}

/// Runs `parse`, and notes the format that it gives. The habits of the carrier's file say nothing of this text.
fn nest(
    text: &[u8],
    nesting: Nesting,
    fields: &mut Fields<'_>,
    parse: impl FnOnce(&mut Fields<'_>) -> &'static str,
) -> &'static str {
    let (first, may_have_rare_bytes) = (fields.table.nodes.count(), fields.may_have_rare_bytes);
    let outer = (mem::replace(&mut fields.table.nesting, nesting), mem::take(&mut fields.table.habits));
    let mut inner = fields.within(text);
    inner.may_have_rare_bytes = may_have_rare_bytes;
    let format = parse(&mut inner);
    (fields.table.nesting, fields.table.habits) = outer;
    if format != TEXT {
        fields.table.inner_formats.push(format);
    }
    // The carrier may have a `program` or a `level` of its own, so these have a second name.
    let alias = match format {
        SYSLOG => Some(("program", "syslog_program")),
        _ if format == web_error::FORMAT.name && !nesting.is_message => Some(("level", "web_error_level")),
        _ => None,
    };
    if let Some((name, alias)) = alias
        && fields.added_since(first, alias).is_none()
        && let Some(value) = fields.added_since(first, name)
    {
        fields.add_span(alias.as_bytes(), value);
    }
    format
}
