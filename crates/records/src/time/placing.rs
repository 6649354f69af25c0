//! Places a written time in UTC, and says what had to be guessed for that.

use std::time::Duration;

use jiff::civil::{Date, DateTime, Time};
use jiff::tz::TimeZone;
use spoor_model::{DateOrder, Timestamp};

use super::epoch::{FIRST_EPOCH_SECOND, is_recent};
use super::found::{FoundTime, Guess};
use super::habits::ZoneHabit;
use super::zones::{self, Zone};
use super::{Civil, DAY, NANOS_PER_SECOND, TimeRules, Written, usual};
use crate::edition::Change;

impl TimeRules {
    /// A line is not newer than its file, give or take a wrong zone or clock.
    pub fn latest(&self) -> Timestamp {
        self.file_time.plus(2 * DAY)
    }

    #[inline(always)]
    pub fn place(&self, written: Written) -> FoundTime {
        match written {
            // It leaves nothing to a setting or a guess.
            Written::Civil(
                civil @ Civil {
                    year: Some(year),
                    offset: Some(offset),
                    zone: Zone::Unnamed,
                    may_be_day_first: false,
                    may_be_year_first: false,
                    ..
                },
            ) => usual::at_offset(civil, year, offset).into(),
            _ => self.place_any(written),
        }
    }

    #[inline(never)]
    fn place_any(&self, written: Written) -> FoundTime {
        match written {
            Written::Instant(time) if self.is_far_fetched(time) => FoundTime::Likely(time, Guess::Number),
            Written::Instant(time) => FoundTime::Sure(time),
            Written::Civil(civil) if civil.may_be_year_first => match self.with_short_year(civil) {
                (civil, true) => self.place_civil(civil),
                (civil, false) => self.place_civil(civil).guessed(Guess::YearFirstOrLast),
            },
            Written::Civil(civil) => self.place_civil(civil),
        }
    }

    /// Whether it is taken as UTC only for want of any zone.
    #[inline]
    pub fn lacks_zone(&self, written: Written) -> bool {
        self.zone.is_none() && matches!(written, Written::Civil(civil) if !civil.states_zone())
    }

    /// As a count of seconds since 2000 or Apple's since 2001 is, or `2026030110`.
    #[inline]
    fn is_far_fetched(&self, counted: Timestamp) -> bool {
        const FROM_1970_TO_2000: Duration = Duration::from_secs(946_684_800);
        let fits_later_epoch =
            || counted.seconds() >= FIRST_EPOCH_SECOND && counted.plus(FROM_1970_TO_2000) <= self.latest();
        self.edition.has(Change::GuessedTimes)
            && self.settings.format.is_none()
            && is_recent(self.file_time)
            && (!is_recent(counted) && fits_later_epoch() || counted > self.file_time.plus(1000 * DAY))
    }

    #[inline]
    fn place_civil(&self, civil: Civil) -> FoundTime {
        match (self.in_its_zone(civil), self.habits.named_date) {
            (found, _) if self.edition.lacks(Change::GuessedTimes) => found,
            (FoundTime::Sure(time), Some(named)) if civil.year.is_none() => self.near(named, civil, time),
            (FoundTime::Sure(time), _) if self.is_in_repeated_hour(civil, time) => {
                FoundTime::Likely(time, Guess::RepeatedHour)
            }
            (found, _) => found,
        }
    }

    /// The source's zone settles what an ambiguous name means, if it is one of the meanings, and what an unknown one does.
    #[inline]
    fn in_its_zone(&self, civil: Civil) -> FoundTime {
        let found = |civil| FoundTime::from(self.resolve(civil));
        let in_setting = || self.zone.as_ref().zip(self.resolve(Civil { offset: None, ..civil }));
        match civil.zone {
            Zone::Possible(minutes) if civil.offset.is_none() && self.habits.zones == ZoneHabit::Stated => {
                found(Civil { offset: Some(i32::from(minutes) * 60), ..civil })
            }
            Zone::Possible(_) if civil.offset.is_none() && self.zone.is_none() => {
                found(civil).guessed(Guess::ZoneOrWord)
            }
            Zone::Unknown if civil.offset.is_none() && self.zone.is_none() => {
                found(civil).guessed(Guess::UnknownZone)
            }
            Zone::OrHost(minutes) if civil.offset.is_none() && self.zone.is_none() => {
                found(Civil { offset: Some(i32::from(minutes) * 60), ..civil }).guessed(Guess::ZoneOrHost)
            }
            Zone::OrHalfOfDay => found(civil).guessed(Guess::HalfOfDay),
            Zone::BeforeWord if self.habits.zones == ZoneHabit::Unstated => match in_setting() {
                Some((_, time)) if Some(time) == self.resolve(civil) => FoundTime::Sure(time),
                Some((_, time)) => FoundTime::Likely(time, Guess::ZoneOrWord),
                None => found(civil).guessed(Guess::ZoneOrWord),
            },
            Zone::Ambiguous(name) => match in_setting() {
                Some((zone, time)) if zones::can_mean(name, zone.to_offset(time.to_jiff()).seconds()) => {
                    FoundTime::Sure(time)
                }
                _ => found(civil).guessed(Guess::AmbiguousZone(name)),
            },
            _ => found(civil),
        }
    }

