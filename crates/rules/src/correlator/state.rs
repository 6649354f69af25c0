//! The groups of one counting rule, and how each is judged once it has what it needs from the pages.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use spoor_model::{TimeRange, Timestamp};

use super::basis::{Basis, add_time};
use super::event::{Event, Progress};
use super::group::{Finding, Group};
use super::pages::{Listed, Pages, Presence};
use super::ranges::{joined, overlaps, through, widened, without};
use super::replaced::Sources;
use super::retention::Expiry;
use super::sizing::Sizer;
use super::sliding::Slider;
use super::waiting::{Closer, Unjudged};
use super::weight::{group_bytes, passed_on_bytes};
use crate::counting::{Counting, Measure};
use crate::link::Output;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RuleState {
    pub basis: Basis,
    /// What is in memory of each. There may be more in the pages.
    pub groups: BTreeMap<Vec<String>, Group>,
    pub pages: Pages,
    /// The earliest of its groups'.
    pub due: Option<Timestamp>,
    pub unjudged: Unjudged,
    /// The times of the older lines that it had not read when it last judged.
    pub unread: Vec<TimeRange>,
    /// As of the last sweep.
    #[serde(skip)]
    pub expiry: Option<Expiry>,
    /// What its groups have grown by since it was last judged.
    #[serde(skip)]
    pub unjudged_bytes: usize,
    /// Fresh matches that are left for the next pass of this round, so that their group can leave memory meanwhile.
    #[serde(skip)]
    pub postponed: BTreeMap<Vec<String>, Vec<Event>>,
}

/// How one rule is judged in one pass.
pub struct Session<'a> {
    pub rule: &'a Counting,
    pub output: &'a Output,
    pub delay: Duration,
    /// Windows that wait are judged as of then. None while more may come from the rules that it reads.
    pub complete_at: Option<Timestamp>,
    /// The times of indexed lines that it has not been shown. None if that has not been looked up.
    pub unread: Option<Vec<TimeRange>>,
    /// Times that were not searched, or at which an input lacks findings.
    pub missing: &'a [TimeRange],
    /// The matches were judged once before, and the alerts that they gave are known.
    pub is_replay: bool,
    /// A rule that is not raises nothing, so it must mute nothing.
    pub is_enabled: bool,
    pub sources: &'a Sources,
    /// Of the counting rules that it reads, by input.
    pub input_spans: &'a [Duration],
    /// What its findings may take in each rule that reads them. The others are left for the next pass.
    pub room: usize,
    pub largest_group: usize,
}

impl Session<'_> {
    fn raises(&self) -> bool {
        self.is_enabled && (!self.is_replay || !self.output.feeds.is_empty())
    }

    fn feeds_temporal(&self) -> bool {
        self.output.feeds.iter().any(|feed| feed.measure.is_temporal())
    }
}

/// Where the matches are that bear on a group's fresh ones.
enum Neighbours {
    Here,
    Coming,
    /// Of these times, these pieces have to stay in the pages. The alerts have come.
    TooMany(Vec<TimeRange>, Vec<Listed>),
}

#[derive(Default)]
pub struct Findings {
    /// One for each span.
    pub alerts: Vec<(Vec<String>, Finding)>,
    /// For temporal rules, which need every moment at which a threshold holds.
    pub moments: Vec<(Vec<String>, Finding)>,
    /// More may follow from the same matches.
    pub is_unfinished: bool,
}

impl RuleState {
    pub fn new(shape: u64) -> Self {
        Self { basis: Basis { shape, ..Basis::default() }, ..Self::default() }
    }

    pub fn bytes(&self) -> usize {
        self.groups.iter().map(|(key, group)| group_bytes(key, group)).sum()
    }

    /// A rebuild is to raise nothing for them, as far as their matches have had a verdict.
    pub fn close_batches_before(&mut self, batch: u64) {
        let in_pages = self.pages.summaries().filter_map(|it| it.awaited_batch);
        let awaited = self.groups.values().filter_map(Group::awaited_batch).chain(in_pages);
        self.basis.judged_before = self.basis.judged_before.max(awaited.fold(batch, u64::min));
    }

    /// Whether that is news to any window.
    pub fn doubt_waiting(&mut self, newest_batch: u64) -> bool {
        let in_memory = self.groups.values_mut().filter_map(Group::doubt_waiting);
        let Some(first) = in_memory.chain(self.pages.doubt_waiting()).min() else { return false };
        self.basis.doubt(first..=newest_batch);
        true
    }

    pub fn has_read_more(&self, unread: &[TimeRange]) -> bool {
        self.unread.iter().any(|before| !without(*before, unread).is_empty())
    }

