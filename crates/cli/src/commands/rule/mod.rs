//! `spoor rule`.

mod lists;
mod origin;
mod samples;
mod sync;

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use spoor_model::{Clock, SystemClock};
use spoor_node::{RuleTrial, check_testable, load_rules};
use spoor_rules::RuleSet;

use super::ListArgs;
use super::rule_files::{files_under, naming_rule, read_text, rule_files};
use super::scope::{Scope, parse_span};
use super::search::Shown;
use super::source::Settings;
use crate::client::Client;
use crate::output::{EXIT_NO_MATCH, EXIT_PARTIAL, Format, Printer, cell, note, print_list, say, show_answer};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Save Sigma or native rules from files and folders. Exits with 3 if some were refused, 2 if all were
    Add {
        #[arg(required = true)]
        paths: Vec<PathBuf>,
        /// If the saved rules cannot be read any more, give them up for these
        #[arg(long)]
        replace_lost: bool,
    },
    /// Add, change and remove rules in one commit, until those that came from a folder equal it
    Sync(sync::Args),
    /// List the saved rules, and the sources that feed each
    List(ListArgs),
    /// Show how many live alerts each rule has raised, and how they were closed
    Noise {
        #[arg(long, value_parser = parse_span, default_value = "7d", value_name = "SPAN")]
        since: Duration,
        #[command(flatten)]
        list: ListArgs,
    },
    /// Print a saved rule
    Show { id: String },
    /// Stop running a rule, and remove the exceptions that were made from its alerts. The alerts stay
    Remove { id: String },
    /// Run a rule file, or a folder of them, on log files or else on their own samples. Needs no node. Exits with 1 if
    /// the logs have no match or a sample fails, and 3 if some rules were refused
    Test {
        rule: PathBuf,
        logs: Vec<PathBuf>,
        /// The source that the files count as coming from [default: the first that the rule names]
        #[arg(long, value_name = "NAME", requires = "logs")]
        source: Option<String>,
        /// The entries of a list that a rule names; may be repeated
        #[arg(long = "list", value_name = "NAME[:COLUMN]=FILE")]
        lists: Vec<String>,
        #[command(flatten)]
        settings: Box<Settings>,
        #[command(flatten)]
        list: ListArgs,
    },
    /// Find what a rule would have matched in the indexed logs
    Backtest {
        /// A rule file, or the ID of a saved rule
        rule: String,
        /// Which rule of the file to run [default: all that no other counts]
        #[arg(long)]
        id: Option<String>,
        /// Aggregate the matches: '| count by Computer'
        pipeline: Option<String>,
        #[command(flatten)]
        scope: Scope,
        #[arg(long, value_name = "N")]
        limit: Option<u64>,
        /// Go on where a backtest with --limit stopped
        #[arg(long, allow_hyphen_values = true)]
        cursor: Option<String>,
        #[command(flatten)]
        shown: Shown,
    },
}

pub async fn run(command: Command, client: Client) -> Result<ExitCode> {
    match command {
        Command::Add { paths, replace_lost } => return add(&paths, replace_lost, &client).await,
        Command::Sync(args) => sync::run(args, &client).await?,
        Command::Test { rule, logs, source, lists, settings, list } => {
            return test(&rule, &logs, source, &lists, &settings, &list);
        }
        Command::Backtest { rule, id, pipeline, scope, limit, cursor, shown } => {
            let request = json!({ "pipeline": pipeline, "limit": limit, "cursor": cursor, "id": id });
            let request = naming_rule(scope.apply(request), rule)?;
            return show_answer(
                client
                    .post(&["backtests"], &request)
                    .param("relative_from", scope.is_relative().then_some(true))
                    .lines()
                    .await?,
                &format!("* | {}", pipeline.unwrap_or_default().trim().trim_start_matches('|')),
                shown.output,
                shown.stats,
            )
            .await;
        }
        Command::List(list) => {
            let rules = client.get(&["rules"]).list().await?;
            let mut columns = vec!["id", "version", "enabled", "level", "fed_by", "title", "error"];
            columns.extend(
                ["expires", "origin"].iter().filter(|key| rules.iter().any(|rule| rule[*key].is_string())),
            );
            print_list(list.output, &columns, &rules)?;
            let unfed = Vec::from_iter(rules.iter().filter(|rule| is_unfed(rule)));
            note(&format!("{} rules; no source feeds {} of them", rules.len(), unfed.len()));
            note_missing_logsources(&unfed);
            rules.iter().for_each(note_hints);
        }
        Command::Noise { since, list } => {
            let noise = client.get(&["rule-noise"]).param("since", Some(SystemClock.now().minus(since)));
            print_list(list.output, &[], &noise.list().await?)?;
        }
        Command::Show { id } => {
            let rule = client.get(&["rules", &id]).json().await?;
            let mut printer = Printer::new(Format::Raw);
            cell(&rule["text"]).lines().try_for_each(|line| printer.raw(line.as_bytes()))?;
            printer.flush()?;
        }
        Command::Remove { id } => remove(&id, &client).await?,
    }
    Ok(ExitCode::SUCCESS)
}

