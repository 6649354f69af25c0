//! Tells a saved page of an API, whose lists hold records, from a record that holds a list.
//!
//! What speaks for a page comes no later than its first record, so that a block which ends there sees it too.

use super::json_tokens::{Member, container, member, token, value_end};
use super::{NeedMore, Window};
use crate::Parser;
use crate::block::Context;
use crate::edition::Edition;
use crate::formats::{Layout, SharedMembers};

/// Lists are sought in an object, and in those of its members that wrap them, to this depth.
pub(super) const DEPTH_MAX: u8 = 3;

/// Keys are compared in lower case, without `_` and `-`.
const LISTS: [&str; 17] = [
    "value",
    "values",
    "items",
    "data",
    "result",
    "results",
    "records",
    "events",
    "logs",
    "entries",
    "resources",
    "alerts",
    "hits",
    "docs",
    "rows",
    "activities",
    "messages",
];
const WRAPPERS: [&str; 6] = ["hits", "data", "result", "response", "body", "embedded"];
/// Keys that speak of the page itself start with one of these,
const PAGING_STARTS: [&str; 20] = [
    "@odata",
    "odata.",
    "next",
    "prev",
    "page",
    "paging",
    "pagination",
    "total",
    "queryend",
    "querystart",
    "querytime",
    "searched",
    "cursor",
    "continuation",
    "scroll",
    "hasmore",
    "hasnext",
    "export",
    "resultinfo",
    "responsemetadata",
];
/// or are one of these.
const PAGING: [&str; 27] = [
    "kind",
    "etag",
    "apiversion",
    "meta",
    "metadata",
    "links",
    "errors",
    "warnings",
    "count",
    "limit",
    "offset",
    "size",
    "perpage",
    "more",
    "ok",
    "success",
    "status",
    "stat",
    "object",
    "took",
    "timedout",
    "shards",
    "maxscore",
    "skip",
    "skiptoken",
    "istruncated",
    "self",
];

fn plain(quoted_key: &[u8]) -> String {
    let letters = quoted_key.iter().take(64).filter(|byte| !b"\"_-".contains(byte));
    letters.map(|&byte| char::from(byte.to_ascii_lowercase())).collect()
}

fn is_about_paging(key: &str) -> bool {
    PAGING.contains(&key) || PAGING_STARTS.iter().any(|start| key.starts_with(start))
}

/// CloudTrail's and Azure's, which earlier editions frame apart from pages.
fn is_envelope_key(window: Window<'_>, member: &Member) -> bool {
    window.edition.since_third()
        && matches!(&window.bytes[member.key.clone()], b"\"Records\"" | b"\"records\"")
}

/// Whether an object that starts with this key may stand where a page was asked for.
pub(super) fn is_error_reply(first_key: &[u8]) -> bool {
    ["\"error", "\"message\"", "\"code\"", "\"status", "\"detail\"", "\"fault\""]
        .iter()
        .any(|key| first_key.starts_with(key.as_bytes()))
}

pub(super) enum Role {
    /// With where its first record starts, or where it ends if it has none.
    List(usize),
    Wrapper,
    Other,
}

pub(super) fn role(window: Window<'_>, member: &Member, depth: u8) -> Result<Role, NeedMore> {
    let key = || plain(&window.bytes[member.key.clone()]);
    Ok(match window.bytes[member.value] {
        b'{' if depth < DEPTH_MAX && WRAPPERS.contains(&key().as_str()) => Role::Wrapper,
        b'[' if !is_about_paging(&key()) => match token(window, member.value + 1)? {
            Some((first, b'{')) => Role::List(first),
            Some((end, b']')) if is_envelope_key(window, member) => Role::List(end),
            _ => Role::Other,
        },
        _ => Role::Other,
    })
}

#[derive(Default)]
struct Evidence<'a> {
    reads_all: bool,
    first_list: Option<List<'a>>,
    has_empty_list: bool,
    has_paging_key: bool,
    /// The members that are neither lists nor about paging, each after a comma.
    others: Vec<u8>,
}

#[derive(Clone, Copy)]
struct List<'a> {
    is_named: bool,
    is_envelope: bool,
    first_record: &'a [u8],
    /// How much of `others` stands before it.
    others_before: usize,
}

