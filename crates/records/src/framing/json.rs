//! JSON values one after another, however they are spaced, and the arrays and envelopes that hold them.

use serde::{Deserialize, Serialize};

use super::json_tokens::{Member, container, member, skip, string_end, token, value_end};
use super::page::{self, Role, Surroundings, Verdict};
use super::{Advance, Aside, BYTE_ORDER_MARK, NeedMore, Window, batch, broken, whole};
use crate::edition::{Change, Edition};
use crate::formats::{Envelope, Layout};
use crate::text::Span;
use crate::text::brackets::{Extent, extent};

/// How far into an object the array of an envelope may start.
const ENVELOPE_HEAD_BYTES: usize = 16 << 10;
/// How much of an object decides whether it is a page.
const PAGE_HEAD_BYTES: usize = 256 << 10;
/// How long an array may be that starts a line of text.
const ARRAY_IN_TEXT_BYTES: usize = 16 << 10;
/// How many further documents may stand between it and the text.
const DOCUMENTS_BEFORE_TEXT: usize = 4;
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
    /// At the start of a file that seems to be one document.
    Alone,
    /// Among the members of a page, inside this many objects.
    InPage(u8),
    InPageList(u8),
    /// After a page or an array. Another is likely, whatever replies come between.
    AmongPages,
    /// An array after an ordinary record, as PowerShell writes when it has several. It is no sign of pages.
    InArrayAmongValues,
    InBatch(batch::Place),
}

impl State {
    pub(super) fn at_start_of(head: &[u8]) -> Self {
        let is_alone = match head.starts_with(b"{").then(|| extent(head, Edition::default())) {
            Some(Extent::Open) => true,
            Some(Extent::Closed { length, .. }) => length == head.len(),
            _ => false,
        };
        if is_alone && page::may_be_shared(whole(head)) { Self::Alone } else { Self::Start }
    }

    /// Or in the object around one, where a further list may follow.
    pub(super) fn is_in_list(self) -> bool {
        !matches!(self, Self::Start | Self::Values | Self::Alone | Self::AmongPages)
    }

    /// By the states at a block's sections. The first document is unknown until a later state shows what it was.
    pub(super) fn may_meet_page(states: &[Self]) -> bool {
        states.iter().any(|it| matches!(it, Self::InPage(_) | Self::InPageList(_) | Self::AmongPages))
            || matches!(states.last(), Some(Self::Start | Self::Alone))
    }

    fn after_page(window: Window<'_>) -> Self {
        if window.edition.has(Change::PagesWithOtherMembers) { Self::AmongPages } else { Self::Start }
    }

    #[inline]
    pub(super) fn step(
        &mut self,
        window: Window<'_>,
        start: usize,
        layout: &Layout,
    ) -> Result<Advance, NeedMore> {
        match self {
            &mut Self::InBatch(place) => self.in_batch(window, start, place, layout),
            Self::Start | Self::Alone | Self::Values | Self::AmongPages => self.top_level(window, start),
            &mut Self::InPage(depth) => self.page_member(window, start, depth),
            Self::InArray | Self::InArrayAmongValues | Self::InEnvelope | Self::InPageList(_) => {
                self.element(window, start)
            }
            Self::EnvelopeEnd => self.envelope_end(window, start),
        }
    }