async fn remove(id: &str, client: &Client) -> Result<()> {
    let request = json!({ "remove": [id] });
    // The removal gives any reason for a refusal itself.
    let plan = client.post(&["rule-plans"], &request).json().await.unwrap_or_default();
    // No URL can name these, which releases before 0.3.0 saved.
    if matches!(id, "." | "..") {
        client.post(&["rules"], &request).list().await?;
    } else {
        client.delete(&["rules", id]).json().await?;
    }
    note_side_effects(&plan);
    Ok(())
}

async fn add(paths: &[PathBuf], replace_lost: bool, client: &Client) -> Result<ExitCode> {
    let (mut files, mut outcomes) = (Vec::new(), Vec::new());
    for path in rule_files(paths)? {
        match read_text(&path) {
            Ok(text) => files.push(json!({ "name": path.to_string_lossy(), "text": text })),
            Err(error) => outcomes.push(json!({
                "file": path.to_string_lossy(),
                "status": "refused",
                "reason": format!("{error:#}"),
            })),
        }
    }
    let texts = Vec::from_iter(files.iter().map(|file| &file["text"]));
    let draft = json!({ "texts": texts, "skip_unreadable": true });
    // The save gives any reason for a refusal itself, and can replace lost rules, of which there is no plan.
    let plan = client.post(&["rule-plans"], &draft).json().await.unwrap_or_default();
    let request = json!({ "files": files, "replace_lost": replace_lost });
    outcomes.extend(client.post(&["rules"], &request).list().await?);
    let mut counts = BTreeMap::<_, usize>::new();
    for outcome in &outcomes {
        *counts.entry(cell(&outcome["status"])).or_default() += 1;
        if outcome["status"] == "refused" {
            note(&format!("refused {}: {}", cell(&outcome["file"]), cell(&outcome["reason"])));
        } else if outcome["status"] == "updated" {
            let [file, id, title] = ["file", "id", "replaced"].map(|key| cell(&outcome[key]));
            note(&format!("{file} replaced the saved rule {id}, \"{title}\""));
        }
    }
    let refused = counts.get("refused").copied().unwrap_or(0);
    ensure!(refused < outcomes.len(), "no rule was saved");
    say(&counts.iter().map(|(status, count)| format!("{count} {status}")).collect::<Vec<_>>().join(", "))?;
    note_side_effects(&plan);
    remove_retitled(&plan, &outcomes, client).await;
    note_on_saved(&outcomes, client).await?;
    Ok(if refused > 0 { EXIT_PARTIAL.into() } else { ExitCode::SUCCESS })
}

/// Says which of the rules cannot fire, or may not say what was meant.
async fn note_on_saved(outcomes: &[Value], client: &Client) -> Result<()> {
    let ids: BTreeSet<_> = outcomes.iter().map(|outcome| cell(&outcome["id"])).collect();
    let rules = client.get(&["rules"]).list().await?;
    let offered = || rules.iter().filter(|rule| ids.contains(&cell(&rule["id"])));
    offered().for_each(note_hints);
    let unfed = Vec::from_iter(offered().filter(|rule| is_unfed(rule)));
    if !unfed.is_empty() {
        note(&format!("No source feeds {} of them yet; `spoor rule list` shows which.", unfed.len()));
        note_missing_logsources(&unfed);
    }
    Ok(())
}

fn note_side_effects(plan: &Value) {
    for id in plan["silenced"].as_array().into_iter().flatten().map(cell) {
        note(&format!(
            "As the input of a correlation, {id} raises no alerts of its own. To keep them, add `generate: true` to the correlation."
        ));
    }
    for id in plan["unsilenced"].as_array().into_iter().flatten().map(cell) {
        note(&format!(
            "{id} only fed a correlation, and now alerts on every match. To stop that, remove it or give it `enabled: false`."
        ));
    }
    for id in plan["unmapped"].as_array().into_iter().flatten().map(cell) {
        note(&format!(
            "With its new query, {id} no longer reads a source's field map. Write the log's own field names in it."
        ));
    }
}

/// A rule that states no ID has that of its title, so under a new title it would alert beside its old self.
async fn remove_retitled(plan: &Value, outcomes: &[Value], client: &Client) {
    let added = outcomes.iter().filter(|it| it["status"] == "added");
    let added = BTreeSet::from_iter(added.map(|it| cell(&it["id"])));
    let pairs = plan["doubled"].as_array().into_iter().flatten().map(|pair| (cell(&pair[1]), cell(&pair[0])));
    for (old, new) in BTreeMap::from_iter(pairs.filter(|(_, new)| added.contains(new))) {
        let outcome = match client.delete(&["rules", &old]).json().await {
            Ok(_) => "and has taken its place".to_owned(),
            Err(error) => format!("so lines alert twice until that is removed ({error:#})"),
        };
        note(&format!(
            "{new} differs from the saved rule {old} in its title alone, {outcome}. A rule that states an `id` keeps it, and its open windows, under any title."
        ));
    }
}

