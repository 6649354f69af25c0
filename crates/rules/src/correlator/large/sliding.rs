//! Slides a threshold's window over more matches than fit in memory, a stride at a time.
//!
//! The windows of one stride share a core, and differ only in the matches that leave before it and enter after it.
//! Those edges are held whole, so the stride is as long as they allow. Of the core, its measure and its witnesses do.

use std::time::Duration;

use spoor_model::{TimeRange, Timestamp};

use super::witnesses::Witnesses;
use super::{Need, Subject};
use crate::correlator::event::{Event, Kind, Progress};
use crate::correlator::gauge::Gauge;
use crate::correlator::group::{Group, Packed, Stretches, VIEWS};
use crate::correlator::judge::Judge;
use crate::correlator::ranges::{joined, through, widened, without};
use crate::correlator::repeats::RepeatTimes;
use crate::correlator::sliding::{Slider, Stride};
use crate::counting::{Counting, Measure};

#[derive(Clone, Debug)]
pub struct LargeSlide {
    most_kept: usize,
    /// Where the windows end that are still to be tried.
    ends: Vec<TimeRange>,
    /// Of those windows. All live ones go first, since they also mute historical ones.
    kind: Kind,
    all_ends: Vec<TimeRange>,
    has_historical: bool,
    newest: Timestamp,
    last_refund: Option<Timestamp>,
    /// Of the refunds that do not wait, although no match lies past the window after them.
    refunds_to_reopen: TimeRange,
    /// What the next stride tries for. It doubles while the edges fit, so that a long history takes few scans.
    length: Duration,
    /// As of its start, since it would not see what a search found meanwhile.
    unsearched: Vec<TimeRange>,
    put_off: Vec<TimeRange>,
    step: Step,
}

#[derive(Clone, Debug)]
enum Step {
    /// Looks for the alerts of these times, and for the refunds whose windows are untried.
    Survey(Vec<TimeRange>),
    Edges(Edges),
    Core(Box<Core>),
    /// A refund that was the group's newest match now has a window after it, which waits.
    Reopen {
        complete_at: Timestamp,
        delay: Duration,
    },
}

#[derive(Clone, Debug)]
struct Edges {
    /// Of the stride's windows. It shrinks until the edges fit, and is empty if those of one instant do not.
    ends: TimeRange,
    events: Vec<Event>,
    is_full: bool,
    repeats: RepeatTimes,
}

impl Edges {
    /// How far the window slides before the match enters it, or leaves.
    fn offset(&self, rule: &Counting, time: Timestamp) -> u64 {
        let start = self.ends.from;
        time.0.abs_diff(if time < start { start.minus(rule.span) } else { start }.0)
    }

    fn add(&mut self, rule: &Counting, event: &Event, most: usize) {
        if self.offset(rule, event.time) >= self.ends.to.0.abs_diff(self.ends.from.0) {
            return;
        }
        self.events.push(event.clone());
        if self.events.len() > most {
            let mut events = std::mem::take(&mut self.events);
            events.sort_by_key(|it| self.offset(rule, it.time));
            let length = self.offset(rule, events[most * 3 / 4].time);
            events.retain(|it| self.offset(rule, it.time) < length);
            (self.events, self.is_full) = (events, true);
            self.ends.to = Timestamp(self.ends.from.0.saturating_add_unsigned(length));
        }
    }
}

#[derive(Clone, Debug)]
struct Core {
    edges: Edges,
    /// The windows to try hold all of `time`, and lie in `within`.
    time: TimeRange,
    within: TimeRange,
    witnesses: Witnesses,
    gauges: [Gauge; VIEWS.len()],
    scans: usize,
}

fn next_instant(time: Timestamp) -> Timestamp {
    Timestamp(time.0.saturating_add(1))
}

impl LargeSlide {
    pub(super) fn new(
        rule: &Counting,
        resident: &Group,
        unsearched: Vec<TimeRange>,
        most_kept: usize,
    ) -> (Self, Need) {
        let mut slide = Self {
            most_kept,
            ends: Vec::new(),
            kind: Kind::Live,
            all_ends: Vec::new(),
            has_historical: false,
            newest: Timestamp::MIN,
            last_refund: None,
            refunds_to_reopen: TimeRange::EMPTY,
            length: rule.span,
            unsearched,
            put_off: Vec::new(),
            step: Step::Survey(Vec::new()),
        };
        slide.look_at(rule, resident);
        let need = slide.survey(rule, slide.times_to_survey(rule, &[]));
        (slide, need)
    }

