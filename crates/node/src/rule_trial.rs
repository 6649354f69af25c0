//! Runs rules over sample logs, recording nothing. `spoor rule test` and its HTTP call share it.

use std::collections::BTreeSet;
use std::io::Read;

use anyhow::{Context, Result, bail};
use serde_json::{Value, json};
use spoor_alerts::RuleBook;
use spoor_model::{Source, SourceId, SourceSettings, Timestamp};
use spoor_rules::{Finding, MayHold, Rule, RuleKind, RuleSet, Trial};
use spoor_search::Reservation;

/// Fitting rules together takes time that grows faster than their number.
const DRAFTS_MAX: usize = 10_000;
/// A title is repeated with each match.
const SHOWN_TITLE_BYTES: usize = 4 << 10;

pub struct RuleTrial {
    rules: RuleSet,
    source: Source,
    trial: Trial,
    drafts: Vec<Rule>,
    /// The rules whose alerts the drafts decide.
    shown: BTreeSet<String>,
    /// The samples with text that could not be decoded.
    garbled: Vec<String>,
}

/// Every rule of a YAML text, or the first reason for refusing one.
pub fn load_rules(yaml: &[u8]) -> Result<Vec<Rule>> {
    load_drafts(yaml, &RuleSet::default())
}

fn load_drafts(yaml: &[u8], saved: &RuleSet) -> Result<Vec<Rule>> {
    let rules = spoor_rules::load_over(yaml, &Default::default(), |id| saved.get(id));
    let rules = rules.into_iter().collect::<Result<Vec<_>, _>>()?;
    if rules.is_empty() {
        bail!("it holds no rule");
    }
    Ok(rules)
}

/// With the stored lists that they name. It blocks, so call it off the threads that serve.
pub(crate) fn load_drafts_to_try(yaml: &str, saved: &RuleSet, book: &RuleBook) -> Result<Vec<Rule>> {
    let drafts = load_drafts(yaml.as_bytes(), saved)?;
    match drafts.iter().all(|rule| rule.lists().is_empty()) {
        true => Ok(drafts),
        false => Ok(tokio::runtime::Handle::current().block_on(book.bind_lists(drafts))?),
    }
}

/// Samples are not in the index, which is all that a search reads.
pub fn check_testable(rule: &Rule) -> Result<()> {
    if rule.schedule().is_some() {
        bail!(
            "`{}` is scheduled, and searches the index and not samples; backtest it instead",
            rule.info().id
        );
    }
    Ok(())
}

pub(crate) fn check_number(drafts: &[Rule]) -> Result<()> {
    if drafts.len() > DRAFTS_MAX {
        bail!("at most {DRAFTS_MAX} rules can be tried at once");
    }
    Ok(())
}

/// The saved rules with the drafts laid over, or the reason why one would not be saved.
pub(crate) fn with_drafts(saved: &RuleSet, drafts: &[Rule]) -> Result<RuleSet> {
    check_number(drafts)?;
    laid_over(saved, drafts)
}

fn laid_over(saved: &RuleSet, drafts: &[Rule]) -> Result<RuleSet> {
    let mut ids = BTreeSet::new();
    if let Some(twin) = drafts.iter().find(|rule| !ids.insert(&rule.info().id)) {
        bail!("two rules have the ID `{}`", twin.info().id);
    }
    let rules = saved.overlaid(drafts);
    match rules.refusals().first() {
        Some(refusal) => bail!("{}: {refusal}", refusal.rule.as_deref().unwrap_or_default()),
        None => Ok(rules),
    }
}

impl RuleTrial {
    /// With no saved rules. It runs on the caller's own machine, so it takes any number.
    pub fn new(drafts: Vec<Rule>, source: Option<String>, settings: SourceSettings) -> Result<Self> {
        Ok(Self::among(laid_over(&RuleSet::default(), &drafts)?, drafts, source, settings))
    }

