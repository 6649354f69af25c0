//! Finds where an answer would be another if the files that an earlier release indexed had today's reading.
//!
//! That reading gives lines other times and fields, and the same words but for those after a written escape. So a second
//! search takes the old blocks that have the query's words, and reads each both ways. It runs only over sources
//! in which an upgrade has found such files, and is bounded. See journal/second-look.md.

use std::collections::BTreeMap;
use std::future::ready;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt};
use spoor_catalog::{FileOutcome, Ledger, SourceState};
use spoor_model::{SourceId, TimeRange, Timestamp};
use spoor_query::{Edge, Expr, Indicator, Input, Leaf, Part, Pattern, Pipeline, Target, Test};

use super::question::Selection;
use super::undecoded::{MOST_FILES_READ, are_doubted_files_due, is_in_doubt, times_in_doubt};
use super::{Gather, Question};
use crate::job::{Asked, Fields, Goal, LineGoal};
use crate::local_node::LocalNode;
use crate::outcome::Cause;
use crate::schedule::pace::Demand;
use crate::{GapCode, GapReason, SearchError, SearchRequest, Stats};

/// A few seconds of one core.
const MOST_BYTES: u64 = 1 << 30;
/// Of blocks in today's reading, only the rows are read.
const MOST_BYTES_PASSED_OVER: u64 = 1 << 40;
const MEMORY_BYTES: usize = 16 << 20;

const MISREAD: GapReason = GapReason::fixed(
    GapCode::OlderReading,
    "an earlier release read lines otherwise, and their files have not been indexed again",
);
const MAYBE_MISREAD: GapReason = GapReason::fixed(
    GapCode::OlderReading,
    "an earlier release may have read lines otherwise, and their files could not be checked",
);
const MISDATED: GapReason = GapReason::fixed(
    GapCode::OlderReading,
    "an earlier release may have dated lines past the retention, and their files have not been read again",
);

/// The ledger may be later than the selection's snapshot. What the second search reads is added to `spent`.
pub async fn gaps(
    local: &Arc<LocalNode>,
    ledger: &Ledger,
    selection: &Selection,
    question: &Question,
    spent: &mut Stats,
) -> Vec<(SourceId, TimeRange, GapReason)> {
    let states = selection.unusual_sources();
    let expired = |state: &SourceState| Some((state.source.id, state.reindexing.unredated()?, MISDATED));
    let mut gaps = Vec::from_iter(states.clone().filter_map(expired));
    let old = BTreeMap::from_iter(states.filter_map(|state| {
        let (id, times) = (state.source.id, times_in_doubt(state)?);
        times.overlaps(selection.sources[&id].time).then_some((id, (times, state)))
    }));
    let Some((asked, words)) = (!old.is_empty()).then(|| asked(question, selection, old.keys())).flatten()
    else {
        return gaps;
    };
    let mut look = async |asked, time, most_bytes| {
        let look = look(local, question, selection, (asked, &words), (time, most_bytes)).await;
        let look = look.unwrap_or(Look { is_too_large: true, ..Look::default() });
        // The answer's own segments and blocks are a measure of its progress.
        *spent += Stats { segments: 0, blocks: 0, ..look.spent };
        look
    };
    let most_bytes = MOST_BYTES.min(local.config.scan_limit_bytes);
    let at_all = look(asked.clone(), TimeRange::ALL, most_bytes).await;
    for (id, (mut times, state)) in old {
        let mut at_kept = None;
        // Kept files may stay for a year, and must not make every large search partial for that long.
        if !at_all.has_checked(id)
            && !are_doubted_files_due(state)
            && let Some(kept) = KeptFiles::of(ledger, selection, state).await
        {
            if kept.time.is_empty() {
                continue;
            }
            times.to = times.to.min(kept.latest);
            if at_all.is_too_large {
                let asked = Asked { sources: [(id, asked.sources[&id])].into(), ..asked.clone() };
                let most_bytes = if kept.bytes <= most_bytes { MOST_BYTES_PASSED_OVER } else { most_bytes };
                at_kept = Some(look(asked, kept.time, most_bytes).await);
            }
        }
        let look = at_kept.as_ref().unwrap_or(&at_all);
        gaps.extend(look.differing.get(&id).map(|time| (id, *time, MISREAD)));
        gaps.extend((!look.has_checked(id)).then_some((id, times, MAYBE_MISREAD)));
    }
    gaps
}

/// Those of a source that have an earlier reading.
struct KeptFiles {
    bytes: u64,
    /// By that reading.
    time: TimeRange,
    /// By any.
    latest: Timestamp,
}

