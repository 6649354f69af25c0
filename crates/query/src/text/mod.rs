//! The one definition of letters, case, numbers and addresses. The index and the matcher must agree on them.

mod address;
mod chars;
mod hash;
mod landmarks;
mod mac;
pub(crate) mod names;
mod network;
mod number;
mod time;

pub use address::Address;
pub use address::{Found, any_address, find_addresses, find_addresses_and_strays, parse_address};
pub(crate) use address::{dotted_end_of_mapped, find_addresses_before_ports, host_of_endpoint};
pub use chars::{
    char_at, char_before, fold, fold_char, fold_into, is_joining, is_unspaced, is_word_char, may_end_word,
    may_start_word, next_beyond_ascii, word_at, word_before,
};
pub use hash::{find_parted_hashes, note_hash_length};
pub(crate) use hash::{is_hash, joined_hash, parted_hash, parted_hashes, typed_hash};
pub use mac::{Mac, find_macs, find_macs_from};
pub use network::{Network, to_ip};
pub use number::{Number, nearest_double};
pub(crate) use time::WideTime;

/// In RFC 3339, for a count from 1970.
pub fn time_of_milliseconds(digits: &[u8]) -> Option<String> {
    let nanoseconds = str::from_utf8(digits).ok()?.parse::<i64>().ok()?.checked_mul(1_000_000)?;
    Some(spoor_model::Timestamp(nanoseconds).to_string())
}
