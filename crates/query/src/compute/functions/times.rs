//! Functions of times. None reads a clock: a rule, its backtest and each page of a search must agree.

use jiff::ZonedDateTime;
use jiff::fmt::strtime;
use jiff::tz::TimeZoneDatabase;
use spoor_model::Timestamp;

use super::Body::Each;
use super::Takes::{Any, Format, NumberOrTime, Zone};
use super::{Call, Definition, Gives, define};
use crate::compute::decimal;
use crate::compute::value::Value;
use crate::text::Number;

pub(super) const ALL: &[Definition] = &[
    define("time", &[NumberOrTime], Gives::Time, Each(|of, _| time(&of[0]).map(Value::Time))),
    define("epoch", &[NumberOrTime], Gives::Number, Each(epoch)),
    define("strptime", &[Any, Format, Zone], Gives::Time, Each(read)).last_optional(),
    define("strftime", &[NumberOrTime, Format, Zone], Gives::Anything, Each(write)).last_optional(),
    define("hour", &[NumberOrTime, Zone], Gives::Number, Each(hour)).last_optional(),
    define("weekday", &[NumberOrTime, Zone], Gives::Number, Each(weekday)).last_optional(),
];

/// Since 1970. None unless the value is a time.
pub(super) fn seconds(value: &Value<'_>) -> Option<Number> {
    Number::of_parts(value.time()?.0.into(), -9)
}

pub(super) fn of_seconds(seconds: Number) -> Option<Value<'static>> {
    let nanos = decimal::round(decimal::multiply(seconds, 1_000_000_000u64.into())?, 0)?;
    Some(Value::Time(Timestamp(Value::Number(nanos).integer()?)))
}

/// A number counts seconds since 1970.
fn time(value: &Value<'_>) -> Option<Timestamp> {
    value.time().or_else(|| of_seconds(value.number()?)?.time())
}

fn epoch(of: &[Value<'_>], _: &Call<'_>) -> Option<Value<'static>> {
    seconds(&Value::Time(time(&of[0])?)).map(Value::Number)
}

fn zoned(of: &[Value<'_>], call: &Call<'_>) -> Option<ZonedDateTime> {
    Some(time(&of[0])?.to_jiff().to_zoned_datetime(call.prepared.zone.clone()))
}

fn hour(of: &[Value<'_>], call: &Call<'_>) -> Option<Value<'static>> {
    Some(Value::Number(i64::from(zoned(of, call)?.hour()).into()))
}

fn weekday(of: &[Value<'_>], call: &Call<'_>) -> Option<Value<'static>> {
    Some(Value::Number(i64::from(zoned(of, call)?.weekday().to_monday_one_offset()).into()))
}

fn write(of: &[Value<'_>], call: &Call<'_>) -> Option<Value<'static>> {
    strtime::format(&*of[1].text()?, &zoned(of, call)?).ok().map(Value::from)
}

/// An offset or a zone in the text wins over the call's.
fn read(of: &[Value<'_>], call: &Call<'_>) -> Option<Value<'static>> {
    let parts = strtime::parse(&*of[1].text()?, &*of[0].text()?).ok()?;
    let time = match parts.to_timestamp() {
        Ok(time) => time,
        Err(_) if parts.iana_time_zone().is_some() => {
            parts.to_zoned_datetime_with(&TimeZoneDatabase::bundled()).ok()?.timestamp()
        }
        Err(_) => call.prepared.zone.to_timestamp(parts.to_datetime().ok()?).ok()?,
    };
    Some(Value::Time(Timestamp(time.as_nanosecond().try_into().ok()?)))
}
