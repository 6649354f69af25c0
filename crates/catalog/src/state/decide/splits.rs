//! A kind of log that is split off from the source which takes the rest of a folder.

use std::sync::Arc;

use spoor_model::{Reading, Source};

use super::{Draft, Stop};
use crate::state::{Overlap, SourceState};

/// As format 4 left such a pair, with no note of it. The kinds that were there from the start are older than the rest's source.
fn was_split(parent: &Source, kind: &Source) -> bool {
    let globs = &kind.settings.include;
    parent.url == kind.url
        && parent
            .name
            .strip_suffix("other")
            .is_some_and(|set| set.ends_with('-') && kind.name.starts_with(set))
        && !globs.is_empty()
        && globs.iter().all(|glob| parent.settings.exclude.contains(glob))
}

impl Draft<'_> {
    /// A source that is being split off has its parent's past, since it is to have its lines.
    pub(super) fn with_parents_past(&self, mut new: SourceState) -> SourceState {
        let parent = new.source.settings.split_from.as_deref();
        let Some(parent) = parent.and_then(|name| self.snapshot.source_named(name)) else { return new };
        new.dividing_since = Some(self.seq);
        new.reindexing.inherit(&parent.reindexing);
        SourceState {
            retained_from: parent.retained_from,
            restoration: parent.restoration,
            bound_moved_back: parent.bound_moved_back,
            once_retained_from: parent.once_retained_from,
            allows_for_guesses: parent.allows_for_guesses,
            only_guesses_before: parent.only_guesses_before,
            unzoned: parent.unzoned,
            ..new
        }
    }

    /// Those of format 4 left behind whatever could not be fetched.
    pub(super) fn note_earlier_splits(&mut self) -> Result<(), Stop> {
        for Overlap { outer: parent, inner: kind } in self.snapshot.overlaps() {
            if kind.reindexing.reading() == Reading::OF_FORMAT_4 && was_split(&parent.source, &kind.source) {
                self.change_source(kind.source.id, |state, seq| {
                    Arc::make_mut(&mut state.source).settings.split_from = Some(parent.source.name.clone());
                    state.dividing_since =
                        (parent.totals.records > 0).then_some(seq).or(state.dividing_since);
                })?;
            }
        }
        Ok(())
    }
}
