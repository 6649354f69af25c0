//! Batches whose keys are fixed, and whose records lie deeper than a page's: OTLP's, and the results of saved queries.

use serde::{Deserialize, Serialize};

use super::json_tokens::{Member, member, skip, token, value_end};
use super::{Advance, Aside, NeedMore, Window};
use crate::edition::{Change, Edition, OTLP_RECORDS};
use crate::formats::{BatchKind, Layout, SharedMembers, batch, is_key};
use crate::text::Span;

/// How much of an object shows that it is a batch.
const HEAD_BYTES: usize = 256 << 10;
/// How far behind its records a resource or a scope may stand, as the latter does once keys are sorted.
const LOOK_AHEAD_BYTES: usize = 16 << 20;

/// An object on the way from the top of a batch to its records.
struct Level {
    /// The names of its list, which holds the next level's objects, or records.
    list: &'static [&'static str],
    /// Those of its member that each record below it needs.
    shared: &'static [&'static str],
}

const fn levels(kind: BatchKind) -> &'static [Level] {
    match kind {
        BatchKind::Otlp => &[
            Level { list: &["resource_logs"], shared: &[] },
            Level { list: &["scope_logs", "instrumentation_library_logs"], shared: &["resource"] },
            Level { list: &["log_records"], shared: &["scope", "instrumentation_library"] },
        ],
        BatchKind::Insights => &[Level { list: &["results"], shared: &[] }],
        BatchKind::Tables => {
            &[Level { list: &["tables"], shared: &[] }, Level { list: &["rows"], shared: &["columns"] }]
        }
    }
}

/// Where in a batch framing stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Place {
    pub kind: BatchKind,
    /// In brackets, so odd inside an object and even inside its list. Zero once the batch has ended.
    pub depth: u8,
    /// The batch is an element of an array.
    pub is_element: bool,
    /// A bit for each level whose shared member is all in its records' fields, and so is no aside.
    in_fields: u8,
}

/// One move, before any thought of what is shared.
enum Move {
    /// Over a bracket or white space.
    To(usize),
    Record(Span),
    Member {
        span: Span,
        value: usize,
        is_shared: bool,
    },
}

impl Place {
    /// Just inside the object at `start`, if that is a batch. Also gives how far it was seen to tell that.
    #[inline]
    pub fn entering(
        window: Window<'_>,
        start: usize,
        is_element: bool,
    ) -> Result<Option<(Self, usize)>, NeedMore> {
        let kind = match window.edition.has(Change::BatchesOfShippers) {
            true => kind_of(window.up_to(start + HEAD_BYTES), start)?,
            false => None,
        };
        Ok(kind.map(|(kind, last)| (Self { kind, depth: 1, is_element, in_fields: 0 }, last.value + 1)))
    }

    pub fn is_among_records(self) -> bool {
        usize::from(self.depth) == 2 * levels(self.kind).len()
    }

    fn level(self) -> usize {
        usize::from(self.depth - 1) / 2
    }

    /// An error gives where something broken starts.
    pub fn step(
        &mut self,
        window: Window<'_>,
        position: usize,
        layout: &Layout,
    ) -> Result<Result<Advance, usize>, NeedMore> {
        let depth = self.depth;
        Ok(Ok(match self.next(window, position)? {
            Err(broken) => return Ok(Err(broken)),
            Ok(Move::To(next)) if self.depth > depth && self.depth % 2 == 1 => {
                self.enter(window, next, layout)?
            }
            Ok(Move::To(next)) => Advance::skip_to(next),
            Ok(Move::Record(span)) => Advance { record: Some(span), ..Advance::skip_to(span.end as usize) },
            Ok(Move::Member { span, is_shared, .. }) => {
                let is_in_fields = is_shared && self.in_fields >> self.level() & 1 == 1;
                let aside = (!is_in_fields).then_some(Aside::Members(span));
                Advance { aside, ..Advance::skip_to(span.end as usize) }
            }
        }))
    }

    fn next(&mut self, window: Window<'_>, position: usize) -> Result<Result<Move, usize>, NeedMore> {
        let start = skip(window.bytes, position, |byte| byte.is_ascii_whitespace() || byte == b',');
        let Some(&byte) = window.bytes.get(start) else { return Ok(Ok(Move::To(start))) };
        let found = match (self.depth % 2 == 1, byte) {
            (true, b'}') | (false, b']') => {
                self.depth -= 1;
                Some(Move::To(start + 1))
            }
            (false, _) if self.is_among_records() => {
                value_end(window, start)?.map(|end| Move::Record(Span::new(start, end)))
            }
            (false, b'{') => {
                self.depth += 1;
                Some(Move::To(start + 1))
            }
            (false, _) => None,
            (true, _) => match member(window, start)? {
                Some(member) => self.member(window, &member)?,
                None => None,
            },
        };
        Ok(found.ok_or(start))
    }

    fn member(&mut self, window: Window<'_>, member: &Member) -> Result<Option<Move>, NeedMore> {
        let (Level { list, shared }, value) = (&levels(self.kind)[self.level()], member.value);
        if opens_list(window, member, list) {
            self.depth += 1;
            return Ok(Some(Move::To(value + 1)));
        }
        let is_shared = is_named(window, member, shared) && matches!(window.bytes[value], b'{' | b'[');
        let span = |end| Span::new(member.key.start, end);
        Ok(value_end(window, value)?.map(|end| Move::Member { span: span(end), value, is_shared }))
    }

