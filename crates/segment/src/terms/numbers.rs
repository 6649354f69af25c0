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

use crate::plan::Need;
use crate::table::Key;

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

#[derive(Clone, Copy)]
enum Value {
    Small(u16),
    Other { rank: u32 },
}

#[inline]
fn value_of_text(text: &[u8]) -> Option<Value> {
    if !matches!(text.first()?, b'0'..=b'9' | b'-' | b'+' | b'.') {
        return None;
    }
    let digits = text.iter().take(16).take_while(|byte| byte.is_ascii_digit());
    let (length, integer) =
        digits.fold((0, 0), |(length, value), byte| (length + 1, value * 10 + i64::from(byte - b'0')));
    let number = match text[length..] {
        [] if integer < SMALL_LIMIT.into() => return Some(Value::Small(integer as u16)),
        [] => integer as f64,
        // An address or a version.
        [b'.', _, b'.', ..] | [b'.', _, _, b'.', ..] | [b'.', _, _, _, b'.', ..] => return None,
        [b'0'..=b'9' | b'.' | b'e' | b'E', ..] => Number::parse(text)?.to_f64(),
        _ if length == 0 => Number::parse(text)?.to_f64(),
        _ => return None,
    };
    Some(Value::Other { rank: rank(number) })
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
    #[inline]
    pub fn add<'a>(&mut self, value: &[u8], name: impl FnOnce() -> &'a [u8]) {
        let Some(value) = value_of_text(value) else { return };
        let field = field_hash(name());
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
