//! Azure's flow logs put a minute's flows into one JSON record, as strings in lists within lists.
//!
//! Each string is a record here, since a search for an address and a port must not join two flows. The members of the
//! objects around it are its fields too.

use super::json_tokens::{Member, container, member, skip, string_end, token, value_end};
use super::{Advance, Aside, NeedMore, Window};
use crate::formats::{FlowLevel, FlowNesting, Layout};
use crate::text::Span;

const CATEGORIES: [&[u8]; 2] = [b"\"FlowLogFlowEvent\"", b"\"NetworkSecurityGroupFlowEvent\""];
const TUPLES: &[u8] = b"flowTuples";
/// The keys on the way from the top of the file to the tuples.
const WAY: [&[u8]; 6] = [b"records", b"properties", b"flowRecords", b"flows", b"flowGroups", TUPLES];
/// Those of the file's object and of its list of records.
const OUTER_LEVELS: usize = 2;
/// Every section of a block stores the levels and their members, so these are bounded.
const LEVELS_MAX: usize = 12;
const SHARED_BYTES_MAX: usize = 4 << 10;
/// A tuple this near the start of an object spares a look at the rest of it.
const LOOK_AHEAD_BYTES: usize = 16 << 10;

/// By the category of the first record, which stands before its lists.
pub(super) fn starts_file(head: Window<'_>) -> bool {
    let category = || -> Result<Option<&[u8]>, NeedMore> {
        let Some((brace, b'{')) = token(head, 0)? else { return Ok(None) };
        let list =
            member(head, brace + 1)?.filter(|it| key(head, it) == WAY[0] && head.bytes[it.value] == b'[');
        let Some(list) = list else { return Ok(None) };
        let Some((mut position, b'{')) = token(head, list.value + 1)? else { return Ok(None) };
        while let Some(member) = member(head, position + 1)?
            && let Some(end) = value_end(head, member.value)?
        {
            if key(head, &member) == b"category" {
                return Ok(Some(&head.bytes[member.value..end]));
            }
            let Some((comma, b',')) = token(head, end)? else { break };
            position = comma;
        }
        Ok(None)
    };
    matches!(category(), Ok(Some(category)) if CATEGORIES.contains(&category))
}

fn key<'a>(window: Window<'a>, member: &Member) -> &'a [u8] {
    &window.bytes[member.key.start + 1..member.key.end - 1]
}

impl FlowNesting {
    pub(super) fn is_inside(&self) -> bool {
        !self.levels.is_empty()
    }

    pub(super) fn step(&self, window: Window<'_>, position: usize) -> Result<Advance, NeedMore> {
        let start = skip(window.bytes, position, |byte| byte.is_ascii_whitespace() || byte == b',');
        let Some(&byte) = window.bytes.get(start) else { return Ok(Advance::skip_to(start)) };
        let step = match (self.levels.last(), byte) {
            (Some(FlowLevel { is_list: true, key, .. }), b'"') if key == TUPLES => string_end(window, start)?
                .map(|end| Advance {
                    record: (end - start > 2).then(|| Span::new(start + 1, end - 1)),
                    ..Advance::skip_to(end)
                }),
            (Some(FlowLevel { is_list: false, .. }), b'"') => self.member(window, start)?,
            (None | Some(FlowLevel { is_list: true, .. }), b'{') => Some(self.object(window, start)?),
            (Some(level), b']' | b'}') if level.is_list == (byte == b']') => {
                Some(self.changed(start + 1, |it| {
                    it.levels.pop();
                    if let Some(outer) = it.levels.last_mut() {
                        outer.is_past_list = true;
                    }
                    it.members.truncate(level.members_outside);
                }))
            }
            _ => None,
        };
        // What is broken is kept as text, up to the end of its line.
        let give_up = || {
            let layout = Some(Layout::AzureFlows(Self::default()));
            Ok(Advance { layout, is_plain_line: false, ..window.line(start)? })
        };
        step.map_or_else(give_up, Ok)
    }

    /// One with no tuple in it has no record to share its members with, so it is kept whole.
    fn object(&self, window: Window<'_>, start: usize) -> Result<Advance, NeedMore> {
        let head = window.up_to(start + LOOK_AHEAD_BYTES);
        let closed = match container(head, start)? {
            None if !has_tuple(&head.bytes[start..]) => container(window, start)?,
            closed => closed,
        };
        let closed = closed.map(|(end, _)| Span::new(start, end));
        let Some(object) = closed.filter(|it| !has_tuple(it.of(window.bytes))) else {
            return Ok(self.entered(b"", false, start));
        };
        let passed = Advance::skip_to(object.end as usize);
        Ok(match self.levels.len() {
            0 if object.of(window.bytes)[1..].trim_ascii_start().starts_with(b"\"records\"") => {
                self.entered(b"", false, start)
            }
            0..=OUTER_LEVELS => Advance { record: Some(object), ..passed },
            _ => Advance { aside: Some(Aside::Text(object)), ..passed },
        })
    }

    fn member(&self, window: Window<'_>, start: usize) -> Result<Option<Advance>, NeedMore> {
        let Some(member) = member(window, start)? else { return Ok(None) };
        let (key, first) = (key(window, &member), window.bytes[member.value]);
        let is_container = matches!(first, b'{' | b'[');
        if is_container && WAY.contains(&key) && self.levels.len() < LEVELS_MAX {
            return Ok(Some(self.entered(key, first == b'[', member.value)));
        }
        let Some(end) = value_end(window, member.value)? else { return Ok(None) };
        let written = &window.bytes[member.value..end];
        let shared_bytes: usize = self.members.iter().map(|(path, value)| path.len() + value.len()).sum();
        let follows_tuples = self.levels.last().is_some_and(|level| level.is_past_list);
        if is_container || follows_tuples || shared_bytes + end - start > SHARED_BYTES_MAX {
            let aside = Some(Aside::Members(Span::new(start, end)));
            return Ok(Some(Advance { aside, ..Advance::skip_to(end) }));
        }
        let unquoted = || crate::text::escapes::unescape(written.strip_prefix(b"\"")?.strip_suffix(b"\"")?);
        let value = unquoted().unwrap_or_else(|| written.into());
        let above = self.levels.iter().skip(OUTER_LEVELS).map(|it| &it.key[..]).filter(|it| !it.is_empty());
        let path = Vec::from_iter(above.chain([key])).join(&b'.');
        Ok(Some(self.changed(end, |it| it.members.push((path, value)))))
    }

    fn entered(&self, key: &[u8], is_list: bool, bracket: usize) -> Advance {
        let level =
            FlowLevel { is_list, key: key.into(), members_outside: self.members.len(), is_past_list: false };
        self.changed(bracket + 1, |it| it.levels.push(level))
    }

    fn changed(&self, next: usize, change: impl FnOnce(&mut Self)) -> Advance {
        let mut nesting = self.clone();
        change(&mut nesting);
        Advance { layout: Some(Layout::AzureFlows(nesting)), ..Advance::skip_to(next) }
    }
}

fn has_tuple(object: &[u8]) -> bool {
    memchr::memmem::find_iter(object, TUPLES).any(|at| {
        let after = object[at + TUPLES.len()..].iter().filter(|byte| !byte.is_ascii_whitespace());
        after.take(4).eq(b"\":[\"")
    })
}
