//! Linux audit writes a value in hex, and without quotes, if it holds a space, a quote or a control character.

use std::net::{IpAddr, SocketAddr};

use memchr::memchr_iter;

/// The keys whose values a user can choose, beside a command's arguments.
const KEYS: [&[u8]; 15] = [
    b"proctitle",
    b"cmd",
    b"comm",
    b"ocomm",
    b"exe",
    b"name",
    b"cwd",
    b"path",
    b"dir",
    b"file",
    b"watch",
    b"key",
    b"acct",
    b"data",
    b"profile",
];

/// journald and shippers leave out the `audit(TIME)` that marks other records. What is left is one of these words, or
/// a path, whose first slash is `2F`.
pub(super) fn is_sign(before: &[u8], rest: &[u8]) -> bool {
    before.ends_with(b"a") && rest.starts_with(b"rgc")
        || before.ends_with(b"pr") && rest.starts_with(b"octitle")
        || matches!(rest, [b'a', b'u', b'i', b'd', ..] | [b'=' | b'"', b'2', b'F', ..])
}

/// Replaces `out` with the value decoded, if it is in hex.
pub(crate) fn whole_value(key: &[u8], value: &[u8], out: &mut Vec<u8>) -> Option<()> {
    out.clear();
    (decode(key, value, out)? == value.len()).then_some(())
}

/// Appends the text with each such value decoded.
pub(super) fn decode_all(text: &[u8], out: &mut Vec<u8>) {
    let mut done = 0;
    for equals in memchr_iter(b'=', text) {
        let before = text[..equals].iter().rev();
        let key_length =
            before.take_while(|&&byte| byte.is_ascii_alphanumeric() || b"_[]".contains(&byte)).count();
        out.extend_from_slice(&text[done..=equals]);
        done = equals + 1 + decode(&text[equals - key_length..equals], &text[equals + 1..], out).unwrap_or(0);
    }
    out.extend_from_slice(&text[done..]);
}

/// Says how much of `text` the value took.
fn decode(key: &[u8], text: &[u8], out: &mut Vec<u8>) -> Option<usize> {
    if !matches!(key, [b'a', b'0'..=b'9', ..] | b"saddr") && !KEYS.contains(&key) {
        return None;
    }
    let digits = &text[..text.iter().take_while(|byte| byte.is_ascii_alphanumeric()).count()];
    // A system call's arguments are numbers in small hex letters.
    if digits.iter().any(u8::is_ascii_lowercase) {
        return None;
    }
    let value = hex::decode(digits).ok()?;
    if key == b"saddr" {
        out.extend(socket_address(&value)?);
        return Some(digits.len());
    }
    // A long argument is cut into `a1[0]`, `a1[1]` and so on, of which only one need hold the reason.
    let has_reason =
        key.ends_with(b"]") || value.iter().any(|&byte| !byte.is_ascii_graphic() || byte == b'"');
    if !has_reason || value.len() <= 2 {
        return None;
    }
    out.extend(value.iter().map(|&byte| if byte == 0 { b' ' } else { byte }));
    Some(digits.len())
}

/// The kernel's `sockaddr`, which starts with its family.
fn socket_address(bytes: &[u8]) -> Option<Vec<u8>> {
    let (address, port) = match bytes {
        [1, 0, path @ ..] => {
            return path.split(|&byte| byte == 0).find(|name| !name.is_empty()).map(Vec::from);
        }
        [2, 0, high, low, rest @ ..] => (IpAddr::from(*rest.first_chunk::<4>()?), [*high, *low]),
        [10, 0, high, low, _, _, _, _, rest @ ..] => {
            (IpAddr::from(*rest.first_chunk::<16>()?), [*high, *low])
        }
        _ => return None,
    };
    Some(SocketAddr::new(address, u16::from_be_bytes(port)).to_string().into())
}
