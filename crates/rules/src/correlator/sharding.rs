//! Divides the windows, by rule and by the hash of the group, so that each part can be counted on its own.
//!
//! Counting rules that read one another stay together, as a *family*. Its groups are divided by the fields that all
//! its rules group by, so a finding is always in the shard of the matches that it rests on.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::Correlator;
use super::state::RuleState;
use crate::RuleSet;
use crate::counting::{key_hash, plain_spelling};
use crate::link::Linked;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ShardedRule {
    pub id: String,
    pub(super) shape: u64,
    /// The positions, in its groups' keys, of the fields that its family is divided by.
    pub(super) fields: Vec<usize>,
    /// It raises its alerts elsewhere, and is counted here again for a rule that reads it.
    pub(super) is_copy: bool,
}

impl ShardedRule {
    /// Whether it raises its alerts here, and is still what the rules count.
    pub fn is_in(&self, rules: &RuleSet) -> bool {
        !self.is_copy && !self.is_outdated(rules)
    }

    /// Whether some life of that rule raises its alerts here.
    pub fn raises(&self, rule: &str) -> bool {
        !self.is_copy && self.id == rule
    }

    /// Whether the rule has gone, or has another shape.
    pub fn is_outdated(&self, rules: &RuleSet) -> bool {
        rules.counting(&self.id).is_none_or(|(shape, _)| shape != self.shape)
    }
}

#[derive(Clone, Debug)]
pub struct Family {
    pub rules: Vec<ShardedRule>,
    /// The IDs of the rules whose matches it counts.
    pub bases: Vec<String>,
}

/// The groups whose hash ends in the `bits` bits of `index`.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct HashRange {
    pub bits: u32,
    pub index: u32,
}

impl HashRange {
    /// The first keeps the index.
    pub fn halves(self) -> [Self; 2] {
        [0, 1].map(|bit| Self { bits: self.bits + 1, index: self.index | bit << self.bits })
    }
}

/// The groups that these windows count.
#[derive(Clone, Debug, Default)]
pub struct Scope {
    range: HashRange,
    fields: BTreeMap<String, Vec<usize>>,
    /// As format 5 did, which may have put them in different shards.
    pub keeps_spellings_apart: bool,
}

impl Scope {
    pub fn has(&self, rule: &str, key: &[String]) -> bool {
        let HashRange { bits, index } = self.range;
        let values = || self.fields.get(rule).into_iter().flatten().filter_map(|at| key.get(*at));
        let hash = || match self.keeps_spellings_apart {
            true => key_hash(values()),
            false => key_hash(&Vec::from_iter(values().map(|it| plain_spelling(it)))),
        };
        bits == 0 || hash() % (1 << bits) == u64::from(index)
    }
}

impl RuleSet {
    /// The same rules, of which only these count and alert, with copies of those that they read.
    pub fn counting_only(&self, is_own: impl Fn(&str) -> bool) -> Self {
        let mut linked = Linked::clone(&self.linked);
        let is_own = |at: usize| is_own(&self.rules()[at].info().id);
        let own = linked.counting_order.iter().copied().filter(|at| is_own(*at));
        let needed = BTreeSet::from_iter(own.flat_map(|at| self.linked.below(at)));
        linked.counting_order.retain(|at| needed.contains(at));
        for (at, links) in linked.links.iter_mut().enumerate() {
            links.shape.take_if(|_| !needed.contains(&at));
            links.findings.alerts &= is_own(at);
            for output in [&mut links.matches, &mut links.findings] {
                output.feeds.retain(|feed| needed.contains(&linked.by_id[&feed.rule]));
            }
        }
        let mut rules = self.clone();
        rules.linked = linked.into();
        let copies = needed.into_iter().filter(|at| !is_own(*at));
        rules.copies = Arc::new(copies.map(|at| (at, self.linked.links[at].findings.alerts)).collect());
        rules
    }

    pub fn families(&self) -> Vec<Family> {
        let (linked, mut seen, mut families) = (&self.linked, BTreeSet::new(), Vec::new());
        // Not by their feeds, which a rule that is disabled lacks.
        let mut readers = BTreeMap::<usize, Vec<usize>>::new();
        for &reader in &linked.counting_order {
            linked.links[reader]
                .inputs
                .iter()
                .for_each(|input| readers.entry(*input).or_default().push(reader));
        }
        for &first in &linked.counting_order {
            let (mut members, mut waiting) = (Vec::new(), vec![first]);
            while let Some(at) = waiting.pop() {
                if linked.links[at].shape.is_some() && seen.insert(at) {
                    members.push(at);
                    waiting.extend(&linked.links[at].inputs);
                    waiting.extend(readers.remove(&at).unwrap_or_default());
                }
            }
            families.extend((!members.is_empty()).then(|| self.family(&members)));
        }
        families
    }

