//! Verdicts that had fallen due under rules that a save replaced, and could not be given yet.
//!
//! A copy of those rules' windows is put aside. What they waited for is indexed under the later rules, so once the wait is
//! over its lines are searched for. The rule with the same ID may judge the same window, and whichever alerts first mutes the other.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use spoor_model::{Seq, SourceId, TimeRange, Timestamp};

use super::Correlator;
use super::horizon::Horizon;
use super::observing::Observed;
use super::ranges::through;
use super::recovery::RecordedWindow;
use super::sharding::{HashRange, ShardedRule};
use super::verdict::Verdict;
use super::waiting::delay_of;
use crate::RuleSet;
use crate::counting::READING;

/// Each try reads and writes all the debt's windows.
const SHORTEST_PAUSE: Duration = Duration::from_secs(10);
const LONGEST_PAUSE: Duration = Duration::from_secs(3_600);

/// Why a verdict that is due has not been given.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
enum Wait {
    /// For the files that had landed by then, by the stopwatch.
    Indexing(SourceId, Timestamp),
    /// For denied files, whose lines can be so late.
    Denial(SourceId, Timestamp),
    Reindexing(SourceId),
    /// For the next search, by the stopwatch.
    Search(Timestamp),
}

impl Wait {
    fn is_over(self, horizon: &Horizon) -> bool {
        let lag = |source| horizon.lags.iter().find(|it| it.source.id == source);
        match self {
            Self::Indexing(source, due) => lag(source).is_none_or(|it| due <= it.complete_at(horizon.at)),
            Self::Denial(source, until) => lag(source).is_none_or(|it| it.denied_until < Some(until)),
            Self::Reindexing(source) => lag(source).is_none_or(|it| !it.is_reindexing),
            Self::Search(due) => due <= horizon.at,
        }
    }
}

/// Store it with the windows that it was made with, and their rules.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Debt {
    rules: Vec<ShardedRule>,
    /// Of the saved rules.
    pub version: Seq,
    /// When those were replaced, by the stopwatch.
    pub due_by: Timestamp,
    /// None until it has been tried.
    tried_at: Option<Timestamp>,
    waits: Vec<(String, Wait)>,
    /// How many verdicts each rule withholds.
    pub withheld: Vec<(String, u64)>,
}

impl Debt {
    /// Whether it is worth another try.
    pub fn is_ripe(&self, horizon: &Horizon) -> bool {
        self.tried_at.is_none_or(|tried| {
            tried.plus(SHORTEST_PAUSE) <= horizon.at && self.waits.iter().any(|(_, it)| it.is_over(horizon))
        })
    }

    /// Each rule whose verdict waits for files to be indexed, and since when.
    pub fn held(&self) -> impl Iterator<Item = (&str, Timestamp)> {
        self.waits.iter().filter_map(|(rule, wait)| match wait {
            Wait::Indexing(_, due) => Some((rule.as_str(), *due)),
            _ => None,
        })
    }

    /// Readies its windows for a try, in a shard of this range. Gives their view of the rules.
    pub fn open(&self, windows: &mut Correlator, saved: &RuleSet, range: HashRange) -> RuleSet {
        let rules = saved.counting_only(|id| self.rules.iter().any(|it| it.id == id && !it.is_copy));
        windows.follow_rules(&rules, self.version);
        windows.confine(range, &self.rules);
        for (id, state) in &mut windows.rules {
            state.groups.extract(|key, _| !windows.scope.has(id, key));
        }
        windows.note_lost(&rules, |_| true);
        rules
    }

