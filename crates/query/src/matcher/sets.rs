//! Many alternatives tested at the cost of one.

use std::sync::{Arc, Mutex, PoisonError};

use aho_corasick::AhoCorasick;
use foldhash::HashSet;

use crate::text::{Address, Network, fold};
use crate::{Edge, Pattern};

/// An automaton takes 40 bytes for each of its literals' while it is built. Past this many, it seeks only their heads.
const AUTOMATON_TEXT_BYTES_MAX: usize = 64 << 10;
const HEAD_BYTES: usize = 8;

/// How much of each of these literals an automaton is to seek.
pub(crate) fn sought_bytes(lengths: impl Iterator<Item = usize>) -> usize {
    if lengths.sum::<usize>() > AUTOMATON_TEXT_BYTES_MAX { HEAD_BYTES } else { usize::MAX }
}

/// Keeps one of each long table, for all who build an equal one.
pub struct Interner<T>(Mutex<Vec<Arc<T>>>);

impl<T> Default for Interner<T> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<T: PartialEq> Interner<T> {
    pub fn intern(&self, table: Arc<T>, entries: usize) -> Arc<T> {
        /// Shorter ones are small, and too many to compare each with all.
        const ENTRIES_MIN: usize = 500;
        if entries < ENTRIES_MIN {
            return table;
        }
        let mut known = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(equal) = known.iter().find(|it| **it == table) {
            return equal.clone();
        }
        known.push(table.clone());
        table
    }
}

/// For [`super::Matcher::sharing`].
#[derive(Default)]
pub struct SharedLists(pub(super) Interner<LiteralSet>);

/// Patterns with no wildcard inside, tested on folded text.
#[derive(Debug)]
pub(super) struct LiteralSet {
    whole: HashSet<Box<[u8]>>,
    /// The rest, sorted.
    inner: Vec<Inner>,
    /// Finds their heads. Those with head `i` are `inner[starts[i]..starts[i + 1]]`.
    searcher: Option<AhoCorasick>,
    starts: Vec<usize>,
}

#[derive(Debug, PartialEq)]
struct Inner {
    text: Box<[u8]>,
    start: Edge,
    end: Edge,
}

impl PartialEq for LiteralSet {
    fn eq(&self, other: &Self) -> bool {
        self.inner == other.inner && self.whole == other.whole
    }
}

impl LiteralSet {
    pub fn count(&self) -> usize {
        self.whole.len() + self.inner.len()
    }

    pub fn takes(pattern: &Pattern) -> bool {
        !pattern.case_sensitive && pattern.as_literal().is_some_and(|text| !text.is_empty())
    }

    pub fn new(patterns: &[&Pattern]) -> Self {
        let text = |pattern: &&Pattern| fold(pattern.as_literal().unwrap_or_default()).into_bytes();
        let (whole, inner): (Vec<&Pattern>, Vec<&Pattern>) =
            patterns.iter().partition(|pattern| (pattern.start, pattern.end) == (Edge::Value, Edge::Value));
        let mut inner = Vec::from_iter(inner.iter().map(|it| Inner {
            text: text(it).into(),
            start: it.start,
            end: it.end,
        }));
        inner.sort_unstable_by(|a, b| a.text.cmp(&b.text));
        let sought = sought_bytes(inner.iter().map(|it| it.text.len()));
        let head = |at: usize| &inner[at].text[..inner[at].text.len().min(sought)];
        let mut starts = Vec::from_iter((0..inner.len()).filter(|&at| at == 0 || head(at) != head(at - 1)));
        let searcher = (!inner.is_empty()).then(|| {
            AhoCorasick::new(starts.iter().map(|&at| head(at))).expect("an expression has under 2^31 bytes")
        });
        starts.push(inner.len());
        Self { whole: whole.iter().map(text).map(Vec::into_boxed_slice).collect(), inner, searcher, starts }
    }

