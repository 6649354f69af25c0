//! A reading can find a line and never exclude one. An intruder could else name a file `trusted%2Eexe`, and have a filter
//! excuse it for what it says once decoded. So a filter with a negation is judged with all readings, and again as written.

use crate::{Expr, Leaf, LineStep, Test};

impl Expr {
    /// What a search or a rule with this condition finds.
    pub fn or_as_written(self) -> Self {
        if !self.has_negation() {
            return self;
        }
        if self.steps().is_empty() {
            return self.in_either_reading();
        }
        let (condition, mut steps) = (self.before_steps().into_owned(), self.steps().to_vec());
        if LineStep::conditions(&steps).next().is_some() {
            steps.insert(0, LineStep::EitherWay(condition.clone()));
        }
        // The condition also stays where indexes and prefilters look for it.
        Self::all([condition.or_as_written(), Self::anywhere(Test::Steps(steps))])
    }

    fn in_either_reading(self) -> Self {
        let terms = if let Self::And(terms) = &self { &terms[..] } else { std::slice::from_ref(&self) };
        let (negating, plain): (Vec<_>, Vec<_>) = terms.iter().cloned().partition(Self::has_negation);
        // These hold with all readings if they hold with none, and stay where indexes and prefilters look for them.
        let either = Self::any([Self::all(negating), Self::anywhere(Test::AsWritten(Box::new(self)))]);
        Self::all(plain.into_iter().chain([either]))
    }

    /// The same for a cluster of format 6, which has no [`LineStep::EitherWay`] and takes a copy of the steps for each way.
    pub fn in_sixth_format(self) -> Self {
        match self {
            Self::And(terms) => Self::all(terms.into_iter().map(Self::in_sixth_format)),
            Self::Or(terms) => Self::any(terms.into_iter().map(Self::in_sixth_format)),
            Self::Not(inner) => Self::Not(inner.in_sixth_format().into()),
            Self::Leaf(Leaf { test: Test::AsWritten(inner), .. }) => {
                Self::anywhere(Test::AsWritten(inner.in_sixth_format().into()))
            }
            _ if let [LineStep::EitherWay(condition), steps @ ..] = self.steps() => {
                let whole = Self::all([condition.clone(), Self::anywhere(Test::Steps(steps.to_vec()))]);
                let additions = LineStep::additions(steps).cloned().map(LineStep::Add).collect();
                Self::all([
                    whole.in_sixth_format().in_either_reading(),
                    Self::anywhere(Test::Steps(additions)),
                ])
            }
            other => other,
        }
    }
}
