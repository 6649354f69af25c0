//! Detached searches.

use axum::Json;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use serde_json::{Value, json};
use spoor_search::SearchRequest;

use super::body::{self, Input};
use super::change::Change;
use super::queries::only_user;
use super::{Reply, Shared};
use crate::access::Caller;
use crate::error::ApiError;
use crate::jobs::{self, Job, Progress, Stored};
use crate::searches::{audit_details, on_behalf_of};
use crate::state::Node;

pub(super) async fn add(
    State(node): Shared,
    caller: Caller,
    Input(mut request): Input<SearchRequest>,
) -> Reply<Json<Value>> {
    let change = Change::record(&node, &caller, "job.add", audit_details(&request)).await?;
    let add = async {
        caller.expand_sources(&node.catalog, &mut request.sources).await?;
        let checked = node.searcher.check(on_behalf_of(&caller, request.clone())?).await;
        checked.map_err(ApiError::in_query(&request.query))?;
        jobs::add(&node, Job::new(request, caller.clone(), node.environment.now())).await
    };
    let added = change.make(add, |added| json!({ "id": added.id })).await?;
    Ok(Json(added.describe(&node.catalog.latest())))
}

pub(super) async fn list(State(node): Shared, caller: Caller) -> Reply {
    let snapshot = node.catalog.confirmed().await?;
    let mut jobs = Vec::from_iter(Stored::all_in(&snapshot).filter(|it| sees(&caller, it)));
    jobs.sort_by_key(|it| it.job.created_at);
    Ok(body::list(jobs.iter().map(|it| it.describe(&snapshot)).collect()))
}

pub(super) async fn show(State(node): Shared, caller: Caller, Path(id): Path<String>) -> Reply<Json<Value>> {
    Ok(Json(find(&node, &caller, &id).await?.describe(&node.catalog.latest())))
}

pub(super) async fn result(State(node): Shared, caller: Caller, Path(id): Path<String>) -> Reply {
    let Stored { job, blobs, .. } = find(&node, &caller, &id).await?;
    let details = json!({ "id": id, "user": job.caller.name, "query": job.request.query });
    node.audit.begin(&caller, "job.result", details).stored().await?;
    match job.progress(&node.catalog.latest()) {
        Progress::Running => Err(ApiError::new(StatusCode::CONFLICT, "the job is still running")),
        Progress::Failed(error) => {
            Err(ApiError::new(StatusCode::UNPROCESSABLE_ENTITY, format!("the job failed: {error}")))
        }
        Progress::Done if !job.may_be_read_by(&caller) => Err(ApiError::new(
            StatusCode::FORBIDDEN,
            "the job ran with rights that you do not have; search again",
        )),
        Progress::Done => Ok(body::chunks(jobs::read_answer(&node, &caller, blobs)?)),
    }
}

pub(super) async fn remove(
    State(node): Shared,
    caller: Caller,
    Path(id): Path<String>,
) -> Reply<Json<Value>> {
    let found = find(&node, &caller, &id).await?;
    let details = json!({ "id": id, "user": found.job.caller.name, "query": found.job.request.query });
    let change = Change::record(&node, &caller, "job.remove", details).await?;
    change.make(jobs::remove(&node, &id), |()| json!({})).await?;
    Ok(Json(found.describe(&node.catalog.latest())))
}

async fn find(node: &Node, caller: &Caller, id: &str) -> Reply<Stored> {
    let found = Stored::find(&*node.catalog.confirmed().await?, id);
    found.filter(|it| sees(caller, it)).ok_or_else(|| ApiError::no_such("job", id))
}

fn sees(caller: &Caller, stored: &Stored) -> bool {
    only_user(caller).is_none_or(|user| user == stored.job.caller.name)
}
