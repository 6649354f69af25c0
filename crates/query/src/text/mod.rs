//! The one definition of letters, case, numbers and addresses. The index and the matcher must agree on them.

mod address;
mod chars;
mod landmarks;
mod network;
mod number;

pub use address::{Found, any_address, find_addresses, parse_address};
pub(crate) use chars::next_beyond_ascii;
pub use chars::{char_at, char_before, fold, fold_char, fold_into, is_word_char, word_at, word_before};
pub use network::{Address, Network, to_ip};
pub use number::Number;
