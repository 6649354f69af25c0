//! Windows events in XML, however they are spaced and whatever element holds them.

use memchr::{memchr, memchr2, memmem};

use super::{Advance, Aside, BYTE_ORDER_MARK, NeedMore, Window, trim_line};
use crate::formats::starts_xml_event;
use crate::text::Span;

const START: &[u8] = b"<Event";
const END: &[u8] = b"</Event>";

pub(super) fn step(window: Window<'_>, position: usize) -> Result<Advance, NeedMore> {
    let rest = &window.bytes[position..];
    let rest = rest.strip_prefix(BYTE_ORDER_MARK).unwrap_or(rest).trim_ascii_start();
    let start = window.bytes.len() - rest.len();
    if rest.is_empty() {
        return Ok(Advance::skip_to(start));
    }
    if rest.len() <= START.len() {
        window.require_whole()?;
    }
    let up_to = |length: Option<usize>| match length {
        Some(length) => Ok(start + length),
        None => window.require_whole().map(|()| window.bytes.len()),
    };
    let record = |next: usize| {
        let end = start + window.bytes[start..next].trim_ascii_end().len();
        Advance { record: trim_line(window.bytes, start, end), ..Advance::skip_to(next) }
    };
    if starts_xml_event(rest) {
        // An event that was cut off ends where the next begins.
        let mut names = memmem::find_iter(&rest[START.len()..], b"Event").map(|at| START.len() + at);
        let length = names.find_map(|name| match rest[name - 1] {
            b'/' => rest[name - 2..].starts_with(END).then_some(name - 2 + END.len()),
            b'<' => starts_xml_event(&rest[name - 1..]).then_some(name - 1),
            _ => None,
        });
        return up_to(length).map(record);
    }
    let next = up_to(memchr2(b'<', window.line_end, &rest[1..]).map(|at| at + 1))?;
    match memchr(b'>', &window.bytes[start..next]).filter(|_| rest[0] == b'<') {
        Some(length) => {
            let tag = Span::new(start, start + length + 1);
            let is_bare = matches!(tag.of(window.bytes), b"<Events>" | b"</Events>");
            Ok(Advance {
                aside: (!is_bare).then_some(Aside::Text(tag)),
                ..Advance::skip_to(tag.end as usize)
            })
        }
        None => Ok(record(next)),
    }
}
