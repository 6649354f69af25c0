//! Chooses the append blobs of which only the [tail](crate::pipeline::tail) is read.
//!
//! A file's commit answers for all its lines. So the old ones can be passed over only if nothing is owed to them.

use std::sync::Arc;

use spoor_catalog::{FileEntry, Snapshot};

use super::Job;
use crate::failure::facts_under;
use crate::pipeline::admit::Admitted;
use crate::pipeline::index::watching::has_later_entries;
use crate::pipeline::tail::Tail;
use crate::task::Reason;

impl Job {
    pub(super) fn choose_tails(&mut self, snapshot: &Snapshot) {
        for Admitted { item, replaces, leased, .. } in &mut self.to_read {
            let is_settled = |entry: &&FileEntry| {
                let facts = &entry.facts;
                !facts.checkpoint.is_empty()
                    && facts.reading == facts_under(&item.source.settings.read).reading
                    && facts.kept.is_none()
                    && !facts.gone
                    && snapshot.source(item.source.id).is_some_and(|state| !state.must_reindex(entry))
                    && !self.watcher.lists().iter().any(|list| has_later_entries(list, facts.lists_version))
            };
            let is_routine =
                leased.task.reason == Reason::Fresh && leased.task.rechecks.is_none() && !leased.suspect;
            if is_routine
                && let Some(entry) = replaces.as_ref().filter(is_settled)
                && let Some(tail) = Tail::after(entry, &item.file.version)
            {
                Arc::make_mut(item).tail = Some(tail.into());
            }
        }
    }

    /// Sets these files aside, to be compared and read whole once the others are committed.
    pub(super) fn give_up_tails(&mut self, among: impl Fn(&Admitted) -> bool) {
        let files = self.to_read.extract_if(.., |file| file.item.tail.is_some() && among(file));
        self.to_read_whole.extend(files.map(|file| (file.position, file.leased)));
    }
}
