//! Reads a field so that each value keeps the place of its element in every array on the way to it.
//!
//! `flows.peer` and `flows.port` then stay in step, even if some flow has no port, or has several.

use foldhash::{HashMap, HashSet};
use smallvec::SmallVec;
use spoor_records::{FieldPath, RecordNodes};

use super::Value;

/// `found` are the nodes at the path, and `read` gives the value of one.
pub(super) fn in_arrays<'a>(
    nodes: RecordNodes<'a>,
    path: &FieldPath,
    found: impl Iterator<Item = usize>,
    read: impl Fn(usize) -> Value<'a>,
) -> Value<'a> {
    if !path.as_str().contains('.') {
        return Value::in_places(found.map(read));
    }
    let found = SmallVec::<[_; 4]>::from_iter(found);
    match found[..] {
        [] => Value::Null,
        [only] if !way_to(nodes, only).any(|node| is_element(nodes, node)) => read(only),
        _ => Tree::new(nodes, &found).value_in(None, &read),
    }
}

/// As the record has it.
pub(super) fn written(nodes: RecordNodes<'_>, node: usize) -> spoor_records::Value<'_> {
    spoor_records::Value { bytes: nodes.value(node).bytes, kind: nodes.kind(node) }
}

/// The node and those that it lies in.
fn way_to(nodes: RecordNodes<'_>, node: usize) -> impl Iterator<Item = usize> {
    std::iter::successors(Some(node), move |&node| nodes.parent(node))
}

/// Whether another node has its parent and its name.
fn is_element(nodes: RecordNodes<'_>, node: usize) -> bool {
    let (parent, key) = (nodes.parent(node), nodes.key(node));
    (0..nodes.count()).any(|other| nodes.parent(other) == parent && other != node && nodes.key(other) == key)
}

/// The nodes on the ways to a path's values, with the other elements of their arrays.
struct Tree {
    found: HashSet<usize>,
    by_parent: HashMap<Option<usize>, Vec<usize>>,
}

impl Tree {
    fn new(nodes: RecordNodes<'_>, found: &[usize]) -> Self {
        let name = |node| (nodes.parent(node), nodes.key(node));
        let names = HashSet::from_iter(found.iter().flat_map(|&node| way_to(nodes, node)).map(name));
        let mut by_parent = HashMap::<_, Vec<_>>::default();
        for node in (0..nodes.count()).filter(|&node| names.contains(&name(node))) {
            by_parent.entry(nodes.parent(node)).or_default().push(node);
        }
        Self { found: found.iter().copied().collect(), by_parent }
    }

    fn value_in<'a>(&self, parent: Option<usize>, read: &impl Fn(usize) -> Value<'a>) -> Value<'a> {
        let value = |node: &usize| match self.found.contains(node) {
            true => read(*node),
            false => self.value_in(Some(*node), read),
        };
        Value::in_places(self.by_parent.get(&parent).into_iter().flatten().map(value))
    }
}
