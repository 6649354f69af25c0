//! Finds where text that could not be decoded may hold what a query seeks.
//!
//! An answer may lack lines of those times whatever else it has found, so it names them as gaps.

use futures::{StreamExt, TryStreamExt};
use spoor_catalog::{FileEntry, Ledger, SourceState, Undecoded};
use spoor_model::{Reading, SourceId, TimeRange};
use spoor_query::{Expr, Input};

use super::Question;
use super::question::Selection;
use crate::job::{Fields, Goal};
use crate::{GapCode, GapReason};

/// Of one source. With more, its whole range is named.
pub const MOST_FILES_READ: usize = 10_000;
const AWAITED: GapReason = GapReason::fixed(
    GapCode::OlderReading,
    "some files await a new reading after an upgrade, which may find more",
);
const SOMEWHERE: GapReason =
    GapReason::fixed(GapCode::Undecoded, "some text could not be decoded; mend its files, or dismiss them");

/// The ledger may be later than the selection's snapshot.
pub async fn gaps(
    ledger: &Ledger,
    selection: &Selection,
    question: &Question,
) -> Vec<(SourceId, TimeRange, GapReason)> {
    let (mut gaps, mut most_harmless) = (Vec::new(), None);
    for state in selection.unusual_sources() {
        let (id, totals) = (state.source.id, state.totals);
        // The files of an earlier release are listed by the migration.
        let has_unlisted = !state.is_migrated && totals.records_read_in_part > 0;
        let awaited = state.reindexing.awaited().filter(|_| totals.records > 0);
        if totals.files_undecoded == 0 && !has_unlisted && awaited.is_none() {
            continue;
        }
        let mut harmless = *most_harmless.get_or_insert_with(|| harmless_to(question));
        // Spoor encodes nothing in its own records. What looks encoded there is a query, just as it was typed.
        if state.source.is_internal() {
            harmless = harmless.max(Undecoded::Values);
        }
        // Format 4 lost a word of ASCII after a character of Shift JIS, and took deflate for stray bytes.
        let has_old = times_in_doubt(state).is_some();
        let at_worst = if has_old && harmless < Undecoded::Lines && !state.source.is_internal() {
            Undecoded::Nothing
        } else {
            harmless
        };
        let mut unseen = match at_worst {
            Undecoded::Nothing => totals.files_undecoded,
            Undecoded::BeyondAscii | Undecoded::Values => totals.files_hiding_ascii,
            Undecoded::Lines | Undecoded::Unknown => break,
        };
        gaps.extend(awaited.map(|time| (id, time, AWAITED)));
        if has_unlisted {
            gaps.push((id, TimeRange::ALL, reason(Undecoded::Unknown)));
        }
        let mut files = ledger.undecoded_files(id).take(MOST_FILES_READ);
        while unseen > 0
            && let Ok(Some(file)) = files.try_next().await
        {
            if file.seq > selection.snapshot.seq() {
                continue;
            }
            unseen -= u64::from(file.undecoded() > at_worst.min(Undecoded::BeyondAscii));
            if file.undecoded() > harmless {
                gaps.push((id, file.undecoded_time(), reason(file.undecoded())));
            } else if file.undecoded() > at_worst && is_in_doubt(&file, state) {
                gaps.push((id, file.undecoded_time(), reason(Undecoded::Unknown)));
            }
        }
        // There are too many, the ledger cannot be read, or one has changed since the snapshot.
        if unseen > 0 {
            gaps.push((id, TimeRange::ALL, SOMEWHERE));
        }
    }
    gaps
}

/// Whether it awaits format 6's reading or a later one. The ledger tells what may have been missed in a file that has had that.
pub fn is_in_doubt(file: &FileEntry, state: &SourceState) -> bool {
    file.facts.reading.version < state.reindexing.reading().min(Reading::OF_FORMAT_6)
}

/// None unless the source has such files that are known to await today's reading, or to be kept from it.
pub fn times_in_doubt(state @ SourceState { totals, reindexing, .. }: &SourceState) -> Option<TimeRange> {
    let has_some = totals.records > 0 && (are_doubted_files_due(state) || totals.files_kept > 0);
    reindexing.may_be_misread().filter(|_| has_some)
}

pub fn are_doubted_files_due(SourceState { reindexing, .. }: &SourceState) -> bool {
    reindexing.is_upgrading() && reindexing.awaited_survey().is_none() && reindexing.is_from_before_format_6()
}

/// The worst kind that cannot change the answer.
fn harmless_to(question: &Question) -> Undecoded {
    let seeks_only_ascii = match &question.goal {
        // Records that are asked for by number are shown as they are.
        Goal::Lines(goal) if goal.within.is_some() => return Undecoded::Unknown,
        Goal::Lines(goal) if question.filters == [Expr::TRUE] && !reads_fields(&goal.fields) => {
            return Undecoded::Values;
        }
        Goal::Aggregate { .. } if !question.reads_all_it_finds() => return Undecoded::Values,
        Goal::Sweep(indicators) => indicators.iter().all(|it| it.to_index_expr().tests_only_ascii()),
        // The text has the later stages too.
        _ => question.text.is_ascii() && question.filters.iter().all(|it| it.tests_only_ascii()),
    };
    if seeks_only_ascii { Undecoded::BeyondAscii } else { Undecoded::Nothing }
}

fn reads_fields(fields: &Fields) -> bool {
    matches!(fields, Fields::Only(all) | Fields::Exactly(all) if all.iter().any(|it| matches!(it, Input::Field(_))))
}

fn reason(undecoded: Undecoded) -> GapReason {
    let text = match undecoded {
        Undecoded::Nothing | Undecoded::BeyondAscii => {
            "text beyond ASCII could not be decoded; set the source's encoding and reindex it, or dismiss its files"
        }
        Undecoded::Values => {
            "values past the limits of decoding could not be decoded; look at their files, and dismiss them"
        }
        Undecoded::Unknown => {
            "some text could not be decoded by an earlier release; reindex the source, or dismiss its files"
        }
        Undecoded::Lines => {
            "lines that are compressed or in another encoding could not be decoded; save their files as UTF-8, or dismiss them"
        }
    };
    GapReason::fixed(GapCode::Undecoded, text)
}
