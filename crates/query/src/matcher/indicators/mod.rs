//! Tells which of many indicators a record holds, at a cost that hardly depends on their number.

mod anchors;
mod finder;
mod tokens;

use std::slice::from_ref;
use std::sync::{Arc, Mutex, PoisonError};

use foldhash::HashMap;
use spoor_records::Record;

use self::finder::{Buffers, Finder};
use super::Matcher;
use super::check::Context;
use crate::Spellings;
use crate::target::{Target, Url};

/// Each takes about 100 KB.
const MOST_HOSTS_COMPILED: usize = 128;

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
    /// For each host, the parts that it has there.
    parts_of_hosts: Vec<Vec<u32>>,
    /// For each host, its spellings.
    spellings: Vec<Vec<Target>>,
    /// The [`Url::stands_apart`] of hosts that have been seen.
    apart: Mutex<HashMap<u32, Arc<Option<Matcher>>>>,
}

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
        let (mut first, mut plain, mut urls) = (Vec::new(), Vec::new(), HashMap::<_, Vec<_>>::default());
        let (mut hosts, mut parts) = (Distinct::default(), Distinct::default());
        let spelt = Vec::from_iter(indicators.iter().map(|it| match it.as_ref() {
            Target::Url(url) => url.spelt_paths().collect(),
            _ => Vec::new(),
        }));
        let mut spellings = Vec::new();
        for ((target, spelt_paths), position) in indicators.iter().map(AsRef::as_ref).zip(&spelt).zip(0..) {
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
                if host as usize == spellings.len() {
                    spellings.push(url.hosts.clone());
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
        let mut parts_of_hosts = vec![Vec::new(); hosts.targets.len()];
        urls.keys().for_each(|&(host, part)| parts_of_hosts[host as usize].push(part));
        first.extend(hosts.targets);
        Self {
            first: Finder::new(&first),
            plain,
            parts: Finder::new(&parts.targets),
            urls,
            parts_of_hosts,
            spellings,
            apart: Mutex::default(),
        }
    }

    fn stands_apart(&self, host: u32, record: &Record<'_>) -> bool {
        if memchr::memmem::find(record.text(), b"://").is_none() {
            return true;
        }
        let compiled = || self.apart.lock().unwrap_or_else(PoisonError::into_inner);
        let known = compiled().get(&host).cloned();
        let matcher = known.unwrap_or_else(|| {
            let matcher = Arc::new(Matcher::new(&Url::stands_apart(&self.spellings[host as usize])).ok());
            let mut compiled = compiled();
            if compiled.len() >= MOST_HOSTS_COMPILED {
                compiled.clear();
            }
            compiled.entry(host).or_insert(matcher).clone()
        });
        Option::as_ref(&matcher).is_none_or(|matcher| {
            Spellings::either_way(|spellings| {
                matcher.matches_in(record, &mut Context::without_origin(&mut Vec::new(), spellings))
            })
        })
    }

    pub fn hosts_compiled(&self) -> usize {
        self.apart.lock().unwrap_or_else(PoisonError::into_inner).len()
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
            let holds = |part: &u32| parts.binary_search(part).is_ok();
            let mut by_bare_path = Vec::new();
            for host in hosts.iter().map(|host| host - first_host) {
                // A line may hold very many hosts and parts, and a host may have very many URLs.
                let own = &self.parts_of_hosts[host as usize][..];
                let keys = if own.len() < parts.len() { own } else { parts };
                let urls =
                    keys.iter().filter(|key| holds(key)).filter_map(|&key| self.urls.get(&(host, key)));
                for rest in urls.flatten().filter(|rest| holds(&rest.part)) {
                    match rest.has_bare_path {
                        true => by_bare_path.push((host, rest.indicator)),
                        false => found.push(rest.indicator),
                    }
                }
            }
            found.sort_unstable();
            // This test reads the whole record, so it is left for the URLs that were not found whole.
            by_bare_path.retain(|(_, indicator)| found.binary_search(indicator).is_err());
            for of_host in
                by_bare_path.chunk_by(|a, b| a.0 == b.0).filter(|it| self.stands_apart(it[0].0, record))
            {
                found.extend(of_host.iter().map(|(_, indicator)| indicator));
            }
            found.sort_unstable();
        }
        found.dedup();
        found
    }
}

/// The test of a stored list's indicators.
pub(super) struct AnyIndicator {
    targets: Arc<[Target]>,
    matcher: IndicatorMatcher,
}

impl std::fmt::Debug for AnyIndicator {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "any of {} indicators", self.targets.len())
    }
}

thread_local! {
    static BUFFERS: std::cell::RefCell<SweepBuffers> = Default::default();
}

impl AnyIndicator {
    pub fn new(targets: &Arc<[Target]>) -> Self {
        Self { targets: targets.clone(), matcher: IndicatorMatcher::new(targets) }
    }

    /// The matcher finds every spelling. Only where those do not count is each find tested as it was listed.
    pub fn is_in(&self, record: &Record<'_>, spellings: &Spellings) -> bool {
        let is_as_listed = |&at: &u32| match &self.targets[at as usize] {
            // Its spellings are a part of its search.
            Target::Url(_) => true,
            target => Matcher::new(&target.to_expr())
                .is_ok_and(|it| it.0.holds(record, &mut Context::without_origin(&mut Vec::new(), spellings))),
        };
        BUFFERS.with_borrow_mut(|buffers| {
            let found = self.matcher.find(record, buffers);
            !found.is_empty() && (spellings.one_passes(|| true) || found.iter().any(is_as_listed))
        })
    }
}
