//! Going back into the middle of a gzip file.

use super::codes::Bits;
use super::symbols::{Inflater, LazyWindow, Output};
use crate::ReadError;

const TRAILER_BYTES: usize = 8;

pub(super) fn cut_short() -> ReadError {
    ReadError::Damaged("gzip: the data is cut short".into())
}

pub(super) fn damaged(cause: &str) -> ReadError {
    ReadError::Damaged(format!("gzip: {cause}"))
}

/// Takes the bytes of a member's header from `next`, one by one.
pub(super) fn skip_member_header(mut next: impl FnMut() -> Result<u8, ReadError>) -> Result<(), ReadError> {
    const HAS_CHECKSUM: u8 = 2;
    const HAS_EXTRA: u8 = 4;
    const HAS_NAME_AND_COMMENT: [u8; 2] = [8, 16];
    let mut checksum = crc32fast::Hasher::new();
    let mut byte = || next().inspect(|&byte| checksum.update(&[byte]));
    let ([0x1f, 0x8b], 8, flags @ ..32) = ([byte()?, byte()?], byte()?, byte()?) else {
        return Err(damaged("incorrect header check"));
    };
    (0..6).try_for_each(|_| byte().map(drop))?;
    if flags & HAS_EXTRA != 0 {
        (0..u16::from_le_bytes([byte()?, byte()?])).try_for_each(|_| byte().map(drop))?;
    }
    for text in HAS_NAME_AND_COMMENT {
        while flags & text != 0 && byte()? != 0 {}
    }
    if flags & HAS_CHECKSUM != 0 && u16::from_le_bytes([next()?, next()?]) != checksum.finalize() as u16 {
        return Err(damaged("header crc mismatch"));
    }
    Ok(())
}

/// A deflate stream from one of its blocks on.
#[derive(Clone, Copy)]
pub(super) struct Stream<'a> {
    pub input: &'a [u8],
    /// Where in the first byte it starts.
    pub bit: u8,
    /// How much of its output is wanted.
    pub length: usize,
}

/// Only kept to be reused.
#[derive(Default)]
pub(super) struct Resumer(Inflater);

impl Resumer {
    /// Decodes the stream to `bytes` from `start` on, going on into later members. That needs `OUTPUT_SLACK_BYTES`
    /// more room. False if it gave too little. A stream may stop anywhere after what is wanted of it, so only a checksum
    /// can tell whether the result is right.
    pub fn resume(
        &mut self,
        stream: Stream<'_>,
        window: impl LazyWindow,
        bytes: &mut [u8],
        start: usize,
    ) -> bool {
        let (mut written, goal) = (start, start + stream.length);
        let mut output = Output { bytes, written: &mut written, window };
        let mut bits = Bits { input: stream.input, position: usize::from(stream.bit % 8) };
        self.0.start_stream();
        while *output.written < goal && decode_block(&mut self.0, &mut bits, &mut output, goal).is_some() {}
        *output.written >= goal
    }
}

/// None if no other block can follow.
fn decode_block(
    inflater: &mut Inflater,
    bits: &mut Bits<'_>,
    output: &mut Output<'_, impl LazyWindow>,
    goal: usize,
) -> Option<()> {
    let header = inflater.read_header(bits).ok()?;
    if let Some(stored) = header.stored_bytes {
        let text = bits.input.get(bits.position / 8..)?.get(..stored.min(goal - *output.written))?;
        output.bytes[*output.written..][..text.len()].copy_from_slice(text);
        *output.written += text.len();
        bits.position += 8 * stored;
    } else {
        let mut has_ended = inflater.inflate(bits, output, goal).ok()?;
        // That leaves the last bytes of the input.
        while !has_ended {
            if *output.written >= goal || bits.position >= 8 * bits.input.len() {
                return None;
            }
            has_ended = inflater.inflate_one(bits, output).ok()?;
        }
    }
    if header.is_last {
        let after = bits.input.get(bits.position.div_ceil(8) + TRAILER_BYTES..)?;
        // Tape tools and some uploaders put zeros after a member.
        let mut rest = after[after.iter().position(|&byte| byte != 0)?..].iter();
        skip_member_header(|| rest.next().copied().ok_or_else(cut_short)).ok()?;
        bits.position = 8 * (bits.input.len() - rest.len());
    }
    Some(())
}
