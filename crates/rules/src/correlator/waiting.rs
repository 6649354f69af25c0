//! Conditions that need a whole window, such as `count < 3` or an average.
//!
//! Each window opens at the first match after the one before. A late match has those judged again that it changes.

use std::time::Duration;

use spoor_model::{TimeRange, Timestamp};

use super::event::{Event, Kind, Origin, Progress, all_sources};
use super::gauge::{Gauge, Met};
use super::group::{Finding, Group, Stretches, View};
use super::horizon::LeftUnread;
use super::lines::Lines;
use super::older::{Knowledge, Older};
use super::ranges::{overlaps, through};
use crate::counting::{Counting, Measure, nearest_float};

/// How long a window that must be complete waits for files that are on their way.
pub const GRACE: Duration = Duration::from_secs(120);

/// How much later than a window's last match its finding may come.
pub fn delay_of(rule: &Counting) -> Duration {
    if rule.is_threshold() && !rule.can_be_undone() { Duration::ZERO } else { rule.span + GRACE }
}

/// Takes the first window from matches that are in time order.
fn next_window<'a>(events: &mut &'a mut [Event], span: Duration) -> Option<&'a mut [Event]> {
    let last = events.first()?.time.plus(span);
    let length = events.partition_point(|event| event.time <= last);
    events.split_off_mut(..length)
}

impl Group {
    /// A window that had had its turn must not get another, under other filters, just because it now starts later.
    pub fn drop_stale(&mut self, lines: Lines<'_>) {
        let opens_a_window = |it: &Event| it.progress != Progress::Judged && lines.is_stale(it);
        if !lines.rule.is_threshold() && self.events.iter().any(opens_a_window) {
            let (span, mut end, mut turn) = (lines.rule.span, None, Progress::Opened);
            for event in self.events.iter_mut().filter(|it| !it.is_fresh()) {
                turn = if event.progress == Progress::Judged { turn } else { event.progress };
                if !lines.is_stale(event) && end < Some(event.time) {
                    (event.progress, end) = (turn, Some(event.time.plus(span)));
                }
            }
        }
        self.retain(|event| !lines.is_stale(event));
    }
}

/// The times of the matches that bear on when a window is due. A joint one waits for the spellings' own that open in it.
pub fn awaited_times(window: TimeRange, rule: &Counting, is_joint: bool) -> TimeRange {
    TimeRange { to: if is_joint { window.to.plus(rule.span) } else { window.to }, ..window }
}

/// By the stopwatch.
#[derive(Clone, Copy, Debug, Default)]
pub struct Arrivals {
    /// The first and the last of the window's matches.
    own: Option<(Timestamp, Timestamp)>,
    /// The last of those after it that it awaits.
    later: Option<Timestamp>,
}

impl Arrivals {
    pub fn with(self, event: &Event) -> Self {
        if event.origin.is_searched() || event.origin == Origin::Marker {
            return self;
        }
        let (first, last) = self.own.unwrap_or((event.arrived, event.arrived));
        Self { own: Some((first.min(event.arrived), last.max(event.arrived))), ..self }
    }

    pub fn with_later(self, event: &Event) -> Self {
        Self { later: self.later.max(Self::default().with(event).own.map(|(arrived, _)| arrived)), ..self }
    }

    pub fn due(self, rule: &Counting, delay: Duration, is_joint: bool) -> Timestamp {
        self.own.map_or(Timestamp::MIN, |(first, last)| {
            // Any match of a joint window may have opened a spelling's own.
            let opened = if is_joint { last } else { first };
            // A match happened before it arrived, so a span later its window is over, whatever any clock says.
            opened.plus(rule.span).max(last).max(self.later.unwrap_or(last)).plus(GRACE + delay)
        })
    }
}

/// Whether a window that seems due has all its matches at hand.
pub enum Fetched {
    Whole,
    Coming,
    /// With its other matches, it is due only then.
    NotBefore(Timestamp),
}

pub enum Turn {
    /// With what its first match is to say of it.
    Had(Progress, Option<Box<Finding>>),
    AwaitsSearch,
}

