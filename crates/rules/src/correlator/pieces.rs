//! Cuts a group by time, so that its history can leave memory and only the part that a window needs comes back.
//!
//! A piece is a group like any other. A window that waits is never cut, so that the next still opens where it did.

use std::time::Duration;

use spoor_model::{TimeRange, Timestamp};

use super::event::{Event, Progress};
use super::group::{Group, Stretch};
use super::ranges::through;
use crate::counting::Counting;

fn unit_span(rule: &Counting) -> Duration {
    if rule.is_threshold() { Duration::ZERO } else { rule.span }
}

/// What stays together, of matches in time order: a window that waits, or else those of one instant.
pub fn units<'a>(mut events: &'a [Event], rule: &Counting) -> impl Iterator<Item = &'a [Event]> + use<'a> {
    let span = unit_span(rule);
    std::iter::from_fn(move || {
        let last = events.first()?.time.plus(span);
        events.split_off(..events.partition_point(|event| event.time <= last))
    })
}

/// A late match anywhere in it belongs with the unit's.
pub fn time_of(unit: &[Event], rule: &Counting) -> TimeRange {
    through(unit[0].time, unit[0].time.plus(unit_span(rule)))
}

/// Something of a group that cannot be cut.
struct Part {
    time: TimeRange,
    bytes: usize,
    /// By the stopwatch. The end of time if it has yet to be judged.
    used: Timestamp,
}

fn is_settled(unit: &[Event], rule: &Counting) -> bool {
    match rule.is_threshold() {
        true => unit.iter().all(|event| event.progress == Progress::Judged),
        false => Event::have_had_their_turn(unit),
    }
}

impl Group {
    /// In no order.
    fn parts<'a>(&'a self, rule: &'a Counting) -> impl Iterator<Item = Part> + 'a {
        let matches = units(&self.events, rule).map(|unit| Part {
            time: time_of(unit, rule),
            bytes: size_of_val(unit),
            used: match is_settled(unit, rule) {
                true => unit.iter().map(|it| it.arrived).fold(Timestamp::MIN, Timestamp::max),
                false => Timestamp::MAX,
            },
        });
        let part = |first, last, bytes, used| Part { time: through(first, last), bytes, used };
        let alerts =
            self.alerted.0.iter().map(move |it| part(it.first, it.last, size_of::<Stretch>(), it.at));
        let payments =
            self.packed_payments().iter().map(move |it| part(it.first, it.last, it.bytes(), it.arrived));
        let repeats = self.packed.iter().flat_map(|it| it.repeats.chunks());
        let repeats = repeats.map(move |(first, last, bytes)| part(first, last, bytes, Timestamp::MIN));
        matches.chain(alerts).chain(payments).chain(repeats)
    }

    /// The times at which a new match needs it.
    pub fn time(&self, rule: &Counting) -> TimeRange {
        let time = self.parts(rule).map(|part| part.time).fold(TimeRange::EMPTY, TimeRange::hull);
        // Any later match ends the wait of a sum's window.
        if rule.is_threshold() && self.due.is_some() {
            TimeRange { to: Timestamp::MAX, ..time }
        } else {
            time
        }
    }

    /// The time before which all of it has been judged, and had arrived by `limit`. And what that takes.
    pub fn settled_start(&self, rule: &Counting, limit: Timestamp) -> (Timestamp, usize) {
        let in_use = self.parts(rule).filter(|part| part.used > limit);
        let end = in_use.map(|part| part.time.from).fold(Timestamp::MAX, Timestamp::min);
        (end, self.parts(rule).filter(|part| part.time.from < end).map(|part| part.bytes).sum())
    }

    /// For a piece that was changed outside a pass, so that one looks at its windows.
    pub fn fall_due_unless_settled(&mut self, rule: &Counting, now: Timestamp) {
        self.due = (!units(&self.events, rule).all(|unit| is_settled(unit, rule))).then_some(now);
    }

    /// Takes out what starts before that time.
    pub fn split_before(&mut self, rule: &Counting, end: Timestamp) -> Self {
        let earlier = units(&self.events, rule).take_while(|unit| unit[0].time < end);
        let count: usize = earlier.map(<[Event]>::len).sum();
        let mut piece = Self { events: self.events.drain(..count).collect(), ..Self::default() };
        self.events.shrink_to(2 * self.events.len());
        piece.alerted.0 = self.alerted.0.extract_if(.., |it| it.first < end).collect();
        if let Some(packed) = &mut self.packed {
            piece.packed = Some(Box::new(packed.split_before(end)));
        }
        let due = self.due;
        for part in [&mut piece, &mut *self] {
            part.due = due.filter(|_| !units(&part.events, rule).all(|unit| is_settled(unit, rule)));
            part.packed.take_if(|packed| packed.is_empty());
            part.is_stored = false;
        }
        piece
    }

    /// Pieces of about so many bytes.
    pub fn cut(mut self, rule: &Counting, most: usize) -> Vec<Self> {
        if self.parts(rule).map(|part| part.bytes).sum::<usize>() <= most {
            return vec![self];
        }
        let mut parts = Vec::from_iter(self.parts(rule).map(|part| (part.time.from, part.bytes)));
        parts.sort_unstable();
        let (mut pieces, mut bytes) = (Vec::new(), 0);
        for (time, more) in parts {
            if bytes >= most {
                pieces.push(self.split_before(rule, time));
                bytes = 0;
            }
            bytes += more;
        }
        pieces.push(self);
        pieces.retain(|piece| !piece.is_empty());
        pieces
    }

    pub fn join(&mut self, piece: Self) {
        self.events.reserve_exact(piece.events.len());
        self.events.extend(piece.events);
        self.alerted.join(piece.alerted);
        if let Some(packed) = piece.packed {
            self.packed.get_or_insert_default().join(*packed);
        }
        self.due = self.due.into_iter().chain(piece.due).min();
        (self.changed, self.is_stored) = (true, false);
    }
}
