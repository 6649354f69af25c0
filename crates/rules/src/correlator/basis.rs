//! What a rule's verdicts rest on beside its matches. The recorded matches cannot tell it, so it is stored apart too.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use spoor_model::{Seq, TimeRange, Timestamp};

use super::ranges::joined;
use crate::RuleSet;
use crate::counting::{Reading, stable_hash};
use crate::life::Refiltered;

/// Past this many ranges of either kind, the oldest two are taken for one. That can only withhold a verdict.
const MOST_RANGES: usize = 16;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Basis {
    /// Matches that were tallied under another mean something else.
    pub shape: u64,
    /// None until the rule has been seen among the saved ones.
    pub in_force: Option<InForce>,
    /// Only nodes of format 4 read it.
    pub lines_ahead: (bool, Vec<TimeRange>),
    pub expired: Expired,
    /// Near these batches, matches of the rule went uncounted. Nothing tells their times, so all are searched.
    pub doubted_batches: Vec<RangeInclusive<u64>>,
    /// That of the rule, which also changes with its threshold.
    pub version: u32,
    /// The matches of earlier batches had their verdicts under another version, or so long ago that their alerts may
    /// have expired. A rebuild judges only the later ones again.
    pub judged_before: u64,
    /// For a copy that has been given its original's past: that one's `judged_before` at the time.
    pub copied_at: Option<u64>,
    /// It and each before it has groups of its own.
    pub last_reading: Reading,
}

/// Since when a rule has been shown every line that was indexed.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct InForce {
    /// A hash of which of the rule and its inputs are enabled.
    pub switches: u64,
    /// The version of the saved rules.
    pub since: Seq,
    /// Only nodes of format 4 read it.
    pub date: Timestamp,
    /// Indexing again shows it the older lines. It does not bring back the findings of an older counting rule.
    pub can_catch_up: bool,
}

/// The matches that have passed the retention of alerts. Their groups must take no room, so they share a bit by hash.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Expired {
    pub times: Vec<TimeRange>,
    groups: Vec<u64>,
}

impl Expired {
    const WORDS: usize = 32;

    /// `groups` has a bit for each remainder of a key's hash by 64.
    pub fn new(times: Vec<TimeRange>, groups: u64) -> Self {
        Self { times, groups: vec![groups; Self::WORDS] }
    }

    fn bit_of(key: &[String]) -> (usize, u64) {
        let hash = stable_hash(&key);
        ((hash / 64) as usize % Self::WORDS, 1 << (hash % 64))
    }

    /// Which times had matches is not kept, so all since the first count as lacking some.
    pub fn add(&mut self, key: &[String], time: TimeRange) {
        if time.is_empty() {
            return;
        }
        let (word, bit) = Self::bit_of(key);
        self.groups.resize(Self::WORDS, 0);
        self.groups[word] |= bit;
        let from = self.times.first().map_or(time.from, |first| first.from.min(time.from));
        add_time(&mut self.times, TimeRange { from, ..time });
    }

    pub fn of(&self, key: &[String]) -> &[TimeRange] {
        if self.groups.is_empty() {
            return &[];
        }
        let (word, bit) = Self::bit_of(key);
        if self.groups[word] & bit == 0 { &[] } else { &self.times }
    }
}

impl Basis {
    /// Whether indexing again would show the rule all that it lacks.
    pub fn can_catch_up(&self) -> bool {
        self.doubted_batches.is_empty() && self.in_force.is_none_or(|it| it.can_catch_up)
    }

    /// None unless matches from under earlier filters could make a whole window's verdict false.
    pub fn refiltered(&self, rules: &RuleSet, id: &str) -> Option<Refiltered> {
        rules.counting(id).filter(|(_, rule)| !rule.is_threshold() && rule.can_be_undone())?;
        self.in_force.filter(|it| it.since > 0).and(rules.life(id)?.refiltered)
    }

    /// Of two shards of one rule.
    pub fn join(mut self, other: Self) -> Self {
        self.judged_before = self.judged_before.min(other.judged_before);
        self.copied_at = self.copied_at.into_iter().chain(other.copied_at).min();
        other.expired.times.into_iter().for_each(|time| add_time(&mut self.expired.times, time));
        let groups = &mut self.expired.groups;
        groups.resize(groups.len().max(other.expired.groups.len()), 0);
        groups.iter_mut().zip(other.expired.groups).for_each(|(word, other)| *word |= other);
        let mut doubted = [std::mem::take(&mut self.doubted_batches), other.doubted_batches].concat();
        doubted.sort_by_key(|batches| *batches.end());
        doubted.into_iter().for_each(|batches| self.doubt(batches));
        self
    }

    pub fn doubt(&mut self, batches: RangeInclusive<u64>) {
        let all = &mut self.doubted_batches;
        let mut first = *batches.start();
        while let Some(last) = all.pop_if(|last| first <= *last.end()) {
            first = first.min(*last.start());
        }
        all.push(first..=*batches.end());
        if all.len() > MOST_RANGES {
            let oldest = all.remove(0);
            all[0] = *oldest.start()..=*all[0].end();
        }
    }
}

pub fn add_time(set: &mut Vec<TimeRange>, time: TimeRange) {
    *set = joined(set.iter().copied().chain([time]));
    if set.len() > MOST_RANGES {
        let oldest = set.remove(0);
        set[0] = set[0].hull(oldest);
    }
}
