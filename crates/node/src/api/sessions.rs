//! Signing on and off.
//!
//! A session is sent as a token is, and never as a cookie, so no other site can make a browser use it.

use std::net::SocketAddr;
use std::time::Duration;

use axum::body::Body;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::{Extension, Json};
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

use super::change::Change;
use super::{Reply, Shared, body};
use crate::access::Caller;
use crate::access::provider::Provider;
use crate::access::sessions::{self, Session};
use crate::error::ApiError;
use crate::state::Node;

const BODY_BYTES_MAX: usize = 16 << 10;
const BODY_PATIENCE: Duration = Duration::from_secs(10);

/// These bodies come from anyone, so they get little room and little time.
async fn read_small<T: DeserializeOwned>(body: Body) -> Reply<T> {
    let read = async {
        let bytes = tokio::time::timeout(BODY_PATIENCE, axum::body::to_bytes(body, BODY_BYTES_MAX)).await??;
        anyhow::Ok(serde_json::from_slice(&bytes)?)
    };
    read.await.map_err(|error| ApiError::invalid(format!("cannot read the request: {error}")))
}

fn provider_of(node: &Node) -> Reply<&Provider> {
    let message = "this node has no single sign-on: use a token, or start it with --oidc-issuer";
    node.provider.as_ref().ok_or_else(|| ApiError::new(StatusCode::NOT_FOUND, message))
}

pub(super) async fn offer(State(node): Shared) -> Json<Value> {
    Json(json!({ "offered": node.provider.is_some() }))
}

pub(super) async fn begin(State(node): Shared, body: Body) -> Reply<Json<Value>> {
    let provider = provider_of(&node)?;
    Ok(Json(json!(provider.begin(read_small(body).await?, &node.environment).await?)))
}

pub(super) async fn finish(
    State(node): Shared,
    Extension(address): Extension<SocketAddr>,
    body: Body,
) -> Reply<Json<Value>> {
    let provider = provider_of(&node)?;
    let (person, groups) = provider.finish(read_small(body).await?).await?;
    let (caller, created_at) = (Caller::signing_on(person.clone(), address), node.clock.now().timestamp());
    let expires_at = created_at.plus(provider.settings.session_length);
    // Like any change, it runs to its end and its audit record even if its client leaves.
    let change = async move {
        let change = Change::record(&node, &caller, "session.begin", json!({ "groups": groups })).await?;
        let session = Session { person, groups, created_at, expires_at };
        let begin = node.tokens.begin_session(session);
        let secret = change.make(begin, |_| json!({ "expires_at": expires_at })).await?;
        Ok(Json(
            json!({ "name": caller.shown_name(), "id": caller.name, "token": secret, "expires_at": expires_at }),
        ))
    };
    tokio::spawn(change).await.map_err(ApiError::unavailable)?
}

pub(super) async fn list(State(node): Shared, caller: Caller) -> Reply {
    Ok(body::list(sessions::list(node.catalog.whole(&caller)?, node.clock.now().timestamp()).await?))
}

pub(super) async fn end_own(State(node): Shared, caller: Caller) -> Reply<Json<Value>> {
    let no_session = || ApiError::invalid("this is a token, not a session; an admin can revoke it");
    let session = caller.session().ok_or_else(no_session)?;
    let change = Change::record_urgent(&node, &caller, "session.end", json!({})).await?;
    Ok(Json(json!({ "ended": change.make(node.tokens.end_session(session), |_| json!({})).await? })))
}

pub(super) async fn revoke(
    State(node): Shared,
    caller: Caller,
    Path(who): Path<String>,
) -> Reply<Json<Value>> {
    let catalog = node.catalog.whole(&caller)?;
    let change = Change::record_urgent(&node, &caller, "session.revoke", json!({ "person": who })).await?;
    let end = async {
        match sessions::end_all_of(catalog, &who).await? {
            0 => Err(ApiError::new(
                StatusCode::NOT_FOUND,
                format!("`{who}` has no session; `spoor session list` shows who has"),
            )),
            ended => Ok(json!({ "ended": ended })),
        }
    };
    change.make(end, Value::clone).await.map(Json)
}
