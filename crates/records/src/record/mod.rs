//! A record that parses itself the first time it is asked something.

pub(crate) mod block;
pub(crate) mod field_names;
pub(crate) mod field_set;
mod lookup;
pub(crate) mod nodes;
pub(crate) mod ports;
mod runs;
pub(crate) mod schemas;
pub(crate) mod spaced_bytes;
mod variants;

use std::cell::{Cell, OnceCell, RefCell};
use std::sync::LazyLock;

use spoor_model::FIRST_ASIDE;

use self::lookup::{Wrapped, find, find_shadowed};
use self::nodes::RecordNodes;
use self::schemas::{SchemaId, Schemas, unique_number};
use crate::edition::Change;
use crate::formats::{self, Context, Envelope};
use crate::shape::wrapping::{rewrapped, with_and_without_names};
use crate::table::view::{Matches, View};
use crate::table::{Reading, Table};
use crate::text::Span;
use crate::{Block, Field, FieldPath, Kind, RawRecord, Value, decode, encodings, time};

/// Holds the buffers that parsing reuses. Keep one per thread.
#[derive(Default)]
pub struct Parser {
    parsed: OnceCell<Box<Table>>,
    /// It takes a scan of the line, and a matcher may ask for the text once for each thing that it finds there.
    is_all_in_raw: OnceCell<bool>,
    spare: Cell<Option<Box<Table>>>,
    inner_line: Cell<Vec<u8>>,
    schemas: RefCell<Schemas>,
    schema: OnceCell<Option<SchemaId>>,
    pub(crate) time: OnceCell<time::found::Dating>,
    /// One for each record of a [run](runs).
    of_run: Vec<Parser>,
}

impl Parser {
    /// Does no work until the record is asked something.
    #[inline]
    pub fn parse<'a>(&'a mut self, block: &'a Block<'_>, raw: RawRecord<'a>) -> Record<'a> {
        let envelope = block.context.envelopes.of(raw.number.wrapping_sub(block.first_record) as usize);
        Record { block: Some(block), ..self.begin(block.context, raw.number, raw.bytes, envelope) }
    }

    /// Parses one line that is in no file, with default settings. For tests and stored alerts.
    pub fn parse_line<'a>(&'a mut self, line: &'a [u8]) -> Record<'a> {
        static LOOSE: LazyLock<Context> = LazyLock::new(Context::default);
        self.begin(&LOOSE, 1, line, None)
    }

    #[inline]
    pub(crate) fn begin<'a>(
        &'a mut self,
        context: &'a Context,
        number: u64,
        raw: &'a [u8],
        envelope: Option<&'a Envelope>,
    ) -> Record<'a> {
        if let Some(table) = self.parsed.take() {
            self.spare.set(Some(table));
        }
        self.is_all_in_raw.take();
        self.time.take();
        self.schema.take();
        Record {
            parser: self,
            context,
            block: None,
            number,
            raw,
            envelope,
            fields_are_absent: false,
            is_as_written: false,
            wrapped: Wrapped::Always,
            level: None,
            wants_readings: true,
            original: None,
        }
    }
}

/// Where the message starts, if this is a syslog line that names its program.
fn syslog_message_at(line: &str) -> Option<usize> {
    let mut parser = Parser::default();
    let record = parser.parse_line(line.as_bytes());
    let length = |name| Some(record.get(&FieldPath::new(name)).next()?.bytes.len());
    length("program").filter(|_| record.format() == "syslog")?;
    line.len().checked_sub(length("message").unwrap_or(0))
}

#[derive(Clone)]
pub struct Record<'a> {
    pub(crate) parser: &'a Parser,
    pub(crate) context: &'a Context,
    /// The records around it, if it is in a file.
    pub(crate) block: Option<&'a Block<'a>>,
    number: u64,
    raw: &'a [u8],
    pub(crate) envelope: Option<&'a Envelope>,
    fields_are_absent: bool,
    is_as_written: bool,
    wrapped: Wrapped,
    /// If set, a name that several levels have means only that of the line inside this many wrappers.
    level: Option<u8>,
    wants_readings: bool,
    /// Of the record that this is a [variant](variants) of. Only fields are left out of one, and its text is all there.
    original: Option<&'a Parser>,
}

