//! The other ways in which a log may spell what a test asks for.
//!
//! They follow from a test when it is compiled, and are no part of it. So they reach every block that is indexed
//! already, and change nothing that nodes send or that a counting rule's life is hashed from.

use std::cell::Cell;

use crate::text::names::{Names, other_spellings, other_spellings_of_all};
use crate::text::{is_hash, parse_address, typed_hash};
use crate::{Edge, Part, Pattern, Test};

/// Whether a matcher takes other spellings.
pub struct Spellings {
    are_taken: bool,
    one_has_passed: Cell<bool>,
}

impl Spellings {
    /// Whether a condition holds with them or without. Like a reading, a spelling can find a line and never exclude one.
    #[inline]
    pub fn either_way(mut holds: impl FnMut(&Self) -> bool) -> bool {
        let [with, without] = [true, false].map(|are_taken| Self { are_taken, one_has_passed: false.into() });
        holds(&with) || with.one_has_passed.get() && holds(&without)
    }

    #[inline]
    pub(crate) fn one_passes(&self, passes: impl FnOnce() -> bool) -> bool {
        let has_passed = self.are_taken && passes();
        self.one_has_passed.update(|earlier| earlier | has_passed);
        has_passed
    }
}

/// A spelling that is taken off the log's text, since a long list would be several times as long with each put on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Variation {
    /// The address, which is the whole value, may have brackets, a port and the `::ffff:` that makes IPv6 of it.
    Port,
    /// The hash, which has this many digits, may have marks between its bytes.
    Marks(usize),
}

impl Test {
    /// A name in its other script, or a hash without the marks that it was typed with.
    pub fn respelt(&self) -> Vec<Self> {
        match self {
            Self::Domain(name) => other_spellings(name, Names::Whole).into_iter().map(Self::Domain).collect(),
            Self::Pattern(pattern) if !pattern.case_sensitive => {
                let texts = pattern.parts.iter().filter_map(|part| match part {
                    Part::Literal(text) => Some(text.as_str()),
                    _ => None,
                });
                let with = |mut texts: std::vec::IntoIter<String>| {
                    let respelt = |part: &Part| match part {
                        Part::Literal(_) => Part::Literal(texts.next().unwrap_or_default()),
                        other => other.clone(),
                    };
                    Self::Pattern(Pattern { parts: pattern.parts.iter().map(respelt).collect(), ..*pattern })
                };
                respelt_texts(&Vec::from_iter(texts)).into_iter().map(|it| with(it.into_iter())).collect()
            }
            _ => Vec::new(),
        }
    }

    pub fn variation(&self) -> Option<Variation> {
        match self {
            Self::Network { whole: true, .. } => Some(Variation::Port),
            Self::Pattern(pattern @ Pattern { start, end, case_sensitive, .. }) => {
                let text = pattern.as_literal()?.as_bytes();
                if is_hash(text) && !case_sensitive {
                    return Some(Variation::Marks(text.len()));
                }
                let is_whole = (*start, *end) == (Edge::Value, Edge::Value);
                (is_whole && parse_address(text).is_some()).then_some(Variation::Port)
            }
            _ => None,
        }
    }
}

/// As [`Test::respelt`], for text with no wildcard.
pub(crate) fn respelt_text(text: &str) -> Vec<String> {
    respelt_texts(&[text]).into_iter().flatten().collect()
}

/// For the texts between a pattern's wildcards. Each spelling has as many.
fn respelt_texts(texts: &[&str]) -> Vec<Vec<String>> {
    if texts.iter().any(|text| typed_hash(text).is_some()) {
        return vec![texts.iter().map(|&text| typed_hash(text).unwrap_or_else(|| text.to_owned())).collect()];
    }
    other_spellings_of_all(texts, Names::Dotted)
}
