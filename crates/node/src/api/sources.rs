//! Adding, changing and removing sources, and hearing of their new files.

use axum::Json;
use axum::extract::{Path, State};
use axum::http::header::WWW_AUTHENTICATE;
use axum::http::{HeaderValue, StatusCode};
use axum::response::Response;
use serde::Deserialize;
use serde_json::{Value, json};
use spoor_indexer::Notified;
use spoor_model::{Source, SourceSettings, TimeRange, Timestamp};

use super::body::{self, Input, Upload};
use super::{Reply, Shared, check_name};
use crate::access::{AUDIT_SOURCE, Caller, Role};
use crate::error::ApiError;
use crate::state::Node;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct NewSource {
    #[serde(default)]
    name: String,
    url: String,
    #[serde(default)]
    settings: SourceSettings,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Dismissal {
    /// Without these, every file that failed, was cut short, or is gone.
    files: Option<Vec<String>>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Span {
    from: Option<Timestamp>,
    to: Option<Timestamp>,
}

pub(super) async fn list(State(node): Shared, caller: Caller) -> Reply {
    let snapshot = node.catalog.confirmed().await?;
    Ok(body::list(caller.default_sources(&snapshot).map(|state| state.source.clone()).collect()))
}

pub(super) async fn add(
    State(node): Shared,
    caller: Caller,
    Input(new): Input<NewSource>,
) -> Reply<Json<Source>> {
    caller.require(Role::Admin)?;
    check_name("source", &new.name)?;
    check_settings(&new.settings)?;
    let source = node.indexer.add_source(&new.name, &new.url, new.settings).await?;
    node.audit.record(&caller, "source.add", json!(source)).await;
    Ok(Json(source))
}

/// Takes a JSON merge patch of the settings.
pub(super) async fn update(
    State(node): Shared,
    caller: Caller,
    Path(name): Path<String>,
    Input(patch): Input<Value>,
) -> Reply<Json<Source>> {
    caller.require(Role::Admin)?;
    named(&node, &name).await?;
    let patched = |settings: &SourceSettings| {
        let mut settings = json!(settings);
        json_patch::merge(&mut settings, &patch);
        let settings = serde_json::from_value(settings).map_err(ApiError::invalid)?;
        check_settings(&settings).map(|()| settings)
    };
    let source = node.indexer.change_source(&name, patched).await?;
    node.audit.record(&caller, "source.update", json!({ "name": name, "change": patch })).await;
    Ok(Json(source))
}

pub(super) async fn remove(
    State(node): Shared,
    caller: Caller,
    Path(name): Path<String>,
) -> Reply<Json<Value>> {
    caller.require(Role::Admin)?;
    if name == AUDIT_SOURCE {
        return Err(ApiError::invalid("the audit log cannot be removed"));
    }
    node.indexer.remove_source(&named(&node, &name).await?.name).await?;
    node.audit.record(&caller, "source.remove", json!({ "name": name })).await;
    Ok(Json(json!({ "removed": name })))
}

pub(super) async fn dismiss(
    State(node): Shared,
    caller: Caller,
    Path(name): Path<String>,
    Input(Dismissal { files }): Input<Dismissal>,
) -> Reply<Json<Value>> {
    caller.require(Role::Admin)?;
    if name == AUDIT_SOURCE {
        return Err(ApiError::invalid("a gap in the audit log cannot be dismissed"));
    }
    let source = named(&node, &name).await?;
    let dismissed = match &files {
        Some(files) => node.indexer.dismiss_files(&source, files).await?,
        None => node.indexer.dismiss_lost_files(&source).await?,
    };
    let details = json!({ "name": name, "files": files, "dismissed": dismissed });
    node.audit.record(&caller, "source.dismiss", details).await;
    Ok(Json(json!({ "dismissed": dismissed })))
}

pub(super) async fn reindex(
    State(node): Shared,
    caller: Caller,
    Path(name): Path<String>,
    Input(Span { from, to }): Input<Span>,
) -> Reply<Json<Value>> {
    caller.require(Role::Admin)?;
    let time = TimeRange { from: from.unwrap_or(Timestamp::MIN), to: to.unwrap_or(Timestamp::MAX) };
    let files = node.indexer.reindex(named(&node, &name).await?.id, time).await?;
    node.audit.record(&caller, "source.reindex", json!({ "name": name, "from": from, "to": to })).await;
    Ok(Json(json!({ "files_to_reindex": files })))
}

pub(super) async fn preview(State(node): Shared, caller: Caller, Input(new): Input<NewSource>) -> Reply {
    caller.require(Role::Admin)?;
    check_settings(&new.settings)?;
    node.audit.note(&caller, "source.preview", json!({ "url": new.url, "access": new.settings.access }));
    Ok(body::list(node.indexer.preview(&new.url, &new.settings).await?))
}

/// Any token will do: a notification only says where to look, and the store is believed, not the message.
pub(super) async fn notify(State(node): Shared, _: Caller, Upload(message): Upload) -> Reply<Json<Notified>> {
    Ok(Json(node.indexer.notify(&message).await?))
}

/// SNS first posts without its password, and sends it only when asked like this.
pub(super) async fn ask_for_password(mut response: Response) -> Response {
    if response.status() == StatusCode::UNAUTHORIZED {
        response.headers_mut().insert(WWW_AUTHENTICATE, HeaderValue::from_static(r#"Basic realm="spoor""#));
    }
    response
}

async fn named(node: &Node, name: &str) -> Reply<Source> {
    let snapshot = node.catalog.confirmed().await?;
    snapshot
        .source_named(name)
        .map(|state| Source::clone(&state.source))
        .ok_or_else(|| ApiError::no_such("source", name))
}

fn check_settings(settings: &SourceSettings) -> Reply<()> {
    if settings.retention_days == Some(0) {
        return Err(ApiError::invalid(
            "a retention of 0 days would keep nothing; leave it unset to keep everything",
        ));
    }
    spoor_records::check_settings(&settings.read).map_err(ApiError::invalid)
}