    #[inline]
    fn top_level(&mut self, window: Window<'_>, line_start: usize) -> Result<Advance, NeedMore> {
        let bytes = window.bytes;
        let mark = if bytes[line_start..].starts_with(BYTE_ORDER_MARK) { BYTE_ORDER_MARK.len() } else { 0 };
        let start = skip_joints(window, line_start + mark, b" \t")?;
        match bytes.get(start) {
            Some(b'{') => {}
            Some(b'[')
                if matches!(self, Self::Start | Self::AmongPages)
                    && matches!(token(window, start + 1)?, Some((_, b'{' | b']'))) =>
            {
                *self = Self::InArray;
                return Ok(Advance::skip_to(start + 1));
            }
            Some(b'[')
                if window.edition.has(Change::JoinedDocuments)
                    && starts_object(window, start + 1)?
                    && !starts_text(window, start)? =>
            {
                *self = Self::InArrayAmongValues;
                return Ok(Advance::skip_to(start + 1));
            }
            Some(b'[')
                if window.edition.has(Change::JoinedDocuments) && is_empty_before_array(window, start)? =>
            {
                return Ok(Advance::skip_to(start + b"[]".len()));
            }
            None | Some(b'\n' | 0)
                if start > line_start + mark && window.edition.has(Change::JoinedDocuments) =>
            {
                return Ok(Advance::skip_to(start));
            }
            _ => return window.line(line_start),
        }
        if let Some(step) = self.enter_batch(window, start)? {
            return Ok(step);
        }
        if let Some(step) = self.enter_envelope(window, start)? {
            return Ok(step);
        }
        let first_key = || bytes[start + 1..].trim_ascii_start();
        let may_be_page = *self != Self::Values
            || bytes[start..].starts_with(b"{\"@odata")
            || window.edition.has(Change::PagesWithOtherMembers) && first_key().starts_with(b"\"Records\"");
        let surroundings = match self {
            Self::Alone => Surroundings::Alone,
            Self::AmongPages => Surroundings::AmongPages,
            _ => Surroundings::Elsewhere,
        };
        let verdict = match may_be_page && window.edition.has(Change::Pages) {
            true => page::judge(window.up_to(start + PAGE_HEAD_BYTES), start, surroundings)?,
            false => Verdict::Record,
        };
        *self = match (verdict, *self) {
            (Verdict::Page { layout, seen_to }, _) => {
                *self = Self::InPage(1);
                return Ok(Advance { layout: Some(layout), seen_to, ..Advance::skip_to(start + 1) });
            }
            (_, Self::AmongPages) => Self::AmongPages,
            (Verdict::ShortEnvelope, Self::Start | Self::Alone) => Self::Start,
            (_, Self::Start)
                if window.edition.has(Change::PagesWithOtherMembers) && page::is_error_reply(first_key()) =>
            {
                Self::Start
            }
            _ => Self::Values,
        };

        let Some((end, has_line_end)) = container(window, start)? else {
            return Ok(broken::document(window, line_start, false)?.0);
        };
        let after = skip_joints(window, end, b" \t\r,")?;
        let next = match bytes.get(after) {
            Some(b'\n') => after + 1,
            Some(b'{') => after,
            Some(0) if window.edition.has(Change::JoinedDocuments) => after,
            Some(_) if has_line_end => after,
            Some(b'[')
                if window.edition.has(Change::JoinedDocuments) && starts_later_array(window, after)? =>
            {
                after
            }
            Some(_) => return window.line(line_start),
            None => window.require_whole().map(|()| after)?,
        };
        let is_whole_line = start == line_start && matches!(bytes[end..next], [b'\n'] | [b'\r', b'\n']);
        let is_plain_line = is_whole_line && !has_line_end && window.line_end == b'\n';
        Ok(Advance { record: Some(Span::new(start, end)), is_plain_line, ..Advance::skip_to(next) })
    }

    #[inline]
    fn enter_batch(&mut self, window: Window<'_>, start: usize) -> Result<Option<Advance>, NeedMore> {
        Ok(batch::Place::entering(window, start, self.is_in_list())?.map(|(place, seen_to)| {
            *self = Self::InBatch(place);
            Advance { layout: Some(Layout::Batch(Vec::new())), seen_to, ..Advance::skip_to(start + 1) }
        }))
    }

    fn in_batch(
        &mut self,
        window: Window<'_>,
        start: usize,
        mut place: batch::Place,
        layout: &Layout,
    ) -> Result<Advance, NeedMore> {
        let step = match place.step(window, start, layout)? {
            Ok(step) => step,
            Err(broken) if place.depth % 2 == 1 => return self.give_up_member(window, broken, broken),
            Err(broken) => return self.give_up(window, broken),
        };
        *self = match place.depth {
            0 if place.is_element => Self::InArrayAmongValues,
            0 => Self::Values,
            _ => Self::InBatch(place),
        };
        Ok(step)
    }

