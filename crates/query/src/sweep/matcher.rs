//! Finds any number of indicators in a record at a cost that depends only on the record.
//!
//! Text indicators form a trie over tokens, stored as the hashes of its paths. It is as quick to build as
//! a hash set, which matters because every worker of a sweep builds its own.

use std::hash::BuildHasher;
use std::ops::Range;

use foldhash::fast::FixedState;
use foldhash::{HashMap, HashMapExt};
use spoor_records::Record;

use super::tokens::Tokens;
use super::{Indicator, Target};
use crate::Edge;
use crate::matcher::is_domain_at;
use crate::text::{Network, find_addresses, fold_into};

/// Share it between threads freely.
pub struct IndicatorMatcher {
    networks: HashMap<Network, Vec<u32>>,
    /// The prefix lengths in `networks`.
    prefixes: Vec<u8>,
    /// From the hash of each run of leading tokens to the indicators that have no more.
    paths: HashMap<u64, Vec<Ending>>,
    /// One bit for each hash of a first token, small enough to stay in the processor's cache.
    first_tokens: Vec<u64>,
}

struct Ending {
    indicator: u32,
    text: Box<[u8]>,
    /// The punctuation before the first token.
    lead: usize,
    is_domain: bool,
}

/// Keep one per thread.
#[derive(Default)]
pub struct SweepBuffers {
    folded: Vec<u8>,
    tokens: Tokens,
    found: Vec<u32>,
}

impl IndicatorMatcher {
    pub fn new(indicators: &[Indicator]) -> Self {
        let mut matcher = Self {
            networks: HashMap::new(),
            prefixes: Vec::new(),
            paths: HashMap::new(),
            first_tokens: vec![0; (indicators.len() / 2).next_power_of_two().max(64)],
        };
        let mut tokens = Tokens::default();
        for (indicator, position) in indicators.iter().zip(0..) {
            match &indicator.target {
                Target::Network(network) => {
                    matcher.networks.entry(*network).or_default().push(position);
                    matcher.prefixes.push(network.prefix());
                }
                Target::Domain(text) => matcher.insert(position, text.as_bytes(), true, &mut tokens),
                Target::Word(text) => matcher.insert(position, text.as_bytes(), false, &mut tokens),
            }
        }
        matcher.prefixes.sort_unstable();
        matcher.prefixes.dedup();
        matcher
    }

    fn insert(&mut self, indicator: u32, text: &[u8], is_domain: bool, tokens: &mut Tokens) {
        tokens.read(text);
        let Some(first) = tokens.iter().next() else { return };
        let (word, bit) = self.first_token_bit(text, first.clone());
        self.first_tokens[word] |= bit;
        let path = tokens.iter().fold(0, |path, token| {
            let path = extend(path, &text[token]);
            self.paths.entry(path).or_default();
            path
        });
        self.paths.entry(path).or_default().push(Ending {
            indicator,
            text: text.into(),
            lead: first.start,
            is_domain,
        });
    }

    /// Goes by the token's length and first eight bytes, which takes no branch that depends on them.
    #[inline]
    fn first_token_bit(&self, text: &[u8], token: Range<usize>) -> (usize, u64) {
        let rest = &text[token.start..];
        let padded = || std::array::from_fn(|at| rest.get(at).copied().unwrap_or(0));
        let head = u64::from_le_bytes(rest.first_chunk().copied().unwrap_or_else(padded));
        let key = (head << (64 - 8 * token.len().min(8))).rotate_left(token.len() as u32);
        let hash = FixedState::default().hash_one(key);
        ((hash >> 6) as usize & (self.first_tokens.len() - 1), 1 << (hash & 63))
    }

    /// The positions, rising, of the indicators that the record holds.
    pub fn find<'a>(&self, record: &Record<'_>, buffers: &'a mut SweepBuffers) -> &'a [u32] {
        // The text holds every piece and seldom needs a parse, but a phrase in it may span two.
        buffers.found.clear();
        self.search(record.text(), buffers);
        if !buffers.found.is_empty() {
            buffers.found.clear();
            record.pieces().for_each(|piece| self.search(piece, buffers));
            buffers.found.sort_unstable();
            buffers.found.dedup();
        }
        &buffers.found
    }

    fn search(&self, text: &[u8], SweepBuffers { folded, tokens, found }: &mut SweepBuffers) {
        if !self.prefixes.is_empty() {
            find_addresses(text, |sighting| {
                let networks = self.prefixes.iter().map(|&prefix| Network::new(sighting.address, prefix));
                found.extend(networks.filter_map(|network| self.networks.get(&network)).flatten());
            });
        }
        if self.paths.is_empty() {
            return;
        }
        folded.clear();
        fold_into(text, folded);
        tokens.read(folded);
        let mut rest = tokens.iter();
        while let Some(first) = rest.next() {
            let (word, bit) = self.first_token_bit(folded, first.clone());
            if self.first_tokens[word] & bit == 0 {
                continue;
            }
            let (mut path, mut following) = (extend(0, &folded[first.clone()]), rest.clone());
            while let Some(endings) = self.paths.get(&path) {
                found.extend(
                    endings.iter().filter(|it| it.stands_at(folded, first.start)).map(|it| it.indicator),
                );
                let Some(next) = following.next() else { break };
                path = extend(path, &folded[next]);
            }
        }
    }
}

impl Ending {
    fn stands_at(&self, text: &[u8], first_token: usize) -> bool {
        first_token.checked_sub(self.lead).is_some_and(|start| {
            let end = start + self.text.len();
            text[start..].starts_with(&self.text)
                && match self.is_domain {
                    true => is_domain_at(text, start, end),
                    false => Edge::Word.allows_start(text, start) && Edge::Word.allows_end(text, end),
                }
        })
    }
}

#[inline]
fn extend(path: u64, token: &[u8]) -> u64 {
    FixedState::with_seed(path).hash_one(token)
}
