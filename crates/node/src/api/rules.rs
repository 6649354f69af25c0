//! Saving, listing and testing rules.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use axum::Json;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use spoor_alerts::{AlertsError, RuleFile, SaveOutcome, SavedRule, Saving};
use spoor_model::{Source, Timestamp};
use spoor_rules::{Rule, RuleSet};
use spoor_search::{Reservation, SearchError, SearchRequest, Turn};
use tokio_util::sync::CancellationToken;

use super::body::{self, Params, Queued};
use super::change::Change;
use super::{Reply, Shared};
use crate::access::{Caller, Role};
use crate::error::ApiError;
use crate::rule_trial::{check_testable, load_drafts_to_try, with_drafts};
use crate::searches::on_behalf_of;
use crate::state::Node;
use crate::{RuleTrial, rule_scope};

/// A test returns this many matches and counts the rest.
const TEST_MATCHES_MAX: usize = 1000;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct NewRules {
    #[serde(default)]
    files: Vec<RuleFile>,
    #[serde(default)]
    remove: BTreeSet<String>,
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
    Ok(body::list(visible(&node, &caller).await?))
}

pub(super) async fn visible(node: &Node, caller: &Caller) -> Reply<Vec<spoor_alerts::ListedRule>> {
    let mut rules = node.alerts.rules().list().await?;
    let set = node.alerts.rules().as_written(&node.catalog.latest(caller)).await?;
    rules.retain(|rule| !rule_scope::is_hidden(&set, caller, &rule.info.id));
    rules.iter_mut().for_each(|rule| rule.fed_by.retain(|source| caller.may_read(source)));
    for progress in node.alerts.schedules(|source| caller.may_read(source)).await? {
        if let Ok(at) = rules.binary_search_by(|rule| rule.info.id.cmp(&progress.rule)) {
            rules[at].progress = Some(progress);
        }
    }
    Ok(rules)
}

#[derive(Deserialize)]
pub(super) struct Which {
    version: Option<u32>,
}

pub(super) async fn show(
    State(node): Shared,
    caller: Caller,
    Path(id): Path<String>,
    Params(which): Params<Which>,
) -> Reply<Json<Value>> {
    let book = node.alerts.rules();
    let absent = || match which.version {
        Some(version) => ApiError::no_such(&format!("kept version {version} of a rule"), &id),
        None => AlertsError::no_rule(&id).into(),
    };
    let (text, version) = match which.version {
        Some(version) => (book.text_of_version(&id, version).await?.ok_or_else(absent)?, version),
        None => book.text(&id).await?,
    };
    if rule_scope::hides_version(
        &book.as_written(&node.catalog.latest(&caller)).await?,
        &caller,
        &id,
        version,
    ) {
        return Err(absent());
    }
    let mut rule = json!({ "id": id, "text": text, "version": version });
    if let Some(origin) = book.origin(&node.catalog.latest(&caller), &id).await? {
        rule["origin"] = origin.into();
    }
    Ok(Json(rule))
}

pub(super) async fn add(
    State(node): Shared,
    caller: Caller,
    Queued(new, _upload): Queued<NewRules>,
) -> Reply {
    caller.require_rule_changes()?;
    let NewRules { files, remove, replace, versions, replace_lost } = new;
    if replace_lost {
        rule_scope::check_replacing_lost(&caller)?;
    }
    // Once the rules are saved it is too late to refuse, and the answer may never be read.
    let mut memory = node.searcher.reserve(&caller.name);
    memory.hold(SavedRule::most_bytes_in_brief(&files)).map_err(|_| {
        SearchError::TooLarge(
            "the answer needs more memory than the node has left; save fewer rules at once".into(),
        )
    })?;
    let book = rule_scope::book_for(node.alerts.rules(), &caller);
    let (names, texts): (Vec<_>, Vec<_>) = files.iter().map(|file| (&file.name, &file.text)).unzip();
    let details = json!({ "replace": replace, "replace_lost": replace_lost, "files": names, "texts": texts });
    // Whoever watches the audit log for either action must see it, whichever call was made.
    let removal = if remove.is_empty() {
        None
    } else {
        Some(Change::record(&node, &caller, "rule.remove", json!({ "id": remove })).await?)
    };
    let change = Change::record(&node, &caller, "rule.add", details).await?;
    let outcome = |saved: &Vec<SavedRule>| {
        let is_changed = |it: &&SavedRule| {
            !matches!(it.outcome, SaveOutcome::Unchanged { .. } | SaveOutcome::Refused { .. })
        };
        json!({ "offered": saved.len(), "rules": Vec::from_iter(saved.iter().filter(is_changed)) })
    };
    let save = change.make(book.save(files, Saving { replace, versions, replace_lost, remove }), outcome);
    let mut saved = match removal {
        Some(removal) => removal.make(save, outcome).await?,
        None => save.await?,
    };
    if memory.hold(saved.iter().map(SavedRule::bytes).sum()).is_err() {
        saved.iter_mut().for_each(SavedRule::make_brief);
    }
    Ok(body::lines(stream::iter(saved).map(move |it| {
        let _held_until_the_end = &memory;
        Ok(it)
    })))
}

