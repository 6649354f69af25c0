//! Keeps two shards from paging one window at the same moment.
//!
//! A debt stays in its shard, while a rule that has begun afresh is counted in another. Each reads the other's alerts up
//! to its snapshot. So a commit that pages says so in a register of its own, and holds only if its rivals' are unchanged.

use std::collections::BTreeSet;

use spoor_catalog::{SIXTH, Snapshot};
use spoor_rules::Verdict;

use super::Counter;
use crate::counting::debts::{self, Payment};
use crate::counting::progress::{DEBTS_REGISTER, PAGED_REGISTER};
use crate::counting::shard::{PARTITIONS_REGISTER, Partitions, Shard, duties};
use crate::counting::state::Commit;
use crate::error::Result;

pub(super) fn paging(verdicts: &[Verdict]) -> BTreeSet<String> {
    verdicts.iter().filter(|it| !it.is_silent()).map(|it| it.rule_id().to_owned()).collect()
}

impl Counter<'_> {
    /// `live` are the rules that page in this commit by themselves.
    pub(super) fn exclude_rivals(
        &self,
        snapshot: &Snapshot,
        payment: Option<Payment>,
        live: &BTreeSet<String>,
        commit: &mut Commit<'_>,
    ) -> Result<()> {
        let paid = payment.as_ref().map(|it| paging(&it.verdicts)).unwrap_or_default();
        if (paid.is_empty() && live.is_empty()) || self.backend.catalog.format() < SIXTH {
            return Ok(());
        }
        let (own, partitions) = (self.state.shard, Partitions::of(snapshot)?);
        let (mut has_rivals, mut has_rival_without_debt) = (false, false);
        for other in duties(snapshot).filter_map(Shard::of_duty).filter(|it| it.partition != own.partition) {
            let (debts, partition) = (debts::read(snapshot, other)?, partitions.all.get(&other.partition));
            let owes = |id: &String| debts.iter().any(|it| it.debt.owes(id));
            let counts = |id: &String| partition.is_some_and(|it| it.rules.iter().any(|it| it.raises(id)));
            // Every life starts in the root, and a later partition has a later life.
            let has_earlier_life = own == Shard::ROOT || other.partition < own.partition;
            let will_owe = has_earlier_life && live.iter().any(counts);
            let is_owing = paid.iter().chain(live).any(owes);
            if will_owe || is_owing || paid.iter().any(|id| other == Shard::ROOT || counts(id)) {
                commit.keep(&other.register(PAGED_REGISTER));
                has_rivals = true;
            }
            // These two change before a shard dissolves, and takes that register with it.
            if is_owing {
                commit.keep(&other.register(DEBTS_REGISTER));
            }
            has_rival_without_debt |= will_owe && !is_owing;
        }
        if has_rival_without_debt {
            commit.keep(PARTITIONS_REGISTER);
        } else {
            commit.payment = payment;
        }
        if has_rivals {
            self.stop_rivals(commit);
        }
        Ok(())
    }

    /// A shard that divides does so too, since its rivals do not know of the new one.
    pub(super) fn stop_rivals(&self, commit: &mut Commit<'_>) {
        if self.backend.catalog.format() >= SIXTH {
            commit.set(&self.state.shard.register(PAGED_REGISTER), Vec::new(), Vec::new());
        }
    }
}
