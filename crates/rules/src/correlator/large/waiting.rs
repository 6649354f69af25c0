//! Closes a window that waits, and has more matches than fit in memory.
//!
//! Its matches lie in several pieces, each of which takes its own first match for the start. So the true start is found
//! first. After the verdict every piece gets a marker there, by which a late match finds them all again.

use spoor_model::{TimeRange, Timestamp};

use super::witnesses::Witnesses;
use super::{Need, Subject};
use crate::correlator::event::{Event, Origin, Progress};
use crate::correlator::gauge::Gauge;
use crate::correlator::group::{Group, Stretches, VIEWS, view_number};
use crate::correlator::judge::Judge;
use crate::correlator::pieces::{time_of, units};
use crate::correlator::ranges::through;
use crate::correlator::waiting::{Arrivals, Turn, awaited_times};
use crate::counting::Counting;

#[derive(Clone, Debug)]
pub struct LargeWindow {
    /// The window that was found too large. Those before it are closed first, if it depends on where they end.
    asked: TimeRange,
    most_kept: usize,
    start: Timestamp,
    has_match_at_start: bool,
    step: Step,
}

#[derive(Clone, Debug)]
enum Step {
    /// With the earliest start of a window, in any piece, that holds the one assumed.
    Locate(Timestamp),
    /// The match at which the markers stand has gone, so they go too.
    Unmark {
        now: Timestamp,
    },
    Measure(Box<Measuring>),
    /// With the time of the first match after the window.
    Mark {
        marker: Event,
        next: Option<Timestamp>,
        now: Timestamp,
    },
}

#[derive(Clone, Debug)]
struct Measuring {
    witnesses: Witnesses,
    gauges: [Gauge; VIEWS.len()],
    arrivals: Arrivals,
}

impl LargeWindow {
    pub(super) fn new(rule: &Counting, asked: TimeRange, most_kept: usize) -> (Self, Need) {
        let mut window = Self {
            asked,
            most_kept,
            start: asked.from,
            has_match_at_start: false,
            step: Step::Locate(asked.from),
        };
        let need = window.locate(rule, asked.from);
        (window, need)
    }

    fn time(&self, rule: &Counting) -> TimeRange {
        through(self.start, self.start.plus(rule.span))
    }

    fn locate(&mut self, rule: &Counting, start: Timestamp) -> Need {
        (self.start, self.has_match_at_start, self.step) = (start, false, Step::Locate(start));
        Need::Pieces { times: vec![self.time(rule)], only_with_alerts: false }
    }

    pub fn look_at(&mut self, rule: &Counting, piece: &Group) {
        self.has_match_at_start |=
            piece.events.iter().any(|it| it.time == self.start && it.origin != Origin::Marker);
        let holder = units(&piece.events, rule).find(|unit| time_of(unit, rule).contains(self.start));
        if let (Step::Locate(earliest), Some(unit)) = (&mut self.step, holder) {
            *earliest = unit[0].time.min(*earliest);
        }
    }

    pub fn take(&mut self, rule: &Counting, alerted: &Stretches, event: &Event) {
        let is_later = !self.time(rule).contains(event.time);
        let Step::Measure(measuring) = &mut self.step else { return };
        if is_later {
            measuring.arrivals = measuring.arrivals.with_later(event);
            return;
        }
        measuring.witnesses.add(rule, alerted, event);
        measuring.arrivals = measuring.arrivals.with(event);
        let views = measuring.gauges.iter_mut().zip(VIEWS).filter(|(_, view)| alerted.shows(event, *view));
        views.for_each(|(gauge, _)| gauge.add(rule, event));
    }

