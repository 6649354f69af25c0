//! Compares the values of two fields.

use std::cmp::Ordering;

use smallvec::SmallVec;

use crate::text::{Number, WideTime, fold_into};
use crate::{Comparison, Relation};

/// With more values on the other side, trying every pair would take time by the square of their number.
const FEW_VALUES: usize = 8;

/// Whether any one of our values relates so to any one of theirs.
pub(super) fn any_relates<'a>(
    mut ours: impl Iterator<Item = &'a [u8]>,
    relation: Relation,
    theirs: impl Iterator<Item = &'a [u8]>,
    case_sensitive: bool,
    buffer: &mut Vec<u8>,
) -> bool {
    let theirs = SmallVec::<[_; FEW_VALUES]>::from_iter(theirs);
    let folded = |text: &[u8]| {
        let mut folded = Vec::new();
        if case_sensitive {
            folded.extend(text)
        } else {
            fold_into(text, &mut folded)
        }
        folded
    };
    let their_texts = || theirs.iter().map(|text| folded(text));
    match (relation, theirs.len() > FEW_VALUES) {
        (Relation::Equals, true) => any_compares(ours.map(folded), Comparison::Equal, their_texts()),
        (Relation::Differs, true) => any_compares(ours.map(folded), Comparison::NotEqual, their_texts()),
        (Relation::Order(comparison), true) => {
            let ours = Vec::from_iter(ours);
            let numbers = |all: &[&[u8]]| Vec::from_iter(all.iter().filter_map(|it| number(it)));
            let times = |all: &[&[u8]]| Vec::from_iter(all.iter().filter_map(|it| time_alone(it)));
            any_compares(numbers(&ours), comparison, numbers(&theirs))
                || any_compares(times(&ours), comparison, times(&theirs))
        }
        _ => ours.any(|own| theirs.iter().any(|other| relates(own, relation, other, case_sensitive, buffer))),
    }
}

/// If any of theirs does, then the least, the greatest or the nearest does.
fn any_compares<T: Ord>(
    ours: impl IntoIterator<Item = T>,
    comparison: Comparison,
    theirs: impl IntoIterator<Item = T>,
) -> bool {
    let mut theirs = Vec::from_iter(theirs);
    theirs.sort_unstable();
    ours.into_iter().any(|own| {
        let nearest = theirs.get(theirs.partition_point(|other| *other < own));
        [theirs.first(), theirs.last(), nearest].into_iter().flatten().any(|it| comparison.holds(own.cmp(it)))
    })
}

fn relates(
    value: &[u8],
    relation: Relation,
    other: &[u8],
    case_sensitive: bool,
    buffer: &mut Vec<u8>,
) -> bool {
    let (value, other) = if case_sensitive {
        (value, other)
    } else {
        buffer.clear();
        fold_into(value, buffer);
        let length = buffer.len();
        fold_into(other, buffer);
        buffer.split_at(length)
    };
    match relation {
        Relation::Equals => value == other,
        Relation::Differs => value != other,
        Relation::Contains => memchr::memmem::find(value, other).is_some(),
        Relation::StartsWith => value.starts_with(other),
        Relation::EndsWith => value.ends_with(other),
        Relation::Order(comparison) => order(value, other).is_some_and(|it| comparison.holds(it)),
    }
}

/// None unless both are numbers or both are times.
fn order(value: &[u8], other: &[u8]) -> Option<Ordering> {
    match (number(value), number(other)) {
        (Some(value), Some(other)) => Some(value.cmp(&other)),
        (None, None) => Some(WideTime::parse(value)?.cmp(&WideTime::parse(other)?)),
        _ => None,
    }
}

fn number(text: &[u8]) -> Option<Number> {
    Number::parse(text.trim_ascii())
}

/// Digits alone are a number, though `20260301` is a date in ISO 8601.
fn time_alone(text: &[u8]) -> Option<WideTime> {
    WideTime::parse(text).filter(|_| number(text).is_none())
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::seq::IndexedRandom;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn long_lists_relate_as_some_pair_of_their_values_does() {
        use Comparison::*;
        let values =
            ["a", "A", "b", "1", "1.0", "2", "20260301", "2026-03-01T00:00:00Z", "2026-03-02T00:00:00Z"];
        let orders = [Less, LessOrEqual, Equal, NotEqual, GreaterOrEqual, Greater].map(Relation::Order);
        let mut random = StdRng::seed_from_u64(1);
        for relation in orders.into_iter().chain([Relation::Equals, Relation::Differs]).cycle().take(4000) {
            let [ours, theirs] = [1, FEW_VALUES].map(|copies| {
                let kinds =
                    (0..random.random_range(0..4)).map(|_| values.choose(&mut random).unwrap().as_bytes());
                Vec::from_iter(kinds).repeat(copies + 1)
            });
            let (cased, buffer) = (random.random(), &mut Vec::new());
            let expected = ours.iter().any(|a| theirs.iter().any(|b| relates(a, relation, b, cased, buffer)));
            assert_eq!(any_relates(ours.into_iter(), relation, theirs.into_iter(), cased, buffer), expected);
        }
    }
}
