//! The fields of JSON inside a value or a line. A value's stand under its name, and a line's at the top.

use memchr::memchr_iter;

use super::allowance;
use super::wrappers::{self, Own};
use crate::edition::{Change, older_limits};
use crate::formats::{add_broken_json, add_wrapped_line, has_stray_quotes, parse_inner, starts_json};
use crate::limits;
use crate::shape::wrapping::is_only_a_record;
use crate::table::nodes::Kind;
use crate::table::{Fields, Table, Wrapper, adopt};
use crate::text::Span;
use crate::text::brackets::{Extent, extent};

const SHORTEST_OBJECT: usize = r#"{"":0}"#.len();

/// `copy` is only there to be reused.
pub(super) fn add_fields(raw: &[u8], is_row: bool, own: Own, table: &mut Table, copy: &mut Vec<u8>) {
    let (mut left, parsed_at) = (allowance(raw), table.inner_json_at);
    let edition = table.edition;
    // A broken document's fields have been told already, each at its path.
    let has_strays = || edition.has(Change::StrayQuotesInJson) && has_stray_quotes(raw.trim_ascii_start());
    let is_broken = || {
        edition.has(Change::AnyNumberOfInnerDocuments)
            && starts_json(raw)
            && table.own_nodes > 0
            && (!is_closed_early(raw, table) || has_strays())
    };
    // With no wrappers, the JSON in a format's `message` stands only there.
    let stays_inside = table.declared.is_none() && table.view(raw, &[]).find(b"message").next().is_some();
    if table.json_nodes.is_none() && !is_row && parsed_at.is_none() && !stays_inside && !is_broken() {
        add(raw, table.plain_line.unwrap_or(Span::new(0, raw.len())), None, own, table, copy, &mut left);
    }
    // What is added is looked into in its turn.
    let (mut index, mut lines_left) = (0, wrappers::LINES_MAX);
    while let Some(node) = table.nodes.all().get(index) {
        let is_parsed = index < table.own_nodes
            && parsed_at.is_some_and(|at| (node.value.start..node.value.end).contains(&at));
        if node.kind == Kind::String && !is_parsed {
            if edition.has(Change::AllowanceOfEachValue) && index < table.own_nodes {
                // Whoever writes one value must not be able to hide another's fields.
                left = left.max(limits::DECODED_OWN_RATIO * (node.value.end - node.value.start) as usize);
            }
            let (value, is_carried) = (node.value, index >= table.json_nodes.unwrap_or(0));
            if is_carried
                && !(is_row && index < table.own_nodes)
                && lines_left > 0
                && wrappers::takes_lines(table)
                && let Some(wrapper) = wrappers::as_next(raw, table, own, index)
            {
                add_wrapped_line(raw, table, wrapper, copy);
                lines_left -= 1;
            }
            add(raw, value, Some(index), own, table, copy, &mut left);
        }
        index += 1;
    }
}

/// Whether the record is a whole document and then more text.
fn is_closed_early(raw: &[u8], table: &Table) -> bool {
    let raw = raw.trim_ascii();
    matches!(extent(raw, table.edition), Extent::Closed { length, .. } if length < raw.len())
}

#[inline(always)]
fn add(
    raw: &[u8],
    span: Span,
    owner: Option<usize>,
    own: Own,
    table: &mut Table,
    copy: &mut Vec<u8>,
    left: &mut usize,
) {
    let text = span.of(table.view(raw, &[]).text);
    if text.len() >= SHORTEST_OBJECT && next_object(text, 0).is_some() {
        if text.len() > *left {
            table.is_past_limits = true;
            return;
        }
        copy.clear();
        copy.extend_from_slice(text);
        parse(raw, span.start as usize, owner, own, table, copy, left);
    }
}

#[inline]
fn next_object(text: &[u8], from: usize) -> Option<usize> {
    let opens_object = |&at: &usize| text[at + 1..].trim_ascii_start().starts_with(b"\"");
    memchr_iter(b'{', &text[from..]).map(|at| from + at).find(opens_object)
}

