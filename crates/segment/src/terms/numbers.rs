//! The numbers that each field takes in a block: every value if they are few, else the least and greatest.
//!
//! Small integers are judged apart from the rest, so that a service's port is listed although the same field
//! also holds thousands of ephemeral ones. Each value is either listed or within the bounds.
//!
//! ```text
//! key: hash of the field's name: 16 bits   role: 2 bits   rank of the value: 22 bits
//! ```

use spoor_query::Comparison;
use spoor_query::text::Number;

use super::need::Need;
use super::recent::BlockTerms;
use super::values::{field_hash, value_hash, value_term};
use crate::key::Key;

pub const NUMBER_KEY_BITS: u32 = 16 + 2 + RANK_BITS;
const RANK_BITS: u32 = 22;
const RANK_MAX: u32 = (1 << RANK_BITS) - 1;
/// Bounds ignore these bits, so that a field has few distinct keys.
const FINE_BITS: u32 = (1 << 9) - 1;
const SMALL_LIMIT: u16 = 1 << 14;
/// Enough for the event IDs, status codes or services' ports of a block.
const SMALL_VALUES_MAX: usize = 128;
const OTHER_VALUES_MAX: usize = 16;

#[derive(Clone, Copy)]
enum Role {
    Least,
    Value,
    Greatest,
}

fn key(field: u16, role: Role, rank: u32) -> u64 {
    (u64::from(field) << 2 | role as u64) << RANK_BITS | u64::from(rank)
}

/// Never falls as the number rises, and tells all integers up to 16,384 apart.
#[inline]
fn rank(value: f64) -> u32 {
    let bits = (value as f32).to_bits();
    (if bits >> 31 == 0 { bits | 1 << 31 } else { !bits }) >> (32 - RANK_BITS)
}

#[derive(Clone, Copy)]
enum Value {
    Small(u16),
    Other { rank: u32 },
}

/// Up to eight digits at the start of the text, as their count and value. The text goes on past the value that they
/// are of, if it can, so that one load does for any length.
#[inline(always)]
fn leading_digits(text: &[u8], most: usize) -> (usize, u64) {
    const EACH: u64 = u64::MAX / 255;
    let eight = text
        .first_chunk()
        .copied()
        .unwrap_or_else(|| std::array::from_fn(|at| text.get(at).copied().unwrap_or(0)));
    let values = u64::from_le_bytes(eight) ^ (EACH * 0x30);
    let others = (((values & (EACH * 0x7f)) + EACH * 0x76) | values) & (EACH * 0x80);
    let count = (others.trailing_zeros() as usize / 8).min(most);
    let pairs =
        (values.unbounded_shl(64 - 8 * count as u32).wrapping_mul(10 << 8 | 1) >> 8) & 0x00ff_00ff_00ff_00ff;
    let fours = (pairs.wrapping_mul(100 << 16 | 1) >> 16) & 0x0000_ffff_0000_ffff;
    (count, fours.wrapping_mul(10_000 << 32 | 1) >> 32)
}

const POWERS_OF_TEN: [u64; 9] = [1, 10, 100, 1_000, 10_000, 100_000, 1_000_000, 10_000_000, 100_000_000];

/// Of the first `length` bytes.
#[inline(always)]
fn value_of_text(text: &[u8], length: usize) -> Option<Value> {
    let (mut digits, mut integer) = leading_digits(text, length);
    if digits == 8 {
        let (more, value) = leading_digits(&text[8..], length - 8);
        (digits, integer) = (8 + more, integer * POWERS_OF_TEN[more] + value);
    }
    let number = match text[digits..length] {
        [] if integer < SMALL_LIMIT.into() => return Some(Value::Small(integer as u16)),
        [] => integer as i64 as f64,
        [b'.', ..] => {
            let (places, fraction) = leading_digits(&text[digits + 1..], length - digits - 1);
            let mantissa = integer.saturating_mul(POWERS_OF_TEN[places]).saturating_add(fraction);
            match text[digits + 1 + places..length] {
                // Both operands are exact, so this rounds as the full parser does.
                [] if places > 0 && mantissa < 1 << f64::MANTISSA_DIGITS => {
                    mantissa as i64 as f64 / POWERS_OF_TEN[places] as i64 as f64
                }
                // An address or a version.
                [b'.', ..] => return None,
                _ => Number::parse(&text[..length])?.to_f64(),
            }
        }
        [b'0'..=b'9' | b'e' | b'E', ..] => Number::parse(&text[..length])?.to_f64(),
        [b'-' | b'+', _, ..] if digits == 0 => Number::parse(&text[..length])?.to_f64(),
        _ => return None,
    };
    Some(Value::Other { rank: rank(number) })
}

/// The value and what follows it in the text, so that one load does for any length.
#[inline(always)]
fn onwards<'a>(text: &'a [u8], value: &'a [u8]) -> &'a [u8] {
    value.first().and_then(|first| text.element_offset(first)).map_or(value, |at| &text[at..])
}

/// Up to `MAX` distinct values, and the bounds of any number.
struct Few<T, const MAX: usize> {
    bounds: [T; 2],
    /// Counts on past the maximum by one, for "many".
    distinct: usize,
    /// Unused places repeat the first value.
    values: [T; MAX],
}

