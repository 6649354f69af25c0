//! Many alternatives tested at the cost of one.

use aho_corasick::AhoCorasick;
use foldhash::HashSet;

use crate::text::{Address, Network, fold};
use crate::{Edge, Pattern};

/// Patterns with no wildcard inside, tested on folded text.
#[derive(Debug)]
pub(super) struct LiteralSet {
    whole: HashSet<Box<[u8]>>,
    /// The rest, with the edges of each.
    inner: Option<(AhoCorasick, Vec<(Edge, Edge)>)>,
}

impl LiteralSet {
    pub fn takes(pattern: &Pattern) -> bool {
        !pattern.case_sensitive && pattern.as_literal().is_some_and(|text| !text.is_empty())
    }

    pub fn new(patterns: &[&Pattern]) -> Self {
        let text = |pattern: &&Pattern| fold(pattern.as_literal().unwrap_or_default()).into_bytes();
        let (whole, inner): (Vec<&Pattern>, Vec<&Pattern>) =
            patterns.iter().partition(|pattern| (pattern.start, pattern.end) == (Edge::Value, Edge::Value));
        let inner = (!inner.is_empty()).then(|| {
            let searcher =
                AhoCorasick::new(inner.iter().map(text)).expect("an expression has under 2^31 bytes");
            (searcher, inner.iter().map(|pattern| (pattern.start, pattern.end)).collect())
        });
        Self { whole: whole.iter().map(text).map(Vec::into_boxed_slice).collect(), inner }
    }

    pub fn matches(&self, text: &[u8]) -> bool {
        self.whole.contains(text)
            || self.inner.as_ref().is_some_and(|(searcher, edges)| {
                searcher.find_overlapping_iter(text).any(|found| {
                    let (start, end) = edges[found.pattern()];
                    start.allows_start(text, found.start()) && end.allows_end(text, found.end())
                })
            })
    }
}

/// Sorted networks, none inside another.
#[derive(Debug)]
pub(crate) struct NetworkSet(Vec<(Address, Address)>);

impl NetworkSet {
    pub fn new(mut networks: Vec<Network>) -> Self {
        networks.sort_unstable();
        networks.dedup_by(|later, wider| wider.contains(later.first()));
        Self(networks.into_iter().map(|network| (network.first(), network.last())).collect())
    }

    #[inline]
    pub fn contains(&self, address: Address) -> bool {
        let index = self.0.partition_point(|&(_, last)| last < address);
        self.0.get(index).is_some_and(|&(first, _)| first <= address)
    }
}
