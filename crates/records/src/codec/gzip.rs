//! Gzip files of any number of members. Every deflate block boundary is a seek point.

use std::io::BufRead;

use super::inflate::Inflater;
use super::layers::{Decode, Input, fill};
use super::seek::{SeekMap, SeekPoint};
use crate::ReadError;

pub(super) const WINDOW_BYTES: usize = 32 << 10;
const TRAILER_BYTES: usize = 8;

pub(super) struct Decoder<'a> {
    input: Input<'a>,
    inflater: Inflater,
    read: u64,
    written: u64,
    /// Where the current member began in the output. None between members.
    member_start: Option<u64>,
}

impl<'a> Decoder<'a> {
    pub fn new(input: Input<'a>) -> Self {
        Self { input, inflater: Inflater::new(), read: 0, written: 0, member_start: Some(0) }
    }
}

impl Decode for Decoder<'_> {
    fn decode(&mut self, output: &mut [u8], map: &mut SeekMap) -> Result<usize, ReadError> {
        loop {
            let input = fill(&mut self.input)?;
            let Some(member_start) = self.member_start else {
                if input.is_empty() {
                    return Ok(0);
                }
                let padding = padding(input);
                if padding < input.len() {
                    self.inflater.start_member();
                    self.member_start = Some(self.written);
                }
                map.add_input(&input[..padding]);
                self.input.consume(padding);
                self.read += padding as u64;
                continue;
            };

            let input_has_ended = input.is_empty();
            let step = self.inflater.inflate(input, output, true)?;
            map.add_input(&input[..step.read]);
            self.input.consume(step.read);
            self.read += step.read as u64;
            self.written += step.written as u64;
            map.add_mark(self.written, self.read);
            if step.finished {
                self.member_start = None;
            } else if let Some(bits) = step.bits_before_block {
                let window = (self.written - member_start).min(WINDOW_BYTES as u64) as usize;
                map.add_point(SeekPoint { output: self.written, input_bit: self.read * 8 - bits, window });
            }
            if step.written > 0 {
                return Ok(step.written);
            }
            if input_has_ended && !step.finished {
                return Err(cut_short());
            }
        }
    }
}

/// Tape tools and some uploaders put zeros after a member.
fn padding(input: &[u8]) -> usize {
    input.iter().take_while(|&&byte| byte == 0).count()
}

fn cut_short() -> ReadError {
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
        let step = inflater.inflate(input, output, false)?;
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