    /// The IDs of all the saved rules that bear on its verdicts.
    pub fn bearing_rules<'a>(&self, saved: &'a RuleSet) -> BTreeSet<&'a str> {
        let own = self.rules.iter().filter_map(|it| saved.linked.by_id.get(&it.id).copied());
        saved.linked.with_all_named(own).into_iter().map(|at| &*saved.rules()[at].info().id).collect()
    }

    /// For windows that are rebuilt, whose matches may be dated as late as the save. So all that were open then are owed,
    /// though only the due ones were.
    pub fn owe_open_windows(&mut self, rules: &RuleSet) {
        self.due_by = self.due_by.plus(rules.counting_in_order().map(|(_, rule, _)| delay_of(rule)).sum());
    }

    /// What is left of it after a try.
    pub fn after(self, windows: &Correlator, rules: &RuleSet, horizon: &Horizon) -> Option<Self> {
        let (mut waits, age) = (windows.waits(rules, horizon), horizon.at.since(self.due_by));
        for (_, wait) in &mut waits {
            if let Wait::Search(due) = wait {
                *due = horizon.at.plus(LONGEST_PAUSE.min(age / 20)).max(*due);
            }
        }
        // Only once it has been rebuilt can a window that it owes be due later than now.
        let due = windows.rules.iter().filter_map(|(id, state)| Some((id.clone(), state.window_due()?)));
        let owed = due.filter(|(_, due)| horizon.at < *due && *due <= self.due_by);
        waits.extend(owed.map(|(id, due)| (id, Wait::Search(due))));
        let (tried_at, withheld) = (Some(horizon.at), windows.withheld());
        (!waits.is_empty()).then_some(Self { tried_at, waits, withheld, ..self })
    }

    /// Gives up the part of the rules that move to another shard, where they must mute and be muted.
    pub fn split_off(&mut self, moving: &[ShardedRule]) -> Option<Self> {
        let mut rules = Vec::new();
        for own in &mut self.rules {
            if let Some(moved) = moving.iter().find(|it| (&it.id, it.shape) == (&own.id, own.shape)) {
                rules.push(ShardedRule { is_copy: own.is_copy || moved.is_copy, ..moved.clone() });
                own.is_copy |= !moved.is_copy;
            }
        }
        let part = Some(Self { rules, tried_at: None, ..self.clone() }).filter(|it| !it.is_empty())?;
        self.tried_at = None;
        Some(part)
    }

    pub fn owes(&self, rule: &str) -> bool {
        self.rules.iter().any(|it| it.raises(rule))
    }

    pub fn is_empty(&self) -> bool {
        self.rules.iter().all(|it| it.is_copy)
    }
}

impl Correlator {
    fn waits(&self, rules: &RuleSet, horizon: &Horizon) -> Vec<(String, Wait)> {
        let mut all = Vec::new();
        for (id, state) in &self.rules {
            let Some(rule) = rules.get(id).filter(|it| it.is_enabled()) else { continue };
            let mut waits = Vec::new();
            if let Some(due) = state.window_due().filter(|due| *due <= horizon.at.min(horizon.due_by)) {
                let slowest = horizon.read_by(rules, rule).min_by_key(|it| it.complete_at(horizon.at));
                let slowest = slowest.filter(|it| it.complete_at(horizon.at) < due);
                waits.extend(slowest.map(|it| Wait::Indexing(it.source.id, due)));
            }
            if state.withheld() > 0 {
                waits.extend(state.older.retry_at.map(Wait::Search));
                let closes = rules.counting(id).is_some_and(|(_, it)| !it.is_threshold());
                for lag in horizon.read_by(rules, rule).filter(|_| closes) {
                    waits.extend(lag.denied_until.map(|until| Wait::Denial(lag.source.id, until)));
                    waits.extend(lag.is_reindexing.then_some(Wait::Reindexing(lag.source.id)));
                }
            }
            all.extend(waits.into_iter().map(|wait| (id.clone(), wait)));
        }
        all
    }

    /// How many verdicts each rule withholds, if any.
    pub fn withheld(&self) -> Vec<(String, u64)> {
        let counts = self.rules.iter().map(|(id, state)| (id, state.withheld()));
        counts.filter(|(_, count)| *count > 0).map(|(id, count)| (id.clone(), count)).collect()
    }