    pub fn judge(&mut self, session: &Session<'_>) -> Findings {
        let &Session { output, mut room, .. } = session;
        let now = session.complete_at.unwrap_or(Timestamp::MIN);
        if let Some(unread) = &session.unread {
            if self.unjudged.withheld > 0 && self.has_read_more(unread) {
                self.unjudged.release(self.groups.values_mut().map(Group::release).sum());
                self.pages.want_withheld();
            }
            self.unread.clone_from(unread);
        }
        let most_fields = output.feeds.iter().map(|feed| feed.group_by.len()).max();
        let mut findings = Findings::default();
        self.unjudged_bytes = 0;
        self.pages.want_due(now);
        self.due = self.pages.summaries().filter_map(|it| it.due).min();
        let Self { groups, pages, basis, unjudged, unread, due, postponed, .. } = self;
        for (key, events) in std::mem::take(postponed) {
            groups.entry(key).or_default().join(Group { events, ..Group::default() });
        }
        let mut judge = Judge { session, now, pages, basis, unjudged, unread, postponed };
        for (key, group) in groups {
            let is_due = group.changed || group.due.is_some_and(|due| due <= now);
            if is_due && room > 0 {
                let each = most_fields.map(|fields| passed_on_bytes(key, fields));
                let most = each.map_or(usize::MAX, |each| room.div_ceil(each));
                let [alerts, moments] = judge.group(key, group, most);
                room = room.saturating_sub(each.unwrap_or(0) * alerts.len().max(moments.len()));
                findings.is_unfinished |= group.changed;
                findings.alerts.extend(alerts.into_iter().map(|it| (key.clone(), it)));
                findings.moments.extend(moments.into_iter().map(|it| (key.clone(), it)));
            } else {
                findings.is_unfinished |= is_due;
            }
            *due = due.iter().copied().chain(group.due).min();
        }
        findings.is_unfinished |= self.pages.wanted().next().is_some() || !self.postponed.is_empty();
        findings
    }
}

struct Judge<'a> {
    session: &'a Session<'a>,
    now: Timestamp,
    pages: &'a mut Pages,
    basis: &'a mut Basis,
    unjudged: &'a mut Unjudged,
    unread: &'a [TimeRange],
    postponed: &'a mut BTreeMap<Vec<String>, Vec<Event>>,
}

