//! Commits a job's files, segments and alerts together, so that no line is searchable without its alerts.

use std::collections::HashSet;

use futures::future::join_all;
use spoor_catalog::{Command, CommitError, PublishedFile, Refusal};
use spoor_model::FileId;
use spoor_store::ReadError;

use super::Job;
use super::published::indexed;
use super::recall::{note_misjudgement, recall};
use crate::pipeline::admit::{Admitted, trouble};
use crate::pipeline::identity;
use crate::pipeline::index::crew::{Fault, FileResult, ReadResults};
use crate::pipeline::index::reading::Uploaded;
use crate::pipeline::prepare::from_copy;
use crate::task::Outcome;

impl Job {
    /// Publishes what was read, unless a file that failed midway has spoilt it.
    pub(super) async fn conclude(
        &mut self,
        mut results: ReadResults,
        mut uploaded: Uploaded,
    ) -> Result<(), Outcome> {
        assert_eq!(results.files.len(), self.to_read.len(), "each file that was read has a result");
        for (admitted, result) in self.to_read.iter().zip(&mut results.files) {
            if was_made_anew(admitted, result) {
                (result.read, results.spoiled) = (Err(Fault::Store(ReadError::Changed)), true);
            }
        }
        let mut has_fallen_back = false;
        for (admitted, result) in self.to_read.iter_mut().zip(&results.files) {
            has_fallen_back |= from_copy::falls_back(admitted, result);
        }
        if has_fallen_back {
            return Ok(());
        }
        let mut misjudged = Vec::new();
        for (admitted, result) in self.to_read.iter_mut().zip(&results.files) {
            if !results.spoiled && note_misjudgement(&self.tools, admitted, result).await {
                misjudged.push(admitted);
            }
        }
        if !misjudged.is_empty() {
            return recall(&self.node, &self.node.catalog.ledger(), &self.watcher, misjudged).await;
        }
        let mut files = Vec::new();
        for (admitted, result) in std::mem::take(&mut self.to_read).into_iter().zip(results.files) {
            match result.read.clone() {
                Err(Fault::Content(cause)) if admitted.item.tail.is_some() => {
                    tracing::debug!(file = admitted.item.file.key, cause, "an append blob is read whole");
                    self.to_read_whole.push((admitted.position, admitted.leased));
                }
                Err(fault) => {
                    let position = admitted.position;
                    self.give_up(admitted, fault);
                    if let Some((_, failed)) = self.failed.last_mut().filter(|(at, _)| *at == position) {
                        failed.facts.digest = result.digest;
                    }
                }
                Ok(summary) => {
                    if let Some(tail) = &admitted.item.tail {
                        tracing::debug!(
                            file = admitted.item.file.key,
                            from = tail.start(),
                            "only the tail of a blob was read"
                        );
                    }
                    let alerts = uploaded.alerts_of.remove(&admitted.item.file.id).unwrap_or_default();
                    files.push((admitted.position, indexed(&admitted, summary, result, alerts)));
                    self.to_read.push(admitted);
                }
            }
        }
        if results.spoiled {
            return Ok(());
        }
        assert!(uploaded.alerts_of.is_empty(), "alerts would be committed without their file");
        let node = self.node.clone();
        let note = |(source, kinds)| {
            let (rules, kinds) = (&node.rules, Vec::from_iter(kinds));
            // Best effort, since the source's next file tells the same.
            async move { rules.note_recognised(source, &kinds).await.ok() }
        };
        tokio::join!(self.publish(files, uploaded), join_all(results.recognised.into_iter().map(note))).0
    }

    async fn publish(
        &mut self,
        indexed: Vec<(usize, PublishedFile)>,
        uploaded: Uploaded,
    ) -> Result<(), Outcome> {
        let Uploaded { mut segments, alerts, .. } = uploaded;
        let totals = crate::Totals {
            files: indexed.len() as u64,
            records: segments.iter().map(|meta| meta.records).sum(),
            log_bytes: segments.iter().map(|meta| meta.log_bytes).sum(),
            segments: segments.len() as u64,
            alerts: alerts.iter().map(|meta| meta.alerts).sum(),
            unknown_notifications: 0,
        };
        let (positions, mut files): (Vec<_>, Vec<_>) = indexed.into_iter().chain(self.failed.clone()).unzip();
        if files.is_empty() {
            return Ok(());
        }
        for file in &mut files {
            (file.facts.read_as_of, file.facts.lists_version) = (self.as_of, self.watcher.version());
        }
        // A later version than its task's has a task of its own, which does the waiting.
        let is_as_leased = |it: &&Admitted| it.leased.task.version.same_content(&it.item.file.version);
        let leased: HashSet<_> = self.to_read.iter().filter(is_as_leased).map(|it| it.item.file.id).collect();
        let done = |file: &PublishedFile| match file.facts.unfinished && leased.contains(&file.file.id) {
            true => Outcome::Unfinished,
            false => Outcome::Done,
        };
        let outcomes = Vec::from_iter(files.iter().map(done));
        for (admitted, file) in self.to_read.iter().zip(&mut files) {
            let rests =
                identity::write_rests(&self.node, &admitted.plan, &admitted.item.source, &mut segments);
            let takes = rests.await.map_err(trouble)?;
            file.log.iter_mut().for_each(|log| log.takes.extend(takes.clone()));
        }
        let command = Command::Publish { files, segments, alerts };
        match (self.node.config.publish)(self.node.catalog.clone(), command).await {
            Ok(_) => {
                for (at, outcome) in positions.into_iter().zip(outcomes) {
                    self.outcomes[at] = Some(outcome);
                }
                self.to_read.clear();
                self.failed.clear();
                self.node.totals.lock().add(totals);
                Ok(())
            }
            // The next lease of those finds out whether the ledger now has their version.
            Err(CommitError::Refused(Refusal::FilesChanged(refused))) if !refused.is_empty() => {
                if self.watcher.version() < self.node.catalog.latest().list_fence() {
                    self.node.rules.ask_hunts_to_wait(self.started.elapsed()).await.map_err(trouble)?;
                    return Err(Outcome::Again);
                }
                let refused = HashSet::<FileId>::from_iter(refused);
                // Only the catalog knows whether their earlier blocks can stay.
                self.give_up_tails(|admitted| refused.contains(&admitted.item.file.id));
                self.to_read.retain(|admitted| !refused.contains(&admitted.item.file.id));
                self.failed.retain(|(_, failed)| !refused.contains(&failed.file.id));
                Ok(())
            }
            Err(CommitError::Refused(Refusal::UnknownSource(_) | Refusal::Fenced(_))) => Err(Outcome::Again),
            Err(error) => Err(trouble(error)),
        }
    }
}

/// An append blob's old version is read from any longer blob with its creation time. So when it is indexed again, only the
/// bytes show whether they are the ones whose lines they are about to replace.
fn was_made_anew(Admitted { item, origin, replaces, .. }: &Admitted, result: &FileResult) -> bool {
    let is_in_doubt = item.is_redone && origin.is_current() && item.file.version.etag.is_of_append_blob();
    let Some(entry) = replaces.as_ref().filter(|_| is_in_doubt && result.read.is_ok()) else { return false };
    match entry.facts.digest {
        Some(digest) => result.digest != Some(digest),
        None => entry.facts.stream.as_ref().is_some_and(|stream| stream.mark != result.mark),
    }
}
