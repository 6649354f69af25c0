//! Judges one group of one rule, once it has what it needs from the pages.

use std::time::Duration;

use spoor_model::{TimeRange, Timestamp};

use super::basis::Basis;
use super::bounds::{Threshold, WHOLE};
use super::event::{Event, Kind, Progress};
use super::group::{Finding, Group};
use super::horizon::LeftUnread;
use super::lines::Lines;
use super::older::{Knowledge, Older};
use super::pages::{Pages, Presence};
use super::ranges::{joined, overlaps, through, widened};
use super::replaced::Sources;
use super::sliding::Slider;
use super::waiting::{Closer, Fetched, awaited_times};
use crate::counting::{Counting, Measure};
use crate::life::Refiltered;
use crate::link::Output;

/// How one rule is judged in one pass.
pub struct Session<'a> {
    pub rule: &'a Counting,
    pub threshold: Threshold,
    pub output: &'a Output,
    pub delay: Duration,
    /// Windows that wait are judged as of then. None while more may come from the rules that it reads.
    pub complete_at: Option<Timestamp>,
    /// The indexed lines that it has not been shown: those to wait for, and those to search. None if not looked up.
    pub unread: Option<(Vec<TimeRange>, Vec<TimeRange>)>,
    /// See [`super::Horizon::denied_until`].
    pub denied_until: Option<Timestamp>,
    pub left_unread: &'a [LeftUnread],
    /// By the stopwatch.
    pub at: Timestamp,
    /// Times that were not searched, or at which an input lacks findings.
    pub missing: &'a [TimeRange],
    /// The matches were judged once before, and the alerts that they gave are known.
    pub is_replay: bool,
    /// So are the findings that raised none.
    pub recalls_findings: bool,
    /// A rule that is not raises nothing, so it must mute nothing.
    pub is_enabled: bool,
    /// Its findings go only to the rules that read it, for now.
    pub is_silenced: bool,
    pub refiltered: Option<Refiltered>,
    pub sources: &'a Sources,
    /// Of the counting rules that it reads, by input.
    pub input_spans: &'a [Duration],
    /// How long before such a rule's finding the lines may lie that it rests on.
    pub input_reach: Duration,
    /// What its findings may take in each rule that reads them. The others are left for the next pass.
    pub room: usize,
    pub largest_group: usize,
}

impl<'a> Session<'a> {
    pub fn lines(&self) -> Lines<'a> {
        Lines {
            rule: self.rule,
            sources: self.sources,
            input_spans: self.input_spans,
            refiltered: self.refiltered,
        }
    }

    pub fn raises(&self) -> bool {
        let is_known = self.recalls_findings || self.output.alerts || self.output.feeds.is_empty();
        self.is_enabled && !(self.is_replay && is_known)
    }

    pub fn finds_moments(&self) -> bool {
        self.feeds_temporal() && self.is_enabled && !self.recalls_findings
    }

    /// A rule that is disabled keeps the matches that it will need for that.
    pub fn feeds_temporal(&self) -> bool {
        let dormant = self.output.dormant_feeds.iter().filter(|_| !self.is_enabled);
        self.output.feeds.iter().chain(dormant).any(|feed| feed.measure.is_temporal())
    }
}

/// Large windows that a scan found not to be due, so that they are not scanned again in every round until they are.
#[derive(Clone, Debug, Default)]
pub struct NotYetDue(pub Vec<(Vec<String>, TimeRange, Timestamp)>);

impl NotYetDue {
    pub fn due(&mut self, key: &[String], window: TimeRange, now: Timestamp) -> Option<Timestamp> {
        self.0.retain(|(.., due)| *due > now);
        self.0.iter().find(|(of, time, _)| of == key && time.overlaps(window)).map(|(.., due)| *due)
    }
}

/// A window that does not fit in memory.
pub enum TooLarge {
    Sliding,
    /// With its time, as far as the matches in memory tell.
    Waiting(TimeRange),
}

pub struct Judge<'a> {
    pub session: &'a Session<'a>,
    pub now: Timestamp,
    pub pages: &'a mut Pages,
    pub basis: &'a Basis,
    pub doubted: &'a mut u64,
    pub unread: &'a [TimeRange],
    pub older: &'a mut Older,
    pub not_yet_due: &'a mut NotYetDue,
    /// Of the group that was judged last.
    pub too_large: Option<TooLarge>,
}

