//! A Parquet row shows a value of bytes as `[hex, text]`. That is one value, with the other spelling as its reading.

use crate::table::Table;
use crate::table::nodes::{Kind, Node};

/// For a row that has just been parsed as JSON.
pub(super) fn join_spellings(raw: &[u8], table: &mut Table) {
    let text = if table.text.is_empty() { raw } else { &table.text };
    let mut removed = Vec::new();
    for (at, [digits, spelt]) in table.nodes.all().array_windows().enumerate() {
        if let Some(is_text) = are_one_value(digits, spelt, text) {
            let (index, other) = if is_text { (at, digits) } else { (at + 1, spelt) };
            table.written_values.push((at - removed.len(), other.value));
            removed.push(index);
        }
    }
    if !removed.is_empty() {
        table.nodes.remove_scalars(&removed);
        table.json_nodes = Some(table.nodes.count());
    }
}

/// If they are, whether that is text.
#[inline]
fn are_one_value(digits: &Node, spelt: &Node, text: &[u8]) -> Option<bool> {
    let is_pair = digits.key == spelt.key
        && (digits.kind, spelt.kind) == (Kind::String, Kind::String)
        && text[..digits.value.start as usize].ends_with(b"[\"")
        && text[spelt.value.end as usize..].starts_with(b"\"]");
    let bytes = is_pair.then(|| hex::decode(digits.value.of(text)))?.ok()?;
    let is_text = str::from_utf8(&bytes).is_ok_and(|it| {
        // Zeros pad a short text to its column's length.
        let unpadded = it.trim_end_matches('\0');
        !unpadded.is_empty() && !unpadded.contains(char::is_control)
    });
    (String::from_utf8_lossy(&bytes).as_bytes() == spelt.value.of(text)).then_some(is_text)
}
