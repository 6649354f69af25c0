//! JSON values one after another, however they are spaced, and the arrays and envelopes that hold them.

use serde::{Deserialize, Serialize};

use super::brackets::{Extent, extent};
use super::{BYTE_ORDER_MARK, NeedMore, Step, Window};
use crate::fields::Span;
use crate::formats::{Envelope, Layout};

/// How far into an object the array of an envelope may start.
const ENVELOPE_HEAD_BYTES: usize = 16 << 10;
/// An object that starts with one of these may be an envelope even among ordinary records.
const ENVELOPE_FIRST_KEYS: [&[u8]; 4] = [b"\"Records\"", b"\"messageType\"", b"\"owner\"", b"\"logEvents\""];

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum State {
    /// At the start of the file, or after an array or envelope: another is likely.
    #[default]
    Start,
    /// After an ordinary record.
    Values,
    InArray,
    InEnvelope,
    /// Between the end of an envelope's array and its closing brace.
    EnvelopeEnd,
}

impl State {
    #[inline]
    pub(super) fn step(&mut self, window: Window<'_>, start: usize) -> Result<Step, NeedMore> {
        match self {
            Self::Start | Self::Values => self.top_level(window, start),
            Self::InArray | Self::InEnvelope => self.element(window, start),
            Self::EnvelopeEnd => self.envelope_end(window, start),
        }
    }

    #[inline]
    fn top_level(&mut self, window: Window<'_>, line_start: usize) -> Result<Step, NeedMore> {
        let bytes = window.bytes;
        let mark = if bytes[line_start..].starts_with(BYTE_ORDER_MARK) { BYTE_ORDER_MARK.len() } else { 0 };
        let start = skip(bytes, line_start + mark, |byte| matches!(byte, b' ' | b'\t'));
        match bytes.get(start) {
            Some(b'{') => {}
            Some(b'[')
                if *self == Self::Start && matches!(token(window, start + 1)?, Some((_, b'{' | b']'))) =>
            {
                *self = Self::InArray;
                return Ok(Step::skip_to(start + 1));
            }
            _ => return window.line(line_start),
        }
        if let Some(step) = self.enter_envelope(window, start)? {
            return Ok(step);
        }
        *self = Self::Values;

        let Some((end, has_line_end)) = container(window, start)? else { return window.line(line_start) };
        let after = skip(bytes, end, |byte| matches!(byte, b' ' | b'\t' | b'\r' | b','));
        let next = match bytes.get(after) {
            Some(b'\n') => after + 1,
            Some(b'{') => after,
            Some(_) if has_line_end => after,
            Some(_) => return window.line(line_start),
            None => window.require_whole().map(|()| after)?,
        };
        let is_whole_line = start == line_start && matches!(bytes[end..next], [b'\n'] | [b'\r', b'\n']);
        let is_plain_line = is_whole_line && !has_line_end && window.line_end == b'\n';
        Ok(Step { record: Some(Span::new(start, end)), next, is_plain_line, layout: None })
    }

    /// Steps into the array of `{"Records":[`, Azure's `{"records":[` or a CloudWatch Logs message.
    #[inline]
    fn enter_envelope(&mut self, window: Window<'_>, start: usize) -> Result<Option<Step>, NeedMore> {
        let limit = start + ENVELOPE_HEAD_BYTES;
        let head = match window.bytes.get(..limit) {
            Some(bytes) => Window { bytes, is_whole: true, ..window },
            None => window,
        };
        let mut position = start + 1;
        let (mut is_cloudwatch, mut is_control) = (false, false);
        let mut envelope = Envelope::default();
        while let Some((key_start, b'"')) = token(head, position)? {
            let is_first = position == start + 1;
            let Some(key_end) = string_end(head, key_start)? else { break };
            let key = &head.bytes[key_start..key_end];
            if is_first && *self == Self::Values && !ENVELOPE_FIRST_KEYS.contains(&key) {
                break;
            }
            let Some((colon, b':')) = token(head, key_end)? else { break };
            let Some((value, first_byte)) = token(head, colon + 1)? else { break };
            let layout = match key {
                b"\"Records\"" if is_first || *self == Self::Start => Some(Layout::Json),
                b"\"records\"" if is_first => Some(Layout::Json),
                b"\"logEvents\"" if is_first || is_cloudwatch => Some(Layout::CloudWatch(envelope.clone())),
                _ => None,
            };
            if layout.is_some()
                && first_byte == b'['
                && matches!(token(head, value + 1)?, Some((_, b'{' | b']')))
            {
                if is_control {
                    return Ok(container(window, start)?.map(|(end, _)| Step::skip_to(end)));
                }
                // Lower-case `records` is too common a name: it must also be the object's only key.
                if key == b"\"records\"" && has_more_keys(head, start, value)? {
                    break;
                }
                *self = Self::InEnvelope;
                return Ok(Some(Step { layout, ..Step::skip_to(value + 1) }));
            }
            let Some(value_end) = value_end(head, value)? else { break };
            envelope.note(key, &head.bytes[value..value_end]);
            is_cloudwatch |= matches!(key, b"\"messageType\"" | b"\"logGroup\"");
            is_control |=
                key == b"\"messageType\"" && &head.bytes[value..value_end] == b"\"CONTROL_MESSAGE\"";
            let Some((comma, b',')) = token(head, value_end)? else { break };
            position = comma + 1;
        }
        Ok(None)
    }

