//! Lists and cancels the queries that run anywhere in the cluster.

use axum::Json;
use axum::extract::{Path, State};
use serde_json::{Value, json};
use spoor_search::Queries;

use super::{Reply, Shared, body};
use crate::access::Caller;
use crate::error::ApiError;

pub(super) async fn list(State(node): Shared, caller: Caller) -> Reply {
    node.tokens.confirm_soon(&caller.pass).await?;
    let Queries { running, silent } = node.searcher.queries(only_user(&caller)).await;
    let silent = silent.into_iter().map(|(node, error)| json!({ "node": node, "error": error }));
    Ok(body::list(running.iter().map(|query| json!(query)).chain(silent).collect()))
}

pub(super) async fn cancel(
    State(node): Shared,
    caller: Caller,
    Path(id): Path<String>,
) -> Reply<Json<Value>> {
    node.tokens.confirm_soon(&caller.pass).await?;
    let Queries { running, silent } = node.searcher.cancel(id.clone(), only_user(&caller)).await;
    match (running.first(), silent.first()) {
        (Some(query), _) => {
            node.audit
                .begin_urgent(&caller, "cancel", json!({ "user": query.user, "query": query.query }))
                .await;
            Ok(Json(json!(query)))
        }
        (None, Some((node, error))) => {
            Err(ApiError::unavailable(format!("it may be running on {node}: {error}")))
        }
        (None, None) => Err(ApiError::no_such("running query", &id)),
    }
}

fn only_user(caller: &Caller) -> Option<String> {
    (!caller.sees_others_searches()).then(|| caller.name.clone())
}
