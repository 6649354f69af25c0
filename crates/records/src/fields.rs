//! A parsed record: a flat list of nodes that point into its text, whatever its format.

use wide::u16x16;

use crate::limits;
use crate::time::Written;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// Also every value of a format other than JSON.
    String,
    Number,
    Bool,
    Null,
    /// An object or an empty array. Its bytes are undecoded JSON, and are not promised to be in `text()`.
    Object,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Value<'a> {
    /// Decoded. Numbers, `true`, `false` and `null` are as written.
    pub bytes: &'a [u8],
    pub kind: Kind,
}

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

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Span {
    pub start: u32,
    pub end: u32,
}

impl Span {
    #[inline]
    pub fn new(start: usize, end: usize) -> Self {
        Self { start: start as u32, end: end as u32 }
    }

    #[inline]
    pub fn of(self, bytes: &[u8]) -> &[u8] {
        &bytes[self.start as usize..self.end as usize]
    }
}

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
pub(crate) enum KeyHome {
    Text,
    /// `Table::names`, because the record does not spell it.
    Names,
    /// The header's columns. The start of the span is the position.
    Header,
}

/// Sums a path up by its length and last character. Both are at hand while parsing, so it costs next to
/// nothing, and `{"a.b":1}` gets the same one as `{"a":{"b":1}}`.
#[inline]
pub(crate) fn signature(path_length: usize, last: u8) -> u16 {
    (path_length as u16) << 8 | u16::from(last | 0x20)
}

#[inline]
pub(crate) fn signature_of(path: &[u8]) -> u16 {
    signature(path.len(), path.last().copied().unwrap_or(NO_CHARACTER))
}

/// Stands for the last character of an empty key, which follows a dot unless it is at the top.
pub(crate) const NO_CHARACTER: u8 = b'.';

#[inline]
fn slot(signature: u16) -> usize {
    usize::from(signature.wrapping_mul(40_503) >> 8)
}

const LANES: usize = 16;

pub(crate) struct Table {
    pub nodes: Vec<Node>,
    /// One for each node. Once sealed, padded to a multiple of `LANES`.
    signatures: Vec<u16>,
    /// Answers most lookups of absent fields at once.
    slots_in_use: [bool; 256],
    /// Empty while the record's text is its raw bytes.
    pub text: Vec<u8>,
    names: Vec<u8>,
    pub format: &'static str,
    /// How many of the nodes come from the record being JSON, and not from JSON inside it.
    pub json_nodes: Option<usize>,
    /// The message of a CloudWatch event gave fields of its own.
    pub has_inner_record: bool,
    /// The line without its colour codes, if it has any.
    pub plain_line: Option<Span>,
    /// The time at the place that the format gives it.
    pub time: Option<Written>,
}

impl Default for Table {
    fn default() -> Self {
        Self {
            nodes: Vec::new(),
            signatures: Vec::new(),
            slots_in_use: [false; 256],
            text: Vec::new(),
            names: Vec::new(),
            format: "",
            json_nodes: None,
            has_inner_record: false,
            plain_line: None,
            time: None,
        }
    }
}

impl Table {
    pub fn clear(&mut self) {
        self.roll_back(0, 0);
        self.slots_in_use = [false; 256];
        self.names.clear();
        self.json_nodes = None;
        self.has_inner_record = false;
        self.plain_line = None;
    }

    /// Forgets what a format added before it found that the line was not its own.
    #[inline]
    pub fn roll_back(&mut self, nodes: usize, text: usize) {
        self.nodes.truncate(nodes);
        self.signatures.truncate(nodes);
        self.text.truncate(text);
        self.time = None;
    }

    #[inline]
    pub fn push(&mut self, node: Node, signature: u16) {
        self.nodes.push(node);
        self.signatures.push(signature);
        self.slots_in_use[slot(signature)] = true;
    }

    #[inline]
    pub fn signatures(&self) -> &[u16] {
        &self.signatures[..self.nodes.len()]
    }

    /// Zero is no path's signature.
    pub fn seal(&mut self) {
        self.signatures.extend_from_slice(&[0; LANES]);
    }

