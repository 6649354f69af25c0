//! After `delta`, lines are rows. This finds which of their fields the later stages need as columns.

use crate::{Addition, Input, Key, RowOperator};

/// `shown` come first, unless a later stage chooses the columns. `computed` are the fields added before `delta`.
pub(super) fn needed_fields(shown: &[Input], steps: &[RowOperator], computed: &[Input]) -> Vec<Input> {
    let choice = steps.iter().position(|it| matches!(it, RowOperator::Fields(_) | RowOperator::Aggregate(_)));
    let mut needed = Vec::from_iter(shown.iter().map(Input::name).filter(|_| choice.is_none()));
    let mut added = Vec::new();
    for step in &steps[..choice.map_or(steps.len(), |at| at + 1)] {
        needed.extend(read_by(step).into_iter().filter(|name| !added.contains(name)));
        added.extend(step.names());
    }
    let needed = indexmap::IndexSet::<_>::from_iter(needed);
    needed.into_iter().map(|name| Input::named(name).or_computed(computed)).collect()
}

fn read_by(step: &RowOperator) -> Vec<&str> {
    match step {
        RowOperator::Where(condition) => condition.fields().into_iter().map(|it| it.as_str()).collect(),
        RowOperator::Sort(order) => order.iter().map(|key| &*key.by).collect(),
        RowOperator::Limit(_) => Vec::new(),
        RowOperator::Fields(columns) => columns.iter().map(String::as_str).collect(),
        RowOperator::Aggregate(aggregate) => {
            let measured = aggregate.measures.iter().filter_map(|it| it.function.input());
            aggregate.by.iter().map(Key::name).chain(measured.map(Input::name)).collect()
        }
        RowOperator::Add(addition) => {
            let mut inputs = addition.inputs();
            if let Addition::Parse { groups, .. } = addition {
                inputs.extend(groups.iter().filter_map(|(_, earlier)| earlier.as_ref()));
            }
            inputs.into_iter().map(Input::name).collect()
        }
        RowOperator::Delta(delta) => {
            delta.by.iter().chain(delta.of.iter().map(|(column, _)| column)).map(String::as_str).collect()
        }
    }
}
