//! The most that a group's stored matches could add to a threshold, known without reading them.
//!
//! Nearly all groups of a crowd are far from their threshold. For those no page need come back, so a round costs the
//! same however many there are. A bound may be too high, which costs a read, but never too low.

use spoor_query::Comparison;

use super::event::Event;
use crate::counting::{Counting, Measure, nearest_float};

/// A part of a threshold, rounded up.
pub type Part = u8;
pub const WHOLE: Part = Part::MAX;

/// The least measure that meets a rule. Zero if no bound can rule a window out.
#[derive(Clone, Copy)]
pub struct Threshold {
    least: f64,
    is_sum: bool,
}

impl Threshold {
    pub fn of(rule: &Counting) -> Self {
        let is_sum = rule.measure == Measure::Sum;
        let floors = rule.bounds.iter().filter(|_| rule.is_threshold()).map(|(comparison, bound)| {
            let is_exceeded = *comparison == Comparison::Greater && !is_sum && bound.is_integer();
            nearest_float(bound) + f64::from(is_exceeded)
        });
        Self { least: floors.fold(0.0, f64::max), is_sum }
    }

    pub fn part<'a>(self, events: impl Iterator<Item = &'a Event>) -> Part {
        if self.least < f64::MIN_POSITIVE {
            return WHOLE;
        }
        let most: f64 =
            events.map(|it| if self.is_sum { f64::from_bits(it.value).max(0.0) } else { 1.0 }).sum();
        // The margin is far above what doubles lose in such a sum.
        (most / self.least * f64::from(WHOLE) * 1.000_001).ceil() as Part
    }
}
