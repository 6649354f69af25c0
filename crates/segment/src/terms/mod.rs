//! Which keys stand for which text, number and address. Indexing and planning both go through here, and
//! any change to these rules is a new format version.

pub mod addresses;
mod chains;
pub mod chunks;
pub mod dotted;
pub mod emit;
pub mod first;
mod fragments;
mod hex;
mod list;
pub mod need;
pub mod numbers;
mod pending;
pub mod recent;
pub mod require;
mod rules;
mod seen;
mod sieve;
#[cfg(test)]
mod tests;
mod text;
mod unspaced;
pub mod values;

use spoor_model::{FileId, SourceId};

use crate::key::{Key, Keys, without_tail};

/// Terms below 2 to this power have a table of their own. They are of kinds that have only a million or two
/// members, which stand so close there that a key costs a few bits instead of twenty.
pub const SHORT_TERM_BITS: u32 = 22;

pub const FILE_KEYS: Keys = 0..=u64::MAX as Key;
pub const SOURCE_KEYS: Keys = 1 << 64..=(1 << 64 | u32::MAX as Key);

#[inline(always)]
pub fn is_short_term(term: u64) -> bool {
    without_tail(term) >> SHORT_TERM_BITS == 0
}

pub fn file_key(file: FileId) -> Key {
    file.0.into()
}

pub fn source_key(source: SourceId) -> Key {
    SOURCE_KEYS.start() | Key::from(source.0)
}
