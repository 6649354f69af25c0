//! Syslog as it is sent over TCP: each message after its length, and no line end needed (RFC 6587).

use memchr::memchr_iter;

use super::{Advance, NeedMore, Window, trim_line};
use crate::formats::octet_count;

/// Enough to tell whether a count stands there.
const COUNT_BYTES_MAX: usize = 16;
/// A priority and a header take this much, so a smaller count is more likely some number in a text.
const MESSAGE_BYTES_MIN: usize = 16;
/// The third edition believed a larger count that covers more than ASCII as it is.
const THIRD_EDITION_CHARACTERS_MAX: usize = 64 << 10;

/// Counts go wrong when a file is edited or converted. So a message also ends at a line end before another count,
/// and goes on past its length until one.
pub(super) fn step(window: Window<'_>, position: usize) -> Result<Advance, NeedMore> {
    let bytes = window.bytes;
    let Some((length, prefix)) = count_at(window, position)? else {
        if let Some(next) = after_stump(window, position)? {
            return Ok(Advance {
                record: trim_line(bytes, position, next),
                seen_to: next + 1,
                ..Advance::skip_to(next)
            });
        }
        // The cut may be inside the count or the priority.
        let is_in_line = |&next: &usize| bytes[position..next].iter().all(|&byte| byte >= b' ');
        return Ok(match after_cut(window, position, position + COUNT_BYTES_MAX)?.filter(is_in_line) {
            Some(next) => Advance { record: trim_line(bytes, position, next), ..Advance::skip_to(next) },
            None => Advance { is_plain_line: false, ..window.line(position)? },
        });
    };
    let start = position + prefix;
    let up_to = |end: usize| {
        let text_end = start + bytes[start..end].trim_ascii_end().len();
        // A stump is known by the count after it, which a search must see too.
        let seen_to = after_stump(window, end)?.map_or(0, |next| next + 1);
        Ok(Advance { record: trim_line(bytes, start, text_end), seen_to, ..Advance::skip_to(end) })
    };
    let mut end = before_counted_line(window, start, bytes.len().min(start + length))?;
    // A count that is right is believed, since a client's text may look like another. So is one that may be of
    // characters and not of bytes.
    if window.edition.since_third() && !is_right(window, position)? {
        let is_ascii = bytes[start..end].is_ascii();
        if !is_ascii && let Some(end) = end_by_characters(window, start, length)? {
            return up_to(end);
        }
        if (is_ascii || counts_characters(window, length))
            && let Some(next) = after_cut(window, start, end + COUNT_BYTES_MAX)?.filter(|&next| next < end)
        {
            return up_to(next);
        }
    }
    if end == start + length && after_stump(window, end)?.is_some() {
        return up_to(end);
    }
    while end < bytes.len() && bytes[end - 1] != window.line_end && count_at(window, end)?.is_none() {
        end += 1;
    }
    if end == bytes.len() {
        window.require_whole()?;
    }
    up_to(end)
}

fn count_at(window: Window<'_>, at: usize) -> Result<Option<(usize, usize)>, NeedMore> {
    match octet_count(&window.bytes[at..]) {
        None if window.bytes.len() < at + COUNT_BYTES_MAX => window.require_whole().map(|()| None),
        found => Ok(found),
    }
}

/// Where the next count starts, if the sender broke off at `at` inside a count or a priority.
fn after_stump(window: Window<'_>, at: usize) -> Result<Option<usize>, NeedMore> {
    if !window.edition.since_fourth() || count_at(window, at)?.is_some() {
        return Ok(None);
    }
    let rest = &window.bytes[at..window.bytes.len().min(at + COUNT_BYTES_MAX)];
    let digits = rest.iter().take_while(|byte| byte.is_ascii_digit()).count();
    let length = match rest[digits..] {
        _ if digits == 0 => return Ok(None),
        // The digits of a priority that was cut are the next count's, until that proves wrong.
        [b' ', b'<', ..] => digits + 2,
        [b' ', ..] => digits + 1,
        _ => return Ok(None),
    };
    Ok(count_at(window, at + length)?.map(|_| at + length))
}

