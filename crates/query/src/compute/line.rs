//! What stages read of a line: its record, where it came from, and the fields computed so far.

use spoor_records::{Kind, Record};

use super::value::{Value, text_of};
use super::{Captures, Inputs, search_value};
use crate::Input;

/// Where a record came from, for `@source` and `@file`.
#[derive(Clone, Copy, Debug, Default)]
pub struct Origin<'a> {
    pub source: &'a str,
    pub file: &'a str,
}

/// All that is known of a line beside its record.
#[derive(Clone, Copy, Debug, Default)]
pub struct LineContext<'a> {
    pub(crate) origin: Origin<'a>,
    /// By the slots of [`Input::Computed`].
    pub(crate) computed: &'a [Value<'static>],
}

impl<'a> From<Origin<'a>> for LineContext<'a> {
    fn from(origin: Origin<'a>) -> Self {
        Self { origin, computed: &[] }
    }
}

impl Inputs for (&Record<'_>, LineContext<'_>) {
    fn read(&self, input: &Input) -> Value<'_> {
        let (record, LineContext { origin, computed }) = self;
        match input {
            Input::Field(path) => Value::of_all(record.get(path).map(Value::of_field)),
            Input::Time => Value::Time(record.time()),
            Input::Source => Value::of_bytes(origin.source.as_bytes()),
            Input::File => Value::of_bytes(origin.file.as_bytes()),
            Input::Record => Value::Number(record.number().into()),
            Input::Raw => Value::of_bytes(record.raw()),
            Input::Computed { slot, .. } => computed[*slot].borrowed(),
        }
    }

    /// Where a field's values have no match, it goes on to where `f:/regex/` would look: in what they say once
    /// decoded, and inside an object.
    fn search(&self, input: &Input, captures: &mut Captures<'_>) {
        let (record, Input::Field(path)) = (self.0, input) else {
            return search_value(&self.read(input), captures);
        };
        let (has_object, mut has_match) = (|| record.get(path).any(|it| it.kind == Kind::Object), false);
        // An object's pieces come with the values beside it, which must not be taken twice.
        if !(captures.takes_all() && has_object()) {
            for value in record.get(path).filter(|it| !matches!(it.kind, Kind::Null | Kind::Object)) {
                has_match |= captures.add(&text_of(value.bytes));
            }
        }
        if !has_match && (record.may_have_readings() || has_object()) {
            let mut texts = record.decoded(path).chain(record.pieces_of(path));
            let _ = texts.any(|bytes| captures.add_reading(&text_of(bytes)));
        }
    }
}