    /// Steps into the array of `{"Records":[`, Azure's `{"records":[` or a CloudWatch Logs message.
    #[inline]
    fn enter_envelope(&mut self, window: Window<'_>, start: usize) -> Result<Option<Advance>, NeedMore> {
        let head = window.up_to(start + ENVELOPE_HEAD_BYTES);
        let mut position = start + 1;
        let (mut is_cloudwatch, mut is_control) = (false, false);
        let (mut envelope, mut is_shared_whole) = (Envelope::default(), true);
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
                b"\"Records\"" | b"\"records\"" if window.edition.has(Change::PagesWithOtherMembers) => break,
                b"\"Records\"" if is_first || *self != Self::Values => Some(Layout::Json),
                b"\"records\"" if is_first => Some(Layout::Json),
                b"\"logEvents\"" if is_first || is_cloudwatch => Some(Layout::CloudWatch(envelope.clone())),
                _ => None,
            };
            if layout.is_some()
                && first_byte == b'['
                && matches!(token(head, value + 1)?, Some((_, b'{' | b']')))
            {
                if is_control {
                    let passed_over = |(end, _)| Advance {
                        aside: Some(Aside::Text(Span::new(start, end))),
                        ..Advance::skip_to(end)
                    };
                    return Ok(container(window, start)?.map(passed_over));
                }
                // Lower-case `records` is too common a name: it must also be the object's only key.
                if key == b"\"records\"" && has_more_keys(head, start, value)? {
                    break;
                }
                *self = Self::InEnvelope;
                let are_in_events = key == b"\"logEvents\""
                    && (window.edition.lacks(Change::KeysOfLists)
                        || is_shared_whole && matches!(token(head, value + 1)?, Some((_, b'{'))));
                let members = if are_in_events { Aside::EnvelopeMembers } else { Aside::Members };
                let aside = (!is_first).then(|| members(Span::new(start + 1, position)));
                return Ok(Some(Advance { layout, aside, ..Advance::skip_to(value + 1) }));
            }
            let Some(value_end) = value_end(head, value)? else { break };
            is_shared_whole &= envelope.note(key, &head.bytes[value..value_end]);
            is_cloudwatch |= matches!(key, b"\"messageType\"" | b"\"logGroup\"");
            is_control |=
                key == b"\"messageType\"" && &head.bytes[value..value_end] == b"\"CONTROL_MESSAGE\"";
            let Some((comma, b',')) = token(head, value_end)? else { break };
            position = comma + 1;
        }
        Ok(None)
    }

    fn element(&mut self, window: Window<'_>, position: usize) -> Result<Advance, NeedMore> {
        let start = skip(window.bytes, position, |byte| byte.is_ascii_whitespace() || byte == b',');
        match window.bytes.get(start) {
            None => Ok(Advance::skip_to(start)),
            Some(b']') => {
                let is_top = matches!(self, Self::InArray | Self::InArrayAmongValues)
                    && window.edition.has(Change::JoinedDocuments);
                let next = if is_top { after_array(window, start + 1)? } else { start + 1 };
                *self = match *self {
                    Self::InEnvelope => Self::EnvelopeEnd,
                    Self::InArrayAmongValues => Self::Values,
                    Self::InPageList(depth) => Self::InPage(depth),
                    _ => Self::after_page(window),
                };
                Ok(Advance::skip_to(next))
            }
            Some(b'{')
                if matches!(self, Self::InArray | Self::InArrayAmongValues)
                    && let Some(step) = self.enter_batch(window, start)? =>
            {
                Ok(step)
            }
            Some(&first) => match value_end(window, start)? {
                Some(end) if first == b'{' || is_followed_by_separator(window, end)? => {
                    Ok(Advance { record: Some(Span::new(start, end)), ..Advance::skip_to(end) })
                }
                _ => self.give_up(window, start),
            },
        }
    }

    fn envelope_end(&mut self, window: Window<'_>, position: usize) -> Result<Advance, NeedMore> {
        match token(window, position)? {
            None => Ok(Advance::skip_to(window.bytes.len())),
            Some((brace, b'}')) => {
                *self = Self::Start;
                Ok(Advance::skip_to(brace + 1))
            }
            Some((comma, b',')) if matches!(token(window, comma + 1)?, Some((_, b'}'))) => {
                Ok(Advance::skip_to(comma + 1))
            }
            Some((comma, b',')) => match member_end(window, comma + 1)? {
                Some(end) => Ok(members_aside(comma + 1, end)),
                None => self.give_up_member(window, comma, comma + 1),
            },
            Some((start, _)) => self.give_up(window, start),
        }
    }

    fn page_member(&mut self, window: Window<'_>, position: usize, depth: u8) -> Result<Advance, NeedMore> {
        let start = match token(window, position)? {
            None => return Ok(Advance::skip_to(window.bytes.len())),
            Some((comma, b',')) => return Ok(Advance::skip_to(comma + 1)),
            Some((brace, b'}')) => {
                *self = if depth <= 1 { Self::after_page(window) } else { Self::InPage(depth - 1) };
                return Ok(Advance::skip_to(brace + 1));
            }
            Some((start, _)) => start,
        };
        let Some(member) = member(window, start)? else { return self.give_up_member(window, start, start) };
        *self = match page::role(window, &member, depth)? {
            Role::List(_) => Self::InPageList(depth),
            Role::Wrapper => Self::InPage(depth + 1),
            Role::Other => {
                let end = value_end(window, member.value)?;
                return end.map_or_else(
                    || self.give_up_member(window, start, start),
                    |end| Ok(members_aside(start, end)),
                );
            }
        };
        let is_kept = window.edition.has(Change::KeysOfLists) && !page::is_envelope_key(window, &member);
        let (key, is_of_list) =
            (Span::new(member.key.start, member.key.end), self == &Self::InPageList(depth));
        let aside = is_kept.then_some(Aside::Key { key, is_of_list });
        Ok(Advance { aside, ..Advance::skip_to(member.value + 1) })
    }

    fn give_up_member(
        &mut self,
        window: Window<'_>,
        start: usize,
        member: usize,
    ) -> Result<Advance, NeedMore> {
        let is_cut = member_end(Window { is_whole: false, ..window }, member).is_err();
        Ok(Advance { is_cut, ..self.give_up(window, start)? })
    }

    /// Keeps what is broken as a record, and starts afresh after it, unless its end is plain.
    fn give_up(&mut self, window: Window<'_>, start: usize) -> Result<Advance, NeedMore> {
        let (mut step, is_closed) = broken::document(window, start, true)?;
        step.is_cut |=
            window.bytes[start] == b'[' && container(Window { is_whole: false, ..window }, start).is_err();
        if !is_closed {
            *self = Self::Values;
        }
        Ok(Advance { is_plain_line: false, ..step })
    }
}

