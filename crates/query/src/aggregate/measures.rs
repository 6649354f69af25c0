//! One measure's running value for every group.

use std::cmp::Ordering;

use foldhash::HashSet;
use serde::{Deserialize, Serialize};
use spoor_model::{TimeRange, Timestamp};
use spoor_records::Record;

use super::cell::{Cell, Scalar};
use super::first_last::Sighting;
use super::memory::{SLACK, allocation};
use super::percentile::Distribution;
use super::sum::{Spread, Sum};
use super::values::ValueSet;
use crate::{Function, LineContext};

/// Indexed by group.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum Column {
    Counts(Vec<u64>),
    Sums(Vec<Sum>),
    Extremes { values: Vec<Cell>, greatest: bool },
    Sets(Vec<HashSet<Box<[u8]>>>),
    Distributions(Vec<Distribution>),
    Values(Vec<ValueSet>),
    Sightings { lines: Vec<Sighting>, latest: bool },
    Spreads(Vec<Spread>),
}

impl Column {
    pub fn new(function: &Function) -> Self {
        match function {
            Function::Count | Function::CountOf(_) => Self::Counts(Vec::new()),
            Function::Sum(_) | Function::Avg(_) => Self::Sums(Vec::new()),
            Function::Min(_) => Self::Extremes { values: Vec::new(), greatest: false },
            Function::Max(_) => Self::Extremes { values: Vec::new(), greatest: true },
            Function::Distinct(_) => Self::Sets(Vec::new()),
            Function::Percentile(..) | Function::Median(_) => Self::Distributions(Vec::new()),
            Function::Values(_) => Self::Values(Vec::new()),
            Function::First(_) => Self::Sightings { lines: Vec::new(), latest: false },
            Function::Last(_) => Self::Sightings { lines: Vec::new(), latest: true },
            Function::Stdev(_) => Self::Spreads(Vec::new()),
        }
    }

    /// Makes room for one more group. This and the other changes add what they allocate to `bytes`.
    pub fn push(&mut self, bytes: &mut usize) {
        fn push<T>(values: &mut Vec<T>, value: T) -> usize {
            values.push(value);
            SLACK * size_of::<T>()
        }
        *bytes += match self {
            Self::Counts(counts) => push(counts, 0),
            Self::Sums(sums) => push(sums, Sum::default()),
            Self::Extremes { values, .. } => push(values, Cell::Null),
            Self::Sets(sets) => push(sets, HashSet::default()),
            Self::Distributions(all) => push(all, Distribution::default()),
            Self::Values(sets) => push(sets, ValueSet::default()),
            Self::Sightings { lines, .. } => push(lines, Sighting::none()),
            Self::Spreads(all) => push(all, Spread::default()),
        };
    }

    #[inline]
    pub fn add(
        &mut self,
        group: usize,
        function: &Function,
        line: (&Record<'_>, LineContext<'_>),
        bytes: &mut usize,
    ) {
        let Some(input) = function.input() else { return self.count(group, 1) };
        if let Self::Sightings { lines, latest } = self {
            return lines[group].add(input, line, *latest, bytes);
        }
        let mut present = false;
        input.for_each(line.0, line.1, |value| {
            if value.is_empty_array() {
                return;
            }
            present = true;
            self.add_value(group, value, bytes);
        });
        self.count(group, present.into());
    }

    #[inline(always)]
    pub fn add_value(&mut self, group: usize, value: Scalar<'_>, bytes: &mut usize) {
        match (self, value) {
            (Self::Counts(_) | Self::Sightings { .. }, _) => {}
            (Self::Distributions(all), _) => {
                value.number().into_iter().for_each(|number| all[group].add(number, 1, bytes))
            }
            (Self::Values(sets), _) => sets[group].add(value, bytes),
            (Self::Sums(sums), _) => value.number().into_iter().for_each(|number| sums[group].add(number)),
            (Self::Spreads(all), _) => value.number().into_iter().for_each(|number| all[group].add(number)),
            (Self::Extremes { values, greatest }, _) => {
                let best = &mut values[group];
                if beats(value, best, *greatest) {
                    replace(best, value.to_cell(), bytes);
                }
            }
            (Self::Sets(sets), Scalar::Text { bytes: text, .. }) => insert(&mut sets[group], text, bytes),
            (Self::Sets(sets), Scalar::Time(time)) => {
                insert(&mut sets[group], &time.0.to_le_bytes()[..], bytes)
            }
        }
    }

