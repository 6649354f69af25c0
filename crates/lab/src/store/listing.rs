//! Ordered listing of one shard, and the merge of several.

use std::collections::BTreeMap;
use std::ops::Bound;

use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde::{Deserialize, Serialize};

use super::object::{Meta, Object};

/// All names here are `bucket/key`.
#[derive(Clone, Serialize, Deserialize)]
pub struct Query {
    pub prefix: String,
    pub delimiter: Option<String>,
    pub after: String,
    pub limit: usize,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Page {
    /// An entry without metadata is a common prefix.
    pub entries: BTreeMap<String, Option<Meta>>,
    pub more: bool,
}

/// Where to go on after an entry: for a common prefix, past every name that starts with it.
pub fn position_after(name: &str, meta: &Option<Meta>) -> String {
    if meta.is_some() { name.into() } else { format!("{name}{}", char::MAX) }
}

/// For a listing that starts inside `a/`, those of `a-b/` and `a.b/`, which sort just before it.
pub fn siblings(query: &Query) -> Vec<Query> {
    let slashes = query.after.match_indices('/').map(|(at, _)| at).filter(|at| *at >= query.prefix.len());
    let prefixes = slashes.flat_map(|at| ["-", "."].map(|next| [&query.after[..at], next].concat()));
    prefixes
        .map(|prefix| Query { prefix, delimiter: None, after: String::new(), limit: 2 * query.limit })
        .collect()
}

/// Unless it is asked to encode keys, MinIO replaces the characters that XML cannot hold.
pub fn spell_in_listing(key: &str, encoded: bool) -> String {
    match encoded {
        true => utf8_percent_encode(key, NON_ALPHANUMERIC).to_string().replace("%20", "+"),
        false => key.replace(|it: char| it < ' ' && !"\t\n\r".contains(it), "\u{fffd}"),
    }
}

/// Costs one seek per entry, however many objects lie under a common prefix.
pub fn list(objects: &BTreeMap<String, Object>, query: &Query) -> Page {
    let mut page = Page::default();
    let mut from = if query.after < query.prefix {
        Bound::Included(query.prefix.clone())
    } else {
        Bound::Excluded(query.after.clone())
    };
    while let Some((name, object)) = objects.range((from, Bound::Unbounded)).next() {
        let Some(rest) = name.strip_prefix(&query.prefix) else { break };
        if page.entries.len() == query.limit {
            page.more = true;
            break;
        }
        let folder_end =
            query.delimiter.as_ref().and_then(|delimiter| Some(rest.find(delimiter)? + delimiter.len()));
        let (entry, meta) = match folder_end {
            Some(end) => (&name[..query.prefix.len() + end], None),
            None => (name.as_str(), Some(object.meta)),
        };
        from = Bound::Excluded(position_after(entry, &meta).max(name.clone()));
        page.entries.insert(entry.into(), meta);
    }
    page
}

/// Keeps what is certain: a shard with more to give may hold any name after its last one.
pub fn merge(pages: Vec<Page>, limit: usize) -> Page {
    let unfinished = pages.iter().filter(|page| page.more);
    let horizon = unfinished.filter_map(|page| page.entries.keys().next_back()).min().cloned();
    let all: BTreeMap<_, _> = pages.into_iter().flat_map(|page| page.entries).collect();
    let more = horizon.is_some() || all.len() > limit;
    let certain =
        all.into_iter().take_while(|(name, _)| horizon.as_ref().is_none_or(|horizon| name <= horizon));
    Page { entries: certain.take(limit).collect(), more }
}