    pub fn look_at(&mut self, rule: &Counting, piece: &Group) {
        let untried = piece.events.iter().filter(|it| it.progress != Progress::Judged);
        let ends = untried.map(|it| through(it.time, it.time.plus(rule.span)));
        self.ends = joined(ends.chain(std::mem::take(&mut self.ends)));
        self.newest = piece.events.iter().map(|it| it.time).fold(self.newest, Timestamp::max);
        let refunds = piece.events.iter().filter(|it| it.is_refund(rule));
        let judged = refunds.clone().filter(|it| it.progress == Progress::Judged);
        let recent =
            judged.filter(|it| self.newest <= it.time.plus(rule.span)).map(|it| TimeRange::at(it.time));
        self.refunds_to_reopen = recent.fold(self.refunds_to_reopen, TimeRange::hull);
        self.last_refund = refunds.map(|it| it.time).max().max(self.last_refund);
    }

    pub fn mark(&self, rule: &Counting, piece: &mut Group) {
        let (&Step::Reopen { complete_at, delay }, newest) = (&self.step, self.newest) else { return };
        let (expired, missing, unsearched, input_spans, most, stride) = Default::default();
        Slider {
            rule,
            expired,
            missing,
            unsearched,
            input_spans,
            is_silenced: false,
            now: complete_at,
            complete_at,
            delay,
            newest,
            most,
            stride,
        }
        .mark_judged(piece);
        piece.changed = false;
    }

    fn times_to_survey(&self, rule: &Counting, surveyed: &[TimeRange]) -> Vec<TimeRange> {
        // The window after a refund is over if the group has any later match.
        let open = self.last_refund.filter(|refund| self.newest <= refund.plus(rule.span));
        let later = open.map(|_| through(self.newest, Timestamp::MAX));
        joined(
            self.ends.iter().map(|it| widened(*it, rule.span)).chain(later).chain(surveyed.iter().copied()),
        )
    }

    fn survey(&mut self, rule: &Counting, times: Vec<TimeRange>) -> Need {
        self.step = Step::Survey(times.clone());
        Need::Pieces { times, only_with_alerts: rule.measure != Measure::Sum }
    }

    pub fn take(&mut self, rule: &Counting, alerted: &Stretches, event: &Event) {
        self.has_historical |= event.kind == Kind::Historical;
        match &mut self.step {
            Step::Survey(_) | Step::Reopen { .. } => {}
            Step::Edges(edges) => edges.add(rule, event, self.most_kept),
            Step::Core(core) if core.time.contains(event.time) => {
                core.witnesses.add(rule, alerted, event);
                let views = core.gauges.iter_mut().zip(VIEWS).filter(|(_, view)| alerted.shows(event, *view));
                views.for_each(|(gauge, _)| gauge.add(rule, event));
            }
            // The refunds just before a window that has no edges.
            Step::Core(core) if core.edges.ends.is_empty() => core.witnesses.add(rule, alerted, event),
            Step::Core(_) => {}
        }
    }

    pub fn take_repeats(&mut self, repeats: &RepeatTimes) {
        if let Step::Edges(edges) = &mut self.step {
            edges.repeats.join(repeats.clone());
        }
    }

    pub(super) fn after_scan(&mut self, judge: &mut Judge<'_>, mut group: Subject<'_>) -> Option<Need> {
        let rule = judge.session.rule;
        match std::mem::replace(&mut self.step, Step::Survey(Vec::new())) {
            Step::Survey(surveyed) => {
                let times = self.times_to_survey(rule, &surveyed);
                if times != surveyed {
                    return Some(self.survey(rule, times));
                }
                // So a flood that has alerted costs no further scan.
                if self.last_refund.is_none() && !judge.session.feeds_temporal() {
                    let fresh = group.resident.events.iter().filter(|it| it.is_fresh());
                    let open = fresh.filter(|it| group.alerted.shows(it, Some(Kind::Live)));
                    self.ends = joined(open.map(|it| through(it.time, it.time.plus(rule.span))));
                }
                self.all_ends.clone_from(&self.ends);
            }
            Step::Edges(edges) => {
                let TimeRange { from, to } = edges.ends;
                self.length =
                    if edges.is_full { to.since(from).max(rule.span) } else { self.length.saturating_mul(2) };
                let within = TimeRange { from: from.minus(rule.span), to: to.max(next_instant(from)) };
                let time = if from < to { TimeRange { from: to.minus(rule.span), to: from } } else { within };
                return Some(self.scan_core(rule, edges, time, within));
            }
            Step::Reopen { .. } => return None,
            Step::Core(core) => {
                if let Some(need) = self.after_core(judge, &mut group, *core) {
                    return Some(need);
                }
            }
        }
        if self.ends.is_empty() && self.kind == Kind::Live && self.has_historical {
            (self.kind, self.ends) = (Kind::Historical, std::mem::take(&mut self.all_ends));
        }
        let Some(&TimeRange { from, .. }) = self.ends.first() else {
            judge.finish_sliding(group.resident, self.newest, &self.put_off);
            self.step = Step::Reopen { complete_at: judge.now, delay: judge.session.delay };
            let open = self
                .refunds_to_reopen
                .intersect(TimeRange { from: self.newest.minus(rule.span), to: self.newest });
            return (!open.is_empty()).then_some(Need::Rewrite(open));
        };
        let longest = through(from, from.plus(self.length));
        let ends = self.ends.iter().map(|it| it.intersect(longest)).take_while(|it| !it.is_empty());
        let ends = ends.fold(TimeRange::EMPTY, TimeRange::hull);
        let (events, is_full, repeats) = Default::default();
        self.step = Step::Edges(Edges { ends, events, is_full, repeats });
        Some(Need::Matches(TimeRange { from: from.minus(rule.span), ..ends }))
    }