pub(super) async fn remove(
    State(node): Shared,
    caller: Caller,
    Path(id): Path<String>,
) -> Reply<Json<Value>> {
    caller.require_rule_changes()?;
    let book = rule_scope::book_for(node.alerts.rules(), &caller);
    let change = Change::record(&node, &caller, "rule.remove", json!({ "id": id })).await?;
    change.make(book.remove([id.clone()]), |()| json!({})).await?;
    Ok(Json(json!({ "removed": id })))
}

pub(super) async fn test(State(node): Shared, caller: Caller, Queued(test, upload): Queued<Test>) -> Reply {
    let caller = caller.in_role(Role::Author)?;
    let snapshot = node.catalog.confirmed(&caller).await?;
    let sources: Vec<_> = match &test.source {
        Some(name) => vec![caller.source_named(&snapshot, name)?.source.clone()],
        None => caller.default_sources(&snapshot).map(|state| state.source.clone()).collect(),
    };
    let (saved, now) = (node.alerts.rules().for_snapshot(&snapshot).await?, node.clock.now().timestamp());
    let principal = on_behalf_of(&caller, SearchRequest::default())?.principal;
    let memory = node.searcher.reserve(&principal);
    let (cancelled, shared, asker) = (CancellationToken::new(), node.clone(), caller.clone());
    let _when_the_client_leaves = cancelled.clone().drop_guard();
    let stopped = cancelled.clone();
    let run = move |turn: Turn| {
        drop(upload);
        let saved = rule_scope::under_drafts(saved, &caller);
        let drafts = load_drafts_to_try(&test.text, &saved, node.alerts.rules())?;
        drafts.iter().try_for_each(check_testable)?;
        let rules = with_drafts(&saved, &drafts)?;
        // With their engines, and the sample as it is read.
        let bytes = 2 * rules.rules().iter().map(Rule::bytes).sum::<usize>() + 3 * test.sample.len();
        let turn = Arc::new(Mutex::new(turn));
        let mut best: Option<Tested> = None;
        for source in worth_trying(&sources, &rules, &drafts, test.source.is_some()) {
            anyhow::ensure!(!cancelled.is_cancelled(), "nobody waits for the answer");
            let (name, settings) = source.map(|it| (it.name.clone(), it.settings.clone())).unzip();
            let mut trial =
                RuleTrial::among(rules.clone(), drafts.clone(), name.clone(), settings.unwrap_or_default());
            let (turn, cancelled, shared, user) =
                (turn.clone(), cancelled.clone(), node.clone(), principal.clone());
            trial.stop_when(move || {
                let gave_way = turn.lock().give_way(|| {
                    let mut memory = shared.searcher.reserve(&user);
                    memory.hold(bytes).ok().map(|()| memory)
                });
                if gave_way.is_err() {
                    cancelled.cancel();
                }
                cancelled.is_cancelled()
            });
            trial.limit_memory(node.searcher.reserve(&principal));
            let tested = Tested::of(trial, name, &test.sample, now, node.searcher.reserve(&principal))?;
            let merit = |it: &Tested| (it.count, Reverse(it.unfed.len()));
            best = best.filter(|best| merit(best) >= merit(&tested)).or(Some(tested));
        }
        anyhow::Ok(body::json_within(&best, memory))
    };
    let outcome = tokio::select! {
        outcome = shared.searcher.work_long_on_rules(&asker.name, run) => outcome?,
        () = shared.tokens.lapse_of(&asker.pass) => return Err(ApiError::unavailable("the token is no longer valid")),
    };
    // The client is still there, so the test stopped itself.
    if stopped.is_cancelled() {
        let why = "other work on rules is waiting, and the node has no room to pause this test; \
            try again, or with fewer rules or a smaller sample";
        return Err(ApiError::new(StatusCode::TOO_MANY_REQUESTS, why));
    }
    outcome.map_err(|error| ApiError::invalid(format!("{error:#}")))?
}

/// One source for each way in which the drafts' sources read a record. None stands for default settings.
fn worth_trying<'a>(
    sources: &'a [Arc<Source>],
    rules: &RuleSet,
    drafts: &[Rule],
    is_chosen: bool,
) -> Vec<Option<&'a Source>> {
    let bases: Vec<_> = drafts.iter().flat_map(|rule| rules.bases_of(rule)).collect();
    let readers = |it: &Source| Vec::from_iter(bases.iter().map(|rule| rule.reads_source(it)));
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
    #[serde(skip)]
    _of_matches: Reservation,
}

impl Tested {
    fn of(
        mut trial: RuleTrial,
        source: Option<String>,
        sample: &str,
        now: Timestamp,
        mut memory: Reservation,
    ) -> anyhow::Result<Self> {
        let (mut count, mut matches, mut bytes, mut fits) = (0, Vec::new(), 0, true);
        let mut keep = |found: Value| {
            count += 1;
            if fits && count <= TEST_MATCHES_MAX {
                // Each rule that matches a line has a copy of it.
                bytes += spoor_search::value_bytes(&found);
                fits = memory.hold(bytes).is_ok();
                matches.push(found);
            }
        };
        trial.read("sample", now, sample.as_bytes(), &mut keep)?;
        let (unfed, notes) = (trial.unfed(), trial.notes());
        trial.finish()?.for_each(keep);
        anyhow::ensure!(
            fits,
            "the matches need more memory than the node has left; test fewer rules at once"
        );
        Ok(Self { source, count, matches, unfed, notes, _of_matches: memory })
    }
}
