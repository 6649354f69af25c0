//! What counting rules read of a field: its value under each way of reading the record.
//!
//! A record can leave open whose field is meant, which address is the client's, or what a number is. Live detection
//! has the record, and a backtest only a search's row, so both go through the one value that [`exact_field`] gives.

use std::cell::{Cell as Shared, RefCell};

use serde::{Deserialize, Serialize};
use serde_json::Value as Json;
use spoor_records::{FieldPath, Kind, Record, Value};

use super::cell::{Cell, Scalar};
use crate::compute;

/// One way to read a record. The default is that of a search's table.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Choice {
    /// 1 takes a shared name from the shipper, and each further one from the line inside one more wrapper.
    pub level: usize,
    /// Which of the values that may each be the client's.
    pub client: usize,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Readings<T> {
    /// By level, then client. The last of each list stands for all later ones, and is not repeated.
    values: Vec<Vec<T>>,
    /// What a table's cell such as `1,500` may be as a number, if its column does not settle that.
    pub numbers: Vec<String>,
}

impl<T: PartialEq> Readings<T> {
    fn new(values: Vec<Vec<T>>, numbers: Vec<String>) -> Self {
        Self { values: without_repeated_end(values.into_iter().map(without_repeated_end).collect()), numbers }
    }

    /// What `read` makes of the fields under each choice. `exact` gives what [`exact_field`] does.
    pub fn of(exact: impl Fn(&FieldPath) -> Json, read: impl Fn(&dyn Fn(&FieldPath) -> Json) -> T) -> Self {
        let (last, numbers) = (Shared::new(Choice::default()), RefCell::new(Vec::new()));
        let under = |choice| {
            read(&|field| match exact(field) {
                several @ Json::Object(_) => {
                    let Ok(all) = serde_json::from_value::<Readings<Json>>(several) else {
                        return Json::Null;
                    };
                    last.set(last.get().and(all.last()));
                    numbers.borrow_mut().clone_from(&all.numbers);
                    all.under(choice).clone()
                }
                only => only,
            })
        };
        // Which fields are read, and so how many choices there are, shows only on the way.
        let mut values = Vec::new();
        while values.len() <= last.get().level {
            let mut row = Vec::new();
            while row.len() <= last.get().client {
                row.push(under(Choice { level: values.len(), client: row.len() }));
            }
            values.push(row);
        }
        Self::new(values, numbers.into_inner())
    }

    pub fn under(&self, Choice { level, client }: Choice) -> &T {
        let row = &self.values[level.min(self.values.len() - 1)];
        &row[client.min(row.len() - 1)]
    }

    /// No later choice gives anything new.
    pub fn last(&self) -> Choice {
        let clients = self.values.iter().map(Vec::len).max().unwrap_or(1);
        Choice { level: self.values.len() - 1, client: clients - 1 }
    }
}

impl Choice {
    /// The later of the two in each respect.
    pub fn and(self, other: Self) -> Self {
        Self { level: self.level.max(other.level), client: self.client.max(other.client) }
    }

    /// It and all before it, the default first.
    pub fn and_earlier(self) -> impl Iterator<Item = Self> {
        (0..=self.level).flat_map(move |level| (0..=self.client).map(move |client| Self { level, client }))
    }
}

fn without_repeated_end<T: PartialEq>(mut list: Vec<T>) -> Vec<T> {
    while matches!(&list[..], [.., a, b] if a == b) {
        list.pop();
    }
    list
}

/// A field as `| fields` shows it, but with an object as its text. If it has several [`Readings`], those as an object.
pub fn exact_field(field: &FieldPath, record: &Record<'_>) -> Json {
    let spell = |by_client: Vec<Vec<Value<'_>>>| Vec::from_iter(by_client.iter().map(|it| exactly(it)));
    let numbers = record.rival_numbers(field).map(|it| String::from_utf8_lossy(it).into_owned());
    let mut all = Readings::new(record.rival_values(field).map(spell).collect(), numbers.collect());
    if all.last() == Choice::default() && all.numbers.is_empty() {
        return all.values.remove(0).remove(0);
    }
    serde_json::to_value(all).expect("plain data always encodes")
}

/// The same for a computed field, which has one reading.
pub(super) fn exact_value(value: &compute::Value<'_>) -> Json {
    let texts = Vec::from_iter(value.elements().filter_map(compute::Value::bytes));
    exactly(&Vec::from_iter(texts.iter().map(|bytes| Value { bytes, kind: Kind::String })))
}

fn exactly(values: &[Value<'_>]) -> Json {
    if values.iter().all(|value| str::from_utf8(value.bytes).is_ok()) {
        let scalars = values.iter().filter_map(|&value| Scalar::of(value));
        return match Cell::of_all(scalars.map(|it| it.to_cell()).collect()).to_json() {
            object @ Json::Object(_) => object.to_string().into(),
            other => other,
        };
    }
    values.iter().map(|value| spelt_exactly(value.bytes)).collect()
}

/// Each byte that is not UTF-8 is followed by its value, so that names in other encodings stay apart.
pub(super) fn spelt_exactly(text: &[u8]) -> String {
    if let Ok(text) = str::from_utf8(text) {
        return text.to_owned();
    }
    let spell = |chunk: std::str::Utf8Chunk<'_>| {
        let bytes = chunk.invalid().iter().map(|byte| format!("{}{byte:02x}", char::REPLACEMENT_CHARACTER));
        chunk.valid().to_owned() + &String::from_iter(bytes)
    };
    text.utf8_chunks().map(spell).collect()
}