    fn scan_core(&mut self, rule: &Counting, edges: Edges, time: TimeRange, within: TimeRange) -> Need {
        let mut witnesses = Witnesses::default();
        let start = edges.ends.from.minus(rule.span);
        witnesses.cut_at(start);
        // So that the values which only the gauge knows of are in no edge, and can be added to any window's.
        match rule.measure {
            Measure::Distinct => witnesses.values.extend(edges.events.iter().map(|it| it.value)),
            Measure::Inputs | Measure::InputsInOrder => witnesses.values.extend(0..rule.inputs.len() as u64),
            _ => {}
        }
        let gauges = VIEWS.map(|_| Gauge::new(self.most_kept));
        self.step = Step::Core(Box::new(Core { edges, time, within, witnesses, gauges, scans: 0 }));
        Need::Matches(if time.is_empty() { TimeRange::EMPTY } else { TimeRange { from: start, ..within } })
    }

    /// None once the stride is done.
    fn after_core(&mut self, judge: &Judge<'_>, group: &mut Subject<'_>, mut core: Core) -> Option<Need> {
        let (rule, witnesses) = (judge.session.rule, core.witnesses.take());
        let start = core.edges.ends.from.minus(rule.span);
        core.gauges.iter_mut().for_each(|gauge| gauge.end_scan(rule));
        core.scans += 1;
        let lacks_steps = rule.measure == Measure::InputsInOrder && core.scans < rule.inputs.len();
        if lacks_steps {
            core.witnesses.follow_steps(&witnesses);
        }
        if lacks_steps || !core.gauges.iter().all(Gauge::is_done) {
            let need = Need::Matches(TimeRange { from: start, ..core.within });
            self.step = Step::Core(Box::new(core));
            return Some(need);
        }
        let has_alerted = self.slide(judge, group, &core, witnesses);
        let Core { edges, time, within, .. } = core;
        if has_alerted {
            // The alert covers matches of the core, which changes its measure.
            return Some(self.scan_core(rule, edges, time, within));
        }
        if edges.ends.is_empty() && time.from == start && self.last_refund.is_some() {
            let after_refunds = TimeRange { from: next_instant(start), ..time };
            return Some(self.scan_core(rule, edges, after_refunds, after_refunds));
        }
        let tried = [TimeRange { from: Timestamp::MIN, ..within }];
        self.ends = self.ends.iter().flat_map(|ends| without(*ends, &tried)).collect();
        None
    }

    /// Stops at the first alert, and says whether there was one.
    fn slide(
        &mut self,
        judge: &Judge<'_>,
        group: &mut Subject<'_>,
        core: &Core,
        witnesses: Vec<Event>,
    ) -> bool {
        let rule = judge.session.rule;
        let unseen = std::array::from_fn(|at| {
            let seen = witnesses.iter().filter(|it| core.time.contains(it.time));
            let seen = Gauge::of(rule, seen.filter(|it| group.alerted.shows(it, VIEWS[at])));
            core.gauges[at].value(rule).unwrap_or_default() - seen.value(rule).unwrap_or_default()
        });
        let mut part = Group {
            events: witnesses.into_iter().chain(core.edges.events.iter().cloned()).collect(),
            packed: Some(Box::new(Packed { repeats: core.edges.repeats.clone(), ..Packed::default() })),
            alerted: group.alerted.clone(),
            changed: true,
            ..Group::default()
        };
        part.put_in_order(rule);
        let (stride, missing) = (
            Stride { kind: self.kind, core: core.time, within: core.within, unseen },
            judge.missing(group.key),
        );
        let slider = judge.slider(group.key, &missing, group.resident, self.newest);
        let slider = Slider { stride: Some(&stride), unsearched: &self.unsearched, ..slider };
        if judge.session.raises()
            && let Some(finding) = (Slider { most: 1, ..slider }).alerts(&mut part, &mut self.put_off).pop()
        {
            group.raise(finding, judge.session);
            return true;
        }
        if judge.session.finds_moments() {
            group.found[1].extend(slider.moments(&mut part, &mut self.put_off));
        }
        false
    }
}
