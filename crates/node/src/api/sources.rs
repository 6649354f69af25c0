//! Adding, changing and removing sources, and hearing of their new files.

use axum::Json;
use axum::extract::{Path, State};
use axum::http::header::WWW_AUTHENTICATE;
use axum::http::{HeaderValue, StatusCode};
use axum::response::Response;
use serde::Deserialize;
use serde_json::{Value, json};
use spoor_indexer::{CheckedSource, Expiry, Notified, Sender};
use spoor_model::{Source, SourceSettings, TimeRange, Timestamp};
use spoor_store::Location;

use super::body::{self, Input, Params, Upload};
use super::change::{Change, vet};
use super::{Reply, Shared, check_name};
use crate::access::{AUDIT_SOURCE, Caller, Role};
use crate::audit;
use crate::error::ApiError;
use crate::state::Node;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct NewSource {
    #[serde(default)]
    pub name: String,
    pub url: String,
    #[serde(default)]
    pub settings: SourceSettings,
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

/// Says that the caller knows what a change takes away.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Confirmation {
    #[serde(default)]
    confirm: bool,
}

impl Confirmation {
    fn require(&self, consequence: &str) -> Reply<()> {
        if self.confirm {
            return Ok(());
        }
        let advice = "To go ahead, repeat it with --yes, or in the API with ?confirm=true";
        Err(ApiError::new(StatusCode::CONFLICT, format!("{consequence}. {advice}")))
    }
}

pub(super) async fn list(State(node): Shared, caller: Caller) -> Reply {
    let snapshot = node.catalog.confirmed(&caller).await?;
    let shown = |mut source: Source| {
        // These tell of the sources around it and within it.
        if caller.sources.is_some() {
            source.settings.split_from.take_if(|parent| !caller.may_read(parent));
            source.settings.exclude.clear();
        }
        source.settings.access.external_id.take_if(|_| caller.role != Role::Admin);
        source
    };
    Ok(body::list(caller.default_sources(&snapshot).map(|it| shown(Source::clone(&it.source))).collect()))
}

pub(super) async fn add(
    State(node): Shared,
    caller: Caller,
    Input(new): Input<NewSource>,
) -> Reply<Json<Source>> {
    caller.require(Role::Admin)?;
    let checked = new.vet(&node, &caller, None).await?;
    new.add(&node, &caller, checked).await.map(Json)
}

/// Takes a JSON merge patch of the settings.
pub(super) async fn update(
    State(node): Shared,
    caller: Caller,
    Path(name): Path<String>,
    Params(confirmation): Params<Confirmation>,
    Input(patch): Input<Value>,
) -> Reply<Json<Source>> {
    caller.require(Role::Admin)?;
    let source = named(&node, &caller, &name).await?;
    let patched = |settings: &SourceSettings| {
        let mut settings = json!(settings);
        json_patch::merge(&mut settings, &patch);
        let settings = serde_json::from_value(settings).map_err(ApiError::invalid)?;
        if name == AUDIT_SOURCE && settings != audit::allowed_settings(&settings) {
            return Err(ApiError::invalid("the audit log's only setting is its retention"));
        }
        check_settings(&settings).map(|()| settings)
    };
    let checks = async {
        let mut settings = patched(&source.settings)?;
        spoor_indexer::keep_kinds_apart(&node.catalog.latest(&caller), &source, &mut settings);
        node.indexer.check_change(&node.catalog.latest(&caller), &source, &settings).await?;
        if confirmation.confirm {
            return Ok(());
        }
        match node.indexer.expiry_under(source.id, &settings).await?.and_then(if_large) {
            Some(consequence) => confirmation.require(&consequence),
            None => Ok(()),
        }
    };
    vet(&node, &caller, "source.update", json!({ "name": name }), checks).await?;
    let change =
        Change::record(&node, &caller, "source.update", json!({ "name": name, "change": patch })).await?;
    change.make(node.indexer.change_source(&name, patched), |_| json!({})).await.map(Json)
}

/// In words, if it takes over a tenth of a source's lines.
fn if_large(Expiry { before, records, of_records }: Expiry) -> Option<String> {
    let amount = match records {
        Some(records) if records <= of_records / 10 => return None,
        Some(records) => format!("up to {records}"),
        None => "an unknown part".to_owned(),
    };
    Some(format!(
        "this retention could expire {amount} of the source's {of_records} lines: those before {before}. A longer one \
         brings back only those whose log files still exist"
    ))
}

