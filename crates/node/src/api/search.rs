//! Searches and the lines around a hit.

use axum::Json;
use axum::extract::State;
use axum::response::Response;
use futures::StreamExt;
use serde_json::json;
use spoor_search::{ContextRequest, Events, Explanation, SearchRequest};

use super::body::{self, Input};
use super::{Reply, Shared, whole};
use crate::access::Caller;
use crate::error::ApiError;
use crate::searches::{self, lag_of, on_behalf_of, with_lag};

pub(super) async fn search(
    State(node): Shared,
    caller: Caller,
    Input(request): Input<SearchRequest>,
) -> Reply {
    Ok(streamed(searches::search(&node, &caller, request).await?))
}

pub(super) async fn whole(
    State(node): Shared,
    caller: Caller,
    Input(request): Input<SearchRequest>,
) -> Reply {
    whole::document(searches::search(&node, &caller, request).await?, node.searcher.reserve(&caller.name))
        .await
}

pub(super) async fn explain(
    State(node): Shared,
    caller: Caller,
    Input(mut request): Input<SearchRequest>,
) -> Reply<Json<Explanation>> {
    caller.expand_sources(&node.catalog, &mut request.sources).await?;
    let request = on_behalf_of(&caller, request)?;
    let plan = node.searcher.explain(request.clone()).await.map_err(ApiError::in_query(&request.query))?;
    Ok(Json(Explanation { hints: node.searcher.read_query(&request, spoor_query::hints).await?, ..plan }))
}

pub(super) async fn context(
    State(node): Shared,
    caller: Caller,
    Input(request): Input<ContextRequest>,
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
    let lag = lag_of(&node, &caller, Some(std::slice::from_ref(&request.source)));
    let request =
        ContextRequest { principal: caller.name.clone(), default_sources: caller.sources.clone(), ..request };
    // It gathers its whole answer itself, so it waits for no reader.
    let events = entry.beside(|_| node.searcher.context(request)).await?;
    Ok(streamed(with_lag(lag, events)))
}

pub(super) fn streamed(events: Events) -> Response {
    body::lines(events.map(Ok))
}
