//! How far the matches that were observed are known to be all that there are.

use std::sync::Arc;
use std::time::Duration;

use spoor_model::{Seq, Source, SourceId, TimeRange, Timestamp};

use super::basis::Basis;
use super::event::{Event, Kind};
use super::ranges::{joined, widened, without};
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
    /// How late a line can be of the files that cannot be fetched for now. No lag shows those either.
    pub denied_until: Option<Timestamp>,
    /// The times of its indexed lines, by the version of the saved rules that judged them, or an earlier one.
    pub judged: Vec<(Seq, TimeRange)>,
    /// The times that have been indexed again, each with the commit that ordered it.
    pub reindexed: Vec<(Seq, TimeRange)>,
}

impl SourceLag {
    /// Every file that had landed by then is indexed, or has failed.
    pub fn complete_at(&self, now: Timestamp) -> Timestamp {
        self.usual.map_or(Timestamp::MIN, |lag| now.minus(lag))
    }
}

#[derive(Clone, Debug)]
pub struct Horizon {
    /// By the stopwatch. Every match that was recorded by then has been observed.
    pub at: Timestamp,
    /// No window is judged that falls due later.
    pub due_by: Timestamp,
    /// For how long alerts are kept, if not for ever, and the date by the node's clock.
    pub retention: Option<(Duration, Timestamp)>,
    /// The lags at that time, in the order of the sources' IDs.
    pub lags: Vec<SourceLag>,
    /// Those that sources had when they were removed, if they left files unread. Each is with the last batch before that.
    pub removed: Vec<(u64, SourceLag)>,
    /// Event time that a backtest did not search.
    pub unsearched: Vec<TimeRange>,
    /// The bytes that one group may take once the pages have given it what its windows need.
    pub largest_group: usize,
}

/// What a rule's windows would still wait for, had a source not been removed.
pub struct LeftUnread {
    source: SourceId,
    /// The last batch before that.
    after: u64,
    /// A window that starts earlier may have lines in its files.
    until: Option<Timestamp>,
    is_reindexing: bool,
}

impl LeftUnread {
    /// A window that only began to fill afterwards has never waited for it.
    pub fn was_awaited_by(&self, window: &[&Event]) -> bool {
        let mut own = window.iter().filter(|it| !it.origin.is_searched());
        own.any(|it| it.line.batch <= self.after || it.sources().contains(&self.source))
            && (Some(window[0].time) < self.until
                || (self.is_reindexing && window.iter().all(|it| it.kind == Kind::Historical)))
    }
}

impl RuleSet {
    /// Whether some rule's verdicts on old lines would be false if it were shown only some of the source's files.
    pub fn need_every_line_of(&self, source: &Source) -> bool {
        self.counting_in_order().any(|(rule, counting, _)| {
            !counting.is_threshold()
                && counting.can_be_undone()
                && self.bases_of(rule).iter().any(|base| self.may_reach(base, source))
        })
    }
}

impl Horizon {
    /// With no file waiting.
    pub fn at(at: Timestamp) -> Self {
        Self {
            at,
            due_by: Timestamp::MAX,
            retention: None,
            lags: Vec::new(),
            removed: Vec::new(),
            unsearched: Vec::new(),
            largest_group: usize::MAX,
        }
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

    pub(super) fn read_by<'a>(
        &'a self,
        rules: &'a RuleSet,
        rule: &'a Rule,
    ) -> impl Iterator<Item = &'a SourceLag> {
        let bases = rules.bases_of(rule);
        self.lags.iter().filter(move |it| bases.iter().any(|base| rules.may_reach(base, &it.source)))
    }

    /// The times of the indexed lines that the rule has not been shown, if more matches could undo its verdicts.
    /// Historical windows wait for the first, and the second are searched. None if this horizon does not tell.
    pub(super) fn unread(
        &self,
        rules: &RuleSet,
        rule: &Rule,
        basis: &Basis,
    ) -> Option<(Vec<TimeRange>, Vec<TimeRange>)> {
        let counting = rule.body.counting.as_ref()?;
        if self.at == Timestamp::MIN || !counting.can_be_undone() {
            return None;
        }
        let (since, can_catch_up) = (basis.in_force?.since, basis.can_catch_up());
        let unread = |source: &SourceLag| {
            let shown = source.reindexed.iter().filter(|(order, _)| can_catch_up && *order > since);
            let shown = joined(shown.map(|(_, time)| *time));
            let older = source.judged.iter().filter(|(version, _)| *version < since);
            older.flat_map(|(_, time)| without(*time, &shown)).collect::<Vec<_>>()
        };
        let times = joined(self.read_by(rules, rule).flat_map(unread));
        let lost = (!basis.doubted_batches.is_empty()).then_some(TimeRange::ALL);
        let to_search = joined(times.iter().map(|time| widened(*time, rules.input_reach(rule))).chain(lost));
        let awaited = match self.read_by(rules, rule).any(|source| source.is_reindexing) {
            true => vec![TimeRange::ALL],
            false if can_catch_up => times,
            false => Vec::new(),
        };
        let denied = self.denied_until(rules, rule).map(|to| TimeRange { from: Timestamp::MIN, to });
        Some((joined(awaited.into_iter().chain(denied)), to_search))
    }

    /// A window that starts earlier may have lines in a denied file, or such a line may open another in its place.
    pub(super) fn denied_until(&self, rules: &RuleSet, rule: &Rule) -> Option<Timestamp> {
        let counting = rule.body.counting.as_ref().filter(|it| it.can_be_undone() && !it.is_threshold())?;
        self.lags.iter().find(|it| it.denied_until.is_some())?;
        let until = self.read_by(rules, rule).filter_map(|it| it.denied_until).max()?;
        Some(until.plus(counting.span + rules.input_reach(rule)))
    }

    pub(super) fn left_unread(&self, rules: &RuleSet, rule: &Rule) -> Vec<LeftUnread> {
        let of = |(after, lag): &(u64, SourceLag)| {
            let then = Self { lags: vec![lag.clone()], ..Self::at(self.at) };
            then.read_by(rules, rule).next()?;
            let until =
                if lag.usual.is_none() { Some(Timestamp::MAX) } else { then.denied_until(rules, rule) };
            Some(LeftUnread { source: lag.source.id, after: *after, until, is_reindexing: lag.is_reindexing })
        };
        self.removed.iter().filter_map(of).collect()
    }

    /// The time as of which the rule's windows may be closed.
    pub(super) fn complete_at(&self, rules: &RuleSet, rule: &Rule) -> Timestamp {
        match rule.body.counting.as_ref().is_some_and(|it| it.can_be_undone()) {
            true => self.behind(rules, rule, |lag| lag.usual).min(self.due_by),
            false => self.at.min(self.due_by),
        }
    }
}