impl<'a> Record<'a> {
    #[inline]
    pub fn raw(&self) -> &'a [u8] {
        self.raw
    }

    #[inline]
    pub fn number(&self) -> u64 {
        self.number
    }

    /// It is text between a file's records, such as a title or a header. See [`FIRST_ASIDE`].
    #[inline]
    pub fn is_aside(&self) -> bool {
        self.number >= FIRST_ASIDE
    }

    /// False in a block that an earlier release indexed, and that has not been indexed again.
    #[inline]
    pub fn is_read_as_today(&self) -> bool {
        self.context.edition.has(Change::AddressesBeforeShortPorts)
    }

    /// Whether its block's index has the `2001:db8::1` of `dc1:2001:db8::1`.
    #[inline]
    pub fn has_addresses_after_names(&self) -> bool {
        self.context.edition.has(Change::AddressesAfterNames)
    }

    /// One of `json`, `csv`, `zeek`, `w3c`, `cloudfront`, `vpc-flow`, `alb`, `nlb`, `elb`, `s3-access`, `route53`,
    /// `web-access`, `web-error`, `syslog`, `cef`, `leef`, `windows-xml`, `panos`, `auditd`, `key-value` and `text`.
    ///
    /// A CloudWatch event is `json` unless its message has a format of its own.
    #[inline]
    pub fn format(&self) -> &'static str {
        self.view().table.format
    }

    /// Its own format, and then those of the texts that it carries, such as `auditd` in syslog or in a shipper's JSON.
    #[inline]
    pub fn formats(&self) -> impl Iterator<Item = &'static str> + use<'a> {
        let table = self.view().table;
        [table.format].into_iter().chain(table.inner_formats.iter().copied())
    }

    /// It is only text, although it looks like a document or a row, or its source names a format.
    #[inline]
    pub fn lacks_fields(&self) -> bool {
        self.format() == formats::TEXT && formats::should_have_fields(self.context, self.raw)
    }

    /// None if it is in no file.
    pub fn block(&self) -> Option<&'a Block<'a>> {
        self.block
    }

    /// The kind of log that the file's header names: Zeek's `#path`.
    pub fn log_type(&self) -> Option<&'a str> {
        self.context.layout.header()?.log_type.as_deref()
    }

    /// Every value at the path; arrays give their elements. A few nanoseconds when the field is absent.
    #[inline(always)]
    pub fn get<'p>(&self, path: &'p FieldPath) -> impl Iterator<Item = Value<'a>> + use<'a, 'p> {
        let matches = (!self.fields_are_absent).then(|| find(self.view(), path, self.wrapped, self.level));
        Values(matches)
    }

    /// For a caller that knows from the raw bytes that whatever it will [`Self::get`] is absent. Saves the parse.
    #[inline]
    pub fn assume_fields_absent(&mut self) {
        self.fields_are_absent = true;
    }

    /// What the values at the path say once decoded, a text for each layer. Most records have none.
    ///
    /// Where a wrapper and the record in it both have the path, [`Self::get`] gives the values of one. The other's are
    /// given here, so that they are found and meet rules, but excuse no line from one.
    #[inline]
    pub fn decoded<'p>(&self, path: &'p FieldPath) -> impl Iterator<Item = &'a [u8]> + use<'a, 'p> {
        let view = (!self.fields_are_absent && self.may_have_readings()).then(|| self.view());
        let nodes =
            view.map(|view| (view, find(view, path, Wrapped::Always, self.level), self.shadowed_nodes(path)));
        nodes.into_iter().flat_map(move |(view, found, shadowed)| {
            let readings_of = move |index| view.decoded_value(index);
            found.flat_map(readings_of).chain(shadowed.flat_map(move |index| {
                let value =
                    Some(view.value(index)).filter(|it| !matches!(it.kind, Kind::Null | Kind::Object));
                value.map(|it| it.bytes).into_iter().chain(readings_of(index))
            }))
        })
    }

    /// Where a wrapper and the record in it both have the path, the values that [`Self::get`] does not give.
    pub fn shadowed<'p>(&self, path: &'p FieldPath) -> impl Iterator<Item = Value<'a>> + use<'a, 'p> {
        let view = self.view();
        self.shadowed_nodes(path).map(move |index| view.value(index))
    }

    /// Their positions in [`Self::nodes`].
    #[inline]
    pub fn shadowed_nodes<'p>(&self, path: &'p FieldPath) -> impl Iterator<Item = usize> + use<'a, 'p> {
        let view = self.view();
        let may_shadow = !view.table.wrappers.is_empty()
            && view.table.edition.has(Change::NamesAtSeveralLevels)
            && !self.is_as_written
            && self.level.is_none();
        let answer = may_shadow.then(|| find(view, path, Wrapped::Always, None).next()).flatten();
        find_shadowed(view, path.as_str().as_bytes(), answer)
    }

    /// The values at the path, by level and then by client, for a caller that must take each reading apart.
    ///
    /// The first level is as [`Self::get`] has it. The shipper's and each wrapped line's follow, but repeat the first
    /// where the source's setting has chosen. Each has one list, or one for each value that may be the client's.
    pub fn rival_values(&self, path: &FieldPath) -> impl Iterator<Item = Vec<Vec<Value<'a>>>> {
        let view = self.view();
        let has_levels =
            !view.table.wrappers.is_empty() && view.table.edition.has(Change::NamesAtSeveralLevels);
        let levels = (0..=view.table.wrappers.len()).filter(move |_| has_levels);
        let is_open = move |level: &usize| view.declared_level() == 0 || *level > view.declared_level();
        [None].into_iter().chain(levels.map(move |level| Some(level).filter(is_open))).map(move |level| {
            // The record's own field, even where the line's has the better spelling.
            let own =
                (level == Some(0)).then(|| view.find(path.as_str().as_bytes())).filter(|it| !it.is_empty());
            by_client(
                view,
                own.unwrap_or_else(|| find(view, path, Wrapped::Always, level.map(|it| it as u8))),
            )
        })
    }

    /// What else a table's cell at the path may mean as a number.
    pub fn rival_numbers(&self, path: &FieldPath) -> impl Iterator<Item = &'a [u8]> {
        let view = self.view();
        let is_at_path = move |node| find(view, path, Wrapped::Always, None).any(|it| it == node);
        view.table.rival_numbers.iter().filter(move |it| is_at_path(it.0)).map(move |it| it.1.of(view.text))
    }

    /// False if [`Self::decoded`] gives nothing for any path.
    #[inline]
    pub fn may_have_readings(&self) -> bool {
        self.has_readings() || !self.is_as_written && !self.view().table.wrappers.is_empty()
    }

    /// Whether decoding changed any of its text.
    #[inline]
    pub fn has_readings(&self) -> bool {
        !self.readings().is_empty()
    }

    /// Whether decoding met one of its limits, so that some of what the record says may not be found.
    #[inline]
    pub fn is_past_limits(&self) -> bool {
        self.view().table.is_past_limits
    }

    /// Whether [`Self::holds_as_written`] may answer otherwise.
    #[inline]
    pub fn is_decoded(&self) -> bool {
        let table = self.view().table;
        self.has_readings()
            || !table.wrappers.is_empty()
            || !table.doubtful.is_empty()
            || self.may_have_variants()
    }

    /// Whether a condition holds with nothing decoded beyond what the record's format prescribes, or in one of the record's
    /// [`variants`].
    pub fn holds_as_written(&self, mut holds: impl FnMut(&Record<'_>) -> bool) -> bool {
        self.holds_undecoded(&mut holds)
            || self.holds_in_a_variant(|it| holds(it) || it.holds_undecoded(&mut holds))
    }

    /// A wrapped record's fields count, but cannot excuse a name before them that meets the condition by itself.
    /// A name that a shipper and its line share may be meant for either, so the condition is tried with each alone.
    fn holds_undecoded(&self, mut holds: impl FnMut(&Record<'_>) -> bool) -> bool {
        // The parse is shared, and must have the readings.
        let view = self.view();
        let as_written = |wrapped| Self { is_as_written: true, wrapped, ..self.clone() };
        if holds(&as_written(Wrapped::IfARecord)) {
            return true;
        }
        if view.table.wrappers.is_empty() {
            return false;
        }
        let holds_at = |level: usize| {
            let level = Some(level as u8);
            holds(&Self { level, ..as_written(Wrapped::Always) })
                || self.has_readings() && holds(&Self { level, ..self.clone() })
        };
        if view.table.edition.has(Change::NamesAtSeveralLevels)
            && (view.declared_level()..=view.table.wrappers.len()).any(holds_at)
        {
            return true;
        }
        if !holds(&as_written(Wrapped::Never)) {
            return false;
        }
        let Some((key, text)) = view.wrapper() else { return false };
        let Some(headers) = with_and_without_names(text, syslog_message_at) else { return false };
        let [with_names, without] = headers.map(|header| {
            rewrapped(self.raw, key, header)
                .map(|line| holds(&Parser::default().begin(self.context, self.number, &line, None)))
        });
        with_names != Some(false) && without != Some(true)
    }

    /// For a caller that will ask only for written values. Saves the decoding.
    #[inline]
    pub fn leave_undecoded(&mut self) {
        self.wants_readings = false;
    }

    #[inline]
    fn readings(&self) -> &'a [Reading] {
        if self.is_as_written { &[] } else { &self.view().table.readings }
    }

    /// Like `get`, but an object gives every key and scalar inside it, and their readings. For `field:word`.
    pub fn pieces_of<'p>(&self, path: &'p FieldPath) -> impl Iterator<Item = &'a [u8]> + use<'a, 'p> {
        let (view, is_as_written) = (self.view(), self.is_as_written);
        find(view, path, self.wrapped, self.level).chain(self.shadowed_nodes(path)).flat_map(move |index| {
            let (value, nodes) = (view.value(index), view.descendants(index));
            let readings =
                if is_as_written { &[] } else { view.readings_of(index + 1..index + 1 + nodes.len()) };
            let spans = View::spans(nodes).chain(readings.iter().map(|reading| reading.text));
            let inside = spans.map(move |span| span.of(view.text));
            (value.kind != Kind::Object).then_some(value.bytes).into_iter().chain(inside)
        })
    }

    /// None if it has very many nodes.
    #[inline]
    pub fn schema(&self) -> Option<SchemaId> {
        *self.parser.schema.get_or_init(|| self.find_schema(&mut self.parser.schemas.borrow_mut()))
    }

    fn find_schema(&self, schemas: &mut Schemas) -> Option<SchemaId> {
        if let Some(header) = self.context.layout.header() {
            schemas.enter_table(*self.block?.identity.get_or_init(unique_number), &header.columns);
        }
        schemas.id_of(self.nodes())
    }

    /// Its schema, if that alone decides [`Self::nodes_at`], and no value is [`Self::shadowed`].
    #[inline]
    pub fn plain_schema(&self) -> Option<SchemaId> {
        let is_plain =
            !self.fields_are_absent && !self.is_as_written && self.view().table.wrappers.is_empty();
        if is_plain { self.schema() } else { None }
    }

    /// The positions of the values of [`Self::get`] in [`Self::nodes`].
    pub fn nodes_at<'p>(&self, path: &'p FieldPath) -> impl Iterator<Item = usize> + Clone + use<'a, 'p> {
        find(self.view(), path, self.wrapped, self.level)
    }

    /// Every scalar, in order.
    #[inline]
    pub fn fields(&self) -> impl Iterator<Item = Field<'a>> + use<'a> {
        self.view().fields()
    }

    #[inline(always)]
    pub fn nodes(&self) -> RecordNodes<'a> {
        RecordNodes::new(self.view())
    }

    /// Each reading of each value that has any. Whatever is kept by field must take these too.
    #[inline]
    pub fn decoded_fields(&self) -> impl Iterator<Item = Field<'a>> + use<'a> {
        self.view().decoded_fields()
    }

    /// For JSON every key and scalar; otherwise the line, and any value that its format unescaped. Then the readings.
    #[inline]
    pub fn pieces(&self) -> impl Iterator<Item = &'a [u8]> + use<'a> {
        let view =
            self.original.map_or_else(|| self.view(), |parser| Record { parser, ..self.clone() }.view());
        let line = view.table.json_nodes.is_none().then_some(self.raw);
        let has_more = line.is_none() || !view.table.text.is_empty();
        let is_outside_line = move |span: &Span| line.is_none_or(|line| span.start as usize > line.len());
        let spans = View::spans(if has_more { view.table.nodes.all() } else { &[] }).filter(is_outside_line);
        let spans = spans.chain(self.readings().iter().map(|reading| reading.text));
        line.into_iter().chain(spans.map(move |span| span.of(view.text)))
    }

    /// One string that holds every piece, scalar and reading, each adjoined by no letter or digit.
    #[inline(always)]
    pub fn text(&self) -> &'a [u8] {
        if self.parser.parsed.get().is_none()
            && *self.parser.is_all_in_raw.get_or_init(|| self.is_all_in_raw())
        {
            return self.raw;
        }
        let view = self.view();
        if self.is_as_written
            && let Some(first) = view.table.readings.first()
        {
            return &view.text[..first.text.start as usize - 1];
        }
        view.text
    }

    /// Whether its text is sure to be its raw bytes, without a parse.
    #[inline(never)]
    fn is_all_in_raw(&self) -> bool {
        self.envelope.is_none()
            && self.context.shape.wrapper.is_none()
            && !formats::may_decode(self.context, self.raw)
            && !formats::may_spell_twice(self.context, self.raw)
            && !encodings::has_signs(self.raw, self.context.edition)
    }

    /// The line without its colour codes.
    pub(crate) fn plain_line(&self) -> &'a [u8] {
        let view = self.view();
        view.table.plain_line.map_or(self.raw, |line| line.of(view.text))
    }

    #[inline(always)]
    pub(crate) fn view(&self) -> View<'a> {
        self.parser
            .parsed
            .get_or_init(|| self.parse())
            .view(self.raw, self.context.layout.header().map_or(&[], |header| &header.columns))
    }

    fn parse(&self) -> Box<Table> {
        self.add_readings(self.parse_format())
    }

    #[inline]
    fn parse_format(&self) -> Box<Table> {
        let mut table = self.parser.spare.take().unwrap_or_default();
        table.clear();
        table.wants_readings = self.wants_readings;
        table.declared.set(self.context.shape.wrapper.as_deref());
        formats::parse(self.context, self.raw, self.envelope, &mut table, &self.parser.inner_line);
        table
    }

    #[inline]
    fn add_readings(&self, mut table: Box<Table>) -> Box<Table> {
        let columns = self.context.layout.header().map(|header| &header.columns[..]);
        decode::add_readings(self.raw, columns, &mut table, |table| {
            self.envelope.inspect(|envelope| envelope.add_to(self.raw, table));
        });
        table
    }
}

/// All the values together, unless each is one of several that may be the client's.
fn by_client<'a>(view: View<'a>, matches: Matches<'a, '_>) -> Vec<Vec<Value<'a>>> {
    let is_rival = |index| view.table.rival_clients.as_ref().is_some_and(|nodes| nodes.contains(&index));
    if !matches.clone().any(is_rival) {
        return vec![matches.map(|index| view.value(index)).collect()];
    }
    let with_others = |index| {
        let (value, others) =
            (view.value(index), view.table.written_values.iter().filter(move |it| it.0 == index));
        [value].into_iter().chain(others.map(move |it| Value { bytes: it.1.of(view.text), ..value }))
    };
    matches.flat_map(with_others).map(|value| vec![value]).collect()
}

struct Values<'a, 'p>(Option<Matches<'a, 'p>>);

impl<'a> Iterator for Values<'a, '_> {
    type Item = Value<'a>;

    #[inline(always)]
    fn next(&mut self) -> Option<Value<'a>> {
        let matches = self.0.as_mut()?;
        matches.first_value().inspect(|_| _ = matches.next())
    }
}
