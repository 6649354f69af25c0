//! What a record must contain for an expression to hold. Always necessary, never taken as sufficient.

use spoor_query::text::{Network, Number};
use spoor_query::{Comparison, Edge, Expr, Leaf, Part, Pattern, Required, Test, Variation};
use spoor_records::FieldPath;

use super::grams::{Anchors, Literal};
use super::sample::Sample;

const MAX_SPELLINGS: usize = 25;
pub const UNANCHORED: Anchors = Anchors { start: false, end: false };

#[derive(Clone, PartialEq, Eq, Hash)]
pub enum Clue {
    Literal(Literal),
    Number(Number),
    /// An address of this network.
    Address(Network),
    NonAscii,
    Present,
}

/// How many times the expressions ask for each clue.
pub type Demand<'a> = foldhash::HashMap<(Option<&'a FieldPath>, &'a Clue), u32>;

pub enum Need<'a> {
    /// In a field, or anywhere in the record's text.
    Clue(Option<&'a FieldPath>, Clue),
    /// No need at all when empty.
    All(Vec<Need<'a>>),
    Any(Vec<Need<'a>>),
}

impl<'a> Need<'a> {
    const NOTHING: Self = Self::All(Vec::new());

    pub fn of(expr: &'a Expr) -> Self {
        Self::for_outcome(expr, true)
    }

    pub fn is_nothing(&self) -> bool {
        matches!(self, Self::All(needs) if needs.is_empty())
    }

    pub fn count_clues<'n>(&'n self, demand: &mut Demand<'n>) {
        match self {
            Self::Clue(field, clue) => *demand.entry((*field, clue)).or_default() += 1,
            Self::All(needs) | Self::Any(needs) => needs.iter().for_each(|need| need.count_clues(demand)),
        }
    }

    /// A guess. What is short (`GET`) is common in logs, and what very many rules ask for is costly to report.
    pub fn is_rarely_met(&self, demand: &Demand<'_>, sample: &Sample<'a>) -> bool {
        match self {
            Self::Clue(field, clue @ Clue::Literal(Literal { bytes, .. })) => {
                bytes.len() >= 6 && demand[&(*field, clue)] <= 256 && !sample.may_hold(*field, bytes)
            }
            Self::Clue(..) => false,
            Self::All(needs) => needs.iter().any(|need| need.is_rarely_met(demand, sample)),
            Self::Any(needs) => needs.iter().all(|need| need.is_rarely_met(demand, sample)),
        }
    }

    fn for_outcome(expr: &'a Expr, outcome: bool) -> Self {
        let each = |terms: &'a [Expr]| terms.iter().map(move |term| Self::for_outcome(term, outcome));
        match (expr, outcome) {
            (Expr::And(terms), true) | (Expr::Or(terms), false) => Self::all(each(terms)),
            (Expr::Or(terms), true) | (Expr::And(terms), false) => Self::any(each(terms)),
            (Expr::Not(inner), _) => Self::for_outcome(inner, !outcome),
            (Expr::Leaf(leaf), true) => Self::of_leaf(leaf),
            (Expr::Leaf(_), false) => Self::NOTHING,
        }
    }

    fn all(needs: impl Iterator<Item = Self>) -> Self {
        let mut needs: Vec<_> = needs.filter(|need| !need.is_nothing()).collect();
        if needs.len() == 1 { needs.remove(0) } else { Self::All(needs) }
    }

    fn any(needs: impl Iterator<Item = Self>) -> Self {
        match needs.map(|need| (!need.is_nothing()).then_some(need)).collect::<Option<Vec<_>>>() {
            None => Self::NOTHING,
            Some(mut needs) if needs.len() == 1 => needs.remove(0),
            Some(needs) => Self::Any(needs),
        }
    }

    fn of_leaf(Leaf { field, test }: &'a Leaf) -> Self {
        let field = field.as_ref();
        let need = match test {
            Test::Null | Test::Since(_) | Test::Format(_) | Test::AsWritten(_) => return Self::NOTHING,
            Test::Pattern(_) => {
                Self::any([test].into_iter().chain(&test.respelt()).map(|it| Self::of_spelling(field, it)))
            }
            Test::Compare(Comparison::Equal, number) if field.is_some() => {
                Self::Clue(field, Clue::Number(*number))
            }
            Test::Joined { first, .. } => Self::of_required(&[field, Some(first)], test.required()),
            _ => Self::of_required(&[field], test.required()),
        };
        if need.is_nothing() && field.is_some() { Self::Clue(field, Clue::Present) } else { need }
    }

    /// The scan takes the marks out of a hash by itself.
    fn of_spelling(field: Option<&'a FieldPath>, test: &Test) -> Self {
        let Test::Pattern(pattern) = test else { return Self::NOTHING };
        if test.variation() == Some(Variation::Port) {
            return Self::of_pattern(
                field,
                &Pattern { start: Edge::Open, end: Edge::Open, ..pattern.clone() },
            );
        }
        match Self::of_pattern(field, pattern) {
            // Rules against look-alike letters list dozens, and nearly every value is plain ASCII.
            need if need.is_nothing() && pattern.as_literal().is_some_and(|text| !text.is_ascii()) => {
                Self::Clue(field, Clue::NonAscii)
            }
            need => need,
        }
    }

    /// Each literal is in one of the fields.
    fn of_required(fields: &[Option<&'a FieldPath>], required: Required) -> Self {
        let each = |terms: Vec<Required>| terms.into_iter().map(move |term| Self::of_required(fields, term));
        match required {
            Required::All(terms) => Self::all(each(terms)),
            Required::Any(terms) => Self::any(each(terms)),
            Required::Literal(spoor_query::Literal { text, .. }) | Required::SpacedHash(text) => {
                Self::any(fields.iter().map(|&field| Self::of_pattern(field, &Pattern::substring(&text))))
            }
            Required::Network(network) => {
                Self::any(fields.iter().map(|&field| Self::Clue(field, Clue::Address(network))))
            }
        }
    }

    /// Every stretch between wildcards must be there, in one of its spellings.
    fn of_pattern(field: Option<&'a FieldPath>, pattern: &Pattern) -> Self {
        let mut stretches = Vec::new();
        let mut spellings = vec![String::new()];
        let mut cut =
            |spellings: &mut Vec<String>| stretches.push(std::mem::replace(spellings, vec![String::new()]));
        for part in &pattern.parts {
            match part {
                Part::Literal(text) => {
                    for (at, piece) in text.split(has_other_case).enumerate() {
                        if at > 0 {
                            cut(&mut spellings);
                        }
                        spellings.iter_mut().for_each(|spelling| spelling.push_str(piece));
                    }
                }
                Part::OneOf(chars)
                    if spellings.len() * chars.len() <= MAX_SPELLINGS
                        && !chars.iter().copied().any(has_other_case) =>
                {
                    let longer =
                        spellings.iter().flat_map(|text| chars.iter().map(move |c| format!("{text}{c}")));
                    spellings = longer.collect();
                }
                _ => cut(&mut spellings),
            }
        }
        cut(&mut spellings);
        let last = stretches.len() - 1;
        Self::all(stretches.iter().enumerate().map(|(at, spellings)| {
            let start = at == 0 && pattern.start == Edge::Value;
            let end = at == last && pattern.end == Edge::Value;
            let anchors = if field.is_some() { Anchors { start, end } } else { UNANCHORED };
            Self::any(spellings.iter().map(|text| Self::literal(field, text.as_bytes(), anchors)))
        }))
    }

    /// Very short literals turn up everywhere, and cost more to report than they save.
    fn literal(field: Option<&'a FieldPath>, bytes: &[u8], anchors: Anchors) -> Self {
        let least = if anchors == UNANCHORED { 2 } else { 1 };
        if bytes.len() < least {
            return Self::NOTHING;
        }
        Self::Clue(field, Clue::Literal(Literal { bytes: bytes.to_ascii_lowercase().into(), anchors }))
    }
}

/// The scan folds only ASCII, so other letters must be stepped over.
fn has_other_case(c: char) -> bool {
    !c.is_ascii() && (c.is_lowercase() || c.to_lowercase().ne([c]) || c.to_uppercase().ne([c]))
}
