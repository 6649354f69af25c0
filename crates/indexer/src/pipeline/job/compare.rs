//! Sorts a job's files by what their comparison with earlier texts shows: to be read, a copy, unchanged, or to wait.
//!
//! That comes before any is indexed, since a file cannot be taken out of a segment afterwards.

use std::collections::HashMap;
use std::sync::Arc;

use futures::{StreamExt, stream};
use spoor_catalog::{Amend, FileEntry, Ledger, Original};
use spoor_store::{OldVersion, ReadError, object_path};

use super::Job;
use super::published::duplicate;
use crate::exclusions::divisions;
use crate::pipeline::admit::{Admitted, trouble};
use crate::pipeline::fetch::input::FileInput;
use crate::pipeline::fetch::origin::Origin;
use crate::pipeline::identity::{self, Context, Taken, Verdict as Identity};
use crate::pipeline::index::crew::Fault;
use crate::pipeline::local::folder::Folder;
use crate::pipeline::local::old_logs::OldLogs;
use crate::pipeline::prepare::old_text;
use crate::task::Outcome;

/// Each local one keeps a file open.
const COMPARISONS_AT_ONCE: usize = 16;

impl Job {
    /// Has each gap read from its old version, without the lines that later texts show. One that cannot be compared stays.
    pub(super) async fn compare_gaps(&mut self, ledger: &Ledger) -> Result<(), Outcome> {
        let is_gap =
            |it: &mut Admitted| it.item.is_redone && it.replaces.as_ref().is_some_and(FileEntry::is_gap);
        let (node, files) = (self.node.clone(), Vec::from_iter(self.to_read.extract_if(.., is_gap)));
        if files.is_empty() {
            return Ok(());
        }
        let (tools, divisions) = (&self.tools.clone(), divisions(&node, ledger.snapshot()));
        let context = &Context { node: &node, ledger, tools, divisions };
        let gaps = Vec::from_iter(files.iter().flat_map(|it| &it.replaces));
        let successors = identity::successors_of(context, &gaps).await.map_err(trouble)?;
        for mut file in files {
            let (Some(gap), Origin::Bucket(logs)) = (file.replaces.clone(), file.origin.clone()) else {
                self.outcomes[file.position] = Some(Outcome::Done);
                continue;
            };
            let taken = match OldVersion::of(&logs, object_path(gap.name()), &gap.file.version) {
                Some(old) if !gap.facts.successors.is_empty() => {
                    file.origin = Origin::OldVersion(old.into());
                    identity::taken_from(context, &file.subject(Default::default()), &gap, &successors).await
                }
                _ => Ok(Taken::Unknown),
            };
            match taken {
                Ok(Taken::Lines(numbers)) => {
                    Arc::make_mut(&mut file.item).left_out = numbers.into();
                    self.to_read.push(file);
                }
                Ok(Taken::All) => self.amend(&file, Amend::CloseGap, Outcome::Done),
                Err(error @ ReadError::Unavailable(_)) => self.outcomes[file.position] = Some(trouble(error)),
                Ok(Taken::Unknown) | Err(_) => self.outcomes[file.position] = Some(Outcome::Done),
            }
        }
        Ok(())
    }

    /// Gives each file its plan, and sets aside those that are copies, must wait, or have a rival in the batch. Gives the
    /// originals of the local copies.
    pub(super) async fn compare(
        &mut self,
        ledger: &Ledger,
    ) -> Result<Vec<(usize, Folder, Original)>, Outcome> {
        let (node, tools, files) = (self.node.clone(), self.tools.clone(), std::mem::take(&mut self.to_read));
        let context =
            &Context { node: &node, ledger, tools: &tools, divisions: divisions(&node, ledger.snapshot()) };
        let compare = |file: Admitted| async move {
            let verdict = identity::compare(
                context,
                &file.subject(context.node.config.writer_patience_for(&file.item.source)),
            )
            .await;
            (file, verdict)
        };
        let verdicts: Vec<_> = stream::iter(files).map(compare).buffered(COMPARISONS_AT_ONCE).collect().await;
        let (mut planned, mut old_logs, mut originals) = (Vec::new(), HashMap::new(), Vec::new());
        for (mut file, verdict) in verdicts {
            match verdict {
                Err(error) => self.give_up(file, Fault::Store(error)),
                // A new version is offered afresh, and so waits from now.
                Ok(Identity::Wait) if !file.item.file.version.same_content(&file.leased.task.version) => {
                    self.outcomes[file.position] = Some(Outcome::Stale);
                }
                Ok(Identity::Wait) => self.outcomes[file.position] = Some(Outcome::Unfinished),
                Ok(Identity::Copy(original, plan)) => {
                    planned.push((Admitted { plan, ..file }, Some(original)))
                }
                Ok(Identity::Index(plan)) => {
                    let item = Arc::make_mut(&mut file.item);
                    item.needs_copy = plan.needs_copy
                        || !item.left_out.is_empty()
                        || matches!(file.origin, Origin::Copy(_));
                    item.is_open |= plan.has_saved_tail;
                    item.tail.take_if(|_| !plan.is_for_tail);
                    let of_source = || OldLogs::of(ledger.snapshot(), &item.source);
                    let old_logs = old_logs.entry(item.source.id).or_insert_with(of_source);
                    file.plan = plan;
                    old_text::note(ledger, old_logs, &mut file).await.map_err(trouble)?;
                    planned.push((file, None));
                }
            }
        }
        identity::leave_out_rivals(&mut planned, |(file, _)| (&file.item.file, &file.plan));
        for (file, original) in planned {
            let Some(original) = original else {
                self.to_read.push(file);
                continue;
            };
            originals.extend(file.folder.clone().map(|folder| (file.position, folder, original.clone())));
            self.failed.push((file.position, duplicate(&file, original)));
        }
        Ok(originals)
    }

    /// The same bytes under another ETag are no change. A file of the same size is read twice if they differ.
    pub(super) async fn pass_over_repeats(
        &mut self,
        among: impl Fn(&Admitted) -> bool,
    ) -> Result<(), Outcome> {
        let known = |Admitted { replaces, item, .. }: &Admitted| {
            let entry = replaces.as_ref().filter(|entry| entry.is_listed())?;
            let (old, new) = (&entry.file.version, &item.file.version);
            entry
                .facts
                .digest
                .filter(|_| !entry.facts.unfinished && old.size == new.size && old.etag != new.etag)
        };
        let alike: Vec<_> =
            self.to_read.extract_if(.., |file| among(file) && known(file).is_some()).collect();
        if alike.is_empty() {
            return Ok(());
        }
        let inputs = self.tools.fetcher.start(alike.iter().map(Admitted::input));
        let digests =
            self.tools.pool.run(move || Vec::from_iter(inputs.into_iter().map(FileInput::read_digest)));
        for (admitted, digest) in alike.into_iter().zip(digests.await.ok_or(Outcome::Again)?) {
            match digest {
                Ok(digest) if digest == known(&admitted) => self.retag(&admitted),
                Ok(_) => self.to_read.push(admitted),
                Err(error) => self.give_up(admitted, Fault::Store(error)),
            }
        }
        Ok(())
    }
}
