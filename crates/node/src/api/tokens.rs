//! Creating, listing and revoking tokens.

use axum::Json;
use axum::extract::{Path, State};
use serde_json::{Value, json};

use super::body::{self, Input};
use super::change::Change;
use super::{Reply, Shared, check_name};
use crate::access::{AUDIT_SOURCE, Caller, Grant, Role};
use crate::error::ApiError;

pub(super) async fn whoami(caller: Caller) -> Json<Grant> {
    Json(Grant::clone(&caller))
}

pub(super) async fn list(State(node): Shared, caller: Caller) -> Reply {
    caller.require(Role::Admin)?;
    Ok(body::list(node.tokens.list().await?))
}

pub(super) async fn create(
    State(node): Shared,
    caller: Caller,
    Input(grant): Input<Grant>,
) -> Reply<Json<Value>> {
    caller.require(Role::Admin)?;
    check_name("token", &grant.name)?;
    if let Some(sources) = &grant.sources {
        let snapshot = node.catalog.confirmed(&caller).await?;
        if sources.is_empty() {
            return Err(ApiError::invalid(
                "a token limited to no source would see nothing; leave `sources` out for all",
            ));
        }
        if let Some(name) =
            sources.iter().find(|name| *name != AUDIT_SOURCE && snapshot.source_named(name).is_none())
        {
            return Err(ApiError::invalid(format!(
                "there is no source named `{name}`; add it before its token"
            )));
        }
    }
    let change = Change::record(&node, &caller, "token.create", json!(grant)).await?;
    let secret = change.make(node.tokens.create(grant.clone(), &node.environment), |_| json!({})).await?;
    Ok(Json(json!({ "name": grant.name, "token": secret })))
}

pub(super) async fn revoke(
    State(node): Shared,
    caller: Caller,
    Path(name): Path<String>,
) -> Reply<Json<Value>> {
    caller.require(Role::Admin)?;
    let change = Change::record_urgent(&node, &caller, "token.revoke", json!({ "name": name })).await?;
    change.make(node.tokens.revoke(&name, node.environment.now()), |()| json!({})).await?;
    Ok(Json(json!({ "revoked": name })))
}
