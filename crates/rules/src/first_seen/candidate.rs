//! Tells from the lines that a search finds whether a combination is new.
//!
//! The index has the matches that are being judged, and any that came after them. So the combination is new if those
//! explain every line with it.

use std::time::Duration;

use spoor_model::{TimeRange, Timestamp};
use xxhash_rust::xxh3::xxh3_64;

use super::Combination;

/// With more unjudged matches than this, only their number is kept.
const PRINTS_MAX: usize = 32;

#[derive(Debug)]
pub struct Candidate {
    pub combination: Combination,
    /// A line of these times makes it known.
    pub reach: TimeRange,
    /// How many of the lines there may be unjudged matches.
    unjudged: u64,
    /// The length and hash of each of their texts. None if those are not all known.
    prints: Option<Vec<(usize, u64)>>,
}

impl Candidate {
    /// For the matches at these times, none of which has been noted yet.
    pub fn new(combination: Combination, time: TimeRange, window: Option<Duration>) -> Self {
        Self { combination, reach: reach_of(time, window), unjudged: 0, prints: Some(Vec::new()) }
    }

    pub(super) const BYTES: usize = size_of::<Self>() + PRINTS_MAX * size_of::<(usize, u64)>();

    pub fn unjudged(&self) -> u64 {
        self.unjudged
    }

    pub(super) fn note_unjudged(&mut self, text: &str) {
        // A line that was matched half written may have ended inside a character.
        let text = text.trim_end_matches(char::REPLACEMENT_CHARACTER).as_bytes();
        self.unjudged += 1;
        self.prints.take_if(|prints| prints.len() == PRINTS_MAX);
        self.prints.iter_mut().for_each(|prints| prints.push((text.len(), xxh3_64(text))));
    }

    /// Matches that cannot be read, any of which may have the combination.
    pub fn note_unreadable(&mut self, matches: u64) {
        (self.unjudged, self.prints) = (self.unjudged + matches, None);
    }

    pub(super) fn absorb(&mut self, other: Self) {
        (self.reach, self.unjudged) = (self.reach.hull(other.reach), self.unjudged + other.unjudged);
        let both = self.prints.take().zip(other.prints).map(|(ours, theirs)| [ours, theirs].concat());
        self.prints = both.filter(|prints| prints.len() <= PRINTS_MAX);
    }

    /// `text` is that of the last of the lines that were `found` within its reach. Their number alone would not do,
    /// since an unjudged match's line may have left the index.
    pub fn is_known_by(&self, found: u64, text: &str) -> bool {
        let is_its = |&(length, hash): &(usize, u64)| {
            text.as_bytes().get(..length).is_some_and(|start| xxh3_64(start) == hash)
        };
        found > self.unjudged || self.prints.as_ref().is_some_and(|prints| !prints.iter().any(is_its))
    }
}

/// It goes both ways, so that a late line does not alert a second time for its burst.
pub(super) fn reach_of(time: TimeRange, window: Option<Duration>) -> TimeRange {
    let widened = |window| TimeRange { from: time.from.minus(window), to: time.to.plus(window) };
    window.map_or(TimeRange { from: Timestamp::MIN, to: Timestamp::MAX }, widened)
}
