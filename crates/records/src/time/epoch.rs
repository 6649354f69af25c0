//! Times written as numbers.

use spoor_model::Timestamp;

use super::{Civil, NANOS_PER_SECOND, SECONDS_PER_DAY, Written};

/// In 1973. A smaller number is a time only where its format says so.
pub(crate) const FIRST_EPOCH_SECOND: i64 = 100_000_000;

/// The whole part, and the fraction in billionths.
#[inline]
fn decimal(text: &[u8]) -> Option<(i64, i64)> {
    let digits = text.iter().take_while(|byte| byte.is_ascii_digit()).count();
    let (whole, rest) = text.split_at(digits);
    let fraction = match rest {
        _ if !(1..=19).contains(&digits) => return None,
        [] => 0,
        [b'.' | b',', fraction @ ..] if fraction.iter().all(u8::is_ascii_digit) => {
            super::civil::billionths(fraction)
        }
        [b'.' | b'e' | b'E', ..] => {
            let number: f64 = str::from_utf8(text).ok()?.parse().ok()?;
            return Some((number as i64, (number.fract() * 1e6).round() as i64 * 1000));
        }
        _ => return None,
    };
    let whole = whole.iter().fold(0u64, |sum, digit| sum * 10 + u64::from(digit - b'0'));
    Some((whole.try_into().ok()?, fraction.into()))
}

fn scaled((whole, billionths): (i64, i64), nanos_per_unit: i64) -> Option<Written> {
    let nanos =
        whole.checked_mul(nanos_per_unit)?.checked_add(billionths * nanos_per_unit / NANOS_PER_SECOND)?;
    Some(Written::Instant(Timestamp(nanos)))
}

/// Seconds, milliseconds, microseconds or nanoseconds, whichever falls between 1973 and 2100.
/// Other numbers are more likely durations or counters.
#[inline]
pub(crate) fn epoch(text: &[u8]) -> Option<Written> {
    let number = decimal(text)?;
    let nanos_per_unit = match number.0 {
        FIRST_EPOCH_SECOND..4_102_444_800 => NANOS_PER_SECOND,
        100_000_000_000..4_102_444_800_000 => 1_000_000,
        100_000_000_000_000..4_102_444_800_000_000 => 1_000,
        100_000_000_000_000_000..4_102_444_800_000_000_000 => 1,
        _ => return None,
    };
    scaled(number, nanos_per_unit)
}

/// Under a name that is not a usual one, a smaller number is more likely an identifier or a size.
pub(crate) fn is_recent(time: Timestamp) -> bool {
    time.seconds() >= 1_000_000_000
}

/// Windows' count of tenths of a microsecond since 1601, for the years 2000 to 2076.
pub(crate) fn windows_ticks(text: &[u8]) -> Option<Written> {
    const TICKS_BEFORE_1970: i64 = 116_444_736_000_000_000;
    let (ticks, _) = (text.len() == 18).then(|| decimal(text))??;
    (125_911_584_000_000_000..150_000_000_000_000_000)
        .contains(&ticks)
        .then(|| Written::Instant(Timestamp((ticks - TICKS_BEFORE_1970) * 100)))
}

/// .NET's count of tenths of a microsecond since the year 1, for the years 2000 to 2100.
pub(crate) fn dotnet_ticks(text: &[u8]) -> Option<Written> {
    const TICKS_BEFORE_1970: i64 = 621_355_968_000_000_000;
    let (ticks, _) = (text.len() == 18).then(|| decimal(text))??;
    (630_822_816_000_000_000..662_380_416_000_000_000)
        .contains(&ticks)
        .then(|| Written::Instant(Timestamp((ticks - TICKS_BEFORE_1970) * 100)))
}

pub(crate) fn epoch_millis(text: &[u8]) -> Option<Written> {
    scaled(decimal(text)?, 1_000_000)
}

/// A spreadsheet's count of days, for the years 2000 to 2063. It is a local time, to the millisecond.
pub(crate) fn spreadsheet_serial(text: &[u8]) -> Option<Written> {
    const DAYS_BEFORE_1970: i64 = 25_569;
    let (days, billionths) = decimal(text).filter(|(days, _)| (36_526..60_000).contains(days))?;
    let millis = ((days - DAYS_BEFORE_1970) * 1000 * SECONDS_PER_DAY)
        + (billionths * SECONDS_PER_DAY + 500_000) / 1_000_000;
    let date = jiff::tz::Offset::UTC.to_datetime(Timestamp::from_millis(millis).to_jiff());
    Some(Written::Civil(Civil {
        year: Some(date.year()),
        month: date.month() as u8,
        day: date.day() as u8,
        second: (millis / 1000 % SECONDS_PER_DAY) as u32,
        nanosecond: date.subsec_nanosecond() as u32,
        has_clock: billionths != 0,
        ..Civil::default()
    }))
}
