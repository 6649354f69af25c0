//! Judges a count whose window does not fit in memory. The pages' tables of contents say how many matches each piece
//! has, and a count needs nothing else of them.

use std::time::Duration;

use spoor_model::{TimeRange, Timestamp};

use super::event::{Event, Kind};
use super::group::{Finding, Group};
use super::pages::Listed;
use super::ranges::{through, widened};
use crate::counting::Counting;

/// A match in memory, or a piece of a page.
#[derive(Clone, Copy)]
struct Part {
    time: TimeRange,
    matches: u64,
    kind: Kind,
}

/// The parts' times in order, each with the sum of the weights through it.
struct Totals(Vec<(Timestamp, u64)>);

impl Totals {
    fn new(weights: impl Iterator<Item = (Timestamp, u64)>) -> Self {
        let (mut all, mut sum) = (Vec::from_iter(weights), 0);
        all.sort_unstable();
        for (_, weight) in &mut all {
            sum += *weight;
            *weight = sum;
        }
        Self(all)
    }

    /// The last entry that is before this time.
    fn before(&self, end: Timestamp) -> (Timestamp, u64) {
        let earlier = &self.0[..self.0.partition_point(|(time, _)| *time < end)];
        earlier.last().copied().unwrap_or((Timestamp::MIN, 0))
    }
}

/// How many matches a window has at least and at most. They differ by the pieces that its ends cut.
struct Sizes {
    /// By first and by last instant, of the parts that a window can hold whole.
    short: [Totals; 2],
    all: [Totals; 2],
}

impl Sizes {
    fn new(parts: &[Part], span: Duration, counts: impl Fn(&Part) -> bool) -> Self {
        let totals = |longest: Duration| {
            let parts =
                || parts.iter().filter(|it| counts(it) && last_of(it.time).since(it.time.from) <= longest);
            let by_first = Totals::new(parts().map(|it| (it.time.from, it.matches)));
            [by_first, Totals::new(parts().map(|it| (last_of(it.time), it.matches)))]
        };
        Self { short: totals(span), all: totals(Duration::MAX) }
    }

    /// With the last instant of those.
    fn least(&self, window: TimeRange) -> (Timestamp, u64) {
        let [by_first, by_last] = &self.short;
        let (last, ended) = by_last.before(window.to);
        (last, ended - by_first.before(window.from).1)
    }

    fn most(&self, window: TimeRange) -> u64 {
        let [by_first, by_last] = &self.all;
        by_first.before(window.to).1 - by_last.before(window.from).1
    }
}

fn last_of(time: TimeRange) -> Timestamp {
    Timestamp(time.to.0 - 1)
}

pub struct Sizer<'a> {
    pub rule: &'a Counting,
    /// The group's pieces near its fresh matches. None of them holds an alert.
    pub paged: &'a [Listed],
    pub now: Timestamp,
}

impl Sizer<'_> {
    /// One for each span, live ones first. Each shows all that its window is known to hold.
    pub fn alerts(&self, group: &mut Group) -> Vec<Finding> {
        let (span, parts, mut found) = (self.rule.span, self.parts(group), Vec::new());
        let all = Sizes::new(&parts, span, |_| true);
        let live = Sizes::new(&parts, span, |it| it.kind == Kind::Live);
        let fresh = Vec::from_iter(group.events.iter().filter(|it| it.is_fresh()));
        for kind in [Kind::Live, Kind::Historical] {
            for first in parts.iter().map(|it| it.time.from) {
                let window = through(first, first.plus(span));
                let (last, size) = all.least(window);
                let Some(shown) = first_in(&fresh, window) else { continue };
                if kind != Kind::of(live.least(window).1 == 0)
                    || !self.rule.holds(&size.into())
                    || group.alerted.mutes(first, span, kind)
                {
                    continue;
                }
                let finding = Finding {
                    shown: Event { kind, ..shown.clone() },
                    value: size as f64,
                    first,
                    last,
                    sources: None,
                    times_guessed: group
                        .events
                        .iter()
                        .any(|it| it.is_time_guessed && window.contains(it.time)),
                    at: self.now,
                    is_replayed: false,
                };
                group.alerted.add_finding(&finding, span);
                found.push(finding);
            }
        }
        found
    }

    /// Whether a fresh match that no alert covers may yet be in a window that is met, with the pieces that it cuts.
    pub fn leaves_doubt(&self, group: &Group) -> bool {
        let (span, sizes) = (self.rule.span, Sizes::new(&self.parts(group), self.rule.span, |_| true));
        group.events.iter().filter(|it| it.is_fresh()).any(|event| {
            !group.alerted.covers(event.time, event.kind)
                && self.rule.holds(&sizes.most(widened(TimeRange::at(event.time), span)).into())
        })
    }

    /// By their first instant.
    fn parts(&self, group: &Group) -> Vec<Part> {
        let in_memory =
            group.events.iter().map(|it| Part { time: TimeRange::at(it.time), matches: 1, kind: it.kind });
        let paged =
            self.paged.iter().map(|it| Part { time: it.time, matches: it.matches.into(), kind: it.kind });
        let mut parts = Vec::from_iter(in_memory.chain(paged).filter(|it| it.matches > 0));
        parts.sort_by_key(|it| it.time.from);
        parts
    }
}

fn first_in<'a>(events: &[&'a Event], window: TimeRange) -> Option<&'a Event> {
    events
        .get(events.partition_point(|it| it.time < window.from))
        .copied()
        .filter(|it| window.contains(it.time))
}
