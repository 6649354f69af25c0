//! Finishes every answer. A search knows only its snapshot, so the lag, the guesses and the hints are added here.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::StreamExt;
use spoor_catalog::{Snapshot, SourceState};
use spoor_indexer::Lag;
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
    named: Option<BTreeSet<String>>,
    known: Arc<Snapshot>,
    lag: Lag,
}

impl<'a> Finisher<'a> {
    pub fn new(node: &'a Node, caller: &'a Caller, named: Option<&[String]>) -> Self {
        let (named, known) =
            (named.map(|names| names.iter().cloned().collect()), node.catalog.latest(caller));
        let lag = node.indexer.lag(|id| known.source(id).is_some_and(|it| is_searched(caller, &named, it)));
        Self { node, caller, named, known, lag }
    }

    /// For the events of a query that has its snapshot.
    pub fn finish(self, asked: Asked, events: Events) -> Events {
        let (node, snapshot) = (self.node, self.node.catalog.latest(self.caller));
        let is_searched = |state: &&SourceState| is_searched(self.caller, &self.named, state);
        let has_no_source = self.named.is_none() && !snapshot.sources().any(|state| is_searched(&state));
        // Confirming the snapshot may have brought sources of which the node had not heard.
        let lag =
            snapshot.sources_added_since(&self.known).filter(is_searched).fold(self.lag, |lag, state| {
                let age = node.catalog.added_within(state.source.id).map(|age| age.as_secs_f64());
                lag.max(Lag { seconds: age, late_seconds: age })
            });
        let noted = |events| guesses::noted(snapshot.unusual_sources().filter(is_searched), events);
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

fn is_searched(
    caller: &Caller,
    named: &Option<BTreeSet<String>>,
    SourceState { source, .. }: &SourceState,
) -> bool {
    named.as_ref().map_or_else(|| caller.sees_by_default(&source.name), |it| it.contains(&source.name))
}
