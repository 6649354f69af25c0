//! Sources that lie one within the other. A new pair must divide the files between them, but an index may have one
//! from before in which both hold the same files.

use spoor_model::{CopyPolicy, Source, SourceId};
use spoor_store::{Abilities, is_draft};

use super::{Snapshot, SourceState};

/// `inner` lies within `outer`. Of two in the same place, the younger is the inner one.
#[derive(Clone, Copy)]
pub struct Overlap<'a> {
    pub outer: &'a SourceState,
    pub inner: &'a SourceState,
}

impl Snapshot {
    /// Exclusions may keep a pair apart.
    pub fn overlaps(&self) -> Vec<Overlap<'_>> {
        self.nestings().into_iter().filter(Overlap::is_reached_alike).collect()
    }

    /// The source that this one is split from, while that may still have some of its lines.
    pub fn handing_over_to(&self, state: &SourceState) -> Option<&SourceState> {
        let parent =
            self.source_named(state.dividing_since.and(state.source.settings.split_from.as_deref())?)?;
        (parent.source.id < state.source.id).then_some(parent)
    }

    /// Goes by the URLs alone, so a pair may be on two servers.
    pub fn nestings(&self) -> Vec<Overlap<'_>> {
        let pairs = self.source_index().nestings();
        pairs
            .filter_map(|it| Some(Overlap { outer: self.source(it.outer)?, inner: self.source(it.inner)? }))
            .collect()
    }
}

impl Overlap<'_> {
    /// An endpoint or a profile may lead to another server, with a bucket of the same name.
    fn is_reached_alike(&self) -> bool {
        let server = |it: &Source| (it.settings.access.endpoint.clone(), it.settings.access.profile.clone());
        server(&self.outer.source) == server(&self.inner.source)
    }

    /// Whether each file that lies in both belongs to one of them alone.
    pub fn is_division(&self) -> bool {
        let settings = &self.outer.source.settings;
        let leaves_some_out =
            !settings.exclude.is_empty() || !settings.include.is_empty() || self.is_hidden();
        leaves_some_out && !self.is_repeat()
    }

    /// Whether the inner one lies in a folder with a draft's name, of which the outer one would read only some files.
    fn is_hidden(&self) -> bool {
        Abilities::of(&self.outer.source.url).is_file_system && self.prefix().split('/').any(is_draft)
    }

    /// What the outer source's keys have before those of the inner one: nothing, or folders with their slash.
    pub fn prefix(&self) -> String {
        let rest = &self.inner.source.url[self.outer.source.url.trim_end_matches('/').len()..];
        rest.strip_prefix('/').map_or_else(String::new, |folders| format!("{folders}/"))
    }

    /// The other source of the pair, and its key for this file, if the file lies in both.
    pub fn counterpart(&self, source: SourceId, key: &str) -> Option<(SourceId, String)> {
        let (outer, inner) = (self.outer.source.id, self.inner.source.id);
        match source {
            _ if source == inner => Some((outer, self.prefix() + key)),
            _ if source == outer => Some((inner, key.strip_prefix(&self.prefix())?.to_owned())),
            _ => None,
        }
    }

    /// Whether the outer source has every line of the inner one and reads it alike. Whatever covers both, a query
    /// or a rule, then takes those lines from the outer one alone.
    pub fn is_repeat(&self) -> bool {
        let (outer, inner) = (&self.outer.source, &self.inner.source);
        let (outside, inside) = (&outer.settings, &inner.settings);
        let is_alike = outer.url == inner.url && !self.inner.has_divided;
        outside.exclude.iter().all(|glob| is_alike && inside.exclude.contains(glob))
            && (outside.include.is_empty() || (is_alike && outside.include == inside.include))
            && !self.is_hidden()
            && (&outside.read, &outside.logsource, &outside.field_map) == (&inside.read, &inside.logsource, &inside.field_map)
            // The older one may have copies of files that were gone before the other came.
            && (inside.read.copy != CopyPolicy::Always || outer.id < inner.id)
    }
}
