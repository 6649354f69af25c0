//! Inflates gzip members that start at a line's start in a text, as `cat old.gz >> log` leaves them.
//!
//! Only a whole member with a right checksum counts, so a message that starts like one swallows no line.

use std::io::{self, BufRead, Read};

use flate2::bufread::GzDecoder;
use memchr::memchr;

use super::stretches::{Ahead, Recode, Stretch};
use crate::{ReadError, limits};

const MAGIC: &[u8] = b"\x1f\x8b\x08";
/// A member and its text are held in memory until the checksum.
const MEMBER_BYTES: usize = limits::RECORD_BYTES;
/// So that no message can make its whole file expand beyond the limit.
const RATIO_MAX: usize = limits::EXPANSION_RATIO as usize / 2;

#[derive(Default)]
pub(super) struct AppendedGzip {
    /// The last bytes that were no part of a member.
    before: [u8; 2],
    /// How many of the next bytes a failed try has looked at. None starts another, which keeps reading linear.
    tried: usize,
}

impl Recode for AppendedGzip {
    fn next(&mut self, ahead: &mut Ahead<'_, '_>, text: &mut Vec<u8>) -> Result<Stretch, ReadError> {
        let starts_line = matches!(self.before, [_, b'\n'] | [b'\n', 0]);
        if starts_line && self.tried == 0 && ahead.at_hand()[0] == MAGIC[0] && ahead.first(3)? == MAGIC {
            let mut input = Preview { ahead, taken: 0, error: None };
            let is_member = inflate(&mut input, text);
            input.error.map_or(Ok(()), Err)?;
            if is_member && text.len() <= input.taken * RATIO_MAX {
                return Ok(Stretch::Recoded(input.taken));
            }
            text.clear();
            self.tried = input.taken;
        }
        let bytes = ahead.at_hand();
        let length = 1 + memchr(MAGIC[0], &bytes[1..]).unwrap_or(bytes.len() - 1);
        self.before = *bytes[..length].last_chunk().unwrap_or(&[self.before[1], bytes[0]]);
        self.tried = self.tried.saturating_sub(length);
        Ok(Stretch::AsItIs(length))
    }
}

fn inflate(input: impl BufRead, text: &mut Vec<u8>) -> bool {
    let mut member = GzDecoder::new(input.take(MEMBER_BYTES as u64));
    let length = member.by_ref().take(MEMBER_BYTES as u64 + 1).read_to_end(text);
    // No checksum covers these, so they could hold the lines of others.
    let has_no_lines = member.header().is_some_and(|header| {
        let unchecked = [header.filename(), header.comment(), header.extra()];
        !unchecked.into_iter().flatten().any(|it| it.contains(&b'\n'))
    });
    has_no_lines && length.is_ok_and(|length| length <= MEMBER_BYTES)
}

/// Reads what lies ahead, and leaves it there.
struct Preview<'a, 'b, 'c> {
    ahead: &'c mut Ahead<'a, 'b>,
    taken: usize,
    error: Option<ReadError>,
}

impl BufRead for Preview<'_, '_, '_> {
    fn fill_buf(&mut self) -> io::Result<&[u8]> {
        if self.error.is_none() {
            self.error = self.ahead.first(self.taken + 1).err();
        }
        Ok(&self.ahead.at_hand()[self.taken..])
    }

    fn consume(&mut self, length: usize) {
        self.taken += length;
    }
}

impl Read for Preview<'_, '_, '_> {
    fn read(&mut self, output: &mut [u8]) -> io::Result<usize> {
        let length = self.fill_buf()?.read(output)?;
        self.consume(length);
        Ok(length)
    }
}
