//! The storage class of old segments, and how much of the index is in each.

use std::collections::BTreeMap;

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use serde::Serialize;
use serde_json::json;
use spoor_catalog::Command;
use spoor_model::SegmentMeta;
use spoor_store::{Refusal, RefusalKind};
use spoor_upkeep::cold_storage::{Setting, class_of};

use super::body::Input;
use super::change::Change;
use super::{Reply, Shared};
use crate::access::{Caller, Role};
use crate::error::ApiError;
use crate::state::Node;

#[derive(Serialize)]
pub(super) struct ColdStorage {
    #[serde(flatten)]
    setting: Setting,
    /// By class.
    stored: BTreeMap<String, Amount>,
    due: Amount,
}

#[derive(Default, Serialize)]
struct Amount {
    segments: usize,
    index_bytes: u64,
}

impl Amount {
    fn add(&mut self, segment: &SegmentMeta) {
        self.segments += 1;
        self.index_bytes += segment.index_bytes;
    }
}

pub(super) async fn show(State(node): Shared, caller: Caller) -> Reply<Json<ColdStorage>> {
    caller.require(Role::Admin)?;
    let snapshot = node.catalog.confirmed().await?;
    let mut shown =
        ColdStorage { setting: Setting::of(&snapshot), stored: BTreeMap::new(), due: Amount::default() };
    let usual = node.upkeep.storage_classes.as_ref().map(|classes| classes.names()[0]);
    for segment in snapshot.segments() {
        if let Some(class) = class_of(&snapshot, segment.meta.id).or(usual) {
            shown.stored.entry(class.into()).or_default().add(&segment.meta);
        }
    }
    node.upkeep.due_to_move(&snapshot, node.environment.now()).iter().for_each(|meta| shown.due.add(meta));
    Ok(Json(shown))
}

pub(super) async fn set(
    State(node): Shared,
    caller: Caller,
    Input(setting): Input<Setting>,
) -> Reply<Json<ColdStorage>> {
    caller.require(Role::Admin)?;
    if let Some(class) = &setting.class {
        node.upkeep.storage_class(class).map_err(ApiError::invalid)?;
    }
    let change = Change::record(&node, &caller, "cold-storage.set", json!(setting)).await?;
    change.make(try_and_save(&node, &setting), |_| json!({})).await?;
    show(State(node), caller).await
}

async fn try_and_save(node: &Node, setting: &Setting) -> Reply<()> {
    let snapshot = node.catalog.confirmed().await?;
    if let Some(class) = &setting.class
        && let Err(error) =
            node.upkeep.try_storage_class(&node.index, &node.environment, snapshot.seq(), class).await
    {
        let may_pass = RefusalKind::of(&error).may_pass();
        let status = if may_pass { StatusCode::SERVICE_UNAVAILABLE } else { StatusCode::BAD_REQUEST };
        return Err(ApiError::new(
            status,
            format!("a trial move to {class} failed: {}", Refusal::explain(&error)),
        ));
    }
    let registers = vec![setting.update(&snapshot)];
    node.catalog.commit(Command::Transact { registers, alerts: Vec::new() }).await?;
    Ok(())
}
