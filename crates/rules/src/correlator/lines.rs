//! Which of a group's matches count, where a search or another reading gives some of their lines again.

use std::collections::HashSet;
use std::time::Duration;

use spoor_model::TimeRange;

use super::event::Event;
use super::older::{line, pair_findings, without_twins};
use super::ranges::overlaps;
use super::replaced::Sources;
use crate::counting::Counting;
use crate::life::Refiltered;

/// What decides whether two matches are one line.
#[derive(Clone, Copy)]
pub struct Lines<'a> {
    pub rule: &'a Counting,
    pub sources: &'a Sources,
    /// Of the counting rules that it reads, by input.
    pub input_spans: &'a [Duration],
    pub refiltered: Option<Refiltered>,
}

impl Lines<'_> {
    /// Whether a search found it under other filters, or in a source that has since been removed. Read again, it would
    /// double in a sum.
    pub fn is_stale(&self, event: &Event) -> bool {
        event.origin.is_searched()
            && (self.refiltered.is_some_and(|it| it.hash != event.line.section)
                || (self.rule.is_threshold() && event.source.is_some_and(|it| self.sources.is_removed(it))))
    }

    /// How far from a live finding the historical one of the same burst may lie, which it supersedes.
    pub fn reach_of_findings(&self) -> Duration {
        2 * self.input_spans.iter().copied().max().unwrap_or_default()
    }

    /// Whether the rule was given it before its filters last changed.
    pub fn is_of_other_filters(&self, event: &Event) -> bool {
        !event.origin.is_searched() && self.refiltered.is_some_and(|it| event.line.batch <= it.after)
    }

    /// Each once. A window is judged under the present filters alone, so a match from before them counts only if the
    /// search of its time finds it too, or cannot.
    pub fn that_count<'a>(&self, events: &'a [Event], unsearched: &[TimeRange]) -> Vec<&'a Event> {
        let mut all = without_twins(events, self.input_spans);
        if all.iter().any(|it| self.is_of_other_filters(it)) {
            let lines = HashSet::<_>::from_iter(events.iter().filter(|it| it.origin.is_searched()).map(line));
            let paired = pair_findings(events, self.input_spans).into_values().flatten();
            let findings = HashSet::<_>::from_iter(paired.map(|at| (events[at].input, events[at].order())));
            all.retain(|it| {
                !self.is_of_other_filters(it)
                    || overlaps(unsearched, TimeRange::at(it.time))
                    || it.sources().iter().any(|source| self.sources.is_removed(*source))
                    || if it.origin.is_finding() {
                        findings.contains(&(it.input, it.order()))
                    } else {
                        lines.contains(&line(it))
                    }
            });
        }
        all
    }
}
