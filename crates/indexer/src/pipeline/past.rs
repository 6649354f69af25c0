//! Which of a version's matches are new, so that each byte of a log is judged once.

use std::collections::HashMap;

use spoor_alerts::{MatchedText, Recorded};
use spoor_catalog::Mark;
use spoor_model::{FIRST_ASIDE, TimeRange, Timestamp};
use spoor_rules::Match;
use xxhash_rust::xxh3::xxh3_64;

use super::sketching::Sought;

/// Which lines may be those of a version that was rewritten, and so are compared with its matches by their text.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Repeats {
    #[default]
    None,
    /// Those that state their time. Others come again in each generation of a log.
    Dated,
    Any,
}

/// Whether the part that has been judged is judged again, and what is made of a match that is only then found.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Review {
    #[default]
    None,
    /// It has been ordered, or the reading has changed.
    Historical,
    /// Only more text has shown what its records are, as in a document that was half written.
    Live,
}

#[derive(Default)]
pub(super) struct Past {
    /// What the text must start with for the rest of this to hold.
    pub mark: Option<Mark>,
    /// This much of the text has been judged.
    pub old_bytes: u64,
    pub old_asides: u64,
    /// How that part was cut into records, unless it is judged again anyway.
    pub cut: Option<u64>,
    pub review: Review,
    /// This much was there when the source was added.
    pub historical_bytes: u64,
    /// All its lines that state these times were in a version that it rewrites.
    pub old_periods: Vec<TimeRange>,
    pub repeats: Repeats,
    /// Up to this number, records may be old ones that were numbered, cut or joined otherwise.
    pub reframed_through: u64,
    pub recorded: Recorded,
    /// The rules that have matched in that part, if it is known.
    pub matched: Option<Vec<u32>>,
    pub generation: u32,
    pub sought: Sought,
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
        self.review != Review::None || self.counts_repeats()
    }

    /// Its blocks must then be judged in order, by one thread.
    pub fn counts_repeats(&self) -> bool {
        self.repeats != Repeats::None && !self.recorded.is_empty()
    }

    /// `end` is where the record ends in the text.
    pub fn is_historical(&self, line: &Line<'_>, end: u64, time: Timestamp) -> bool {
        let is_before_source =
            self.historical_bytes > 0 && (end <= self.historical_bytes || line.number >= FIRST_ASIDE);
        let is_written_anew = line.is_dated && self.old_periods.iter().any(|it| it.contains(time));
        is_before_source || is_written_anew || (line.is_old && self.review == Review::Historical)
    }

    /// Leaves of a match what has not been recorded. `met` counts the recorded ones that the version has had so far.
    pub fn sift<'a>(
        &self,
        matched: Match<'a>,
        line: &Line<'_>,
        met: &mut HashMap<MatchedText, u32>,
    ) -> Option<Match<'a>> {
        let rule = &matched.rule.id;
        let may_have_expired = self.recorded.is_incomplete
            && self.matched.as_ref().is_none_or(|rules| rules.contains(&rule_hash(rule)));
        let is_settled = line.is_old && (self.review == Review::None || may_have_expired);
        if self.recorded.is_empty() {
            return (!is_settled).then_some(matched);
        }
        let text = String::from_utf8_lossy(line.text);
        let key = MatchedText::of(rule, &text);
        let count = self.recorded.count(key);
        let may_repeat = self.repeats == Repeats::Any || (self.repeats == Repeats::Dated && line.is_dated);
        let is_repeat =
            count > 0 && may_repeat && *met.entry(key).and_modify(|met| *met += 1).or_insert(1) <= count;
        let is_reframed = line.is_old
            || line.number <= self.reframed_through
            || (line.number >= FIRST_ASIDE && self.reframed_through > 0);
        if is_settled || (is_repeat && !line.is_old) {
            None
        } else if line.is_old && count > 0 {
            let mut tallies = matched.tallies;
            tallies.retain(|tally| {
                self.review == Review::Historical && !self.recorded.has_counted(rule, &text, tally)
            });
            (!tallies.is_empty()).then_some(Match { alerts: false, tallies, ..matched })
        } else if count == 0 && is_reframed && self.recorded.has_reframed(rule, &text) {
            // It is recorded, since later versions know a match only by its new text.
            Some(Match { alerts: false, tallies: Vec::new(), ..matched })
        } else {
            Some(matched)
        }
    }
}
