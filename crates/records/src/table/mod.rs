//! A parsed record: a flat list of nodes that point into its text, whatever its format.

mod fields;
pub(crate) mod nodes;
pub(crate) mod path;
pub(crate) mod view;

use std::ops::Range;
use std::sync::Arc;

use fearless_simd::Level;

use self::nodes::{Kind, Nodes};
use self::view::View;
use crate::edition::Edition;
use crate::encodings;
use crate::shape::wrapping::Declared;
use crate::shape::{LineHabits, LogFormat};
use crate::text::Span;
use crate::text::json_strings::Strings;
use crate::time::Written;

pub(crate) use self::fields::{Fields, adopt, move_under};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Value<'a> {
    /// Decoded. Numbers, `true`, `false` and `null` are as written.
    pub bytes: &'a [u8],
    pub kind: Kind,
}

/// A web server's line in a record. Parts of it are a client's text, which must not speak for the server.
pub(crate) struct WebLine {
    /// Those that its format gave.
    pub nodes: Range<usize>,
    pub is_request: bool,
    /// From here on in the text, the line only repeats what a client sent. None if it names no client.
    pub clients_text_at: Option<u32>,
    /// The node of a record of JSON that holds the line.
    pub wrapper: Option<usize>,
}

impl WebLine {
    /// Whether a pair, or a member of JSON, that starts at `at` in the text may stand beside the line's own fields.
    pub fn admits(&self, view: View<'_>, key: &[u8], at: u32) -> bool {
        let parent = self.wrapper.map_or(0, |index| index as u32 + 1);
        // Columns that are named by position follow these, and may be any number.
        const NAMED_FIELDS_MAX: usize = 64;
        let mut own = view.table.nodes.all()[self.nodes.clone()].iter().take(NAMED_FIELDS_MAX);
        self.clients_text_at.is_none_or(|end| {
            at < end && !own.any(|node| node.parent == parent && view.key(node).eq_ignore_ascii_case(key))
        })
    }
}

/// A node whose fields also answer to names at the top, where the record lacks them.
#[derive(Clone, Copy)]
pub(crate) struct Wrapper {
    pub node: usize,
    /// The length of the first JSON in it, if there is one.
    pub json_bytes: Option<usize>,
    /// The source's settings name it.
    pub is_declared: bool,
}

/// A line of text in a wrapper, which gave fields.
pub(crate) struct WrappedLine {
    pub wrapper: Wrapper,
    /// How many wrappers lie around its own.
    pub depth: usize,
    pub nodes: Range<usize>,
    /// Those of the nodes that its format gave, and that no client's text in its prose can have.
    pub sure: Range<usize>,
    pub time: Option<Written>,
}

/// Where the text that is being read stands.
#[derive(Clone, Copy, Default)]
pub(crate) struct Nesting {
    pub depth: u8,
    /// Its header has been read already, so words before a format are prose, which only quotes that format.
    pub is_message: bool,
    /// Its JSON is left to decoding, which reads that of every value of the wrapper's record.
    pub is_wrapped: bool,
}

/// A decoded text, and whose it is.
#[derive(Clone, Copy)]
pub(crate) struct Reading {
    /// [`Self::LINE`] for the line. A table's readings are in order of this.
    pub node: u32,
    pub is_of_key: bool,
    pub text: Span,
}

impl Reading {
    pub const LINE: u32 = u32::MAX;
}

