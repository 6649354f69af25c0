//! The inner loop of inflating.

use fearless_simd::{Level, dispatch};

use super::codes::{Bits, Codes, Invalid};

const COPY_BYTES: usize = 32;
/// How far past its goal [`inflate`] may write: four literals, and the longest match in whole copies.
pub(super) const OUTPUT_SLACK_BYTES: usize = 4 + 258 + 2 * COPY_BYTES;
/// It stops when fewer bytes of input are left.
pub(super) const INPUT_SLACK_BYTES: usize = 32;

/// Decodes a block's symbols to `output` from `written` on, until it is `goal` or a little more. What lies before is
/// the window. True if the block has ended.
pub(super) fn inflate(
    codes: &Codes,
    bits: &mut Bits<'_>,
    output: &mut [u8],
    written: &mut usize,
    goal: usize,
) -> Result<bool, Invalid> {
    loop {
        dispatch!(Level::new(), _ => inflate_usual(codes, bits, output, written, goal));
        if *written >= goal || bits.input.len() < bits.position / 8 + INPUT_SLACK_BYTES {
            return Ok(false);
        }
        match inflate_one(codes, bits, output, *written)? {
            0 => return Ok(true),
            length => *written += length,
        }
    }
}

/// Decodes one literal or match to `output` at `at`, and gives its length, or zero at the end of the block.
pub(super) fn inflate_one(
    codes: &Codes,
    bits: &mut Bits<'_>,
    output: &mut [u8],
    at: usize,
) -> Result<usize, Invalid> {
    let symbol = codes.literals.read(bits.word()).ok_or("invalid literal or length")?;
    let length = symbol.value(bits.word());
    bits.position += symbol.bits() as usize;
    if symbol.is_special() {
        return Ok(0);
    } else if symbol.is_literal() {
        output[at] = symbol.literal();
        return Ok(1);
    }
    let far = codes.distances.read(bits.word()).ok_or("invalid distance")?;
    let mut period = far.value(bits.word());
    bits.position += far.bits() as usize;
    let bytes = &mut output[at.checked_sub(period).ok_or("invalid distance too far back")?..at + length];
    while period < bytes.len() {
        bytes.copy_within(..period.min(bytes.len() - period), period);
        period *= 2;
    }
    Ok(length)
}

/// The next bits of the input, in a register.
struct Reservoir<'a> {
    word: u64,
    /// Only its low six bits count, which saves masking what is taken off.
    held: u32,
    rest: &'a [u8],
}

impl Reservoir<'_> {
    /// To 56 bits at least. A match from the tables takes at most 38.
    #[inline(always)]
    fn refill(&mut self) {
        let next = self.rest.first_chunk().expect("the loop stops before the input does");
        self.word |= u64::from_le_bytes(*next).wrapping_shl(self.held);
        self.rest = &self.rest[(!self.held >> 3 & 7) as usize..];
        self.held |= 56;
    }

    #[inline(always)]
    fn take(&mut self, bits: u32) {
        (self.word, self.held) = (self.word.wrapping_shr(bits), self.held.wrapping_sub(bits));
    }
}

/// Stops at a symbol that needs [`inflate_one`]: a long code, the end, a match that overlaps itself, or a fault.
/// With no call in it, the loop keeps all its state in registers.
#[inline(always)]
fn inflate_usual(codes: &Codes, bits: &mut Bits<'_>, output: &mut [u8], written: &mut usize, goal: usize) {
    let Some(rest) = bits.input.get(bits.position / 8..).filter(|rest| rest.len() >= INPUT_SLACK_BYTES)
    else {
        return;
    };
    let (mut input, mut at) = (Reservoir { word: 0, held: 0, rest }, *written);
    input.refill();
    input.take(bits.position as u32 % 8);
    // The loop waits mostly for these loads, so each is begun as early as can be: before the refill and the copy.
    let mut symbol = codes.literals.glance(input.word);
    while at < goal && input.rest.len() >= 16 {
        input.refill();
        if symbol.is_literal() {
            // Four codes from the table, and a glance at a fifth, fit one refill.
            let Some(room) = output.get_mut(at..).and_then(<[u8]>::first_chunk_mut::<4>) else { break };
            for place in room {
                input.take(symbol.bits());
                (*place, at) = (symbol.literal(), at + 1);
                symbol = codes.literals.glance(input.word);
                if !symbol.is_literal() {
                    break;
                }
            }
            if symbol.is_literal() {
                continue;
            }
            input.refill();
        }
        let after = input.word.wrapping_shr(symbol.bits());
        let far = codes.distances.glance(after);
        let (length, distance) = (symbol.value(input.word), far.value(after));
        if symbol.is_special() | far.is_special() || distance < length.min(COPY_BYTES) {
            break;
        }
        let Some(span) = output.get_mut(at.wrapping_sub(distance)..at + OUTPUT_SLACK_BYTES - 4) else {
            break;
        };
        input.take(symbol.bits());
        input.take(far.bits());
        symbol = codes.literals.glance(input.word);
        copy_match(span, distance, length);
        at += length;
    }
    bits.position = (bits.input.len() - input.rest.len()) * 8 - input.held as usize % 64;
    *written = at;
}

/// `bytes` starts at what is to be copied. Up to two copies' worth past the match is overwritten.
#[inline(always)]
fn copy_match(bytes: &mut [u8], distance: usize, length: usize) {
    let mut copy = |from: usize| {
        let piece: [u8; COPY_BYTES] = *bytes[from..].first_chunk().expect("there is slack");
        bytes[from + distance..][..COPY_BYTES].copy_from_slice(&piece);
    };
    // Logs have many matches of either length, and a wrong guess costs more than a spare copy.
    copy(0);
    copy(COPY_BYTES);
    let mut done = 2 * COPY_BYTES;
    while done < length {
        copy(done);
        copy(done + COPY_BYTES);
        done += 2 * COPY_BYTES;
    }
}
