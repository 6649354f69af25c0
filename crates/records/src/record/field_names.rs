//! Numbers every name that a record's values answer to, for a caller that keeps something of each field.
//!
//! It mirrors [`Record::get`], which goes from a name to its values. Where all of a record's values of one name lie at
//! one path, they are what `get` gives for that name in any case. Where they lie at several, as with `User` beside
//! `user`, or a shipper's `host` beside its line's, the choice depends on how the name is asked for.
//!
//! Records mostly repeat the keys of the one before, so each path remembers which came after it. A value then costs
//! one comparison of its key.

use std::collections::HashMap;

use crate::table::view::are_same;
use crate::{FieldPath, RecordNodes};

/// Longer names are cut, or deep nesting would cost the square of its size.
const NAME_BYTES_MAX: usize = 1024;
/// The summaries of format 6 lack longer names, and do not say so.
const COVERED_NAME_BYTES_MAX: usize = 256;
const PATHS_MAX: usize = 1 << 14;
const TOP: u32 = 0;
/// The top of a CloudWatch event whose message gave fields. Those answer to `message.` too, if it is spelt just so.
const TOP_OF_MESSAGE: u32 = 1;

#[derive(Clone, Debug)]
pub struct FieldNames {
    paths: Vec<Path>,
    /// By parent and key.
    path_numbers: HashMap<Box<[u8]>, u32, foldhash::fast::RandomState>,
    /// By the name in small letters.
    name_numbers: HashMap<Box<[u8]>, u32, foldhash::fast::RandomState>,
    // The rest is scratch space.
    path_of_node: Vec<u32>,
    sought: Vec<u8>,
}

#[derive(Clone, Debug, Default)]
struct Path {
    parent: Parent,
    key: Box<[u8]>,
    /// The one that last came after it.
    next: u32,
    /// From the top, and from each wrapper that it lies in.
    names: Box<[FieldName]>,
}

/// A path, and whether it is a wrapper in this record.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Parent(u32);

impl Parent {
    fn new(path: u32, is_wrapper: bool) -> Self {
        Self(path << 1 | u32::from(is_wrapper))
    }
}

impl Default for Parent {
    /// That of no node.
    fn default() -> Self {
        Self(u32::MAX)
    }
}

/// One that a node answers to.
#[derive(Clone, Debug, Default)]
pub struct FieldName {
    /// Names that differ only in case have the same.
    pub number: u32,
    /// False if only some spellings of it give the node.
    pub is_sure: bool,
    pub spelling: Box<[u8]>,
}

impl FieldName {
    /// Whether it stands for all the longer names that start so.
    pub fn is_cut(&self) -> bool {
        self.spelling.len() > NAME_BYTES_MAX
    }
}

impl Default for FieldNames {
    fn default() -> Self {
        let message = FieldName { spelling: (*b"message").into(), ..FieldName::default() };
        let paths = vec![Path::default(), Path { names: [message].into(), ..Path::default() }];
        let (path_numbers, name_numbers, path_of_node, sought) = Default::default();
        Self { paths, path_numbers, name_numbers, path_of_node, sought }
    }
}

impl FieldNames {
    /// Whether all the values at this path are given under its name.
    pub fn covers(path: &FieldPath) -> bool {
        let special = [FieldPath::IN_LINE, FieldPath::OF_SHIPPER, FieldPath::IN_USER_DATA];
        path.as_str().len() <= COVERED_NAME_BYTES_MAX && !special.iter().any(|it| path.as_str().contains(it))
    }

    /// Whether a new one should take its place, so that later records find room.
    pub fn is_crowded(&self) -> bool {
        self.paths.len() > PATHS_MAX / 2
    }

    /// Gives `visit` each node's index and key, a number for the exact keys that lead to it, and its names. Stops and gives
    /// None if there are too many different paths.
    pub fn each(
        &mut self,
        RecordNodes { view, .. }: RecordNodes<'_>,
        mut visit: impl FnMut(usize, &[u8], u32, &[FieldName]),
    ) -> Option<()> {
        let (nodes, wrappers) = (view.table.nodes.all(), &view.table.wrappers[..]);
        let top = match view.table.has_inner_record {
            true => Parent::new(TOP_OF_MESSAGE, true),
            false => Parent::new(TOP, false),
        };
        self.path_of_node.clear();
        let mut path = TOP;
        for (index, node) in nodes.iter().enumerate() {
            let parent = match (node.parent as usize).checked_sub(1) {
                None => top,
                Some(at) => Parent::new(*self.path_of_node.get(at)?, wrappers.iter().any(|it| it.node == at)),
            };
            let (key, next) = (view.key(node), self.paths[path as usize].next);
            let guess = &self.paths[next as usize];
            path = match guess.parent == parent && are_same(&guess.key, key) {
                true => next,
                false => self.follow(path, parent, key)?,
            };
            self.path_of_node.push(path);
            visit(index, key, path, &self.paths[path as usize].names);
        }
        Some(())
    }

    #[inline(never)]
    fn follow(&mut self, before: u32, parent: Parent, key: &[u8]) -> Option<u32> {
        // Longer keys that start alike have the same names.
        let key = &key[..key.len().min(NAME_BYTES_MAX + 1)];
        self.sought.clear();
        self.sought.extend_from_slice(&parent.0.to_le_bytes());
        self.sought.extend_from_slice(key);
        let path = match self.path_numbers.get(&self.sought[..]) {
            Some(&known) => known,
            None if self.paths.len() == PATHS_MAX => return None,
            None => {
                let (path, names) = (self.paths.len() as u32, self.names_below(parent, key));
                self.paths.push(Path { parent, key: key.into(), next: TOP, names });
                self.path_numbers.insert(self.sought[..].into(), path);
                path
            }
        };
        self.paths[before as usize].next = path;
        Some(path)
    }

    fn names_below(&mut self, Parent(parent): Parent, key: &[u8]) -> Box<[FieldName]> {
        let (path, is_wrapper) = (parent >> 1, parent & 1 == 1);
        let above = self.paths[path as usize].names.iter();
        let longer = above.map(|name| ([&name.spelling, &b"."[..], key].concat(), name.is_sure));
        let own = (is_wrapper || path == TOP).then(|| (key.to_vec(), true));
        let numbered = |(mut spelling, is_sure): (Vec<u8>, bool)| {
            if spelling.len() > NAME_BYTES_MAX {
                spelling.splice(NAME_BYTES_MAX.., "…".bytes());
            }
            let unused = self.name_numbers.len() as u32;
            let number = *self.name_numbers.entry(spelling.to_ascii_lowercase().into()).or_insert(unused);
            FieldName { number, is_sure, spelling: spelling.into() }
        };
        longer.chain(own).map(numbered).collect()
    }
}