fn parse(
    raw: &[u8],
    start: usize,
    owner: Option<usize>,
    own: Own,
    table: &mut Table,
    text: &[u8],
    left: &mut usize,
) {
    let (edition, mut from, mut broken) = (table.edition, 0, None);
    let add_broken = |table: &mut Table, outer: usize| {
        let first = table.nodes.count();
        add_broken_json(&text[outer..], &mut Fields::new(table, raw, text, start));
        adopt(raw, table, first, owner, false);
        drop_clients_members(raw, table, first, owner, start + outer);
    };
    for _ in 0..if edition.has(Change::AnyNumberOfInnerDocuments) {
        usize::MAX
    } else {
        older_limits::INNER_DOCUMENTS
    } {
        let Some(brace) = next_object(text, from) else { return };
        if edition.has(Change::AnyNumberOfInnerDocuments) && *left == 0 {
            table.is_past_limits = true;
            return;
        }
        let list = text[..brace].trim_ascii_end().strip_suffix(b"[").map(<[u8]>::len);
        // The members of an object within a broken one are not the owner's own.
        let is_member = text[..list.unwrap_or(brace)].trim_ascii_end().ends_with(b"\":");
        if let Some(outer) = broken.filter(|_| edition.has(Change::AnyNumberOfInnerDocuments) && is_member) {
            return add_broken(table, outer);
        }
        let has_strays =
            || from == 0 && edition.has(Change::StrayQuotesInJson) && has_stray_quotes(&text[brace..]);
        // Such a quote before a brace makes the start of the object pass for all of it.
        if from == 0 && text.ends_with(b"}") && is_closed_early(&text[brace..], table) && has_strays() {
            return add_broken(table, brace);
        }
        let mut examined = if edition.has(Change::AnyNumberOfInnerDocuments) { 0 } else { text.len() };
        let mut add_from = |opener: usize| {
            let length = match extent(&text[opener..], table.edition) {
                Extent::Closed { length, .. } => Some(length),
                _ => None,
            };
            examined += if edition.has(Change::AnyNumberOfInnerDocuments) {
                length.unwrap_or(text.len() - opener)
            } else {
                0
            };
            let length = length?;
            let first = table.nodes.count();
            parse_inner(&text[opener..][..length], &mut Fields::new(table, raw, text, start))?;
            match owner {
                Some(node) if let Some(wrapper) = wrappers::as_next(raw, table, own, node) => {
                    table.wrappers.push(Wrapper { json_bytes: Some(length), ..wrapper });
                }
                None if from == 0 => table.is_json_after_header = is_only_a_record(text, length),
                _ => {}
            }
            adopt(raw, table, first, owner, opener != brace);
            drop_clients_members(raw, table, first, owner, start + opener);
            Some(opener + length)
        };
        let end = list.and_then(&mut add_from).or_else(|| add_from(brace));
        *left = left.saturating_sub(examined);
        if end.is_none() && has_strays() {
            return add_broken(table, brace);
        }
        (from, broken) = (end.unwrap_or(brace + 1), end.is_none().then_some(brace));
    }
}

/// Of JSON that starts at `at` in a web server's error, takes back the members that would let a client speak for the
/// server. Its nodes are those from `first` on. In a request, the server has escaped a client's quotes.
fn drop_clients_members(raw: &[u8], table: &mut Table, first: usize, owner: Option<usize>, at: usize) {
    let Some(line) = table.web_line.take_if(|line| line.wrapper == owner && !line.is_request) else { return };
    let (mut kept, mut is_dropped) = (first, false);
    for index in first..table.nodes.count() {
        let (mut node, signature) = (table.nodes.all()[index], table.nodes.signatures()[index]);
        if node.parent as usize <= first {
            let view = table.view(raw, &[]);
            is_dropped = !line.admits(view, view.key(&node), at as u32);
        } else if !is_dropped {
            node.parent -= (index - kept) as u32;
        }
        if !is_dropped {
            table.nodes.room().write(kept, node, signature);
            kept += 1;
        }
    }
    table.nodes.set_count(kept);
    // The rest may still be a client's, as a user's name is.
    if !table.declared.paths().any(|path| path.eq_ignore_ascii_case(b"message")) && owner.is_none() {
        table.doubtful.push(first..kept);
    }
    table.web_line = Some(line);
}
