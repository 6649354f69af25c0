//! Picks the records of a block that may match, from its raw bytes, so that a scan parses only those.

use aho_corasick::{AhoCorasick, MatchKind};
use memchr::memmem::Finder;
use spoor_records::{Block, Decoding};

use crate::matcher::NetworkSet;
use crate::text::{find_addresses, word_at, word_before};
use crate::{Expr, Literal, Required};

/// Each further pass over a block costs about as much as matching this share of its records.
const FEW_ENOUGH: usize = 32;
/// A conjunction is narrowed by at most this many of its terms.
const MAX_PASSES: usize = 3;
/// No spelling of an address is longer, with a port and the byte after it.
const LONGEST_ADDRESS: usize = 64;

/// Never drops a record that matches. Share it between threads freely.
#[derive(Debug)]
pub struct Prefilter(Option<Probe>);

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
        Self((!required.is_nothing()).then(|| Probe::new(required)))
    }

    /// The indexes, rising, of the block's records that may match.
    pub fn candidates<'a>(
        &self,
        block: &Block<'_>,
        buffers: &'a mut PrefilterBuffers,
    ) -> impl DoubleEndedIterator<Item = usize> + use<'a> {
        let PrefilterBuffers { lowered, marks } = buffers;
        marks.clear();
        marks.resize(block.record_count(), self.0.is_none());
        if let Some(probe) = &self.0 {
            lowered.clear();
            let decoding = block.decoding();
            probe.mark(&mut Pass { block, decoding, lowered }, marks);
            if decoding == Decoding::Any {
                for (mark, record) in marks.iter_mut().zip(block.records()) {
                    *mark = *mark || block.decoding_of(record) == Decoding::Any;
                }
            }
        }
        marks.iter().enumerate().filter(|(_, marked)| **marked).map(|(index, _)| index)
    }
}

/// Weakens a condition on decoded, folded text to one on raw bytes with ASCII case ignored.
fn as_raw(required: &Required) -> Required {
    match required {
        Required::All(terms) => Required::all(terms.iter().map(as_raw)),
        Required::Any(terms) => Required::any(terms.iter().map(as_raw)),
        Required::Network(_) => required.clone(),
        Required::Literal(Literal { text, starts_word, ends_word }) => {
            let has_case = |c: char| !c.is_ascii() && (c.is_lowercase() || c.is_uppercase());
            let may_differ = |c: char| matches!(c, '"' | '\\' | '/') || c.is_ascii_control() || has_case(c);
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
    /// Marks each record in which `find`, given the lowered block and an offset, reports a position.
    fn mark_hits(&mut self, marks: &mut [bool], find: impl Fn(&[u8], usize) -> Option<usize>) {
        if self.lowered.is_empty() {
            self.lowered.extend(self.block.bytes().iter().map(u8::to_ascii_lowercase));
        }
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
            find_addresses(bytes.get(from..to.min(bytes.len())).unwrap_or_default(), |found| {
                if networks.contains(found.address)
                    && let Some(index) = self.block.index_at(from + found.span.start)
                {
                    marks[index] = true;
                }
            });
        };
        search(0, bytes.len());
        if self.decoding == Decoding::None {
            return;
        }
        // In `\n10.1.2.3` the raw bytes put a letter where the decoded text has none.
        for at in memchr::memchr_iter(b'\\', bytes) {
            let after = match bytes.get(at + 1) {
                Some(b'b' | b'f' | b'n' | b'r' | b't' | b'v') => at + 2,
                Some(b'x') => at + 4,
                Some(b'u') => at + 6,
                _ => continue,
            };
            if bytes.get(after).is_some_and(|&byte| byte.is_ascii_hexdigit() || byte == b':') {
                search(after, after + LONGEST_ADDRESS);
            }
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
