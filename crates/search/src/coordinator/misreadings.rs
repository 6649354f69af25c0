//! Finds where an answer would be another if the files that an earlier release indexed had today's reading.
//!
//! That reading gives lines other times and fields, but the same words. So a second search takes the old blocks that have
//! the query's words, of any time, and reads each both ways. See journal/second-look.md.

use std::collections::BTreeMap;
use std::sync::Arc;

use spoor_model::{SourceId, TimeRange, Timestamp};
use spoor_query::{Edge, Expr, Indicator, Leaf, Test};

use super::coverage::Coverage;
use super::question::Selection;
use super::undecoded::{reads_fields, times_in_doubt};
use super::{Gather, Question};
use crate::job::{Asked, Goal, takes_unread};
use crate::local_node::LocalNode;
use crate::outcome::Cause;
use crate::schedule::pace::Demand;
use crate::{SearchError, SearchRequest, Uncovered};

/// A few seconds of one core.
const MOST_BYTES: u64 = 1 << 30;
const MEMORY_BYTES: usize = 16 << 20;

impl Uncovered {
    pub const MISREAD: &str =
        "an earlier release read lines otherwise, and their files have not been indexed again";
    pub const MAYBE_MISREAD: &str =
        "an earlier release may have read lines otherwise, and their files could not be checked";
}

pub async fn note(
    local: &Arc<LocalNode>,
    question: &Question,
    selection: &Selection,
    coverage: &mut Coverage,
) {
    let states = selection.sources.keys().filter_map(|id| selection.snapshot.source(*id));
    let old = BTreeMap::from_iter(states.filter_map(|state| {
        let (id, times) = (state.source.id, times_in_doubt(state)?);
        times.overlaps(selection.sources[&id].time).then_some((id, (times, state.reindexing.is_upgrading())))
    }));
    let Some(asked) = (!old.is_empty()).then(|| asked(question, selection, old.keys())).flatten() else {
        return;
    };
    let look = look(local, question, selection, asked)
        .await
        .unwrap_or(Look { is_too_large: true, ..Look::default() });
    for (id, (times, is_upgrading)) in old {
        if let Some(time) = look.differing.get(&id) {
            coverage.note(selection, id, *time, Uncovered::MISREAD);
        }
        // A kept file may stay for a year, and must not make every scan partial for that long.
        if look.is_too_large && is_upgrading
            || look.unread.iter().any(|it| it.is_none_or(|it| it == id)) && (is_upgrading || !look.is_scan)
        {
            coverage.note(selection, id, times, Uncovered::MAYBE_MISREAD);
        }
    }
}

/// None if the answer has the same lines under any reading.
fn asked<'a>(
    question: &Question,
    selection: &Selection,
    old: impl Iterator<Item = &'a SourceId>,
) -> Option<Asked> {
    let (filters, reads_fields) = match &question.goal {
        Goal::Lines(goal) if goal.within.is_none() => (question.filters.clone(), reads_fields(&goal.fields)),
        Goal::Aggregate { pipeline, .. } => {
            (question.filters.clone(), !takes_unread(pipeline, TimeRange::at(Timestamp(0))))
        }
        Goal::Sweep(indicators) => (vec![Expr::any(indicators.iter().map(Indicator::to_index_expr))], false),
        Goal::Lines(_) | Goal::Misreadings(_) => return None,
    };
    let TimeRange { from, to } = selection.time;
    let mut may_differ =
        reads_fields || from > Timestamp::MIN || to < Timestamp::MAX && question.cursor.is_none();
    for filter in &filters {
        filter.for_each_leaf(&mut |leaf| may_differ |= leaf.field.is_some() || !is_of_text(&leaf.test));
    }
    let sources = old.map(|id| (*id, (selection.sources[id].filter, selection.sources[id].time))).collect();
    may_differ.then_some(Asked { filters, sources, reads_fields })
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
        Expr::Leaf(leaf) if is_of_text(&leaf.test) => filter.clone(),
        Expr::Leaf(_) | Expr::Not(_) => Expr::TRUE,
    }
}

#[derive(Default)]
struct Look {
    differing: BTreeMap<SourceId, TimeRange>,
    /// The sources of blocks that could not be read. None stands for any.
    unread: Vec<Option<SourceId>>,
    is_too_large: bool,
    is_scan: bool,
}

async fn look(
    local: &Arc<LocalNode>,
    first: &Question,
    selection: &Selection,
    asked: Asked,
) -> Result<Look, SearchError> {
    let names = Vec::from_iter(asked.sources.keys().map(|id| selection.name(*id).to_string()));
    let request = SearchRequest {
        filters: Some(
            asked.sources.iter().map(|(id, (at, _))| (*id, by_words(&asked.filters[*at]))).collect(),
        ),
        default_sources: selection.confined.then(|| names.iter().cloned().collect()),
        sources: Some(names),
        max_scan_bytes: Some(MOST_BYTES),
        principal: first.principal.clone(),
        ..SearchRequest::default()
    };
    let (mut question, _) = Question::search(local, request)?;
    question.goal = Goal::Misreadings(asked);
    let question = Arc::new(question);
    let mut gather = Gather::new(local, &question, selection.snapshot.clone())?;
    question.check_limit(&gather.selection, 1)?;
    let mut look = Look { is_scan: question.must_scan, ..Look::default() };
    loop {
        while let Err(outgrown) = gather.dispatch(Demand::All, false, MEMORY_BYTES) {
            gather.move_to(outgrown.0);
        }
        let Some(outcome) = gather.next().await else { return Ok(look) };
        for (source, seen) in outcome.seen {
            let time = look.differing.entry(SourceId(source)).or_insert(TimeRange::EMPTY);
            *time = time.hull(seen.time);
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