pub(super) async fn remove(
    State(node): Shared,
    caller: Caller,
    Path(name): Path<String>,
    Params(confirmation): Params<Confirmation>,
) -> Reply<Json<Value>> {
    caller.require(Role::Admin)?;
    if name == AUDIT_SOURCE {
        return Err(ApiError::invalid("the audit log cannot be removed"));
    }
    let source = named(&node, &caller, &name).await?;
    let checks = async {
        if confirmation.confirm {
            return Ok(());
        }
        match node.indexer.find_only_copy(&source).await? {
            Some(file) => confirmation.require(&format!(
                "the index has lines that may be nowhere else, such as some of `{file}`, and removing the source drops them"
            )),
            None => Ok(()),
        }
    };
    vet(&node, &caller, "source.remove", json!({ "name": name }), checks).await?;
    let change = Change::record(&node, &caller, "source.remove", json!({ "name": name })).await?;
    let remove = async {
        node.alerts.note_removal(source.id).await?;
        Reply::Ok(node.indexer.remove(&source).await?)
    };
    change.make(remove, |()| json!({})).await?;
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
    let source = named(&node, &caller, &name).await?;
    let change =
        Change::record(&node, &caller, "source.dismiss", json!({ "name": name, "files": files })).await?;
    let dismiss = async {
        match &files {
            Some(files) => node.indexer.dismiss_files(&source, files).await,
            None => node.indexer.dismiss_lost_files(&source).await,
        }
    };
    let dismissed = change.make(dismiss, |dismissed| json!({ "dismissed": dismissed })).await?;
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
    let (source, details) =
        (named(&node, &caller, &name).await?, json!({ "name": name, "from": from, "to": to }));
    let change = Change::record(&node, &caller, "source.reindex", details).await?;
    let files = change.make(node.indexer.reindex(source.id, time), |files| json!({ "files": files })).await?;
    Ok(Json(json!({ "files_to_reindex": files })))
}

pub(super) async fn preview(State(node): Shared, caller: Caller, Input(new): Input<NewSource>) -> Reply {
    caller.require(Role::Admin)?;
    let read = async {
        new.check()?;
        Ok(node.indexer.preview(&new.url, &new.settings).await?)
    };
    let files = vet(&node, &caller, "source.preview", json!({}), read).await?;
    let details = json!({ "url": new.url, "access": new.settings.access });
    node.audit.begin(&caller, "source.preview", details).stored().await?;
    Ok(body::list(files))
}

/// Any token may say where to look. Only an admin's word makes a gap of an object that the store lacks.
pub(super) async fn notify(
    State(node): Shared,
    caller: Caller,
    Upload(message): Upload,
) -> Reply<Json<Notified>> {
    let sender = if caller.role == Role::Admin { Sender::Admin } else { Sender::Anyone };
    Ok(Json(node.indexer.notify_within(message.clone(), caller.sources.as_ref(), sender).await?))
}

/// SNS first posts without its password, and sends it only when asked like this.
pub(super) async fn ask_for_password(mut response: Response) -> Response {
    if response.status() == StatusCode::UNAUTHORIZED {
        response.headers_mut().insert(WWW_AUTHENTICATE, HeaderValue::from_static(r#"Basic realm="spoor""#));
    }
    response
}

async fn named(node: &Node, caller: &Caller, name: &str) -> Reply<Source> {
    let snapshot = node.catalog.confirmed(caller).await?;
    snapshot
        .source_named(name)
        .map(|state| Source::clone(&state.source))
        .ok_or_else(|| ApiError::no_such("source", name))
}

impl NewSource {
    pub async fn vet(&self, node: &Node, caller: &Caller, split_from: Option<&str>) -> Reply<CheckedSource> {
        check_name("source", &self.name)?;
        let checks = async {
            self.check()?;
            Ok(node
                .indexer
                .check_new_source(&self.name, &self.url, self.settings.clone(), split_from)
                .await?)
        };
        vet(node, caller, "source.add", json!({ "name": self.name }), checks).await
    }

    pub async fn add(&self, node: &Node, caller: &Caller, checked: CheckedSource) -> Reply<Source> {
        let details = json!({ "name": self.name, "url": self.url, "settings": self.settings });
        let change = Change::record(node, caller, "source.add", details).await?;
        let add = async {
            node.tokens.withdraw_name(&self.name).await?;
            Reply::Ok(node.indexer.add_checked_source(checked).await?)
        };
        change.make(add, |source| json!({ "id": source.id, "url": source.url })).await
    }

    pub fn check(&self) -> Reply<()> {
        check_settings(&self.settings)?;
        check_url(&self.url)
    }
}

/// Names two mistakes that a listing would report less clearly.
fn check_url(url: &str) -> Reply<()> {
    match Location::parse(url).map_err(ApiError::invalid)? {
        Location::Bucket { prefix, .. }
            if ["Signature=", "&sig=", "?sig="].iter().any(|it| prefix.contains(it)) =>
        {
            Err(ApiError::invalid(
                "a signed URL is no source: give s3://bucket/prefix, and the node its credentials",
            ))
        }
        Location::Directory(path) if url.contains('@') && !path.exists() => {
            Err(ApiError::invalid(spoor_store::OpenError::BadUrl(url.into())))
        }
        _ => Ok(()),
    }
}

fn check_settings(settings: &SourceSettings) -> Reply<()> {
    if settings.retention_days == Some(0) {
        return Err(ApiError::invalid(
            "a retention of 0 days would keep nothing; leave it unset to keep everything",
        ));
    }
    if settings.writer_patience_seconds.is_some_and(|seconds| !(1..=86_400).contains(&seconds)) {
        return Err(ApiError::invalid("the patience with a writer must be from 1 second to 24 hours"));
    }
    spoor_records::check_settings(&settings.read).map_err(ApiError::invalid)
}