/// Passes over `spaces`, and over what else joins documents: a zero, RFC 7464's separator, a backslash and an `n`.
#[inline]
fn skip_joints(window: Window<'_>, mut position: usize, spaces: &[u8]) -> Result<usize, NeedMore> {
    loop {
        position = skip(window.bytes, position, |byte| spaces.contains(&byte));
        position += match window.bytes[position..] {
            _ if window.edition.lacks(Change::JoinedDocuments) => return Ok(position),
            // The framer passes over a longer run, which may be of any length.
            [0, 0, ..] => return Ok(position),
            [0 | 0x1e, ..] => 1,
            [b'\\', b'n' | b'r', ..] => 2,
            [b'\\'] => return window.require_whole().map(|()| position),
            _ => return Ok(position),
        };
    }
}

fn starts_object(window: Window<'_>, position: usize) -> Result<bool, NeedMore> {
    let Some((brace, b'{')) = token(window, position)? else { return Ok(false) };
    Ok(matches!(token(window, brace + 1)?, Some((_, b'"'))))
}

/// Whether the array at `start` is only the first word of a line of text.
fn starts_text(window: Window<'_>, start: usize) -> Result<bool, NeedMore> {
    let Some(line) = window.up_to(start + ARRAY_IN_TEXT_BYTES).line(start)?.record else { return Ok(false) };
    let line = line.of(window.bytes);
    let Extent::Closed { length, .. } = extent(line, window.edition) else { return Ok(false) };
    let mut after = &line[length..];
    for _ in 0..DOCUMENTS_BEFORE_TEXT {
        while let [b' ' | b'\t' | b'\r' | b',' | b';' | b']', rest @ ..] | [b'\\', b'n' | b'r', rest @ ..] =
            after
        {
            after = rest;
        }
        let is_document = match after {
            [] | [0 | 0x1e, ..] | [b'\\'] => return Ok(false),
            [b'[', rest @ ..] => {
                may_start_object(rest) || matches!(rest.trim_ascii_start(), [b'[' | b']', ..])
            }
            _ => may_start_object(after),
        };
        match is_document.then(|| extent(after, window.edition)) {
            Some(Extent::Closed { length, .. }) => after = &after[length..],
            found => return Ok(found.is_none()),
        }
    }
    Ok(false)
}

