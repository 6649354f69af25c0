//! Writing a table: the one way in which every format adds fields, and takes them back if the line is not its own.

use fearless_simd::dispatch;
use fearless_simd::prelude::*;

use super::Table;
use super::nodes::{KeyHome, Kind, NO_CHARACTER, Node, signature, signature_of};
use super::view::View;
use crate::limits;
use crate::text::Span;
use crate::text::vector::{CHUNK, Chunk};
use crate::time::Written;

/// What a format fills in. The slices it is given must be parts of the line being parsed.
pub(crate) struct Fields<'a> {
    pub table: &'a mut Table,
    pub raw: &'a [u8],
    line: &'a [u8],
    /// Where `line` starts in the record's text.
    line_start: usize,
    /// False only if the line has no backslash, bar or control character, which several formats look for.
    pub may_have_rare_bytes: bool,
    /// The source's settings say that every line is of the format that is being tried.
    pub is_format_chosen: bool,
    /// What follows may yet be a client's text, so it replaces no time that is set.
    pub keeps_time: bool,
}

impl<'a> Fields<'a> {
    pub fn new(table: &'a mut Table, raw: &'a [u8], line: &'a [u8], line_start: usize) -> Self {
        Self {
            table,
            raw,
            line,
            line_start,
            may_have_rare_bytes: true,
            is_format_chosen: false,
            keeps_time: false,
        }
    }

    /// For a part of the line that is a line of its own.
    pub fn within<'b>(&'b mut self, part: &'b [u8]) -> Fields<'b> {
        let start = self.span(part).start as usize;
        Fields::new(self.table, self.raw, part, start)
    }

    #[inline]
    pub fn look_for_rare_bytes(&mut self) -> bool {
        // By reference, since copying what has just been written in halves would stall.
        let line = &self.line;
        self.may_have_rare_bytes = dispatch!(self.table.level, simd => has_rare_bytes(simd, line));
        self.may_have_rare_bytes
    }

    #[inline]
    pub fn span(&self, part: &[u8]) -> Span {
        let offset = part.as_ptr().addr().wrapping_sub(self.line.as_ptr().addr());
        debug_assert!(offset + part.len() <= self.line.len(), "not a part of the line");
        Span::new(self.line_start + offset, self.line_start + offset + part.len())
    }

