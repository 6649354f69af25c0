//! A sum with no rounding, so that it is the same however the lines were divided among workers.

use bigdecimal::BigDecimal;
use serde::{Deserialize, Serialize};

use super::cell::Cell;
use crate::text::{Number, nearest_double};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Sum {
    terms: u64,
    /// The running total is `units × 10^exponent`, plus whatever did not fit.
    units: i128,
    exponent: i16,
    overflow: Option<Box<Overflow>>,
}

/// `BigDecimal` deserialises only from self-describing formats, so it travels as text.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
struct Overflow(BigDecimal);

impl From<Overflow> for String {
    fn from(overflow: Overflow) -> Self {
        overflow.0.to_string()
    }
}

impl TryFrom<String> for Overflow {
    type Error = bigdecimal::ParseBigDecimalError;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse().map(Self)
    }
}

impl Sum {
    pub fn add(&mut self, number: Number) {
        let (units, exponent) = number.parts();
        self.terms += 1;
        self.add_units(units, exponent);
    }

    pub fn merge(&mut self, other: Self) {
        self.terms += other.terms;
        self.add_units(other.units, other.exponent);
        if let Some(overflow) = other.overflow {
            self.overflow.get_or_insert_default().0 += overflow.0;
        }
    }

    fn add_units(&mut self, units: i128, exponent: i16) {
        let finest = self.exponent.min(exponent);
        let align = |units: i128, from: i16| match from.abs_diff(finest) {
            0 => Some(units),
            places => units.checked_mul(10i128.checked_pow(places.into())?),
        };
        match align(self.units, self.exponent).zip(align(units, exponent)).and_then(|(a, b)| a.checked_add(b))
        {
            Some(total) => (self.units, self.exponent) = (total, finest),
            None => self.overflow.get_or_insert_default().0 += decimal(units, exponent),
        }
    }

    fn exact(&self) -> Option<BigDecimal> {
        let total = self.overflow.iter().fold(decimal(self.units, self.exponent), |sum, more| sum + &more.0);
        (self.terms > 0).then(|| total.normalized())
    }

    pub fn total(&self) -> Cell {
        self.exact().map_or(Cell::Null, |total| Cell::number(total.to_plain_string()))
    }

    /// Rounded once, to the nearest double.
    pub fn mean(&self) -> Cell {
        let mean = self.exact().map(|total| nearest_double(&(total / BigDecimal::from(self.terms))));
        mean.map_or(Cell::Null, Cell::number)
    }
}

/// The sums of some numbers and of their squares. Being exact, they lose nothing when one is taken from the other.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Spread {
    numbers: Sum,
    squares: Sum,
}

impl Spread {
    pub fn add(&mut self, number: Number) {
        let (units, exponent) = number.parts();
        self.numbers.add(number);
        self.squares.terms += 1;
        match units.checked_mul(units) {
            Some(square) => self.squares.add_units(square, 2 * exponent),
            None => self.squares.overflow.get_or_insert_default().0 += number.to_decimal().square(),
        }
    }

    pub fn merge(&mut self, other: Self) {
        self.numbers.merge(other.numbers);
        self.squares.merge(other.squares);
    }

    /// The standard deviation of a sample, as the nearest double.
    pub fn deviation(&self) -> Cell {
        let deviation = || {
            let count = BigDecimal::from(Some(self.numbers.terms).filter(|&count| count > 1)?);
            let scatter = &count * self.squares.exact()? - self.numbers.exact()?.square();
            let variance = scatter / (count.square() - count);
            Some(nearest_double(&variance.sqrt()?)).filter(|it| it.is_finite())
        };
        deviation().map_or(Cell::Null, Cell::number)
    }
}

fn decimal(units: i128, exponent: i16) -> BigDecimal {
    BigDecimal::new(units.into(), -i64::from(exponent))
}
