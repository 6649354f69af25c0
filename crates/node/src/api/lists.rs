//! Stored and watched lists.

use std::io::BufReader;
use std::time::Duration;

use axum::Json;
use axum::body::Body;
use axum::extract::{Path, State};
use futures::{StreamExt, TryStreamExt};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use spoor_catalog::Snapshot;
use spoor_lists::{Changes, Entry, List, Update};
use spoor_model::{Level, Timestamp};

use super::body::{self, Input, Params, Spooled};
use super::change::Change;
use super::list_hunts::HuntStatus;
use super::{Reply, Shared, check_name};
use crate::access::Caller;
use crate::error::ApiError;
use crate::state::Node;

const FEED_BYTES_MAX: usize = 2 << 30;
/// From a file to its entries. A large one is read in pieces, and takes no more than the most.
const GROWTH_OF_A_FEED: usize = 32;
const MEMORY_OF_A_FEED_MAX: usize = 256 << 20;
const ENTRIES_SHOWN_MAX: usize = 100_000;

/// Settings that are left out stay as they are. Names are parted by commas.
#[derive(Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(super) struct AddParams {
    append: bool,
    yes: bool,
    columns: Option<String>,
    header: Option<bool>,
    expires: Option<String>,
    watch: Option<bool>,
    retro: Option<String>,
    level: Option<Level>,
    tags: Option<String>,
    sources: Option<String>,
    dedup: Option<String>,
    dedup_by: Option<String>,
    max_scan_bytes: Option<u64>,
}

#[derive(Serialize)]
pub(super) struct Listed {
    pub name: String,
    pub entries: u64,
    indicators: u64,
    keys: u64,
    key_columns: Vec<String>,
    columns: Vec<String>,
    bytes: u64,
    watch: bool,
    retro_seconds: Option<u64>,
    level: Level,
    tags: Vec<String>,
    /// These and the hunt's gaps name sources, so a token that is limited to some gets neither.
    #[serde(skip_serializing_if = "Option::is_none")]
    sources: Option<Vec<String>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    hunt: Option<HuntStatus>,
    dedup_seconds: Option<u64>,
    dedup_by: Vec<String>,
    max_scan_bytes: Option<u64>,
    expires_seconds: Option<u64>,
    pub updated_at: Timestamp,
    next_expiry: Option<Timestamp>,
    #[serde(skip_serializing_if = "Option::is_none")]
    warning: Option<String>,
}

