//! One search through a block, which marks the records that it hits.

use std::ops::Range;

use aho_corasick::AhoCorasick;
use spoor_records::{Block, Hidden, find_hidden};

use super::addresses::Addresses;
use super::regex_shape::RegexShape;
use super::shape::Shape;
use crate::text::{fold_char, fold_into, next_beyond_ascii, word_at, word_before};

const LONGEST_ESCAPE: usize = r"\u0000".len();

#[derive(Debug)]
pub(super) enum Probe {
    Literal {
        shape: Shape,
        is_ascii: bool,
        starts_word: bool,
        ends_word: bool,
    },
    /// With all the bytes that they are made of.
    Literals(AhoCorasick, Vec<u8>),
    Regex(RegexShape),
    Addresses(Addresses),
}

pub(super) struct Pass<'a> {
    pub block: &'a Block<'a>,
    /// The block with its case folded in place. Empty until a probe needs it.
    pub folded: &'a mut Vec<u8>,
    /// The records with a letter that folding would make longer or shorter.
    pub unfolded: Vec<usize>,
    pub folds_beyond_ascii: bool,
}

impl Pass<'_> {
    fn folded(&mut self) -> &[u8] {
        if self.folded.is_empty() {
            self.folded.extend(self.block.bytes().iter().map(u8::to_ascii_lowercase));
            let mut from = 0;
            while self.folds_beyond_ascii
                && let Some((at, c)) = next_beyond_ascii(self.folded, from)
            {
                from = at + c.len_utf8();
                match fold_char(c) {
                    folded if folded.len_utf8() == c.len_utf8() => {
                        _ = folded.encode_utf8(&mut self.folded[at..])
                    }
                    _ => self.unfolded.extend(self.block.index_at(at)),
                }
            }
        }
        self.folded
    }
}

impl Probe {
    pub fn is_ascii(&self) -> bool {
        match self {
            Self::Literal { is_ascii, .. } => *is_ascii,
            Self::Literals(_, bytes) => bytes.is_ascii(),
            Self::Regex(_) | Self::Addresses(_) => true,
        }
    }

    pub fn seeks_spaces(&self) -> bool {
        match self {
            Self::Literal { shape, .. } | Self::Regex(RegexShape { shape, .. }) => shape.may_hold(b' ', &[]),
            Self::Literals(_, bytes) => bytes.contains(&b' '),
            Self::Addresses(_) => false,
        }
    }

    /// Whether this escape could keep it from a record that matches.
    pub fn may_miss(&self, bytes: &[u8], escape: &Range<usize>, hidden: Hidden) -> bool {
        // It is in the text as it stands here, up to where another escape may start.
        let plain = || {
            let after = &bytes[escape.end..bytes.len().min(escape.end + 8)];
            let may_start_escape = |byte: &u8| matches!(byte, b'\\' | b'%' | b'+' | b'#' | 0x80..);
            &after[..after.iter().position(may_start_escape).unwrap_or(after.len())]
        };
        match (self, hidden) {
            (_, Hidden::Anything) | (Self::Addresses(_), Hidden::Mark(b'.' | b':')) => true,
            (Self::Addresses(_), _) => {
                // The escape's own digits would seem to adjoin an address that follows it.
                plain().iter().find(|byte| !byte.is_ascii_hexdigit()).is_some_and(|byte| b":.".contains(byte))
            }
            (Self::Literal { shape, .. } | Self::Regex(RegexShape { shape, .. }), Hidden::Mark(mark)) => {
                shape.may_hold(mark, plain())
            }
            (Self::Literals(_, bytes), Hidden::Mark(mark)) => bytes.contains(&mark),
            (Self::Regex(regex), Hidden::BeyondAscii(c)) => c.is_none_or(|c| regex.is_stretched_by(c)),
            (_, Hidden::BeyondAscii(_)) => !self.is_ascii(),
        }
    }

    pub fn mark(&self, pass: &mut Pass<'_>, marks: &mut [bool]) {
        let block = pass.block;
        let needs_folding = matches!(self, Self::Literals(..)) || !self.is_ascii();
        let mut index = 0;
        self.find(if needs_folding { pass.folded() } else { block.bytes() }, |at| {
            // Hits mostly come in order, and when there are many, close together.
            let holds_it = |index: &usize| block.record(*index).range().contains(&at);
            let near = (index..marks.len()).take(3).find(holds_it);
            let Some(found) = near.or_else(|| block.index_at(at)) else { return block.bytes().len() };
            (index, marks[found]) = (found, true);
            block.record(found).range().end
        });
        let mut folded = Vec::new();
        for (indexes, value) in block.shared_values() {
            find_hidden(value, true, |_, _| marks[indexes.clone()].fill(true));
            folded.clear();
            fold_into(value, &mut folded);
            self.find(&folded, |_| {
                marks[indexes.clone()].fill(true);
                folded.len()
            });
        }
    }

    /// `hit` is given a place, and says up to where further hits are of no interest.
    fn find(&self, text: &[u8], mut hit: impl FnMut(usize) -> usize) {
        let mut search = |find: &dyn Fn(usize) -> Option<usize>| {
            let mut from = 0;
            while let Some(at) = find(from) {
                from = hit(at).max(at + 1);
            }
        };
        match self {
            Self::Literal { shape, starts_word, ends_word, .. } => search(&|from| {
                // The letter before a word may be the end of an escape, or of a code page's character.
                let follows_word = |at: usize| {
                    let before = &text[at.saturating_sub(LONGEST_ESCAPE)..at];
                    word_before(text, at)
                        && !matches!(before, [.., 0x80..=0xff, 0..0x80])
                        && !before.iter().any(|byte| b"\\%#".contains(byte))
                };
                let is_adjoined =
                    |at| *starts_word && follows_word(at) || *ends_word && word_at(text, at + shape.length());
                shape.places(text, from).find(|&at| !is_adjoined(at))
            }),
            Self::Literals(searcher, _) => {
                search(&|from| Some(from + searcher.find(text.get(from..)?)?.start()))
            }
            Self::Regex(regex) => {
                search(&|from| regex.shape.find(text, from));
                search(&|from| regex.find_stretching(text, from));
            }
            Self::Addresses(addresses) => addresses.find(text, |at| _ = hit(at)),
        }
    }
}
