//! Takes a line through the stages that add fields to it, and through the conditions on those fields.
//!
//! The fields lie beside the record and not in it, so a query without any pays nothing for them.

use std::borrow::Cow;

use indexmap::IndexMap;
use spoor_records::{FieldPath, Record};

use super::check::{self, Check, Context, Subject};
use super::{InvalidRegex, Node, compile, has_text, names_null, relates};
use crate::compute::{Evaluator, OtherReadings, Room, Value};
use crate::{Expr, Input, Leaf, LineContext, LineStep, Origin, Relation, Spellings, Test, TooMuchComputed};

/// Compiled [`LineStep`]s. Share it between threads freely.
#[derive(Debug)]
pub struct Computation {
    steps: Vec<Step>,
    fields: Vec<Input>,
}

/// Keep one per thread.
#[derive(Default)]
pub struct ComputationBuffers {
    values: Vec<Value<'static>>,
    folded: Vec<u8>,
}

#[derive(Debug)]
enum Step {
    Add(Evaluator),
    Where(Condition),
}

/// Computed fields go by their slots.
#[derive(Debug)]
enum Condition {
    All(Vec<Condition>),
    Any(Vec<Condition>),
    Not(Box<Condition>),
    OfRecord(Node),
    Text { slot: usize, checks: Vec<Check>, accepts_null: bool },
    Null(usize),
    FieldRef { sides: [Input; 2], relation: Relation, case_sensitive: bool },
}

impl Computation {
    pub fn new(steps: &[LineStep]) -> Result<Self, InvalidRegex> {
        let step = |(at, step): (usize, &LineStep)| match step {
            LineStep::Add(addition) => Evaluator::new(addition)
                .map(Step::Add)
                .map_err(|reason| InvalidRegex { regex: addition.regexes().join("/, /"), reason }),
            LineStep::Where(filter) => {
                Condition::new(filter, &LineStep::fields(&steps[..at])).map(Step::Where)
            }
        };
        let fields = LineStep::fields(steps);
        Ok(Self { steps: steps.iter().enumerate().map(step).collect::<Result<_, _>>()?, fields })
    }

    /// Adds the filter's fields to any line, whatever its conditions say. None if it adds none.
    pub fn of_additions(filter: &Expr) -> Result<Option<Self>, InvalidRegex> {
        let steps = Vec::from_iter(LineStep::additions(filter.steps()).cloned().map(LineStep::Add));
        (!steps.is_empty()).then(|| Self::new(&steps)).transpose()
    }

    /// Those that it adds, each name once.
    pub fn fields(&self) -> &[Input] {
        &self.fields
    }

    /// None if a condition leaves the line out.
    pub fn run<'a>(
        &self,
        record: &Record<'_>,
        origin: Origin<'a>,
        buffers: &'a mut ComputationBuffers,
    ) -> Result<Option<LineContext<'a>>, TooMuchComputed> {
        let mut outcome = Ok(false);
        Spellings::either_way(|spellings| {
            outcome = self.holds(record, origin, spellings, buffers);
            outcome != Ok(false)
        });
        Ok(outcome?.then_some(LineContext { origin, computed: &buffers.values }))
    }

    fn holds(
        &self,
        record: &Record<'_>,
        origin: Origin<'_>,
        spellings: &Spellings,
        ComputationBuffers { values, folded }: &mut ComputationBuffers,
    ) -> Result<bool, TooMuchComputed> {
        let context = &mut Context { buffer: folded, spellings };
        values.clear();
        let room = Room::for_line(record.raw().len());
        let mut others = OtherReadings::default();
        let last_condition = self.steps.iter().rposition(|step| matches!(step, Step::Where(_)));
        for (at, step) in self.steps.iter().enumerate() {
            match step {
                Step::Add(evaluator) => {
                    let line = (record, LineContext { origin, computed: values });
                    if Some(at) < last_condition && record.may_have_readings() {
                        others.add(evaluator, &line, &room)?;
                    }
                    let added = evaluator.values(&line, &room)?;
                    values.extend(added);
                }
                Step::Where(condition) if !condition.holds(record, values, &others, context) => {
                    return Ok(false);
                }
                Step::Where(_) => {}
            }
        }
        Ok(true)
    }

    /// A rule has nobody to refuse, so a line of which too much is made passes: padding must not hide an intruder.
    pub(super) fn passes(&self, record: &Record<'_>, spellings: &Spellings) -> bool {
        self.holds(record, Origin::default(), spellings, &mut ComputationBuffers::default()) != Ok(false)
    }
}

