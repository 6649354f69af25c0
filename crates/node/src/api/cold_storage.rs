//! The storage class of old segments, and how much of the index is in each.

use std::collections::BTreeMap;

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use serde::Serialize;
use serde_json::json;
use spoor_catalog::{Catalog, Command};
use spoor_store::{Refusal, RefusalKind};
use spoor_upkeep::cold_storage::{Holding, Setting};

use super::body::Input;
use super::change::Change;
use super::{Reply, Shared};
use crate::access::Caller;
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
    routers: usize,
    bytes: u64,
    /// Of those.
    print_bytes: u64,
}

impl Amount {
    fn add(&mut self, holding: &Holding, bytes: u64) {
        match holding {
            Holding::Segment(_) => self.segments += 1,
            Holding::Prints(_) => self.print_bytes += bytes,
            Holding::Router(_) => self.routers += 1,
        }
        self.bytes += bytes;
    }
}

pub(super) async fn show(State(node): Shared, caller: Caller) -> Reply<Json<ColdStorage>> {
    let snapshot = node.catalog.whole(&caller)?.confirmed().await?;
    let add_up = move || {
        let (mut stored, mut due) = (BTreeMap::<_, Amount>::new(), Amount::default());
        let usual = node.upkeep.storage_classes.as_ref().map(|classes| classes.all()[0].name);
        for holding in Holding::all_in(&snapshot) {
            let recorded = holding.record(&snapshot).map(|it| (it.class, it.bytes));
            if let Some((class, bytes)) = recorded.or_else(|| Some((usual?.into(), holding.bytes())))
                && bytes > 0
            {
                stored.entry(class).or_default().add(&holding, bytes);
            }
        }
        for (holding, _) in node.upkeep.due_to_move(&snapshot, node.environment.now()) {
            due.add(&holding, holding.bytes());
        }
        ColdStorage { setting: Setting::of(&snapshot), stored, due }
    };
    Ok(Json(tokio::task::spawn_blocking(add_up).await.map_err(ApiError::unavailable)?))
}

pub(super) async fn set(
    State(node): Shared,
    caller: Caller,
    Input(setting): Input<Setting>,
) -> Reply<Json<ColdStorage>> {
    let catalog = node.catalog.whole(&caller)?;
    node.catalog.require_sixth_format("cold storage")?;
    for class in setting.class.iter().chain(&setting.prints_class) {
        node.upkeep.storage_class(class).map_err(ApiError::invalid)?;
    }
    let change = Change::record(&node, &caller, "cold-storage.set", json!(setting)).await?;
    change.make(try_and_save(&node, catalog, &setting), |_| json!({})).await?;
    show(State(node), caller).await
}

async fn try_and_save(node: &Node, catalog: &Catalog, setting: &Setting) -> Reply<()> {
    let snapshot = catalog.confirmed().await?;
    for class in setting.class.iter().chain(&setting.prints_class) {
        let trial = node.upkeep.try_storage_class(&node.index, &node.environment, snapshot.seq(), class);
        trial.await.map_err(|error| {
            let may_pass = RefusalKind::of(&error).may_pass();
            let status = if may_pass { StatusCode::SERVICE_UNAVAILABLE } else { StatusCode::BAD_REQUEST };
            ApiError::new(status, format!("a trial move to {class} failed: {}", Refusal::explain(&error)))
        })?;
    }
    let registers = vec![setting.update(&snapshot)];
    catalog.commit(Command::Transact { registers, alerts: Vec::new() }).await?;
    Ok(())
}
