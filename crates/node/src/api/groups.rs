//! Giving rights to the groups of the identity provider.

use axum::Json;
use axum::extract::{Path, State};
use serde_json::{Value, json};

use super::body::{self, Input};
use super::change::Change;
use super::tokens::check_rights;
use super::{Reply, Shared};
use crate::access::groups::{self, Group};
use crate::access::{Caller, Grant};
use crate::error::ApiError;

const NAME_BYTES_MAX: usize = 256;

pub(super) async fn list(State(node): Shared, caller: Caller) -> Reply {
    let snapshot = node.catalog.whole(&caller)?.confirmed().await?;
    let listed = |Group { grant, revoked_at, .. }| json!({ "name": grant.name, "role": grant.role, "sources": grant.sources, "revoked_at": revoked_at });
    Ok(body::list(groups::all_in(&snapshot).map(listed).collect()))
}

pub(super) async fn add(
    State(node): Shared,
    caller: Caller,
    Input(group): Input<Grant>,
) -> Reply<Json<Value>> {
    let catalog = node.catalog.whole(&caller)?;
    // The provider chooses the names, which may hold spaces and slashes. No URL could name one of dots alone.
    let name = &group.name;
    if name.len() > NAME_BYTES_MAX || name.contains(char::is_control) || name.trim_matches('.').is_empty() {
        return Err(ApiError::invalid(format!("a group's name is one line of up to {NAME_BYTES_MAX} bytes")));
    }
    let warnings = check_rights(&node, &caller, "group", &group).await?;
    let change = Change::record(&node, &caller, "group.add", json!(group)).await?;
    change.make(groups::save(catalog, group.clone()), |()| json!({})).await?;
    Ok(Json(json!({ "name": name, "enforced": node.tokens.required(), "warnings": warnings })))
}

pub(super) async fn remove(
    State(node): Shared,
    caller: Caller,
    Path(name): Path<String>,
) -> Reply<Json<Value>> {
    let catalog = node.catalog.whole(&caller)?;
    let change = Change::record_urgent(&node, &caller, "group.remove", json!({ "name": name })).await?;
    change.make(groups::remove(catalog, &name), |()| json!({})).await?;
    Ok(Json(json!({ "removed": name })))
}
