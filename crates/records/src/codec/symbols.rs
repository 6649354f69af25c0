//! The inner loops of inflating: one writes out what the lanes have read, and one reads for itself where they cannot.

use std::ops::Range;

use fearless_simd::{Level, dispatch};

use super::codes::{Bits, Codes, Header, Invalid};
use super::lanes::{Lanes, PIECE_BYTES, Steps};

const COPY_BYTES: usize = 32;
/// A step's literals, and the longest match in whole pieces.
const STEP_ROOM_BYTES: usize = 8 + 5 * PIECE_BYTES;
/// How far past its goal [`Inflater::inflate`] may write.
pub(super) const OUTPUT_SLACK_BYTES: usize = STEP_ROOM_BYTES;
/// It stops when fewer bytes of input are left.
pub(super) const INPUT_SLACK_BYTES: usize = 32;

/// The start of an output, if that is only filled in as matches come to need it.
pub(super) trait LazyWindow {
    const BYTES: usize;
    /// If not, the output holds nonsense, and only [`Self::need`] counts.
    const WANTS_TEXT: bool = true;

    /// The range starts in the window.
    fn need(&mut self, output: &mut [u8], range: Range<usize>);
}

/// For an output that holds all that came before.
impl LazyWindow for () {
    const BYTES: usize = 0;

    fn need(&mut self, _: &mut [u8], _: Range<usize>) {}
}

pub(super) struct Output<'a, W> {
    pub bytes: &'a mut [u8],
    /// What lies before may be referred to.
    pub written: &'a mut usize,
    pub window: W,
}

#[derive(Default)]
pub(super) struct Inflater {
    codes: Box<Codes>,
    lanes: Lanes,
}

impl Inflater {
    pub fn new(has_lanes: bool) -> Self {
        let mut inflater = Self::default();
        inflater.lanes.are_off = !has_lanes;
        inflater
    }

    pub fn start_stream(&mut self) {
        self.lanes.start_stream();
    }

    pub fn read_header(&mut self, bits: &mut Bits<'_>) -> Result<Header, Invalid> {
        self.lanes.start_block();
        self.codes.read_header(bits)
    }

    /// Decodes a block's symbols until the output is `goal` bytes or a little more. True if the block has ended.
    ///
    /// It reads ahead, so the next call must go on from the same place in the same stream.
    pub fn inflate(
        &mut self,
        bits: &mut Bits<'_>,
        output: &mut Output<'_, impl LazyWindow>,
        goal: usize,
    ) -> Result<bool, Invalid> {
        let level = Level::new();
        let may_go_on = |bits: &Bits<'_>, written: usize| {
            written < goal && bits.position / 8 + INPUT_SLACK_BYTES <= bits.input.len()
        };
        while may_go_on(bits, *output.written) {
            match self.lanes.ahead(&self.codes, bits) {
                Ok((steps, range)) => {
                    let (end, outcome) = dispatch!(level, _ => write_steps(steps, range, output, goal));
                    self.lanes.pass_steps(end, bits);
                    outcome?;
                }
                Err(own_bits) => {
                    let start = bits.position;
                    let input =
                        &bits.input[..bits.input.len().min((start + own_bits) / 8 + INPUT_SLACK_BYTES)];
                    let mut own = Bits { input, position: start };
                    dispatch!(level, _ => inflate_usual(&self.codes, &mut own, output, goal));
                    bits.position = own.position;
                    let has_ended = may_go_on(bits, *output.written) && self.inflate_one(bits, output)?;
                    self.lanes.pass_bits(bits.position - start);
                    if has_ended {
                        return Ok(true);
                    }
                }
            }
        }
        Ok(false)
    }

    /// Decodes one literal or match. True if the block ends there instead. Once this has been called from outside,
    /// [`Self::inflate`] must wait for the next block.
    pub fn inflate_one(
        &self,
        bits: &mut Bits<'_>,
        Output { bytes, written, window }: &mut Output<'_, impl LazyWindow>,
    ) -> Result<bool, Invalid> {
        let symbol = self.codes.literals.read(bits.word()).ok_or("invalid literal or length")?;
        let length = symbol.value(bits.word());
        bits.position += symbol.bits() as usize;
        if symbol.is_literal() {
            bytes[**written] = symbol.literal();
            **written += 1;
        } else if !symbol.is_special() {
            let far = self.codes.distances.read(bits.word()).ok_or("invalid distance")?;
            let distance = far.value(bits.word());
            bits.position += far.bits() as usize;
            write_match(bytes, window, **written, distance, length)?;
            **written += length;
        }
        Ok(symbol.is_special())
    }
}

