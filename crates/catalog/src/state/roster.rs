//! What lets a query pass over thousands of sources. Each file changes its source's state, but seldom in a way that an
//! answer must heed. It follows from the sources, so it is not stored.

use std::sync::{Arc, OnceLock};

use spoor_model::SourceId;

use super::SourceState;

/// The registers that say whether a source's old files are still unread.
pub(super) const BACKFILLS: &str = "backfill/";

#[derive(Clone, Debug, Default, Eq)]
pub(super) struct Roster {
    pub stamp: SourcesStamp,
    /// Found when first asked for. A [limited view](super::Snapshot::with_sources) shares those of the whole.
    pub unusual: Arc<OnceLock<Vec<SourceId>>>,
}

/// Snapshots are equal however they came about.
impl PartialEq for Roster {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

/// Equal only for snapshots that have the same sources, with the same settings, bounds and divisions.
#[derive(Clone, Debug, Default, Eq)]
pub struct SourcesStamp(Arc<()>);

impl PartialEq for SourcesStamp {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

impl Roster {
    pub fn note_source(&mut self, old: Option<&SourceState>, new: Option<&SourceState>) {
        let is_alike = old.map(SourceState::outline) == new.map(SourceState::outline);
        if !is_alike {
            self.note_view();
        }
        if !is_alike || old.map(SourceState::is_usual) != new.map(SourceState::is_usual) {
            self.forget_unusual();
        }
    }

    pub fn note_register(&mut self, name: &str) {
        if name.starts_with(BACKFILLS) {
            self.forget_unusual();
        }
    }

    pub fn note_view(&mut self) {
        self.stamp = SourcesStamp::default();
    }

    pub fn forget_unusual(&mut self) {
        self.unusual = Arc::default();
    }
}

impl SourceState {
    fn outline(&self) -> impl PartialEq {
        let bounds = (self.retained_from, self.searchable_from(), self.only_guesses_before);
        (&self.source, bounds, self.has_divided, self.dividing_since)
    }

    /// Whether an answer owes its reader no word about it, but for its retention. Whatever may become a gap or a warning
    /// must make this false, so every field is named.
    pub(super) fn is_usual(&self) -> bool {
        let Self {
            source,
            totals,
            reindexing,
            restoration,
            once_retained_from,
            dividing_since,
            is_migrated,
            unzoned,
            retained_from: _,
            unread: _,
            denials: _,
            revised: _,
            bound_moved_back: _,
            allows_for_guesses: _,
            only_guesses_before: _,
            has_divided: _,
            no_logs: _,
            gave_up_lines: _,
        } = self;
        self.gap().is_none()
            && totals.files_kept + totals.files_undecoded + totals.guessed_times == 0
            && (*is_migrated || totals.records_read_in_part == 0)
            && reindexing.is_done()
            && !reindexing.is_upgrading()
            && reindexing.awaited_survey().is_none()
            && reindexing.awaited().or(reindexing.unredated()).or(reindexing.passed_over()).is_none()
            && (restoration, once_retained_from, dividing_since) == (&None, &None, &None)
            && (unzoned.is_none() || source.settings.read.timezone.is_some())
    }
}
