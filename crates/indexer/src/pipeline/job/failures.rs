//! Decides what becomes of a file that could not be read.
//!
//! Only a fault of the file itself is written to the ledger. Any other may pass, so the file is put back.

use spoor_catalog::{Amend, Amendment};
use spoor_model::FileRef;
use spoor_store::ReadError;

use super::Job;
use super::amend::is_outdated;
use super::published::failed;
use crate::failure::Failure;
use crate::pipeline::admit::{Admitted, trouble};
use crate::pipeline::index::crew::Fault;
use crate::protocol::LeasedFile;
use crate::task::{Outcome, Reason};

/// A denial may be one node's, or a credential that is being renewed.
const TROUBLES_UNTIL_DENIED: u8 = 3;

impl Job {
    pub(super) fn give_up(&mut self, admitted: Admitted, fault: Fault) {
        let LeasedFile { task, troubles, .. } = &admitted.leased;
        let is_missing = matches!(fault, Fault::Store(ReadError::Missing));
        // Another file under its key does not bring it back. A source that has taken that over would erase this one.
        let gone = is_missing || admitted.replaces.as_ref().is_some_and(|it| it.facts.gone);
        let is_reindexed = matches!(task.reason, Reason::Reindex { .. });
        match judge(fault, *troubles) {
            // The lines that it has are worth more than an entry that says it failed.
            Ok(failure) if is_reindexed => {
                let (kept, is_outdated) = (failure.into_kept(), is_outdated(&admitted, true));
                self.amend(&admitted, Amend::Keep { kept, gone, is_outdated }, Outcome::Done)
            }
            Err(Outcome::Stale) if is_reindexed => {
                let kept =
                    Failure::Unreadable(if is_missing { "deleted" } else { "changed" }.into()).into_kept();
                let is_outdated = is_outdated(&admitted, false);
                self.amend(&admitted, Amend::Keep { kept, gone, is_outdated }, Outcome::Stale)
            }
            Ok(_) if task.reason.redoes().is_some() => self.outcomes[admitted.position] = Some(Outcome::Done),
            Ok(failure) => {
                let (source, file) = (admitted.item.source.name.as_str(), &*task.key);
                tracing::warn!(source, file, cause = failure.cause(), "cannot index a file");
                if let (Failure::Content(_), Some(folder)) = (&failure, &admitted.folder) {
                    self.damaged.push((
                        admitted.position,
                        folder.root.join(file),
                        (*admitted.item.file).clone(),
                    ));
                }
                let outcome = failure.into_outcome(&admitted.item.source.settings.read);
                self.failed.push((admitted.position, failed(&admitted, outcome)));
            }
            Err(outcome) => self.outcomes[admitted.position] = Some(outcome),
        }
    }

    /// A file that failed half written may have been renamed since, and a listing may have passed before there was a
    /// failure to forget.
    pub(super) async fn forget_failures_that_left(&mut self) {
        for (position, path, FileRef { source, key, id, .. }) in std::mem::take(&mut self.damaged) {
            if self.outcomes[position] == Some(Outcome::Done)
                && tokio::fs::try_exists(path).await.is_ok_and(|is| !is)
            {
                let forget = Amendment { key, id, change: Amend::Forget };
                self.amendments.entry(source).or_default().push((position, forget, Outcome::Done));
            }
        }
    }
}

/// Whether the fault is the file's to bear, or else what to tell the dispatcher.
fn judge(fault: Fault, troubles: u8) -> Result<Failure, Outcome> {
    match fault {
        Fault::Content(cause) => Ok(Failure::Content(cause)),
        Fault::Store(ReadError::Missing | ReadError::Changed) => Err(Outcome::Stale),
        Fault::Store(ReadError::Archived) => {
            Ok(Failure::Unreadable("archived: restore it to have it indexed".into()))
        }
        Fault::Store(error @ ReadError::Denied(_)) if troubles >= TROUBLES_UNTIL_DENIED => {
            Ok(Failure::Unreadable(error.to_string()))
        }
        Fault::Store(error) => Err(trouble(error)),
    }
}
