//! A record's nodes by position, for a caller that plans its work once for all records of one schema.

use std::hash::BuildHasher;

use fearless_simd::prelude::*;
use foldhash::fast::RandomState;
use foldhash::{HashSet, HashSetExt};

use crate::table::nodes::{KeyHome, Kind, Node};
use crate::table::view::{View, are_same};
use crate::text::Span;
use crate::text::vector::{Near, near};

const HEAD_BYTES: usize = size_of::<u128>();

/// For each length, the bits of a head that are in use.
static HEAD_MASKS: [u128; HEAD_BYTES + 1] = {
    let (mut masks, mut length) = ([0; HEAD_BYTES + 1], 1);
    while length <= HEAD_BYTES {
        masks[length] = masks[length - 1] << 8 | 0xff;
        length += 1;
    }
    masks
};

/// Its scalars and objects. Each element of an array is one.
#[derive(Clone, Copy)]
pub struct RecordNodes<'a> {
    pub(crate) view: View<'a>,
    nodes: &'a [Node],
}

/// All of a record but its values' bytes. If two records of one block have the same, their nodes have the same kinds
/// and [names](crate::FieldNames).
pub(super) struct Schema {
    nodes: Box<[SchemaNode]>,
    /// With their nodes' indexes.
    long_keys: Vec<(usize, Box<[u8]>)>,
    wrappers: Vec<usize>,
    has_inner_record: bool,
}

impl Schema {
    pub fn memory_bytes(&self) -> usize {
        size_of_val(&*self.nodes)
            + self.long_keys.iter().map(|it| size_of_val(it) + it.1.len()).sum::<usize>()
    }
}

struct SchemaNode {
    /// That of its key, and the bits of that which are in use.
    head: [u8; HEAD_BYTES],
    mask: [u8; HEAD_BYTES],
    traits: u64,
    /// From the start of the key's span to its end. A block has one header, so that alone tells a column.
    size: u32,
}

/// Some bytes, with the first 16 as one word. Most keys and values are no longer, and so compare without a branch.
#[derive(Clone, Copy)]
pub struct HeadedText<'a> {
    pub bytes: &'a [u8],
    pub head: u128,
}

impl<'a> RecordNodes<'a> {
    #[inline(always)]
    pub(crate) fn new(view: View<'a>) -> Self {
        Self { view, nodes: view.table.nodes.all() }
    }

    #[inline(always)]
    pub fn count(&self) -> usize {
        self.nodes.len()
    }

    #[inline(always)]
    pub fn kind(&self, index: usize) -> Kind {
        self.nodes[index].kind
    }

