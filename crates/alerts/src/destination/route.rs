//! Which alerts a destination takes, beside those of its least level. No I/O.
//!
//! It never changes, since a cursor has counted its backlog by it.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use spoor_catalog::Snapshot;
use spoor_lists::List;
use spoor_model::Level;
use spoor_model::names::{self, covers};
use spoor_rules::RuleSet;

use crate::batch::{SectionRef, overlaps};

const ITEMS_MAX: usize = 100;
const ITEM_BYTES_MAX: usize = 200;

/// The default takes every alert.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Route {
    /// If there are any, the rule needs one of them.
    pub tags: BTreeSet<String>,
    /// The same for names and patterns of sources.
    pub sources: BTreeSet<String>,
    pub max_level: Option<Level>,
}

impl Route {
    pub fn takes_all(&self) -> bool {
        *self == Self::default()
    }

    pub(super) fn check(&self, min_level: Level) -> Result<(), String> {
        let fits = |items: &BTreeSet<String>| {
            items.len() <= ITEMS_MAX && items.iter().all(|it| (1..=ITEM_BYTES_MAX).contains(&it.len()))
        };
        if !fits(&self.tags) || !fits(&self.sources) {
            return Err(format!(
                "a destination takes up to {ITEMS_MAX} tags and as many sources, each of 1 to {ITEM_BYTES_MAX} bytes"
            ));
        }
        for source in &self.sources {
            let check = names::check(&source.strip_prefix('_').unwrap_or(source).replace('*', "x"));
            check.map_err(|rule| format!("`{source}` can name no source; a source's name {rule}"))?;
        }
        if self.max_level.is_some_and(|max| max < min_level) {
            return Err("the highest level is below the least, so it would take no alert".to_owned());
        }
        Ok(())
    }

    fn unused_tags(&self, rules: &RuleSet, snapshot: &Snapshot) -> Vec<&String> {
        if self.tags.is_empty() {
            return Vec::new();
        }
        let lists = List::all(snapshot).unwrap_or_default();
        let of_lists = lists.iter().filter(|it| it.settings.watch).flat_map(|it| &it.settings.tags);
        let tags = rules.rules().iter().flat_map(|rule| &rule.info().tags).chain(of_lists);
        let used = BTreeSet::from_iter(tags.map(|tag| tag.to_lowercase()));
        self.tags.iter().filter(|tag| !used.contains(&tag.to_lowercase())).collect()
    }

    fn unused_sources(&self, snapshot: &Snapshot) -> Vec<&String> {
        let is_used =
            |name: &str| snapshot.sources().flat_map(|it| it.source.names()).any(|it| covers(name, it));
        self.sources.iter().filter(|name| !is_used(name)).collect()
    }

    /// A tag or source may come later, unless it is written as if it stood for several.
    pub(super) fn check_unused(&self, rules: &RuleSet, snapshot: &Snapshot) -> Result<(), String> {
        let is_several = |it: &&&String| {
            it.eq_ignore_ascii_case("all") || it.contains(|c: char| c.is_whitespace() || ",*".contains(c))
        };
        if let Some(tag) = self.unused_tags(rules, snapshot).iter().find(is_several) {
            return Err(format!(
                "no rule has the tag `{tag}`, and a tag is matched whole. Give each by itself, or none for every alert"
            ));
        }
        match self.unused_sources(snapshot).iter().find(|it| it.eq_ignore_ascii_case("all")) {
            Some(name) => Err(format!("there is no source `{name}`. Give none for every alert")),
            None => Ok(()),
        }
    }

    /// A sentence on each tag and source that brings no alert now.
    pub(super) fn warnings(&self, rules: &RuleSet, snapshot: &Snapshot) -> Vec<String> {
        let tags = self
            .unused_tags(rules, snapshot)
            .into_iter()
            .map(|it| format!("No saved rule has the tag `{it}`."));
        tags.chain(self.unused_sources(snapshot).into_iter().map(|it| format!("No source is named `{it}`.")))
            .collect()
    }

    /// Format 5 recorded no topics. Such a section is taken only if it `is_news`, as when its job outlasted an upgrade.
    pub(super) fn takes(&self, SectionRef { label, topics, .. }: &SectionRef, is_news: bool) -> bool {
        let (any_tag, any_source) = (self.tags.is_empty(), self.sources.is_empty());
        self.max_level.is_none_or(|max| label.level <= max)
            && topics.as_ref().map_or(is_news || (any_tag && any_source), |topics| {
                (any_tag || self.tags.iter().any(|tag| topics.has_tag(tag)))
                    && (any_source || topics.sources.iter().any(|source| overlaps(&self.sources, source)))
            })
    }
}
