//! What one line adds to a measure. As in a search, each element of an array is a value.

use std::collections::BTreeSet;

use bigdecimal::BigDecimal;
use spoor_query::text::Number;
use xxhash_rust::xxh3::Xxh3;

use super::{Measure, decimal, shortest};

/// Of one line. Each takes the room of a match.
const MOST_VALUES: usize = 100_000;

pub struct Measured {
    /// A number's bits or a text's hash.
    pub first: u64,
    /// All the values, between spaces, if there are several or a double would round the one.
    pub spelt: Option<String>,
}

fn bits(number: Number) -> u64 {
    number.to_f64().clamp(f64::MIN, f64::MAX).to_bits()
}

fn is_rounded(number: &Number) -> bool {
    shortest(f64::from_bits(bits(*number))) != *number
}

fn spell<T: ToString>(values: impl IntoIterator<Item = T>) -> String {
    Vec::from_iter(values.into_iter().map(|value| value.to_string())).join(" ")
}

impl Measured {
    pub fn only(first: u64) -> Self {
        Self { first, spelt: None }
    }

    /// Each value has a text for each field.
    pub fn texts<'a>(values: impl IntoIterator<Item = &'a [String]>) -> Option<Self> {
        let mut hashes = BTreeSet::new();
        for texts in values {
            let mut hash = Xxh3::new();
            for text in texts {
                hash.update(&(text.len() as u64).to_le_bytes());
                hash.update(text.as_bytes());
            }
            if hashes.len() < MOST_VALUES {
                hashes.insert(hash.digest());
            }
        }
        Some(Self { first: *hashes.first()?, spelt: (hashes.len() > 1).then(|| spell(&hashes)) })
    }

    pub fn numbers(measure: Measure, texts: &[String]) -> Option<Self> {
        let numbers = texts.iter().filter_map(|text| Number::parse(text.trim_ascii().as_bytes()));
        let mut numbers = numbers.filter(|number| number.to_f64().is_finite()).peekable();
        numbers.peek()?;
        let numbers = match measure {
            Measure::Sum if texts.len() > 1 => {
                vec![Number::parse(numbers.map(decimal).sum::<BigDecimal>().to_string().as_bytes())?]
            }
            Measure::Min => vec![numbers.min()?],
            Measure::Max => vec![numbers.max()?],
            _ => numbers.take(MOST_VALUES).collect(),
        };
        let is_spelt = numbers.len() > 1 || is_rounded(&numbers[0]);
        Some(Self { first: bits(numbers[0]), spelt: is_spelt.then(|| spell(numbers)) })
    }

    /// Each number comes with itself if a double would round it.
    pub fn values(self, measure: Measure) -> Vec<(u64, Option<Number>)> {
        let Some(spelt) = self.spelt else { return vec![(self.first, None)] };
        let value = |text: &str| match measure {
            Measure::Distinct | Measure::Share => Some((text.parse().ok()?, None)),
            _ => Number::parse(text.as_bytes()).map(|it| (bits(it), Some(it).filter(is_rounded))),
        };
        spelt.split(' ').filter_map(value).collect()
    }
}