    #[inline(always)]
    pub fn value(&self, index: usize) -> HeadedText<'a> {
        let node = &self.nodes[index];
        if node.kind == Kind::Object {
            return self.object(index);
        }
        HeadedText::at(node.value, self.view.text)
    }

    #[cold]
    fn object(&self, index: usize) -> HeadedText<'a> {
        let bytes = self.view.value(index).bytes;
        HeadedText::at(Span::new(0, bytes.len()), bytes)
    }

    /// The object or the text that it lies in. An array's elements have the array's.
    #[inline]
    pub fn parent(&self, index: usize) -> Option<usize> {
        (self.nodes[index].parent as usize).checked_sub(1)
    }

    /// Its own name, without parents. An element has its array's.
    #[inline]
    pub fn key(&self, index: usize) -> &'a [u8] {
        self.view.key(&self.nodes[index])
    }

    /// The value of a node that is known to be no object.
    #[inline(always)]
    pub fn scalar(&self, index: usize) -> &'a [u8] {
        self.nodes[index].value.of(self.view.text)
    }

    /// What its value says once decoded, a text for each layer.
    #[inline]
    pub fn readings(&self, index: usize) -> impl Iterator<Item = &'a [u8]> + use<'a> {
        self.view.decoded_value(index)
    }

    /// Records of one schema have the same, and others seldom do.
    #[inline(always)]
    pub(super) fn schema_hash(&self, hasher: &RandomState) -> u64 {
        let kinds = self.nodes.iter().fold(0u64, |kinds, node| kinds.rotate_left(3) ^ node.kind as u64);
        hasher.hash_one(self.view.table.nodes.signatures()) ^ kinds
    }

    pub(super) fn have_distinct_keys(&self) -> bool {
        let mut seen = HashSet::with_capacity(self.nodes.len());
        let mut written = self.nodes.iter().filter(|node| node.key_home == KeyHome::Text);
        written.all(|node| seen.insert((node.parent, node.key.of(self.view.text))))
    }

    pub(super) fn schema(&self) -> Schema {
        let (table, mut long_keys) = (self.view.table, Vec::new());
        let describe = |(index, node): (usize, &Node)| {
            let (traits, size) = (traits(node), node.key.end.wrapping_sub(node.key.start));
            if node.key_home == KeyHome::Header {
                return SchemaNode { head: [0; _], mask: [0; _], traits, size };
            }
            let key = HeadedText::at(node.key, self.home_of_key(node));
            long_keys.extend((!key.is_short()).then(|| (index, key.bytes.into())));
            let mask = HEAD_MASKS[key.bytes.len().min(HEAD_BYTES)];
            SchemaNode { head: key.head.to_le_bytes(), mask: mask.to_le_bytes(), traits, size }
        };
        let nodes = self.nodes.iter().enumerate().map(describe).collect();
        let wrappers = table.wrappers.iter().map(|it| it.node).collect();
        Schema { nodes, long_keys, wrappers, has_inner_record: table.has_inner_record }
    }

    #[inline(never)]
    pub(super) fn have(&self, schema: &Schema) -> bool {
        let table = self.view.table;
        if self.nodes.len() != schema.nodes.len() {
            return false;
        }
        let mut differences = near(&[0; HEAD_BYTES]);
        for (node, like) in self.nodes.iter().zip(&schema.nodes) {
            if traits(node) != like.traits || node.key.end.wrapping_sub(node.key.start) != like.size {
                return false;
            }
            let start = node.key.start as usize;
            let head = match node.key_home {
                KeyHome::Text | KeyHome::Line => vector_at(start, self.view.text),
                KeyHome::Names => vector_at(start, &table.names),
                KeyHome::Header => continue,
            };
            differences |= (head ^ near(&like.head)) & near(&like.mask);
        }
        differences.simd_eq(0).all_true()
            && schema.long_keys.iter().all(|(index, key)| are_same(self.view.key(&self.nodes[*index]), key))
            && table.has_inner_record == schema.has_inner_record
            && table.wrappers.iter().map(|it| &it.node).eq(&schema.wrappers)
    }

    /// Unless it is a column.
    #[inline(always)]
    fn home_of_key(&self, node: &Node) -> &'a [u8] {
        if node.key_home == KeyHome::Names { &self.view.table.names } else { self.view.text }
    }
}

#[inline(always)]
fn traits(node: &Node) -> u64 {
    u64::from(node.parent) | (node.kind as u64) << 32 | (node.key_home as u64) << 48
}

#[inline(always)]
fn vector_at(start: usize, text: &[u8]) -> Near {
    match text.get(start..start + HEAD_BYTES).and_then(<[u8]>::first_chunk) {
        Some(bytes) => near(bytes),
        None => {
            std::hint::cold_path();
            near(&sixteen_at(start, text).to_le_bytes())
        }
    }
}

/// With zeros for what lies past the end.
#[inline(always)]
fn sixteen_at(start: usize, text: &[u8]) -> u128 {
    match (text.get(start..start + HEAD_BYTES).and_then(<[u8]>::first_chunk), text.last_chunk()) {
        (Some(&bytes), _) => u128::from_le_bytes(bytes),
        (None, Some(&end)) => {
            u128::from_le_bytes(end).unbounded_shr(8 * (start + HEAD_BYTES - text.len()) as u32)
        }
        (None, None) => text[start..].iter().rfold(0, |word, &byte| word << 8 | u128::from(byte)),
    }
}

/// By halves, or the compiler passes them through memory to a vector register, which stalls.
#[inline(always)]
fn are_same_heads(a: u128, b: u128) -> bool {
    ((a ^ b) as u64 | ((a ^ b) >> 64) as u64) == 0
}

impl<'a> HeadedText<'a> {
    #[inline(always)]
    fn at(span: Span, text: &'a [u8]) -> Self {
        let (bytes, head) = (span.of(text), sixteen_at(span.start as usize, text));
        Self { bytes, head: head & HEAD_MASKS[bytes.len().min(HEAD_BYTES)] }
    }

    #[inline(always)]
    pub fn has(&self, head: u128, length: usize) -> bool {
        are_same_heads(self.head, head) & (self.bytes.len() == length)
    }

    /// Whether its head and length tell it from any other.
    #[inline(always)]
    pub fn is_short(&self) -> bool {
        self.bytes.len() <= HEAD_BYTES
    }
}
