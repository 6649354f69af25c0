//! How a query or a rule would be read, for programs that edit them. Nothing is searched or saved.

use axum::Json;
use axum::extract::State;
use serde::{Deserialize, Serialize};
use spoor_model::Timestamp;
use spoor_query::Outline;
use spoor_rules::{Rule, RuleKind, RuleSet};
use spoor_search::{SearchError, SearchRequest};

use super::body::Input;
use super::search::on_behalf_of;
use super::{Reply, Shared};
use crate::access::Caller;
use crate::error::ApiError;
use crate::load_rules;

#[derive(Serialize)]
pub(super) struct Outlined {
    #[serde(flatten)]
    outline: Outline,
    from: Option<Timestamp>,
    to: Option<Timestamp>,
}

pub(super) async fn outline(
    State(node): Shared,
    caller: Caller,
    Input(request): Input<SearchRequest>,
) -> Reply<Json<Outlined>> {
    let request = on_behalf_of(&caller, request)?;
    let outline = node.searcher.read_query(&request, spoor_query::outline).await?;
    let outline = outline.map_err(SearchError::Parse).map_err(ApiError::in_query(&request.query))?;
    Ok(Json(Outlined { outline, from: request.from, to: request.to }))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Draft {
    text: String,
}

#[derive(Serialize)]
pub(super) struct RulePlan {
    ids: Vec<String>,
    /// The rules that alert now, or are new, and would then only feed correlations.
    silenced: Vec<String>,
}

pub(super) async fn plan_rules(
    State(node): Shared,
    caller: Caller,
    Input(Draft { text }): Input<Draft>,
) -> Reply<Json<RulePlan>> {
    caller.require_rule_changes()?;
    let saved = node.alerts.rules().for_snapshot(&*node.catalog.confirmed().await?).await?;
    let plan = move || load_rules(text.as_bytes()).map(|drafts| RulePlan::of(&saved, &drafts));
    let plan = tokio::task::spawn_blocking(plan).await.map_err(ApiError::unavailable)?;
    plan.map(Json).map_err(|error| ApiError::invalid(format!("{error:#}")))
}

impl RulePlan {
    fn of(saved: &RuleSet, drafts: &[Rule]) -> Self {
        let next = saved.overlaid(drafts);
        let is_silenced = |rule: &&Rule| {
            let could_alert = rule.is_enabled() && rule.kind() != RuleKind::Filter;
            let did = saved.get(&rule.info().id).is_none_or(|old| saved.alerts_by_itself(old));
            could_alert && did && !next.alerts_by_itself(rule)
        };
        let id = |rule: &Rule| rule.info().id.clone();
        Self {
            ids: drafts.iter().map(id).collect(),
            silenced: next.rules().iter().filter(is_silenced).map(id).collect(),
        }
    }
}
