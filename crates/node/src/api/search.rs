//! Searches and the lines around a hit.

use axum::Json;
use axum::extract::State;
use serde_json::json;
use spoor_search::{ContextRequest, Explanation, SearchRequest};

use super::body::{self, Input, Params};
use super::whole::document;
use super::{Reply, Shared};
use crate::access::Caller;
use crate::error::ApiError;
use crate::finish::{Asked, Finisher};
use crate::searches::{self, on_behalf_of};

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
    Ok(body::events(searches::search(&node, &caller, request).await?))
}

pub(super) async fn whole(
    State(node): Shared,
    caller: Caller,
    Params(paging): Params<Paging>,
    Input(mut request): Input<SearchRequest>,
) -> Reply {
    request.is_from_relative = paging.relative_from;
    document(searches::search(&node, &caller, request).await?, node.searcher.reserve(&caller.name)).await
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
    Ok(body::events(finisher.finish(Asked::Neighbours, events)))
}
