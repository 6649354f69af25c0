//! ArcSight's Common Event Format, bare or carried by syslog.

use memchr::{memchr, memchr_iter};

use super::escapes::add_unescaped;
use super::{LineFormat, Needs, syslog};
use crate::edition::Change;
use crate::table::Fields;
use crate::text::split::is_escaped;
use crate::time;

pub(super) const FORMAT: LineFormat = LineFormat { name: "cef", needs: Needs::RareBytes, parse };

const HEADER: [&str; 7] = [
    "cefVersion",
    "deviceVendor",
    "deviceProduct",
    "deviceVersion",
    "deviceEventClassId",
    "name",
    "severity",
];
const PREFIX_BYTES_MAX: usize = 256;

fn parse(line: &[u8], fields: &mut Fields<'_>) -> Option<()> {
    if !fields.may_have_rare_bytes {
        return None;
    }
    let first_bar = memchr(b'|', &line[..line.len().min(PREFIX_BYTES_MAX)])?;
    let prefix = match &line[..first_bar] {
        [prefix @ .., b'C', b'E', b'F', b':', b'0'..=b'9'] => prefix,
        // rsyslog takes `CEF:` for a program's name, and puts a space after it.
        [prefix @ .., b'C', b'E', b'F', b':', b' ', b'0'..=b'9']
            if fields.table.edition.has(Change::CefAndLeefAsTags) =>
        {
            prefix
        }
        _ => return None,
    };
    syslog::add_prefix_of_name(prefix, fields)?;

    let mut rest = &line[first_bar - 1..];
    for name in HEADER {
        let end = memchr_iter(b'|', rest).find(|&bar| !is_escaped(rest, bar));
        let end = end.or((name == "severity").then_some(rest.len()))?;
        add_unescaped(fields, name, &rest[..end], escape);
        rest = &rest[rest.len().min(end + 1)..];
    }
    add_extension(rest, fields);
    Some(())
}

/// Values may hold spaces, so each runs up to the next key.
fn add_extension(text: &[u8], fields: &mut Fields<'_>) {
    let is_in_key = |byte: &&u8| byte.is_ascii_alphanumeric() || b"_.-[]".contains(byte);
    let mut keys = memchr_iter(b'=', text)
        .map(|equals| equals - text[..equals].iter().rev().take_while(is_in_key).count()..equals)
        .filter(|key| !key.is_empty() && (key.start == 0 || text[key.start - 1] == b' '))
        .peekable();
    let mut time = None;
    while let Some(key) = keys.next() {
        let value = text[key.end + 1..keys.peek().map_or(text.len(), |next| next.start)].trim_ascii_end();
        match &text[key.clone()] {
            b"rt" => time = time::whole(value, fields.table.edition).or(time),
            b"start" | b"end" if fields.table.time.is_none() => {
                time = time.or_else(|| time::whole(value, fields.table.edition))
            }
            _ => {}
        }
        add_unescaped(fields, &text[key], value, escape);
    }
    fields.set_time(time.map(|time| super::zone_fields::in_stated_zone(fields.view(), time)));
}

fn escape(after: &[u8]) -> Option<(u8, usize)> {
    match *after.first()? {
        byte @ (b'\\' | b'|' | b'=') => Some((byte, 1)),
        b'n' => Some((b'\n', 1)),
        b'r' => Some((b'\r', 1)),
        _ => None,
    }
}
