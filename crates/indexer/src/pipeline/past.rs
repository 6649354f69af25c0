//! Which of a version's matches are new, so that each byte of a log is judged once.

use std::collections::HashMap;

use spoor_alerts::{MatchedText, Recorded};
use spoor_catalog::Mark;
use spoor_model::FIRST_ASIDE;
use xxhash_rust::xxh3::xxh3_64;

/// Which lines may be those of a version that was rewritten, and so are compared with its matches by their text.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Repeats {
    #[default]
    None,
    /// Those that state their time. Others come again in each generation of a log.
    Dated,
    Any,
}

#[derive(Default)]
pub(super) struct Past {
    /// What the text must start with for the rest of this to hold.
    pub mark: Option<Mark>,
    /// This much of the text has been judged.
    pub old_bytes: u64,
    pub old_asides: u64,
    /// That part is judged again, and what is only now found in it is historical.
    pub reviews: bool,
    pub repeats: Repeats,
    /// Up to this number, records may be old ones that were numbered, cut or joined otherwise.
    pub reframed_through: u64,
    pub recorded: Recorded,
    /// The rules that have matched in that part, if it is known.
    pub matched: Option<Vec<u32>>,
    pub generation: u32,
}

/// A record that is to be judged.
pub(super) struct Line<'a> {
    pub number: u64,
    pub text: &'a [u8],
    pub is_old: bool,
    pub is_dated: bool,
}

pub(super) fn rule_hash(rule: &str) -> u32 {
    xxh3_64(rule.as_bytes()) as u32
}

impl Past {
    /// How many bytes of a record at this offset in the text have been judged.
    pub fn old_part(&self, number: u64, offset: u64, length: usize) -> usize {
        match number.checked_sub(FIRST_ASIDE) {
            Some(aside) if aside < self.old_asides => length,
            Some(_) => 0,
            None => self.old_bytes.saturating_sub(offset).min(length as u64) as usize,
        }
    }

    pub fn judges_old_lines(&self) -> bool {
        self.reviews || self.counts_repeats()
    }

    /// Its blocks must then be judged in order, by one thread.
    pub fn counts_repeats(&self) -> bool {
        self.repeats != Repeats::None && !self.recorded.is_empty()
    }

    /// `met` counts the recorded matches that the version has had so far.
    pub fn is_new(&self, rule: &str, line: &Line<'_>, met: &mut HashMap<MatchedText, u32>) -> bool {
        let may_have_expired = || {
            let matched = self.matched.as_ref();
            self.recorded.is_incomplete && matched.is_none_or(|rules| rules.contains(&rule_hash(rule)))
        };
        let is_recorded = !self.recorded.is_empty() && self.is_recorded(rule, line, met);
        !is_recorded && (!line.is_old || (self.reviews && !may_have_expired()))
    }

    fn is_recorded(&self, rule: &str, line: &Line<'_>, met: &mut HashMap<MatchedText, u32>) -> bool {
        let text = String::from_utf8_lossy(line.text);
        let matched = MatchedText::of(rule, &text);
        let count = self.recorded.count(matched);
        if count > 0 && (self.repeats == Repeats::Any || (self.repeats == Repeats::Dated && line.is_dated)) {
            let met = met.entry(matched).or_default();
            *met += 1;
            return line.is_old || *met <= count;
        }
        let is_reframed = line.is_old
            || line.number <= self.reframed_through
            || (line.number >= FIRST_ASIDE && self.reframed_through > 0);
        (line.is_old && count > 0) || (is_reframed && self.recorded.has_reframed(rule, &text))
    }
}
