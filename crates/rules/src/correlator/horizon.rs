//! How far the matches that were observed are known to be all that there are.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use spoor_model::{Source, TimeRange, Timestamp};

use crate::{Rule, RuleSet};

/// How long a file of a source may have waited to be indexed. `None` if that is not known.
#[derive(Clone, Debug)]
pub struct SourceLag {
    pub source: Arc<Source>,
    /// A file that is known, or that landed where files have been landing.
    pub usual: Option<Duration>,
    /// Any file.
    pub longest: Option<Duration>,
    /// Files are to be indexed again, which no lag shows. They may have historical matches that are new.
    pub is_reindexing: bool,
    /// The times that were last ordered to be indexed again, each with the batches that were recorded meanwhile.
    pub reindexed: Vec<(TimeRange, RangeInclusive<u64>)>,
}

#[derive(Clone, Debug)]
pub struct Horizon {
    /// By the stopwatch. Every match that was recorded by then has been observed.
    pub at: Timestamp,
    /// By the node's clock. It only decides which of the forgotten times are joined.
    pub date: Timestamp,
    /// The lags at that time.
    pub lags: Vec<SourceLag>,
    /// Event time that a backtest did not search.
    pub unsearched: Vec<TimeRange>,
}

impl Horizon {
    /// With no file waiting.
    pub fn at(at: Timestamp) -> Self {
        Self { at, date: Timestamp::MAX, lags: Vec::new(), unsearched: Vec::new() }
    }

    /// The time by which every file that had landed for this rule has been observed.
    pub(super) fn behind(
        &self,
        rules: &RuleSet,
        rule: &Rule,
        lag: fn(&SourceLag) -> Option<Duration>,
    ) -> Timestamp {
        let read = self.read_by(rules, rule);
        read.map(|it| lag(it).map_or(Timestamp::MIN, |lag| self.at.minus(lag))).fold(self.at, Timestamp::min)
    }

    fn read_by<'a>(&'a self, rules: &'a RuleSet, rule: &'a Rule) -> impl Iterator<Item = &'a SourceLag> {
        let bases = rules.bases_of(rule);
        self.lags.iter().filter(move |it| bases.iter().any(|base| rules.may_reach(base, &it.source)))
    }

    pub(super) fn is_reindexing(&self, rules: &RuleSet, rule: &Rule) -> bool {
        self.lags.iter().any(|it| it.is_reindexing) && self.read_by(rules, rule).any(|it| it.is_reindexing)
    }

    /// The time as of which the rule's windows may be closed.
    pub(super) fn complete_at(&self, rules: &RuleSet, rule: &Rule) -> Timestamp {
        match rule.body.counting.as_ref().is_some_and(|it| it.can_be_undone()) {
            true => self.behind(rules, rule, |lag| lag.usual),
            false => self.at,
        }
    }
}
