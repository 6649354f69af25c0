//! The searches that a team keeps by name, each in a register. One runs with the rights of whoever runs it.

use axum::Json;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use spoor_catalog::{Command, RegisterUpdate, Snapshot};
use spoor_model::Seq;
use spoor_search::{SearchError, SearchRequest};

use super::body::{self, Input};
use super::change::Change;
use super::{Reply, Shared, check_name};
use crate::access::{Caller, Role};
use crate::error::ApiError;

const PREFIX: &str = "searches/";
/// Every node keeps them all in its snapshot.
const SEARCHES_MAX: usize = 2_000;
const BYTES_MAX: usize = 4 << 10;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Search {
    name: String,
    query: String,
    /// None for all time.
    since_seconds: Option<u32>,
    #[serde(default)]
    sources: Vec<String>,
    /// The node sets it.
    #[serde(default)]
    owner: String,
}

impl Search {
    /// What is sought in other sources tells of them.
    fn is_shown_to(&self, caller: &Caller) -> bool {
        let reads_all = if self.sources.is_empty() {
            caller.sources.is_none()
        } else {
            caller.check_sources(&self.sources).is_ok()
        };
        reads_all || self.owner == caller.name
    }
}

pub(super) async fn list(State(node): Shared, caller: Caller) -> Reply {
    let snapshot = node.catalog.confirmed().await?;
    let all =
        snapshot.registers(PREFIX).filter_map(|(_, it)| serde_json::from_slice::<Search>(&it.value).ok());
    Ok(body::list(all.filter(|search| search.is_shown_to(&caller)).collect()))
}

/// Its register's version, unless the search is someone else's.
fn version_to_change(snapshot: &Snapshot, caller: &Caller, name: &str) -> Reply<Option<Seq>> {
    let Some(register) = snapshot.register(&format!("{PREFIX}{name}")) else { return Ok(None) };
    let is_own = serde_json::from_slice(&register.value).is_ok_and(|it: Search| it.owner == caller.name);
    if !is_own && caller.role != Role::Admin {
        return Err(ApiError::new(StatusCode::CONFLICT, format!("the search `{name}` is someone else's")));
    }
    Ok(Some(register.version))
}

pub(super) async fn add(
    State(node): Shared,
    caller: Caller,
    Input(search): Input<Search>,
) -> Reply<Json<Value>> {
    caller.require(Role::Analyst)?;
    check_name("saved search", &search.name)?;
    let search = Search { owner: caller.name.clone(), ..search };
    let (snapshot, value) = (node.catalog.confirmed().await?, json!(search).to_string());
    let version = version_to_change(&snapshot, &caller, &search.name)?;
    if value.len() > BYTES_MAX || (version.is_none() && snapshot.registers(PREFIX).count() >= SEARCHES_MAX) {
        return Err(ApiError::invalid(format!(
            "up to {SEARCHES_MAX} searches can be saved, each of up to {BYTES_MAX} bytes"
        )));
    }
    let request =
        SearchRequest { query: search.query.clone(), principal: caller.name.clone(), ..Default::default() };
    let read = node.searcher.read_query(&request, spoor_query::outline).await?;
    read.map_err(SearchError::Parse).map_err(ApiError::in_query(&search.query))?;
    let registers = vec![RegisterUpdate::set(format!("{PREFIX}{}", search.name), version, value)];
    let change = Change::record(&node, &caller, "saved-search.add", json!(search)).await?;
    change
        .make(node.catalog.commit(Command::Transact { registers, alerts: Vec::new() }), |_| json!({}))
        .await?;
    Ok(Json(json!(search)))
}

pub(super) async fn remove(
    State(node): Shared,
    caller: Caller,
    Path(name): Path<String>,
) -> Reply<Json<Value>> {
    caller.require(Role::Analyst)?;
    let version = version_to_change(&*node.catalog.confirmed().await?, &caller, &name)?;
    let version = version.ok_or_else(|| ApiError::no_such("saved search", &name))?;
    let registers = vec![RegisterUpdate::delete(format!("{PREFIX}{name}"), version)];
    let change = Change::record(&node, &caller, "saved-search.remove", json!({ "name": name })).await?;
    change
        .make(node.catalog.commit(Command::Transact { registers, alerts: Vec::new() }), |_| json!({}))
        .await?;
    Ok(Json(json!({ "removed": name })))
}
