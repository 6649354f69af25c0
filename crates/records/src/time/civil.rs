//! A time as it was written, before any year or zone is assumed.

use spoor_model::{DateOrder, Timestamp};

use super::zones::Zone;

/// A time as a record gives it, before settings and the file's own time fill in what is missing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Written {
    Instant(Timestamp),
    Civil(Civil),
}

impl Written {
    /// For formats whose times are UTC without saying so.
    pub fn in_utc(self) -> Self {
        match self {
            Self::Civil(civil) if !civil.states_zone() => Self::Civil(Civil { offset: Some(0), ..civil }),
            placed => placed,
        }
    }

    pub fn has_clock(self) -> bool {
        !matches!(self, Self::Civil(Civil { has_clock: false, .. }))
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Civil {
    pub year: Option<i16>,
    pub month: u8,
    pub day: u8,
    /// `month` and `day` are only the first and second number of a date like 01/02/2026.
    pub may_be_day_first: bool,
    /// Those who write dots put the day first, unless the date or a setting says otherwise.
    pub has_dots: bool,
    /// `year` is only the third number of a date like 26/03/01.
    pub may_be_year_first: bool,
    pub has_clock: bool,
    /// Since midnight.
    pub second: u32,
    pub nanosecond: u32,
    /// Seconds east of UTC.
    pub offset: Option<i32>,
    pub zone: Zone,
}

impl Civil {
    pub fn states_zone(self) -> bool {
        self.offset.is_some()
            || !matches!(
                self.zone,
                Zone::Unnamed | Zone::Unknown | Zone::Possible(_) | Zone::OrHost(_) | Zone::OrHalfOfDay
            )
    }

    pub fn evident_order(self) -> Option<DateOrder> {
        (self.month > 12).then_some(DateOrder::DayFirst).or((self.day > 12).then_some(DateOrder::MonthFirst))
    }
}

#[inline]
pub(crate) fn billionths(digits: &[u8]) -> u32 {
    const SCALE: [u32; 10] = [0, 100_000_000, 10_000_000, 1_000_000, 100_000, 10_000, 1000, 100, 10, 1];
    let digits = &digits[..digits.len().min(9)];
    value(digits) * SCALE[digits.len()]
}

pub(crate) const MONTHS: [&str; 12] = [
    "january",
    "february",
    "march",
    "april",
    "may",
    "june",
    "july",
    "august",
    "september",
    "october",
    "november",
    "december",
];

#[inline]
pub(crate) fn value(digits: &[u8]) -> u32 {
    digits.iter().fold(0, |sum, digit| sum * 10 + u32::from(digit - b'0'))
}
