//! Finds any number of indicators in a record at a cost that depends only on the record.
//!
//! Text indicators form a trie over tokens, stored as the hashes of its paths. It is as quick to build as
//! a hash set, which matters because every worker of a sweep builds its own.

use std::hash::BuildHasher;
use std::ops::Range;

use foldhash::fast::FixedState;
use foldhash::{HashMap, HashMapExt};
use spoor_records::Record;
use spoor_records::vector::below;

use super::anchors::{Anchors, Bloom, head};
use super::tokens::Tokens;
use crate::matcher::is_domain_at;
use crate::pattern::folder_ends;
use crate::spellings::respelt_text;
use crate::text::names::{Names, other_spellings};
use crate::text::{Mac, Network, find_addresses, find_macs, find_parted_hashes, fold_into, note_hash_length};
use crate::{Edge, Target};

pub(super) struct Finder {
    /// To the last entry of each.
    networks: HashMap<Network, u32>,
    /// The prefix lengths in `networks`.
    prefixes: Vec<u8>,
    known_networks: Bloom,
    /// Their digits in a row are among the texts.
    macs: HashMap<Mac, Vec<u32>>,
    /// From the hash of each run of leading tokens to the last entry that has no more, or `NONE`.
    paths: HashMap<u64, u32>,
    first_tokens: Bloom,
    anchors: Anchors,
    entries: Vec<Entry>,
    hash_lengths: Vec<usize>,
    /// Of all text indicators, one after another.
    texts: Vec<u8>,
}

const NONE: u32 = u32::MAX;
/// Each takes an entry. Longer indicators that start alike are told apart by their text.
const MOST_TOKENS_IN_A_PATH: usize = 12;

/// One for each spelling of an indicator. They hold no allocation of their own, which would be most of the cost of building.
#[derive(Default)]
struct Entry {
    indicator: u32,
    /// The entry before it with the same network or path, or `NONE`.
    previous: u32,
    text: Range<u32>,
    /// The punctuation before the first token.
    lead: u32,
    is_domain: bool,
}

#[derive(Default)]
pub(super) struct Buffers {
    folded: Vec<u8>,
    tokens: Tokens,
    found: Vec<u32>,
}

impl Finder {
    pub fn new(indicators: &[&Target]) -> Self {
        let networks = indicators.iter().filter(|it| matches!(it, Target::Network(_))).count();
        let texts = indicators.len() - networks;
        let length =
            |it: &&Target| if let Target::Domain(text) | Target::Word(text) = it { text.len() } else { 0 };
        let mut matcher = Self {
            networks: HashMap::with_capacity(networks),
            prefixes: Vec::new(),
            known_networks: Bloom::for_keys(networks),
            macs: HashMap::new(),
            paths: HashMap::with_capacity(2 * texts),
            first_tokens: Bloom::for_keys(texts),
            anchors: Anchors::new(texts),
            entries: Vec::with_capacity(indicators.len()),
            hash_lengths: Vec::new(),
            texts: Vec::with_capacity(indicators.iter().map(length).sum()),
        };
        let mut tokens = Tokens::default();
        for (target, indicator) in indicators.iter().zip(0..) {
            let (text, others, is_domain) = match target {
                Target::Network(network) => {
                    matcher.insert_network(indicator, *network);
                    continue;
                }
                Target::Domain(text) => (&**text, other_spellings(text, Names::Whole), true),
                Target::Word(text) => (&**text, respelt_text(text), false),
                Target::Mac(mac, _) => {
                    matcher.macs.entry(*mac).or_default().push(indicator);
                    (mac.digits(), Vec::new(), false)
                }
                Target::Url(_) => unreachable!("a URL is found by its parts"),
            };
            for text in others.iter().map(String::as_str).chain([text]) {
                matcher.insert(
                    Entry { indicator, is_domain, ..Entry::default() },
                    text.as_bytes(),
                    &mut tokens,
                );
            }
        }
        matcher
    }

    fn insert_network(&mut self, indicator: u32, network: Network) {
        if !self.prefixes.contains(&network.prefix()) {
            self.prefixes.push(network.prefix());
        }
        self.known_networks.add(key_of_network(network));
        let previous = self.networks.insert(network, self.entries.len() as u32).unwrap_or(NONE);
        self.entries.push(Entry { indicator, previous, ..Entry::default() });
    }