/// None unless the object is a page.
///
/// A batch of events with a `host` beside them is one record. But where the file `is_alone` with this object or it is
/// an envelope, and only the events have times, they are the records.
pub(super) fn layout_of(
    window: Window<'_>,
    start: usize,
    is_alone: bool,
) -> Result<Option<Layout>, NeedMore> {
    let (evidence, is_closed) = Evidence::of(window, start)?;
    let Evidence { reads_all, first_list, has_empty_list, has_paging_key, others } = evidence;
    let (since_third, has_time) = (window.edition.since_third(), |it: &[u8]| has_time(it, window.edition));
    let Some(list) = first_list else {
        let is_empty_page =
            is_closed && has_empty_list && (has_paging_key || since_third) && others.is_empty();
        return Ok(is_empty_page.then_some(Layout::Json));
    };
    if others.is_empty() {
        return Ok((list.is_named || has_time(list.first_record)).then_some(Layout::Json));
    }
    // An envelope too long to be seen whole is no single event, whatever it says of itself.
    let is_event = (reads_all || !list.is_envelope) && has_time(&object_of(&others));
    let before = &others[..list.others_before];
    // Only a file's one page is known whole before its records are.
    let loses_members = since_third && !is_alone && before.len() < others.len();
    let is_page =
        (is_alone || list.is_envelope) && has_time(list.first_record) && !is_event && !loses_members;
    Ok(is_page.then(|| if since_third { sharing(before) } else { Layout::Json }))
}

/// For a file that may be one page. None if its records could not keep all its other members, and need not be parted.
pub(super) fn shared_by_file(head: Window<'_>) -> Option<Layout> {
    let (evidence, is_closed) = Evidence::of(head, 0).ok()?;
    (!is_closed || evidence.others.len() <= SHARED_BYTES_MAX).then(|| sharing(&evidence.others))
}

/// Every block stores them, and every record has them as fields.
const SHARED_BYTES_MAX: usize = 4 << 10;

fn sharing(others: &[u8]) -> Layout {
    let (object, mut parser, mut left) = (object_of(others), Parser::default(), SHARED_BYTES_MAX);
    let record = parser.parse_line(&object);
    let members = record.fields().filter(|field| field.value.kind != crate::Kind::Null).filter_map(|field| {
        let mut path = Vec::new();
        field.write_path(&mut path);
        left = left.checked_sub(path.len() + field.value.bytes.len())?;
        Some((path, field.value.bytes.to_vec()))
    });
    let members = SharedMembers::from_iter(members);
    // A time among them would pass for each record's.
    if members.is_empty() || record.written_time().is_some() { Layout::Json } else { Layout::Batch(members) }
}

fn object_of(others: &[u8]) -> Vec<u8> {
    [b"{", others.get(1..).unwrap_or_default(), b"}"].concat()
}

fn has_time(document: &[u8], edition: Edition) -> bool {
    let mut context = Context { edition, ..Context::default() };
    context.time.edition = edition;
    Parser::default().begin(&context, 1, document, None).written_time().is_some()
}

impl<'a> Evidence<'a> {
    /// Also says whether all of the object was seen.
    fn of(window: Window<'a>, start: usize) -> Result<(Self, bool), NeedMore> {
        // What follows the first record counts only in an object that would be one whole record otherwise.
        let mut evidence = Self { reads_all: container(window, start)?.is_some(), ..Self::default() };
        let is_closed = evidence.gather(window, start, 1)?.is_some();
        Ok((evidence, is_closed))
    }

    /// Gives where the object ends, if that is in the window.
    fn gather(&mut self, window: Window<'a>, start: usize, depth: u8) -> Result<Option<usize>, NeedMore> {
        let mut position = start + 1;
        while let Some(member) = member(window, position)? {
            let (role, key) = (role(window, &member, depth)?, plain(&window.bytes[member.key.clone()]));
            if let (Role::List(first), None) = (&role, self.first_list) {
                let is_envelope = depth == 1 && is_envelope_key(window, &member);
                let record = value_end(window, *first)?.map(|end| &window.bytes[*first..end]);
                self.first_list = record.or(is_envelope.then_some(&[])).map(|first_record| List {
                    is_named: LISTS.contains(&key.as_str()),
                    is_envelope,
                    first_record,
                    others_before: self.others.len(),
                });
                if !self.reads_all {
                    return Ok(None);
                }
            }
            let end = match role {
                Role::Wrapper => self.gather(window, member.value, depth + 1)?,
                _ => value_end(window, member.value)?,
            };
            let Some(end) = end else { return Ok(None) };
            match (role, window.bytes[member.value + 1..end].trim_ascii()) {
                (Role::List(_) | Role::Wrapper, _) => {}
                _ if is_about_paging(&key) => self.has_paging_key = true,
                (_, b"]") => self.has_empty_list |= LISTS.contains(&key.as_str()),
                _ => self.others.extend(b",".iter().chain(&window.bytes[member.key.start..end])),
            }
            position = match token(window, end)? {
                Some((comma, b',')) => comma + 1,
                _ => end,
            };
        }
        Ok(token(window, position)?.filter(|(_, byte)| *byte == b'}').map(|(brace, _)| brace + 1))
    }
}
