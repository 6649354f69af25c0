//! Keeping the number of runs logarithmic in the number of rows.

use std::ops::Range;
use std::sync::Arc;

use futures::TryStreamExt;

use super::{Run, RunWriter, scan};
use crate::log::RunRef;
use crate::state::rows;
use crate::{CatalogError, Snapshot};

/// A row is rewritten only into a run at least this many times as large.
const GROWTH: u64 = 4;
/// A compaction starts again if the leader changes, so none should take more than minutes.
const RUN_ROWS_MAX: u64 = 128_000_000;
const INPUTS_MAX: usize = 24;

/// Which neighbouring runs to merge, given their rows, oldest first.
pub fn choose_compaction(rows: &[u64]) -> Option<Range<usize>> {
    (0..rows.len()).find_map(|start| {
        let (mut total, mut largest, mut chosen) = (0, 0, None);
        for (end, &size) in (start + 1..).zip(&rows[start..]).take(INPUTS_MAX) {
            total += size;
            largest = largest.max(size);
            // Small runs that lie before larger ones would otherwise stay for ever.
            let worthwhile = total >= largest * GROWTH || (end - start == INPUTS_MAX && end > start + 1);
            if total <= RUN_ROWS_MAX && worthwhile {
                chosen = Some(start..end);
            }
        }
        chosen
    })
}

/// `oldest` says that no run lies before the inputs, so that there is nothing left for a row to hide.
pub async fn compact(
    inputs: Vec<Arc<Run>>,
    oldest: bool,
    snapshot: &Snapshot,
    mut writer: RunWriter<'_>,
) -> Result<Option<RunRef>, CatalogError> {
    let scans: Vec<_> = inputs.into_iter().map(|run| run.scan(rows::all_keys())).collect();
    let mut blocks = scan::merge(scans);
    while let Some(block) = blocks.try_next().await? {
        for row in block {
            if (row.1.is_some() || !oldest) && !rows::is_obsolete(&row.0, snapshot) {
                writer.push(row).await?;
            }
        }
        tokio::task::coop::consume_budget().await;
    }
    writer.finish().await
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
}
