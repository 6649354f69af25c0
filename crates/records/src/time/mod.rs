//! Times as they are written, and how to place them in UTC. It knows no record; `dating` says which time is a record's.

pub(crate) mod civil;
pub(crate) mod epoch;
mod first_times;
pub(crate) mod found;
pub(crate) mod habits;
mod in_force;
pub(crate) mod in_id;
pub(crate) mod in_text;
pub(crate) mod names;
mod placing;
pub(crate) mod prose;
pub(crate) mod small_letters;
pub(crate) mod usual;
pub(crate) mod written;
pub(crate) mod zones;

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use jiff::fmt::strtime::{self, BrokenDownTime};
use jiff::fmt::temporal::DateTimeParser;
use jiff::tz::TimeZone;
use serde::{Deserialize, Serialize};
use spoor_model::{DateOrder, ReadSettings, Timestamp};

use crate::ReadError;
use crate::edition::{Change, Edition};

pub(crate) use civil::{Civil, Written};
pub(crate) use epoch::{epoch, epoch_millis};
pub use first_times::FirstTimes;
pub(crate) use found::FoundTime;
pub use found::TimeDoubt;
pub(crate) use habits::Habits;
pub(crate) use in_force::{Heirs, InForce, Inherited};
pub(crate) use in_text::{find_with_clock, is_level};
pub(crate) use names::is_name_of_time;
pub(crate) use written::{scan, scan_date_and_clock, scan_inlined, whole};

pub(crate) const DAY: Duration = Duration::from_hours(24);
const SECONDS_PER_DAY: i64 = 86_400;
const NANOS_PER_SECOND: i64 = 1_000_000_000;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct TimeSettings {
    pub field: Option<String>,
    pub format: Option<String>,
    pub zone: Option<String>,
    /// From the source's settings, or else learnt from the file.
    pub date_order: Option<DateOrder>,
}

impl From<&ReadSettings> for TimeSettings {
    fn from(settings: &ReadSettings) -> Self {
        Self {
            field: settings.time_field.clone(),
            format: settings.time_format.clone(),
            zone: settings.timezone.clone(),
            date_order: settings.date_order,
        }
    }
}

#[derive(Clone, Default)]
pub(crate) struct TimeRules {
    pub settings: TimeSettings,
    pub file_time: Timestamp,
    pub edition: Edition,
    pub habits: Habits,
    pub zone: Option<TimeZone>,
    /// The source's layout has a date.
    is_layout_dated: bool,
    /// The latest that a date with no year can be in.
    latest_year: OnceLock<i16>,
    /// The first date that could be read two ways.
    pub ambiguous: Arc<OnceLock<Civil>>,
}

impl TimeRules {
    pub fn new(settings: TimeSettings, file_time: Timestamp) -> Result<Self, ReadError> {
        let zone = settings.zone.as_deref().map(|name| {
            DateTimeParser::new().parse_time_zone_with(&zones::DATABASE, name).map_err(|_| {
                ReadError::Refused(format!(
                    "`{name}` is not a time zone; write it like Europe/Paris or +05:30"
                ))
            })
        });
        let mut is_layout_dated = false;
        if let Some(layout) = &settings.format {
            let sample =
                strtime::format(layout, &jiff::Timestamp::UNIX_EPOCH.to_zoned_datetime(TimeZone::UTC));
            if !layout.contains('%') || sample.is_err() {
                let advice = "write it like %Y-%m-%d %H:%M:%S";
                return Err(ReadError::Refused(format!("`{layout}` is not a time layout; {advice}")));
            }
            let parts = sample.and_then(|sample| BrokenDownTime::parse(layout, sample));
            is_layout_dated = parts.is_ok_and(|it| it.day().is_some() || it.to_timestamp().is_ok());
        }
        Ok(Self { zone: zone.transpose()?, settings, file_time, is_layout_dated, ..Self::default() })
    }

    pub fn warning(&self) -> Option<String> {
        let Civil { month, day, year, .. } = self.ambiguous.get()?;
        Some(format!(
            "dates such as {month:02}/{day:02}/{} are ambiguous, so their records have the file's time; \
             set the source's date_order to day-first or month-first",
            year.unwrap_or_default()
        ))
    }

    /// Whether the source's layout says how an entry's time is written, so that a clock or a labelled time is none.
    pub fn knows_entries(&self) -> bool {
        self.is_layout_dated && self.edition.has(Change::EntriesAmongLabelledTimes)
    }

    /// Reads the start of `text` by the source's own layout, if it has one.
    #[inline(always)]
    pub fn by_layout(&self, text: &[u8]) -> Option<Written> {
        self.by(self.settings.format.as_ref()?, text)
    }

    fn by(&self, layout: &str, text: &[u8]) -> Option<Written> {
        let (parts, _) = BrokenDownTime::parse_prefix(layout, text).ok()?;
        if let Ok(instant) = parts.to_timestamp() {
            return Some(Written::Instant(instant.into()));
        }
        let (date, clock) = (parts.to_date().ok(), parts.to_time().unwrap_or_default());
        Some(Written::Civil(Civil {
            year: date.map(|date| date.year()),
            month: date.map(|date| date.month()).or(parts.month())? as u8,
            day: date.map(|date| date.day()).or(parts.day())? as u8,
            second: clock.hour() as u32 * 3600 + clock.minute() as u32 * 60 + clock.second() as u32,
            nanosecond: clock.subsec_nanosecond() as u32,
            has_clock: parts.hour().is_some() && self.edition.has(Change::ClockBesideDate),
            offset: parts.offset().map(|offset| offset.seconds()),
            ..Civil::default()
        }))
    }
}
