//! Finishes every answer. A search knows only its snapshot, so the lag, the guesses and the hints are added here.

use std::collections::BTreeSet;

use futures::StreamExt;
use spoor_indexer::Lag;
use spoor_model::SourceId;
use spoor_search::{Event, Events, SearchRequest};

use crate::access::Caller;
use crate::guesses;
use crate::hints::hinted;
use crate::state::Node;

const NO_SOURCE: &str =
    "There is no source yet, so nothing was searched. Add one with `spoor source add NAME URL`.";

/// What an answer is to.
pub(crate) enum Asked {
    /// A query as the caller wrote it, which may thus get hints.
    Query(Box<SearchRequest>),
    /// A sweep or a backtest.
    Matches,
    /// The lines around one, which are found by their numbers and rest on no guess.
    Neighbours,
}

/// Make it before the query takes its snapshot: a file that is committed while the query runs lowers the lag, but
/// is not in the answer.
pub(crate) struct Finisher<'a> {
    node: &'a Node,
    caller: &'a Caller,
    /// None for the caller's usual sources.
    named: Option<Vec<String>>,
    known: BTreeSet<SourceId>,
    lag: Lag,
}

impl<'a> Finisher<'a> {
    pub fn new(node: &'a Node, caller: &'a Caller, named: Option<&[String]>) -> Self {
        let known = searched(node, caller, named);
        let lag = node.indexer.lag(|id| known.contains(&id));
        Self { node, caller, named: named.map(<[String]>::to_vec), known, lag }
    }

    /// For the events of a query that has its snapshot.
    pub fn finish(self, asked: Asked, events: Events) -> Events {
        let Self { node, caller, named, known, lag } = self;
        // Confirming the snapshot may have brought sources of which the node had not heard.
        let sources = searched(node, caller, named.as_deref());
        let has_no_source = named.is_none() && sources.is_empty();
        let lag = sources.difference(&known).fold(lag, |lag, source| {
            let age = node.catalog.added_within(*source).map(|age| age.as_secs_f64());
            lag.max(Lag { seconds: age, late_seconds: age })
        });
        let noted = |events| guesses::noted(node, caller, named.as_deref())(events);
        let events = match asked {
            Asked::Query(request) => noted(hinted(node.searcher.clone(), *request, events)),
            Asked::Matches => noted(events),
            Asked::Neighbours => events,
        };
        let finished = events.map(move |mut event| {
            if let Event::Summary(summary) = &mut event {
                (summary.lag_seconds, summary.late_lag_seconds) = (lag.seconds, lag.late_seconds);
                summary.warnings.extend(has_no_source.then(|| NO_SOURCE.to_owned()));
            }
            event
        });
        finished.boxed()
    }
}

fn searched(node: &Node, caller: &Caller, named: Option<&[String]>) -> BTreeSet<SourceId> {
    let is_searched =
        |name: &String| named.map_or_else(|| caller.sees_by_default(name), |it| it.contains(name));
    let snapshot = node.catalog.latest(caller);
    snapshot.sources().filter(|state| is_searched(&state.source.name)).map(|state| state.source.id).collect()
}
