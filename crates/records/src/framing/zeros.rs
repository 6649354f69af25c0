//! Lines with zeros in them, which crashes and rotations leave, and which end messages of syslog over TCP.

use memchr::memchr3;

use super::{Advance, NeedMore, Window, json_tokens, trim_line};

/// So many in a row are a hole in the file. Fewer may be a part of a message.
const HOLE_BYTES: usize = 64;

/// However many are at hand, so that no run is too long to pass.
pub(super) fn skip(window: Window<'_>, start: usize) -> Advance {
    let next = json_tokens::skip(window.bytes, start, |byte| byte == 0);
    Advance { is_plain_line: true, ..Advance::skip_to(next) }
}

/// [`Window::line`] for one that may hold [`Window::other_end`]. That ends it before a hole, or before a new message.
#[cold]
pub(super) fn line(window: Window<'_>, start: usize) -> Result<Advance, NeedMore> {
    let (bytes, other_end) = (window.bytes, window.other_end());
    let ends = [window.line_end, if window.has_both_ends() { b'\n' } else { window.line_end }];
    let mut next = start;
    let end = loop {
        let Some(end) = memchr3(ends[0], ends[1], other_end, &bytes[next..]).map(|at| next + at) else {
            window.require_whole()?;
            next = bytes.len();
            break next;
        };
        if ends.contains(&bytes[end]) {
            next = end + 1;
            break end;
        }
        next = end + bytes[end..].iter().take(HOLE_BYTES).take_while(|&&byte| byte == other_end).count();
        if next - end == HOLE_BYTES || starts_message(window, next)? {
            break end;
        }
    };
    let padding = bytes[start..end].iter().rev().take_while(|byte| b"\0\r\n".contains(byte)).count();
    Ok(Advance { record: trim_line(bytes, start, end - padding), ..Advance::skip_to(next) })
}

/// With syslog's priority, or where zeros end the messages also with a date.
fn starts_message(window: Window<'_>, at: usize) -> Result<bool, NeedMore> {
    const REACH: usize = 20;
    let head = window.up_to(at + REACH);
    head.require_whole()?;
    let text = &head.bytes[at..];
    let digits = text.iter().skip(1).take_while(|byte| byte.is_ascii_digit()).count();
    let has_priority =
        text.starts_with(b"<") && (1..=3).contains(&digits) && text.get(digits + 1) == Some(&b'>');
    let has_date = matches!(text, [b'2', b'0', _, _, b'-', _, _, b'-', _, _, b'T', ..])
        || matches!(text, [b'A'..=b'S', _, _, b' ', _, _, b' ', _, _, b':', _, _, b':', ..]);
    Ok(has_priority || has_date && window.line_end == 0)
}