/// Gives the first step that it has not tried.
#[inline(always)]
fn write_steps<W: LazyWindow>(
    steps: &Steps,
    range: Range<usize>,
    output: &mut Output<'_, W>,
    goal: usize,
) -> (usize, Result<(), Invalid>) {
    let (mut at, mut step) = (*output.written, range.start);
    if !W::WANTS_TEXT {
        while step < range.end && at < goal {
            let (to, length) =
                (at + usize::from(steps.lengths[step] as u8), steps.lengths[step] as usize >> 8);
            // The window is as long as the longest distance.
            let from = to - steps.distances[step] as usize;
            if from < W::BYTES {
                output.window.need(output.bytes, from..from + length);
            }
            (at, step) = (to + length, step + 1);
        }
        *output.written = at;
        return (step, Ok(()));
    }
    loop {
        (step, at) = write_usual_steps(steps, step..range.end, output.bytes, W::BYTES, at..goal);
        if step == range.end || at >= goal {
            *output.written = at;
            return (step, Ok(()));
        }
        let (to, length) = (at + usize::from(steps.lengths[step] as u8), steps.lengths[step] as usize >> 8);
        put(output.bytes, at, steps.literals[step].to_le_bytes());
        if length > 0
            && let Err(invalid) =
                write_match(output.bytes, &mut output.window, to, steps.distances[step] as usize, length)
        {
            *output.written = to;
            return (step + 1, Err(invalid));
        }
        (at, step) = (to + length, step + 1);
    }
}

/// Stops at a match that overlaps itself or starts before `floor`. Gives the step and the place that it has reached.
#[inline(always)]
fn write_usual_steps(
    steps: &Steps,
    range: Range<usize>,
    bytes: &mut [u8],
    floor: usize,
    Range { start: mut at, end: goal }: Range<usize>,
) -> (usize, usize) {
    // This bound spares the loop a check for each column.
    let (end, mut step) = (range.end.min(steps.sizes.len()), range.start);
    // A step has its room only before the goal, so cutting its span out checks for that and for every write.
    let bytes = &mut bytes[floor..goal + STEP_ROOM_BYTES - 1];
    at -= floor;
    while step < end {
        let (reach, size) = (steps.reaches[step] as usize, steps.sizes[step] as usize);
        let span =
            bytes.get_mut(at.wrapping_sub(reach)..).and_then(|it| it.get_mut(..reach + STEP_ROOM_BYTES));
        let Some(span) = span else { break };
        let literals = steps.lengths[step] as usize & 7;
        put(room_of(span), 0, steps.literals[step].to_le_bytes());
        let mut piece = |nth: usize| {
            let piece: [u8; PIECE_BYTES] = *span[nth * PIECE_BYTES..].first_chunk().expect("it has the room");
            put(room_of(span), literals + nth * PIECE_BYTES, piece);
        };
        piece(0);
        if size > PIECE_BYTES {
            piece(1);
            if size > 2 * PIECE_BYTES {
                piece(2);
                piece(3);
                piece(4);
            }
        }
        (at, step) = (at + size, step + 1);
    }
    (step, at + floor)
}

#[inline(always)]
fn room_of(span: &mut [u8]) -> &mut [u8; STEP_ROOM_BYTES] {
    span.last_chunk_mut().expect("it ends with the room")
}

#[inline(always)]
fn write_match<W: LazyWindow>(
    bytes: &mut [u8],
    window: &mut W,
    to: usize,
    distance: usize,
    length: usize,
) -> Result<(), Invalid> {
    let from = to.checked_sub(distance).ok_or("invalid distance too far back")?;
    if from < W::BYTES {
        window.need(bytes, from..from + length);
    }
    if distance < length.min(PIECE_BYTES) {
        repeat(&mut bytes[from..to + length], distance);
        return Ok(());
    }
    for done in (0..length).step_by(PIECE_BYTES) {
        copy::<PIECE_BYTES>(bytes, from + done, to + done);
    }
    Ok(())
}

/// For a match that overlaps itself.
#[cold]
fn repeat(bytes: &mut [u8], mut period: usize) {
    while period < bytes.len() {
        bytes.copy_within(..period.min(bytes.len() - period), period);
        period *= 2;
    }
}

#[inline(always)]
fn copy<const BYTES: usize>(bytes: &mut [u8], from: usize, to: usize) {
    let piece: [u8; BYTES] = *bytes[from..from + BYTES].first_chunk().expect("the length is right");
    put(bytes, to, piece);
}

/// Without link-time optimisation, `copy_from_slice` stays a call.
#[inline(always)]
fn put<const BYTES: usize>(bytes: &mut [u8], to: usize, piece: [u8; BYTES]) {
    *bytes[to..to + BYTES].first_chunk_mut().expect("the length is right") = piece;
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

/// Stops at a symbol that needs [`Inflater::inflate_one`]: a long code, the end, a fault, or a match that overlaps
/// itself or starts in a lazy window. With no call in it, the loop keeps all its state in registers.
#[inline(always)]
fn inflate_usual<W: LazyWindow>(codes: &Codes, bits: &mut Bits<'_>, output: &mut Output<'_, W>, goal: usize) {
    let (written, output, goal) = (&mut *output.written, &mut output.bytes[W::BYTES..], goal - W::BYTES);
    let Some(rest) = bits.input.get(bits.position / 8..).filter(|rest| rest.len() >= INPUT_SLACK_BYTES)
    else {
        return;
    };
    let (mut input, mut at) = (Reservoir { word: 0, held: 0, rest }, *written - W::BYTES);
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
    *written = at + W::BYTES;
}

/// `bytes` starts at what is to be copied. Up to two copies' worth past the match is overwritten.
#[inline(always)]
fn copy_match(bytes: &mut [u8], distance: usize, length: usize) {
    let mut copy = |from: usize| copy::<COPY_BYTES>(bytes, from, from + distance);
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
