//! Reading a parsed record: its values, and the nodes at a path.

use std::ops::Range;

use crate::FieldPath;
use crate::shape::wrapping::{has_names, is_only_a_record, is_shipped};
use crate::table::Reading;
use crate::table::nodes::{KeyHome, Kind, LANES, Node, signature, signature_of};
use crate::table::{Table, Value, Wrapper};
use crate::text::Span;
use crate::text::vector::ones;

/// A scalar and its place in the record.
#[derive(Clone, Copy)]
pub struct Field<'a> {
    pub value: Value<'a>,
    view: View<'a>,
    node: &'a Node,
}

impl<'a> Field<'a> {
    /// Its own key or column name, without parents. An element has its array's.
    #[inline]
    pub fn name(&self) -> &'a [u8] {
        self.view.key(self.node)
    }

    /// Appends the dotted path.
    #[inline]
    pub fn write_path(&self, out: &mut Vec<u8>) {
        self.view.write_path(self.node, out);
    }
}

/// A table together with the bytes it points into.
#[derive(Clone, Copy)]
pub(crate) struct View<'a> {
    pub table: &'a Table,
    pub raw: &'a [u8],
    pub columns: &'a [String],
    pub text: &'a [u8],
    /// The parent of the nodes at which paths start, as [`Node::parent`] has it.
    pub root: u32,
    /// What the root's own path adds to a signature.
    pub root_signature: u16,
}

impl<'a> View<'a> {
    /// Views whose paths start inside each of the table's wrappers.
    #[inline]
    pub fn unwrapped(self) -> impl Iterator<Item = Self> {
        self.table.wrappers.iter().map(move |wrapper| {
            let path = self.table.nodes.signatures()[wrapper.node] & 0xff00;
            Self { root: wrapper.node as u32 + 1, root_signature: path.wrapping_add(1 << 8), ..self }
        })
    }

    /// How many wrappers lie around the line that the source's setting names. Zero if it names none.
    pub fn declared_level(self) -> usize {
        self.table.wrappers.iter().rposition(|wrapper| wrapper.is_declared).map_or(0, |depth| depth + 1)
    }

    /// Whether shippers' wrappings vouch for this node under the wrapper at this depth.
    pub fn is_of_wrapped_record(self, depth: usize, index: usize) -> bool {
        let nodes = self.table.nodes.all();
        self.table.wrappers[..=depth].iter().all(|&wrapper| {
            let own = &nodes[wrapper.node];
            // What syslog's header or a CloudWatch event says is no part of the JSON that it carries.
            let is_of_carrier = |at: usize, node: &Node| {
                !self.is_records_own(wrapper)
                    && (node.key_home != KeyHome::Text || at < self.table.json_nodes.unwrap_or(0))
            };
            let beside = nodes.iter().enumerate().filter(|&(at, node)| {
                node.parent == own.parent && at != wrapper.node && !is_of_carrier(at, node)
            });
            // Only the record's own wrapper can be tried again without the names before its JSON.
            let is_plain = || self.is_records_own(wrapper) || !has_names(self.value(wrapper.node).bytes);
            wrapper.is_declared
                || (self.is_sure_in_line(wrapper, index) || self.wraps_only_json(wrapper) && is_plain())
                    && is_shipped(self.key(own), beside.map(|(_, node)| self.key(node)))
        })
    }

    /// Whether the node is a field of all that the wrapper at this depth holds, and not of something that its prose quotes.
    pub fn is_of_whole_line(self, depth: usize, index: usize) -> bool {
        let wrapper = self.table.wrappers[depth];
        wrapper.is_declared || self.is_sure_in_line(wrapper, index) || self.wraps_only_json(wrapper)
    }

    /// Whether the node is a field that the format of the wrapper's line gave, or lies inside one.
    pub fn is_sure_in_line(self, wrapper: Wrapper, index: usize) -> bool {
        let Some(line) = self.table.lines.iter().find(|line| line.wrapper.node == wrapper.node) else {
            return false;
        };
        let parent = |&index: &usize| (self.table.nodes.all()[index].parent as usize).checked_sub(1);
        let outermost =
            std::iter::successors(Some(index), parent).take_while(|&at| at != wrapper.node).last();
        outermost.is_some_and(|at| line.sure.contains(&at))
    }

    fn is_records_own(self, wrapper: Wrapper) -> bool {
        self.table.json_nodes.is_some_and(|count| wrapper.node < count)
    }

    pub fn wraps_only_json(self, wrapper: Wrapper) -> bool {
        wrapper.json_bytes.is_some_and(|length| is_only_a_record(self.value(wrapper.node).bytes, length))
    }