pub(crate) struct Table {
    pub nodes: Nodes,
    /// Empty while the record's text is its raw bytes.
    pub text: Vec<u8>,
    pub names: Vec<u8>,
    pub format: &'static str,
    /// Those of the texts that the record carries.
    pub inner_formats: Vec<&'static str>,
    pub edition: Edition,
    pub declared: Declared,
    /// Where the record's format puts another program's line, if that is no usual wrapper.
    pub line_key: Option<&'static str>,
    pub nesting: Nesting,
    pub habits: LineHabits,
    pub log_format: Option<Arc<LogFormat>>,
    /// How many of the nodes come from the record being JSON, and not from JSON inside it.
    pub json_nodes: Option<usize>,
    /// How many of the nodes the format gave. Those of JSON that decoding found follow them.
    pub own_nodes: usize,
    /// Where in the text the JSON starts that the format took for fields of the line.
    pub inner_json_at: Option<u32>,
    /// The line is text, but only a header and JSON.
    pub is_json_after_header: bool,
    /// Outermost first. Each lies right inside the one before.
    pub wrappers: Vec<Wrapper>,
    pub lines: Vec<WrappedLine>,
    /// While nested text is read: the first node that is a pair in prose.
    pub loose_from: Option<usize>,
    /// Nodes that may be a client's text as well as the server's. They can meet a rule, but not excuse a line from one.
    pub doubtful: Vec<Range<usize>>,
    /// Those of them that give several accounts of who the client is.
    pub rival_clients: Option<Range<usize>>,
    pub web_line: Option<WebLine>,
    pub wants_readings: bool,
    pub readings: Vec<Reading>,
    /// The nodes whose values the format unescaped or joined, rising, and what those would otherwise be.
    pub written_values: Vec<(usize, Span)>,
    /// Those of them that are numbers, which a cell may mean as well as what it is taken for.
    pub rival_numbers: Vec<(usize, Span)>,
    /// Decoding met a limit with more left to do.
    pub is_past_limits: bool,
    /// The message of a CloudWatch event gave fields of its own.
    pub has_inner_record: bool,
    /// The line without its colour codes, if it has any.
    pub plain_line: Option<Span>,
    /// The time at the place that the format gives it.
    pub time: Option<Written>,
    /// Only kept to be reused.
    pub strings: Strings,
    pub delimiters: Vec<u32>,
    pub decoding: encodings::Buffers,
    pub level: Level,
}

impl Default for Table {
    fn default() -> Self {
        Self {
            nodes: Nodes::default(),
            text: Vec::new(),
            names: Vec::new(),
            format: "",
            inner_formats: Vec::new(),
            edition: Edition::default(),
            declared: Declared::default(),
            line_key: None,
            nesting: Nesting::default(),
            habits: LineHabits::default(),
            log_format: None,
            json_nodes: None,
            own_nodes: 0,
            inner_json_at: None,
            is_json_after_header: false,
            wrappers: Vec::new(),
            lines: Vec::new(),
            loose_from: None,
            doubtful: Vec::new(),
            rival_clients: None,
            web_line: None,
            wants_readings: true,
            readings: Vec::new(),
            decoding: Default::default(),
            written_values: Vec::new(),
            rival_numbers: Vec::new(),
            is_past_limits: false,
            has_inner_record: false,
            plain_line: None,
            time: None,
            strings: Strings::default(),
            delimiters: Vec::new(),
            level: Level::new(),
        }
    }
}

impl Table {
    pub fn clear(&mut self) {
        self.text.clear();
        self.time = None;
        self.nodes.clear();
        self.names.clear();
        self.json_nodes = None;
        self.line_key = None;
        self.inner_json_at = None;
        self.is_json_after_header = false;
        self.wrappers.clear();
        self.inner_formats.clear();
        self.lines.clear();
        self.loose_from = None;
        self.doubtful.clear();
        self.rival_clients = None;
        self.web_line = None;
        self.readings.clear();
        self.written_values.clear();
        self.rival_numbers.clear();
        self.is_past_limits = false;
        self.has_inner_record = false;
        self.plain_line = None;
    }

    /// What a further wrapper's node must have as its parent.
    pub fn innermost_root(&self) -> u32 {
        self.wrappers.last().map_or(0, |wrapper| wrapper.node as u32 + 1)
    }

    #[inline]
    pub fn view<'a>(&'a self, raw: &'a [u8], columns: &'a [String]) -> View<'a> {
        let text = if self.text.is_empty() { raw } else { &self.text };
        View { table: self, raw, columns, text, root: 0, root_signature: 0 }
    }
}
