//! Backslash escapes outside JSON.

use memchr::memchr;

use crate::edition::Change;
use crate::encodings::is_path_or_account;
use crate::table::Fields;
use crate::text::escapes::hex;

/// Given what follows a backslash, gives the byte it stands for and how many bytes that took.
pub(super) type Escape = fn(&[u8]) -> Option<(u8, usize)>;

/// `\xHH`, `\\` and `\"`, as Apache, nginx and Zeek write them.
pub(super) fn byte_escape(after: &[u8]) -> Option<(u8, usize)> {
    match *after {
        [byte @ (b'\\' | b'"'), ..] => Some((byte, 1)),
        [b'x', high, low, ..] => Some((hex(&[high, low])? as u8, 3)),
        _ => None,
    }
}

/// Adds a value with its escapes decoded. A value with any other backslash was not escaped by its writer,
/// as with a Windows path, and stays as it is. Where that cannot be told, the written value is one of its readings.
#[inline]
pub(super) fn add_unescaped(fields: &mut Fields<'_>, name: impl AsRef<[u8]>, value: &[u8], escape: Escape) {
    let edition = fields.table.edition;
    if memchr(b'\\', value).is_some()
        && unescape(value, escape, |_| {}).is_some()
        && !(edition.has(Change::PathsKeepBackslashes) && is_path_or_account(value))
    {
        if edition.has(Change::PathsKeepBackslashes) && !has_escaped_separator(value) {
            fields.keep_written(value);
        }
        fields.add_decoded(name, |out| {
            unescape(value, escape, |part| out.extend_from_slice(part));
        });
    } else {
        fields.add(name, value);
    }
}

/// Whether two backslashes follow a drive or a name in a path, where only escaping puts them. A server's start a word.
fn has_escaped_separator(value: &[u8]) -> bool {
    memchr::memmem::find_iter(value, br"\\").any(|at| match &value[..at] {
        [before @ .., drive, b':'] => {
            drive.is_ascii_alphabetic() && before.last().is_none_or(|byte| b" \"'=\\".contains(byte))
        }
        [.., last] => last.is_ascii_alphanumeric() || b".%$".contains(last),
        [] => false,
    })
}

fn unescape(mut rest: &[u8], escape: Escape, mut write: impl FnMut(&[u8])) -> Option<()> {
    while let Some(position) = memchr(b'\\', rest) {
        let (byte, length) = escape(&rest[position + 1..])?;
        write(&rest[..position]);
        write(&[byte]);
        rest = &rest[position + 1 + length..];
    }
    write(rest);
    Some(())
}
