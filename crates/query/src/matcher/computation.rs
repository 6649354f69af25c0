//! Takes a line through the stages that add fields to it, and through the conditions on those fields.
//!
//! The fields lie beside the record and not in it, so a query without any pays nothing for them.

use spoor_records::Record;

use super::InvalidRegex;
use super::check::Context;
use super::condition::Condition;
use crate::compute::{Evaluator, Needed, Pass, Passes};
use crate::{Expr, Input, LineContext, LineStep, Origin, Spellings, TooMuchComputed};

/// Compiled [`LineStep`]s. Share it between threads freely.
#[derive(Debug)]
pub struct Computation {
    steps: Vec<Step>,
    /// Before each step, and after the last.
    needed: Vec<Needed>,
    fields: Vec<Input>,
    /// It has a [`LineStep::EitherWay`].
    tries_as_written: bool,
}

/// Keep one per thread.
#[derive(Default)]
pub struct ComputationBuffers {
    passes: Vec<Pass>,
    folded: Vec<u8>,
}

#[derive(Debug)]
enum Step {
    Add { evaluator: Evaluator, is_needed: bool },
    Where(Condition),
}

impl Computation {
    pub fn new(asked: &[LineStep]) -> Result<Self, InvalidRegex> {
        let mut slots = LineStep::additions(asked).map(|it| it.names().len()).sum::<usize>();
        let (mut steps, mut all_needed) = (Vec::new(), vec![Needed::default()]);
        for (at, step) in asked.iter().enumerate().rev() {
            let mut needed = all_needed[steps.len()].clone();
            steps.push(match step {
                LineStep::Add(addition) => {
                    let evaluator = Evaluator::new(addition)
                        .map_err(|reason| InvalidRegex { regex: addition.regexes().join("/, /"), reason })?;
                    slots -= addition.names().len();
                    let is_needed = !needed.slots.split_off(&slots).is_empty();
                    for input in evaluator.inputs().filter(|_| is_needed) {
                        match input {
                            Input::Computed { slot, .. } => _ = needed.slots.insert(*slot),
                            Input::Field(path) => _ = needed.fields.insert(path.clone()),
                            _ => {}
                        }
                    }
                    Step::Add { evaluator, is_needed }
                }
                LineStep::Where(filter) | LineStep::EitherWay(filter) => {
                    let condition = Condition::new(filter, &LineStep::fields(&asked[..at]))?;
                    condition.add_slots(&mut needed.slots);
                    Step::Where(condition)
                }
            });
            all_needed.push(needed);
        }
        steps.reverse();
        all_needed.reverse();
        let tries_as_written = asked.iter().any(|step| matches!(step, LineStep::EitherWay(_)));
        Ok(Self { steps, needed: all_needed, fields: LineStep::fields(asked), tries_as_written })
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

    /// None if a condition leaves the line out. Its new fields are made of the written values, whichever reading found it.
    pub fn run<'a>(
        &'a self,
        record: &Record<'_>,
        origin: Origin<'a>,
        ComputationBuffers { passes, folded }: &'a mut ComputationBuffers,
    ) -> Result<Option<LineContext<'a>>, TooMuchComputed> {
        let mut outcome = Ok(false);
        Spellings::either_way(|spellings| {
            outcome = self.finds(record, &mut Context { buffer: folded, spellings, origin }, passes);
            outcome != Ok(false)
        });
        Ok(outcome?.then(|| LineContext { origin, computed: &passes[0].values, fields: &self.fields }))
    }

    /// Searches and rules both come here. If it finds the line, the first of the passes has its new fields.
    pub(super) fn finds(
        &self,
        record: &Record<'_>,
        context: &mut Context<'_>,
        passes: &mut Vec<Pass>,
    ) -> Result<bool, TooMuchComputed> {
        let mut outcome = self.holds(record, context, passes);
        if outcome != Ok(false) || !self.tries_as_written || !record.is_decoded() {
            return outcome;
        }
        let is_found = record.holds_as_written(|record| {
            outcome = self.holds(record, context, passes);
            outcome != Ok(false)
        });
        if is_found {
            outcome?;
            // That view of the record may lack fields that the line shows.
            let mut passes = Passes::start(record, context.origin, passes);
            for step in &self.steps {
                if let Step::Add { evaluator, .. } = step {
                    passes.add_as_written(evaluator)?;
                }
            }
        }
        Ok(is_found)
    }

    /// Whether one pass meets every condition.
    fn holds(
        &self,
        record: &Record<'_>,
        context: &mut Context<'_>,
        passes: &mut Vec<Pass>,
    ) -> Result<bool, TooMuchComputed> {
        let mut passes = Passes::start(record, context.origin, passes);
        for (step, [before, after]) in self.steps.iter().zip(self.needed.array_windows()) {
            match step {
                Step::Add { evaluator, is_needed: true } => passes.add_to_each(evaluator, before)?,
                Step::Add { evaluator, is_needed: false } => passes.add_as_written(evaluator)?,
                Step::Where(condition) if !condition.keeps_any(passes.all, record, context) => {
                    return Ok(false);
                }
                Step::Where(_) => {}
            }
            passes.join_equal(after);
        }
        Ok(true)
    }
}
