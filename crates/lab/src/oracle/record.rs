//! Records into text and fields.

use std::cell::OnceCell;
use std::collections::HashMap;

use serde::de::{Deserialize, Deserializer, MapAccess, Visitor};
use serde_json::value::RawValue;

use super::decode::{inner_json, readings, readings_of_pairs, unhexed, without_colours};

pub struct Record {
    pub raw: String,
    /// It is neither JSON nor a row.
    pub(super) is_line: bool,
    /// A free-text match lies within one of these.
    pub(super) pieces: Vec<Text>,
    /// Dotted paths, with array elements under their array's path.
    fields: Vec<(String, Value)>,
    /// The first `log` or `message` of a JSON record that holds JSON itself.
    wrapper: Option<String>,
    /// What it would be without the text that a client may have planted.
    pub(super) variants: Vec<Record>,
    /// How many keys that an object repeats have been met.
    repeated_keys: usize,
    /// In a variant, so many of those keep their first member, and the others their last.
    keeping_first: Option<usize>,
}

pub(super) enum Value {
    Scalar(Text),
    Null,
    Container,
}

#[derive(Clone)]
pub(super) struct Text {
    pub exact: String,
    /// Decoding made it.
    pub is_reading: bool,
    folded: OnceCell<String>,
}

impl Text {
    fn new(text: &str) -> Text {
        Text { exact: text.into(), is_reading: false, folded: OnceCell::new() }
    }

    fn reading(text: &str) -> Text {
        Text { is_reading: true, ..Text::new(text) }
    }

    fn with_readings(text: &str) -> impl Iterator<Item = Text> {
        [Text::new(text)].into_iter().chain(readings(text).into_iter().map(|text| Text::reading(&text)))
    }

    pub fn folded(&self) -> &str {
        self.folded.get_or_init(|| fold(&self.exact))
    }
}

/// One character for one, and never from outside ASCII into it.
pub(super) fn fold(text: &str) -> String {
    fn single(mut mapped: impl ExactSizeIterator<Item = char>) -> Option<char> {
        (mapped.len() == 1).then(|| mapped.next())?.filter(|mapped| !mapped.is_ascii())
    }
    let fold_one = |character: char| {
        if character.is_ascii() {
            return character.to_ascii_lowercase();
        }
        let upper = single(character.to_uppercase()).unwrap_or(character);
        single(upper.to_lowercase()).unwrap_or(upper)
    };
    text.chars().map(fold_one).collect()
}

impl Record {
    /// JSON if it is an object that parses, or else plain text.
    pub fn from_line(line: &str) -> Record {
        let mut record = Record::with_variants(line, |record| record.read_line(line));
        if record.is_line && line.replace("\r\n", "").contains('\r') {
            let parts = line.split('\r').filter(|it| !it.trim_ascii().is_empty());
            record.variants.extend(parts.map(|part| Record::empty(part, None).read_line(part)));
        }
        record
    }

    fn empty(raw: &str, keeping_first: Option<usize>) -> Record {
        let (is_line, pieces, fields, wrapper, variants, repeated_keys) = Default::default();
        Record { raw: raw.into(), is_line, pieces, fields, wrapper, variants, repeated_keys, keeping_first }
    }

    fn with_variants(raw: &str, read: impl Fn(Record) -> Record) -> Record {
        let record = read(Record::empty(raw, None));
        let choices = (0..=record.repeated_keys).filter(|_| record.repeated_keys > 0);
        let variant =
            |first| Record { pieces: record.pieces.clone(), ..read(Record::empty(raw, Some(first))) };
        Record { variants: choices.map(variant).collect(), ..record }
    }

    fn read_line(self, line: &str) -> Record {
        let mut record = self;
        let json = serde_json::from_str::<&RawValue>(line).ok().filter(|json| json.get().starts_with('{'));
        if json.is_none_or(|json| record.add_json(None, json).is_err()) {
            (record.is_line, record.pieces, record.fields) = (true, Vec::new(), Vec::new());
            record.pieces.extend(Text::with_readings(line));
            let plain = without_colours(line);
            record.pieces.extend(readings_of_pairs(&plain).iter().map(|value| Text::reading(value)));
            record.pieces.extend(Text::with_readings(&plain).filter(|_| plain != line));
            record.add_inner_json(None, &plain);
        }
        record
    }

    /// Each reading is one more value of the field.
    fn add_value(&mut self, path: Option<&str>, value: &str) {
        self.add_readings(path, value);
        self.add_inner_json(path, value);
    }

    fn add_text(&mut self, path: &str, text: &str, kind: fn(&str) -> Text) {
        self.pieces.push(kind(text));
        self.fields.push((path.into(), Value::Scalar(kind(text))));
        self.add_readings(Some(path), text);
    }

    fn add_readings(&mut self, path: Option<&str>, value: &str) {
        for reading in readings(value) {
            self.pieces.push(Text::reading(&reading));
            self.fields.extend(path.map(|path| (path.into(), Value::Scalar(Text::reading(&reading)))));
        }
    }