    #[inline]
    fn count(&mut self, group: usize, lines: u64) {
        if let Self::Counts(counts) = self {
            counts[group] += lines;
        }
    }

    /// For a count, or the least or greatest of the lines' own times.
    pub fn add_unread(&mut self, group: usize, lines: u64, time: TimeRange, bytes: &mut usize) {
        self.count(group, lines);
        if let Self::Extremes { values, greatest } = self
            && !time.is_empty()
        {
            let value = Scalar::Time(if *greatest { Timestamp(time.to.0 - 1) } else { time.from });
            if beats(value, &values[group], *greatest) {
                replace(&mut values[group], value.to_cell(), bytes);
            }
        }
    }

    /// `groups` gives our group for each of the other's.
    pub fn merge(&mut self, other: Self, groups: &[usize], bytes: &mut usize) {
        let groups = groups.iter().copied();
        match (self, other) {
            (Self::Counts(ours), Self::Counts(theirs)) => {
                groups.zip(theirs).for_each(|(to, count)| ours[to] += count)
            }
            (Self::Sums(ours), Self::Sums(theirs)) => {
                groups.zip(theirs).for_each(|(to, sum)| ours[to].merge(sum))
            }
            (Self::Extremes { values: ours, greatest }, Self::Extremes { values: theirs, .. }) => {
                for (to, cell) in groups.zip(theirs) {
                    if cell.as_scalar().is_some_and(|value| beats(value, &ours[to], *greatest)) {
                        replace(&mut ours[to], cell, bytes);
                    }
                }
            }
            (Self::Sets(ours), Self::Sets(theirs)) => {
                for (to, set) in groups.zip(theirs) {
                    set.into_iter().for_each(|value| insert(&mut ours[to], value, bytes));
                }
            }
            (Self::Distributions(ours), Self::Distributions(theirs)) => {
                groups.zip(theirs).for_each(|(to, numbers)| ours[to].merge(numbers, bytes))
            }
            (Self::Values(ours), Self::Values(theirs)) => {
                groups.zip(theirs).for_each(|(to, set)| ours[to].merge(&set, bytes))
            }
            (Self::Sightings { lines: ours, latest }, Self::Sightings { lines: theirs, .. }) => {
                groups.zip(theirs).for_each(|(to, line)| ours[to].merge(line, *latest, bytes))
            }
            (Self::Spreads(ours), Self::Spreads(theirs)) => {
                groups.zip(theirs).for_each(|(to, spread)| ours[to].merge(spread))
            }
            _ => unreachable!("partials of one pipeline have the same measures"),
        }
    }

    pub fn cell(&self, group: usize, function: &Function) -> Cell {
        match self {
            Self::Counts(counts) => Cell::number(counts[group]),
            Self::Sums(sums) if matches!(function, Function::Avg(_)) => sums[group].mean(),
            Self::Sums(sums) => sums[group].total(),
            Self::Extremes { values, .. } => values[group].measured(),
            Self::Sets(sets) => Cell::number(sets[group].len()),
            Self::Distributions(all) => {
                function.percent().and_then(|percent| all[group].percentile(percent)).unwrap_or(Cell::Null)
            }
            Self::Values(sets) => sets[group].to_cell(),
            Self::Sightings { lines, .. } => lines[group].value.clone(),
            Self::Spreads(all) => all[group].deviation(),
        }
    }
}

/// A number beats any text at either end, so that the `-` of a web log is never the largest size.
fn beats(value: Scalar<'_>, best: &Cell, greatest: bool) -> bool {
    let Some(best) = best.as_scalar() else { return true };
    let ordering = match (value.number(), best.number()) {
        (Some(_), None) => return true,
        (None, Some(_)) => return false,
        (Some(ours), Some(theirs)) if ours != theirs => ours.cmp(&theirs),
        _ => value.compare(best),
    };
    ordering == if greatest { Ordering::Greater } else { Ordering::Less }
}

fn replace(cell: &mut Cell, new: Cell, bytes: &mut usize) {
    *bytes = *bytes + new.memory_bytes() - cell.memory_bytes();
    *cell = new;
}

fn insert(set: &mut HashSet<Box<[u8]>>, value: impl AsRef<[u8]> + Into<Box<[u8]>>, bytes: &mut usize) {
    if !set.contains(value.as_ref()) {
        *bytes += allocation(value.as_ref().len()) + SLACK * (size_of::<Box<[u8]>>() + 1);
        set.insert(value.into());
    }
}
