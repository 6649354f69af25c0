//! Tells which of many indicators a record holds, at a cost that hardly depends on their number.

mod anchors;
mod finder;
mod tokens;

use std::slice::from_ref;
use std::sync::OnceLock;

use foldhash::HashMap;
use spoor_records::Record;

use self::finder::{Buffers, Finder};
use super::Matcher;
use crate::target::{Target, Url};

/// Finds any number of indicators in a record. Share it between threads freely.
///
/// The parts of URLs are looked for only in records that hold one of their hosts, since paths are often common.
pub struct IndicatorMatcher {
    /// Each indicator that is no URL, then each host of a URL once.
    first: Finder,
    /// The position among the indicators of each of the former.
    plain: Vec<u32>,
    parts: Finder,
    /// From a host and a part to the indicators that they may complete, each with what it still needs.
    urls: HashMap<(u32, u32), Vec<Rest>>,
    /// For each host.
    apart: Vec<Apart>,
}

impl std::fmt::Debug for IndicatorMatcher {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("IndicatorMatcher").finish_non_exhaustive()
    }
}

/// A host's spellings and their [`Url::stands_apart`], which few ever need compiled.
struct Apart(Vec<Target>, OnceLock<Option<Box<Matcher>>>);

struct Rest {
    indicator: u32,
    part: u32,
    has_bare_path: bool,
}

/// Keep one per thread.
#[derive(Default)]
pub struct SweepBuffers {
    first: Buffers,
    parts: Buffers,
    found: Vec<u32>,
}

#[derive(Default)]
struct Distinct<'a> {
    targets: Vec<&'a Target>,
    numbers: HashMap<&'a Target, u32>,
}

impl<'a> Distinct<'a> {
    fn number(&mut self, target: &'a Target) -> u32 {
        *self.numbers.entry(target).or_insert_with(|| {
            self.targets.push(target);
            self.targets.len() as u32 - 1
        })
    }
}

impl IndicatorMatcher {
    pub fn new(indicators: &[impl AsRef<Target>]) -> Self {
        let indicators = Vec::from_iter(indicators.iter().map(AsRef::as_ref));
        let (mut first, mut plain, mut urls) = (Vec::new(), Vec::new(), HashMap::<_, Vec<_>>::default());
        let (mut hosts, mut parts) = (Distinct::default(), Distinct::default());
        let spelt = Vec::from_iter(indicators.iter().map(|it| match it {
            Target::Url(url) => url.spelt_paths().collect(),
            _ => Vec::new(),
        }));
        let mut apart = Vec::new();
        for ((&target, spelt_paths), position) in indicators.iter().zip(&spelt).zip(0..) {
            let url = match target {
                Target::Url(url) if !url.is_only_host() => url,
                _ => {
                    let spellings = if let Target::Url(url) = target { &url.hosts } else { from_ref(target) };
                    first.extend(spellings);
                    plain.resize(first.len(), position);
                    continue;
                }
            };
            let [paths, queries] = [spelt_paths, &url.queries]
                .map(|list| Vec::from_iter(list.iter().map(|it| parts.number(it))));
            for host in url.hosts.iter().map(|host| hosts.number(host)) {
                if host as usize == apart.len() {
                    apart.push(Apart(url.hosts.clone(), OnceLock::new()));
                }
                // Many URLs may share a script and differ in their queries, so those are the key.
                let (keys, others) = if queries.is_empty() { (&paths, &queries) } else { (&queries, &paths) };
                for key in keys {
                    let others = if others.is_empty() { from_ref(key) } else { others };
                    let rest = |&part: &u32| {
                        let path = if queries.is_empty() { *key } else { part };
                        let has_bare_path = !paths.is_empty() && parts.targets[path as usize].is_bare_path();
                        Rest { indicator: position, part, has_bare_path }
                    };
                    urls.entry((host, *key)).or_default().extend(others.iter().map(rest));
                }
            }
        }
        first.extend(hosts.targets);
        Self { first: Finder::new(&first), plain, parts: Finder::new(&parts.targets), urls, apart }
    }

    fn stands_apart(&self, host: u32, record: &Record<'_>) -> bool {
        let Apart(spellings, matcher) = &self.apart[host as usize];
        let matcher = matcher.get_or_init(|| Matcher::new(&Url::stands_apart(spellings)).ok().map(Box::new));
        matcher.as_ref().is_none_or(|matcher| matcher.matches_with(record, &mut Vec::new()))
    }

    /// The positions, rising, of the indicators that the record holds.
    pub fn find<'a>(&self, record: &Record<'_>, buffers: &'a mut SweepBuffers) -> &'a [u32] {
        let SweepBuffers { first, parts, found } = buffers;
        let (first, first_host) = (self.first.find(record, first), self.plain.len() as u32);
        let (plain, hosts) = first.split_at(first.partition_point(|&at| at < first_host));
        found.clear();
        found.extend(plain.iter().map(|&at| self.plain[at as usize]));
        if !hosts.is_empty() {
            let parts = self.parts.find(record, parts);
            let pairs =
                hosts.iter().flat_map(|host| parts.iter().map(move |part| (host - first_host, *part)));
            for (host, part) in pairs {
                let holds = |rest: &&Rest| {
                    parts.binary_search(&rest.part).is_ok()
                        && (!rest.has_bare_path || self.stands_apart(host, record))
                };
                let urls = self.urls.get(&(host, part)).into_iter().flatten();
                found.extend(urls.filter(holds).map(|rest| rest.indicator));
            }
            found.sort_unstable();
        }
        found.dedup();
        found
    }
}
