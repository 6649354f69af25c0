//! A search for a caller, with its rights, audit record, lag and hints. The API, MCP and jobs all come here.

use std::collections::BTreeSet;

use futures::{StreamExt, TryFutureExt};
use serde_json::{Value, json};
use spoor_indexer::Lag;
use spoor_search::{Event, Events, SearchRequest};

use crate::access::Caller;
use crate::error::ApiError;
use crate::guesses;
use crate::hints::hinted;
use crate::state::Node;

pub(crate) async fn search(
    node: &Node,
    caller: &Caller,
    mut request: SearchRequest,
) -> Result<Events, ApiError> {
    let entry = node.audit.begin(caller, "search", audit_details(&request));
    caller.expand_sources(&node.catalog, &mut request.sources).await?;
    let (query, lag) = (request.query.clone(), lag_of(node, caller, request.sources.as_deref()));
    let request = on_behalf_of(caller, request)?;
    let search = |hold| node.searcher.search(SearchRequest { hold, ..request.clone() });
    let events = entry.beside(|hold| search(hold).map_err(ApiError::in_query(&query))).await?;
    let noted = guesses::noted(node, caller, request.sources.as_deref());
    Ok(with_lag(lag, noted(hinted(node.searcher.clone(), request, events))))
}

pub(crate) fn audit_details(request: &SearchRequest) -> Value {
    json!({
        // A longer one is refused.
        "query": request.query[..request.query.floor_char_boundary(spoor_query::MAX_QUERY_BYTES)],
        "from": request.from,
        "to": request.to,
        "sources": request.sources,
        "limit": request.limit,
        "is_later_page": request.cursor.is_some(),
    })
}

pub(crate) fn on_behalf_of(caller: &Caller, request: SearchRequest) -> Result<SearchRequest, ApiError> {
    caller.check_sources(request.sources.iter().flatten())?;
    Ok(SearchRequest { principal: caller.name.clone(), default_sources: caller.sources.clone(), ..request })
}

/// Of the sources searched. Take it before the query takes its snapshot: a file that is committed while
/// the query runs lowers the lag, but is not in the answer.
pub(crate) fn lag_of<'a>(
    node: &'a Node,
    caller: &'a Caller,
    sources: Option<&[String]>,
) -> impl FnOnce() -> Lag + use<'a> {
    let named = sources.map(<[String]>::to_vec);
    let searched = move || -> BTreeSet<_> {
        let is_searched = |name: &String| {
            named.as_ref().map_or_else(|| caller.sees_by_default(name), |it| it.contains(name))
        };
        let snapshot = node.catalog.latest();
        snapshot
            .sources()
            .filter(|state| is_searched(&state.source.name))
            .map(|state| state.source.id)
            .collect()
    };
    let known = searched();
    let lag = node.indexer.lag(|id| known.contains(&id));
    // Confirming the snapshot may bring sources of which the node had not heard.
    move || {
        searched().difference(&known).fold(lag, |lag, source| {
            let age = node.catalog.added_within(*source).map(|age| age.as_secs_f64());
            lag.max(Lag { seconds: age, late_seconds: age })
        })
    }
}

/// Puts the lag in the summary of a query that has its snapshot.
pub(crate) fn with_lag(lag: impl FnOnce() -> Lag, events: Events) -> Events {
    let lag = lag();
    events
        .map(move |mut event| {
            if let Event::Summary(summary) = &mut event {
                (summary.lag_seconds, summary.late_lag_seconds) = (lag.seconds, lag.late_seconds);
            }
            event
        })
        .boxed()
}