pub struct Closer<'a> {
    pub rule: &'a Counting,
    /// The group has all the spellings of its values.
    pub is_joint: bool,
    /// The times at which matches may be missing that could undo a verdict.
    pub missing: &'a [TimeRange],
    pub left_unread: &'a [LeftUnread],
    /// Those of indexed lines that the rule has not been shown. A historical verdict waits until it has been.
    pub unread: &'a [TimeRange],
    /// A live one has them searched for.
    pub older: &'a mut Older,
    /// So has a historical one, if indexing them again would not bring back their findings.
    pub can_catch_up: bool,
    pub lines: Lines<'a>,
    /// How long before a window a line may lie and still bear on it.
    pub reach: Duration,
    /// How many windows have had no verdict, since they may lack matches that will never come.
    pub doubted: &'a mut u64,
    /// The rule's inputs may come this much later than the lines that they rest on.
    pub delay: Duration,
    /// Every match that had landed by then has been observed.
    pub now: Timestamp,
    pub is_enabled: bool,
    pub is_silenced: bool,
    /// Another rule counts its findings.
    pub is_read: bool,
    /// It stops at so many findings, and leaves the later windows as they are.
    pub most: usize,
}

impl Closer<'_> {
    /// The group stays `changed` if it has more to judge.
    pub fn alerts(
        &mut self,
        group: &mut Group,
        mut fetch: impl FnMut(&[Event], TimeRange) -> Fetched,
    ) -> Vec<Finding> {
        let (rule, mut found) = (self.rule, Vec::new());
        let Group { events, alerted, due: next_due, changed, .. } = group;
        (*next_due, *changed) = (None, false);
        let (mut marked, mut awaits_search) = (TimeRange::EMPTY, false);
        let mut later = &mut events[..];
        while let Some(window) = next_window(&mut later, rule.span) {
            let time = through(window[0].time, window[0].time.plus(rule.span));
            if Event::have_had_their_turn(window) {
                continue;
            }
            for event in window.iter_mut().filter(|it| it.progress != Progress::Replayed) {
                event.progress = Progress::Fresh;
            }
            let awaited = awaited_times(time, rule, self.is_joint);
            let arrivals = window.iter().fold(Arrivals::default(), Arrivals::with);
            let arrivals =
                later.iter().take_while(|it| awaited.contains(it.time)).fold(arrivals, Arrivals::with_later);
            let due = arrivals.due(rule, self.delay, self.is_joint);
            // What the search finds may move this window, and one search had better serve them all.
            if awaits_search && due <= self.now {
                self.ask_for_older_lines(time);
                continue;
            }
            match if self.now < due { Fetched::NotBefore(due) } else { fetch(window, time) } {
                Fetched::NotBefore(due) => {
                    *next_due = Some(next_due.map_or(due, |earlier| earlier.min(due)));
                    continue;
                }
                Fetched::Coming => *changed = true,
                Fetched::Whole if window.iter().any(|it| it.origin == Origin::Marker) => {
                    (marked, *changed) = (time, true);
                }
                Fetched::Whole => {
                    let lines = self.lines.that_count(window, &self.older.unknown);
                    let measure = |view| {
                        Gauge::of(rule, lines.iter().copied().filter(|it| alerted.shows(it, view))).met(rule)
                    };
                    match self.conclude(&lines, alerted, measure) {
                        Turn::AwaitsSearch => awaits_search = true,
                        Turn::Had(progress, finding) => {
                            window.iter_mut().for_each(|event| event.progress = Progress::Judged);
                            window[0].progress = progress;
                            found.extend(
                                finding
                                    .map(|it| *it)
                                    .inspect(|it| alerted.add_finding(it, rule.span, self.is_silenced)),
                            );
                            *changed = found.len() == self.most;
                        }
                    }
                }
            }
            if *changed {
                break;
            }
        }
        *changed |= awaits_search;
        // The window fits now, and may start elsewhere without them.
        if !marked.is_empty() {
            group.retain(|event| event.origin != Origin::Marker || !marked.contains(event.time));
        }
        found
    }

    /// A joint group's window has no match that another lacks, so it is not counted.
    fn give_up(&mut self) -> Turn {
        *self.doubted += u64::from(!self.is_joint);
        Turn::Had(Progress::Opened, None)
    }

    fn ask_for_older_lines(&mut self, window: TimeRange) -> Knowledge {
        self.older.ask(TimeRange { from: window.from.minus(self.reach), ..window })
    }

    /// Of a window that is due and whole. `window` has its matches in order of time, or only their witnesses.
    pub fn conclude(
        &mut self,
        window: &[&Event],
        alerted: &Stretches,
        measure: impl Fn(View) -> Option<Met>,
    ) -> Turn {
        let own = || window.iter().filter(|event| !event.origin.is_searched());
        let is_replayed = own().all(|event| event.progress == Progress::Replayed);
        if own().next().is_none() || (is_replayed && !self.is_read) {
            return Turn::Had(Progress::Opened, None);
        }
        let time = through(window[0].time, window[0].time.plus(self.rule.span));
        if overlaps(self.missing, time) {
            return self.give_up();
        }
        let finding = self.verdict(window, alerted, measure).filter(|_| self.is_enabled);
        let may_alert = finding.is_some()
            || (self.is_enabled
                && (self.rule.can_be_made_up() || own().any(|it| self.lines.is_of_other_filters(it))));
        if may_alert && self.left_unread.iter().any(|it| it.was_awaited_by(window)) {
            return self.give_up();
        }
        let is_denied = Some(time.from) < self.older.course.denied_until;
        let knowledge = match window.iter().any(|it| it.kind == Kind::Live) {
            _ if is_denied && may_alert && !is_replayed => Knowledge::Lacking,
            false if !is_replayed && overlaps(self.unread, time) => Knowledge::Lacking,
            is_live if may_alert && (is_live || !self.can_catch_up) => self.ask_for_older_lines(time),
            _ => Knowledge::Whole,
        };
        match knowledge {
            Knowledge::Whole => {
                Turn::Had(Progress::Opened, finding.map(|it| Box::new(Finding { is_replayed, ..it })))
            }
            Knowledge::Coming => Turn::AwaitsSearch,
            Knowledge::Lacking => Turn::Had(Progress::Withheld, None),
        }
    }

    fn verdict(
        &self,
        window: &[&Event],
        alerted: &Stretches,
        measure: impl Fn(View) -> Option<Met>,
    ) -> Option<Finding> {
        let (rule, first) = (self.rule, window.first()?.time);
        let Met { value, telling } = measure(None)?;
        let own = || window.iter().copied().filter(|event| !event.origin.is_searched());
        let unheard = |kind| own().filter(move |event| alerted.shows(event, Some(kind)));
        let kind = unheard(Kind::Live).map(|event| event.kind).max()?;
        // A second large payment is news, though its window shares some seconds with that of the first.
        let is_of_values =
            matches!(rule.measure, Measure::Min | Measure::Max | Measure::Average | Measure::Percentile(_));
        if alerted.mutes(first, rule.span, kind) && !(is_of_values && measure(Some(kind)).is_some()) {
            return None;
        }
        let candidates = unheard(kind).filter(|event| event.kind == kind);
        let shown = candidates.min_by_key(|it| telling.is_some_and(|value| value != it.value))?;
        Some(Finding {
            shown: shown.clone(),
            value: nearest_float(&value),
            first,
            last: window.last()?.time,
            sources: all_sources(window.iter().map(|event| event.sources())),
            times_guessed: window.iter().any(|event| event.is_time_guessed),
            // Its readers wait from when it fell due, however much later it is judged.
            at: window.iter().copied().fold(Arrivals::default(), Arrivals::with).due(
                rule,
                self.delay,
                self.is_joint,
            ),
            is_replayed: false,
            was_passed_on: false,
            is_repeat: false,
        })
    }
}
