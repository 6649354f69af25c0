//! Takes the conditions on `@source` and `@file` out of a filter.
//!
//! They hold for whole blocks, so a search applies them before it reads any, and no matcher needs to know where a line is from.

use super::{ParseError, Parsed};
use crate::{Expr, Input, Query, Test};

pub(super) fn separate(mut query: Query, text: &str) -> Parsed<Query> {
    let mut conditions = query.filter.into_conditions();
    query.origins = conditions.extract_if(.., |it| has_leaf(it, true)).collect();
    if query.origins.iter().any(|it| has_leaf(it, false)) {
        let message = "`@source` and `@file` cannot share an OR, a NOT or a comparison with the line's own text or fields";
        return Err(error(text, message).suggest("join them to the rest with AND, or run a search for each"));
    }
    query.filter = Expr::all(conditions);
    Ok(query)
}

/// A rule judges a line once, and its file may be renamed or change its source afterwards.
pub(super) fn refuse_in_rule(query: Query, text: &str) -> Parsed<Query> {
    let reads_origin =
        query.filter.inputs_of_steps().any(|input| matches!(input, Input::Source | Input::File));
    if query.origins.is_empty() && !reads_origin {
        return Ok(query);
    }
    Err(error(text, "a rule cannot test `@source` or `@file`").suggest("name its sources under `sources:`"))
}

fn has_leaf(condition: &Expr, of_origin: bool) -> bool {
    let mut has = false;
    condition.for_each_leaf(&mut |leaf| {
        has |=
            leaf.field.as_ref().is_some_and(|it| Input::of_origin_path(it.as_str()).is_some()) == of_origin;
        has |= !of_origin && matches!(leaf.test, Test::FieldRef { .. });
    });
    has
}

fn error(text: &str, message: &str) -> ParseError {
    let place = [Input::Source, Input::File]
        .iter()
        .find_map(|it| text.find(it.name()).map(|at| at..at + it.name().len()));
    ParseError::new(place.unwrap_or(0..0), message)
}
