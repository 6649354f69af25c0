//! Going back into the middle of a gzip file.

use super::codes::{Bits, Codes};
use super::symbols::{self, INPUT_SLACK_BYTES, OUTPUT_SLACK_BYTES};
use super::window::Stream;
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

/// Only kept to be reused.
#[derive(Default)]
pub(super) struct Resumer {
    codes: Box<Codes>,
    padded: Vec<u8>,
}

impl Resumer {
    /// Decodes the stream after the window that `output` starts with, going on into later members. It needs
    /// [`OUTPUT_SLACK_BYTES`] more room than that. A stream may stop anywhere after what is wanted of it, so
    /// only a checksum can tell whether the result is right.
    pub fn resume(&mut self, stream: Stream<'_>, window_bytes: usize, output: &mut [u8]) {
        let (mut written, goal) = (window_bytes, window_bytes + stream.length);
        debug_assert!(output.len() >= goal + OUTPUT_SLACK_BYTES);
        stream.input.clone_into(&mut self.padded);
        self.padded.extend([0; INPUT_SLACK_BYTES]);
        let mut bits = Bits { input: &self.padded, position: usize::from(stream.bit % 8) };
        while written < goal && decode_block(&mut self.codes, &mut bits, output, &mut written, goal).is_some()
        {
        }
    }
}

/// None if no other block can follow.
fn decode_block(
    codes: &mut Codes,
    bits: &mut Bits<'_>,
    output: &mut [u8],
    written: &mut usize,
    goal: usize,
) -> Option<()> {
    let header = codes.read_header(bits).ok()?;
    if let Some(stored) = header.stored_bytes {
        let length = stored.min(goal - *written);
        output[*written..][..length].copy_from_slice(bits.input.get(bits.position / 8..)?.get(..length)?);
        (*written, bits.position) = (*written + length, bits.position + 8 * stored);
    } else {
        symbols::inflate(codes, bits, output, written, goal).ok()?.then_some(())?;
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
