//! Names the times of the files that an upgrade has still to read, for the answers that those could change.

use spoor_catalog::SourceState;
use spoor_model::{SourceId, TimeRange};
use spoor_query::{Edge, Expr, Part, Test};

use super::Question;
use super::coverage;
use super::misreadings::{Dependence, dependence};
use super::question::Selection;
use crate::job::Goal;
use crate::{GapCode, GapReason};

/// As many as a search for the start of a hash needs.
const FEWEST_DIGITS_OF_A_HASH: usize = 12;
const MARKED: GapReason = GapReason::fixed(
    GapCode::OlderReading,
    "this release reads some files otherwise, and the upgrade has yet to index them again",
);
const PASSED_OVER: GapReason = GapReason::fixed(
    GapCode::OlderReading,
    "an earlier release may have misread lines, and the upgrade's last pass has yet to read their files",
);

pub fn gaps(selection: &Selection, question: &Question) -> Vec<(SourceId, TimeRange, GapReason)> {
    let mut gaps = Vec::new();
    for state in selection.unusual_sources() {
        let (id, marked) = (state.source.id, state.reindexing.marked().map_or(&[][..], |(_, times)| times));
        if !marked.is_empty() && dependence(question, selection).is_some() {
            gaps.extend(marked.iter().map(|time| (id, *time, MARKED)));
        }
        if !state.source.settings.skip_last_pass {
            gaps.extend(passed_over(state, selection, question).map(|time| (id, time, PASSED_OVER)));
        }
    }
    gaps
}

/// For the sources whose operator has chosen to do without the last pass.
pub fn warning(selection: &Selection, question: &Question) -> Option<String> {
    let skipped = selection.unusual_sources().filter(|it| it.source.settings.skip_last_pass);
    let old = skipped.filter_map(|it| Some((it.source.id, passed_over(it, selection, question)?.to)));
    let what = "Some files were indexed by 0.4.0, which misses a few rare forms that docs/upgrading.md lists";
    coverage::warning(selection, what, old.collect())
}

/// The times of the source's files that await the last pass, if they could change the answer.
fn passed_over(state: &SourceState, selection: &Selection, question: &Question) -> Option<TimeRange> {
    let times = state.passed_over().filter(|it| it.overlaps(selection.sources.reach(state.source.id)))?;
    let Dependence { filters, is_on_times_or_fields, .. } = dependence(question, selection)?;
    // Lines that were joined at a CR count as one, and one of them may excuse another.
    let may_lack_lines =
        || matches!(question.goal, Goal::Aggregate { .. }) || !filters.iter().all(is_found_by_any_reading);
    // Spoor writes none of those forms in its own records.
    let may_change = !state.source.is_internal()
        && (is_on_times_or_fields || state.reindexing.is_from_before_format_6() && may_lack_lines());
    may_change.then_some(times)
}

/// Whether 0.4.0's index gives every line that has this text.
fn is_found_by_any_reading(filter: &Expr) -> bool {
    match filter {
        Expr::And(terms) | Expr::Or(terms) => terms.iter().all(is_found_by_any_reading),
        Expr::Not(_) => false,
        Expr::Leaf(leaf) => match &leaf.test {
            Test::Network { network, .. } => network.is_ipv4(),
            // It missed only words that start with a letter after a written `\t`, and hashes with spaces.
            Test::Pattern(pattern) => match &pattern.parts[..] {
                [Part::Literal(text)] => {
                    let is_hex = |it: char| it.is_ascii_hexdigit() || it == ':' || it == ' ' || it == '-';
                    !(text.len() >= FEWEST_DIGITS_OF_A_HASH && text.chars().all(is_hex))
                        && (pattern.start == Edge::Open || text.starts_with(|it: char| it.is_ascii_digit()))
                        && !text.contains(['\t', '\n', '\r'])
                }
                _ => false,
            },
            _ => false,
        },
    }
}