impl Judge<'_> {
    /// The alerts and the moments. A group stays `changed` if it gives `most` of either, or waits for a page.
    fn group(&mut self, key: &[String], group: &mut Group, most: usize) -> [Vec<Finding>; 2] {
        let &Session { rule, sources, input_spans, .. } = self.session;
        group.is_stored = false;
        group.put_in_order(rule);
        let neighbours =
            if rule.is_threshold() { self.fetch_neighbours(key, group) } else { Neighbours::Here };
        if matches!(neighbours, Neighbours::Coming) {
            group.changed = true;
            return Default::default();
        }
        if self.unjudged.withheld == 0 {
            sources.retire(group);
        } else {
            let withheld =
                |it: &Group| it.events.iter().filter(|it| it.progress == Progress::Withheld).count();
            let before = withheld(group);
            sources.retire(group);
            self.unjudged.release((before - withheld(group)) as u64);
        }
        if !rule.measure.is_temporal() {
            group.drop_superseded(input_spans);
        }
        match neighbours {
            Neighbours::TooMany(times, paged) => self.slide_in_part(key, group, most, &times, &paged),
            _ if rule.is_threshold() => self.slide(key, group, most),
            _ => [self.close(key, group, most), Vec::new()],
        }
    }

    /// The times at which the group may lack matches.
    fn missing(&self, key: &[String]) -> Vec<TimeRange> {
        joined(self.session.missing.iter().chain(self.basis.expired.of(key)).copied())
    }

    /// How far from a live finding the historical one of the same burst may lie, which it supersedes.
    fn reach_of_findings(&self) -> Duration {
        2 * self.session.input_spans.iter().copied().max().unwrap_or_default()
    }

    /// Seeks all that bears on the sliding windows that are to be tried. If that is too much, the later of the fresh
    /// matches are put off, as if they had yet to arrive.
    fn fetch_neighbours(&mut self, key: &[String], group: &mut Group) -> Neighbours {
        if self.pages.is_empty() {
            return Neighbours::Here;
        }
        let span = self.session.rule.span;
        loop {
            let (presence, times) = self.seek_neighbours(key, group);
            let fresh = || group.events.iter().filter(|it| it.is_fresh()).map(|it| it.time);
            match (presence, fresh().next().zip(fresh().next_back())) {
                (Presence::Whole, _) => return Neighbours::Here,
                (Presence::Coming, _) => return Neighbours::Coming,
                (Presence::TooLarge, Some((first, last))) if last > first.plus(span) => {
                    let middle = Timestamp(first.0.midpoint(last.0)).max(first.plus(span));
                    let later = group.events.extract_if(.., |it| it.is_fresh() && it.time > middle);
                    self.postponed.entry(key.to_vec()).or_default().extend(later);
                }
                (Presence::TooLarge, _) => {
                    let paged = self.pages.survey(key, &times);
                    return paged.map_or(Neighbours::Coming, |paged| Neighbours::TooMany(times, paged));
                }
            }
        }
    }

    /// With the times that were sought.
    fn seek_neighbours(&mut self, key: &[String], group: &Group) -> (Presence, Vec<TimeRange>) {
        let (rule, reach) = (self.session.rule, self.reach_of_findings());
        let untried = group.events.iter().filter(|event| event.progress != Progress::Judged);
        // A window that holds it may end a span later, and be muted by an alert that starts a span after that.
        let around =
            |it: &Event| widened(through(it.time.minus(rule.span), it.time.plus(2 * rule.span)), reach);
        let times = joined(untried.map(around));
        // Its matches of other times can leave memory once this has been judged.
        let near = group.events.iter().filter(|it| overlaps(&times, TimeRange::at(it.time))).count();
        let room = self.session.largest_group.saturating_sub(near * size_of::<Event>());
        let mut presence = self.pages.seek(key, &times, room);
        // The window after a refund is over if the group has any later match.
        if let (Presence::Whole, Some(newest)) = (presence, group.events.last())
            && group.events.iter().any(|it| it.is_refund(rule) && newest.time <= it.time.plus(rule.span))
            && self.pages.seek(key, &[through(newest.time, Timestamp::MAX)], room) == Presence::Coming
        {
            presence = Presence::Coming;
        }
        (presence, times)
    }

    /// Gives the verdicts that the matches which stay in the pages could not undo, and reports if they could add one.
    fn slide_in_part(
        &mut self,
        key: &[String],
        group: &mut Group,
        most: usize,
        times: &[TimeRange],
        paged: &[Listed],
    ) -> [Vec<Finding>; 2] {
        let rule = self.session.rule;
        let (mut alerts, mut is_open) = (Vec::new(), true);
        if rule.measure == Measure::Count {
            let now = group.events.iter().map(|event| event.arrived).fold(self.now, Timestamp::max);
            let sizer = Sizer { rule, paged, now };
            if self.session.raises() {
                alerts = sizer.alerts(group);
            }
            is_open = self.session.feeds_temporal() || (self.session.raises() && sizer.leaves_doubt(group));
        }
        if is_open {
            self.unjudged.too_large += 1;
            times.iter().for_each(|time| add_time(&mut self.basis.skipped, *time));
        }
        if rule.can_be_undone() {
            group.events.iter_mut().for_each(|event| event.progress = Progress::Judged);
            (group.changed, group.due) = (false, None);
            return Default::default();
        }
        let [more, moments] = self.slide(key, group, most);
        alerts.extend(more);
        [alerts, moments]
    }

    fn slide(&mut self, key: &[String], group: &mut Group, most: usize) -> [Vec<Finding>; 2] {
        let &Session { rule, delay, .. } = self.session;
        let (expired, missing) = (self.basis.expired.of(key), &self.missing(key)[..]);
        let lacks =
            |it: &Event| it.is_fresh() && overlaps(expired, widened(TimeRange::at(it.time), rule.span));
        self.unjudged.doubted += u64::from(!expired.is_empty() && group.events.iter().any(lacks));
        // With fewer matches a threshold is only harder to reach, unless they were refunds.
        let (expired, missing) = if rule.can_be_undone() { (expired, missing) } else { Default::default() };
        // While counting is behind, `now` is earlier than what it has read.
        let now = group.events.iter().map(|event| event.arrived).fold(self.now, Timestamp::max);
        let newest = group.events.last().map_or(Timestamp::MIN, |event| event.time);
        let slider = Slider { rule, expired, missing, now, complete_at: self.now, delay, newest, most };
        let feeds_temporal = self.session.feeds_temporal();
        let alerts = if self.session.raises() { slider.alerts(group) } else { Vec::new() };
        let moments = if feeds_temporal { slider.moments(group) } else { Vec::new() };
        group.changed = alerts.len().max(moments.len()) == most;
        if !group.changed {
            if !feeds_temporal {
                group.drop_alerted(rule);
                if matches!(rule.measure, Measure::Distinct | Measure::Inputs) {
                    group.drop_repeats(rule);
                }
            }
            slider.mark_judged(group);
        }
        [alerts, moments]
    }

    fn close(&mut self, key: &[String], group: &mut Group, most: usize) -> Vec<Finding> {
        let &Session { rule, output, delay, is_enabled, largest_group, .. } = self.session;
        let missing = &self.missing(key)[..];
        let (missing, unread) =
            if rule.can_be_undone() { (missing, self.unread) } else { Default::default() };
        let is_read = !output.feeds.is_empty();
        let closer = Closer { rule, missing, unread, delay, now: self.now, is_enabled, is_read, most };
        let reach = self.reach_of_findings();
        let fetch = |window: &[Event], time: TimeRange| {
            let supersedes = window.iter().any(Event::may_supersede);
            let times = [if supersedes { widened(time, reach) } else { time }];
            let presence = self.pages.seek(key, &times, largest_group.saturating_sub(size_of_val(window)));
            if presence == Presence::TooLarge {
                add_time(&mut self.basis.skipped, time);
            }
            presence
        };
        closer.alerts(group, self.unjudged, fetch)
    }
}