impl Judge<'_> {
    /// The alerts and the moments. A group stays `changed` if it gives `most` of either, or waits for a page.
    pub fn group(&mut self, key: &[String], group: &mut Group, most: usize) -> [Vec<Finding>; 2] {
        // Only an alert mutes an alert.
        let silent = if self.session.is_silenced { Default::default() } else { group.alerted.take_silent() };
        let mut found = self.unless_muted(key, group, most);
        found[0].iter_mut().for_each(|finding| finding.note_if_among(&silent, self.session.rule));
        group.alerted.join(silent);
        found
    }

    fn unless_muted(&mut self, key: &[String], group: &mut Group, most: usize) -> [Vec<Finding>; 2] {
        let &Session { rule, sources, input_spans, .. } = self.session;
        group.is_stored = false;
        group.put_in_order(rule);
        let presence =
            if rule.is_threshold() { self.seek_neighbours(key, group) } else { Some(Presence::Whole) };
        if presence == Some(Presence::Coming) {
            group.changed = true;
            return Default::default();
        }
        sources.retire(group);
        group.drop_stale(self.session.lines());
        group.drop_packed_twins();
        group.drop_superseded(rule, input_spans);
        group.age_around_new_readings(rule);
        if self.older.has_searched() {
            group.align_findings(rule, input_spans);
        }
        if !rule.is_threshold() {
            return [self.close(key, group, most), Vec::new()];
        }
        let expired = self.basis.expired.of(rule.values_in(key));
        let lacks =
            |it: &Event| it.is_fresh() && overlaps(expired, widened(TimeRange::at(it.time), rule.span));
        *self.doubted += u64::from(!expired.is_empty() && group.events.iter().any(lacks));
        match presence {
            None => self.finish_sliding(group, Timestamp::MIN, &[]),
            Some(Presence::TooLarge) => self.too_large = Some(TooLarge::Sliding),
            Some(_) => return self.slide(key, group, most),
        }
        Default::default()
    }

    /// The times at which the group may lack matches.
    pub fn missing(&self, key: &[String]) -> Vec<TimeRange> {
        let expired = self.basis.expired.of(self.session.rule.values_in(key));
        joined(self.session.missing.iter().chain(expired).copied())
    }

    /// Seeks all that bears on the sliding windows that are to be tried. None if they cannot be met even with that.
    fn seek_neighbours(&mut self, key: &[String], group: &Group) -> Option<Presence> {
        let (rule, reach) = (self.session.rule, self.session.lines().reach_of_findings());
        let untried = group.events.iter().filter(|event| event.progress != Progress::Judged);
        let is_muted = |it: &Event| group.alerted.covers(it.time, Kind::Live) && !it.may_supersede();
        if rule.measure != Measure::Sum && !self.session.feeds_temporal() && untried.clone().all(is_muted) {
            return None;
        }
        // A window that holds it may end a span later, and be muted by an alert that starts a span after that.
        let around =
            |it: &Event| widened(through(it.time.minus(rule.span), it.time.plus(2 * rule.span)), reach);
        let times = joined(untried.map(around));
        let near = || group.events.iter().filter(|it| overlaps(&times, TimeRange::at(it.time)));
        // A refund must learn when its window is over, and a finding what it supersedes.
        if !group.events.iter().any(|it| it.is_refund(rule) || it.may_supersede())
            && !self.pages.may_add(key, &times, WHOLE - self.session.threshold.part(near()))
        {
            return None;
        }
        if near().any(|it| self.session.sources.may_have_moved(it)) {
            let room = self.session.largest_group.saturating_sub(size_of_val(&group.events[..]));
            return Some(self.pages.seek(key, &[TimeRange::ALL], room));
        }
        // Its matches of other times can leave memory once this has been judged.
        let room = self.session.largest_group.saturating_sub(near().count() * size_of::<Event>());
        let presence = self.pages.seek(key, &times, room);
        // The window after a refund is over if the group has any later match.
        if let (Presence::Whole, Some(newest)) = (presence, group.events.last())
            && group.events.iter().any(|it| it.is_refund(rule) && newest.time <= it.time.plus(rule.span))
        {
            return Some(self.pages.seek(key, &[through(newest.time, Timestamp::MAX)], room));
        }
        Some(presence)
    }

    /// `newest` is the time of the group's newest match.
    pub fn slider<'b>(
        &'b self,
        key: &[String],
        missing: &'b [TimeRange],
        group: &Group,
        newest: Timestamp,
    ) -> Slider<'b> {
        let &Session { rule, delay, input_spans, is_silenced, .. } = self.session;
        // With fewer matches a threshold is only harder to reach, unless they were refunds.
        let (expired, missing) = if rule.can_be_undone() {
            (self.basis.expired.of(rule.values_in(key)), missing)
        } else {
            Default::default()
        };
        // While counting is behind, `now` is earlier than what it has read.
        let now = group.events.iter().map(|event| event.arrived).fold(self.now, Timestamp::max);
        Slider {
            rule,
            expired,
            missing,
            unsearched: &self.older.unknown,
            input_spans,
            is_silenced,
            now,
            complete_at: self.now,
            delay,
            newest,
            most: usize::MAX,
            stride: None,
        }
    }

    fn slide(&mut self, key: &[String], group: &mut Group, most: usize) -> [Vec<Finding>; 2] {
        let (missing, newest) = (self.missing(key), group.events.last().map_or(Timestamp::MIN, |it| it.time));
        let slider = Slider { most, ..self.slider(key, &missing, group, newest) };
        let mut put_off = Vec::new();
        let alerts = if self.session.raises() { slider.alerts(group, &mut put_off) } else { Vec::new() };
        let moments =
            if self.session.finds_moments() { slider.moments(group, &mut put_off) } else { Vec::new() };
        group.changed = alerts.len().max(moments.len()) == most;
        if !group.changed {
            self.finish_sliding(group, newest, &put_off);
        }
        [alerts, moments]
    }

    /// Once every window with a fresh match has been tried. Those in `put_off` are met, but may lack older lines.
    pub fn finish_sliding(&mut self, group: &mut Group, newest: Timestamp, put_off: &[TimeRange]) {
        let answers = Vec::from_iter(put_off.iter().map(|time| self.older.ask(*time)));
        if answers.iter().any(|it| *it != Knowledge::Lacking) {
            group.changed = true;
            return;
        }
        let waits =
            |it: &&mut Event| it.progress != Progress::Judged && overlaps(put_off, TimeRange::at(it.time));
        group.events.iter_mut().filter(waits).for_each(|event| event.progress = Progress::Withheld);
        let rule = self.session.rule;
        if !self.session.feeds_temporal() {
            group.drop_alerted(rule);
            if matches!(rule.measure, Measure::Distinct | Measure::Inputs) {
                group.drop_repeats(rule);
            }
        }
        self.slider(&[], &[], group, newest).mark_judged(group);
        group.changed = false;
    }

    pub fn closer<'b>(
        &'b mut self,
        key: &[String],
        missing: &'b [TimeRange],
        now: Timestamp,
        most: usize,
    ) -> (Closer<'b>, &'b mut Pages, &'b mut NotYetDue) {
        let &Session { rule, output, delay, is_enabled, input_reach, .. } = self.session;
        let (missing, unread, left_unread) = if rule.can_be_undone() {
            (missing, self.unread, self.session.left_unread)
        } else {
            Default::default()
        };
        let Self { older, doubted, pages, not_yet_due, .. } = self;
        let (is_read, reach) = (!output.feeds.is_empty(), rule.span + input_reach);
        let can_catch_up = self.basis.can_catch_up();
        let closer = Closer {
            rule,
            is_joint: rule.is_joint(key),
            missing,
            left_unread,
            unread,
            older,
            can_catch_up,
            lines: self.session.lines(),
            reach,
            doubted,
            delay,
            now,
            is_enabled,
            is_silenced: self.session.is_silenced,
            is_read,
            most,
        };
        (closer, pages, not_yet_due)
    }

    fn close(&mut self, key: &[String], group: &mut Group, most: usize) -> Vec<Finding> {
        let (missing, now, largest_group) = (self.missing(key), self.now, self.session.largest_group);
        let (reach, mut too_large) = (self.session.lines().reach_of_findings(), None);
        let (rule, has_searched) = (self.session.rule, self.older.has_searched());
        let (sources, all_held) = (self.session.sources, size_of_val(&group.events[..]));
        let (mut closer, pages, not_yet_due) = self.closer(key, &missing, now, most);
        let found = closer.alerts(group, |window, time| {
            if let Some(due) = not_yet_due.due(key, time, now) {
                return Fetched::NotBefore(due);
            }
            let may_have_twins = has_searched || window.iter().any(Event::may_supersede);
            let (wanted, held) = if window.iter().any(|it| sources.may_have_moved(it)) {
                (TimeRange::ALL, all_held)
            } else {
                let time = awaited_times(time, rule, rule.is_joint(key));
                (if may_have_twins { widened(time, reach) } else { time }, size_of_val(window))
            };
            let presence = pages.seek(key, &[wanted], largest_group.saturating_sub(held));
            too_large = (presence == Presence::TooLarge).then_some(time);
            if presence == Presence::Whole { Fetched::Whole } else { Fetched::Coming }
        });
        self.too_large = too_large.map(TooLarge::Waiting);
        found
    }
}
