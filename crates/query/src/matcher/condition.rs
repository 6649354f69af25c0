//! A `where` that reads computed fields, judged for all of a line's passes at once.
//!
//! Tests that must hold together must do so in one pass. A negation holds only if no pass meets what it negates, as on
//! a line's own fields, so that a line can be excluded as it is written.

use std::borrow::Cow;
use std::collections::BTreeSet;

use indexmap::IndexMap;
use smallvec::SmallVec;
use spoor_records::{FieldPath, Record};

use super::check::{self, Check, Context, Subject};
use super::relation::any_relates;
use super::{InvalidRegex, Node, compile, has_text, names_null};
use crate::compute::{Pass, Value};
use crate::{Expr, Input, Leaf, Relation, Test};

/// One for each pass.
type Marks = SmallVec<[bool; 16]>;

/// Computed fields go by their slots.
#[derive(Debug)]
pub(super) enum Condition {
    All(Vec<Condition>),
    Any(Vec<Condition>),
    Not(Box<Condition>),
    OfRecord(Node),
    Text { slot: usize, checks: Vec<Check> },
    Exists(usize),
    FieldRef { sides: [Input; 2], relation: Relation, case_sensitive: bool },
}

impl Condition {
    pub fn new(filter: &Expr, fields: &[Input]) -> Result<Self, InvalidRegex> {
        Ok(match filter {
            _ if !filter.reads_any(fields) => Self::OfRecord(compile(filter)?),
            Expr::And(terms) => {
                Self::All(terms.iter().map(|term| Self::new(term, fields)).collect::<Result<_, _>>()?)
            }
            Expr::Or(terms) => Self::alternatives(terms, fields)?,
            Expr::Not(inner) => Self::new(inner, fields)?.negated(),
            Expr::Leaf(_) => Self::alternatives(std::slice::from_ref(filter), fields)?,
        })
    }

    /// Tests of one field go together, so that a long list becomes a set.
    fn alternatives(terms: &[Expr], fields: &[Input]) -> Result<Self, InvalidRegex> {
        let input = |path: &FieldPath| Input::Field(path.clone()).or_computed(fields);
        let (mut any, mut by_slot) = (Vec::new(), IndexMap::<usize, Vec<&Test>>::new());
        for term in terms {
            let Expr::Leaf(Leaf { field: Some(field), test }) = term else {
                any.push(Self::new(term, fields)?);
                continue;
            };
            match (input(field), test) {
                (own, &Test::FieldRef { ref other, relation, case_sensitive }) => {
                    any.push(Self::FieldRef { sides: [own, input(other)], relation, case_sensitive })
                }
                // The matcher refuses a subsearch or a list that is not bound.
                (_, Test::Subsearch(_) | Test::List(_)) => any.push(Self::OfRecord(compile(term)?)),
                (Input::Computed { slot, .. }, Test::Null) => any.push(Self::Exists(slot).negated()),
                (Input::Computed { slot, .. }, Test::Exists) => any.push(Self::Exists(slot)),
                (Input::Computed { slot, .. }, _) => by_slot.entry(slot).or_default().push(test),
                _ => {}
            }
        }
        for (slot, tests) in by_slot {
            any.extend(tests.iter().any(|test| names_null(test)).then(|| Self::Exists(slot).negated()));
            any.push(Self::Text { slot, checks: check::compile(&tests)? });
        }
        let is_of_record =
            |term: &&Expr| matches!(term, Expr::Leaf(Leaf { field: Some(_), .. })) && !term.reads_any(fields);
        let of_record = Expr::any(terms.iter().filter(is_of_record).cloned());
        if of_record != Expr::FALSE {
            any.push(Self::OfRecord(compile(&of_record)?));
        }
        Ok(if any.len() == 1 { any.remove(0) } else { Self::Any(any) })
    }

    fn negated(self) -> Self {
        if let Self::Not(inner) = self { *inner } else { Self::Not(self.into()) }
    }

    /// Those that it reads in every pass.
    pub fn add_slots(&self, slots: &mut BTreeSet<usize>) {
        match self {
            Self::All(terms) | Self::Any(terms) => terms.iter().for_each(|term| term.add_slots(slots)),
            Self::Not(inner) => inner.add_slots(slots),
            Self::Text { slot, .. } | Self::Exists(slot) => _ = slots.insert(*slot),
            Self::OfRecord(_) | Self::FieldRef { .. } => {}
        }
    }

    /// Leaves out the passes that fail it, and says whether any is left.
    pub fn keeps_any(&self, passes: &mut [Pass], record: &Record<'_>, context: &mut Context<'_>) -> bool {
        let mut marks = Marks::from_iter(passes.iter().map(|pass| pass.is_kept));
        self.narrow(&mut marks, passes, record, context);
        passes.iter_mut().zip(&marks).for_each(|(pass, mark)| pass.is_kept = *mark);
        marks.contains(&true)
    }

    /// Takes the mark from each pass that fails it.
    fn narrow(&self, marks: &mut Marks, passes: &[Pass], record: &Record<'_>, context: &mut Context<'_>) {
        if !marks.contains(&true) {
            return;
        }
        let mut keep = |holds: &mut dyn FnMut(&Pass) -> bool| {
            marks.iter_mut().zip(passes).for_each(|(mark, pass)| *mark = *mark && holds(pass))
        };
        let holds_for_all = match self {
            Self::Exists(slot) => return keep(&mut |pass| !pass.values[*slot].is_null()),
            Self::Text { slot, checks } => {
                return keep(&mut |pass| {
                    texts(&pass.values[*slot]).any(|text| {
                        let mut subject = Subject::new(&text, context);
                        checks.iter().any(|check| check.passes(&mut subject, record))
                    })
                });
            }
            Self::All(terms) => return terms.iter().for_each(|it| it.narrow(marks, passes, record, context)),
            Self::Any(terms) => {
                let mut failing = marks.clone();
                for term in terms {
                    let mut met = failing.clone();
                    term.narrow(&mut met, passes, record, context);
                    failing.iter_mut().zip(met).for_each(|(fails, is_met)| *fails &= !is_met);
                }
                return marks.iter_mut().zip(failing).for_each(|(mark, fails)| *mark &= !fails);
            }
            Self::Not(inner) => {
                let mut met = Marks::from_elem(true, passes.len());
                inner.narrow(&mut met, passes, record, context);
                !met.contains(&true)
            }
            Self::OfRecord(node) => node.holds(record, context),
            // As between a line's own fields, it compares what is written.
            Self::FieldRef { sides, relation, case_sensitive } => {
                let [ours, theirs] = sides.each_ref().map(|side| match side {
                    Input::Computed { slot, .. } => Vec::from_iter(texts(&passes[0].values[*slot])),
                    Input::Field(path) => (record.get(path).chain(record.shadowed(path)).filter(has_text))
                        .map(|value| value.bytes.into())
                        .collect(),
                    _ => Vec::new(),
                });
                let [ours, theirs] = [&ours, &theirs].map(|side| side.iter().map(|text| &**text));
                any_relates(ours, *relation, theirs, *case_sensitive, context.buffer)
            }
        };
        if !holds_for_all {
            marks.fill(false);
        }
    }
}

fn texts<'a>(value: &'a Value<'_>) -> impl Iterator<Item = Cow<'a, [u8]>> {
    value.elements().filter_map(Value::bytes)
}
