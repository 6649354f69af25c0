//! Changes the ledger's entries of files whose lines stay as they are.
//!
//! They need no reading or upload, so they are committed apart, even if the rest of the job fails.

use spoor_catalog::{Amend, Command};

use super::Job;
use crate::failure::may_read_otherwise;
use crate::pipeline::admit::{Admitted, trouble};
use crate::task::Outcome;

impl Job {
    pub(super) fn retag(&mut self, admitted: &Admitted) {
        let etag = admitted.item.file.version.etag.clone();
        self.amend(admitted, Amend::Retag { etag, identity: admitted.plan.identity }, Outcome::Done);
    }

    pub(super) fn amend(&mut self, admitted: &Admitted, change: Amend, outcome: Outcome) {
        if let Some(entry) = &admitted.replaces {
            self.amendments.entry(entry.file.source).or_default().push((
                admitted.position,
                entry.amend(change),
                outcome,
            ));
        }
    }

    pub(super) async fn commit_amendments(&mut self) -> Result<(), Outcome> {
        for (source, amendments) in std::mem::take(&mut self.amendments) {
            let files = amendments.iter().map(|(_, amendment, _)| amendment.clone()).collect();
            self.node.catalog.commit(Command::Amend { source, files }).await.map_err(trouble)?;
            amendments.into_iter().for_each(|(position, _, outcome)| self.outcomes[position] = Some(outcome));
        }
        Ok(())
    }
}

/// Whether answers must name a file that stays as it was. Of a text that is nowhere any more, no reading could show
/// anything new, but a release before 0.3.0 may have left some of it out without saying so.
pub(super) fn is_outdated(Admitted { replaces, item, .. }: &Admitted, file_has_text: bool) -> bool {
    replaces.as_ref().is_some_and(|entry| {
        let has_text = file_has_text || entry.facts.copied;
        entry.is_unchecked() || (has_text && may_read_otherwise(entry, &item.source.settings.read))
    })
}
