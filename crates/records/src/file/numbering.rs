//! Gives the records of an excerpt the numbers that they have in their file.

use std::collections::VecDeque;
use std::ops::Range;

/// The default counts from 1. Records beyond those that it knows, which another reading may find, follow the highest.
#[derive(Clone, Debug, Default)]
pub struct Numbering {
    runs: VecDeque<Range<u64>>,
    highest: u64,
}

impl FromIterator<u64> for Numbering {
    fn from_iter<T: IntoIterator<Item = u64>>(numbers: T) -> Self {
        let mut runs = VecDeque::<Range<u64>>::new();
        for number in numbers {
            match runs.back_mut().filter(|run| run.end == number) {
                Some(run) => run.end += 1,
                None => runs.push_back(number..number + 1),
            }
        }
        Self { runs, highest: 0 }
    }
}

impl Numbering {
    /// The next record's number, and how many follow in a row from there. A block has no others.
    pub(crate) fn next_run(&self) -> (u64, Option<u64>) {
        self.runs.front().map_or((self.highest + 1, None), |run| (run.start, Some(run.end - run.start)))
    }

    pub(crate) fn advance(&mut self, records: u64) {
        let (first, most) = self.next_run();
        if records > 0 {
            self.highest = self.highest.max(first + records - 1);
        }
        match most {
            Some(most) if records < most => self.runs[0].start += records,
            Some(most) if records == most => drop(self.runs.pop_front()),
            // The lines of a broken record cannot be parted, and no number may be given twice.
            _ => {
                self.runs.iter_mut().for_each(|run| run.start = run.start.max(self.highest + 1));
                self.runs.retain(|run| !run.is_empty());
            }
        }
    }
}
