//! Saving, listing and testing rules.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use axum::Json;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use spoor_alerts::{AlertsError, RuleFile, SaveOutcome, SavedRule, Saving};
use spoor_model::{Source, Timestamp};
use spoor_rules::{Rule, RuleSet};
use spoor_search::SearchRequest;

use super::body::{self, Input};
use super::change::Change;
use super::search::on_behalf_of;
use super::{Reply, Shared};
use crate::access::{AUDIT_SOURCE, Caller, Role};
use crate::error::ApiError;
use crate::rule_trial::{in_turn, with_drafts};
use crate::state::Node;
use crate::{RuleTrial, load_rules, rule_scope};

/// A test returns this many matches and counts the rest.
const TEST_MATCHES_MAX: usize = 1000;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct NewRules {
    files: Vec<RuleFile>,
    replace: Option<Vec<String>>,
    #[serde(default)]
    versions: BTreeMap<String, u32>,
    // Off by default, because it gives up every saved rule, and a store that fails for a moment looks alike. It lets
    // rules be saved again, which was not measured. Give it only once they are lost for good and no backup has them.
    // See journal/bugs/slow_node_says_rules_are_lost.md.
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
    let set = node.alerts.rules().for_snapshot(&node.catalog.latest()).await?;
    rules.retain(|rule| !rule_scope::is_hidden(&set, &caller, &rule.info.id));
    rules.iter_mut().for_each(|rule| rule.fed_by.retain(|source| caller.may_read(source)));
    Ok(body::list(rules))
}

pub(super) async fn show(State(node): Shared, caller: Caller, Path(id): Path<String>) -> Reply<Json<Value>> {
    let book = node.alerts.rules();
    let (text, version) = book.text(&id).await?;
    if rule_scope::is_hidden(&book.for_snapshot(&node.catalog.latest()).await?, &caller, &id) {
        return Err(AlertsError::no_rule(&id).into());
    }
    Ok(Json(json!({ "id": id, "text": text, "version": version })))
}

pub(super) async fn add(State(node): Shared, caller: Caller, Input(new): Input<NewRules>) -> Reply {
    caller.require_rule_changes()?;
    let NewRules { files, replace, versions, replace_lost } = new;
    let files = keep_off_audit_log(&node, &caller, files, None).await?;
    let (names, texts): (Vec<_>, Vec<_>) = files.iter().map(|file| (&file.name, &file.text)).unzip();
    let details = json!({ "replace": replace, "replace_lost": replace_lost, "files": names, "texts": texts });
    let change = Change::record(&node, &caller, "rule.add", details).await?;
    let outcome = |saved: &Vec<SavedRule>| {
        let is_changed = |it: &&SavedRule| {
            !matches!(it.outcome, SaveOutcome::Unchanged { .. } | SaveOutcome::Refused { .. })
        };
        json!({ "offered": saved.len(), "rules": Vec::from_iter(saved.iter().filter(is_changed)) })
    };
    Ok(body::list(
        change
            .make(node.alerts.rules().save(files, Saving { replace, versions, replace_lost }), outcome)
            .await?,
    ))
}

pub(super) async fn remove(
    State(node): Shared,
    caller: Caller,
    Path(id): Path<String>,
) -> Reply<Json<Value>> {
    caller.require_rule_changes()?;
    keep_off_audit_log(&node, &caller, Vec::new(), Some(id.clone())).await?;
    let change = Change::record(&node, &caller, "rule.remove", json!({ "id": id })).await?;
    change.make(node.alerts.rules().remove([id.clone()]), |()| json!({})).await?;
    Ok(Json(json!({ "removed": id })))
}