    /// Looks through the object that was just entered for its shared member and its first record.
    fn enter(&mut self, window: Window<'_>, inside: usize, layout: &Layout) -> Result<Advance, NeedMore> {
        let (window, mut ahead, mut position) = (window.up_to(inside + LOOK_AHEAD_BYTES), *self, inside);
        let (mut shared, mut has_record, mut seen_to) = (None, false, 0);
        while ahead.depth >= self.depth && !(shared.is_some() && has_record) {
            if position == window.bytes.len() {
                window.require_whole()?;
                break;
            }
            position = match ahead.next(window, position)? {
                Err(_) => break,
                Ok(Move::To(next)) => next,
                Ok(Move::Record(span)) => {
                    has_record = true;
                    span.end as usize
                }
                Ok(Move::Member { span, value, is_shared }) => {
                    let end = span.end as usize;
                    if is_shared && ahead.depth == self.depth && shared.is_none() {
                        (shared, seen_to) =
                            (Some(&window.bytes[value..end]), if has_record { end } else { 0 });
                    }
                    end
                }
            };
        }
        let mut members = match layout {
            Layout::Batch(members) if self.level() > 1 => members.clone(),
            _ => SharedMembers::new(),
        };
        let name = levels(self.kind)[self.level()].shared[0];
        let is_whole = batch::share(self.kind, name, shared.unwrap_or(b"{}"), window.edition, &mut members);
        let is_in_fields = is_whole && shared.is_some() && has_record;
        self.in_fields = self.in_fields & !(1 << self.level()) | u8::from(is_in_fields) << self.level();
        Ok(Advance { layout: Some(Layout::Batch(members)), seen_to, ..Advance::skip_to(inside) })
    }
}

/// For what an earlier edition took for a record. It may have taken OTLP's resources for those of a page.
pub(crate) fn may_be_batch(bytes: &[u8]) -> bool {
    let window =
        Window { bytes, is_whole: true, line_end: b'\n', edition: Edition::default(), unclosed: None };
    let has_key = |key: &&str| memchr::memmem::find(bytes, format!("\"{key}\":").as_bytes()).is_some();
    let start = skip(bytes, 0, |byte| byte.is_ascii_whitespace());
    bytes.get(start) == Some(&b'{')
        && (matches!(kind_of(window, start), Ok(Some(_))) || OTLP_RECORDS.iter().any(has_key))
}

/// The batch around what an earlier edition took for a page's element, if that is a resource or a scope of OTLP, or a table of results.
pub(crate) fn batch_around(element: &[u8]) -> Option<Vec<u8>> {
    let is_batch = |text: &[u8]| matches!(kind_of(super::whole(text), 0), Ok(Some(_)));
    let inside =
        |text: Vec<u8>, level: &Level| [b"{\"", level.list[0].as_bytes(), b"\":[", &text, b"]}"].concat();
    let members: serde_json::Map<_, _> =
        serde_json::from_slice(element).ok().filter(|_| !is_batch(element))?;
    let has_list =
        |level: &Level| members.keys().any(|key| level.list.iter().any(|it| is_key(key.as_bytes(), it)));
    [BatchKind::Otlp, BatchKind::Tables].into_iter().find_map(|kind| {
        let above = &levels(kind)[..levels(kind).iter().position(has_list).filter(|&depth| depth > 0)?];
        Some(above.iter().rev().fold(element.to_vec(), inside)).filter(|it| is_batch(it))
    })
}

fn is_named(window: Window<'_>, member: &Member, names: &[&str]) -> bool {
    names.iter().any(|name| is_key(&window.bytes[member.key.start + 1..member.key.end - 1], name))
}

fn opens_list(window: Window<'_>, member: &Member, names: &[&str]) -> bool {
    window.bytes[member.value] == b'[' && is_named(window, member, names)
}

/// With the last member that shows it, apart from its first record.
#[inline]
fn kind_of(head: Window<'_>, start: usize) -> Result<Option<(BatchKind, Member)>, NeedMore> {
    let beside_results = ["query_language", "statistics", "status", "encryption_key"];
    let Some(first) = past(head, start + 1, &beside_results)? else { return Ok(None) };
    let opens = |kind| opens_list(head, &first, levels(kind)[0].list);
    if opens(BatchKind::Insights)
        && let Some((row, b'[')) = token(head, first.value + 1)?
        && let Some((cell, b'{')) = token(head, row + 1)?
        && let Some(end) = value_end(head, row)?
        && past(head.up_to(end), cell + 1, &["value"])?.is_some_and(|it| is_named(head, &it, &["field"]))
    {
        return Ok(Some((BatchKind::Insights, first)));
    }
    if opens(BatchKind::Tables)
        && let Some((table, b'{')) = token(head, first.value + 1)?
        && let Some(columns) =
            past(head, table + 1, &["name", "rows"])?.filter(|it| opens_list(head, it, &["columns"]))
        && let Some(rows) =
            past(head, table + 1, &["name", "columns"])?.filter(|it| opens_list(head, it, &["rows"]))
    {
        return Ok(Some((BatchKind::Tables, std::cmp::max_by_key(columns, rows, |it| it.value))));
    }
    Ok(opens(BatchKind::Otlp).then_some((BatchKind::Otlp, first)))
}

/// The first member from `position` on that has none of these names.
#[inline]
fn past(head: Window<'_>, mut position: usize, names: &[&str]) -> Result<Option<Member>, NeedMore> {
    loop {
        match member(head, position)? {
            Some(member) if is_named(head, &member, names) => {
                let Some(end) = value_end(head, member.value)? else { return Ok(None) };
                let Some((comma, b',')) = token(head, end)? else { return Ok(None) };
                position = comma + 1;
            }
            other => return Ok(other),
        }
    }
}