#[derive(Serialize)]
pub(super) struct Added {
    #[serde(flatten)]
    list: Listed,
    #[serde(flatten)]
    changes: Changes,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct EntriesParams {
    #[serde(default)]
    contains: String,
    limit: Option<usize>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Removal {
    entry: String,
}

pub(super) async fn list(State(node): Shared, caller: Caller) -> Reply {
    Ok(body::list(describe_all(&node, &*node.catalog.confirmed(&caller).await?, &caller)?))
}

pub(super) async fn entries(
    State(node): Shared,
    caller: Caller,
    Path(name): Path<String>,
    Params(EntriesParams { contains, limit }): Params<EntriesParams>,
) -> Reply {
    let limit = limit.unwrap_or(ENTRIES_SHOWN_MAX / 100);
    if !(1..=ENTRIES_SHOWN_MAX).contains(&limit) {
        return Err(ApiError::invalid(format!("`limit` is from 1 to {ENTRIES_SHOWN_MAX}")));
    }
    let snapshot = node.catalog.confirmed(&caller).await?;
    let list = List::named(&snapshot, &name)?;
    let mut memory = node.searcher.reserve(&caller.name);
    memory.hold_body(list.bytes_to_read())?;
    let describe = move |Entry { listed, added, .. }| {
        let _held_until_the_end = &memory;
        json!({
            "entry": listed.text,
            "kind": listed.target.kind(),
            "indicator": listed.is_indicator,
            "key": listed.is_key,
            "added_at": added.at.start(),
            "valid_until": listed.valid_until,
            "row": serde_json::from_str::<Value>(&listed.row).unwrap_or_default(),
        })
    };
    let entries = node.alerts.rules().lists().entries(&snapshot, list, &contains, limit);
    Ok(body::lines(entries.map_ok(describe).map_err(ApiError::from).boxed()))
}

pub(super) async fn add(
    State(node): Shared,
    caller: Caller,
    Path(name): Path<String>,
    Params(params): Params<AddParams>,
    feed: Body,
) -> Reply<Json<Added>> {
    caller.require_list_changes()?;
    crate::rule_scope::check_list_change(&node, &caller, &name).await?;
    check_name("list", &name)?;
    node.catalog.require_sixth_format("a list")?;
    let update = Update {
        name,
        append: params.append,
        is_confirmed: params.yes,
        columns: params.columns.as_deref().map(names),
        is_table: params.header,
        expires: span("expires", params.expires.as_deref())?,
        watch: params.watch,
        retro: span("retro", params.retro.as_deref())?,
        level: params.level,
        tags: params.tags.as_deref().map(names),
        sources: params.sources.as_deref().map(names),
        dedup: span("dedup", params.dedup.as_deref())?,
        dedup_by: params.dedup_by.as_deref().map(names),
        max_scan_bytes: params.max_scan_bytes,
    };
    let Spooled { file, bytes, sha256 } = body::spool(feed, FEED_BYTES_MAX).await?;
    let mut memory = node.searcher.reserve(&caller.name);
    memory.hold_body((GROWTH_OF_A_FEED * bytes).min(MEMORY_OF_A_FEED_MAX))?;
    let details = json!({ "name": update.name, "sha256": sha256, "options": params });
    let change = Change::record(&node, &caller, "list.add", details).await?;
    let outcome = |(list, Changes { added, changed, removed, .. }): &(List, Changes)| json!({ "entries": list.entries(), "added": added, "changed": changed, "removed": removed });
    let (list, changes) =
        change.make(node.alerts.rules().lists().update(&update, BufReader::new(file)), outcome).await?;
    Ok(Json(Added { list: describe(&node, list, &node.catalog.latest(&caller), &caller)?, changes }))
}

pub(super) async fn remove(
    State(node): Shared,
    caller: Caller,
    Path(name): Path<String>,
) -> Reply<Json<Value>> {
    caller.require_list_changes()?;
    crate::rule_scope::check_list_change(&node, &caller, &name).await?;
    let change = Change::record(&node, &caller, "list.remove", json!({ "name": name })).await?;
    change
        .make(node.alerts.rules().lists().remove(&name), |list| json!({ "entries": list.entries() }))
        .await?;
    Ok(Json(json!({ "removed": name })))
}

pub(super) async fn remove_entry(
    State(node): Shared,
    caller: Caller,
    Path(name): Path<String>,
    Input(Removal { entry }): Input<Removal>,
) -> Reply<Json<Value>> {
    caller.require_list_changes()?;
    crate::rule_scope::check_list_change(&node, &caller, &name).await?;
    let change =
        Change::record(&node, &caller, "list.remove_entry", json!({ "name": name, "entry": entry })).await?;
    let outcome = |(list, removed): &(List, u64)| json!({ "entries": list.entries(), "removed": removed });
    Ok(Json(outcome(&change.make(node.alerts.rules().lists().remove_entry(&name, &entry), outcome).await?)))
}

fn names(parted_by_commas: &str) -> Vec<String> {
    parted_by_commas.split(',').filter(|it| !it.is_empty()).map(str::to_owned).collect()
}

fn span(name: &str, text: Option<&str>) -> Reply<Option<Option<Duration>>> {
    let mistake =
        || ApiError::invalid(format!("`{name}` is a length of time like 45s, 12h or 30d, or `never`"));
    let read = |text| match text {
        "never" => Ok(None),
        _ => spoor_query::parse_duration(text).map(Some).ok_or_else(mistake),
    };
    text.map(read).transpose()
}

pub(super) fn describe_all(node: &Node, snapshot: &Snapshot, caller: &Caller) -> Reply<Vec<Listed>> {
    List::all(snapshot)?.into_iter().map(|list| describe(node, list, snapshot, caller)).collect()
}

fn describe(node: &Node, list: List, snapshot: &Snapshot, caller: &Caller) -> Reply<Listed> {
    let (is_unlimited, seconds) =
        (caller.sources.is_none(), |span: Option<Duration>| span.map(|it| it.as_secs()));
    let unknown_source = || list.warning_on_sources(snapshot).filter(|_| is_unlimited);
    Ok(Listed {
        hunt: (list.is_hunted() && is_unlimited).then(|| HuntStatus::of(&list, snapshot)).transpose()?,
        bytes: list.bytes(),
        watch: list.settings.watch,
        retro_seconds: seconds(list.settings.retro),
        level: list.settings.level,
        dedup_seconds: seconds(list.settings.dedup),
        max_scan_bytes: list.settings.max_scan_bytes,
        entries: list.entries(),
        indicators: list.indicators(),
        keys: list.keys(),
        expires_seconds: seconds(list.settings.expires),
        updated_at: list.updated_at,
        next_expiry: list.next_expiry(),
        warning: list.warning(node.clock.now().timestamp()).or_else(unknown_source),
        tags: list.settings.tags,
        sources: is_unlimited.then_some(list.settings.sources),
        dedup_by: list.settings.dedup_by,
        key_columns: list.likeness.key_columns,
        columns: list.settings.columns,
        name: list.name,
    })
}
