//! A line of text that Docker or a shipper has wrapped in a record of its own.

use std::ops::Range;

use super::nested::{self, Program};
use super::{json, older, sudo, syslog};
use crate::edition::Change;
use crate::encodings::{COLOUR_ESCAPE, strip_colours};
use crate::table::{Fields, Table, WebLine, WrappedLine, Wrapper, adopt};

/// The fields stand under the wrapper, as those of JSON in it do. `copy` is only there to be reused.
pub(crate) fn add_wrapped_line(raw: &[u8], table: &mut Table, wrapper: Wrapper, copy: &mut Vec<u8>) {
    let (view, value) = (table.view(raw, &[]), table.nodes.all()[wrapper.node].value);
    let text = value.of(view.text).trim_ascii_end();
    if text.is_empty() || json::starts_record(text) && table.edition.has(Change::NestedTextOfAnyFormat) {
        return;
    }
    let in_journal = view.unwrapped().last().unwrap_or(view).find(b"SYSLOG_IDENTIFIER").first_value();
    let journals_program = Program::named(in_journal.map(|it| it.bytes));
    let (first, mut start) = (table.nodes.count(), value.start as usize);
    copy.clear();
    if table.edition.has(Change::NestedTextOfAnyFormat) && memchr::memchr(COLOUR_ESCAPE, text).is_some() {
        strip_colours(text, copy);
        Fields::new(table, raw, raw, 0).add_decoded("plain_text", |out| out.extend_from_slice(copy));
        start = table.text.len() - copy.len();
    } else {
        copy.extend_from_slice(text);
    }

    let (outer_time, outer_web_line) = (table.time.take(), table.web_line.take());
    let (line, mut fields) = (copy.trim_ascii_start(), Fields::new(table, raw, copy, start));
    let sure = if fields.table.edition.has(Change::NestedTextOfAnyFormat) {
        add_fields(line, journals_program, &mut fields)
    } else {
        let program = syslog::program_of(line, &mut fields);
        older::add_wrapped_line(line, program, journals_program == Program::Sudo, &mut fields)
    };
    let time = std::mem::replace(&mut table.time, outer_time);
    let web_line = table.web_line.take().map(|it| WebLine { wrapper: Some(wrapper.node), ..it });
    table.web_line = web_line.or(outer_web_line);

    adopt(raw, table, first, Some(wrapper.node), false);
    if let Some(sure) = sure {
        let (nodes, depth) = (first..table.nodes.count(), table.wrappers.len());
        table.lines.push(WrappedLine { wrapper, depth, nodes, sure, time });
    }
}

/// If the line has any fields, gives the nodes of those that no client's text in its prose can have given.
fn add_fields(line: &[u8], journals_program: Program, fields: &mut Fields<'_>) -> Option<Range<usize>> {
    let first = fields.table.nodes.count();
    fields.table.loose_from = None;
    match journals_program {
        Program::None => nested::add_wrapped_line(line, fields),
        program => nested::add_message(line, program, true, fields),
    };
    let own_program =
        Program::named(fields.added_since(first, "program").map(|it| it.of(fields.view().text)));
    let is_all_sudos =
        [journals_program, own_program].contains(&Program::Sudo) && sudo::has_only_own_pairs(line);
    let (all, loose) = (fields.table.nodes.count(), fields.table.loose_from.filter(|_| !is_all_sudos));
    (all > first).then(|| first..loose.unwrap_or(all))
}
