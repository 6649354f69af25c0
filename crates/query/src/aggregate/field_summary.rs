//! The table of `fieldsummary`: a row for each field of the lines, with its commonest values if it has few.

use std::cmp::Reverse;

use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use spoor_records::{FieldNames, Kind, Record};

use super::cell::{Cell, Scalar};
use super::counted::ValueCount;
use super::memory::{SLACK, allocation};
use super::{Table, TooLarge};
use crate::LineContext;
use crate::pipeline::FIELD_SUMMARY_COLUMNS;

const VALUES_MAX: usize = 1024;
const VALUE_BYTES_MAX: usize = 512;
const TOP_VALUES: usize = 5;

/// One field in some lines that were counted when they were indexed.
pub struct CountedField<'a> {
    pub name: &'a [u8],
    /// Those that have a value.
    pub lines: u64,
    /// False if it only holds other fields, or is another name for one.
    pub is_listed: bool,
    /// None unless all were counted.
    pub values: Option<Vec<ValueCount<'a>>>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct FieldSummary {
    /// By the name in small letters.
    fields: HashMap<Box<[u8]>, Field>,
    bytes: usize,
    /// How many it has been given one by one.
    #[serde(skip)]
    records: u64,
    #[serde(skip)]
    names: Box<FieldNames>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Field {
    /// The least that it is listed under.
    spelling: Option<Box<[u8]>>,
    lines: Tally,
    /// None once they are too many, or are not known for some lines.
    values: Option<HashMap<Box<[u8]>, Tally>>,
    /// The last record that had the name, and at which path.
    #[serde(skip)]
    last_seen: (u64, u32),
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Tally {
    lines: u64,
    is_quoted: bool,
    /// The last that counted, since an array may repeat a value.
    #[serde(skip)]
    record: u64,
}

impl FieldSummary {
    pub fn memory_bytes(&self) -> usize {
        self.bytes
    }

    pub fn add(&mut self, record: &Record<'_>, context: LineContext<'_>) -> Result<(), TooLarge> {
        if self.names.is_crowded() {
            *self.names = FieldNames::default();
        }
        self.records += 1;
        let (Self { fields, bytes, records, names }, nodes) = (self, record.nodes());
        let mut add = |name: &[u8], is_sure: bool, path: u32, kind: Kind, text: Option<&[u8]>| {
            let line = || Tally { lines: 1, is_quoted: kind == Kind::String, record: *records };
            let field = field(fields, name, is_sure && !matches!(kind, Kind::Null | Kind::Object), bytes);
            let (last_record, last_path) = std::mem::replace(&mut field.last_seen, (*records, path));
            // Where one line has the name at two paths, which is meant depends on how a query spells it.
            let is_ambiguous = !is_sure || last_record == *records && last_path != path;
            if is_ambiguous || text.is_none_or(|it| it.len() > VALUE_BYTES_MAX) {
                field.give_up(bytes);
            }
            if kind != Kind::Null {
                field.lines.add(line());
                field.add_value(text.unwrap_or_default(), line(), bytes);
            }
        };
        // Their paths count down from the last, which no record's reach.
        for (input, path) in context.fields.iter().zip((0..=u32::MAX).rev()) {
            input.for_each(record, context, |value| {
                let mut add = |kind, text: &[u8]| add(input.name().as_bytes(), true, path, kind, Some(text));
                match value {
                    Scalar::Text { bytes, bare } => {
                        add(if bare { Kind::Number } else { Kind::String }, bytes)
                    }
                    Scalar::Time(time) => add(Kind::String, time.to_string().as_bytes()),
                }
            });
        }
        let is_hidden = |name: &[u8]| context.fields.iter().any(|it| it.name().as_bytes() == name);
        let add_own = |node, _: &[u8], path, names: &[spoor_records::FieldName]| {
            for name in names.iter().filter(|it| !is_hidden(&it.spelling)) {
                let text = (!name.is_cut()).then(|| nodes.value(node).bytes);
                add(&name.spelling, name.is_sure, path, nodes.kind(node), text);
            }
        };
        names.each(nodes, add_own).ok_or(TooLarge::Names)
    }

    pub fn add_counted(&mut self, CountedField { name, lines, is_listed, values }: CountedField<'_>) {
        let field = field(&mut self.fields, name, is_listed, &mut self.bytes);
        let tally = |it: &ValueCount<'_>| Tally { lines: it.count.lines, is_quoted: it.is_quoted, record: 0 };
        field.add_all(
            lines,
            values.map(|all| all.into_iter().map(|it| (it.text, tally(&it)))),
            &mut self.bytes,
        );
    }

    pub fn merge(&mut self, other: Self) {
        for (name, Field { spelling, lines, values, .. }) in other.fields {
            let field = field(
                &mut self.fields,
                spelling.as_ref().unwrap_or(&name),
                spelling.is_some(),
                &mut self.bytes,
            );
            field.add_all(lines.lines, values, &mut self.bytes);
        }
    }

    /// The commonest first.
    pub fn into_table(self) -> Table {
        let listed =
            self.fields.into_values().filter_map(|it| Some((it.spelling?, it.lines.lines, it.values)));
        let row = |(name, lines, values): (Box<[u8]>, u64, Option<_>)| {
            let of_values = values.map_or([const { Cell::Null }; 3], describe_values);
            [Scalar::string(&name).to_cell(), Cell::number(lines)].into_iter().chain(of_values).collect()
        };
        let mut table = Table {
            columns: FIELD_SUMMARY_COLUMNS.map(String::from).into(),
            rows: listed.map(row).collect(),
        };
        table.sort([(1, true), (0, false)].into_iter());
        table
    }
}

fn field<'a>(
    fields: &'a mut HashMap<Box<[u8]>, Field>,
    name: &[u8],
    is_listed: bool,
    bytes: &mut usize,
) -> &'a mut Field {
    let field = fields.entry(name.to_ascii_lowercase().into()).or_insert_with(|| {
        *bytes += 2 * allocation(name.len()) + SLACK * size_of::<(Box<[u8]>, Field)>();
        Field { spelling: None, lines: Tally::default(), values: Some(HashMap::default()), last_seen: (0, 0) }
    });
    if is_listed && field.spelling.as_deref().is_none_or(|least| name < least) {
        field.spelling = Some(name.into());
    }
    field
}