/// A rule on the audit log sends its lines on and counts them, and one that is changed stops watching it. So these
/// are an administrator's business. Gives the files back.
async fn keep_off_audit_log(
    node: &Node,
    caller: &Caller,
    files: Vec<RuleFile>,
    removed: Option<String>,
) -> Reply<Vec<RuleFile>> {
    if caller.may_read(AUDIT_SOURCE) {
        return Ok(files);
    }
    let saved = match node.alerts.rules().for_snapshot(&*node.catalog.confirmed().await?).await {
        Err(AlertsError::RulesLost(_)) => RuleSet::default(),
        saved => saved?,
    };
    let check = move || {
        let drafts =
            Vec::from_iter(files.iter().flat_map(|file| spoor_rules::load(file.text.as_bytes())).flatten());
        match rule_scope::audit_rule_affected(&saved, &drafts, removed.as_deref()) {
            Some(id) => Err(ApiError::new(
                StatusCode::FORBIDDEN,
                format!("this bears on `{id}`, which reads the audit log, so it needs the admin role"),
            )),
            None => Ok(files),
        }
    };
    in_turn(check).await.map_err(ApiError::unavailable)?
}

pub(super) async fn test(
    State(node): Shared,
    caller: Caller,
    Input(test): Input<Test>,
) -> Reply<Json<Value>> {
    caller.require(Role::Author)?;
    let snapshot = node.catalog.confirmed().await?;
    let sources: Vec<_> = match &test.source {
        Some(name) => vec![caller.source_named(&snapshot, name)?.source.clone()],
        None => caller.default_sources(&snapshot).map(|state| state.source.clone()).collect(),
    };
    let (saved, now) = (node.alerts.rules().for_snapshot(&snapshot).await?, node.environment.now());
    let principal = on_behalf_of(&caller, SearchRequest::default())?.principal;
    let run = move || {
        let drafts = load_rules(test.text.as_bytes())?;
        let rules = with_drafts(&rule_scope::under_drafts(saved, &caller), &drafts)?;
        let mut best: Option<Tested> = None;
        for source in worth_trying(&sources, &rules, &drafts, test.source.is_some()) {
            let (name, settings) = source.map(|it| (it.name.clone(), it.settings.clone())).unzip();
            let mut trial =
                RuleTrial::among(rules.clone(), drafts.clone(), name.clone(), settings.unwrap_or_default());
            trial.limit_memory(node.searcher.reserve(&principal));
            let tested = Tested::of(trial, name, &test.sample, now)?;
            let merit = |it: &Tested| (it.count, Reverse(it.unfed.len()));
            best = best.filter(|best| merit(best) >= merit(&tested)).or(Some(tested));
        }
        anyhow::Ok(json!(best))
    };
    let outcome = in_turn(run).await.map_err(ApiError::unavailable)?;
    outcome.map(Json).map_err(|error| ApiError::invalid(format!("{error:#}")))
}

/// One source for each way in which the drafts' sources read a record. None stands for default settings.
fn worth_trying<'a>(
    sources: &'a [Arc<Source>],
    rules: &RuleSet,
    drafts: &[Rule],
    is_chosen: bool,
) -> Vec<Option<&'a Source>> {
    let bases: Vec<_> = drafts.iter().flat_map(|rule| rules.bases_of(rule)).collect();
    let readers = |it: &Source| Vec::from_iter(bases.iter().map(|rule| rule.reads(&it.name)));
    let mut distinct: Vec<&Source> = Vec::new();
    for source in sources.iter().filter(|it| is_chosen || readers(it).contains(&true)) {
        if !distinct.iter().any(|it| it.settings == source.settings && readers(it) == readers(source)) {
            distinct.push(source);
        }
    }
    if distinct.is_empty() { vec![None] } else { distinct.into_iter().map(Some).collect() }
}

#[derive(Serialize)]
struct Tested {
    source: Option<String>,
    count: usize,
    matches: Vec<Value>,
    unfed: Vec<String>,
    notes: Vec<String>,
}

impl Tested {
    fn of(
        mut trial: RuleTrial,
        source: Option<String>,
        sample: &str,
        now: Timestamp,
    ) -> anyhow::Result<Self> {
        let (mut count, mut matches) = (0, Vec::new());
        let mut keep = |found| {
            count += 1;
            matches.extend((count <= TEST_MATCHES_MAX).then_some(found));
        };
        trial.read("sample", now, sample.as_bytes(), &mut keep)?;
        let (unfed, notes) = (trial.unfed(), trial.notes());
        trial.finish()?.for_each(keep);
        Ok(Self { source, count, matches, unfed, notes })
    }
}