    fn element(&mut self, window: Window<'_>, position: usize) -> Result<Step, NeedMore> {
        let start = skip(window.bytes, position, |byte| byte.is_ascii_whitespace() || byte == b',');
        match window.bytes.get(start) {
            None => Ok(Step::skip_to(start)),
            Some(b']') => {
                *self = if *self == Self::InEnvelope { Self::EnvelopeEnd } else { Self::Start };
                Ok(Step::skip_to(start + 1))
            }
            Some(&first) => match value_end(window, start)? {
                Some(end) if first == b'{' || is_followed_by_separator(window, end)? => {
                    Ok(Step { record: Some(Span::new(start, end)), ..Step::skip_to(end) })
                }
                _ => self.give_up(window, start),
            },
        }
    }

    fn envelope_end(&mut self, window: Window<'_>, position: usize) -> Result<Step, NeedMore> {
        match token(window, position)? {
            None => Ok(Step::skip_to(window.bytes.len())),
            Some((brace, b'}')) => {
                *self = Self::Start;
                Ok(Step::skip_to(brace + 1))
            }
            Some((comma, b',')) if matches!(token(window, comma + 1)?, Some((_, b'}'))) => {
                Ok(Step::skip_to(comma + 1))
            }
            Some((comma, b',')) => match member_end(window, comma + 1)? {
                Some(end) => Ok(Step::skip_to(end)),
                None => self.give_up(window, comma),
            },
            Some((start, _)) => self.give_up(window, start),
        }
    }

    /// Keeps the rest of the line as text, and starts afresh on the next.
    fn give_up(&mut self, window: Window<'_>, start: usize) -> Result<Step, NeedMore> {
        *self = Self::Values;
        Ok(Step { is_plain_line: false, ..window.line(start)? })
    }
}

#[inline]
fn skip(bytes: &[u8], start: usize, is_skipped: impl Fn(u8) -> bool) -> usize {
    start + bytes[start..].iter().take_while(|&&byte| is_skipped(byte)).count()
}

/// The next byte that is not white space, and where it is.
#[inline]
fn token(window: Window<'_>, position: usize) -> Result<Option<(usize, u8)>, NeedMore> {
    let position = skip(window.bytes, position, |byte| byte.is_ascii_whitespace());
    match window.bytes.get(position) {
        Some(&byte) => Ok(Some((position, byte))),
        None => window.require_whole().map(|()| None),
    }
}

fn is_followed_by_separator(window: Window<'_>, end: usize) -> Result<bool, NeedMore> {
    let position = skip(window.bytes, end, |byte| matches!(byte, b' ' | b'\t' | b'\r'));
    match window.bytes.get(position) {
        Some(byte) => Ok(matches!(byte, b',' | b']' | b'\n')),
        None => window.require_whole().map(|()| true),
    }
}

fn has_more_keys(window: Window<'_>, object: usize, array: usize) -> Result<bool, NeedMore> {
    let (Some(_), Some((end, _))) = (container(window, object)?, container(window, array)?) else {
        return Ok(false);
    };
    Ok(matches!(token(window, end)?, Some((_, b','))))
}

/// The end of `"key": value`.
fn member_end(window: Window<'_>, position: usize) -> Result<Option<usize>, NeedMore> {
    let Some((key, b'"')) = token(window, position)? else { return Ok(None) };
    let Some(key_end) = string_end(window, key)? else { return Ok(None) };
    let Some((colon, b':')) = token(window, key_end)? else { return Ok(None) };
    let Some((value, _)) = token(window, colon + 1)? else { return Ok(None) };
    value_end(window, value)
}

/// The end of an object or array, and whether it spans lines.
#[inline]
fn container(window: Window<'_>, start: usize) -> Result<Option<(usize, bool)>, NeedMore> {
    match extent(&window.bytes[start..]) {
        Extent::Closed { length, has_line_end } => Ok(Some((start + length, has_line_end))),
        Extent::Broken => Ok(None),
        Extent::Open => window.require_whole().map(|()| None),
    }
}

#[inline]
fn string_end(window: Window<'_>, start: usize) -> Result<Option<usize>, NeedMore> {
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

fn value_end(window: Window<'_>, start: usize) -> Result<Option<usize>, NeedMore> {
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
