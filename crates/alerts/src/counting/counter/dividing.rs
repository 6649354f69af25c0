//! Gives part of a shard's windows to a new shard, in one commit that leaves both at the same cursor.

use std::collections::BTreeMap;

use spoor_catalog::Ledger;
use spoor_rules::{Family, HashRange};

use super::Counter;
use crate::batch::{RuleKey, SectionRef};
use crate::counting::debts::StoredDebt;
use crate::counting::policy::{Load, MOST_PARTITIONS, to_detach};
use crate::counting::shard::{PARTITIONS_REGISTER, Shard};
use crate::counting::state::{Commit, ShardState};
use crate::counting::threads::compute;
use crate::error::Result;
use crate::stored::encode;

pub enum Division {
    Rules(Vec<Family>),
    Half,
}

impl Counter<'_> {
    pub(super) fn can_detach(&self) -> bool {
        self.state.shard == Shard::ROOT && self.assignment.partitions.all.len() < MOST_PARTITIONS
    }

    pub(super) fn range(&self) -> HashRange {
        HashRange { bits: self.state.progress.hash_bits, index: self.state.shard.index }
    }

    /// What is to be divided before these are read.
    pub fn division(&self, ledger: &Ledger, sections: &[SectionRef]) -> Option<Division> {
        if !self.can_detach() {
            let cores = self.backend.catalog.members().iter().map(|member| member.cores).sum();
            let is_due =
                self.pace.calls_for_halving(self.range().bits, cores) && self.state.windows.is_divisible();
            return is_due.then_some(Division::Half);
        }
        // It has a busy rule's past to read, for which the others must not wait.
        if let Some(family) = self.family_with_new_copy(ledger.snapshot()) {
            return Some(Division::Rules(vec![family.clone()]));
        }
        let mut matches = BTreeMap::<_, u64>::new();
        sections
            .iter()
            .for_each(|section| *matches.entry(section.label.rule).or_default() += section.matches);
        let load = |family: &Family| Load {
            matches: family.bases.iter().filter_map(|id| matches.get(&RuleKey::of(id))).sum(),
            bytes: self.state.windows.bytes_of(family),
            is_slow: family.rules.iter().any(|rule| self.slow_rules.contains(&rule.id)),
        };
        let families = &self.assignment.families;
        let leaving =
            to_detach(&Vec::from_iter(families.iter().map(load)), self.config.counting_busy_matches);
        (!leaving.is_empty())
            .then(|| Division::Rules(leaving.into_iter().map(|at| families[at].clone()).collect()))
    }

    /// False if another node committed first.
    pub async fn divide(&mut self, ledger: &Ledger, division: Division) -> Result<bool> {
        self.follow_rules(ledger.snapshot()).await?;
        let mut commit = Commit::after(ledger.snapshot());
        let (shard, windows, debts) = match division {
            Division::Rules(families) => {
                let mut partitions = self.assignment.partitions.clone();
                let shard = partitions.add(&families);
                commit.set(PARTITIONS_REGISTER, encode(&partitions), Vec::new());
                let rules = &partitions.all[&shard.partition].rules;
                self.slow_rules.retain(|id| rules.iter().all(|rule| rule.id != *id));
                let part =
                    |it: &mut StoredDebt| Some(StoredDebt { debt: it.debt.split_off(rules)?, ..it.clone() });
                let debts = self.state.debts.iter_mut().filter_map(part).collect();
                self.state.debts.retain(|it| !it.debt.is_empty());
                (shard, self.state.windows.split_off_rules(rules), debts)
            }
            Division::Half => {
                let ([_, HashRange { bits, index }], mut own) =
                    (self.range().halves(), std::mem::take(&mut self.state.windows));
                let half;
                (half, self.state.windows) = compute(move || (own.split_off_half(), own)).await?;
                (self.state.progress.hash_bits, self.pace) = (bits, Default::default());
                (Shard { index, ..self.state.shard }, half, self.state.debts.clone())
            }
        };
        tracing::info!(from = self.duty, to = shard.duty(), "counting is divided");
        self.trying = None;
        self.stop_rivals(&mut commit);
        self.update_progress();
        let mut new = ShardState::new(shard, self.state.progress.clone(), windows, debts);
        (new.progress.not_judged, new.progress.held_seconds) = (new.windows.doubted(), Vec::new());
        new.note_unjudged_sums(&self.assignment.rules);
        new.store_pages_and_recovery(&self.assignment.rules, &mut commit);
        new.store_windows(self.backend, &mut commit).await?;
        self.commit(commit).await
    }
}
