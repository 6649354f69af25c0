//! The keys that are not a source's own: those that its globs leave out, and those that belong to a source within it.

use spoor_catalog::{Overlap, Snapshot, SourceState};
use spoor_model::Source;

use crate::key_filter::KeyFilter;
use crate::node::Node;

/// The pairs of sources between which files move. Only a node knows which server a profile leads to.
pub(crate) fn divisions<'a>(node: &Node, snapshot: &'a Snapshot) -> Vec<Overlap<'a>> {
    let server = |it: &SourceState| node.config.cloud.server_of(&it.source.url, &it.source.settings.access);
    let mut pairs = snapshot.nestings();
    pairs.retain(|pair| pair.is_division() && server(pair.outer) == server(pair.inner));
    pairs
}

/// A file that neither of two sources excludes is the deeper one's, or in one place the older one's.
pub(crate) fn in_order_of_preference<'a>(pair: &Overlap<'a>) -> (&'a Source, &'a Source) {
    let (outer, inner) = (&*pair.outer.source, &*pair.inner.source);
    if pair.prefix().is_empty() { (outer, inner) } else { (inner, outer) }
}

pub(crate) struct Exclusions {
    own: KeyFilter,
    /// Of each source that comes first: its prefix here, and what it excludes.
    preferred: Vec<(String, KeyFilter)>,
}

impl Exclusions {
    pub fn by(own: KeyFilter) -> Self {
        Self { own, preferred: Vec::new() }
    }

    pub fn of(node: &Node, snapshot: &Snapshot, source: &Source) -> Result<Self, String> {
        Self::among(&divisions(node, snapshot), source)
    }

    pub fn among(divisions: &[Overlap<'_>], source: &Source) -> Result<Self, String> {
        let mut exclusions = Self::by(KeyFilter::of(&source.settings)?);
        for pair in divisions {
            let (first, second) = in_order_of_preference(pair);
            if second.id == source.id {
                exclusions.preferred.push((pair.prefix(), KeyFilter::of(&first.settings)?));
            }
        }
        Ok(exclusions)
    }

    pub fn contain(&self, key: &str) -> bool {
        let takes = |(prefix, excluded): &(String, KeyFilter)| {
            key.strip_prefix(prefix).is_some_and(|key| !excluded.leaves_out(key))
        };
        self.own.leaves_out(key) || self.preferred.iter().any(takes)
    }
}
