//! The fields of a table that a record can leave open: whose value is meant, or what number it is.
//!
//! A table must take one reading, or its counts would not add up. Nothing in the record says which, so the answer tells.

use spoor_records::{FieldPath, Record};

use crate::{Expr, Function, Input, Key, Pipeline};

#[derive(Clone, Copy, PartialEq)]
pub enum Unsettled<'a> {
    /// A shipper and its line both have the name.
    Owner(&'a FieldPath),
    /// Such as `1,500`.
    Number(&'a FieldPath),
}

impl<'a> Unsettled<'a> {
    /// Each once, in an order that every node agrees on.
    pub fn all_of(filters: &'a [Expr], pipeline: &'a Pipeline) -> Vec<Self> {
        let (by, measures, of_timeline) = match pipeline {
            Pipeline::Aggregate { aggregate, .. } => (&aggregate.by[..], &aggregate.measures[..], &[][..]),
            Pipeline::Timeline { fields, .. } => (&[][..], &[][..], &fields[..]),
            _ => return Vec::new(),
        };
        let keys = by.iter().filter_map(|key| match key {
            Key::Value(input) => Some((input, false)),
            Key::Bucket(_) => None,
        });
        let measured = measures.iter().filter_map(|measure| match &measure.function {
            Function::Count | Function::CountOf(_) => None,
            Function::Distinct(it) | Function::Values(it) | Function::First(it) | Function::Last(it) => {
                Some((it, false))
            }
            Function::Sum(it)
            | Function::Min(it)
            | Function::Max(it)
            | Function::Avg(it)
            | Function::Percentile(_, it)
            | Function::Stdev(it)
            | Function::Median(it) => Some((it, true)),
        });
        let computed_from =
            filters.iter().flat_map(Expr::inputs_of_steps).chain(of_timeline).map(|input| (input, true));
        let mut all = Vec::new();
        for (input, is_number) in keys.chain(measured).chain(computed_from) {
            let Input::Field(field) = input else { continue };
            for it in [Self::Owner(field)].into_iter().chain(is_number.then_some(Self::Number(field))) {
                if !all.contains(&it) {
                    all.push(it);
                }
            }
        }
        all
    }

    pub fn is_in(self, record: &Record<'_>) -> bool {
        match self {
            Self::Owner(field) => {
                record.shadowed(field).any(|other| record.get(field).all(|it| it.bytes != other.bytes))
                    // The source's `wrapper` may have chosen.
                    && super::exact_field(field, record).is_object()
            }
            Self::Number(field) => {
                record.rival_numbers(field).any(|number| record.get(field).all(|it| it.bytes != number))
            }
        }
    }

    pub fn warning(self, lines: u64) -> String {
        match self {
            Self::Owner(field) => format!(
                "In {lines} of the lines, a shipper and its message each have their own `{0}`, and only one was counted. \
                 Write `@shipper.{0}` or the like of `message.{0}`, or set the source's wrapper and index it again.",
                field.as_str()
            ),
            Self::Number(field) => format!(
                "In {lines} of the lines, `{0}` is written like 1,500 in a column that does not show what the mark means, \
                 so its measures may be wrong; `| count by {0}` shows the values.",
                field.as_str()
            ),
        }
    }
}