/// For the rest of a line, which may be cut anywhere.
fn may_start_object(text: &[u8]) -> bool {
    match text.trim_ascii_start() {
        [b'{', rest @ ..] => matches!(rest.trim_ascii_start(), [] | [b'"' | b'}', ..]),
        other => other.is_empty(),
    }
}

/// Whether an array of records starts here, after a document in the same line.
#[cold]
fn starts_later_array(window: Window<'_>, start: usize) -> Result<bool, NeedMore> {
    let Some(line) = window.up_to(start + ARRAY_IN_TEXT_BYTES).line(start)?.record else { return Ok(false) };
    Ok(may_start_object(&line.of(window.bytes)[1..]) && !starts_text(window, start)?)
}

#[cold]
fn is_empty_before_array(window: Window<'_>, start: usize) -> Result<bool, NeedMore> {
    const BOTH: &[u8] = b"[][{\"";
    let head = window.up_to(start + BOTH.len());
    head.require_whole()?;
    Ok(head.bytes[start..] == *BOTH && !starts_text(window, start)?)
}

/// Passes over a comma or a semicolon that only joins the array before `position` to the next document.
fn after_array(window: Window<'_>, position: usize) -> Result<usize, NeedMore> {
    let next = skip(window.bytes, position, |byte| b" \t\r,;".contains(&byte));
    match window.bytes.get(next) {
        Some(b'[' | b'{' | b'\n') => Ok(next),
        Some(_) => Ok(position),
        None => window.require_whole().map(|()| next),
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

fn member_end(window: Window<'_>, position: usize) -> Result<Option<usize>, NeedMore> {
    member(window, position)?.map_or(Ok(None), |member| value_end(window, member.value))
}

fn members_aside(start: usize, end: usize) -> Advance {
    Advance { aside: Some(Aside::Members(Span::new(start, end))), ..Advance::skip_to(end) }
}

/// The key and the whole text of each.
pub(crate) fn members(bytes: &[u8]) -> impl Iterator<Item = (&[u8], &[u8])> {
    let window = whole(bytes);
    let mut position = 0;
    std::iter::from_fn(move || {
        let Member { key, value } = member(window, position).ok()??;
        let end = value_end(window, value).ok()??;
        position = skip(bytes, end, |byte| byte.is_ascii_whitespace() || byte == b',');
        Some((&bytes[key.clone()], &bytes[key.start..end]))
    })
}

pub(super) fn is_closed(record: &[u8]) -> bool {
    record.starts_with(b"{") && matches!(extent(record, Edition::default()), Extent::Closed { .. })
}
