//! Decimal arithmetic, so that `0.1 + 0.2` is `0.3` and a 19-digit ID keeps its last digit.
//!
//! Each operation tries 128 bits first. None stands for no number: a division by zero, or one beyond 10^400.

use bigdecimal::BigDecimal;

use crate::text::{Number, nearest_double};

/// Both as multiples of one power of ten, and that power.
fn aligned(a: Number, b: Number) -> Option<(i128, i128, i64)> {
    let finest = a.parts().1.min(b.parts().1);
    let units = |(mantissa, exponent): (i128, i16)| match exponent.abs_diff(finest) {
        0 => Some(mantissa),
        places => mantissa.checked_mul(10i128.checked_pow(places.into())?),
    };
    Some((units(a.parts())?, units(b.parts())?, finest.into()))
}

fn of_decimal(decimal: BigDecimal) -> Option<Number> {
    Number::parse(decimal.normalized().to_scientific_notation().as_bytes())
}

/// The shortest number that rounds to it.
pub fn of_double(double: f64) -> Option<Number> {
    Number::parse(format!("{double:e}").as_bytes())
}

pub fn add(a: Number, b: Number) -> Option<Number> {
    let quick = aligned(a, b).and_then(|(a, b, exponent)| Number::of_parts(a.checked_add(b)?, exponent));
    quick.or_else(|| of_decimal(a.to_decimal() + b.to_decimal()))
}

pub fn subtract(a: Number, b: Number) -> Option<Number> {
    add(a, -b)
}

pub fn multiply(a: Number, b: Number) -> Option<Number> {
    let exponent = i64::from(a.parts().1) + i64::from(b.parts().1);
    let quick = a.parts().0.checked_mul(b.parts().0).and_then(|units| Number::of_parts(units, exponent));
    quick.or_else(|| of_decimal(a.to_decimal() * b.to_decimal()))
}

/// A whole quotient is exact. Any other is rounded once, to the nearest double, as a mean is.
pub fn divide(a: Number, b: Number) -> Option<Number> {
    let is_a_double = |units: i128| units.unsigned_abs() < 1 << f64::MANTISSA_DIGITS;
    match aligned(a, b) {
        _ if b == Number::default() => None,
        Some((a, b, _)) if is_a_double(a) && is_a_double(b) => match (a as i64, b as i64) {
            (a, b) if a % b == 0 => Some((a / b).into()),
            (a, b) => of_double(a as f64 / b as f64),
        },
        _ => match a.to_decimal() / b.to_decimal() {
            whole if remainder(a, b)? == Number::default() => of_decimal(whole),
            quotient => of_double(nearest_double(&quotient)),
        },
    }
}

/// It has the sign of `a`.
pub fn remainder(a: Number, b: Number) -> Option<Number> {
    match aligned(a, b) {
        _ if b == Number::default() => None,
        Some((a, b, exponent)) => Number::of_parts(a % b, exponent),
        None => of_decimal(a.to_decimal() % b.to_decimal()),
    }
}

/// The greatest multiple of `step` that is not above the number.
pub fn floor_to(number: Number, step: Number) -> Option<Number> {
    let zero = Number::default();
    let over = remainder(number, step).filter(|_| step > zero)?;
    let towards_zero = subtract(number, over)?;
    if over < zero { subtract(towards_zero, step) } else { Some(towards_zero) }
}

/// A half goes away from zero.
pub fn round(number: Number, places: i16) -> Option<Number> {
    let (mantissa, exponent) = number.parts();
    let Ok(dropped @ 1..) = u32::try_from(-i64::from(places) - i64::from(exponent)) else {
        return Some(number);
    };
    match 10i128.checked_pow(dropped) {
        Some(unit) => {
            Number::of_parts((mantissa + mantissa.signum() * (unit / 2)) / unit, -i64::from(places))
        }
        None => Some(Number::default()),
    }
}
