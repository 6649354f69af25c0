//! The nodes of a parsed record, and the summaries of their paths that make a lookup quick.

use fearless_simd::prelude::*;
use fearless_simd::u16x32;

use crate::limits;
use crate::text::Span;
use crate::text::vector::{baseline, below};

/// Arrays have no nodes: each element carries its array's key.
#[derive(Clone, Copy)]
pub(crate) struct Node {
    pub key: Span,
    pub value: Span,
    /// One more than the index of the enclosing object, or 0 at the top.
    pub parent: u32,
    pub kind: Kind,
    pub key_home: KeyHome,
}

/// What a node's key points into.
#[derive(Clone, Copy, PartialEq, Eq)]
#[repr(u16)]
pub(crate) enum KeyHome {
    /// The text, where it is a piece of its own.
    Text,
    /// The text, as a part of a line.
    Line,
    /// `Table::names`, because the record does not spell it.
    Names,
    /// The header's columns. The start of the span is the position, and its end is zero.
    Header,
}

/// Sums a path up by its length and last character. Both are at hand while parsing, so it costs next to
/// nothing, and `{"a.b":1}` gets the same one as `{"a":{"b":1}}`.
#[inline]
pub(crate) const fn signature(path_length: usize, last: u8) -> u16 {
    (path_length as u16) << 8 | (last | 0x20) as u16
}

#[inline]
pub(crate) const fn signature_of(path: &[u8]) -> u16 {
    signature(path.len(), if let [.., last] = *path { last } else { NO_CHARACTER })
}

/// Stands for the last character of an empty key, which follows a dot unless it is at the top.
pub(crate) const NO_CHARACTER: u8 = b'.';

/// One for each length and last letter, so that few absent names share one with a present name.
const SLOTS: usize = 64 * 32;

#[inline(always)]
fn slot(signature: u16) -> usize {
    usize::from(signature >> 8) % 64 * 32 + usize::from(signature) % 32
}

pub(crate) const LANES: usize = 32;
/// The room for more nodes than this is given back after the record that needed it.
const KEPT_MAX: usize = 1 << 20;

pub(crate) struct Nodes {
    count: usize,
    /// Only the first `count` are in use.
    nodes: Vec<Node>,
    /// One for each of `nodes`, and `LANES` more so that they can be read in whole vectors.
    signatures: Vec<u16>,
    /// Answers most lookups of absent fields at once: a slot is in use if it holds `stamp`. That is quicker than
    /// clearing them for each record, and a stale one only costs a search.
    slots: [u8; SLOTS],
    stamp: u8,
}

impl Default for Nodes {
    fn default() -> Self {
        Self { count: 0, nodes: Vec::new(), signatures: Vec::new(), slots: [0; SLOTS], stamp: 0 }
    }
}

impl Nodes {
    #[inline]
    pub fn clear(&mut self) {
        if self.count > KEPT_MAX {
            (self.nodes, self.signatures) = Default::default();
        }
        self.count = 0;
        // Zero is in every slot that was never used.
        self.stamp = self.stamp.wrapping_add(1).max(1);
    }

    #[inline]
    pub fn count(&self) -> usize {
        self.count
    }

    /// Keeps this many, which may include those written through [`Self::room`].
    #[inline]
    pub fn set_count(&mut self, count: usize) {
        self.count = count;
    }

    #[inline]
    pub fn all(&self) -> &[Node] {
        &self.nodes[..self.count]
    }

    #[inline]
    pub fn signatures(&self) -> &[u16] {
        &self.signatures[..self.count]
    }

    /// Does nothing at the limit.
    #[inline(always)]
    pub fn push(&mut self, node: Node, signature: u16) {
        if self.count < self.nodes.len() || self.grow() {
            let count = self.count;
            self.room().write(count, node, signature);
            self.count += 1;
        }
    }

    /// Takes their indexes, rising. Only scalars, since no node may lose its parent.
    pub fn remove_scalars(&mut self, removed: &[usize]) {
        let before = |index: usize| removed.partition_point(|&it| it < index);
        for index in (0..self.count).filter(|index| removed.binary_search(index).is_err()) {
            let (node, place) = (self.nodes[index], index - before(index));
            self.nodes[place] = Node { parent: node.parent - before(node.parent as usize) as u32, ..node };
            self.signatures[place] = self.signatures[index];
        }
        self.count -= removed.len();
    }

    /// False at the limit.
    #[cold]
    pub fn grow(&mut self) -> bool {
        let length = (2 * self.nodes.len()).clamp(64, limits::FIELDS);
        let grows = length > self.nodes.len();
        let (key, value) = Default::default();
        self.nodes.resize(length, Node { key, value, parent: 0, kind: Kind::Null, key_home: KeyHome::Text });
        self.signatures.resize(length + LANES, 0);
        grows
    }

    #[inline(always)]
    pub fn room(&mut self) -> Room<'_> {
        let signatures = &mut self.signatures[..self.nodes.len()];
        Room { nodes: &mut self.nodes, signatures, slots: &mut self.slots, stamp: self.stamp }
    }

    #[inline(always)]
    pub fn may_have(&self, signature: u16) -> bool {
        self.slots[slot(signature)] == self.stamp
    }

    /// A bit for each of the `LANES` nodes from `first` on that has this signature.
    #[inline]
    pub fn with_signature(&self, signature: u16, first: usize) -> u32 {
        let Some(lanes) = self.signatures.get(first..).and_then(<[u16]>::first_chunk::<LANES>) else {
            return 0;
        };
        let hits = u16x32::from_slice(baseline(), lanes).simd_eq(signature).to_bitmask() as u32;
        hits & below(self.count.saturating_sub(first)) as u32
    }
}

/// For a loop that writes many nodes and keeps their count in a register.
pub(crate) struct Room<'a> {
    pub nodes: &'a mut [Node],
    signatures: &'a mut [u16],
    slots: &'a mut [u8; SLOTS],
    stamp: u8,
}

impl Room<'_> {
    /// None if the nodes must grow first.
    #[inline(always)]
    pub fn write(&mut self, index: usize, node: Node, signature: u16) -> Option<()> {
        *self.nodes.get_mut(index)? = node;
        *self.signatures.get_mut(index)? = signature;
        self.slots[slot(signature)] = self.stamp;
        Some(())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u16)]
pub enum Kind {
    /// Also every value of a format other than JSON.
    String,
    Number,
    Bool,
    Null,
    /// An object or an empty array. Its bytes are undecoded JSON, and are not promised to be in `text()`.
    Object,
}