    #[inline]
    pub fn view<'a>(&'a self, raw: &'a [u8], columns: &'a [String]) -> View<'a> {
        View { table: self, raw, columns, text: if self.text.is_empty() { raw } else { &self.text } }
    }

    #[inline]
    fn next_with(&self, signature: u16, mut from: usize) -> Option<usize> {
        while from < self.nodes.len() {
            let lanes = u16x16::from_array(*self.signatures[from..].first_chunk::<LANES>()?);
            let hits = lanes.simd_eq(u16x16::splat(signature)).to_bitmask();
            if hits != 0 {
                return Some(from + hits.trailing_zeros() as usize);
            }
            from += LANES;
        }
        None
    }
}

/// What a format fills in. The slices it is given must be parts of the line being parsed.
pub(crate) struct Fields<'a> {
    pub table: &'a mut Table,
    raw: &'a [u8],
    line: &'a [u8],
    /// Where `line` starts in the record's text.
    line_start: usize,
}

impl<'a> Fields<'a> {
    pub fn new(table: &'a mut Table, raw: &'a [u8], line: &'a [u8], line_start: usize) -> Self {
        Self { table, raw, line, line_start }
    }

    #[inline]
    pub fn span(&self, part: &[u8]) -> Span {
        let offset = part.as_ptr().addr().wrapping_sub(self.line.as_ptr().addr());
        debug_assert!(offset + part.len() <= self.line.len(), "not a part of the line");
        Span::new(self.line_start + offset, self.line_start + offset + part.len())
    }

    /// False inside the message of a CloudWatch event.
    pub fn is_whole_record(&self) -> bool {
        self.line_start == 0
    }

    #[inline]
    pub fn add(&mut self, name: impl AsRef<[u8]>, value: &[u8]) {
        self.add_span(name.as_ref(), self.span(value));
    }

    /// Quicker than `add`, since the name is not copied. `name` is the header's at this position.
    #[inline(always)]
    pub fn add_column(&mut self, position: usize, name: &str, value: &[u8]) {
        if self.table.nodes.len() < limits::FIELDS {
            self.add_node(name.as_bytes(), Span::new(position, position), KeyHome::Header, self.span(value));
        }
    }

    /// Adds a value that differs from what is written. `formats::may_decode` must foresee every call.
    pub fn add_decoded(&mut self, name: impl AsRef<[u8]>, decode: impl FnOnce(&mut Vec<u8>)) {
        let start = self.begin_decoded();
        decode(&mut self.table.text);
        self.add_span(name.as_ref(), Span::new(start, self.table.text.len()));
    }

    /// Makes room for decoded bytes at the end of the text, and says where they will start.
    pub fn begin_decoded(&mut self) -> usize {
        if self.table.text.is_empty() {
            self.table.text.extend_from_slice(self.raw);
        }
        self.table.text.push(b'\n');
        self.table.text.len()
    }

    #[inline]
    fn add_span(&mut self, name: &[u8], value: Span) {
        if self.table.nodes.len() >= limits::FIELDS {
            return;
        }
        let names = &mut self.table.names;
        let key = Span::new(names.len(), names.len() + name.len());
        names.extend_from_slice(name);
        self.add_node(name, key, KeyHome::Names, value);
    }

    #[inline(always)]
    fn add_node(&mut self, name: &[u8], key: Span, key_home: KeyHome, value: Span) {
        let node = Node { key, value, parent: 0, kind: Kind::String, key_home };
        self.table.push(node, signature_of(name));
    }

    #[inline]
    pub fn set_time(&mut self, time: Option<Written>) {
        self.table.time = time.or(self.table.time);
    }

    /// Runs `parse`, and undoes its work if it declines.
    #[inline]
    pub fn attempt(&mut self, parse: impl FnOnce(&mut Self) -> Option<()>) -> Option<()> {
        let (nodes, text, time) = (self.table.nodes.len(), self.table.text.len(), self.table.time);
        let outcome = parse(self);
        if outcome.is_none() {
            self.table.roll_back(nodes, text);
            self.table.time = time;
        }
        outcome
    }
}