impl KeptFiles {
    /// None if there are too many, the ledger cannot be read, or one has changed since the snapshot.
    async fn of(ledger: &Ledger, selection: &Selection, state: &SourceState) -> Option<Self> {
        let (id, mut unseen) = (state.source.id, state.totals.files_kept);
        let present = ledger.troubled_files(id).take(MOST_FILES_READ).try_filter(|it| ready(!it.facts.gone));
        let mut files = present.chain(ledger.gone_files(id).take(MOST_FILES_READ));
        let mut kept = Self { bytes: 0, time: TimeRange::EMPTY, latest: Timestamp::MIN };
        while unseen > 0 {
            let file = files.try_next().await.ok()??;
            if let FileOutcome::Indexed { log_bytes, time, .. } = file.outcome
                && file.facts.kept.is_some()
                && file.seq <= selection.snapshot.seq()
            {
                unseen -= 1;
                if is_in_doubt(&file, state) {
                    (kept.bytes, kept.time) = (kept.bytes + log_bytes, kept.time.hull(time));
                    kept.latest = kept.latest.max(time.hull(file.until_landed()).to);
                }
            }
        }
        Some(kept)
    }
}

/// What of a line's reading an answer rests on.
pub struct Dependence {
    pub filters: Vec<Expr>,
    reads_fields: bool,
    /// Otherwise it rests on the line's words alone.
    pub is_on_times_or_fields: bool,
}

/// None if the answer is the same by any reading.
pub fn dependence(question: &Question, selection: &Selection) -> Option<Dependence> {
    let (filters, mut inputs) = match &question.goal {
        Goal::Lines(LineGoal { within: Some(_), .. }) | Goal::Misreadings(_) => return None,
        Goal::Lines(LineGoal { fields: Fields::Only(inputs) | Fields::Exactly(inputs), .. }) => {
            (question.filters.clone(), inputs.iter().collect())
        }
        Goal::Lines(_) => (question.filters.clone(), Vec::new()),
        Goal::Aggregate { pipeline, .. } => (question.filters.clone(), pipeline.inputs()),
        Goal::Sweep(all) => (vec![Expr::any(all.iter().map(Indicator::to_index_expr))], Vec::new()),
    };
    let filters = Vec::from_iter(filters.iter().map(|it| it.with_each_indicator(Target::to_index_expr)));
    inputs.extend(question.filters.iter().flat_map(Expr::inputs_of_steps));
    let reads_fields = inputs.iter().any(|it| matches!(it, Input::Field(_)))
        || matches!(question.goal, Goal::Aggregate { pipeline: Pipeline::FieldSummary { .. }, .. });
    let TimeRange { from, to } = selection.time;
    let mut may_differ = reads_fields
        || inputs.contains(&&Input::Time)
        // It tells when each indicator was first and last seen.
        || matches!(question.goal, Goal::Sweep(_))
        || from > Timestamp::MIN
        || to < Timestamp::MAX && question.cursor.is_none();
    for filter in &filters {
        filter.for_each_leaf(&mut |leaf| {
            may_differ |=
                leaf.field.is_some() || !is_of_text(&leaf.test) || matches!(leaf.test, Test::Domain(_))
        });
    }
    Some(Dependence { filters, reads_fields, is_on_times_or_fields: may_differ })
}

/// With a filter for each of the query's, which offers the old blocks that may answer otherwise. None if none can.
fn asked<'a>(
    question: &Question,
    selection: &Selection,
    old: impl Iterator<Item = &'a SourceId>,
) -> Option<(Asked, Vec<Expr>)> {
    let Dependence { filters, reads_fields, is_on_times_or_fields: may_differ } =
        dependence(question, selection)?;
    let sources = old.map(|id| (*id, (selection.sources[id].filter, selection.sources[id].time))).collect();
    let words = Vec::from_iter(filters.iter().map(|filter| {
        Expr::any(may_differ.then(|| by_words(filter)).into_iter().chain(as_once_indexed(filter)))
    }));
    words.iter().any(|it| *it != Expr::any([])).then_some((Asked { filters, sources, reads_fields }, words))
}

fn is_of_text(test: &Test) -> bool {
    matches!(
        test,
        Test::Pattern(_) | Test::Regex(_) | Test::Network { .. } | Test::Domain(_) | Test::Mac { .. }
    )
}