impl Condition {
    fn new(filter: &Expr, fields: &[Input]) -> Result<Self, InvalidRegex> {
        Ok(match filter {
            _ if !filter.reads_any(fields) => Self::OfRecord(compile(filter)?),
            Expr::And(terms) => {
                Self::All(terms.iter().map(|term| Self::new(term, fields)).collect::<Result<_, _>>()?)
            }
            Expr::Or(terms) => Self::alternatives(terms, fields)?,
            Expr::Not(inner) => Self::Not(Box::new(Self::new(inner, fields)?)),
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
                (Input::Computed { slot, .. }, Test::Null) => any.push(Self::Null(slot)),
                (Input::Computed { slot, .. }, Test::Exists) => any.push(Self::Not(Self::Null(slot).into())),
                (Input::Computed { slot, .. }, _) => by_slot.entry(slot).or_default().push(test),
                _ => {}
            }
        }
        for (slot, tests) in by_slot {
            let accepts_null = tests.iter().any(|test| names_null(test));
            any.push(Self::Text { slot, checks: check::compile(&tests)?, accepts_null });
        }
        let is_of_record =
            |term: &&Expr| matches!(term, Expr::Leaf(Leaf { field: Some(_), .. })) && !term.reads_any(fields);
        any.push(Self::OfRecord(compile(&Expr::any(terms.iter().filter(is_of_record).cloned()))?));
        Ok(Self::Any(any))
    }

    fn holds(
        &self,
        record: &Record<'_>,
        values: &[Value<'_>],
        others: &OtherReadings,
        context: &mut Context<'_>,
    ) -> bool {
        match self {
            Self::All(all) => all.iter().all(|it| it.holds(record, values, others, context)),
            Self::Any(any) => any.iter().any(|it| it.holds(record, values, others, context)),
            Self::Not(inner) => !inner.holds(record, values, others, context),
            Self::OfRecord(node) => node.holds(record, context),
            Self::Null(slot) => values[*slot].is_null() && others.of(*slot).next().is_none(),
            Self::Text { slot, accepts_null: true, .. }
                if Self::Null(*slot).holds(record, values, others, context) =>
            {
                true
            }
            Self::Text { slot, checks, .. } => {
                texts(&values[*slot]).chain(others.of(*slot).flat_map(texts)).any(|text| {
                    let mut subject = Subject::new(&text, context);
                    checks.iter().any(|check| check.passes(&mut subject, record))
                })
            }
            Self::FieldRef { sides, relation, case_sensitive } => {
                let [ours, theirs] = sides.each_ref().map(|side| match side {
                    Input::Computed { slot, .. } => Vec::from_iter(texts(&values[*slot])),
                    Input::Field(path) => (record.get(path).chain(record.shadowed(path)).filter(has_text))
                        .map(|value| value.bytes.into())
                        .collect(),
                    _ => Vec::new(),
                });
                (ours.iter()).any(|own| {
                    theirs.iter().any(|other| relates(own, *relation, other, *case_sensitive, context.buffer))
                })
            }
        }
    }
}

fn texts<'a>(value: &'a Value<'_>) -> impl Iterator<Item = Cow<'a, [u8]>> {
    value.elements().iter().filter_map(Value::bytes)
}
