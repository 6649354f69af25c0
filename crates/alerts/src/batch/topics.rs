//! What destinations choose a section's alerts by.
//!
//! It is in the catalog, so that a backlog can be counted without reading them, and so that it stays as it was when the
//! rule or the source changes.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use spoor_catalog::Snapshot;
use spoor_rules::EVERY_SOURCE;
use xxhash_rust::xxh3::xxh3_64;

use super::Section;

/// A rule could have megabytes of them, which must not reach the catalog.
const TAGS_MAX: usize = 100;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Topics {
    /// The names of the line's, and of all that were counted.
    pub sources: BTreeSet<String>,
    /// None if there are too many, and then it passes for having any.
    tags: Option<BTreeSet<[u8; 8]>>,
}

fn hash(tag: &str) -> [u8; 8] {
    xxh3_64(tag.to_lowercase().as_bytes()).to_le_bytes()
}

impl Topics {
    pub(super) fn of(Section { rule, source, entries, .. }: &Section) -> Self {
        // A line that a rule's search found, or found to be new, goes where the other lines of its source do.
        let first = entries.first().filter(|it| it.counted.period().is_none() || it.file.is_empty());
        let first = first.filter(|it| it.counted.first_sighting().is_none());
        let counted = first.map(|it| it.counted.sources()).unwrap_or_default();
        let own = Some(source).filter(|it| *it != EVERY_SOURCE);
        let tags = BTreeSet::from_iter(rule.tags.iter().map(|tag| hash(tag)));
        Self {
            sources: counted.iter().chain(own).cloned().collect(),
            tags: (tags.len() <= TAGS_MAX).then_some(tags),
        }
    }

    /// So that a destination goes on getting the alerts of the files that were split off its source.
    pub(super) fn add_other_names(&mut self, snapshot: &Snapshot) {
        let sources = Vec::from_iter(self.sources.iter().filter_map(|name| snapshot.source_named(name)));
        self.sources.extend(sources.iter().flat_map(|it| it.source.names()).cloned());
    }

    pub fn has_tag(&self, tag: &str) -> bool {
        self.tags.as_ref().is_none_or(|tags| tags.contains(&hash(tag)))
    }
}
