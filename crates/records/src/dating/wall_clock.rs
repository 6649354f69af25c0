//! The parts of a time as a value writes them, for rules that ask for its hour or its day.

use jiff::civil::Time;
use jiff::tz::Offset;
use spoor_model::DateOrder;

use crate::Record;
use crate::edition::Edition;
use crate::time::{Written, whole};

/// A part is None if the value leaves it out, or can be read in two ways.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WallClock {
    pub year: Option<i16>,
    pub month_and_day: Option<(i8, i8)>,
    pub time: Time,
}

impl WallClock {
    /// A number of seconds or their fractions has no zone of its own, and is read in UTC. An unclear date is
    /// read in the order that the record's own would be.
    pub fn of(value: &[u8], record: &Record<'_>) -> Option<Self> {
        let civil = match whole(value, Edition::default())? {
            Written::Civil(civil) => civil,
            Written::Instant(instant) => {
                let utc = Offset::UTC.to_datetime(instant.to_jiff());
                return Some(Self {
                    year: Some(utc.year()),
                    month_and_day: Some((utc.month(), utc.day())),
                    time: utc.time(),
                });
            }
        };
        let (first, second) = (civil.month as i8, civil.day as i8);
        let month_and_day = match civil.evident_order().or(record.context.time.settings.date_order) {
            _ if civil.may_be_year_first => None,
            _ if !civil.may_be_day_first || first == second => Some((first, second)),
            Some(DateOrder::DayFirst) => Some((second, first)),
            Some(DateOrder::MonthFirst) => Some((first, second)),
            None => None,
        };
        let time = Time::midnight().saturating_add(std::time::Duration::from_secs(civil.second.into()));
        Some(Self { year: civil.year.filter(|_| !civil.may_be_year_first), month_and_day, time })
    }
}
