//! Picks the records of a block that may match, from its raw bytes, so that a scan parses only those.

mod addresses;
mod probe;
mod regex_shape;
mod shape;

use std::cmp::Reverse;
use std::collections::BTreeSet;

use aho_corasick::{AhoCorasick, MatchKind};
use spoor_records::{Block, FieldPath, find_hidden};

use self::addresses::Addresses;
use self::probe::{Pass, Probe};
use self::regex_shape::RegexShape;
use self::shape::{Shape, range_of, ranges_of_text};
use crate::matcher::sought_bytes;
use crate::text::parted_hash;
use crate::{Expr, Leaf, Literal, Required, Test};

/// Each further pass over a block costs about as much as matching this share of its records.
const FEW_ENOUGH: usize = 32;
/// A conjunction is narrowed by at most this many of its terms.
const MAX_PASSES: usize = 3;
/// More alternatives than this are sought together, which is several times slower than seeking one.
const MAX_SEPARATE_LITERALS: usize = 5;

/// Never drops a record that matches. Share it between threads freely.
#[derive(Debug)]
pub struct Prefilter {
    /// A candidate is hit by some probe of each.
    terms: Vec<Vec<Probe>>,
}

/// Keep one per thread.
#[derive(Default)]
pub struct PrefilterBuffers {
    folded: Vec<u8>,
    marks: Vec<bool>,
    hits: Vec<bool>,
}

impl Prefilter {
    pub fn new(filter: &Expr) -> Self {
        let mut required = match as_raw(&filter.required()) {
            Required::All(terms) => terms,
            term => vec![term],
        };
        required.sort_by_cached_key(|term| Reverse(rarity(term)));
        let conjuncts = if let Expr::And(terms) = filter { terms } else { std::slice::from_ref(filter) };
        let shape = conjuncts.iter().find_map(|term| match term {
            Expr::Leaf(Leaf { test: Test::Regex(regex), .. }) => {
                Some(vec![Probe::Regex(RegexShape::of(regex)?)])
            }
            _ => None,
        });
        Self {
            terms: shape.into_iter().chain(required.into_iter().map(probes_for)).take(MAX_PASSES).collect(),
        }
    }

    /// Keeps the JSON records that may have any of these fields. None if that cannot be told from their bytes.
    pub fn for_json_keys(paths: &[&FieldPath]) -> Option<Self> {
        let probe = |path: &str| {
            // The last part of a path ends a key, and starts it or follows a dot.
            let last = path
                .rsplit('.')
                .next()
                .filter(|last| last.is_ascii() && !last.is_empty() && !last.contains(may_be_escaped))?;
            let ranges = || range_of(*b"\".").into_iter().chain(ranges_of_text(last.as_bytes()));
            // In JSON inside a string, a backslash comes before the quote.
            Some([b'"', b'\\'].map(|end| Probe::Literal {
                shape: Shape::new(ranges().chain(range_of([end]))),
                is_ascii: true,
                starts_word: false,
                ends_word: false,
            }))
        };
        let probes: Vec<_> = paths
            .iter()
            .map(|path| path.as_str())
            // A line in one of these may give any field.
            .chain(FieldPath::WRAPPERS)
            .map(probe)
            .collect::<Option<_>>()?;
        (1..=MAX_SEPARATE_LITERALS)
            .contains(&paths.len())
            .then(|| Self { terms: vec![probes.into_iter().flatten().collect()] })
    }

    /// Whether each of the block's records may match.
    pub fn marks<'a>(&self, block: &Block<'_>, buffers: &'a mut PrefilterBuffers) -> &'a [bool] {
        let PrefilterBuffers { folded, marks, hits } = buffers;
        marks.clear();
        marks.resize(block.record_count(), true);
        if self.terms.is_empty() || block.has_adjoining_records() {
            return marks;
        }
        folded.clear();
        let folds_beyond_ascii = !self.terms.iter().flatten().all(Probe::is_ascii);
        let mut pass = Pass { block, folded, unfolded: Vec::new(), folds_beyond_ascii };
        let mut used = 0;
        for probes in &self.terms {
            hits.clear();
            hits.resize(marks.len(), false);
            probes.iter().for_each(|probe| probe.mark(&mut pass, hits));
            marks.iter_mut().zip(&*hits).for_each(|(mark, hit)| *mark &= hit);
            used += 1;
            if marks.iter().filter(|marked| **marked).count() <= marks.len() / FEW_ENOUGH {
                break;
            }
        }
        pass.unfolded.into_iter().chain(block.respelt_records()).for_each(|index| marks[index] = true);
        let mut marked = 0..0;
        let seeks_spaces = self.terms[..used].iter().flatten().any(Probe::seeks_spaces);
        find_hidden(block.bytes(), seeks_spaces, |escape, hidden| {
            if !marked.contains(&escape.start)
                && self.terms[..used]
                    .iter()
                    .flatten()
                    .any(|probe| probe.may_miss(block.bytes(), &escape, hidden))
                && let Some(index) = block.index_at(escape.start)
            {
                (marks[index], marked) = (true, escape.start..block.record(index).range().end);
            }
        });
        marks
    }
}

/// Escapes of these are too common to be looked into, so nothing that is sought spans one.
fn may_be_escaped(c: char) -> bool {
    matches!(c, '"' | '\\' | '/') || c.is_ascii_control()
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
        Required::SpacedHash(digits) => Required::Literal(Literal {
            text: parted_hash(digits, " "),
            starts_word: false,
            ends_word: false,
        }),
        Required::Literal(Literal { text, starts_word, ends_word }) => {
            let fragments: Vec<&str> = text.split(may_be_escaped).collect();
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
        Required::Literal(Literal { text, .. }) | Required::SpacedHash(text) => text.len(),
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

/// Probes of which one hits any record that meets the condition.
fn probes_for(required: Required) -> Vec<Probe> {
    let (mut leaves, mut literals, mut networks) = (Vec::new(), Vec::new(), Vec::new());
    alternatives(required, &mut leaves);
    for leaf in leaves {
        match leaf {
            Required::Literal(literal) => literals.push(literal),
            Required::Network(network) => networks.push(network),
            _ => unreachable!("alternatives are leaves of the raw bytes"),
        }
    }
    let mut probes: Vec<_> = if literals.len() <= MAX_SEPARATE_LITERALS {
        let probe = |Literal { text, starts_word, ends_word }| Probe::Literal {
            shape: Shape::new(ranges_of_text(text.as_bytes())),
            is_ascii: text.is_ascii(),
            starts_word,
            ends_word,
        };
        literals.into_iter().map(probe).collect()
    } else {
        let sought = sought_bytes(literals.iter().map(|it| it.text.len()));
        // Only leftmost matching can use the vectorised searcher.
        let searcher = AhoCorasick::builder()
            .match_kind(MatchKind::LeftmostFirst)
            .build(literals.iter().map(|it| &it.text[..it.text.ceil_char_boundary(sought)]));
        let bytes: BTreeSet<u8> = literals.iter().flat_map(|it| it.text.bytes()).collect();
        vec![Probe::Literals(
            searcher.expect("an expression has under 2^31 bytes"),
            bytes.into_iter().collect(),
        )]
    };
    probes.extend((!networks.is_empty()).then(|| Probe::Addresses(Addresses::new(networks))));
    probes
}
