//! Finds the tokens and members of JSON in a window, without parsing them.

use std::ops::Range;

use super::{NeedMore, Window};
use crate::text::brackets::{Extent, extent};

#[inline]
pub(super) fn skip(bytes: &[u8], start: usize, is_skipped: impl Fn(u8) -> bool) -> usize {
    start + bytes[start..].iter().take_while(|&&byte| is_skipped(byte)).count()
}

/// The next byte that is not white space, and where it is.
#[inline]
pub(super) fn token(window: Window<'_>, position: usize) -> Result<Option<(usize, u8)>, NeedMore> {
    let position = skip(window.bytes, position, |byte| byte.is_ascii_whitespace());
    match window.bytes.get(position) {
        Some(&byte) => Ok(Some((position, byte))),
        None => window.require_whole().map(|()| None),
    }
}

/// The start of `"key": value`.
pub(super) struct Member {
    /// With its quotes.
    pub key: Range<usize>,
    pub value: usize,
}

pub(super) fn member(window: Window<'_>, position: usize) -> Result<Option<Member>, NeedMore> {
    let Some((key, b'"')) = token(window, position)? else { return Ok(None) };
    let Some(key_end) = string_end(window, key)? else { return Ok(None) };
    let Some((colon, b':')) = token(window, key_end)? else { return Ok(None) };
    Ok(token(window, colon + 1)?.map(|(value, _)| Member { key: key..key_end, value }))
}

/// The end of an object or array, and whether it spans lines.
#[inline]
pub(super) fn container(window: Window<'_>, start: usize) -> Result<Option<(usize, bool)>, NeedMore> {
    let extent = match window.unclosed {
        Some(unclosed) => unclosed.extent(window, start),
        None => extent(&window.bytes[start..], window.edition),
    };
    match extent {
        Extent::Closed { length, has_line_end } => Ok(Some((start + length, has_line_end))),
        Extent::Broken => Ok(None),
        Extent::Open => window.require_whole().map(|()| None),
    }
}

#[inline]
pub(super) fn string_end(window: Window<'_>, start: usize) -> Result<Option<usize>, NeedMore> {
    let mut position = start + 1;
    while let Some(byte) = window.bytes.get(position) {
        match byte {
            b'"' => return Ok(Some(position + 1)),
            b'\n' => return Ok(None),
            b'\\' => position += 2,
            _ => position += 1,
        }
    }
    window.require_whole().map(|()| None)
}

pub(super) fn value_end(window: Window<'_>, start: usize) -> Result<Option<usize>, NeedMore> {
    match window.bytes[start] {
        b'{' | b'[' => Ok(container(window, start)?.map(|(end, _)| end)),
        b'"' => string_end(window, start),
        _ => {
            let end =
                skip(window.bytes, start, |byte| byte.is_ascii_alphanumeric() || b"+-.".contains(&byte));
            if end == window.bytes.len() {
                window.require_whole()?;
            }
            Ok((end > start).then_some(end))
        }
    }
}
