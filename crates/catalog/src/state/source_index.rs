//! Finds sources by name and by URL without walking them all, since there may be tens of thousands.
//!
//! It follows from the sources, so it is not stored. It is built when first asked, and then kept up with each change.
//! A [limited view](super::Snapshot::with_sources) shares the whole one, so whatever it gives must be looked up among the sources.

use std::cmp::Reverse;
use std::sync::{Arc, OnceLock};

use rpds::{RedBlackTreeMapSync as Map, RedBlackTreeSetSync as Set};
use spoor_model::{Source, SourceId};

/// Shared by all snapshots until a source comes, goes or moves.
#[derive(Clone, Debug, Default)]
pub(super) struct LazySourceIndex(Arc<OnceLock<SourceIndex>>);

/// Snapshots are equal whether or not it has been built.
impl PartialEq for LazySourceIndex {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Eq for LazySourceIndex {}

impl LazySourceIndex {
    pub fn of<'a>(&self, sources: impl Iterator<Item = &'a Arc<Source>>) -> &SourceIndex {
        self.0.get_or_init(|| {
            let mut index = SourceIndex::default();
            sources.for_each(|source| index.add(source));
            index
        })
    }

    pub fn replace(&mut self, old: Option<&Arc<Source>>, new: Option<&Arc<Source>>) {
        let Some(mut index) = self.0.get().cloned() else { return *self = Self::default() };
        old.into_iter().for_each(|source| index.remove(source));
        new.into_iter().for_each(|source| index.add(source));
        self.0 = Arc::new(index.into());
    }
}

#[derive(Clone, Debug, Default)]
pub(super) struct SourceIndex {
    by_name: Map<String, SourceId>,
    /// With no slash at the end. The settings of these sources may be outdated.
    by_url: Map<(String, SourceId), Arc<Source>>,
    nestings: Set<Nesting>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Nesting {
    pub inner: SourceId,
    nearest_first: Reverse<usize>,
    pub outer: SourceId,
}

impl Nesting {
    fn of(outer: &Source, inner: &Source) -> Option<Self> {
        let place = outer.url.trim_end_matches('/');
        let is_nested = match inner.url.strip_prefix(place)? {
            "" => outer.id < inner.id,
            rest => rest.starts_with('/') && outer.id != inner.id,
        };
        (is_nested && !outer.is_internal() && !inner.is_internal()).then_some(Self {
            inner: inner.id,
            nearest_first: Reverse(place.len()),
            outer: outer.id,
        })
    }
}

fn url_key(source: &Source) -> (String, SourceId) {
    (source.url.trim_end_matches('/').to_owned(), source.id)
}

impl SourceIndex {
    pub fn named(&self, name: &str) -> Option<SourceId> {
        self.by_name.get(name).copied()
    }

    pub fn nestings(&self) -> impl Iterator<Item = &Nesting> {
        self.nestings.iter()
    }

    /// Those at the URL, or at a folder above it.
    pub fn at_or_above<'a>(&'a self, url: &str) -> impl Iterator<Item = &'a Arc<Source>> {
        let ends = url.match_indices('/').map(|(at, _)| at).chain([url.len()]);
        let at = move |end: usize| {
            let [first, last] = [0, u32::MAX].map(|id| (url[..end].to_owned(), SourceId(id)));
            self.by_url.range(first..=last)
        };
        // An event may name a key with any number of folders.
        let begins_any = move |&end: &usize| {
            let next = self.by_url.range((url[..end].to_owned(), SourceId(0))..).next();
            next.is_some_and(|((next, _), _)| next.starts_with(&url[..end]))
        };
        ends.take_while(begins_any).flat_map(at).map(|(_, source)| source)
    }

    pub fn below<'a>(&'a self, url: &str) -> impl Iterator<Item = &'a Arc<Source>> {
        // A zero is the character after a slash.
        let [start, end] =
            ['/', '0'].map(|next| (format!("{}{next}", url.trim_end_matches('/')), SourceId(0)));
        self.by_url.range(start..end).map(|(_, source)| source)
    }

    fn nestings_of(&self, source: &Source) -> Vec<Nesting> {
        let near = self.at_or_above(&source.url).chain(self.below(&source.url));
        near.flat_map(|other| [Nesting::of(other, source), Nesting::of(source, other)]).flatten().collect()
    }

    fn add(&mut self, source: &Arc<Source>) {
        self.nestings_of(source).into_iter().for_each(|nesting| self.nestings.insert_mut(nesting));
        self.by_name.insert_mut(source.name.clone(), source.id);
        self.by_url.insert_mut(url_key(source), source.clone());
    }

    fn remove(&mut self, source: &Source) {
        self.nestings_of(source).iter().for_each(|nesting| _ = self.nestings.remove_mut(nesting));
        self.by_name.remove_mut(&source.name);
        self.by_url.remove_mut(&url_key(source));
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: proptest::test_runner::RngSeed::Fixed(1), ..ProptestConfig::with_cases(64) })]

        #[test]
        fn it_follows_every_change_as_a_walk_would(
            changes in prop::collection::vec((1..6u32, prop::option::of("s3://[ab](/[a.0]{1,2}){0,2}")), 0..20),
            key in "s3://[ab](/[a.0]{1,2}){0,3}",
        ) {
            let (mut lazy, mut all) = (LazySourceIndex::default(), BTreeMap::new());
            let is_within = |inner: &str, outer: &str| inner == outer || inner.starts_with(&format!("{outer}/"));
            for (id, url) in changes {
                let (id, name, (added_at, settings)) = (SourceId(id), format!("s{id}"), Default::default());
                let new = url.map(|url| Arc::new(Source { id, name, url, added_at, settings }));
                lazy.replace(all.remove(&id).as_ref(), new.as_ref());
                all.extend(new.map(|it| (id, it)));
                let index = lazy.of(all.values());
                let above = all.values().filter(|it| is_within(&key, &it.url));
                prop_assert_eq!(index.at_or_above(&key).count(), above.count());
                let pairs = all.values().flat_map(|outer| all.values().map(move |inner| (outer, inner)));
                let nested = pairs.filter(|(a, b)| is_within(&b.url, &a.url) && (a.url != b.url || a.id < b.id));
                let mut found = Vec::from_iter(index.nestings().map(|it| (it.outer, it.inner)));
                found.sort_unstable();
                prop_assert_eq!(found, Vec::from_iter(nested.map(|(outer, inner)| (outer.id, inner.id))));
            }
        }
    }
}
