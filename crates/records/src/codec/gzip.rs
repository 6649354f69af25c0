//! Going back into the middle of a gzip file.

use super::inflate::Inflater;
use crate::ReadError;

pub(super) const WINDOW_BYTES: usize = 32 << 10;
const TRAILER_BYTES: usize = 8;

/// Tape tools and some uploaders put zeros after a member.
fn padding(input: &[u8]) -> usize {
    input.iter().take_while(|&&byte| byte == 0).count()
}

pub(super) fn cut_short() -> ReadError {
    ReadError::Damaged("gzip: the data is cut short".into())
}

/// Fills `output` from the deflate block at `bit` of `input`, going on into later members.
pub(super) fn resume(
    inflater: &mut Inflater,
    input: &[u8],
    bit: u8,
    window: &[u8],
    mut output: &mut [u8],
) -> Result<(), ReadError> {
    let (&first, mut input) = input.split_first().ok_or_else(cut_short)?;
    inflater.start_block(first, bit, window);
    // The inflater did not see this member's header, so it leaves the trailer to us.
    let mut unread_trailer = TRAILER_BYTES;
    loop {
        let step = inflater.inflate(input, output)?;
        (input, output) = (&input[step.read..], &mut output[step.written..]);
        if output.is_empty() {
            return Ok(());
        }
        if !step.finished {
            return Err(cut_short());
        }
        input = input.get(std::mem::take(&mut unread_trailer)..).ok_or_else(cut_short)?;
        input = &input[padding(input)..];
        inflater.start_member();
    }
}