    fn family(&self, members: &[usize]) -> Family {
        let (links, id) = (&self.linked.links, |at: usize| self.rules()[at].info().id.clone());
        let group_by = |at: usize| self.rules()[at].body.counting.as_ref().map_or(&[][..], |it| &it.group_by);
        let position = |at: usize, field: &String| group_by(at).iter().position(|it| it == field);
        // An alias may fill a reader's field from another of its input's.
        let is_passed_on = |reader: usize, field: &String| {
            let mut inner =
                links[reader].inputs.iter().filter(|&&at| at != reader && links[at].shape.is_some());
            inner.all(|&at| {
                let feed = links[at].findings.feeds.iter().find(|feed| feed.rule == id(reader));
                feed.zip(position(reader, field)).is_some_and(|(feed, at)| feed.group_by[at] == *field)
            })
        };
        let is_shared = |field: &&String| {
            members.iter().all(|&at| position(at, field).is_some() && is_passed_on(at, field))
        };
        let shared = Vec::from_iter(group_by(members[0]).iter().filter(is_shared));
        let rule = |&at: &usize| ShardedRule {
            id: id(at),
            shape: links[at].shape.unwrap_or_default(),
            fields: shared.iter().filter_map(|field| position(at, field)).collect(),
            is_copy: self.copies.contains_key(&at),
        };
        let inputs = members.iter().flat_map(|&at| &links[at].inputs).copied();
        let bases = BTreeSet::from_iter(inputs.filter(|&at| self.linked.matches_records(at)));
        Family { rules: members.iter().map(rule).collect(), bases: bases.into_iter().map(id).collect() }
    }
}

impl Correlator {
    /// From now on the matches of other groups are passed over. It is not stored with the windows.
    pub fn confine(&mut self, range: HashRange, rules: &[ShardedRule]) {
        self.scope.range = range;
        self.scope.fields = rules.iter().map(|it| (it.id.clone(), it.fields.clone())).collect();
    }

    /// Nor is this. Once the groups are divided, it changes only with a rebuild.
    pub fn join_spellings(&mut self, joins: bool) {
        self.scope.keeps_spellings_apart = !joins;
    }

    /// What the family's groups take in memory.
    pub fn bytes_of(&self, family: &Family) -> usize {
        family.rules.iter().filter_map(|rule| self.rules.get(&rule.id)).map(RuleState::bytes).sum()
    }

    /// Whether halving could leave work to both halves.
    pub fn is_divisible(&self) -> bool {
        let has_fields = |id| self.scope.fields.get(id).is_some_and(|fields| !fields.is_empty());
        self.rules
            .iter()
            .any(|(id, state)| has_fields(id) && (state.groups.len() > 1 || !state.pages.is_empty()))
    }

    /// Gives up whole families.
    pub fn split_off_rules(&mut self, rules: &[ShardedRule]) -> Self {
        let states = rules.iter().filter_map(|rule| self.rules.remove_entry(&rule.id)).collect();
        self.with_rules(states)
    }

    /// Gives up the second half of its groups. Both halves keep all pages, and each passes over the other's pieces.
    pub fn split_off_half(&mut self) -> Self {
        [self.scope.range, _] = self.scope.range.halves();
        let half = |(id, state): (&String, &mut RuleState)| {
            let groups = state.groups.extract(|key, _| !self.scope.has(id, key)).into_iter().collect();
            let (basis, pages) = (state.basis.clone(), state.pages.as_stored());
            let (unread, older) = (state.unread.clone(), state.older.clone());
            let spellings = state.spellings.clone();
            (id.clone(), RuleState { basis, groups, pages, unread, older, spellings, ..RuleState::default() })
        };
        let states = self.rules.iter_mut().map(half).collect();
        self.with_rules(states)
    }

    pub(super) fn with_rules(&mut self, rules: BTreeMap<String, RuleState>) -> Self {
        self.stored.has_same_rules = false;
        let (stored, scope, recording) = Default::default();
        Self {
            rules,
            sources: self.sources.clone(),
            stored,
            scope,
            recording,
            spared: self.spared.clone(),
            lent: 0,
            ..*self
        }
    }
}
