//! Picks the records of a block that may match, from its raw bytes, so that a scan parses only those.

use std::sync::LazyLock;

use aho_corasick::{AhoCorasick, MatchKind};
use memchr::memmem::Finder;
use regex::bytes::Regex;
use spoor_records::{Block, Decoding};

use crate::matcher::NetworkSet;
use crate::text::{Found, find_addresses, fold_char, next_beyond_ascii, parse_address, word_at, word_before};
use crate::{Expr, Literal, Required};

/// Each further pass over a block costs about as much as matching this share of its records.
const FEW_ENOUGH: usize = 32;
/// A conjunction is narrowed by at most this many of its terms.
const MAX_PASSES: usize = 3;
/// No spelling of an address is longer, with a port, a joined IPv4 address and the character after them.
const LONGEST_ADDRESS: usize = 72;

/// Never drops a record that matches. Share it between threads freely. The default drops none at all.
#[derive(Debug, Default)]
pub struct Prefilter {
    probe: Option<Probe>,
    /// Few queries need more than ASCII folded, which is much quicker.
    beyond_ascii: bool,
}

/// Keep one per thread.
#[derive(Default)]
pub struct PrefilterBuffers {
    lowered: Vec<u8>,
    marks: Vec<bool>,
}

#[derive(Debug)]
enum Probe {
    All(Vec<Probe>),
    Any(Vec<Probe>),
    Literal { finder: Box<Finder<'static>>, starts_word: bool, ends_word: bool },
    Literals(AhoCorasick),
    Networks(NetworkSet),
}

impl Prefilter {
    pub fn new(filter: &Expr) -> Self {
        let required = as_raw(&filter.required());
        Self {
            beyond_ascii: !is_ascii(&required),
            probe: (!required.is_nothing()).then(|| Probe::new(required)),
        }
    }

    /// The indexes, rising, of the block's records that may match.
    pub fn candidates<'a>(
        &self,
        block: &Block<'_>,
        buffers: &'a mut PrefilterBuffers,
    ) -> impl DoubleEndedIterator<Item = usize> + use<'a> {
        let PrefilterBuffers { lowered, marks } = buffers;
        marks.clear();
        marks.resize(block.record_count(), self.probe.is_none());
        if let Some(probe) = &self.probe {
            lowered.clear();
            let decoding = block.decoding();
            let mut pass = Pass { block, decoding, lowered };
            let unfolded = if self.beyond_ascii { pass.fold_beyond_ascii() } else { Vec::new() };
            probe.mark(&mut pass, marks);
            unfolded.into_iter().for_each(|index| marks[index] = true);
            block.shared_values().for_each(|(indexes, _)| marks[indexes].fill(true));
            if decoding == Decoding::Any {
                for (mark, record) in marks.iter_mut().zip(block.records()) {
                    *mark = *mark || block.decoding_of(record) == Decoding::Any;
                }
            }
        }
        marks.iter().enumerate().filter(|(_, marked)| **marked).map(|(index, _)| index)
    }
}

/// Weakens a condition on decoded, folded text to one on raw, folded bytes.
fn as_raw(required: &Required) -> Required {
    match required {
        Required::All(terms) => Required::all(terms.iter().map(as_raw)),
        // Nearly every record has one of several single bytes, and finding that out is slow.
        Required::Any(terms) => match Required::any(terms.iter().map(as_raw)) {
            any if rarity(&any) < 2 => Required::NOTHING,
            any => any,
        },
        Required::Network(_) => required.clone(),
        Required::Literal(Literal { text, starts_word, ends_word }) => {
            let may_differ = |c: char| matches!(c, '"' | '\\' | '/') || c.is_ascii_control();
            let fragments: Vec<&str> = text.split(may_differ).collect();
            let kept = fragments.iter().enumerate().filter(|(_, fragment)| !fragment.is_empty());
            Required::all(kept.map(|(index, fragment)| {
                Required::Literal(Literal {
                    text: (*fragment).to_owned(),
                    starts_word: *starts_word && index == 0,
                    ends_word: *ends_word && index + 1 == fragments.len(),
                })
            }))
        }
    }
}

fn is_ascii(required: &Required) -> bool {
    match required {
        Required::All(terms) | Required::Any(terms) => terms.iter().all(is_ascii),
        Required::Literal(literal) => literal.text.is_ascii(),
        Required::Network(_) => true,
    }
}

/// Longer text is taken to be rarer.
fn rarity(required: &Required) -> usize {
    match required {
        Required::All(terms) => terms.iter().map(rarity).max().unwrap_or(0),
        Required::Any(terms) => terms.iter().map(rarity).min().unwrap_or(usize::MAX),
        Required::Literal(literal) => literal.text.len(),
        Required::Network(network) => 2 + usize::from(network.prefix().saturating_sub(96)) / 2,
    }
}

/// The literals and networks of which a record must hold one, keeping only the rarest term of a conjunction.
fn alternatives(required: Required, out: &mut Vec<Required>) {
    match required {
        Required::All(terms) => {
            terms.into_iter().max_by_key(rarity).into_iter().for_each(|it| alternatives(it, out))
        }
        Required::Any(terms) => terms.into_iter().for_each(|term| alternatives(term, out)),
        leaf => out.push(leaf),
    }
}

struct Pass<'a> {
    block: &'a Block<'a>,
    decoding: Decoding,
    /// Empty until a probe needs it.
    lowered: &'a mut Vec<u8>,
}