    /// For each rule that withholds verdicts, here or in a debt, those of its sources that have denied files.
    pub fn denied_sources<'a>(
        &self,
        rules: &RuleSet,
        horizon: &Horizon,
        debts: impl Iterator<Item = &'a Debt>,
    ) -> BTreeMap<String, BTreeSet<SourceId>> {
        let mut all = BTreeMap::<_, BTreeSet<_>>::new();
        for (rule, wait) in
            self.waits(rules, horizon).into_iter().chain(debts.flat_map(|it| it.waits.clone()))
        {
            if let Wait::Denial(source, _) = wait {
                all.entry(rule).or_default().insert(source);
            }
        }
        all
    }

    /// Call it after the last round under these rules, with that round's horizon. `sharded` is how they are divided, if they are.
    pub fn debt(
        &mut self,
        rules: &RuleSet,
        (version, changing): (Seq, &BTreeSet<String>),
        sharded: &[ShardedRule],
        horizon: &Horizon,
    ) -> Option<(Debt, Self)> {
        let mut waits = self.waits(rules, horizon);
        waits.retain(|(rule, _)| changing.contains(rule));
        waits.first()?;
        let owes = |rule: &ShardedRule| waits.iter().any(|(id, _)| *id == rule.id);
        let owing =
            rules.families().into_iter().filter(|it| it.rules.iter().any(owes)).flat_map(|it| it.rules);
        let as_divided = |rule: ShardedRule| {
            sharded.iter().find(|it| (&it.id, it.shape) == (&rule.id, rule.shape)).cloned().unwrap_or(rule)
        };
        let rules = Vec::from_iter(owing.map(as_divided));
        let states = rules.iter().filter_map(|it| Some((it.id.clone(), self.rules.get(&it.id)?.clone())));
        let windows = self.with_rules(states.collect());
        let withheld = windows.withheld();
        Some((Debt { rules, version, due_by: horizon.at, tried_at: None, waits, withheld }, windows))
    }

    /// Takes a debt's verdict as a rebuild would, so that the rule with its ID does not give it again. If these `rules` lack
    /// that one of the `saved`, its own shard [recalls the record](Self::keep_if_paid).
    pub fn recall_paid(&mut self, [rules, saved]: [&RuleSet; 2], verdict: &mut Verdict, now: Timestamp) {
        let present = if rules.counting(&verdict.rule.id).is_some() { rules } else { saved };
        let fields = verdict.window.group.iter().map(|(field, _)| field).filter(|it| *it != READING);
        let groups_alike = present.counting(&verdict.rule.id).is_some_and(|(_, it)| fields.eq(&it.group_by));
        if let (Some(recording), Some(passage), true) = (&self.recording, &mut verdict.passage, groups_alike)
        {
            recording.adopt(present, &verdict.rule.id, passage);
        }
        let Verdict { line, rule, historical, window, sources, times_guessed, readings, passage, .. } =
            verdict.clone();
        let time = window.time.from;
        let seen = Observed { line, source: SourceId(0), file: "", record: 0, text: "", time, historical };
        let found = RecordedWindow { window, sources: Vec::new(), times_guessed, readings, passage };
        self.recall(rules, &rule, &found, sources, seen, now);
    }

    /// Outside a rebuild, only the alert of a debt can be news, since another shard may have judged it. It only mutes.
    pub fn keep_if_paid(&self, found: RecordedWindow) -> Option<RecordedWindow> {
        let passage = self.recording.as_ref()?.of_earlier_rules(found.passage?)?;
        Some(RecordedWindow { passage: Some(passage), ..found })
    }
}

impl RuleSet {
    /// The rules whose windows a debt of an earlier life may judge too, and which would alert after it.
    pub fn successors(&self) -> impl Iterator<Item = &str> {
        let own = self.counting_in_order().filter(|(rule, ..)| !self.is_copy(rule));
        own.map(|(rule, ..)| &*rule.info().id).filter(|id| self.life(id).is_some_and(|it| it.is_later))
    }
}

impl Verdict {
    /// Whether that finding of its plain values, which its windows know nothing of, would have muted it.
    pub fn repeats(
        &self,
        rules: &RuleSet,
        (rule, found): (&str, &RecordedWindow),
        is_historical: bool,
    ) -> bool {
        let span = rules.counting(&self.rule.id).map(|(_, it)| it.span).unwrap_or_default();
        let muted = |time: TimeRange| time.hull(through(time.from, time.from.plus(span)));
        self.rule.id == rule
            && self.window.shares_lines_with(&found.window)
            && self
                .passage
                .as_ref()
                .zip(found.passage.as_ref())
                .is_some_and(|(own, other)| own.repeats(other))
            && (self.historical || !is_historical)
            && muted(self.window.time).overlaps(muted(found.window.time))
    }
}
