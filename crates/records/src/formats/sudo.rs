//! The message in which sudo says who ran what.

use std::sync::LazyLock;

use memchr::memmem::{self, Finder};

use crate::fields::Fields;

pub(super) const COMMAND: &[u8] = b"COMMAND";
const BEFORE_COMMAND: &[u8] = b" ; COMMAND=";
pub(super) const KEYS: [&[u8]; 5] = [b"TTY", b"PWD", b"USER", b"GROUP", COMMAND];

/// It runs to the end of the message, and its program alone is one of its readings. False for any other pair.
pub(super) fn add_command(message: &[u8], key: &[u8], program: &[u8], fields: &mut Fields<'_>) -> bool {
    let (before, rest) = message.split_at(key.as_ptr().addr() - message.as_ptr().addr() + key.len() + 1);
    let (is_command, command) = (before.ends_with(BEFORE_COMMAND), rest.trim_ascii_end());
    if is_command {
        if !program.is_empty() && program != command {
            fields.keep_written(program);
        }
        fields.add_pair(key, command);
    }
    is_command
}

#[inline]
pub(super) fn may_have_command(record: &[u8]) -> bool {
    static FINDER: LazyLock<Finder<'_>> = LazyLock::new(|| Finder::new(BEFORE_COMMAND));
    FINDER.find(record).is_some()
}

/// A folder's name or an argument may look like a pair, but cannot take the place of sudo's own.
pub(super) fn has_no_key_twice(message: &[u8]) -> bool {
    let is_key = |key: &[u8], at: usize| message.get(at + key.len()) == Some(&b'=');
    KEYS.iter().all(|key| memmem::find_iter(message, key).filter(|&at| is_key(key, at)).nth(1).is_none())
}
