//! Searches and the lines around a hit.

use std::collections::BTreeSet;

use axum::Json;
use axum::extract::State;
use axum::response::Response;
use futures::{StreamExt, TryFutureExt};
use serde_json::json;
use spoor_indexer::Lag;
use spoor_search::{ContextRequest, Event, Events, Explanation, SearchRequest};

use super::body::{self, Input, Params};
use super::{Reply, Shared};
use crate::access::Caller;
use crate::error::ApiError;
use crate::guesses;
use crate::hints::hinted;
use crate::state::Node;

/// Not in the body, where the nodes of an earlier release would refuse it.
#[derive(serde::Deserialize)]
pub(super) struct Paging {
    #[serde(default)]
    pub(super) relative_from: bool,
}

pub(super) async fn search(
    State(node): Shared,
    caller: Caller,
    Params(paging): Params<Paging>,
    Input(mut request): Input<SearchRequest>,
) -> Reply {
    request.is_from_relative = paging.relative_from;
    let details = json!({
        // A longer one is refused.
        "query": request.query[..request.query.floor_char_boundary(spoor_query::MAX_QUERY_BYTES)],
        "from": request.from,
        "to": request.to,
        "sources": request.sources,
        "limit": request.limit,
        "is_later_page": request.cursor.is_some(),
    });
    let entry = node.audit.begin(&caller, "search", details);
    node.catalog.expand_sources(&caller, &mut request.sources).await?;
    let (query, lag) = (request.query.clone(), lag_of(&node, &caller, request.sources.as_deref()));
    let request = on_behalf_of(&caller, request)?;
    let events =
        entry.before(node.searcher.search(request.clone()).map_err(ApiError::in_query(&query))).await?;
    let noted = guesses::noted(&node, &caller, request.sources.as_deref());
    Ok(answer(lag, noted(hinted(node.searcher.clone(), request, events))))
}

pub(super) async fn explain(
    State(node): Shared,
    caller: Caller,
    Input(mut request): Input<SearchRequest>,
) -> Reply<Json<Explanation>> {
    node.catalog.expand_sources(&caller, &mut request.sources).await?;
    let request = on_behalf_of(&caller, request)?;
    let plan = node.searcher.explain(request.clone()).await.map_err(ApiError::in_query(&request.query))?;
    Ok(Json(Explanation { hints: node.searcher.read_query(&request, spoor_query::hints).await?, ..plan }))
}

/// What tells a line from an identical twin. Like [`Paging`], it is not in the body.
#[derive(serde::Deserialize)]
pub(super) struct Twin {
    version: Option<String>,
    alert: Option<String>,
}

pub(super) async fn context(
    State(node): Shared,
    caller: Caller,
    Params(Twin { version, alert }): Params<Twin>,
    Input(mut request): Input<ContextRequest>,
) -> Reply {
    let entry = node.audit.begin(
        &caller,
        "context",
        json!({
            "source": request.source,
            "file": request.file,
            "record": request.record,
            "time": request.time,
            "before": request.before,
            "after": request.after,
        }),
    );
    caller.check_sources([&request.source])?;
    request.version = version;
    if let Some(id) = alert {
        request.alerted_in = super::alerts::batch_of(&node, &caller, &id).await?;
    }
    let lag = lag_of(&node, &caller, Some(std::slice::from_ref(&request.source)));
    let request =
        ContextRequest { principal: caller.name.clone(), default_sources: caller.sources.clone(), ..request };
    let events = entry.before(node.searcher.context(request)).await?;
    Ok(answer(lag, events))
}

pub(super) fn on_behalf_of(caller: &Caller, request: SearchRequest) -> Reply<SearchRequest> {
    caller.check_sources(request.sources.iter().flatten())?;
    Ok(SearchRequest { principal: caller.name.clone(), default_sources: caller.sources.clone(), ..request })
}

/// Of the sources searched. Take it before the query takes its snapshot: a file that is committed while
/// the query runs lowers the lag, but is not in the answer.
pub(super) fn lag_of<'a>(
    node: &'a Node,
    caller: &'a Caller,
    sources: Option<&[String]>,
) -> impl FnOnce() -> Lag + use<'a> {
    let named = sources.map(<[String]>::to_vec);
    let searched = move || -> BTreeSet<_> {
        let is_searched = |name: &String| {
            named.as_ref().map_or_else(|| caller.sees_by_default(name), |it| it.contains(name))
        };
        let snapshot = node.catalog.latest(caller);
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

/// Streams the events of a query that has its snapshot, with the lag in the summary.
pub(super) fn answer(lag: impl FnOnce() -> Lag, events: Events) -> Response {
    let lag = lag();
    body::lines(events.map(move |mut event| {
        if let Event::Summary(summary) = &mut event {
            (summary.lag_seconds, summary.late_lag_seconds) = (lag.seconds, lag.late_seconds);
        }
        Ok(event)
    }))
}
