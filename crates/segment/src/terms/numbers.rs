//! The numbers that each field takes in a block: every value if they are few, else the least and greatest.
//!
//! ```text
//! key: hash of the field's name: 16 bits   role: 2 bits   rank of the value: 22 bits
//! ```

use spoor_query::Comparison;
use spoor_query::text::Number;

use crate::plan::Need;
use crate::table::Key;

const RANK_BITS: u32 = 22;
const RANK_MAX: u32 = (1 << RANK_BITS) - 1;
/// Bounds ignore these bits, so that a field has few distinct keys.
const FINE_BITS: u32 = (1 << 9) - 1;
/// Enough for the event IDs or status codes of a block.
const VALUES_MAX: usize = 32;

#[derive(Clone, Copy)]
enum Role {
    Least,
    Value,
    Greatest,
}

fn key(field: u16, role: Role, rank: u32) -> u64 {
    (u64::from(field) << 2 | role as u64) << RANK_BITS | u64::from(rank)
}

/// Only the part after the last dot counts, and not its case, so all paths that can name a field agree.
#[inline]
fn field_hash(name: &[u8]) -> u16 {
    let last = name.iter().rev().take_while(|&&byte| byte != b'.');
    let hash = last.fold(0u32, |hash, byte| hash.rotate_left(5) ^ u32::from(byte | 0x20));
    (hash.wrapping_mul(0x9e37_79b9) >> 16) as u16
}

/// Never falls as the number rises, and tells all integers up to 16,384 apart.
#[inline]
fn rank(value: f64) -> u32 {
    let bits = (value as f32).to_bits();
    (if bits >> 31 == 0 { bits | 1 << 31 } else { !bits }) >> (32 - RANK_BITS)
}

#[inline]
fn rank_of_text(text: &[u8]) -> Option<u32> {
    if !matches!(text.first()?, b'0'..=b'9' | b'-' | b'+' | b'.') {
        return None;
    }
    let digits = text.iter().take(16).take_while(|byte| byte.is_ascii_digit());
    let (length, integer) =
        digits.fold((0, 0), |(length, value), byte| (length + 1, value * 10 + i64::from(byte - b'0')));
    match text[length..] {
        [] => Some(rank(integer as f64)),
        // An address or a version.
        [b'.', _, b'.', ..] | [b'.', _, _, b'.', ..] | [b'.', _, _, _, b'.', ..] => None,
        [b'0'..=b'9' | b'.' | b'e' | b'E', ..] => Number::parse(text).map(|number| rank(number.to_f64())),
        _ if length == 0 => Number::parse(text).map(|number| rank(number.to_f64())),
        _ => None,
    }
}

struct FieldValues {
    field: u16,
    least: u32,
    greatest: u32,
    /// Counts on past the maximum by one, for "many".
    distinct: usize,
    /// Unused places repeat the first value.
    values: [u32; VALUES_MAX],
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
    #[inline]
    pub fn add<'a>(&mut self, value: &[u8], name: impl FnOnce() -> &'a [u8]) {
        let Some(rank) = rank_of_text(value) else { return };
        let field = field_hash(name());
        let place = &mut self.places[usize::from(field)];
        let Some(seen) = self.fields.get_mut(usize::from(*place)).filter(|seen| seen.field == field) else {
            *place = self.fields.len() as u16;
            let values = [rank; VALUES_MAX];
            return self.fields.push(FieldValues { field, least: rank, greatest: rank, distinct: 1, values });
        };
        (seen.least, seen.greatest) = (seen.least.min(rank), seen.greatest.max(rank));
        if seen.distinct <= VALUES_MAX
            && !seen.values.iter().fold(false, |found, &value| found | (value == rank))
        {
            seen.values[seen.distinct % VALUES_MAX] = rank;
            seen.distinct += 1;
        }
    }

    /// Appends the block's keys, and starts afresh.
    pub fn drain_into(&mut self, keys: &mut Vec<u64>) {
        for seen in self.fields.drain(..) {
            match seen.values.get(..seen.distinct) {
                Some(values) => keys.extend(values.iter().map(|&rank| key(seen.field, Role::Value, rank))),
                None => keys.extend([
                    key(seen.field, Role::Least, seen.least & !FINE_BITS),
                    key(seen.field, Role::Greatest, seen.greatest | FINE_BITS),
                ]),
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
