//! Stored and watched lists.

use std::io::BufReader;
use std::time::Duration;

use axum::Json;
use axum::body::Body;
use axum::extract::{Path, State};
use serde::{Deserialize, Serialize};
use serde_json::json;
use spoor_catalog::Snapshot;
use spoor_lists::{Changes, List, Progress, Resumes, Update};
use spoor_model::{Level, TimeRange, Timestamp};
use spoor_query::FeedOptions;

use super::body::{self, Params};
use super::change::Change;
use super::{Reply, Shared, check_name};
use crate::access::Caller;
use crate::error::ApiError;

const FEED_BYTES_MAX: u64 = 2 << 30;

/// Settings that are left out stay as they are.
#[derive(Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(super) struct AddParams {
    append: bool,
    /// Parted by commas.
    columns: Option<String>,
    header: bool,
    watch: Option<bool>,
    retro: Option<String>,
    expires: Option<String>,
    level: Option<Level>,
    max_scan_bytes: Option<u64>,
}

#[derive(Serialize)]
pub(super) struct Listed {
    name: String,
    entries: u64,
    bytes: u64,
    watch: bool,
    retro_seconds: Option<u64>,
    expires_seconds: Option<u64>,
    level: Level,
    max_scan_bytes: Option<u64>,
    updated_at: Timestamp,
    next_expiry: Option<Timestamp>,
    /// Its gaps name sources and files, so a token that is limited to some sources gets none.
    #[serde(skip_serializing_if = "Option::is_none")]
    hunt: Option<HuntStatus>,
}

#[derive(Serialize)]
struct HuntStatus {
    state: HuntState,
    entries_hunted: u64,
    floods: usize,
    unfinished: Vec<Unfinished>,
}

#[derive(Serialize)]
#[serde(rename_all = "lowercase")]
enum HuntState {
    Running,
    Partial,
    Complete,
}

#[derive(Serialize)]
struct Unfinished {
    from: Timestamp,
    to: Timestamp,
    reason: String,
    retry_at: Option<Timestamp>,
}

#[derive(Serialize)]
pub(super) struct Added {
    #[serde(flatten)]
    list: Listed,
    #[serde(flatten)]
    changes: Changes,
}

pub(super) async fn list(State(node): Shared, caller: Caller) -> Reply {
    let snapshot = node.catalog.confirmed().await?;
    let lists = List::all(&snapshot)?.into_iter().map(|list| describe(list, &snapshot, &caller));
    Ok(body::list(lists.collect::<Reply<_>>()?))
}

pub(super) async fn add(
    State(node): Shared,
    caller: Caller,
    Path(name): Path<String>,
    Params(params): Params<AddParams>,
    feed: Body,
) -> Reply<Json<Added>> {
    caller.require_list_changes()?;
    check_name("list", &name)?;
    let columns = params.columns.iter().flat_map(|all| all.split(',')).map(str::to_owned).collect();
    let update = Update {
        name,
        append: params.append,
        feed: FeedOptions { columns, has_header: params.header },
        watch: params.watch,
        retro: span("retro", params.retro.as_deref())?,
        expires: span("expires", params.expires.as_deref())?,
        level: params.level,
        max_scan_bytes: params.max_scan_bytes,
    };
    let (file, sha256) = body::spool(feed, FEED_BYTES_MAX).await?;
    let details = json!({ "name": update.name, "sha256": sha256, "options": params });
    let change = Change::record(&node, &caller, "list.add", details).await?;
    let outcome = |(list, changes): &(List, Changes)| json!({ "entries": list.entries(), "added": changes.added, "changed": changes.changed, "removed": changes.removed });
    let (list, changes) =
        change.make(node.alerts.rules().lists().update(&update, BufReader::new(file)), outcome).await?;
    Ok(Json(Added { list: describe(list, &node.catalog.latest(), &caller)?, changes }))
}

pub(super) async fn remove(
    State(node): Shared,
    caller: Caller,
    Path(name): Path<String>,
) -> Reply<Json<serde_json::Value>> {
    caller.require_list_changes()?;
    let change = Change::record(&node, &caller, "list.remove", json!({ "name": name })).await?;
    change
        .make(node.alerts.rules().lists().remove(&name), |list| json!({ "entries": list.entries() }))
        .await?;
    Ok(Json(json!({ "removed": name })))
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

fn describe(list: List, snapshot: &Snapshot, caller: &Caller) -> Reply<Listed> {
    let progress = Progress::of(snapshot, &list.name)?;
    let unfinished = |it: &spoor_lists::Unfinished| Unfinished {
        from: it.time.from,
        to: it.time.to,
        reason: it.reason.clone(),
        retry_at: if let Resumes::At(time) = it.resumes { Some(time) } else { None },
    };
    let has_new_limit = |it: &spoor_lists::Unfinished| matches!(it.resumes, Resumes::BeyondScanLimit(old) if old != list.settings.max_scan_bytes);
    let unfinished =
        Vec::from_iter(progress.unfinished.iter().map(unfinished).chain(unindexed(snapshot, caller)));
    let hunt = (list.is_hunted() && caller.sources.is_none()).then(|| HuntStatus {
        state: match (
            progress.is_behind(&list) || progress.unfinished.iter().any(has_new_limit),
            unfinished.is_empty(),
        ) {
            (true, _) => HuntState::Running,
            (false, false) => HuntState::Partial,
            (false, true) => HuntState::Complete,
        },
        entries_hunted: progress.entries_hunted,
        floods: progress.floods.len(),
        unfinished,
    });
    Ok(Listed {
        entries: list.entries(),
        bytes: list.bytes(),
        watch: list.settings.watch,
        retro_seconds: list.settings.retro.map(|span| span.as_secs()),
        expires_seconds: list.settings.expires.map(|span| span.as_secs()),
        level: list.settings.level,
        max_scan_bytes: list.settings.max_scan_bytes,
        updated_at: list.updated_at,
        next_expiry: list.next_expiry(),
        hunt,
        name: list.name,
    })
}

/// No hunt tries these again, since the commit that mends a file settles its lines.
fn unindexed(snapshot: &Snapshot, caller: &Caller) -> Vec<Unfinished> {
    let mut gaps = Vec::new();
    for state in caller.default_sources(snapshot) {
        let undecoded = (state.totals.files_hiding_ascii > 0).then(|| {
            (TimeRange::ALL, "some text could not be decoded; see `spoor files --state undecoded`".into())
        });
        for (TimeRange { from, to }, reason) in state.gap().into_iter().chain(undecoded) {
            gaps.push(Unfinished {
                from,
                to,
                reason: format!("{}: {reason}", state.source.name),
                retry_at: None,
            });
        }
    }
    gaps
}
