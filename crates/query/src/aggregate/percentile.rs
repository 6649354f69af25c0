//! Exact percentiles. Each different number is kept once with its count, so sizes and ports take little room.

use bigdecimal::{BigDecimal, ToPrimitive};
use foldhash::HashMap;
use serde::{Deserialize, Serialize};

use super::cell::Cell;
use super::memory::SLACK;
use crate::text::Number;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Distribution(HashMap<Number, u64>);

impl Distribution {
    /// Adds what it allocates to `bytes`.
    pub fn add(&mut self, number: Number, times: u64, bytes: &mut usize) {
        *self.0.entry(number).or_insert_with(|| {
            *bytes += SLACK * (size_of::<(Number, u64)>() + 1);
            0
        }) += times;
    }

    pub fn merge(&mut self, other: Self, bytes: &mut usize) {
        other.0.into_iter().for_each(|(number, times)| self.add(number, times, bytes));
    }

    /// It lies on the line between the two nearest numbers, as a counting rule's and SQL's `percentile_cont` do.
    pub fn percentile(&self, percent: Number) -> Option<Cell> {
        let mut rising = Vec::from_iter(&self.0);
        rising.sort_unstable();
        let at = |rank: u64| {
            let mut passed = 0;
            let found = rising.iter().find(|(_, times)| {
                passed += **times;
                passed > rank
            });
            found.map(|(number, _)| number.to_decimal())
        };
        let last_rank = self.0.values().sum::<u64>().checked_sub(1)?;
        let rank = percent.to_decimal() * BigDecimal::new(last_rank.into(), 2);
        let whole = rank.to_u64()?;
        let below = at(whole)?;
        let step = at(whole + 1).map(|above| above - &below).unwrap_or_default();
        Some(Cell::number((below + step * (rank - BigDecimal::from(whole))).normalized().to_plain_string()))
    }
}
