//! What a shard does about its debts: it incurs one at a save, starts a try when its wait is over, and commits the outcome.

use spoor_catalog::Ledger;
use spoor_rules::{Horizon, Recording};
use tokio_util::task::AbortOnDropHandle;

use super::Counter;
use crate::counting::debts::{Attempt, Payment, StoredDebt};
use crate::error::{AlertsError, Result};

/// With the position of its debt. Debts are added at the end, and whatever else moves them ends the try.
pub(super) type Trying = (usize, AbortOnDropHandle<Result<Payment>>);

impl Counter<'_> {
    /// Call it after the round that ends a period.
    pub(super) async fn incur_debt(&mut self) -> Result<()> {
        let (rules, period) = (&self.assignment.rules, &self.assignment.period);
        let partition = self.assignment.partitions.all.get(&self.state.shard.partition);
        let sharded = partition.map_or(&[][..], |it| &it.rules);
        if let Some(debt) =
            self.state.windows.debt(rules, (period.version, &period.changing), sharded, &self.all_read)
        {
            let after = self.state.progress.counted_through;
            let stored = StoredDebt::write(self.backend, debt, period.rules.clone(), after);
            self.state.debts.push(self.backend.catalog.attend(&self.duty, stored).await?);
        }
        Ok(())
    }

    /// The one that was tried longest ago, since a rest goes to the end.
    pub(super) fn ripe_debt(&self, horizon: &Horizon) -> Option<usize> {
        self.state.debts.iter().position(|it| it.debt.is_ripe(horizon)).filter(|_| self.trying.is_none())
    }

    pub fn try_a_debt(&mut self, ledger: &Ledger, horizon: &Horizon) {
        let Some(at) = self.ripe_debt(horizon) else { return };
        let recording = self.state.progress.recording.0.clone().unwrap_or_default();
        let attempt = Attempt {
            stored: self.state.debts[at].clone(),
            duty: self.duty.clone(),
            backend: self.backend.with_one_wait(),
            book: self.book.clone(),
            ledger: ledger.clone(),
            search: self.config.search.clone(),
            memory: self.memory.for_a_debt(),
            largest_group: self.config.counting_group_bytes,
            stopwatch: self.stopwatch.clone(),
            range: self.range(),
            joins_spellings: self.state.progress.joins_spellings.0,
            recording: Recording { through: self.state.progress.furthest(), ..recording },
            present: self.assignment.period.rules.clone(),
            horizon: horizon.clone(),
        };
        self.trying = Some((at, AbortOnDropHandle::new(tokio::spawn(attempt.run()))));
    }

    pub(super) fn has_payment(&self) -> bool {
        self.trying.as_ref().is_some_and(|(_, task)| task.is_finished())
    }

    /// The outcome of a try that has ended, and the debts that are left once that is recorded.
    pub(super) async fn take_payment(
        &mut self,
        ledger: &Ledger,
        horizon: &Horizon,
    ) -> Result<(Option<Payment>, Vec<StoredDebt>)> {
        let (mut paid, mut debts) = (None, self.state.debts.clone());
        let is_ready = self.has_payment() && self.state.progress.replay_through.is_none();
        if let Some((at, task)) = self.trying.take_if(|_| is_ready) {
            debts.remove(at);
            match task.await.map_err(|error| AlertsError::Unavailable(error.to_string()))? {
                Ok(mut payment) => {
                    payment.drop_repeats(&self.backend.with_one_wait(), ledger).await?;
                    if payment.given_up > 0 {
                        let cause = "they may lack matches that will never be read";
                        self.note_loss("has given up windows that waited under earlier rules", &cause);
                    }
                    debts.extend(payment.rest.take());
                    paid = Some(payment);
                }
                Err(error @ AlertsError::Damaged(_)) => {
                    self.note_loss("has lost windows that waited under earlier rules", &error);
                }
                Err(error) => return Err(error),
            }
        }
        // It needs their batches only for the lines that its alerts show, which is no reason to keep them for longer.
        if let Some((kept_for, _)) = horizon.retention {
            debts
                .iter_mut()
                .filter(|it| it.debt.due_by.plus(kept_for) < horizon.at)
                .for_each(|it| it.oldest_batch = None);
        }
        Ok((paid, debts))
    }
}
