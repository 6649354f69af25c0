//! Conditions that need a whole window, such as `count < 3` or an average.
//!
//! Each window opens at the first match after the one before. A late match has those judged again that it changes.

use std::collections::HashMap;
use std::time::Duration;

use bigdecimal::{BigDecimal, ToPrimitive};
use serde::{Deserialize, Serialize};
use spoor_model::{TimeRange, Timestamp};

use super::event::{Event, Kind, Progress};
use super::group::{Finding, Group, Stretches};
use super::pages::Presence;
use super::ranges::{overlaps, through};
use crate::counting::{Counting, Measure, decimal_of_float, nearest_float};

/// How long a window that must be complete waits for files that are on their way.
pub const GRACE: Duration = Duration::from_secs(120);

/// How much later than a window's last match its finding may come.
pub fn delay_of(rule: &Counting) -> Duration {
    if rule.is_threshold() && !rule.can_be_undone() { Duration::ZERO } else { rule.span + GRACE }
}

/// The windows of matches that are in time order.
fn windows(mut events: &mut [Event], span: Duration) -> impl Iterator<Item = &mut [Event]> {
    std::iter::from_fn(move || {
        let last = events.first()?.time.plus(span);
        let length = events.partition_point(|event| event.time <= last);
        events.split_off_mut(..length)
    })
}

/// How many of a rule's windows have had no verdict, by the reason.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Unjudged {
    /// They may lack matches that will never come.
    pub doubted: u64,
    /// They may lack older lines, which indexing again would bring.
    pub withheld: u64,
    pub too_large: u64,
}

impl Unjudged {
    pub fn release(&mut self, windows: u64) {
        self.withheld = self.withheld.saturating_sub(windows);
    }
}

pub struct Closer<'a> {
    pub rule: &'a Counting,
    /// The times at which matches may be missing that could undo a verdict.
    pub missing: &'a [TimeRange],
    /// Those of indexed lines that the rule has not been shown. They hold back only historical verdicts: a live one
    /// cannot wait for days, and a single line with a wrong date would stop them all.
    pub unread: &'a [TimeRange],
    /// The rule's inputs may come this much later than the lines that they rest on.
    pub delay: Duration,
    /// Every match that had landed by then has been observed.
    pub now: Timestamp,
    pub is_enabled: bool,
    /// Another rule counts its findings.
    pub is_read: bool,
    /// It stops at so many findings, and leaves the later windows as they are.
    pub most: usize,
}

