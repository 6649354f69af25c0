//! Who counts what.
//!
//! The *root* shard counts every rule that is in no *partition*, so thousands of quiet rules share one commit a round.
//! Busy rules get a partition, whose shards each count a range of its groups' hashes. A shard is a duty, and has its
//! own registers, cursor and stopwatch. It exists for as long as its first register does.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use spoor_catalog::{AlertPosition, Snapshot};
use spoor_model::Seq;
use spoor_rules::{Family, RuleSet, ShardedRule};

use super::progress::{Progress, REGISTER, read};
use crate::batch::RuleKey;
use crate::book::Period;
use crate::error::Result;

/// Its value is [`Partitions`]. Only the root changes it.
pub(super) const PARTITIONS_REGISTER: &str = "counting-partitions";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Shard {
    pub partition: u32,
    pub index: u32,
}

impl Shard {
    pub const ROOT: Self = Self { partition: 0, index: 0 };

    pub fn of_duty(duty: &str) -> Option<Self> {
        if duty == REGISTER {
            return Some(Self::ROOT);
        }
        let (partition, index) = duty.strip_prefix(REGISTER)?.strip_prefix('/')?.split_once('.')?;
        Some(Self { partition: partition.parse().ok()?, index: index.parse().ok()? })
    }

    /// Its own register of this kind. The root's has the kind's name.
    pub fn register(self, kind: &str) -> String {
        if self == Self::ROOT { kind.to_owned() } else { format!("{kind}/{}.{}", self.partition, self.index) }
    }

    /// While it raises nothing. There may be hundreds of shards, and the store charges for each write.
    pub fn stored_every(self) -> Duration {
        Duration::from_secs(if self == Self::ROOT { 0 } else { 10 })
    }

    pub fn duty(self) -> String {
        self.register(REGISTER)
    }
}

/// One for each shard, the root's first.
pub(crate) fn duties(snapshot: &Snapshot) -> impl Iterator<Item = &str> {
    [REGISTER].into_iter().chain(snapshot.registers("counting/").map(|(name, _)| name))
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Partitions {
    pub all: BTreeMap<u32, Partition>,
    /// No number is used twice.
    last: u32,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Partition {
    pub rules: Vec<ShardedRule>,
    /// The rules whose matches it counts.
    pub bases: BTreeSet<RuleKey>,
}

pub(super) fn bases_of<'a>(families: impl IntoIterator<Item = &'a Family>) -> BTreeSet<RuleKey> {
    families.into_iter().flat_map(|family| &family.bases).map(|id| RuleKey::of(id)).collect()
}

impl Partitions {
    pub fn of(snapshot: &Snapshot) -> Result<Self> {
        Ok(read(snapshot, PARTITIONS_REGISTER)?.unwrap_or_default())
    }

    pub fn has_had_any(&self) -> bool {
        self.last > 0
    }

    /// Gives its first shard.
    pub fn add(&mut self, families: &[Family]) -> Shard {
        self.last += 1;
        let rules = families.iter().flat_map(|family| &family.rules).cloned().collect();
        self.all.insert(self.last, Partition { rules, bases: bases_of(families) });
        Shard { partition: self.last, index: 0 }
    }

    /// Without the rules that have gone or begun afresh, if there are any. The latter start again in the root.
    fn pruned(&self, rules: &RuleSet) -> Option<Self> {
        self.all.values().flat_map(|it| &it.rules).find(|rule| rule.is_outdated(rules))?;
        let mut pruned = self.clone();
        pruned.all.retain(|_, partition| {
            partition.rules.retain(|rule| !rule.is_outdated(rules));
            let own =
                rules.counting_only(|id| partition.rules.iter().any(|it| it.id == id && it.is_in(rules)));
            partition.bases = bases_of(&own.families());
            partition.rules.iter().any(|rule| rule.is_in(rules))
        });
        Some(pruned)
    }
}

/// What one shard counts, as of some version of the rules and of the partitions.
#[derive(Default)]
pub(super) struct Assignment {
    /// Of those two registers.
    pub versions: [Option<Seq>; 2],
    pub period: Period,
    /// The shard's view of that period's.
    pub rules: RuleSet,
    /// The windows are known to be in step with those.
    pub is_followed: bool,
    pub families: Vec<Family>,
    pub partitions: Partitions,
    /// What the root is to make of them.
    pruned: Option<Partitions>,
    /// The rules whose matches only other shards count.
    pub passed_over: BTreeSet<RuleKey>,
    /// The alerts of other shards' debts have been read up to this batch, which may be far past the cursor.
    pub recalled_through: AlertPosition,
}

impl Assignment {
    pub fn versions_in(snapshot: &Snapshot) -> [Option<Seq>; 2] {
        [crate::book::REGISTER, PARTITIONS_REGISTER].map(|name| snapshot.register(name).map(|it| it.version))
    }

    pub fn new(shard: Shard, snapshot: &Snapshot, period: Period) -> Result<Self> {
        let (partitions, saved) = (Partitions::of(snapshot)?, &period.rules);
        let mut homes = BTreeMap::new();
        for (&number, partition) in &partitions.all {
            homes.extend(
                partition.rules.iter().filter(|it| it.is_in(saved)).map(|it| (it.id.as_str(), number)),
            );
        }
        let rules =
            saved.counting_only(|id| *homes.get(id).unwrap_or(&Shard::ROOT.partition) == shard.partition);
        let families = rules.families();
        Ok(Self {
            versions: Self::versions_in(snapshot),
            passed_over: &bases_of(&saved.families()) - &bases_of(&families),
            pruned: partitions.pruned(saved).filter(|_| shard == Shard::ROOT),
            rules,
            is_followed: false,
            recalled_through: 0,
            families,
            partitions,
            period,
        })
    }

    /// None while a shard has a backlog to count for a rule that has gone.
    pub fn pruned(&self, snapshot: &Snapshot) -> Option<&Partitions> {
        let pruned = self.pruned.as_ref()?;
        let size = |all: &Partitions, shard: &Shard| all.all.get(&shard.partition).map(|it| it.rules.len());
        let mut losers = duties(snapshot)
            .filter_map(Shard::of_duty)
            .filter(|it| size(pruned, it) != size(&self.partitions, it));
        let has_passed = |shard: Shard| {
            read(snapshot, &shard.duty())
                .ok()
                .flatten()
                .is_some_and(|it: Progress| it.place().has_passed(self.period.start))
        };
        losers.all(has_passed).then_some(pruned)
    }
}
