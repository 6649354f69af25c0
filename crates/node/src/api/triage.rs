//! Assigning, commenting on and closing alerts, and what that says of each rule.

use std::future::ready;
use std::time::Duration;

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use futures::{StreamExt, TryStreamExt, stream};
use serde::Deserialize;
use serde_json::{Value, json};
use spoor_alerts::{ListedAlert, Status, TriageChange};
use spoor_model::Timestamp;

use super::alerts::{AlertParams, matching, with_id};
use super::body::{self, Input, Params};
use super::change::Change;
use super::{Reply, Shared};
use crate::access::{Caller, Role};
use crate::error::ApiError;
use crate::state::Node;

/// Each takes a lookup.
const IDS_MAX: usize = 1_000;
const LOOKUPS_AT_ONCE: usize = 16;
const ALERTS_MAX: usize = 100_000;
const USUAL_NOISE_SPAN: Duration = Duration::from_secs(7 * 86_400);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Asked {
    ids: Option<Vec<String>>,
    filter: Option<AlertParams>,
    change: TriageChange,
}

pub(super) async fn change(
    State(node): Shared,
    caller: Caller,
    Input(asked): Input<Asked>,
) -> Reply<Json<Value>> {
    let caller = caller.in_role(Role::Analyst)?;
    let Asked { ids, filter, mut change } = asked;
    change.assignee = change.assignee.map(|name| caller.resolve_me(name));
    change.check().map_err(ApiError::invalid)?;
    if ids.is_some() == filter.is_some() || ids.as_ref().is_some_and(|ids| ids.len() > IDS_MAX) {
        return Err(ApiError::invalid(format!("give either a filter, or up to {IDS_MAX} IDs")));
    }
    // A comment may quote a line, and no erasure reaches the audit log.
    let audited = TriageChange {
        comment: change.comment.as_ref().map(|it| format!("({} bytes)", it.len())),
        ..change.clone()
    };
    let details =
        json!({ "ids": ids, "filter": filter.as_ref().map(AlertParams::as_audited), "change": audited });
    let recorded = Change::record(&node, &caller, "alerts.triage", details).await?;
    let make = async {
        let cursors = match filter {
            Some(filter) => cursors_by_filter(&node, &caller, filter, &change).await?,
            None => {
                let lookups = Vec::from_iter(ids.iter().flatten().map(|id| with_id(&node, &caller, id)));
                stream::iter(lookups)
                    .buffered(LOOKUPS_AT_ONCE)
                    .boxed()
                    .and_then(|alert| ready(place_of(alert)))
                    .try_collect()
                    .await?
            }
        };
        Reply::Ok(json!({ "changed": node.alerts.triage(&cursors, caller.shown_name(), change).await? }))
    };
    recorded.make(make, Value::clone).await.map(Json)
}

fn place_of(ListedAlert { id, status, cursor, .. }: ListedAlert) -> Reply<String> {
    let lost = || ApiError::unavailable(format!("the stored history of the alert {id} cannot be read"));
    status.map(|_| cursor).ok_or_else(lost)
}

async fn cursors_by_filter(
    node: &Node,
    caller: &Caller,
    mut filter: AlertParams,
    change: &TriageChange,
) -> Reply<Vec<String>> {
    if filter.follow {
        return Err(ApiError::invalid("a change cannot follow the alerts"));
    }
    // Clearing away noise must not overwrite the verdict that someone gave one of them.
    if change.status == Some(Status::Closed) {
        filter.status.get_or_insert(Status::Open);
    }
    let cursors = matching(node, caller, filter).await?.and_then(|alert| ready(place_of(alert)));
    let cursors: Vec<_> = cursors.take(ALERTS_MAX + 1).try_collect().await?;
    if cursors.len() > ALERTS_MAX {
        return Err(ApiError::invalid(format!(
            "at most {ALERTS_MAX} alerts can be changed at once; narrow the filter, or give it a limit"
        )));
    }
    Ok(cursors)
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct NoiseParams {
    since: Option<Timestamp>,
}

pub(super) async fn noise(State(node): Shared, caller: Caller, Params(params): Params<NoiseParams>) -> Reply {
    if caller.sources.is_some() {
        return Err(ApiError::new(
            StatusCode::FORBIDDEN,
            "a rule's noise is of every source, so a token limited to some cannot see it",
        ));
    }
    let since = params.since.unwrap_or(node.clock.now().timestamp().minus(USUAL_NOISE_SPAN));
    let mut noise = node.alerts.noise(since).await?;
    let rules = node.alerts.rules().as_written(&node.catalog.latest(&caller)).await?;
    let may_read = |source: &str| caller.may_read(source);
    noise.retain(|it| rules.get(&it.rule).is_none_or(|rule| !rules.names_other_source(rule, &may_read)));
    Ok(body::list(noise))
}
