//! A line of text that Docker or a shipper has wrapped in a record of its own.

use super::nested::{self, Program};
use super::{json, sudo, syslog, third_edition};
use crate::decode::adopt;
use crate::fields::{Fields, Table, WebLine, WrappedLine, Wrapper};
use crate::wrapping::ends_in_a_record;

/// The fields stand under the wrapper, as those of JSON in it do. `copy` is only there to be reused.
pub(crate) fn add_wrapped_line(raw: &[u8], table: &mut Table, wrapper: Wrapper, copy: &mut Vec<u8>) {
    let owner = wrapper.node;
    let (view, value) = (table.view(raw, &[]), table.nodes.all()[owner].value);
    let text = value.of(view.text).trim_ascii_end();
    if text.is_empty() || json::starts_record(text) && table.edition.since_fourth() {
        return;
    }
    let journals_program = view.unwrapped().last().unwrap_or(view).find(b"SYSLOG_IDENTIFIER").first_value();
    let journals_program = journals_program.map(|it| (Program::named(Some(it.bytes)), it.bytes == b"sudo"));
    let is_sudos = journals_program.is_some_and(|(_, is_sudos)| is_sudos);
    copy.clear();
    copy.extend_from_slice(text);
    let (line, first) = (copy.trim_ascii_start(), table.nodes.count());
    let (outer_time, outer_web_line) = (table.time.take(), table.web_line.take());
    table.loose_from = None;
    let mut fields = Fields::new(table, raw, copy, value.start as usize);
    let sure = if fields.table.edition.since_fourth() {
        match journals_program {
            Some((program, _)) => nested::add_message(line, program, true, &mut fields),
            None => nested::add_wrapped_line(line, &mut fields),
        };
        let is_sudos = is_sudos
            || fields.added_since(first, "program").is_some_and(|it| it.of(fields.view().text) == b"sudo");
        let all = fields.table.nodes.count();
        let loose = fields.table.loose_from.filter(|_| !(is_sudos && sudo::has_only_own_pairs(line)));
        // Pairs in a record's JSON are parts of its values.
        if let Some(loose) = loose.filter(|&loose| loose < all && ends_in_a_record(line)) {
            fields.drop_from(loose);
        }
        (fields.table.nodes.count() > first).then_some(first..loose.unwrap_or(all))
    } else {
        third_edition::add_wrapped_line(line, syslog::program_of(line, &mut fields), is_sudos, &mut fields)
    };
    let time = std::mem::replace(&mut table.time, outer_time);
    adopt(raw, table, first, Some(owner), false);
    table.web_line =
        table.web_line.take().map(|it| WebLine { wrapper: Some(owner), ..it }).or(outer_web_line);
    if let Some(sure) = sure {
        let (nodes, depth) = (first..table.nodes.count(), table.wrappers.len());
        table.lines.push(WrappedLine { wrapper, depth, nodes, sure, time });
    }
}
