//! Which alerts a destination takes, beside those of its least level.
//!
//! It never changes, since a cursor has counted its backlog by it.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use spoor_model::{Level, rights_cover};

use crate::batch::SectionRef;

const ITEMS_MAX: usize = 100;
const ITEM_BYTES_MAX: usize = 200;

/// The default takes every alert.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Route {
    /// If there are any, the rule needs one of them.
    pub tags: BTreeSet<String>,
    /// The same for names and patterns of sources.
    pub sources: BTreeSet<String>,
    pub max_level: Option<Level>,
}

impl Route {
    pub(super) fn check(&self, min_level: Level) -> Result<(), String> {
        let fits = |items: &BTreeSet<String>| {
            items.len() <= ITEMS_MAX && items.iter().all(|it| (1..=ITEM_BYTES_MAX).contains(&it.len()))
        };
        if !fits(&self.tags) || !fits(&self.sources) {
            return Err(format!(
                "a destination takes up to {ITEMS_MAX} tags and as many sources, each of 1 to {ITEM_BYTES_MAX} bytes"
            ));
        }
        if self.tags.iter().any(|tag| tag.contains('*')) {
            return Err("a tag is matched whole, so it takes no `*`".to_owned());
        }
        if self.max_level.is_some_and(|max| max < min_level) {
            return Err("the highest level is below the least, so it would take no alert".to_owned());
        }
        Ok(())
    }

    pub(super) fn takes(&self, SectionRef { label, topics, .. }: &SectionRef) -> bool {
        self.max_level.is_none_or(|max| label.level <= max)
            && (self.tags.is_empty() || self.tags.iter().any(|tag| topics.has_tag(tag)))
            && (self.sources.is_empty()
                || topics.sources.iter().any(|source| rights_cover(&self.sources, source)))
    }
}
