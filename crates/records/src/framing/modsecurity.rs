//! An entry of ModSecurity's audit log runs to the last boundary with its own ID, whatever a client's text between them says.

use std::cell::RefCell;
use std::collections::HashMap;

use memchr::{memmem, memrchr};

use super::{Advance, NeedMore, Window};
use crate::formats::Boundary;
use crate::limits;
use crate::text::Span;

/// An entry that was cut short has no last boundary, and ends before the next entry.
pub(super) fn step(window: Window<'_>, start: usize, ends: &Ends) -> Result<Advance, NeedMore> {
    let first = window.line(start)?;
    let Some((opening, id)) =
        first.record.and_then(|it| Some((it, Boundary::starting(it.of(window.bytes))?)))
    else {
        return Ok(first);
    };
    // An end that lies past another entry's start decides the framing, so a search must see it too.
    let (mut end, mut next, mut seen_to) = (opening.end, first.next, 0);
    loop {
        if next == window.bytes.len() {
            break window.require_whole()?;
        }
        let line = window.line(next)?;
        let boundary = line.record.and_then(|span| Boundary::of(span.of(window.bytes)));
        match boundary.filter(|it| it.part == Boundary::FIRST_PART) {
            Some(other) if other.id == id => break,
            Some(_) if seen_to <= next => match ends.after(window, id, next)? {
                Some(own_end) => seen_to = own_end,
                None => break,
            },
            _ => {}
        }
        (end, next) = (line.record.map_or(end, |span| span.end), line.next);
        if boundary.is_some_and(|it| it.id == id && it.part == Boundary::LAST_PART) {
            break;
        }
    }
    Ok(Advance { record: Some(Span { end, ..opening }), seen_to, ..Advance::skip_to(next) })
}

/// Where the last boundaries end, by their IDs. Each of many entries that were cut short would else look through all the bytes.
#[derive(Default)]
pub(crate) struct Ends(RefCell<Scanned>);

#[derive(Default)]
struct Scanned {
    to: usize,
    by_id: HashMap<Vec<u8>, Vec<usize>>,
}

impl Ends {
    /// None if the entry is not closed within a quarter of the longest record.
    fn after(&self, window: Window<'_>, id: &[u8], from: usize) -> Result<Option<usize>, NeedMore> {
        const MARK: &[u8] = b"-Z--";
        let window = window.up_to(from + limits::RECORD_BYTES / 4);
        let Scanned { to, by_id } = &mut *self.0.borrow_mut();
        let (bytes, unscanned) = (window.bytes, to.saturating_sub(MARK.len() - 1).min(window.bytes.len()));
        for end in memmem::find_iter(&bytes[unscanned..], MARK).map(|at| unscanned + at + MARK.len()) {
            let near = &bytes[end.saturating_sub(Boundary::BYTES_MAX + 1)..end];
            if let Some(boundary) = memrchr(b'\n', near).and_then(|feed| Boundary::of(&near[feed + 1..])) {
                by_id.entry(boundary.id.into()).or_default().push(end);
            }
        }
        *to = bytes.len().max(*to);
        let ends = by_id.get(id).map_or(&[][..], Vec::as_slice);
        match ends.get(ends.partition_point(|&end| end <= from)) {
            Some(&end) if end <= bytes.len() => Ok(Some(end)),
            _ => window.require_whole().map(|()| None),
        }
    }
}

/// Whether a later entry starts in `rest`, which starts with one.
pub(super) fn has_later_entry(rest: &[u8]) -> bool {
    rest.split(|&byte| byte == b'\n').skip(1).any(|line| Boundary::starting(line).is_some())
}
