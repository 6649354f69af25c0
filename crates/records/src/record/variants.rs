//! What a record would say without the text that a client may have planted in it, or that belongs to another line.
//!
//! Such text is found, and meets rules. But a record is excused from a condition only if each of its variants is too.

use foldhash::HashMap;

use super::schemas::SchemaId;
use super::{Parser, Record};
use crate::decode::hide;
use crate::formats::Layout;
use crate::table::nodes::KeyHome;
use crate::table::view::View;
use crate::text::Span;

/// Each costs a parse. A record with more is excused by nothing.
const MOST_REPEATED_KEYS: usize = 32;

/// A key, with its parent and the document that it is in.
type Name<'a> = (&'a [u8], u32, usize);

impl Record<'_> {
    #[inline]
    pub(super) fn may_have_variants(&self) -> bool {
        self.has_lone_return() || self.may_repeat_a_key()
    }

    pub(super) fn holds_in_a_variant(&self, mut holds: impl FnMut(&Record<'_>) -> bool) -> bool {
        let (has_lone_return, mut parser) = (self.has_lone_return(), None::<Parser>);
        if has_lone_return {
            let parser = parser.get_or_insert_default();
            let mut lines = self.raw.split(|&byte| byte == b'\r').filter(|it| !it.trim_ascii().is_empty());
            if lines.any(|line| holds(&parser.begin(self.context, self.number, line, None))) {
                return true;
            }
        } else if !self.may_repeat_a_key() {
            return false;
        }
        let repeated = repeated_keys(self.view(), has_lone_return);
        if repeated.is_empty() || repeated.len() > MOST_REPEATED_KEYS {
            return !repeated.is_empty();
        }
        // Planted text is all in one place. Keys that were first met before it have their own value first, and the others last.
        (0..=repeated.len()).any(|keys_before| {
            let (mut table, parser) = (self.parse(), parser.insert(Parser::default()));
            let mut is_planted = vec![false; table.nodes.count()];
            for (at, nodes) in repeated.iter().enumerate() {
                let own = nodes[if at < keys_before { 0 } else { nodes.len() - 1 }].1;
                nodes.iter().for_each(|&(index, key)| is_planted[index] = key != own);
            }
            hide(&mut table, 0, |index| is_planted[index]);
            parser.parsed = table.into();
            holds(&Record { parser, original: Some(self.parser), ..self.clone() })
        })
    }

    /// Indexing has found the schema already. A search would pay more for that than it saves.
    #[inline]
    fn may_repeat_a_key(&self) -> bool {
        let schema = self.parser.schema.get().copied().flatten();
        !schema.is_some_and(SchemaId::has_distinct_keys) && may_repeat_a_key(self.view())
    }

    /// Nothing tells whether such a CR ends a line or is a client's.
    #[inline]
    fn has_lone_return(&self) -> bool {
        matches!(self.context.layout, Layout::Lines { .. })
            && memchr::memchr_iter(b'\r', self.raw)
                .any(|at| self.raw.get(at + 1).is_some_and(|&it| it != b'\n'))
            && self.view().table.json_nodes.is_none()
    }
}

/// Each node whose key is written in the record, with where that is. The elements of an array share theirs.
#[inline]
fn keys(view: View<'_>, has_pairs: bool) -> impl Iterator<Item = (usize, Name<'_>, Span)> {
    let mut document = 0;
    view.table.nodes.all().iter().enumerate().filter_map(move |(index, node)| {
        // The members of all the elements of a list in a value stand right under that value.
        let starts_element = node.key_home == KeyHome::Names && node.key == Span::default();
        document += usize::from(starts_element || Some(index) == view.table.json_nodes);
        let is_written = node.key_home == KeyHome::Text || has_pairs && node.key_home == KeyHome::Line;
        is_written.then(|| (index, (node.key.of(view.text), node.parent, document), node.key))
    })
}

/// False for nearly every record that does not, and at little cost.
fn may_repeat_a_key(view: View<'_>) -> bool {
    let (mut seen, mut last) = ([0u64; 128], Span::default());
    keys(view, false).any(|(_, (key, parent, _), span)| {
        let end = key.last_chunk().map_or_else(
            || key.iter().fold(0, |bits, &byte| bits << 8 | u64::from(byte)),
            |&bytes| u64::from_le_bytes(bytes),
        );
        let mixed = end.wrapping_add(u64::from(parent) << 8 | key.len() as u64);
        let bit = (mixed.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 51) as usize;
        let was_seen = seen[bit / 64] >> (bit % 64) & 1 == 1;
        seen[bit / 64] |= 1 << (bit % 64);
        std::mem::replace(&mut last, span) != span && was_seen
    })
}

/// The nodes of each key that is written more than once, in the order in which those keys first stand.
#[cold]
fn repeated_keys(view: View<'_>, has_pairs: bool) -> Vec<Vec<(usize, Span)>> {
    let (mut first, mut repeated) = (HashMap::default(), HashMap::<_, Vec<_>>::default());
    for (_, name, span) in keys(view, has_pairs) {
        if *first.entry(name).or_insert(span) != span {
            repeated.entry(name).or_default();
        }
    }
    for (index, name, span) in keys(view, has_pairs) {
        repeated.entry(name).and_modify(|nodes| nodes.push((index, span)));
    }
    let mut repeated = Vec::from_iter(repeated.into_values());
    repeated.sort_unstable_by_key(|nodes| nodes[0].0);
    repeated
}