    /// Unless `source` names another, the samples count as coming from the first source that the drafts name.
    pub(crate) fn among(
        rules: RuleSet,
        drafts: Vec<Rule>,
        source: Option<String>,
        settings: SourceSettings,
    ) -> Self {
        let bases = drafts.iter().flat_map(|rule| rules.bases_of(rule));
        let named = bases.flat_map(Rule::sources).next().cloned();
        let name = source.or(named).unwrap_or_else(|| "sample".to_owned());
        let source =
            Source { id: SourceId(0), name, url: String::new(), added_at: Timestamp::default(), settings };
        Self {
            trial: Trial::new(&rules, &source),
            shown: rules.decided_by(&drafts),
            rules,
            source,
            drafts,
            garbled: Vec::new(),
        }
    }

    pub(crate) fn limit_memory(&mut self, memory: Reservation) {
        self.trial.limit_memory(within(memory));
    }

    /// It is asked after each record. What was found by then is of no use.
    pub(crate) fn stop_when(&mut self, is_unwanted: impl Fn() -> bool + Send + 'static) {
        self.trial.stop_when(Box::new(is_unwanted));
    }

    pub fn read(
        &mut self,
        name: &str,
        modified: Timestamp,
        input: impl Read,
        mut found: impl FnMut(Value),
    ) -> Result<()> {
        let read = self.trial.read(input, spoor_records::loose_file(name, modified), |finding| {
            if self.shown.contains(&finding.alert.rule.id) {
                found(describe(finding))
            }
        });
        let summary = read.with_context(|| format!("cannot read {name}"))?;
        self.garbled.extend((summary.garbled_records > 0).then(|| name.to_owned()));
        match summary.unreadable {
            Some(cause) => bail!("cannot read the end of {name}: {cause}"),
            None => Ok(()),
        }
    }

    /// Whether text that could not be decoded may hold a match.
    pub fn is_partial(&self) -> bool {
        !self.garbled.is_empty()
    }

    /// The rules that no record reached, which are therefore untested.
    pub fn unfed(&self) -> Vec<String> {
        let recognised = self.trial.recognised();
        let unfed = self
            .drafts
            .iter()
            .filter(|rule| rule.is_enabled() && !self.rules.is_fed(rule, &self.source, &recognised));
        unfed.map(|rule| rule.info().id.clone()).collect()
    }

    /// What the counting rules found.
    pub fn finish(self) -> Result<impl Iterator<Item = Value>> {
        Ok(self
            .trial
            .finish()?
            .into_iter()
            .filter(move |it| self.shown.contains(&it.alert.rule.id))
            .map(describe))
    }

    /// Why a rule that matches the samples would raise nothing, or may not match what was meant.
    pub fn notes(&self) -> Vec<String> {
        let outermost = self.rules.outermost(&self.drafts);
        let outermost = BTreeSet::from_iter(outermost.iter().map(|it| &it.info().id));
        let note = |rule: &Rule| {
            let id = &rule.info().id;
            let is_silent = rule.kind() != RuleKind::Filter && !self.rules.alerts_by_itself(rule);
            match rule.is_enabled() {
                false => Some(format!("`{id}` has `enabled: false`, so it does nothing.")),
                true => (is_silent && outermost.contains(id))
                    .then(|| format!("A saved correlation counts `{id}`, so it raises no alert by itself.")),
            }
        };
        let garbled = self.garbled.iter().map(|name| {
            format!("Some text of {name} could not be decoded, so a match may be missed; save it as UTF-8.")
        });
        self.drafts
            .iter()
            .flat_map(|rule| note(rule).into_iter().chain(rule.hints()))
            .chain(garbled)
            .collect()
    }
}

pub(crate) fn within(mut memory: Reservation) -> MayHold {
    Box::new(move |bytes| memory.hold(bytes).is_ok())
}

pub(crate) fn describe(Finding { alert, window, combination }: Finding) -> Value {
    let mut found = json!({
        "time": alert.time,
        "rule": alert.rule.id,
        "title": alert.rule.title[..alert.rule.title.floor_char_boundary(SHOWN_TITLE_BYTES)],
        "file": alert.file,
        "record": alert.record,
    });
    if let Some(window) = window {
        found["group"] = window.group.into_iter().collect();
        found["value"] = window.value.into();
    }
    if let Some(combination) = combination {
        found["first_seen"] = combination.shown().into_iter().collect();
    }
    found["raw"] = alert.raw.into();
    found
}