    fn add_inner_json(&mut self, path: Option<&str>, text: &str) {
        for json in inner_json(text) {
            let wraps = |path: &&str| self.raw.starts_with('{') && ["log", "message"].contains(&&*fold(path));
            self.wrapper = self.wrapper.take().or(path.filter(wraps).map(String::from));
            _ = self.add_json(path, &json);
        }
    }

    /// A line whose fields its file has told apart.
    pub(super) fn of_row(raw: &str, cells: &[(&str, &str)]) -> Record {
        Record::with_variants(raw, |mut record| {
            let unquoted =
                cells.iter().map(|it| it.1).filter(|value| value.contains('"') || !raw.contains(value));
            record.pieces.extend(unquoted.map(Text::new).chain(Text::with_readings(raw)));
            record
                .fields
                .extend(cells.iter().map(|&(name, value)| (name.into(), Value::Scalar(Text::new(value)))));
            cells.iter().for_each(|(name, value)| record.add_value(Some(name), value));
            record
        })
    }

    pub(super) fn scalars(&self) -> impl Iterator<Item = (&str, &str)> {
        self.fields.iter().filter_map(|(name, value)| match value {
            Value::Scalar(text) => Some((name.as_str(), text.exact.as_str())),
            _ => None,
        })
    }

    pub(super) fn with_origin(mut self, origin: &[(String, String)]) -> Record {
        for (name, value) in origin {
            self.add_text(name, value, Text::new);
        }
        self.variants = self.variants.into_iter().map(|it| it.with_origin(origin)).collect();
        self
    }

    fn add_json(&mut self, path: Option<&str>, json: &RawValue) -> serde_json::Result<()> {
        let text = json.get();
        let value = if text.starts_with('{') {
            let (members, mut kept) = (serde_json::from_str::<Members>(text)?.0, HashMap::new());
            for (at, (key, member)) in members.iter().cloned().enumerate() {
                let last = members.iter().rposition(|it| it.0 == key).unwrap_or(at);
                let own = *kept.entry(key.clone()).or_insert_with(|| {
                    self.repeated_keys += usize::from(last > at);
                    if self.keeping_first >= Some(self.repeated_keys) { at } else { last }
                });
                if self.keeping_first.is_some() && at != own {
                    continue;
                }
                self.pieces.extend(Text::with_readings(&key));
                let path = path.map_or_else(|| key.clone(), |path| format!("{path}.{key}"));
                self.add_json(Some(&path), member)?;
                if let Ok(digits) = serde_json::from_str::<String>(member.get())
                    && let Some(text) = unhexed(&self.raw, &key, &digits)
                {
                    self.add_text(&path, &text, Text::reading);
                }
                let is_journalds =
                    key.chars().all(|c| c.is_ascii_uppercase() || c.is_ascii_digit() || c == '_');
                let values = serde_json::from_str::<Vec<&RawValue>>(member.get()).unwrap_or_default();
                for value in values.into_iter().chain([member]).filter(|_| is_journalds) {
                    if let Ok(bytes @ [_, _, ..]) = serde_json::from_str::<Vec<u8>>(value.get()).as_deref() {
                        self.add_text(&path, &String::from_utf8_lossy(bytes), Text::reading);
                    }
                }
            }
            Value::Container
        } else if text.starts_with('[') {
            for element in serde_json::from_str::<Vec<&RawValue>>(text)? {
                self.add_json(path, element)?;
            }
            Value::Container
        } else {
            let decoded: String =
                if text.starts_with('"') { serde_json::from_str(text)? } else { text.into() };
            self.pieces.push(Text::new(&decoded));
            self.add_value(path, &decoded);
            if text == "null" { Value::Null } else { Value::Scalar(Text::new(&decoded)) }
        };
        self.fields.extend(path.map(|path| (path.into(), value)));
        Ok(())
    }

    /// The values under this exact name, or if there are none, under it in any ASCII case.
    /// Failing that, those under it in a wrapper's JSON.
    pub(super) fn values(&self, name: &str) -> Vec<&Value> {
        match (self.values_at(name), &self.wrapper) {
            (own, Some(wrapper)) if own.is_empty() => self.values_at(&format!("{wrapper}.{name}")),
            (own, _) => own,
        }
    }

    fn values_at(&self, name: &str) -> Vec<&Value> {
        let named = |same: fn(&str, &str) -> bool| -> Vec<&Value> {
            self.fields.iter().filter(|(path, _)| same(path, name)).map(|(_, value)| value).collect()
        };
        Some(named(str::eq))
            .filter(|exact| !exact.is_empty())
            .unwrap_or_else(|| named(str::eq_ignore_ascii_case))
    }
}

/// An object's members in order, repeated keys included, with numbers as they were written.
pub(super) struct Members<'a>(pub Vec<(String, &'a RawValue)>);

impl<'a> Deserialize<'a> for Members<'a> {
    fn deserialize<D: Deserializer<'a>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(Members(Vec::new()))
    }
}

impl<'a> Visitor<'a> for Members<'a> {
    type Value = Self;

    fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("an object")
    }

    fn visit_map<M: MapAccess<'a>>(mut self, mut map: M) -> Result<Self, M::Error> {
        while let Some(member) = map.next_entry()? {
            self.0.push(member);
        }
        Ok(self)
    }
}
