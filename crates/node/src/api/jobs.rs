//! Detached searches.

use axum::Json;
use axum::extract::{Path, State};
use serde_json::{Value, json};
use spoor_search::SearchRequest;

use super::body::{self, Input};
use super::change::Change;
use super::{Reply, Shared};
use crate::access::Caller;
use crate::error::ApiError;
use crate::jobs::{Described, Found, read_answer};
use crate::searches::{audit_details, on_behalf_of};

pub(super) async fn add(
    State(node): Shared,
    caller: Caller,
    Input(request): Input<SearchRequest>,
) -> Reply<Json<Described>> {
    let change = Change::record(&node, &caller, "job.add", audit_details(&request)).await?;
    let add = async {
        // The job keeps its patterns, so that it outlives the removal of a source that fits one.
        let mut expanded = request.clone();
        node.catalog.expand_sources(&caller, &mut expanded.sources).await?;
        let checked = node.searcher.check(on_behalf_of(&caller, expanded)?).await;
        checked.map_err(ApiError::in_query(&request.query))?;
        node.jobs.add(&caller, request).await
    };
    Ok(Json(change.make(add, |added| json!({ "id": added.id })).await?))
}

pub(super) async fn list(State(node): Shared, caller: Caller) -> Reply {
    Ok(body::list(node.jobs.list(&caller).await?))
}

pub(super) async fn show(
    State(node): Shared,
    caller: Caller,
    Path(id): Path<String>,
) -> Reply<Json<Described>> {
    Ok(Json(node.jobs.find(&caller, &id).await?.described))
}

pub(super) async fn result(State(node): Shared, caller: Caller, Path(id): Path<String>) -> Reply {
    let Found { described, .. } = node.jobs.find(&caller, &id).await?;
    node.audit.begin(&caller, "job.result", as_audited(&described)).stored().await?;
    // A line may have been dismissed while the record was stored.
    let blobs = node.jobs.find(&caller, &id).await?.answer?;
    Ok(body::encoded_lines(read_answer(&node.index, blobs, node.searcher.reserve(&caller.name))?))
}

pub(super) async fn remove(
    State(node): Shared,
    caller: Caller,
    Path(id): Path<String>,
) -> Reply<Json<Described>> {
    let Found { described, .. } = node.jobs.find(&caller, &id).await?;
    let change = Change::record_urgent(&node, &caller, "job.remove", as_audited(&described)).await?;
    change.make(node.jobs.remove(&caller, &id), |()| json!({})).await?;
    Ok(Json(described))
}

fn as_audited(Described { id, user, query, .. }: &Described) -> Value {
    json!({ "id": id, "user": user, "query": query })
}
