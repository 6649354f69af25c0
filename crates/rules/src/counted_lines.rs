//! Which windows some recorded matches were counted in. An alert names only one of its lines.
//!
//! A window has counted a tally if their rule, group, time and a reading agree. A finding that rests on one of the lines
//! is added like a line, so the same test serves the rules that read it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use spoor_model::Timestamp;

use crate::counting::{READING, value_in_key};
use crate::{RecordedTally, RuleSet, SomeReadings, Window};

type ByRuleAndGroup<Value, T> = BTreeMap<String, BTreeMap<Vec<Value>, T>>;
type Times = BTreeSet<Timestamp>;

#[derive(Default)]
pub struct CountedLines {
    tallies: ByRuleAndGroup<String, Vec<(Option<SomeReadings>, Times)>>,
    of_earlier_releases: ByRuleAndGroup<Option<String>, Times>,
}

impl CountedLines {
    pub fn add(&mut self, rules: &RuleSet, recorded: &RecordedTally, time: Timestamp) {
        let rule = recorded.rule().to_owned();
        if let Some(tally) = recorded.current() {
            let group = self.tallies.entry(rule).or_default().entry(tally.group.clone()).or_default();
            match group.iter_mut().find(|(readings, _)| readings.as_ref() == recorded.readings()) {
                Some((_, times)) => _ = times.insert(time),
                None => group.push((recorded.readings().cloned(), [time].into())),
            }
        } else if let Some(group) = recorded.earlier_group(rules) {
            self.of_earlier_releases.entry(rule).or_default().entry(group).or_default().insert(time);
        }
    }

    /// `readings` are those that gave the window, if not all did.
    pub fn bear_on(
        &self,
        rules: &RuleSet,
        rule: &str,
        window: &Window,
        readings: Option<&SomeReadings>,
    ) -> bool {
        let values = Vec::from_iter(window.group.iter().filter(|it| it.0 != READING).map(|it| it.1.clone()));
        let group = self.tallies.get(rule).and_then(|groups| groups.get(&values));
        let is_counted = |(own, times): &(Option<SomeReadings>, Times)| {
            own.as_ref().zip(readings).is_none_or(|(own, its)| own.overlaps(its))
                && has_any(times, window, Duration::ZERO)
        };
        group.into_iter().flatten().any(is_counted) || self.earlier_ones_bear_on(rules, rule, window, &values)
    }

    /// Releases up to 0.3.0 recorded no findings, so a line is taken to be in any that its group and time allow.
    fn earlier_ones_bear_on(&self, rules: &RuleSet, rule: &str, window: &Window, values: &[String]) -> bool {
        self.of_earlier_releases.iter().any(|(own, groups)| {
            let readers = rules.readers_of(own);
            let Some(&reach) = readers.get(rule) else { return false };
            let is_alias = |name: &String| {
                readers
                    .keys()
                    .filter_map(|id| rules.counting(id))
                    .any(|(_, it)| it.aliases.contains_key(name))
            };
            let value_of = |name: &String| {
                window.group.iter().find(|it| it.0 == *name && !is_alias(name)).map(|it| &it.1)
            };
            let wanted = match rules.counting(own) {
                Some((_, inner)) if own != rule => Vec::from_iter(inner.group_by.iter().map(value_of)),
                _ => values.iter().map(Some).collect(),
            };
            let agrees = |pair: (&Option<String>, &Option<&String>)| match pair {
                (_, None) => true,
                (Some(value), Some(wanted)) => value == *wanted,
                (None, Some(wanted)) => value_in_key(wanted).is_none_or(str::is_empty),
            };
            groups
                .iter()
                .any(|(group, times)| group.iter().zip(&wanted).all(agrees) && has_any(times, window, reach))
        })
    }
}

fn has_any(times: &Times, window: &Window, reach: Duration) -> bool {
    times.range(window.time.from.minus(reach)..).next().is_some_and(|it| *it < window.time.to)
}

impl RuleSet {
    /// A counting rule and all those above it, each with how long before its window a line of the first may lie.
    pub fn readers_of(&self, id: &str) -> BTreeMap<String, Duration> {
        let mut reaches = BTreeMap::from([(id.to_owned(), Duration::ZERO)]);
        for (rule, counting, output) in self.counting_in_order() {
            let Some(&reach) = reaches.get(&rule.info().id) else { continue };
            for feed in &output.feeds {
                let longest = reaches.entry(feed.rule.clone()).or_default();
                *longest = (reach + counting.span).max(*longest);
            }
        }
        reaches
    }
}
