//! Nested sources that divide their files between them.

use spoor_catalog::{Overlap, Snapshot};
use spoor_model::{Seq, Source, SourceId};

use crate::exclusions::{Exclusions, divisions};
use crate::node::Node;

/// The sources to which one has given up some of its keys.
pub(crate) struct Takers<'a> {
    snapshot: &'a Snapshot,
    source: SourceId,
    own: Exclusions,
    others: Vec<(Overlap<'a>, Exclusions)>,
}

impl<'a> Takers<'a> {
    pub fn of(node: &Node, snapshot: &'a Snapshot, source: &Source) -> Result<Self, String> {
        let mut others = Vec::new();
        for pair in divisions(node, snapshot) {
            let (outer, inner) = (&pair.outer.source, &pair.inner.source);
            for (_, other) in
                [(outer, inner), (inner, outer)].into_iter().filter(|(own, _)| own.id == source.id)
            {
                others.push((pair, Exclusions::of(node, snapshot, other)?));
            }
        }
        Ok(Self { snapshot, source: source.id, own: Exclusions::of(node, snapshot, source)?, others })
    }

    /// The source that reads this file now, with its key there, unless that is its own.
    pub fn find(&self, key: &str) -> Option<(SourceId, String)> {
        let taken = |(pair, excluded): &(Overlap, Exclusions)| {
            pair.counterpart(self.source, key)
                .filter(|(_, there)| self.own.contain(key) && !excluded.contain(there))
        };
        self.others.iter().find_map(taken)
    }

    /// Whether the file's entry is to stay as it is, for a source that is being split off.
    pub fn await_handover_of(&self, key: &str) -> bool {
        let taker = self.find(key).and_then(|(taker, _)| self.snapshot.source(taker));
        taker.is_some_and(|taker| self.snapshot.handing_over_to(taker).is_some())
    }
}

/// A source, and the commits that last changed its settings and moved its retention's bound back.
pub(crate) type Revision = (SourceId, Seq, Seq);

/// Of the source and of those that lie in or around it, which together decide what it must index. `None` if it has changed already.
pub(crate) fn revisions(snapshot: &Snapshot, source: &Source) -> Option<Vec<Revision>> {
    let own = snapshot.source(source.id).filter(|state| *state.source == *source)?;
    let pairs = snapshot.nestings().into_iter().map(|pair| [pair.outer, pair.inner]);
    let neighbours = pairs.filter(|pair| pair.iter().any(|it| it.source.id == source.id)).flatten();
    Some(neighbours.chain([own]).map(|it| (it.source.id, it.revised, it.bound_moved_back)).collect())
}
