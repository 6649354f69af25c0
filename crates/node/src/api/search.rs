//! Searches and the lines around a hit.

use axum::Json;
use axum::extract::State;
use serde_json::json;
use spoor_search::{ContextRequest, Explanation, SearchRequest};

use super::body::{Input, Params};
use super::finish::{Asked, Finisher};
use super::{Reply, Shared};
use crate::access::Caller;
use crate::error::ApiError;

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
    let search = async |hold| {
        node.catalog.expand_sources(&caller, &mut request.sources).await?;
        let finisher = Finisher::new(&node, &caller, request.sources.as_deref());
        let request = on_behalf_of(&caller, request)?;
        let events = node.searcher.search(SearchRequest { hold, ..request.clone() }).await;
        Ok((finisher, events.map_err(ApiError::in_query(&request.query))?, request))
    };
    let (finisher, events, request) = node.audit.begin(&caller, "search", details).beside(search).await?;
    Ok(finisher.finish(Asked::Query(request.into()), events))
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
    entry.stored().await?;
    caller.check_sources([&request.source])?;
    request.version = version;
    if let Some(id) = alert {
        request.alerted_in = super::alerts::batch_of(&node, &caller, &id).await?;
    }
    let finisher = Finisher::new(&node, &caller, Some(std::slice::from_ref(&request.source)));
    let request =
        ContextRequest { principal: caller.name.clone(), default_sources: caller.sources.clone(), ..request };
    let events = node.searcher.context(request).await?;
    Ok(finisher.finish(Asked::Neighbours, events))
}

pub(super) fn on_behalf_of(caller: &Caller, request: SearchRequest) -> Reply<SearchRequest> {
    caller.check_sources(request.sources.iter().flatten())?;
    Ok(SearchRequest { principal: caller.name.clone(), default_sources: caller.sources.clone(), ..request })
}