    /// The key and text of the record's own wrapper, if JSON is what it wraps.
    pub fn wrapper(self) -> Option<(&'a [u8], &'a [u8])> {
        let first = self.table.wrappers.first();
        let node =
            first.filter(|&&it| !it.is_declared && self.is_records_own(it) && self.wraps_only_json(it))?.node;
        Some((self.key(&self.table.nodes.all()[node]), self.value(node).bytes))
    }

    /// A view whose paths start where [`FieldPath::IN_USER_DATA`] ends.
    pub fn user_data(self) -> Option<Self> {
        const PATH: &[u8] = b"Event.UserData";
        let (parent, nodes) = (self.find(PATH).next()?, self.table.nodes.all());
        let element = (parent + 1..nodes.len()).find(|&at| {
            let node = &nodes[at];
            node.parent as usize == parent + 1
                && node.kind == Kind::Object
                && !self.key(node).ends_with(b"attributes")
        })?;
        let length = signature(PATH.len() + self.key(&nodes[element]).len() + 2, 0) & 0xff00;
        Some(Self {
            root: element as u32 + 1,
            root_signature: self.root_signature.wrapping_add(length),
            ..self
        })
    }

    #[inline(never)]
    fn find_in_user_data<'p>(self, path: &'p [u8]) -> Option<Matches<'a, 'p>> {
        Some(self.user_data()?.find(path))
    }

    #[inline]
    pub fn key(self, node: &Node) -> &'a [u8] {
        match node.key_home {
            KeyHome::Text | KeyHome::Line => node.key.of(self.text),
            KeyHome::Names => node.key.of(&self.table.names),
            KeyHome::Header => self.columns.get(node.key.start as usize).map_or(&[], String::as_bytes),
        }
    }

    #[inline(always)]
    pub fn value(self, index: usize) -> Value<'a> {
        let node = &self.table.nodes.all()[index];
        let in_raw = node.kind == Kind::Object && self.table.json_nodes.is_some_and(|count| index < count);
        Value { bytes: node.value.of(if in_raw { self.raw } else { self.text }), kind: node.kind }
    }

    #[inline]
    pub fn fields(self) -> impl Iterator<Item = Field<'a>> {
        self.table.nodes.all().iter().filter(|node| node.kind != Kind::Object).map(move |node| Field {
            value: Value { bytes: node.value.of(self.text), kind: node.kind },
            view: self,
            node,
        })
    }

    /// The decoded values, as further values of their fields.
    #[inline]
    pub fn decoded_fields(self) -> impl Iterator<Item = Field<'a>> {
        self.table.readings.iter().filter(|reading| !reading.is_of_key).filter_map(move |reading| {
            let value = Value { bytes: reading.text.of(self.text), kind: Kind::String };
            Some(Field { value, view: self, node: self.table.nodes.all().get(reading.node as usize)? })
        })
    }

    /// The readings of one node's value.
    #[inline]
    pub fn decoded_value(self, node: usize) -> impl Iterator<Item = &'a [u8]> {
        let readings = self.readings_of(node..node + 1).iter();
        readings.filter(|reading| !reading.is_of_key).map(move |reading| reading.text.of(self.text))
    }

    /// Of the keys and values of these nodes.
    pub fn readings_of(self, nodes: Range<usize>) -> &'a [Reading] {
        let place = |node| self.table.readings.partition_point(|reading| (reading.node as usize) < node);
        &self.table.readings[place(nodes.start)..place(nodes.end)]
    }

    /// The spans of the text that hold these nodes' keys and scalars.
    #[inline]
    pub fn spans(nodes: &'a [Node]) -> impl Iterator<Item = Span> {
        nodes
            .iter()
            .flat_map(|node| {
                [
                    (node.key_home == KeyHome::Text).then_some(node.key),
                    (node.kind != Kind::Object).then_some(node.value),
                ]
            })
            .flatten()
    }

    pub fn descendants(self, index: usize) -> &'a [Node] {
        let after = &self.table.nodes.all()[index + 1..];
        &after[..after.iter().take_while(|node| node.parent as usize > index).count()]
    }

    fn parent(self, node: &Node) -> Option<&'a Node> {
        self.table.nodes.all().get((node.parent as usize).wrapping_sub(1))
    }

    pub fn write_path(self, node: &Node, out: &mut Vec<u8>) {
        if let Some(parent) = self.parent(node) {
            self.write_path(parent, out);
            out.push(b'.');
        }
        out.extend_from_slice(self.key(node));
    }

    #[inline(always)]
    pub fn is_at(&self, index: usize, mut path: &[u8], exact: bool) -> bool {
        let mut node = &self.table.nodes.all()[index];
        loop {
            let key = self.key(node);
            let Some((before, last)) = path.split_at_checked(path.len().wrapping_sub(key.len())) else {
                return false;
            };
            if !(if exact { are_same(last, key) } else { last.eq_ignore_ascii_case(key) }) {
                return false;
            }
            match (self.parent(node), before) {
                _ if node.parent == self.root => return before.is_empty(),
                (Some(parent), [rest @ .., b'.']) => (node, path) = (parent, rest),
                _ => return false,
            }
        }
    }

    #[inline(always)]
    fn signature_of(&self, path: &[u8]) -> u16 {
        signature_of(path).wrapping_add(self.root_signature)
    }

    /// The indexes of the nodes at a path.
    #[inline(always)]
    pub fn find<'p>(self, path: &'p [u8]) -> Matches<'a, 'p> {
        if let Some(rest) = path.strip_prefix(FieldPath::IN_USER_DATA.as_bytes())
            && let Some(matches) = self.find_in_user_data(rest)
        {
            return matches;
        }
        let found = self
            .table
            .nodes
            .may_have(self.signature_of(path))
            .then(|| self.find_from(path, 0, Case::Unknown));
        Matches { view: self, path, next: found.unwrap_or(Found::NONE) }
    }

    /// The first node of exactly this spelling settles that case matters in this record.
    #[inline(never)]
    fn find_from(&self, path: &[u8], from: usize, case: Case) -> Found {
        let (nodes, signature, mut found) = (&self.table.nodes, self.signature_of(path), Found::NONE);
        for first in (from..nodes.count()).step_by(LANES) {
            let hits = nodes.with_signature(signature, first);
            for lane in ones(hits.into()) {
                let at = |case| {
                    let may_be_more = hits >> lane > 1 || first + LANES < nodes.count();
                    Found { index: (first + lane) as u32, case, may_be_more }
                };
                if self.is_at(first + lane, path, case != Case::Ignored) {
                    return at(if case == Case::Unknown { Case::Matters } else { case });
                }
                if case == Case::Unknown && found.is_none() && self.is_at(first + lane, path, false) {
                    found = at(Case::Ignored);
                }
            }
        }
        found
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Case {
    Unknown,
    Matters,
    Ignored,
}

/// Small enough to be returned in a register.
#[derive(Clone, Copy)]
struct Found {
    index: u32,
    case: Case,
    may_be_more: bool,
}

impl Found {
    const NONE: Self = Self { index: u32::MAX, case: Case::Unknown, may_be_more: false };

    #[inline(always)]
    fn is_none(self) -> bool {
        self.index == u32::MAX
    }
}

#[derive(Clone)]
pub(crate) struct Matches<'a, 'p> {
    view: View<'a>,
    path: &'p [u8],
    next: Found,
}

impl<'a> Matches<'a, '_> {
    #[inline(always)]
    pub fn is_empty(&self) -> bool {
        self.next.is_none()
    }

    /// There are some, and they are spelt in the path's own case.
    #[inline(always)]
    pub fn is_exact(&self) -> bool {
        self.next.case == Case::Matters && !self.is_empty()
    }

    pub fn emptied(self) -> Self {
        Self { next: Found::NONE, ..self }
    }

    #[inline(always)]
    pub fn first_value(&self) -> Option<Value<'a>> {
        (!self.is_empty()).then(|| self.view.value(self.next.index as usize))
    }
}

impl Iterator for Matches<'_, '_> {
    type Item = usize;

    #[inline(always)]
    fn next(&mut self) -> Option<usize> {
        let found = std::mem::replace(&mut self.next, Found::NONE);
        if found.may_be_more {
            let view = self.view;
            self.next = view.find_from(self.path, found.index as usize + 1, found.case);
        }
        (!found.is_none()).then_some(found.index as usize)
    }
}

/// For short texts, where calling `memcmp` costs more than comparing.
#[inline(always)]
pub(crate) fn are_same(a: &[u8], b: &[u8]) -> bool {
    fn ends<const N: usize>(text: &[u8]) -> (Option<&[u8; N]>, Option<&[u8; N]>) {
        (text.first_chunk(), text.last_chunk())
    }
    a.len() == b.len()
        && match a.len() {
            2..4 => ends::<2>(a) == ends(b),
            4..8 => ends::<4>(a) == ends(b),
            8..=16 => ends::<8>(a) == ends(b),
            17..=32 => ends::<16>(a) == ends(b),
            _ => a == b,
        }
}
