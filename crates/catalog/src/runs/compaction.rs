//! Keeping the number of runs logarithmic in the number of rows.

use std::ops::Range;

use futures::TryStreamExt;

use super::{RunWriter, Series, scan};
use crate::log::{Compaction, Compactions, RunRef};
use crate::state::rows::{self, Key};
use crate::{CatalogError, Snapshot};

/// A row is rewritten only into a run at least this many times as large.
const GROWTH: u64 = 4;
/// Runs are merged for their number alone only up to this size, or the largest would be written again and again.
const CROWDED_ROWS_MAX: u64 = 128_000_000;
const INPUTS_MAX: usize = 24;

/// Which neighbouring series to merge, given their rows, oldest first.
pub fn choose_compaction(rows: &[u64]) -> Option<Range<usize>> {
    (0..rows.len()).find_map(|start| {
        let (mut total, mut largest, mut chosen) = (0, 0, None);
        for (end, &size) in (start + 1..).zip(&rows[start..]).take(INPUTS_MAX) {
            total += size;
            largest = largest.max(size);
            // Small runs that lie before larger ones would otherwise stay for ever.
            let is_crowded = end - start == INPUTS_MAX && total <= CROWDED_ROWS_MAX;
            if is_crowded || total >= largest * GROWTH {
                chosen = Some(start..end);
            }
        }
        chosen
    })
}

/// What one step of a compaction has done.
pub struct Step {
    output: Option<RunRef>,
    /// `None` if it was the last.
    next_key: Option<Key>,
}

/// Merges up to `rows_max` rows, from the key `from`. `oldest` says that no run lies before the inputs, so that there is
/// nothing left for a row to hide.
pub async fn compact(
    inputs: &[Series<'_>],
    (from, mut rows_max): (Key, u64),
    oldest: bool,
    snapshot: &Snapshot,
    mut writer: RunWriter<'_>,
) -> Result<Step, CatalogError> {
    let keys = from..rows::all_keys().end;
    let mut blocks = scan::merge(Vec::from_iter(inputs.iter().map(|series| series.scan(keys.clone()))));
    while let Some(block) = blocks.try_next().await? {
        for row in block {
            if rows_max == 0 {
                return Ok(Step { output: writer.finish().await?, next_key: Some(row.0) });
            }
            rows_max -= 1;
            if (row.1.is_some() || !oldest) && !rows::is_obsolete(&row.0, snapshot) {
                writer.push(row).await?;
            }
        }
        tokio::task::coop::consume_budget().await;
    }
    Ok(Step { output: writer.finish().await?, next_key: None })
}

impl Step {
    pub fn record(self, mut compaction: Compaction, runs: &mut Vec<RunRef>, all: &mut Compactions) {
        let inputs = compaction.inputs_among(runs);
        all.unfinished.retain(|it| *it != compaction);
        if let Some(output) = self.output {
            runs.insert(inputs.end + compaction.outputs, output);
            if compaction.outputs > 0 {
                all.continuations.insert(output.name);
            }
            compaction.outputs += 1;
        }
        match self.next_key {
            Some(next_key) => all.unfinished.push(Compaction { next_key, ..compaction }),
            None => runs.drain(inputs).for_each(|input| _ = all.continuations.remove(&input.name)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_year_of_files_needs_few_runs_and_few_rewrites() {
        let (mut runs, mut added, mut written, mut most_runs) = (Vec::new(), 0, 0, 0);
        for flush in 0u64.. {
            let rows = 2_000 + flush * 7_919 % 30_000;
            runs.push(rows);
            added += rows;
            while let Some(inputs) = choose_compaction(&runs) {
                let merged = runs[inputs.clone()].iter().sum();
                runs.splice(inputs, [merged]);
                written += merged;
            }
            most_runs = most_runs.max(runs.len());
            if added > 730_000_000 {
                break;
            }
        }
        assert!(most_runs <= 40, "{most_runs} runs");
        assert!(written / added <= 7, "{} rewrites", written / added);
    }

    /// A lookup reads from every series that is too large for the cache.
    #[test]
    fn ten_billion_files_leave_few_large_series() {
        const ROWS_A_MINUTE: u64 = 7_000;
        let (mut runs, mut written, mut most_large_runs) = (Vec::new(), 0, 0);
        for _ in 0..10_000_000_000 / ROWS_A_MINUTE {
            runs.push(ROWS_A_MINUTE);
            while let Some(inputs) = choose_compaction(&runs) {
                let merged = runs[inputs.clone()].iter().sum();
                runs.splice(inputs, [merged]);
                written += merged;
            }
            most_large_runs = most_large_runs.max(runs.iter().filter(|&&rows| rows > 20_000_000).count());
        }
        println!("{most_large_runs} large runs at most, and {:.1} rewrites", written as f64 / 1e10);
        assert!(most_large_runs <= 14 && written <= 100_000_000_000);
    }
}