/// The start of the first line after `start` that has a count, or else `end`.
fn before_counted_line(window: Window<'_>, start: usize, end: usize) -> Result<usize, NeedMore> {
    for line_end in memchr_iter(window.line_end, &window.bytes[start..end]) {
        if count_at(window, start + line_end + 1)?.is_some() {
            return Ok(start + line_end + 1);
        }
    }
    Ok(end)
}

/// Whether a count stands here and leads to where a message ends. If so, no block ends before that.
fn is_right(window: Window<'_>, at: usize) -> Result<bool, NeedMore> {
    let Some((length, prefix)) = count_at(window, at)?.filter(|it| it.0 >= MESSAGE_BYTES_MIN) else {
        return Ok(false);
    };
    is_an_end(window, at + prefix, at + prefix + length)
}

fn counts_characters(window: Window<'_>, length: usize) -> bool {
    window.edition.since_fourth() || length <= THIRD_EDITION_CHARACTERS_MAX
}

/// Where the message ends if its sender counted characters, or units of UTF-16 as Java and .NET do.
fn end_by_characters(window: Window<'_>, start: usize, length: usize) -> Result<Option<usize>, NeedMore> {
    for widest in [1, 2].into_iter().filter(|_| counts_characters(window, length)) {
        let width = |byte: u8| usize::from(byte as i8 >= -0x40) + usize::from(byte >= 0xf0) * (widest - 1);
        let head = window.up_to(start + 4 * length + 1);
        // A count may be large and wrong, so most of it is passed in long runs that cannot overshoot.
        let (mut at, mut count) = (start, 0);
        while let Some(run) = head.bytes[at..].first_chunk::<64>().filter(|_| count + 128 <= length) {
            (at, count) =
                (at + run.len(), count + usize::from(run.iter().map(|&it| width(it) as u8).sum::<u8>()));
        }
        let is_past = |&byte: &u8| {
            count += width(byte);
            count > length
        };
        let end = match head.bytes[at..].iter().position(is_past) {
            // A count that ends inside a pair of units is wrong.
            Some(offset)
                if window.edition.since_fourth() && count - width(head.bytes[at + offset]) != length =>
            {
                None
            }
            Some(offset) => Some(at + offset),
            None => head.require_whole().map(|()| (count == length).then_some(head.bytes.len()))?,
        };
        if let Some(end) = end.filter(|&end| end > start)
            && is_an_end(window, start, end)?
        {
            return Ok(Some(end));
        }
    }
    Ok(None)
}

/// Whether a message that starts at `start` can end at `end`.
fn is_an_end(window: Window<'_>, start: usize, end: usize) -> Result<bool, NeedMore> {
    let is_an_end = match window.bytes.get(end - 1..=end) {
        Some(pair) => {
            pair.iter().any(|byte| b"\r\n\0".contains(byte))
                || count_at(window, end)?.is_some()
                || after_stump(window, end)?.is_some()
        }
        None => window.require_whole().map(|()| end == window.bytes.len())?,
    };
    Ok(is_an_end && before_counted_line(window, start, end)? == end)
}

/// Where the sender went on after breaking off: the first count past `start`, with its `<` before `limit`.
fn after_cut(window: Window<'_>, start: usize, limit: usize) -> Result<Option<usize>, NeedMore> {
    if !window.edition.since_third() {
        return Ok(None);
    }
    let head = window.up_to(limit);
    head.require_whole()?;
    for bracket in memchr_iter(b'<', &head.bytes[start..]).map(|at| start + at) {
        // The cut message may end in digits too.
        let digits = (start + 1..bracket.saturating_sub(1)).rev().take(COUNT_BYTES_MAX);
        let mut longest = None;
        for at in digits.take_while(|&at| head.bytes[at].is_ascii_digit()) {
            if is_right(window, at)? {
                return Ok(Some(at));
            }
            if count_at(window, at)?.is_some_and(|(length, _)| length >= MESSAGE_BYTES_MIN) {
                longest = Some(at);
            }
        }
        // The next message was cut too.
        if longest.is_some() && window.edition.since_fourth() {
            return Ok(longest);
        }
    }
    Ok(None)
}