    /// Of `26/03/01`, the reading nearest the file's time, and whether the other is out of the question.
    #[cold]
    pub fn with_short_year(&self, last: Civil) -> (Civil, bool) {
        let last = Civil { may_be_year_first: false, ..last };
        let first = Civil {
            year: Some(2000 + i16::from(last.month)),
            month: last.day,
            day: (last.year.unwrap_or_default() % 100) as u8,
            may_be_day_first: false,
            ..last
        };
        let age = |civil: Civil| {
            let time = usual::at_offset(civil, civil.year?, 0)?;
            (time <= self.latest()).then(|| self.latest().since(time))
        };
        let swapped = Civil { month: last.day, day: last.month, ..last };
        let of_last = age(last).into_iter().chain(age(swapped)).min().unwrap_or(Duration::MAX);
        let (recent, plausible) = (60 * DAY, 3650 * DAY);
        match age(first) {
            None => (last, true),
            Some(_) if self.settings.date_order.is_some() && of_last <= plausible => (last, true),
            Some(of_first)
                if of_first < of_last
                    && of_last <= plausible
                    && self.habits.year_written_last == last.year =>
            {
                (last, true)
            }
            Some(of_first) => {
                let (least, most) = (of_first.min(of_last), of_first.max(of_last));
                // Far more logs put the year last, so only that reading is settled by being recent.
                let is_sure = of_last <= recent || most > plausible || least == most;
                (if of_first <= of_last { first } else { last }, is_sure)
            }
        }
    }

    /// For a time with no year, in a file whose name has a date long before the file's own.
    #[cold]
    fn near(&self, named: Timestamp, civil: Civil, by_file: Timestamp) -> FoundTime {
        let reach = 35 * DAY;
        let year = TimeZone::UTC.to_datetime(named.to_jiff()).year();
        let mut times = (year - 1..=year + 1).filter_map(|year| self.in_year(civil, year));
        // A live log may lie in a folder that is named for an old date.
        let may_be_live = self.file_time.since(by_file) < 2 * DAY;
        match times.find(|time| (named.minus(reach)..named.plus(reach)).contains(time)) {
            Some(time) if !may_be_live => FoundTime::Sure(time),
            _ => FoundTime::Likely(by_file, Guess::Year),
        }
    }

    /// `time` is the earlier of the two, if there are two.
    #[inline]
    fn is_in_repeated_hour(&self, civil: Civil, time: Timestamp) -> bool {
        civil.offset.is_none()
            && self.zone_of(civil).is_some_and(|zone| {
                zone.to_ambiguous_timestamp(zone.to_datetime(time.to_jiff())).is_ambiguous()
            })
    }

    /// The first time at or after `above` that has this time of day, unless it is only a little out of order.
    pub fn at_clock_after(&self, above: Timestamp, clock: Civil) -> Option<Timestamp> {
        let on_day_of = |time: Timestamp| {
            let date = self.zone.as_ref().unwrap_or(&TimeZone::UTC).to_datetime(time.to_jiff());
            self.in_year(Civil { month: date.month() as u8, day: date.day() as u8, ..clock }, date.year())
        };
        let same_day = on_day_of(above)?;
        let has_passed_midnight = above.since(same_day) > Duration::from_hours(2);
        let next_day = has_passed_midnight.then(|| on_day_of(above.plus(DAY))).flatten();
        next_day.filter(|&time| time <= self.latest()).or(Some(same_day))
    }

    #[inline]
    pub fn resolve(&self, mut civil: Civil) -> Option<Timestamp> {
        if civil.may_be_day_first {
            let usual = civil.has_dots.then_some(DateOrder::DayFirst);
            match civil.evident_order().or(self.settings.date_order).or(usual) {
                Some(DateOrder::DayFirst) => (civil.month, civil.day) = (civil.day, civil.month),
                None if civil.month != civil.day => {
                    self.ambiguous.get_or_init(|| civil);
                    return None;
                }
                _ => {}
            }
        }
        match civil.year {
            Some(year) => self.in_year(civil, year),
            None => self.in_latest_year(civil),
        }
    }

    /// Eight years reach a leap day.
    fn in_latest_year(&self, civil: Civil) -> Option<Timestamp> {
        let latest = self.latest();
        let year = *self.latest_year.get_or_init(|| TimeZone::UTC.to_datetime(latest.to_jiff()).year());
        (year - 8..=year).rev().filter_map(|year| self.in_year(civil, year)).find(|&time| time <= latest)
    }

    #[inline]
    fn zone_of(&self, civil: Civil) -> Option<&TimeZone> {
        if let Zone::Place(place) = civil.zone { zones::rules_of(place) } else { self.zone.as_ref() }
    }

    #[inline]
    fn in_year(&self, civil: Civil, year: i16) -> Option<Timestamp> {
        let (None, Some(zone)) = (civil.offset, self.zone_of(civil)) else {
            return usual::at_offset(civil, year, civil.offset.unwrap_or(0));
        };
        let date = Date::new(year, civil.month as i8, civil.day as i8).ok()?;
        let (hour, minute, second) = (civil.second / 3600, civil.second / 60 % 60, civil.second % 60);
        let local = DateTime::from_parts(date, Time::new(hour as i8, minute as i8, second as i8, 0).ok()?);
        let seconds = zone.to_timestamp(local).ok()?.as_second();
        seconds.checked_mul(NANOS_PER_SECOND)?.checked_add(civil.nanosecond.into()).map(Timestamp)
    }
}
