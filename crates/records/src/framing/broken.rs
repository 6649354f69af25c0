//! A JSON document whose brackets do not close: it was cut off, or a value has a stray quote.
//!
//! Only its indentation says how far it goes. Why it failed cannot, since a block ends where its file goes on.

use super::json_tokens::{container, skip, token};
use super::{Advance, NeedMore, Window};
use crate::edition::Change;
use crate::text::Span;

/// The document at `start` as one record, and whether its last brace was found.
///
/// Outside a list of records it ends before any line that starts an object, since that may be a record.
pub(super) fn document(
    window: Window<'_>,
    start: usize,
    is_element: bool,
) -> Result<(Advance, bool), NeedMore> {
    let (bytes, mut step) = (window.bytes, window.line(start)?);
    let Some(mut record) = step.record.filter(|_| window.edition.has(Change::CutLists)) else {
        return Ok((step, false));
    };
    let brace = skip(bytes, record.start as usize, |byte| byte.is_ascii_whitespace());
    if bytes[brace] != b'{' || !matches!(record.of(bytes).trim_ascii_end(), [.., b'{' | b'[' | b',']) {
        return Ok((step, false));
    }
    // One object that takes in another is more likely two lines of a log.
    step.is_cut = container(Window { is_whole: false, ..window }, brace).is_err()
        && token(window, step.next)?.is_none_or(|(_, byte)| byte != b'{');
    let (mut members_at, mut is_closed) = (None, false);
    while let Some((at, first)) = token(window, step.next)? {
        let indent = bytes[..at].iter().rev().take_while(|byte| b" \t".contains(byte)).count();
        if members_at.is_none() && first != b'"' {
            break;
        }
        let members_at = *members_at.get_or_insert(indent);
        let belongs = match first {
            b'{' => is_element && members_at > 0,
            b'"' | b'}' | b']' => true,
            _ => members_at > 0 && first != 0,
        };
        is_closed = indent < members_at && first == b'}';
        let (end, next) = if is_closed {
            (at + 1, at + 1)
        } else if indent >= members_at && belongs {
            let line = window.line(at)?;
            (line.record.map_or(at, |it| it.end as usize), line.next)
        } else {
            break;
        };
        (record, step.next, step.is_plain_line) = (Span::new(brace, end), next, false);
        if is_closed {
            break;
        }
    }
    step.is_cut &= !is_closed;
    step.is_cut |= !is_closed && members_at.is_some() && token(window, step.next)?.is_none();
    Ok((Advance { record: Some(record), ..step }, is_closed))
}
