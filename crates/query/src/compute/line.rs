//! What stages read of a line: its record, where it came from, and the fields computed so far.

use spoor_records::{Kind, Record};

use super::arrays::{in_arrays, written};
use super::value::{Value, text_of};
use super::{Captures, Inputs};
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
    /// The computed fields that the line ends up with, each name once.
    pub(crate) fields: &'a [Input],
}

impl<'a> From<Origin<'a>> for LineContext<'a> {
    fn from(origin: Origin<'a>) -> Self {
        Self { origin, ..Self::default() }
    }
}

impl Inputs for (&Record<'_>, LineContext<'_>) {
    fn read(&self, input: &Input) -> Value<'_> {
        let (record, LineContext { origin, computed, .. }) = self;
        match input {
            Input::Field(path) => {
                let nodes = record.nodes();
                in_arrays(nodes, path, record.nodes_at(path), |node| Value::of_field(written(nodes, node)))
            }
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
            captures.add_each(&self.read(input));
            return;
        };
        let (nodes, has_object) = (record.nodes(), || record.get(path).any(|it| it.kind == Kind::Object));
        let text = |node| match nodes.kind(node) {
            Kind::Null | Kind::Object => Value::Null,
            _ => Value::of_bytes(nodes.scalar(node)),
        };
        // An object's pieces come with the values beside it, which must not be taken twice.
        let has_match = !(captures.takes_all() && has_object())
            && captures.add_each(&in_arrays(nodes, path, record.nodes_at(path), text));
        if !has_match && (record.may_have_readings() || has_object()) {
            let mut texts = record.decoded(path).chain(record.pieces_of(path));
            let _ = texts.any(|bytes| captures.add_reading(&text_of(bytes)));
        }
    }
}
