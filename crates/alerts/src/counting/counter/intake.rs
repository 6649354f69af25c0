//! Chooses the sections that a shard's next round reads.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use spoor_catalog::{AlertPosition, Ledger};

use super::Counter;
use crate::batch::{Label, READ_AHEAD, RuleKey, SectionRef, section_at, sections_of};
use crate::counting::shard::{Assignment, Shard};
use crate::error::{AlertsError, Result};

/// So many of the sections that could not be read are tried again so often, in turn.
const RETRIES: (usize, Duration) = (256, Duration::from_secs(60));

pub struct Intake {
    pub sections: Vec<SectionRef>,
    paid: Vec<SectionRef>,
    /// The status counts matches as the root's backlog until it has passed them, though they be another shard's.
    pub has_matches: bool,
    through: AlertPosition,
    is_full: bool,
}

impl Counter<'_> {
    /// Whole batches only, since the cursor cannot point inside one. None past `last`.
    pub async fn uncounted(&mut self, ledger: &Ledger, last: Option<AlertPosition>) -> Result<Intake> {
        let (replay_through, mut through) =
            (self.state.progress.replay_through, self.state.progress.counted_through);
        let replayed = Vec::from_iter(
            replay_through.iter().flat_map(|_| self.assignment.rules.counting_ids()).map(RuleKey::of),
        );
        let (mut batches, most) = (ledger.alert_batches(through), self.config.counting_round_matches);
        let (mut sections, mut matches, mut has_matches) = (Vec::new(), 0, false);
        let last_unrecorded = self.state.progress.recording.0.as_ref().map(|it| it.after);
        let last_unrecorded = last_unrecorded.filter(|last| replay_through.is_some() && through < *last);
        // The alerts of the last round lie past the matches that it counted, so a replay's last round reads to the end.
        while (matches < most || replay_through == Some(through))
            && let Some(batch) = batches.try_next().await?
            && last.is_none_or(|last| batch.position <= last)
        {
            let counts = replay_through.is_none_or(|last| batch.position <= last);
            let of_batch = sections_of(&batch)?;
            if of_batch.iter().any(|section| section.label.has_tallies) {
                self.assign(ledger.snapshot()).await?;
            }
            // A replay may have to go past the end: a batch that came during the save was counted before that was known.
            if replay_through.is_none()
                && self.assignment.period.end.is_some_and(|end| end.batch < batch.position)
            {
                break;
            }
            // A replay judges the one kind of batch again and not the other, so no round has both.
            if counts && Some(through) == last_unrecorded {
                break;
            }
            for section in of_batch {
                let label = section.label;
                has_matches |= label.has_tallies && self.state.shard == Shard::ROOT;
                let is_own = label.has_tallies && !self.assignment.passed_over.contains(&label.rule);
                let is_recalled = !label.has_tallies && replayed.contains(&label.rule);
                // A replay raises nothing, so it must not be the first to count a section.
                let is_awaited =
                    replay_through.is_some() && self.state.progress.unreadable.contains(&section.place);
                if (is_own && counts && !is_awaited) || is_recalled {
                    matches += section.matches;
                    sections.push(section);
                }
            }
            if counts {
                through = batch.position;
            }
        }
        // One that reaches the end has caught up, unless a single batch was far more than a round should take.
        let is_full =
            matches >= most && (through < ledger.snapshot().alert_position() || matches >= 2 * most);
        let paid = if replay_through.is_none() { self.paid_elsewhere(ledger).await? } else { Vec::new() };
        Ok(Intake { sections, paid, has_matches, through, is_full })
    }

    /// A debt stays in its shard, while the rule that replaces its own starts in the root. These sections may have its
    /// alerts, which must mute before any further match is judged, however far behind the cursor is.
    async fn paid_elsewhere(&self, ledger: &Ledger) -> Result<Vec<SectionRef>> {
        let Assignment { partitions, rules, recalled_through, .. } = &self.assignment;
        let successors = partitions.has_had_any().then(|| rules.successors());
        let successors = BTreeSet::from_iter(successors.into_iter().flatten().map(RuleKey::of));
        let mut batches = ledger.alert_batches(self.state.progress.counted_through.max(*recalled_through));
        let mut sections = Vec::new();
        while !successors.is_empty()
            && let Some(batch) = batches.try_next().await?
        {
            let may_be_paid = |it: &Label| it.alerts && !it.has_tallies && successors.contains(&it.rule);
            sections.extend(sections_of(&batch)?.into_iter().filter(|it| may_be_paid(&it.label)));
        }
        Ok(sections)
    }

    /// Moves the cursor past them.
    pub async fn take(&mut self, ledger: &Ledger, intake: Intake) -> Result<Vec<SectionRef>> {
        if !intake.sections.is_empty() {
            self.pace.note(intake.is_full, ledger.snapshot().alert_position() - intake.through);
        }
        self.state.progress.counted_through = intake.through;
        let is_replay = self.state.progress.replay_through.is_some();
        let recovered = if is_replay { Vec::new() } else { self.take_recovered(ledger).await? };
        if !is_replay {
            self.assignment.recalled_through = ledger.snapshot().alert_position();
        }
        Ok([intake.paid, recovered, intake.sections].concat())
    }

    /// The sections that could not be read and now can. Their matches count as late ones do.
    async fn take_recovered(&mut self, ledger: &Ledger) -> Result<Vec<SectionRef>> {
        let (now, unreadable) = (self.stopwatch.read(), &mut self.state.progress.unreadable);
        if unreadable.is_empty() || now < self.retried_at.plus(RETRIES.1) {
            return Ok(Vec::new());
        }
        self.retried_at = now;
        let backend = &self.backend.without_waiting();
        let retry = |place| async move {
            // One that has expired is gone by the user's wish.
            let Some(section) = section_at(ledger, place).await? else { return Ok(None) };
            Ok::<_, AlertsError>(Some((section.read(backend).await.is_ok(), section)))
        };
        let turn = Vec::from_iter(unreadable.drain(..unreadable.len().min(RETRIES.0)));
        let tried: Vec<_> = stream::iter(turn).map(retry).buffered(READ_AHEAD).try_collect().await?;
        let (recovered, still): (Vec<_>, Vec<_>) =
            tried.into_iter().flatten().partition(|(is_read, _)| *is_read);
        unreadable.extend(still.into_iter().map(|(_, section)| section.place));
        Ok(recovered.into_iter().map(|(_, section)| section).collect())
    }
}
