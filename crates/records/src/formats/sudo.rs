//! The message in which sudo says who ran what.

use std::sync::LazyLock;

use memchr::memmem::{self, Finder};

use crate::table::Fields;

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

/// Then all that follows it is its arguments, which cannot speak for sudo. Otherwise a folder's name may have planted the
/// first, to hide the pairs after it.
pub(super) fn has_one_command(message: &[u8]) -> bool {
    memmem::find_iter(message, BEFORE_COMMAND).count() == 1
}

#[inline]
pub(super) fn may_have_command(record: &[u8]) -> bool {
    static FINDER: LazyLock<Finder<'_>> = LazyLock::new(|| Finder::new(BEFORE_COMMAND));
    FINDER.find(record).is_some()
}

/// A folder's name, a variable or an argument may look like a pair.
pub(super) fn has_only_own_pairs(message: &[u8]) -> bool {
    has_no_key_twice(message) && str::from_utf8(message).is_ok_and(has_plain_pairs_in_order)
}

fn has_plain_pairs_in_order(message: &str) -> bool {
    let pairs = message.split_once(" ; COMMAND=").and_then(|(before, _)| before.split_once(" : "));
    let mut keys = ["HOST", "TTY", "PWD", "USER", "GROUP", "TSID"].into_iter();
    let is_plain = |value: &str| value.chars().all(|c| c.is_alphanumeric() || "/._-@+".contains(c));
    pairs.is_some_and(|(name, pairs)| {
        !name.contains('=')
            && pairs.split(" ; ").all(|pair| {
                pair.split_once('=').is_some_and(|(key, value)| keys.any(|it| it == key) && is_plain(value))
            })
    })
}

fn has_no_key_twice(message: &[u8]) -> bool {
    let is_key = |key: &[u8], at: usize| message.get(at + key.len()) == Some(&b'=');
    KEYS.iter().all(|key| memmem::find_iter(message, key).filter(|&at| is_key(key, at)).nth(1).is_none())
}
