//! Functions of times. None reads a clock: a rule, its backtest and each page of a search must agree.

use jiff::ZonedDateTime;
use jiff::fmt::strtime::{self, BrokenDownTime};
use jiff::tz::{Offset, TimeZoneDatabase};

use super::Body::Each;
use super::Takes::{Any, Format, NumberOrTime, Zone};
use super::{Call, Definition, Gives, define};
use crate::compute::decimal;
use crate::compute::value::Value;
use crate::text::{Number, WideTime};

/// The calendar repeats after so many years, with its days of the week.
const CYCLE_YEARS: i16 = 400;
const CYCLE_NANOS: i128 = 146_097 * 86_400 * 1_000_000_000;

pub(super) const ALL: &[Definition] = &[
    define("time", &[NumberOrTime], Gives::Time, Each(|of, _| Value::of_time(time(&of[0])?))),
    define("epoch", &[NumberOrTime], Gives::Number, Each(epoch)),
    define("strptime", &[Any, Format, Zone], Gives::Time, Each(read)).last_optional(),
    define("strftime", &[NumberOrTime, Format, Zone], Gives::Anything, Each(write)).last_optional(),
    define("hour", &[NumberOrTime, Zone], Gives::Number, Each(hour)).last_optional(),
    define("weekday", &[NumberOrTime, Zone], Gives::Number, Each(weekday)).last_optional(),
];

/// Since 1970. None unless the value is a time.
pub(super) fn seconds(value: &Value<'_>) -> Option<Number> {
    Number::of_parts(value.time()?.0, -9)
}

pub(super) fn of_seconds(seconds: Number) -> Option<Value<'static>> {
    let nanos = decimal::round(decimal::multiply(seconds, 1_000_000_000u64.into())?, 0)?;
    Value::of_time(WideTime(Value::Number(nanos).wide_integer()?))
}

/// A number counts seconds since 1970.
fn time(value: &Value<'_>) -> Option<WideTime> {
    value.time().or_else(|| of_seconds(value.number()?)?.time())
}

fn epoch(of: &[Value<'_>], _: &Call<'_>) -> Option<Value<'static>> {
    Number::of_parts(time(&of[0])?.0, -9).map(Value::Number)
}

/// The library's times end a day before the year 9999 does. A later one is given a cycle too early, with the years to add.
fn zoned(of: &[Value<'_>], call: &Call<'_>) -> Option<(ZonedDateTime, i16)> {
    let WideTime(nanos) = time(&of[0])?;
    let (time, years) = match nanos <= jiff::Timestamp::MAX.as_nanosecond() {
        true => (nanos, 0),
        false => (nanos - CYCLE_NANOS, CYCLE_YEARS),
    };
    Some((jiff::Timestamp::from_nanosecond(time).ok()?.to_zoned_datetime(call.prepared.zone.clone()), years))
}

fn hour(of: &[Value<'_>], call: &Call<'_>) -> Option<Value<'static>> {
    Some(Value::Number(i64::from(zoned(of, call)?.0.hour()).into()))
}

fn weekday(of: &[Value<'_>], call: &Call<'_>) -> Option<Value<'static>> {
    Some(Value::Number(i64::from(zoned(of, call)?.0.weekday().to_monday_one_offset()).into()))
}

fn write(of: &[Value<'_>], call: &Call<'_>) -> Option<Value<'static>> {
    let (format, (time, years)) = (of[1].text()?, zoned(of, call)?);
    let mut parts = BrokenDownTime::from(&time);
    if years > 0 {
        parts.set_year(Some(time.year() + years)).ok()?;
        parts.set_timestamp(None);
    }
    parts.to_string(&*format).ok().map(Value::from)
}

/// An offset or a zone in the text wins over the call's.
fn read(of: &[Value<'_>], call: &Call<'_>) -> Option<Value<'static>> {
    let (text, format) = (of[0].text()?, of[1].text()?);
    let parts = strtime::parse(&*format, &*text).ok().or_else(|| with_any_offset(&format, &text))?;
    let time = match parts.to_timestamp() {
        Ok(time) => Ok(time),
        Err(_) if parts.iana_time_zone().is_some() => {
            Ok(parts.to_zoned_datetime_with(&TimeZoneDatabase::bundled()).ok()?.timestamp())
        }
        Err(_) => call.prepared.zone.to_timestamp(parts.to_datetime().ok()?),
    };
    Value::of_time(match time {
        Ok(time) => WideTime(time.as_nanosecond()),
        Err(_) => {
            let offset = parts.offset().unwrap_or_else(|| call.prepared.zone.to_offset(jiff::Timestamp::MAX));
            WideTime::at(parts.to_datetime().ok()?, offset)
        }
    })
}

/// As in C and Python, `%z` reads `Z`, `+02`, `+0200` and `+02:00`. The library has a specifier for each but the first.
fn with_any_offset(format: &str, text: &str) -> Option<BrokenDownTime> {
    let is_specifier = |at: &usize| format[..*at].bytes().rev().take_while(|it| *it == b'%').count() % 2 == 0;
    let at = format.match_indices("%z").map(|(at, _)| at).find(is_specifier)?;
    let mut parts = ["%:z", "%:::z", "Z"]
        .into_iter()
        .find_map(|offset| strtime::parse([&format[..at], offset, &format[at + 2..]].concat(), text).ok())?;
    parts.set_offset(parts.offset().or(Some(Offset::UTC)));
    Some(parts)
}
