//! The alerts that a queue sends next. They are found from the catalog's summaries, without reading any.

use std::ops::Range;

use futures::{StreamExt, TryStreamExt, stream};
use spoor_model::Timestamp;

use super::schedule::Queue;
use crate::batch::SectionRef;
use crate::destination::Destination;
use crate::destination::aside::{Mark, Stretch};
use crate::destination::lane_key::LaneKey;
use crate::error::{AlertsError, Result};
use crate::spans;
use crate::stored::Backend;

/// A turn that is read in full ends once it has this many alerts or sections, so that a noisy rule soon gives way.
pub(super) const ALERTS_PER_TURN: u64 = 8_000;
const SECTIONS_PER_TURN: usize = 64;

/// Some alerts of a section. Never none.
#[derive(Clone)]
pub(super) struct Piece {
    pub section: SectionRef,
    pub entries: Range<u64>,
}

impl Piece {
    fn stretch(&self) -> Stretch {
        let Self { section, entries } = self;
        Stretch {
            from: (section.place, entries.start),
            last: (section.place, entries.end - 1),
            alerts: entries.end - entries.start,
            since: section.recorded_at,
            level: section.label.level,
        }
    }
}

pub(super) struct Turn {
    pub stretch: Stretch,
    pub last_recorded_at: Timestamp,
    /// Those to be read: all, or for a digest the first few.
    pub pieces: Vec<Piece>,
}

impl Turn {
    fn of(from: Mark, first: Piece) -> Self {
        let stretch = Stretch { from, ..first.stretch() };
        Self { stretch, last_recorded_at: stretch.since, pieces: vec![first] }
    }

    fn extend(&mut self, piece: &Piece) {
        let (stretch, more) = (&mut self.stretch, piece.stretch());
        (stretch.last, stretch.alerts) = (more.last, stretch.alerts + more.alerts);
        (stretch.level, stretch.since) = (stretch.level.max(more.level), stretch.since.min(more.since));
        self.last_recorded_at = more.since;
    }

    /// Up to `wanted` alerts. If only so many `samples` will be read, the turn may be of any length.
    pub async fn gather(
        backend: &Backend,
        destination: &Destination,
        queue: Queue,
        from: Mark,
        wanted: u64,
        samples: Option<u64>,
    ) -> Result<Self> {
        let mut gathered: Option<Self> = None;
        // The key of a replay's lane does not say whether it is the rule's own, and only one of the two has sections.
        let (rule, ledger) = (queue.key.rule, backend.catalog.ledger());
        let is_earlier =
            queue.key.historical && destination.replays.get(&Some(rule)) == Some(&destination.added_after);
        let rules = is_earlier.then(|| rule.earlier()).into_iter().chain([rule]);
        let of_rule = |rule| spans::next_of_rule(backend, &ledger, rule, from.0.batch);
        let mut sections = stream::iter(rules).flat_map(of_rule).boxed();
        while let Some(section) = sections.try_next().await? {
            let start = if section.place == from.0 { from.1 } else { 0 };
            if section.place < from.0
                || start >= section.matches
                || LaneKey::of(&section, destination) != Some(queue.key)
            {
                continue;
            }
            let found = gathered.as_ref().map_or(0, |turn| turn.stretch.alerts);
            // A lane's place cannot point inside a section.
            let most = if queue.is_aside { start + wanted - found } else { u64::MAX };
            let piece = Piece { entries: start..section.matches.min(most), section };
            let turn = match gathered.take() {
                None => Self::of(from, piece),
                Some(mut turn) => {
                    turn.extend(&piece);
                    if samples.is_none_or(|samples| found < samples && turn.pieces.len() < SECTIONS_PER_TURN)
                    {
                        turn.pieces.push(piece);
                    }
                    turn
                }
            };
            let is_full = turn.stretch.alerts >= ALERTS_PER_TURN || turn.pieces.len() == SECTIONS_PER_TURN;
            if turn.stretch.alerts >= wanted || (samples.is_none() && is_full) {
                return Ok(turn);
            }
            gathered = Some(turn);
        }
        Err(AlertsError::Damaged("the catalog has fewer alerts than are waiting".to_owned()))
    }

    /// How many alerts will be read.
    pub fn alerts_to_read(&self) -> usize {
        self.pieces.iter().map(|piece| (piece.entries.end - piece.entries.start) as usize).sum()
    }

    /// The turn of only its first so many pieces, which must be one or more.
    pub fn first_pieces(&self, count: usize) -> Self {
        let mut turn = Self::of(self.stretch.from, self.pieces[0].clone());
        for piece in &self.pieces[1..count] {
            turn.extend(piece);
            turn.pieces.push(piece.clone());
        }
        turn
    }

    /// One for each piece. Each starts where the last ended, which shows that they can be joined again.
    pub fn stretches(&self) -> impl Iterator<Item = Stretch> {
        self.pieces.iter().scan(self.stretch.from, |from, piece| {
            let stretch = Stretch { from: *from, ..piece.stretch() };
            *from = stretch.end();
            Some(stretch)
        })
    }

    pub fn first_alerts(&self, count: usize) -> Option<Stretch> {
        let marks = |piece: &Piece| {
            let place = piece.section.place;
            piece.entries.clone().map(move |entry| (place, entry))
        };
        let last = self.pieces.iter().flat_map(marks).nth(count.checked_sub(1)?)?;
        Some(Stretch { last, alerts: count as u64, ..self.stretch })
    }
}