impl Closer<'_> {
    /// `fetch` says whether a window has all its matches at hand. The group stays `changed` if it has more to judge.
    pub fn alerts(
        &self,
        group: &mut Group,
        unjudged: &mut Unjudged,
        mut fetch: impl FnMut(&[Event], TimeRange) -> Presence,
    ) -> Vec<Finding> {
        let (span, mut found) = (self.rule.span, Vec::new());
        (group.due, group.changed) = (None, false);
        for window in windows(&mut group.events, span) {
            let time = through(window[0].time, window[0].time.plus(span));
            if Event::have_had_their_turn(window) {
                continue;
            }
            for event in window.iter_mut().filter(|it| it.progress != Progress::Replayed) {
                let was_withheld =
                    std::mem::replace(&mut event.progress, Progress::Fresh) == Progress::Withheld;
                unjudged.release(was_withheld.into());
            }
            let due = self.due(window);
            if self.now < due {
                group.due = Some(group.due.map_or(due, |earlier| earlier.min(due)));
                continue;
            }
            let presence = fetch(window, time);
            if presence == Presence::Coming {
                group.changed = true;
                break;
            }
            let is_cut = overlaps(self.unread, time) && window.iter().all(|it| it.kind == Kind::Historical);
            let is_replayed = window.iter().all(|event| event.progress == Progress::Replayed);
            window.iter_mut().for_each(|event| event.progress = Progress::Judged);
            window[0].progress = Progress::Opened;
            if is_replayed && !self.is_read {
                continue;
            }
            if presence == Presence::TooLarge {
                unjudged.too_large += 1;
            } else if overlaps(self.missing, time)
                || (self.rule.can_be_undone() && window.iter().any(|it| it.is_doubted))
            {
                unjudged.doubted += 1;
            } else if is_cut && !is_replayed {
                window[0].progress = Progress::Withheld;
                unjudged.withheld += 1;
            } else if let Some(finding) = self.verdict(window, &group.alerted).filter(|_| self.is_enabled) {
                group.alerted.add_finding(&finding, span);
                found.push(Finding { is_replayed, ..finding });
                if found.len() == self.most {
                    group.changed = true;
                    break;
                }
            }
        }
        found
    }

    fn due(&self, window: &[Event]) -> Timestamp {
        let arrivals = || window.iter().map(|event| event.arrived);
        // A match happened before it arrived, so a span later its window is over, whatever any clock says.
        let over = arrivals().fold(Timestamp::MAX, Timestamp::min).plus(self.rule.span);
        arrivals().fold(over, Timestamp::max).plus(GRACE + self.delay)
    }

    fn verdict(&self, window: &[Event], alerted: &Stretches) -> Option<Finding> {
        let (rule, first) = (self.rule, window.first()?.time);
        let (value, telling) = measure_if_met(rule, &Vec::from_iter(window))?;
        let unheard = |kind| window.iter().filter(move |event| !alerted.covers(event.time, kind));
        let kind = unheard(Kind::Live).map(|event| event.kind).max()?;
        let unheard = Vec::from_iter(unheard(kind));
        // A second large payment is news, though its window shares some seconds with that of the first.
        let is_of_values =
            matches!(rule.measure, Measure::Min | Measure::Max | Measure::Average | Measure::Percentile(_));
        if alerted.mutes(first, rule.span, kind)
            && !(is_of_values && measure_if_met(rule, &unheard).is_some())
        {
            return None;
        }
        let candidates = unheard.into_iter().filter(|event| event.kind == kind);
        let shown = candidates.min_by_key(|it| telling.is_some_and(|value| value != it.value))?;
        Some(Finding {
            shown: shown.clone(),
            value: nearest_float(&value),
            first,
            last: window.last()?.time,
            sources: window.iter().map(|event| event.source).collect(),
            times_guessed: window.iter().any(|event| event.is_time_guessed),
            at: self.now,
            is_replayed: false,
        })
    }
}

/// With a share, also the value whose share it is.
fn measure_if_met(rule: &Counting, window: &[&Event]) -> Option<(BigDecimal, Option<u64>)> {
    let numbers = || window.iter().map(|event| event.number());
    let size = Some(window.len() as u64).filter(|size| *size > 0)?;
    let counts = || {
        let mut counts: HashMap<u64, f64> = HashMap::new();
        window.iter().for_each(|event| *counts.entry(event.value).or_default() += 1.0);
        counts
    };
    let value = match rule.measure {
        Measure::Count => size.into(),
        Measure::Distinct | Measure::Inputs | Measure::InputsInOrder => (counts().len() as u64).into(),
        Measure::Sum => numbers().sum(),
        // Rounded once, as a search rounds it.
        Measure::Average => {
            let count: u64 = window.iter().map(|event| event.count()).sum();
            decimal_of_float(nearest_float(&(numbers().sum::<BigDecimal>() / BigDecimal::from(count))))
        }
        Measure::Min => numbers().min()?,
        Measure::Max => numbers().max()?,
        Measure::Percentile(percent) => {
            percentile(window.iter().map(|it| (it.number(), it.count())).collect(), percent)?
        }
        Measure::Share => {
            let counts = counts();
            let share = |value| (decimal_of_float(counts[&value] * 100.0 / size as f64), Some(value));
            return window.iter().map(|event| share(event.value)).find(|(it, _)| rule.holds(it));
        }
    };
    rule.holds(&value).then_some((value, None))
}

/// Interpolates between the two nearest ranks. Each number comes with how often it occurs.
fn percentile(mut numbers: Vec<(BigDecimal, u64)>, percent: f64) -> Option<BigDecimal> {
    numbers.sort();
    let mut size = 0;
    for (_, count) in &mut numbers {
        size += *count;
        *count = size;
    }
    let at = |rank| numbers.get(numbers.partition_point(|(_, so_far)| *so_far <= rank)).map(|it| &it.0);
    let rank = decimal_of_float(percent) * BigDecimal::from(size - 1) / BigDecimal::from(100);
    let whole = rank.to_u64()?;
    let below = at(whole)?;
    let above = at(whole + 1).unwrap_or(below);
    Some(below + (above - below) * (rank - BigDecimal::from(whole)))
}
