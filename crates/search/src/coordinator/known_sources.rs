//! The sources of the latest jobs. There may be thousands, most hunts ask for all of them, and they seldom change.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use parking_lot::Mutex;
use spoor_catalog::{Snapshot, SourceState};
use spoor_model::{Seq, Source, SourceId, Timestamp};

use crate::SearchError;
use crate::api::Scope;
use crate::job::JobSource;

pub type JobSources = Arc<BTreeMap<SourceId, JobSource>>;

const SCOPES_KEPT: usize = 8;

#[derive(Default)]
pub struct KnownSources(Mutex<VecDeque<Arc<Known>>>);

struct Known {
    scope: Scope,
    stamps: Vec<Stamp>,
    sources: JobSources,
}

/// All that a job's sources take from a source's state, which changes with each of its files.
struct Stamp(Arc<Source>, (Timestamp, Option<Timestamp>, Option<Seq>));

impl Stamp {
    fn bounds(state: &SourceState) -> (Timestamp, Option<Timestamp>, Option<Seq>) {
        (state.retained_from, state.only_guesses_before, state.dividing_since)
    }

    fn fits(&self, state: &SourceState) -> bool {
        (Arc::ptr_eq(&self.0, &state.source) || self.0 == state.source) && self.1 == Self::bounds(state)
    }
}

impl KnownSources {
    /// `select` must depend on nothing but the scope and the snapshot's sources.
    pub fn get_or_select(
        &self,
        scope: &Scope,
        snapshot: &Snapshot,
        select: impl Fn() -> Result<JobSources, SearchError>,
    ) -> Result<JobSources, SearchError> {
        let known = self.0.lock().iter().find(|known| known.scope == *scope).cloned();
        let known = match known.filter(|known| known.fits(snapshot)) {
            Some(known) => {
                debug_assert!(select().is_ok_and(|anew| anew == known.sources), "a stamp lacks something");
                known
            }
            None => {
                let stamps =
                    snapshot.sources().map(|it| Stamp(it.source.clone(), Stamp::bounds(it))).collect();
                Arc::new(Known { scope: scope.clone(), stamps, sources: select()? })
            }
        };
        let mut latest = self.0.lock();
        latest.retain(|other| other.scope != *scope);
        latest.truncate(SCOPES_KEPT - 1);
        latest.push_front(known.clone());
        Ok(known.sources.clone())
    }
}

impl Known {
    fn fits(&self, snapshot: &Snapshot) -> bool {
        let mut states = snapshot.sources();
        self.stamps.iter().all(|stamp| states.next().is_some_and(|state| stamp.fits(state)))
            && states.next().is_none()
    }
}
