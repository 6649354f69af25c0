//! Creating, listing and revoking tokens.

use std::collections::BTreeSet;
use std::time::Duration;

use axum::Json;
use axum::extract::{Path, State};
use serde::Deserialize;
use serde_json::{Value, json};

use super::body::{self, Input};
use super::change::Change;
use super::{Reply, Shared, check_name};
use crate::access::{AUDIT_SOURCE, Caller, Grant, Role, SOURCE_PATTERNS_MAX};
use crate::error::ApiError;
use crate::state::Node;

const LIFE_MAX: Duration = Duration::from_secs(36_500 * 86_400);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct NewToken {
    name: String,
    role: Role,
    sources: Option<BTreeSet<String>>,
    expires: Option<String>,
}

/// `holder` is "token" or "group". A pattern may fit no source yet, but a plain name that is none is a mistake.
pub(super) async fn check_rights(
    node: &Node,
    holder: &str,
    role: Role,
    sources: Option<&BTreeSet<String>>,
) -> Reply<()> {
    let Some(sources) = sources else { return Ok(()) };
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
    let snapshot = node.catalog.confirmed().await?;
    if let Some(name) =
        names.iter().find(|name| **name != AUDIT_SOURCE && snapshot.source_named(name).is_none())
    {
        return refuse(format!("there is no source named `{name}`; add it before its {holder}"));
    }
    if role == Role::Admin {
        return refuse("an admin can create any token, so it cannot be limited to some sources".to_owned());
    }
    Ok(())
}

pub(super) async fn whoami(caller: Caller) -> Json<Grant> {
    Json(Grant::clone(&caller))
}

pub(super) async fn list(State(node): Shared, caller: Caller) -> Reply {
    caller.require(Role::Admin)?;
    Ok(body::list(node.tokens.list().await?))
}

pub(super) async fn create(
    State(node): Shared,
    caller: Caller,
    Input(NewToken { name, role, sources, expires }): Input<NewToken>,
) -> Reply<Json<Value>> {
    caller.require(Role::Admin)?;
    check_name("token", &name)?;
    check_rights(&node, "token", role, sources.as_ref()).await?;
    let length = |text: String| {
        let length = spoor_query::parse_duration(&text).filter(|it| !it.is_zero() && *it <= LIFE_MAX);
        length.ok_or_else(|| {
            ApiError::invalid("`expires` is a length of time like 12h or 30d, of up to 100 years")
        })
    };
    let expires_at = expires.map(length).transpose()?.map(|length| node.environment.now().plus(length));
    let grant = Grant { expires_at, ..Grant::new(&name, role, sources) };
    let change = Change::record(&node, &caller, "token.create", json!(grant)).await?;
    let secret = change.make(node.tokens.create(grant.clone()), |_| json!({})).await?;
    Ok(Json(json!({ "name": grant.name, "token": secret, "expires_at": expires_at })))
}

pub(super) async fn revoke(
    State(node): Shared,
    caller: Caller,
    Path(name): Path<String>,
) -> Reply<Json<Value>> {
    caller.require(Role::Admin)?;
    let change = Change::record_urgent(&node, &caller, "token.revoke", json!({ "name": name })).await?;
    change.make(node.tokens.revoke(&name, node.environment.now()), |()| json!({})).await?;
    Ok(Json(json!({ "revoked": name })))
}
