//! Where alerts are sent.

use axum::Json;
use axum::extract::{Path, State};
use serde::Deserialize;
use serde_json::{Value, json};
use spoor_alerts::{AddedDestination, DestinationStatus, NewDestination};

use super::body::{self, Input, Params};
use super::change::Change;
use super::{Reply, Shared, check_name};
use crate::access::{Caller, Role};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct ReplayParams {
    rule: Option<String>,
}

pub(super) async fn list(State(node): Shared, caller: Caller) -> Reply {
    caller.require(Role::Admin)?;
    Ok(body::list(node.alerts.destinations().await?))
}

pub(super) async fn add(
    State(node): Shared,
    caller: Caller,
    Input(new): Input<NewDestination>,
) -> Reply<Json<AddedDestination>> {
    caller.require(Role::Admin)?;
    check_name("destination", &new.name)?;
    // A URL may itself be the secret.
    let details = json!({ "name": new.name, "kind": new.kind, "min_level": new.min_level, "route": new.route(), "replace": new.replace });
    let change = Change::record(&node, &caller, "destination.add", details).await?;
    change.make(node.alerts.add_destination(new), |_| json!({})).await.map(Json)
}

pub(super) async fn remove(
    State(node): Shared,
    caller: Caller,
    Path(name): Path<String>,
) -> Reply<Json<DestinationStatus>> {
    caller.require(Role::Admin)?;
    check_name("destination", &name)?;
    let change = Change::record(&node, &caller, "destination.remove", json!({ "name": name })).await?;
    change
        .make(node.alerts.remove_destination(&name), |last| json!({ "backlog": last.backlog }))
        .await
        .map(Json)
}

pub(super) async fn replay(
    State(node): Shared,
    caller: Caller,
    Path(name): Path<String>,
    Params(params): Params<ReplayParams>,
) -> Reply<Json<Value>> {
    caller.require(Role::Admin)?;
    check_name("destination", &name)?;
    let details = json!({ "name": name, "rule": params.rule });
    let change = Change::record(&node, &caller, "destination.replay", details).await?;
    let replay = node.alerts.replay(&name, params.rule.as_deref());
    let alerts = change.make(replay, |alerts| json!({ "alerts": alerts })).await?;
    Ok(Json(json!({ "alerts": alerts })))
}