    pub fn matches(&self, text: &[u8]) -> bool {
        self.whole.contains(text)
            || self.searcher.as_ref().is_some_and(|searcher| {
                searcher.find_overlapping_iter(text).any(|found| {
                    let head = found.pattern().as_usize();
                    any_stands_at(&self.inner[self.starts[head]..self.starts[head + 1]], text, found.start())
                })
            })
    }
}

/// The literals are sorted, so those that the text goes on with come before it, longest last.
fn any_stands_at(mut literals: &[Inner], text: &[u8], start: usize) -> bool {
    let mut rest = &text[start..];
    while let [before @ .., last] = &literals[..literals.partition_point(|it| *it.text <= *rest)] {
        let shared = last.text.iter().zip(rest).take_while(|(a, b)| a == b).count();
        if shared == last.text.len()
            && last.start.allows_start(text, start)
            && last.end.allows_end(text, start + shared)
        {
            return true;
        }
        (literals, rest) = (before, &rest[..shared]);
    }
    false
}

/// For IPv6 and for IPv4, sorted networks, none inside another.
#[derive(Debug)]
pub(crate) struct NetworkSet([Vec<(Address, Address)>; 2]);

impl NetworkSet {
    pub fn new(mut networks: Vec<Network>) -> Self {
        networks.sort_unstable_by_key(|&network| (network.is_ipv4(), network));
        networks.dedup_by(|later, wider| wider.is_ipv4() == later.is_ipv4() && wider.contains(later.first()));
        Self([false, true].map(|is_ipv4| {
            networks.iter().filter(|it| it.is_ipv4() == is_ipv4).map(|it| (it.first(), it.last())).collect()
        }))
    }

    /// In some spelling.
    #[inline]
    pub fn contains(&self, address: Address) -> bool {
        self.0.iter().any(|ranges| Self::is_in(ranges, address))
    }

    /// As [`Network::holds`].
    #[inline]
    pub fn holds(&self, address: Address, spelling: &[u8]) -> bool {
        let [ipv6, ipv4] = &self.0;
        Self::is_in(ipv4, address) || Self::is_in(ipv6, address) && spelling.contains(&b':')
    }

    #[inline]
    fn is_in(ranges: &[(Address, Address)], address: Address) -> bool {
        let index = ranges.partition_point(|&(_, last)| last < address);
        ranges.get(index).is_some_and(|&(first, _)| first <= address)
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::seq::IndexedRandom;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn a_set_that_seeks_only_heads_finds_what_its_literals_do() {
        let mut random = StdRng::seed_from_u64(1);
        let text = |random: &mut StdRng, parts| {
            let parts = 0..random.random_range(parts);
            String::from_iter(parts.map(|_| *["aaaaa", "aaaaa", "b", " ", "é"].choose(random).unwrap()))
        };
        let mut hits = 0;
        for _ in 0..20 {
            let pattern = |_| {
                let [start, end] =
                    [(); 2].map(|()| *[Edge::Open, Edge::Word, Edge::Value].choose(&mut random).unwrap());
                Pattern::literal(start, &text(&mut random, 3..8), end)
            };
            let patterns = Vec::from_iter((0..100).map(pattern));
            let long = Pattern::substring(&"z".repeat(AUTOMATON_TEXT_BYTES_MAX));
            let set = LiteralSet::new(&Vec::from_iter(patterns.iter().chain([&long])));
            for _ in 0..500 {
                let line = text(&mut random, 1..10).into_bytes();
                let stands = |pattern: &Pattern| {
                    let literal = pattern.as_literal().unwrap().as_bytes();
                    (0..line.len()).any(|at| {
                        line[at..].starts_with(literal)
                            && pattern.start.allows_start(&line, at)
                            && pattern.end.allows_end(&line, at + literal.len())
                    })
                };
                assert_eq!(set.matches(&line), patterns.iter().any(stands));
                hits += usize::from(set.matches(&line));
            }
        }
        assert!((1000..9000).contains(&hits), "{hits}");
    }
}
