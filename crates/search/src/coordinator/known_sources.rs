//! The sources of the latest jobs. There may be thousands, most hunts ask for all of them, and they seldom change.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::Mutex;
use spoor_catalog::{Snapshot, SourcesStamp};
use spoor_model::{SourceId, TimeRange, Timestamp};

use crate::SearchError;
use crate::api::Scope;
use crate::job_sources::{AskedRange, JobSources, SourceList};

const SCOPES_KEPT: usize = 32;

/// What a scope selects of some sources.
pub struct Selected {
    pub list: Arc<SourceList>,
    /// None if the list is for all time, and so serves any range.
    pub only_for: Option<AskedRange>,
    /// Where retention lets each be searched from, of those that have a bound.
    pub bounds: Vec<(SourceId, Timestamp)>,
}

impl Selected {
    pub fn within(&self, asked: AskedRange) -> JobSources {
        JobSources::new(self.list.clone(), self.only_for.is_none().then_some(asked))
    }
}

#[derive(Default)]
pub struct KnownSources(Mutex<VecDeque<(Scope, SourcesStamp, Arc<Selected>)>>);

impl KnownSources {
    /// `select` must depend on nothing but the scope, the range and what the snapshot's stamp stands for.
    pub fn get_or_select(
        &self,
        (scope, asked): (&Scope, AskedRange),
        snapshot: &Snapshot,
        select: impl Fn() -> Result<Selected, SearchError>,
    ) -> Result<Arc<Selected>, SearchError> {
        let (scope, stamp) = (Scope { time: TimeRange::ALL, ..scope.clone() }, snapshot.sources_stamp());
        // A burst waits for one selection.
        let mut latest = self.0.lock();
        let known =
            latest.iter().position(|(other, ..)| *other == scope).and_then(|place| latest.remove(place));
        let selected = match known {
            Some((_, its, known)) if its == *stamp && known.only_for.is_none_or(|it| it == asked) => {
                let is_same = |anew: Selected| {
                    (anew.list.encoded(), &anew.bounds) == (known.list.encoded(), &known.bounds)
                };
                debug_assert!(select().is_ok_and(is_same), "the stamp lacks something");
                known
            }
            _ => Arc::new(select()?),
        };
        latest.truncate(SCOPES_KEPT - 1);
        latest.push_front((scope, stamp.clone(), selected.clone()));
        Ok(selected)
    }
}