fn note_hints(rule: &Value) {
    let expires = rule["expires"].as_str().and_then(|time| time.parse::<jiff::Timestamp>().ok());
    if let Some(time) = expires.filter(|&time| time <= jiff::Timestamp::now()) {
        note(&format!("{} has expired: it has no effect on lines from {time} on", cell(&rule["id"])));
    }
    rule["progress"]["warning"].as_str().into_iter().for_each(note);
    for hint in rule["hints"].as_array().into_iter().flatten() {
        note(&format!("hint for {}: {}", cell(&rule["id"]), cell(hint)));
    }
}

fn is_unfed(rule: &Value) -> bool {
    rule["fed_by"] == json!([]) && rule["enabled"] == true
}

fn note_missing_logsources(unfed: &[&Value]) {
    let mut counts = BTreeMap::<_, usize>::new();
    for rule in unfed.iter().filter(|rule| rule["needs_logsource"] == true) {
        let pair = |key| Some(format!("{key}={}", rule["logsource"][key].as_str()?));
        let pairs = Vec::from_iter(["product", "category", "service"].into_iter().filter_map(pair));
        // A correlation has none of its own.
        if !pairs.is_empty() {
            *counts.entry(pairs.join(",")).or_default() += 1;
        }
    }
    for (pairs, count) in counts {
        note(&format!("{count} cannot fire until a source is given `--logsource {pairs}`"));
    }
}

fn test(
    rule: &Path,
    logs: &[PathBuf],
    source: Option<String>,
    lists: &[String],
    settings: &Settings,
    list: &ListArgs,
) -> Result<ExitCode> {
    let (files, mut rules) = (rule_files(&[rule.to_owned()])?, Vec::new());
    let mut is_any_refused = false;
    for path in &files {
        match read_text(path).and_then(|text| load_rules(text.as_bytes())) {
            Ok(loaded) => rules.extend(loaded),
            Err(error) if files.len() > 1 => {
                is_any_refused = true;
                note(&format!("refused {}: {error:#}", path.display()));
            }
            Err(error) => return Err(error.context(path.display().to_string())),
        }
    }
    ensure!(!rules.is_empty(), "every rule was refused");
    let mut rules = lists::with_lists(rules, lists, logs.is_empty())?;
    let settings = serde_json::from_value(settings.to_json()?)?;
    if logs.is_empty() {
        let set = RuleSet::compile(rules.clone());
        for refusal in set.refusals() {
            is_any_refused = true;
            note(&format!("refused {}: {refusal}", refusal.rule.as_deref().unwrap_or_default()));
        }
        if !samples::all_pass(&set, &rules, &settings) {
            return Ok(ExitCode::FAILURE);
        }
        return Ok(if is_any_refused { EXIT_PARTIAL.into() } else { ExitCode::SUCCESS });
    }
    let untestable = Vec::from_iter(rules.iter().filter_map(|rule| check_testable(rule).err()));
    ensure!(untestable.len() < rules.len(), "{}", untestable[0]);
    untestable.iter().for_each(|error| note(&format!("not tested: {error}")));
    is_any_refused |= !untestable.is_empty();
    rules.retain(|rule| rule.schedule().is_none());
    let mut trial = RuleTrial::new(rules, source, settings)?;
    let (mut printer, mut matches, mut printed) = (Printer::new(list.output), 0, Ok(()));
    let mut show = |found: Value| {
        matches += 1;
        if printed.is_ok() {
            printed = printer.row(&["time", "rule", "file", "record", "raw"], &found);
        }
    };
    for path in files_under(logs, |path, is_hidden| !is_hidden || spoor_indexer::is_hidden_log(path))? {
        let file = File::open(&path).with_context(|| format!("cannot read {}", path.display()))?;
        let modified = jiff::Timestamp::try_from(file.metadata()?.modified()?)?;
        trial.read(&path.to_string_lossy(), modified.into(), file, &mut show)?;
    }
    let (unfed, is_partial) = (trial.unfed(), trial.is_partial());
    trial.notes().iter().for_each(|it| note(it));
    trial.finish()?.for_each(show);
    printed?;
    printer.flush()?;
    note(&format!("{matches} match{}", if matches == 1 { "" } else { "es" }));
    if !unfed.is_empty() {
        note(&format!(
            "No record is of the log source that {} of the rules ask for; --logsource sets it.",
            unfed.len()
        ));
    }
    if is_any_refused || is_partial && matches == 0 {
        return Ok(EXIT_PARTIAL.into());
    }
    Ok(if matches == 0 { EXIT_NO_MATCH.into() } else { ExitCode::SUCCESS })
}
