//! Lines with a terminal's colour codes, whose final `m` would otherwise adjoin the word or time after it.

use memchr::memchr;

pub(crate) const ESCAPE: u8 = 0x1b;

/// Appends the line without its control sequences.
pub(super) fn strip(mut line: &[u8], out: &mut Vec<u8>) {
    while let Some(position) = memchr(ESCAPE, line) {
        out.extend_from_slice(&line[..position]);
        line = &line[position + 1..];
        if let Some(sequence) = line.strip_prefix(b"[") {
            let parameters = sequence.iter().take_while(|byte| matches!(byte, b'0'..=b'?')).count();
            if sequence.get(parameters).is_some_and(u8::is_ascii_alphabetic) {
                line = &sequence[parameters + 1..];
            }
        }
    }
    out.extend_from_slice(line);
}