impl Pass<'_> {
    fn lower(&mut self) {
        if self.lowered.is_empty() {
            self.lowered.extend(self.block.bytes().iter().map(u8::to_ascii_lowercase));
        }
    }

    /// Folds in place, so that offsets stay true. Returns the records with a letter whose length would change.
    fn fold_beyond_ascii(&mut self) -> Vec<usize> {
        self.lower();
        let (mut unfolded, mut from) = (Vec::new(), 0);
        while let Some((at, c)) = next_beyond_ascii(self.lowered, from) {
            from = at + c.len_utf8();
            match fold_char(c) {
                folded if folded.len_utf8() == c.len_utf8() => {
                    _ = folded.encode_utf8(&mut self.lowered[at..])
                }
                _ => unfolded.extend(self.block.index_at(at)),
            }
        }
        unfolded
    }

    /// Marks each record in which `find`, given the lowered block and an offset, reports a position.
    fn mark_hits(&mut self, marks: &mut [bool], find: impl Fn(&[u8], usize) -> Option<usize>) {
        self.lower();
        let mut from = 0;
        while let Some(at) = find(self.lowered, from) {
            let Some(index) = self.block.index_at(at) else { break };
            marks[index] = true;
            let record = self.block.record(index);
            from = record.offset + record.bytes.len();
        }
    }

    fn mark_addresses(&self, marks: &mut [bool], networks: &NetworkSet) {
        let bytes = self.block.bytes();
        let mut search = |from: usize, to: usize| {
            let text = bytes.get(from..to.min(bytes.len())).unwrap_or_default();
            find_addresses(text, |Found { address, span }| {
                // A load balancer writes `2001:db8::1:443`, and only decoding tells the port from a group.
                let without_port = || {
                    let spelled = &text[span.clone()];
                    parse_address(&spelled[..spelled.iter().rposition(|&byte| byte == b':')?])
                };
                let may_match = networks.contains(address)
                    || (self.decoding != Decoding::None
                        && without_port().is_some_and(|it| networks.contains(it)));
                if may_match && let Some(index) = self.block.index_at(from + span.start) {
                    marks[index] = true;
                }
            });
        };
        search(0, bytes.len());
        if self.decoding == Decoding::None {
            return;
        }
        // In `\n10.1.2.3` the raw bytes put a letter where the decoded text has none.
        static AFTER_ESCAPE: LazyLock<Regex> =
            LazyLock::new(|| Regex::new(r"\\[bfnrtv][[:xdigit:]]{0,4}[.:]").expect("the pattern is valid"));
        for after in AFTER_ESCAPE.find_iter(bytes).map(|escape| escape.start() + 2) {
            search(after, after + LONGEST_ADDRESS);
        }
    }
}

impl Probe {
    fn new(required: Required) -> Self {
        if let Required::All(mut terms) = required {
            terms.sort_by_cached_key(|term| std::cmp::Reverse(rarity(term)));
            return Self::All(terms.into_iter().take(MAX_PASSES).map(Self::new).collect());
        }
        let (mut leaves, mut literals, mut networks) = (Vec::new(), Vec::new(), Vec::new());
        alternatives(required, &mut leaves);
        for leaf in leaves {
            match leaf {
                Required::Literal(literal) => literals.push(literal),
                Required::Network(network) => networks.push(network),
                Required::All(_) | Required::Any(_) => unreachable!("alternatives are leaves"),
            }
        }
        let text = match literals.as_slice() {
            [] => None,
            &[Literal { ref text, starts_word, ends_word }] => Some(Self::Literal {
                finder: Box::new(Finder::new(text).into_owned()),
                starts_word,
                ends_word,
            }),
            many => {
                // Only leftmost matching can use the vectorised searcher.
                let mut builder = AhoCorasick::builder();
                let searcher =
                    builder.match_kind(MatchKind::LeftmostFirst).build(many.iter().map(|it| &it.text));
                Some(Self::Literals(searcher.expect("an expression has under 2^31 bytes")))
            }
        };
        let addresses = (!networks.is_empty()).then(|| Self::Networks(NetworkSet::new(networks)));
        Self::Any(text.into_iter().chain(addresses).collect())
    }

    /// Sets the marks of candidates. A conjunction is only ever outermost, so it may clear marks too.
    fn mark(&self, pass: &mut Pass<'_>, marks: &mut [bool]) {
        match self {
            Self::All(probes) => {
                marks.fill(true);
                let mut found = vec![false; marks.len()];
                for probe in probes {
                    found.fill(false);
                    probe.mark(pass, &mut found);
                    marks.iter_mut().zip(&found).for_each(|(mark, found)| *mark &= found);
                    if marks.iter().filter(|marked| **marked).count() <= marks.len() / FEW_ENOUGH {
                        break;
                    }
                }
            }
            Self::Any(probes) => probes.iter().for_each(|probe| probe.mark(pass, marks)),
            Self::Literal { finder, starts_word, ends_word } => {
                // An escape may put a letter next to a word, so edges count only where there are none.
                let plain = pass.decoding == Decoding::None;
                pass.mark_hits(marks, |text, mut from| {
                    loop {
                        let at = from + finder.find(text.get(from..)?)?;
                        let adjoined = (*starts_word && word_before(text, at))
                            || (*ends_word && word_at(text, at + finder.needle().len()));
                        if !(plain && adjoined) {
                            return Some(at);
                        }
                        from = at + 1;
                    }
                });
            }
            Self::Literals(searcher) => {
                pass.mark_hits(marks, |text, from| Some(from + searcher.find(text.get(from..)?)?.start()));
            }
            Self::Networks(networks) => pass.mark_addresses(marks, networks),
        }
    }
}
