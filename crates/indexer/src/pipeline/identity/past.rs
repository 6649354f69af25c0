//! Which of a version's matches are new, so that each line of a log is judged once.

use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use spoor_alerts::{Claim, Recorded, rule_hash};
use spoor_catalog::Mark;
use spoor_model::{FIRST_ASIDE, Seq, TimeRange, Timestamp};
use spoor_rules::{Match, Rereading};

use super::earlier_times::EarlierTimes;

/// Whether the lines that have been judged are judged again, and what is made of a match that is only then found.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum Review {
    #[default]
    None,
    /// It has been ordered, or the reading has changed.
    Historical,
    /// Only more text has shown what its records are, as in a document that was half written.
    Live,
}

#[derive(Default)]
pub(crate) struct Past {
    /// What the text must start with for the rest of this to hold.
    pub marks: Vec<Mark>,
    /// This much of the text has been judged.
    pub old_bytes: u64,
    pub old_asides: u64,
    /// The numbers of the further records that have been judged, sorted.
    pub taken: Vec<u64>,
    /// Likewise, of those in the old bytes that count as new.
    pub renewed: Vec<u64>,
    pub earlier_times: Arc<EarlierTimes>,
    /// Whether to note how it is cut into records, for a later version's sake.
    pub notes_cut: bool,
    /// How the old bytes were cut, unless they are judged again anyway.
    pub cut: Option<u64>,
    pub review: Review,
    /// Whether counting may be told why a judged line has a new tally, which format 6 has no room for.
    pub tells_rereading: bool,
    /// Another release, or other settings, read the judged lines.
    pub is_reframed: bool,
    /// For a live review, the hashes of how the old bytes' records were cut, sorted.
    pub old_cuts: Vec<u64>,
    /// This much was there when the source was added.
    pub historical_bytes: u64,
    /// Lines that state an earlier time had expired in an earlier version.
    pub expired_before: Option<Timestamp>,
    /// Earlier versions had lines of these times, which the index no longer has to compare.
    pub expired: Option<TimeRange>,
    /// Sorted. For any other rule, a match of those times that was never recorded is of a new line.
    pub newer_rules: Vec<String>,
    pub recorded: Recorded,
    /// If that has lost some matches, the rules that may match more of the judged lines than they did, sorted.
    pub changed_rules: Vec<String>,
    /// So may any rule, since the lines are read with other settings.
    pub has_new_settings: bool,
    /// So may any that does not match a line in this earlier version of the reading, by which it was judged.
    pub older_reading: Option<u16>,
    /// The claims that an earlier pass has shown to be wrong, sorted.
    pub unfounded: Vec<(Claim, u64)>,
    /// The rules that have matched in the judged lines, if that is known.
    pub matched: Option<Vec<u32>>,
    /// The judged lines have met the entries of this version of the watched lists.
    pub lists_version: Option<Seq>,
    pub generation: u32,
    /// As in [`spoor_catalog::Stream`].
    pub origin: Option<(String, u32)>,
    /// Takes its place in the IDs of lines that state no time.
    pub undated_origin: Option<(String, u32)>,
    /// As in [`spoor_alerts::MatchedLine`].
    pub log: Option<String>,
}

/// All that matters of the past of a file whose every line is new.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct NoPast {
    notes_cut: bool,
    generation: u32,
    origin: Option<(String, u32)>,
    undated_origin: Option<(String, u32)>,
    log: Option<String>,
}

impl From<NoPast> for Past {
    fn from(NoPast { notes_cut, generation, origin, undated_origin, log }: NoPast) -> Self {
        Self { notes_cut, generation, origin, undated_origin, log, ..Self::default() }
    }
}

/// A record that is to be judged.
pub(crate) struct Line<'a> {
    pub number: u64,
    pub text: &'a [u8],
    pub is_old: bool,
    /// If it has one of its own.
    pub time: Option<Timestamp>,
    /// The hashes of the rules that match it in [`Past::older_reading`].
    pub matched_before: Option<Vec<u32>>,
}

impl Past {
    /// It names every field, so that a new one must be thought of here.
    pub fn if_none(&self) -> Option<NoPast> {
        match *self {
            Self {
                old_bytes: 0,
                old_asides: 0,
                ref taken,
                review: Review::None,
                historical_bytes: 0,
                expired_before: None,
                expired: None,
                older_reading: None,
                notes_cut,
                generation,
                ref origin,
                ref undated_origin,
                ref log,
                // These bear only on old or expired lines.
                marks: _,
                renewed: _,
                earlier_times: _,
                cut: _,
                tells_rereading: _,
                is_reframed: _,
                old_cuts: _,
                newer_rules: _,
                recorded: _,
                changed_rules: _,
                has_new_settings: _,
                unfounded: _,
                matched: _,
                lists_version: _,
            } if taken.is_empty() => {
                let (origin, undated_origin, log) = (origin.clone(), undated_origin.clone(), log.clone());
                Some(NoPast { notes_cut, generation, origin, undated_origin, log })
            }
            _ => None,
        }
    }

