//! Tells a saved page of an API, whose lists hold records, from a record that holds a list.
//!
//! A search frames a block with nothing after it, so no block may end before all that spoke for a page.

use super::json_tokens::{Member, container, member, token, value_end};
use super::{NeedMore, Window};
use crate::Parser;
use crate::edition::{Change, Edition};
use crate::formats::Context;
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

/// Events have keys such as `status` too, but seldom these.
const ONLY_OF_PAGES: [&str; 9] = [
    "nexttoken",
    "nextlink",
    "nextcursor",
    "nextpage",
    "nextpagetoken",
    "@odata.nextlink",
    "continuationtoken",
    "hasmore",
    "pagination",
];
/// A request's log may have these too.
const MOSTLY_OF_PAGES: [&str; 2] = ["errors", "next"];
/// An event's own list, such as the answers to a DNS query, is shorter than this,
const LONG_LIST: usize = 50;
/// and than this if its elements have times.
const LONG_TIMED_LIST: usize = 5;

fn plain(quoted_key: &[u8]) -> String {
    let letters = quoted_key.iter().take(64).filter(|byte| !b"\"_-".contains(byte));
    letters.map(|&byte| char::from(byte.to_ascii_lowercase())).collect()
}

fn is_about_paging(key: &str) -> bool {
    PAGING.contains(&key) || PAGING_STARTS.iter().any(|start| key.starts_with(start))
}

/// CloudTrail's and Azure's, which earlier editions frame apart from pages.
pub(super) fn is_envelope_key(window: Window<'_>, member: &Member) -> bool {
    window.edition.has(Change::PagesWithOtherMembers)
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
    /// Where the object ends, if that is in the window.
    end: Option<usize>,
    list: Option<List<'a>>,
    has_empty_list: bool,
    has_paging_key: bool,
    has_key_only_of_pages: bool,
    has_key_mostly_of_pages: bool,
    /// The members that are neither lists nor about paging.
    others: Vec<&'a [u8]>,
}

/// The one that decides: the first, unless it says nothing and an envelope's follows.
#[derive(Clone, Copy)]
struct List<'a> {
    is_first: bool,
    is_named: bool,
    is_envelope: bool,
    /// `records` is too common a name to go by alone.
    is_capitalised: bool,
    first_record: &'a [u8],
    first_record_end: usize,
}

/// Where in its file an object stands.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Surroundings {
    Alone,
    AmongPages,
    Elsewhere,
}

pub(super) enum Verdict {
    /// No block or section may end in it before `seen_to`.
    Page {
        layout: Layout,
        seen_to: usize,
    },
    /// It is a record, but the next object of its kind may have a longer list.
    ShortEnvelope,
    Record,
}

pub(super) fn judge(
    window: Window<'_>,
    start: usize,
    surroundings: Surroundings,
) -> Result<Verdict, NeedMore> {
    let (evidence, is_closed) = Evidence::of(window, start)?;
    let edition = window.edition;
    let plain_page = |is_page| match is_page {
        true => Verdict::Page { layout: Layout::Json, seen_to: start },
        false => Verdict::Record,
    };
    let Evidence { has_empty_list, has_paging_key, ref others, .. } = evidence;
    let Some(list) = evidence.list else {
        let is_reply = has_paging_key || edition.has(Change::PagesWithOtherMembers);
        return Ok(plain_page(is_closed && has_empty_list && is_reply && others.is_empty()));
    };
    if others.is_empty() && list.is_first {
        return Ok(plain_page(list.is_named || has_time(list.first_record, edition)));
    }
    let is_timed = has_time(list.first_record, edition);
    if edition.lacks(Change::PagesWithOtherMembers) {
        return Ok(plain_page(
            surroundings == Surroundings::Alone && is_timed && !has_time(&object_of(others), edition),
        ));
    }
    Ok(if evidence.shows_page(window, list, is_timed, surroundings)? {
        Verdict::Page {
            layout: sharing(others, is_timed),
            seen_to: evidence.end.unwrap_or(list.first_record_end),
        }
    } else if list.is_envelope {
        Verdict::ShortEnvelope
    } else {
        Verdict::Record
    })
}

/// For a file that is one object. False if its records could not keep all its other members, and need not be parted.
pub(super) fn may_be_shared(head: Window<'_>) -> bool {
    Evidence::of(head, 0).is_ok_and(|(evidence, is_closed)| {
        !is_closed || evidence.others.iter().map(|member| member.len() + 1).sum::<usize>() <= SHARED_BYTES_MAX
    })
}

/// Every block stores them, and every record has them as fields.
const SHARED_BYTES_MAX: usize = 4 << 10;

/// The page's time is shared only with records that lack one, since it would pass for theirs.
fn sharing(others: &[&[u8]], is_timed: bool) -> Layout {
    let mut shared = Vec::from_iter(others.iter().copied().filter(|member| !(is_timed && is_time(member))));
    // A long member, which may be a client's text, must not push out the others.
    if shared.iter().map(|member| member.len()).sum::<usize>() > SHARED_BYTES_MAX {
        shared.sort_by_key(|member| member.len());
    }
    let (object, mut parser, mut left) = (object_of(&shared), Parser::default(), SHARED_BYTES_MAX);
    let record = parser.parse_line(&object);
    let members = record.fields().filter(|field| field.value.kind != crate::Kind::Null).filter_map(|field| {
        let mut path = Vec::new();
        field.write_path(&mut path);
        left = left.checked_sub(path.len() + field.value.bytes.len())?;
        Some((path, field.value.bytes.to_vec()))
    });
    let members = SharedMembers::from_iter(members);
    if members.is_empty() { Layout::Json } else { Layout::Batch(members) }
}