    /// What has been added so far, unless it is named by a header.
    pub fn view(&self) -> View<'_> {
        self.table.view(self.raw, &[])
    }

    /// The value of the first field of this name among the nodes from `first` on.
    #[inline(always)]
    pub fn added_since(&self, first: usize, name: &str) -> Option<Span> {
        let mut added = self.table.nodes.all()[first..].iter();
        added.find(|node| self.view().key(node) == name.as_bytes()).map(|node| node.value)
    }

    /// False inside a line that the record carries.
    pub fn is_whole_record(&self) -> bool {
        self.line_start == 0
    }

    #[inline(always)]
    pub fn add(&mut self, name: impl AsRef<[u8]>, value: &[u8]) {
        self.add_span(name.as_ref(), self.span(value));
    }

    /// Quicker than `add`, for a key that is a part of the line too.
    #[inline(always)]
    pub fn add_pair(&mut self, key: &[u8], value: &[u8]) {
        self.add_node(key, self.span(key), KeyHome::Line, self.span(value));
    }

    /// Quicker than `add`, since the name is not copied. `name` is the header's at this position.
    #[inline(always)]
    pub fn add_column(&mut self, position: usize, name: &str, value: &[u8]) {
        self.add_node(name.as_bytes(), Span::new(position, 0), KeyHome::Header, self.span(value));
    }

    /// Adds a value that differs from what is written. `formats::may_decode` must foresee every call.
    pub fn add_decoded(&mut self, name: impl AsRef<[u8]>, decode: impl FnOnce(&mut Vec<u8>)) {
        let start = self.begin_decoded();
        decode(&mut self.table.text);
        self.add_span(name.as_ref(), Span::new(start, self.table.text.len()));
    }

    /// The nodes from `first` on name several that may each be the client.
    pub fn doubt_clients(&mut self, first: usize) {
        let nodes = first..self.table.nodes.count();
        self.table.doubtful.push(nodes.clone());
        self.table.rival_clients = Some(nodes);
    }

    /// For the value that is added next.
    pub fn keep_written(&mut self, value: &[u8]) {
        let written = (self.table.nodes.count(), self.span(value));
        self.table.written_values.push(written);
    }

    /// Makes room for decoded bytes at the end of the text, and says where they will start.
    pub fn begin_decoded(&mut self) -> usize {
        if self.table.text.is_empty() {
            self.table.text.extend_from_slice(self.raw);
        }
        self.table.text.push(b'\n');
        self.table.text.len()
    }

    #[inline(always)]
    pub fn add_span(&mut self, name: &[u8], value: Span) {
        let names = &mut self.table.names;
        let key = Span::new(names.len(), names.len() + name.len());
        names.extend_from_slice(name);
        self.add_node(name, key, KeyHome::Names, value);
    }

    #[inline(always)]
    fn add_node(&mut self, name: &[u8], key: Span, key_home: KeyHome, value: Span) {
        let node = Node { key, value, parent: 0, kind: Kind::String, key_home };
        self.table.nodes.push(node, signature_of(name));
    }

    #[inline]
    pub fn set_time(&mut self, time: Option<Written>) {
        if time.is_some() && !(self.keeps_time && self.table.time.is_some()) {
            self.table.time = time;
        }
    }

    /// Runs `parse`, and undoes its work if it declines. It sets the time only if none is set yet.
    #[inline]
    pub fn attempt<T>(&mut self, parse: impl FnOnce(&mut Self) -> Option<T>) -> Option<T> {
        let (nodes, text, had_time) =
            (self.table.nodes.count(), self.table.text.len(), self.table.time.is_some());
        let outcome = parse(self);
        if outcome.is_none() {
            self.keeps_time = false;
            if !had_time {
                self.table.time = None;
            }
            // At the limit, a node may have been noted and not added.
            if self.table.nodes.count() != nodes || self.table.text.len() != text || nodes == limits::FIELDS {
                self.take_back(nodes, text);
            }
        }
        outcome
    }

    /// Keeps so many nodes and bytes of text.
    #[inline(never)]
    fn take_back(&mut self, nodes: usize, text: usize) {
        let table = &mut *self.table;
        table.nodes.set_count(nodes);
        table.text.truncate(text);
        while table.written_values.pop_if(|(node, _)| *node >= nodes).is_some() {}
        while table.rival_numbers.pop_if(|(node, _)| *node >= nodes).is_some() {}
        while table.doubtful.pop_if(|doubtful| doubtful.start >= nodes).is_some() {}
        table.rival_clients.take_if(|clients| clients.start >= nodes);
        table.web_line.take_if(|line| line.nodes.start >= nodes);
    }
}

#[inline(always)]
fn has_rare_bytes<S: Simd>(simd: S, line: &[u8]) -> bool {
    let mut found = 0;
    for position in (0..line.len()).step_by(CHUNK) {
        let chunk = Chunk::at(simd, line, position);
        // A backslash differs from a bar in one bit.
        found |= chunk.bits((chunk.bytes | 0x20).simd_eq(b'|') | chunk.bytes.simd_lt(b' '));
    }
    found != 0
}

/// Puts the nodes from `first` on, which were parsed as a document of their own, under their owner.
pub(crate) fn adopt(raw: &[u8], table: &mut Table, first: usize, owner: Option<usize>, is_list: bool) {
    let owner = owner.map_or(0, |index| index as u32 + 1);
    for index in first..table.nodes.count() {
        let nodes = table.nodes.room().nodes;
        let parent = nodes[index].parent;
        if is_list && parent == 0 {
            (nodes[index].key, nodes[index].key_home) = (Span::default(), KeyHome::Names);
        }
        // An element of the list has no name, so its fields stand right under the owner.
        let is_element =
            |index: usize| is_list && nodes[index].parent == owner && nodes[index].key == Span::default();
        let parent = if parent == 0 || is_element(parent as usize - 1) { owner } else { parent };
        move_under(raw, table, index, parent);
    }
}

/// `parent` is as a node has it.
pub(crate) fn move_under(raw: &[u8], table: &mut Table, index: usize, parent: u32) {
    let node = Node { parent, ..table.nodes.all()[index] };
    let key = table.view(raw, &[]).key(&node);
    let above = (parent as usize).checked_sub(1).map(|parent| table.nodes.signatures()[parent]);
    let prefix_length = above.map_or(0, |signature| usize::from(signature >> 8) + 1);
    let signature = signature(prefix_length + key.len(), key.last().copied().unwrap_or(NO_CHARACTER));
    table.nodes.room().write(index, node, signature);
}
