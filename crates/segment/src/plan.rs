//! Turns a filter into the lookups that a block must pass to be worth reading.

use serde::{Deserialize, Serialize};
use spoor_query::text::Number;
use spoor_query::{Comparison, Edge, Expr, Leaf, Required, Test, Variation};

use crate::Generation;
use crate::terms::first;
use crate::terms::need::{Need, Rarity};
use crate::terms::numbers::comparison_need;
use crate::terms::require::{self, Context};
use crate::terms::values::value_need;

/// What the filters of one search may ask together, at some hundreds of bytes each. Their terms past it rule out nothing.
const LOOKUPS_MAX: usize = 1_000_000;

/// What to ask of the index for one filter.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Plan {
    /// For each generation.
    needs: [Need; Generation::ALL.len()],
}

impl Plan {
    pub fn new(filter: &Expr) -> Self {
        Self::within(filter, &mut [LOOKUPS_MAX; _])
    }

    /// For the filters of one search.
    pub fn of_each(filters: &[Expr]) -> Vec<Self> {
        let mut left = [LOOKUPS_MAX; _];
        filters.iter().map(|filter| Self::within(filter, &mut left)).collect()
    }

    fn within(filter: &Expr, left: &mut [usize; Generation::ALL.len()]) -> Self {
        Self { needs: Generation::ALL.map(|it| need_of(filter, false, it, &mut left[it as usize])) }
    }

    pub(crate) fn need(&self, generation: Generation) -> &Need {
        &self.needs[generation as usize]
    }

    /// Segments of the current generation rule out no block for it.
    pub fn must_scan(&self) -> bool {
        self.must_scan_in(Generation::Current)
    }

    /// Older segments have fewer kinds of terms.
    pub fn must_scan_in(&self, generation: Generation) -> bool {
        *self.need(generation) == Need::Anything
    }

    /// The most that a probe makes. Its memory grows with them.
    pub fn lookups(&self) -> usize {
        self.needs.iter().map(Need::lookups).max().unwrap_or(0)
    }

    pub fn describe(&self) -> String {
        match self.need(Generation::Current) {
            Need::Anything => "every block: nothing in the filter is in the index".to_owned(),
            need => format!("blocks with {}", need.describe()),
        }
    }
}

pub(crate) fn current_need(filter: &Expr) -> Need {
    need_of(filter, false, Generation::Current, &mut { LOOKUPS_MAX })
}

/// `left` is how many more lookups may be made.
fn need_of(filter: &Expr, negated: bool, generation: Generation, left: &mut usize) -> Need {
    let before = *left;
    let mut each =
        |terms: &[Expr]| Vec::from_iter(terms.iter().map(|term| need_of(term, negated, generation, left)));
    let need = match (filter, negated) {
        _ if before == 0 => Need::Anything,
        (Expr::And(terms), false) | (Expr::Or(terms), true) => Need::all(each(terms)),
        (Expr::Or(terms), false) | (Expr::And(terms), true) => Need::any(each(terms)),
        (Expr::Not(inner), _) => need_of(inner, !negated, generation, left),
        (Expr::Leaf(Leaf { test: Test::AsWritten(inner), .. }), false) => {
            need_of(inner, false, generation, left)
        }
        (Expr::Leaf(Leaf { test: Test::Indicators(targets), .. }), false) => {
            Need::any(targets.iter().map(|target| need_of(&target.to_index_expr(), false, generation, left)))
        }
        (Expr::Leaf(Leaf { field, test }), false) => {
            let field = field.as_ref().map(|it| it.as_str());
            Need::any([test].into_iter().chain(&test.respelt()).map(|it| test_need(field, it, generation)))
        }
        // That one line of a block holds a term says nothing of its other lines.
        (Expr::Leaf(_), true) => Need::Anything,
    };
    *left = before.saturating_sub(need.lookups());
    need
}

fn test_need(field: Option<&str>, test: &Test, generation: Generation) -> Need {
    let whole_value = match test {
        // A field's value may have been cut from between hyphens, so only free text is sure of its context.
        Test::Domain(name) if field.is_none() => return literal_need(name, Context::Domain, generation),
        Test::Pattern(pattern)
            if let Some(path) = pattern.as_literal().filter(|text| text.starts_with(['/', '\\']))
                && (field, pattern.start, pattern.end) == (None, Edge::Word, Edge::Word) =>
        {
            return literal_need(path, Context::Path, generation);
        }
        Test::Mac { mac, .. } if generation == Generation::Current => return require::mac_need(mac),
        // An old segment would have to be scanned for the other spellings of what is most likely an ID.
        Test::Mac { mac, is_bare: true, .. } => {
            return first::literal_need(mac.digits(), Context::Closed([true; 2]));
        }
        Test::Pattern(pattern)
            if let (Some(variation), Some(text)) = (test.variation(), pattern.as_literal()) =>
        {
            let closed = [pattern.start, pattern.end].map(|edge| edge != Edge::Open);
            return match (variation, generation) {
                (Variation::Marks(_), Generation::Current) => require::hash_need(text, closed),
                _ => literal_need(text, Context::Closed(closed), generation),
            };
        }
        Test::Pattern(pattern) if pattern.start == Edge::Value && pattern.end == Edge::Value => {
            pattern.as_literal()
        }
        _ => None,
    };
    let number = whole_value.and_then(|text| Number::parse(text.as_bytes()));
    let in_field = field.map(|field| match (test, number, whole_value) {
        (Test::Compare(comparison, number), ..) => comparison_need(field, *comparison, *number),
        // Short numbers are not terms, so this is all that prunes `EventID=1102`.
        (_, Some(number), _) => comparison_need(field, Comparison::Equal, number),
        (.., Some(text)) if generation == Generation::Current => value_need(field, text),
        _ => Need::Anything,
    });
    match in_field {
        // It says all that the value's words could.
        Some(need @ Need::Lookup(_, Rarity::Value)) => need,
        _ => Need::all([text_need(&test.required_as_typed(), generation)].into_iter().chain(in_field)),
    }
}

fn literal_need(literal: &str, context: Context, generation: Generation) -> Need {
    match generation {
        Generation::First => first::literal_need(literal, context),
        Generation::Current => require::literal_need(literal, context),
    }
}

fn text_need(required: &Required, generation: Generation) -> Need {
    let need = |required| text_need(required, generation);
    match required {
        Required::All(each) => Need::all(each.iter().map(need)),
        Required::Any(each) => Need::any(each.iter().map(need)),
        Required::Literal(literal) => {
            literal_need(&literal.text, Context::Closed([literal.starts_word, literal.ends_word]), generation)
        }
        Required::Network(network) => Need::network(*network),
        Required::SpacedHash(digits) if generation == Generation::Current => {
            require::parted_hash_need(digits)
        }
        Required::SpacedHash(_) => Need::any([]),
    }
}
