//! Times in a log's text. They may lie outside the years of a [`Timestamp`], as the end of a certificate that never expires does.

use jiff::SignedDuration;
use jiff::civil::DateTime;
use jiff::fmt::temporal::Pieces;
use jiff::tz::Offset;
use spoor_model::Timestamp;

const NANOS_PER_SECOND: i128 = 1_000_000_000;
const EPOCH: DateTime = DateTime::constant(1970, 1, 1, 0, 0, 0, 0);

/// Nanoseconds since 1970 in UTC.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct WideTime(pub i128);

impl WideTime {
    /// Reads what a [`Timestamp`] does, in any year.
    pub fn parse(text: &[u8]) -> Option<Self> {
        match str::from_utf8(text).ok()?.parse::<Timestamp>() {
            Ok(time) if time != Timestamp::MIN && time != Timestamp::MAX => Some(time.into()),
            _ => {
                let written = Pieces::parse(text).ok()?;
                let clock = written.date().to_datetime(written.time().unwrap_or_default());
                let time = Self::at(clock, written.to_numeric_offset().unwrap_or(Offset::UTC));
                time.narrow().is_none().then_some(time)
            }
        }
    }

    pub fn at(clock: DateTime, offset: Offset) -> Self {
        Self(clock.duration_since(EPOCH).as_nanos() - i128::from(offset.seconds()) * NANOS_PER_SECOND)
    }

    /// None outside the years 1677 to 2262.
    pub fn narrow(self) -> Option<Timestamp> {
        Some(self.saturated()).filter(|time| ![Timestamp::MIN, Timestamp::MAX].contains(time))
    }

    pub fn saturated(self) -> Timestamp {
        Timestamp(self.0.clamp(i64::MIN.into(), i64::MAX.into()) as i64)
    }

    /// In RFC 3339. None past the year 9999.
    pub fn text(self) -> Option<String> {
        let (seconds, nanos) = (self.0 / NANOS_PER_SECOND, self.0 % NANOS_PER_SECOND);
        let clock = EPOCH.checked_add(SignedDuration::new(seconds.try_into().ok()?, nanos as i32)).ok()?;
        Some(format!("{clock}Z"))
    }
}

impl From<Timestamp> for WideTime {
    fn from(time: Timestamp) -> Self {
        Self(time.0.into())
    }
}