/// A table together with the bytes it points into.
#[derive(Clone, Copy)]
pub(crate) struct View<'a> {
    pub table: &'a Table,
    raw: &'a [u8],
    columns: &'a [String],
    pub text: &'a [u8],
}

impl<'a> View<'a> {
    #[inline]
    pub fn key(self, node: &Node) -> &'a [u8] {
        match node.key_home {
            KeyHome::Text => node.key.of(self.text),
            KeyHome::Names => node.key.of(&self.table.names),
            KeyHome::Header => self.columns[node.key.start as usize].as_bytes(),
        }
    }

    #[inline]
    pub fn value(self, index: usize) -> Value<'a> {
        let node = &self.table.nodes[index];
        let in_raw = node.kind == Kind::Object && self.table.json_nodes.is_some_and(|count| index < count);
        Value { bytes: node.value.of(if in_raw { self.raw } else { self.text }), kind: node.kind }
    }

    #[inline]
    pub fn fields(self) -> impl Iterator<Item = Field<'a>> {
        self.table.nodes.iter().filter(|node| node.kind != Kind::Object).map(move |node| Field {
            value: Value { bytes: node.value.of(self.text), kind: node.kind },
            view: self,
            node,
        })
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
        let after = &self.table.nodes[index + 1..];
        &after[..after.iter().take_while(|node| node.parent as usize > index).count()]
    }

    fn parent(self, node: &Node) -> Option<&'a Node> {
        self.table.nodes.get((node.parent as usize).wrapping_sub(1))
    }

    fn write_path(self, node: &Node, out: &mut Vec<u8>) {
        if let Some(parent) = self.parent(node) {
            self.write_path(parent, out);
            out.push(b'.');
        }
        out.extend_from_slice(self.key(node));
    }

    #[inline]
    fn is_at(self, index: usize, mut path: &[u8], exact: bool) -> bool {
        let mut node = &self.table.nodes[index];
        loop {
            let key = self.key(node);
            let Some((before, last)) = path.split_at_checked(path.len().wrapping_sub(key.len())) else {
                return false;
            };
            if !(if exact { last == key } else { last.eq_ignore_ascii_case(key) }) {
                return false;
            }
            match (self.parent(node), before) {
                (Some(parent), [rest @ .., b'.']) => (node, path) = (parent, rest),
                (None, []) => return true,
                _ => return false,
            }
        }
    }

    /// Works before the table is sealed, unlike `find`.
    pub fn has(self, path: &[u8]) -> bool {
        let signature = signature_of(path);
        let mut signatures = self.table.signatures().iter().enumerate();
        signatures.any(|(index, &other)| other == signature && self.is_at(index, path, false))
    }

    /// The indexes of the nodes at a path.
    #[inline]
    pub fn find<'p>(self, path: &'p [u8]) -> Matches<'a, 'p> {
        let signature = signature_of(path);
        let mut matches = Matches { view: self, path, signature, exact: true, found: None, from: usize::MAX };
        if self.table.slots_in_use[slot(signature)] {
            matches.find_first();
        }
        matches
    }
}

pub(crate) struct Matches<'a, 'p> {
    view: View<'a>,
    path: &'p [u8],
    signature: u16,
    exact: bool,
    found: Option<usize>,
    from: usize,
}

impl Matches<'_, '_> {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.found.is_none()
    }

    /// Also settles whether case matters in this record.
    fn find_first(&mut self) {
        let mut from = 0;
        while let Some(index) = self.view.table.next_with(self.signature, from) {
            from = index + 1;
            if self.view.is_at(index, self.path, true) {
                (self.found, self.from, self.exact) = (Some(index), from, true);
                return;
            }
            if self.found.is_none() && self.view.is_at(index, self.path, false) {
                (self.found, self.from, self.exact) = (Some(index), from, false);
            }
        }
    }
}

impl Iterator for Matches<'_, '_> {
    type Item = usize;

    #[inline]
    fn next(&mut self) -> Option<usize> {
        if let Some(index) = self.found.take() {
            return Some(index);
        }
        loop {
            let index = self.view.table.next_with(self.signature, self.from)?;
            self.from = index + 1;
            if self.view.is_at(index, self.path, self.exact) {
                return Some(index);
            }
        }
    }
}
