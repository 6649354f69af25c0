//! Decimal numbers. Binary floats would confuse 2^53 with 2^53 + 1, and make a sum depend on its order.

use std::cmp::Ordering;
use std::fmt;

use bigdecimal::BigDecimal;
use serde::{Deserialize, Serialize};

/// `mantissa × 10^exponent`, exact to 38 significant digits. Equal numbers have equal fields.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Number {
    mantissa: i128,
    exponent: i16,
}

const MAX_DIGITS: u32 = 38;
/// Wider than a double's range, and narrow enough that an exact sum stays small.
const MAX_EXPONENT: i64 = 400;

impl Number {
    /// Reads `12`, `-0.5`, `+.5`, `007` or `1e6`, with nothing around it.
    pub fn parse(text: &[u8]) -> Option<Self> {
        let (negative, text) = split_sign(text);
        let (mut mantissa, mut exponent) = (0i128, 0i64);
        let (mut seen_digit, mut seen_point) = (false, false);
        for (at, &byte) in text.iter().enumerate() {
            match byte {
                b'0'..=b'9' => {
                    seen_digit = true;
                    if mantissa < const { 10i128.pow(MAX_DIGITS - 1) } {
                        mantissa = mantissa * 10 + i128::from(byte - b'0');
                        exponent -= i64::from(seen_point);
                    } else {
                        exponent += i64::from(!seen_point);
                    }
                }
                b'.' if !seen_point => seen_point = true,
                b'e' | b'E' => {
                    exponent += i64::from(str::from_utf8(&text[at + 1..]).ok()?.parse::<i16>().ok()?);
                    break;
                }
                _ => return None,
            }
        }
        (seen_digit && exponent.abs() <= MAX_EXPONENT)
            .then(|| Self::scaled(if negative { -mantissa } else { mantissa }, exponent as i16))
    }

    /// Whether [`Self::parse`] keeps every digit of this number, which has no exponent.
    pub fn is_exact(text: &str) -> bool {
        text.bytes().filter(u8::is_ascii_digit).skip_while(|&it| it == b'0').count() <= MAX_DIGITS as usize
    }

    /// `mantissa × 10^exponent`, unless that has too many digits or is out of range.
    pub fn of_parts(mantissa: i128, exponent: i64) -> Option<Self> {
        (mantissa.unsigned_abs() < const { 10u128.pow(MAX_DIGITS) } && exponent.abs() <= MAX_EXPONENT)
            .then(|| Self::scaled(mantissa, exponent as i16))
    }

    pub fn to_decimal(self) -> BigDecimal {
        BigDecimal::new(self.mantissa.into(), -i64::from(self.exponent))
    }

    fn scaled(mut mantissa: i128, mut exponent: i16) -> Self {
        if mantissa == 0 {
            return Self::default();
        }
        // Dividing 128 bits is a library call, and nearly every number fits in 64.
        while i64::try_from(mantissa).map_or_else(|_| mantissa % 10 == 0, |small| small % 10 == 0) {
            mantissa = i64::try_from(mantissa).map_or_else(|_| mantissa / 10, |small| (small / 10).into());
            exponent += 1;
        }
        Self { mantissa, exponent }
    }

    /// The number is `mantissa × 10^exponent`.
    pub fn parts(self) -> (i128, i16) {
        (self.mantissa, self.exponent)
    }

    /// The nearest double. Order is kept, though unequal numbers may become equal.
    pub fn to_f64(self) -> f64 {
        let power = u32::from(self.exponent.unsigned_abs());
        if self.mantissa.unsigned_abs() < 1 << f64::MANTISSA_DIGITS && power <= 18 {
            // Both operands are exact, so the one operation rounds correctly.
            let (mantissa, scale) = (self.mantissa as i64 as f64, 10u64.pow(power) as f64);
            return if self.exponent < 0 { mantissa / scale } else { mantissa * scale };
        }
        format!("{}e{}", self.mantissa, self.exponent).parse().expect("this is a float's syntax")
    }
}

/// `BigDecimal::to_f64` can be several steps off.
pub fn nearest_double(number: &BigDecimal) -> f64 {
    number.to_scientific_notation().parse().expect("this is a float's syntax")
}

fn split_sign(text: &[u8]) -> (bool, &[u8]) {
    match text {
        [b'-', rest @ ..] => (true, rest),
        [b'+', rest @ ..] => (false, rest),
        _ => (false, text),
    }
}

impl From<i64> for Number {
    fn from(value: i64) -> Self {
        Self::scaled(value.into(), 0)
    }
}

impl From<u64> for Number {
    fn from(value: u64) -> Self {
        Self::scaled(value.into(), 0)
    }
}

impl std::ops::Neg for Number {
    type Output = Self;

    fn neg(self) -> Self {
        Self { mantissa: -self.mantissa, ..self }
    }
}

impl Ord for Number {
    fn cmp(&self, other: &Self) -> Ordering {
        if self.exponent < other.exponent {
            return other.cmp(self).reverse();
        }
        let shift = self.exponent.abs_diff(other.exponent).into();
        match 10i128.checked_pow(shift).and_then(|scale| self.mantissa.checked_mul(scale)) {
            Some(aligned) => aligned.cmp(&other.mantissa),
            None if self.mantissa == 0 => 0.cmp(&other.mantissa),
            // Too large to align, so larger in size than any mantissa.
            None => self.mantissa.cmp(&0),
        }
    }
}

impl PartialOrd for Number {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl fmt::Display for Number {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let sign = if self.mantissa < 0 { "-" } else { "" };
        let digits = self.mantissa.unsigned_abs().to_string();
        let places = usize::from(self.exponent.unsigned_abs());
        if places > MAX_DIGITS as usize {
            write!(f, "{sign}{digits}e{}", self.exponent)
        } else if self.exponent >= 0 {
            write!(f, "{sign}{digits}{}", "0".repeat(places))
        } else {
            let (whole, fraction) = digits.split_at(digits.len().saturating_sub(places));
            write!(f, "{sign}{whole:0>1}.{fraction:0>places$}")
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn number(text: &str) -> Number {
        Number::parse(text.as_bytes()).unwrap()
    }

    #[test]
    fn orders_exactly() {
        let rising =
            "-1e300 -5 -0.5 0 1e-300 .1 0.10000000000000000001 2 100 9007199254740992 9007199254740993 1e300";
        let rising: Vec<Number> = rising.split(' ').map(number).collect();
        for (i, a) in rising.iter().enumerate() {
            assert_eq!(number(&a.to_string()), *a);
            assert_eq!(a.to_f64(), a.to_string().parse::<f64>().unwrap());
            for (j, b) in rising.iter().enumerate() {
                assert_eq!(a.cmp(b), i.cmp(&j), "{a} against {b}");
            }
        }
    }

    #[test]
    fn spellings_of_one_number_are_equal_and_other_text_is_no_number() {
        for spelling in ["100", "+0100", "100.00", "1e2", "1000E-1", "100."] {
            assert_eq!(number(spelling), Number::from(100u64));
        }
        for text in ["", "-", ".", "e5", "1e", "1.2.3", "0x10", " 1", "1,000", "NaN", "inf", "1e999"] {
            assert_eq!(Number::parse(text.as_bytes()), None, "{text}");
        }
    }
}