    /// How many bytes of a record at this offset in the text have been judged.
    #[inline]
    pub fn old_part(&self, number: u64, offset: u64, length: usize) -> usize {
        match number.checked_sub(FIRST_ASIDE) {
            _ if self.taken.binary_search(&number).is_ok() => length,
            _ if self.renewed.binary_search(&number).is_ok() => 0,
            Some(aside) if aside < self.old_asides => length,
            Some(_) => 0,
            None => self.old_bytes.saturating_sub(offset).min(length as u64) as usize,
        }
    }

    /// When the record at this place in the text arrived, if an earlier version had all of it.
    pub fn first_time(&self, number: u64, place: Range<u64>) -> Option<Timestamp> {
        let length = (place.end - place.start) as usize;
        self.earlier_times.of(number).filter(|_| self.old_part(number, place.start, length) == length)
    }

    /// Whether a record that has been judged is judged again.
    #[inline]
    pub fn reviews(&self, cut: impl FnOnce() -> u64) -> bool {
        match self.review {
            Review::None => false,
            Review::Historical => true,
            Review::Live => self.old_cuts.binary_search(&cut()).is_err(),
        }
    }

    /// `end` is where the record ends in the text.
    pub fn is_historical(&self, rule: &String, line: &Line<'_>, end: u64) -> bool {
        let is_before_source =
            self.historical_bytes > 0 && (end <= self.historical_bytes || line.number >= FIRST_ASIDE);
        let had_expired = line.time.is_some_and(|time| Some(time) < self.expired_before);
        is_before_source
            || had_expired
            || (self.may_be_expired(line) && self.newer_rules.binary_search(rule).is_ok())
            || (line.is_old && self.review == Review::Historical)
    }

    pub fn may_have_matched(&self, rule: &str) -> bool {
        self.matched.as_ref().is_none_or(|rules| rules.contains(&rule_hash(rule)))
    }

    /// Whether the judged lines have yet to meet the entries of this revision.
    pub fn predates(&self, revision: Seq) -> bool {
        self.lists_version.is_some_and(|version| version < revision)
    }

    pub fn may_be_expired(&self, line: &Line<'_>) -> bool {
        self.expired.zip(line.time).is_some_and(|(expired, time)| expired.contains(time))
    }

    /// Leaves of a match what has not been recorded. Only the whole file shows whether it has more equal lines than were, so
    /// it gives `note` what it has taken for granted.
    pub fn sift<'a>(
        &self,
        mut matched: Match<'a>,
        line: &Line<'_>,
        mut note: impl FnMut(Claim),
    ) -> Option<Match<'a>> {
        if !line.is_old && !self.may_be_expired(line) {
            return Some(matched);
        }
        let rule = &matched.rule.id;
        let may_have_expired = self.recorded.may_lack(rule) && self.may_have_matched(rule);
        // A new match cannot be told from a lost one. Recording it twice loses nothing, and a historical one pages nobody.
        let is_reviewed = line.is_old && self.review == Review::Historical;
        let is_newly_read = line.matched_before.as_ref().is_some_and(|it| !it.contains(&rule_hash(rule)));
        let may_be_new = is_reviewed
            && (is_newly_read || self.has_new_settings || self.changed_rules.binary_search(rule).is_ok());
        let (is_told, mut rereading) = (is_reviewed && self.tells_rereading, None);
        if let Some(batches) = self.recorded.lost_batches(rule).filter(|_| is_told && may_have_expired) {
            rereading = Some(Rereading::InPlaceOf(batches));
        } else if is_told && self.is_reframed {
            rereading = Some(Rereading::NewReading);
        }
        if may_have_expired && !may_be_new {
            // Counting can tell whether it has had the lost match.
            if !matches!(rereading, Some(Rereading::InPlaceOf(_))) || matched.tallies.is_empty() {
                return None;
            }
            (matched.alerts, matched.combination) = (false, None);
        }
        if let Some(rereading) = rereading {
            matched.tallies.iter_mut().for_each(|tally| tally.set_rereading(rereading.clone()));
        }
        let text = String::from_utf8_lossy(line.text);
        let mut holds = |claim: Claim| {
            if is_reviewed {
                note(claim);
            }
            self.unfounded.binary_search(&(claim, line.number)).is_err()
        };
        if let Some(claim) = self.recorded.as_recorded(rule, &text) {
            let (is_recorded, mut tallies) = (holds(claim), matched.tallies);
            tallies.retain(|tally| {
                self.review == Review::Historical
                    && !self.recorded.as_counted(rule, &text, tally).is_some_and(&mut holds)
            });
            let alerts = matched.alerts && !is_recorded;
            (!is_recorded || !tallies.is_empty()).then_some(Match { alerts, tallies, ..matched })
        } else if self.recorded.has_reframed(rule, &text)
            || (line.is_old && self.recorded.as_reframed(rule, &text).is_some_and(&mut holds))
        {
            // It is recorded, since later versions know a match only by its new text.
            Some(Match { alerts: false, tallies: Vec::new(), combination: None, ..matched })
        } else if let Some(claim) = self.recorded.as_cut_out(rule, &text) {
            matched.tallies.retain(|it| !self.recorded.as_counted_in(claim, it).is_some_and(&mut holds));
            Some(if holds(claim) { Match { alerts: false, combination: None, ..matched } } else { matched })
        } else {
            Some(matched)
        }
    }
}