    /// Notes in a piece that the window has had its turn.
    pub fn mark(&mut self, rule: &Counting, piece: &mut Group) {
        let time = self.time(rule);
        if let Step::Unmark { now } = self.step {
            piece.events.retain(|it| it.time != self.start);
            piece.changed = false;
            return piece.fall_due_unless_settled(rule, now);
        }
        let Step::Mark { marker, next, now } = &mut self.step else { return };
        piece.events.retain(|it| it.origin != Origin::Marker || !time.contains(it.time));
        let [from, to] = [time.from, time.to].map(|end| piece.events.partition_point(|it| it.time < end));
        *next = next.iter().copied().chain(piece.events.get(to).map(|it| it.time)).min();
        piece.events[from..to].iter_mut().for_each(|event| event.progress = Progress::Judged);
        // A verdict that is withheld is counted once, so only the first marker says so.
        let progress = std::mem::replace(&mut marker.progress, Progress::Opened);
        if from < to || progress == Progress::Withheld {
            piece.events.insert(from, Event { progress, ..marker.clone() });
        }
        piece.changed = false;
        piece.fall_due_unless_settled(rule, *now);
    }

    pub(super) fn after_scan(&mut self, judge: &mut Judge<'_>, group: Subject<'_>) -> Option<Need> {
        let rule = judge.session.rule;
        match std::mem::replace(&mut self.step, Step::Locate(self.start)) {
            Step::Locate(earliest) if earliest < self.start => Some(self.locate(rule, earliest)),
            Step::Locate(_) if !self.has_match_at_start => {
                self.step = Step::Unmark { now: judge.now };
                self.mark(rule, group.resident);
                Some(Need::Rewrite(self.time(rule)))
            }
            Step::Unmark { .. } => {
                group.resident.changed = true;
                None
            }
            Step::Locate(_) => {
                let (witnesses, arrivals) = Default::default();
                let gauges = VIEWS.map(|_| Gauge::new(self.most_kept));
                self.step = Step::Measure(Box::new(Measuring { witnesses, gauges, arrivals }));
                Some(Need::Matches(awaited_times(self.time(rule), rule, rule.is_joint(group.key))))
            }
            Step::Measure(measuring) => self.after_measuring(judge, group, measuring),
            Step::Mark { next, .. } => {
                group.resident.changed = true;
                next.filter(|next| *next < self.asked.from).map(|next| self.locate(rule, next))
            }
        }
    }

    fn after_measuring(
        &mut self,
        judge: &mut Judge<'_>,
        mut group: Subject<'_>,
        mut measuring: Box<Measuring>,
    ) -> Option<Need> {
        let (rule, now, time) = (judge.session.rule, judge.now, self.time(judge.session.rule));
        let Measuring { witnesses, gauges, arrivals } = &mut *measuring;
        group.resident.changed = true;
        let due = arrivals.due(rule, judge.session.delay, rule.is_joint(group.key));
        if now < due {
            judge.not_yet_due.0.push((group.key.to_vec(), time.hull(self.asked), due));
            return None;
        }
        let (mut kept, named) = (witnesses.take(), witnesses.values.len());
        gauges.iter_mut().for_each(|gauge| gauge.end_scan(rule));
        witnesses.values.extend(gauges[view_number(None)].met(rule).and_then(|met| met.telling));
        if !gauges.iter().all(Gauge::is_done) || witnesses.values.len() > named {
            self.step = Step::Measure(measuring);
            return Some(Need::Matches(time));
        }
        kept.sort_by_key(Event::order);
        let (missing, measure) = (judge.missing(group.key), |view| gauges[view_number(view)].met(rule));
        let (mut closer, ..) = judge.closer(group.key, &missing, now, usize::MAX);
        let Turn::Had(progress, finding) = closer.conclude(&Vec::from_iter(&kept), group.alerted, measure)
        else {
            return None;
        };
        finding.into_iter().for_each(|finding| group.raise(*finding, judge.session));
        let (line, arrived) = kept.first().map_or((Default::default(), now), |it| (it.line, it.arrived));
        let marker = Event { origin: Origin::Marker, line, progress, ..Event::new(self.start, arrived) };
        self.step = Step::Mark { marker, next: None, now };
        self.mark(rule, group.resident);
        Some(Need::Rewrite(time))
    }
}
