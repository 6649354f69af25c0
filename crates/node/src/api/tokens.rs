//! Creating, listing and revoking tokens.

use std::collections::BTreeSet;
use std::time::Duration;

use axum::Json;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use serde::Deserialize;
use serde_json::{Value, json};
use spoor_catalog::ClusterTime;

use super::body::{self, Input};
use super::change::Change;
use super::{Reply, Shared, check_name};
use crate::access::{AUDIT_SOURCE, Caller, Grant, Role, SOURCE_PATTERNS_MAX};
use crate::error::ApiError;
use crate::names::covers;
use crate::state::Node;

const LIFE_MAX: Duration = Duration::from_hours(100 * 366 * 24);

/// `holder` is "token" or "group". A pattern may fit no source yet, but a plain name that is none is a mistake.
/// Gives a warning for each such pattern.
pub(super) async fn check_rights(
    node: &Node,
    caller: &Caller,
    holder: &str,
    grant: &Grant,
) -> Reply<Vec<String>> {
    let Some(sources) = &grant.sources else { return Ok(Vec::new()) };
    let refuse = |message: String| Err(ApiError::invalid(message));
    if sources.is_empty() {
        return refuse(format!(
            "a {holder} limited to no source would see nothing; leave `sources` out for all"
        ));
    }
    let (patterns, names): (Vec<_>, Vec<_>) = sources.iter().partition(|name| name.contains('*'));
    if patterns.len() > SOURCE_PATTERNS_MAX {
        return refuse(format!("at most {SOURCE_PATTERNS_MAX} names of sources may have a `*`"));
    }
    patterns.iter().try_for_each(|pattern| check_name("source", &pattern.replace('*', "x")))?;
    let snapshot = node.catalog.confirmed(caller).await?;
    if let Some(name) =
        names.iter().find(|name| **name != AUDIT_SOURCE && snapshot.source_named(name).is_none())
    {
        return refuse(format!("there is no source named `{name}`; add it before its {holder}"));
    }
    if grant.role == Role::Admin {
        return refuse("an admin can create any token, so it cannot be limited to some sources".to_owned());
    }
    let fits_none = |pattern: &&String| !snapshot.sources().any(|state| covers(pattern, &state.source.name));
    let warning = |pattern| {
        format!("`{pattern}` fits no source today, so the {holder} gains nothing by it until one is added.")
    };
    Ok(patterns.into_iter().filter(fits_none).map(warning).collect())
}

pub(super) async fn whoami(caller: Caller) -> Json<Value> {
    let mut answer = json!(*caller);
    if let Some(session) = caller.session() {
        (answer["person"], answer["groups"]) = (json!(session.person), json!(session.groups));
        answer["expires_at"] = json!(session.expires_at);
    }
    Json(answer)
}

pub(super) async fn list(State(node): Shared, caller: Caller) -> Reply {
    caller.require(Role::Admin)?;
    Ok(body::list(node.tokens.list().await?))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct NewToken {
    name: String,
    role: Role,
    sources: Option<BTreeSet<String>>,
    expires: Option<String>,
}

fn life(text: &str) -> Reply<Duration> {
    let life = spoor_query::parse_duration(text).filter(|it| !it.is_zero() && *it <= LIFE_MAX);
    life.ok_or_else(|| ApiError::invalid("`expires` is a length of time like 12h or 30d, of up to 100 years"))
}

pub(super) async fn create(
    State(node): Shared,
    caller: Caller,
    Input(NewToken { name, role, sources, expires }): Input<NewToken>,
) -> Reply<Json<Value>> {
    caller.require(Role::Admin)?;
    let grant = Grant { name, role, sources };
    let end = expires.as_deref().map(life).transpose()?.map(|life| node.clock.now().plus(life));
    let expires_at = end.map(ClusterTime::timestamp);
    check_name("token", &grant.name)?;
    let warnings = check_rights(&node, &caller, "token", &grant).await?;
    let mut details = json!(grant);
    details["expires_at"] = json!(expires_at);
    let change = Change::record(&node, &caller, "token.create", details).await?;
    let secret = change.make(node.tokens.create(grant.clone(), end), |_| json!({})).await?;
    Ok(Json(json!({ "name": grant.name, "token": secret, "expires_at": expires_at, "warnings": warnings })))
}

pub(super) async fn revoke(
    State(node): Shared,
    caller: Caller,
    Path(name): Path<String>,
) -> Reply<Json<Value>> {
    caller.require(Role::Admin)?;
    // What is no token's name may be its secret, which must reach no log.
    if !node.tokens.has(&name).await? {
        let message = "there is no token of that name; `spoor token list` shows each";
        return Err(ApiError::new(StatusCode::NOT_FOUND, message));
    }
    let change = Change::record_urgent(&node, &caller, "token.revoke", json!({ "name": name })).await?;
    change.make(node.tokens.revoke(&name), |()| json!({})).await?;
    Ok(Json(json!({ "revoked": name })))
}
