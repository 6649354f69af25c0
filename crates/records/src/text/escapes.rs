//! JSON's escapes, which the parser, the framer and the decoder of backslashes all read.

use memchr::memchr;

pub(crate) fn hex(digits: &[u8]) -> Option<u32> {
    digits.iter().try_fold(0, |sum, &digit| Some(sum * 16 + char::from(digit).to_digit(16)?))
}

/// The contents of a string, or None if it has a bad escape.
pub(crate) fn unescape(mut rest: &[u8]) -> Option<Vec<u8>> {
    let mut decoded = Vec::with_capacity(rest.len());
    while let Some(position) = memchr(b'\\', rest) {
        decoded.extend_from_slice(&rest[..position]);
        let (character, length) = decode_escape(&rest[position..])?;
        decoded.extend_from_slice(character.encode_utf8(&mut [0; 4]).as_bytes());
        rest = &rest[position + length..];
    }
    decoded.extend_from_slice(rest);
    Some(decoded)
}

/// What each byte stands for after a backslash, if it is the whole escape, and otherwise zero.
pub(super) static MEANINGS: [u8; 256] = {
    let (letters, meanings) = (b"\"\\/nrtbf", b"\"\\/\n\r\t\x08\x0c");
    let (mut table, mut index) = ([0; 256], 0);
    while index < letters.len() {
        table[letters[index] as usize] = meanings[index];
        index += 1;
    }
    table
};

/// Also gives the length of the escape.
pub(crate) fn decode_escape(escape: &[u8]) -> Option<(char, usize)> {
    if let meaning @ 1.. = MEANINGS[usize::from(*escape.get(1)?)] {
        return Some((meaning.into(), 2));
    }
    let unit = |start: usize| Some(hex(escape.get(start..start + 6)?.strip_prefix(b"\\u")?)? as u16);
    let first = unit(0)?;
    let character =
        char::from_u32(first.into()).or_else(|| char::decode_utf16([first, unit(6)?]).next()?.ok());
    Some(
        character
            .map_or((char::REPLACEMENT_CHARACTER, 6), |character| (character, 6 * character.len_utf16())),
    )
}
