//! What decided which files a listing took in, so that a later discoverer knows what that listing proves.

use serde::{Deserialize, Serialize};
use spoor_catalog::{Snapshot, SourceState};
use spoor_model::{Source, SourceSettings};
use spoor_store::is_draft;
use xxhash_rust::xxh3::xxh3_64;

use crate::key_filter::KeyFilter;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Terms {
    /// Of all that decides whether a listed file must be indexed.
    hash: u64,
    /// How often the source's globs had changed. `None` if other sources' globs counted too.
    glob_changes: Option<usize>,
}

/// A discoverer's own terms, with the globs before them.
pub(super) struct PresentTerms {
    /// `None` if the source has changed already.
    pub terms: Option<Terms>,
    former_filters: Vec<KeyFilter>,
}

impl PresentTerms {
    pub fn of(snapshot: &Snapshot, source: &Source) -> Result<Self, String> {
        let Some(own) = snapshot.source(source.id).filter(|state| *state.source == *source) else {
            return Ok(Self { terms: None, former_filters: Vec::new() });
        };
        let pairs = snapshot.nestings().into_iter().map(|pair| [pair.outer, pair.inner]);
        let neighbours = pairs.filter(|pair| pair.iter().any(|it| it.source.id == source.id)).flatten();
        let revision = |state: &SourceState| (state.source.id, state.revised, state.bound_moved_back);
        let revisions = Vec::from_iter(neighbours.chain([own]).map(revision));
        let glob_changes = (revisions.len() == 1).then_some(own.former_globs.len());
        let encoded = postcard::to_stdvec(&(env!("CARGO_PKG_VERSION"), revisions)).expect("numbers encode");
        let filter = |[include, exclude]: [_; 2]| {
            KeyFilter::of(&SourceSettings { include, exclude, ..SourceSettings::default() })
        };
        Ok(Self {
            terms: Some(Terms { hash: xxh3_64(&encoded), glob_changes }),
            former_filters: own.former_globs.iter().cloned().map(filter).collect::<Result<_, _>>()?,
        })
    }

    pub fn are(&self, then: Option<Terms>) -> bool {
        then.is_some() && then == self.terms
    }

    /// Whether a key that is listed now would have been listed `then` too.
    pub fn would_have_listed(&self, key: &str, then: Option<Terms>) -> bool {
        let lists =
            |it: &KeyFilter| !it.leaves_out(key) && (it.asks_for(key) || !key.split('/').any(is_draft));
        let since_then = then.and_then(|then| self.former_filters.get(then.glob_changes?..));
        self.are(then)
            || (self.terms.is_some() && since_then.is_some_and(|filters| filters.iter().all(lists)))
    }
}
