//! `spoor rule sync`.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use serde_json::json;
use spoor_alerts::{RuleFile, SaveOutcome, SavedRule, SyncPlan};
use spoor_rules::RuleSet;

use super::origin::origin_of;
use super::{note_on_saved, note_side_effects, samples};
use crate::client::Client;
use crate::commands::rule_files::{read_text, rule_files};
use crate::output::{note, say};

#[derive(clap::Args)]
pub struct Args {
    #[arg(value_name = "DIR")]
    folder: PathBuf,
    /// Only show the plan
    #[arg(long)]
    dry_run: bool,
    /// The name by which the cluster knows this folder [default: its git remote and place there, or its absolute path]
    #[arg(long, value_name = "NAME")]
    origin: Option<String>,
    /// Take over the saved rules with these IDs that came from elsewhere
    #[arg(long)]
    adopt: bool,
    /// Do not run the rules' samples first
    #[arg(long)]
    skip_tests: bool,
    /// A file or folder within DIR to treat as absent; may be repeated
    #[arg(long, value_name = "PATH")]
    exclude: Vec<PathBuf>,
    /// For the samples, the entries of a list that a rule names; may be repeated
    #[arg(long = "list", value_name = "NAME[:COLUMN]=FILE")]
    lists: Vec<String>,
}

pub async fn run(
    Args { folder, dry_run, origin, adopt, skip_tests, exclude, lists }: Args,
    client: &Client,
) -> Result<()> {
    ensure!(folder.is_dir(), "{} is not a folder", folder.display());
    let read = |path: PathBuf| {
        let text = read_text(&path).with_context(|| format!("cannot read {}", path.display()))?;
        Ok(RuleFile { name: path.display().to_string(), text })
    };
    let is_wanted = |path: &PathBuf| !exclude.iter().any(|it| path.starts_with(folder.join(it)));
    let files: Vec<_> = rule_files(std::slice::from_ref(&folder))?
        .into_iter()
        .filter(is_wanted)
        .map(read)
        .collect::<Result<_>>()?;
    let origin = origin.map_or_else(|| origin_of(&folder), Ok)?;
    let ask = async |plan: Option<&str>| {
        let request = json!({ "origin": origin, "files": files, "adopt": adopt, "dry_run": plan.is_none(), "plan": plan });
        unless_refused(serde_json::from_value(client.post(&["rule-syncs"], &request).json().await?)?)
    };
    let plan = ask(None).await?;
    if !skip_tests {
        let rules =
            Vec::from_iter(files.iter().flat_map(|file| spoor_rules::load(file.text.as_bytes())).flatten());
        let rules = super::lists::with_lists(rules, &lists, true)?;
        let pass = samples::all_pass(&RuleSet::compile(rules.clone()), &rules, &Default::default());
        ensure!(pass, "a sample failed, so nothing was changed");
    }
    show(&plan, &origin)?;
    if !plan.needs_commit() {
        return Ok(());
    }
    let texts = Vec::from_iter(files.iter().map(|file| &file.text));
    let removed = plan.changes.iter().filter(|it| it.outcome == SaveOutcome::Removed);
    let draft = json!({ "texts": texts, "remove": Vec::from_iter(removed.map(|it| &it.id)) });
    // It only adds notes, and takes fewer rules than a sync does.
    note_side_effects(&client.post(&["rule-plans"], &draft).json().await.unwrap_or_default());
    if dry_run {
        note("This was a dry run, so nothing was changed.");
        return Ok(());
    }
    let done = ask(Some(&plan.id)).await?;
    note("Synced.");
    note_on_saved(&Vec::from_iter(done.changes.iter().map(|it| json!(it))), client).await
}

fn unless_refused(plan: SyncPlan) -> Result<SyncPlan> {
    let mut is_refused = false;
    for SavedRule { file, id, outcome } in &plan.changes {
        if let SaveOutcome::Refused { reason, .. } = outcome {
            is_refused = true;
            let place = if file.is_empty() { "the saved rule" } else { file };
            note(&format!(
                "refused {}: {reason}",
                format!("{place} {}", id.as_deref().unwrap_or_default()).trim_end()
            ));
        }
    }
    ensure!(!is_refused, "nothing was changed");
    Ok(plan)
}

fn show(plan: &SyncPlan, origin: &str) -> Result<()> {
    let (mut added, mut changed, mut removed) = (0, 0, 0);
    for SavedRule { id, outcome, .. } in &plan.changes {
        let (verb, count) = match outcome {
            SaveOutcome::Added { .. } => ("add", &mut added),
            SaveOutcome::Removed => ("remove", &mut removed),
            _ => ("change", &mut changed),
        };
        *count += 1;
        say(&format!("{verb:6} {}", id.as_deref().unwrap_or_default()))?;
    }
    plan.adopted.iter().try_for_each(|id| say(&format!("adopt  {id}")))?;
    Ok(say(&format!(
        "{origin}: {added} to add, {changed} to change, {removed} to remove, {} unchanged",
        plan.unchanged
    ))?)
}