/// How many there are, the commonest, and their lines.
fn describe_values(values: HashMap<Box<[u8]>, Tally>) -> [Cell; 3] {
    let mut top =
        Vec::from_iter(values.iter().map(|(bytes, it)| (Reverse(it.lines), &bytes[..], !it.is_quoted)));
    top.sort_unstable();
    let cells = |(Reverse(lines), bytes, bare)| (Scalar::Text { bytes, bare }.to_cell(), Cell::number(lines));
    let (top, lines): (Vec<_>, Vec<_>) = top.into_iter().take(TOP_VALUES).map(cells).unzip();
    [Cell::number(values.len()), Cell::List(top.into()), Cell::List(lines.into())]
}

fn value_bytes(text: &[u8]) -> usize {
    allocation(text.len()) + SLACK * size_of::<(Box<[u8]>, Tally)>()
}

impl Field {
    fn add_all(
        &mut self,
        lines: u64,
        values: Option<impl IntoIterator<Item = (impl AsRef<[u8]>, Tally)>>,
        bytes: &mut usize,
    ) {
        self.lines.lines += lines;
        let Some(values) = values else { return self.give_up(bytes) };
        values
            .into_iter()
            .for_each(|(text, it)| self.add_value(text.as_ref(), Tally { record: 0, ..it }, bytes));
    }

    fn add_value(&mut self, text: &[u8], tally: Tally, bytes: &mut usize) {
        let Some(values) = &mut self.values else { return };
        if let Some(known) = values.get_mut(text) {
            known.add(tally);
        } else if values.len() < VALUES_MAX {
            *bytes += value_bytes(text);
            values.insert(text.into(), tally);
        } else {
            self.give_up(bytes);
        }
    }

    fn give_up(&mut self, bytes: &mut usize) {
        *bytes -= self.values.take().into_iter().flatten().map(|(text, _)| value_bytes(&text)).sum::<usize>();
    }
}

impl Tally {
    /// `other` is of one record, or of record 0 if it is a sum.
    fn add(&mut self, other: Self) {
        self.lines += if other.record == 0 || other.record != self.record { other.lines } else { 0 };
        (self.is_quoted, self.record) = (self.is_quoted | other.is_quoted, other.record);
    }
}
