//! QRadar's Log Event Extended Format, bare or carried by syslog.

use memchr::{memchr, memchr_iter, memmem};

use super::{LineFormat, Needs, syslog};
use crate::edition::Change;
use crate::table::Fields;
use crate::text::escapes::hex;
use crate::text::split::split_once;
use crate::time;

pub(super) const FORMAT: LineFormat = LineFormat { name: "leef", needs: Needs::RareBytes, parse };

/// As CEF names them.
const HEADER: [&str; 5] =
    ["leefVersion", "deviceVendor", "deviceProduct", "deviceVersion", "deviceEventClassId"];
const PREFIX_BYTES_MAX: usize = 256;

fn parse(line: &[u8], fields: &mut Fields<'_>) -> Option<()> {
    if !fields.may_have_rare_bytes || fields.table.edition.lacks(Change::Leef) {
        return None;
    }
    let first_bar = memchr(b'|', &line[..line.len().min(PREFIX_BYTES_MAX)])?;
    let longest =
        if fields.table.edition.has(Change::CefAndLeefAsTags) { "LEEF: 2.0" } else { "LEEF:2.0" }.len();
    let start = memmem::rfind(&line[..first_bar], b"LEEF:").filter(|start| first_bar - start <= longest)?;
    syslog::add_prefix_of_name(&line[..start], fields)?;

    let mut rest = &line[start + b"LEEF:".len()..];
    if fields.table.edition.has(Change::CefAndLeefAsTags) {
        rest = rest.trim_ascii_start();
    }
    for name in HEADER {
        let value;
        (value, rest) = split_once(rest, b'|')?;
        fields.add(name, value);
    }
    // Version 2 may name its delimiter next. Otherwise it should be a tab, but relays and vendors differ.
    let named = split_once(rest, b'|').filter(|(word, _)| word.len() <= 6 && !word.contains(&b'='));
    let chosen = named.and_then(|(word, _)| match word {
        [byte] => Some([*byte]),
        [b'x', digits @ ..] | [b'0', b'x', digits @ ..] => Some([hex(digits)? as u8]),
        _ => None,
    });
    let rest = named.map_or(rest, |(_, rest)| rest);
    let chosen =
        chosen.filter(|[byte]| byte.is_ascii() && !byte.is_ascii_alphanumeric() && !b":.=".contains(byte));
    let choices = chosen.iter().map(|it| &it[..]).chain([&b"\t"[..], b"#011", b"\\t", b"|"]);
    let parts_pairs = |delimiter: &&[u8]| keys(rest, delimiter).nth(1).is_some();
    add_attributes(rest, { choices }.find(parts_pairs).unwrap_or(b" "), fields);
    Some(())
}

/// Where each key starts, and where its `=` is.
fn keys(text: &[u8], delimiter: &[u8]) -> impl Iterator<Item = (usize, usize)> {
    memchr_iter(b'=', text).filter_map(move |equals| {
        let is_in_key = |byte: u8| byte.is_ascii_alphanumeric() || b"_.-".contains(&byte);
        let mut starts = (0..equals).rev().take_while(|&at| is_in_key(text[at]));
        Some((starts.find(|&at| at == 0 || text[..at].ends_with(delimiter))?, equals))
    })
}

/// A value runs up to the next key, so it may hold the delimiter.
fn add_attributes(text: &[u8], delimiter: &[u8], fields: &mut Fields<'_>) {
    let (mut keys, mut time) = (keys(text, delimiter).peekable(), None);
    while let Some((start, equals)) = keys.next() {
        let value = &text[equals + 1..keys.peek().map_or(text.len(), |(next, _)| *next)];
        let value = value.strip_suffix(delimiter).unwrap_or(value).trim_ascii_end();
        if &text[start..equals] == b"devTime" {
            time = time::whole(value, fields.table.edition);
        }
        fields.add(&text[start..equals], value);
    }
    fields.set_time(time.map(|time| super::zone_fields::in_stated_zone(fields.view(), time)));
}
