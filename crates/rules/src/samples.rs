//! Runs the samples that rules carry under `tests`: log text on which each must alert, and text on which it must not.
//!
//! A sample is read as a file of its own and goes through the detector that indexing uses, filters included.

use spoor_model::{Source, SourceId, SourceSettings, Timestamp};

use crate::link::Linked;
use crate::yaml::Node;
use crate::{Rule, RuleKind, RuleSet, Trial};

/// The keys of `tests`, and whether their samples must alert.
const KINDS: [(&str, bool); 2] = [("match", true), ("no_match", false)];

#[derive(Debug, Default)]
pub struct Checked {
    pub passed: usize,
    /// A rule's ID, and what is wrong.
    pub failures: Vec<(String, String)>,
}

impl RuleSet {
    /// `rules` are those that this set was compiled from. A line without a time is dated `now`.
    pub fn check_samples(&self, rules: &[Rule], settings: &SourceSettings, now: Timestamp) -> Checked {
        let (set, mut checked) = (self.with_inputs_alerting(), Checked::default());
        for rule in rules.iter().filter(|rule| rule.is_enabled()) {
            let Some(document) = rule.document().filter(|it| it.get("tests").is_some()) else { continue };
            let outcomes =
                set.check_rule(rule, &document, settings, now).unwrap_or_else(|reason| vec![Err(reason)]);
            for outcome in outcomes {
                match outcome {
                    Ok(()) => checked.passed += 1,
                    Err(reason) => checked.failures.push((rule.info().id.clone(), reason)),
                }
            }
        }
        checked
    }

    /// As if every correlation had `generate: true`, so that a rule that only feeds one can be tested too.
    fn with_inputs_alerting(&self) -> Self {
        let mut linked = Linked::clone(&self.linked);
        for (index, rule) in self.rules().iter().enumerate() {
            linked.output(index).alerts = rule.is_enabled();
        }
        Self::of(linked)
    }

    /// One outcome for each sample.
    fn check_rule(
        &self,
        rule: &Rule,
        document: &Node,
        settings: &SourceSettings,
        now: Timestamp,
    ) -> Result<Vec<Result<(), String>>, String> {
        document.allow_only("tests", &KINDS.map(|(key, _)| key))?;
        self.position(rule).ok_or("its samples cannot run without the rules that it names")?;
        let (source, mut outcomes) = (self.source_for(rule, settings), Vec::new());
        for (key, must_alert) in KINDS {
            let samples = document
                .require("tests")?
                .texts(key)
                .map_err(|reason| format!("{reason}; put JSON in quotes"))?;
            for (number, sample) in (1..).zip(samples) {
                let outcome = self.check_sample(rule, &source, &sample, must_alert, now);
                outcomes.push(outcome.map_err(|reason| format!("sample {number} of `{key}` {reason}")));
            }
        }
        Ok(outcomes)
    }

    /// One that the rule reads. It is told its kind of log only if no record could show that.
    fn source_for(&self, rule: &Rule, settings: &SourceSettings) -> Source {
        let (bases, mut settings) = (self.bases_of(rule), settings.clone());
        let name =
            bases.iter().flat_map(|base| base.sources()).next().map_or("sample", |name| name).to_owned();
        if self.needs_logsource(rule) {
            settings.logsource.get_or_insert_with(|| bases[0].logsource().clone());
        }
        Source { id: SourceId(0), name, url: String::new(), added_at: Timestamp::default(), settings }
    }

    fn check_sample(
        &self,
        rule: &Rule,
        source: &Source,
        sample: &str,
        must_alert: bool,
        now: Timestamp,
    ) -> Result<(), String> {
        let (mut trial, mut found) = (Trial::new(self, source), Vec::new());
        let read =
            trial.read(sample.as_bytes(), spoor_records::loose_file("sample", now), |it| found.push(it));
        if let Some(cause) = read.map_err(|error| format!("cannot be read: {error}"))?.unreadable {
            return Err(format!("cannot be read to its end: {cause}"));
        }
        // Or a `no_match` sample would pass whatever the rule says.
        if !self.is_fed(rule, source, &trial.recognised()) {
            return Err("is not a record of the rule's `logsource`; paste a whole one".to_owned());
        }
        found.extend(trial.finish().map_err(|error| error.to_string())?);
        let judged = if rule.kind() == RuleKind::Filter { self.bases_of(rule) } else { vec![rule] };
        let alerts = found.iter().any(|it| judged.iter().any(|rule| rule.info().id == it.alert.rule.id));
        if alerts != must_alert {
            return Err(if alerts { "raises an alert" } else { "raises no alert" }.to_owned());
        }
        Ok(())
    }
}
