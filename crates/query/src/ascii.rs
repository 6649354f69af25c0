//! Tells whether a filter asks only about ASCII, which reads the same in whatever code page a record is.

use crate::{Expr, Part, Test};

impl Expr {
    /// False where that cannot be seen at a glance, as for a regular expression.
    pub fn tests_only_ascii(&self) -> bool {
        let mut is_ascii = true;
        self.for_each_leaf(&mut |leaf| {
            is_ascii &=
                leaf.test.is_ascii() && leaf.field.as_ref().is_none_or(|it| it.to_string().is_ascii());
        });
        is_ascii
    }
}

impl Test {
    fn is_ascii(&self) -> bool {
        self.is_ascii_as_typed() && self.respelt().iter().all(Self::is_ascii_as_typed)
    }

    fn is_ascii_as_typed(&self) -> bool {
        match self {
            Self::Pattern(pattern) => pattern.parts.iter().all(|part| match part {
                Part::Literal(text) => text.is_ascii(),
                Part::AnyRun => true,
                Part::AnyChar | Part::OneOf(_) => false,
            }),
            Self::Domain(name) => name.is_ascii(),
            Self::Joined { test, .. } | Self::InUrl(_, test) => test.is_ascii(),
            Self::AsWritten(expr) => expr.tests_only_ascii(),
            Self::Indicators(targets) => targets.iter().all(|it| it.to_index_expr().tests_only_ascii()),
            Self::Regex(_) | Self::FieldRef { .. } | Self::Subsearch(_) | Self::List(_) | Self::Steps(_) => {
                false
            }
            Self::Network { .. }
            | Self::Mac { .. }
            | Self::Compare(..)
            | Self::Exists
            | Self::Null
            | Self::Format(_)
            | Self::TimePart { .. }
            | Self::Time(..)
            | Self::AsTime(_)
            | Self::Since(_) => true,
        }
    }
}
