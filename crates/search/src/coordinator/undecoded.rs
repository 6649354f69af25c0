//! Finds where text that could not be decoded may hold what a query seeks.
//!
//! An answer that finds nothing is taken for an all-clear, so it names those times as gaps. One that finds something only
//! gets a warning: a client can put such text into a log, and must not make every answer partial.

use futures::{StreamExt, TryStreamExt};
use spoor_catalog::{Ledger, Undecoded};
use spoor_model::{SourceId, TimeRange};

use super::Question;
use super::question::Selection;
use crate::job::Goal;

/// Of one source. With more, its whole range is named.
const MOST_FILES_READ: usize = 10_000;

/// The ledger may be later than the selection's snapshot.
pub async fn gaps(
    ledger: &Ledger,
    selection: &Selection,
    question: &Question,
) -> Vec<(SourceId, TimeRange, &'static str)> {
    let (mut gaps, mut is_ascii) = (Vec::new(), None);
    for &id in selection.sources.keys() {
        let totals = selection.snapshot.source(id).map(|state| state.totals).unwrap_or_default();
        if totals.files_undecoded == 0 {
            continue;
        }
        let (harmless, mut unseen) = match *is_ascii.get_or_insert_with(|| seeks_only_ascii(question)) {
            true => (Undecoded::BeyondAscii, totals.files_hiding_ascii),
            false => (Undecoded::Nothing, totals.files_undecoded),
        };
        let mut files = ledger.undecoded_files(id).take(MOST_FILES_READ);
        while unseen > 0
            && let Ok(Some(file)) = files.try_next().await
        {
            if file.undecoded() > harmless && file.seq <= selection.snapshot.seq() {
                gaps.push((id, file.undecoded_time(), reason(file.undecoded())));
                unseen -= 1;
            }
        }
        // There are too many, the ledger cannot be read, or one has changed since the snapshot.
        if unseen > 0 {
            gaps.push((
                id,
                TimeRange::ALL,
                "some text could not be decoded; mend its files, or dismiss them",
            ));
        }
    }
    gaps
}

fn seeks_only_ascii(question: &Question) -> bool {
    match &question.goal {
        Goal::Sweep(indicators) => indicators.iter().all(|it| it.to_index_expr().tests_only_ascii()),
        // The text has the later stages too.
        _ => question.text.is_ascii() && question.filters.iter().all(|it| it.tests_only_ascii()),
    }
}

fn reason(undecoded: Undecoded) -> &'static str {
    match undecoded {
        Undecoded::Nothing | Undecoded::BeyondAscii => {
            "text beyond ASCII could not be decoded; set the source's encoding and reindex it, or dismiss its files"
        }
        Undecoded::Values => {
            "values past the limits of decoding could not be decoded; look at their files, and dismiss them"
        }
        Undecoded::Lines => {
            "lines that are compressed or in another encoding could not be decoded; save their files as UTF-8, or dismiss them"
        }
    }
}