    fn insert(&mut self, entry: Entry, text: &[u8], tokens: &mut Tokens) {
        tokens.read(text);
        let Some(first) = tokens.iter().next() else { return };
        note_hash_length(text, &mut self.hash_lengths);
        self.anchors.add(text);
        self.first_tokens.add(key_of_token(text, &first));
        let path = tokens.iter().take(MOST_TOKENS_IN_A_PATH).fold(0, |path, token| {
            let path = extend(path, &text[token]);
            self.paths.entry(path).or_insert(NONE);
            path
        });
        let start = self.texts.len() as u32;
        self.texts.extend_from_slice(text);
        let previous = self.paths.insert(path, self.entries.len() as u32).unwrap_or(NONE);
        let (text, lead) = (start..self.texts.len() as u32, first.start as u32);
        self.entries.push(Entry { previous, text, lead, ..entry });
    }

    /// The positions, rising, of the indicators that the record holds.
    pub fn find<'a>(&self, record: &Record<'_>, buffers: &'a mut Buffers) -> &'a [u32] {
        let text = record.text();
        buffers.found.clear();
        if !self.paths.is_empty() && self.anchors.may_be_in(text) {
            self.find_texts(text, record, buffers);
        }
        // The text holds every piece and seldom needs a parse, but a phrase in it may span two.
        if !buffers.found.is_empty() {
            buffers.found.clear();
            record.pieces().for_each(|piece| self.find_texts(piece, record, buffers));
        }
        if !self.hash_lengths.is_empty() {
            find_parted_hashes(text, record, &self.hash_lengths, |digits, _| {
                self.find_texts(digits, record, buffers)
            });
        }
        self.find_networks(record, &mut buffers.found);
        if !self.macs.is_empty() {
            find_macs(text, |mac, _| buffers.found.extend(self.macs.get(&mac).into_iter().flatten()));
        }
        buffers.found.sort_unstable();
        buffers.found.dedup();
        &buffers.found
    }

    fn find_networks(&self, record: &Record<'_>, found: &mut Vec<u32>) {
        if self.prefixes.is_empty() {
            return;
        }
        find_addresses(record.text(), |sighting| {
            for network in self.prefixes.iter().map(|&prefix| Network::new(sighting.address, prefix)) {
                if self.known_networks.may_have(key_of_network(network))
                    && network.holds(sighting.address, &record.text()[sighting.span.clone()])
                    && sighting.counts_in(record)
                {
                    let last = self.networks.get(&network).copied().unwrap_or(NONE);
                    found.extend(self.chain(last).map(|entry| entry.indicator));
                }
            }
        });
    }

    fn find_texts(&self, text: &[u8], record: &Record<'_>, Buffers { folded, tokens, found }: &mut Buffers) {
        folded.clear();
        fold_into(text, folded);
        tokens.read(folded);
        let mut rest = tokens.iter();
        while let Some(first) = rest.next() {
            if !self.first_tokens.may_have(key_of_token(folded, &first)) {
                continue;
            }
            let (mut path, mut following) = (extend(0, &folded[first.clone()]), rest.clone());
            while let Some(&last) = self.paths.get(&path) {
                let standing = self.chain(last).filter(|it| self.stands_at(it, folded, first.start, record));
                found.extend(standing.map(|entry| entry.indicator));
                let Some(next) = following.next() else { break };
                path = extend(path, &folded[next]);
            }
        }
    }

    fn chain(&self, last: u32) -> impl Iterator<Item = &Entry> {
        let entry = |at: u32| self.entries.get(at as usize);
        std::iter::successors(entry(last), move |later| entry(later.previous))
    }

    fn stands_at(&self, entry: &Entry, text: &[u8], first_token: usize, record: &Record<'_>) -> bool {
        let own = &self.texts[entry.text.start as usize..entry.text.end as usize];
        first_token.checked_sub(entry.lead as usize).is_some_and(|start| {
            let end = start + own.len();
            text[start..].starts_with(own)
                && match entry.is_domain {
                    true => is_domain_at(text, start, end, record),
                    false => {
                        let (opens_start, opens_end) = folder_ends(own, own);
                        (opens_start || Edge::Word.allows_start(text, start))
                            && (opens_end || Edge::Word.allows_end(text, end))
                    }
                }
        })
    }
}

#[inline]
fn key_of_network(network: Network) -> u64 {
    network.first() as u64 ^ ((network.first() >> 64) as u64).rotate_left(17)
}

/// Goes by the token's length and first eight bytes, which takes no branch that depends on them.
#[inline]
fn key_of_token(text: &[u8], token: &Range<usize>) -> u64 {
    (head(text, token.start) & below(8 * token.len().min(8))).wrapping_add(token.len() as u64)
}

#[inline]
fn extend(path: u64, token: &[u8]) -> u64 {
    FixedState::with_seed(path).hash_one(token)
}
