//! Making the rules that came from a folder equal to it.

use std::collections::BTreeSet;
use std::sync::Arc;

use axum::extract::State;
use futures::{StreamExt, stream};
use serde::Deserialize;
use serde_json::json;
use spoor_alerts::{Folder, RuleFile, SaveOutcome, SavedRule, SyncPlan};
use spoor_search::SearchError;

use super::body::{self, Queued};
use super::change::Change;
use super::{Reply, Shared};
use crate::access::Caller;
use crate::rule_scope::book_for;
use crate::state::Node;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Asked {
    origin: String,
    files: Vec<RuleFile>,
    #[serde(default)]
    adopt: bool,
    #[serde(default)]
    dry_run: bool,
    /// The ID of the plan that a dry run has shown. By default, whatever the plan is now.
    plan: Option<String>,
}

pub(super) async fn sync(
    State(node): Shared,
    caller: Caller,
    Queued(asked, _upload): Queued<Asked>,
) -> Reply {
    caller.require_rule_changes()?;
    let Asked { origin, files, adopt, dry_run, plan: shown } = asked;
    let folder = Arc::new(Folder { origin, files, adopt });
    let mut plan = node.alerts.rules().sync(folder.clone(), None).await?;
    node.tokens.check(&caller.pass)?;
    // The answer may never be read.
    let mut memory = node.searcher.reserve(&caller.name);
    memory.hold(plan.changes.iter().map(SavedRule::bytes).sum()).map_err(|_| SearchError::Overloaded)?;
    if !dry_run && plan.needs_commit() {
        plan = carry_out(&node, &caller, folder, SyncPlan { id: shown.unwrap_or(plan.id), ..plan }).await?;
    }
    Ok(body::lines(stream::iter([plan]).map(move |plan| {
        let _held_until_the_end = &memory;
        Ok(plan)
    })))
}

/// It is recorded as the actions that it amounts to, since people watch the audit log for those.
async fn carry_out(node: &Node, caller: &Caller, folder: Arc<Folder>, plan: SyncPlan) -> Reply<SyncPlan> {
    let changed = BTreeSet::from_iter(plan.changes.iter().map(|it| &it.file));
    let files = folder.files.iter().filter(|file| changed.contains(&file.shown_name()));
    let (names, texts): (Vec<_>, Vec<_>) = files.map(|file| (&file.name, &file.text)).unzip();
    let details = json!({ "origin": folder.origin, "adopted": plan.adopted, "files": names, "texts": texts });
    let removed = plan.changes.iter().filter(|it| it.outcome == SaveOutcome::Removed);
    let removed = Vec::from_iter(removed.map(|it| &it.id));
    let mut removal = None;
    if !removed.is_empty() {
        let details = json!({ "origin": folder.origin, "id": removed });
        removal = Some(Change::record(node, caller, "rule.remove", details).await?);
    }
    let (change, book) =
        (Change::record(node, caller, "rule.add", details).await?, book_for(node.alerts.rules(), caller));
    let outcome = |done: &SyncPlan| json!({ "rules": done.changes });
    let sync = change.make(book.sync(folder, Some(plan.id)), outcome);
    match removal {
        Some(removal) => removal.make(sync, outcome).await,
        None => sync.await,
    }
}