fn object_of(members: &[&[u8]]) -> Vec<u8> {
    [b"{", &members.join(&b',')[..], b"}"].concat()
}

fn is_time(member: &[u8]) -> bool {
    has_time(&object_of(&[member]), Edition::OF_STRUCTURE)
}

fn has_time(document: &[u8], edition: Edition) -> bool {
    let mut context = Context { edition, ..Context::default() };
    context.time.edition = edition;
    Parser::default().begin(&context, 1, document, None).written_time().is_some()
}

impl List<'_> {
    fn has_at_least(self, window: Window<'_>, elements: usize) -> Result<bool, NeedMore> {
        let mut end = self.first_record_end;
        for _ in 1..elements {
            let Some((comma, b',')) = token(window, end)? else { return Ok(false) };
            let Some((next, _)) = token(window, comma + 1)? else { return Ok(false) };
            let Some(next_end) = value_end(window, next)? else { return Ok(false) };
            end = next_end;
        }
        Ok(true)
    }
}

impl<'a> Evidence<'a> {
    /// Also says whether all of the object was seen.
    fn of(window: Window<'a>, start: usize) -> Result<(Self, bool), NeedMore> {
        // What follows the first record counts only in an object that would be one whole record otherwise.
        let mut evidence = Self { end: container(window, start)?.map(|(end, _)| end), ..Self::default() };
        let is_closed = evidence.gather(window, start, 1)?.is_some();
        Ok((evidence, is_closed))
    }

    /// For an object with more members than lists and paging. It is an event if it says when and what about, unless
    /// its list or its keys are plainly a page's. A batch with a `host` beside its events is one record too, unless
    /// it is the whole file or an envelope.
    fn shows_page(
        &self,
        window: Window<'_>,
        list: List<'_>,
        is_timed: bool,
        surroundings: Surroundings,
    ) -> Result<bool, NeedMore> {
        let has_own_time = || has_time(&object_of(&self.others), Edition::OF_STRUCTURE);
        let says_only_when = || self.others.iter().all(|member| is_time(member));
        if !list.is_envelope {
            let is_paged = || {
                self.has_key_only_of_pages
                    || self.has_key_mostly_of_pages && (!has_own_time() || says_only_when())
            };
            return Ok(is_timed
                && (list.is_named && is_paged() || surroundings == Surroundings::Alone && !has_own_time()));
        }
        let has_key_of_pages = self.has_key_only_of_pages || self.has_key_mostly_of_pages;
        if list.first_record.is_empty() {
            let is_last_page =
                surroundings == Surroundings::AmongPages && (has_key_of_pages || !has_own_time());
            return Ok(is_last_page || list.is_capitalised && says_only_when());
        }
        // An envelope too long to be seen whole is no single event, whatever it says of itself.
        Ok((is_timed || list.is_capitalised)
            && (self.end.is_none()
                || has_key_of_pages
                || is_timed && surroundings == Surroundings::AmongPages
                || !has_own_time()
                || says_only_when()
                || list.has_at_least(window, if is_timed { LONG_TIMED_LIST } else { LONG_LIST })?))
    }

    /// Gives where the object ends, if that is in the window.
    fn gather(&mut self, window: Window<'a>, start: usize, depth: u8) -> Result<Option<usize>, NeedMore> {
        let (mut position, mut awaits_envelope) = (start + 1, false);
        while let Some(member) = member(window, position)? {
            let (role, key) = (role(window, &member, depth)?, plain(&window.bytes[member.key.clone()]));
            let is_envelope = depth == 1 && is_envelope_key(window, &member);
            if let Role::List(first) = role
                && (self.list.is_none() || awaits_envelope && is_envelope)
            {
                let end = value_end(window, first)?.or(is_envelope.then_some(first));
                self.list = end.map(|end| List {
                    is_first: self.list.is_none(),
                    is_named: LISTS.contains(&key.as_str()),
                    is_envelope,
                    is_capitalised: window.bytes[member.key.start + 1] == b'R',
                    first_record: &window.bytes[first..end],
                    first_record_end: end,
                });
                awaits_envelope = depth == 1
                    && window.edition.has(Change::PagesWithOtherMembers)
                    && self.list.is_some_and(|it| !it.is_named && !has_time(it.first_record, window.edition));
                if self.end.is_none() && !awaits_envelope {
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
                _ if is_about_paging(&key) => {
                    self.has_paging_key = true;
                    self.has_key_only_of_pages |= ONLY_OF_PAGES.contains(&key.as_str());
                    self.has_key_mostly_of_pages |= MOSTLY_OF_PAGES.contains(&key.as_str());
                }
                (_, b"]") => self.has_empty_list |= LISTS.contains(&key.as_str()),
                _ => self.others.push(&window.bytes[member.key.start..end]),
            }
            position = match token(window, end)? {
                Some((comma, b',')) => comma + 1,
                _ => end,
            };
        }
        Ok(token(window, position)?.filter(|(_, byte)| *byte == b'}').map(|(brace, _)| brace + 1))
    }
}