/// Has the index offer every block that has the filter's words, in whatever fields.
fn by_words(filter: &Expr) -> Expr {
    match filter {
        Expr::And(terms) => Expr::all(terms.iter().map(by_words)),
        Expr::Or(terms) => Expr::any(terms.iter().map(by_words)),
        // The index keeps whole values under their fields' names.
        Expr::Leaf(Leaf { test: test @ Test::Pattern(it), .. })
            if (it.start, it.end) == (Edge::Value, Edge::Value) =>
        {
            Expr::anywhere(test.clone())
        }
        // An earlier index says that the name in `evil.com.443` goes on.
        Expr::Leaf(Leaf { test: Test::Domain(name), .. }) => {
            Expr::anywhere(Test::Pattern(Pattern::word(name)))
        }
        Expr::Leaf(leaf) if is_of_text(&leaf.test) => filter.clone(),
        Expr::Leaf(_) | Expr::Not(_) => Expr::TRUE,
    }
}

/// An earlier index has `tevil` for the `evil` of `NOERROR\tevil.com`, and a guest's address with `_` for its `@`.
fn as_once_indexed(filter: &Expr) -> Vec<Expr> {
    let mut joined = Vec::new();
    filter.for_each_leaf(&mut |leaf| {
        if let Test::Pattern(pattern) = &leaf.test {
            let as_guests = |part: &Part| match part {
                Part::Literal(text) => Part::Literal(text.replace('@', "_")),
                other => other.clone(),
            };
            let guests = Pattern { parts: pattern.parts.iter().map(as_guests).collect(), ..*pattern };
            joined.extend((guests != *pattern).then(|| Expr::anywhere(Test::Pattern(guests))));
        }
        let pattern = match &leaf.test {
            Test::Pattern(pattern) if pattern.start == Edge::Word => pattern.clone(),
            Test::Domain(name) => Pattern::word(name),
            _ => return,
        };
        joined.extend([r"\n", r"\r", r"\t"].map(|escape| {
            let parts = [Part::Literal(escape.into())].into_iter().chain(pattern.parts.clone());
            Expr::anywhere(Test::Pattern(Pattern::new(Edge::Open, parts, pattern.end)))
        }));
    });
    joined
}

#[derive(Default)]
struct Look {
    differing: BTreeMap<SourceId, TimeRange>,
    /// The sources of blocks that could not be read. None stands for any.
    unread: Vec<Option<SourceId>>,
    is_too_large: bool,
    spent: Stats,
}

impl Look {
    fn has_checked(&self, id: SourceId) -> bool {
        !self.is_too_large && !self.unread.iter().any(|it| it.is_none_or(|it| it == id))
    }
}

async fn look(
    local: &Arc<LocalNode>,
    first: &Question,
    selection: &Selection,
    (asked, words): (Asked, &[Expr]),
    (time, most_bytes): (TimeRange, u64),
) -> Result<Look, SearchError> {
    let names = Vec::from_iter(asked.sources.keys().map(|id| selection.name(*id).to_string()));
    let request = SearchRequest {
        filters: Some(asked.sources.iter().map(|(id, (at, _))| (*id, words[*at].clone())).collect()),
        default_sources: selection.confined.then(|| names.iter().cloned().collect()),
        sources: Some(names),
        from: Some(time.from),
        to: Some(time.to),
        max_scan_bytes: Some(most_bytes),
        principal: first.principal.clone(),
        ..SearchRequest::default()
    };
    let (mut question, _) = Question::search(local, request)?;
    question.goal = Goal::Misreadings(asked);
    let question = Arc::new(question);
    let mut gather = Gather::new(local, &question, selection.snapshot.clone())?;
    question.check_limit(&gather.selection, 1)?;
    let mut look = Look::default();
    loop {
        while let Err(outgrown) = gather.dispatch(Demand::All, false, MEMORY_BYTES) {
            gather.move_to(outgrown.0);
        }
        let Some(outcome) = gather.next().await else { return Ok(Look { spent: gather.stats(), ..look }) };
        for (source, seen) in outcome.seen {
            let time = look.differing.entry(SourceId(source)).or_insert(TimeRange::EMPTY);
            *time = time.hull(seen.time);
        }
        if gather.stats().store_requests > local.config.second_look_requests {
            return Ok(Look { is_too_large: true, spent: gather.stats(), ..look });
        }
        look.is_too_large |= outcome.refusal.is_some();
        for unread in outcome.unread {
            if unread.cause == Cause::OverLimit {
                look.is_too_large = true;
            } else if !look.unread.contains(&unread.source) {
                look.unread.push(unread.source);
            }
        }
    }
}