impl<T: Copy + Ord, const MAX: usize> Few<T, MAX> {
    #[inline]
    fn add(few: &mut Option<Self>, value: T) {
        let few = few.get_or_insert_with(|| Self { bounds: [value; 2], distinct: 1, values: [value; MAX] });
        few.bounds = [few.bounds[0].min(value), few.bounds[1].max(value)];
        // A whole group is compared in one or two vector instructions.
        let holds = |group: &[T; 16]| group.iter().fold(false, |found, &held| found | (held == value));
        if few.distinct <= MAX && !few.values.as_chunks().0[..few.distinct.div_ceil(16)].iter().any(holds) {
            few.values[few.distinct % MAX] = value;
            few.distinct += 1;
        }
    }

    /// Lists the values if they are few, and else gives the ranks of their bounds.
    fn list(&self, field: u16, rank_of: impl Fn(T) -> u32, keys: &mut Vec<u64>) -> Option<[u32; 2]> {
        let Some(values) = self.values.get(..self.distinct) else { return Some(self.bounds.map(rank_of)) };
        keys.extend(values.iter().map(|&value| key(field, Role::Value, rank_of(value))));
        None
    }
}

struct FieldValues {
    field: u16,
    small: Option<Few<u16, SMALL_VALUES_MAX>>,
    other_ranks: Option<Few<u32, OTHER_VALUES_MAX>>,
}

/// One block's numbers.
pub struct NumberCollector {
    /// Indices into `fields`, by hash. One that is out of date points at another field or at none.
    places: Box<[u16; 1 << 16]>,
    fields: Vec<FieldValues>,
}

impl Default for NumberCollector {
    fn default() -> Self {
        Self { places: vec![0; 1 << 16].try_into().expect("the length is right"), fields: Vec::new() }
    }
}

impl NumberCollector {
    /// `field` is a [`field_hash`], and `text` the record's. A value that is no number may give a term.
    #[inline(always)]
    pub fn add(&mut self, field: u16, value: &[u8], text: &[u8], terms: &mut BlockTerms) {
        let [0..=b'9', ..] = value else {
            if let Some(hash) = value_hash(onwards(text, value), value.len()) {
                terms.add_common(value_term(field, hash));
            }
            return;
        };
        let bytes @ [b'0'..=b'9' | b'-' | b'+' | b'.', ..] = value.trim_ascii() else { return };
        if let Some(value) = value_of_text(onwards(text, bytes), bytes.len()) {
            self.add_value(field, value);
        }
    }

    #[inline(always)]
    fn add_value(&mut self, field: u16, value: Value) {
        let place = &mut self.places[usize::from(field)];
        if self.fields.get(usize::from(*place)).is_none_or(|seen| seen.field != field) {
            *place = self.fields.len() as u16;
            self.fields.push(FieldValues { field, small: None, other_ranks: None });
        }
        let seen = &mut self.fields[usize::from(*place)];
        match value {
            Value::Small(value) => Few::add(&mut seen.small, value),
            Value::Other { rank } => Few::add(&mut seen.other_ranks, rank),
        }
    }

    /// Appends the block's keys, and starts afresh.
    pub fn drain_into(&mut self, keys: &mut Vec<u64>) {
        for FieldValues { field, small, other_ranks } in self.fields.drain(..) {
            let small = small.and_then(|few| few.list(field, |value| rank(value.into()), keys));
            let other = other_ranks.and_then(|few| few.list(field, |rank| rank, keys));
            for [least, greatest] in small.into_iter().chain(other) {
                keys.push(key(field, Role::Least, least & !FINE_BITS));
                keys.push(key(field, Role::Greatest, greatest | FINE_BITS));
            }
        }
    }
}

pub fn comparison_need(path: &str, comparison: Comparison, number: Number) -> Need {
    let (field, rank) = (field_hash(path.as_bytes()), rank(number.to_f64()));
    let ranks =
        |role, first, last| Need::numbers(Key::from(key(field, role, first))..=key(field, role, last).into());
    let (reaches_down, reaches_up) = (ranks(Role::Least, 0, rank), ranks(Role::Greatest, rank, RANK_MAX));
    Need::any(match comparison {
        Comparison::Less | Comparison::LessOrEqual => [ranks(Role::Value, 0, rank), reaches_down],
        Comparison::Greater | Comparison::GreaterOrEqual => [ranks(Role::Value, rank, RANK_MAX), reaches_up],
        Comparison::Equal => [ranks(Role::Value, rank, rank), Need::all([reaches_down, reaches_up])],
        Comparison::NotEqual => [ranks(Role::Value, 0, RANK_MAX), ranks(Role::Greatest, 0, RANK_MAX)],
    })
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::seq::IndexedRandom;
    use rand::{RngExt, SeedableRng};

    use super::*;

    fn random_text(random: &mut StdRng, alphabet: &[u8]) -> Vec<u8> {
        (0..random.random_range(1..24)).map(|_| *alphabet.choose(random).unwrap()).collect()
    }

    #[test]
    fn the_short_cuts_rank_a_value_as_the_full_parser_does_whatever_follows_it() {
        let mut random = StdRng::seed_from_u64(1);
        let rank_of = |value| match value {
            Value::Small(value) => rank(value.into()),
            Value::Other { rank } => rank,
        };
        for _ in 0..200_000 {
            let text = random_text(&mut random, b"0000012345678901234567890123456789...-+eE:/\xb1");
            let length = random.random_range(1..=text.len());
            let expected = Number::parse(&text[..length]).map(|number| rank(number.to_f64()));
            assert_eq!(
                value_of_text(&text, length).map(rank_of),
                expected,
                "{}",
                text[..length].escape_ascii()
            );
        }
    }
}
