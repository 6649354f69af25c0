//! Saving, listing and testing rules.

use axum::Json;
use axum::extract::{Path, State};
use serde::Deserialize;
use serde_json::{Value, json};
use spoor_alerts::{RuleFile, SaveOutcome};

use super::body::{self, Input};
use super::{ApiError, Reply, Shared};
use crate::access::{Caller, Role};
use crate::{RuleTrial, load_rules};

/// A test returns this many matches and counts the rest.
const TEST_MATCHES_MAX: usize = 1000;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct NewRules {
    files: Vec<RuleFile>,
    #[serde(default)]
    replace_lost: bool,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Test {
    text: String,
    sample: String,
    source: Option<String>,
}

pub(super) async fn list(State(node): Shared, caller: Caller) -> Reply {
    let mut rules = node.alerts.rules().list().await?;
    rules.iter_mut().for_each(|rule| rule.fed_by.retain(|source| caller.may_read(source)));
    Ok(body::list(rules))
}

pub(super) async fn show(State(node): Shared, _: Caller, Path(id): Path<String>) -> Reply<Json<Value>> {
    Ok(Json(json!({ "id": id, "text": node.alerts.rules().text(&id).await? })))
}

pub(super) async fn add(State(node): Shared, caller: Caller, Input(new): Input<NewRules>) -> Reply {
    caller.require_rule_changes()?;
    let book = node.alerts.rules();
    let saved = if new.replace_lost {
        book.add_or_replace_lost(new.files).await?
    } else {
        book.add(new.files).await?
    };
    let changed: Vec<_> = saved
        .iter()
        .filter(|rule| !matches!(rule.outcome, SaveOutcome::Unchanged { .. } | SaveOutcome::Refused { .. }))
        .collect();
    node.audit.record(&caller, "rule.add", json!({ "offered": saved.len(), "rules": changed })).await;
    Ok(body::list(saved))
}

pub(super) async fn remove(
    State(node): Shared,
    caller: Caller,
    Path(id): Path<String>,
) -> Reply<Json<Value>> {
    caller.require_rule_changes()?;
    node.alerts.rules().remove([id.clone()]).await?;
    node.audit.record(&caller, "rule.remove", json!({ "id": id })).await;
    Ok(Json(json!({ "removed": id })))
}

pub(super) async fn test(
    State(node): Shared,
    caller: Caller,
    Input(test): Input<Test>,
) -> Reply<Json<Value>> {
    caller.require(Role::Author)?;
    let snapshot = node.catalog.latest();
    let source = test.source.as_ref().map(|name| caller.source_named(&snapshot, name)).transpose()?;
    let settings = source.map(|state| state.source.settings.clone()).unwrap_or_default();
    let now = node.environment.now();
    let run = move || {
        let mut trial = RuleTrial::new(load_rules(test.text.as_bytes())?, test.source, settings)?;
        let (mut count, mut matches) = (0, Vec::new());
        let mut keep = |found| {
            count += 1;
            matches.extend((count <= TEST_MATCHES_MAX).then_some(found));
        };
        trial.read("sample", now, test.sample.as_bytes(), &mut keep)?;
        let unfed = trial.unfed();
        trial.finish().for_each(keep);
        anyhow::Ok(json!({ "count": count, "matches": matches, "unfed": unfed }))
    };
    let outcome = tokio::task::spawn_blocking(run).await.map_err(ApiError::unavailable)?;
    outcome.map(Json).map_err(|error| ApiError::invalid(format!("{error:#}")))
}
