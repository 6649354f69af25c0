//! Runs rules over sample logs, recording nothing. `spoor rule test` and its HTTP call share it.

use std::io::Read;

use anyhow::{Context, Result, bail};
use serde_json::{Value, json};
use spoor_model::{Source, SourceId, SourceSettings, Timestamp};
use spoor_rules::{Finding, Rule, RuleSet, Trial};

pub struct RuleTrial {
    rules: RuleSet,
    source: Source,
    trial: Trial,
}

/// Every rule of a YAML text, or the first reason for refusing one.
pub fn load_rules(yaml: &[u8]) -> Result<Vec<Rule>> {
    let rules = spoor_rules::load(yaml).into_iter().collect::<Result<Vec<_>, _>>()?;
    if rules.is_empty() {
        bail!("it holds no rule");
    }
    Ok(rules)
}

impl RuleTrial {
    /// Unless `source` names another, the samples count as coming from the first source that the rules name.
    pub fn new(rules: Vec<Rule>, source: Option<String>, settings: SourceSettings) -> Result<Self> {
        let named = rules.iter().find_map(|rule| rule.sources().first().cloned());
        let name = source.or(named).unwrap_or_else(|| "sample".to_owned());
        let source =
            Source { id: SourceId(0), name, url: String::new(), added_at: Timestamp::default(), settings };
        let rules = RuleSet::compile(rules);
        if let Some(refusal) = rules.refusals().first() {
            bail!("{refusal}");
        }
        Ok(Self { trial: Trial::new(&rules, &source), rules, source })
    }

    pub fn read(
        &mut self,
        name: &str,
        modified: Timestamp,
        input: impl Read,
        mut found: impl FnMut(Value),
    ) -> Result<()> {
        let read = self
            .trial
            .read(input, spoor_records::loose_file(name, modified), |finding| found(describe(finding)));
        read.map(drop).with_context(|| format!("cannot read {name}"))
    }

    /// The rules that no record reached, which are therefore untested.
    pub fn unfed(&self) -> Vec<String> {
        let recognised = self.trial.recognised();
        let unfed =
            self.rules.rules().iter().filter(|rule| !self.rules.is_fed(rule, &self.source, &recognised));
        unfed.map(|rule| rule.info().id.clone()).collect()
    }

    /// What the counting rules found.
    pub fn finish(self) -> impl Iterator<Item = Value> {
        self.trial.finish().into_iter().map(describe)
    }
}

pub(crate) fn describe(Finding { alert, window }: Finding) -> Value {
    let mut found = json!({
        "time": alert.time,
        "rule": alert.rule.id,
        "title": alert.rule.title,
        "file": alert.file,
        "record": alert.record,
    });
    if let Some(window) = window {
        found["group"] = window.group.into_iter().collect();
        found["value"] = window.value.into();
    }
    found["raw"] = alert.raw.into();
    found
}
