//! Inflates gzip members that start at a line's start in a text, as `cat old.gz >> log` leaves them.

use std::collections::BTreeSet;

use flate2::{Decompress, FlushDecompress, Status};
use memchr::{memchr, memchr_iter};

use super::stretches::{Ahead, Recode, Stretch};
use crate::ReadError;

const MAGIC: &[u8] = b"\x1f\x8b\x08";
const WINDOW_BITS: u8 = 15;
const STEP_BYTES: usize = 4 << 10;
/// So many bytes of text after a line end are no part of a member.
const TEXT_BYTES: usize = 32;
/// Ends the text of a member that breaks off. It is no UTF-8, so the record counts as read in part.
const BREAK: &[u8] = b"\xff\n";

#[derive(Default)]
pub(super) struct AppendedGzip {
    member: Option<Decompress>,
    /// The last bytes that were no part of a member.
    before: [u8; 2],
}

#[derive(PartialEq)]
enum Progress {
    GoesOn,
    Ended,
    Broken,
}

impl Recode for AppendedGzip {
    fn next(&mut self, ahead: &mut Ahead<'_, '_>, text: &mut Vec<u8>) -> Result<Stretch, ReadError> {
        let starts_line = matches!(self.before, [_, b'\n'] | [b'\n', 0]);
        if self.member.is_none() && starts_line && ahead.at_hand()[0] == MAGIC[0] {
            let (input, member) =
                (ahead.first(STEP_BYTES + TEXT_BYTES)?, || Decompress::new_gzip(WINDOW_BITS));
            let is_member = input.starts_with(MAGIC)
                && inflate(&mut member(), input, &mut Vec::new(), STEP_BYTES).1 != Progress::Broken;
            self.member = is_member.then(member);
        }
        let Some(member) = &mut self.member else {
            let bytes = ahead.at_hand();
            let length = 1 + memchr(MAGIC[0], &bytes[1..]).unwrap_or(bytes.len() - 1);
            self.before = *bytes[..length].last_chunk().unwrap_or(&[self.before[1], bytes[0]]);
            return Ok(Stretch::AsItIs(length));
        };
        let (length, progress) = inflate(member, ahead.first(STEP_BYTES + TEXT_BYTES)?, text, usize::MAX);
        if progress == Progress::Broken {
            text.extend_from_slice(BREAK);
            self.before = [0; 2];
        }
        self.member.take_if(|_| progress != Progress::GoesOn);
        Ok(Stretch::Recoded(length))
    }
}

/// Takes one step, or makes about `most` bytes. Also gives how much input that took.
///
/// A message may hold only the start of a member, which must not swallow the lines after it.
fn inflate(member: &mut Decompress, input: &[u8], text: &mut Vec<u8>, most: usize) -> (usize, Progress) {
    let step = &input[..input.len().min(STEP_BYTES)];
    let text_start = memchr_iter(b'\n', step).map(|at| at + 1).find(|&at| starts_text(&input[at..]));
    let (step, first) = (&step[..text_start.unwrap_or(step.len())], member.total_in());
    loop {
        let (taken, made) = ((member.total_in() - first) as usize, text.len());
        if made >= most {
            return (taken, Progress::GoesOn);
        }
        text.reserve(STEP_BYTES);
        let status = member.decompress_vec(&step[taken..], text, FlushDecompress::None);
        let now_taken = (member.total_in() - first) as usize;
        match status {
            Ok(Status::StreamEnd) => return (now_taken, Progress::Ended),
            Ok(_) if now_taken > taken || text.len() > made => {}
            Ok(_) if text_start.is_none() && taken == step.len() => return (taken, Progress::GoesOn),
            _ => return (now_taken, Progress::Broken),
        }
    }
}

/// What is compressed well may repeat a few printable bytes.
fn starts_text(bytes: &[u8]) -> bool {
    const DIFFERENT_BYTES: usize = 8;
    bytes.get(..TEXT_BYTES).is_some_and(|start| {
        start.iter().all(|byte| byte.is_ascii_graphic() || byte.is_ascii_whitespace())
            && BTreeSet::from_iter(start).len() >= DIFFERENT_BYTES
    })
}
