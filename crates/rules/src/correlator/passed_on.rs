//! The historical findings that one pass gave to the rules that read them.
//!
//! Most raise no alert of their own. They are recorded all the same, since nothing else leads from a line to the alerts
//! that [rest on it](crate::CountedLines), should its file turn out to be new.

use std::collections::BTreeMap;

use spoor_model::Timestamp;

use super::Correlator;
use super::event::Kind;
use super::group::Finding;
use super::ranges::through;
use super::verdict::Window;
use crate::{Rule, RuleSet, Tally};

/// By the rule that found them. A temporal rule is given one for each line of a burst, so they are kept small.
#[derive(Clone, Debug, Default)]
pub struct PassedOn(BTreeMap<String, Vec<OfGroup>>);

#[derive(Clone, Debug)]
struct OfGroup {
    values: Vec<String>,
    tally: Tally,
    /// The times of each one's first and last match.
    windows: Vec<[Timestamp; 2]>,
}

/// A window of `rule`, which the rule that reads it has counted as `tally` at `time`.
pub struct PassedFinding<'a> {
    pub rule: &'a Rule,
    pub window: Window,
    pub tally: Tally,
    pub time: Timestamp,
}

impl PassedOn {
    pub(super) fn note(&mut self, rule: &str, values: &[String], finding: &Finding, tally: &Tally) {
        if finding.shown.kind == Kind::Live {
            return;
        }
        let (groups, window) = (self.0.entry(rule.to_owned()).or_default(), [finding.first, finding.last]);
        match groups.last_mut() {
            Some(last) if last.values == values && last.tally == *tally => last.windows.push(window),
            _ => {
                groups.push(OfGroup { values: values.to_vec(), tally: tally.clone(), windows: vec![window] })
            }
        }
    }

    pub fn findings<'a>(&'a self, rules: &'a RuleSet) -> impl Iterator<Item = PassedFinding<'a>> {
        rules.counting_in_order().flat_map(|(rule, counting, _)| {
            self.0.get(&rule.info().id).into_iter().flatten().flat_map(move |it| {
                it.windows.iter().map(move |&[first, last]| {
                    let group = counting.group_by.iter().cloned().zip(it.values.clone()).collect();
                    let window = Window { group, value: 0.0, time: through(first, last) };
                    PassedFinding { rule, window, tally: it.tally.clone(), time: last }
                })
            })
        })
    }
}

impl Correlator {
    /// Those of the last pass.
    pub fn take_passed_on(&mut self) -> PassedOn {
        std::mem::take(&mut self.passed_on)
    }
}
