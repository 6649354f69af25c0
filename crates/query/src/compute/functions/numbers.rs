//! Arithmetic. A length of time is a number of seconds, so `+`, `-` and `bin` take times too.

use super::Body::Each;
use super::Takes::{self, Any, NumberOrTime};
use super::times::{of_seconds, seconds};
use super::{Call, Definition, Gives, define};
use crate::compute::decimal::{self, floor_to, of_double};
use crate::compute::value::Value;
use crate::text::Number;

const ONE: &[Takes] = &[Takes::Number];
const TWO: &[Takes] = &[Takes::Number, Takes::Number];

pub(super) const ALL: &[Definition] = &[
    define("+", &[NumberOrTime, NumberOrTime], Gives::NumberOrTime, Each(add)),
    define("-", &[NumberOrTime, NumberOrTime], Gives::NumberOrTime, Each(subtract)),
    define("*", TWO, Gives::Number, Each(|of, _| of_two(of, decimal::multiply))),
    define("/", TWO, Gives::Number, Each(|of, _| of_two(of, decimal::divide))),
    define("%", TWO, Gives::Number, Each(|of, _| of_two(of, decimal::remainder))),
    define("tonumber", &[Any], Gives::Number, Each(to_number)),
    define("abs", ONE, Gives::Number, Each(|of, _| of_one(of, |n| Some(n.max(-n))))),
    define("floor", ONE, Gives::Number, Each(|of, _| of_one(of, floor))),
    define("ceil", ONE, Gives::Number, Each(|of, _| of_one(of, |n| Some(-floor(-n)?)))),
    define("round", TWO, Gives::Number, Each(round)).last_optional(),
    define("bin", &[NumberOrTime, Takes::Number], Gives::NumberOrTime, Each(bin)),
    define("pow", TWO, Gives::Number, Each(|of, _| of_two(of, power))),
    define("sqrt", ONE, Gives::Number, Each(|of, _| of_one(of, |n| of_double(n.to_f64().sqrt())))),
    define("exp", ONE, Gives::Number, Each(|of, _| of_one(of, |n| of_double(n.to_f64().exp())))),
    define("ln", ONE, Gives::Number, Each(|of, _| of_one(of, |n| of_double(n.to_f64().ln())))),
    define("log", ONE, Gives::Number, Each(|of, _| of_one(of, |n| of_double(n.to_f64().log10())))),
];

type Operation = fn(Number, Number) -> Option<Number>;

fn of_one(of: &[Value<'_>], operation: fn(Number) -> Option<Number>) -> Option<Value<'static>> {
    operation(of[0].number()?).map(Value::Number)
}

fn of_two(of: &[Value<'_>], operation: Operation) -> Option<Value<'static>> {
    operation(of[0].number()?, of[1].number()?).map(Value::Number)
}

fn moved(time: &Value<'_>, span: &Value<'_>, operation: Operation) -> Option<Value<'static>> {
    let span = span.number()?;
    of_seconds(operation(seconds(time)?, span)?)
}

fn add(of: &[Value<'_>], _: &Call<'_>) -> Option<Value<'static>> {
    of_two(of, decimal::add)
        .or_else(|| moved(&of[0], &of[1], decimal::add))
        .or_else(|| moved(&of[1], &of[0], decimal::add))
}

fn subtract(of: &[Value<'_>], _: &Call<'_>) -> Option<Value<'static>> {
    of_two(of, decimal::subtract)
        .or_else(|| moved(&of[0], &of[1], decimal::subtract))
        .or_else(|| decimal::subtract(seconds(&of[0])?, seconds(&of[1])?).map(Value::Number))
}

fn bin(of: &[Value<'_>], _: &Call<'_>) -> Option<Value<'static>> {
    of_two(of, floor_to).or_else(|| moved(&of[0], &of[1], floor_to))
}

fn floor(number: Number) -> Option<Number> {
    floor_to(number, 1u64.into())
}

fn round(of: &[Value<'_>], _: &Call<'_>) -> Option<Value<'static>> {
    let places = of.get(1).map_or(Some(0), Value::integer)?.try_into().ok()?;
    decimal::round(of[0].number()?, places).map(Value::Number)
}

/// Exact for a whole power whose result has at most 38 digits.
fn power(base: Number, power: Number) -> Option<Number> {
    let exact = || {
        let (power, (mantissa, exponent)) =
            (u32::try_from(Value::Number(power).integer()?).ok()?, base.parts());
        Number::of_parts(mantissa.checked_pow(power)?, i64::from(exponent) * i64::from(power))
    };
    exact().or_else(|| of_double(base.to_f64().powf(power.to_f64())))
}

fn to_number(of: &[Value<'_>], _: &Call<'_>) -> Option<Value<'static>> {
    let hexadecimal = || {
        let text = of[0].text()?;
        let digits = text.strip_prefix("0x").or_else(|| text.strip_prefix("0X"))?;
        u64::from_str_radix(digits, 16).ok().map(Number::from)
    };
    of[0].number().or_else(hexadecimal).map(Value::Number)
}
